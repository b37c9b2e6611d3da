//! Under any record sizes, fragmentation and read sizes the reader gets the plaintext. After a changed byte of
//! ciphertext it gets a strict prefix.
#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use shardfold_core::identity::Identity;
use shardfold_pki::CertificateAuthority;
use shardfold_transport::{ExpectedPeer, TlsContext};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());
static CONTEXT: LazyLock<TlsContext> = LazyLock::new(|| {
    let credentials = CertificateAuthority::generate().unwrap().issue_credentials(&Identity::Coordinator("c".into()));
    TlsContext::new(&credentials.unwrap()).unwrap()
});

type Sizes = [u16; 4];

async fn check_stream(write_sizes: Sizes, fragment_sizes: Sizes, read_sizes: Sizes, changed_index: u32, mask: u8) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let mut server_side = TcpStream::connect(&address).await.unwrap();
    server_side.set_nodelay(true).unwrap();
    let accepting = tokio::spawn(CONTEXT.accept(listener.accept().await.unwrap().0));
    let connecting = tokio::spawn(async move { CONTEXT.connect(&address, ExpectedPeer::AnyCoordinator).await });
    let mut client_side = listener.accept().await.unwrap().0;
    // A reset leaves no port in TIME_WAIT.
    client_side.set_zero_linger().unwrap();
    let server = tokio::select! {
        server = accepting => server.unwrap().unwrap(),
        result = copy_bidirectional(&mut client_side, &mut server_side) => panic!("the relay ended: {result:?}"),
    };
    server.get_socket().set_zero_linger().unwrap();
    let ((mut reader, _writer), (_reader, mut writer)) = (server.split(), connecting.await.unwrap().unwrap().split());

    let parts = write_sizes.map(|size| (0..=size).map(|index| (index % 251) as u8).collect::<Vec<_>>());
    let (expected, mut ciphertext, mut received) = (parts.concat(), Vec::new(), Vec::new());
    tokio::spawn(async move {
        for part in parts {
            writer.write_payload(&part).await.unwrap();
        }
    });
    let byte_count = client_side.read_to_end(&mut ciphertext).await.unwrap();
    ciphertext[changed_index as usize % byte_count] ^= mask;
    let relay = tokio::spawn(async move {
        let mut unsent = &ciphertext[..];
        for size in fragment_sizes.map(usize::from).into_iter().chain([byte_count]) {
            server_side.write_all(unsent.split_off(..size.min(unsent.len())).unwrap()).await?;
            tokio::task::yield_now().await;
        }
        server_side.shutdown().await
    });
    for size in read_sizes.into_iter().chain([4096]).cycle() {
        let mut output = vec![0; usize::from(size) + 1];
        let Ok(count) = reader.read_partial_payload(&mut output).await else { break };
        received.extend_from_slice(&output[..count]);
    }
    relay.abort();
    assert!(expected.starts_with(&received));
    assert_eq!(received.len() == expected.len(), mask == 0);
}

fuzz_target!(|input: (Sizes, Sizes, Sizes, u32, u8)| {
    RUNTIME.block_on(check_stream(input.0, input.1, input.2, input.3, input.4));
});
