//! The load's HTTP client: one thread's connections, kept or new.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use http::{HeaderValue, Method, Request, StatusCode, Uri, header};
use http_body_util::{BodyExt, Full};
use quietmeter_backend::TIMING_HEADER;
use quietmeter_protocol::api::REFUND_HEADER;
use rustix::process::{Resource, getrlimit};

use super::relays::Sealed;
use super::route::{self, ClosesFirst, Route};
use super::workload::Connections;

/// A gateway closes a connection that has been idle for 75 s, perhaps just as a request goes out.
const LONGEST_IDLE: Duration = Duration::from_secs(60);

/// Files that are left for health checks, metrics and real wallets.
const SPARE_FILES: usize = 1200;
/// Past half of the usual range of ports, Linux searches all of it at each `connect` to one address.
const QUICK_PORTS: usize = 13_000;

/// How many connections may be open at once.
#[derive(Clone, Copy)]
pub struct Sockets {
    pub in_all: usize,
    per_gateway: usize,
}

impl Sockets {
    /// One thread's part of what this process may open.
    pub fn share(threads: usize, connections: Connections) -> Self {
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
        let in_all = files - SPARE_FILES.min(files / 4);
        let per_gateway = match connections {
            Connections::Sealed => in_all,
            // A gateway under the same limit has two files open for each call, and drops any more.
            Connections::Kept | Connections::New => QUICK_PORTS.min(in_all / 2),
        };
        Self { in_all: in_all / threads, per_gateway: per_gateway / threads }
    }
}

pub struct Outgoing {
    pub gateway: usize,
    pub due: Instant,
    /// A silent gateway is given up after this.
    pub limit: Duration,
    pub target: Uri,
    /// The `Authorization` value and the body. Without them it is a `GET`.
    pub paid: Option<(HeaderValue, Bytes)>,
    /// Leave after the first piece of the body.
    pub hang_up: bool,
    /// If given, this is what leaves, for a relay.
    pub sealed: Option<Box<Sealed>>,
}

pub struct Reply {
    pub status: StatusCode,
    pub body: Vec<u8>,
    /// From the header or the trailer.
    pub ticket: Option<HeaderValue>,
    pub first_byte: Instant,
    pub last_byte: Instant,
    /// What the backend says that it took before its own first byte.
    pub backend_time: Duration,
    /// The call had to open its connection, and waited for that too.
    pub connected: bool,
    /// It came outside the seal, so it says nothing about the spend (R7).
    pub is_outer: bool,
    /// How long the body was after each piece, and when that came.
    pieces: Vec<(usize, Instant)>,
}

impl Reply {
    /// One whose head has just come.
    pub fn begun(status: StatusCode) -> Self {
        let (now, (body, ticket, backend_time, connected)) = (Instant::now(), Default::default());
        let (first_byte, last_byte, is_outer, pieces) = (now, now, false, Vec::new());
        Self {
            status,
            body,
            ticket,
            first_byte,
            last_byte,
            backend_time,
            connected,
            is_outer,
            pieces,
        }
    }

    pub fn push(&mut self, piece: &[u8]) {
        self.last_byte = Instant::now();
        if self.body.is_empty() {
            self.first_byte = self.last_byte;
        }
        self.body.extend_from_slice(piece);
        self.pieces.push((self.body.len(), self.last_byte));
    }

    /// When the body's first `bytes` had all come.
    pub fn came(&self, bytes: usize) -> Instant {
        let piece = self.pieces.get(self.pieces.partition_point(|(length, _)| *length < bytes));
        piece.map_or(self.last_byte, |(_, came)| *came)
    }
}

/// What the backend's header says that it took before its own first byte.
pub fn backend_time(header: Option<&HeaderValue>) -> Duration {
    let millis = header.and_then(|value| value.to_str().ok()?.rsplit_once("dur=")?.1.parse().ok());
    Duration::from_secs_f64(millis.unwrap_or(0.0) / 1000.0)
}

enum Connection {
    ToGateway(route::Connection),
    ToRelay(quietmeter_mux::Client),
}

pub enum Failure {
    /// Every socket that this thread may open has a call on it, so nothing was sent.
    NoSocket,
    Lost,
}

/// Its routes lead to gateways, or for sealed calls to relays.
pub struct Client {
    routes: Vec<Route>,
    connections: Connections,
    /// For each gateway, the longest idle first.
    idle: RefCell<Vec<VecDeque<(Connection, Instant)>>>,
    /// For each gateway. Each open socket holds a clone.
    open: Vec<Arc<()>>,
    sockets: Sockets,
}

impl Client {
    pub fn new(routes: Vec<Route>, connections: Connections, sockets: Sockets) -> Self {
        let idle = RefCell::new(routes.iter().map(|_| VecDeque::new()).collect());
        let open = routes.iter().map(|_| Arc::default()).collect();
        Self { routes, connections, idle, open, sockets }
    }

    pub async fn send(&self, mut outgoing: Outgoing) -> Result<Reply, Failure> {
        let to = outgoing.sealed.as_ref().map_or(outgoing.gateway, |sealed| sealed.relay);
        let kept = self.take_idle(to).await;
        if kept.is_none() && !self.make_room(to) {
            return Err(Failure::NoSocket);
        }
        let (connected, limit) = (kept.is_none(), outgoing.limit);
        let exchange = async {
            match outgoing.sealed.take() {
                Some(sealed) => self.through_relay(kept, *sealed, outgoing.hang_up).await,
                None => self.exchange(kept, outgoing).await,
            }
        };
        let reply = tokio::time::timeout(limit, exchange).await.ok().and_then(Result::ok);
        let (mut reply, reusable) = reply.ok_or(Failure::Lost)?;
        self.idle.borrow_mut()[to].extend(reusable.map(|connection| (connection, reply.last_byte)));
        reply.connected = connected;
        Ok(reply)
    }

    async fn through_relay(
        &self,
        kept: Option<Connection>,
        sealed: Sealed,
        hang_up: bool,
    ) -> Result<(Reply, Option<Connection>)> {
        let route = &self.routes[sealed.relay];
        let client = match kept {
            Some(Connection::ToRelay(client)) => client,
            _ => Box::pin(route.multiplex(self.open[sealed.relay].clone())).await?,
        };
        let reply = super::sealed::exchange(&client, route, sealed, hang_up).await?;
        Ok((reply, Some(Connection::ToRelay(client))))
    }

    async fn exchange(
        &self,
        kept: Option<Connection>,
        outgoing: Outgoing,
    ) -> Result<(Reply, Option<Connection>)> {
        let Outgoing { gateway, hang_up, .. } = outgoing;
        let mut is_reusable = self.connections == Connections::Kept;
        let first = if is_reusable || hang_up { ClosesFirst::Caller } else { ClosesFirst::Gateway };
        let mut connection = match kept {
            Some(Connection::ToGateway(connection)) => connection,
            // Boxed, or every call would carry room for a TLS handshake.
            _ => Box::pin(self.routes[gateway].open(first, self.open[gateway].clone())).await?,
        };
        let (head, mut incoming) =
            connection.send_request(self.request(outgoing)?).await?.into_parts();
        // Copied, since a share of the connection's buffer would make it take a new one.
        let copy = |value: &HeaderValue| HeaderValue::from_bytes(value.as_bytes()).ok();
        let mut reply = Reply {
            ticket: head.headers.get(REFUND_HEADER).and_then(copy),
            backend_time: backend_time(head.headers.get(TIMING_HEADER)),
            ..Reply::begun(head.status)
        };
        while let Some(frame) = incoming.frame().await {
            let frame = frame?;
            reply.push(frame.data_ref().map_or(&[], |data| data));
            let trailer = || frame.trailers_ref()?.get(REFUND_HEADER).and_then(copy);
            reply.ticket = reply.ticket.or_else(trailer);
            if hang_up && head.status.is_success() {
                is_reusable = false;
                break;
            }
        }
        Ok((reply, is_reusable.then_some(Connection::ToGateway(connection))))
    }

    /// Also closes one that is too old, so that those of a burst are not all closed at once.
    async fn take_idle(&self, gateway: usize) -> Option<Connection> {
        let is_old = |since: Instant| since.elapsed() >= LONGEST_IDLE;
        self.idle.borrow_mut()[gateway].pop_front_if(|(_, since)| is_old(*since));
        loop {
            let (mut connection, since) = self.idle.borrow_mut()[gateway].pop_back()?;
            let is_open = match &mut connection {
                Connection::ToGateway(connection) => connection.ready().await.is_ok(),
                Connection::ToRelay(client) => client.is_open(),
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

    fn request(&self, outgoing: Outgoing) -> Result<Request<Full<Bytes>>> {
        let host = &self.routes[outgoing.gateway].address;
        let mut request = Request::get(outgoing.target).header(header::HOST, host);
        if self.connections == Connections::New {
            request = request.header(header::CONNECTION, HeaderValue::from_static("close"));
        }
        let Some((authorization, body)) = outgoing.paid else {
            return Ok(request.body(Full::default())?);
        };
        let request = request
            .method(Method::POST)
            .header(header::CONTENT_TYPE, HeaderValue::from_static("application/json"))
            .header(header::TE, HeaderValue::from_static("trailers"))
            .header(header::AUTHORIZATION, authorization);
        Ok(request.body(Full::new(body))?)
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
        let sockets = Sockets { in_all: 9, per_gateway: 1 };
        let client = Client::new(vec![Route::to(&node).unwrap()], Connections::Kept, sockets);
        let get = || {
            let (due, limit, target) = (Instant::now(), Duration::from_secs(120), Uri::default());
            client.send(Outgoing {
                gateway: 0,
                due,
                limit,
                target,
                paid: None,
                hang_up: false,
                sealed: None,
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
