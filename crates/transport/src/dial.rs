//! Connects to whichever address of a name answers first (Happy Eyeballs, RFC 8305), within a timeout that follows the path.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use shardfold_core::protocol::data::OPENING_ROUND_TRIP_COUNT;
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::socket::{MAX_SCALED_TIMEOUT, read_round_trip};
use crate::tls::run_with_variable_timeout;

/// How long an attempt runs before the next address is tried beside it.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Times the TCP handshakes of one dialer. They share the queue of its uplink, which may outlast their timeout.
#[derive(Default)]
pub(crate) struct HandshakeTimer {
    /// That of the handshake that completed last.
    round_trip: Arc<Mutex<Duration>>,
    /// One attempt for each address continues after its timeout, only to measure the round trip.
    late_attempts: Mutex<HashMap<String, AbortOnDropHandle<()>>>,
}

impl HandshakeTimer {
    pub fn get_round_trip(&self) -> Duration {
        *self.round_trip.lock()
    }

    /// Runs `connecting`, a dial of `address`, for `min_timeout` or a few round trips, whichever is longer.
    pub async fn run_handshake(
        &self,
        address: &str,
        min_timeout: Duration,
        connecting: impl Future<Output = io::Result<TcpStream>> + Send + 'static,
    ) -> io::Result<TcpStream> {
        let round_trip = self.round_trip.clone();
        let mut attempt = Box::pin(async move {
            let socket = connecting.await?;
            *round_trip.lock() = read_round_trip(&socket)?;
            Ok(socket)
        });
        let get_timeout =
            || min_timeout.max(MAX_SCALED_TIMEOUT.min(self.get_round_trip() * OPENING_ROUND_TRIP_COUNT.into()));
        let running = async { Ok(attempt.as_mut().await) };
        run_with_variable_timeout(get_timeout, "the handshake", running).await.inspect_err(|_| {
            let mut late_attempts = self.late_attempts.lock();
            late_attempts.retain(|_, task| !task.is_finished());
            let finishing = async { drop(timeout(MAX_SCALED_TIMEOUT, attempt).await) };
            late_attempts.entry(address.into()).or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(finishing)));
        })?
    }
}

/// `address` is `host:port`.
pub(crate) async fn connect_socket(address: &str) -> io::Result<TcpStream> {
    race_addresses(interleave_families(lookup_host(address).await?)).await
}

/// Alternates IPv6 and IPv4, and otherwise keeps the resolver's order.
fn interleave_families(addresses: impl Iterator<Item = SocketAddr>) -> Vec<SocketAddr> {
    let mut family_counts = [0; 2];
    let rank_address = |address: SocketAddr| {
        let count = &mut family_counts[usize::from(address.is_ipv6())];
        *count += 1;
        (*count, address)
    };
    let mut ranked: Vec<_> = addresses.map(rank_address).collect();
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().map(|(_, address)| address).collect()
}

async fn race_addresses(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let (mut addresses, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the name has no address");
    loop {
        attempts.extend(addresses.next().map(TcpStream::connect));
        match timeout(ATTEMPT_DELAY, attempts.next()).await {
            Ok(Some(Ok(socket))) => return Ok(socket),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    fn bind_socket() -> TcpSocket {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        socket
    }

    #[test]
    fn alternate_the_address_families() {
        let addresses = ["[::1]:1", "[::1]:2", "127.0.0.1:3", "127.0.0.1:4"].map(|text| text.parse().unwrap());
        let ports: Vec<_> = interleave_families(addresses.into_iter()).iter().map(SocketAddr::port).collect();
        assert_eq!(ports, [1, 3, 2, 4]);
    }

    #[tokio::test]
    async fn connect_past_unresponsive_and_refusing_addresses() {
        // A listener whose backlog is full drops every SYN.
        let unresponsive = bind_socket().listen(0).unwrap();
        let _queued = TcpStream::connect(unresponsive.local_addr().unwrap()).await.unwrap();
        let (refusing, working) = (bind_socket(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let addresses = [unresponsive.local_addr(), refusing.local_addr(), working.local_addr()].map(Result::unwrap);

        let socket = timeout(Duration::from_secs(10), race_addresses(addresses.into())).await.unwrap().unwrap();
        assert_eq!(socket.peer_addr().unwrap(), addresses[2]);
        assert_eq!(race_addresses(vec![addresses[1]]).await.unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
    }
}
