//! One identity's handle to one cluster.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use shardfold_config::Profile;
use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::view::Endpoint;
use shardfold_transport::{
    ControlClient, ExpectedPeer, FrameReader, FrameWriter, RateLimiter, TlsContext, TrafficClass,
};

use crate::control::ReloadingControl;
use crate::model::ModelCache;
use crate::ranks::RankGroup;
use crate::step_count::StepCountCache;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a call that has already reached the cluster waits out an outage of the coordinators.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(60 * 60);
/// The largest message from an aggregator.
pub(crate) const MAX_DATA_MESSAGE_BYTES: usize = 64 << 10;

/// Clones share the connections to the coordinators and the cached model.
#[derive(Clone)]
pub struct Client {
    pub(crate) tls: TlsContext,
    pub(crate) control: ReloadingControl,
    pub(crate) timeout: Duration,
    /// Distinguishes this identity in this cluster from all others on the machine.
    pub(crate) profile_id: Digest,
    /// Set during a collective call.
    pub(crate) ranks: Option<Arc<RankGroup>>,
    pub(crate) model: ModelCache,
    pub(crate) step_count: StepCountCache,
}

/// Extracts the expected variant from a `Response`.
macro_rules! expect_response {
    ($response:expr, $pattern:pat => $value:expr) => {
        match $response {
            $pattern => Ok($value),
            _ => Err($crate::client::build_response_error(stringify!($pattern))),
        }
    };
}
pub(crate) use expect_response;

pub(crate) fn build_response_error(expected: &str) -> Error {
    Error::new(ErrorCode::Unavailable, format!("the coordinator's response is not {expected}"))
}

/// Returns a power of two from 1 KiB to `max_bytes` that is at most 20 ms of traffic, so that a limited rate is even.
pub(crate) fn choose_chunk_bytes(limiter: &RateLimiter, max_bytes: u64) -> u64 {
    limiter.get_rate().map_or(max_bytes, |rate| 1 << (rate / 50).clamp(1 << 10, max_bytes).ilog2())
}

impl Client {
    /// Opens no connection yet.
    pub fn new(profile: &Profile) -> Result<Self> {
        let tls = TlsContext::new(&profile.credentials)?;
        let control = ReloadingControl::new(ControlClient::new(tls.clone(), profile.coordinators.clone()));
        let profile_id = Digest::hash_parts(&[
            profile.credentials.ca_certificate.as_bytes(),
            tls.get_identity().to_string().as_bytes(),
        ]);
        Ok(Self {
            tls,
            control,
            profile_id,
            timeout: DEFAULT_TIMEOUT,
            ranks: None,
            model: ModelCache::default(),
            step_count: StepCountCache::default(),
        })
    }

    /// Sets how long a call waits for a leader, or a fetch for a holder, before it fails with `Unavailable`.
    /// A submit or wait that has reached the cluster outlasts an outage of at least an hour.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    pub fn get_identity(&self) -> &Identity {
        self.tls.get_identity()
    }

    pub async fn call(&self, request: Request) -> Result<Response> {
        self.call_and_renew(&request, self.timeout).await
    }

    pub(crate) fn get_outage_timeout(&self) -> Duration {
        self.timeout.max(OUTAGE_TIMEOUT)
    }

    /// Repeats a long poll until `is_final` holds for its response.
    pub(crate) async fn poll_until(&self, request: Request, is_final: fn(&Response) -> bool) -> Result<Response> {
        let mut response = self.call_and_renew(&request, self.timeout).await?;
        while !is_final(&response) {
            response = self.call_and_renew(&request, self.get_outage_timeout()).await?;
        }
        Ok(response)
    }

    pub(crate) async fn connect_aggregator(&self, endpoint: &Endpoint) -> io::Result<(FrameReader, FrameWriter)> {
        self.control.prepare_dial().await;
        connect_endpoint(&self.tls, endpoint).await
    }

    /// Connects for a download, which a busy aggregator admits after uploads.
    pub(crate) async fn connect_holder(&self, endpoint: &Endpoint) -> io::Result<(FrameReader, FrameWriter)> {
        self.control.prepare_dial().await;
        connect_endpoint(&self.tls.clone().with_traffic_class(TrafficClass::Reader), endpoint).await
    }
}

async fn connect_endpoint(tls: &TlsContext, endpoint: &Endpoint) -> io::Result<(FrameReader, FrameWriter)> {
    // Boxed, so that the handshake's state does not stay in the task for the life of the connection.
    Ok(Box::pin(tls.connect(&endpoint.address, ExpectedPeer::Aggregator(endpoint.node.clone()))).await?.split())
}
