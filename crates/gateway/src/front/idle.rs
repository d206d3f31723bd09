//! Connections that wait for a request, and when they stop waiting.

use std::sync::Arc;

use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::http::{Fault, Wire};
use crate::limits::{IDLE_TIME, LAST_REQUEST_TIME, SAFE_IDLE_TIME};

#[derive(Default)]
pub struct Idle {
    pub draining: CancellationToken,
    /// Shared by all threads. Its waiters are in the order in which they fell idle.
    crowded: Arc<Notify>,
}

impl Idle {
    /// With a token of its own, which its connections can wait on without sharing a lock.
    pub fn for_another_thread(&self) -> Self {
        Self { draining: self.draining.child_token(), crowded: self.crowded.clone() }
    }

    /// Closes the connection that has been idle the longest. Otherwise those that one balancer opened
    /// during a stall would keep every other out until they timed out.
    pub fn make_room(&self) {
        self.crowded.notify_one();
    }

    /// Whether the first byte of a request has come.
    pub async fn wait(&self, wire: &mut Wire) -> bool {
        if wire.has_unread() {
            return true;
        }
        let since = Instant::now();
        let arrival = async {
            match wire.fill(since + SAFE_IDLE_TIME).await {
                Err(Fault::TimedOut) => tokio::select! {
                    biased;
                    filled = wire.fill(since + IDLE_TIME) => filled.is_ok(),
                    () = self.crowded.notified() => false,
                },
                filled => filled.is_ok(),
            }
        };
        match self.draining.run_until_cancelled(arrival).await {
            Some(arrived) => arrived,
            None => wire.fill(Instant::now() + LAST_REQUEST_TIME).await.is_ok(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;
    use tokio::io::AsyncWriteExt;
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::timeout;

    use super::*;
    use crate::http::Socket;

    #[tokio::test]
    async fn room_is_made_by_the_connection_that_has_been_idle_the_longest() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let connect = async || {
            let caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            (caller, Wire::new(Socket::Left(listener.accept().await.unwrap().0)))
        };
        let idle = Idle::default();
        let ((_silent, mut older), (mut caller, mut newer)) = (connect().await, connect().await);
        let (mut older, mut newer) = (pin!(idle.wait(&mut older)), pin!(idle.wait(&mut newer)));
        for waiting in [&mut older, &mut newer] {
            assert!(timeout(SAFE_IDLE_TIME * 3 / 2, waiting).await.is_err());
        }
        idle.make_room();
        assert_eq!((older.now_or_never(), (&mut newer).now_or_never()), (Some(false), None));
        caller.write_all(b"G").await.unwrap();
        assert!(newer.await);
    }
}
