//! When the kernel wakes a connection's reader.

use std::io;

use tokio::net::TcpStream;

/// From now on that is once so many bytes are unread, or the peer has closed. A read that does not wait takes fewer.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no safe library sets this")]
pub fn wake_from(socket: &TcpStream, bytes: i32) -> io::Result<()> {
    use std::os::fd::AsRawFd;
    let (value, length) = ((&raw const bytes).cast(), size_of::<i32>() as libc::socklen_t);
    // SAFETY: the descriptor is borrowed, and this option reads one `int` (socket(7)).
    let result = unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, length)
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(not(target_os = "linux"))]
pub fn wake_from(_: &TcpStream, _: i32) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
