//! Tells a busy leader from a lost one, so that a connection that works outlasts a late response.
//!
//! Replacing the connection would add a handshake and a repeated request to the leader's load. It is kept while the
//! leader's kernel acknowledges TCP keepalive probes, and no other coordinator denies the leadership.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use shardfold_core::protocol::control::{Request, Response};
use socket2::{SockRef, TcpKeepalive};
use tokio::time::{Instant, sleep, timeout};

use super::{AttemptTimer, Channel, ControlClient, INITIAL_SILENCE_TIMEOUT, MAX_CONTROL_MESSAGE_BYTES};
use crate::tls::{KEEPALIVE, run_with_timeout};
use crate::{Backoff, ExpectedPeer, FrameReader, read_tcp_info, scale_timeout};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBING_KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(PROBE_INTERVAL).with_interval(PROBE_INTERVAL);
/// The time within which a probe must be acknowledged. Probing starts this long before the silence timeout.
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// Even a confirmed leader loses the connection after this long, because a proxy may be what acknowledges the probes.
const MAX_SILENCE: Duration = Duration::from_secs(15);
const QUERY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(4));

impl ControlClient {
    /// Reads a fragment of the response from `address`. Fails after `silence_timeout` unless the leader is only busy.
    pub(super) async fn read_fragment(
        &self,
        address: &str,
        reader: &mut FrameReader,
        silence_timeout: Duration,
        timer: &mut AttemptTimer,
    ) -> io::Result<Option<Response>> {
        let reading = reader.read_fragment(MAX_CONTROL_MESSAGE_BYTES);
        if let Ok(result) = timeout(silence_timeout - PROBE_TIMEOUT, reading).await {
            return result;
        }
        SockRef::from(reader.get_socket()).set_tcp_keepalive(&PROBING_KEEPALIVE)?;
        let result = Box::pin(self.read_late_fragment(address, reader, timer)).await;
        SockRef::from(reader.get_socket()).set_tcp_keepalive(&KEEPALIVE)?;
        result
    }

    async fn read_late_fragment(
        &self,
        address: &str,
        reader: &mut FrameReader,
        timer: &mut AttemptTimer,
    ) -> io::Result<Option<Response>> {
        let is_confirmed = AtomicBool::new(false);
        let mut denial = std::pin::pin!(async {
            sleep(PROBE_TIMEOUT).await;
            self.wait_for_denial(address, &is_confirmed).await
        });
        let started_at = Instant::now();
        let cause = loop {
            tokio::select! {
                biased;
                result = reader.read_fragment(MAX_CONTROL_MESSAGE_BYTES) => return result,
                () = &mut denial => break "another coordinator does not follow it",
                () = sleep(PROBE_TIMEOUT) => {}
            }
            let acknowledgment_age =
                Duration::from_millis(read_tcp_info(reader.get_socket())?.tcpi_last_ack_recv.into());
            if acknowledgment_age > scale_timeout(reader.get_socket(), PROBE_INTERVAL + PROBE_TIMEOUT)? {
                break "its host acknowledges nothing";
            }
            if started_at.elapsed() > scale_timeout(reader.get_socket(), MAX_SILENCE)? {
                break "its host is reachable";
            }
            if is_confirmed.load(Ordering::Relaxed) {
                continue;
            }
            let is_overdue = started_at.elapsed() > scale_timeout(reader.get_socket(), Duration::ZERO)?;
            if is_overdue && timer.unconfirmed_time >= timer.max_unconfirmed_time {
                break "no other coordinator confirms that it leads";
            }
            // Counted in steps, so that a pause of this process costs one at most.
            timer.unconfirmed_time += PROBE_TIMEOUT;
        };
        Err(io::Error::new(io::ErrorKind::TimedOut, format!("the response timed out, and {cause}")))
    }

    /// Returns once another coordinator answers without naming `address` as the leader. `is_confirmed` is set while one names it.
    async fn wait_for_denial(&self, address: &str, is_confirmed: &AtomicBool) {
        let mut others = self.get_coordinator_addresses();
        others.retain(|other| other != address);
        let mut backoff = QUERY_BACKOFF;
        for other in others.iter().cycle().skip(rand::random_range(0..others.len().max(1))) {
            let query_until_denial = async {
                let connecting =
                    self.dialer.connect_with_timeout(other, ExpectedPeer::AnyCoordinator, INITIAL_SILENCE_TIMEOUT);
                let mut channel = connecting.await?.split();
                while self.query_leader(&mut channel).await?.as_deref() == Some(address) {
                    is_confirmed.store(true, Ordering::Relaxed);
                    sleep(backoff.take_delay()).await;
                }
                Ok(())
            };
            match query_until_denial.await {
                Ok(()) => return,
                Err(error) => {
                    is_confirmed.store(false, Ordering::Relaxed);
                    sleep(backoff.take_delay_after(&error)).await;
                }
            }
        }
        std::future::pending().await
    }

    /// Returns the address to which the peer redirects requests.
    async fn query_leader(&self, (reader, writer): &mut Channel) -> io::Result<Option<String>> {
        run_with_timeout(INITIAL_SILENCE_TIMEOUT, "the response", async {
            writer.send_message(&Request::GetDirectory).await?;
            loop {
                match reader.read_message(MAX_CONTROL_MESSAGE_BYTES).await? {
                    Response::PollTime(_) => {}
                    Response::NotLeader(Some(leader)) => return Ok(Some(self.get_address(&leader).to_owned())),
                    _ => return Ok(None),
                }
            }
        })
        .await
    }
}
