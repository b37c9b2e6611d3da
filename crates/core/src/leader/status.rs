//! The cluster's status.

use std::collections::BTreeMap;

use super::Leader;
use super::aggregators::{AggregatorIndex, Liveness};
use super::archives::list_archives;
use super::copies::{collect_latest_rounds, count_expected_copies, iterate_digests};
use super::explain::{LISTED_COUNT, list_logged_findings};
use super::live::LiveState;
use super::outliers::find_recent_outliers;
use super::retention::can_expiry_resolve;
use super::round_options::build_checked_round;
use super::warnings::STOPPED_ABORT_COUNT;
use crate::cluster::{ClusterState, Node, Round};
use crate::digest::Digest;
use crate::error::{Error, ErrorCode, Result};
use crate::ids::RoundId;
use crate::protocol::report::PassProgress;
use crate::protocol::view::{
    ClusterStatus, Health, LISTED_ROUND_COUNT, LiveRound, NodeState, NodeStatus, RoundState, SliceStatus,
};
use crate::settings::MAX_COPY_COUNT;
use crate::sum_name::SumKey;

/// Returns what the replicated state alone tells, which is all that a coordinator without a leader knows.
pub fn build_leaderless_status(state: &ClusterState) -> ClusterStatus {
    let latest_committed_round = state.get_latest_kept_round();
    let ended_rounds = state.rounds.values().rev().filter(|round| !round.is_live());
    ClusterStatus {
        settings: state.is_initialized().then(|| state.build_effective_settings()),
        schedule: state.schedule.clone(),
        nodes: list_logged_nodes(state),
        live_round: state.get_live_round().map(describe_logged_round),
        latest_committed_round,
        outliers: find_recent_outliers(state),
        latest_metrics: state.find_latest_metrics(),
        evaluations: state.list_recent_evaluations(LISTED_ROUND_COUNT),
        latest_commit: latest_committed_round.and_then(|id| state.load_summary(id)),
        consecutive_abort_count: ended_rounds.take_while(|round| round.state == RoundState::Aborted).count() as u32,
        next_round_at_ms: (state.schedule.as_ref().zip(state.scheduled_at_ms))
            .map(|(schedule, at_ms)| at_ms.saturating_add(schedule.every_ms)),
        first_certificate_expiry_ms: state.iterate_certificates().map(|record| record.expires_at_ms).min(),
        ..ClusterStatus::default()
    }
}

/// Returns the nodes in natural order, in which `aggregator-2` precedes `aggregator-10`.
fn list_logged_nodes(state: &ClusterState) -> Vec<NodeStatus> {
    let mut nodes: BTreeMap<_, _> =
        state.nodes.iter().map(|(name, node)| (name, describe_logged_node(state, node))).collect();
    for shard in &state.shards {
        nodes.entry(&shard.owner).and_modify(|node| node.slice_count += 1);
    }
    let mut nodes: Vec<_> = nodes.into_values().collect();
    nodes.sort_by(|left, right| alphanumeric_sort::compare_str(&left.name, &right.name));
    nodes
}

fn describe_logged_round(round: &Round) -> LiveRound {
    LiveRound {
        summary: round.build_summary(),
        cutoff_at_ms: round.cutoff_at_ms,
        quorum: round.build_quorum_view(),
        deadline_at_ms: round.deadline_at_ms,
        invited_count: round.invited.len() as u32,
        undecided_count: round.iterate_undecided_sites().count() as u32,
        done_fraction: None,
        remaining_ms: None,
        findings: Vec::new(),
        refold_causes: Vec::new(),
        passes: Vec::new(),
        slices: Vec::new(),
        stragglers: Vec::new(),
    }
}

fn describe_logged_node(state: &ClusterState, node: &Node) -> NodeStatus {
    NodeStatus {
        name: node.spec.name.clone(),
        role: node.spec.role,
        state: NodeState::Unknown,
        version: None,
        public_address: state.apply_gateway(&node.spec).public_address,
        failure_domain: node.spec.failure_domain.clone(),
        slice_count: 0,
        site_ingress_rate: 0.0,
        resources: None,
    }
}

/// Returns the slices of the hot kept rounds and of the live round's accepted sum.
fn iterate_required_sums(state: &ClusterState) -> impl Iterator<Item = (SumKey, Digest)> {
    state.rounds.values().filter_map(|round| round.acceptance.as_ref()).flat_map(iterate_digests)
}

impl Leader {
    pub(super) fn list_nodes(&self, state: &ClusterState) -> Vec<NodeStatus> {
        let mut nodes = list_logged_nodes(state);
        for node in &mut nodes {
            node.version = self.node_hellos.get(&node.name).map(|hello| hello.release.clone());
            if let Some(index) = self.aggregators.find_index(&node.name) {
                let aggregator = &self.aggregators[index];
                node.state = self.get_aggregator_state(state, index);
                node.resources.clone_from(&aggregator.resources);
                node.site_ingress_rate = aggregator.get_site_ingress_rate();
            } else {
                let default = if node.name == self.name { NodeState::Up } else { NodeState::Down };
                node.state = self.coordinator_states.get(&node.name).copied().unwrap_or(default);
            }
        }
        nodes
    }

    fn get_aggregator_state(&self, state: &ClusterState, index: AggregatorIndex) -> NodeState {
        let aggregator = &self.aggregators[index];
        if !aggregator.is_draining {
            return match aggregator.liveness {
                Liveness::Up if aggregator.is_disk_failing() => NodeState::DiskFailing,
                Liveness::Up => NodeState::Up,
                Liveness::Unknown => NodeState::Unknown,
                Liveness::Down => NodeState::Down,
            };
        }
        let is_drained = aggregator.slices.is_empty()
            && self.are_copies_replaced(state, index)
            && self.aggregators.describe_unverified_copies(Some(index)).is_none();
        if is_drained { NodeState::Drained } else { NodeState::Draining }
    }

    /// Returns whether two failure domains hold each sum that the aggregator has, or may have, without it.
    fn are_copies_replaced(&self, state: &ClusterState, index: AggregatorIndex) -> bool {
        let aggregator = &self.aggregators[index];
        let is_replaced = |(key, digest)| !aggregator.may_have_sum(key) || self.aggregators.is_replicated(key, digest);
        !aggregator.are_copies_counted()
            && state.check_unresolved_sums(&aggregator.spec.name).is_ok()
            && iterate_required_sums(state).all(is_replaced)
            && self.cold.is_drained(&self.aggregators, index)
    }

    /// Refuses to remove an aggregator unless each of its sums keeps two copies, or one that was read after the request.
    pub(super) fn check_removal(&mut self, state: &ClusterState, index: AggregatorIndex) -> Result<()> {
        if let Err(error) = self.check_last_copies(state, index) {
            if error.code == ErrorCode::Conflict {
                self.aggregators.cancel_removal(index);
            }
            return Err(error);
        }
        if !self.are_copies_replaced(state, index) {
            self.aggregators.prepare_removal(index, self.clock.get_now());
        }
        let unverified = self.aggregators.describe_unverified_copies(Some(index));
        unverified.map_or(Ok(()), |message| Err(Error::new(ErrorCode::Unavailable, message)))
    }

    /// Fails if the aggregator has, or may have, the last readable copy of a sum.
    fn check_last_copies(&self, state: &ClusterState, index: AggregatorIndex) -> Result<()> {
        let aggregator = &self.aggregators[index];
        state.check_unresolved_sums(&aggregator.spec.name)?;
        let is_last_copy = |&(key, digest): &(SumKey, Digest)| {
            aggregator.may_have_sum(key)
                && self.aggregators.iterate_readable_holders(key, digest).all(|holder| holder == index)
        };
        let Some((key, _)) = iterate_required_sums(state).find(is_last_copy) else {
            return self.cold.check_removal(&self.aggregators, index);
        };
        let message = format!(
            "{} may have the last copy of slice {} of round {}; drain it first, or use --force to give up that round",
            aggregator.spec.name, key.slice, key.name.round
        );
        Err(Error::new(ErrorCode::Conflict, message))
    }

    pub(super) fn build_status(&mut self, state: &ClusterState) -> ClusterStatus {
        self.update_copy_counts(state);
        let is_known = !self.aggregators.is_any_unknown();
        let live_round = self.live.as_ref().zip(state.get_live_round());
        let mut status = ClusterStatus {
            leader: Some(self.name.clone()),
            now_ms: Some(self.clock.get_wall_time()),
            nodes: self.list_nodes(state),
            archives: list_archives(state, self.clock.get_wall_time()),
            live_round: live_round.map(|(live, round)| self.describe_live_round(state, live, round)),
            under_replicated_slice_count: (is_known && self.cold.count_unchecked_rounds(&self.aggregators) == 0).then(
                || self.replication.repair_keys.len() as u64 + self.cold.findings.count_under_replicated_slices(),
            ),
            ..build_leaderless_status(state)
        };
        let is_verifying = self.aggregators.describe_unverified_copies(None).is_some();
        status.under_replicated_slice_count.take_if(|count| *count == 0 && is_verifying);
        if is_known {
            let round = state.predict_round();
            let is_transient =
                |error: &Error| can_expiry_resolve(state, error) || self.can_reclaim_space(state, &round, error);
            status.opening_error = self.check_opening(state, &round).err().filter(|error| !is_transient(error));
            status.tolerated_failure_count = self.count_tolerated_failures(state);
            status.missing_third_copy_round_count = self.count_rounds_without_third_copy(state);
            status.rounds_until_disk_full = self.count_rounds_until_disk_full(state, &round, &status);
        }
        status.health = self.assess_health(state, &status);
        status.healthy = status.health == Health::Healthy;
        status.warnings = self.list_warnings(state, &status);
        status
    }

    fn count_tolerated_failures(&self, state: &ClusterState) -> Option<u32> {
        let (counts, rounds) = (&self.replication.third_copies.counts, collect_latest_rounds(state));
        if !rounds.is_disjoint(self.cold.get_unchecked_rounds(&self.aggregators)) {
            return None;
        }
        // `None`, for a round that is not counted yet, is the minimum.
        let domain_count = rounds.iter().map(|id| counts.get_domain_count(RoundId(id))).min()??;
        Some(domain_count.saturating_sub(1) as u32)
    }

    fn count_rounds_without_third_copy(&self, state: &ClusterState) -> Option<u64> {
        if count_expected_copies(state, &self.aggregators, |entry| !entry.is_draining) < MAX_COPY_COUNT {
            return Some(0);
        }
        let is_checked = self.cold.count_unchecked_rounds(&self.aggregators) == 0;
        is_checked.then(|| self.replication.third_copies.counts.count_rounds_below(MAX_COPY_COUNT))
    }

    fn check_opening(&self, state: &ClusterState, round: &Round) -> Result<()> {
        state.schedule.as_ref().map(|schedule| build_checked_round(state, schedule)).transpose()?;
        if self.live.is_some() { state.check_failure_domains(None) } else { self.check_capacity(state, round) }
    }

    fn count_rounds_until_disk_full(&self, state: &ClusterState, round: &Round, status: &ClusterStatus) -> Option<u64> {
        if status.opening_error.as_ref().is_some_and(|error| error.code == ErrorCode::DiskFull) {
            return Some(0);
        }
        let is_known = self.aggregators.can_replicate() && self.cold.are_counts_current(&self.aggregators);
        let count = is_known.then(|| self.count_storable_rounds(state, round))?;
        let expirable_count = state.list_expirable_rounds(1, |_| true).len() as u64;
        // A round is deleted only after its successor has committed.
        let total_count = state.count_kept_rounds() + count;
        let is_limited =
            count + expirable_count > 0 && state.get_kept_round_limit().is_some_and(|limit| total_count > limit.into());
        (!is_limited || status.archives.iter().any(|archive| archive.retained_round_count > 0)).then_some(count)
    }

    /// Counts the slices of the live round's accepted sum that lack a copy.
    pub(super) fn count_under_replicated_live_slices(&self, state: &ClusterState) -> u64 {
        let accepted_sums =
            state.get_live_round().into_iter().flat_map(|round| &round.acceptance).flat_map(iterate_digests);
        accepted_sums.filter(|&(key, digest)| !self.aggregators.is_replicated(key, digest)).count() as u64
    }

    fn assess_health(&self, state: &ClusterState, status: &ClusterStatus) -> Health {
        let is_faulty =
            |node: &NodeStatus| !matches!(node.state, NodeState::Up | NodeState::Drained | NodeState::Unknown);
        // Without a schedule, an operator who waits for a healthy cluster could never end a series of aborts.
        let has_stopped = status.schedule.is_some() && status.consecutive_abort_count >= STOPPED_ABORT_COUNT;
        if status.nodes.iter().any(is_faulty) || has_stopped || state.iterate_mismatched_rounds().next().is_some() {
            return Health::Degraded;
        }
        if status.under_replicated_slice_count.is_none()
            || status.nodes.iter().any(|node| node.state == NodeState::Unknown)
        {
            return Health::Unknown;
        }
        let is_healthy = status.under_replicated_slice_count == Some(0)
            && self.count_under_replicated_live_slices(state) == 0
            && status.opening_error.is_none()
            && self.replication.stalled_aggregators.is_empty()
            && !self.is_round_waiting_for_space();
        if is_healthy { Health::Healthy } else { Health::Degraded }
    }

    fn describe_live_round(&self, state: &ClusterState, live: &LiveState, round: &Round) -> LiveRound {
        let logged = describe_logged_round(round);
        let offered_count = round.members.len() - round.dropped_count as usize;
        let expected_count = (offered_count + logged.undecided_count as usize).max(1) as f32;
        let accepted_fraction = round.accepted_count as f32 / expected_count;
        let mut slices: Vec<SliceStatus> = (live.geometry.iterate_slices().zip(&state.shards))
            .map(|(slice, shard)| SliceStatus {
                slice,
                owner: shard.owner.clone(),
                epoch: shard.epoch,
                done_fraction: accepted_fraction,
            })
            .collect();
        let owners =
            self.aggregators.iterate_entries().filter_map(|(_, entry)| Some((entry, entry.get_active_progress()?)));
        let owner_count = owners.clone().count() as f32;
        // After a burst of offers every owner lacks most of them, so each member is looked up once for all owners.
        let oldest_version = owners.clone().map(|(owner, _)| owner.applied_version).min().unwrap_or(state.version);
        let changes = round.get_member_changes(oldest_version).iter();
        let offers: Vec<_> = changes.filter(|(_, site)| !round.members[site].is_dropped).collect();
        let mut passes = BTreeMap::new();
        for (owner, progress) in owners {
            // A report's fractions are of the offers that the aggregator knew.
            let unknown_count = offers.len() - offers.partition_point(|(version, _)| *version <= owner.applied_version);
            let known_fraction = offered_count.saturating_sub(unknown_count) as f32 / expected_count;
            for &(slice, fraction) in &progress.slices {
                if let Some(status) = slices.get_mut(slice.0 as usize).filter(|status| status.owner == owner.spec.name)
                {
                    status.done_fraction = accepted_fraction.max(fraction * known_fraction);
                }
            }
            for pass in &progress.passes {
                let initial = PassProgress { done_fraction: 0.0, ..*pass };
                let entry = passes.entry(pass.group_index).or_insert(initial);
                entry.is_ahead |= pass.is_ahead;
                entry.done_fraction += pass.done_fraction / owner_count;
            }
        }
        let mut stragglers = live.sites.list_stragglers(usize::MAX);
        stragglers.retain(|straggler| live.sites.awaited_sites.binary_search(&straggler.site).is_ok());
        stragglers.truncate(LISTED_COUNT);
        let is_known = !self.aggregators.is_any_unknown();
        LiveRound {
            deadline_at_ms: live.deadline_at_ms,
            done_fraction: is_known
                .then(|| slices.iter().map(|slice| slice.done_fraction).sum::<f32>() / slices.len() as f32),
            remaining_ms: self.estimate_remaining_ms(live, round).filter(|_| is_known),
            findings: [list_logged_findings(round), self.list_current_waits(live, round)].concat(),
            refold_causes: self.list_refold_causes(live, round),
            passes: passes.into_values().collect(),
            slices,
            stragglers,
            ..logged
        }
    }
}
