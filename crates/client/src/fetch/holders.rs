//! Where a round's slices are, and how each holder has behaved. No I/O.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::time::Duration;

use shardfold_core::download::object::ResultSecrets;
use shardfold_core::ids::SliceIndex;
use shardfold_core::protocol::download::Locations;
use shardfold_core::protocol::view::Endpoint;
use shardfold_core::sum_name::SumName;
use shardfold_transport::apply_jitter;
use tokio::time::Instant;

use super::slices::HolderIndex;

/// How long a holder may send nothing. It grows with each failure, in case the holder is only busy.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(30);
const BACKOFF_STEP: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// A holder that is out of connections has seconds of work, and each attempt costs it a handshake.
const OVERLOAD_BACKOFF_STEP: Duration = Duration::from_millis(500);
const MAX_OVERLOAD_BACKOFF: Duration = Duration::from_secs(3);
/// A holder that reports to the leader, and whose connections time out or close, is probably busy. A firewall can cause
/// the same errors, so the download still ends after this many times its timeout.
const BUSY_TIMEOUT_FACTOR: u32 = 30;
/// A holder is asked for a slice no more once it has sent this many wrong raw copies. A disk can misread an intact file.
const MAX_CORRUPT_COPY_COUNT: u32 = 4;
pub(super) const WRONG_COPY_CAUSE: &str = "its copy does not match the manifest's digest";

pub(super) struct Holder {
    pub endpoint: Endpoint,
    pub secrets: Option<ResultSecrets>,
    pub stream_count: usize,
    pub current_slice: Option<SliceIndex>,
    pub retry_at: Instant,
    /// How often streams to it were cancelled as overdue.
    pub overdue_count: u32,
    failure_count: u32,
    overload_count: u32,
    failure: Option<Failure>,
    /// Overload can explain the last failure.
    may_be_busy: bool,
    /// Since when the leader has had no report from it.
    down_since: Option<Instant>,
}

/// An unbroken series of failed attempts.
struct Failure {
    first_at: Instant,
    last_at: Instant,
    cause: String,
}

impl Failure {
    fn extend_series(previous: Option<Self>, cause: String) -> Self {
        let last_at = Instant::now();
        Self { first_at: previous.map_or(last_at, |failure| failure.first_at), last_at, cause }
    }
}

impl Holder {
    pub fn get_stall_timeout(&self) -> Duration {
        (STALL_TIMEOUT * (1 + self.failure_count / 2)).min(MAX_STALL_TIMEOUT)
    }

    pub fn is_failing(&self) -> bool {
        self.failure.is_some()
    }

    pub fn record_answer(&mut self) {
        (self.failure_count, self.failure) = (0, None);
    }

    pub fn record_failure(&mut self, cause: String, kind: ErrorKind) {
        self.may_be_busy = matches!(
            kind,
            ErrorKind::TimedOut | ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe
        );
        self.failure = Some(Failure::extend_series(self.failure.take(), cause));
        self.failure_count += 1;
        self.delay_retry((BACKOFF_STEP * self.failure_count).min(MAX_BACKOFF));
    }

    /// Waiting behind other readers is no failure, however long it takes.
    pub fn record_overload(&mut self, retry_delay: Duration) {
        self.record_answer();
        self.overload_count += 1;
        self.delay_retry((OVERLOAD_BACKOFF_STEP * self.overload_count).min(MAX_OVERLOAD_BACKOFF).max(retry_delay));
    }

    /// The delay lets a new stream to another holder take the cancelled requests first.
    pub fn record_overdue_stream(&mut self, round_trip: Duration) {
        self.overdue_count += 1;
        self.delay_retry(OVERLOAD_BACKOFF_STEP + 2 * round_trip);
    }

    fn delay_retry(&mut self, backoff: Duration) {
        self.retry_at = Instant::now() + apply_jitter(backoff);
    }
}

#[derive(Default)]
pub(super) struct Holders {
    /// Every holder that the leader has listed during this download.
    pub entries: Vec<Holder>,
    /// The result that the holders' secrets call previous.
    pub previous: Option<SumName>,
    /// Identifies the last `Locations`.
    pub locations_hash: u64,
    /// The current holders of each slice.
    listed: Vec<Vec<HolderIndex>>,
    /// The holders that refused a slice or sent it wrong.
    refusals: HashMap<(SliceIndex, HolderIndex), Failure>,
    /// How often a holder's raw copy of a slice did not match its digest.
    corrupt_copies: HashMap<(SliceIndex, HolderIndex), u32>,
}

impl Holders {
    pub fn update_locations(&mut self, locations: &Locations) {
        let indexes: Vec<_> = locations.endpoints.iter().map(|endpoint| self.register_endpoint(endpoint)).collect();
        for (&index, secrets) in indexes.iter().zip(&locations.secrets) {
            let holder = &mut self.entries[index];
            holder.secrets = *secrets;
            holder.down_since = secrets.is_none().then(|| holder.down_since.unwrap_or_else(Instant::now));
        }
        self.previous = locations.previous;
        let convert =
            |holders: &[u32]| holders.iter().filter_map(|&index| indexes.get(index as usize)).copied().collect();
        self.listed = locations.holders.iter().map(|holders| convert(holders)).collect();
        self.locations_hash = locations.compute_hash();
    }

    pub fn register_endpoint(&mut self, endpoint: &Endpoint) -> HolderIndex {
        self.entries.iter().position(|holder| holder.endpoint == *endpoint).unwrap_or_else(|| {
            self.entries.push(Holder {
                endpoint: endpoint.clone(),
                secrets: None,
                stream_count: 0,
                current_slice: None,
                retry_at: Instant::now(),
                overdue_count: 0,
                failure_count: 0,
                overload_count: 0,
                failure: None,
                may_be_busy: false,
                down_since: None,
            });
            self.entries.len() - 1
        })
    }

    pub fn is_listed(&self, slice: SliceIndex) -> bool {
        !self.listed[slice.0 as usize].is_empty()
    }

    pub fn record_refusal(&mut self, slice: SliceIndex, holder: HolderIndex, cause: String) {
        let failure = Failure::extend_series(self.refusals.remove(&(slice, holder)), cause);
        self.refusals.insert((slice, holder), failure);
    }

    pub fn clear_refusal(&mut self, slice: SliceIndex, holder: HolderIndex) {
        self.refusals.remove(&(slice, holder));
    }

    pub fn record_corrupt_copy(&mut self, slice: SliceIndex, holder: HolderIndex) {
        *self.corrupt_copies.entry((slice, holder)).or_default() += 1;
    }

    fn is_exhausted(&self, slice: SliceIndex, holder: HolderIndex) -> bool {
        self.corrupt_copies.get(&(slice, holder)).is_some_and(|&count| count >= MAX_CORRUPT_COPY_COUNT)
    }

    fn is_healthy(&self, slice: SliceIndex, holder: HolderIndex) -> bool {
        let key = (slice, holder);
        !self.corrupt_copies.contains_key(&key)
            && !self.entries[holder].is_failing()
            && !self.refusals.contains_key(&key)
    }

    pub fn has_healthy_holder(&self, slice: SliceIndex) -> bool {
        self.listed[slice.0 as usize].iter().any(|&holder| self.is_healthy(slice, holder))
    }

    /// Leaves out the holders that have just refused `slice`, and those with a corrupt copy while another may send it.
    pub fn list_usable(&self, slice: SliceIndex) -> Vec<HolderIndex> {
        let listed = &self.listed[slice.0 as usize];
        let is_corrupt = |holder| self.corrupt_copies.contains_key(&(slice, holder));
        let is_usable = |&holder: &HolderIndex| {
            self.refusals.get(&(slice, holder)).is_none_or(|failure| failure.last_at.elapsed() >= MAX_BACKOFF)
                && !(is_corrupt(holder) && self.has_healthy_holder(slice))
                && !self.is_exhausted(slice, holder)
        };
        listed.iter().copied().filter(is_usable).collect()
    }

    /// Returns the cause once every holder of `slice` is exhausted or has failed for `timeout`, and none of them is busy.
    pub fn explain_outage(&self, slice: SliceIndex, timeout: Duration) -> Option<String> {
        let describe_failure = |&index: &HolderIndex| {
            let Holder { endpoint, failure, may_be_busy, down_since, .. } = &self.entries[index];
            if self.is_exhausted(slice, index) {
                return Some(format!("{} at {}: {WRONG_COPY_CAUSE}", endpoint.node, endpoint.address));
            }
            let is_busy = *may_be_busy && down_since.is_none_or(|time| time.elapsed() < timeout);
            let connection_timeout = timeout.saturating_mul(if is_busy { BUSY_TIMEOUT_FACTOR } else { 1 });
            let failure = [(failure.as_ref(), connection_timeout), (self.refusals.get(&(slice, index)), timeout)]
                .into_iter()
                .find_map(|(failure, timeout)| {
                    failure.filter(|failure| failure.last_at - failure.first_at >= timeout)
                })?;
            Some(format!("{} at {}: {}", endpoint.node, endpoint.address, failure.cause))
        };
        let causes: Vec<_> = self.listed[slice.0 as usize].iter().map(describe_failure).collect::<Option<_>>()?;
        (!causes.is_empty()).then(|| causes.join("; "))
    }
}
