//! The sites that take longer than the median site. `status` and `round explain` name them, and no drop depends on them.

use std::collections::BTreeMap;

use super::{Observation, Review, SiteMonitor};
use crate::ids::SiteId;
use crate::leader::aggregators::Aggregators;
use crate::protocol::report::{MIN_REPORTED_WAIT_MS, RoundProgress, SiteWait};
use crate::protocol::view::Straggler;
use crate::site_waits::REPLY_TIMEOUT;

/// Unequal credit on a full link can explain rates that differ by up to this factor.
const UNFAIR_SHARE_FACTOR: u64 = 4;

/// For how long each site has delayed the round, in milliseconds.
pub(super) type Delays = BTreeMap<SiteId, u64>;

impl SiteWait {
    /// Returns how much longer the site has taken than the median site.
    fn get_delay_ms(&self) -> u64 {
        self.wait_ms.saturating_sub(self.median_ms)
    }

    /// Returns whether it has taken twice the median site's time, by more than one late reply explains.
    fn is_straggling(&self) -> bool {
        self.get_delay_ms() > self.median_ms.max(REPLY_TIMEOUT.as_millis() as u64)
    }
}

impl Observation<'_> {
    /// Returns whether the aggregator serves several sites, and receives far more than this one's rate for each awaited one.
    fn is_below_fair_share(&self) -> bool {
        let equal_rate = self.wait.recent_rate.saturating_mul(u64::from(self.report.awaited_count));
        self.report.responsive_count > 2
            && !self.report.is_congested
            && (1..self.report.total_rate / UNFAIR_SHARE_FACTOR).contains(&equal_rate)
    }
}

impl SiteMonitor {
    /// Returns the `count` sites that delayed the round longest.
    pub fn list_stragglers(&self, count: usize) -> Vec<Straggler> {
        let mut stragglers: Vec<_> = self.delays.iter().map(|(&site, &lag_ms)| Straggler { site, lag_ms }).collect();
        stragglers.sort_by_key(|straggler| std::cmp::Reverse(straggler.lag_ms));
        stragglers.truncate(count);
        stragglers
    }

    pub(super) fn record_stragglers(&mut self, review: &Review) {
        self.awaited_sites.clear();
        let owner_count = review.aggregators.iterate_meters().count();
        for (&site, observations) in &review.observations {
            let Some(record) = self.records.get_mut(&site) else { continue };
            let waits = observations.iter().map(|observation| observation.wait);
            let delay_ms = waits.map(SiteWait::get_delay_ms).fold(record.silent_ms, u64::max);
            if delay_ms >= MIN_REPORTED_WAIT_MS {
                self.awaited_sites.push(site);
                let longest_ms = self.delays.entry(site).or_default();
                *longest_ms = delay_ms.max(*longest_ms);
            }
            let mut straggling = observations.iter().filter(|observation| observation.wait.is_straggling());
            record.is_straggler |=
                2 * straggling.clone().count() > owner_count || straggling.any(Observation::is_below_fair_share);
        }
    }

    /// The rate of an aggregator that waits mostly for connections or for stragglers says nothing about its speed.
    pub(super) fn mark_saturated_aggregators(&self, aggregators: &mut Aggregators) {
        let is_straggler = |wait: &&SiteWait| {
            wait.is_straggling() && self.records.get(&wait.site).is_some_and(|record| record.is_straggler)
        };
        for (_, aggregator) in aggregators.iterate_entries_mut() {
            let Some(RoundProgress { wait_report: report, .. }) = &aggregator.progress else { continue };
            aggregator.speed_meter.is_saturated = report.is_receiving
                && 2 * report.waits.iter().filter(|wait| !wait.is_connected).count() < report.waits.len().max(1)
                && 2 * report.waits.iter().filter(is_straggler).count() < report.awaited_count.max(1) as usize;
        }
    }
}
