//! The connections to the aggregators that hold an ordered sum.

use std::collections::HashMap;
use std::io;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shardfold_core::error::Result;
use shardfold_core::ids::NodeName;
use shardfold_core::protocol::assignment::CopyOrder;
use shardfold_core::protocol::data::{CopyRequest, DataRequest};
use shardfold_transport::{ExpectedPeer, FrameReader, FrameWriter, TlsContext, get_retry_delay};
use tokio::time::timeout;

use super::window::{ContentReceiver, STALL_TIMEOUT};
use crate::reply::MAX_MESSAGE_BYTES;

/// A source that works answers a dial within this time.
const DIAL_TIME: Duration = Duration::from_secs(1);

/// The connection of a finished copy. A handshake costs more than a small sum does.
struct IdleConnection {
    source: NodeName,
    idle_since: Instant,
    halves: (FrameReader, FrameWriter),
}

/// Each request goes to the first source of its order.
pub(super) struct Peers {
    tls: TlsContext,
    window_bytes: u64,
    /// Since when each source has answered no dial.
    unanswered_dials: Mutex<HashMap<NodeName, Instant>>,
    /// When a copy from each source last failed.
    failure_times: Mutex<HashMap<NodeName, Instant>>,
    /// Each copy takes or closes one of these before it dials, so they need no memory of their own.
    idle_connections: Mutex<Vec<IdleConnection>>,
}

impl Peers {
    pub fn new(tls: TlsContext, window_bytes: u64) -> Self {
        Self {
            tls,
            window_bytes,
            unanswered_dials: Mutex::default(),
            failure_times: Mutex::default(),
            idle_connections: Mutex::default(),
        }
    }

    /// Forgets the unanswered dials of the aggregators that are no source of `orders`.
    pub fn retain_sources(&self, orders: &[CopyOrder]) {
        let sources = || orders.iter().flat_map(|order| &order.sources);
        self.unanswered_dials.lock().retain(|name, _| sources().any(|(source, _)| source == name));
    }

    pub fn record_failure(&self, order: &CopyOrder) {
        self.failure_times.lock().insert(order.sources[0].0.clone(), Instant::now());
    }

    /// Puts the source that failed most recently last, so that one timeout serves as evidence for all orders.
    pub fn sort_sources(&self, order: &mut CopyOrder) {
        let failure_times = self.failure_times.lock();
        order.sources.sort_by_key(|(name, _)| failure_times.get(name).copied());
    }

    pub fn list_unreachable_peers(&self) -> Vec<(NodeName, u64)> {
        let dials = self.unanswered_dials.lock();
        let overdue = dials.iter().filter_map(|(name, since)| Some((name, since.elapsed().checked_sub(DIAL_TIME)?)));
        overdue.map(|(name, age)| (name.clone(), age.as_millis() as u64)).collect()
    }

    pub async fn request_content(&self, order: &CopyOrder, offset: u64) -> io::Result<ContentReceiver> {
        let request = CopyRequest { key: order.sum.key, offset, window_bytes: self.window_bytes };
        let (byte_count, reader, writer) = self.call_source(order, &DataRequest::Copy(request)).await?;
        let expected_count = order.sum.byte_count - offset;
        if byte_count != expected_count {
            return Err(io::Error::other(format!("the source has {byte_count} bytes, expected {expected_count}")));
        }
        Ok(ContentReceiver::new(reader, writer))
    }

    pub async fn request_scrub(&self, order: &CopyOrder) -> io::Result<()> {
        self.call_source(order, &DataRequest::Scrub { key: order.sum.key }).await.map(drop)
    }

    /// Keeps the connection of a complete transfer for the next one.
    pub async fn release_connection(&self, order: &CopyOrder, receiver: ContentReceiver) {
        if let Ok(halves) = receiver.recover_connection().await {
            let source = order.sources[0].0.clone();
            self.idle_connections.lock().push(IdleConnection { source, idle_since: Instant::now(), halves });
        }
    }

    pub fn close_idle_connections(&self) {
        self.idle_connections.lock().clear();
    }

    fn take_idle_connection(&self, source: &NodeName) -> Option<(FrameReader, FrameWriter)> {
        let is_usable = |idle: &IdleConnection| idle.source == *source && idle.idle_since.elapsed() < DIAL_TIME;
        let mut connections = self.idle_connections.lock();
        connections.sort_by_cached_key(is_usable);
        connections.pop().filter(is_usable).map(|idle| idle.halves)
    }

    /// Returns the reply and the connection.
    async fn call_source(
        &self,
        order: &CopyOrder,
        request: &DataRequest,
    ) -> io::Result<(u64, FrameReader, FrameWriter)> {
        let (source, address) = &order.sources[0];
        let (mut reader, mut writer) = match (self.take_idle_connection(source), request) {
            (Some(halves), DataRequest::Copy(_)) => halves,
            _ => {
                self.unanswered_dials.lock().entry(source.clone()).or_insert_with(Instant::now);
                let connection = self.tls.connect(address, ExpectedPeer::Aggregator(source.into())).await;
                if connection.as_ref().err().is_none_or(|error| get_retry_delay(error).is_some()) {
                    self.unanswered_dials.lock().remove(source);
                }
                connection?.split()
            }
        };
        writer.send_message(request).await?;
        let reply: Result<u64> = timeout(STALL_TIMEOUT, reader.read_message(MAX_MESSAGE_BYTES)).await??;
        Ok((reply.map_err(io::Error::other)?, reader, writer))
    }
}
