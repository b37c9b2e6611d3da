//! When compression pays: the link is slower than the codec, and both ends have CPU time to spare.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::time::error::Elapsed;

use crate::{FrameWriter, read_tcp_info};

/// About the rate at which one thread reads, encodes and encrypts.
const CODEC_BYTES_PER_SECOND: u64 = 500_000_000;
/// A faster connection does not wait for the codec, whose threads it shares with the transfer's other connections.
const FAST_CONNECTION_BYTES_PER_SECOND: f64 = 100e6;
const LINK_SAMPLE_BYTES: u64 = 2 << 20;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Above this utilization of the runtime's threads, tasks queue for them.
const MAX_UTILIZATION: f64 = 0.85;
const FRACTION_STEP: f64 = 0.1;
/// A slower read of a reference must not make a site look stalled.
const READ_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_WAIT_FRACTION: f64 = 0.03;
/// A connection can use its waits of this long at once, as it must before the kernel's readahead has started.
const WAIT_BURST_DURATION: Duration = Duration::from_secs(1);

/// Measures a connection's rate outside its time in the codec. Unlike the kernel's delivery rate, that includes the
/// path beyond a proxy and the rate limits of both ends.
#[derive(Default)]
pub struct LinkMeter {
    started_at: Option<Instant>,
    codec_time: Duration,
    byte_count: u64,
    was_fast: bool,
}

impl LinkMeter {
    pub fn is_slower_than_codec(&self) -> bool {
        !self.was_fast
    }

    /// The same for a connection that waits for credit, and whose own rate therefore understates its link. The kernel's
    /// delivery rate excludes those waits, but describes the whole path only if no proxy or gateway ends TCP early.
    pub fn is_path_slower_than_codec(&self, writer: &FrameWriter) -> bool {
        let has_slow_first_hop =
            || read_tcp_info(writer.get_socket()).is_ok_and(|info| info.tcpi_delivery_rate < CODEC_BYTES_PER_SECOND);
        (writer.relayed_round_trip.is_some() && self.is_slower_than_codec()) || has_slow_first_hop()
    }

    pub fn record_codec_time(&mut self, duration: Duration) {
        self.codec_time += self.started_at.map_or(Duration::ZERO, |_| duration);
    }

    pub fn record_sent_bytes(&mut self, byte_count: u64) {
        let started_at = *self.started_at.get_or_insert_with(Instant::now);
        self.byte_count += byte_count;
        if self.byte_count >= LINK_SAMPLE_BYTES {
            let seconds = started_at.elapsed().saturating_sub(self.codec_time).as_secs_f64();
            let was_fast = self.byte_count as f64 > FAST_CONNECTION_BYTES_PER_SECOND * seconds;
            *self = Self { started_at: Some(Instant::now()), was_fast, ..Self::default() };
        }
    }
}

/// Holds the compressed fraction of the blocks at what the current Tokio runtime has time for.
#[derive(Default)]
pub struct CpuGovernor(Mutex<Option<Sample>>);

struct Sample {
    taken_at: Instant,
    /// The mean over the threads. It includes the time for which a runnable thread waited for a core.
    busy_time: Duration,
    compressed_fraction: f64,
}

impl CpuGovernor {
    /// Returns whether the next block may be compressed.
    pub fn permits_compression(&self) -> bool {
        self.permits_compression_on(|| {
            let metrics = tokio::runtime::Handle::current().metrics();
            let threads = 0..metrics.num_workers();
            threads.clone().map(|index| metrics.worker_total_busy_duration(index)).sum::<Duration>()
                / threads.len() as u32
        })
    }

    /// The same for threads other than the runtime's workers. `measure_busy_time` returns their mean since their start.
    pub fn permits_compression_on(&self, measure_busy_time: impl Fn() -> Duration) -> bool {
        let (mut sample, now) = (self.0.lock(), Instant::now());
        let sample = sample.get_or_insert_with(|| Sample {
            taken_at: now,
            busy_time: measure_busy_time(),
            compressed_fraction: 1.0,
        });
        if now - sample.taken_at >= SAMPLE_INTERVAL {
            sample.advance_to(now, measure_busy_time());
        }
        rand::random_bool(sample.compressed_fraction)
    }
}

impl Sample {
    /// Additive increase, multiplicative decrease.
    fn advance_to(&mut self, now: Instant, busy_time: Duration) {
        let elapsed = now - self.taken_at;
        let compressed_fraction = if busy_time.saturating_sub(self.busy_time) > elapsed.mul_f64(MAX_UTILIZATION) {
            self.compressed_fraction / 2.0
        } else {
            (self.compressed_fraction + FRACTION_STEP * elapsed.div_duration_f64(SAMPLE_INTERVAL)).min(1.0)
        };
        *self = Self { taken_at: now, busy_time, compressed_fraction };
    }
}

/// Limits one connection's waits for the disk reads of a reference, so that a slow disk costs bytes instead of time.
#[derive(Default)]
pub struct DiskWaitBudget {
    /// When the waits so far will be `MAX_WAIT_FRACTION` of the elapsed time.
    amortized_at: Mutex<Option<Instant>>,
}

impl DiskWaitBudget {
    pub fn permits_wait(&self) -> bool {
        self.amortized_at.lock().is_none_or(|time| time <= Instant::now() + WAIT_BURST_DURATION)
    }

    pub async fn wait_for_read<T>(&self, reading: impl Future<Output = T>) -> Result<T, Elapsed> {
        let started_at = Instant::now();
        let output = tokio::time::timeout(READ_TIMEOUT, reading).await;
        self.record_wait(started_at, started_at.elapsed());
        output
    }

    fn record_wait(&self, started_at: Instant, duration: Duration) {
        let mut amortized_at = self.amortized_at.lock();
        *amortized_at =
            Some(amortized_at.map_or(started_at, |time| time.max(started_at)) + duration.div_f64(MAX_WAIT_FRACTION));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_waits_until_a_long_one_is_amortized() {
        for (age_seconds, wait_ms, is_permitted) in [(0, 10, true), (0, 3000, false), (10, 300, true)] {
            let budget = DiskWaitBudget::default();
            budget.record_wait(Instant::now() - Duration::from_secs(age_seconds), Duration::from_millis(wait_ms));
            assert_eq!(budget.permits_wait(), is_permitted, "wait_ms={wait_ms}");
        }
    }

    #[test]
    fn back_off_while_threads_are_busy_and_recover_afterwards() {
        let mut sample = Sample { taken_at: Instant::now(), busy_time: Duration::ZERO, compressed_fraction: 1.0 };
        for (utilization, expected) in [(0.95, 0.0..=0.001), (0.5, 0.99..=1.0)] {
            for _ in 0..10 {
                sample.advance_to(
                    sample.taken_at + SAMPLE_INTERVAL,
                    sample.busy_time + SAMPLE_INTERVAL.mul_f64(utilization),
                );
            }
            assert!(expected.contains(&sample.compressed_fraction), "{}", sample.compressed_fraction);
        }
    }
}
