//! Carries the coordinators' clock across a reboot of all of them.

use rustix::time::{ClockId, clock_gettime};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::protocol::metadata::ClusterTime;

/// The last reading, and when it arrived on the boot clock. A delay of its response makes this copy slow, never fast.
#[derive(Default)]
pub struct ClockCopy(Option<(ClusterTime, u64)>);

/// Unlike `Instant`, this clock runs while the machine is suspended.
fn get_boot_time() -> u64 {
    let time = clock_gettime(ClockId::Boottime);
    (time.tv_sec * 1000 + time.tv_nsec / 1_000_000).cast_unsigned()
}

impl ClockCopy {
    pub fn record_time(&mut self, time: ClusterTime) {
        self.0 = Some((time, get_boot_time()));
    }

    pub fn get_time(&self, estimate_count: u64) -> Result<u64> {
        let reading = self.0.filter(|(time, _)| time.estimate_count == estimate_count);
        reading.map(|(time, received_at)| time.now_ms + (get_boot_time() - received_at)).ok_or_else(|| {
            Error::new(ErrorCode::NotFound, format!("no reading of the clock has estimate_count={estimate_count}"))
        })
    }
}
