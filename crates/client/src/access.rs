//! Certificates, operators and CAs.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shardfold_config::{Credentials, IdentityFile, Profile};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::protocol::access::{AccessChange, AccessView};
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::settings::NodeSpec;
use shardfold_transport::pki::{CertificateAuthority, describe_credentials};
use shardfold_transport::renewal::{Renewer, renew_credentials};

use crate::client::{Client, expect_response};

const SITE_CHECK_INTERVAL: Duration = Duration::from_secs(600);

pub(crate) struct SiteRenewal {
    renewer: Renewer,
    due_at: Mutex<Instant>,
}

impl SiteRenewal {
    /// Returns true to one caller in each interval.
    fn claim_check(&self) -> bool {
        let (mut due_at, now) = (self.due_at.lock(), Instant::now());
        (*due_at <= now).then(|| *due_at = now + SITE_CHECK_INTERVAL).is_some()
    }
}

impl Client {
    /// Like `new`. A site's client also renews the certificate in the file when that is due, and an
    /// operator's adopts a renewal by another process.
    pub fn load_profile(path: &Path) -> Result<Self> {
        let mut client = Self::new(&Profile::load(path)?)?;
        if matches!(client.get_identity(), Identity::Site { .. }) {
            let renewer = Renewer::new(path.into(), client.tls.clone(), (*client.control).clone());
            client.renewal = Some(Arc::new(SiteRenewal { renewer, due_at: Mutex::new(Instant::now()) }));
        } else if client.get_identity().is_operator() {
            client.control.follow_profile(path, client.tls.clone());
        }
        Ok(client)
    }

    pub(crate) async fn call_and_renew(&self, request: &Request, retry_for: Duration) -> Result<Response> {
        let response = self.control.call(request, retry_for).await?;
        self.renew_due_certificate().await;
        Ok(response)
    }

    /// Follows a call, when the leader is known. Its failure does not fail the call.
    pub(crate) async fn renew_due_certificate(&self) {
        if let Some(renewal) = self.renewal.as_ref().filter(|renewal| renewal.claim_check())
            && let Err(error) = Box::pin(renewal.renewer.check_credentials()).await
        {
            tracing::warn!("cannot renew the certificate: {error}");
        }
    }

    pub fn get_credentials(&self) -> Credentials {
        self.tls.get_credentials()
    }

    /// Replaces the credentials in `file`, which has this client's identity. It writes nothing.
    pub async fn renew_credentials(&self, file: &mut IdentityFile) -> Result<()> {
        renew_credentials(file, &self.control, self.timeout).await
    }

    /// Returns a new key and certificate for a site or a node.
    pub async fn issue_credentials(&self, identity: Identity) -> Result<Credentials> {
        let build_request = |request_pem| Request::IssueCertificate { identity, request_pem };
        self.control.request_credentials(build_request, self.timeout).await
    }

    pub async fn add_operator(&self, name: String) -> Result<Credentials> {
        self.control.request_credentials(|request_pem| Request::AddOperator { name, request_pem }, self.timeout).await
    }

    pub async fn report_certificate(&self) -> Result<()> {
        self.control.report_certificate(describe_credentials(&self.get_credentials())?, self.timeout).await.map(drop)
    }

    pub async fn change_access(&self, change: AccessChange) -> Result<()> {
        expect_response!(self.call(Request::ChangeAccess(change)).await?, Response::Done => ())
    }

    pub async fn get_access(&self) -> Result<AccessView> {
        expect_response!(self.call(Request::GetAccess).await?, Response::Access(view) => view)
    }

    pub async fn install_authority(&self, coordinator: &NodeSpec, authority: &CertificateAuthority) -> Result<()> {
        let request = Request::InstallAuthority {
            ca_certificate: authority.get_certificate_pem().into(),
            ca_private_key: authority.get_private_key_pem(),
        };
        let error = match self.control.call_coordinator(coordinator, &request).await {
            Ok(Response::Error(error)) => error,
            Ok(response) => return expect_response!(response, Response::Done => ()),
            Err(error) => Error::new(ErrorCode::Unavailable, error.to_string()),
        };
        let name = &coordinator.name;
        Err(Error::new(error.code, format!("{name} has not stored the new CA ({error}); fix that and run this again")))
    }
}
