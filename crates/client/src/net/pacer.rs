//! Keeps the questions that all calls ask about their answers within what the line carries.
//!
//! A call that hears nothing asks again every 2 s, on a new connection. On a slow line those connections starve the
//! answers and each other, so that every call hears nothing for good. So each question waits for earlier ones' replies.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quietmeter_client_core::{Millis, elapsed};
use tokio::sync::Notify;

use super::way::Hop;
use crate::limits;
use crate::platform::{now, timeout};

/// One for each URL, so that a silent one holds up no other, and one for the store.
#[derive(Default)]
pub struct Pacers {
    tries: Mutex<HashMap<String, Arc<Pacer>>>,
    pub look_ups: Arc<Pacer>,
}

#[derive(Default)]
pub struct Pacer {
    window: Mutex<Window>,
    queue: tokio::sync::Mutex<()>,
    ended: Notify,
}

/// A question that is open until this is dropped.
pub struct Paced {
    pacer: Arc<Pacer>,
    asked_at: Millis,
    prompt: Duration,
}

#[derive(Default)]
struct Window {
    open: u32,
    /// How much of [`limits::QUESTION_BURST`] has been used, and not earned back by prompt replies.
    debt: u32,
    asked_at: Millis,
}

impl Window {
    /// Those that an outage has swallowed stay open, so time alone lets one more go.
    fn admits(&mut self, now: Millis) -> bool {
        let is_admitted = self.open < limits::LEAST_QUESTIONS
            || self.debt < limits::QUESTION_BURST
            || elapsed(self.asked_at, now) >= limits::RESUME_PACE;
        if is_admitted {
            let debt = limits::QUESTION_BURST.min(self.debt + 1);
            *self = Self { open: self.open + 1, debt, asked_at: now };
        }
        is_admitted
    }

    fn ended(&mut self, is_prompt: bool) {
        self.open -= 1;
        self.debt = self.debt.saturating_sub(u32::from(is_prompt) * limits::QUESTIONS_PER_REPLY);
    }
}

impl Pacers {
    pub fn of(&self, hop: &Hop) -> Arc<Pacer> {
        self.tries.lock().entry(hop.address.url.clone()).or_default().clone()
    }
}

impl Pacer {
    /// Waits until a question may leave by a hop with this `hedge`.
    pub async fn turn(self: Arc<Self>, hedge: Duration) -> Paced {
        let _first = self.queue.lock().await;
        while !self.window.lock().admits(now()) {
            _ = timeout(limits::POLL, self.ended.notified()).await;
        }
        let prompt = limits::RESUME_PACE.max(limits::PONG_HEDGES * hedge);
        Paced { pacer: self.clone(), asked_at: now(), prompt }
    }
}

impl Paced {
    /// One that `has_found` its call counts as prompt, however far it had to go.
    pub fn end(mut self, has_found: bool) {
        if has_found {
            self.prompt = Duration::MAX;
        }
        drop(self)
    }
}

impl Drop for Paced {
    fn drop(&mut self) {
        self.pacer.window.lock().ended(elapsed(self.asked_at, now()) < self.prompt);
        self.pacer.ended.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_line_gets_few_questions_and_one_that_is_back_soon_gets_all() {
        let mut window = Window::default();
        let crowd = |window: &mut Window, now| (0..999).filter(|_| window.admits(now)).count();
        let unanswered: usize = (0..30).map(|second| crowd(&mut window, 1000 * second)).sum();
        assert!((15..25).contains(&unanswered), "{unanswered}");
        window.ended(false);
        assert_eq!(crowd(&mut window, 29_500), 0);
        let mut asked = crowd(&mut window, 30_000);
        for round_trip in 1..=6 {
            (0..std::mem::take(&mut asked)).for_each(|_| {
                window.ended(true);
                asked += crowd(&mut window, 30_000 + round_trip);
            });
        }
        assert!(asked > 500, "{asked}");
    }
}
