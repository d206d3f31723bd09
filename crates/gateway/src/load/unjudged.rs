//! A source's sealed requests that are still to be opened or verified.
//!
//! A relay asks when those that it has sent are through, and lets its callers send more only then (R7).

use parking_lot::Mutex;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

/// Held for a request until it has been judged.
pub type InLine = TaskTrackerToken;

/// Requests are counted in numbered groups, each of which ends with a question.
#[derive(Default)]
pub struct Unjudged {
    newest: Mutex<(u64, TaskTracker)>,
    /// The first group that is not known to be through.
    oldest: tokio::sync::Mutex<u64>,
}

impl Unjudged {
    pub fn enter(&self) -> InLine {
        self.newest.lock().1.token()
    }

    /// Waits for the requests that have entered so far.
    pub async fn catch_up(&self) {
        let wanted = self.newest.lock().0;
        let mut oldest = self.oldest.lock().await;
        if *oldest <= wanted {
            let (next, group) = {
                let (number, group) = &mut *self.newest.lock();
                *number += 1;
                (*number, std::mem::take(group))
            };
            group.close();
            group.wait().await;
            *oldest = next;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::poll;

    use super::*;

    #[tokio::test]
    async fn a_question_waits_for_earlier_requests_and_not_for_later_ones() {
        let line = Unjudged::default();
        let (first, mut early, mut late) =
            (line.enter(), pin!(line.catch_up()), pin!(line.catch_up()));
        assert!(poll!(&mut early).is_pending());
        let second = line.enter();
        assert!(poll!(&mut late).is_pending());
        drop(first);
        assert!(poll!(&mut early).is_ready() && poll!(&mut late).is_pending());
        let _third = line.enter();
        drop(second);
        assert!(poll!(&mut late).is_ready());
    }
}
