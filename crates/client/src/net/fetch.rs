//! Connections by JavaScript's `fetch`, which keeps them itself and has no pings.
//!
//! A request has no header, so that a browser sends no preflight. Those that a relay heeds go in the query.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{Request, Response};
use hyper::body::Frame;
use js_sys::{Array, Uint8Array};
use parking_lot::Mutex;
use quietmeter_client_core::address::Address;
use quietmeter_client_core::error::Result;
use quietmeter_client_core::options::Options;
use quietmeter_protocol::api::{
    AGAIN_HEADER, DETOUR_HEADER, SEALING_KEYS_PATH, TURN_HEADER, URGENT_HEADER,
};
use quietmeter_protocol::news;
use wasm_bindgen::{JsCast, JsValue};

use super::pulse::Peers;
use super::round::Miss;
use super::route::Route;
use super::{Body, Piece, Pulse, describe};
use crate::limits;
use crate::platform::run::awaited;
use crate::platform::{Instant, host, sleep};

const IN_THE_QUERY: [(&str, &str); 5] = [
    (AGAIN_HEADER, "again"),
    (DETOUR_HEADER, "detour"),
    (URGENT_HEADER, "urgent"),
    (TURN_HEADER, "turn"),
    (news::HEADER, "have"),
];

/// A reply shows that its relay takes new requests only if it began so soon. One that is stopping finishes old ones.
const PROMPT_TIME: Duration = Duration::from_secs(2);
/// A relay that has shown that so lately counts as connected.
const LIVE_TIME: Duration = Duration::from_millis(250);

/// What a browser opens to one host without HTTPS. A further request waits for one of them.
const CONNECTIONS: usize = 6;

/// When a relay last showed it. Its pool and each open exchange hold this.
type HeardAt = Arc<Mutex<Option<Instant>>>;

pub struct Connector {
    pub peers: Peers,
}

pub struct Pool {
    connector: Arc<Connector>,
    address: Arc<Address>,
    heard_at: HeardAt,
    /// Calls that come together share one greeting.
    greeting: tokio::sync::Mutex<()>,
}

/// Good for one request.
pub struct Connection {
    url: String,
    pulse: Pulse,
    heard_at: HeardAt,
}

type Reading = Pin<Box<dyn Future<Output = Result<Option<Vec<u8>>, String>> + Send + Sync>>;

/// The body of a reply. Dropping it aborts the request.
pub struct Incoming {
    exchange: u32,
    pulse: Pulse,
    heard_at: HeardAt,
    /// It outlasts a reader that is dropped, or its piece would be lost.
    reading: Option<Reading>,
}

impl Connector {
    pub fn new(_: &Route, _: &Options) -> Result<Self> {
        Ok(Self { peers: Peers::default() })
    }

    pub fn proxy_variable(&self, _: &Address) -> Result<Option<&'static str>, String> {
        Ok(None)
    }

    /// `fetch` hides an upload's progress, as a proxy does.
    pub fn has_a_proxy_for(&self, _: &Address) -> bool {
        true
    }

    pub async fn connect(&self, to: &Address) -> Result<Connection, Miss> {
        Ok(Connection {
            url: to.url.clone(),
            pulse: self.peers.new_pulse(to),
            heard_at: HeardAt::default(),
        })
    }
}

impl Pool {
    pub fn new(connector: Arc<Connector>, address: Arc<Address>) -> Arc<Self> {
        Arc::new(Self { connector, address, heard_at: HeardAt::default(), greeting: ().into() })
    }

    /// `fetch` closes idle connections itself.
    pub fn keep(&self, _: usize) {}

    /// Whether a browser would make another request wait.
    fn is_full(&self) -> bool {
        Arc::strong_count(&self.heard_at) > CONNECTIONS && host::queues_requests(&self.address.url)
    }

    /// Waits until it would not.
    pub async fn room(&self) {
        while self.is_full() {
            sleep(limits::POLL).await;
        }
    }

    /// A `fetch` that fails does not say whether its request has left. So one with a body of some `bytes` follows a
    /// sign of life, as it would a handshake, or else an outage would leave each call in doubt.
    pub async fn connection(&self, bytes: usize) -> Result<Connection, Miss> {
        let is_silent = || self.heard_at.lock().is_none_or(|at| at.elapsed() > LIVE_TIME);
        // A greeting that waits for a connection would make a healthy relay look dead.
        if bytes > 0 && is_silent() && !self.is_full() {
            let _turn = self.greeting.lock().await;
            if is_silent() {
                self.greet().await?;
            }
        }
        self.unchecked().await
    }

    /// Its request is the same for every wallet (P2). The reply is read, so that its connection is kept.
    async fn greet(&self) -> Result<(), Miss> {
        let request = Request::get(SEALING_KEYS_PATH).body(Bytes::new()).map_err(describe)?;
        let (mut head, body) = self.unchecked().await?.send(request).await?.into_parts();
        body.whole(&mut head, limits::REFUSAL_BYTES, limits::READ_TIME).await?;
        *self.heard_at.lock() = Some(Instant::now());
        Ok(())
    }

    async fn unchecked(&self) -> Result<Connection, Miss> {
        let connection = self.connector.connect(&self.address).await?;
        Ok(Connection { heard_at: self.heard_at.clone(), ..connection })
    }
}

impl Connection {
    pub fn pulse(&self) -> Pulse {
        self.pulse.clone()
    }

    /// `fetch` shows no interim reply.
    pub fn hint(&self) -> Option<Arc<tokio::sync::Notify>> {
        None
    }

    pub async fn send(self, request: Request<Bytes>) -> Result<Response<Body>, String> {
        let mut url = format!("{}{}", self.url, request.uri());
        for (header, name) in IN_THE_QUERY {
            if let Some(Ok(value)) = request.headers().get(header).map(|it| it.to_str()) {
                url += &format!("{}{name}={value}", if url.contains('?') { '&' } else { '?' });
            }
        }
        let began = Instant::now();
        let exchange = host::send(request.method().as_str(), &url, request.body());
        let body = Incoming { exchange, pulse: self.pulse, heard_at: self.heard_at, reading: None };
        let read = |head| {
            let head = Array::from(&head);
            (head.get(0).as_f64().unwrap_or_default() as u16, head.get(1).as_string())
        };
        let (status, media_type) = awaited(host::reply_head(exchange), read).await?;
        body.pulse.heard(1);
        if began.elapsed() < PROMPT_TIME {
            *body.heard_at.lock() = Some(Instant::now());
        }
        let head = Response::builder().status(status);
        let head = head.header(CONTENT_TYPE, media_type.unwrap_or_default());
        head.body(Body::Incoming(body)).map_err(describe)
    }
}

impl Incoming {
    pub async fn frame(&mut self) -> Piece {
        let read = |piece: JsValue| piece.dyn_ref().map(Uint8Array::to_vec);
        let begin = || -> Reading { Box::pin(awaited(host::reply_piece(self.exchange), read)) };
        let piece = self.reading.get_or_insert_with(begin).await;
        self.reading = None;
        Ok(piece?.inspect(|piece| self.pulse.heard(piece.len())).map(|it| Frame::data(it.into())))
    }
}

impl Drop for Incoming {
    fn drop(&mut self) {
        host::hang_up(self.exchange);
    }
}
