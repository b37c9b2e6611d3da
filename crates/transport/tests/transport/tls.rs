use std::time::Duration;

use shardfold_config::Credentials;
use shardfold_core::protocol::control::Request;
use shardfold_pki as pki;
use shardfold_transport::ControlClient;

use super::*;

#[tokio::test]
async fn connect_verifies_role_and_name() {
    let authority = CertificateAuthority::generate().unwrap();
    let site = build_context(&authority, SITE);
    let aggregator = build_context(&authority, Identity::Aggregator("a".into()));
    let (client, server) = run_handshake(&site, &aggregator, ExpectedPeer::Aggregator("a".into())).await;
    assert_eq!(client.unwrap().get_peer_identity(), Some(aggregator.get_identity()));
    assert_eq!(server.unwrap().get_peer_identity(), Some(&SITE));

    let unexpected =
        [ExpectedPeer::Aggregator("b".into()), ExpectedPeer::Coordinator("a".into()), ExpectedPeer::AnyCoordinator];
    for expected in unexpected {
        assert!(run_handshake(&site, &aggregator, expected.clone()).await.0.is_err(), "{expected:?}");
        assert!(run_handshake(&aggregator, &site, expected).await.0.is_err());
    }
}

#[tokio::test]
async fn accept_refuses_a_certificate_of_another_cluster() {
    let authority = CertificateAuthority::generate().unwrap();
    let foreign = CertificateAuthority::generate().unwrap().issue_credentials(&Identity::FIRST_OPERATOR).unwrap();
    let credentials = Credentials { ca_certificate: authority.get_certificate_pem().into(), ..foreign };
    let coordinator = build_context(&authority, Identity::Coordinator("c".into()));
    let (_, server) =
        run_handshake(&TlsContext::new(&credentials).unwrap(), &coordinator, ExpectedPeer::AnyCoordinator).await;
    assert!(server.is_err());
}

#[tokio::test]
async fn accept_admits_anonymous_peers_only_on_request() {
    let authority = CertificateAuthority::generate().unwrap();
    let coordinator = build_context(&authority, Identity::Coordinator("c".into()));
    let (listener, address) = bind_loopback();
    let client = ControlClient::new_anonymous(authority.get_certificate_pem(), vec![address]).unwrap();
    let caller = tokio::spawn(async move { client.call(&Request::GetDirectory, Duration::from_secs(60)).await });
    assert!(coordinator.accept(listener.accept().await.unwrap().0).await.is_err());
    let connection = coordinator.accept_allowing_anonymous(listener.accept().await.unwrap().0).await.unwrap();
    assert_eq!(connection.get_peer_identity(), None);
    caller.abort();
}

#[tokio::test]
async fn sign_request_takes_only_the_key_from_the_request() {
    let generated = CertificateAuthority::generate().unwrap();
    let authority =
        CertificateAuthority::from_pem(generated.get_certificate_pem(), &generated.get_private_key_pem()).unwrap();
    let key = rcgen::KeyPair::generate().unwrap();
    let mut parameters = rcgen::CertificateParams::new(["coordinator.shardfold.invalid".to_owned()]).unwrap();
    parameters.distinguished_name.push(rcgen::DnType::CommonName, "operator");
    let certificate =
        authority.sign_request(&parameters.serialize_request(&key).unwrap().pem().unwrap(), &SITE).unwrap();
    assert_eq!(pki::read_certificate(&certificate).unwrap().identity, SITE);

    let ca_certificate = authority.get_certificate_pem().to_owned();
    let site = TlsContext::new(&Credentials {
        ca_certificate,
        retired_ca_count: 0,
        certificate,
        private_key: key.serialize_pem(),
    })
    .unwrap();
    let coordinator = build_context(&generated, Identity::Coordinator("c".into()));
    assert!(run_handshake(&site, &coordinator, ExpectedPeer::AnyCoordinator).await.1.is_ok());
    assert!(run_handshake(&coordinator, &site, ExpectedPeer::AnyCoordinator).await.0.is_err());
}

#[test]
fn new_context_refuses_a_mismatched_key() {
    let credentials = CertificateAuthority::generate().unwrap().issue_credentials(&SITE).unwrap();
    let private_key = pki::generate_key_request().unwrap().private_key_pem;
    assert!(
        TlsContext::new(&Credentials { private_key, ..credentials }).err().unwrap().message.contains("private_key")
    );
}
