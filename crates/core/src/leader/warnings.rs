//! The conditions that need an operator, each with its remedy. One warning covers all nodes or rounds in a condition.

use super::Leader;
use super::access::describe_expiring_certificates;
use super::archives::describe_archive_lag;
use super::copies::find_kept_digest;
use super::explain::format_list;
use crate::cluster::ClusterState;
use crate::protocol::view::{ClusterStatus, NodeState};

/// Fewer storable rounds than this cause a warning. At one round in 20 minutes, they last 33 hours.
const MIN_STORABLE_ROUND_COUNT: u64 = 100;
/// This many aborted rounds in a row mean that training has stopped.
pub(super) const STOPPED_ABORT_COUNT: u32 = 3;

/// `predicates` has the sentence's continuation for one node and for several.
fn describe_nodes<'a>(names: impl Iterator<Item = &'a String>, predicates: [&str; 2]) -> Option<String> {
    let names: Vec<_> = names.collect();
    Some(format!("{} {}", format_list(&names)?, predicates[usize::from(names.len() > 1)]))
}

impl Leader {
    pub(super) fn list_warnings(&self, state: &ClusterState, status: &ClusterStatus) -> Vec<String> {
        let select_nodes = |state| status.nodes.iter().filter(move |node| node.state == state).map(|node| &node.name);
        let mut warnings = Vec::new();
        warnings.extend(status.opening_error.iter().map(|error| format!("no round can open: {error}")));
        if status.consecutive_abort_count >= STOPPED_ABORT_COUNT {
            let count = status.consecutive_abort_count;
            warnings.push(format!("the last {count} rounds were aborted; `round show` gives the reasons"));
        }
        warnings.extend(describe_nodes(
            select_nodes(NodeState::Down),
            [
                "is down; start it, or replace it with `node add` and `node remove`",
                "are down; start them, or replace them with `node add` and `node remove`",
            ],
        ));
        let aggregators = self.aggregators.iterate_entries().map(|(_, aggregator)| aggregator);
        warnings.extend(describe_nodes(
            aggregators.clone().filter(|entry| entry.is_up() && entry.is_disk_failing()).map(|entry| &entry.spec.name),
            [
                "cannot write to its disk; free space or replace the disk",
                "cannot write to their disks; free space or replace the disks",
            ],
        ));
        let restarting = aggregators.clone().filter(|entry| entry.is_restarting_repeatedly());
        warnings.extend(
            format_list(restarting.map(|entry| &entry.spec.name))
                .map(|names| format!("{names} restarted repeatedly during the live round; check the logs")),
        );
        let unreachable =
            aggregators.filter(|entry| entry.is_up() && entry.is_excluded() && !entry.is_restarting_repeatedly());
        warnings.extend(
            format_list(unreachable.map(|entry| format!("{} ({})", entry.spec.name, entry.spec.public_address)))
                .map(|names| format!("sites or other aggregators cannot reach {names}; check the network")),
        );
        let stalled = self.replication.stalled_aggregators.keys().map(|&index| &self.aggregators[index].spec.name);
        warnings.extend(format_list(stalled).map(|names| {
            format!("the live round is waiting for copies to or from {names} that do not arrive; check the network")
        }));
        warnings.extend(self.list_placement_warnings());
        if self.is_round_waiting_for_space() {
            warnings.push(
                "the live round is waiting for disk space or memory; free disk space, or start or add aggregators"
                    .into(),
            );
        }
        warnings.extend(format_list(state.get_skipped_aggregators()).map(|names| {
            format!(
                "`recover --skip-silent` skipped {names}, so retention deletes no earlier round; start or remove each \
                 of them"
            )
        }));
        warnings.extend(format_list(state.iterate_deferred_removals()).map(|names| {
            format!(
                "a merged log had removed {names}, which may hold later rounds; `node remove` each of them once it is drained"
            )
        }));
        warnings.extend(state.iterate_node_conflicts().cloned());
        warnings.extend(format_list(state.get_undecided_settings()).map(|keys| {
            format!(
                "the merged logs had different values of {keys}, so the merge kept the one that deletes less and grants \
                 less, or else the later one by the wall clocks; check each, and set it again"
            )
        }));
        warnings.extend(status.outliers.as_ref().and_then(super::outliers::describe_outliers));
        warnings.extend(format_list(state.iterate_mismatched_rounds()).map(|rounds| {
            format!("a recovery by release 0.2.0 lost the model of these rounds, so they are unreadable: {rounds}; `round delete` them")
        }));
        warnings.extend(format_list(state.iterate_ambiguous_rounds()).map(|rounds| {
            format!(
                "a recovery by release 0.2.0 may have given these rounds the tensor names of another model: {rounds}; \
                 check their downloads, and `round delete` the wrong ones"
            )
        }));
        warnings.extend(status.archives.iter().filter_map(describe_archive_lag));
        warnings.extend(describe_expiring_certificates(state, self.clock.get_wall_time()));
        warnings.extend(self.describe_unreadable_rounds(state).or_else(|| self.describe_repairs(state, status)));
        warnings.extend(self.aggregators.describe_unverified_copies(None));
        warnings.extend(self.cold.describe_unchecked_rounds(&self.aggregators));
        if let Some(count @ 1..MIN_STORABLE_ROUND_COUNT) = status.rounds_until_disk_full {
            warnings.push(format!(
                "rounds left before the disks are full: {count}; limit the kept rounds with `settings set \
                 --keep-rounds`, or add aggregators with `node add`"
            ));
        }
        warnings
    }

    fn describe_repairs(&self, state: &ClusterState, status: &ClusterStatus) -> Option<String> {
        let slice_count = status.under_replicated_slice_count? + self.count_under_replicated_live_slices(state);
        let remedy = if self.aggregators.can_replicate() {
            "they are being copied as disk space allows, so stop no aggregator until `status` is healthy"
        } else {
            "start or add an aggregator in another failure domain"
        };
        (slice_count > 0).then(|| format!("slices with a copy in only one failure domain: {slice_count}; {remedy}"))
    }

    /// Mentions deletion only when every aggregator has reported all that it holds.
    fn describe_unreadable_rounds(&self, state: &ClusterState) -> Option<String> {
        if self.aggregators.is_any_unknown() {
            return None;
        }
        let unreadable_keys = self.replication.repair_keys.iter().filter(|&&key| {
            find_kept_digest(state, key)
                .is_some_and(|digest| self.aggregators.iterate_readable_holders(key, digest).next().is_none())
        });
        let mut rounds = self.cold.findings.collect_unreadable_rounds();
        rounds.extend(unreadable_keys.map(|key| key.name.round.0));
        let noun = if rounds.len() > 1 { "rounds" } else { "round" };
        let subject = format!("slices of {noun} {} have no readable copy", format_list(rounds.iter().rev())?);
        let holders = self.aggregators.iterate_entries().filter(|(_, entry)| entry.may_have_unreported_sum());
        let keepers = self.aggregators.iterate_entries().filter(|(_, entry)| !entry.cold.quarantined_keys.is_empty());
        let holder_names = format_list(holders.map(|(_, entry)| &entry.spec.name));
        Some(match (holder_names, format_list(keepers.map(|(_, entry)| &entry.spec.name))) {
            (Some(names), _) => format!("{subject} now; start or restart {names}, which may hold them"),
            (None, Some(names)) => format!(
                "{subject} on any aggregator; damaged files are kept on {names}, and count again if they read \
                 correctly. Check those disks, and only if the files stay damaged, use `round delete`"
            ),
            (None, None) => format!(
                "{subject} on any aggregator; check that each runs on its own data directory, and only if both \
                 disks are lost, use `round delete`"
            ),
        })
    }
}
