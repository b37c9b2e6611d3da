//! Calls to the coordinators that follow the profile: its renewals by other processes, and a site's own.

use std::borrow::Cow;
use std::convert::Infallible;
use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_config::IdentityFile;
use shardfold_core::error::{ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::protocol::control::{Request, Response};
use shardfold_transport::renewal::Renewer;
use shardfold_transport::{ControlClient, RequestTagger, TlsContext};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
const SITE_CHECK_INTERVAL: Duration = Duration::from_secs(600);
/// A concurrent call can return a connection with the replaced certificate to the pool, so one retry may not suffice.
const MAX_RELOAD_COUNT: u32 = 3;

#[derive(Clone)]
pub(crate) struct ReloadingControl {
    control: ControlClient,
    profile: Option<Arc<FollowedProfile>>,
}

struct FollowedProfile {
    renewer: Renewer,
    is_site: bool,
    reloaded_at: Mutex<Instant>,
    /// When the site last checked whether its certificate is due for renewal.
    checked_at: Mutex<Option<Instant>>,
    /// Has changed if the credentials were replaced since that check, which also reports them.
    replacements: Mutex<watch::Receiver<Option<IdentityFile>>>,
    /// Held by the background task, so that a file system that hangs does not accumulate them.
    task_lock: Arc<tokio::sync::Mutex<()>>,
}

impl FollowedProfile {
    /// An unreadable file leaves the credentials in use.
    async fn reload_file(&self) {
        *self.reloaded_at.lock() = Instant::now();
        if let Err(error) = Box::pin(self.renewer.reload_file()).await {
            tracing::debug!("cannot reload the profile: {error}");
        }
    }

    /// Checks once in each `SITE_CHECK_INTERVAL`, and after a replacement. A failure fails no call.
    async fn renew_due_certificate(&self) {
        {
            let (mut checked_at, mut replacements) = (self.checked_at.lock(), self.replacements.lock());
            let is_replaced = replacements.borrow_and_update().has_changed();
            if !self.is_site || !is_replaced && checked_at.is_some_and(|time| time.elapsed() < SITE_CHECK_INTERVAL) {
                return;
            }
            *checked_at = Some(Instant::now());
        }
        if let Err(error) = Box::pin(self.renewer.check_credentials()).await {
            tracing::warn!("cannot renew the certificate: {error}");
        }
    }

    /// Reloads and renews in the background, so that neither delays a heartbeat.
    fn start_due_reload(self: &Arc<Self>) {
        if self.reloaded_at.lock().elapsed() < RELOAD_INTERVAL {
            return;
        }
        let (Ok(task_lock), profile) = (self.task_lock.clone().try_lock_owned(), self.clone()) else { return };
        tokio::spawn(async move {
            profile.reload_file().await;
            // A command awaits its first check, because it could exit before a background task has saved the file.
            if profile.checked_at.lock().is_some() {
                profile.renew_due_certificate().await;
            }
            drop(task_lock);
        });
    }

    async fn run_reloads(self: &Arc<Self>) -> Infallible {
        loop {
            self.start_due_reload();
            sleep(RELOAD_INTERVAL).await;
        }
    }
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

    /// Keeps `tls` and the coordinators' addresses equal to the profile at `path` while this client is in use.
    pub fn follow_profile(&mut self, path: &Path, tls: TlsContext) {
        let is_site = matches!(tls.get_identity(), Identity::Site { .. });
        let renewer = Renewer::new(path.into(), tls, self.control.clone());
        self.profile = Some(Arc::new(FollowedProfile {
            is_site,
            replacements: Mutex::new(renewer.replacements.subscribe()),
            renewer,
            reloaded_at: Mutex::new(Instant::now()),
            checked_at: Mutex::default(),
            task_lock: Arc::default(),
        }));
    }

    /// Precedes a connection to an aggregator. `renew` revokes an operator's certificate at once, so an operator waits.
    pub async fn prepare_dial(&self) {
        match &self.profile {
            Some(profile) if profile.is_site => profile.start_due_reload(),
            Some(profile) => profile.reload_file().await,
            None => {}
        }
    }

    /// Follows a call, when the leader is known.
    pub async fn renew_due_certificate(&self) {
        if let Some(profile) = &self.profile {
            profile.renew_due_certificate().await;
        }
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
        let tagger = RequestTagger::default();
        let build_request = || tagger.tag_request(build_request());
        self.run_call(|| self.control.call_pipelined(&build_request, next_request, retry_for)).await
    }

    /// Follows the profile during the call, and repeats one that failed with `Unauthorized` on replaced credentials.
    pub async fn run_call<T, Call: Future<Output = Result<T>>>(&self, start_call: impl Fn() -> Call) -> Result<T> {
        let Some(profile) = &self.profile else { return start_call().await };
        let mut reload_count = 0;
        loop {
            let result = tokio::select! {
                result = start_call() => result,
                never = profile.run_reloads() => match never {},
            };
            let error = match result {
                Err(error) if error.code == ErrorCode::Unauthorized && reload_count < MAX_RELOAD_COUNT => error,
                result => return result,
            };
            profile.reload_file().await;
            if profile.renewer.replacements.borrow().is_none() {
                return Err(error);
            }
            reload_count += 1;
        }
    }
}
