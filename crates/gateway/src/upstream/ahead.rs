//! What becomes of a reply while its call waits, for its caller or for memory.

use std::future::poll_fn;
use std::task::Poll;

use tokio::time::{Instant, sleep};

use super::BackendReply;
use crate::cause::Cause;
use crate::limits::{SPILL_RETRY_TIME, STANDSTILL_TIME, TIDYING_PERIOD};
use crate::load::holder::{Holder, Memory};
use crate::scratch::Space;

/// Where a reply may be read ahead to.
#[derive(Clone, Copy)]
pub enum Ahead<'a> {
    Disk(&'a Space),
    /// So its backend has to wait, by this one's fault.
    Nowhere(Cause),
}

impl<'a> Ahead<'a> {
    pub fn space(self) -> Option<&'a Space> {
        if let Self::Disk(space) = self { Some(space) } else { None }
    }
}

impl BackendReply {
    /// Runs for as long as its call waits. Once that has stood still, or memory is short, the reply is read on
    /// into its spill until the call has caught up (A13). Dropping the future loses nothing. It resolves once all
    /// that there will be has come, with the number of bytes that wait.
    pub async fn bide(&mut self, holder: &Holder, ahead: Ahead<'_>) -> usize {
        let (standstill, mut unread) = (Instant::now() + STANDSTILL_TIME, holder.memory());
        while !self.is_behind()
            && Instant::now() < standstill
            && !(unread.bytes() > 0 && holder.is_memory_short())
        {
            self.count_unread(&mut unread, sleep(TIDYING_PERIOD)).await;
        }
        loop {
            unread.set(0);
            let Err(cause) = self.read_ahead(holder, ahead).await else {
                return self.spilled_bytes();
            };
            if Instant::now() >= standstill {
                self.held_up_by(cause, holder);
            }
            self.count_unread(&mut unread, async {}).await;
            // The last resort, since no disk takes it. Only what the backend has piled up can be let go.
            let _may_give_way = (unread.bytes() > 0).then(|| holder.may_give_way());
            let pause = tokio::time::timeout(SPILL_RETRY_TIME, holder.must_stop());
            if self.count_unread(&mut unread, pause).await.is_ok() {
                self.abandon(holder);
            }
        }
    }

    /// Counts what a backend sends during a `wait`, as that comes. All that it may send is hundreds of times as
    /// much as a chat does, and a slow link would then fill the budget with nothing.
    async fn count_unread<T>(&mut self, unread: &mut Memory, wait: impl Future<Output = T>) -> T {
        let mut wait = std::pin::pin!(wait);
        poll_fn(|cx| -> Poll<T> {
            unread.set(self.watch_unread(cx));
            wait.as_mut().poll(cx)
        })
        .await
    }
}
