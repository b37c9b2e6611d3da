//! Detects a connection that its own kernel still throttles after packet loss has ended.
//!
//! BBR takes heavy loss for a policer, and then holds the rate that it measured for 48 round trips. At a few packets per
//! second those last up to a minute. A retransmission timer in backoff also outlasts the loss. A new connection has neither.

use std::time::{Duration, Instant};

use tokio::net::TcpStream;

use crate::read_tcp_info;

const INITIAL_TIMEOUT: Duration = Duration::from_secs(2);

/// Watches the successive connections to one peer.
#[derive(Default)]
pub struct ThrottleDetector {
    /// The pacing rate and the retransmission count, and since when both have been constant while bytes were delayed.
    /// A link that is still slow or lossy changes them.
    constant_since: Option<((u64, u32), Instant)>,
    /// Each detection doubles the timeout, so that a block can complete behind a real policer.
    detection_count: u32,
}

impl ThrottleDetector {
    /// Returns whether `socket`, which has just received a message, should be replaced. A pacing rate of at least
    /// `min_bytes_per_second` is never a reason.
    pub fn check_socket(&mut self, socket: &TcpStream, min_bytes_per_second: u64) -> bool {
        read_tcp_info(socket).is_ok_and(|info| self.check_sample(&info, min_bytes_per_second, Instant::now()))
    }

    fn check_sample(&mut self, info: &libc::tcp_info, min_bytes_per_second: u64, now: Instant) -> bool {
        let is_in_backoff = info.tcpi_retransmits > 0;
        let is_paced = info.tcpi_notsent_bytes > 0 && info.tcpi_pacing_rate < min_bytes_per_second;
        let state = (info.tcpi_pacing_rate, info.tcpi_total_retrans);
        let since = self.constant_since.filter(|(previous, _)| *previous == state).map_or(now, |(_, since)| since);
        self.constant_since = (is_in_backoff || is_paced).then_some((state, since));
        let is_path_idle = is_in_backoff || (is_paced && info.tcpi_unacked == 0);
        let is_throttled = is_path_idle && now - since >= INITIAL_TIMEOUT * 2u32.saturating_pow(self.detection_count);
        self.detection_count += u32::from(is_throttled);
        is_throttled
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds of the detections. `edit_sample` changes a sample of BBR at its policer rate.
    fn list_detections(edit_sample: fn(&mut libc::tcp_info, u32)) -> Vec<u32> {
        let (mut detector, started_at) = (ThrottleDetector::default(), Instant::now());
        let is_detected = |&second: &u32| {
            // SAFETY: `tcp_info` consists of integers.
            let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
            (info.tcpi_pacing_rate, info.tcpi_notsent_bytes, info.tcpi_total_retrans) = (2307, 78_192, 26);
            edit_sample(&mut info, second);
            detector.check_sample(&info, 32 << 10, started_at + Duration::from_secs(second.into()))
        };
        (0..10).filter(is_detected).collect()
    }

    #[test]
    fn detect_a_constant_low_rate_with_a_doubling_timeout() {
        assert_eq!(list_detections(|_, _| ()), [2, 4, 8]);
    }

    #[test]
    fn keep_connections_that_are_fast_idle_or_limited_by_the_link() {
        assert!(list_detections(|info, _| info.tcpi_pacing_rate = 1 << 20).is_empty());
        assert!(list_detections(|info, _| info.tcpi_notsent_bytes = 0).is_empty());
        assert!(list_detections(|info, _| info.tcpi_unacked = 4).is_empty());
        assert!(list_detections(|info, second| info.tcpi_total_retrans += second).is_empty());
        assert!(list_detections(|info, second| info.tcpi_pacing_rate += u64::from(second)).is_empty());
    }
}
