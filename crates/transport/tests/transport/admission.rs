use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use shardfold_transport::{Admission, AdmissionLimits, Listener, SHORT_QUEUE_TIMEOUT, TrafficClass, get_retry_delay};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;

use super::*;

const HANDSHAKE_COUNT: usize = 8;

struct Fixture {
    authority: CertificateAuthority,
    listener: Listener,
    address: String,
    busy_replies: Counter,
}

impl Fixture {
    fn new() -> Self {
        let ((socket, address), busy_replies) = (bind_loopback(), Counter::default());
        let limits = AdmissionLimits {
            handshake_count: HANDSHAKE_COUNT,
            spare_socket_count: 0,
            site_queue_timeout: SHORT_QUEUE_TIMEOUT,
        };
        let listener = Listener::start(socket, limits, busy_replies.clone()).unwrap();
        Self { authority: CertificateAuthority::generate().unwrap(), listener, address, busy_replies }
    }

    fn start_dial(&self, class: TrafficClass) -> JoinHandle<io::Result<()>> {
        let tls = match class {
            TrafficClass::Cluster => build_context(&self.authority, Identity::Aggregator("a".into())),
            TrafficClass::Site => build_context(&self.authority, SITE),
            TrafficClass::Reader => build_context(&self.authority, SITE).with_traffic_class(class),
        };
        let address = self.address.clone();
        tokio::spawn(async move { tls.connect(&address, ExpectedPeer::AnyCoordinator).await.map(drop) })
    }

    async fn admit_dials(&mut self, class: TrafficClass, dial_count: usize) -> Vec<Admission> {
        let mut admissions = Vec::new();
        for _ in 0..dial_count {
            self.start_dial(class);
            admissions.push(self.listener.accept_connection().await);
        }
        assert!(admissions.iter().all(|admission| admission.class == class));
        admissions
    }

    async fn expect_busy_reply(&self, class: TrafficClass) {
        let error = self.start_dial(class).await.unwrap().unwrap_err();
        let retry_delay = get_retry_delay(&error).unwrap_or_else(|| panic!("{error}"));
        assert!((Duration::from_millis(80)..Duration::from_millis(200)).contains(&retry_delay), "{error}");
    }
}

#[tokio::test]
async fn admit_each_class_while_the_lower_ones_get_busy_replies() {
    let (mut fixture, mut admissions) = (Fixture::new(), Vec::new());
    for (class, expected_count) in [(TrafficClass::Reader, 5), (TrafficClass::Site, 2), (TrafficClass::Cluster, 1)] {
        admissions.extend(fixture.admit_dials(class, expected_count).await);
        fixture.expect_busy_reply(class).await;
    }
    assert_eq!(fixture.busy_replies.get(), 3);
    admissions.clear();
    fixture.admit_dials(TrafficClass::Reader, 5).await;
}

#[tokio::test]
async fn refuse_an_http_client_in_http() {
    let mut fixture = Fixture::new();
    let _admissions = fixture.admit_dials(TrafficClass::Reader, 5).await;
    let (mut socket, mut reply) = (TcpStream::connect(&fixture.address).await.unwrap(), String::new());
    socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    socket.read_to_string(&mut reply).await.unwrap();
    assert!(reply.starts_with("HTTP/1.1 503 ") && reply.contains("\r\nRetry-After: 1\r\n"), "{reply}");
}

#[tokio::test]
async fn evict_the_oldest_silent_socket_for_a_new_one() {
    let (mut fixture, mut sockets) = (Fixture::new(), Vec::new());
    for _ in 0..=3 * HANDSHAKE_COUNT {
        sockets.push(TcpStream::connect(&fixture.address).await.unwrap());
    }
    assert_eq!(sockets[0].read_to_end(&mut Vec::new()).await.unwrap(), 7);
    assert_eq!(fixture.busy_replies.get(), 1);
    fixture.admit_dials(TrafficClass::Site, 7).await;
}

#[tokio::test]
async fn end_a_stalled_handshake_only_for_a_refusal_of_its_own_or_a_higher_class() {
    let mut fixture = Fixture::new();
    let mut admissions = fixture.admit_dials(TrafficClass::Site, 7).await;
    let stalled = admissions[0].handshake_permit.run_handshake(std::future::pending::<io::Result<()>>());
    let mut stalled = std::pin::pin!(stalled);
    assert!(tokio::time::timeout(Duration::from_millis(2100), &mut stalled).await.is_err());
    fixture.expect_busy_reply(TrafficClass::Reader).await;
    assert!(futures::poll!(&mut stalled).is_pending());
    fixture.expect_busy_reply(TrafficClass::Site).await;
    assert_eq!(stalled.await.unwrap_err().kind(), io::ErrorKind::TimedOut);
}

#[tokio::test]
async fn release_the_port_with_the_listener() {
    let Fixture { listener, address, .. } = Fixture::new();
    drop(listener);
    bind_listener(address.parse().unwrap()).unwrap();
}
