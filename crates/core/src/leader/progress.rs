//! The live round's estimated end, and the causes of progress that falls.

use std::collections::BTreeMap;

use super::Leader;
use super::explain::{format_list, format_sites};
use super::live::LiveState;
use crate::cluster::Round;
use crate::ids::SiteId;
use crate::protocol::report::{MIN_REPORTED_WAIT_MS, REPORT_INTERVAL_MS, SiteWait};

/// Below this fraction of the round's mean rate, the recent rate only measures for how long the uploads have stalled.
const MIN_RATE_FRACTION: f64 = 0.25;
/// A slow site's recent rate varies by up to this factor, because it counts whole blocks.
const RATE_NOISE_FACTOR: f64 = 3.0;

/// One site's waits, summed over the owners, because its connections share an uplink. Rates are in bytes per second.
#[derive(Default)]
struct SiteBacklog {
    remaining_bytes: f64,
    mean_rate: f64,
    recent_rate: f64,
}

impl SiteBacklog {
    fn add_wait(&mut self, wait: &SiteWait) {
        self.remaining_bytes += wait.remaining_bytes as f64;
        self.mean_rate += 1000.0 * wait.sent_bytes as f64 / wait.wait_ms.max(1) as f64;
        self.recent_rate += wait.recent_rate as f64;
    }

    /// Uses the mean rate, unless the site has clearly become faster or slower.
    fn estimate_remaining_ms(&self) -> u64 {
        let is_steady = (1.0 / RATE_NOISE_FACTOR..RATE_NOISE_FACTOR).contains(&(self.recent_rate / self.mean_rate));
        let rate = if is_steady || self.recent_rate == 0.0 { self.mean_rate } else { self.recent_rate };
        (1000.0 * self.remaining_bytes / rate.max(1.0)) as u64
    }
}

/// `recent_rate` is in bytes per second. `received_bytes` have arrived in `elapsed_ms`.
fn estimate_owner_ms(remaining_bytes: u64, recent_rate: f64, received_bytes: u64, elapsed_ms: u64) -> Option<u64> {
    let mean_rate = 1000.0 * received_bytes as f64 / elapsed_ms.max(1) as f64;
    (remaining_bytes > 0 && recent_rate > MIN_RATE_FRACTION * mean_rate)
        .then(|| (1000.0 * remaining_bytes as f64 / recent_rate) as u64)
}

impl Leader {
    /// Returns the time that the slowest owner or the slowest sending site still needs, or `None` while no bytes arrive.
    /// It leaves out the sites that the deadline is about to drop.
    pub(super) fn estimate_remaining_ms(&self, live: &LiveState, round: &Round) -> Option<u64> {
        let started_at_ms = round.first_offer_at_ms.unwrap_or(round.opened_at_ms);
        let elapsed_ms = self.clock.get_wall_time().saturating_sub(started_at_ms);
        // No report can list a slow site yet.
        if elapsed_ms < MIN_REPORTED_WAIT_MS + REPORT_INTERVAL_MS {
            return None;
        }
        let (mut owner_ms, mut backlogs) = (None, BTreeMap::<SiteId, SiteBacklog>::new());
        for (_, owner) in self.aggregators.iterate_entries() {
            let Some(progress) = owner.get_active_progress() else { continue };
            let rate = owner.get_site_ingress_rate();
            let waits = progress.wait_report.waits.iter();
            let is_omitted = |wait: &&SiteWait| live.sites.expected_drops.binary_search(&wait.site).is_ok();
            // With only such sites left, the rate is theirs.
            let omitted_count = waits.clone().filter(is_omitted).count();
            if omitted_count == 0 || omitted_count < progress.wait_report.awaited_count as usize {
                let omitted_bytes: u64 = waits.clone().filter(is_omitted).map(|wait| wait.remaining_bytes).sum();
                let remaining_bytes = progress.remaining_bytes.saturating_sub(omitted_bytes);
                owner_ms = owner_ms.max(estimate_owner_ms(remaining_bytes, rate, progress.received_bytes, elapsed_ms));
            }
            for wait in waits.filter(|wait| wait.is_connected && !is_omitted(wait)) {
                backlogs.entry(wait.site).or_default().add_wait(wait);
            }
        }
        backlogs
            .retain(|site, _| live.sites.suspects.binary_search(site).is_err() && !round.refusals.contains_key(site));
        owner_ms.max(backlogs.values().map(SiteBacklog::estimate_remaining_ms).max())
    }

    /// Returns the events of this round that discarded folded passes.
    pub(super) fn list_refold_causes(&self, live: &LiveState, round: &Round) -> Vec<String> {
        let dropped: Vec<_> = round.members.iter().filter(|(_, member)| member.is_dropped).map(|(&id, _)| id).collect();
        let sources = self.aggregators.iterate_entries().filter(|(_, entry)| entry.moved_slice_count > 0);
        let restarted = self.aggregators.iterate_entries().filter(|(_, entry)| entry.has_restarted());
        let causes = [
            (!live.sites.suspects.is_empty())
                .then(|| format!("{} stopped sending", format_sites(&live.sites.suspects))),
            (!dropped.is_empty()).then(|| format!("the leader dropped {}", format_sites(&dropped))),
            (live.invalidation_count > 0).then(|| "a site offered after its pass had started".into()),
            format_list(sources.map(|(_, entry)| &entry.spec.name)).map(|names| format!("slices moved from {names}")),
            format_list(restarted.map(|(_, entry)| &entry.spec.name)).map(|names| format!("{names} restarted")),
        ];
        causes.into_iter().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn give_no_estimate_from_the_decaying_rate_of_a_stall() {
        let estimates = [100.0, 50.0, 1.0, 0.0].map(|rate| estimate_owner_ms(500, rate, 1000, 10_000));
        assert_eq!(estimates, [Some(5000), Some(10_000), None, None]);
    }
}
