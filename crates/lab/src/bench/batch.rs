//! Work that costs several times less when many calls hand it in together.

use std::time::Duration;

use tokio::sync::{mpsc, oneshot};

/// How long the first item of a batch waits for others. No measured wait includes this.
const GATHER: Duration = Duration::from_millis(10);
const LARGEST: usize = 128;

/// Its queue is bounded by the lanes, each of which has one item in it at most.
pub struct Batch<In, Out>(mpsc::UnboundedSender<(In, oneshot::Sender<Out>)>);

impl<In: 'static, Out: 'static> Batch<In, Out> {
    /// `work` gives one result for each item, in order.
    pub fn spawn_local(work: impl Fn(&[In]) -> Vec<Out> + 'static) -> Self {
        let (batch, mut inbox) = mpsc::unbounded_channel::<(In, oneshot::Sender<Out>)>();
        tokio::task::spawn_local(async move {
            while let Some(first) = inbox.recv().await {
                if inbox.len() < LARGEST {
                    tokio::time::sleep(GATHER).await;
                }
                let others = std::iter::from_fn(|| inbox.try_recv().ok());
                let (items, waiting): (Vec<_>, Vec<_>) =
                    std::iter::once(first).chain(others).take(LARGEST).unzip();
                for (result, caller) in work(&items).into_iter().zip(waiting) {
                    let _ = caller.send(result);
                }
            }
        });
        Self(batch)
    }

    pub async fn run(&self, item: In) -> Out {
        let (done, result) = oneshot::channel();
        let _ = self.0.send((item, done));
        result.await.expect("the batch's task outlives its callers")
    }
}
