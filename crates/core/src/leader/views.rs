//! Rounds, sites and downloads as their readers see them. A site never sees another site's ID.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use super::Leader;
use super::aggregators::{Aggregator, AggregatorIndex, compute_hash};
use super::copies::iterate_digests;
use super::downloads::{Manifest, ManifestKey};
use super::outliers::find_outliers;
use super::site_monitor::Probe;
use crate::cluster::{Acceptance, ClusterState, Round};
use crate::download::object::{ResultSecrets, Secret};
use crate::download::order::Ticket;
use crate::error::{Error, ErrorCode, Result};
use crate::geometry::RoundKind;
use crate::identity::Identity;
use crate::ids::{RoundId, SiteId, SliceIndex};
use crate::model::Model;
use crate::protocol::control::MAX_PAGE_LENGTH;
use crate::protocol::view::{
    Download, Endpoint, OfferView, Refusal, ResultVersion, RoundState, RoundSummary, RoundView, SiteInfo, SiteOutcome,
    SiteView, SliceLocation,
};
use crate::sum_name::{SumKey, SumKind};

/// Returns the site IDs that `reader` may see in `round`.
fn get_visible_sites(round: &Round, reader: &Identity) -> Option<RangeInclusive<SiteId>> {
    match *reader {
        Identity::Operator { .. } => Some(SiteId(0)..=SiteId(u64::MAX)),
        Identity::Site { site, .. } if round.shape.kind == RoundKind::Average => Some(site..=site),
        _ => None,
    }
}

pub fn build_round_view(state: &ClusterState, round: &Round, reader: &Identity) -> RoundView {
    let mut view = RoundView {
        round: round.shape.round,
        state: round.state,
        kind: round.shape.kind.erase_dtype(),
        base: round.base,
        optimizer: round.get_optimizer().cloned(),
        updates: round.get_update_kind(),
        update_dtype: round.update_rules.dtype,
        result_dtype: round.get_result_dtype(),
        max_staleness: round.update_rules.max_staleness,
        stale_bases: round.update_rules.stale_bases.clone(),
        may_hold_statistics: round.get_running_statistics().is_some(),
        is_rollback: round.is_rollback(),
        min_sites: round.min_sites,
        opened_at_ms: round.opened_at_ms,
        first_offer_at_ms: round.first_offer_at_ms,
        cutoff_at_ms: round.cutoff_at_ms,
        quorum: round.build_quorum_view().map(Box::new),
        deadline_at_ms: round.deadline_at_ms,
        max_overtime_ms: round.max_overtime_ms,
        ended_at_ms: round.ended_at_ms,
        invited: Vec::new(),
        offered: Vec::new(),
        accepted: Vec::new(),
        refused: Vec::new(),
        offers: Vec::new(),
        outliers: if reader.is_operator() { find_outliers(round) } else { Vec::new() },
        metrics: state.build_metrics_view(round, reader),
        abort_reason: round.abort_reason.clone(),
        is_pinned: round.is_pinned,
        is_deleted: round.is_deleted,
        is_hidden_from_sites: round.is_hidden_from_sites,
        deleted_digest: round.compute_result_digest().filter(|_| round.is_deleted && round.is_readable_by(reader)),
        is_state_missing: round.is_state_missing,
        imported_step_count: (round.step.as_ref().and_then(|step| step.imported_state.first()))
            .map_or(0, |sum| sum.step_count),
        learning_rate_step_count: round.learning_rate_position.step_count,
    };
    if let Some(visible) = get_visible_sites(round, reader) {
        let invited = &round.invited[round.invited.partition_point(|site| site < visible.start())..];
        view.invited = invited.iter().copied().take_while(|site| visible.contains(site)).collect();
        view.offered = round.members.range(visible.clone()).map(|(&site, _)| site).collect();
        view.offers = view.offered.iter().filter_map(|&site| build_offer_view(round, site)).collect();
        view.accepted = view.offered.iter().copied().filter(|&site| round.is_accepted(site)).collect();
        view.refused = (round.refusals.range(visible))
            .map(|(&site, error)| Refusal { site, reason: error.code, message: error.message.clone() })
            .collect();
    }
    view
}

fn build_offer_view(round: &Round, site: SiteId) -> Option<OfferView> {
    let offer = round.members.get(&site)?.offer;
    let (norm, max_magnitude) = offer.statistics.map(|statistics| (statistics.norm, statistics.max_magnitude)).unzip();
    Some(OfferView { site, weight: offer.weight, base: round.get_member_base(site), norm, max_magnitude })
}

pub(super) fn list_rounds(state: &ClusterState, before: RoundId) -> Vec<RoundSummary> {
    let mut rounds = state.collect_recorded_rounds();
    rounds.remove_range(before.0..);
    let newest: Vec<_> = rounds.iter().rev().take(MAX_PAGE_LENGTH).collect();
    newest.into_iter().rev().filter_map(|id| state.load_summary(RoundId(id))).collect()
}

/// Returns the sum of `manifest` that `version` selects.
fn select_result(manifest: &Acceptance, version: Option<ResultVersion>) -> &Acceptance {
    let unrounded = manifest.state.iter().find(|sum| sum.name.kind == SumKind::Unrounded);
    unrounded.filter(|_| version == Some(ResultVersion::Unrounded)).unwrap_or(manifest)
}

/// Refuses a client that sends no `ResultVersion`, if it could not decode the download or would omit a part of it.
fn check_client_support(round: &Round, reader: &Identity) -> Result<()> {
    let cause = match round.step.as_deref() {
        Some(step) if step.rounding.is_some() => "has the result_dtype bf16",
        // Only an operator receives the step.
        Some(step) if step.base_rounding.is_some() && reader.is_operator() => {
            "continues a round with the result_dtype bf16"
        }
        _ if round.learning_rate_position.step_count > 0 && reader.is_operator() => "has a learning-rate step count",
        _ => return Ok(()),
    };
    let message = format!("round {} {cause}; read it with release 0.7.0 or later", round.shape.round);
    Err(Error::new(ErrorCode::UpgradeRequired, message))
}

impl Leader {
    pub(super) fn list_sites(&self, state: &ClusterState) -> Vec<SiteInfo> {
        let describe_site = |(&id, site): (&SiteId, &crate::cluster::Site)| {
            let activity = self.observations.find_activity(state, id);
            SiteInfo {
                site: id,
                name: site.name.clone(),
                max_weight: site.max_weight,
                is_revoked: site.is_revoked,
                was_never_added: site.was_never_added,
                has_open_invitation: site.has_open_invitation(self.clock.get_wall_time()),
                consecutive_drop_count: site.consecutive_drop_count,
                version: activity.and_then(|activity| activity.release.as_deref()).map(String::from),
                last_contact_at_ms: activity.map(|activity| activity.contacted_at_ms),
            }
        };
        state.sites.iter().map(describe_site).collect()
    }

    fn iterate_targets(&self, round: &Round, site: SiteId) -> impl Iterator<Item = &Aggregator> {
        let outcome = round.get_site_outcome(site);
        let live = self.live.as_ref().filter(|_| matches!(outcome, SiteOutcome::Uploading | SiteOutcome::Accepted));
        let probe = live.map_or(Probe::None, |live| live.sites.select_probe(site, &self.aggregators));
        let is_uploading = outcome == SiteOutcome::Uploading;
        let is_target = move |entry: &Aggregator| {
            is_uploading && entry.is_target_of(site) || probe == Probe::AllAggregators && entry.is_up()
        };
        let aggregators = || self.aggregators.iterate_entries().map(|(_, aggregator)| aggregator);
        let probed = (probe == Probe::OneOwner && !aggregators().any(is_target)).then(|| {
            let owners = || aggregators().filter(|entry| entry.can_own() && !entry.slices.is_empty());
            owners().nth(compute_hash(site).checked_rem(owners().count() as u64)? as usize)
        });
        aggregators().filter(move |entry| is_target(entry)).chain(probed.flatten())
    }

    fn is_test_read_requested(&self, outcome: &SiteOutcome) -> bool {
        *outcome == SiteOutcome::Uploading && self.live.as_ref().is_some_and(|live| live.sites.is_any_read_awaited)
    }

    /// The serial is a hash of the view, so it survives a change of leader. Most polls need nothing else.
    pub(super) fn compute_site_serial(&self, round: &Round, site: SiteId) -> u64 {
        let outcome = round.get_site_outcome(site);
        let target_hash = self.iterate_targets(round, site).fold(0, |hash, target| hash ^ target.endpoint_hash);
        compute_hash((&outcome, target_hash, self.is_test_read_requested(&outcome))) | 1
    }

    pub(super) fn build_site_view(&self, round: &Round, site: SiteId) -> SiteView {
        let outcome = round.get_site_outcome(site);
        SiteView {
            serial: self.compute_site_serial(round, site),
            is_test_read_requested: self.is_test_read_requested(&outcome),
            outcome,
            targets: self.iterate_targets(round, site).map(|target| target.endpoint.clone()).collect(),
            update_dtype: round.update_rules.dtype,
        }
    }

    /// `frozen_round` has the frozen tensors and the files of `model`, if there are any.
    pub(super) fn build_download(
        &mut self,
        state: &ClusterState,
        round: &Round,
        frozen_round: &Round,
        model: &Model,
        reader: &Identity,
        version: Option<ResultVersion>,
    ) -> Result<Arc<Manifest>> {
        let id = round.shape.round;
        // Aggregators serve a sum only by its name, which hashes the other sites' offers and so cannot be guessed.
        if !round.is_readable_by(reader) {
            return Err(Error::new(
                ErrorCode::Unauthorized,
                format!("round {id} is hidden, so only an operator with the role rounds or admin may download it"),
            ));
        }
        let outputs = round.get_manifest().ok_or_else(|| match round.state {
            RoundState::Aborted => round.build_abort_error(),
            RoundState::Committed => Error::new(ErrorCode::Expired, format!("round {id} is deleted")),
            _ => Error::new(ErrorCode::NotCommitted, format!("round {id} has not committed yet")),
        })?;
        if version.is_none() {
            check_client_support(round, reader)?;
        }
        let manifest = select_result(outputs, version);
        let mut earlier = state
            .iterate_hot_results()
            .filter(|(kept, _)| kept.shape.round < id && kept.is_readable_by(reader))
            .filter(|(kept, _)| state.find_model_name(kept.shape.round) == state.find_model_name(id));
        let previous = earlier.next_back().map(|(_, kept)| select_result(kept, version).name);
        let previous = previous.filter(|name| state.check_read_access(name.round, reader).is_ok());
        let key = ManifestKey { name: manifest.name, previous, is_operator: reader.is_operator(), version };
        if let Some(cached) = self.manifests.find_manifest(&key, self.clock.get_now()) {
            return Ok(cached);
        }
        let mut endpoints: Vec<Endpoint> = Vec::new();
        let (mut endpoint_indexes, mut root_secrets) = (BTreeMap::new(), Vec::new());
        let mut locate_slices = |manifest: &Acceptance| {
            let (id, mut slices) = (manifest.name.round, Vec::with_capacity(manifest.slices.len()));
            for ((key, digest), recorded) in iterate_digests(manifest).zip(&manifest.slices) {
                let mut holders: Vec<_> =
                    self.aggregators.iterate_valid_copies(key, digest).map(|c| c.holder).collect();
                // No holder tells the reader that the slice is lost, but a copy may be missing from the reports.
                // A quarantined file may read correctly again.
                let may_hold = |&index: &AggregatorIndex| {
                    !self.aggregators[index].has_reported_round(id) || self.aggregators[index].has_quarantined(key)
                };
                let is_unreported = holders.is_empty();
                if is_unreported {
                    let names = recorded.holders.iter().map(|&index| &manifest.holders[index as usize].node);
                    holders.extend(names.filter_map(|name| self.aggregators.find_index(name)).filter(may_hold));
                }
                if holders.is_empty() {
                    holders.extend(self.aggregators.iterate_entries().map(|(index, _)| index).find(may_hold));
                }
                let is_indexing = is_unreported
                    && (self.aggregators.iterate_entries())
                        .any(|(_, entry)| entry.are_copies_readable() && !entry.cold.has_indexed(id));
                let get_endpoint_index = |holder| {
                    *endpoint_indexes.entry(holder).or_insert_with(|| {
                        let aggregator = &self.aggregators[holder];
                        root_secrets.push(aggregator.object_secret.filter(|_| aggregator.is_up()));
                        endpoints.push(Endpoint::clone(&aggregator.endpoint));
                        endpoints.len() as u32 - 1
                    })
                };
                let holders = holders.into_iter().map(get_endpoint_index).collect();
                slices.push(SliceLocation { digest, holders, is_unreported, is_indexing });
            }
            slices
        };
        let (mut slices, mut frozen) = (locate_slices(manifest), None);
        if let Some(source) = frozen_round.get_manifest().filter(|source| source.name != outputs.name) {
            frozen = Some(SumKey { name: source.name, slice: SliceIndex(slices.len() as u32) });
            slices.extend(locate_slices(source).into_iter().skip(slices.len()));
        }
        if version.is_none() && model.files.is_some() {
            // A release before 0.7.0 knows no files, and expects only the tensors' slices.
            slices.pop();
            frozen = frozen.filter(|_| model.frozen.is_some());
        }
        let (mut accepted, mut step, mut state_sums) = (Vec::new(), None, Vec::new());
        if reader.is_operator() {
            let members = round.members.iter().filter(|(_, member)| !member.is_dropped);
            step.clone_from(&round.step);
            let other_outputs = outputs.state.iter().filter(|sum| sum.name != manifest.name);
            state_sums.extend(other_outputs.map(|sum| (sum.name, locate_slices(sum))));
            accepted.extend(members.map(|(&site, member)| (site, member.offer)));
        }
        let layout_id = model.vector.layout_id;
        let derive_secrets = |root: Secret| ResultSecrets {
            result: root.derive_result_secret(manifest.name),
            frozen: frozen.map(|first| root.derive_result_secret(first.name)),
            previous: previous.map(|name| root.derive_result_secret(name)),
        };
        let download = Download {
            caches: state.list_caches(),
            secrets: root_secrets.into_iter().map(|root| root.map(derive_secrets)).collect(),
            frozen,
            previous,
            ticket: Ticket::LAST,
            name: manifest.name,
            kind: round.shape.kind,
            rounding: round.get_result_rounding().filter(|_| manifest.name == outputs.name).cloned(),
            layout_id,
            accepted,
            endpoints,
            slices,
            step,
            state: state_sums,
        };
        Ok(self.manifests.add_manifest(key, download, self.clock.get_now()))
    }
}
