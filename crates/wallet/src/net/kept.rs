//! The HTTP/2 connections that are kept to one relay (R7).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use h2::client::SendRequest;
use h2::{Ping, RecvStream};
use http::header::CONTENT_LENGTH;
use http::{Request, Response};
use hyper::body::Frame;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use tokio_util::io::InspectReader;

use super::{Address, Connection, Connector, Io, describe};
use crate::limits;
use crate::net::round::Miss;

/// The most that HTTP/2 allows. Each stream has its own bound, and a smaller one for them all would
/// let a few apps that do not read hold up the rest.
const CONNECTION_WINDOW: u32 = (1 << 31) - 1;

pub(crate) struct Pool {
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
    is_retired: AtomicBool,
    ping: Arc<Notify>,
    /// Changes whenever a byte arrives, and closes with the connection.
    heard: watch::Receiver<()>,
}

enum Opened {
    Link(Arc<Link>),
    /// The relay speaks only HTTP/1.1.
    Single(Box<dyn Io>),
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
            Opened::Single(stream) => {
                *turned_down = Some(Instant::now());
                drop(turned_down);
                Connection::single(stream, &self.address).await
            }
        }
    }

    async fn stream(self: &Arc<Self>, bytes: usize) -> Option<Connection> {
        loop {
            let (link, count) = {
                let mut links = self.links.lock();
                links.retain(|link| !link.is_retired.load(Ordering::Relaxed));
                let lightest = links.iter().min_by_key(|link| link.load.load(Ordering::Relaxed));
                (lightest?.clone(), links.len())
            };
            // This is how a relay that has closed or is draining shows.
            if link.sender.clone().ready().await.is_err() {
                link.is_retired.store(true, Ordering::Relaxed);
                continue;
            }
            // A lost packet or a long upload stalls every stream beside it. The next call gets a
            // connection of its own, and this one does not wait for it.
            let is_crowded = link.load.load(Ordering::Relaxed) > 0 || bytes > limits::LARGE_UPLOAD;
            if is_crowded && bytes > 0 && count < limits::RELAY_CONNECTIONS {
                self.open_another();
            }
            return Some(Connection::Kept(self.stream_on(link, bytes)));
        }
    }

    fn stream_on(&self, link: Arc<Link>, bytes: usize) -> Stream {
        link.load.fetch_add(bytes, Ordering::Relaxed);
        Stream { link, bytes, address: self.address.clone() }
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
        let (stream, has_agreed) = self.connector.reach(&self.address).await?;
        if self.address.tls && !has_agreed {
            return Ok(Opened::Single(stream));
        }
        // Without TLS nothing is agreed beforehand, and only an answer shows that HTTP/2 is spoken.
        let link = match Link::over(stream, !has_agreed).await {
            Ok(link) => Arc::new(link),
            Err(cause) if has_agreed => return Err(describe(cause).into()),
            Err(_) => return Ok(Opened::Single(self.connector.reach(&self.address).await?.0)),
        };
        self.links.lock().push(link.clone());
        Ok(Opened::Link(link))
    }
}

impl Link {
    async fn over(stream: Box<dyn Io>, awaits_an_answer: bool) -> Result<Self, h2::Error> {
        let (hear, heard) = watch::channel(());
        let stream = InspectReader::new(stream, move |_| hear.send_replace(()));
        let mut settings = h2::client::Builder::new();
        settings
            .enable_push(false)
            .max_header_list_size(limits::REFUSAL_BYTES as u32)
            .initial_window_size(limits::STREAM_WINDOW)
            .initial_connection_window_size(CONNECTION_WINDOW);
        let (sender, mut connection) = settings.handshake(stream).await?;
        let mut pings = connection.ping_pong().expect("it has not been taken");
        if awaits_an_answer {
            tokio::select! {
                answer = pings.ping(Ping::opaque()) => answer.map(|_| ())?,
                ended = &mut connection => {
                    return Err(ended.err().unwrap_or(h2::Reason::NO_ERROR.into()));
                }
            }
        }
        let ping = Arc::new(Notify::new());
        let asked = ping.clone();
        tokio::spawn(async move {
            let send_pings = async {
                loop {
                    asked.notified().await;
                    let _ = pings.ping(Ping::opaque()).await;
                }
            };
            tokio::select! {
                _ = connection => {}
                () = send_pings => {}
            }
        });
        Ok(Self { sender, load: AtomicUsize::new(0), is_retired: false.into(), ping, heard })
    }
}

/// A place on a connection, which counts towards its load until it is dropped.
pub(crate) struct Stream {
    link: Arc<Link>,
    bytes: usize,
    address: Arc<Address>,
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.link.load.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

impl Stream {
    pub fn pulse(&self) -> Pulse {
        Pulse(Some(self.link.clone()))
    }

    pub async fn send(self, request: Request<Bytes>) -> Result<Response<super::Body>, String> {
        let (mut head, body) = request.into_parts();
        head.uri = format!("{}{}", self.address.url, head.uri).parse().map_err(describe)?;
        if !body.is_empty() {
            head.headers.insert(CONTENT_LENGTH, body.len().into());
        }
        let exchange = async {
            let (mut sender, head) = (self.link.sender.clone(), Request::from_parts(head, ()));
            let (reply, mut upload) = sender.send_request(head, body.is_empty())?;
            if !body.is_empty() {
                upload.send_data(body, true)?;
            }
            reply.await
        };
        let reply = exchange.await.map_err(describe)?;
        Ok(reply.map(|pieces| super::Body::Kept(Body { pieces, _stream: self })))
    }
}

pub(crate) struct Body {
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

/// Tells a relay that is frozen or cut off from a call that is slow.
#[derive(Default)]
pub(crate) struct Pulse(Option<Arc<Link>>);

impl Pulse {
    /// Ends once the relay has sent nothing for a while, not even the answer to a ping. That
    /// connection then gets no new streams, and those on it go on, since it may yet recover.
    pub async fn lost(&self, hedge: Duration) {
        let Some(link) = &self.0 else { return std::future::pending().await };
        let mut heard = link.heard.clone();
        loop {
            heard.mark_unchanged();
            match timeout(limits::PING_HEDGES * hedge, heard.changed()).await {
                Ok(Ok(())) => continue,
                Ok(Err(_closed)) => break,
                Err(_) => link.ping.notify_one(),
            }
            if timeout(limits::PONG_HEDGES * hedge, heard.changed()).await.is_err() {
                break;
            }
        }
        link.is_retired.store(true, Ordering::Relaxed);
    }
}
