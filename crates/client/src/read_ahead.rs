//! Taking an answer while its reader pauses, since a relay or gateway gives up one that stands still.

use std::pin::pin;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use quietmeter_confine::confined_task;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot;

use crate::limits::HELD_REPLY_BYTES;

/// The most that the reader is given at once.
const PIECE_BYTES: usize = 32 << 10;

/// The same bytes, and the work of reading them up to [`HELD_REPLY_BYTES`] ahead. The caller runs that
/// work for as long as it reads: if it is dropped early, the pieces end as if they were whole. A panic in
/// that work ends them with an error that `broke_off` makes.
pub fn read_ahead<E: Send + 'static>(
    source: impl Stream<Item = Result<Bytes, E>>,
    broke_off: fn(String) -> E,
) -> (impl Stream<Item = Result<Bytes, E>> + Send + Unpin + 'static, impl Future<Output = ()>) {
    let ((mut writer, reader), (fail, failure)) =
        (tokio::io::duplex(HELD_REPLY_BYTES), oneshot::channel());
    let work = async move {
        let reading = confined_task(async {
            let mut source = pin!(source);
            while let Some(piece) = source.next().await
                && writer.write_all(&piece?).await.is_ok()
            {}
            Ok(())
        });
        if let Err(cause) = reading
            .await
            .unwrap_or_else(|| Err(broke_off("reading it has met a bug in the wallet".into())))
        {
            _ = fail.send(cause);
        }
    };
    let pieces = stream::try_unfold((reader, failure), async |(mut reader, failure)| {
        let mut piece = Vec::with_capacity(PIECE_BYTES);
        match reader.read_buf(&mut piece).await {
            Ok(1..) => Ok(Some((piece.into_boxed_slice().into(), (reader, failure)))),
            _ => failure.await.map_or(Ok(None), Err),
        }
    });
    (Box::pin(pieces), work)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_body_whose_reading_panics_does_not_look_whole() {
        let source = stream::repeat_with(|| -> Result<_, String> { panic!("on purpose") });
        let (mut pieces, work) = read_ahead(source, String::from);
        assert!(work.now_or_never().is_some());
        assert!(matches!(pieces.next().now_or_never(), Some(Some(Err(_)))));
    }

    #[test]
    fn it_reads_up_to_its_limit_and_on_as_the_reader_does() {
        for size in [16, PIECE_BYTES] {
            let (taken, piece) = (Cell::new(0), Ok::<_, String>(Bytes::from(vec![0; size])));
            let source = stream::repeat(piece).inspect(|_| taken.set(taken.get() + size));
            let (mut pieces, work) = read_ahead(source, String::from);
            let mut work = pin!(work);
            assert!(work.as_mut().now_or_never().is_none());
            assert_eq!(taken.get(), HELD_REPLY_BYTES + size);
            let read = pieces.next().now_or_never().flatten().unwrap().unwrap().len();
            assert!(work.now_or_never().is_none());
            assert_eq!(taken.get(), HELD_REPLY_BYTES + size + read);
        }
    }
}
