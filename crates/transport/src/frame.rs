//! Frames: a little-endian `u32` length and that many bytes of MessagePack. Payload bytes travel between frames.
//!
//! A writer sends a `Hello` before its first message, and a reader takes it before it returns one.

use std::future::poll_fn;
use std::io;
use std::task::{Context, Poll};

use serde::Serialize;
use serde::de::DeserializeOwned;
use shardfold_core::protocol::hello::Hello;
use tokio::sync::mpsc;

use crate::output::Output;
use crate::stream::{StreamReader, StreamWriter, clear_buffer, register_socket};
use crate::stripe::{StripeReader, StripeWriter};

const HEADER_BYTES: usize = size_of::<u32>();
/// A frame buffer starts at this size at most, and keeps at most this capacity between frames.
const IDLE_BUFFER_BYTES: usize = 4096;
const MAX_HELLO_BYTES: usize = 1024;
/// Bounds the decoder's recursion in fields that it skips.
const MAX_NESTING_DEPTH: usize = 32;

fn build_frame_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// Appends the frame of `message` to `buffer`, which a failure leaves unchanged.
pub fn encode_frame<T: Serialize + ?Sized>(buffer: &mut Vec<u8>, message: &T) -> io::Result<()> {
    let start = buffer.len();
    buffer.extend([0; HEADER_BYTES]);
    let encoded = rmp_serde::encode::write_named(buffer, message).map_err(io::Error::other);
    let length = encoded.and_then(|()| u32::try_from(buffer.len() - start - HEADER_BYTES).map_err(io::Error::other));
    let length = length.inspect_err(|_| buffer.truncate(start))?;
    buffer[start..start + HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
    Ok(())
}

/// Assembles frames from fragments, without I/O. Its buffer grows with the received bytes, not the declared length.
#[derive(Default)]
pub struct FrameDecoder {
    buffer: Vec<u8>,
    filled_count: usize,
}

impl FrameDecoder {
    /// Returns the buffer for the next bytes of the frame. It is empty once the frame is complete.
    pub fn get_unfilled(&mut self, max_bytes: usize) -> io::Result<&mut [u8]> {
        let body_length = match self.buffer[..self.filled_count].first_chunk() {
            Some(header) => u32::from_le_bytes(*header) as usize,
            None => 0,
        };
        if body_length > max_bytes {
            return Err(build_frame_error(format!("a frame of {body_length} bytes exceeds the limit of {max_bytes}")));
        }
        if self.filled_count == self.buffer.len() {
            self.buffer.resize((HEADER_BYTES + body_length).min(IDLE_BUFFER_BYTES.max(2 * self.filled_count)), 0);
        }
        Ok(&mut self.buffer[self.filled_count..])
    }

    /// Records that the first `byte_count` bytes of `get_unfilled` were written.
    pub fn mark_filled(&mut self, byte_count: usize) {
        self.filled_count += byte_count;
    }

    /// Decodes the complete frame and starts the next. The error is `Unsupported` if the frame is not a `T`, as with a
    /// variant of a later release. The stream then remains usable.
    pub fn take_message<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut deserializer = rmp_serde::Deserializer::new(&self.buffer[HEADER_BYTES..]);
        deserializer.set_max_depth(MAX_NESTING_DEPTH);
        let result = match (T::deserialize(&mut deserializer), deserializer.into_inner()) {
            (Ok(message), []) => Ok(message),
            (Ok(_), rest) => Err(build_frame_error(format!("a frame has {} trailing bytes", rest.len()))),
            (Err(error), _) => {
                Err(io::Error::new(io::ErrorKind::Unsupported, format!("cannot decode a frame: {error}")))
            }
        };
        self.filled_count = 0;
        clear_buffer(&mut self.buffer, IDLE_BUFFER_BYTES);
        result
    }
}

struct Input {
    stream: StreamReader,
    stripes: Option<Box<StripeReader>>,
}

impl Input {
    fn poll_read_some(&mut self, context: &mut Context, output: Output) -> Poll<io::Result<usize>> {
        match &mut self.stripes {
            Some(stripes) => stripes.poll_read_some(context, &mut self.stream, output),
            None => self.stream.poll_read_some(context, output),
        }
    }

    /// Cancel safe.
    async fn read_some(&mut self, output: &mut [u8]) -> io::Result<usize> {
        poll_fn(|context| self.poll_read_some(context, Output::Buffer(output))).await
    }
}

/// The receiving half of a connection. The end of the stream is an `UnexpectedEof` error.
pub struct FrameReader {
    input: Input,
    decoder: FrameDecoder,
    peer_hello: Option<Hello>,
}

impl FrameReader {
    pub(crate) fn new(stream: StreamReader) -> Self {
        Self { input: Input { stream, stripes: None }, decoder: FrameDecoder::default(), peer_hello: None }
    }

    /// Continues the stream on the readers that are sent to the returned channel. The peer calls
    /// `FrameWriter::add_stripe` at this position of the stream.
    pub fn accept_stripes(&mut self) -> mpsc::UnboundedSender<FrameReader> {
        let (sender, arrivals) = mpsc::unbounded_channel();
        self.input.stripes = Some(Box::new(StripeReader::new(arrivals)));
        sender
    }

    pub fn is_striped(&self) -> bool {
        self.input.stripes.is_some()
    }

    /// Returns the socket, for its options.
    pub fn get_socket(&self) -> &tokio::net::TcpStream {
        self.input.stream.get_socket()
    }

    /// Returns the wrapping count of TCP segments that have arrived on the connections that may carry the stream's next
    /// byte. Returns `None` unless a read is waiting for stripes.
    pub fn count_awaited_segments(&self) -> Option<io::Result<u32>> {
        self.input.stripes.as_ref()?.count_awaited_segments(&self.input.stream)
    }

    /// Makes `runtime` drive the connection, whose other half is `writer`.
    pub fn move_to_runtime(
        mut self,
        mut writer: FrameWriter,
        runtime: &tokio::runtime::Handle,
    ) -> io::Result<(Self, FrameWriter)> {
        let _context = runtime.enter();
        (self.input.stream, writer.stream) = register_socket(self.input.stream, writer.stream)?;
        Ok((self, writer))
    }

    pub(crate) fn into_stream(self) -> StreamReader {
        self.input.stream
    }

    /// Returns `None` until a message has been read.
    pub fn get_peer_hello(&self) -> Option<&Hello> {
        self.peer_hello.as_ref()
    }

    /// Reads one frame of at most `max_bytes`. Cancel safe: the next call continues a partial frame.
    pub async fn read_message<T: DeserializeOwned>(&mut self, max_bytes: usize) -> io::Result<T> {
        loop {
            if let Some(message) = self.read_fragment(max_bytes).await? {
                return Ok(message);
            }
        }
    }

    /// Reads some bytes of a frame, and returns the message if they complete it.
    pub(crate) async fn read_fragment<T: DeserializeOwned>(&mut self, max_bytes: usize) -> io::Result<Option<T>> {
        let max_bytes = if self.peer_hello.is_some() { max_bytes } else { MAX_HELLO_BYTES };
        let byte_count = self.input.read_some(self.decoder.get_unfilled(max_bytes)?).await?;
        self.decoder.mark_filled(byte_count);
        let is_complete = self.decoder.get_unfilled(max_bytes)?.is_empty();
        if is_complete && self.peer_hello.is_none() {
            self.peer_hello = Some(self.decoder.take_message().map_err(|error| build_frame_error(error.to_string()))?);
            return Ok(None);
        }
        is_complete.then(|| self.decoder.take_message()).transpose()
    }

    /// Passes 1 to `max_bytes` bytes of the stream, frames included, to a caller with a `FrameDecoder` of its own.
    /// `handle_bytes` gets them in parts, which may be empty. It must not use a connection, and its error ends this one.
    pub fn poll_read_bytes(
        &mut self,
        context: &mut Context,
        max_bytes: usize,
        mut handle_bytes: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> Poll<io::Result<()>> {
        let mut result = Ok(());
        let handle_bytes = &mut |bytes: &[u8]| {
            if result.is_ok() {
                result = handle_bytes(bytes);
            }
        };
        let poll = self.input.poll_read_some(context, Output::Callback { max_bytes, handle_bytes });
        result?;
        poll.map_ok(drop)
    }

    /// Fills `payload`. Not cancel safe.
    pub async fn read_payload(&mut self, payload: &mut [u8]) -> io::Result<()> {
        let mut filled_count = 0;
        while filled_count < payload.len() {
            filled_count += self.input.read_some(&mut payload[filled_count..]).await?;
        }
        Ok(())
    }

    /// Fills a prefix of `payload` and returns its length, which is 0 only for an empty `payload`. The rest of
    /// `payload` may be overwritten. Cancel safe.
    pub async fn read_partial_payload(&mut self, payload: &mut [u8]) -> io::Result<usize> {
        if payload.is_empty() { Ok(0) } else { self.input.read_some(payload).await }
    }
}

/// The sending half of a connection.
pub struct FrameWriter {
    stream: StreamWriter,
    stripes: Option<Box<StripeWriter>>,
    queue: Vec<u8>,
    /// How many bytes of `queue` the stream has taken.
    sent_count: usize,
    has_queued_hello: bool,
    pub(crate) relayed_round_trip: Option<std::time::Duration>,
}

impl FrameWriter {
    pub(crate) fn new(stream: StreamWriter) -> Self {
        Self {
            stream,
            stripes: None,
            queue: Vec::new(),
            sent_count: 0,
            has_queued_hello: false,
            relayed_round_trip: None,
        }
    }

    /// Returns the round trip to the peer, like `Connection::get_round_trip`.
    pub fn get_round_trip(&self) -> io::Result<std::time::Duration> {
        self.relayed_round_trip.map_or_else(|| crate::read_round_trip(self.get_socket()), Ok)
    }

    /// Spreads the stream over one more connection, if `dialer` succeeds. Background tasks then finish each write, and
    /// dropping the writer discards what they have not sent.
    pub fn add_stripe(&mut self, dialer: impl Future<Output = io::Result<Self>> + Send + 'static) {
        self.stripes.get_or_insert_with(|| Box::new(StripeWriter::new())).add_stripe(dialer);
    }

    /// Returns the socket, for its options.
    pub fn get_socket(&self) -> &tokio::net::TcpStream {
        self.stream.get_socket()
    }

    /// Releases the writer, and leaves the connection open until its reader is dropped. Dropping the writer half-closes
    /// the connection instead, upon which a proxy or a gateway may close the other direction too.
    pub fn leave_open(self) {
        self.stream.leave_open();
    }

    /// Sets the size of a socket write, which is also the most ciphertext that waits for a full socket.
    pub fn set_write_bytes(&mut self, byte_count: usize) {
        self.stream.set_write_bytes(byte_count);
    }

    /// Appends a frame to the queue, which the next `flush`, `send_message` or `write_payload` sends.
    pub fn queue_message<T: Serialize + ?Sized>(&mut self, message: &T) -> io::Result<()> {
        self.queue_hello()?;
        encode_frame(&mut self.queue, message)
    }

    fn queue_hello(&mut self) -> io::Result<()> {
        match std::mem::replace(&mut self.has_queued_hello, true) {
            true => Ok(()),
            false => encode_frame(&mut self.queue, &Hello::build_local()),
        }
    }

    /// Like `send_message`, for the output of `encode_frame`, which it does not copy. Not cancel safe.
    pub async fn send_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        self.queue_hello()?;
        self.write_payload(frame).await
    }

    /// Appends a copy of `payload` to the queue, so that several small payloads share a record and a packet.
    pub fn queue_payload(&mut self, payload: &[u8]) {
        // One allocation holds a whole write, so that no payload is copied again.
        self.queue.reserve(self.stream.get_write_bytes().saturating_sub(self.queue.len()));
        self.queue.extend_from_slice(payload);
    }

    /// Queues `message` and flushes. After a cancellation, the next write sends the rest of the frame.
    pub async fn send_message<T: Serialize + ?Sized>(&mut self, message: &T) -> io::Result<()> {
        self.queue_message(message)?;
        self.flush().await
    }

    /// Passes the queued frames to the kernel. Cancel safe.
    pub async fn flush(&mut self) -> io::Result<()> {
        self.write_payload(&[]).await
    }

    /// Passes the queued frames and then `payload` to the kernel, so no `flush` needs to follow. Not cancel safe.
    pub async fn write_payload(&mut self, payload: &[u8]) -> io::Result<()> {
        self.write_payload_part(payload, false).await
    }

    /// Like `write_payload`. `has_more` promises a prompt next write, with which the kernel fills the last packet.
    pub async fn write_payload_part(&mut self, mut payload: &[u8], has_more: bool) -> io::Result<()> {
        loop {
            self.stream.flush().await?;
            if let Some(stripes) = &mut self.stripes {
                stripes.flush().await?;
            }
            if self.sent_count == self.queue.len() && payload.is_empty() {
                break;
            }
            payload = self.write_some(payload, has_more)?;
        }
        self.sent_count = 0;
        clear_buffer(&mut self.queue, IDLE_BUFFER_BYTES);
        Ok(())
    }

    /// Sends or copies the queued frames and `payload`, so that the caller can free it. A completed `flush` must
    /// precede this call, and another must follow.
    pub fn start_payload(&mut self, payload: &[u8]) -> io::Result<()> {
        let rest = self.write_some(payload, false)?;
        self.queue.extend_from_slice(rest);
        Ok(())
    }

    /// Returns the part of `payload` that the stream did not take.
    fn write_some<'a>(&mut self, payload: &'a [u8], has_more: bool) -> io::Result<&'a [u8]> {
        let parts = [&self.queue[self.sent_count..], payload];
        let mut write_primary = || self.stream.write_some(parts, has_more);
        let byte_count = match &mut self.stripes {
            Some(stripes) => stripes.write_some(parts, write_primary),
            None => write_primary(),
        }?;
        let queued_count = byte_count.min(parts[0].len());
        self.sent_count += queued_count;
        Ok(&payload[byte_count - queued_count..])
    }
}
