//! One of a download's parallel streams: its connection, and the buffers between that and the sink.

use std::sync::Arc;

use shardfold_core::error::Result;
use shardfold_core::protocol::view::Endpoint;
use tokio::task::{JoinHandle, spawn_blocking};

use super::holders::Channel;
use crate::page_buffer::PageBuffer;
use crate::parallel::unwrap_join;
use crate::source::RangeSink;

/// Reads one slice at a time. A blocking write overlaps with the receipt of the next chunk.
pub(super) struct Stream {
    sink: Arc<dyn RangeSink>,
    pub idle_channel: Option<Channel>,
    pub buffer: PageBuffer,
    pending_write: Option<JoinHandle<Result<PageBuffer>>>,
}

impl Stream {
    pub fn new(sink: Arc<dyn RangeSink>) -> Self {
        Self { sink, idle_channel: None, buffer: PageBuffer::default(), pending_write: None }
    }

    pub fn get_holder(&self) -> Option<&Endpoint> {
        self.idle_channel.as_ref().map(|channel| &channel.endpoint)
    }

    pub async fn write_buffer(&mut self, offset: u64, length: usize) -> Result<()> {
        if !self.sink.is_blocking() {
            return self.sink.write_range(offset, self.buffer.get_bytes_mut(length));
        }
        let spare_buffer = self.wait_for_write().await?;
        let (sink, mut buffer) = (self.sink.clone(), std::mem::replace(&mut self.buffer, spare_buffer));
        self.pending_write =
            Some(spawn_blocking(move || sink.write_range(offset, buffer.get_bytes_mut(length)).map(|()| buffer)));
        Ok(())
    }

    /// Returns the buffer of the pending write, for reuse.
    pub async fn wait_for_write(&mut self) -> Result<PageBuffer> {
        match self.pending_write.take() {
            Some(write) => unwrap_join(write.await),
            None => Ok(PageBuffer::default()),
        }
    }
}
