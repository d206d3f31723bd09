//! A WebSocket to a backend.

use futures_util::SinkExt;
use quietmeter_meter::limits::EVENT_BYTES;
use quietmeter_meter::socket;
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{Error, Message};
use tokio_tungstenite::{WebSocketStream, client_async_with_config};

use super::mask::Mask;
use super::server::Running;
use super::{Outgoing, Pool};
use crate::http::Socket;
use crate::limits;

/// It counts against its server until it is dropped.
pub(crate) struct WebSocket {
    pub stream: WebSocketStream<Socket>,
    server: Running,
}

/// Why there is none.
pub(crate) enum Unopened {
    Unreachable,
    /// The backend answered with this status.
    Refused(u16),
}

impl WebSocket {
    /// Opens one for a request that opens a session, and sends its body, if it has one.
    pub async fn open(pool: &Pool, request: &Outgoing) -> Result<Box<Self>, Unopened> {
        let (target, _) = socket::split(&request.head.target).expect("it was quoted as an opening");
        let config = WebSocketConfig::default()
            .read_buffer_size(limits::SOCKET_BYTES / 2)
            .max_message_size(Some(EVENT_BYTES));
        let mut tried = Vec::new();
        loop {
            let (server, has_others) =
                pool.pick(&tried, request.wanted).ok_or(Unopened::Unreachable)?;
            let backend = &server.0.backend;
            let handshake = backend.handshake(target).map_err(|_| Unopened::Refused(400))?;
            let opening = async {
                let socket =
                    backend.connect_to_upgrade().await.inspect_err(|it| server.0.is_down(it))?;
                let mut stream = client_async_with_config(handshake, socket, Some(config)).await?.0;
                if !request.body.is_empty() {
                    stream
                        .send(Message::text(String::from_utf8_lossy(&request.body).into_owned()))
                        .await?;
                }
                Ok(stream)
            };
            let patience =
                if has_others { 2 * limits::FAIL_OVER_TIME } else { limits::CONNECT_TIME };
            match timeout(patience, opening).await {
                Ok(Ok(stream)) => return Ok(Box::new(Self { stream, server })),
                Ok(Err(Error::Http(reply))) => {
                    return Err(Unopened::Refused(reply.status().as_u16()));
                }
                _ => tried.push(server.0.number),
            }
        }
    }

    /// Hides the key of its server.
    pub fn mask(&self) -> &Mask {
        &self.server.0.backend.mask
    }
}
