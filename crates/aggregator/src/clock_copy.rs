//! Carries the coordinators' clock across a reboot of all of them.

use rustix::time::{ClockId, clock_gettime};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::protocol::control::LONG_POLL_MS;
use shardfold_core::protocol::metadata::ClusterTime;

/// A first reading is slow by up to the duration of its poll, as when this process was paused.
const MAX_FIRST_POLL_MS: u64 = LONG_POLL_MS + 500;

/// The cluster's time at one time of the boot clock.
#[derive(Default)]
pub struct ClockCopy(Option<(ClusterTime, u64)>);

/// Unlike `Instant`, this clock runs while the machine is suspended.
pub fn get_boot_time() -> u64 {
    let time = clock_gettime(ClockId::Boottime);
    (time.tv_sec * 1000 + time.tv_nsec / 1_000_000).cast_unsigned()
}

impl ClockCopy {
    /// Moves the copy by the least amount that agrees with `time`, which was read since the boot time `requested_at`.
    pub fn record_time(&mut self, time: ClusterTime, requested_at: u64) {
        let received_at = get_boot_time();
        let own_ms = self.compute_time(time.estimate_count, received_at);
        let poll_ms = received_at - requested_at;
        if let Some(own_ms) = own_ms.or((poll_ms <= MAX_FIRST_POLL_MS).then_some(time.now_ms)) {
            let now_ms = own_ms.clamp(time.now_ms, time.now_ms + poll_ms);
            self.0 = Some((ClusterTime { now_ms, ..time }, received_at));
        }
    }

    fn compute_time(&self, estimate_count: u64, boot_ms: u64) -> Option<u64> {
        let reading = self.0.filter(|(time, _)| time.estimate_count == estimate_count);
        reading.map(|(time, recorded_at)| time.now_ms + (boot_ms - recorded_at))
    }

    pub fn get_time(&self, estimate_count: u64) -> Result<u64> {
        self.compute_time(estimate_count, get_boot_time()).ok_or_else(|| {
            Error::new(ErrorCode::NotFound, format!("no reading of the clock has estimate_count={estimate_count}"))
        })
    }
}
