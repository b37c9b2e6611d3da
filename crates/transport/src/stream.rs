//! The two directions of a TLS session, with large socket reads but no large buffer for each connection.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, IoSlice, Read, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

const READ_BUFFER_BYTES: usize = 256 << 10;
/// How far a socket read may pass the requested bytes. It covers record overhead and the next few messages.
const READ_AHEAD_BYTES: usize = 2 << 10;
/// The most ciphertext that a connection holds while its socket is full.
const SEND_BUFFER_BYTES: usize = 66 << 10;

thread_local! {
    static READ_BUFFER: RefCell<Box<[u8]>> = RefCell::new(vec![0; READ_BUFFER_BYTES].into());
}

type SharedSession = Arc<Mutex<rustls::Connection>>;

pub(crate) fn split_stream(socket: TcpStream, mut session: rustls::Connection) -> (StreamReader, StreamWriter) {
    session.set_buffer_limit(Some(SEND_BUFFER_BYTES));
    let session = Arc::new(Mutex::new(session));
    let (read_half, write_half) = socket.into_split();
    let reader = StreamReader { socket: read_half, session: session.clone(), surplus_ciphertext: Vec::new() };
    (reader, StreamWriter { socket: write_half, session })
}

pub(crate) struct StreamReader {
    socket: OwnedReadHalf,
    session: SharedSession,
    /// Received bytes that the last output had no room for.
    surplus_ciphertext: Vec<u8>,
}

impl StreamReader {
    /// Reads at least one byte into `output`, which must not be empty. Cancel safe.
    pub async fn read_some(&mut self, output: &mut [u8]) -> io::Result<usize> {
        poll_fn(|context| READ_BUFFER.with_borrow_mut(|buffer| self.poll_read(context, buffer, output))).await
    }

    fn poll_read(&mut self, context: &mut Context, buffer: &mut [u8], output: &mut [u8]) -> Poll<io::Result<usize>> {
        let mut surplus = self.surplus_ciphertext.as_slice();
        let mut output_count = decrypt_into(&mut self.session.lock(), &mut surplus, output)?;
        self.surplus_ciphertext.drain(..self.surplus_ciphertext.len() - surplus.len());
        // Ciphertext is longer than its plaintext, so a read of about the output's size leaves little surplus.
        let read_limit = buffer.len().min(output.len() + READ_AHEAD_BYTES);
        while output_count == 0 {
            let mut received = ReadBuf::new(&mut buffer[..read_limit]);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut received))?;
            let mut ciphertext = received.filled();
            if ciphertext.is_empty() {
                return Poll::Ready(Err(build_closed_error()));
            }
            output_count = decrypt_into(&mut self.session.lock(), &mut ciphertext, output)?;
            self.surplus_ciphertext.extend_from_slice(ciphertext);
        }
        Poll::Ready(Ok(output_count))
    }
}

/// Consumes `ciphertext` until it is empty or `output` is full, and returns the count of output bytes.
fn decrypt_into(session: &mut rustls::Connection, ciphertext: &mut &[u8], output: &mut [u8]) -> io::Result<usize> {
    let mut output_count = 0;
    loop {
        match session.reader().read(&mut output[output_count..]) {
            Ok(0) if output_count == 0 => return Err(build_closed_error()),
            Ok(0) => return Ok(output_count),
            Ok(count) => output_count += count,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
        if output_count == output.len() || ciphertext.is_empty() {
            return Ok(output_count);
        }
        session.read_tls(ciphertext)?;
        session.process_new_packets().map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
    }
}

fn build_closed_error() -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the connection")
}

pub(crate) struct StreamWriter {
    socket: OwnedWriteHalf,
    session: SharedSession,
}

impl StreamWriter {
    /// Encrypts a prefix of `parts`, up to the send buffer's limit, and returns its length.
    pub fn encrypt_some(&mut self, parts: &[IoSlice]) -> io::Result<usize> {
        self.session.lock().writer().write_vectored(parts)
    }

    /// Passes all ciphertext to the kernel. Cancel safe.
    pub async fn flush(&mut self) -> io::Result<()> {
        let socket: &TcpStream = self.socket.as_ref();
        while self.session.lock().wants_write() {
            poll_fn(|context| socket.poll_write_ready(context)).await?;
            match self.session.lock().write_tls(&mut NonblockingWriter(socket)) {
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}

struct NonblockingWriter<'a>(&'a TcpStream);

impl Write for NonblockingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, parts: &[IoSlice]) -> io::Result<usize> {
        self.0.try_write_vectored(parts)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
