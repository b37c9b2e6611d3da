//! The record layer against rustls's own, which shares none of its framing.

use std::io::{Read, Write};
use std::sync::Arc;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned, SupportedCipherSuite};
use shardfold_transport::{FrameReader, FrameWriter};

use super::*;

type RustlsStream = StreamOwned<ClientConnection, std::net::TcpStream>;

/// The client's `early_bytes` leave in the same write as the end of its handshake.
async fn connect_rustls(suite: SupportedCipherSuite, early_bytes: &[u8]) -> (RustlsStream, FrameReader, FrameWriter) {
    let credentials = CertificateAuthority::generate().unwrap().issue_credentials(&Identity::Coordinator("c".into()));
    let credentials = credentials.unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(credentials.ca_certificate.as_bytes()).unwrap()).unwrap();
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider.cipher_suites = vec![suite];
    let builder = ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions().unwrap();
    let mut config = builder.with_root_certificates(roots).with_no_client_auth();
    config.alpn_protocols = vec![b"shardfold/3".to_vec()];
    let mut session =
        ClientConnection::new(Arc::new(config), "coordinator.shardfold.invalid".try_into().unwrap()).unwrap();
    session.writer().write_all(early_bytes).unwrap();
    let (listener, address) = bind_loopback();
    let client = tokio::task::spawn_blocking(move || {
        let mut stream = StreamOwned::new(session, std::net::TcpStream::connect(address).unwrap());
        stream.flush().unwrap();
        stream
    });
    let server = TlsContext::new(&credentials).unwrap();
    let (reader, writer) = server.accept_allowing_anonymous(listener.accept().await.unwrap().0).await.unwrap().split();
    (client.await.unwrap(), reader, writer)
}

#[tokio::test]
async fn exchange_bytes_with_rustls_under_each_cipher() {
    use rustls::crypto::aws_lc_rs::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384};
    for suite in [TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384] {
        let expected: Vec<u8> = (0..500_000u32).map(|index| (index % 251) as u8).collect();
        let (mut stream, mut reader, mut writer) = connect_rustls(suite, &expected[..100]).await;
        let sent = expected.clone();
        let client = tokio::task::spawn_blocking(move || {
            stream.write_all(&sent[100..]).unwrap();
            stream.conn.send_close_notify();
            stream.flush().unwrap();
            let mut echoed = vec![0; sent.len()];
            stream.read_exact(&mut echoed).unwrap();
            echoed
        });
        let mut received = vec![0; expected.len()];
        reader.read_payload(&mut received).await.unwrap();
        assert_eq!(reader.read_payload(&mut [0]).await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
        writer.write_payload(&received).await.unwrap();
        assert!(received == expected && client.await.unwrap() == expected);
    }
}

#[tokio::test]
async fn deliver_nothing_after_a_changed_record() {
    let suite = rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
    let (mut stream, mut reader, _writer) = connect_rustls(suite, b"").await;
    let mut records = Vec::new();
    for (plaintext, change) in [(b"first", 0), (b"wrong", 1), (b"third", 0)] {
        stream.conn.writer().write_all(plaintext).unwrap();
        stream.conn.write_tls(&mut records).unwrap();
        *records.last_mut().unwrap() ^= change;
    }
    stream.sock.write_all(&records).unwrap();
    let mut received = [0; 64];
    let byte_count = reader.read_partial_payload(&mut received).await.unwrap();
    assert_eq!(&received[..byte_count], b"first");
    for _ in 0..2 {
        assert_eq!(reader.read_partial_payload(&mut received).await.unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}
