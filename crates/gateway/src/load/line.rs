//! When a queue of calls that have yet to be claimed sheds some. No clock is involved.
//!
//! A burst, or what a stall leaves behind, is better served late than refused. So a queue is patient
//! until it has stood for a while. From then on it is kept as short as the wait that calls are promised,
//! since a long one would serve no more of them and only make each later.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::limits::{
    CROWD_CALLS, LINE_CALLS, LINE_TIME, SHED_SHARE, SHED_UNSEEN_SHARE, STANDING_TIME,
};

/// For so long after any of a gateway's queues has shed calls, one that grows stands for only so long. Relays
/// ease off and come back, and patience with each wave would make most calls late.
const WARY_TIME: Duration = Duration::from_secs(10);
const GROWING_TIME: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Line {
    state: State,
    /// It is shared with the gateway's other queues.
    wary_until: Arc<Mutex<Option<Instant>>>,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Moving,
    /// With the calls that were waiting then.
    LateSince(Instant, usize),
    /// With the calls that it has judged and shed since then.
    Shedding(Instant, usize, usize),
}

impl Line {
    /// Another queue of the same gateway.
    pub fn another(&self) -> Self {
        Self { state: State::Moving, wary_until: self.wary_until.clone() }
    }

    /// Whether to shed a call, while so many are `waiting` and the oldest has `waited` this long.
    pub fn sheds(&mut self, waiting: usize, waited: Duration, now: Instant) -> bool {
        let is_late = waiting >= LINE_CALLS && waited > LINE_TIME;
        let stands = |since, at_first| {
            now > since + STANDING_TIME && waiting >= CROWD_CALLS
                || now > since + GROWING_TIME
                    && waiting > at_first
                    && Some(now) < *self.wary_until.lock()
        };
        let shedding = || {
            *self.wary_until.lock() = Some(now + WARY_TIME);
            State::Shedding(now, 1, is_late.into())
        };
        self.state = match self.state {
            State::Shedding(since, judged, shed) if now < since + STANDING_TIME => {
                State::Shedding(since, judged + 1, shed + usize::from(is_late))
            }
            State::Shedding(since, judged, shed)
                if shed * SHED_SHARE > judged && (is_late || now < since + 2 * STANDING_TIME) =>
            {
                shedding()
            }
            _ if !is_late => State::Moving,
            State::LateSince(since, at_first) if stands(since, at_first) => shedding(),
            late @ State::LateSince(..) => late,
            State::Moving | State::Shedding(..) => State::LateSince(now, waiting),
        };
        is_late && matches!(self.state, State::Shedding(..))
    }

    /// Whether it sheds so many that a call which it would shed now should be spared the work before it.
    pub fn is_besieged(&self) -> bool {
        matches!(self.state, State::Shedding(_, judged, shed) if shed * SHED_UNSEEN_SHARE > judged)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// A server that takes four calls each millisecond is offered so many in each of 6,000. Returns the
    /// calls that it served and shed in the last three seconds, and the longest wait in them.
    fn run(offered: impl Fn(u64) -> usize) -> (usize, usize, Duration) {
        let (mut line, mut queue, start) = (Line::default(), VecDeque::new(), Instant::now());
        let mut counts = Default::default();
        for millis in 0..6000 {
            let now = start + Duration::from_millis(millis);
            (millis == 3000).then(|| counts = Default::default());
            let (served, shed, longest): &mut (usize, usize, Duration) = &mut counts;
            for _ in 0..offered(millis) {
                match line.sheds(queue.len(), now - *queue.front().unwrap_or(&now), now) {
                    true => *shed += 1,
                    false => queue.push_back(now),
                }
            }
            for queued in queue.drain(..queue.len().min(4)) {
                (*served, *longest) = (*served + 1, (now - queued).max(*longest));
            }
        }
        counts
    }

    #[test]
    fn at_twice_its_capacity_it_stays_full_and_short() {
        let (served, _, longest) = run(|_| 8);
        assert!(served == 12_000 && longest <= 2 * LINE_TIME + LINE_TIME / 8, "{longest:?}");
    }

    #[test]
    fn an_overload_that_comes_in_waves_makes_only_the_first_late() {
        let (_, _, longest) = run(|millis| if millis / 1000 % 2 == 0 { 6 } else { 2 });
        assert!(longest < GROWING_TIME + LINE_TIME, "{longest:?}");
    }

    #[test]
    fn a_burst_is_served_late_also_after_an_overload() {
        let burst = |millis| if millis == 4000 { 700 } else { 2 };
        assert_eq!(run(burst).1, 0);
        assert_eq!(run(|millis| if millis < 2000 { 8 } else { burst(millis) }).1, 0);
    }
}
