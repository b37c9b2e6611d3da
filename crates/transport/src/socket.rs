//! What the kernel knows about a TCP connection.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use shardfold_core::protocol::download::TcpSettings;
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::TcpStream;

/// A peer can inflate the round trip by delaying its acknowledgments.
pub(crate) const MAX_SCALED_TIMEOUT: Duration = Duration::from_secs(60);

/// # Safety
/// Every bit pattern must be a valid `T`.
unsafe fn read_option<T>(socket: &TcpStream, level: i32, name: i32) -> io::Result<T> {
    let (mut value, mut length) = (std::mem::MaybeUninit::<T>::zeroed(), size_of::<T>() as libc::socklen_t);
    // SAFETY: the kernel writes at most `length` bytes to `value`, and the rest stay zero.
    unsafe {
        match libc::getsockopt(socket.as_raw_fd(), level, name, value.as_mut_ptr().cast(), &mut length) {
            0 => Ok(value.assume_init()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

/// The fields that the kernel lacks are 0.
pub fn read_tcp_info(socket: &TcpStream) -> io::Result<libc::tcp_info> {
    // SAFETY: `tcp_info` consists of integers.
    unsafe { read_option(socket, libc::IPPROTO_TCP, libc::TCP_INFO) }
}

/// Returns the shortest recent round trip.
pub fn read_round_trip(socket: &TcpStream) -> io::Result<Duration> {
    read_tcp_info(socket).map(|info| Duration::from_micros(info.tcpi_min_rtt.min(info.tcpi_rtt).into()))
}

/// Returns `timeout` or, if longer, two of the connection's retransmission timeouts without backoff. The queue of a full
/// link can hold a packet for many seconds, and a new connection would only add its handshake to that queue.
pub fn scale_timeout(socket: &TcpStream, timeout: Duration) -> io::Result<Duration> {
    let info = read_tcp_info(socket)?;
    let retransmission_timeout = Duration::from_micros(u64::from(info.tcpi_rtt) + 4 * u64::from(info.tcpi_rttvar));
    Ok(timeout.max(MAX_SCALED_TIMEOUT.min(2 * retransmission_timeout)))
}

/// Returns the kernel memory of the bytes that are unsent or unacknowledged.
pub fn read_send_memory(socket: &TcpStream) -> io::Result<u64> {
    const INDEX: usize = libc::SK_MEMINFO_WMEM_QUEUED as usize;
    // SAFETY: the array consists of integers.
    let counters: [u32; INDEX + 1] = unsafe { read_option(socket, libc::SOL_SOCKET, libc::SO_MEMINFO) }?;
    Ok(counters[INDEX].into())
}

/// A limit that cannot be read counts as infinite.
pub fn read_tcp_settings(socket: &TcpStream) -> TcpSettings {
    let read_limit = |name: &str| {
        let values = std::fs::read_to_string(format!("/proc/sys/net/ipv4/{name}")).unwrap_or_default();
        values.split_whitespace().last().and_then(|value| value.parse().ok()).unwrap_or(u64::MAX)
    };
    let name = SockRef::from(socket).tcp_congestion().unwrap_or_default();
    TcpSettings {
        max_send_bytes: read_limit("tcp_wmem"),
        max_receive_bytes: read_limit("tcp_rmem"),
        congestion_control: String::from_utf8_lossy(&name).trim_end_matches('\0').into(),
    }
}

/// Lets the receive window hold several segments. With an MTU near 64 KiB the kernel's initial window holds one, and its
/// tuning can stay there.
pub(crate) fn widen_initial_window(socket: &TcpStream) -> io::Result<()> {
    const MIN_SEGMENT_COUNT: u32 = 4;
    let info = read_tcp_info(socket)?;
    if Duration::from_micros(info.tcpi_min_rtt.into()) < Duration::from_millis(1) {
        return Ok(());
    }
    grow_receive_buffer(socket, MIN_SEGMENT_COUNT * info.tcpi_advmss)
}

/// A passing low-water mark grows the buffer and, unlike `SO_RCVBUF`, leaves the kernel's tuning on.
pub(crate) fn grow_receive_buffer(socket: &TcpStream, min_bytes: u32) -> io::Result<()> {
    set_receive_threshold(socket, min_bytes)?;
    set_receive_threshold(socket, 1)
}

/// The socket becomes readable only with `byte_count` bytes, a full receive window or the end of the stream. A read
/// still returns fewer. Lowering the threshold reports the bytes that the socket already has.
pub fn set_receive_threshold(socket: &TcpStream, byte_count: u32) -> io::Result<()> {
    let (value, length) = ((&raw const byte_count).cast(), size_of_val(&byte_count) as libc::socklen_t);
    // SAFETY: the kernel reads `length` bytes at `value`.
    if unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, length) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(())
}

/// Unlike `TcpStream::writable`, this asks the kernel, so it follows `TCP_NOTSENT_LOWAT` without a failed write.
/// Cancel safe.
pub async fn wait_until_writable(socket: &TcpStream) -> io::Result<()> {
    let check_socket = || {
        let descriptors = &mut [PollFd::new(socket, PollFlags::OUT)];
        match rustix::io::retry_on_intr(|| poll(descriptors, Some(&Timespec::default())))? {
            0 => Err(io::ErrorKind::WouldBlock.into()),
            _ => Ok(()),
        }
    };
    socket.async_io(Interest::WRITABLE, check_socket).await
}
