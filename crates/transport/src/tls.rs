//! TLS 1.3 connections between identities of one cluster.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use rustls::pki_types::ServerName;
use rustls::{ClientConnection, ServerConfig, ServerConnection};
use shardfold_config::Credentials;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::gateway::{get_host, split_address};
use shardfold_core::identity::Identity;
use shardfold_core::ids::NodeName;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_util::sync::CancellationToken;

use crate::admission::{TrafficClass, decode_busy_reply};
use crate::dial::{HandshakeTimer, connect_socket};
use crate::frame::{FrameReader, FrameWriter};
use crate::proxy::{Proxy, ProxySettings};
use crate::record::{RecordCipher, convert_tls_error, extract_ciphers};
use crate::socket::scale_timeout;
use crate::stream::{StreamReader, StreamWriter, complete_handshake};
use crate::tls_config::{ClientConfigs, PROTOCOL_NAME, ServerConfigs, build_anonymous_configs, build_configs};
use shardfold_pki::ca_chain::CaChain;
use shardfold_pki::{self as pki, CertificateInfo};

/// For each of: name resolution with the TCP handshake, the peer's first byte, and the rest of the TLS handshake.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A `Listener` replaces it with what its memory allows.
const LISTEN_BACKLOG: u32 = 256;
/// More than the number of times that a handshake waits for its peer.
const TIMEOUT_STEP_COUNT: u32 = 4;
pub(crate) const KEEPALIVE: TcpKeepalive =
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
    current: Arc<RwLock<CurrentCredentials>>,
}

struct CurrentCredentials {
    credentials: Credentials,
    servers: ServerConfigs,
    retirement: CancellationToken,
}

impl TlsContext {
    /// A site or an operator dials through the proxy that the environment names.
    pub fn new(credentials: &Credentials) -> Result<Self> {
        let (servers, clients) = build_configs(credentials)?;
        let identity = Arc::new(pki::read_certificate(&credentials.certificate)?.identity);
        let current =
            CurrentCredentials { credentials: credentials.clone(), servers, retirement: CancellationToken::new() };
        let dialer = Dialer::new(clients, identity.is_node(), TrafficClass::from_identity(&identity));
        Ok(Self { dialer, identity, current: Arc::new(RwLock::new(current)) })
    }

    /// Dials as a node does: private addresses, and never through a proxy.
    pub fn with_private_addresses(mut self) -> Self {
        self.dialer.uses_private_addresses = true;
        self
    }

    /// Dials with the priority of `class`, instead of that of the identity.
    pub fn with_traffic_class(mut self, class: TrafficClass) -> Self {
        self.dialer.class = class;
        self
    }

    pub fn get_credentials(&self) -> Credentials {
        self.current.read().credentials.clone()
    }

    /// Applies to the later handshakes of every clone. `credentials` must have the same identity.
    pub fn replace_credentials(&self, credentials: &Credentials) -> Result<()> {
        self.install_credentials(&mut self.current.write(), credentials.clone())
    }

    fn install_credentials(&self, current: &mut CurrentCredentials, mut credentials: Credentials) -> Result<()> {
        credentials.retired_ca_count = credentials.retired_ca_count.max(current.credentials.retired_ca_count);
        let (servers, clients) = build_configs(&credentials)?;
        if credentials.retired_ca_count > current.credentials.retired_ca_count {
            std::mem::take(&mut current.retirement).cancel();
        }
        (current.credentials, current.servers, *self.dialer.configs.write()) = (credentials, servers, clients);
        Ok(())
    }

    /// Stops trusting the first `retired_ca_count` CAs, which no later credentials undo. Fails if no CA would remain.
    pub fn retire_cas(&self, retired_ca_count: u32) -> Result<()> {
        let mut current = self.current.write();
        if retired_ca_count <= current.credentials.retired_ca_count {
            return Ok(());
        }
        if retired_ca_count >= CaChain::parse(&current.credentials.ca_certificate)?.count_cas() {
            let message =
                format!("{} has only a retired CA; run `shardfold renew --authority FILE` on its file", self.identity);
            return Err(Error::new(ErrorCode::Unauthorized, message));
        }
        let credentials = Credentials { retired_ca_count, ..current.credentials.clone() };
        self.install_credentials(&mut current, credentials)
    }

    /// Returns a token that is cancelled when a CA is retired. A server then closes its connections.
    pub fn get_retirement_token(&self) -> CancellationToken {
        self.current.read().retirement.child_token()
    }

    /// Returns the `host:port` of the proxy through which `address` is dialed.
    pub fn find_proxy_address(&self, address: &str) -> Option<String> {
        Some(self.dialer.find_proxy(split_address(address).1).ok()??.format_address())
    }

    /// Returns the lowest round trip of all connections that any clone has dialed to the host of `address`.
    pub fn get_lowest_round_trip(&self, address: &str) -> Option<Duration> {
        self.dialer.lowest_round_trips.lock().get(get_host(split_address(address).1)).copied()
    }

    /// Returns the round trip of the last TCP handshake that any clone has completed, or zero.
    pub fn get_dial_round_trip(&self) -> Duration {
        self.dialer.handshake_timer.get_round_trip()
    }

    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    /// Dials `address` (`host:port` or `label@host:port`) and verifies the peer's CA and identity, not its host name.
    ///
    /// In TLS 1.3 the peer's refusal of this side's certificate surfaces at the first read. `get_retry_delay` recognizes
    /// the error of a busy node.
    pub async fn connect(&self, address: &str, expected: ExpectedPeer) -> io::Result<Connection> {
        self.dialer.connect(address, expected).await
    }

    /// Completes the handshake with a peer that must present a certificate of this cluster.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<Connection> {
        let config = self.current.read().servers.authenticated.clone();
        accept_with_config(config, socket).await
    }

    /// Like `accept`, but also admits a peer without a certificate, so that a site can enroll.
    pub async fn accept_allowing_anonymous(&self, socket: TcpStream) -> io::Result<Connection> {
        let config = self.current.read().servers.enrollment.clone();
        accept_with_config(config, socket).await
    }
}

/// The client side of a `TlsContext`, which may lack a certificate.
#[derive(Clone)]
pub(crate) struct Dialer {
    configs: Arc<RwLock<ClientConfigs>>,
    proxy_settings: Option<Arc<ProxySettings>>,
    pub uses_private_addresses: bool,
    pub class: TrafficClass,
    handshake_timer: Arc<HandshakeTimer>,
    /// By host.
    lowest_round_trips: Arc<Mutex<HashMap<String, Duration>>>,
}

impl Dialer {
    fn new(configs: ClientConfigs, uses_private_addresses: bool, class: TrafficClass) -> Self {
        let proxy_settings = ProxySettings::read_environment().map(Arc::new);
        Self {
            configs: Arc::new(RwLock::new(configs)),
            proxy_settings,
            uses_private_addresses,
            class,
            handshake_timer: Arc::default(),
            lowest_round_trips: Arc::default(),
        }
    }

    pub fn new_anonymous(ca_certificate: &str) -> Result<Self> {
        Ok(Self::new(build_anonymous_configs(ca_certificate)?, false, TrafficClass::Site))
    }

    fn find_proxy(&self, address: &str) -> io::Result<Option<Proxy>> {
        let settings = self.proxy_settings.as_ref().filter(|_| !self.uses_private_addresses);
        settings.map_or(Ok(None), |settings| settings.find_proxy(address))
    }

    pub async fn connect(&self, address: &str, expected: ExpectedPeer) -> io::Result<Connection> {
        self.connect_with_timeout(address, expected, HANDSHAKE_TIMEOUT).await
    }

    /// `reply_timeout` applies to the TCP handshake and to the peer's first byte. A peer that has sent one works, and giving
    /// up the handshake then would only add another to the load of both sides.
    pub async fn connect_with_timeout(
        &self,
        address: &str,
        expected: ExpectedPeer,
        reply_timeout: Duration,
    ) -> io::Result<Connection> {
        let socket = self.open_socket(address, reply_timeout).await?;
        self.start_session(socket, address, expected, reply_timeout).await
    }

    /// The first step of `connect_with_timeout`: the TCP handshake, or a proxy's tunnel.
    pub async fn open_socket(&self, address: &str, reply_timeout: Duration) -> io::Result<TcpStream> {
        let address = split_address(address).1;
        let (proxy, target) = (self.find_proxy(address)?, address.to_owned());
        let connecting = async move {
            match proxy {
                Some(proxy) => Box::pin(proxy.open_tunnel(&target)).await,
                None => connect_socket(&target).await,
            }
        };
        self.handshake_timer.run_handshake(address, reply_timeout, connecting).await
    }

    /// The second step of `connect_with_timeout`: the TLS handshake.
    pub async fn start_session(
        &self,
        mut socket: TcpStream,
        address: &str,
        expected: ExpectedPeer,
        reply_timeout: Duration,
    ) -> io::Result<Connection> {
        let (config, expected_identity) = match (expected, self.configs.read()) {
            (ExpectedPeer::AnyCoordinator, configs) => (configs.coordinator.clone(), None),
            (ExpectedPeer::Coordinator(name), configs) => {
                (configs.coordinator.clone(), Some(Identity::Coordinator(name)))
            }
            (ExpectedPeer::Aggregator(name), configs) => (configs.aggregator.clone(), Some(Identity::Aggregator(name))),
        };
        let (server_name, address) = split_address(address);
        let is_relayed = server_name.is_some() || self.find_proxy(address)?.is_some();
        // rustls sends no server name for an IP address.
        let server_name =
            server_name.map_or(Ok(Ipv4Addr::UNSPECIFIED.into()), ServerName::try_from).map_err(io::Error::other)?;
        let protocols = vec![PROTOCOL_NAME.into(), self.class.get_alpn_name().into()];
        let session = ClientConnection::new_with_alpn(config, server_name, protocols).map_err(convert_tls_error)?;
        let (mut session, mut hello) = (Box::new(rustls::Connection::from(session)), Vec::new());
        session.write_tls(&mut hello)?;
        let started_at = Instant::now();
        socket.set_nodelay(true)?;
        run_with_timeout(scale_timeout(&socket, reply_timeout)?, "the handshake", async {
            socket.write_all(&hello).await?;
            socket.peek(&mut [0]).await
        })
        .await?;
        let mut connection = Connection::complete_handshake(socket, session).await.map_err(decode_busy_reply)?;
        connection.relayed_round_trip = is_relayed.then(|| started_at.elapsed());
        let round_trip = connection.get_round_trip()?;
        (self.lowest_round_trips.lock().entry(get_host(address).into()))
            .and_modify(|lowest| *lowest = round_trip.min(*lowest))
            .or_insert(round_trip);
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
    relayed_round_trip: Option<Duration>,
}

impl Connection {
    /// The session is boxed, so that its state does not stay in the caller's task for the life of the connection.
    async fn complete_handshake(mut socket: TcpStream, mut session: Box<rustls::Connection>) -> io::Result<Self> {
        configure_socket(&socket)?;
        let timeout = scale_timeout(&socket, HANDSHAKE_TIMEOUT)?;
        run_with_timeout(timeout, "the handshake", complete_handshake(&mut socket, &mut session)).await?;
        if session.alpn_protocol().is_none() {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "the peer negotiated no shardfold protocol version",
            ));
        }
        let certificate = session.peer_certificates().and_then(<[_]>::first);
        let info = certificate.map(|der| pki::read_certificate_der(der)).transpose().map_err(io::Error::other)?;
        Ok(Self {
            socket,
            ciphers: extract_ciphers(*session).map_err(convert_tls_error)?,
            peer_certificate: info,
            relayed_round_trip: None,
        })
    }

    /// Returns `None` only after `accept_allowing_anonymous`. The caller checks revocation.
    pub fn get_peer_identity(&self) -> Option<&Identity> {
        self.peer_certificate.as_ref().map(|certificate| &certificate.identity)
    }

    pub fn get_peer_certificate(&self) -> Option<&CertificateInfo> {
        self.peer_certificate.as_ref()
    }

    /// The kernel sees only the first hop to a proxy or a gateway, so the dialing side then takes the handshake's time.
    pub fn get_round_trip(&self) -> io::Result<Duration> {
        self.relayed_round_trip.map_or_else(|| crate::read_round_trip(&self.socket), Ok)
    }

    /// Returns the socket, for its addresses and options.
    pub fn get_socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Dropping the writer ends the stream that the peer reads.
    pub fn split(self) -> (FrameReader, FrameWriter) {
        let ((read_half, write_half), (read_cipher, write_cipher)) = (self.socket.into_split(), self.ciphers);
        let reader = FrameReader::new(StreamReader::new(read_half, read_cipher));
        let mut writer = FrameWriter::new(StreamWriter::new(write_half, write_cipher));
        writer.relayed_round_trip = self.relayed_round_trip;
        (reader, writer)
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

/// `timeout` passes in steps, each of which starts when the task runs. Time for which this process is paused or starved
/// therefore costs one step at most, and is not attributed to the peer.
pub(crate) async fn run_with_timeout<T>(
    timeout: Duration,
    operation: &str,
    future: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    run_with_variable_timeout(|| timeout, operation, future).await
}

/// Like `run_with_timeout`, for a timeout that is read again before each step.
pub(crate) async fn run_with_variable_timeout<T>(
    get_timeout: impl Fn() -> Duration,
    operation: &str,
    future: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let (mut future, mut elapsed) = (std::pin::pin!(future), Duration::ZERO);
    loop {
        let step = (get_timeout() / TIMEOUT_STEP_COUNT).min(get_timeout().saturating_sub(elapsed));
        if let Ok(result) = tokio::time::timeout(step, &mut future).await {
            return result;
        }
        elapsed += step;
        if elapsed >= get_timeout() {
            return Err(io::Error::new(io::ErrorKind::TimedOut, format!("{operation} timed out after {elapsed:?}")));
        }
    }
}

async fn accept_with_config(config: Arc<ServerConfig>, socket: TcpStream) -> io::Result<Connection> {
    let session = Box::new(ServerConnection::new(config).map_err(convert_tls_error)?.into());
    Connection::complete_handshake(socket, session).await
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(socket).set_tcp_keepalive(&KEEPALIVE)
}
