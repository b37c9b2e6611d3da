//! The physical lower bounds of a round, a download and a period. Faults and resends do not relax them.

use clap::Args;
use shardfold_config::parse_rate;
use shardfold_simulator::workload::SitePlan;

/// The rates of all aggregators together, in bytes per second. An unknown rate does not enter a bound.
#[derive(Args, Clone, Copy, Default)]
#[command(next_help_heading = "Lower bound")]
pub struct Capacity {
    /// The aggregators' total ingress rate [default: the sum of the local cluster's limits]
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    pub total_ingress: Option<u64>,
    /// The aggregators' total egress rate [default: the sum of the local cluster's limits]
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    pub total_egress: Option<u64>,
    /// The aggregators' total disk write rate
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    pub total_disk_rate: Option<u64>,
}

fn compute_seconds(byte_count: f64, rate: Option<u64>) -> Option<f64> {
    rate.map(|rate| byte_count / rate as f64)
}

impl Capacity {
    /// Returns the least time for a round of the healthy sites, or `None` if no rate is known.
    pub fn compute_round_bound(self, plans: &[SitePlan], update_bytes: u64, result_bytes: u64) -> Option<f64> {
        let mut healthy: Vec<_> = plans.iter().filter(|plan| plan.is_healthy()).collect();
        healthy.sort_by_key(|plan| std::cmp::Reverse(plan.ready_after));
        let site_bounds = healthy.iter().enumerate().flat_map(|(later_count, plan)| {
            let own_seconds = compute_seconds(update_bytes as f64, plan.uplink);
            let ingress_seconds = compute_seconds((later_count + 1) as f64 * update_bytes as f64, self.total_ingress);
            own_seconds.into_iter().chain(ingress_seconds).map(|seconds| plan.ready_after.as_secs_f64() + seconds)
        });
        site_bounds.chain(compute_seconds(2.0 * result_bytes as f64, self.total_disk_rate)).reduce(f64::max)
    }

    /// Returns the least time for every site to download a result, or `None` if no rate is known.
    pub fn compute_download_bound(self, plans: &[SitePlan], result_bytes: u64) -> Option<f64> {
        let egress_seconds = compute_seconds(plans.len() as f64 * result_bytes as f64, self.total_egress);
        let site_bounds = plans.iter().filter_map(|plan| compute_seconds(result_bytes as f64, plan.uplink));
        site_bounds.chain(egress_seconds).reduce(f64::max)
    }

    /// Returns the least period of sites that overlap their stages as far as `max_staleness` allows.
    pub fn compute_period_bound(
        self,
        plans: &[SitePlan],
        [update_bytes, result_bytes]: [u64; 2],
        training_seconds: f64,
        max_staleness: u32,
    ) -> Option<f64> {
        if max_staleness == 0 {
            return Some(self.compute_transfer_bound(plans, update_bytes, result_bytes)? + training_seconds);
        }
        let healthy: Vec<_> = plans.iter().filter(|plan| plan.is_healthy()).cloned().collect();
        let upload_seconds = self.compute_round_bound(plans, update_bytes, result_bytes)?;
        let download_seconds = self.compute_download_bound(&healthy, result_bytes).unwrap_or(0.0);
        // With a staleness of 1, each site's training follows its own download.
        let own_seconds = Self::default().compute_download_bound(&healthy, result_bytes).filter(|_| max_staleness == 1);
        Some(upload_seconds.max(download_seconds).max(own_seconds.unwrap_or(0.0) + training_seconds))
    }

    /// Returns the least time in which the healthy sites download a result and then upload, or `None` if no rate is known.
    fn compute_transfer_bound(self, plans: &[SitePlan], update_bytes: u64, result_bytes: u64) -> Option<f64> {
        let healthy = plans.iter().filter(|plan| plan.is_healthy());
        let (site_count, uplinks) = (healthy.clone().count() as f64, healthy.filter_map(|plan| plan.uplink));
        // In one direction: the time of all sites, and that of the fastest site alone.
        let [(all_downloads, first_download), (all_uploads, last_upload)] =
            [(result_bytes, self.total_egress), (update_bytes, self.total_ingress)].map(|(byte_count, total_rate)| {
                let fastest_rate = uplinks.clone().max().into_iter().chain(total_rate).min();
                let fastest_seconds = compute_seconds(byte_count as f64, fastest_rate).unwrap_or(0.0);
                (compute_seconds(site_count * byte_count as f64, total_rate), fastest_seconds)
            });
        let bounds = [
            compute_seconds(result_bytes as f64 + update_bytes as f64, uplinks.min()),
            all_uploads.map(|seconds| first_download + seconds),
            all_downloads.map(|seconds| seconds + last_upload),
        ];
        bounds.into_iter().flatten().reduce(f64::max)
    }
}

#[cfg(test)]
mod tests {
    use shardfold_simulator::workload::SiteFault;

    use super::*;
    use crate::bench::workload::tests::parse_workload;

    #[test]
    fn takes_the_largest_term_as_the_period_bound() {
        let plans = parse_workload("--sites 10 --uplink 10B/s --uplink-spread 5").build_plans(0, 100);
        for (total_ingress, total_egress, expected) in [(500, 500, 30.0), (20, 500, 54.0), (25, 20, 104.0)] {
            let capacity = Capacity {
                total_ingress: Some(total_ingress),
                total_egress: Some(total_egress),
                total_disk_rate: None,
            };
            assert_eq!(capacity.compute_period_bound(&plans, [100, 200], 0.0, 0), Some(expected));
        }
        let bounds =
            [0, 1, 2].map(|staleness| Capacity::default().compute_period_bound(&plans, [100, 200], 15.0, staleness));
        assert_eq!(bounds, [45.0, 35.0, 20.0].map(Some));
    }

    #[test]
    fn takes_the_largest_term_as_the_bound() {
        let mut plans = parse_workload("--sites 3 --ready-spread 10s").build_plans(0, 100);
        let mut capacity = Capacity::default();
        assert_eq!(capacity.compute_round_bound(&plans, 100, 100), None);
        // The sites are ready at 0, 5 and 10 s.
        for (total_ingress, expected) in [(10, 30.0), (50, 12.0)] {
            capacity.total_ingress = Some(total_ingress);
            assert_eq!(capacity.compute_round_bound(&plans, 100, 100), Some(expected));
        }
        plans[0].uplink = Some(4);
        assert_eq!(capacity.compute_round_bound(&plans, 100, 100), Some(35.0));
        plans[0].fault = Some(SiteFault::Absent);
        assert_eq!(capacity.compute_round_bound(&plans, 100, 100), Some(7.0));
        capacity.total_disk_rate = Some(5);
        assert_eq!(capacity.compute_round_bound(&plans, 100, 100), Some(40.0));
    }
}
