//! One identity's handle to one cluster.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_config::Profile;
use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::geometry::VectorSpec;
use shardfold_core::identity::Identity;
use shardfold_core::ids::{RoundId, UnixMillis};
use shardfold_core::model::{Model, ModelName};
use shardfold_core::protocol::control::{Request, Response};
use shardfold_transport::{ControlClient, TlsContext};
use tokio::sync::OnceCell;

use crate::control::ReloadingControl;
use crate::dialer::Dialer;
use crate::ranks::RankGroup;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a call that has already reached the cluster waits out an outage of the coordinators.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(60 * 60);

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

#[derive(Clone, Default)]
pub(crate) struct ModelCache {
    /// `None` selects the current model, which any publish can change.
    pub round: Option<RoundId>,
    /// The name and the vector of the model of `round`.
    pub header: Arc<OnceCell<(ModelName, Arc<VectorSpec>)>>,
    /// The last model that any clone of the client has downloaded.
    pub last_model: Arc<Mutex<Option<(ModelName, Model)>>>,
}

/// The last round that was counted, with its opening time because a restore can reuse a number, and its count.
pub(crate) type StepCountCache = Arc<Mutex<Option<((RoundId, UnixMillis), u64)>>>;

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

    async fn call_and_renew(&self, request: &Request, retry_for: Duration) -> Result<Response> {
        let response = self.control.call(request, retry_for).await?;
        self.control.renew_due_certificate().await;
        Ok(response)
    }

    pub(crate) fn create_dialer(&self) -> Dialer {
        Dialer::new(self.tls.clone(), self.control.clone())
    }
}
