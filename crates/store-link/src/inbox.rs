//! A bounded queue from the tasks that read links to the loop that handles their messages.
//!
//! The loop takes all that has gathered at once. A channel would cost several atomic operations for
//! each message, and would keep moving on to memory that is no longer in the cache.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::limits::INBOX;

struct Shared<T> {
    state: Mutex<State<T>>,
    emptied: Notify,
}

struct State<T> {
    queue: VecDeque<T>,
    /// Set while the loop waits.
    taker: Option<Waker>,
}

/// When it is full the readers wait, and TCP passes the pressure back to the senders.
pub struct Inbox<T> {
    shared: Arc<Shared<T>>,
    taken: VecDeque<T>,
}

impl<T> Inbox<T> {
    pub fn open() -> (Post<T>, Self) {
        let state = Mutex::new(State { queue: VecDeque::new(), taker: None });
        let shared = Arc::new(Shared { state, emptied: Notify::new() });
        (Post(shared.clone()), Self { shared, taken: VecDeque::new() })
    }

    /// Returns when there is something to take. Cancelling it loses nothing.
    pub async fn wait(&mut self) {
        poll_fn(|context| {
            let mut state = self.shared.state.lock();
            if self.taken.is_empty() && state.queue.is_empty() {
                state.taker = Some(context.waker().clone());
                return Poll::Pending;
            }
            Poll::Ready(())
        })
        .await;
    }

    pub fn take(&mut self) -> Option<T> {
        if self.taken.is_empty() {
            // Goes back to the start of its memory.
            self.taken.clear();
            std::mem::swap(&mut self.taken, &mut self.shared.state.lock().queue);
            if self.taken.len() >= INBOX {
                self.shared.emptied.notify_waiters();
            }
        }
        self.taken.pop_front()
    }
}

/// The readers' end of an [`Inbox`].
pub struct Post<T>(Arc<Shared<T>>);

impl<T> Post<T> {
    /// Yields only if the inbox is full. A node would otherwise begin its sync without the rest of
    /// the reader's messages, and they would wait a whole cycle.
    ///
    /// The message goes in even then, so no reader is starved, and each adds at most one too many.
    pub async fn send(&self, message: T) {
        let emptied = {
            let mut state = self.0.state.lock();
            state.queue.push_back(message);
            state.taker.take().into_iter().for_each(Waker::wake);
            (state.queue.len() >= INBOX).then(|| self.0.emptied.notified())
        };
        if let Some(emptied) = emptied {
            emptied.await;
        }
    }
}

impl<T> Clone for Post<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn readers_wait_while_it_is_full_and_nothing_is_lost_or_reordered() {
        const READERS: usize = 3;
        let (post, mut inbox) = Inbox::open();
        for reader in 0..READERS {
            let post = post.clone();
            tokio::spawn(async move {
                for number in 0..3 * INBOX {
                    post.send((reader, number)).await;
                }
            });
        }
        let (mut next, mut was_full) = ([0; READERS], false);
        while next != [3 * INBOX; READERS] {
            inbox.wait().await;
            let round: Vec<_> = std::iter::from_fn(|| inbox.take()).collect();
            was_full |= round.len() >= INBOX;
            assert!(round.len() < INBOX + READERS);
            for (reader, number) in round {
                assert_eq!(number, next[reader]);
                next[reader] += 1;
            }
        }
        assert!(was_full);
    }
}
