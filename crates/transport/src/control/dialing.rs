//! Abandons a site's dial early if another coordinator answers and this one does not.
//!
//! The leader cannot tell a site that waits for a blocked address from an absent one, so that wait can make it late.

use std::io;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{AttemptTimer, ControlClient};
use crate::{Connection, ExpectedPeer, TrafficClass};

/// How long a TCP handshake runs before one with another coordinator starts.
const COMPARISON_DELAY: Duration = Duration::from_millis(500);
/// The first handshake then has this many times as long as the second one took.
const COMPARISON_FACTOR: u32 = 3;

impl ControlClient {
    pub(super) async fn connect_coordinator(&self, address: &str, timer: &AttemptTimer) -> io::Result<Connection> {
        let timeout = timer.silence_timeout;
        let may_abandon = timer.may_abandon_dial && self.dialer.class == TrafficClass::Site;
        let socket = tokio::select! {
            biased;
            socket = self.dialer.open_socket(address, timeout) => socket?,
            Some(other) = self.find_faster_coordinator(address, timeout), if may_abandon => {
                return Err(io::Error::new(io::ErrorKind::TimedOut, format!("the handshake timed out, and {other} answers")));
            }
        };
        self.dialer.start_session(socket, address, ExpectedPeer::AnyCoordinator, timeout).await
    }

    /// Returns the successor of `address` once a dial that began with this call should have ended too.
    async fn find_faster_coordinator(&self, address: &str, timeout: Duration) -> Option<String> {
        sleep(COMPARISON_DELAY).await;
        let addresses = self.get_coordinator_addresses();
        let index = addresses.iter().position(|known| known == address)?;
        let other = addresses.into_iter().cycle().nth(index + 1).filter(|other| other != address)?;
        let started_at = Instant::now();
        drop(self.dialer.open_socket(&other, timeout).await.ok()?);
        sleep(started_at.elapsed() * (COMPARISON_FACTOR - 1)).await;
        Some(other)
    }
}
