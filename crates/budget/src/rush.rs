//! Whether so many calls are refused that their repeats would only add to them. No clock is involved.
//!
//! A repeat gets a call through a burst. In a lasting overload it only takes the place of another call,
//! costs a refusal or two, and keeps the server full long after the callers have thinned out. No caller can
//! tell which of the two it has met. So the server says, and wallets then pass its refusal on at once.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;

use crate::limits::{LASTING_REFUSALS, RUSH_PERIOD, RUSH_PERIODS, RUSH_REFUSALS};

#[derive(Default)]
pub struct Rush {
    /// In this period.
    taken: AtomicU32,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    began: Option<Instant>,
    refused: u32,
    /// Each period with many refusals adds one, and any other takes one away.
    score: u32,
}

impl Rush {
    pub fn took(&self) {
        self.taken.fetch_add(1, Relaxed);
    }

    /// Counts a refusal for want of room, and says whether it should end its call.
    pub fn refused(&self, now: Instant) -> bool {
        let State { began, refused, score } = &mut *self.state.lock();
        let periods = (now - *began.get_or_insert(now)).div_duration_f64(RUSH_PERIOD) as u32;
        if periods > 0 {
            let (count, taken) = (std::mem::take(refused), self.taken.swap(0, Relaxed));
            let least = if *score >= RUSH_PERIODS { LASTING_REFUSALS } else { RUSH_REFUSALS };
            // All refusals fell into the first of them.
            let was_heavy = u32::from(count >= least && 2 * count.saturating_mul(periods) > taken);
            *score = (*score + was_heavy).saturating_sub(periods - was_heavy).min(2 * RUSH_PERIODS);
            *began = Some(now);
        }
        *refused += 1;
        *score >= RUSH_PERIODS
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// For each second: the calls that were served, those of them that had been refused, and those that gave up.
    /// The server takes 10 offers each 10 ms. Callers come back after a second for 15 s, unless they `heed` it.
    fn run(arrivals: impl Fn(usize) -> usize, heed: bool) -> Vec<[usize; 3]> {
        let (rush, start) = (Rush::default(), Instant::now());
        let (mut ages, mut seconds) = (vec![Vec::new(); 100], vec![[0; 3]; 60]);
        for tick in 0..6000 {
            let [served, late, failed] = &mut seconds[tick / 100];
            let mut offers = std::mem::take(&mut ages[tick % 100]);
            offers.extend(vec![0; arrivals(tick / 100)]);
            for (place, age) in offers.into_iter().enumerate() {
                if place < 10 {
                    rush.took();
                    (*served, *late) = (*served + 1, *late + usize::from(age > 0));
                } else if rush.refused(start + Duration::from_millis(10 * tick as u64)) && heed
                    || age == 15
                {
                    *failed += 1;
                } else {
                    ages[tick % 100].push(age + 1);
                }
            }
        }
        seconds
    }

    #[test]
    fn a_rush_keeps_the_server_full_and_leaves_nothing_behind() {
        let arrivals = |second| if (5..35).contains(&second) { 40 } else { 7 };
        let seconds = run(arrivals, true);
        assert!(seconds[5..35].iter().all(|[served, ..]| *served == 1000), "{seconds:?}");
        assert_eq!(seconds[35..], [[700, 0, 0]; 25]);
        assert!(run(arrivals, false)[45][1] > 900, "repeats alone would last");
    }

    #[test]
    fn a_burst_is_served_late_and_whole_also_soon_after_a_rush() {
        let arrivals = |second| match second {
            0..10 => 40,
            15 | 40 => 25,
            _ => 2,
        };
        let seconds = run(arrivals, true);
        assert!(seconds[10..].iter().all(|[.., failed]| *failed == 0), "{seconds:?}");
        assert!(seconds[16][1] > 0 && seconds[41][1] > 0);
    }

    #[test]
    fn the_repeats_of_a_few_hundred_calls_at_a_stalled_server_are_no_rush() {
        let (rush, start) = (Rush::default(), Instant::now());
        assert!((0..20_000).all(|at| !rush.refused(start + Duration::from_millis(at))));
    }

    #[test]
    fn a_slight_excess_does_not_pile_up() {
        let seconds = run(|second| if second < 40 { 12 } else { 7 }, true);
        assert_eq!(seconds[43..], [[700, 0, 0]; 17]);
    }
}
