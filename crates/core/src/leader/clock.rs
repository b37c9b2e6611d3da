//! The time base of the leader's timers.

use crate::ids::UnixMillis;

/// A longer gap between two calls means that the leader itself did not run.
const STALL_THRESHOLD_MS: u64 = 750;

/// Counts the milliseconds for which this leader has run, so that its own stalls never time out a peer.
pub(super) struct Clock {
    running_ms: u64,
    wall_time_ms: UnixMillis,
}

impl Clock {
    pub fn new(now_ms: UnixMillis) -> Self {
        Self { running_ms: 0, wall_time_ms: now_ms }
    }

    /// Returns the length of the stall that ended with this call, or 0.
    pub fn advance_time(&mut self, now_ms: UnixMillis) -> u64 {
        let elapsed_ms = now_ms.saturating_sub(self.wall_time_ms);
        self.wall_time_ms += elapsed_ms;
        if elapsed_ms > STALL_THRESHOLD_MS {
            return elapsed_ms;
        }
        self.running_ms += elapsed_ms;
        0
    }

    pub fn get_now(&self) -> u64 {
        self.running_ms
    }

    pub fn get_wall_time(&self) -> UnixMillis {
        self.wall_time_ms
    }
}
