//! The cluster's status.

use std::collections::BTreeMap;

use super::Leader;
use super::aggregators::{Aggregator, AggregatorIndex};
use super::copies::{find_kept_digest, iterate_digests};
use super::explain::LISTED_COUNT;
use super::live::LiveState;
use super::views::build_round_summary;
use crate::chain::SumKey;
use crate::cluster::{ClusterState, Node, Round};
use crate::digest::Digest;
use crate::error::{Error, ErrorCode, Result};
use crate::ids::SliceIndex;
use crate::protocol::report::PassProgress;
use crate::protocol::view::{ClusterStatus, LiveRound, NodeState, NodeStatus, SliceStatus};

/// Returns the status that a coordinator without a leader can give.
pub fn build_leaderless_status(state: &ClusterState) -> ClusterStatus {
    ClusterStatus {
        settings: state.is_initialized().then(|| state.settings.clone()),
        schedule: state.schedule.clone(),
        nodes: state.nodes.values().map(describe_silent_node).collect(),
        latest_committed_round: state.get_latest_kept_round(),
        ..ClusterStatus::default()
    }
}

fn describe_silent_node(node: &Node) -> NodeStatus {
    NodeStatus {
        name: node.spec.name.clone(),
        role: node.spec.role,
        state: NodeState::Down,
        public_address: node.spec.public_address.clone(),
        failure_domain: node.spec.failure_domain.clone(),
        slice_count: 0,
        resources: None,
    }
}

/// Returns the slices of the kept rounds and of the live round's accepted sum.
fn iterate_required_sums(state: &ClusterState) -> impl Iterator<Item = (SumKey, Digest)> {
    state.rounds.values().filter_map(|round| round.acceptance.as_ref()).flat_map(iterate_digests)
}

impl Leader {
    pub(super) fn list_nodes(&self, state: &ClusterState) -> Vec<NodeStatus> {
        let describe_node = |node: &Node| {
            let name = &node.spec.name;
            let mut status = describe_silent_node(node);
            if let Some(aggregator) = self.aggregators.find_index(name).map(|index| &self.aggregators[index]) {
                status.state = self.get_aggregator_state(state, aggregator);
                status.slice_count = aggregator.slices.len() as u32;
                status.resources.clone_from(&aggregator.resources);
            } else if *name == self.name {
                status.state = NodeState::Up;
            } else if let Some(&reported) = self.coordinator_states.get(name) {
                status.state = reported;
            }
            status
        };
        state.nodes.values().map(describe_node).collect()
    }

    fn get_aggregator_state(&self, state: &ClusterState, aggregator: &Aggregator) -> NodeState {
        if !aggregator.is_draining {
            return if aggregator.is_up() { NodeState::Up } else { NodeState::Down };
        }
        // The sums of an aggregator that is not up are unknown.
        let is_replaced = |(key, digest)| {
            (aggregator.is_up() && !aggregator.sums.contains(&key)) || self.aggregators.is_replicated(key, digest)
        };
        let is_drained = aggregator.slices.is_empty() && iterate_required_sums(state).all(is_replaced);
        if is_drained { NodeState::Drained } else { NodeState::Draining }
    }

    /// Refuses to remove an aggregator that has, or may have, the last copy of a sum.
    pub(super) fn check_removal(&self, state: &ClusterState, index: AggregatorIndex) -> Result<()> {
        let aggregator = &self.aggregators[index];
        let is_last_copy = |&(key, digest): &(SumKey, Digest)| {
            (!aggregator.is_up() || aggregator.sums.contains(&key))
                && self.aggregators.iterate_valid_copies(key, digest).all(|copy| copy.holder == index)
        };
        let Some((key, _)) = iterate_required_sums(state).find(is_last_copy) else { return Ok(()) };
        let message = format!(
            "{} may have the last copy of slice {} of round {}; drain it first, or use --force to give up that round",
            aggregator.spec.name, key.slice, key.name.round
        );
        Err(Error::new(ErrorCode::Conflict, message))
    }

    pub(super) fn build_status(&mut self, state: &ClusterState) -> ClusterStatus {
        self.update_repair_keys(state);
        let nodes = self.list_nodes(state);
        let under_replicated_slice_count = self.replication.repair_keys.len() as u64;
        let base = state.get_live_round().and_then(|round| round.acceptance.as_ref());
        let healthy = under_replicated_slice_count == 0
            && self.aggregators.can_replicate()
            && base
                .into_iter()
                .flat_map(iterate_digests)
                .all(|(key, digest)| self.aggregators.is_replicated(key, digest))
            && nodes.iter().all(|node| matches!(node.state, NodeState::Up | NodeState::Drained))
            && !self.aggregators.iterate_entries().any(|(_, aggregator)| aggregator.is_disk_failing());
        let live_round = self.live.as_ref().zip(state.get_live_round());
        ClusterStatus {
            leader: Some(self.name.clone()),
            healthy,
            warnings: self.list_warnings(state, &nodes),
            nodes,
            live_round: live_round.map(|(live, round)| self.describe_live_round(state, live, round)),
            under_replicated_slice_count,
            ..build_leaderless_status(state)
        }
    }

    fn list_warnings(&self, state: &ClusterState, nodes: &[NodeStatus]) -> Vec<String> {
        let down_nodes = nodes.iter().filter(|node| node.state == NodeState::Down);
        let mut warnings: Vec<String> = down_nodes
            .map(|node| format!("{} is down; start it, or replace it with `node add` and `node remove`", node.name))
            .collect();
        for (_, aggregator) in self.aggregators.iterate_entries() {
            let (name, address) = (&aggregator.spec.name, &aggregator.spec.public_address);
            if aggregator.is_disk_failing() {
                warnings.push(format!("{name} cannot write to its disk; free space or replace the disk"));
            }
            if aggregator.is_unreachable {
                warnings.push(format!("sites or other aggregators cannot reach {name} ({address}); check its network"));
            }
        }
        warnings.extend(state.check_failure_domains(None).err().map(|error| error.message));
        let mut unreadable_counts = BTreeMap::new();
        for &key in &self.replication.repair_keys {
            let digest = find_kept_digest(state, key);
            if digest.is_some_and(|digest| self.aggregators.iterate_valid_copies(key, digest).next().is_none()) {
                *unreadable_counts.entry(key.name.round).or_insert(0) += 1;
            }
        }
        warnings.extend(unreadable_counts.iter().rev().take(LISTED_COUNT).map(|(round, count)| {
            format!("{count} slices of round {round} have no readable copy; start their holders, or delete the round")
        }));
        warnings.extend(self.schedule_error.iter().map(|error| format!("the schedule cannot open a round: {error}")));
        warnings
    }

    fn describe_live_round(&self, state: &ClusterState, live: &LiveState, round: &Round) -> LiveRound {
        let reports: Vec<_> =
            self.aggregators.iterate_entries().filter_map(|(_, entry)| entry.get_active_progress()).collect();
        let done_fractions: BTreeMap<_, _> = reports.iter().flat_map(|progress| progress.slices.clone()).collect();
        let slices: Vec<SliceStatus> = (live.geometry.iterate_slices().zip(&state.shards))
            .map(|(slice, shard): (SliceIndex, _)| SliceStatus {
                slice,
                owner: shard.owner.clone(),
                epoch: shard.epoch,
                done_fraction: done_fractions.get(&slice).copied().unwrap_or(0.0),
            })
            .collect();
        let mut passes = BTreeMap::new();
        for pass in reports.iter().flat_map(|progress| &progress.passes) {
            let initial = PassProgress { done_fraction: 0.0, ..*pass };
            let entry = passes.entry((pass.group_index, pass.is_speculative)).or_insert(initial);
            entry.done_fraction += pass.done_fraction / reports.len() as f32;
        }
        LiveRound {
            summary: build_round_summary(round),
            done_fraction: slices.iter().map(|slice| slice.done_fraction).sum::<f32>() / slices.len() as f32,
            passes: passes.into_values().collect(),
            slices,
            stragglers: live.sites.list_stragglers(LISTED_COUNT),
        }
    }
}
