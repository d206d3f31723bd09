//! What the kernel knows of the bytes that were written to a connection.

#[cfg(target_os = "linux")]
use std::os::fd::AsRawFd;
use std::time::Duration;

use tokio::net::TcpStream;

#[derive(Default)]
pub struct Flight {
    pub round_trip: Duration,
    /// More is on its way than a peer would leave unacknowledged, so its delay is not in the round trip.
    pub is_busy: bool,
    /// The bytes that wait for the network, although the peer has room for more.
    pub held_back: usize,
    /// The segments of data that have ever been sent, and those of them that were repeats. Both wrap.
    pub segments: u32,
    pub repeats: u32,
    /// The bytes that have ever arrived.
    pub acknowledged: u64,
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no safe library asks this")]
pub fn unacknowledged(socket: &TcpStream) -> Option<u32> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the descriptor is borrowed, and this request writes one `int` and nothing else (tcp(7)).
    let result = unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    (result == 0).then_some(bytes.unsigned_abs())
}

#[cfg(not(target_os = "linux"))]
pub fn unacknowledged(_: &TcpStream) -> Option<u32> {
    None
}

/// What the kernel knows of the bytes that are on their way.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no safe library asks this")]
pub fn flight(socket: &TcpStream) -> Option<Flight> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: its fields are all integers, the descriptor is borrowed, and the call writes at most
    // `length` bytes (tcp(7)).
    let (result, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (socket, into) = (socket.as_raw_fd(), (&raw mut info).cast());
        (libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, into, &raw mut length), info)
    };
    // The count of segments alone would not tell a few short ones from a full line.
    let is_busy = info.tcpi_unacked > 2 && unacknowledged(socket)? > 2 * info.tcpi_snd_mss;
    let round_trip = Duration::from_micros(info.tcpi_rtt.into());
    // A peer that does not read leaves nothing on its way, and a window with no room for a segment.
    let is_read = info.tcpi_snd_wnd >= info.tcpi_snd_mss;
    let held_back = if is_read { info.tcpi_notsent_bytes as usize } else { 0 };
    let (segments, repeats) = (info.tcpi_data_segs_out, info.tcpi_total_retrans);
    (result == 0).then_some(Flight {
        round_trip,
        is_busy,
        held_back,
        segments,
        repeats,
        acknowledged: info.tcpi_bytes_acked,
    })
}

#[cfg(not(target_os = "linux"))]
pub fn flight(_: &TcpStream) -> Option<Flight> {
    None
}
