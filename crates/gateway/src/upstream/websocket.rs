//! A WebSocket to a backend.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::{Context, Poll, ready};

use futures_util::{SinkExt, StreamExt};
use http::HeaderValue;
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
    stream: WebSocketStream<Socket>,
    server: Running,
    unsent: VecDeque<Message>,
    /// Something has been given to it that the kernel has yet to take.
    is_writing: bool,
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
            let mut handshake = backend.handshake(target).map_err(|_| Unopened::Refused(400))?;
            if request.head.forwarded[socket::BETA_CARRIER] == socket::BETA.as_bytes() {
                handshake
                    .headers_mut()
                    .insert(socket::BETA_HEADER, HeaderValue::from_static(socket::BETA));
            }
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
                Ok(Ok(stream)) => {
                    let unsent = VecDeque::new();
                    return Ok(Box::new(Self { stream, server, unsent, is_writing: false }));
                }
                Ok(Err(Error::Http(reply))) => {
                    let (status, headers) = (reply.status().as_u16(), reply.headers());
                    let header = |name: &str| headers.get(name).map(HeaderValue::as_bytes);
                    let said = (server.0.name, status);
                    if !(pool.turns_elsewhere(request.wanted, said, header) && has_others) {
                        return Err(Unopened::Refused(status));
                    }
                    tried.push(server.0.number);
                }
                _ => tried.push(server.0.number),
            }
        }
    }

    /// It leaves during [`Self::exchange`].
    pub fn tell(&mut self, message: String) {
        self.unsent.push_back(Message::text(message));
        self.is_writing = true;
    }

    pub fn is_writing(&self) -> bool {
        self.is_writing
    }

    /// Writes, and reads if it `may_read`, since a server may not read before it has written. Returns the
    /// server's next message, or `None` once all has been written. Cancelling it loses nothing.
    pub async fn exchange(&mut self, may_read: bool) -> Option<Result<Message, Error>> {
        poll_fn(|cx| {
            // After a failed write, reading still finds the server's last words, and then the end.
            if self.is_writing && self.poll_write(cx).is_ready() {
                (self.unsent, self.is_writing) = (VecDeque::new(), false);
                return Poll::Ready(None);
            }
            if !may_read {
                return Poll::Pending;
            }
            self.stream.poll_next_unpin(cx).map(|it| it.or(Some(Err(Error::ConnectionClosed))))
        })
        .await
    }

    fn poll_write(&mut self, cx: &mut Context) -> Poll<Result<(), Error>> {
        loop {
            ready!(self.stream.poll_ready_unpin(cx))?;
            let Some(message) = self.unsent.pop_front() else {
                return self.stream.poll_flush_unpin(cx);
            };
            self.stream.start_send_unpin(message)?;
        }
    }

    /// Says goodbye, if the server is still listening.
    pub async fn close(&mut self) {
        _ = timeout(limits::FAIL_OVER_TIME, self.stream.close(None)).await;
    }

    /// Hides the key of its server.
    pub fn mask(&self) -> &Mask {
        &self.server.0.backend.mask
    }
}
