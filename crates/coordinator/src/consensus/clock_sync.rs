//! Exchanges readings of the cluster clock between coordinators.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use super::peer::{PeerClient, PeerRequest, PeerResponse};
use super::{LEADER_TIMEOUT, RaftNode};
use crate::clock::{ClockSample, get_boot_time};

const SYNC_INTERVAL: Duration = Duration::from_millis(100);

async fn request_sample(client: &mut PeerClient) -> Option<ClockSample> {
    let requested_at = get_boot_time();
    match timeout(LEADER_TIMEOUT, client.call_peer(&PeerRequest::GetClock)).await {
        Ok(Ok((_, PeerResponse::Clock(reading)))) => {
            Some(ClockSample { reading, requested_at, received_at: get_boot_time() })
        }
        _ => None,
    }
}

impl RaftNode {
    /// Copies the leader's clock whenever another coordinator leads.
    pub async fn follow_clock(&self) {
        loop {
            if let Some(leader) = self.find_remote_leader() {
                let mut client = PeerClient::new(self.peers.clone(), leader.address.clone());
                while let Some(sample) = request_sample(&mut client).await
                    && self.find_remote_leader().as_ref() == Some(&leader)
                {
                    // A leader that has only just been elected may not have set its clock yet.
                    if sample.reading.is_measured {
                        self.clock.adopt_sample(&sample);
                    }
                    sleep(SYNC_INTERVAL).await;
                }
                self.peers.wait_before_redial().await;
            }
            sleep(SYNC_INTERVAL).await;
        }
    }

    /// Sets the clock of a new leader. It waits for a quorum, and for every peer if none of those has a measured time.
    /// If no peer has one either, it calls `fetch_fallback` with the count of estimates.
    pub async fn take_over_clock<F: Future<Output = Option<ClockSample>>>(
        &self,
        fetch_fallback: impl FnOnce(u64) -> F,
    ) -> ClockSample {
        let membership = self.storage.machine.get_membership();
        let request_from =
            |address: String| async move { request_sample(&mut PeerClient::new(self.peers.clone(), address)).await };
        let mut requests = FuturesUnordered::new();
        for (_, member) in membership.nodes().filter(|(_, member)| member.name != self.name) {
            requests.push(request_from(member.address.clone()));
        }
        let quorum_peer_count = membership.voter_ids().count() / 2;
        let (mut samples, mut is_measured) = (Vec::new(), self.clock.get_reading().is_measured);
        while (samples.len() < quorum_peer_count || !is_measured)
            && let Some(sample) = requests.next().await
        {
            is_measured |= sample.as_ref().is_some_and(|sample| sample.reading.is_measured);
            samples.extend(sample);
        }
        let ranks = samples.iter().map(|sample| sample.reading.get_rank());
        if let (estimate_count @ 1.., false) = ranks.fold(self.clock.get_reading().get_rank(), Ord::max) {
            samples.extend(fetch_fallback(estimate_count).await);
        }
        self.clock.start_leading(samples, self.storage.machine.read_state().get_applied_cluster_time())
    }
}
