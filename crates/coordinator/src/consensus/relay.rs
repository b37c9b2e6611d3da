//! Passes an aggregator's requests to a leader that the aggregator cannot reach.
//!
//! Moving the leadership instead would help only where every aggregator reaches the same follower.

use std::time::Duration;

use shardfold_core::protocol::control::{Request, Response};

use super::RaftNode;
use super::peer::{PeerClient, PeerRequest, PeerResponse};

const LEADER_CHECK_INTERVAL: Duration = Duration::from_millis(100);

impl RaftNode {
    /// Returns `None` unless this coordinator follows `leader` and gets its response. `client` keeps the connection.
    pub async fn relay_request(
        &self,
        client: &mut Option<Box<PeerClient>>,
        leader: &str,
        aggregator: &str,
        request: &Request,
    ) -> Option<Response> {
        let find_leader = || self.find_remote_leader().filter(|member| member.name == leader);
        let address = find_leader()?.address;
        client.take_if(|client| client.address != address);
        let client = client.get_or_insert_with(|| PeerClient::new(self.peers.clone(), address).into());
        let request = PeerRequest::Relay { aggregator: aggregator.into(), request: Box::new(request.clone()) };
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
