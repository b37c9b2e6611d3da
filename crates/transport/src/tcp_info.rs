//! The kernel's measurements of a TCP connection.

use std::io;
use std::os::fd::AsRawFd;

use tokio::net::TcpStream;

/// The fields that the kernel lacks are 0.
pub fn read_tcp_info(socket: &TcpStream) -> io::Result<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` has only integer fields, and the kernel writes at most `length` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let status = libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut length,
        );
        if status == 0 { Ok(info) } else { Err(io::Error::last_os_error()) }
    }
}
