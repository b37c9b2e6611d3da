//! Carries one direction of a connection over several more, because one TCP flow cannot fill a long or lossy path.
//!
//! The stream starts on the primary connection. Once a stripe has joined, the rest travels in segments, each on the
//! first stripe that has room. A segment is its `u64` stream offset, its `u32` length and its bytes. The reader
//! takes segments in order and leaves later ones in their sockets, so it buffers nothing. A failed stripe fails the stream.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use socket2::SockRef;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::frame::{FrameReader, FrameWriter};
use crate::socket::wait_until_writable;
use crate::stream::StreamReader;

const HEADER_BYTES: usize = size_of::<u64>() + size_of::<u32>();
/// Two TLS records. A segment behind a slow stripe's unsent bytes delays the whole stream, so both are small.
const SEGMENT_BYTES: usize = 32 << 10;

pub(crate) struct StripeWriter {
    offset: u64,
    /// A segment that no stripe has taken yet.
    pending: Option<Vec<u8>>,
    sender: mpsc::Sender<Vec<u8>>,
    shared: Arc<SharedQueue>,
    tasks: JoinSet<io::Result<()>>,
}

struct SharedQueue {
    receiver: tokio::sync::Mutex<mpsc::Receiver<Vec<u8>>>,
    first_join: std::sync::Once,
}

impl StripeWriter {
    pub fn new() -> Self {
        let (sender, receiver) = mpsc::channel(8);
        let shared = Arc::new(SharedQueue { receiver: receiver.into(), first_join: std::sync::Once::new() });
        Self { offset: 0, pending: None, sender, shared, tasks: JoinSet::new() }
    }

    pub fn add_stripe(&mut self, dialer: impl Future<Output = io::Result<FrameWriter>> + Send + 'static) {
        let shared = self.shared.clone();
        self.tasks.spawn(async move {
            // A stripe that never joins has taken no segment.
            let Ok(mut writer) = dialer.await else { return Ok(()) };
            SockRef::from(writer.get_socket()).set_tcp_notsent_lowat(2 * SEGMENT_BYTES as u32)?;
            shared.first_join.call_once(|| ());
            loop {
                wait_until_writable(writer.get_socket()).await?;
                let Some(segment) = shared.receiver.lock().await.recv().await else { return Ok(()) };
                writer.write_payload(&segment).await?;
            }
        });
    }

    /// Takes a prefix of `parts` and returns its length. A completed `flush` must precede it.
    pub fn write_some(
        &mut self,
        parts: [&[u8]; 2],
        write_primary: impl FnOnce() -> io::Result<usize>,
    ) -> io::Result<usize> {
        let byte_count = if self.shared.first_join.is_completed() {
            let length = (parts[0].len() + parts[1].len()).min(SEGMENT_BYTES - HEADER_BYTES);
            let first = &parts[0][..length.min(parts[0].len())];
            let second = &parts[1][..length - first.len()];
            self.pending =
                Some([&self.offset.to_le_bytes()[..], &(length as u32).to_le_bytes(), first, second].concat());
            length
        } else {
            write_primary()?
        };
        self.offset += byte_count as u64;
        Ok(byte_count)
    }

    /// Passes the pending segment to the stripes. Cancel safe.
    pub async fn flush(&mut self) -> io::Result<()> {
        while self.pending.is_some() {
            tokio::select! {
                biased;
                Some(ended) = self.tasks.join_next() => ended??,
                slot = self.sender.reserve() => slot.map_err(io::Error::other)?.send(self.pending.take().unwrap_or_default()),
            }
        }
        Ok(())
    }
}

struct Stripe {
    stream: StreamReader,
    header: [u8; HEADER_BYTES],
    filled_count: usize,
}

impl Stripe {
    /// Returns the offset and the length of the next segment.
    fn poll_header(&mut self, context: &mut Context) -> Poll<io::Result<(u64, usize)>> {
        while self.filled_count < HEADER_BYTES {
            self.filled_count += ready!(self.stream.poll_read_some(context, &mut self.header[self.filled_count..]))?;
        }
        let offset = u64::from_le_bytes(*self.header.first_chunk().expect("the header has an offset"));
        let length = u32::from_le_bytes(*self.header.last_chunk().expect("the header has a length"));
        Poll::Ready(Ok((offset, length as usize)))
    }
}

pub(crate) struct StripeReader {
    offset: u64,
    arrivals: mpsc::UnboundedReceiver<FrameReader>,
    stripes: Vec<Stripe>,
    /// The stripe of the segment that is being read, and the segment's unread bytes.
    current: Option<(usize, usize)>,
}

impl StripeReader {
    pub fn new(arrivals: mpsc::UnboundedReceiver<FrameReader>) -> Self {
        Self { offset: 0, arrivals, stripes: Vec::new(), current: None }
    }

    pub fn poll_read_some(
        &mut self,
        context: &mut Context,
        primary: &mut StreamReader,
        output: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        if self.current.is_none() {
            self.current = self.find_segment(context)?;
        }
        let byte_count = match self.current {
            None => ready!(primary.poll_read_some(context, output))?,
            Some((index, unread_count)) => {
                let length = unread_count.min(output.len());
                let byte_count = ready!(self.stripes[index].stream.poll_read_some(context, &mut output[..length]))?;
                self.current = (byte_count < unread_count).then(|| (index, unread_count - byte_count));
                byte_count
            }
        };
        self.offset += byte_count as u64;
        Poll::Ready(Ok(byte_count))
    }

    fn find_segment(&mut self, context: &mut Context) -> io::Result<Option<(usize, usize)>> {
        while let Poll::Ready(Some(reader)) = self.arrivals.poll_recv(context) {
            self.stripes.push(Stripe { stream: reader.into_stream(), header: [0; HEADER_BYTES], filled_count: 0 });
        }
        for (index, stripe) in self.stripes.iter_mut().enumerate() {
            let Poll::Ready((offset, length)) = stripe.poll_header(context)? else { continue };
            if offset < self.offset || length == 0 {
                let message = format!("a segment has offset={offset} and length={length} at offset {}", self.offset);
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            if offset == self.offset {
                stripe.filled_count = 0;
                return Ok(Some((index, length)));
            }
        }
        Ok(None)
    }
}
