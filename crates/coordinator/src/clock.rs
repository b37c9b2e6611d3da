//! The cluster clock, which never steps: the leader's monotonic clock, which the followers copy.
//!
//! A file carries it across a restart of the process. After a reboot it can only be estimated from the wall clock,
//! so a new leader prefers the reading of any coordinator that has not rebooted, then that of any aggregator that has
//! kept running, and otherwise takes the median.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use shardfold_config::sync_directory;
use shardfold_core::ids::UnixMillis;
use shardfold_core::protocol::metadata::ClusterTime;

use crate::record::{decode_record, encode_record};

const CLOCK_FILE: &str = "clock";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
const STORE_INTERVAL: Duration = Duration::from_millis(250);
/// A power loss makes an outage seem up to this much longer.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

pub fn get_wall_time() -> UnixMillis {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as UnixMillis
}

/// Unlike `Instant`, this clock is the same for every process, and runs while the machine is suspended.
pub fn get_boot_time() -> u64 {
    let time = clock_gettime(ClockId::Boottime);
    (time.tv_sec * 1000 + time.tv_nsec / 1_000_000).cast_unsigned()
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ClockReading {
    pub now_ms: u64,
    /// Until when a leader is known to have served sites.
    pub served_until_ms: u64,
    /// How often a leader has started from an estimate. Readings with different counts may differ.
    #[serde(rename = "epoch")]
    estimate_count: u64,
    /// Only monotonic clocks have carried the time since the last estimate.
    pub is_measured: bool,
}

impl ClockReading {
    /// A reading of a higher rank is the more reliable.
    pub fn get_rank(&self) -> (u64, bool) {
        (self.estimate_count, self.is_measured)
    }

    pub fn from_measured_time(ClusterTime { now_ms, estimate_count }: ClusterTime) -> Self {
        Self { now_ms, served_until_ms: 0, estimate_count, is_measured: true }
    }

    pub fn get_measured_time(&self) -> Option<ClusterTime> {
        self.is_measured.then_some(ClusterTime { now_ms: self.now_ms, estimate_count: self.estimate_count })
    }
}

/// A reading that was taken between two times of this machine's boot clock.
pub struct ClockSample {
    pub reading: ClockReading,
    pub requested_at: u64,
    pub received_at: u64,
}

/// A reading, and what this machine's clocks showed at that moment.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Anchor {
    reading: ClockReading,
    boot_id: String,
    boot_ms: u64,
    wall_ms: UnixMillis,
}

impl Anchor {
    fn advance_time(&mut self) -> &mut ClockReading {
        let (boot_ms, wall_ms, reading) = (get_boot_time(), get_wall_time(), &mut self.reading);
        let (now, then) = if reading.is_measured { (boot_ms, self.boot_ms) } else { (wall_ms, self.wall_ms) };
        reading.now_ms = (reading.now_ms + now).saturating_sub(then);
        (self.boot_ms, self.wall_ms) = (boot_ms, wall_ms);
        reading
    }
}

pub struct ClusterClock {
    anchor: Mutex<Anchor>,
    path: PathBuf,
}

impl ClusterClock {
    /// A missing or damaged file leaves the wall clock as the estimate.
    pub fn load(data_directory: &Path) -> io::Result<Self> {
        let (path, boot_id) = (data_directory.join(CLOCK_FILE), std::fs::read_to_string(BOOT_ID_PATH)?);
        let stored = std::fs::read(&path).ok().and_then(|bytes| decode_record(&bytes).ok());
        let mut anchor: Anchor = stored.unwrap_or_default();
        anchor.reading.is_measured &= anchor.boot_id == boot_id;
        Ok(Self { anchor: Mutex::new(Anchor { boot_id, ..anchor }), path })
    }

    pub fn get_reading(&self) -> ClockReading {
        *self.anchor.lock().advance_time()
    }

    pub fn record_service(&self, until_ms: u64) {
        let reading = &mut self.anchor.lock().reading;
        reading.served_until_ms = reading.served_until_ms.max(until_ms);
    }

    /// Moves this clock by the least amount that makes it agree with `sample`.
    pub fn adopt_sample(&self, sample: &ClockSample) {
        let mut anchor = self.anchor.lock();
        let own = *anchor.advance_time();
        let [earliest_ms, latest_ms] =
            [sample.received_at, sample.requested_at].map(|time| sample.reading.now_ms + anchor.boot_ms - time);
        let now_ms = own.now_ms.clamp(earliest_ms, latest_ms);
        let served_until_ms = own.served_until_ms.max(sample.reading.served_until_ms).min(now_ms);
        anchor.reading = ClockReading { now_ms, served_until_ms, ..sample.reading };
    }

    /// Sets a new leader's clock from its own reading and its peers'. The last log entry is from `applied_at_ms`.
    pub fn start_leading(&self, mut samples: Vec<ClockSample>, applied_at_ms: u64) -> ClockSample {
        let requested_at = get_boot_time();
        samples.push(ClockSample { reading: self.get_reading(), requested_at, received_at: get_boot_time() });
        let served_times = samples.iter().map(|sample| sample.reading.served_until_ms);
        let served_until_ms = served_times.filter(|&time_ms| time_ms > 0).max().unwrap_or(applied_at_ms);
        let best_rank = samples.iter().map(|sample| sample.reading.get_rank()).max();
        samples.retain(|sample| Some(sample.reading.get_rank()) == best_rank);
        samples.sort_by_key(|sample| sample.reading.now_ms);
        // Of two estimates the later one is taken, which may refuse a punctual site but admits no late one.
        self.adopt_sample(&samples[samples.len() / 2]);

        let mut anchor = self.anchor.lock();
        let reading = anchor.advance_time();
        let estimate_count = reading.estimate_count + u64::from(!reading.is_measured);
        *reading = ClockReading {
            now_ms: reading.now_ms.max(served_until_ms).max(applied_at_ms),
            served_until_ms,
            estimate_count,
            is_measured: true,
        };
        ClockSample { reading: *reading, requested_at: anchor.boot_ms, received_at: anchor.boot_ms }
    }

    /// Rewrites the file without a sync. An older one is as good, except that it makes an outage seem longer.
    pub async fn store_periodically(&self) {
        loop {
            let (path, bytes) = (self.path.clone(), self.encode_anchor());
            let write = move || {
                let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
                file.write_all(&bytes)?;
                file.set_len(bytes.len() as u64)
            };
            if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
                tracing::debug!("cannot write {}: {error}", self.path.display());
            }
            tokio::time::sleep(STORE_INTERVAL).await;
        }
    }

    /// Syncs the file while `is_round_live`, because only a live round's timers depend on the length of an outage.
    /// A slow sync does not delay `store_periodically`.
    pub async fn sync_periodically(&self, is_round_live: impl Fn() -> bool) {
        let mut is_name_synced = false;
        loop {
            tokio::time::sleep(SYNC_INTERVAL).await;
            if !is_round_live() {
                continue;
            }
            let path = self.path.clone();
            let sync = move || {
                File::open(&path)?.sync_data()?;
                path.parent().filter(|_| !is_name_synced).map_or(Ok(()), sync_directory)
            };
            match tokio::task::spawn_blocking(sync).await {
                Ok(Err(error)) => tracing::debug!("cannot sync {}: {error}", self.path.display()),
                _ => is_name_synced = true,
            }
        }
    }

    fn encode_anchor(&self) -> Vec<u8> {
        let mut anchor = self.anchor.lock();
        anchor.advance_time();
        encode_record(&*anchor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    /// Returns a clock that showed hour 10 before a reboot, since which the wall clock has advanced by 5 hours.
    fn load_after_reboot() -> ClusterClock {
        let directory = tempfile::tempdir().unwrap();
        let reading =
            ClockReading { now_ms: 10 * HOUR_MS, served_until_ms: 10 * HOUR_MS, estimate_count: 1, is_measured: true };
        let anchor = Anchor { reading, boot_id: "earlier".into(), boot_ms: 0, wall_ms: get_wall_time() - 5 * HOUR_MS };
        std::fs::write(directory.path().join(CLOCK_FILE), encode_record(&anchor)).unwrap();
        ClusterClock::load(directory.path()).unwrap()
    }

    #[test]
    fn prefer_a_measured_reading_and_otherwise_take_the_median() {
        let cases = [
            (&[][..], 15),
            (&[(11, 1, true), (20, 1, false)], 11),
            (&[(11, 1, false), (12, 1, false)], 12),
            (&[(99, 0, false), (99, 0, false)], 15),
        ];
        for (peers, expected_hour) in cases {
            let build_sample = |&(hour, estimate_count, is_measured): &(u64, u64, bool)| {
                let reading = ClockReading { now_ms: hour * HOUR_MS, served_until_ms: 0, estimate_count, is_measured };
                ClockSample { reading, requested_at: get_boot_time(), received_at: get_boot_time() }
            };
            let reading = load_after_reboot().start_leading(peers.iter().map(build_sample).collect(), 0).reading;
            assert_eq!((reading.now_ms / HOUR_MS, reading.served_until_ms), (expected_hour, 10 * HOUR_MS));
        }
    }

    #[test]
    fn start_no_earlier_than_the_last_entry() {
        assert_eq!(load_after_reboot().start_leading(Vec::new(), 30 * HOUR_MS).reading.now_ms, 30 * HOUR_MS);
    }
}
