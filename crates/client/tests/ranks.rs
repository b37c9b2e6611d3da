//! Collective calls of two ranks in one process. They need no cluster.

use std::time::Duration;

use shardfold_client::{Client, Rank, generate_rank_credentials};
use shardfold_config::Profile;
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

/// An expected failure. Rank 1 cannot tell the withheld replies from a rank 0 that stopped before it had done its work.
#[tokio::test]
#[should_panic(expected = "known bug K32")]
async fn agree_on_the_outcome_without_the_last_replies_of_rank_0() {
    let credentials = generate_rank_credentials().unwrap();
    let profile = Profile::new(vec!["127.0.0.1:1".into()], credentials.clone());
    let client = Client::new(&profile).unwrap().with_timeout(RANK_TIMEOUT);
    let listeners = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let mut addresses: Vec<_> = listeners.iter().map(|listener| listener.local_addr().unwrap().to_string()).collect();
    let (proxy, is_withholding) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), CancellationToken::new());
    let target = std::mem::replace(&mut addresses[0], proxy.local_addr().unwrap().to_string());
    tokio::spawn(forward_connection(proxy, target, is_withholding.clone()));

    let calls = listeners.into_iter().enumerate().map(|(index, listener)| {
        let (addresses, credentials, is_withholding) = (addresses.clone(), credentials.clone(), &is_withholding);
        client.run_collective(Rank { index, listener, addresses, credentials, parts: Vec::new() }, async move |_, _| {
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
