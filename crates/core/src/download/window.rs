//! Searches for the fewest bytes in the readers' sockets that still fill an aggregator's link.
//!
//! More would only queue in the network, where priorities have no effect and the uploads' credit is delayed or dropped.
//! Acknowledgements free the window, so TCP does the pacing. See journal/download-objects.md.

const MIN_WINDOW_BYTES: f64 = 512e3;
/// The first window, as a fraction of the largest.
const INITIAL_FRACTION: f64 = 0.25;
/// Rates within this factor of the peak count as equal to it.
const TOLERANCE: f64 = 1.12;
const SHRINK_FACTOR: f64 = 0.88;
const GROWTH_FACTOR: f64 = 1.6;
/// Corrects a peak that was noise, or that the remaining readers cannot reach.
const PEAK_DECAY: f64 = 0.99;

#[derive(Clone, Copy, Debug, Default)]
pub struct SendWindow {
    byte_count: f64,
    max_bytes: f64,
    peak_rate: f64,
    previous_rate: f64,
}

impl SendWindow {
    pub fn new(max_bytes: u64) -> Self {
        Self { byte_count: INITIAL_FRACTION * max_bytes as f64, max_bytes: max_bytes as f64, ..Self::default() }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count as u64
    }

    /// `rate` is the acknowledged bytes per second of a few round trips. `is_full` says whether readers waited in them.
    pub fn handle_sample(&mut self, rate: f64, is_full: bool) {
        let is_at_peak = rate < TOLERANCE * self.peak_rate && self.peak_rate < TOLERANCE * rate;
        let factor = match (is_at_peak, is_full) {
            (true, _) => SHRINK_FACTOR,
            (false, true) => GROWTH_FACTOR,
            (false, false) => 1.0,
        };
        self.byte_count = (factor * self.byte_count).max(MIN_WINDOW_BYTES).min(self.max_bytes);
        let lasting_rate = rate.min(std::mem::replace(&mut self.previous_rate, rate));
        self.peak_rate = lasting_rate.max(if factor < 1.0 { 1.0 } else { PEAK_DECAY } * self.peak_rate);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn fill_the_link_with_a_short_queue_whatever_the_readers_need() {
        let (mut window, mut random) = (SendWindow::new(1_000_000_000), StdRng::seed_from_u64(1));
        for needed_bytes in [10e6, 400e6, 2e6, 30e6] {
            let mut take_sample = || {
                let ratio = window.get_byte_count() as f64 / needed_bytes;
                window.handle_sample(1e9 * ratio.min(1.0) * random.random_range(0.96..1.04), true);
                ratio
            };
            let ratios: Vec<_> = (0..1000).map(|_| take_sample()).skip(100).collect();
            let compute_mean = |max_ratio: f64| ratios.iter().map(|ratio| ratio.min(max_ratio)).sum::<f64>() / 900.0;
            let (utilization, mean_ratio) = (compute_mean(1.0), compute_mean(f64::MAX));
            assert!(utilization > 0.93 && mean_ratio < 1.6, "needed_bytes={needed_bytes}: {utilization}, {mean_ratio}");
        }
    }
}
