//! The HTTP/2 connections that are kept to one relay (R7).

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use bytes::Bytes;
use h2::client::SendRequest;
use h2::{Ping, RecvStream};
use http::header::CONTENT_LENGTH;
use http::{Request, Response};
use hyper::body::Frame;
use parking_lot::Mutex;
use quietmeter_client_core::address::Address;
use quietmeter_protocol::api::GATEWAY_SILENT;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::{Connection, Connector, Pulse, Reached, describe};
use crate::limits;
use crate::net::round::Miss;

/// The most that HTTP/2 allows. Each stream has its own bound, and a smaller one for them all would
/// let a few apps that do not read hold up the rest.
const CONNECTION_WINDOW: u32 = (1 << 31) - 1;

pub struct Pool {
    connector: Arc<Connector>,
    address: Arc<Address>,
    links: Mutex<Vec<Arc<Link>>>,
    /// Held while a connection is being opened. It says when the relay last turned down HTTP/2.
    opening: Arc<tokio::sync::Mutex<Option<Instant>>>,
}

/// One connection. It closes when it has left its pool and its last stream has ended.
struct Link {
    sender: SendRequest<Bytes>,
    /// The bytes of the sealed requests whose streams are open.
    load: AtomicUsize,
    streams: AtomicUsize,
    pulse: Pulse,
}

enum Opened {
    Link(Arc<Link>),
    /// The relay speaks only HTTP/1.1.
    Single(Reached),
}

impl Pool {
    pub fn new(connector: Arc<Connector>, address: Arc<Address>) -> Arc<Self> {
        Arc::new(Self { connector, address, links: Mutex::default(), opening: Arc::default() })
    }

    /// A stream on the connection that has the least to carry, for a request of `bytes`.
    pub async fn connection(self: &Arc<Self>, bytes: usize) -> Result<Connection, Miss> {
        if let Some(stream) = self.stream(bytes).await {
            return Ok(stream);
        }
        let mut turned_down = self.opening.lock().await;
        if let Some(stream) = self.stream(bytes).await {
            return Ok(stream);
        }
        if turned_down.is_some_and(|at| at.elapsed() < limits::SHUNNED) && !self.address.tls {
            drop(turned_down);
            return self.connector.connect(&self.address).await;
        }
        match self.open().await? {
            Opened::Link(link) => Ok(Connection::Kept(self.stream_on(link, bytes))),
            Opened::Single(reached) => {
                *turned_down = Some(Instant::now());
                drop(turned_down);
                Connection::single(reached, &self.address).await
            }
        }
    }

    /// Closes all but so many connections, each after its last stream.
    pub fn keep(&self, most: usize) {
        self.links.lock().truncate(most);
    }

    async fn stream(self: &Arc<Self>, bytes: usize) -> Option<Connection> {
        loop {
            let (stream, count) = {
                let mut links = self.links.lock();
                links.retain(|link| !link.pulse.is_retired());
                let open = links.iter().filter(|link| link.has_room());
                let lightest = open.min_by_key(|link| link.load.load(Ordering::Relaxed))?;
                (self.stream_on(lightest.clone(), bytes), links.len())
            };
            let link = &stream.link;
            // This is how a relay that has closed or is draining shows.
            if link.sender.clone().ready().await.is_err() {
                link.pulse.retire();
                continue;
            }
            // A lost packet or a long upload stalls every stream beside it. The next call gets a
            // connection of its own, and this one does not wait for it.
            let is_crowded =
                link.load.load(Ordering::Relaxed) > bytes || bytes > limits::LARGE_UPLOAD;
            if is_crowded && bytes > 0 && count < limits::RELAY_CONNECTIONS {
                self.open_another();
            }
            return Some(Connection::Kept(stream));
        }
    }

    fn stream_on(&self, link: Arc<Link>, bytes: usize) -> Stream {
        link.load.fetch_add(bytes, Ordering::Relaxed);
        link.streams.fetch_add(1, Ordering::Relaxed);
        Stream { link, bytes, address: self.address.clone(), hint: Arc::default() }
    }

    fn open_another(self: &Arc<Self>) {
        let Ok(turn) = self.opening.clone().try_lock_owned() else { return };
        let pool = self.clone();
        tokio::spawn(async move {
            let _turn = turn;
            let _ = timeout(limits::CONNECT_TIME, pool.open()).await;
        });
    }

    /// A new link joins the pool.
    async fn open(&self) -> Result<Opened, Miss> {
        let reached = self.connector.reach(&self.address).await?;
        let has_agreed = reached.has_agreed;
        if self.address.tls && !has_agreed {
            return Ok(Opened::Single(reached));
        }
        // Without TLS nothing is agreed beforehand, and only an answer shows that HTTP/2 is spoken.
        let link = match Link::over(reached).await {
            Ok(link) => Arc::new(link),
            Err(cause) if has_agreed => return Err(describe(cause).into()),
            Err(_) => return Ok(Opened::Single(self.connector.reach(&self.address).await?)),
        };
        self.links.lock().push(link.clone());
        Ok(Opened::Link(link))
    }
}

impl Link {
    /// Past the relay's limit, a request would wait in the library, unseen, until another had ended.
    fn has_room(&self) -> bool {
        let most = self.sender.current_max_send_streams().clamp(1, limits::RELAY_STREAMS);
        self.streams.load(Ordering::Relaxed) < most
    }

    async fn over(Reached { stream, has_agreed, pulse }: Reached) -> Result<Self, h2::Error> {
        let mut settings = h2::client::Builder::new();
        settings
            .enable_push(false)
            .max_header_list_size(limits::REFUSAL_BYTES as u32)
            .initial_window_size(limits::STREAM_WINDOW)
            .initial_connection_window_size(CONNECTION_WINDOW);
        let (sender, mut connection) = settings.handshake(stream).await?;
        let mut pings = connection.ping_pong().expect("it has not been taken");
        if has_agreed {
            // This is only to time it.
            _ = pulse.ping();
        } else {
            let began = Instant::now();
            tokio::select! {
                answer = pings.ping(Ping::opaque()) => answer.map(|_| pulse.timed(began.elapsed()))?,
                ended = &mut connection => {
                    return Err(ended.err().unwrap_or(h2::Reason::NO_ERROR.into()));
                }
            }
        }
        pulse.offer_pings();
        let own = pulse.clone();
        tokio::spawn(async move {
            let send_pings = async {
                loop {
                    own.asked().await;
                    let began = Instant::now();
                    if pings.ping(Ping::opaque()).await.is_ok() {
                        own.ponged(began.elapsed());
                    }
                }
            };
            tokio::select! {
                _ = connection => {}
                () = send_pings => {}
            }
        });
        Ok(Self { sender, load: 0.into(), streams: 0.into(), pulse })
    }
}

/// A place on a connection, which counts towards its load until it is dropped.
pub struct Stream {
    link: Arc<Link>,
    bytes: usize,
    address: Arc<Address>,
    /// Told if the relay says that the request's gateway has fallen silent.
    pub hint: Arc<Notify>,
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.link.load.fetch_sub(self.bytes, Ordering::Relaxed);
        self.link.streams.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Stream {
    pub fn pulse(&self) -> Pulse {
        self.link.pulse.clone()
    }

    pub async fn send(self, request: Request<Bytes>) -> Result<Response<super::Body>, String> {
        let (mut head, body) = request.into_parts();
        head.uri = format!("{}{}", self.address.url, head.uri).parse().map_err(describe)?;
        if !body.is_empty() {
            head.headers.insert(CONTENT_LENGTH, body.len().into());
        }
        let exchange = async {
            let (mut sender, head) = (self.link.sender.clone(), Request::from_parts(head, ()));
            let (mut reply, mut upload) = sender.send_request(head, body.is_empty())?;
            if !body.is_empty() {
                upload.send_data(body, true)?;
            }
            while let Some(early) = poll_fn(|cx| reply.poll_informational(cx)).await {
                (early?.status() == GATEWAY_SILENT).then(|| self.hint.notify_one());
            }
            reply.await
        };
        let reply = exchange.await.map_err(describe)?;
        Ok(reply.map(|pieces| {
            super::Body::Incoming(super::Incoming::Kept(Body { pieces, _stream: self }))
        }))
    }
}

pub struct Body {
    pieces: RecvStream,
    _stream: Stream,
}

impl Body {
    /// The relay may send more only as pieces are taken, so a slow app slows its own call alone.
    pub async fn frame(&mut self) -> Result<Option<Frame<Bytes>>, h2::Error> {
        let Some(piece) = self.pieces.data().await.transpose()? else { return Ok(None) };
        self.pieces.flow_control().release_capacity(piece.len())?;
        Ok(Some(Frame::data(piece)))
    }
}
