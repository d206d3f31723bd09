//! Kept connections to the backend, and a reply as it arrives on one.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::Backend;
use crate::http::{BackendHead, Fault, Wire};
use crate::limits;
use crate::load::quota::Share;

/// One I/O thread's idle connections to the backend, oldest first.
#[derive(Default)]
pub(crate) struct Pool(Mutex<VecDeque<(Wire, Instant)>>);

/// A reply whose body is still to be read. Dropping it closes the connection, which is how HTTP/1.1
/// tells a backend to stop.
pub(crate) struct Answer {
    pub head: BackendHead,
    wire: Wire,
}

impl Pool {
    pub async fn connection(&self, backend: &Backend) -> std::io::Result<Wire> {
        if let Some(wire) = self.take() {
            return Ok(wire);
        }
        // A handshake's state would otherwise count in the size of every call's task.
        Box::pin(tokio::time::timeout(limits::CONNECT_TIME, backend.connect())).await?
    }

    pub fn close_expired(&self) {
        let (mut idle, now) = (self.0.lock(), Instant::now());
        while idle.pop_front_if(|(_, expires)| *expires < now).is_some() {}
    }

    fn take(&self) -> Option<Wire> {
        self.close_expired();
        let mut idle = self.0.lock();
        std::iter::from_fn(|| idle.pop_back())
            .find_map(|(mut wire, _)| wire.is_quiet().then_some(wire))
    }

    /// Keeps the connection if its reply has arrived to the end.
    pub fn put(&self, answer: Answer) -> BackendHead {
        let mut idle = self.0.lock();
        if answer.head.keep_alive
            && answer.head.body.is_done()
            && idle.len() < limits::POOLED_CONNECTIONS
        {
            idle.push_back((answer.wire, Instant::now() + limits::POOLED_TIME));
        }
        answer.head
    }
}

impl Answer {
    /// Sends `request` once. It is never sent again, because the backend may have run it.
    pub async fn to(request: Vec<u8>, mut wire: Wire, memory: Share<'_>) -> Result<Self, Fault> {
        // A backend that refuses a long body early has still sent a reply that is worth reading.
        if let Err(Fault::TimedOut) = wire.write(&request).await {
            return Err(Fault::TimedOut);
        }
        drop((request, memory));
        let deadline = Instant::now() + limits::BACKEND_TIME;
        loop {
            let head = wire.read_head(deadline, BackendHead::parse).await?;
            if head.status >= 200 {
                return Ok(Self { head, wire });
            }
        }
    }

    pub fn is_done(&self) -> bool {
        self.head.body.is_done()
    }

    /// The part of the body that has arrived, without waiting.
    pub fn arrived(&mut self) -> Result<Vec<u8>, Fault> {
        let mut data = Vec::new();
        self.wire.take_body(&mut self.head.body, &mut data)?;
        Ok(data)
    }

    /// Discards what has reached the socket, without waiting.
    pub fn skip_arrived(&mut self) {
        if !self.is_done() && !self.wire.is_quiet() {
            self.head.keep_alive &= self.arrived().is_ok();
        }
    }

    /// Waits for more of the body. It is empty only at the end.
    pub async fn next(&mut self) -> Result<Vec<u8>, Fault> {
        let mut data = Vec::new();
        self.append_to(&mut data).await?;
        Ok(data)
    }

    pub async fn whole(&mut self) -> Result<Vec<u8>, Fault> {
        let mut body = Vec::new();
        while !self.is_done() {
            self.append_to(&mut body).await?;
            if body.len() > limits::REPLY_BYTES {
                return Err(Fault::TooLarge {
                    what: "the reply, in bytes,",
                    limit: limits::REPLY_BYTES,
                });
            }
        }
        Ok(body)
    }

    async fn append_to(&mut self, data: &mut Vec<u8>) -> Result<(), Fault> {
        self.wire.read_body(&mut self.head.body, data, Instant::now() + limits::BACKEND_TIME).await
    }
}
