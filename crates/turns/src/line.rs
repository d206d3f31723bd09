//! Where addresses wait for their turns at one pool, in a relay or a gateway.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::Arc;
use std::time::Duration;

use quietmeter_confine::Mutex;
use tokio::time::{Instant, sleep};

use crate::{Bucket, Clock, PERIOD};

/// With no news of the pace for so long, nobody waits. A gateway of an earlier release gives none.
const SILENCE: Duration = Duration::from_secs(10);
/// A turn that was granted must be used within this time, or an address could save them up.
const PASS_TIME: Duration = Duration::from_secs(5);
/// An address has at most so many unused turns, and those of so many seconds. The pace falls only as calls arrive,
/// so all that it has could come at once.
const PASSES: (usize, f64) = (4, 0.25);
const TIDYING_PERIOD: Duration = Duration::from_secs(2);

pub struct Line {
    made: Instant,
    /// Addresses are kept by a keyed hash.
    key: RandomState,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    clock: Clock,
    paced_until: Duration,
    tidied: Duration,
    places: HashMap<u64, Place>,
}

/// It outlasts its address's connections, or hanging up would fill the bucket.
#[derive(Default)]
struct Place {
    bucket: Bucket,
    /// First come, first served.
    queue: Arc<tokio::sync::Mutex<()>>,
    /// When each unused turn lapses.
    passes: VecDeque<Duration>,
}

impl Place {
    fn passes(&mut self, now: Duration) -> &mut VecDeque<Duration> {
        while self.passes.pop_front_if(|lapses| *lapses < now).is_some() {}
        &mut self.passes
    }
}

impl Default for Line {
    fn default() -> Self {
        Self { made: Instant::now(), key: RandomState::new(), state: Mutex::default() }
    }
}

impl Line {
    /// Comes about once a [`PERIOD`], with `None` or nonsense if no pace is known. It also forgets idle addresses.
    pub fn follow(&self, pace: Option<f64>) {
        let (state, now) = (&mut *self.state.lock(), self.made.elapsed());
        if let Some(pace) = pace.filter(|it| *it > 0.0) {
            state.clock.set(now, pace.clamp(1e-9, 1e6));
            state.paced_until = now + SILENCE;
        }
        if now >= state.tidied + TIDYING_PERIOD {
            state.tidied = now;
            state.places.retain(|_, it| {
                let owes = !it.bucket.is_full(&state.clock, now, &mut rand::rng());
                let is_in_use = Arc::strong_count(&it.queue) > 1 || !it.passes(now).is_empty();
                is_in_use || (owes && now < state.paced_until)
            });
        }
    }

    /// Waits for a turn of `address`. Dropping the future takes none.
    pub async fn turn(&self, address: impl Hash) {
        self.wait(self.key.hash_one(address), false).await
    }

    /// The same, and keeps the turn for a call that is to follow.
    pub async fn grant(&self, address: impl Hash) {
        self.wait(self.key.hash_one(address), true).await
    }

    async fn wait(&self, name: u64, is_kept: bool) {
        let queue = self.state.lock().places.entry(name).or_default().queue.clone();
        let _first = queue.lock().await;
        while let Err(seconds) = self.take(name, is_kept) {
            // The pace may rise meanwhile.
            sleep(Duration::from_secs_f64(seconds.min(PERIOD.as_secs_f64()))).await;
        }
    }

    fn take(&self, name: u64, is_kept: bool) -> Result<(), f64> {
        let (state, now) = (&mut *self.state.lock(), self.made.elapsed());
        let place = state.places.get_mut(&name).expect("a place with a queue is kept");
        if now < state.paced_until {
            let pace = state.clock.pace();
            if place.passes(now).len() >= PASSES.0 + (PASSES.1 * pace) as usize {
                return Err(1.0 / pace);
            }
            place.bucket.take(&state.clock, now, &mut rand::rng())?;
        }
        place.passes(now).extend(is_kept.then_some(now + PASS_TIME));
        Ok(())
    }

    /// Uses up a turn that was granted, if there is one.
    pub fn redeem(&self, address: impl Hash) -> bool {
        let (mut state, now) = (self.state.lock(), self.made.elapsed());
        let place = state.places.get_mut(&self.key.hash_one(address));
        place.is_some_and(|it| it.passes(now).pop_front().is_some())
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::join_all;
    use tokio::time::timeout;

    use super::*;

    async fn at_pace<T>(line: &Line, pace: Option<f64>, work: impl Future<Output = T>) -> T {
        let following = async {
            loop {
                line.follow(pace);
                sleep(PERIOD).await;
            }
        };
        tokio::select! {
            biased;
            never = following => never,
            done = work => done,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_address_keeps_to_the_pace_and_holds_up_no_other() {
        let (line, start) = (Line::default(), Instant::now());
        let busy = join_all((0..2000).map(|_| line.turn("busy").map(|()| start.elapsed())));
        let other = sleep(Duration::from_secs(9)).map(|()| line.turn("other").now_or_never());
        let (times, other) = at_pace(&line, Some(10.0), async { tokio::join!(busy, other) }).await;
        assert!(other.is_some());
        // Eight deviations each way.
        assert!((164..236).contains(&times.iter().max().unwrap().as_secs()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_granted_turn_serves_one_call_of_its_address_and_cannot_be_saved_up() {
        let line = Line::default();
        tokio::join!(line.grant("a"), line.grant("a"));
        assert!(!line.redeem("b") && line.redeem("a"));
        sleep(PASS_TIME + PERIOD).await;
        assert!(!line.redeem("a"));
        line.grant("a").await;
        assert!(line.redeem("a") && !line.redeem("a"));
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_that_sends_no_calls_gets_few_turns_however_idle_the_model() {
        let line = Line::default();
        let asking = join_all((0..999).map(|_| line.grant("a")));
        assert!(at_pace(&line, Some(32.0), timeout(PASS_TIME - PERIOD, asking)).await.is_err());
        assert_eq!((0..999).filter(|_| line.redeem("a")).count(), 12);
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_is_kept_until_its_bucket_is_full_and_nobody_waits_without_a_pace() {
        let line = Line::default();
        let leave_and_return = async {
            tokio::join!(line.turn("a"), line.turn("a"));
            sleep(10 * TIDYING_PERIOD).await;
            assert!(line.turn("a").now_or_never().is_none());
        };
        at_pace(&line, Some(1e-9), leave_and_return).await;
        for nonsense in [None, Some(f64::NAN), Some(-1.0)] {
            at_pace(&line, nonsense, line.turn("a")).await;
        }
        at_pace(&line, Some(f64::INFINITY), sleep(2 * TIDYING_PERIOD)).await;
        assert!(line.state.lock().places.is_empty());
    }
}
