//! The HTTP/2 front: a relay's connection, which carries many requests at once.

use std::future::poll_fn;
use std::io::Cursor;
use std::sync::Arc;

use bytes::Bytes;
use h2::server::SendResponse;
use h2::{RecvStream, SendStream};
use quietmeter_protocol::RefundTicket;
use quietmeter_protocol::api::REFUND_HEADER;
use tokio::io::{AsyncReadExt, BufReader};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::{Caller, Ending, ReplyHead, Upload};
use crate::call::Context;
use crate::http::{Fault, RequestHead, Wire, takes_trailers};
use crate::limits;
use crate::load::holder::{Holder, Memory};
use crate::refusal::Refusal;

/// Whether the connection begins as HTTP/2 does. No method of HTTP/1.1 is called `PRI`.
pub async fn is_spoken(wire: &mut Wire) -> bool {
    wire.begins_with(b"PRI ", Instant::now() + limits::HEAD_TIME).await
}

/// Serves the connection to its end. Each request runs in a task of its own, on this thread.
pub async fn serve(
    context: &Arc<Context>,
    wire: Wire,
    holder: &Holder,
    tasks: &TaskTracker,
    draining: &CancellationToken,
) {
    let mut buffers = holder.memory();
    buffers.set(limits::MULTIPLEXED_BYTES);
    let (socket, unread) = wire.into_parts();
    let (from_relay, mut to_relay) = tokio::io::split(socket);
    // The library flushes after each frame of any size. Through a pipe, one write carries them all.
    let (frames, pipe) = tokio::io::duplex(limits::GATHERED_FRAME_BYTES);
    let mut frames = BufReader::with_capacity(limits::GATHERED_FRAME_BYTES, frames);
    let socket = tokio::io::join(Cursor::new(unread).chain(from_relay), pipe);
    let accept = async {
        let mut settings = h2::server::Builder::new();
        settings
            .max_concurrent_streams(limits::STREAMS)
            .max_pending_accept_reset_streams(limits::STREAMS as usize)
            .max_header_list_size(limits::HEAD_BYTES as u32)
            .initial_window_size(limits::STREAM_WINDOW)
            .initial_connection_window_size(16 * limits::STREAM_WINDOW)
            .max_send_buffer_size(limits::SEALED_PIECE_BYTES);
        let mut connection =
            timeout(limits::HEAD_TIME, settings.handshake(socket)).await.ok()?.ok()?;
        let mut is_closing = false;
        loop {
            let next = tokio::select! {
                next = timeout(limits::IDLE_TIME, connection.accept()) => next.ok(),
                () = draining.cancelled(), if !is_closing => None,
            };
            match next {
                Some(next) => {
                    let (request, holder) = (next?.ok()?, holder.stream());
                    tasks.spawn(holder.clone().unless_evicted(answer(
                        context.clone(),
                        holder,
                        request,
                    )));
                }
                None if is_closing && !connection.has_streams() => return Some(()),
                None if draining.is_cancelled() || !connection.has_streams() => {
                    connection.graceful_shutdown();
                    is_closing = true;
                }
                None => {}
            }
        }
    };
    let mut writing = std::pin::pin!(tokio::io::copy_buf(&mut frames, &mut to_relay));
    tokio::select! {
        biased;
        _ = accept => drop(timeout(limits::LINGER_TIME, writing).await),
        _ = &mut writing => {}
    }
}

async fn answer(
    context: Arc<Context>,
    holder: Holder,
    (request, respond): (http::Request<RecvStream>, SendResponse<Bytes>),
) {
    let (parts, body) = request.into_parts();
    let headers = parts.headers.iter();
    let headers: Vec<_> = headers
        .map(|(name, value)| httparse::Header { name: name.as_str(), value: value.as_bytes() })
        .collect();
    let target = parts.uri.path_and_query().map_or("", |target| target.as_str());
    let head = RequestHead::new(parts.method.as_str(), target, &headers);
    let length = parts.headers.get("content-length");
    let mut stream = Stream {
        declared_length: length.and_then(|length| length.to_str().ok()?.parse().ok()),
        is_read: body.is_end_stream(),
        takes_trailers: takes_trailers(&headers),
        takes_body: parts.method != "HEAD",
        buffered: holder.memory(),
        holder,
        body,
        respond,
        reply: None,
    };
    drop(headers);
    drop(parts);
    match head {
        Ok(head) => super::serve(&context, head, &mut stream).await,
        Err(fault) => Refusal::from(fault).send(&context.gateway, &mut stream).await,
    }
}

/// One request. Dropping it before its reply has ended resets the stream.
struct Stream {
    holder: Holder,
    /// What the library holds of its body, or of its reply.
    buffered: Memory,
    body: RecvStream,
    respond: SendResponse<Bytes>,
    /// Once the head has been sent.
    reply: Option<SendStream<Bytes>>,
    declared_length: Option<u64>,
    is_read: bool,
    takes_trailers: bool,
    takes_body: bool,
}

impl Stream {
    async fn write(&mut self, mut bytes: &[u8], is_last: bool) -> Result<(), Fault> {
        let reply = self.reply.as_mut().ok_or(Fault::Closed)?;
        while !bytes.is_empty() || is_last {
            reply.reserve_capacity(bytes.len().min(limits::SEALED_PIECE_BYTES));
            while reply.capacity() == 0 && !bytes.is_empty() {
                self.buffered.set(limits::SEALED_PIECE_BYTES);
                let room = timeout(limits::WRITE_TIME, poll_fn(|cx| reply.poll_capacity(cx))).await;
                room.map_err(|_| Fault::TimedOut)?.and_then(Result::ok).ok_or(Fault::Closed)?;
            }
            self.buffered.set(0);
            let next;
            (next, bytes) = bytes.split_at(bytes.len().min(reply.capacity()));
            let ends = is_last && bytes.is_empty();
            reply.send_data(Bytes::copy_from_slice(next), ends).map_err(|_| Fault::Closed)?;
            if ends {
                break;
            }
        }
        Ok(())
    }
}

impl Upload for Stream {
    fn declared_length(&self) -> Option<u64> {
        self.declared_length
    }

    fn is_read(&self) -> bool {
        self.is_read
    }

    async fn read(&mut self, body: &mut Vec<u8>, deadline: Instant) -> Result<(), Fault> {
        let data = timeout_at(deadline, self.body.data()).await.map_err(|_| Fault::TimedOut)?;
        let data = data.transpose().map_err(|_| Fault::Closed)?;
        self.is_read = data.is_none();
        let data = data.unwrap_or_default();
        body.extend_from_slice(&data);
        self.body.flow_control().release_capacity(data.len()).map_err(|_| Fault::Closed)?;
        self.buffered.set(self.body.flow_control().used_capacity());
        Ok(())
    }
}

impl Caller for Stream {
    fn holder(&self) -> &Holder {
        &self.holder
    }

    fn takes_trailers(&self) -> bool {
        self.takes_trailers
    }

    async fn hung_up(&mut self) {
        _ = poll_fn(|cx| match &mut self.reply {
            Some(reply) => reply.poll_reset(cx),
            None => self.respond.poll_reset(cx),
        })
        .await;
    }

    async fn reply(&mut self, head: ReplyHead<'_>, body: &[u8]) {
        self.begin(head, Ending::Plain);
        self.end(body, None).await;
    }

    fn begin(&mut self, head: ReplyHead<'_>, _: Ending) {
        let mut response = http::Response::builder().status(head.status);
        for (name, value) in head.headers {
            response = response.header(&**name, &**value);
        }
        if let Some(ticket) = head.ticket {
            response = response.header(REFUND_HEADER, ticket.to_string());
        }
        self.reply =
            response.body(()).ok().and_then(|head| self.respond.send_response(head, false).ok());
    }

    async fn send(&mut self, piece: &[u8]) -> Result<(), Fault> {
        self.write(if self.takes_body { piece } else { &[] }, false).await
    }

    async fn end(&mut self, piece: &[u8], trailer: Option<RefundTicket>) {
        let piece = if self.takes_body { piece } else { &[] };
        let written = self.write(piece, trailer.is_none()).await;
        if let (Ok(()), Some(ticket), Some(reply)) = (written, trailer, &mut self.reply) {
            let name = http::HeaderName::from_static(REFUND_HEADER);
            let value = ticket.to_string().try_into().expect("a ticket is base64");
            _ = reply.send_trailers([(name, value)].into_iter().collect());
        }
    }
}
