//! Collective calls of two ranks in one process. They need no cluster.

use std::sync::Arc;
use std::time::Duration;

use shardfold_client::{Client, MemoryTensor, PartPosition, RangeSink, RangeSource, Rank, generate_rank_credentials};
use shardfold_config::Profile;
use shardfold_core::error::Result;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;

/// A pause of the test's process for half of this time would fail both ranks.
const RANK_TIMEOUT: Duration = Duration::from_secs(30);

/// Forwards one connection to `target`, and withholds the responses once `is_withholding` is cancelled.
async fn forward_connection(listener: TcpListener, target: String, is_withholding: CancellationToken) {
    let (mut client, mut server) = (listener.accept().await.unwrap().0, TcpStream::connect(target).await.unwrap());
    let ((mut requests, mut to_client), (mut responses, mut to_server)) = (client.split(), server.split());
    let responding = is_withholding.run_until_cancelled(tokio::io::copy(&mut responses, &mut to_client));
    _ = tokio::join!(responding, tokio::io::copy(&mut requests, &mut to_server));
    std::future::pending().await
}

/// Returns two ranks, of which the second dials the listener instead of the first one's address, which is returned too.
async fn prepare_ranks(timeout: Duration) -> (Client, [Rank; 2], TcpListener, String) {
    let credentials = generate_rank_credentials().unwrap();
    let profile = Profile::new(vec!["127.0.0.1:1".into()], credentials.clone());
    let listeners = [0, 1].map(|index| (index, std::net::TcpListener::bind("127.0.0.1:0").unwrap()));
    let mut addresses: Vec<_> =
        listeners.iter().map(|(_, listener)| listener.local_addr().unwrap().to_string()).collect();
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let target = std::mem::replace(&mut addresses[0], proxy.local_addr().unwrap().to_string());
    let build_rank = |(index, listener)| Rank {
        index,
        listener,
        addresses: addresses.clone(),
        credentials: credentials.clone(),
        parts: Vec::new(),
    };
    (Client::new(&profile).unwrap().with_timeout(timeout), listeners.map(build_rank), proxy, target)
}

/// An empty tensor, which is neither read nor written.
struct EmptyTensor;

impl RangeSource for EmptyTensor {
    fn read_range(&self, _offset: u64, _buffer: &mut [u8]) -> Result<()> {
        Ok(())
    }
}

impl RangeSink for EmptyTensor {
    fn write_range(&self, _offset: u64, _bytes: &[u8]) -> Result<()> {
        Ok(())
    }
}

/// The list of 4.5 MB takes at least 13 s, in which rank 0 is never silent.
#[tokio::test]
async fn receive_a_list_of_parts_for_longer_than_the_timeout() {
    let (client, mut ranks, proxy, target) = prepare_ranks(Duration::from_secs(10)).await;
    let name = "€".repeat(1_500_000);
    let tensor = MemoryTensor { name: name.clone(), dtype: "F32".into(), shape: vec![0], bytes: Arc::new(EmptyTensor) };
    ranks[0].parts.push(((tensor, Arc::new(EmptyTensor)), PartPosition { tensor_shape: vec![0], offsets: vec![0] }));
    tokio::spawn(async move {
        let (mut client, mut server) = (proxy.accept().await.unwrap().0, TcpStream::connect(target).await.unwrap());
        let ((mut requests, mut to_client), (mut responses, mut to_server)) = (client.split(), server.split());
        let responding = async {
            let mut buffer = vec![0; 32 << 10];
            while let Ok(byte_count @ 1..) = responses.read(&mut buffer).await
                && to_client.write_all(&buffer[..byte_count]).await.is_ok()
            {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        _ = tokio::join!(responding, tokio::io::copy(&mut requests, &mut to_server));
    });
    let calls = ranks.map(|rank| client.run_collective(rank, async |_, tensors| Ok(tensors[0].0.name == name)));
    assert_eq!(futures::future::join_all(calls).await, [Ok(true), Ok(true)]);
}

/// An expected failure. Rank 1 cannot tell the withheld replies from a rank 0 that stopped before it had done its work.
#[tokio::test]
#[should_panic(expected = "known bug K32")]
async fn agree_on_the_outcome_without_the_last_replies_of_rank_0() {
    let (client, ranks, proxy, target) = prepare_ranks(RANK_TIMEOUT).await;
    let is_withholding = CancellationToken::new();
    tokio::spawn(forward_connection(proxy, target, is_withholding.clone()));

    let calls = ranks.map(|rank| {
        let (index, is_withholding) = (rank.index, &is_withholding);
        client.run_collective(rank, async move |_, _| {
            if index == 1 {
                is_withholding.cancel();
            }
            Ok(())
        })
    });
    let outcomes = futures::future::join_all(calls).await;
    assert!(is_withholding.is_cancelled(), "{outcomes:?}");
    assert_eq!(outcomes[0].is_ok(), outcomes[1].is_ok(), "known bug K32: {outcomes:?}");
}
