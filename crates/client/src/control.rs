//! Calls to the coordinators that outlast a renewal of an operator's profile by another process.

use std::borrow::Cow;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::time::Duration;

use shardfold_config::Profile;
use shardfold_core::error::{ErrorCode, Result};
use shardfold_core::protocol::control::{Request, Response};
use shardfold_transport::ca_chain::is_same_cluster;
use shardfold_transport::pki::describe_credentials;
use shardfold_transport::{ControlClient, TlsContext};

use crate::parallel::run_blocking;

/// `renew` and `ca rotate` save an operator's new certificate, and then revoke the one that running processes use.
#[derive(Clone)]
pub(crate) struct ReloadingControl {
    control: ControlClient,
    profile: Option<(PathBuf, TlsContext)>,
}

impl Deref for ReloadingControl {
    type Target = ControlClient;

    fn deref(&self) -> &ControlClient {
        &self.control
    }
}

impl ReloadingControl {
    pub fn new(control: ControlClient) -> Self {
        Self { control, profile: None }
    }

    /// Makes a call that fails with `Unauthorized` load the credentials at `path` into `tls`, and try once more.
    pub fn follow_profile(&mut self, path: &Path, tls: TlsContext) {
        self.profile = std::path::absolute(path).ok().map(|path| (path, tls));
    }

    pub async fn call(&self, request: &Request, retry_for: Duration) -> Result<Response> {
        Ok(self.call_pipelined(|| Cow::Borrowed(request), None, retry_for).await?.0)
    }

    pub async fn call_pipelined<'a>(
        &self,
        build_request: impl Fn() -> Cow<'a, Request>,
        next_request: Option<&Request>,
        retry_for: Duration,
    ) -> Result<(Response, Option<Response>)> {
        let mut is_reloaded = false;
        loop {
            match self.control.call_pipelined(&build_request, next_request, retry_for).await {
                Err(error) if error.code == ErrorCode::Unauthorized && !is_reloaded && self.reload_profile().await => {
                    is_reloaded = true;
                }
                result => return result,
            }
        }
    }

    /// Returns whether the profile is readable, and is still that of the same operator in the same cluster.
    async fn reload_profile(&self) -> bool {
        let Some((path, tls)) = self.profile.clone() else { return false };
        let reloading = run_blocking(move || {
            let stored = Profile::load(&path)?.credentials;
            let is_same_owner = describe_credentials(&stored)?.identity.to_string() == tls.get_identity().to_string()
                && is_same_cluster(&stored.ca_certificate, &tls.get_credentials().ca_certificate);
            Ok(is_same_owner && tls.replace_credentials(&stored).is_ok())
        });
        reloading.await == Ok(true)
    }
}
