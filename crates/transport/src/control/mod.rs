//! Calls to the coordinators: finds the leader, reuses connections and retries.

mod dialing;
mod silence;

use std::borrow::Cow;
use std::collections::HashMap;
use std::io;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use shardfold_config::Profile;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::NodeName;
use shardfold_core::protocol::control::{LONG_POLL_MS, Request, RequestTag, Response};
use shardfold_core::protocol::view::{ClusterStatus, NodeState};
use shardfold_core::settings::{NodeRole, NodeSpec};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::tls::{Dialer, run_with_timeout};
use crate::{Backoff, ExpectedPeer, FrameReader, FrameWriter, TlsContext, get_retry_delay};

/// The largest response. The layout of a model with a million tensors fits.
pub const MAX_CONTROL_MESSAGE_BYTES: usize = 256 << 20;
/// The longest silence in a first attempt. It doubles with each timeout at one address during one call.
const INITIAL_SILENCE_TIMEOUT: Duration = Duration::from_millis(LONG_POLL_MS + 1000);
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;
/// An attempt may also take twice as long as the slowest recent response or timeout at its address, up to this.
/// Otherwise the clients of a busy leader would query the followers during every call.
const MAX_ADAPTIVE_TIMEOUT: Duration = Duration::from_secs(8);
const RESPONSE_TIME_DECAY: f64 = 0.8;
/// After a timeout at an address, the other coordinators get this long to elect a leader before it is dialed again.
const TIMEOUT_QUARANTINE: Duration = Duration::from_secs(1);
const MIN_BACKOFF: Duration = Duration::from_millis(20);
/// Sites add the time by which the coordinators lengthen their polls, which grows with the number of sites.
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// After this many busy replies, a call tries the next coordinator, because the busy one may not be the leader.
const BUSY_REPLIES_PER_ENDPOINT: u32 = 8;
const RELAY_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const CLIENT_RELAY_PROBE_INTERVAL: Duration = Duration::from_secs(5);
const MAX_IDLE_CONNECTION_COUNT: usize = 4;
const CERTIFICATE_REFUSAL: &str = "a certificate is expired, has a retired CA or belongs to another cluster";
const PROTOCOL_REFUSAL: &str =
    concat!("the cluster shares no protocol with shardfold ", env!("CARGO_PKG_VERSION"), "; upgrade the older side");

type Channel = (FrameReader, FrameWriter);

/// The timeouts of one attempt.
struct AttemptTimer {
    silence_timeout: Duration,
    /// The call has time for further attempts, and none has timed out at this address.
    may_abandon_dial: bool,
    /// The wait beyond `silence_timeout` while no other coordinator confirmed the leadership.
    unconfirmed_time: Duration,
    max_unconfirmed_time: Duration,
}

impl AttemptTimer {
    fn new(silence_timeout: Duration) -> Self {
        Self {
            silence_timeout,
            may_abandon_dial: false,
            unconfirmed_time: Duration::ZERO,
            max_unconfirmed_time: Duration::MAX,
        }
    }
}

/// Clones share the connections and the knowledge of the leader.
#[derive(Clone)]
pub struct ControlClient {
    dialer: Dialer,
    state: Arc<Mutex<State>>,
}

struct State {
    endpoints: Vec<Endpoint>,
    /// The index of the endpoint that the next attempt uses.
    current_index: usize,
    /// Connections to the current endpoint.
    idle_channels: Vec<Channel>,
    /// For how much longer than `LONG_POLL_MS` the leader holds a poll.
    added_poll_time: Duration,
    /// A leader that this client cannot reach, to which the followers relay its requests.
    relayed_leader: Option<NodeName>,
    leader_probe: Option<AbortOnDropHandle<()>>,
    /// A coordinator has answered, so the proxy setting is right, and a later refusal by the proxy is an outage.
    has_response: bool,
}

struct Endpoint {
    address: String,
    timed_out_at: Option<Instant>,
    is_unreachable: bool,
    peak_response_time: Duration,
}

impl Endpoint {
    fn new(address: String) -> Self {
        Self { address, timed_out_at: None, is_unreachable: false, peak_response_time: Duration::ZERO }
    }
}

impl State {
    fn find_or_add_endpoint(&mut self, address: &str) -> usize {
        self.endpoints.iter().position(|endpoint| endpoint.address == address).unwrap_or_else(|| {
            self.endpoints.push(Endpoint::new(address.to_owned()));
            self.endpoints.len() - 1
        })
    }

    /// Moves on from `failed_index`, to `leader_index` if possible, unless another call has already moved on.
    fn advance_endpoint(&mut self, failed_index: usize, leader_index: Option<usize>) {
        if self.current_index != failed_index {
            return;
        }
        let endpoint_count = self.endpoints.len();
        let successors = (1..=endpoint_count).map(|offset| (failed_index + offset) % endpoint_count);
        let is_usable =
            |index: &usize| self.endpoints[*index].timed_out_at.is_none_or(|time| time.elapsed() >= TIMEOUT_QUARANTINE);
        let next_index = leader_index.into_iter().chain(successors).find(is_usable);
        self.current_index = next_index.unwrap_or((failed_index + 1) % endpoint_count);
        self.idle_channels.clear();
    }
}

impl ControlClient {
    pub fn new(tls: TlsContext, coordinator_addresses: Vec<String>) -> Self {
        Self::with_dialer(tls.dialer, coordinator_addresses)
    }

    pub fn from_profile(profile: &Profile) -> Result<Self> {
        Ok(Self::new(TlsContext::new(&profile.credentials)?, profile.coordinators.clone()))
    }

    /// Creates a client without a certificate, which may only enroll.
    pub fn new_anonymous(ca_certificate: &str, coordinator_addresses: Vec<String>) -> Result<Self> {
        Ok(Self::with_dialer(Dialer::new_anonymous(ca_certificate)?, coordinator_addresses))
    }

    fn with_dialer(dialer: Dialer, addresses: Vec<String>) -> Self {
        let endpoints = addresses.into_iter().map(Endpoint::new).collect();
        let state = State {
            endpoints,
            current_index: 0,
            idle_channels: Vec::new(),
            added_poll_time: Duration::ZERO,
            relayed_leader: None,
            leader_probe: None,
            has_response: false,
        };
        Self { dialer, state: Arc::new(Mutex::new(state)) }
    }

    /// Returns the configured addresses and those learned from responses.
    pub fn get_coordinator_addresses(&self) -> Vec<String> {
        self.state.lock().endpoints.iter().map(|endpoint| endpoint.address.clone()).collect()
    }

    /// Adds those of `addresses` that are new. The known ones stay, because running calls refer to them by index.
    pub fn add_coordinator_addresses(&self, addresses: &[String]) {
        let mut state = self.state.lock();
        addresses.iter().for_each(|address| _ = state.find_or_add_endpoint(address));
    }

    /// Sends `request` to the leader. Cancel safe, though the request may have taken effect.
    ///
    /// Connection failures, redirects and the errors `Unavailable` and `Overloaded` are retried. After `retry_for`
    /// the next failure ends the call with `Unavailable`. Any other `Response::Error` is returned as `Err`. The wait after
    /// a busy reply does not count toward `retry_for`, nor that for a leader that another coordinator confirms.
    /// A status without a leader is returned only after every coordinator was asked, and merges their answers.
    pub async fn call(&self, request: &Request, retry_for: Duration) -> Result<Response> {
        Ok(self.call_pipelined(|| Cow::Borrowed(request), None, retry_for).await?.0)
    }

    /// Like `call`, for a request that is built anew just before each attempt sends it.
    ///
    /// `next_request` is sent right behind it, which saves a round trip. Its response is returned unchanged, or is
    /// `None` if the connection fails after the first response.
    pub async fn call_pipelined<'a>(
        &self,
        build_request: impl Fn() -> Cow<'a, Request>,
        next_request: Option<&Request>,
        retry_for: Duration,
    ) -> Result<(Response, Option<Response>)> {
        if self.state.lock().endpoints.is_empty() {
            return Err(Error::new(ErrorCode::InvalidArgument, "the list of coordinators is empty"));
        }
        let (mut remaining_time, mut counted_until) = (retry_for, Instant::now());
        let (mut backoff, mut delay) = (Backoff::new(MIN_BACKOFF, MAX_BACKOFF), Duration::ZERO);
        let mut failures = HashMap::<usize, Failure>::new();
        let mut leaderless_statuses = Vec::new();
        // The endpoint in the last `NotLeader`, until the next timeout.
        let mut named_leader: Option<Option<usize>> = None;
        // These callers repeat a failed call at once, so ending an attempt early would only add a handshake.
        let is_repeated = self.dialer.uses_private_addresses
            || retry_for.is_zero()
            || matches!(*build_request(), Request::PollSite { .. });
        let tagger = RequestTagger::default();
        let build_request = || tagger.tag_request(build_request());
        loop {
            let (index, address, adaptive_timeout, channel) = {
                let mut state = self.state.lock();
                let index = state.current_index;
                let Endpoint { address, peak_response_time, .. } = &state.endpoints[index];
                (index, address.clone(), MAX_ADAPTIVE_TIMEOUT.min(2 * *peak_response_time), state.idle_channels.pop())
            };
            let failure = failures.entry(index).or_default();
            let timeout = INITIAL_SILENCE_TIMEOUT * (1 << failure.timeout_count.min(MAX_TIMEOUT_DOUBLINGS));
            let max_time = if is_repeated { Duration::MAX } else { remaining_time.saturating_sub(delay) };
            let timeout = timeout.min(max_time).max(INITIAL_SILENCE_TIMEOUT);
            // Only the leader is worth a long wait. A site that spent it on a stopped coordinator would miss its heartbeats.
            let is_denied = named_leader.is_some_and(|leader| leader != Some(index));
            let timeout = if is_denied { INITIAL_SILENCE_TIMEOUT } else { timeout.max(adaptive_timeout) };
            let mut timer = AttemptTimer {
                may_abandon_dial: failure.timeout_count == 0 && remaining_time > timeout,
                max_unconfirmed_time: max_time.saturating_sub(timeout),
                ..AttemptTimer::new(timeout)
            };
            let mut leader_index = None;
            failure.refusal = None;
            let attempted_at = Instant::now();
            let relayed_leader = self.state.lock().relayed_leader.clone();
            let build_attempt = || wrap_in_relay(build_request(), &relayed_leader);
            let next_request = next_request.map(|request| wrap_in_relay(Cow::Borrowed(request), &relayed_leader));
            let next_request = next_request.as_deref();
            let channel = failure.channel.take().or(channel);
            let result = self.attempt_call(&address, channel, &build_attempt, next_request, &mut timer).await;
            let late_time = if result.is_err() && !is_repeated { timer.unconfirmed_time } else { Duration::ZERO };
            let is_busy = result.as_ref().is_err_and(|error| get_retry_delay(error).is_some());
            self.state.lock().endpoints[index].is_unreachable = result.is_err() && !is_busy;
            failure.busy_count += u32::from(is_busy);
            let (response_time, mut next_response) = (attempted_at.elapsed(), None);
            let result = match result {
                Ok((response, mut channel)) => {
                    self.state.lock().has_response = true;
                    if next_request.is_some() {
                        next_response = self.read_response(&address, &mut channel.0, &mut timer).await.ok();
                    }
                    failure.channel = Some(channel).filter(|_| next_request.is_some() == next_response.is_some());
                    Ok(response)
                }
                Err(error) => Err(error),
            };
            match result {
                Ok(Response::NotLeader(Some(leader))) if relayed_leader.is_none() && self.start_relay(&leader) => {
                    continue;
                }
                Ok(Response::NotLeader(leader)) => {
                    self.state.lock().relayed_leader = None;
                    failure.description = format!("{address} is not the leader");
                    leader_index = leader.map(|node| self.state.lock().find_or_add_endpoint(self.get_address(&node)));
                    named_leader = Some(leader_index);
                }
                Ok(Response::Error(error)) if error.code.is_transient() => {
                    failure.description = format!("{address}: {error}");
                    leader_index = (error.code == ErrorCode::Overloaded).then_some(index);
                }
                Ok(Response::Status(status)) if status.leader.is_none() => {
                    failure.description = format!("{address} knows no leader");
                    leaderless_statuses.push(*status);
                }
                Ok(response) => {
                    return Ok((
                        self.finish_call(index, failure.channel.take(), response, response_time)?,
                        next_response,
                    ));
                }
                Err(error) if is_busy && !failure.busy_count.is_multiple_of(BUSY_REPLIES_PER_ENDPOINT) => {
                    tokio::time::sleep(backoff.take_delay_after(&error)).await;
                    counted_until += attempted_at.elapsed();
                    continue;
                }
                Err(error) => {
                    if error.kind() == io::ErrorKind::TimedOut {
                        failure.timeout_count += 1;
                        named_leader = None;
                        let endpoint = &mut self.state.lock().endpoints[index];
                        endpoint.timed_out_at = Some(Instant::now());
                        endpoint.peak_response_time = timeout.min(MAX_ADAPTIVE_TIMEOUT / 2);
                    }
                    failure.refusal = classify_refusal(&error, self.state.lock().has_response);
                    failure.description = format!("{address}: {error}");
                }
            }
            tracing::debug!("a control call failed: {}", failure.description);
            let (next_index, endpoint_count) = {
                let mut state = self.state.lock();
                state.advance_endpoint(index, leader_index);
                (state.current_index, state.endpoints.len())
            };
            if let Some(refusal @ (code, summary)) = failures[&index].refusal
                && failures.values().filter(|failure| failure.refusal == Some(refusal)).count() == endpoint_count
            {
                return Err(build_call_error(code, summary, failures));
            }
            let is_untried = !failures.contains_key(&next_index);
            // Time beyond the backoff and the attempt's timeouts is a pause of this process, not an outage.
            let elapsed = std::mem::replace(&mut counted_until, Instant::now()).elapsed();
            remaining_time = remaining_time.saturating_sub(elapsed.min(delay + timeout + late_time));
            let is_out_of_time = remaining_time.is_zero() && !(is_untried && leader_index == Some(next_index));
            // A redirect to a coordinator that has answered means that it is elected and does not serve.
            if (is_out_of_time || failures.len() == endpoint_count || leader_index.is_some() && !is_untried)
                && let Some(status) = leaderless_statuses.drain(..).reduce(merge_statuses)
            {
                return Ok((Response::Status(Box::new(status)), None));
            }
            if is_out_of_time {
                return Err(build_call_error(
                    ErrorCode::Unavailable,
                    "no coordinator answered as the leader",
                    failures,
                ));
            }
            if !is_untried {
                backoff.set_max_delay(MAX_BACKOFF + self.state.lock().added_poll_time);
                delay = backoff.take_delay().min(remaining_time);
                tokio::time::sleep(delay).await;
            }
        }
    }

    /// Sends `request` once to the coordinator at `address`, and returns its response unchanged.
    pub async fn call_address(&self, address: &str, request: &Request) -> io::Result<Response> {
        let timer = &mut AttemptTimer::new(INITIAL_SILENCE_TIMEOUT);
        Ok(self.attempt_call(address, None, &|| Cow::Borrowed(request), None, timer).await?.0)
    }

    /// Like `call_address`, and sends nothing unless the peer proves that it is `node`.
    pub async fn call_coordinator(&self, node: &NodeSpec, request: &Request) -> io::Result<Response> {
        let address = self.get_address(node);
        let connection = self.dialer.connect(address, ExpectedPeer::Coordinator(node.name.clone())).await?;
        let timer = &mut AttemptTimer::new(MAX_ADAPTIVE_TIMEOUT);
        Ok(self.exchange_messages(address, connection.split(), request, None, timer).await?.0)
    }

    /// Returns whether the last call to `leader` failed. A follower then relays the requests until it can connect.
    fn start_relay(&self, leader: &NodeSpec) -> bool {
        let mut state = self.state.lock();
        let index = state.find_or_add_endpoint(self.get_address(leader));
        let is_needed = state.endpoints[index].is_unreachable;
        if is_needed && state.relayed_leader.replace(leader.name.clone()).as_ref() != Some(&leader.name) {
            let probe = probe_leader(Arc::downgrade(&self.state), self.dialer.clone(), leader.clone(), index);
            state.leader_probe = Some(AbortOnDropHandle::new(tokio::spawn(probe)));
        }
        is_needed
    }

    async fn attempt_call<'a>(
        &self,
        address: &str,
        idle_channel: Option<Channel>,
        build_request: &impl Fn() -> Cow<'a, Request>,
        next_request: Option<&Request>,
        timer: &mut AttemptTimer,
    ) -> io::Result<(Response, Channel)> {
        if let Some(channel) = idle_channel {
            match self.exchange_messages(address, channel, &build_request(), next_request, timer).await {
                // The coordinator may have closed the idle connection, which says nothing about its health.
                Err(error) if error.kind() != io::ErrorKind::TimedOut => {}
                result => return result,
            }
        }
        let connection = Box::pin(self.connect_coordinator(address, timer)).await?;
        self.exchange_messages(address, connection.split(), &build_request(), next_request, timer).await
    }

    /// Leaves the response to `next_request` unread.
    async fn exchange_messages(
        &self,
        address: &str,
        mut channel: Channel,
        request: &Request,
        next_request: Option<&Request>,
        timer: &mut AttemptTimer,
    ) -> io::Result<(Response, Channel)> {
        std::iter::once(request).chain(next_request).try_for_each(|request| channel.1.queue_message(request))?;
        run_with_timeout(timer.silence_timeout, "the request", channel.1.flush()).await?;
        let response = self.read_response(address, &mut channel.0, timer).await?;
        Ok((response, channel))
    }

    /// The silence timeout applies to each fragment of the response, so that a large one can cross a slow link.
    ///
    /// Boxed, so that the large decoder of `Response` is compiled once, not into each calling crate.
    #[inline(never)]
    fn read_response<'a>(
        &'a self,
        address: &'a str,
        reader: &'a mut FrameReader,
        timer: &'a mut AttemptTimer,
    ) -> BoxFuture<'a, io::Result<Response>> {
        let timeout = timer.silence_timeout + self.state.lock().added_poll_time;
        Box::pin(async move {
            loop {
                match self.read_fragment(address, reader, timeout, timer).await? {
                    None => {}
                    Some(Response::PollTime(poll_ms)) => {
                        self.state.lock().added_poll_time = Duration::from_millis(poll_ms.saturating_sub(LONG_POLL_MS));
                    }
                    Some(response) => return Ok(response),
                }
            }
        })
    }

    fn finish_call(
        &self,
        index: usize,
        channel: Option<Channel>,
        response: Response,
        elapsed: Duration,
    ) -> Result<Response> {
        let mut state = self.state.lock();
        let elapsed = elapsed.saturating_sub(state.added_poll_time);
        let peak_time = &mut state.endpoints[index].peak_response_time;
        *peak_time = elapsed.max(peak_time.mul_f64(RESPONSE_TIME_DECAY));
        if state.current_index == index && state.idle_channels.len() < MAX_IDLE_CONNECTION_COUNT {
            state.idle_channels.extend(channel);
        }
        if let Response::Directory { nodes, .. } = &response {
            for node in nodes.iter().filter(|node| node.role == NodeRole::Coordinator) {
                state.find_or_add_endpoint(self.get_address(node));
            }
        }
        // A connection keeps the certificate of its handshake, which may have been replaced since.
        if matches!(&response, Response::Error(error) if error.code == ErrorCode::Unauthorized) {
            state.idle_channels.clear();
        }
        match response {
            Response::Error(error) => Err(error),
            response => Ok(response),
        }
    }

    fn get_address<'a>(&self, node: &'a NodeSpec) -> &'a str {
        node.get_address(self.dialer.uses_private_addresses)
    }
}

fn wrap_in_relay<'a>(request: Cow<'a, Request>, leader: &Option<NodeName>) -> Cow<'a, Request> {
    match leader.clone() {
        Some(leader) => Cow::Owned(Request::Relay { leader, request: Box::new(request.into_owned()) }),
        None => request,
    }
}

/// The ID of one call, and the time at which it first sent its request.
#[derive(Default)]
pub struct RequestTagger(OnceLock<(u64, Instant)>);

impl RequestTagger {
    /// Tags an operator's change, unless it has a tag.
    pub fn tag_request<'a>(&self, request: Cow<'a, Request>) -> Cow<'a, Request> {
        if !request.is_operator_change() {
            return request;
        }
        let &(id, sent_at) = self.0.get_or_init(|| (rand::random(), Instant::now()));
        let tag = RequestTag { id, age_ms: sent_at.elapsed().as_millis() as u64 };
        Cow::Owned(Request::Tagged { tag, request: Box::new(request.into_owned()) })
    }
}

/// Ends the relay once `leader`, the endpoint `index`, accepts a connection. The next call uses that connection.
async fn probe_leader(state: Weak<Mutex<State>>, dialer: Dialer, leader: NodeSpec, index: usize) {
    // Thousands of sites must not add a handshake each second to a leader that is only overloaded.
    let interval = if dialer.uses_private_addresses { RELAY_PROBE_INTERVAL } else { CLIENT_RELAY_PROBE_INTERVAL };
    while state.upgrade().is_some_and(|state| state.lock().relayed_leader.is_some()) {
        let address = leader.get_address(dialer.uses_private_addresses);
        if let Ok(connection) = dialer.connect(address, ExpectedPeer::AnyCoordinator).await
            && let Some(state) = state.upgrade()
        {
            let mut state = state.lock();
            state.endpoints[index].is_unreachable = false;
            if state.relayed_leader.take().is_some() {
                (state.current_index, state.idle_channels) = (index, vec![connection.split()]);
            }
        }
        tokio::time::sleep(interval).await;
    }
}

/// What one call has seen at one endpoint.
#[derive(Default)]
struct Failure {
    description: String,
    /// The connection that answered last. With it, the retries during an election cost no handshakes.
    channel: Option<Channel>,
    timeout_count: u32,
    busy_count: u32,
    refusal: Option<(ErrorCode, &'static str)>,
}

fn build_call_error(code: ErrorCode, summary: &str, failures: HashMap<usize, Failure>) -> Error {
    let mut descriptions: Vec<_> = failures.into_values().map(|failure| failure.description).collect();
    descriptions.sort();
    Error::new(code, format!("{summary} ({})", descriptions.join("; ")))
}

/// Merges the statuses of two coordinators without a leader. Each knows only its own state and warnings.
fn merge_statuses(mut merged: ClusterStatus, mut other: ClusterStatus) -> ClusterStatus {
    // A coordinator with an empty disk knows no nodes.
    if other.nodes.len() > merged.nodes.len() {
        std::mem::swap(&mut merged, &mut other);
    }
    for node in other.nodes.into_iter().filter(|node| !matches!(node.state, NodeState::Down | NodeState::Unknown)) {
        if let Some(merged_node) = merged.nodes.iter_mut().find(|merged_node| merged_node.name == node.name) {
            *merged_node = node;
        }
    }
    other.warnings.retain(|warning| !merged.warnings.contains(warning));
    merged.warnings.extend(other.warnings);
    merged
}

/// Returns the code and summary of a handshake failure that no retry can fix.
fn classify_refusal(error: &io::Error, has_response: bool) -> Option<(ErrorCode, &'static str)> {
    use rustls::AlertDescription::{
        BadCertificate, CertificateExpired, DecryptError, NoApplicationProtocol, UnknownCA,
    };
    if error.get_ref()?.is::<crate::proxy::ProxySettingError>() {
        return (!has_response).then_some((ErrorCode::InvalidArgument, "the proxy setting is wrong"));
    }
    match error.get_ref()?.downcast_ref()? {
        rustls::Error::InvalidCertificate(_)
        | rustls::Error::AlertReceived(BadCertificate | CertificateExpired | DecryptError | UnknownCA) => {
            Some((ErrorCode::Unauthorized, CERTIFICATE_REFUSAL))
        }
        rustls::Error::AlertReceived(NoApplicationProtocol) => Some((ErrorCode::UpgradeRequired, PROTOCOL_REFUSAL)),
        _ => None,
    }
}

/// Returns whether a call failed with `error` in the TLS handshakes, so that it is no coordinator's answer to the request.
pub fn is_handshake_refusal(error: &Error) -> bool {
    [CERTIFICATE_REFUSAL, PROTOCOL_REFUSAL].iter().any(|summary| error.message.starts_with(summary))
}
