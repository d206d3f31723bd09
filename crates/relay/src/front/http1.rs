//! Callers that speak HTTP/1.1, as most other clients of Oblivious HTTP do.

use std::io::Cursor;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::{Request, Response};
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming};
use hyper::server::conn::http1::Builder;
use hyper_util::rt::TokioIo;
use quietmeter_protocol::STALL_TIME;
use tokio::io::AsyncReadExt;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{Exchange, Header, Session};
use crate::limits;
use crate::link::Socket;
use crate::waybills::Consignment;

pub async fn serve(
    session: Arc<Session>,
    socket: Box<dyn Socket>,
    unread: Vec<u8>,
    stop: &CancellationToken,
) {
    let mut buffers = session.holder.memory();
    if !buffers.grow_to(limits::HTTP1_BYTES).await {
        return;
    }
    // Counts the requests. Each shows that the last reply has arrived. A close does not, since a tunnel closes too.
    let signs = watch::Sender::new(0u64);
    let service = hyper::service::service_fn(|request: Request<Incoming>| {
        signs.send_modify(|it| *it += 1);
        let (head, body) = request.into_parts();
        let text =
            |name| head.headers.get(name).and_then(|it| it.to_str().ok()).unwrap_or_default();
        let target = head.uri.path_and_query().map_or("", |it| it.as_str());
        let errand = session.route(head.method.as_str(), target, text);
        let ((begin, begun), (pieces, piped)) = (oneshot::channel(), mpsc::channel(1));
        session.begin(errand, Plain { body, begin: Some(begin), pieces, signs: signs.subscribe() });
        let reply = Piped { pieces: piped, has_ended: false };
        async {
            session.unless_flooding().await;
            begun.await.map(|head: Response<()>| head.map(|()| reply))
        }
    });
    let (reading, writing) = tokio::io::split(socket);
    let socket = TokioIo::new(tokio::io::join(Cursor::new(unread).chain(reading), writing));
    let mut settings = Builder::new();
    settings.max_buf_size(limits::READ_BYTES).auto_date_header(false);
    let mut connection = pin!(settings.serve_connection(socket, service));

    let idleness = async {
        let (mut seen, so_far) = (None, || *signs.borrow());
        while seen.replace(so_far()) != Some(so_far()) {
            sleep(limits::CALLERS.idle).await;
        }
    };
    tokio::select! {
        biased;
        _ = connection.as_mut() => return,
        _ = stop.run_until_cancelled(idleness) => connection.as_mut().graceful_shutdown(),
    }
    // The library has no limit for a caller that takes no bytes.
    let stalled = async {
        while Arc::strong_count(&session) > 1 {
            sleep(limits::TICK).await;
        }
        sleep(limits::WRITE_TIME).await;
    };
    tokio::select! { _ = connection => {}, () = stalled => {} }
}

struct Plain {
    body: Incoming,
    begin: Option<oneshot::Sender<Response<()>>>,
    /// Each with whether it is the last.
    pieces: mpsc::Sender<(Bytes, bool)>,
    signs: watch::Receiver<u64>,
}

impl Exchange for Plain {
    async fn read(&mut self, body: &mut Vec<u8>) -> Option<bool> {
        let Some(frame) = self.body.frame().await.transpose().ok()? else { return Some(true) };
        // Trailers are the caller's own, like headers, and go no further.
        body.extend_from_slice(&frame.into_data().unwrap_or_default());
        Some(self.body.is_end_stream())
    }

    async fn hung_up(&mut self) {
        self.pieces.closed().await
    }

    fn begin(&mut self, status: u16, headers: &[Header]) {
        let head = Response::builder().status(status);
        let head = headers.iter().fold(head, |head, (name, value)| head.header(*name, *value));
        if let Some((begin, head)) = self.begin.take().zip(head.body(()).ok()) {
            let _ = begin.send(head);
        }
    }

    async fn send(
        &mut self,
        piece: impl AsRef<[u8]> + Send + 'static,
        is_last: bool,
    ) -> Option<()> {
        let sending = self.pieces.send((Bytes::from_owner(piece), is_last));
        timeout(STALL_TIME, sending).await.ok()?.ok()
    }

    fn confirm(&mut self, consignment: Consignment) {
        let mut signs = self.signs.clone();
        tokio::spawn(async move {
            match timeout(limits::UNCONFIRMED_REPLY_TIME, signs.changed()).await {
                Ok(Ok(())) => consignment.arrived(),
                Ok(Err(_closed)) => drop(consignment),
                Err(_silent) => consignment.broke_off(),
            }
        });
    }
}

struct Piped {
    pieces: mpsc::Receiver<(Bytes, bool)>,
    has_ended: bool,
}

impl Body for Piped {
    type Data = Bytes;
    type Error = &'static str;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        if self.has_ended {
            return Poll::Ready(None);
        }
        let piece = ready!(self.pieces.poll_recv(cx)).ok_or("the reply was cut short");
        Poll::Ready(Some(piece.map(|(piece, is_last)| {
            self.has_ended = is_last;
            Frame::data(piece)
        })))
    }

    fn is_end_stream(&self) -> bool {
        self.has_ended
    }
}
