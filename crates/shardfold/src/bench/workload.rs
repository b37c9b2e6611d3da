//! What each synthetic site does in a round, as a function of the options and the seed.
//!
//! Every share of a benchmark computes the same plans.

use std::time::Duration;

use clap::Args;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use shardfold_config::{MAX_SITE_COUNT, parse_duration, parse_rate};
use shardfold_core::arithmetic::MAX_WEIGHT;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::SiteId;
use shardfold_core::update_kind::{ResultDtype, UpdateDtype, UpdateKind};
use shardfold_simulator::values::{Distribution, mix_seeds};
use shardfold_simulator::workload::{NodeFault, SiteFault, SitePlan};

use crate::commands::optimizer::build_variant_parser;

/// `--round-trip-spread` gives this many round trips, because the sites of a process or a machine share one.
const ROUND_TRIP_COUNT: u32 = 7;

#[derive(Args, Clone)]
#[command(next_help_heading = "Sites")]
#[group(id = "site_options")]
pub struct Workload {
    /// How many sites take part; their IDs count from 1
    #[arg(long = "sites", value_name = "COUNT", default_value_t = 32)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_SITE_COUNT as u64))]
    pub site_count: u64,
    /// Decides the data, the weights, the uplinks, the ready times and the faults
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// What the updates look like
    #[arg(long = "values", value_name = "KIND", default_value = "wide-noise")]
    pub distribution: Distribution,
    /// Weights are log-uniform from 1 to this
    #[arg(long, value_name = "W", default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..=MAX_WEIGHT))]
    max_weight: u64,
    /// The slowest site's rate in each direction [default: unlimited]
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    uplink: Option<u64>,
    /// Rates are log-uniform from --uplink to this multiple of it
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, value_parser = parse_factor, requires = "uplink")]
    uplink_spread: f64,
    /// Give one healthy site in the middle of the ID order this rate instead
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    slow_site: Option<u64>,
    /// Sites offer at uniform times up to this long after the opening or their training, the lowest ID last
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    pub ready_spread: Duration,
    /// The packet round trip between a site and the cluster. The sites take the values of a list in turn
    #[arg(long = "round-trip", value_name = "DURATIONS", default_value = "0s", value_delimiter = ',')]
    #[arg(value_parser = parse_duration)]
    round_trips: Vec<Duration>,
    /// Use 7 log-uniform round trips from --round-trip to this multiple of it
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, value_parser = parse_factor)]
    round_trip_spread: f64,
    /// The fraction of sites that hang once, for --stall-time
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0, value_parser = parse_fraction)]
    stall_fraction: f64,
    /// The fraction of sites that close their connections once, and resume after --stall-time
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0, value_parser = parse_fraction)]
    restart_fraction: f64,
    /// How long a stall or a restart takes
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = parse_duration)]
    stall_time: Duration,
    /// The fraction of sites that hang for good in mid-upload, with their connections open
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0, value_parser = parse_fraction)]
    dropout_fraction: f64,
    /// The fraction of its update after which such a site hangs [default: uniform from 0.05 to 0.95]
    #[arg(long, value_name = "FRACTION", value_parser = parse_fraction)]
    dropout_at: Option<f64>,
    /// The fraction of sites that never offer
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0, value_parser = parse_fraction)]
    pub absent_fraction: f64,
    /// Give the faults to the same sites in every round
    #[arg(long)]
    repeat_faults: bool,
    /// Sites of a period upload deltas from up to K commits before the base. With 1 they upload while they download
    /// and then train, and with 2 they do all three at once
    #[arg(long, value_name = "K", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=2))]
    pub max_staleness: u32,
    /// Use rounds of deltas, which the sites round to this dtype
    #[arg(long, value_name = "DTYPE", default_value = "f32", value_parser = build_variant_parser::<UpdateDtype>(&UpdateDtype::NAMES))]
    pub update_dtype: UpdateDtype,
    /// Round the results that the sites download to this dtype
    #[arg(long, value_name = "DTYPE", default_value = "f32", value_parser = build_variant_parser::<ResultDtype>(&ResultDtype::NAMES))]
    pub result_dtype: ResultDtype,
}

pub fn parse_fraction(text: &str) -> std::result::Result<f64, &'static str> {
    text.parse().ok().filter(|value| (0.0..=1.0).contains(value)).ok_or("expected a number from 0 to 1")
}

fn parse_factor(text: &str) -> std::result::Result<f64, &'static str> {
    text.parse().ok().filter(|value| (1.0..=1e6).contains(value)).ok_or("expected a number from 1 to 1000000")
}

impl Workload {
    /// Returns what the rounds take. Narrow and stale updates are deltas, whatever their values.
    pub fn get_update_kind(&self) -> UpdateKind {
        let is_delta =
            self.distribution == Distribution::Deltas || !self.update_dtype.is_f32() || self.max_staleness > 0;
        if is_delta { UpdateKind::Deltas } else { UpdateKind::Weights }
    }

    pub fn check_fault_counts(&self) -> Result<()> {
        let [stall_count, restart_count, dropout_count, absent_count] = self.get_fault_counts();
        let lost_count = dropout_count + absent_count;
        if lost_count >= self.site_count || lost_count + stall_count + restart_count > self.site_count {
            let message = format!(
                "--sites {} is too few for {stall_count} stalls, {restart_count} restarts, {dropout_count} dropouts \
                 and {absent_count} absent sites: each site has at most one fault, and one site must finish",
                self.site_count
            );
            return Err(Error::new(ErrorCode::InvalidArgument, message));
        }
        Ok(())
    }

    /// A positive fraction is at least one site.
    fn get_fault_counts(&self) -> [u64; 4] {
        [self.stall_fraction, self.restart_fraction, self.dropout_fraction, self.absent_fraction]
            .map(|fraction| ((fraction * self.site_count as f64).round() as u64).max(u64::from(fraction > 0.0)))
    }

    pub fn get_data_seed(&self, round_index: u64) -> u64 {
        mix_seeds(self.seed, round_index)
    }

    /// Returns the round trips that the sites take in turn.
    pub fn list_round_trips(&self) -> Vec<Duration> {
        let step_count = if self.round_trip_spread > 1.0 { ROUND_TRIP_COUNT } else { 1 };
        let factors =
            (0..step_count).map(|step| self.round_trip_spread.powf(f64::from(step) / f64::from(ROUND_TRIP_COUNT - 1)));
        factors.flat_map(|factor| self.round_trips.iter().map(move |round_trip| round_trip.mul_f64(factor))).collect()
    }

    /// Weights, uplinks and round trips are the same in every round.
    pub fn build_plans(&self, round_index: u64, update_bytes: u64) -> Vec<SitePlan> {
        let mut site_random = StdRng::seed_from_u64(self.seed);
        let mut round_random = StdRng::seed_from_u64(self.get_data_seed(round_index));
        let [weights, uplinks] = [(); 2].map(|()| self.draw_quantiles(&mut site_random));
        let round_trips = self.list_round_trips();
        let mut ready_times = self.draw_quantiles(&mut round_random);
        let last_index = ready_times.iter().position(|&quantile| quantile == 1.0).unwrap_or(0);
        ready_times.swap(0, last_index);
        let faults =
            self.draw_faults(if self.repeat_faults { &mut site_random } else { &mut round_random }, update_bytes);
        let build_plan = |index: usize| SitePlan {
            site: SiteId(index as u64 + 1),
            weight: ((self.max_weight as f64).powf(weights[index]).round() as u64).min(self.max_weight),
            uplink: self.uplink.map(|rate| (rate as f64 * self.uplink_spread.powf(uplinks[index])) as u64),
            ready_after: self.ready_spread.mul_f64(ready_times[index]),
            round_trip: round_trips[index % round_trips.len()],
            fault: faults[index],
        };
        let mut plans: Vec<_> = (0..self.site_count as usize).map(build_plan).collect();
        let candidates = plans.iter_mut().filter(|plan| plan.is_healthy());
        if let Some(plan) = candidates.min_by_key(|plan| plan.site.0.abs_diff(self.site_count / 2)) {
            plan.uplink = self.slow_site.or(plan.uplink);
        }
        plans
    }

    /// Returns evenly spaced values from 0 to 1 in random order, so that each seed has the same extremes.
    fn draw_quantiles(&self, random: &mut StdRng) -> Vec<f64> {
        let last_index = (self.site_count - 1).max(1) as f64;
        let mut quantiles: Vec<_> = (0..self.site_count).map(|index| index as f64 / last_index).collect();
        quantiles.shuffle(random);
        quantiles
    }

    fn draw_faults(&self, random: &mut StdRng, update_bytes: u64) -> Vec<Option<SiteFault>> {
        let mut faults = Vec::new();
        let duration = self.stall_time;
        let dropout_bytes = self.dropout_at.map(|fraction| (update_bytes as f64 * fraction) as u64);
        for (kind_index, count) in self.get_fault_counts().into_iter().enumerate() {
            for _ in 0..count {
                let after_bytes = (update_bytes as f64 * random.random_range(0.05..0.95)) as u64;
                let kinds = [
                    SiteFault::Stall { after_bytes, duration },
                    SiteFault::Restart { after_bytes, duration },
                    SiteFault::Dropout { after_bytes: dropout_bytes.unwrap_or(after_bytes) },
                    SiteFault::Absent,
                ];
                faults.push(Some(kinds[kind_index]));
            }
        }
        faults.resize(self.site_count as usize, None);
        faults.shuffle(random);
        faults
    }
}

/// How the aggregators' rates differ from `--max-ingress` and `--max-egress`.
#[derive(Args, Clone)]
pub struct AggregatorSpeeds {
    /// Give aggregator-0 this fraction of --max-ingress and --max-egress
    #[arg(long, value_name = "FRACTION", value_parser = parse_fraction, requires = "max_ingress")]
    slow_aggregator: Option<f64>,
    /// The aggregators' rates are log-uniform from --max-ingress and --max-egress to this multiple of them
    #[arg(long, value_name = "FACTOR", value_parser = parse_factor, requires = "max_ingress")]
    aggregator_spread: Option<f64>,
}

impl AggregatorSpeeds {
    pub fn scale_rate(&self, rate: u64, aggregator_index: u32, aggregator_count: u32) -> u64 {
        let quantile = f64::from(aggregator_index) / f64::from(aggregator_count.max(2) - 1);
        let factor = self.slow_aggregator.filter(|_| aggregator_index == 0).unwrap_or(1.0)
            * self.aggregator_spread.unwrap_or(1.0).powf(quantile);
        ((rate as f64 * factor) as u64).max(1)
    }
}

#[derive(Args, Clone)]
#[command(next_help_heading = "Node faults")]
pub struct NodeFaults {
    /// Kill one aggregator once this fraction of the round's bytes is sent; it returns after the round
    #[arg(long, value_name = "FRACTION", value_parser = parse_fraction)]
    kill_aggregator_at: Option<f64>,
    /// Stop one aggregator halfway with its connections open, as when its machine is lost; --kill-aggregator-at overrides it
    #[arg(long)]
    lose_aggregator: bool,
    /// Kill the leader once this fraction of the round's bytes is sent; it returns after the round
    #[arg(long, value_name = "FRACTION", value_parser = parse_fraction)]
    kill_leader_at: Option<f64>,
}

impl NodeFaults {
    pub fn list_faults(&self) -> Vec<(f64, NodeFault)> {
        let kill = self.kill_aggregator_at.map(|fraction| (fraction, NodeFault::KillAggregator));
        let loss = self.lose_aggregator.then_some((0.5, NodeFault::LoseAggregator));
        kill.or(loss).into_iter().chain(self.kill_leader_at.map(|fraction| (fraction, NodeFault::KillLeader))).collect()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use clap::FromArgMatches;

    use super::*;

    pub fn parse_workload(options: &str) -> Workload {
        let command = Workload::augment_args(clap::Command::new("bench").no_binary_name(true));
        Workload::from_arg_matches(&command.get_matches_from(options.split(' '))).unwrap()
    }

    #[test]
    fn plans_a_late_dropout_and_one_slow_site() {
        let workload =
            parse_workload("--sites 9 --uplink 1MB/s --slow-site 1KB/s --dropout-fraction 0.1 --dropout-at 0.9");
        let plans = workload.build_plans(0, 1000);
        let faults: Vec<_> = plans.iter().filter_map(|plan| plan.fault).collect();
        assert_eq!(faults, [SiteFault::Dropout { after_bytes: 900 }]);
        assert_eq!(plans.iter().filter(|plan| plan.is_healthy() && plan.uplink == Some(1000)).count(), 1);
    }

    #[test]
    fn spreads_sites_over_the_requested_ranges() {
        let workload = parse_workload(
            "--sites 100 --uplink 1MB/s --uplink-spread 20 --ready-spread 10s --stall-fraction 0.2 \
             --dropout-fraction 0.001 --absent-fraction 0.02",
        );
        let plans = workload.build_plans(0, 1000);
        assert_eq!(plans, workload.build_plans(0, 1000));
        assert_ne!(plans, workload.build_plans(1, 1000));
        assert_eq!(plans[0].ready_after, Duration::from_secs(10));
        assert_eq!(plans.iter().filter_map(|plan| plan.uplink).min(), Some(1_000_000));
        assert_eq!(plans.iter().filter_map(|plan| plan.uplink).max(), Some(20_000_000));
        assert_eq!(plans.iter().map(|plan| plan.weight).max(), Some(1000));
        assert_eq!(plans.iter().filter(|plan| plan.fault.is_some()).count(), 23);
        assert_eq!(plans.iter().filter(|plan| !plan.is_healthy()).count(), 3);
    }
}
