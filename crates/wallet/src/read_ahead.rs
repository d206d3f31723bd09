//! Taking an answer while its reader pauses, since a relay or gateway gives up one that stands still.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use tokio::sync::{Semaphore, mpsc};

use crate::error::Result;
use crate::limits::HELD_REPLY_BYTES;

/// What a piece counts as at least, for the memory around its bytes.
const LEAST_BYTES: usize = 256;

/// The same pieces, and the work of reading them up to [`HELD_REPLY_BYTES`] ahead. The caller runs that
/// work for as long as it reads: if it is dropped early, the pieces end as if they were whole.
pub(crate) fn read_ahead(
    source: impl Stream<Item = Result<Bytes>>,
) -> (impl Stream<Item = Result<Bytes>> + Unpin + 'static, impl Future<Output = ()>) {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let work = async move {
        let (room, mut source) = (Arc::new(Semaphore::new(HELD_REPLY_BYTES)), pin!(source));
        while let Some(piece) = source.next().await {
            let bytes = piece.as_ref().map_or(0, Bytes::len).clamp(LEAST_BYTES, HELD_REPLY_BYTES);
            let place = room.clone().acquire_many_owned(bytes as u32).await;
            if sender.send((piece, place)).is_err() {
                return;
            }
        }
    };
    (stream::poll_fn(move |context| receiver.poll_recv(context)).map(|(piece, _)| piece), work)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn it_reads_up_to_its_limit_and_on_as_the_reader_does() {
        let (taken, piece) = (Cell::new(0), Bytes::from(vec![0; HELD_REPLY_BYTES / 4]));
        let source =
            stream::repeat_with(|| Ok(piece.clone())).inspect(|_| taken.set(taken.get() + 1));
        let (mut pieces, work) = read_ahead(source);
        let mut work = pin!(work);
        assert!(work.as_mut().now_or_never().is_none());
        assert_eq!(taken.get(), 5);
        assert!(pieces.next().now_or_never().is_some() && work.now_or_never().is_none());
        assert_eq!(taken.get(), 6);
    }
}
