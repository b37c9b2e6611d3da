//! Chooses the listen addresses of a local cluster, which its nodes keep across restarts.

use std::collections::HashSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use shardfold_core::error::{Error, ErrorCode, Result};

/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
const PORT_RANGE: Range<u16> = 10_000..32_768;

pub struct AddressAllocator {
    host: IpAddr,
    used_ports: HashSet<u16>,
}

impl AddressAllocator {
    /// Continues on the host of `used_addresses`, or chooses one for a new cluster.
    ///
    /// Linux routes all of 127.0.0.0/8 to loopback. A random host in it keeps another cluster from choosing an
    /// address that this one has not bound yet, or has released while a node is stopped.
    pub fn new(used_addresses: &[SocketAddr]) -> Self {
        let choose_host = || match cfg!(target_os = "linux") {
            true => Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1).into(),
            false => Ipv4Addr::LOCALHOST.into(),
        };
        let host = used_addresses.first().map_or_else(choose_host, SocketAddr::ip);
        Self { host, used_ports: used_addresses.iter().map(SocketAddr::port).collect() }
    }

    pub fn allocate_address(&mut self) -> Result<SocketAddr> {
        let host = self.host;
        let ports = PORT_RANGE.map(|_| rand::random_range(PORT_RANGE)).filter(|port| self.used_ports.insert(*port));
        ports.map(|port| SocketAddr::new(host, port)).find(|address| TcpListener::bind(address).is_ok()).ok_or_else(
            || Error::new(ErrorCode::Unavailable, format!("cannot bind a port in {PORT_RANGE:?} on {host}")),
        )
    }
}
