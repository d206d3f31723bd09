//! Keeps the relay's work on as few of its threads as can do it. No clock is involved.
//!
//! Tokio wakes another thread whenever two tasks are ready. A call's steps then run on different cores,
//! which wake each other and pass its memory to and fro, and that is a third of a short call's cost.
//! Tokio's pool cannot shrink, but it never wakes a thread that has yet to tell it that it is idle.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use crate::limits::STANDBY_TIME;

#[derive(Default)]
pub struct Crew {
    /// Some thread is pausing, and will poll the sockets afterwards.
    has_watch: AtomicBool,
    pauses: AtomicUsize,
}

impl Crew {
    /// For a busy thread that has run out of work, and holds no task. If another has too, one of them is
    /// not needed. It then stands by for as long as the rest have time to spare.
    pub fn pause(&self, pause: Duration, mut sleep: impl FnMut(Duration)) {
        if !self.has_watch.swap(true, Relaxed) {
            self.pauses.fetch_add(1, Relaxed);
            sleep(pause);
            return self.has_watch.store(false, Relaxed);
        }
        let mut seen = None;
        while seen.replace(self.pauses.load(Relaxed)) != seen {
            sleep(STANDBY_TIME);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_idle_thread_stands_by_until_the_first_has_no_more_time_to_spare() {
        let (crew, short, mut sleeps) = (Crew::default(), Duration::from_micros(300), Vec::new());
        crew.has_watch.store(true, Relaxed);
        crew.pause(short, |time| {
            sleeps.push(time);
            crew.has_watch.store(false, Relaxed);
            if sleeps.len() < 5 {
                crew.pause(short, |time| sleeps.push(time));
            }
        });
        assert_eq!(sleeps, [STANDBY_TIME, short, STANDBY_TIME, short, STANDBY_TIME]);
    }
}
