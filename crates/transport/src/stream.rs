//! The two directions of a TLS session, with large socket operations but no large buffer for each connection.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustix::net::SendFlags;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use crate::output::Output;
use crate::record::{
    HEADER_BYTES, MAX_PLAINTEXT_BYTES, MAX_RECORD_BYTES, OVERHEAD_BYTES, RecordCipher, build_closed_error,
    convert_tls_error, parse_record_length,
};
use crate::socket::widen_initial_window;

/// How far a socket read may pass the requested bytes. It covers record overhead and the next few messages.
const READ_AHEAD_BYTES: usize = 1 << 10;
const CIPHERTEXT_BUFFER_BYTES: usize = (256 << 10) + READ_AHEAD_BYTES;
/// One socket write, and so the most ciphertext that a connection holds while its socket is full.
const DEFAULT_WRITE_BYTES: usize = 66 << 10;
/// The capacity that a connection's buffers keep while they are empty.
const IDLE_BUFFER_BYTES: usize = 2 * READ_AHEAD_BYTES;

thread_local! {
    static CIPHERTEXT_BUFFER: RefCell<Box<[u8]>> = RefCell::new(vec![0; CIPHERTEXT_BUFFER_BYTES].into());
}

/// Reads one record at a time, so that none of the application's bytes end up in rustls's buffers.
pub(crate) async fn complete_handshake(socket: &mut TcpStream, session: &mut rustls::Connection) -> io::Result<()> {
    let (mut record, mut result) = (Vec::new(), Ok(()));
    loop {
        record.clear();
        while session.wants_write() {
            session.write_tls(&mut record)?;
        }
        // After a failure these bytes are the alert, and the failure is the better error.
        let written = socket.write_all(&record).await;
        result.and(written)?;
        if !session.is_handshaking() {
            return Ok(());
        }
        let mut header = [0; HEADER_BYTES];
        socket.read_exact(&mut header).await?;
        // rustls names the fault in a header that is not TLS, and needs no body for that.
        result = process_tls_bytes(session, &header);
        if result.is_ok() {
            record.resize(parse_record_length(&header).map_err(convert_tls_error)? - HEADER_BYTES, 0);
            socket.read_exact(&mut record).await?;
            result = process_tls_bytes(session, &record);
        }
    }
}

fn process_tls_bytes(session: &mut rustls::Connection, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        if session.read_tls(&mut bytes)? == 0 {
            return Err(build_closed_error());
        }
        session.process_new_packets().map_err(convert_tls_error)?;
    }
    Ok(())
}

/// Registers the socket with the current runtime instead of its own.
pub(crate) fn register_socket(reader: StreamReader, writer: StreamWriter) -> io::Result<(StreamReader, StreamWriter)> {
    let socket = reader.socket.reunite(writer.socket).map_err(io::Error::other)?;
    let (read_half, write_half) = TcpStream::from_std(socket.into_std()?)?.into_split();
    Ok((StreamReader { socket: read_half, ..reader }, StreamWriter { socket: write_half, ..writer }))
}

/// Bytes that wait in a connection. A small backlog reuses its allocation, and a large one frees it.
#[derive(Default)]
struct Backlog {
    bytes: Vec<u8>,
    consumed_count: usize,
}

impl Backlog {
    fn get_bytes(&self) -> &[u8] {
        &self.bytes[self.consumed_count..]
    }

    fn append(&mut self, bytes: &[u8]) {
        self.bytes.reserve_exact(bytes.len());
        self.bytes.extend_from_slice(bytes);
    }

    /// Keeps the allocation unless `bytes` is empty, because most reads of a busy connection end inside a record.
    fn replace_bytes(&mut self, bytes: &[u8]) {
        self.consumed_count = 0;
        self.bytes.clear();
        self.append(bytes);
        self.consume(0);
    }

    fn consume(&mut self, byte_count: usize) {
        self.consumed_count += byte_count;
        if self.consumed_count == self.bytes.len() {
            self.consumed_count = 0;
            clear_buffer(&mut self.bytes, IDLE_BUFFER_BYTES);
        }
    }
}

/// Empties `buffer`, and frees it if its capacity exceeds `max_idle_bytes`. It is never shrunk: glibc keeps a shrunk
/// allocation in its own mapping, so each later use would cost `mremap` calls and a fault for each page.
pub(crate) fn clear_buffer(buffer: &mut Vec<u8>, max_idle_bytes: usize) {
    buffer.clear();
    if buffer.capacity() > max_idle_bytes {
        *buffer = Vec::new();
    }
}

pub(crate) struct StreamReader {
    socket: OwnedReadHalf,
    cipher: RecordCipher,
    /// Plaintext that the last output had no room for.
    surplus: Backlog,
    /// The received part of the next record.
    partial_record: Backlog,
    /// Ends the stream for good, once the plaintext before it is read.
    failure: Option<rustls::Error>,
}

impl StreamReader {
    pub fn new(socket: OwnedReadHalf, cipher: RecordCipher) -> Self {
        if let Err(error) = widen_initial_window(socket.as_ref()) {
            tracing::debug!(%error, "cannot widen the receive window");
        }
        Self { socket, cipher, surplus: Backlog::default(), partial_record: Backlog::default(), failure: None }
    }

    pub fn get_socket(&self) -> &TcpStream {
        self.socket.as_ref()
    }

    /// Nothing has been read yet.
    pub fn into_parts(self) -> (OwnedReadHalf, RecordCipher) {
        (self.socket, self.cipher)
    }

    /// Reads at least one byte into `output`, which must not be empty.
    pub fn poll_read_some(&mut self, context: &mut Context, output: Output) -> Poll<io::Result<usize>> {
        CIPHERTEXT_BUFFER.with_borrow_mut(|buffer| self.poll_read(context, buffer, output))
    }

    fn poll_read(&mut self, context: &mut Context, buffer: &mut [u8], mut output: Output) -> Poll<io::Result<usize>> {
        let mut output_count = output.write_bytes(0, self.surplus.get_bytes());
        self.surplus.consume(output_count);
        while output_count == 0 {
            if let Some(failure) = &self.failure {
                return Poll::Ready(Err(convert_tls_error(failure.clone())));
            }
            // A read of about the output's size, or of the rest of a longer record, leaves little surplus.
            let partial = self.partial_record.get_bytes();
            let record_length = partial.first_chunk().and_then(|header| parse_record_length(header).ok()).unwrap_or(0);
            let read_end = buffer.len().min(output.get_length().max(record_length) + READ_AHEAD_BYTES);
            let mut received = ReadBuf::new(&mut buffer[partial.len()..read_end]);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut received))?;
            let filled_count = partial.len() + received.filled().len();
            if filled_count == partial.len() {
                return Poll::Ready(Err(build_closed_error()));
            }
            buffer[..partial.len()].copy_from_slice(partial);
            self.failure = self.decrypt_records(&mut buffer[..filled_count], &mut output, &mut output_count).err();
        }
        Poll::Ready(Ok(output_count))
    }

    fn decrypt_records(
        &mut self,
        mut ciphertext: &mut [u8],
        output: &mut Output,
        output_count: &mut usize,
    ) -> Result<(), rustls::Error> {
        while let Some(header) = ciphertext.first_chunk() {
            let length = parse_record_length(header)?;
            if length > ciphertext.len() {
                break;
            }
            let (record, rest) = ciphertext.split_at_mut(length);
            let (byte_count, surplus) = self.cipher.decrypt_record(record, output.get_buffer(*output_count))?;
            let written_count = output.write_bytes(*output_count + byte_count, surplus);
            *output_count += byte_count + written_count;
            self.surplus.append(&surplus[written_count..]);
            ciphertext = rest;
        }
        self.partial_record.replace_bytes(ciphertext);
        Ok(())
    }
}

pub(crate) struct StreamWriter {
    socket: OwnedWriteHalf,
    cipher: RecordCipher,
    /// Ciphertext that the socket has not taken.
    unsent: Backlog,
    write_bytes: usize,
}

impl StreamWriter {
    pub fn new(socket: OwnedWriteHalf, cipher: RecordCipher) -> Self {
        Self { socket, cipher, unsent: Backlog::default(), write_bytes: DEFAULT_WRITE_BYTES }
    }

    /// Releases this half without the shutdown that dropping it makes.
    pub fn leave_open(self) {
        self.socket.forget();
    }

    pub fn get_write_bytes(&self) -> usize {
        self.write_bytes
    }

    pub fn set_write_bytes(&mut self, byte_count: usize) {
        self.write_bytes = byte_count.clamp(MAX_RECORD_BYTES, CIPHERTEXT_BUFFER_BYTES);
    }

    pub fn get_socket(&self) -> &TcpStream {
        self.socket.as_ref()
    }

    /// Sends or keeps a prefix of `parts` and returns its length. A completed `flush` must precede it.
    ///
    /// Each part starts a record, so that the reader can decrypt it straight into its own buffer. With `has_more`, the
    /// kernel holds back a last short packet until the next write.
    pub fn write_some(&mut self, parts: [&[u8]; 2], mut has_more: bool) -> io::Result<usize> {
        CIPHERTEXT_BUFFER.with_borrow_mut(|buffer| {
            let (mut plaintext_count, mut filled_count) = (0, 0);
            for plaintext in parts.iter().flat_map(|part| part.chunks(MAX_PLAINTEXT_BYTES)) {
                if filled_count + plaintext.len() + OVERHEAD_BYTES > self.write_bytes {
                    has_more = true;
                    break;
                }
                let output = &mut buffer[filled_count..];
                filled_count += self.cipher.encrypt_record(plaintext, output).map_err(convert_tls_error)?;
                plaintext_count += plaintext.len();
            }
            let sent_count = self.try_send(&buffer[..filled_count], has_more)?;
            self.unsent.append(&buffer[sent_count..filled_count]);
            Ok(plaintext_count)
        })
    }

    /// Passes all ciphertext to the kernel. Cancel safe.
    pub async fn flush(&mut self) -> io::Result<()> {
        while !self.unsent.get_bytes().is_empty() {
            self.socket.writable().await?;
            let sent_count = self.try_send(self.unsent.get_bytes(), false)?;
            self.unsent.consume(sent_count);
        }
        // A socket that is never full must not keep other tasks from running.
        tokio::task::coop::consume_budget().await;
        Ok(())
    }

    /// Returns 0 if the socket is full.
    fn try_send(&self, bytes: &[u8], has_more: bool) -> io::Result<usize> {
        let socket: &TcpStream = self.socket.as_ref();
        let flags = if has_more { SendFlags::NOSIGNAL | SendFlags::MORE } else { SendFlags::NOSIGNAL };
        match socket.try_io(Interest::WRITABLE, || Ok(rustix::net::send(socket, bytes, flags)?)) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
            result => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_a_small_buffer_and_free_a_large_one() {
        for (capacity, expected_capacity) in [(4096, 4096), (4097, 0)] {
            let mut buffer = vec![7; capacity];
            clear_buffer(&mut buffer, 4096);
            assert_eq!((buffer.len(), buffer.capacity()), (0, expected_capacity));
        }
    }
}
