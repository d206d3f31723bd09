//! The accepting side.

use std::collections::VecDeque;

use tokio::net::TcpListener;
use tokio::task::{AbortHandle, JoinSet};

use crate::limits::{HANDSHAKES, LINKS};
use crate::{Backoff, Credentials, Error, Link, Protocol, handshake};

/// Runs `handle` as a task for each peer that shows a certificate from the authority. What
/// `link.peer.role` may do is for `handle` to decide.
///
/// This never returns. Dropping it closes the port and ends every link.
pub async fn serve<F>(
    listener: TcpListener,
    credentials: Credentials,
    protocol: Protocol,
    mut handle: impl FnMut(Link) -> F,
) where
    F: Future<Output = ()> + Send + 'static,
{
    let mut handshakes = JoinSet::new();
    let mut oldest_first = VecDeque::<AbortHandle>::new();
    let mut links = JoinSet::new();
    let mut backoff = Backoff::default();
    loop {
        tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok((socket, _)) => {
                    backoff.reset();
                    // Strangers who connect and say nothing must not lock real nodes out.
                    oldest_first.retain(|handshake| !handshake.is_finished());
                    if oldest_first.len() >= HANDSHAKES {
                        oldest_first.pop_front().inspect(|oldest| oldest.abort());
                    }
                    let handshake = handshake::accept(credentials.clone(), socket, protocol);
                    oldest_first.push_back(handshakes.spawn(handshake));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    backoff.wait().await;
                }
            },
            Some(greeted) = handshakes.join_next() => match greeted {
                Ok(Ok(link)) if links.len() < LINKS => drop(links.spawn(handle(link))),
                Ok(Ok(_)) => tracing::warn!(limit = LINKS, "refused a node: too many connections"),
                Ok(Err(error @ (Error::Version { .. } | Error::Certificate(_)))) => tracing::warn!(%error, "refused a node"),
                Ok(Err(error)) => tracing::debug!(%error, "a handshake failed"),
                Err(_) => {}
            },
            Some(ended) = links.join_next() => {
                if let Err(Ok(panic)) = ended.map_err(|error| error.try_into_panic()) {
                    std::panic::resume_unwind(panic);
                }
            }
        }
    }
}
