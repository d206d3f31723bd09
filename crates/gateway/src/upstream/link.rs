//! Connections to backends, and getting a request onto one.
//!
//! A request is sent again only when the backend cannot have had all of it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quietmeter_mux::Client;
use tokio::time::{Instant, sleep, timeout};

use super::Backend;
use super::backend::Connection;
use super::line::{Line, Shared};
use super::server::Running;
use super::{BackendReply, Pool, Pools};
use crate::http::{BackendHead, Body, Fault, RequestHead, Wire};
use crate::limits;
use crate::load::holder::Memory;

/// One I/O thread's connections to each server.
pub(crate) struct Kept(Vec<Mutex<Connections>>);

#[derive(Default)]
struct Connections {
    /// Oldest first.
    idle: VecDeque<(Wire, Instant)>,
    /// Calls take the first that has room, so the others fall idle and close.
    shared: Vec<Arc<Client>>,
}

/// A request as any backend is to get it.
pub(crate) struct Outgoing {
    pub head: RequestHead,
    /// The body was priced as JSON.
    pub is_json: bool,
    pub body: Vec<u8>,
    /// Every gateway must send it to the same server.
    pub is_stateful: bool,
    /// The headers to keep of its reply, beyond those of every route.
    pub reply_headers: Vec<String>,
    pub _memory: Memory,
}

/// A connection that a call is about to use.
pub(crate) struct Link {
    server: Running,
    way: Way,
    was_kept: bool,
}

enum Way {
    Own(Wire),
    Shared(Arc<Client>),
}

/// A request that the backend may have.
pub(crate) struct Sent {
    pub(super) server: Running,
    pub(super) line: Line,
}

/// What has already failed for one call.
#[derive(Default)]
pub(crate) struct Tried {
    servers: Vec<usize>,
    kept_connection: bool,
}

impl Kept {
    pub fn new(pools: &Pools) -> Self {
        Self(pools.servers().map(|_| Mutex::default()).collect())
    }

    /// A connection to the best server of `pool`, or `None` once all have been tried.
    pub async fn link(&self, pool: &Pool, request: &Outgoing, tried: &mut Tried) -> Option<Link> {
        loop {
            let (server, has_others) = pool.pick(&tried.servers, request.is_stateful)?;
            let running = server.run();
            if let Some(way) = (!tried.kept_connection).then(|| self.take(server.number)).flatten()
            {
                return Some(Link { server: running, way, was_kept: true });
            }
            let patience = if has_others { limits::FAIL_OVER_TIME } else { limits::CONNECT_TIME };
            // A handshake's state would otherwise count in the size of every call's task.
            let connected = Box::pin(timeout(patience, server.backend.connect())).await;
            match connected.unwrap_or_else(|late| Err(late.into())) {
                Ok(connection) => {
                    let link = Link::new(running, connection);
                    if let Way::Shared(client) = &link.way {
                        self.0[server.number].lock().shared.push(client.clone());
                    }
                    return Some(link);
                }
                Err(error) => server.is_down(&error),
            }
            server.replied(None);
            tried.servers.push(server.number);
        }
    }

    pub fn close_expired(&self) {
        self.0.iter().for_each(|connections| connections.lock().close_expired());
    }

    fn take(&self, server: usize) -> Option<Way> {
        let mut kept = self.0[server].lock();
        if let Some(client) = kept.shared.iter().find(|it| it.has_room() && it.is_responsive()) {
            return Some(Way::Shared(client.clone()));
        }
        kept.close_expired();
        std::iter::from_fn(|| kept.idle.pop_back())
            .find_map(|(mut wire, _)| wire.is_quiet().then_some(Way::Own(wire)))
    }

    /// Keeps the connection if its reply has arrived to the end.
    pub fn put(&self, answer: BackendReply) -> BackendHead {
        let (head, Sent { server, line }) = answer.into_parts();
        if let Line::Own(wire) = line {
            let idle = &mut self.0[server.0.number].lock().idle;
            if head.keep_alive && head.body.is_done() && idle.len() < limits::POOLED_CONNECTIONS {
                idle.push_back((wire, Instant::now() + limits::POOLED_TIME));
            }
        }
        head
    }
}

impl Connections {
    fn close_expired(&mut self) {
        let now = Instant::now();
        while self.idle.pop_front_if(|(_, expires)| *expires < now).is_some() {}
        self.shared.retain(|client| client.is_open());
    }
}

impl Link {
    pub(super) fn new(server: Running, connection: Connection) -> Self {
        let way = match connection {
            Connection::Own(wire) => Way::Own(wire),
            Connection::Shared(client) => Way::Shared(client.into()),
        };
        Self { server, way, was_kept: false }
    }

    /// `None` means that the backend cannot have had the request, which can go elsewhere.
    pub async fn send(self, request: &Outgoing, tried: &mut Tried) -> Result<Option<Sent>, Fault> {
        let Outgoing { head, is_json, body, .. } = request;
        self.send_parts(None, head, *is_json, body, tried).await
    }

    /// The head is written for `backend`, if that is given, in place of the server's own.
    pub(super) async fn send_parts(
        self,
        backend: Option<&Backend>,
        head: &RequestHead,
        is_json: bool,
        body: &[u8],
        tried: &mut Tried,
    ) -> Result<Option<Sent>, Fault> {
        let Self { server, way, was_kept } = self;
        let backend = backend.unwrap_or(&server.0.backend);
        let line = match way {
            Way::Own(wire) => {
                let head = backend.head(head, is_json, body.len());
                write(wire, head, body).await.map(|wire| wire.map(Line::Own))
            }
            Way::Shared(client) => {
                let head = backend.fields(head, is_json, body.len());
                Shared::ask(&client, &head, body).await.map(|shared| shared.map(Line::Shared))
            }
        };
        match line.inspect_err(|_| server.0.replied(None))? {
            Some(line) => return Ok(Some(Sent { server, line })),
            None if was_kept => tried.kept_connection = true,
            None => {
                server.0.replied(None);
                tried.servers.push(server.0.number);
            }
        }
        Ok(None)
    }
}

/// Writes a request, and waits just long enough to see whether it crossed a close. If so, `None`.
async fn write(mut wire: Wire, mut start: Vec<u8>, body: &[u8]) -> Result<Option<Wire>, Fault> {
    let (early, rest) = body.split_at(body.len().min(limits::SMALL_BODY_BYTES));
    start.extend_from_slice(early);
    let mut written = wire.write(&{ start }).await;
    if written.is_ok() && !rest.is_empty() {
        written = wire.write(rest).await;
    }
    if written == Err(Fault::TimedOut) {
        return Err(Fault::TimedOut);
    }
    // A backend that refuses a long body early has still sent a reply that is worth reading.
    let is_closed = wire.fill(Instant::now() + limits::CROSSING_TIME).await == Err(Fault::Closed);
    let is_sent = !is_closed || (written.is_ok() && !Box::pin(was_too_late(&wire)).await);
    Ok(is_sent.then_some(wire))
}

/// The proof is a reset, which comes up to a round trip after the close.
async fn was_too_late(wire: &Wire) -> bool {
    for pause in limits::RESET_PAUSES_MS {
        sleep(Duration::from_millis(pause)).await;
        if wire.was_written_too_late() {
            return true;
        }
    }
    false
}

impl Sent {
    /// Waits for the head of the reply, and keeps its `wanted` headers too.
    pub async fn answer(
        mut self,
        has_body: bool,
        wanted: &[String],
    ) -> Result<BackendReply, Fault> {
        let head = self.line.head(wanted).await;
        self.server.0.replied(head.as_ref().ok().map(|head| head.status));
        let mut head = head?;
        if !has_body {
            head.body = Body::Length(0);
        }
        if !wanted.is_empty() {
            self.server.0.backend.shorten_own_urls(&mut head.headers);
        }
        Ok(BackendReply::new(head, self))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;

    use super::*;
    use crate::load::budget::Budget;
    use crate::{Backend, BackendPool};

    #[tokio::test]
    async fn only_a_request_that_the_backend_cannot_have_read_is_missed() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let backend = Backend::new(&format!("http://{}", listener.local_addr().unwrap()), None);
        let pools = Pools::new(vec![BackendPool::new("a", vec![backend.unwrap()])]).unwrap();
        let holder = Budget::new(1 << 30, 9, 1).connection([127, 0, 0, 1].into(), 0);
        let head = RequestHead::new("POST", "/", &[]).unwrap();
        let request = Outgoing {
            head,
            is_json: false,
            body: Vec::new(),
            is_stateful: false,
            reply_headers: Vec::new(),
            _memory: holder.memory(),
        };
        for closes_first in [true, false] {
            let mut tried = Tried::default();
            let link = Kept::new(&pools).link(&pools.all()[0], &request, &mut tried).await.unwrap();
            let open = Some(listener.accept().await.unwrap().0).filter(|_| !closes_first);
            let (delivery, _) = tokio::join!(link.send(&request, &mut tried), async {
                open?.read(&mut [0; 999]).await.ok()
            });
            assert_eq!(matches!(delivery, Ok(None)), closes_first);
        }
    }
}
