//! Connections by JavaScript's `fetch`, which keeps them itself and has no pings.
//!
//! A request has no header, so that a browser sends no preflight. The two that a relay heeds go in the query.

use std::pin::Pin;
use std::sync::Arc;

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{Request, Response};
use hyper::body::Frame;
use js_sys::{Array, Uint8Array};
use quietmeter_protocol::api::DETOUR_HEADER;
use quietmeter_protocol::news;
use quietmeter_wallet_core::address::Address;
use quietmeter_wallet_core::error::Result;
use quietmeter_wallet_core::options::Options;
use wasm_bindgen::{JsCast, JsValue};

use super::pulse::Downloads;
use super::round::Miss;
use super::route::Route;
use super::{Body, Piece, Pulse, describe};
use crate::platform::host;
use crate::platform::run::awaited;

const IN_THE_QUERY: [(&str, &str); 2] = [(DETOUR_HEADER, "detour"), (news::HEADER, "have")];

pub(crate) struct Connector {
    pub downloads: Downloads,
}

pub(crate) struct Pool(Arc<Connector>, Arc<Address>);

/// Good for one request.
pub(crate) struct Connection {
    url: String,
    pulse: Pulse,
}

type Reading = Pin<Box<dyn Future<Output = Result<Option<Vec<u8>>, String>> + Send + Sync>>;

/// The body of a reply. Dropping it aborts the request.
pub(crate) struct Incoming {
    exchange: u32,
    pulse: Pulse,
    /// It outlasts a reader that is dropped, or its piece would be lost.
    reading: Option<Reading>,
}

impl Connector {
    pub fn new(_: &Route, _: &Options) -> Result<Self> {
        Ok(Self { downloads: Downloads::default() })
    }

    pub fn proxy_variable(&self, _: &Address) -> Result<Option<&'static str>, String> {
        Ok(None)
    }

    /// `fetch` hides an upload's progress, as a proxy does.
    pub fn has_a_proxy_for(&self, _: &Address) -> bool {
        true
    }

    pub async fn connect(&self, to: &Address) -> Result<Connection, Miss> {
        Ok(Connection { url: to.url.clone(), pulse: self.downloads.new_pulse(to) })
    }
}

impl Pool {
    pub fn new(connector: Arc<Connector>, address: Arc<Address>) -> Arc<Self> {
        Arc::new(Self(connector, address))
    }

    pub async fn connection(&self, _: usize) -> Result<Connection, Miss> {
        self.0.connect(&self.1).await
    }
}

impl Connection {
    pub fn pulse(&self) -> Pulse {
        self.pulse.clone()
    }

    pub async fn send(self, request: Request<Bytes>) -> Result<Response<Body>, String> {
        let mut url = format!("{}{}", self.url, request.uri());
        for (header, name) in IN_THE_QUERY {
            if let Some(Ok(value)) = request.headers().get(header).map(|it| it.to_str()) {
                url += &format!("{}{name}={value}", if url.contains('?') { '&' } else { '?' });
            }
        }
        let exchange = host::send(request.method().as_str(), &url, request.body());
        let body = Incoming { exchange, pulse: self.pulse, reading: None };
        let read = |head| {
            let head = Array::from(&head);
            (head.get(0).as_f64().unwrap_or_default() as u16, head.get(1).as_string())
        };
        let (status, media_type) = awaited(host::reply_head(exchange), read).await?;
        body.pulse.heard(1);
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
