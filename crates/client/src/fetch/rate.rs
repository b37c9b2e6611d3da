//! Estimates of how fast bytes arrive.

use std::time::Duration;

use tokio::time::Instant;

/// A shorter interval would mostly measure socket buffers.
const PEAK_INTERVAL: Duration = Duration::from_secs(1);

/// The recently received bytes, each weighted by `exp(-age / time_constant)`. In a steady state that is `rate * time_constant`.
pub(super) struct RecentBytes {
    byte_count: f64,
    updated_at: Instant,
}

impl RecentBytes {
    pub fn new() -> Self {
        Self { byte_count: 0.0, updated_at: Instant::now() }
    }

    /// Returns the new weighted sum.
    pub fn add_bytes(&mut self, byte_count: u64, time_constant: Duration) -> f64 {
        let elapsed = std::mem::replace(&mut self.updated_at, Instant::now()).elapsed();
        self.byte_count = self.byte_count * (-elapsed.div_duration_f64(time_constant)).exp() + byte_count as f64;
        self.byte_count
    }
}

/// The highest rate of a whole download, which is what the site's own link allows.
pub(super) struct PeakRate {
    started_at: Instant,
    byte_count: u64,
    peak_rate: Option<u64>,
}

impl PeakRate {
    pub fn new() -> Self {
        Self { started_at: Instant::now(), byte_count: 0, peak_rate: None }
    }

    /// Must be called regularly, also without bytes, so that an interval starts with its first byte.
    pub fn add_bytes(&mut self, byte_count: u64) {
        self.byte_count += byte_count;
        if self.byte_count == 0 || self.started_at.elapsed() >= PEAK_INTERVAL {
            *self = Self { peak_rate: self.peak_rate.max(self.compute_interval_rate()), ..Self::new() };
        }
    }

    pub fn get_rate(&self) -> Option<u64> {
        self.peak_rate.or(self.compute_interval_rate())
    }

    fn compute_interval_rate(&self) -> Option<u64> {
        (self.byte_count > 0).then(|| (self.byte_count as f64 / self.started_at.elapsed().as_secs_f64()) as u64)
    }
}
