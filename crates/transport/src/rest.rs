//! Trading a few milliseconds for CPU, but only under load.
//!
//! Waking a sleeping thread costs several times more than the message that woke it. A thread that
//! rests is not woken by arriving packets, and finds them all in one poll afterwards.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tokio::runtime::{Builder, Runtime};

use crate::limits::{BLOCKING_THREADS, LOAD_WINDOW};

/// Follows a rate of events, to scale waits by it. With few events there is nothing to wait for.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    full_rate: f64,
    /// Events, each counting less as it ages.
    recent: f64,
    at: Instant,
}

impl Load {
    /// From `full_rate` events a second on, waits have their whole length.
    pub fn new(full_rate: u32) -> Self {
        Self { full_rate: full_rate.into(), recent: 0.0, at: Instant::now() }
    }

    pub fn count(&mut self, now: Instant, events: u32) {
        let age = now.saturating_duration_since(self.at).div_duration_f64(LOAD_WINDOW);
        (self.recent, self.at) = (self.recent * (-age).exp() + f64::from(events), now);
    }

    /// Events a second.
    pub fn rate(&self) -> f64 {
        self.recent / LOAD_WINDOW.as_secs_f64()
    }

    /// Grows with the square of the rate, so that one caller's back-to-back calls hardly wait.
    pub fn scale(&self, longest: Duration) -> Duration {
        let share = self.rate() / self.full_rate;
        longest.mul_f64(share.min(1.0).powi(2))
    }

    /// For a thread that has run out of work: sleeps until its share of `gap` has passed since it `polled`.
    /// Waking a thread for a packet costs more than handling the packet. One that sleeps is not woken,
    /// and finds all the packets in one poll afterwards.
    pub fn pause(self, polled: Instant, gap: Duration) {
        let pause = (polled + self.scale(gap)).saturating_duration_since(self.at);
        // A shorter pause gathers nothing, and is itself a wake-up.
        if pause > gap / 4 {
            std::thread::sleep(pause);
        }
    }
}

/// Tells a runtime to ignore its sockets and timers for a while, once it has run out of work.
#[derive(Clone, Debug, Default)]
pub struct Rest(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    state: Mutex<State>,
    interrupted: Condvar,
}

#[derive(Debug, Default)]
struct State {
    until: Option<Instant>,
    interrupted: bool,
}

impl Rest {
    /// A single-threaded runtime that obeys this. Spawn its work: it does not count the future that
    /// is given to `block_on` as work, and would rest in front of it.
    pub fn runtime(&self) -> io::Result<Runtime> {
        let rest = self.clone();
        let mut builder = Builder::new_current_thread();
        builder.enable_all().max_blocking_threads(BLOCKING_THREADS);
        builder.on_thread_park(move || rest.take()).build()
    }

    pub fn until(&self, until: Instant) {
        self.0.state.lock().until = Some(until);
    }

    /// Ends the present rest, or else the next, from any thread.
    pub fn interrupt(&self) {
        self.0.state.lock().interrupted = true;
        self.0.interrupted.notify_one();
    }

    fn take(&self) {
        let mut state = self.0.state.lock();
        if let Some(until) = state.until.take().filter(|until| *until > Instant::now()) {
            self.0.interrupted.wait_while_until(&mut state, |state| !state.interrupted, until);
        }
        state.interrupted = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_follow_the_rate_up_and_down() {
        let (mut load, mut now) = (Load::new(1000), Instant::now());
        let mut wait_at = |rate: u32| {
            for _ in 0..5 * rate {
                now += Duration::from_secs(1) / rate;
                load.count(now, 1);
            }
            load.scale(Duration::from_millis(100)).as_millis()
        };
        assert_eq!([10, 500, 5000, 10].map(&mut wait_at), [0, 25, 100, 0]);
    }

    #[test]
    fn a_rest_lasts_until_its_time_or_an_interruption() {
        let rest = Rest::default();
        let runtime = rest.runtime().unwrap();
        let nap =
            || runtime.block_on(async { tokio::time::sleep(Duration::from_millis(20)).await });
        let until = Instant::now() + Duration::from_millis(200);
        rest.until(until);
        nap();
        assert!(Instant::now() >= until);

        let until = Instant::now() + Duration::from_secs(60);
        rest.until(until);
        std::thread::spawn(move || rest.interrupt());
        nap();
        assert!(Instant::now() < until);
    }
}
