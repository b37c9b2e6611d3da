//! Sends on one socket in the order of the queue, and charges the socket's memory to the queue's pool.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::io::{ReadWriteFlags, preadv2};
use shardfold_core::geometry::get_length;
use shardfold_transport::{read_send_memory, wait_until_writable};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use super::Downloads;
use super::object::{Extent, Object};
use super::queue::Slot;
use crate::blocking::run_blocking;
use crate::reply::{WRITE_TIMEOUT, build_overload_error};

const MIN_UNSENT_BYTES: u32 = 16 << 10;
/// While memory is scarce, a socket's charge is refreshed this many times in a round trip.
const POLLS_PER_ROUND_TRIP: u32 = 8;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const UNCONTENDED_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a socket may hold memory without progress while others wait for memory.
pub(super) const CONTENDED_WRITE_TIMEOUT: Duration = Duration::from_secs(3);
/// A socket that holds more than this is reset instead of closed.
const MAX_LINGERING_BYTES: u64 = 12 << 10;

pub(super) struct Sender<'a> {
    downloads: &'a Downloads,
    pub slot: Slot<'a>,
    /// When to refresh the socket's charge. `None` while the socket is empty.
    poll_at: watch::Sender<Option<Instant>>,
}

/// Tests the first and the last page.
fn is_in_page_cache(file: &File, range: &Range<u64>) -> bool {
    let is_cached = |offset| preadv2(file, &mut [IoSliceMut::new(&mut [0])], offset, ReadWriteFlags::NOWAIT) == Ok(1);
    is_cached(range.start) && is_cached(range.end - 1)
}

/// Returns how many bytes of `range` the socket took.
fn try_send_file(socket: impl AsFd, file: &File, range: Range<u64>) -> io::Result<u64> {
    match rustix::fs::sendfile(socket, file, Some(&mut { range.start }), get_length(&range)) {
        Ok(0) => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "an object's file is truncated")),
        Ok(byte_count) => Ok(byte_count as u64),
        Err(rustix::io::Errno::AGAIN | rustix::io::Errno::INTR) => Ok(0),
        Err(error) => Err(error.into()),
    }
}

/// Lets the socket take a turn of `byte_count` at once.
fn admit_bytes(socket: &TcpStream, byte_count: u64) -> io::Result<()> {
    SockRef::from(socket).set_tcp_notsent_lowat(2 * (byte_count as u32 + MIN_UNSENT_BYTES))
}

impl<'a> Sender<'a> {
    pub fn new(downloads: &'a Downloads, slot: Slot<'a>) -> Self {
        Self { downloads, slot, poll_at: watch::Sender::new(None) }
    }

    /// Waits until less than `byte_count` is unsent, or a quarter of that while memory is scarce, and then lets the
    /// socket take `byte_count` at once. A slow reader, whose requests are small, therefore holds little memory.
    pub async fn wait_for_space(&self, socket: &TcpStream, byte_count: u64) -> io::Result<()> {
        let unsent_bytes = byte_count as u32 / if self.downloads.queue.is_memory_scarce() { 4 } else { 1 };
        // The kernel reports space below half of the limit.
        SockRef::from(socket).set_tcp_notsent_lowat(2 * unsent_bytes.max(MIN_UNSENT_BYTES))?;
        timeout(WRITE_TIMEOUT, wait_until_writable(socket)).await??;
        admit_bytes(socket, byte_count)
    }

    /// Adds `byte_count` to the turn that has just been granted.
    pub fn extend_turn(&self, socket: &TcpStream, byte_count: u64) -> io::Result<()> {
        admit_bytes(socket, self.slot.extend_grant(byte_count))
    }

    /// Passes `extent` to the socket without a copy. An object that cannot be read is dropped.
    pub async fn send_extent(&self, socket: &TcpStream, object: &Object, extent: Extent) -> io::Result<()> {
        self.send_file(socket, extent).await.inspect_err(|error| {
            if error.kind() == io::ErrorKind::UnexpectedEof || error.raw_os_error() == Some(libc::EIO) {
                self.downloads.objects.remove_sum(object.spec.stored.sum.key);
            }
        })
    }

    async fn send_file(&self, socket: &TcpStream, Extent { file, mut range }: Extent) -> io::Result<()> {
        loop {
            range.start += if is_in_page_cache(&file, &range) {
                try_send_file(socket, &file, range.clone())?
            } else {
                let (socket, file, range) = (socket.as_fd().try_clone_to_owned()?, file.clone(), range.clone());
                run_blocking(&self.downloads.read_permits, move || try_send_file(socket, &file, range)).await?
            };
            if range.is_empty() {
                return Ok(());
            }
            timeout(WRITE_TIMEOUT, wait_until_writable(socket)).await??;
        }
    }

    /// Moves the charge for the granted bytes to `socket`, which has taken them.
    pub fn finish_turn(&self, socket: &TcpStream) -> io::Result<()> {
        let socket_bytes = read_send_memory(socket)?;
        self.slot.finish_grant(socket_bytes);
        if socket_bytes > 0 && self.poll_at.borrow().is_none() {
            self.poll_at.send_replace(Some(Instant::now() + self.choose_poll_interval()));
        }
        Ok(())
    }

    fn choose_poll_interval(&self) -> Duration {
        let min_interval =
            if self.downloads.queue.is_memory_scarce() { MIN_POLL_INTERVAL } else { UNCONTENDED_POLL_INTERVAL };
        (self.slot.round_trip / POLLS_PER_ROUND_TRIP).max(min_interval)
    }

    /// Returns when `poll_socket` is due, and fails when another reader needs the connection. Cancel safe.
    pub async fn wait_for_poll(&self) -> io::Result<()> {
        let waiting = async {
            let poll_at = self.poll_at.subscribe().wait_for(Option::is_some).await.ok().and_then(|time| *time);
            sleep_until(poll_at.unwrap_or_else(Instant::now)).await
        };
        let outcome = self.slot.displacement.run_until_cancelled(waiting).await;
        outcome.ok_or_else(|| io::Error::other(build_overload_error("reader connections")))
    }

    /// Refreshes the charge for the socket's memory, for whose release the kernel has no event.
    pub fn poll_socket(&self, socket: &TcpStream) -> io::Result<()> {
        let socket_bytes = read_send_memory(socket)?;
        let stalled_for = self.slot.set_socket_bytes(socket_bytes);
        let is_evicted = stalled_for > CONTENDED_WRITE_TIMEOUT && self.downloads.queue.is_out_of_memory();
        if is_evicted || stalled_for > WRITE_TIMEOUT {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "the reader takes no bytes"));
        }
        let interval = self.choose_poll_interval().max(stalled_for / POLLS_PER_ROUND_TRIP);
        self.poll_at.send_replace((socket_bytes > 0).then(|| Instant::now() + interval));
        Ok(())
    }
}

/// A closed socket would keep memory that is no longer charged, so a full one is reset. Returns whether it is.
pub(super) fn reset_full_socket(socket: &TcpStream) -> io::Result<bool> {
    let is_full = read_send_memory(socket)? > MAX_LINGERING_BYTES;
    if is_full {
        SockRef::from(socket).set_linger(Some(Duration::ZERO))?;
    }
    Ok(is_full)
}
