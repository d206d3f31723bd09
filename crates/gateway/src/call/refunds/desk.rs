//! One thread that does the same dear work for many callers, in batches of whatever has come meanwhile.
//!
//! It signs the tickets that look-ups find. When a gateway has died, all its callers ask for theirs within two
//! seconds. Signed one by one on the I/O threads, those would hold up every new call behind them.

use std::sync::mpsc::{self, Receiver, Sender};
use std::{io, iter, thread};

use quietmeter_confine::confined;
use tokio::sync::oneshot;

use crate::limits::SIGNED_TOGETHER;

type Order<T, R> = (T, oneshot::Sender<R>);

/// The thread ends when this is dropped. Its callers must bound how many of them wait.
pub struct Desk<T, R>(Sender<Order<T, R>>);

impl<T: Send + 'static, R: Send + 'static> Desk<T, R> {
    /// `work` gives one result for each item, in their order.
    pub fn start(work: impl Fn(&[T]) -> Vec<R> + Send + 'static) -> io::Result<Self> {
        let (desk, orders) = mpsc::channel();
        thread::Builder::new().name("sign-again".into()).spawn(move || serve(&orders, work))?;
        Ok(Self(desk))
    }

    /// It fails if the work on its batch has panicked.
    pub fn order(&self, item: T) -> oneshot::Receiver<R> {
        let (caller, result) = oneshot::channel();
        _ = self.0.send((item, caller));
        result
    }
}

fn serve<T, R>(orders: &Receiver<Order<T, R>>, work: impl Fn(&[T]) -> Vec<R>) {
    while let Ok(first) = orders.recv() {
        let wanted = iter::once(first).chain(orders.try_iter()).filter(|it| !it.1.is_closed());
        let (items, callers): (Vec<_>, Vec<_>) = wanted.take(SIGNED_TOGETHER).unzip();
        let results = confined(|| work(&items)).unwrap_or_default();
        callers.into_iter().zip(results).for_each(|(caller, result)| _ = caller.send(result));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn those_who_wait_share_batches_and_each_gets_its_own_result_unless_its_batch_panics() {
        let (sender, orders) = mpsc::channel();
        let desk = Desk(sender);
        let mut results = Vec::from_iter((0..80).map(|item| (item, desk.order(item))));
        results.retain(|(item, _)| !(10..20).contains(item));
        drop(desk);
        serve(&orders, |items| {
            assert!(!items.contains(&50), "a planted panic");
            items.iter().map(|item| (*item, items.len())).collect()
        });
        for (item, mut result) in results {
            let batch = match item {
                ..42 => Some(SIGNED_TOGETHER),
                42..74 => None,
                _ => Some(6),
            };
            assert_eq!(result.try_recv().ok(), batch.map(|batch| (item, batch)));
        }
    }
}
