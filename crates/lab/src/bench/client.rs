//! The load's HTTP client: one thread's connections, kept or new.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use http::Request;
use rustix::process::{Resource, getrlimit};

use super::transcript::SharedTranscript;
use super::workload::{Connections, Workload};
use crate::caller::{
    self, ClosesFirst, Doze, Listener, Reading, Reply, Route, Sealed, direct, sealed,
};

/// A gateway closes a connection that has been idle for 75 s, perhaps just as a request goes out.
const LONGEST_IDLE: Duration = Duration::from_secs(60);

/// Files that are left for health checks, metrics and real wallets.
const SPARE_FILES: usize = 1200;
/// Past half of the usual range of ports, Linux searches all of it at each `connect` to one address.
const QUICK_PORTS: usize = 13_000;

/// Connections that carry so many calls are opened one at a time. Otherwise each call that came during
/// a handshake would open another, and a gateway counts each as a relay's link.
const CALLS_ON_A_LINK: usize = 100;

/// How many connections may be open at once.
#[derive(Clone, Copy)]
pub struct Sockets {
    in_all: usize,
    per_gateway: usize,
    /// The sealed calls that each carries at once.
    calls_on_each: usize,
}

impl Sockets {
    /// One thread's part of what this process may open.
    pub fn share(threads: usize, workload: &Workload) -> Self {
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
        let in_all = files - SPARE_FILES.min(files / 4);
        let per_gateway = match workload.connections {
            Connections::Sealed => in_all,
            // A gateway under the same limit has two files open for each call, and drops any more.
            Connections::Kept | Connections::New => QUICK_PORTS.min(in_all / 2),
        };
        let calls_on_each = workload.calls_per_connection.get().into();
        Self { in_all: in_all / threads, per_gateway: per_gateway / threads, calls_on_each }
    }

    /// How many processes the open calls of this `rate` need, with a quarter to spare.
    pub fn processes(rate: f64, workload: &Workload) -> usize {
        let open = rate * workload.mean_call().as_secs_f64();
        (1.25 * open / Self::share(1, workload).calls() as f64).ceil().max(1.0) as usize
    }

    /// How many calls can be under way at once.
    pub fn calls(self) -> usize {
        self.in_all.saturating_mul(self.calls_on_each)
    }
}

pub struct Outgoing {
    pub due: Instant,
    /// A silent server is given up after this.
    pub limit: Duration,
    pub reading: Reading,
    pub message: Box<Message>,
    /// Reads the answer, if that is a stream.
    pub transcript: Option<SharedTranscript>,
    /// From its first bytes until then, the answer is read only now and then. Its connection has no other call.
    pub dozes_until: Option<Instant>,
}

pub enum Message {
    /// For this gateway.
    Direct(usize, Request<Bytes>),
    Sealed(Sealed),
}

impl Message {
    /// Its gateway or its relay.
    pub fn hop(&self) -> usize {
        let (Self::Direct(hop, _) | Self::Sealed(Sealed { relay: hop, .. })) = self;
        *hop
    }
}

pub struct Answered {
    pub reply: Reply,
    /// The call had to open its connection, and waited for that too.
    pub connected: bool,
    /// It has the body, if that is a stream.
    pub transcript: Option<SharedTranscript>,
}

enum Connection {
    ToGateway(caller::Connection),
    /// A place for one call on it.
    ToRelay(Rc<Link>),
}

struct Link {
    client: quietmeter_mux::Client,
    doze: Doze,
}

pub enum Failure {
    /// Every socket that this thread may open has a call on it, so nothing was sent.
    NoSocket,
    Lost,
    /// Lost after the answer had begun.
    Cut(Box<Answered>),
}

/// Its routes lead to gateways, or for sealed calls to relays.
pub struct Client {
    routes: Vec<Route>,
    connections: Connections,
    /// For each gateway, the longest idle first.
    idle: RefCell<Vec<VecDeque<(Connection, Instant)>>>,
    /// For each gateway. Each open socket holds a clone.
    open: Vec<Arc<()>>,
    /// For each relay. Whoever opens a widely shared connection holds it.
    opening: Vec<tokio::sync::Mutex<()>>,
    sockets: Sockets,
}

impl Client {
    pub fn new(routes: Vec<Route>, connections: Connections, sockets: Sockets) -> Self {
        let idle = RefCell::new(routes.iter().map(|_| VecDeque::new()).collect());
        let open = routes.iter().map(|_| Arc::default()).collect();
        let opening = routes.iter().map(|_| Default::default()).collect();
        Self { routes, connections, idle, open, opening, sockets }
    }

    pub async fn send(&self, outgoing: Outgoing) -> Result<Answered, Failure> {
        let Outgoing { limit, reading, message, transcript, dozes_until, .. } = outgoing;
        let to = message.hop();
        let kept = self.take_idle(to).await;
        if kept.is_none() && !self.make_room(to) {
            return Err(Failure::NoSocket);
        }
        let (connected, mut reply) = (kept.is_none(), None);
        let exchange = async {
            let feed =
                transcript.as_ref().map(|it| |piece: &[u8], came| it.lock().feed(piece, came));
            let listener: Listener = feed.as_ref().map(|feed| feed as _);
            match *message {
                Message::Sealed(sealed) => {
                    self.through_relay(kept, sealed, (reading, dozes_until), listener, &mut reply)
                        .await
                }
                Message::Direct(_, request) => {
                    self.straight(kept, to, request, reading, listener, &mut reply).await
                }
            }
        };
        let reusable = tokio::time::timeout(limit, exchange).await.ok().and_then(Result::ok);
        let reply = reply.ok_or(Failure::Lost)?;
        let Some(reusable) = reusable else {
            return Err(match reply.status.is_success() && !reply.is_outer {
                true => Failure::Cut(Answered { reply, connected, transcript }.into()),
                false => Failure::Lost,
            });
        };
        self.idle.borrow_mut()[to].extend(reusable.map(|connection| (connection, reply.last_byte)));
        Ok(Answered { reply, connected, transcript })
    }

    /// Returns the connection, for the next call.
    async fn through_relay(
        &self,
        kept: Option<Connection>,
        sealed: Sealed,
        (reading, dozes_until): (Reading, Option<Instant>),
        listener: Listener<'_>,
        reply: &mut Option<Reply>,
    ) -> Result<Option<Connection>> {
        let route = &self.routes[sealed.relay];
        let link = match kept {
            Some(Connection::ToRelay(link)) => link,
            _ => Box::pin(self.connect(sealed.relay)).await?,
        };
        let Link { client, doze } = &*link;
        let drowsy = listener.zip(dozes_until).map(|(listener, end)| {
            move |piece: &[u8], came| (listener(piece, came), doze.until(end)).0
        });
        let listener = drowsy.as_ref().map(|it| it as _).or(listener);
        sealed::exchange(client, route, sealed, reading, listener, reply).await?;
        Ok(Some(Connection::ToRelay(link)))
    }

    /// Returns one place on a new connection, and leaves the others for later calls.
    async fn connect(&self, relay: usize) -> Result<Rc<Link>> {
        let is_link = self.sockets.calls_on_each >= CALLS_ON_A_LINK;
        let _turn = if is_link { Some(self.opening[relay].lock().await) } else { None };
        if is_link && let Some(Connection::ToRelay(link)) = self.take_idle(relay).await {
            return Ok(link);
        }
        let (doze, held) = (Doze::default(), self.open[relay].clone());
        let client = self.routes[relay].multiplex_with(doze.clone(), held).await?;
        let link = Rc::new(Link { client, doze });
        if self.sockets.calls_on_each > 1 {
            link.client.greeted().await?;
            let now = Instant::now();
            let place = |_| (Connection::ToRelay(link.clone()), now);
            self.idle.borrow_mut()[relay].extend((1..self.sockets.calls_on_each).map(place));
        }
        Ok(link)
    }

    /// Returns the connection if another call can use it.
    async fn straight(
        &self,
        kept: Option<Connection>,
        gateway: usize,
        request: Request<Bytes>,
        reading: Reading,
        listener: Listener<'_>,
        reply: &mut Option<Reply>,
    ) -> Result<Option<Connection>> {
        let (route, is_kept) = (&self.routes[gateway], self.connections == Connections::Kept);
        let hangs_up = reading == Reading::HangUp;
        let first = if is_kept || hangs_up { ClosesFirst::Caller } else { ClosesFirst::Gateway };
        let mut connection = match kept {
            Some(Connection::ToGateway(connection)) => connection,
            // Boxed, or every call would carry room for a TLS handshake.
            _ => Box::pin(route.open(first, self.open[gateway].clone())).await?,
        };
        direct::exchange(&mut connection, route, request, reading, listener, reply).await?;
        match reply.as_ref().is_some_and(|reply| reply.is_whole) {
            true if is_kept => return Ok(Some(Connection::ToGateway(connection))),
            true => direct::take_leave(connection, route),
            false => {}
        }
        Ok(None)
    }

    /// Also closes one that is too old, so that those of a burst are not all closed at once.
    async fn take_idle(&self, gateway: usize) -> Option<Connection> {
        let is_old = |since: Instant| since.elapsed() >= LONGEST_IDLE;
        self.idle.borrow_mut()[gateway].pop_front_if(|(_, since)| is_old(*since));
        loop {
            let (mut connection, since) = self.idle.borrow_mut()[gateway].pop_back()?;
            let is_open = match &mut connection {
                Connection::ToGateway(connection) => connection.ready().await.is_ok(),
                Connection::ToRelay(link) => link.client.has_room(),
            };
            if !is_old(since) && is_open {
                return Some(connection);
            }
        }
    }

    /// Whether another connection to this gateway may be opened.
    fn make_room(&self, gateway: usize) -> bool {
        let count = |open: &Arc<()>| Arc::strong_count(open) - 1;
        count(&self.open[gateway]) < self.sockets.per_gateway
            && (self.open.iter().map(count).sum::<usize>() < self.sockets.in_all
                || self.close_idle())
    }

    /// A burst at one gateway must not leave the others without sockets.
    fn close_idle(&self) -> bool {
        let mut idle = self.idle.borrow_mut();
        let pools = idle.iter_mut().filter(|pool| !pool.is_empty());
        pools.max_by_key(|pool| pool.len()).and_then(VecDeque::pop_front).is_some()
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_deploy::{Node, NodeRole};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_call_past_the_last_socket_is_not_sent_and_a_later_one_reuses_it() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = format!("localhost:{}", listener.local_addr().unwrap().port());
        let name = || "a".to_owned().try_into().unwrap();
        let address = || address.clone().try_into().unwrap();
        let node = Node::new(name(), NodeRole::Gateway, name(), address(), address());
        let sockets = Sockets { in_all: 9, per_gateway: 1, calls_on_each: 1 };
        let client = Client::new(vec![Route::to(&node).unwrap()], Connections::Kept, sockets);
        let get = || {
            let (due, limit, reading) =
                (Instant::now(), Duration::from_secs(120), Reading::Promptly);
            let message = Message::Direct(0, Request::default()).into();
            client.send(Outgoing {
                due,
                limit,
                reading,
                message,
                transcript: None,
                dozes_until: None,
            })
        };
        let calls = async { [get().await, get().await].map(|it| it.ok().unwrap().connected) };
        let gateway = async {
            let mut socket = listener.accept().await.unwrap().0;
            for _ in 0..2 {
                assert!(socket.read(&mut [0; 999]).await.unwrap() > 0);
                assert!(matches!(get().await, Err(Failure::NoSocket)));
                socket.write_all(b"HTTP/1.1 204 \r\n\r\n").await.unwrap();
            }
        };
        let both = async { tokio::join!(calls, gateway).0 };
        assert_eq!(tokio::task::LocalSet::new().run_until(both).await, [true, false]);
    }
}
