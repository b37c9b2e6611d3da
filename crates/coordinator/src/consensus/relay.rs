//! Passes requests to a leader that their sender cannot reach.
//!
//! Moving the leadership instead would help only where every sender reaches the same follower.

use std::time::Duration;

use parking_lot::Mutex;
use shardfold_core::protocol::control::Response;
use tokio::sync::Semaphore;

use super::RaftNode;
use super::peer::{PeerClient, PeerRequest, PeerResponse};

const LEADER_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A quarter of the connections that the leader admits from one coordinator.
const MAX_POOLED_CONNECTION_COUNT: usize = 256;

/// The connections to the leader that the requests of sites and operators share.
pub(super) struct RelayPool {
    permits: Semaphore,
    idle_clients: Mutex<Vec<PeerClient>>,
}

impl Default for RelayPool {
    fn default() -> Self {
        Self { permits: Semaphore::new(MAX_POOLED_CONNECTION_COUNT), idle_clients: Mutex::default() }
    }
}

impl RaftNode {
    /// Like `relay_request`, on a shared connection.
    pub async fn relay_pooled_request(
        &self,
        leader: &str,
        build_request: impl FnOnce() -> PeerRequest,
    ) -> Option<Response> {
        let RelayPool { permits, idle_clients } = &self.relay_pool;
        let _permit = permits.acquire().await;
        let mut client = idle_clients.lock().pop().map(Box::new);
        let response = self.relay_request(&mut client, leader, build_request()).await;
        match response {
            Some(_) => idle_clients.lock().extend(client.map(|client| *client)),
            // The other connections have been idle for longer, so the leader has closed them too.
            None => idle_clients.lock().clear(),
        }
        response
    }

    /// Returns `None` unless this coordinator follows `leader` and gets its response. `client` keeps the connection.
    pub async fn relay_request(
        &self,
        client: &mut Option<Box<PeerClient>>,
        leader: &str,
        request: PeerRequest,
    ) -> Option<Response> {
        let find_leader = || self.find_remote_leader().filter(|member| member.name == leader);
        let address = find_leader()?.address;
        client.take_if(|client| client.address != address);
        let client = client.get_or_insert_with(|| PeerClient::new(self.peers.clone(), address).into());
        let wait_for_loss = async {
            while find_leader().is_some() {
                tokio::time::sleep(LEADER_CHECK_INTERVAL).await;
            }
        };
        let result = tokio::select! {
            result = client.call_peer(&request) => result,
            () = wait_for_loss => return None,
        };
        if let Ok((_, PeerResponse::Relayed(response))) = result { Some(*response) } else { None }
    }
}
