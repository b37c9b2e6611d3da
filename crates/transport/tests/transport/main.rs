mod admission;
mod control;
mod frames;
mod rate_limiter;
mod records;
mod tls;

use std::io;

use shardfold_core::identity::Identity;
use shardfold_core::ids::SiteId;
use shardfold_pki::CertificateAuthority;
use shardfold_transport::{Connection, ExpectedPeer, TlsContext, bind_listener};
use tokio::net::TcpListener;

const SITE: Identity = Identity::Site { site: SiteId(7), generation: 2 };

fn build_context(authority: &CertificateAuthority, identity: Identity) -> TlsContext {
    TlsContext::new(&authority.issue_credentials(&identity).unwrap()).unwrap()
}

fn bind_loopback() -> (TcpListener, String) {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

/// Returns the outcome for the client and for the server.
async fn run_handshake(
    client: &TlsContext,
    server: &TlsContext,
    expected: ExpectedPeer,
) -> (io::Result<Connection>, io::Result<Connection>) {
    let (listener, address) = bind_loopback();
    tokio::join!(client.connect(&address, expected), async { server.accept(listener.accept().await?.0).await })
}
