//! Accepting connections from callers who have yet to show who they are.

use std::collections::VecDeque;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};

use crate::Backoff;

/// A port with a limit on unfinished handshakes. The oldest gives way to a new one, so strangers who
/// connect and say nothing lock nobody out. Dropping it closes the port and ends those handshakes.
pub struct Door<T> {
    listener: TcpListener,
    most_handshakes: usize,
    handshakes: JoinSet<T>,
    oldest_first: VecDeque<AbortHandle>,
    backoff: Backoff,
}

impl<T: Send + 'static> Door<T> {
    pub fn new(listener: TcpListener, most_handshakes: usize) -> Self {
        let (handshakes, oldest_first, backoff) = Default::default();
        Self { listener, most_handshakes, handshakes, oldest_first, backoff }
    }

    /// Begins a handshake for each connection, until one has an outcome. It can be cancelled.
    pub async fn next<F>(&mut self, handshake: impl Fn(TcpStream) -> F) -> T
    where
        F: Future<Output = T> + Send + 'static,
    {
        loop {
            tokio::select! {
                accepted = self.listener.accept() => match accepted {
                    Ok((socket, _)) => {
                        self.backoff.reset();
                        self.oldest_first.retain(|handshake| !handshake.is_finished());
                        if self.oldest_first.len() >= self.most_handshakes {
                            self.oldest_first.pop_front().inspect(|oldest| oldest.abort());
                        }
                        self.oldest_first.push_back(self.handshakes.spawn(handshake(socket)));
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        self.backoff.wait().await;
                    }
                },
                Some(ended) = self.handshakes.join_next() => {
                    if let Ok(outcome) = ended {
                        return outcome;
                    }
                }
            }
        }
    }
}
