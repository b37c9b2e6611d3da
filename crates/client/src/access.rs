//! Certificates, operators and CAs.

use std::borrow::Cow;
use std::path::Path;

use shardfold_config::{Credentials, IdentityFile, Profile};
use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::feature_version::FeatureVersion;
use shardfold_core::identity::Identity;
use shardfold_core::protocol::access::{AccessChange, AccessView, TrustedCas};
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::role::OperatorRole;
use shardfold_core::settings::{NodeRole, NodeSpec};
use shardfold_pki::ca_chain::CaChain;
use shardfold_pki::{CertificateAuthority, describe_credentials};
use shardfold_transport::renewal::renew_credentials;
use shardfold_transport::{ControlClient, RequestTagger, TlsContext};

use crate::client::{Client, expect_response};

impl Client {
    /// Like `new`. The client adopts a renewal of the file by another process, and a site's also renews it when due.
    pub fn load_profile(path: &Path) -> Result<Self> {
        let mut client = Self::new(&Profile::load(path)?)?;
        client.control.follow_profile(path, client.tls.clone());
        Ok(client)
    }

    pub fn get_credentials(&self) -> Credentials {
        self.tls.get_credentials()
    }

    /// Identifies this identity in this cluster. No renewal or rotation of the CA changes it.
    pub fn compute_owner_id(&self) -> Result<Digest> {
        let first_ca = CaChain::parse(&self.get_credentials().ca_certificate)?.encode_first_ca();
        Ok(Digest::hash_parts(&[first_ca.as_bytes(), self.get_identity().to_string().as_bytes()]))
    }

    /// Replaces the credentials in `file`, which has this client's identity. It writes nothing.
    pub async fn renew_credentials(&self, file: &mut IdentityFile) -> Result<()> {
        renew_credentials(file, &self.control, self.timeout).await
    }

    /// Returns a new key and certificate for a site or a node.
    pub async fn issue_credentials(&self, identity: Identity) -> Result<Credentials> {
        let build_request = |request_pem| Request::IssueCertificate { identity: identity.clone(), request_pem };
        self.control.run_call(|| self.control.request_credentials(build_request, self.timeout)).await
    }

    pub async fn add_operator(&self, name: String, role: OperatorRole) -> Result<Credentials> {
        // An earlier release would skip the role, and add an administrator.
        if !role.is_admin() {
            self.call(Request::CheckFeatureVersion(FeatureVersion::V7)).await?;
        }
        let tagger = RequestTagger::default();
        let build_request = |request_pem| {
            tagger.tag_request(Cow::Owned(Request::AddOperator { name: name.clone(), request_pem, role })).into_owned()
        };
        self.control.run_call(|| self.control.request_credentials(build_request, self.timeout)).await
    }

    pub async fn report_certificate(&self) -> Result<TrustedCas> {
        let send_report = || async {
            self.control.report_certificate(describe_credentials(&self.get_credentials())?, self.timeout).await
        };
        self.control.run_call(send_report).await
    }

    pub async fn change_access(&self, change: AccessChange) -> Result<()> {
        expect_response!(self.call(Request::ChangeAccess(change)).await?, Response::Done => ())
    }

    pub async fn get_access(&self) -> Result<AccessView> {
        expect_response!(self.call(Request::GetAccess).await?, Response::Access(view) => view)
    }

    /// Returns whether a coordinator among `nodes` has the last CA of `authority`, or a successor of it. A failed
    /// `ca rotate` leaves a CA that has a valid signature and index, but that another rotation does not continue.
    pub async fn is_authority_installed(&self, authority: &CertificateAuthority, nodes: &[NodeSpec]) -> Result<bool> {
        let retired_ca_count = CaChain::parse(authority.get_certificate_pem())?.count_cas() - 1;
        if retired_ca_count == 0 {
            return Ok(true);
        }
        // The handshake is the check, because this context trusts only that CA.
        let credentials = Credentials { retired_ca_count, ..authority.issue_credentials(&Identity::AUTHORITY)? };
        let control = ControlClient::new(TlsContext::new(&credentials)?, Vec::new());
        let calls = (nodes.iter().filter(|node| node.role == NodeRole::Coordinator))
            .map(|node| Box::pin(control.call_coordinator(node, &Request::GetDirectory)));
        Ok(futures::future::select_ok(calls).await.is_ok())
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
