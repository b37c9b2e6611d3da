//! Exponential backoff with jitter, for every retry that crosses the network.

use std::io;
use std::time::Duration;

use crate::get_retry_delay;

const GROWTH_FACTOR: f64 = 1.5;

/// The delays between the attempts of one series.
#[derive(Clone, Debug)]
pub struct Backoff {
    min_delay: Duration,
    max_delay: Duration,
    next_delay: Duration,
}

/// Returns half to all of `delay`, so that clients that failed together do not retry together.
pub fn apply_jitter(delay: Duration) -> Duration {
    delay.mul_f64(rand::random_range(0.5..1.0))
}

impl Backoff {
    pub const fn new(min_delay: Duration, max_delay: Duration) -> Self {
        Self { min_delay, max_delay, next_delay: min_delay }
    }

    /// Continues a series after `failure_count` earlier failures.
    pub fn skip_delays(self, failure_count: usize) -> Self {
        let seconds = self.next_delay.as_secs_f64() * GROWTH_FACTOR.powf(failure_count as f64);
        Self { next_delay: Duration::from_secs_f64(seconds.min(self.max_delay.as_secs_f64())), ..self }
    }

    pub fn reset(&mut self) {
        self.next_delay = self.min_delay;
    }

    pub fn set_max_delay(&mut self, max_delay: Duration) {
        self.max_delay = max_delay;
    }

    /// Returns the delay before the next attempt, and lengthens the one after it.
    pub fn take_delay(&mut self) -> Duration {
        let delay = self.next_delay.min(self.max_delay);
        self.next_delay = delay.mul_f64(GROWTH_FACTOR);
        apply_jitter(delay)
    }

    /// Like `take_delay`. If `error` is a busy reply, its retry delay applies even above `max_delay`.
    pub fn take_delay_after(&mut self, error: &io::Error) -> Duration {
        self.take_delay().max(apply_jitter(get_retry_delay(error).unwrap_or_default()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grow_to_the_maximum_until_a_reset() {
        let mut backoff = Backoff::new(Duration::from_millis(100), Duration::from_millis(200));
        for expected_ms in [100, 150, 200, 200] {
            assert!((expected_ms / 2..=expected_ms).contains(&backoff.take_delay().as_millis()));
        }
        backoff.reset();
        assert!(backoff.take_delay() <= Duration::from_millis(100));
        assert!((100..=200).contains(&backoff.skip_delays(usize::MAX).take_delay().as_millis()));
    }
}
