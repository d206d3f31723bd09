//! Where connections with no running call wait to be read, while the threads are busy.
//!
//! Threads give each ready task a turn. Among thousands of callers with a new request, a link that
//! carries thousands of answers would get one turn in a second. So only a few are let through at a time.
//!
//! Even refusals can be more work than the relay has time for. The oldest callers are then about to give
//! up, so the newest go first.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::limits::{DROWNED_AFTER, LONG_LINE};

pub struct Gate(Mutex<State>);

struct State {
    free: usize,
    waiting: VecDeque<(Instant, oneshot::Sender<Pass>)>,
}

/// Dropping it lets the next one through.
pub struct Pass(Option<Arc<Gate>>);

impl Gate {
    /// For so many at a time.
    pub fn new(free: usize) -> Arc<Self> {
        Arc::new(Self(Mutex::new(State { free, waiting: VecDeque::new() })))
    }

    pub async fn pass(self: Arc<Self>) -> Pass {
        let (call, called) = oneshot::channel();
        let is_free = {
            let mut state = self.0.lock();
            let is_free = state.free > 0;
            match is_free {
                true => state.free -= 1,
                false => state.waiting.push_back((Instant::now(), call)),
            }
            is_free
        };
        if !is_free {
            return called.await.expect("the gate outlives those who wait at it");
        }
        let pass = Pass(Some(self));
        // Those who are ready behind it must find it taken.
        tokio::task::yield_now().await;
        pass
    }

    /// Whether many have waited for so long that refusing calls has been of no use.
    pub fn is_drowned(&self) -> bool {
        self.0.lock().is_drowned()
    }
}

impl State {
    fn is_drowned(&self) -> bool {
        self.waiting.len() >= LONG_LINE && self.waiting[0].0.elapsed() > DROWNED_AFTER
    }

    fn next(&mut self) -> Option<oneshot::Sender<Pass>> {
        let next =
            if self.is_drowned() { self.waiting.pop_back() } else { self.waiting.pop_front() };
        self.free += usize::from(next.is_none());
        next.map(|(_, call)| call)
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        while let Some(gate) = self.0.take() {
            let Some(call) = gate.0.lock().next() else { return };
            // One who has left hands it back.
            self.0 = call.send(Self(Some(gate))).err().and_then(|mut pass| pass.0.take());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, poll};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn callers_pass_in_turn_until_a_crowd_has_waited_long_and_then_the_newest_does() {
        let gate = Gate::new(1);
        let pass = gate.clone().pass().await;
        let mut crowd =
            VecDeque::from_iter((0..2 * LONG_LINE).map(|_| gate.clone().pass().boxed()));
        for caller in &mut crowd {
            assert!(poll!(caller).is_pending());
        }
        drop((crowd.pop_front(), pass));
        let pass = crowd.pop_front().unwrap().now_or_never().unwrap();
        assert!(poll!(&mut crowd[0]).is_pending() && !gate.is_drowned());
        tokio::time::sleep(2 * DROWNED_AFTER).await;
        drop(pass);
        assert!(gate.is_drowned() && crowd.pop_back().unwrap().now_or_never().is_some());
        drop(crowd);
        assert_eq!(gate.0.lock().free, 1);
    }
}
