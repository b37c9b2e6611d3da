//! The live round's estimated end, and the causes of progress that falls.

use super::Leader;
use super::explain::{format_list, format_sites};
use super::live::LiveState;
use crate::cluster::{ClusterState, Round};

/// Below this fraction of the round's mean rate, the recent rate only measures for how long the uploads have stalled.
const MIN_RATE_FRACTION: f64 = 0.25;

/// `recent_rate` is in bytes per second. `received_bytes` have arrived in `elapsed_ms`.
pub(super) fn estimate_remaining_ms(
    remaining_bytes: f64,
    recent_rate: f64,
    received_bytes: f64,
    elapsed_ms: u64,
) -> Option<u64> {
    let mean_rate = 1000.0 * received_bytes / elapsed_ms.max(1) as f64;
    (remaining_bytes > 0.0 && recent_rate > MIN_RATE_FRACTION * mean_rate)
        .then(|| (1000.0 * remaining_bytes / recent_rate) as u64)
}

impl Leader {
    /// Returns the events of this round that discarded folded passes.
    pub(super) fn list_refold_causes(&self, state: &ClusterState, live: &LiveState, round: &Round) -> Vec<String> {
        let dropped: Vec<_> = round.members.iter().filter(|(_, member)| member.is_dropped).map(|(&id, _)| id).collect();
        let sources = self.aggregators.iterate_entries().filter(|(_, entry)| entry.moved_slice_count > 0);
        let restarted = state.nodes.iter().filter(|(_, node)| {
            node.registration.as_ref().is_some_and(|registration| registration.incarnation.0 > state.round_opened_at.0)
        });
        let causes = [
            (!live.sites.suspects.is_empty())
                .then(|| format!("{} stopped sending", format_sites(&live.sites.suspects))),
            (!dropped.is_empty()).then(|| format!("the leader dropped {}", format_sites(&dropped))),
            (live.invalidation_count > 0).then(|| "a site offered after its pass had started".into()),
            format_list(sources.map(|(_, entry)| &entry.spec.name)).map(|names| format!("slices moved from {names}")),
            format_list(restarted.map(|(name, _)| name)).map(|names| format!("{names} restarted")),
        ];
        causes.into_iter().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn give_no_estimate_from_the_decaying_rate_of_a_stall() {
        let estimates = [100.0, 50.0, 1.0, 0.0].map(|rate| estimate_remaining_ms(500.0, rate, 1000.0, 10_000));
        assert_eq!(estimates, [Some(5000), Some(10_000), None, None]);
    }
}
