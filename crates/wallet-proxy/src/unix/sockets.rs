//! What Linux says of a TCP socket, and does for it.

use std::io;
use std::net::SocketAddr;
use std::task::{Context, Poll};

use tokio::net::TcpStream;

/// `/proc/net/tcp` has the same, but only as a list of every socket.
pub(crate) struct SocketState {
    /// A process of this one's user holds it.
    pub is_own_users: bool,
    /// Some of what was written to it has not reached the other end.
    pub is_sending: bool,
}

impl SocketState {
    /// That of the socket on this machine which is at `near` and connected to `far`.
    #[cfg(target_os = "linux")]
    pub fn of(near: SocketAddr, far: SocketAddr) -> Option<Self> {
        use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
        use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
        use netlink_packet_sock_diag::{AF_INET, AF_INET6, IPPROTO_TCP, SockDiagMessage};
        use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType};

        let socket_id = SocketId {
            source_address: near.ip().to_canonical(),
            source_port: near.port(),
            destination_address: far.ip().to_canonical(),
            destination_port: far.port(),
            // The loopback device. It finds a socket that is bound to that, and any unbound one.
            interface_id: 1,
            // Any.
            cookie: [0xff; 8],
        };
        let mut question = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
            // This also finds an IPv6 socket that has reached an IPv4 address, as Java's do.
            family: if socket_id.source_address.is_ipv4() { AF_INET } else { AF_INET6 },
            protocol: IPPROTO_TCP,
            extensions: ExtensionFlags::empty(),
            states: StateFlags::all(),
            socket_id,
        }));
        question.header.flags = NLM_F_REQUEST;
        question.finalize();
        let mut buffer = [0; 4096];
        question.serialize(&mut buffer);

        let (family, protocol) = (AddressFamily::NETLINK, Some(net::netlink::SOCK_DIAG));
        let kernel =
            net::socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol).ok()?;
        net::send(&kernel, &buffer[..question.buffer_len()], SendFlags::empty()).ok()?;
        // The kernel has answered by the time that `send` returns.
        let (length, _) = net::recv(&kernel, &mut buffer, RecvFlags::DONTWAIT).ok()?;
        let answer = NetlinkMessage::deserialize(&buffer[..length]).ok()?.payload;
        let NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(found)) = answer else {
            return None;
        };
        let found = found.header;
        // Where there is no such connection, it describes whatever listens at `near`.
        (found.socket_id.destination_port == far.port()).then(|| Self {
            // A socket that was closed has no inode, and may be listed as root's.
            is_own_users: found.inode != 0 && found.uid == rustix::process::geteuid().as_raw(),
            // A FIN counts as one byte.
            is_sending: found.send_queue > 1,
        })
    }

    /// Only Linux says.
    #[cfg(not(target_os = "linux"))]
    pub fn of(_near: SocketAddr, _far: SocketAddr) -> Option<Self> {
        None
    }
}

/// A corked socket holds a short write back until it is uncorked or closed, or 200 ms have passed.
pub(crate) fn cork(socket: &TcpStream, is_corked: bool) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket).set_tcp_cork(is_corked)?;
    #[cfg(not(target_os = "linux"))]
    let _ = (socket, is_corked);
    Ok(())
}

/// Ready once the kernel has sent all that was written, or the connection has failed. It does not wait
/// for the acknowledgement, which may be put off for 40 ms. Only Linux says.
#[cfg(target_os = "linux")]
pub(crate) fn poll_all_sent(socket: &TcpStream, cx: &mut Context) -> Poll<io::Result<()>> {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};

    // The socket is then writable only while it holds nothing unsent.
    socket2::SockRef::from(socket).set_tcp_notsent_lowat(1)?;
    let check =
        || match poll(&mut [PollFd::new(socket, PollFlags::OUT)], Some(&Timespec::default())) {
            Ok(0) => Err(io::ErrorKind::WouldBlock.into()),
            found => Ok(found),
        };
    loop {
        std::task::ready!(socket.poll_write_ready(cx))?;
        match socket.try_io(tokio::io::Interest::WRITABLE, check) {
            Ok(Err(rustix::io::Errno::INTR)) | Err(_) => {}
            Ok(_) => return Poll::Ready(super::hold_little_unsent(socket)),
        }
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn poll_all_sent(_: &TcpStream, _: &mut Context) -> Poll<io::Result<()>> {
    Poll::Ready(Ok(()))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn only_a_connection_that_is_held_has_an_owner() {
        let is_owned = |near, far| SocketState::of(near, far).is_some_and(|it| it.is_own_users);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let own = listener.local_addr().unwrap();
        let app = TcpStream::connect(own).unwrap();
        let (_served, peer) = listener.accept().unwrap();
        assert!(is_owned(peer, own));
        assert!(!is_owned(own, SocketAddr::new(own.ip(), 1)));
        drop(app);
        assert!(!is_owned(peer, own));
    }

    #[tokio::test]
    async fn a_socket_that_is_bound_to_the_loopback_device_has_its_owner() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (own, app) = (listener.local_addr().unwrap(), tokio::net::TcpSocket::new_v4().unwrap());
        app.bind_device(Some(b"lo")).unwrap();
        let app = app.connect(own).await.unwrap();
        assert!(SocketState::of(app.local_addr().unwrap(), own).unwrap().is_own_users);
    }
}
