//! How many rows a segment may have in memory.

/// One row travels while the credit for the next does.
pub(super) const MIN_WINDOW: f64 = 2.0;
/// A window covers one row's transfer and this many round trips.
pub(super) const WINDOW_ROUND_TRIP_COUNT: f64 = 1.5;
/// It also covers this much jitter of the two ends' schedulers.
const JITTER_SECONDS: f64 = 0.005;
/// From this round trip on, a window starts at half of its share of the memory.
const LONG_ROUND_TRIP_SECONDS: f64 = 0.25;

/// TCP's slow start looks like a queue to `adjust_window`, and a small window in turn keeps TCP slow. A distant
/// segment therefore has a higher minimum.
pub(super) fn compute_min_window(max_window: usize, round_trip_seconds: f64) -> f64 {
    (max_window as f64 / 2.0 * (round_trip_seconds / LONG_ROUND_TRIP_SECONDS).min(1.0)).max(MIN_WINDOW)
}

/// Returns the window after a row that took `latency_seconds` and was the last of `queue_depth` in flight. The window
/// doubles each round trip until rows queue.
pub(super) fn adjust_window(window: f64, latency_seconds: f64, queue_depth: usize, round_trip_seconds: f64) -> f64 {
    let row_seconds = latency_seconds / queue_depth as f64;
    if latency_seconds > WINDOW_ROUND_TRIP_COUNT * round_trip_seconds + JITTER_SECONDS + row_seconds {
        (window - 0.25).max(MIN_WINDOW)
    } else if queue_depth as f64 * 2.0 >= window {
        window + 1.0
    } else {
        window
    }
}
