//! Connects to a name, of whose addresses some may be silent (RFC 8305).

mod flight;
mod wake;

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::net::{TcpStream, ToSocketAddrs, lookup_host};
use tokio::time::sleep;

pub use self::flight::{Flight, flight, unacknowledged};
pub use self::wake::wake_from;

/// How long an address has to itself before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(250);

/// The first connection that any address of `to` accepts, or the last error. It has no time limit.
pub async fn connect(to: impl ToSocketAddrs) -> io::Result<TcpStream> {
    race(in_turns(lookup_host(to).await?.collect()), TcpStream::connect).await
}

/// For either end of a link that carries many calls between servers.
pub fn prefer_latency(socket: &TcpStream) -> io::Result<()> {
    // Where BBR is the default, it cuts a link to four packets in flight every ten seconds, and across
    // an ocean each call then waits an extra round trip. Reno is the one choice that needs no privilege.
    #[cfg(target_os = "linux")]
    rustix::net::sockopt::set_tcp_congestion(socket, "reno")?;
    socket.set_nodelay(true)
}

/// IPv6 and IPv4 take turns, since a broken network silences all addresses of one.
fn in_turns(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut seen = [0, 0];
    let place = |address: SocketAddr| {
        let count = &mut seen[usize::from(address.is_ipv6())];
        *count += 1;
        (*count, address)
    };
    let mut placed: Vec<_> = addresses.into_iter().map(place).collect();
    placed.sort_by_key(|(place, _)| *place);
    placed.into_iter().map(|(_, address)| address).collect()
}

async fn race<T, F: Future<Output = io::Result<T>>>(
    addresses: Vec<SocketAddr>,
    attempt: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let (mut untried, mut running) = (addresses.into_iter(), FuturesUnordered::new());
    let mut error = io::Error::new(io::ErrorKind::NotFound, "the name has no address");
    loop {
        running.extend(untried.next().map(&attempt));
        tokio::select! {
            ended = running.next() => match ended {
                Some(Ok(connection)) => return Ok(connection),
                Some(Err(cause)) => error = cause,
                None => return Err(error),
            },
            () = sleep(HEAD_START), if untried.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, timeout};

    use super::*;

    const SILENT: u16 = 1;
    const REFUSES: u16 = 2;
    const SLOW: u16 = 3;
    const QUICK: u16 = 4;

    /// Which address wins, and after how many head starts.
    async fn winner(addresses: &[&str], ports: &[u16]) -> Option<(u16, u128)> {
        let hosts = addresses.iter().cycle().map(|host| host.parse().unwrap());
        let addresses = hosts.zip(ports).map(|(host, port)| SocketAddr::new(host, *port));
        let attempt = async |address: SocketAddr| match address.port() {
            SILENT => std::future::pending().await,
            REFUSES => Err(io::ErrorKind::ConnectionRefused.into()),
            SLOW => (sleep(5 * HEAD_START).await, Ok(SLOW)).1,
            port => Ok(port),
        };
        let (began, racing) = (Instant::now(), race(in_turns(addresses.collect()), attempt));
        let port = timeout(99 * HEAD_START, racing).await.expect("it hangs").ok()?;
        Some((port, began.elapsed().as_millis() / HEAD_START.as_millis()))
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_address_costs_its_head_start_and_a_slow_one_is_not_given_up() {
        let (four, six) = ("192.0.2.1", "2001:db8::1");
        assert_eq!(winner(&[four], &[SILENT, SILENT, QUICK]).await, Some((QUICK, 2)));
        assert_eq!(winner(&[four], &[REFUSES, QUICK]).await, Some((QUICK, 0)));
        assert_eq!(winner(&[four], &[SLOW, SILENT, REFUSES]).await, Some((SLOW, 5)));
        assert_eq!(winner(&[six, six, four], &[SILENT, SILENT, QUICK]).await, Some((QUICK, 1)));
        assert_eq!(winner(&[four], &[REFUSES, REFUSES]).await, None);
    }
}
