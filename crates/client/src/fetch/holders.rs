//! Where a round's slices are, and which holder to ask next.

use std::collections::HashMap;
use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_core::chain::SumKey;
use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::SliceIndex;
use shardfold_core::protocol::control::{READER_PIN_MS, ReaderId, RoundSelector};
use shardfold_core::protocol::data::DataRequest;
use shardfold_core::protocol::view::{Download, Endpoint};
use shardfold_transport::{FrameReader, FrameWriter};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::client::{Client, MAX_DATA_MESSAGE_BYTES};

const PIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(READER_PIN_MS / 6);
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(250);
/// A holder that failed is the last choice for this long.
const FAILURE_PENALTY: Duration = Duration::from_secs(30);
/// A read leaves its holder only for one that is expected to be this many times faster.
const MIN_SPEEDUP: f64 = 4.0;

/// A connection to a holder.
pub(super) struct Channel {
    pub endpoint: Endpoint,
    pub reader: FrameReader,
    writer: FrameWriter,
}

pub(super) struct Holders {
    pub client: Client,
    state: Mutex<State>,
    refresh_request: Notify,
}

struct State {
    download: Download,
    usage: HashMap<Endpoint, Usage>,
}

#[derive(Default)]
struct Usage {
    active_count: u32,
    failed_at: Option<Instant>,
    /// Bytes per second on one stream, as last measured. A failure or a refusal sets it to 0.
    rate: Option<f64>,
}

impl Holders {
    pub fn new(client: Client, download: Download) -> Self {
        let state = State { download, usage: HashMap::new() };
        Self { client, state: Mutex::new(state), refresh_request: Notify::new() }
    }

    pub fn get_key_and_digest(&self, slice: SliceIndex) -> (SumKey, Digest) {
        let download = &self.state.lock().download;
        (SumKey { name: download.name, slice }, download.slices[slice.0 as usize].digest)
    }

    /// Renews the reader's pin and follows moved slices. Returns only when the round can no longer be read.
    pub async fn refresh_locations(&self, reader: ReaderId) -> Error {
        let name = self.state.lock().download.name;
        loop {
            sleep(MIN_REFRESH_INTERVAL).await;
            timeout(PIN_RENEWAL_INTERVAL, self.refresh_request.notified()).await.unwrap_or_default();
            match self.client.get_download(RoundSelector::Exactly(name.round), reader).await {
                Ok(download) if download.name == name => self.state.lock().download = download,
                Ok(_) => return Error::new(ErrorCode::Expired, format!("round {} now has another result", name.round)),
                // The holders serve reads without the coordinators.
                Err(error) if error.code.is_retryable() => tracing::debug!("cannot refresh the locations: {error}"),
                Err(error) => return error,
            }
        }
    }

    /// Removes the last of `slices` that the `connected` holder has, or else the last one. Staying with a holder
    /// saves a TLS handshake for each slice, and another wait for one of the holder's reader connections.
    pub fn take_next_slice(&self, slices: &mut Vec<SliceIndex>, connected: Option<&Endpoint>) -> Option<SliceIndex> {
        let download = &self.state.lock().download;
        let holder_index = download.endpoints.iter().position(|endpoint| Some(endpoint) == connected);
        let position = holder_index.and_then(|index| {
            slices.iter().rposition(|slice| download.slices[slice.0 as usize].holders.contains(&(index as u32)))
        });
        position.map(|position| slices.swap_remove(position)).or_else(|| slices.pop())
    }

    /// Chooses the holder of `slice` that failed least recently, then the `connected` one, and then the one with the
    /// fewest reads from this process. The caller must call `release_holder`.
    pub fn acquire_holder(&self, slice: SliceIndex, connected: Option<&Endpoint>) -> Option<Endpoint> {
        let State { download, usage, .. } = &mut *self.state.lock();
        let holders = download.slices[slice.0 as usize].holders.iter();
        let chosen = holders.filter_map(|&index| download.endpoints.get(index as usize)).min_by_key(|&endpoint| {
            let Usage { active_count, failed_at, .. } = *usage.entry(endpoint.clone()).or_default();
            let failed_at = failed_at.filter(|time| time.elapsed() < FAILURE_PENALTY);
            (failed_at, Some(endpoint) != connected, active_count, rand::random::<u32>())
        });
        let Some(endpoint) = chosen else {
            self.refresh_request.notify_one();
            return None;
        };
        usage.entry(endpoint.clone()).or_default().active_count += 1;
        Some(endpoint.clone())
    }

    pub fn release_holder(&self, endpoint: &Endpoint) {
        self.state.lock().usage.entry(endpoint.clone()).or_default().active_count -= 1;
    }

    pub fn record_failure(&self, endpoint: &Endpoint) {
        self.record_rate(endpoint, 0.0);
        self.demote_holder(endpoint);
        self.refresh_request.notify_one();
    }

    /// Makes `endpoint` the last choice for `FAILURE_PENALTY`.
    pub fn demote_holder(&self, endpoint: &Endpoint) {
        self.state.lock().usage.entry(endpoint.clone()).or_default().failed_at = Some(Instant::now());
    }

    pub fn record_rate(&self, endpoint: &Endpoint, rate: f64) {
        self.state.lock().usage.entry(endpoint.clone()).or_default().rate = Some(rate);
    }

    /// Returns whether another holder of `slice` is expected to be much faster than the `rate` of `current`.
    ///
    /// A holder without a measurement is expected to be like the median of the others, so a slow link at the site
    /// causes no switch once any second holder is measured.
    pub fn has_faster_holder(&self, slice: SliceIndex, current: &Endpoint, rate: f64) -> bool {
        let State { download, usage, .. } = &*self.state.lock();
        let others = usage.iter().filter(|(endpoint, _)| *endpoint != current);
        let mut rates: Vec<f64> = others.filter_map(|(_, usage)| usage.rate).filter(|&rate| rate > 0.0).collect();
        rates.sort_by(f64::total_cmp);
        let median_rate = rates.get(rates.len() / 2).copied().unwrap_or(f64::INFINITY);
        let estimate_rate = |endpoint| usage.get(endpoint).and_then(|usage| usage.rate).unwrap_or(median_rate);
        let holders = download.slices[slice.0 as usize].holders.iter();
        holders
            .filter_map(|&index| download.endpoints.get(index as usize))
            .any(|endpoint| endpoint != current && estimate_rate(endpoint) > MIN_SPEEDUP * rate)
    }

    /// Sends `request`, on `idle_channel` if that leads to `endpoint`. The reply is the count of payload bytes that
    /// follow on the returned connection.
    pub async fn send_request(
        &self,
        endpoint: &Endpoint,
        idle_channel: Option<Channel>,
        request: &DataRequest,
    ) -> io::Result<(Channel, Result<u64>)> {
        let exchange_messages = async |mut channel: Channel| {
            channel.writer.send_message(request).await?;
            let reply = channel.reader.read_message(MAX_DATA_MESSAGE_BYTES).await?;
            Ok((channel, reply))
        };
        // The holder may have closed an idle connection, which says nothing about its health.
        if let Some(channel) = idle_channel.filter(|channel| channel.endpoint == *endpoint)
            && let Ok(exchanged) = exchange_messages(channel).await
        {
            return Ok(exchanged);
        }
        let (reader, writer) = self.client.connect_aggregator(endpoint).await?;
        exchange_messages(Channel { endpoint: endpoint.clone(), reader, writer }).await
    }
}
