//! Admits connections to a node at the rate at which it finishes handshakes, in bounded memory.
//!
//! A thread of its own accepts every connection at once, however busy the node's runtime is, and reads its class from the
//! first bytes. Within its queue timeout the connection gets either a handshake permit or a busy reply with a retry delay.
//! Silence therefore means that a node is unreachable, and never that it is busy.

mod busy;
mod class;
mod permits;

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

pub(crate) use busy::decode_busy_reply;
pub use busy::get_retry_delay;
pub use class::TrafficClass;
pub use permits::{HandshakePermit, Permit};
use prometheus_client::metrics::counter::Counter;
use socket2::SockRef;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use self::permits::Capacity;
use crate::scale_timeout;

/// The TLS state of a connection in its handshake.
const HANDSHAKE_BYTES: usize = 20 << 10;
/// The kernel's socket, file and first packet, and the task of a connection that has not made its request.
const PENDING_SOCKET_BYTES: usize = 6 << 10;
/// The kernel's socket and first packet.
const BACKLOG_SOCKET_BYTES: usize = 4 << 10;
/// The sockets of a known class for each handshake permit. One more is only for sockets that have sent nothing yet.
const SOCKETS_PER_HANDSHAKE: usize = 2;
const BACKLOG_PER_HANDSHAKE: usize = 4;
/// The memory of a `Listener`, kernel included, is its `handshake_count` times this.
pub const ADMISSION_BYTES_PER_HANDSHAKE: usize =
    HANDSHAKE_BYTES + (SOCKETS_PER_HANDSHAKE + 1) * PENDING_SOCKET_BYTES + BACKLOG_PER_HANDSHAKE * BACKLOG_SOCKET_BYTES;

/// A wait for a handshake permit that is shorter than every timeout of a dialer.
pub const SHORT_QUEUE_TIMEOUT: Duration = Duration::from_millis(500);
const FIRST_BYTE_TIMEOUT: Duration = Duration::from_secs(5);
const FIRST_PACKET_BYTES: usize = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub struct AdmissionLimits {
    pub handshake_count: usize,
    /// Connections that another budget pays for, and that keep their socket permit. Waiting sockets use the free ones.
    pub spare_socket_count: usize,
    /// How long a site or a reader waits for a handshake permit.
    pub site_queue_timeout: Duration,
}

/// A connection whose first bytes have arrived and are unread.
pub struct Admission {
    /// In nonblocking mode, and registered with no runtime.
    pub socket: TcpStream,
    pub address: SocketAddr,
    pub class: TrafficClass,
    /// The server holds it until another limit counts the connection.
    pub socket_permit: Permit,
    pub handshake_permit: HandshakePermit,
}

/// Dropping it closes the port and ends the thread.
pub struct Listener {
    socket: std::net::TcpListener,
    /// The handshake permits bound its length.
    admissions: mpsc::UnboundedReceiver<Admission>,
}

impl Listener {
    /// Counts the busy replies in `busy_replies`.
    pub fn start(socket: TcpListener, limits: AdmissionLimits, busy_replies: Counter) -> io::Result<Self> {
        let AdmissionLimits { handshake_count, spare_socket_count, site_queue_timeout } = limits;
        let socket = socket.into_std()?;
        SockRef::from(&socket).listen((BACKLOG_PER_HANDSHAKE * handshake_count) as i32)?;
        let capacity =
            Arc::new(Capacity::new(handshake_count, SOCKETS_PER_HANDSHAKE * handshake_count, spare_socket_count));
        let (sender, admissions) = mpsc::unbounded_channel();
        let acceptor = Arc::new(Acceptor { capacity, admissions: sender, busy_replies, site_queue_timeout });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let registered = {
            let _context = runtime.enter();
            TcpListener::from_std(socket.try_clone()?)?
        };
        std::thread::Builder::new().name("admission".into()).spawn(move || {
            runtime.block_on(async {
                tokio::select! {
                    biased;
                    () = acceptor.admissions.closed() => {}
                    () = acceptor.accept_sockets(registered, handshake_count) => {}
                }
            })
        })?;
        Ok(Self { socket, admissions })
    }

    /// Cancel safe.
    pub async fn accept_connection(&mut self) -> Admission {
        self.admissions.recv().await.expect("the thread runs until the listener is dropped")
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.admissions.close();
        // The port is free at once, although the thread still has a descriptor.
        let _ = SockRef::from(&self.socket).shutdown(Shutdown::Both);
    }
}

struct Acceptor {
    capacity: Arc<Capacity>,
    admissions: mpsc::UnboundedSender<Admission>,
    busy_replies: Counter,
    site_queue_timeout: Duration,
}

fn peek_class(socket: &TcpStream) -> io::Result<TrafficClass> {
    let mut buffer = [0; FIRST_PACKET_BYTES];
    match socket.peek(&mut buffer)? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        byte_count => Ok(TrafficClass::from_first_bytes(&buffer[..byte_count])),
    }
}

impl Acceptor {
    /// Sockets that have sent nothing may take `min_silent_count` and all that the others leave free. Beyond that the
    /// oldest is refused, so silent peers cannot keep out new ones.
    async fn accept_sockets(self: &Arc<Self>, listener: TcpListener, min_silent_count: usize) {
        let mut silent_sockets = VecDeque::<oneshot::Sender<()>>::new();
        loop {
            let (socket, address) =
                match listener.accept().await.and_then(|(socket, address)| Ok((socket.into_std()?, address))) {
                    Ok(accepted) => accepted,
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        sleep(ACCEPT_RETRY_DELAY).await;
                        continue;
                    }
                };
            match peek_class(&socket) {
                Ok(class) => self.enqueue_socket(socket, address, class),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    let (sender, eviction) = oneshot::channel();
                    silent_sockets.push_back(sender);
                    tokio::spawn(self.clone().wait_for_first_bytes(socket, address, eviction));
                }
                Err(error) => tracing::trace!(%address, %error, "connection closed"),
            }
            let max_silent_count = min_silent_count + self.capacity.count_free_sockets();
            if silent_sockets.len() > max_silent_count {
                silent_sockets.retain(|sender| !sender.is_closed());
                silent_sockets.drain(..silent_sockets.len().saturating_sub(max_silent_count));
            }
            // The spawned tasks close evicted sockets and pass on permits, so they must keep up with this loop.
            tokio::task::yield_now().await;
        }
    }

    async fn wait_for_first_bytes(
        self: Arc<Self>,
        socket: TcpStream,
        address: SocketAddr,
        eviction: oneshot::Receiver<()>,
    ) -> io::Result<()> {
        let socket = tokio::net::TcpStream::from_std(socket)?;
        let is_evicted = tokio::select! {
            _ = socket.readable() => false,
            result = timeout(scale_timeout(&socket, FIRST_BYTE_TIMEOUT)?, eviction) => result.is_ok(),
        };
        let socket = socket.into_std()?;
        match peek_class(&socket) {
            // After the timeout, the first bytes may be lost on the path. A busy reply would hide that from the dialer.
            Err(error) if error.kind() == io::ErrorKind::WouldBlock && is_evicted => {
                self.refuse_socket(socket, SHORT_QUEUE_TIMEOUT)
            }
            class => self.enqueue_socket(socket, address, class?),
        }
        Ok(())
    }

    fn enqueue_socket(self: &Arc<Self>, socket: TcpStream, address: SocketAddr, class: TrafficClass) {
        let Some(socket_permit) = self.capacity.try_acquire_socket(class) else {
            return self.refuse_socket(socket, self.capacity.record_refusal(class));
        };
        let queue_timeout = if class == TrafficClass::Cluster { SHORT_QUEUE_TIMEOUT } else { self.site_queue_timeout };
        let acceptor = self.clone();
        tokio::spawn(async move {
            match timeout(queue_timeout, acceptor.capacity.acquire_handshake(class)).await {
                Ok(handshake_permit) => drop(acceptor.admissions.send(Admission {
                    socket,
                    address,
                    class,
                    socket_permit,
                    handshake_permit,
                })),
                Err(_) => acceptor.refuse_socket(socket, acceptor.capacity.record_refusal(class)),
            }
        });
    }

    fn refuse_socket(&self, mut socket: TcpStream, retry_delay: Duration) {
        self.busy_replies.inc();
        // Closing a socket with unread bytes resets the connection, and the reply would not be retransmitted.
        let mut buffer = [0; FIRST_PACKET_BYTES];
        let first_byte = socket.read(&mut buffer).ok().map(|_| buffer[0]);
        // The reply fits an empty send buffer, so the write fails only if the peer is gone.
        let _ = socket.write_all(&busy::encode_busy_reply(first_byte, retry_delay));
    }
}
