use std::time::Duration;

use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::ids::RoundId;
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::view::ClusterStatus;
use shardfold_core::settings::{NodeRole, NodeSpec};
use shardfold_transport::ControlClient;

use super::*;

const RETRY_TIMEOUT: Duration = Duration::from_secs(120);

/// Starts a coordinator that answers one request on each connection, and returns its address.
fn start_coordinator(authority: &CertificateAuthority, response: Response) -> String {
    let tls = build_context(authority, Identity::Coordinator("c".into()));
    let (listener, address) = bind_loopback();
    tokio::spawn(async move {
        loop {
            let respond = async {
                let (mut reader, mut writer) = tls.accept(listener.accept().await?.0).await?.split();
                reader.read_message::<Request>(1000).await?;
                writer.send_message(&response).await
            };
            let _: io::Result<()> = respond.await;
        }
    });
    address
}

fn build_redirect(private_address: &str, public_address: &str) -> Response {
    Response::NotLeader(Some(NodeSpec {
        name: "c".into(),
        role: NodeRole::Coordinator,
        private_address: private_address.into(),
        public_address: public_address.into(),
        failure_domain: String::new(),
    }))
}

#[tokio::test]
async fn follow_redirects_to_the_address_for_the_identity() {
    let authority = CertificateAuthority::generate().unwrap();
    let private_address = start_coordinator(&authority, Response::Done);
    let public_address = start_coordinator(&authority, Response::Pending);
    let follower = start_coordinator(&authority, build_redirect(&private_address, &public_address));
    for (identity, expected) in [(Identity::Aggregator("a".into()), Response::Done), (SITE, Response::Pending)] {
        let client = ControlClient::new(build_context(&authority, identity), vec![follower.clone()]);
        // The second call finds its pooled connection closed.
        for _ in 0..2 {
            assert_eq!(client.call(&Request::GetDirectory, RETRY_TIMEOUT).await, Ok(expected.clone()));
        }
    }
}

#[tokio::test]
async fn skip_a_silent_leader_that_a_follower_still_names() {
    let authority = CertificateAuthority::generate().unwrap();
    let (_silent_listener, silent) = bind_loopback();
    let follower = start_coordinator(&authority, build_redirect(&silent, &silent));
    let leader = start_coordinator(&authority, Response::Done);
    let client = ControlClient::new(build_context(&authority, SITE), vec![silent, follower, leader]);
    assert_eq!(client.call(&Request::GetDirectory, RETRY_TIMEOUT).await, Ok(Response::Done));
}

#[tokio::test]
async fn abandon_a_dial_before_its_timeout_if_another_coordinator_answers() {
    let authority = CertificateAuthority::generate().unwrap();
    // A listener whose backlog is full drops every SYN.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(0).unwrap();
    let blocked = listener.local_addr().unwrap();
    let _queued = tokio::net::TcpStream::connect(blocked).await.unwrap();
    let addresses = vec![blocked.to_string(), start_coordinator(&authority, Response::Done)];
    let client = ControlClient::new(build_context(&authority, SITE), addresses);
    let started_at = std::time::Instant::now();
    assert_eq!(client.call(&Request::GetDirectory, RETRY_TIMEOUT).await, Ok(Response::Done));
    assert!(started_at.elapsed() < Duration::from_secs(2), "{:?}", started_at.elapsed());
}

#[tokio::test]
async fn prefer_the_status_of_a_leader() {
    let authority = CertificateAuthority::generate().unwrap();
    let build_status = |leader: Option<&str>, warnings: &[&str]| {
        let warnings = warnings.iter().map(|warning| warning.to_string()).collect();
        Response::Status(Box::new(ClusterStatus { leader: leader.map(Into::into), warnings, ..Default::default() }))
    };
    for (second, expected) in [
        (build_status(Some("c"), &[]), build_status(Some("c"), &[])),
        (build_status(None, &["a", "b"]), build_status(None, &["a", "b"])),
    ] {
        let addresses = [build_status(None, &["a"]), second].map(|status| start_coordinator(&authority, status));
        let client = ControlClient::new(build_context(&authority, Identity::FIRST_OPERATOR), addresses.into());
        assert_eq!(client.call(&Request::GetStatus, RETRY_TIMEOUT).await, Ok(expected));
    }
}

#[tokio::test]
async fn report_refusals_timeouts_and_foreign_clusters() {
    let authority = CertificateAuthority::generate().unwrap();
    let call = async |address: String, retry_for| {
        let client = ControlClient::new(build_context(&authority, SITE), vec![address]);
        client.call(&Request::GetDirectory, retry_for).await.unwrap_err()
    };
    let refusal = Error::new(ErrorCode::Late, "late");
    assert_eq!(call(start_coordinator(&authority, Response::Error(refusal.clone())), RETRY_TIMEOUT).await, refusal);

    let follower = start_coordinator(&authority, Response::NotLeader(None));
    let error = call(follower.clone(), Duration::from_millis(100)).await;
    assert!(error.code == ErrorCode::Unavailable && error.message.contains(&follower), "{error}");

    let foreign = start_coordinator(&CertificateAuthority::generate().unwrap(), Response::Done);
    assert_eq!(call(foreign, RETRY_TIMEOUT).await.code, ErrorCode::Unauthorized);
}

#[tokio::test]
async fn keep_the_connection_to_a_leader_that_responds_ever_more_slowly() {
    let authority = CertificateAuthority::generate().unwrap();
    let tls = build_context(&authority, Identity::Coordinator("c".into()));
    let (listener, address) = bind_loopback();
    let delays = [1400, 2200].map(Duration::from_millis);
    tokio::spawn(async move {
        let (mut reader, mut writer) = tls.accept(listener.accept().await?.0).await?.split();
        for delay in delays {
            reader.read_message::<Request>(1000).await?;
            tokio::time::sleep(delay).await;
            writer.send_message(&Response::Done).await?;
        }
        io::Result::Ok(())
    });
    let client = ControlClient::new(build_context(&authority, SITE), vec![address]);
    for _ in delays {
        assert_eq!(client.call(&Request::GetDirectory, Duration::ZERO).await, Ok(Response::Done));
    }
}

#[tokio::test]
async fn wait_longer_in_the_call_after_a_timeout() {
    let authority = CertificateAuthority::generate().unwrap();
    let tls = build_context(&authority, Identity::Coordinator("c".into()));
    let (listener, address) = bind_loopback();
    tokio::spawn(async move {
        let _unanswered = tls.accept(listener.accept().await?.0).await?;
        let (mut reader, mut writer) = tls.accept(listener.accept().await?.0).await?.split();
        reader.read_message::<Request>(1000).await?;
        tokio::time::sleep(Duration::from_millis(2500)).await;
        writer.send_message(&Response::Done).await
    });
    let client = ControlClient::new(build_context(&authority, SITE), vec![address]);
    let call = || client.call(&Request::GetDirectory, Duration::ZERO);
    assert_eq!(call().await.unwrap_err().code, ErrorCode::Unavailable);
    assert_eq!(call().await, Ok(Response::Done));
}

/// Starts a coordinator that accepts one connection and answers its request after `delay`, and returns its address.
fn start_slow_leader(authority: &CertificateAuthority, delay: Duration) -> String {
    let tls = build_context(authority, Identity::Coordinator("c".into()));
    let (listener, address) = bind_loopback();
    tokio::spawn(async move {
        let (mut reader, mut writer) = tls.accept(listener.accept().await?.0).await?.split();
        reader.read_message::<Request>(1000).await?;
        tokio::time::sleep(delay).await;
        writer.send_message(&Response::Pending).await
    });
    address
}

#[tokio::test]
async fn wait_for_a_late_response_only_while_no_other_coordinator_leads() {
    let authority = CertificateAuthority::generate().unwrap();
    let call = async |addresses| {
        let client = ControlClient::new(build_context(&authority, SITE), addresses);
        client.call(&Request::GetDirectory, Duration::from_secs(10)).await
    };
    let [busy, deposed] = [5, 12].map(|seconds| start_slow_leader(&authority, Duration::from_secs(seconds)));
    let [follower, successor] =
        [build_redirect(&busy, &busy), Response::Done].map(|response| start_coordinator(&authority, response));
    let responses = tokio::join!(call(vec![busy, follower]), call(vec![deposed, successor]));
    assert_eq!(responses, (Ok(Response::Pending), Ok(Response::Done)));
}

/// The first attempt takes all of `retry_for`, so no second one may follow.
#[tokio::test]
async fn count_the_whole_wait_for_a_late_response() {
    let authority = CertificateAuthority::generate().unwrap();
    let stopped_leader = start_slow_leader(&authority, RETRY_TIMEOUT);
    let client = ControlClient::new(build_context(&authority, SITE), vec![stopped_leader]);
    let error = client.call(&Request::GetDirectory, Duration::from_secs(3)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert!(error.message.contains("the response timed out, and no other coordinator confirms"), "{error}");
}

#[tokio::test]
async fn wait_beyond_the_timeout_for_a_confirmed_leader_or_a_heartbeat() {
    let authority = CertificateAuthority::generate().unwrap();
    let call = async |addresses, request| {
        let client = ControlClient::new(build_context(&authority, SITE), addresses);
        client.call(&request, Duration::from_secs(5)).await
    };
    let [confirmed, single] = [(); 2].map(|()| start_slow_leader(&authority, Duration::from_secs(8)));
    let tls = build_context(&authority, Identity::Coordinator("c".into()));
    let ((listener, follower), redirect) = (bind_loopback(), build_redirect(&confirmed, &confirmed));
    tokio::spawn(async move {
        let (mut reader, mut writer) = tls.accept(listener.accept().await?.0).await?.split();
        while reader.read_message::<Request>(1000).await.is_ok() {
            writer.send_message(&redirect).await?;
        }
        io::Result::Ok(())
    });
    let heartbeat = Request::PollSite { round: RoundId(1), known_serial: 0, report: Default::default() };
    let responses = tokio::join!(call(vec![confirmed, follower], Request::GetDirectory), call(vec![single], heartbeat));
    assert_eq!(responses, (Ok(Response::Pending), Ok(Response::Pending)));
}

#[tokio::test]
async fn retry_on_one_connection_during_an_election() {
    let authority = CertificateAuthority::generate().unwrap();
    let tls = build_context(&authority, Identity::Coordinator("c".into()));
    let (listener, address) = bind_loopback();
    tokio::spawn(async move {
        let (mut reader, mut writer) = tls.accept(listener.accept().await?.0).await?.split();
        let overload = Response::Error(Error::new(ErrorCode::Overloaded, "resuming"));
        for response in [Response::NotLeader(None), Response::NotLeader(None), overload, Response::Done] {
            reader.read_message::<Request>(1000).await?;
            writer.send_message(&response).await?;
        }
        io::Result::Ok(())
    });
    let client = ControlClient::new(build_context(&authority, SITE), vec![address]);
    assert_eq!(client.call(&Request::GetDirectory, Duration::from_secs(10)).await, Ok(Response::Done));
}

#[tokio::test]
async fn wait_only_briefly_for_a_stopped_coordinator_that_no_other_follows() {
    let authority = CertificateAuthority::generate().unwrap();
    let tls = build_context(&authority, Identity::Coordinator("c".into()));
    let ((stopped_listener, stopped), (listener, successor)) = (bind_loopback(), bind_loopback());
    // The successor is elected after the client's third dial to the stopped leader, whose doubled timeout would be 8 s.
    let (dial_sender, dial_count) = tokio::sync::watch::channel(0);
    tokio::spawn(async move {
        let mut sockets = Vec::new();
        while let Ok(socket) = stopped_listener.accept().await {
            sockets.push(socket);
            dial_sender.send_replace(sockets.len());
        }
    });
    let mut dials = dial_count.clone();
    tokio::spawn(async move {
        loop {
            let respond = async {
                let (mut reader, mut writer) = tls.accept(listener.accept().await?.0).await?.split();
                reader.read_message::<Request>(1000).await?;
                let is_elected = *dial_count.borrow() >= 3;
                writer.send_message(if is_elected { &Response::Done } else { &Response::NotLeader(None) }).await
            };
            let _: io::Result<()> = respond.await;
        }
    });
    let client = ControlClient::new(build_context(&authority, SITE), vec![stopped, successor]);
    let call = tokio::spawn(async move { client.call(&Request::GetDirectory, RETRY_TIMEOUT).await });
    dials.wait_for(|&count| count >= 3).await.unwrap();
    let response = tokio::time::timeout(Duration::from_secs(7), call).await;
    assert_eq!(response.expect("the client waited for the handshake's timeout").unwrap(), Ok(Response::Done));
}

#[tokio::test]
async fn finish_a_slow_handshake_that_the_coordinator_has_begun() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let authority = CertificateAuthority::generate().unwrap();
    let (leader, (listener, relay)) = (start_coordinator(&authority, Response::Done), bind_loopback());
    tokio::spawn(async move {
        let (mut client_reader, mut client_writer) = listener.accept().await?.0.into_split();
        let (mut leader_reader, mut leader_writer) = tokio::net::TcpStream::connect(leader).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut client_reader, &mut leader_writer).await });
        client_writer.write_u8(leader_reader.read_u8().await?).await?;
        tokio::time::sleep(Duration::from_secs(3)).await;
        tokio::io::copy(&mut leader_reader, &mut client_writer).await
    });
    let client = ControlClient::new(build_context(&authority, SITE), vec![relay]);
    assert_eq!(client.call(&Request::GetDirectory, Duration::ZERO).await, Ok(Response::Done));
}
