//! A caller's connection: requests in, replies out.

use std::io::Write;

use quietmeter_protocol::RefundTicket;
use quietmeter_protocol::api::REFUND_HEADER;
use tokio::time::Instant;

use super::{Body, Fault, RequestHead, Wire, push_header};
use crate::limits;

/// A longer body is written from where it lies, and not copied behind its head.
const COPIED_BYTES: usize = 64 << 10;

pub struct Caller {
    pub wire: Wire,
    /// Written by the next flush, so that a head and a body share one packet.
    queued: Vec<u8>,
    /// What remains of the request's body.
    pub body: Body,
    /// Whether another request may follow the current one.
    pub keep_alive: bool,
    pub takes_trailers: bool,
    takes_chunks: bool,
    takes_body: bool,
}

pub struct ReplyHead<'a> {
    pub status: u16,
    /// Whole lines.
    pub headers: &'a [u8],
    pub ticket: Option<RefundTicket>,
}

#[derive(Clone, Copy)]
pub enum Length {
    Known(usize),
    Open,
    /// Open, and followed by the refund ticket.
    Trailed,
}

impl Caller {
    pub fn new(wire: Wire) -> Self {
        Self {
            wire,
            queued: Vec::new(),
            body: Body::Length(0),
            keep_alive: true,
            takes_trailers: false,
            takes_chunks: false,
            takes_body: true,
        }
    }

    pub async fn read_head(&mut self) -> Result<RequestHead, Fault> {
        // Until a head has parsed, there is no telling where the next one would start.
        self.turn_away();
        self.takes_body = true;
        let head =
            self.wire.read_head(Instant::now() + limits::HEAD_TIME, RequestHead::parse).await?;
        self.body = head.body;
        self.keep_alive &= head.keep_alive;
        self.takes_trailers = head.takes_trailers;
        self.takes_chunks = head.takes_chunks;
        self.takes_body = head.method != "HEAD";
        Ok(head)
    }

    /// The next reply goes out without a request having been read, and is the last.
    pub fn turn_away(&mut self) {
        self.body = Body::UntilClose;
    }

    /// Resolves when the caller has left.
    pub async fn hung_up(&mut self) {
        self.wire.closed().await;
        self.keep_alive = false;
    }

    pub async fn close(&mut self) {
        self.wire.close(!self.body.is_done()).await;
    }

    /// Sends a whole reply.
    pub async fn reply(&mut self, head: ReplyHead<'_>, body: &[u8]) {
        self.queue_head(head, Length::Known(body.len()));
        if self.takes_body && self.queue(body).await.is_err() {
            return;
        }
        self.finish().await;
    }

    pub fn queue_head(&mut self, head: ReplyHead, length: Length) {
        self.keep_alive &= self.body.is_done();
        let reason =
            http::StatusCode::from_u16(head.status).ok().and_then(|s| s.canonical_reason());
        let out = &mut self.queued;
        out.reserve(2048);
        _ = write!(out, "HTTP/1.1 {} {}\r\n", head.status, reason.unwrap_or_default());
        out.extend_from_slice(head.headers);
        if let Some(ticket) = head.ticket {
            push_header(out, REFUND_HEADER, ticket.to_string());
        }
        match length {
            Length::Known(_) if matches!(head.status, 204 | 304) => {}
            Length::Known(bytes) => _ = write!(out, "content-length: {bytes}\r\n"),
            _ if self.takes_chunks => push_header(out, "transfer-encoding", "chunked"),
            _ => {}
        }
        if matches!(length, Length::Trailed) {
            push_header(out, "trailer", REFUND_HEADER);
        }
        if !self.keep_alive {
            push_header(out, "connection", "close");
        }
        out.extend_from_slice(b"\r\n");
    }

    /// Sends what is queued and then `data`, as the next piece of a reply of open length.
    pub async fn send(&mut self, data: &[u8]) -> Result<(), Fault> {
        self.queue_piece(data).await?;
        self.flush().await
    }

    /// Sends the last piece of a reply of open length.
    pub async fn end(&mut self, data: &[u8], trailer: Option<RefundTicket>) {
        if self.queue_piece(data).await.is_err() {
            return;
        }
        if self.takes_chunks {
            self.queued.extend_from_slice(b"0\r\n");
            if let Some(ticket) = trailer {
                push_header(&mut self.queued, REFUND_HEADER, ticket.to_string());
            }
            self.queued.extend_from_slice(b"\r\n");
        }
        self.finish().await;
    }

    async fn finish(&mut self) {
        if !self.keep_alive {
            self.wire.hold_until_close();
        }
        _ = self.flush().await;
    }

    async fn queue_piece(&mut self, data: &[u8]) -> Result<(), Fault> {
        // An empty chunk would end the reply.
        if data.is_empty() || !self.takes_chunks {
            return self.queue(data).await;
        }
        self.queued.reserve(data.len().min(COPIED_BYTES) + 16);
        _ = write!(self.queued, "{:x}\r\n", data.len());
        self.queue(data).await?;
        self.queued.extend_from_slice(b"\r\n");
        Ok(())
    }

    async fn queue(&mut self, bytes: &[u8]) -> Result<(), Fault> {
        if bytes.len() <= COPIED_BYTES {
            self.queued.extend_from_slice(bytes);
            return Ok(());
        }
        self.flush().await?;
        self.write(bytes).await
    }

    async fn flush(&mut self) -> Result<(), Fault> {
        let queued = std::mem::take(&mut self.queued);
        self.write(&queued).await
    }

    async fn write(&mut self, bytes: &[u8]) -> Result<(), Fault> {
        self.wire.write(bytes).await.inspect_err(|_| self.keep_alive = false)
    }
}
