use std::time::Duration;

use futures::FutureExt;
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};
use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::protocol::hello::Hello;
use shardfold_transport::{FrameDecoder, FrameReader, FrameWriter};
use tokio::sync::mpsc::UnboundedSender;

use super::*;

async fn connect_pair() -> [(FrameReader, FrameWriter); 2] {
    let authority = CertificateAuthority::generate().unwrap();
    let (site, server) =
        (build_context(&authority, SITE), build_context(&authority, Identity::Coordinator("c".into())));
    let (client, server) = run_handshake(&site, &server, ExpectedPeer::AnyCoordinator).await;
    [client.unwrap().split(), server.unwrap().split()]
}

/// Sizes are log-uniform up to 1 MiB, so they fall on both sides of every buffer size.
fn generate_payloads(seed: u64) -> impl Iterator<Item = Vec<u8>> {
    let mut generator = StdRng::seed_from_u64(seed);
    (0..1000).map(move |_| {
        let size_limit = 1 << generator.random_range(0..=20);
        let mut payload = vec![0; generator.random_range(0..size_limit)];
        generator.fill_bytes(&mut payload);
        payload
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn transfer_messages_and_payloads_in_both_directions() {
    let mut tasks = tokio::task::JoinSet::new();
    for (seed, (mut reader, mut writer)) in (0..).zip(connect_pair().await) {
        tasks.spawn(async move {
            for (index, payload) in generate_payloads(seed).enumerate() {
                writer.queue_message(&index).unwrap();
                match index % 3 {
                    0 => writer.queue_message(&payload).unwrap(),
                    _ => writer.write_payload(&payload).await.unwrap(),
                }
            }
            writer.flush().await.unwrap();
        });
        tasks.spawn(async move {
            for (index, expected) in generate_payloads(1 - seed).enumerate() {
                assert_eq!(reader.read_message::<usize>(10).await.unwrap(), index);
                let mut payload = vec![0; expected.len()];
                match index % 3 {
                    0 => payload = reader.read_message(2 << 20).await.unwrap(),
                    _ => reader.read_payload(&mut payload).await.unwrap(),
                }
                assert!(payload == expected, "payload {index} differs");
            }
            assert_eq!(reader.read_message::<()>(10).await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
        });
    }
    tasks.join_all().await;
}

#[tokio::test]
async fn continue_a_frame_after_cancellation() {
    let [(_, mut writer), (mut reader, _writer)] = connect_pair().await;
    let expected = "0123456789".repeat(2_000_000);
    writer.queue_message(&expected).unwrap();
    let mut cancellation_count = 0;
    let message: String = loop {
        writer.flush().now_or_never().transpose().unwrap();
        match reader.read_message(32 << 20).now_or_never() {
            Some(message) => break message.unwrap(),
            None => cancellation_count += 1,
        }
        tokio::task::yield_now().await;
    };
    assert!(message == expected && cancellation_count > 1);
}

#[tokio::test]
async fn refuse_oversized_and_mistyped_frames() {
    let [(mut client_reader, mut client_writer), (mut server_reader, mut server_writer)] = connect_pair().await;
    client_writer.send_message(&"x".repeat(99)).await.unwrap();
    assert!(server_reader.read_message::<String>(100).await.unwrap_err().to_string().contains("101 bytes"));
    server_writer.send_message(&(1u8, 2u8)).await.unwrap();
    assert_eq!(client_reader.read_message::<u8>(100).await.unwrap_err().kind(), io::ErrorKind::Unsupported);
    server_writer.write_payload(&[2, 0, 0, 0, 1, 2]).await.unwrap();
    assert!(client_reader.read_message::<u8>(100).await.unwrap_err().to_string().contains("trailing"));
}

#[tokio::test]
async fn read_a_message_of_a_later_release() {
    #[derive(serde::Serialize)]
    struct LaterError {
        added_field: Vec<u32>,
        message: &'static str,
        code: &'static str,
    }
    let [(_, mut writer), (mut reader, _writer)] = connect_pair().await;
    writer.send_message(&LaterError { added_field: vec![1], message: "text", code: "added_code" }).await.unwrap();
    assert_eq!(reader.read_message::<Error>(100).await.unwrap(), Error::new(ErrorCode::Other, "text"));
    assert_eq!(reader.get_peer_hello(), Some(&Hello::build_local()));
}

#[test]
fn allocate_for_received_bytes_not_the_declared_length() {
    let mut decoder = FrameDecoder::default();
    decoder.get_unfilled(usize::MAX).unwrap().copy_from_slice(&u32::MAX.to_le_bytes());
    decoder.mark_filled(4);
    assert!(decoder.get_unfilled(usize::MAX).unwrap().len() <= 4096);
}

/// Returns the unused writer of the receiving end.
async fn add_stripe(writer: &mut FrameWriter, arrivals: &UnboundedSender<FrameReader>) -> FrameWriter {
    let [(_, mut stripe_writer), (mut stripe_reader, reverse_writer)] = connect_pair().await;
    stripe_writer.send_message(&()).await.unwrap();
    stripe_reader.read_message::<()>(8).await.unwrap();
    arrivals.send(stripe_reader).unwrap();
    writer.add_stripe(async { Ok(stripe_writer) });
    reverse_writer
}

fn count_received_bytes(reverse_writer: &FrameWriter) -> u64 {
    shardfold_transport::read_tcp_info(reverse_writer.get_socket()).unwrap().tcpi_bytes_received
}

#[tokio::test(flavor = "multi_thread")]
async fn use_later_stripes_only_when_earlier_ones_are_full() {
    let [(_, mut writer), (mut reader, _)] = connect_pair().await;
    let (arrivals, mut stripes) = (reader.accept_stripes(), Vec::new());
    for _ in 0..4 {
        stripes.push(add_stripe(&mut writer, &arrivals).await);
    }
    let initial_counts: Vec<_> = stripes.iter().map(count_received_bytes).collect();
    let count_stream_bytes = |index: usize| count_received_bytes(&stripes[index]) - initial_counts[index];
    for index in 0..8usize {
        writer.send_message(&index).await.unwrap();
        assert_eq!(reader.read_message::<usize>(8).await.unwrap(), index);
    }
    assert_eq!([0, 1, 2, 3].map(|index| count_stream_bytes(index) > 0), [true, false, false, false]);

    let expected: Vec<u8> = (0..16_000_000u32).flat_map(u32::to_le_bytes).collect();
    let mut payload = vec![0; expected.len()];
    let receiving = async {
        while (0..4).any(|index| count_stream_bytes(index) < 30_000) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        reader.read_payload(&mut payload).await
    };
    let transfer = async { tokio::try_join!(writer.write_payload(&expected), receiving) };
    tokio::time::timeout(Duration::from_secs(120), transfer).await.unwrap().unwrap();
    assert!(payload == expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_the_order_while_stripes_join() {
    let [(_, mut writer), (mut reader, _)] = connect_pair().await;
    let arrivals = reader.accept_stripes();
    writer.add_stripe(async { Err(io::ErrorKind::ConnectionRefused.into()) });
    let sending = async {
        let mut reverse_writers = Vec::new();
        for (index, payload) in generate_payloads(3).enumerate() {
            if index % 200 == 100 {
                reverse_writers.push(add_stripe(&mut writer, &arrivals).await);
            }
            writer.queue_message(&index).unwrap();
            writer.write_payload(&payload).await.unwrap();
        }
        reverse_writers
    };
    let receiving = async {
        for (index, expected) in generate_payloads(3).enumerate() {
            assert_eq!(reader.read_message::<usize>(8).await.unwrap(), index);
            let mut payload = vec![0; expected.len()];
            reader.read_payload(&mut payload).await.unwrap();
            assert!(payload == expected, "index={index}");
        }
    };
    let (reverse_writers, ()) = tokio::join!(sending, receiving);
    assert!(reverse_writers.iter().map(count_received_bytes).sum::<u64>() > 100_000 * reverse_writers.len() as u64);
}

#[tokio::test]
async fn fail_the_stream_when_a_stripe_closes() {
    let [(_, _writer), (mut reader, _)] = connect_pair().await;
    let [peer, (stripe_reader, _)] = connect_pair().await;
    reader.accept_stripes().send(stripe_reader).unwrap();
    drop(peer);
    assert_eq!(reader.read_message::<()>(8).await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
}
