//! Moves the leadership away from a coordinator whose public address is blocked.
//!
//! Coordinators dial only private addresses, so they cannot probe for this. A follower sees it instead: clients keep
//! coming back after its redirects. It then asks for the leadership, and the leader hands it over if no site has
//! reached it in that time. One site therefore cannot depose a leader that serves others.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardfold_core::identity::Identity;
use shardfold_transport::read_round_trip;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::peer::{PeerClient, PeerRequest};
use super::{RaftNode, get_metrics};
use crate::types::RaftId;

/// A follower asks after two redirects that are at least this far apart, and at most `MAX_REDIRECT_GAP` more.
const MIN_REDIRECT_GAP: Duration = Duration::from_secs(2);
/// Longer than a client waits for a silent address in its first attempts.
const MAX_REDIRECT_GAP: Duration = Duration::from_secs(15);
/// The time that a redirected or relayed client gets to reach the leader, beside `ARRIVAL_ROUND_TRIP_COUNT`.
const MIN_ARRIVAL_TIMEOUT: Duration = Duration::from_secs(1);
/// One more than the redirect and the handshakes take. The client's earlier timeouts may be shorter than its round trip.
const ARRIVAL_ROUND_TRIP_COUNT: u32 = 4;
/// A client can inflate its round trip.
const MAX_ARRIVAL_TIMEOUT: Duration = Duration::from_secs(60);

/// A request that outlasts its poll time counts as a contact once in each such interval.
const HELD_CONTACT_INTERVAL: Duration = Duration::from_millis(500);

/// The identities that dial public addresses.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ClientKind {
    Site,
    Operator,
}

impl ClientKind {
    pub fn from_identity(identity: &Identity) -> Option<Self> {
        match identity {
            Identity::Site { .. } => Some(Self::Site),
            Identity::Operator { .. } => (*identity != Identity::AUTHORITY).then_some(Self::Operator),
            Identity::Coordinator(_) | Identity::Aggregator(_) => None,
        }
    }
}

/// A client that this follower has redirected, or whose request it has relayed.
#[derive(Clone, Copy)]
struct ForwardedClient {
    kind: ClientKind,
    arrival_timeout: Duration,
}

impl ForwardedClient {
    fn new(kind: ClientKind, socket: &TcpStream) -> Self {
        let path_time = read_round_trip(socket).unwrap_or_default() * ARRIVAL_ROUND_TRIP_COUNT;
        Self { kind, arrival_timeout: MAX_ARRIVAL_TIMEOUT.min(MIN_ARRIVAL_TIMEOUT + path_time) }
    }
}

/// When this coordinator last had a connection or a request from each kind of client, or became the leader if that is later.
struct Contacts {
    site_at: Instant,
    operator_at: Instant,
}

impl Contacts {
    fn new(now: Instant) -> Self {
        Self { site_at: now, operator_at: now }
    }

    /// An operator's request does not show that sites get through, because it may come from inside the firewall.
    fn get_last_contact(&self, kind: ClientKind) -> Instant {
        match kind {
            ClientKind::Site => self.site_at,
            ClientKind::Operator => self.site_at.max(self.operator_at),
        }
    }
}

/// What this coordinator has seen of the clients.
pub struct ClientTraffic {
    contacts: Mutex<Contacts>,
    /// Changes with each redirect to a known leader.
    redirects: watch::Sender<ForwardedClient>,
    /// Changes with each relayed request that may cause a handover. The duration is the age of the first such request.
    relays: watch::Sender<(ForwardedClient, Duration)>,
    /// The site and time of the first relayed request. The next one after `MAX_REDIRECT_GAP` replaces it.
    first_site_relay: Mutex<Option<(Identity, Instant)>>,
}

impl Default for ClientTraffic {
    fn default() -> Self {
        let client = ForwardedClient { kind: ClientKind::Site, arrival_timeout: MIN_ARRIVAL_TIMEOUT };
        Self {
            contacts: Mutex::new(Contacts::new(Instant::now())),
            redirects: watch::Sender::new(client),
            relays: watch::Sender::new((client, Duration::ZERO)),
            first_site_relay: Mutex::new(None),
        }
    }
}

impl ClientTraffic {
    pub fn record_election(&self) {
        *self.contacts.lock() = Contacts::new(Instant::now());
    }

    pub fn record_contact(&self, kind: ClientKind) {
        match kind {
            ClientKind::Site => self.contacts.lock().site_at = Instant::now(),
            ClientKind::Operator => self.contacts.lock().operator_at = Instant::now(),
        }
    }

    /// Runs beside a request until it is dropped. A client whose reply is held asks the followers who leads, and their
    /// redirects must not count as evidence that it cannot reach this coordinator.
    pub async fn record_held_contacts(&self, kind: ClientKind, poll_time: Duration) -> Infallible {
        sleep(poll_time).await;
        loop {
            sleep(HELD_CONTACT_INTERVAL).await;
            self.record_contact(kind);
        }
    }

    /// A site asks for a relay after a single lost SYN, so its first relays cause no handover.
    pub fn record_relay(&self, kind: ClientKind, identity: &Identity, socket: &TcpStream) {
        let first_relay_age = match kind {
            ClientKind::Site => self.record_site_relay(identity),
            ClientKind::Operator => Some(Duration::ZERO),
        };
        if let Some(age) = first_relay_age {
            self.relays.send_replace((ForwardedClient::new(kind, socket), age));
        }
    }

    /// Returns the age of the first recent relay, if that was another site's or is at least `MIN_REDIRECT_GAP` old.
    fn record_site_relay(&self, site: &Identity) -> Option<Duration> {
        let mut first_relay = self.first_site_relay.lock();
        match first_relay.as_ref().map(|(first_site, relayed_at)| (first_site != site, relayed_at.elapsed())) {
            Some((is_other_site, age)) if age < MAX_REDIRECT_GAP => {
                (is_other_site || age >= MIN_REDIRECT_GAP).then_some(age)
            }
            _ => {
                *first_relay = Some((site.clone(), Instant::now()));
                None
            }
        }
    }

    pub fn record_redirect(&self, kind: ClientKind, socket: &TcpStream) {
        self.redirects.send_replace(ForwardedClient::new(kind, socket));
    }
}

impl RaftNode {
    /// Runs until the future is dropped.
    pub async fn request_handovers(&self) {
        tokio::join!(self.follow_redirects(), self.follow_relays());
    }

    async fn follow_redirects(&self) {
        let mut redirects = self.client_traffic.redirects.subscribe();
        while redirects.changed().await.is_ok() {
            let started_at = Instant::now();
            sleep(MIN_REDIRECT_GAP).await;
            redirects.mark_unchanged();
            if timeout(MAX_REDIRECT_GAP, redirects.changed()).await.is_err() {
                continue;
            }
            let ForwardedClient { kind, arrival_timeout } = *redirects.borrow();
            sleep(arrival_timeout).await;
            self.request_handover(kind, started_at.elapsed()).await;
        }
    }

    /// A client asks for a relay only after a timeout at the leader, and may then finish without another redirect.
    /// It also dials the leader again at once, and that connection counts as a contact. A contact since the first
    /// relay shows that the relays followed separate packet losses.
    async fn follow_relays(&self) {
        let mut relays = self.client_traffic.relays.subscribe();
        while relays.changed().await.is_ok() {
            let (ForwardedClient { kind, arrival_timeout }, first_relay_age) = *relays.borrow();
            sleep(arrival_timeout).await;
            self.request_handover(kind, MIN_REDIRECT_GAP.max(first_relay_age) + arrival_timeout).await;
        }
    }

    async fn request_handover(&self, kind: ClientKind, redirected_for: Duration) {
        let Some(leader) = self.find_remote_leader().filter(|_| self.has_reached_floor()) else { return };
        let request = PeerRequest::Handover { raft_id: self.storage.log.get_raft_id(), kind, redirected_for };
        if let Err(error) = PeerClient::new(self.peers.clone(), leader.address).call_peer(&request).await {
            tracing::debug!("handover request failed: {error:#}");
        }
    }

    pub(super) async fn handle_handover(
        &self,
        name: &str,
        raft_id: RaftId,
        kind: ClientKind,
        redirected_for: Duration,
    ) -> anyhow::Result<()> {
        let Some(raft) = self.get_raft().filter(|raft| raft.is_leader()) else { return Ok(()) };
        let is_blocked = self.client_traffic.contacts.lock().get_last_contact(kind).elapsed() > redirected_for;
        if is_blocked && raft.voter_ids().any(|voter| voter == raft_id) && self.is_current(&get_metrics(raft), raft_id)
        {
            tracing::warn!(
                "clients reach {name} but not the public address of {}, which hands over the leadership. Check its \
                 firewall.",
                self.name
            );
            raft.trigger().transfer_leader(raft_id).await?;
        }
        Ok(())
    }
}
