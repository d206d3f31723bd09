//! The accepting side.

use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::limits::{HANDSHAKES, LINKS};
use crate::{Credentials, Door, Error, Link, Protocol, handshake};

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
    let (mut door, mut links) = (Door::new(listener, HANDSHAKES), JoinSet::new());
    loop {
        tokio::select! {
            greeted = door.next(|socket| handshake::accept(credentials.clone(), socket, protocol)) => match greeted {
                Ok(link) if links.len() < LINKS => drop(links.spawn(handle(link))),
                Ok(_) => tracing::warn!(limit = LINKS, "refused a node: too many connections"),
                Err(error @ (Error::Version { .. } | Error::Certificate(_))) => tracing::warn!(%error, "refused a node"),
                Err(error) => tracing::debug!(%error, "a handshake failed"),
            },
            Some(ended) = links.join_next() => {
                if let Err(Ok(panic)) = ended.map_err(|error| error.try_into_panic()) {
                    std::panic::resume_unwind(panic);
                }
            }
        }
    }
}
