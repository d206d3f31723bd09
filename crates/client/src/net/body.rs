//! The body of a reply, however it travels.

use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use http::response::Parts;
use hyper::body::Frame;
use parking_lot::Mutex;
use quietmeter_protocol::api::REFUND_HEADER;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::Incoming;
use crate::net::sealed::Opener;
use crate::platform::timeout;
use crate::read_ahead::read_ahead;

/// Dropping it tells the other end to stop.
pub enum Body {
    Incoming(Incoming),
    Sealed(Box<Opener>),
    Ahead(Box<Ahead>),
    /// From a task, which gives the end too.
    Piped {
        pieces: mpsc::Receiver<Piece>,
        _work: AbortOnDropHandle<()>,
    },
}

/// Some bytes of a body, its trailers, its end, or why it broke off.
pub type Piece = Result<Option<Frame<Bytes>>, String>;

/// A body that is taken from the network whether or not it is read.
pub struct Ahead {
    /// The lock only makes it `Sync`.
    pieces: Mutex<BoxStream<'static, Result<Bytes, String>>>,
    trailers: mpsc::Receiver<Frame<Bytes>>,
    _work: AbortOnDropHandle<()>,
}

impl Body {
    /// The next piece or the trailers. Nothing is lost if this future is dropped.
    pub async fn frame(&mut self) -> Piece {
        match self {
            Self::Piped { pieces, .. } => pieces.recv().await.ok_or("no more of it can be read")?,
            Self::Incoming(body) => body.frame().await,
            Self::Sealed(body) => Box::pin(body.frame()).await,
            Self::Ahead(body) => Ok(match body.pieces.get_mut().try_next().await? {
                Some(piece) => Some(Frame::data(piece)),
                None => body.trailers.try_recv().ok(),
            }),
        }
    }

    /// See [`read_ahead`].
    pub fn read_ahead(self) -> Self {
        if matches!(self, Self::Ahead(_)) {
            return self;
        }
        let (keep, trailers) = mpsc::channel(1);
        let frames = stream::try_unfold(self, async |mut body| {
            Ok(body.frame().await?.map(|frame| (frame, body)))
        });
        let data = move |frame: Frame<Bytes>| {
            frame.into_data().map_err(|trailers| keep.try_send(trailers)).unwrap_or_default()
        };
        let (pieces, work) = read_ahead(frames.map_ok(data), String::from);
        let _work = AbortOnDropHandle::new(tokio::spawn(work));
        Self::Ahead(Box::new(Ahead { pieces: Mutex::new(pieces.fuse().boxed()), trailers, _work }))
    }

    /// All of it, unless it stalls for `patience`. A refund ticket in the trailers moves to `head`.
    pub async fn whole(
        mut self,
        head: &mut Parts,
        limit: usize,
        patience: Duration,
    ) -> Result<Bytes, String> {
        let mut bytes = Vec::new();
        let stalled = |_| "the reply stalled".to_owned();
        while let Some(frame) = timeout(patience, self.frame()).await.map_err(stalled)?? {
            bytes.extend(frame.data_ref().map_or(&[][..], |data| data));
            if bytes.len() > limit {
                return Err(format!("the reply is over {limit} bytes"));
            }
            if let Some(ticket) = frame.trailers_ref().and_then(|all| all.get(REFUND_HEADER)) {
                head.headers.insert(REFUND_HEADER, ticket.clone());
            }
        }
        Ok(bytes.into())
    }
}
