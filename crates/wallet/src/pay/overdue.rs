//! Tries that are overdue, and stay open while their request is sent again.
//!
//! Any of them may still be the one that a gateway runs, and hanging up on that would throw its answer away.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use futures_util::{StreamExt, stream};
use tokio::sync::{Notify, mpsc, watch};

use super::answer::Reply;

pub(super) struct Overdue<'a> {
    tries: mpsc::UnboundedSender<BoxFuture<'a, Option<Reply>>>,
    /// Each holds a receiver.
    open: watch::Sender<()>,
}

impl<'a> Overdue<'a> {
    /// The future carries the tries on, and ends with the first answer that any of them brings.
    pub fn new() -> (Self, impl Future<Output = Option<Reply>>) {
        let (tries, mut kept) = mpsc::unbounded_channel();
        let ended = stream::poll_fn(move |context| kept.poll_recv(context));
        let mut replies = ended.buffer_unordered(usize::MAX).filter_map(std::future::ready);
        (Self { tries, open: watch::Sender::new(()) }, async move { replies.next().await })
    }

    /// The outcome of a try, or `None` once it tells its argument that it is overdue. From then on only
    /// an `answer` in its outcome counts. Whatever else it hears, a later try hears too.
    pub async fn attend<F: Future + Send + 'a>(
        &self,
        begin: impl FnOnce(Arc<Notify>) -> F,
        answer: fn(F::Output) -> Option<Reply>,
    ) -> Option<F::Output> {
        let is_overdue = Arc::new(Notify::new());
        let mut work = Box::pin(begin(is_overdue.clone()));
        tokio::select! {
            biased;
            outcome = &mut work => return Some(outcome),
            () = is_overdue.notified() => {}
        }
        let open = self.open.subscribe();
        let _ = self.tries.send(Box::pin(async move {
            let (outcome, _open) = (work.await, open);
            answer(outcome)
        }));
        None
    }

    pub async fn ended(&self) {
        self.open.closed().await
    }
}
