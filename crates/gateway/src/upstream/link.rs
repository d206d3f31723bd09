//! Connections to backends, and getting a request onto one.
//!
//! A request is sent again only when the backend cannot have had all of it.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::server::Running;
use super::{Answer, Pool, Pools};
use crate::http::{BackendHead, Body, Fault, RequestHead, Wire};
use crate::limits;
use crate::load::holder::Memory;

/// One I/O thread's idle connections to each server, oldest first.
pub(crate) struct Kept(Vec<Mutex<VecDeque<(Wire, Instant)>>>);

/// A request as any backend is to get it.
pub(crate) struct Outgoing {
    pub head: RequestHead,
    /// The body was priced as JSON.
    pub is_json: bool,
    pub body: Vec<u8>,
    pub _memory: Memory,
}

/// A connection that one call is using.
pub(crate) struct Link {
    pub(super) server: Running,
    pub(super) wire: Wire,
    was_kept: bool,
}

/// What has already failed for one call.
#[derive(Default)]
pub(crate) struct Tried {
    servers: Vec<usize>,
    kept_connection: bool,
}

#[derive(PartialEq, Eq)]
pub(crate) enum Delivery {
    /// The backend may have the request.
    Sent,
    /// The backend closed the connection before it had the request, which can go elsewhere.
    Missed,
}

impl Kept {
    pub fn new(pools: &Pools) -> Self {
        Self(pools.servers().map(|_| Mutex::default()).collect())
    }

    /// A connection to the best server of `pool`, or `None` once all have been tried.
    pub async fn link(&self, pool: &Pool, tried: &mut Tried) -> Option<Link> {
        loop {
            let (server, has_others) = pool.pick(&tried.servers)?;
            let running = server.run();
            if let Some(wire) = (!tried.kept_connection).then(|| self.take(server.number)).flatten()
            {
                return Some(Link::new(running, wire, true));
            }
            let patience = if has_others { limits::FAIL_OVER_TIME } else { limits::CONNECT_TIME };
            // A handshake's state would otherwise count in the size of every call's task.
            let connected = Box::pin(timeout(patience, server.backend.connect())).await;
            match connected.unwrap_or_else(|late| Err(late.into())) {
                Ok(wire) => return Some(Link::new(running, wire, false)),
                Err(error) => server.is_down(&error),
            }
            server.replied(None);
            tried.servers.push(server.number);
        }
    }

    pub fn close_expired(&self) {
        self.0.iter().for_each(|idle| close_expired(&mut idle.lock()));
    }

    fn take(&self, server: usize) -> Option<Wire> {
        let mut idle = self.0[server].lock();
        close_expired(&mut idle);
        std::iter::from_fn(|| idle.pop_back())
            .find_map(|(mut wire, _)| wire.is_quiet().then_some(wire))
    }

    /// Keeps the connection if its reply has arrived to the end.
    pub fn put(&self, answer: Answer) -> BackendHead {
        let (head, Link { server, wire, .. }) = answer.into_parts();
        let mut idle = self.0[server.0.number].lock();
        if head.keep_alive && head.body.is_done() && idle.len() < limits::POOLED_CONNECTIONS {
            idle.push_back((wire, Instant::now() + limits::POOLED_TIME));
        }
        head
    }
}

fn close_expired(idle: &mut VecDeque<(Wire, Instant)>) {
    let now = Instant::now();
    while idle.pop_front_if(|(_, expires)| *expires < now).is_some() {}
}

impl Link {
    pub(super) fn new(server: Running, wire: Wire, was_kept: bool) -> Self {
        Self { server, wire, was_kept }
    }

    /// Writes `request`, and waits just long enough to see whether it crossed a close.
    pub async fn send(&mut self, request: &Outgoing, tried: &mut Tried) -> Result<Delivery, Fault> {
        let is_written = match self.write(request).await {
            Err(Fault::TimedOut) => return Err(Fault::TimedOut),
            written => written.is_ok(),
        };
        // A backend that refuses a long body early has still sent a reply that is worth reading.
        let is_closed =
            self.wire.fill(Instant::now() + limits::CROSSING_TIME).await == Err(Fault::Closed);
        if !is_closed || (is_written && !Box::pin(self.was_too_late()).await) {
            return Ok(Delivery::Sent);
        }
        if self.was_kept {
            tried.kept_connection = true;
        } else {
            self.server.0.replied(None);
            tried.servers.push(self.server.0.number);
        }
        Ok(Delivery::Missed)
    }

    async fn write(
        &mut self,
        Outgoing { head, is_json, body, .. }: &Outgoing,
    ) -> Result<(), Fault> {
        let mut start = self.server.0.backend.head(head, *is_json, body.len());
        let (early, rest) = body.split_at(body.len().min(limits::SMALL_BODY_BYTES));
        start.extend_from_slice(early);
        self.wire.write(&start).await?;
        if rest.is_empty() { Ok(()) } else { self.wire.write(rest).await }
    }

    /// The proof is a reset, which comes up to a round trip after the close.
    async fn was_too_late(&self) -> bool {
        for pause in limits::RESET_PAUSES_MS {
            sleep(Duration::from_millis(pause)).await;
            if self.wire.was_written_too_late() {
                return true;
            }
        }
        false
    }

    /// Waits for the head of the reply to what has been sent.
    pub async fn answer(mut self, has_body: bool) -> Result<Answer, Fault> {
        let head = self.head().await;
        self.server.0.replied(head.as_ref().ok().map(|head| head.status));
        let mut head = head?;
        if !has_body {
            head.body = Body::Length(0);
        }
        Ok(Answer::new(head, self))
    }

    pub(super) async fn head(&mut self) -> Result<BackendHead, Fault> {
        let deadline = Instant::now() + limits::BACKEND_TIME;
        loop {
            match self.wire.take_head(BackendHead::parse)? {
                Some((head, _)) if head.status >= 200 => return Ok(head),
                Some(_) => {}
                None => self.wire.fill(deadline).await?,
            }
        }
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
        let request = Outgoing { head, is_json: false, body: Vec::new(), _memory: holder.memory() };
        for closes_first in [true, false] {
            let mut tried = Tried::default();
            let mut link = Kept::new(&pools).link(&pools.all()[0], &mut tried).await.unwrap();
            let open = Some(listener.accept().await.unwrap().0).filter(|_| !closes_first);
            let (delivery, _) = tokio::join!(link.send(&request, &mut tried), async {
                open?.read(&mut [0; 999]).await.ok()
            });
            assert_eq!(delivery == Ok(Delivery::Missed), closes_first);
        }
    }
}
