//! Measures the receiver's payload bytes per CPU-second over loopback TLS.
//!
//! Usage: `cargo run --release -p shardfold-transport --example throughput -- CONNECTION_COUNT BLOCK_BYTES`

use rustix::time::{ClockId, clock_gettime};
use shardfold_core::identity::Identity;
use shardfold_pki::CertificateAuthority;
use shardfold_transport::{ExpectedPeer, TlsContext, bind_listener};
use tokio::task::JoinSet;

const TOTAL_BYTES: usize = 4 << 30;

/// Runs `work` on a runtime of one thread, and prints that thread's efficiency.
fn measure_thread(label: &str, work: impl Future<Output = ()>) {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work);
    let time = clock_gettime(ClockId::ThreadCPUTime);
    let cpu_seconds = time.tv_sec as f64 + time.tv_nsec as f64 / 1e9;
    println!("{label}: {:.2} GB per CPU-second", TOTAL_BYTES as f64 / 1e9 / cpu_seconds);
}

fn main() {
    let arguments: Vec<usize> = std::env::args().skip(1).map(|argument| argument.parse().unwrap()).collect();
    let [connection_count, block_bytes] = arguments[..] else { panic!("expected CONNECTION_COUNT BLOCK_BYTES") };
    let block_count = TOTAL_BYTES / block_bytes / connection_count;
    let credentials = CertificateAuthority::generate().unwrap().issue_credentials(&Identity::Coordinator("c".into()));
    let tls = &TlsContext::new(&credentials.unwrap()).unwrap();
    let (address_sender, address_receiver) = tokio::sync::oneshot::channel::<String>();

    let receive_blocks = async move {
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        address_sender.send(listener.local_addr().unwrap().to_string()).unwrap();
        let mut tasks = JoinSet::new();
        for _ in 0..connection_count {
            let (mut reader, _) = tls.accept(listener.accept().await.unwrap().0).await.unwrap().split();
            tasks.spawn(async move {
                let mut block = vec![0; block_bytes];
                for _ in 0..block_count {
                    reader.read_message::<usize>(16).await.unwrap();
                    reader.read_payload(&mut block).await.unwrap();
                }
            });
        }
        tasks.join_all().await;
    };
    let send_blocks = async move {
        let address = address_receiver.await.unwrap();
        let mut tasks = JoinSet::new();
        for _ in 0..connection_count {
            let (_, mut writer) = tls.connect(&address, ExpectedPeer::AnyCoordinator).await.unwrap().split();
            tasks.spawn(async move {
                let block = vec![1; block_bytes];
                for index in 0..block_count {
                    writer.queue_message(&index).unwrap();
                    writer.write_payload(&block).await.unwrap();
                }
            });
        }
        tasks.join_all().await;
    };
    std::thread::scope(|scope| {
        scope.spawn(|| measure_thread("receiver", receive_blocks));
        scope.spawn(|| measure_thread("sender", send_blocks));
    });
}
