//! Leaves a site's blocks in its socket until a batch has arrived, so that a batch costs one wake-up and one turn at the
//! fold's lock. journal/receiver.md has the measurements.

use std::io;
use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use shardfold_transport::set_receive_threshold;
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

/// No byte waits longer for the rest of its batch, which may be compressed, slow or never sent.
pub const MAX_READ_DELAY: Duration = Duration::from_millis(50);
/// Fewer bytes usually arrive as one packet, or as one merged run of packets.
const MIN_THRESHOLD_BYTES: usize = 64 << 10;

/// The threshold of one socket.
#[derive(Default)]
pub struct ReadThreshold {
    /// `None` is the kernel's default of one byte.
    byte_count: Option<u32>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl ReadThreshold {
    /// Call it whenever a read is pending. The task is woken once `socket` has `awaited_bytes`, or any bytes after
    /// `MAX_READ_DELAY`.
    pub fn wait_for_bytes(
        &mut self,
        context: &mut Context,
        socket: &TcpStream,
        awaited_bytes: usize,
    ) -> io::Result<()> {
        let is_deferred = awaited_bytes >= MIN_THRESHOLD_BYTES
            && self.timer.get_or_insert_with(|| Box::pin(sleep(MAX_READ_DELAY))).as_mut().poll(context).is_pending();
        let byte_count = is_deferred.then_some(awaited_bytes as u32);
        if std::mem::replace(&mut self.byte_count, byte_count) != byte_count {
            set_receive_threshold(socket, byte_count.unwrap_or(1))?;
        }
        Ok(())
    }

    /// Call it after a read has returned bytes.
    pub fn finish_wait(&mut self) {
        self.timer = None;
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::task::Poll;

    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test]
    async fn report_a_short_batch_only_after_the_delay() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (socket, mut threshold, started_at) =
            (listener.accept().await.unwrap().0, ReadThreshold::default(), Instant::now());
        let mut wait_for_batch =
            |context: &mut Context| threshold.wait_for_bytes(context, &socket, MIN_THRESHOLD_BYTES).unwrap();
        poll_fn(|context| {
            wait_for_batch(context);
            Poll::Ready(())
        })
        .await;
        // Tokio assumes that an accepted socket is readable until a read has failed.
        assert_eq!(socket.try_read(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);
        sender.write_all(&[0; 100]).await.unwrap();
        let reading = poll_fn(|context| {
            wait_for_batch(context);
            socket.poll_read_ready(context)
        });
        tokio::time::timeout(Duration::from_secs(30), reading).await.unwrap().unwrap();
        assert!(started_at.elapsed() >= MAX_READ_DELAY);
        assert_eq!(socket.try_read(&mut [0; 200]).unwrap(), 100);
    }
}
