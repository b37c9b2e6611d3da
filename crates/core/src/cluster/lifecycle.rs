//! Opening, changing, ending and forgetting rounds.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::groups::{MAX_PASS_SIZE, build_groups};
use super::{Acceptance, ClusterState, FeatureVersion, OfferLimits, Round, check_argument};
use crate::arithmetic::MAX_WEIGHT;
use crate::chain::{Offer, RoundShape};
use crate::error::{Error, ErrorCode, Result};
use crate::geometry::RoundKind;
use crate::ids::{RoundId, SiteId, Version};
use crate::metrics::MetricValues;
use crate::protocol::control::{RoundChange, RoundOptions, Schedule};
use crate::protocol::data::PUBLISHER_SITE;
use crate::protocol::opening::RoundQuorum;
use crate::protocol::view::RoundState;
use crate::settings::NodeSpec;
use crate::statistics::UpdateStatistics;
use crate::step::GradientBase;

/// Below feature version 4, a site that was dropped in this many consecutive rounds gets a barrier group.
const UNRELIABLE_DROP_COUNT: u32 = 2;
const PUBLISH_CUTOFF_MS: u64 = 10 * 60 * 1000;
const PUBLISH_DEADLINE_MS: u64 = 7 * 24 * 3600 * 1000;

impl ClusterState {
    /// Returns the round that a request opened, if it was applied before.
    pub(crate) fn find_opened_round(&self, request_id: u64) -> Option<&Round> {
        self.rounds.values().rev().map(Arc::as_ref).find(|round| round.request_id == Some(request_id))
    }

    /// Returns the recorded rounds that may have invited sites, newest first. Almost always the first one has.
    pub(crate) fn iterate_rounds_with_sites(&self) -> impl Iterator<Item = RoundId> {
        let mut rounds = self.collect_recorded_rounds();
        if let Some(last_round) = self.last_round_with_sites {
            rounds.remove_range(last_round.0 + 1..);
        }
        rounds.into_iter().rev().map(RoundId)
    }

    pub(super) fn open_round(
        &mut self,
        request_id: u64,
        build: impl FnOnce(&Self) -> Result<Round>,
    ) -> Result<RoundId> {
        if let Some(round) = self.find_opened_round(request_id) {
            return Ok(round.shape.round);
        }
        let round = build(self)?;
        self.insert_round(Round { request_id: Some(request_id), ..round })
    }

    pub(super) fn open_scheduled_round(
        &mut self,
        last_round: RoundId,
        deleted_base: Option<RoundId>,
        gradient_base: GradientBase,
    ) -> Result<RoundId> {
        let Some(mut schedule) = self.schedule.clone().filter(|_| last_round == self.last_round) else {
            return Err(Error::new(ErrorCode::Conflict, "the schedule was cleared, or another round was opened"));
        };
        schedule.options.optimizer.iter_mut().for_each(|optimizer| optimizer.gradient_base = gradient_base);
        let (round, deleted_base) =
            (self.build_scheduled_round(&schedule)?, deleted_base.filter(|_| schedule.is_base_latest));
        let round = self.insert_round(Round { base: round.base.or(deleted_base), ..round })?;
        (self.schedule, self.scheduled_at_ms) = (Some(schedule), Some(self.applied_at_ms));
        Ok(round)
    }

    pub(super) fn set_schedule(&mut self, schedule: Option<Schedule>) -> Result<()> {
        if let Some(schedule) = &schedule {
            check_argument(schedule.every_ms > 0, || {
                "the schedule's interval must be above 0; --every 1s runs rounds back to back".into()
            })?;
            self.build_round(&RoundOptions { optimizer: None, ..schedule.options.clone() })?;
            if let Some(optimizer) = &schedule.options.optimizer {
                self.check_scheduled_optimizer(optimizer, schedule.is_base_latest)?;
            }
        } else {
            self.scheduled_at_ms = None;
        }
        self.schedule = schedule.map(|mut schedule| {
            schedule.options.is_kind_required &= self.has_feature_version(super::FeatureVersion::V4);
            if let Some(rates) = &mut schedule.options.learning_rate_schedule {
                rates.set_after_round = Some(self.last_round);
                rates.unrounded_rates.take_if(|_| !self.has_feature_version(FeatureVersion::V8));
            }
            schedule
        });
        Ok(())
    }

    /// Leaves out the listed sites that were revoked since the schedule was set.
    pub(crate) fn build_scheduled_round(&self, schedule: &Schedule) -> Result<Round> {
        let mut options = schedule.options.clone();
        if let Some(sites) = &mut options.sites {
            sites.retain(|site| self.sites.get(site).is_some_and(|site| !site.is_revoked));
        }
        if schedule.is_base_latest {
            options.base = self.get_latest_kept_round().filter(|&base| self.has_current_model(base));
        }
        self.build_round(&options)
    }

    /// Returns the sites that `options` invite, before any sample is drawn from them.
    pub(crate) fn list_eligible_sites(&self, options: &RoundOptions) -> Vec<SiteId> {
        let mut invited: Vec<SiteId> = match &options.sites {
            Some(sites) => sites.clone(),
            None => self.sites.iter().filter(|(_, site)| !site.is_revoked).map(|(&id, _)| id).collect(),
        };
        invited.sort_unstable();
        invited.dedup();
        invited
    }

    /// Validates `options` and returns the round that they would open.
    pub(crate) fn build_round(&self, options: &RoundOptions) -> Result<Round> {
        let RoundOptions { cutoff_ms, deadline_ms, min_sites, base, pass_size, .. } = *options;
        let mut invited = self.list_eligible_sites(options);
        for &site in &invited {
            let is_admitted = self.sites.get(&site).is_some_and(|site| !site.is_revoked);
            check_argument(is_admitted, || format!("site {site} is unknown or revoked; run `site add` first"))?;
        }
        if let Some(sample) = options.sample {
            sample.select_sites(self.get_next_round(), &mut invited);
        }
        check_argument((1..=invited.len()).contains(&(min_sites as usize)), || {
            format!("min_sites is {min_sites}, but must be from 1 to the number of invited sites, {}", invited.len())
        })?;
        check_argument(cutoff_ms > 0, || "the cutoff must be above 0".into())?;
        check_argument(deadline_ms >= cutoff_ms, || {
            format!("the deadline ({deadline_ms} ms) is before the cutoff ({cutoff_ms} ms)")
        })?;
        if let Some(size) = pass_size {
            let is_valid = (1..=MAX_PASS_SIZE).contains(&(size as usize));
            check_argument(is_valid, || format!("pass_size is {size}, but must be from 1 to {MAX_PASS_SIZE}"))?;
        }
        self.check_base_model(base)?;
        // Entries of version 0.1.0 accepted any base that had left the memory. The leader checks those of new entries.
        self.check_base(
            base.filter(|&base| !self.get_round(base).is_err_and(|error| error.code == ErrorCode::Expired)),
        )?;
        let round = self.assemble_round(RoundKind::Average, invited, options);
        let round = match &options.optimizer {
            Some(optimizer) => self.add_optimizer(round, optimizer, options.learning_rate_schedule.as_ref())?,
            None => round,
        };
        Ok(self.add_result_dtype(round, options.result_dtype))
    }

    pub(crate) fn check_base(&self, base: Option<RoundId>) -> Result<()> {
        let Some(base) = base else { return Ok(()) };
        check_argument(self.is_committed(base), || format!("base {base} is not a committed round"))
    }

    pub(crate) fn build_publish_round(&self) -> Round {
        self.build_typed_publish_round(false)
    }

    pub(crate) fn build_typed_publish_round(&self, is_f32: bool) -> Round {
        let (cutoff_ms, deadline_ms) = (PUBLISH_CUTOFF_MS, PUBLISH_DEADLINE_MS);
        let options = RoundOptions { cutoff_ms, deadline_ms, min_sites: 1, ..RoundOptions::default() };
        self.assemble_round(RoundKind::from_publish(is_f32), vec![PUBLISHER_SITE], &options)
    }

    fn assemble_round(&self, kind: RoundKind, invited: Vec<SiteId>, options: &RoundOptions) -> Round {
        let has_v4 = self.has_feature_version(super::FeatureVersion::V4);
        let is_unreliable = |site| {
            !has_v4 && self.sites.get(&site).is_some_and(|site| site.consecutive_drop_count >= UNRELIABLE_DROP_COUNT)
        };
        let groups = build_groups(&invited, options.pass_size, options.update_dtype, self.is_upgraded(), is_unreliable);
        Round {
            shape: RoundShape {
                round: self.get_next_round(),
                kind,
                groups,
                step_output_count: 0,
                has_empty_checkpoints: has_v4,
            },
            request_id: None,
            state: RoundState::Open,
            needs_announcement: false,
            base: options.base,
            update_rules: self.build_update_rules(options),
            min_sites: options.min_sites,
            quorum: options.quorum.map(|quorum| {
                RoundQuorum::new(quorum, options.cutoff_ms, self.has_feature_version(FeatureVersion::V8))
            }),
            opened_at_ms: self.applied_at_ms,
            cutoff_at_ms: self.applied_at_ms.saturating_add(options.cutoff_ms),
            deadline_at_ms: self.applied_at_ms.saturating_add(options.deadline_ms),
            planned_deadline_ms: options.deadline_ms,
            max_overtime_ms: Some(options.get_max_overtime_ms()),
            offer_delays_ms: BTreeMap::new(),
            first_offer_at_ms: None,
            outage_ms: 0,
            clock_shift_ms: 0,
            ended_at_ms: None,
            invited,
            members: BTreeMap::new(),
            member_changes: Vec::new(),
            refusals: BTreeMap::new(),
            withdrawn_count: 0,
            dropped_count: 0,
            accepted_group_count: 0,
            accepted_count: 0,
            acceptance: None,
            step: None,
            learning_rate_position: Default::default(),
            abort_reason: None,
            is_pinned: false,
            is_deleted: false,
            model: None,
            new_model: None,
            deleted_digest: None,
            is_hidden_from_sites: false,
            is_state_missing: false,
            site_metrics: BTreeMap::new(),
            are_metrics_lost: false,
            metric_means: BTreeMap::new(),
        }
    }

    pub(super) fn insert_round(&mut self, mut round: Round) -> Result<RoundId> {
        if self.get_live_round().is_some() {
            let message = format!("round {} is still running; wait for it or abort it", self.last_round);
            return Err(Error::new(ErrorCode::RoundInProgress, message));
        }
        let aggregator_count = self.count_active_aggregators();
        check_argument(aggregator_count >= 2, || {
            format!("a round needs 2 aggregators for its two copies, but the cluster has {aggregator_count}")
        })?;
        self.assign_model(&mut round)?;
        self.record_opening_rules(&mut round);
        round.needs_announcement = round.state == RoundState::Open && self.has_feature_version(FeatureVersion::V7);
        if self.has_feature_version(FeatureVersion::V4) {
            self.previous_max_staleness = self.get_last_max_staleness();
            self.step_base = round.get_step_base().and_then(|base| self.load_manifest(base)).map(Arc::new);
        }
        if round.has_sites() {
            self.last_round_with_sites = Some(round.shape.round);
        }
        self.add_opened_rounds([round.shape.round.0].into());
        self.rounds.insert(self.last_round, Arc::new(round));
        self.round_opened_at = self.version;
        self.reassign_slices();
        Ok(self.last_round)
    }

    /// Runs `update` on a round, after its cutoff if that is due, and then applies all consequences.
    pub(super) fn update_round(
        &mut self,
        id: RoundId,
        update: impl FnOnce(&mut Round, Version) -> Result<()>,
    ) -> Result<()> {
        let was_live = self.get_round(id)?.is_live();
        let now_ms = self.applied_at_ms;
        let round = Arc::make_mut(self.rounds.get_mut(&id).expect("the round was just found"));
        if now_ms >= round.get_closing_time() {
            round.close(now_ms);
        }
        let result = update(round, self.version);
        if round.is_live() && !round.members.is_empty() {
            round.first_offer_at_ms.get_or_insert(now_ms);
        }
        round.drop_outliers(self.version);
        round.update_grace(now_ms, self.resumed_at_ms);
        round.apply_automatic_transitions(now_ms);
        if was_live && !round.is_live() {
            round.ended_at_ms = Some(now_ms);
            (round.member_changes, round.offer_delays_ms, round.update_rules.limits) = Default::default();
            round.update_rules.sorted_norms = Default::default();
            round.finish_metrics();
            self.finish_round(id);
        }
        result
    }

    fn finish_round(&mut self, id: RoundId) {
        self.timelines.mark_head_changed(self.version);
        let round = &self.rounds[&id];
        if round.state == RoundState::Committed {
            self.kept_changed_at = self.version;
        }
        if round.shape.kind == RoundKind::Average {
            for (id, member) in &round.members {
                let site = self.sites.get_mut(id).expect("sites are never removed");
                if member.is_dropped {
                    site.consecutive_drop_count += 1;
                } else if round.state == RoundState::Committed {
                    site.consecutive_drop_count = 0;
                }
            }
        }
        self.finish_model_change(id);
        self.evict_rounds_without_result();
    }

    pub(super) fn record_offer(
        &mut self,
        id: RoundId,
        site: SiteId,
        offer: Offer,
        base: Option<RoundId>,
        waited_ms: u64,
        metrics: MetricValues,
    ) -> Result<()> {
        check_argument((1..=MAX_WEIGHT).contains(&offer.weight), || {
            format!("weight is {}, but must be from 1 to {MAX_WEIGHT}", offer.weight)
        })?;
        offer.statistics.as_ref().map_or(Ok(()), UpdateStatistics::check_values)?;
        let limits = match self.get_round(id)? {
            round if round.shape.kind == RoundKind::Average => self.get_offer_limits(round, site, base)?,
            _ => OfferLimits::default(),
        };
        let (now_ms, ready_at_ms) = (self.applied_at_ms, self.applied_at_ms.saturating_sub(waited_ms));
        let has_version_5 = self.has_feature_version(FeatureVersion::V5);
        let has_version_7 = self.has_feature_version(FeatureVersion::V7);
        let update_dtype = self.has_feature_version(FeatureVersion::V7).then_some(offer.update_dtype);
        let offer = Offer { update_dtype: update_dtype.unwrap_or_default(), ..offer };
        let offer = Offer { has_statistics_from_base: offer.has_statistics_from_base && has_version_5, ..offer };
        let min_cohort = offer.min_cohort.filter(|_| self.has_feature_version(FeatureVersion::V7));
        let offer = Offer { min_cohort, ..offer };
        let metrics =
            Some(metrics).filter(|metrics| !metrics.is_empty() && self.has_feature_version(FeatureVersion::V7));
        let is_content_checked = match self.has_feature_version(FeatureVersion::V7) {
            true => self.get_round_limits(self.get_round(id)?).is_content_proof_required,
            false => has_version_5,
        };
        let offer = Offer { has_content_proof: offer.has_content_proof && is_content_checked, ..offer };
        self.update_round(id, |round, version| {
            if round.state == RoundState::Open && ready_at_ms >= round.cutoff_at_ms {
                round.withdraw_site(site, round.build_late_error(site));
            }
            let is_new = !round.members.contains_key(&site);
            if has_version_7 {
                round.check_late_repetition(site, offer)?;
            }
            round.add_offer(version, site, offer, base, limits)?;
            if has_version_5 && !is_new {
                round.check_repeated_declaration(site, offer.updates, base)?;
            } else if has_version_5 && round.base.is_none() {
                round.update_rules.stale_members.extend(base.map(|base| (site, base)));
            }
            round.site_metrics.extend(metrics.filter(|_| is_new).map(|metrics| (site, metrics)));
            let delay_ms = now_ms.min(round.cutoff_at_ms).saturating_sub(round.opened_at_ms);
            round.offer_delays_ms.extend(is_new.then_some((site, delay_ms)));
            Ok(())
        })
    }

    pub(super) fn accept_pass(
        &mut self,
        acceptance: Acceptance,
        are_independent: fn(&NodeSpec, &NodeSpec) -> bool,
    ) -> Result<()> {
        acceptance.iterate_sums().try_for_each(|sum| self.check_holders(sum, are_independent))?;
        self.update_round(acceptance.name.round, |round, _| round.accept(acceptance))
    }

    fn check_holders(&self, acceptance: &Acceptance, are_independent: fn(&NodeSpec, &NodeSpec) -> bool) -> Result<()> {
        if let Some(holder) = acceptance.holders.iter().find(|holder| !self.is_current_holder(holder)) {
            let message = format!("incarnation {} of {} is not current", holder.incarnation, holder.node);
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        let specs: Vec<_> = acceptance.holders.iter().map(|holder| &self.nodes[&holder.node].spec).collect();
        let is_replicated = |indexes: [u32; 2]| match indexes.map(|index| specs.get(index as usize)) {
            [Some(first), Some(second)] => are_independent(first, second),
            _ => false,
        };
        if acceptance.slices.len() != self.shards.len() || !acceptance.slices.iter().all(|s| is_replicated(s.holders)) {
            return Err(Error::new(ErrorCode::Conflict, "every slice needs holders in two failure domains"));
        }
        Ok(())
    }

    pub(super) fn change_round(&mut self, id: RoundId, change: RoundChange) -> Result<()> {
        let round = self.load_round(id)?;
        let build_conflict = |cause: &str| Err(Error::new(ErrorCode::Conflict, format!("round {id} {cause}")));
        // The aggregators must learn of it.
        if change == RoundChange::HideFromSites && self.has_feature_version(FeatureVersion::V8) {
            self.kept_changed_at = self.version;
        }
        match change {
            RoundChange::Delete if round.is_live() => return build_conflict("is still running; abort it instead"),
            RoundChange::Delete if self.is_live_base(id) && !round.is_deleted => {
                return build_conflict("is the base of the running round");
            }
            RoundChange::Delete if round.is_pinned => return build_conflict("is pinned; unpin it first"),
            RoundChange::Delete if self.has_needed_frozen_tensors(id) => {
                return build_conflict("has the frozen tensors or files of the current model or of a kept round");
            }
            RoundChange::Pin if round.state == RoundState::Aborted => return Err(round.build_abort_error()),
            RoundChange::Pin if round.is_deleted => {
                return Err(Error::new(ErrorCode::Expired, format!("round {id} is deleted")));
            }
            RoundChange::Delete => {
                if self.has_feature_version(FeatureVersion::V5) && round.state == RoundState::Committed {
                    self.deleted_rounds.insert(id.0);
                    self.deleted_rounds.optimize();
                }
                self.delete_round(id);
                return Ok(());
            }
            _ if self.rounds.contains_key(&id) => drop(round),
            RoundChange::Abort => return Arc::unwrap_or_clone(round).abort(String::new()),
            _ => {
                self.change_cold_round(id, change);
                return Ok(());
            }
        }
        let now_ms = self.applied_at_ms;
        self.update_round(id, |round, _| {
            match change {
                RoundChange::Cutoff => round.close(now_ms),
                RoundChange::Abort => round.abort("an operator aborted it".into())?,
                RoundChange::HideFromSites => round.is_hidden_from_sites = true,
                RoundChange::MarkStateMissing => round.is_state_missing |= round.is_live(),
                _ => round.is_pinned = change == RoundChange::Pin,
            }
            Ok(())
        })
    }
}
