//! Predicts the rounds and periods of a deployment, with its compression, caches and staleness.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use shardfold_core::protocol::report::TimeBreakdown;
use shardfold_simulator::predict::{Costs, Prediction, Sample, Scenario, predict_downloads, predict_timeline};

/// journal/simulator.md has the calibration. Options give the costs that are zero here.
pub const COSTS: Costs = Costs {
    received_byte: 0.0,
    block: 20e-6,
    handshake: 1e-3,
    disk_byte: 0.5e-9,
    summary_byte: 4e-9,
    disk_call: 30e-6,
    disk_operation: 0.0,
};
/// CPU-seconds to decompress a payload byte, and to serve a wire byte.
const DECODED_BYTE_COST: f64 = 0.6e-9;
const SERVED_BYTE_COST: f64 = 0.3e-9;
/// The part of a received byte's CPU time that a narrow update saves on the wire and in memory, less its decoding.
const WIRE_COST_FRACTION: f64 = 0.5;
/// Downloads compete with uploads, and get at most this fraction of the cores.
const MAX_DOWNLOAD_CORE_FRACTION: f64 = 0.5;
/// The fraction of a result that a site with a cache still downloads from the aggregators.
const DIRECT_FRACTION: f64 = 0.005;

/// A shortened round keeps at least this length, this site timeout and this many blocks in a slice.
const MIN_ROUND_SECONDS: f64 = 100.0;
const MIN_SITE_TIMEOUT_SECONDS: f64 = 6.0;
const MIN_SLICE_BLOCK_COUNT: f64 = 20.0;
/// A sample of the sites has at least this many, and as many connections and blocks of memory.
const MIN_SAMPLE_SITE_COUNT: usize = 600;

/// The update bytes of all simulations that have started.
#[derive(Default)]
pub struct SimulationProgress {
    pub folded_bytes: AtomicU64,
    pub total_bytes: AtomicU64,
}

#[derive(Clone)]
pub struct Deployment {
    /// Its rates count wire bytes.
    pub scenario: Scenario,
    pub memory_limit: u64,
    /// The bytes of an update in its `UpdateDtype`, over its payload bytes.
    pub narrow_fraction: f64,
    /// Wire bytes over the bytes in the `UpdateDtype`.
    pub upload_wire_fraction: f64,
    /// The same for blocks that an aggregator has no CPU time to decompress.
    pub busy_wire_fraction: f64,
    /// Wire bytes over the payload bytes of an update.
    pub download_wire_fraction: f64,
    pub cache_count: u32,
    pub training_seconds: f64,
    pub max_staleness: u32,
    /// Each simulation runs this many times shorter than the real round, because its cost grows with the length.
    pub speedup: f64,
    /// Each simulation has one of this many sites.
    pub site_divisor: usize,
    pub progress: Arc<SimulationProgress>,
}

pub fn scale_values<'a>(values: impl IntoIterator<Item = &'a mut u64>, factor: f64) {
    values.into_iter().for_each(|value| *value = (*value as f64 * factor) as u64);
}

/// Returns the largest factor by which the round can be shortened, before round trips and the leader's timers distort it.
pub fn choose_speedup(Scenario { vector, hardware, sites, site_timeout, .. }: &Scenario) -> f64 {
    let lane_count = vector.segments.iter().map(|segment| segment.lane_count as f64).sum::<f64>();
    let input_bytes = lane_count * (vector.segments[0].lane_type.get_byte_width() * sites.len() as u64) as f64;
    let limits = [
        input_bytes / hardware.ingress_rates.iter().map(|&rate| rate as f64).sum::<f64>() / MIN_ROUND_SECONDS,
        site_timeout.as_secs_f64() / MIN_SITE_TIMEOUT_SECONDS,
        lane_count / f64::from(vector.slice_count) / f64::from(vector.block_lane_count) / MIN_SLICE_BLOCK_COUNT,
    ];
    limits.into_iter().fold(f64::INFINITY, f64::min).floor().max(1.0)
}

impl Deployment {
    /// Returns a deployment that costs less to simulate, or `None` if this one is too small to be sampled.
    pub fn build_sample(&self) -> Option<Self> {
        let (site_count, limits) = (self.scenario.sites.len(), self.scenario.hardware.limits);
        let site_divisor =
            site_count.min(limits.upload_connection_limit).min(limits.transit_block_count) / MIN_SAMPLE_SITE_COUNT;
        (site_divisor > 1).then(|| Self { site_divisor, ..self.clone() })
    }

    pub fn count_input_bytes(&self) -> f64 {
        self.scenario.count_update_bytes() as f64 * self.scenario.sites.len() as f64
    }

    pub fn count_aggregators(&self) -> f64 {
        self.scenario.hardware.ingress_rates.len() as f64
    }

    /// Returns the wire bytes that the aggregators send to sites and caches in a period.
    pub fn count_egress_bytes(&self) -> f64 {
        let cached_fraction = f64::from(self.cache_count) / self.scenario.sites.len() as f64 + DIRECT_FRACTION;
        let fraction = if self.cache_count == 0 { 1.0 } else { cached_fraction.min(1.0) };
        self.count_input_bytes() * self.download_wire_fraction * fraction
    }

    /// Returns the seconds after which each site has the result. A cache is never the limit.
    fn predict_downloads(&self) -> Vec<f64> {
        let mut scenario = self.scenario.clone();
        let hardware = &mut scenario.hardware;
        let cpu_rate = self.count_aggregators() * hardware.core_count * MAX_DOWNLOAD_CORE_FRACTION / SERVED_BYTE_COST;
        let wire_rate = cpu_rate.min(hardware.total_egress as f64);
        hardware.total_egress = (wire_rate * self.count_input_bytes() / self.count_egress_bytes()) as u64;
        scale_values(scenario.sites.iter_mut().flat_map(|site| &mut site.uplink), self.download_wire_fraction.recip());
        predict_downloads(&scenario)
    }

    /// Returns the upload alone, with rates in payload bytes.
    pub fn build_round(&self) -> Scenario {
        self.compress_uploads(self.scenario.clone())
    }

    /// Returns the upload that follows or accompanies a download.
    pub fn build_period(&self) -> Scenario {
        let (mut scenario, downloads) = (self.scenario.clone(), self.predict_downloads());
        let hardware = &mut scenario.hardware;
        hardware.download_seconds = downloads.iter().copied().fold(0.0, f64::max);
        hardware.download_core_count =
            self.count_egress_bytes() / self.count_aggregators() * SERVED_BYTE_COST / hardware.download_seconds;
        for (site, seconds) in scenario.sites.iter_mut().zip(downloads).filter(|_| self.max_staleness == 0) {
            site.ready_after += Duration::from_secs_f64(seconds);
        }
        self.compress_uploads(scenario)
    }

    /// Compression backs off to the fraction of the blocks at which the cores and the link limit alike.
    fn compress_uploads(&self, mut scenario: Scenario) -> Scenario {
        let uplinks = scenario.sites.iter_mut().flat_map(|site| &mut site.uplink);
        scale_values(uplinks.chain(&mut scenario.hardware.ingress_rates), self.narrow_fraction.recip());
        scenario.hardware.costs.received_byte *= 1.0 - WIRE_COST_FRACTION * (1.0 - self.narrow_fraction);
        let (hardware, busy_fraction) = (&mut scenario.hardware, self.busy_wire_fraction);
        let saving = (busy_fraction - self.upload_wire_fraction).max(0.0);
        let total_uplink: f64 = scenario.sites.iter().map(|site| site.uplink.unwrap_or(u64::MAX) as f64).sum();
        let median_rate = hardware.ingress_rates[hardware.ingress_rates.len() / 2] as f64;
        let link_rate = median_rate.min(total_uplink / self.count_aggregators());
        let budget = (hardware.core_count - hardware.download_core_count) / link_rate;
        let affordable_fraction =
            (budget * busy_fraction - hardware.costs.received_byte) / (DECODED_BYTE_COST + budget * saving);
        let compressed_fraction = if saving > 0.0 { affordable_fraction.clamp(0.0, 1.0) } else { 0.0 };
        hardware.costs.received_byte += compressed_fraction * DECODED_BYTE_COST;
        let uplinks = scenario.sites.iter_mut().flat_map(|site| &mut site.uplink);
        scale_values(
            uplinks.chain(&mut hardware.ingress_rates),
            (busy_fraction - compressed_fraction * saving).recip(),
        );
        scenario
    }

    /// Returns the period in which the upload of `build_period` commits after `commit_seconds`.
    pub fn add_training(&self, commit_seconds: f64) -> f64 {
        let download_seconds = self.build_period().hardware.download_seconds;
        match self.max_staleness {
            0 => commit_seconds + self.training_seconds,
            1 => commit_seconds.max(download_seconds + self.training_seconds),
            _ => commit_seconds.max(download_seconds).max(self.training_seconds),
        }
    }

    pub fn simulate_round(&self, scenario: &Scenario) -> Prediction {
        self.simulate_timeline(scenario, Duration::from_secs_f64(scenario.max_seconds / 500.0), |_| {})
    }

    /// Calls `observe` once for each `interval` of simulated time.
    pub fn simulate_timeline(
        &self,
        scenario: &Scenario,
        interval: Duration,
        mut observe: impl FnMut(&Sample),
    ) -> Prediction {
        let (input_bytes, mut reported_bytes) = (self.count_input_bytes() / self.site_divisor as f64, 0);
        self.progress.total_bytes.fetch_add(input_bytes as u64, Ordering::Relaxed);
        let mut report_progress = |folded_fraction: f64| {
            let new_bytes = ((folded_fraction.min(1.0) * input_bytes) as u64).saturating_sub(reported_bytes);
            reported_bytes += new_bytes;
            self.progress.folded_bytes.fetch_add(new_bytes, Ordering::Relaxed);
        };
        let mut scenario = scenario.clone();
        scenario.divide_length(self.speedup);
        let mut prediction = predict_timeline(&scenario, self.site_divisor, interval.div_f64(self.speedup), |sample| {
            report_progress(sample.folded_fraction);
            observe(&Sample { seconds: sample.seconds * self.speedup, ..*sample });
        });
        prediction.round_seconds = prediction.round_seconds.map(|seconds| seconds * self.speedup);
        let TimeBreakdown { network_ms, resend_ms, site_ms, credit_ms, disk_ms, idle_ms } = &mut prediction.times;
        scale_values([network_ms, resend_ms, site_ms, credit_ms, disk_ms, idle_ms], self.speedup);
        report_progress(1.0);
        prediction
    }
}
