//! Connects to whichever address of a name answers first (Happy Eyeballs, RFC 8305).

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;

/// How long an attempt runs before the next address is tried beside it.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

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
