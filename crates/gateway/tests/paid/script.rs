//! A backend that the test plays, byte for byte.

use quietmeter_gateway::Backend;
use quietmeter_meter::{PriceTable, SAMPLE_PRICES};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::client::{Call, Reply, read_until};
use crate::rig::*;

pub const STREAM_HEAD: &str = "HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\n\r\n";

/// A gateway in front of a socket on which the test plays the backend.
pub async fn scripted(rig: &Rig) -> (Node, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/base/", listener.local_addr().unwrap());
    let backend = Backend::new(&url, Some(format!("{BACKEND_KEY}\r\n"))).unwrap();
    (rig.gateway_with(backend, None).await, listener)
}

pub struct Stage {
    pub rig: Rig,
    pub gateway: Node,
    pub listener: TcpListener,
}

impl Stage {
    /// The model `sim` has rates for its cache, and these `settings`.
    pub async fn start(settings: &str) -> Self {
        let rig = Rig::with_epoch(std::time::Duration::from_hours(24)).await;
        let rates = "cached_input = \"$0.1\"\ncache_write = \"$1.25\"";
        let prices = PriceTable::from_toml(&format!("{SAMPLE_PRICES}{rates}\n{settings}")).unwrap();
        rig.prices.send_replace(prices.into());
        let (gateway, listener) = scripted(&rig).await;
        Self { rig, gateway, listener }
    }

    /// The next connection, and the body of the request on it.
    pub async fn request(&self) -> (TcpStream, String) {
        let (mut socket, _) = soon(self.listener.accept()).await.unwrap();
        let body = read_request(&mut socket).await;
        (socket, body)
    }

    /// Pays for `call`, answers it with `reply` and closes. Also returns what the backend was sent.
    pub async fn exchange(&self, call: Call, reply: impl AsRef<[u8]>) -> (Reply, String) {
        let backend = async {
            let (mut socket, body) = self.request().await;
            socket.write_all(reply.as_ref()).await.unwrap();
            body
        };
        let call = self.rig.pay(call);
        tokio::join!(call.to(&self.gateway), backend)
    }

    pub async fn charge(&self, call: Call, reply: impl AsRef<[u8]>) -> u64 {
        self.rig.charge(&self.exchange(call, reply).await.0)
    }
}

pub async fn read_request(socket: &mut TcpStream) -> String {
    let head = read_until(socket, "\r\n\r\n").await;
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
    soon(socket.read_exact(&mut body)).await.unwrap();
    String::from_utf8(body).unwrap()
}

/// A 200 that ends when its connection does.
pub fn ok(content_type: &str, body: impl std::fmt::Display) -> String {
    format!("HTTP/1.1 200 OK\r\ncontent-type: {content_type}\r\n\r\n{body}")
}

pub fn event(data: impl std::fmt::Display) -> String {
    format!("data: {data}\n\n")
}

/// One token of a chat's stream.
pub fn token() -> String {
    event(r#"{"choices":[{"index":0,"delta":{"content":"word"}}]}"#)
}

/// The end of a chat's stream.
pub fn ending(usage: serde_json::Value) -> String {
    event(serde_json::json!({"choices": [], "usage": usage})) + &event("[DONE]")
}
