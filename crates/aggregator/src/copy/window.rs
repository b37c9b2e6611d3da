//! Flow control of a sum's bytes between aggregators.
//!
//! The receiver acknowledges what it has read, and the sender keeps at most a window unacknowledged. That bounds the
//! socket buffers at both ends while the kernel still tunes them. `SO_SNDBUF` and `SO_RCVBUF` would end that tuning,
//! and a stock kernel caps them at 416 KiB.

use std::io;
use std::time::Duration;

use shardfold_transport::{FrameReader, FrameWriter};
use tokio::time::{Instant, timeout};

use crate::budget::MIN_COPY_WINDOW_BYTES;
use crate::reply::{MAX_MESSAGE_BYTES, WRITE_TIMEOUT};

/// How long a peer may send nothing.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a forwarded sum waits, at either end, for the stream of an earlier one to finish.
pub(super) const PERMIT_TIMEOUT: Duration = Duration::from_millis(100);
/// The largest write, and what an acknowledgement usually covers. Every window has room for both.
const STEP_BYTES: u64 = MIN_COPY_WINDOW_BYTES / 4;
/// A slow receiver acknowledges less than a step after this long, so that its sender sees the progress.
const MAX_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_secs(1);
/// Follows the last acknowledgement when another request may follow.
const END_MARKER: u32 = 0;

pub(super) struct ContentSender {
    reader: FrameReader,
    writer: FrameWriter,
    /// The part of the window that is not in use.
    credit_bytes: u64,
}

impl ContentSender {
    pub fn new(reader: FrameReader, writer: FrameWriter, window_bytes: u64) -> Self {
        Self { reader, writer, credit_bytes: window_bytes.max(MIN_COPY_WINDOW_BYTES) }
    }

    pub async fn send_content(&mut self, content: &[u8]) -> io::Result<()> {
        for part in content.chunks(STEP_BYTES as usize) {
            while self.credit_bytes < part.len() as u64 {
                let acknowledgement = timeout(WRITE_TIMEOUT, self.reader.read_message::<u32>(MAX_MESSAGE_BYTES));
                self.credit_bytes += u64::from(acknowledgement.await??);
            }
            self.credit_bytes -= part.len() as u64;
            timeout(WRITE_TIMEOUT, self.writer.write_payload(part)).await??;
        }
        Ok(())
    }

    /// Returns the connection if the receiver keeps it for another request, and `None` once it has closed it.
    pub async fn recover_connection(mut self) -> Option<(FrameReader, FrameWriter)> {
        while timeout(STALL_TIMEOUT, self.reader.read_message::<u32>(MAX_MESSAGE_BYTES)).await.ok()?.ok()? != END_MARKER
        {
        }
        Some((self.reader, self.writer))
    }

    /// Waits until the receiver has closed too. Closing with unread acknowledgements would discard the unsent bytes.
    pub async fn close_connection(self) {
        let Self { mut reader, writer, .. } = self;
        drop(writer);
        while let Ok(Ok(_)) = timeout(STALL_TIMEOUT, reader.read_message::<u32>(MAX_MESSAGE_BYTES)).await {}
    }
}

pub(super) struct ContentReceiver {
    reader: FrameReader,
    writer: FrameWriter,
    unacknowledged_bytes: u32,
    acknowledged_at: Instant,
}

impl ContentReceiver {
    pub fn new(reader: FrameReader, writer: FrameWriter) -> Self {
        Self { reader, writer, unacknowledged_bytes: 0, acknowledged_at: Instant::now() }
    }

    /// Returns the connection for another request, once all content is received.
    pub async fn recover_connection(mut self) -> io::Result<(FrameReader, FrameWriter)> {
        self.writer.send_message(&END_MARKER).await?;
        Ok((self.reader, self.writer))
    }

    /// Fills a prefix of `buffer` and returns its length.
    pub async fn receive_some(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let is_overdue = self.unacknowledged_bytes > 0 && self.acknowledged_at.elapsed() >= MAX_ACKNOWLEDGEMENT_DELAY;
        if is_overdue || u64::from(self.unacknowledged_bytes) >= STEP_BYTES {
            self.acknowledged_at = Instant::now();
            // The bytes that a sender wrote before it failed are still readable.
            let _ = self.writer.send_message(&std::mem::take(&mut self.unacknowledged_bytes)).await;
        }
        let byte_count = self.reader.read_partial_payload(buffer).await?;
        self.unacknowledged_bytes += byte_count as u32;
        Ok(byte_count)
    }
}
