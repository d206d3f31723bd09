//! A connection in HTTP/1.1, which serves one request.
//!
//! If its reply may be a paid answer, a *last request* tells the gateway or relay that all of that has arrived, so that
//! it need not be parked (A9). A close would not, since a tunnel closes too. Nobody reads the reply to it.

use bytes::Bytes;
use http::header::{CONTENT_TYPE, HOST};
use http::{HeaderValue, Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::{Body as _, Frame, Incoming};
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use quietmeter_client_core::address::Address;
use quietmeter_protocol::api::{DEPLOYMENT_PATH, GATEWAY_HEADER, SEALED_REPLY_TYPE};
use tokio::io::AsyncWriteExt;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::Io;
use crate::limits::LAST_REQUEST_TIME;

/// Asks for the last request. The sender that it is given is dropped once that has been written.
type Farewell = oneshot::Sender<oneshot::Sender<()>>;

pub struct Connection {
    sender: SendRequest<Full<Bytes>>,
    authority: HeaderValue,
    farewell: Farewell,
}

pub struct Body {
    frames: Incoming,
    farewell: Option<Farewell>,
    /// Its end, while the last request is being written.
    ending: Option<Box<Ending>>,
}

type Ending = (Option<Frame<Bytes>>, oneshot::Receiver<()>);

impl Connection {
    pub(super) async fn over(stream: Box<dyn Io>, to: &Address) -> hyper::Result<Self> {
        let (sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
        let ((farewell, asked), authority) = (oneshot::channel(), to.authority.clone());
        let start = format!("HEAD {DEPLOYMENT_PATH} HTTP/1.1\r\nhost: ");
        let last =
            [start.as_bytes(), authority.as_bytes(), b"\r\nconnection: close\r\n\r\n"].concat();
        // It ends, and hangs up, when the reply is finished or dropped.
        tokio::spawn(async move {
            let mut stream = driver.without_shutdown().await.ok()?.io.into_inner();
            if let Ok(_written) = asked.await {
                stream.write_all(&last).await.ok()?;
                stream.flush().await.ok()?;
            }
            stream.shutdown().await.ok()
        });
        Ok(Self { sender, authority, farewell })
    }

    pub async fn send(self, mut request: Request<Bytes>) -> hyper::Result<Response<Body>> {
        let Self { mut sender, authority, farewell } = self;
        request.headers_mut().insert(HOST, authority);
        let reply = sender.send_request(request.map(Full::new)).await?;
        let may_be_kept = reply.headers().contains_key(GATEWAY_HEADER)
            || reply.headers().get(CONTENT_TYPE).is_some_and(|it| it == SEALED_REPLY_TYPE);
        let farewell = may_be_kept.then_some(farewell);
        Ok(reply.map(|frames| Body { frames, farewell, ending: None }))
    }
}

impl Body {
    /// Nothing is lost if this future is dropped.
    pub async fn frame(&mut self) -> hyper::Result<Option<Frame<Bytes>>> {
        if self.ending.is_none() {
            let frame = self.frames.frame().await.transpose()?;
            let has_ended =
                frame.as_ref().is_none_or(Frame::is_trailers) || self.frames.is_end_stream();
            let Some(farewell) = self.farewell.take_if(|_| has_ended) else { return Ok(frame) };
            let (written, is_written) = oneshot::channel();
            _ = farewell.send(written);
            self.ending = Some(Box::new((frame, is_written)));
        }
        // A command ends with its answer. If it then sent no last request, that would tell it from a proxy (P2).
        if let Some(ending) = &mut self.ending {
            _ = timeout(LAST_REQUEST_TIME, &mut ending.1).await;
        }
        Ok(self.ending.take().and_then(|it| it.0))
    }
}
