//! Keeps a conversation on one server, though gateways share no state and one prompt may be very busy.
//!
//! Every gateway puts the servers in the same order for a salt. A call that is alone with its salt takes
//! the first. The more calls a gateway is running with one salt, the further down the order they spread.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::tags::Name;

/// How many more servers each running call with a salt opens to the next.
const WIDENING: usize = 4;
/// So many overlaps, each within this time of the last, are no retry of one conversation's.
const OVERLAPS: u32 = 3;
const OVERLAP_MEMORY: Duration = Duration::from_secs(30);
const LOCKS: usize = 64;

/// Which server of its pool a request should go to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Wanted {
    /// The least busy.
    #[default]
    Any,
    /// The one that has the prompt cache of this salt.
    Salt(u128),
    /// The first in the list that is up, for an id that was made when that was the only one.
    First,
    /// The one with the lowest address that is up, for state that no id leads to.
    Lowest,
    /// This one while it is well, and otherwise any.
    Preferably(Name),
    /// This one or none, since another could take its id for one of its own.
    Only(Name),
}

/// How busy each salt is, by its [lot](super::tags::Tags::lot).
#[derive(Clone)]
pub(super) struct Crowds(Arc<[Mutex<Part>; LOCKS]>);

#[derive(Default)]
struct Part {
    running: HashMap<u64, usize>,
    /// Lots whose calls have overlapped of late: how often, and when last. A newer one may take a place.
    overlaps: [Option<(u64, u32, Instant)>; 16],
}

/// Counts a call in its crowd until it is dropped.
pub(super) struct Seat(Crowds, u64);

impl Crowds {
    pub fn new() -> Self {
        Self(Arc::new(std::array::from_fn(|_| Mutex::default())))
    }

    fn of(&self, lot: u64) -> &Mutex<Part> {
        &self.0[lot as usize % LOCKS]
    }

    /// Also gives the number of calls that were there before. A salt that keeps overlapping is never
    /// counted as alone, since it is then running at other gateways too.
    pub fn join(&self, lot: u64, now: Instant) -> (Seat, usize) {
        let Part { running, overlaps } = &mut *self.of(lot).lock();
        let count = running.entry(lot).or_default();
        let others = std::mem::replace(count, *count + 1);
        let place = &mut overlaps[lot as usize / LOCKS % 16];
        let seen = place.filter(|(theirs, _, at)| *theirs == lot && now < *at + OVERLAP_MEMORY);
        let seen = seen.map_or(0, |(_, times, _)| times);
        if others > 0 {
            *place = Some((lot, seen.saturating_add(1), now));
        }
        (Seat(self.clone(), lot), others.max((seen >= OVERLAPS).into()))
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        if let Entry::Occupied(mut crowd) = self.0.of(self.1).lock().running.entry(self.1) {
            *crowd.get_mut() -= 1;
            (*crowd.get() == 0).then(|| crowd.remove());
        }
    }
}

/// The place in `loads` of the server for a call with this `lot`, beside so many `others` with it.
/// `loads` has each healthy server's name and running calls. A gateway sees few of a server's calls, so
/// ties are common, and `random` keeps all gateways from breaking them alike.
pub(super) fn choose(
    lot: u64,
    others: usize,
    random: u64,
    loads: &[(Name, usize)],
) -> Option<usize> {
    let total: usize = loads.iter().map(|(_, load)| load).sum();
    // Four deviations above the rest is no chance, but a server that is slow or frozen.
    let is_swamped = |load: usize| {
        let mean = (total - load) as f64 / (loads.len() - 1).max(1) as f64;
        load as f64 > mean + 4.0 * mean.sqrt() + 3.0
    };
    let ranked =
        |(at, (name, load)): (usize, &(Name, usize))| (is_swamped(*load), mix(lot ^ name.0), at);
    let mut order = Vec::from_iter(loads.iter().enumerate().map(ranked));
    let last = (WIDENING * others).min(order.len().checked_sub(1)?);
    order.select_nth_unstable(last);
    order[..=last]
        .iter()
        .min_by_key(|(_, rank, at)| (loads[*at].1, mix(rank ^ random)))
        .map(|(.., at)| *at)
}

/// Makes each bit of the result depend on all of `bits`, which are secret already.
fn mix(mut bits: u64) -> u64 {
    for odd in [0xbf58_476d_1ce4_e5b9, 0x94d0_49bb_1331_11eb] {
        bits = (bits ^ (bits >> 30)).wrapping_mul(odd);
    }
    bits ^ (bits >> 31)
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::BinaryHeap;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const GATEWAYS: usize = 48;
    const SERVERS: usize = 64;
    const HOT: u64 = 7;

    /// The share of later turns that meet the server of the turn before, and the busiest server's load
    /// over the mean. Calls last 5 s on average, each server runs 32, a conversation has 8 turns, and a
    /// server is replaced each minute. `hot` of all calls have one salt.
    fn run(hot: f64) -> (f64, f64) {
        let (mut rng, start) = (StdRng::seed_from_u64(1), Instant::now());
        let mut names = Vec::from_iter((0..SERVERS).map(|_| Name(rng.random())));
        let (mut loads, crowds) =
            ([[0; SERVERS]; GATEWAYS], [(); GATEWAYS].map(|()| Crowds::new()));
        let mut ends = BinaryHeap::<Reverse<(usize, usize, usize, usize, u64)>>::new();
        let (mut seats, mut idle) = (HashMap::new(), Vec::new());
        let (mut kept, mut later, mut peaks) = (0, 0, Vec::new());
        // Time is counted in calls, of which so many begin in 5 s.
        let (length, minute) = (32 * SERVERS, 12 * 32 * SERVERS);
        for now in 0..4 * minute {
            while let Some(&Reverse((_, call, gateway, server, lot))) =
                ends.peek().filter(|Reverse((end, ..))| *end <= now)
            {
                (_, _) = (ends.pop(), seats.remove(&call));
                loads[gateway][server] -= 1;
                idle.extend((lot != HOT && rng.random_ratio(7, 8)).then_some((lot, names[server])));
            }
            if now % minute == 0 {
                names[rng.random_range(0..SERVERS)] = Name(rng.random());
            }
            let (lot, before) = match rng.random_bool(hot) {
                true => (HOT, None),
                false if idle.len() < length / 2 => (rng.random(), None),
                false => Some(idle.swap_remove(rng.random_range(0..idle.len())))
                    .map(|(lot, name)| (lot, Some(name)))
                    .unwrap(),
            };
            let gateway = rng.random_range(0..GATEWAYS);
            let (seat, others) = crowds[gateway]
                .join(lot, start + Duration::from_secs(5) * now as u32 / length as u32);
            let seen = Vec::from_iter(names.iter().copied().zip(loads[gateway]));
            let server = choose(lot, others, mix(now as u64), &seen).unwrap();
            (kept, later) = (
                kept + u32::from(before == Some(names[server])),
                later + u32::from(before.is_some()),
            );
            loads[gateway][server] += 1;
            seats.insert(now, seat);
            let lasts = -(1.0 - rng.random::<f64>()).ln() * length as f64;
            ends.push(Reverse((now + lasts as usize, now, gateway, server, lot)));
            if now > minute && now % 200 == 0 {
                let busiest =
                    (0..SERVERS).map(|at| loads.iter().map(|it| it[at]).sum::<usize>()).max();
                peaks.push((busiest.unwrap() * SERVERS) as f64 / ends.len() as f64);
            }
        }
        (f64::from(kept) / f64::from(later), peaks.iter().sum::<f64>() / peaks.len() as f64)
    }

    #[test]
    fn conversations_stay_and_no_server_is_swamped_by_one_busy_prompt() {
        for hot in [0.0, 0.01, 0.02, 0.03, 0.05, 0.1, 0.3] {
            let (kept, busiest) = run(hot);
            println!("{hot}: {kept:.3} stay, and the busiest has {busiest:.2} times the mean");
            assert!(kept > 0.98 && busiest < 1.7, "{hot}: {kept}, {busiest}");
        }
    }

    #[test]
    fn a_frozen_server_soon_gets_no_more_and_the_others_keep_theirs() {
        let mut loads = [1, 2, 3].map(|name| (Name(mix(name)), 0));
        for lot in (0..300).map(mix) {
            let home = choose(lot, 0, 0, &loads.map(|(name, _)| (name, 0))).unwrap();
            let chosen = choose(lot, 0, 0, &loads).unwrap();
            assert!(chosen == home || home == 0);
            loads[0].1 += usize::from(chosen == 0);
        }
        assert_eq!(loads[0].1, 4);
    }
}
