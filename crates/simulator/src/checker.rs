//! The promises, checked against what the simulation knows: every update, every disk and every reply.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use shardfold_core::cluster::{Acceptance, Command, Outcome, Round};
use shardfold_core::digest::Digest;
use shardfold_core::error::{ErrorCode, Result};
use shardfold_core::geometry::{Geometry, VectorSpec};
use shardfold_core::identity::Identity;
use shardfold_core::ids::{Incarnation, RoundId, SiteId, SliceIndex, Version};
use shardfold_core::protocol::control::{Request, RequestTag};
use shardfold_core::protocol::view::{Download, RoundState, SiteOutcome};
use shardfold_core::step::Step;
use shardfold_core::sum_name::{SumKey, SumKind};

use crate::Simulation;
use crate::config::{get_site_id, get_site_index, parse_aggregator_index};
use crate::events::{MILLISECOND, Process, SECOND};
use crate::oracle::{RoundValues, Update, apply_optimizer, compute_mean, hash_result, round_result};
use crate::quorum::ExpectedCutoff;

/// No `site_timeout` of a seed is shorter.
const MIN_DROP_PAUSE: u64 = 2 * SECOND;
/// An aggregator is down after this long without a report.
const REPORT_TIMEOUT: u64 = 2 * SECOND;

#[derive(Default)]
struct RoundHistory {
    updates: BTreeMap<SiteId, Rc<Update>>,
    /// The sites that had a fault of their own, and so may be dropped.
    droppable_sites: BTreeSet<SiteId>,
    overload_duration: u64,
    opened_at: u64,
    cutoff: ExpectedCutoff,
    offer_times_ms: BTreeMap<SiteId, u64>,
    /// When each site first tried to offer, in virtual time.
    ready_times_ms: BTreeMap<SiteId, u64>,
    /// The digest of each slice of the expected result, once the round is committed.
    result_digests: Vec<Digest>,
    values: RoundValues,
}

#[derive(Default)]
pub(crate) struct History {
    rounds: BTreeMap<RoundId, RoundHistory>,
    /// Of the current model's frozen slices.
    frozen_digests: Vec<Digest>,
    sealed_digests: BTreeMap<SumKey, Digest>,
    /// By site index.
    message_loss_times: BTreeMap<usize, Vec<u64>>,
    /// For each aggregator that lost a copy to a fault, the time of the last such loss.
    losses: BTreeMap<SumKey, BTreeMap<usize, u64>>,
    /// The copies that faults have destroyed, less those that were made since.
    unrepaired_loss_counts: BTreeMap<SumKey, usize>,
    /// When the process of each incarnation started.
    pub start_times: BTreeMap<Incarnation, u64>,
    /// The first and the last time of each aggregator's latest series of reports to a current leader.
    report_times: BTreeMap<usize, (u64, u64)>,
    pub overloaded_until: u64,
    /// The end of the last election, or of the last pause of a leader.
    pub outage_end: u64,
    /// The usual rate of each link that is slow now.
    pub usual_rates: BTreeMap<Process, u64>,
}

impl History {
    pub fn get_last_round(&self) -> RoundId {
        self.rounds.keys().next_back().copied().unwrap_or_default()
    }

    pub fn record_update(&mut self, round: RoundId, site: SiteId, update: Rc<Update>) {
        self.rounds.entry(round).or_default().updates.insert(site, update);
    }

    pub fn get_update(&self, round: RoundId, site: SiteId) -> &Update {
        &self.rounds[&round].updates[&site]
    }

    pub fn record_readiness(&mut self, round: RoundId, site: SiteId, now_ms: u64) {
        self.rounds.entry(round).or_default().ready_times_ms.entry(site).or_insert(now_ms);
    }

    pub fn record_report(&mut self, index: usize, now: u64) {
        let (first_time, last_time) = self.report_times.entry(index).or_insert((now, now));
        (*first_time, *last_time) = (if now - *last_time < REPORT_TIMEOUT { *first_time } else { now }, now);
    }

    pub fn record_overload(&mut self, duration: u64) {
        if let Some(mut round) = self.rounds.last_entry() {
            round.get_mut().overload_duration += duration;
        }
    }

    /// The round's record may not exist yet.
    pub fn permit_site_drop_in_round(&mut self, round: RoundId, site: SiteId) {
        self.rounds.entry(round).or_default().droppable_sites.insert(site);
    }

    pub fn permit_site_drop(&mut self, site: SiteId) {
        if let Some(mut round) = self.rounds.last_entry() {
            round.get_mut().droppable_sites.insert(site);
        }
    }

    /// Returns the digest of each slice of the expected result.
    fn record_commit(&mut self, round: &Round, geometry: &Geometry, accepted: &[SiteId]) -> Vec<Digest> {
        let id = round.shape.round;
        let updates: Vec<&Update> = accepted.iter().map(|site| self.rounds[&id].updates[site].as_ref()).collect();
        let compute_whole_mean = || compute_mean(geometry, 0..geometry.lane_count, &updates);
        let get_base = || &self.rounds[&round.base.expect("the step has a base")].values;
        let mut values = match round.get_optimizer() {
            Some(optimizer) => apply_optimizer(geometry, optimizer, get_base(), &compute_whole_mean()),
            None if round.is_rollback() => get_base().clone(),
            None => RoundValues::from([(SumKind::Final, compute_whole_mean())]),
        };
        if round.step.as_ref().is_some_and(|step| !step.imported_state.is_empty()) {
            values.insert(
                SumKind::Velocity,
                (0..geometry.lane_count).map(crate::state_import::compute_velocity).collect(),
            );
        }
        if round.get_result_rounding().is_some() && !values.contains_key(&SumKind::Unrounded) {
            round_result(geometry, &mut values);
        }
        let digests = hash_result(geometry, &values, SumKind::Final);
        let slice_count = round.new_model.as_ref().map_or(digests.len(), |model| model.vector.slice_count as usize);
        if round.new_model.is_some() {
            self.frozen_digests = digests[slice_count..].to_vec();
        }
        let history = self.rounds.entry(id).or_default();
        (history.values, history.result_digests) = (values, [&digests[..slice_count], &self.frozen_digests].concat());
        digests
    }

    pub fn has_lost_copy(&self, key: SumKey) -> bool {
        self.losses.contains_key(&key)
    }

    pub fn count_unrepaired_losses(&self, key: SumKey) -> usize {
        self.unrepaired_loss_counts.get(&key).copied().unwrap_or(0)
    }

    pub fn record_new_copy(&mut self, key: SumKey) {
        self.unrepaired_loss_counts.entry(key).and_modify(|count| *count = count.saturating_sub(1));
    }
}

/// `vector` is the current model's.
pub(crate) fn build_round_geometry(vector: &VectorSpec, round: &Round) -> Geometry {
    let kind = round.shape.kind;
    round.new_model.as_ref().map_or_else(|| Geometry::new(vector, kind), |model| model.build_full_geometry(kind))
}

fn list_accepted_sites(round: &Round) -> Vec<SiteId> {
    round.members.keys().copied().filter(|&site| round.is_accepted(site)).collect()
}

fn iterate_keys(sum: &Acceptance) -> impl Iterator<Item = SumKey> {
    (0..sum.slices.len() as u32).map(|slice| SumKey { name: sum.name, slice: SliceIndex(slice) })
}

impl Simulation {
    /// A reply ends the site's run of lost calls.
    pub(crate) fn record_delivered_message(&mut self, destination: Process) {
        if let Process::Site(index) = destination {
            self.history.message_loss_times.remove(&index);
        }
    }

    /// Three consecutive lost calls within five seconds cut a site off for longer than the shortest timeout, like a partition.
    pub(crate) fn record_lost_message(&mut self, process: Process) {
        let Process::Site(index) = process else { return };
        let times = self.history.message_loss_times.entry(index).or_default();
        times.push(self.events.now);
        if times.iter().rev().nth(2).is_some_and(|time| self.events.now - time <= 5 * SECOND) {
            self.history.permit_site_drop(get_site_id(index));
        }
    }

    pub(crate) fn record_loss(&mut self, index: usize, key: SumKey) {
        self.history.losses.entry(key).or_default().insert(index, self.events.now);
        *self.history.unrepaired_loss_counts.entry(key).or_default() += 1;
    }

    /// Applies a committed entry and checks the transition.
    pub(crate) fn apply_checked_entry(
        &mut self,
        now_ms: u64,
        command: Command,
        tag: Option<RequestTag>,
    ) -> Result<Outcome> {
        if self.config.is_traced && matches!(command, Command::DropSites { .. } | Command::Abort { .. }) {
            self.trace_aggregators();
        }
        let state = &mut self.control.state;
        let (previous, version) = (state.get_live_round().cloned(), Version(state.get_version().0 + 1));
        let (clock_offset_ms, head_position) = (state.get_clock_offset_ms(), state.get_head_position());
        let result = state.apply_request(version, now_ms, command.clone(), tag);
        self.print_trace(|| format!("{version}: {command:?} -> {result:?}"));
        match (&command, &result) {
            (Command::Accept(acceptance), Ok(_)) => acceptance.iterate_sums().for_each(|sum| self.check_copies(sum)),
            (&Command::RevokeSite { site }, _) => {
                self.history.permit_site_drop(site);
                self.statistics.revocation_count += 1;
            }
            (Command::Accept(_), Err(_)) => self.statistics.rejected_acceptance_count += 1,
            (Command::Offer { .. }, Err(error)) if error.code == ErrorCode::Late => {
                self.statistics.late_offer_count += 1
            }
            (Command::MoveSlices(moves), _) => self.statistics.slice_move_count += moves.len() as u64,
            (Command::Resume(resumption), _) => {
                self.statistics.clock_step_count += u64::from(resumption.clock_offset_ms != clock_offset_ms);
            }
            (Command::RemoveNode { node, .. }, Ok(_)) => self.discard_aggregator(parse_aggregator_index(node)),
            (Command::EvictRounds { .. }, Ok(_)) => self.statistics.cold_round_count += 1,
            (Command::Abort { reason, .. }, Ok(_)) if reason.starts_with("no holder") => {
                let round = previous.as_ref().expect("the round was live");
                let base = round.base.filter(|_| reason.contains("base round"));
                assert!(
                    base.is_none() || now_ms >= round.deadline_at_ms,
                    "a round gave up its base before its deadline"
                );
                let input = base.map_or_else(|| round.acceptance.clone(), |base| self.get_state().load_manifest(base));
                self.check_holder_timeout(&input.expect("the round has that input"));
            }
            (Command::Abort { reason, .. }, Ok(_)) => {
                assert!(self.config.may_lose_all_copies, "a round aborted although faults spared a copy: {reason}");
            }
            _ => {}
        }
        if result.is_ok() {
            self.check_archive(&command);
        }
        if let Some(previous) = previous {
            self.check_admitted_offer(&previous, &command);
            self.check_norms(&previous);
            self.check_outliers(&previous);
            self.check_transition(&previous, now_ms);
        }
        if self.config.has_extended_faults && self.get_state().get_head_position() != head_position {
            self.mirror_metadata();
        }
        let last_round = self.history.get_last_round();
        if let Some(round) = self.get_state().get_live_round().filter(|round| round.shape.round > last_round) {
            let round = round.clone();
            self.start_submissions(&round);
            let history = self.history.rounds.entry(round.shape.round).or_default();
            history.opened_at = self.events.now;
            history.cutoff = ExpectedCutoff::new(round.cutoff_at_ms.saturating_add_signed(-clock_offset_ms));
        }
        result
    }

    fn check_transition(&mut self, previous: &Round, now_ms: u64) {
        let id = previous.shape.round;
        let round = self.control.state.get_round(id).expect("the round was live before the entry");
        let history = self.history.rounds.get_mut(&id).expect("the round was opened");
        let virtual_ms = now_ms.saturating_add_signed(-self.control.state.get_clock_offset_ms());
        let had_outage = round.outage_ms > 0 && self.history.outage_end >= history.opened_at;
        if previous.is_unannounced() {
            assert!(round.members.is_empty(), "an offer preceded the announcement");
            let cutoff_ms = previous.cutoff_at_ms - previous.opened_at_ms;
            let is_late = now_ms > previous.opened_at_ms + (cutoff_ms / 2).min(1000);
            if round.state == RoundState::Open && !round.is_unannounced() && is_late {
                history.cutoff = ExpectedCutoff::new(virtual_ms + cutoff_ms);
            }
        }
        let cutoff_at_ms = history.cutoff.get_time_ms();
        for site in round.members.keys().filter(|site| !previous.members.contains_key(site)) {
            let offered_at_ms = if had_outage { history.ready_times_ms[site] } else { virtual_ms };
            assert!(
                previous.state == RoundState::Open && offered_at_ms < cutoff_at_ms,
                "P4: an offer passed the cutoff"
            );
            history.offer_times_ms.insert(*site, virtual_ms);
            self.statistics.grace_offer_count += u64::from(virtual_ms >= cutoff_at_ms);
        }
        history.cutoff.follow_entry(round, virtual_ms);
        let is_cutoff_kept = round.cutoff_at_ms + virtual_ms == history.cutoff.get_time_ms() + now_ms;
        let grace_end_ms = round.build_quorum_view().and_then(|quorum| Some(quorum.reached_at_ms? + quorum.grace_ms));
        self.statistics.quorum_cutoff_count += u64::from(!round.is_live() && grace_end_ms == Some(round.cutoff_at_ms));
        assert!(round.state != RoundState::Open || is_cutoff_kept, "P4: the cutoff has moved without a quorum");
        self.statistics.missed_deadline_count += u64::from(!round.is_live() && now_ms > round.deadline_at_ms);
        for (site, member) in round.members.iter().filter(|(site, member)| previous.members.get(site) != Some(member)) {
            let mut expected_offer = history.updates[site].offer;
            expected_offer.has_content_proof &= self.config.settings.is_content_proof_required;
            assert_eq!(member.offer, expected_offer, "P3: site {site} has another offer");
            let is_slow = member.is_dropped && round.refusals[site].code == ErrorCode::DroppedSlow;
            // Past this time, the contract permits the drop of any site whose upload is unfinished.
            let has_overtime_ended = now_ms >= round.deadline_at_ms + round.get_max_overtime_ms();
            let is_overtime = member.is_dropped && round.refusals[site].code == ErrorCode::DroppedOvertime;
            assert!(has_overtime_ended || !is_overtime, "the overtime has not ended: {}", round.refusals[site]);
            self.statistics.overtime_drop_count += u64::from(is_overtime);
            // Its own uplink and pauses alone take longer than it has, however fast the cluster is.
            let is_too_slow = is_slow && {
                let geometry = Geometry::new(&self.vector, round.shape.kind);
                let index = get_site_index(*site);
                let byte_count = geometry.get_input_range(0..geometry.lane_count).end;
                let own_time = byte_count * SECOND / self.config.uplink_rates[index] + history.overload_duration;
                own_time / MILLISECOND
                    > round.deadline_at_ms.saturating_sub(history.offer_times_ms[site] + now_ms - virtual_ms)
            };
            // Unless most other sites share it, an overload is that site's own pause.
            let is_paused_alone = member.is_dropped && history.overload_duration >= MIN_DROP_PAUSE && {
                let others = || previous.iterate_uploading_sites().filter(|other| other != site);
                2 * others().filter(|other| !history.droppable_sites.contains(other)).count() <= others().count()
            };
            let is_permitted = !member.is_dropped
                || is_paused_alone
                || is_too_slow
                || is_overtime
                || history.droppable_sites.contains(site);
            assert!(is_permitted, "a healthy site was dropped: {}", round.refusals[site]);
            self.statistics.slow_drop_count += u64::from(is_slow);
            self.statistics.drop_count += u64::from(member.is_dropped);
        }
        if round.state == RoundState::Aborted {
            self.statistics.abort_count += 1;
            return;
        }
        let accepted = list_accepted_sites(round);
        assert!(accepted.starts_with(&list_accepted_sites(previous)), "P3: the accepted sites changed");
        if let Some(manifest) = round.get_manifest() {
            assert!(accepted.len() >= round.min_sites as usize, "round {id} committed below min_sites");
            let geometry = build_round_geometry(&self.vector, round);
            let digests: Vec<Digest> = manifest.slices.iter().map(|slice| slice.digest).collect();
            let expected = self.history.record_commit(round, &geometry, &accepted);
            assert_eq!(digests, expected, "P2: round {id} differs from the sequential reference");
            let unrounded = manifest.state.iter().filter(|sum| sum.name.kind == SumKind::Unrounded);
            let digests: Vec<Digest> = unrounded.flat_map(|sum| &sum.slices).map(|slice| slice.digest).collect();
            let expected = hash_result(&geometry, &self.history.rounds[&id].values, SumKind::Unrounded);
            assert_eq!(digests, expected, "P2: the unrounded result of round {id} differs from the reference");
            if let Some(model) = &round.new_model {
                self.vector = model.vector.clone();
                self.statistics.model_change_count += 1;
            }
            self.statistics.step_count += u64::from(round.step.is_some());
            let is_rounded =
                |step: &Step| step.is_rollback() && step.rounding.is_some() && step.base_rounding.is_none();
            self.statistics.rounded_import_count += u64::from(round.step.as_deref().is_some_and(is_rounded));
            self.statistics.commit_count += 1;
        }
    }

    /// A holder has its copy, or lost it to a fault in its recorded incarnation, which no protocol can prevent.
    fn check_copies(&mut self, acceptance: &Acceptance) {
        self.statistics.checkpoint_count += u64::from(acceptance.name.kind == SumKind::Partial);
        for (key, copies) in iterate_keys(acceptance).zip(&acceptance.slices) {
            assert_eq!(self.history.sealed_digests.get(&key), Some(&copies.digest), "P1: {key:?} has another digest");
            let holders = copies.holders.map(|index| &acceptance.holders[index as usize]);
            let domains = holders.map(|holder| self.config.get_failure_domain(parse_aggregator_index(&holder.node)));
            assert_ne!(domains[0], domains[1], "P1: {key:?} was accepted in one failure domain");
            for holder in holders {
                let index = parse_aggregator_index(&holder.node);
                let lost_at = self.history.losses.get(&key).and_then(|losses| losses.get(&index));
                let is_stored = self.aggregators[index].disk.sums.get(&key).is_some_and(|sum| sum.is_durable);
                let is_permitted = lost_at.is_some_and(|&time| time >= self.history.start_times[&holder.incarnation]);
                assert!(is_stored || is_permitted, "P1: {key:?} was accepted without a copy on {}", holder.node);
            }
        }
    }

    pub(crate) fn check_sealed_sum(&mut self, key: SumKey, digest: Digest) {
        let first_digest = *self.history.sealed_digests.entry(key).or_insert(digest);
        assert_eq!(first_digest, digest, "P2: {key:?} was sealed with two different contents");
    }

    pub(crate) fn check_deletion(&self, index: usize, key: SumKey) {
        let round = self.get_state().load_round(key.name.round).ok();
        if let Some(sum) =
            round.as_ref().and_then(|round| round.acceptance.as_ref()?.iterate_sums().find(|sum| sum.name == key.name))
        {
            let holders = sum.slices[key.slice.0 as usize].holders.map(|holder| &sum.holders[holder as usize].node);
            let is_holder = holders.iter().any(|node| parse_aggregator_index(node) == index);
            assert!(!is_holder, "P1: aggregator {index} collected {key:?}, which the log counts on");
        }
    }

    /// The leader has called the cluster healthy. A clone's report can hide the state of its original.
    pub(crate) fn check_health(&self) {
        for memory in self.aggregators.iter().map(|aggregator| &aggregator.memory) {
            let is_counted = memory.holder.is_some() && self.statistics.clone_count == 0;
            assert!(
                !is_counted || !memory.has_unverified_damage,
                "P1: a copy that was damaged before a restart counts"
            );
        }
    }

    pub(crate) fn check_download(&self, download: &Download) {
        let digests: Vec<Digest> = download.slices.iter().map(|slice| slice.digest).collect();
        assert_eq!(digests, self.history.rounds[&download.name.round].result_digests, "P1: a reader got a mix");
    }

    /// Some slice of `acceptance` has no copy on an aggregator that has been reporting to the leader.
    fn check_holder_timeout(&mut self, acceptance: &Acceptance) {
        let is_available = |key| {
            self.history.report_times.iter().any(|(&index, &(first_time, last_time))| {
                // A holder may return while the abort is being logged.
                let is_reporting = (first_time + REPORT_TIMEOUT..last_time + REPORT_TIMEOUT).contains(&self.events.now);
                is_reporting && self.aggregators[index].disk.has_intact_copy(key)
            })
        };
        assert!(
            !acceptance.iterate_sums().flat_map(iterate_keys).all(is_available),
            "a round aborted while its holders were up"
        );
        self.statistics.holder_timeout_count += 1;
    }

    /// What a site is told must already be in the log. The checks of later entries keep it true.
    pub(crate) fn check_told_outcome(&self, round: RoundId, site: SiteId, outcome: SiteOutcome) {
        let round = self.get_state().load_round(round).expect("every round has a record");
        let is_aborted = round.state == RoundState::Aborted;
        let is_true = match &outcome {
            SiteOutcome::NotOffered | SiteOutcome::Uploading => true,
            SiteOutcome::Accepted => round.is_accepted(site) || is_aborted,
            SiteOutcome::Committed => round.is_accepted(site) && round.state == RoundState::Committed,
            SiteOutcome::Failed(error) if error.code == ErrorCode::Aborted => is_aborted,
            SiteOutcome::Failed(_) => round.refusals.contains_key(&site) && !round.is_accepted(site),
        };
        assert!(is_true, "P3: site {site} was told {outcome:?} in round {}", round.shape.round);
    }

    /// Allocated buffers and outstanding credit together stay within the budget.
    pub(crate) fn check_memory(&self, index: usize) {
        let memory = &self.aggregators[index].memory;
        let requested_count = memory.fold.as_ref().map_or(0, |fold| fold.engine.count_requested_blocks());
        let (allocated_count, limit) =
            (Rc::strong_count(&memory.buffer_pool) - 1, self.config.limits.memory_block_count);
        assert!(
            allocated_count + requested_count <= limit,
            "P5: aggregator {index} has {allocated_count} blocks and credit for {requested_count}, limit {limit}"
        );
    }

    pub(crate) fn check_all_sites_accepted(&self, id: RoundId) {
        let round = self.get_state().get_round(id).expect("the round has just ended");
        assert_eq!(list_accepted_sites(round), round.invited, "round {id} had no fault, but lacks sites");
    }

    /// Returns whether two failure domains hold an intact copy of each kept slice, and the disks hold nothing else.
    pub fn is_converged(&self) -> bool {
        let ids = (1..=self.history.get_last_round().0).map(RoundId);
        let manifests: Vec<_> = ids.filter_map(|id| self.get_state().load_manifest(id)).collect();
        let kept_results: BTreeSet<_> = manifests.iter().flat_map(Acceptance::iterate_names).collect();
        let mut keys = manifests.iter().flat_map(Acceptance::iterate_sums).flat_map(iterate_keys);
        let is_replicated = |key| {
            let holders =
                (0..self.aggregators.len()).filter(|&index| self.aggregators[index].disk.has_intact_copy(key));
            let domains: BTreeSet<_> = holders.map(|index| self.config.get_failure_domain(index)).collect();
            assert!(!domains.is_empty() || self.config.may_lose_all_copies, "P1: {key:?} has no copy left");
            domains.len() != 1
        };
        let mut stored_sums = self.aggregators.iter().flat_map(|aggregator| &aggregator.disk.sums);
        keys.all(is_replicated) && stored_sums.all(|(key, sum)| kept_results.contains(&key.name) && !sum.is_corrupt)
    }

    pub(crate) fn trace_stalled_state(&mut self) {
        let (term, round) = (self.control.term, self.history.get_last_round());
        for request in &[Request::GetStatus, Request::ExplainRound { round }] {
            if self.control.has_leader() {
                let now_ms = self.get_leader_time(term);
                let step = self.control.with_leader(term, |leader, state| {
                    leader.handle_request(state, now_ms, Some(&Identity::FIRST_OPERATOR), request, false)
                });
                self.print_trace(|| format!("{step:?}"));
            }
        }
        self.trace_aggregators();
    }

    fn trace_aggregators(&self) {
        for (index, aggregator) in self.aggregators.iter().enumerate() {
            let fold = aggregator.memory.fold.as_ref();
            let progress = fold
                .map(|fold| (fold.engine.build_progress(), fold.engine.get_reserved_block_count(), &fold.connections));
            self.print_trace(|| format!("aggregator {index}: {progress:?} holds {:?}", aggregator.disk.sums.keys()));
        }
    }
}
