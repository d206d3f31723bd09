//! Which spare gets a call: the nearest, for as much as it takes. No clock or socket is involved.
//!
//! A far link's window opens slowly, and its calls wait for the way as well. But spares have their own
//! regions to serve, so the nearest may have room for only a part.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use rand::seq::IteratorRandom;

use crate::guard::Guard;
use crate::limits::{NEAR_MARGIN, REFUSAL_WEIGHT};
use crate::throttle::Throttle;

/// The whole of a gateway's [`Standing::share`].
const ALL: u32 = 1 << 20;
/// So many go on reaching one that refuses them all, and show when it has room again.
const LEAST: u32 = ALL / 64;
/// An answer adds one part in so many to a share.
const STEPS: u32 = 512;

/// What the relay has learnt of one gateway. None of it comes from who is calling (R2).
pub struct Standing {
    /// In microseconds.
    round_trip: AtomicU32,
    /// Of the calls that would be its, those that it is offered.
    share: AtomicU32,
    pub throttle: Throttle,
    /// It lacks heads that wallets are shown, and would refuse their spends.
    pub is_behind: AtomicBool,
    pub guard: Guard,
}

impl Default for Standing {
    fn default() -> Self {
        let (throttle, is_behind, guard) = Default::default();
        Self { round_trip: u32::MAX.into(), share: ALL.into(), throttle, is_behind, guard }
    }
}

impl Standing {
    /// A queue can only lengthen a round trip, so a shorter one counts at once, and a longer one slowly.
    pub fn timed(&self, round_trip: Duration) {
        let micros = u32::try_from(round_trip.as_micros()).unwrap_or(u32::MAX);
        let known = self.round_trip.load(Relaxed);
        self.round_trip.store(micros.min(known.saturating_add(known / 8)), Relaxed);
    }

    pub fn round_trip(&self) -> Duration {
        Duration::from_micros(self.round_trip.load(Relaxed).into())
    }

    /// The share settles where about one call in [`REFUSAL_WEIGHT`] is refused.
    pub fn answered(&self, is_overloaded: bool) {
        // Steps of a fixed size would swing a small share by much of itself.
        let next = |share: u32| match is_overloaded {
            true => Some(LEAST.max(share - share / STEPS * REFUSAL_WEIGHT)),
            false => (share < ALL).then_some(ALL.min(share + share / STEPS)),
        };
        let _ = self.share.fetch_update(Relaxed, Relaxed, next);
    }

    /// Without calls, a share would never recover.
    pub fn forgive(&self) {
        self.share.store(ALL.min(2 * self.share.load(Relaxed)), Relaxed);
    }
}

/// One of the nearest that has room, or the nearest of all if none has.
pub fn choose<T>(mut spares: Vec<(&Standing, T)>) -> Option<T> {
    let (distance, mut first) = (|it: &Standing| it.round_trip.load(Relaxed), None);
    while let Some(least) = spares.iter().map(|(it, _)| distance(it)).min() {
        let near = least.saturating_add(least / 4 + NEAR_MARGIN.as_micros() as u32);
        let nearest = (0..spares.len()).filter(|at| distance(spares[*at].0) <= near);
        // Another thread may have timed the nearest anew.
        let (standing, spare) = spares.swap_remove(nearest.choose(&mut rand::rng()).unwrap_or(0));
        if rand::random_ratio(standing.share.load(Relaxed), ALL) {
            return Some(spare);
        }
        first.get_or_insert(spare);
    }
    first
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The calls that each spare has served, of 10,000, and those that were refused. A spare has a round
    /// trip in milliseconds, and room for so many of every hundred.
    fn served<const N: usize>(spares: [(u64, usize); N]) -> ([usize; N], usize) {
        let standings = spares.map(|(ms, _)| {
            let standing = Standing::default();
            [9 * ms, ms, 9 * ms]
                .map(Duration::from_millis)
                .into_iter()
                .for_each(|it| standing.timed(it));
            standing
        });
        let mut served = [0; N];
        for _ in 0..100 {
            let mut room = spares.map(|(_, room)| room);
            for _ in 0..100 {
                let at = choose(standings.iter().zip(0..).collect()).unwrap();
                standings[at].answered(room[at] == 0);
                served[at] += room[at].min(1);
                room[at] = room[at].saturating_sub(1);
            }
        }
        (served, 10_000 - served.iter().sum::<usize>())
    }

    #[test]
    fn the_nearest_regions_gateways_share_all_the_calls() {
        let ([far, one, other], refused) = served([(130, 100), (65, 100), (70, 100)]);
        assert_eq!((far, refused), (0, 0));
        assert!(one.min(other) > 4_500, "{one} and {other}");
    }

    #[test]
    fn what_the_nearest_has_no_room_for_goes_to_the_next() {
        let ([near, next, far], refused) = served([(25, 20), (80, 100), (200, 100)]);
        assert!(near > 1_100 && far == 0 && refused < 200, "{near}, {next}, {far}, {refused}");
    }

    #[test]
    fn a_call_is_sent_somewhere_when_none_has_room() {
        assert_eq!(served([(25, 0), (80, 0)]), ([0, 0], 10_000));
    }
}
