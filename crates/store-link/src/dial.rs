//! Keeps one link open, and gets it back quickly once its path has healed.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quietmeter_shardmap::NodeId;
use quietmeter_transport::{Backoff, Credentials, Endpoint, Sender, connect};
use serde::de::DeserializeOwned;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::Post;
use crate::limits::{EAGER_GAP, EAGER_TIME, PONG_TIMEOUT};
use crate::wire::{Frame, PROTOCOL};

/// From a node's dialling task to the mesh.
pub enum News<M> {
    Up { sender: Sender, handshake: Duration, version: u16 },
    Frame(Frame<M>),
    Down,
}

/// Dials, passes on what arrives, and dials again, until the mesh drops it.
pub async fn keep_open<M: DeserializeOwned>(
    credentials: Credentials,
    node: NodeId,
    endpoint: Endpoint,
    hurry: Arc<Notify>,
    news: Post<(NodeId, News<M>)>,
) {
    let tell = async |what| news.send((node, what)).await;
    let mut backoff = Backoff::default();
    let mut last_complaint = String::new();
    let mut eager_until = Instant::now();
    loop {
        let dial = || async {
            let dialled = Instant::now();
            connect(&credentials, &endpoint, PROTOCOL).await.map(|link| (link, dialled))
        };
        let error = match overlapping(dial, eager_until).await {
            Ok((mut link, dialled)) => {
                let (sender, version) = (link.sender, link.version);
                tell(News::Up { sender, handshake: dialled.elapsed(), version }).await;
                let error = loop {
                    match link.receiver.receive().await {
                        Ok(frame) => tell(News::Frame(frame)).await,
                        Err(error) => break error,
                    }
                };
                // A node that accepts and hangs up at once must not be dialled in a tight loop.
                if dialled.elapsed() > PONG_TIMEOUT {
                    backoff.reset();
                    eager_until = Instant::now() + EAGER_TIME;
                }
                error
            }
            Err(error) => error,
        };
        tell(News::Down).await;
        if last_complaint != error.to_string() {
            tracing::info!(node = endpoint.name, %error, "no link to a store node");
            last_complaint = error.to_string();
        }
        let _ = timeout(pause(&mut backoff, eager_until), hurry.notified()).await;
    }
}

/// A reset ends a link at once, and silence only after a ping's time. So refused dials stay eager
/// for that much longer.
fn pause(backoff: &mut Backoff, eager_until: Instant) -> Duration {
    let is_eager = Instant::now() < eager_until + PONG_TIMEOUT;
    backoff.next_pause().min(if is_eager { EAGER_GAP } else { Duration::MAX })
}

/// The first dial that succeeds, or the last error once none is under way. Before `eager_until`, an
/// unanswered dial is joined by another, since TCP would wait a second to repeat its first packet.
async fn overlapping<T, E, F: Future<Output = Result<T, E>>>(
    dial: impl Fn() -> F,
    eager_until: Instant,
) -> Result<T, E> {
    let mut dials = FuturesUnordered::from_iter([dial()]);
    let mut next = std::pin::pin!(sleep(EAGER_GAP));
    loop {
        tokio::select! {
            Some(ended) = dials.next() => {
                if ended.is_ok() || dials.is_empty() {
                    return ended;
                }
            }
            () = &mut next, if next.deadline() < eager_until => {
                dials.push(dial());
                next.set(sleep(EAGER_GAP));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// How long it takes and how many dials, on a path that loses all of them for `cut`.
    async fn through_cut(cut: Duration) -> (Result<Duration, ()>, u32) {
        let (start, dials) = (Instant::now(), Cell::new(0));
        let dial = || async {
            dials.set(dials.get() + 1);
            if start.elapsed() < cut {
                sleep(Duration::from_secs(2)).await;
                return Err(());
            }
            Ok(start.elapsed())
        };
        (overlapping(dial, start + EAGER_TIME).await, dials.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_path_that_heals_is_found_at_once() {
        for cut in [0, 100, 1_100, 2_100, 3_100].map(Duration::from_millis) {
            let (took, _) = through_cut(cut).await;
            assert!(took.unwrap() <= cut + EAGER_GAP, "{took:?} after a cut of {cut:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn refused_dials_are_repeated_soon_for_as_long_as_a_cut_is_borne() {
        let (lost, mut backoff) = (Instant::now(), Backoff::default());
        while lost.elapsed().as_millis() <= quietmeter_store_core::limits::BORNE_CUT.into() {
            let pause = pause(&mut backoff, lost + EAGER_TIME);
            assert!(pause <= EAGER_GAP, "{pause:?} after {:?}", lost.elapsed());
            sleep(pause).await;
        }
        sleep(EAGER_TIME).await;
        assert!(pause(&mut backoff, lost + EAGER_TIME) > EAGER_GAP);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_stays_silent_gets_few_dials() {
        assert_eq!(through_cut(Duration::MAX).await, (Err(()), 16));
    }
}
