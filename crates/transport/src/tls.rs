//! TLS 1.3 connections between identities of one cluster.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{PrivateKeyDer, ServerName};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection};
use shardfold_config::Credentials;
use shardfold_core::error::Result;
use shardfold_core::identity::Identity;
use shardfold_core::ids::NodeName;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::dial::connect_socket;
use crate::frame::{FrameReader, FrameWriter};
use crate::pki::{self, CertificateInfo, build_credential_error};
use crate::record::{RecordCipher, convert_tls_error, extract_ciphers};
use crate::stream::{StreamReader, StreamWriter, complete_handshake};
use crate::upgrade_notice::{RETIRED_PROTOCOL_NAME, send_upgrade_notice};

/// The ALPN name of the wire protocol version.
const PROTOCOL_NAME: &[u8] = b"shardfold/2";
/// Covers name resolution, the TCP handshake and the TLS handshake.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The kernel lowers it to `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 16_384;
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(15)).with_interval(Duration::from_secs(5)).with_retries(6);

/// The identity that a dialed node must prove.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ExpectedPeer {
    AnyCoordinator,
    Coordinator(NodeName),
    Aggregator(NodeName),
}

/// One identity's TLS configuration. Clones share it.
#[derive(Clone)]
pub struct TlsContext {
    identity: Arc<Identity>,
    pub(crate) dialer: Dialer,
    server: Arc<ServerConfig>,
    enrollment_server: Arc<ServerConfig>,
}

impl TlsContext {
    pub fn new(credentials: &Credentials) -> Result<Self> {
        let provider = build_provider();
        let roots = build_roots(&credentials.ca_certificate)?;
        let certificate = pki::decode_certificate("certificate", &credentials.certificate)?;
        let identity = Arc::new(pki::read_certificate_der(&certificate)?.identity);
        let key = PrivateKeyDer::from_pem_slice(credentials.private_key.as_bytes())
            .map_err(|_| build_credential_error("private_key", "it is not a PEM private key"))?;
        let key = CertifiedKey::from_der(vec![certificate], key, &provider)
            .map_err(|error| build_credential_error("private_key for this certificate", error))?;
        let resolver = Arc::new(SingleCertAndKey::from(key));

        let build_server = |verifier: rustls::server::ClientCertVerifierBuilder| {
            let mut config = ServerConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(&[&rustls::version::TLS13])
                .expect("the provider has TLS 1.3 cipher suites")
                .with_client_cert_verifier(verifier.build().expect("the root store is not empty"))
                .with_cert_resolver(resolver.clone());
            config.alpn_protocols = vec![PROTOCOL_NAME.to_vec(), RETIRED_PROTOCOL_NAME.to_vec()];
            config.session_storage = Arc::new(NoServerSessionStorage {});
            config.send_tls13_tickets = 0;
            config.enable_secret_extraction = true;
            Arc::new(config)
        };
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        Ok(Self {
            identity,
            server: build_server(verifier.clone()),
            enrollment_server: build_server(verifier.allow_unauthenticated()),
            dialer: Dialer::new(roots, Some(resolver)),
        })
    }

    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    /// Dials `address` (`host:port`) and verifies the peer's CA and identity, not its host name.
    ///
    /// In TLS 1.3 the peer's refusal of this side's certificate surfaces at the first read.
    pub async fn connect(&self, address: &str, expected: ExpectedPeer) -> io::Result<Connection> {
        self.dialer.connect(address, expected).await
    }

    /// Completes the handshake with a peer that must present a certificate of this cluster.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<Connection> {
        accept_with_config(&self.server, socket).await
    }

    /// Like `accept`, but also admits a peer without a certificate, so that a site can enroll.
    pub async fn accept_allowing_anonymous(&self, socket: TcpStream) -> io::Result<Connection> {
        accept_with_config(&self.enrollment_server, socket).await
    }
}

/// The client side of a `TlsContext`, which may lack a certificate.
#[derive(Clone)]
pub(crate) struct Dialer(Arc<ClientConfig>);

impl Dialer {
    fn new(roots: Arc<RootCertStore>, resolver: Option<Arc<SingleCertAndKey>>) -> Self {
        let builder = ClientConfig::builder_with_provider(build_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3 cipher suites")
            .with_root_certificates(roots);
        let mut config = match resolver {
            Some(resolver) => builder.with_client_cert_resolver(resolver),
            None => builder.with_no_client_auth(),
        };
        config.alpn_protocols = vec![PROTOCOL_NAME.to_vec()];
        config.resumption = rustls::client::Resumption::disabled();
        config.enable_sni = false;
        config.enable_secret_extraction = true;
        Self(Arc::new(config))
    }

    pub fn new_anonymous(ca_certificate: &str) -> Result<Self> {
        Ok(Self::new(build_roots(ca_certificate)?, None))
    }

    pub async fn connect(&self, address: &str, expected: ExpectedPeer) -> io::Result<Connection> {
        let (server_name, expected_identity) = match expected {
            ExpectedPeer::AnyCoordinator => (pki::COORDINATOR_SERVER_NAME, None),
            ExpectedPeer::Coordinator(name) => (pki::COORDINATOR_SERVER_NAME, Some(Identity::Coordinator(name))),
            ExpectedPeer::Aggregator(name) => (pki::AGGREGATOR_SERVER_NAME, Some(Identity::Aggregator(name))),
        };
        let server_name = ServerName::try_from(server_name).expect("the server names are valid DNS names");
        let connection = run_with_timeout(HANDSHAKE_TIMEOUT, "the handshake", async {
            let socket = connect_socket(address).await?;
            let session = ClientConnection::new(self.0.clone(), server_name).map_err(convert_tls_error)?;
            Connection::complete_handshake(socket, Box::new(session.into())).await
        })
        .await?;
        match (expected_identity, connection.get_peer_identity()) {
            (Some(expected), Some(actual)) if expected != *actual => {
                Err(io::Error::new(io::ErrorKind::InvalidData, format!("the peer is {actual}, expected {expected}")))
            }
            _ => Ok(connection),
        }
    }
}

/// An established connection.
pub struct Connection {
    socket: TcpStream,
    ciphers: (RecordCipher, RecordCipher),
    peer_certificate: Option<CertificateInfo>,
}

impl Connection {
    /// The session is boxed, so that its state does not stay in the caller's task for the life of the connection.
    async fn complete_handshake(mut socket: TcpStream, mut session: Box<rustls::Connection>) -> io::Result<Self> {
        configure_socket(&socket)?;
        complete_handshake(&mut socket, &mut session).await?;
        let is_retired = session.alpn_protocol() == Some(RETIRED_PROTOCOL_NAME);
        if session.alpn_protocol().is_none() {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "the peer negotiated no shardfold protocol version",
            ));
        }
        let certificate = session.peer_certificates().and_then(<[_]>::first);
        let info = certificate.map(|der| pki::read_certificate_der(der)).transpose().map_err(io::Error::other)?;
        let connection =
            Self { socket, ciphers: extract_ciphers(*session).map_err(convert_tls_error)?, peer_certificate: info };
        if is_retired { Err(Box::pin(send_upgrade_notice(connection.split())).await) } else { Ok(connection) }
    }

    /// Returns `None` only after `accept_allowing_anonymous`. The caller checks revocation.
    pub fn get_peer_identity(&self) -> Option<&Identity> {
        self.peer_certificate.as_ref().map(|certificate| &certificate.identity)
    }

    pub fn get_peer_certificate(&self) -> Option<&CertificateInfo> {
        self.peer_certificate.as_ref()
    }

    /// Returns the socket, for its addresses and options.
    pub fn get_socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Dropping the writer ends the stream that the peer reads.
    pub fn split(self) -> (FrameReader, FrameWriter) {
        let ((read_half, write_half), (read_cipher, write_cipher)) = (self.socket.into_split(), self.ciphers);
        let reader = FrameReader::new(StreamReader::new(read_half, read_cipher));
        (reader, FrameWriter::new(StreamWriter::new(write_half, write_cipher)))
    }
}

/// Binds a listener that a restarted node can bind again at once. Needs a Tokio runtime.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind().map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))
}

pub(crate) async fn run_with_timeout<T>(
    timeout: Duration,
    operation: &str,
    future: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    tokio::time::timeout(timeout, future).await.unwrap_or_else(|_| {
        Err(io::Error::new(io::ErrorKind::TimedOut, format!("{operation} timed out after {timeout:?}")))
    })
}

async fn accept_with_config(config: &Arc<ServerConfig>, socket: TcpStream) -> io::Result<Connection> {
    let session = Box::new(ServerConnection::new(config.clone()).map_err(convert_tls_error)?.into());
    run_with_timeout(HANDSHAKE_TIMEOUT, "the handshake", Connection::complete_handshake(socket, session)).await
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(socket).set_tcp_keepalive(&KEEPALIVE)
}

fn build_provider() -> Arc<CryptoProvider> {
    use aws_lc_rs::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384};
    let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384];
    Arc::new(CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() })
}

fn build_roots(ca_certificate: &str) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    let certificate = pki::decode_certificate("ca_certificate", ca_certificate)?;
    roots.add(certificate).map_err(|error| build_credential_error("ca_certificate", error))?;
    Ok(Arc::new(roots))
}
