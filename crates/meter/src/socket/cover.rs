//! The instalments that cover one session: which is charged, when another is needed, and when each is settled.
//!
//! It has no clock. Times are counted from the session's start, and amounts are nano-dollars.

use std::collections::VecDeque;
use std::time::Duration;

use crate::limits::{INSTALMENT_AGE, OPEN_INSTALMENTS};

/// `T` is the way to an instalment's spend.
#[derive(Clone, Debug)]
pub struct Cover<T> {
    /// Oldest first.
    open: VecDeque<Instalment<T>>,
}

#[derive(Clone, Debug)]
struct Instalment<T> {
    spend: T,
    worth: u64,
    used: u64,
    since: Duration,
    is_recalled: bool,
    /// Its generation has ended, and its wallet can pay no other before it is settled.
    is_outdated: bool,
}

impl<T> Instalment<T> {
    fn left(&self) -> u64 {
        self.worth - self.used
    }

    fn is_old(&self, now: Duration) -> bool {
        now >= self.since + INSTALMENT_AGE
    }

    fn stays(&self, now: Duration) -> bool {
        !self.is_old(now) && !self.is_recalled
    }
}

impl<T> Default for Cover<T> {
    fn default() -> Self {
        Self { open: VecDeque::new() }
    }
}

impl<T> Cover<T> {
    /// Takes an instalment whose spend has been claimed.
    pub fn add(&mut self, spend: T, worth: u64, now: Duration) {
        self.open.push_back(Instalment {
            spend,
            worth,
            used: 0,
            since: now,
            is_recalled: false,
            is_outdated: false,
        });
    }

    /// Whether it may take another.
    pub fn has_room(&self) -> bool {
        self.open.len() < OPEN_INSTALMENTS
    }

    /// Has those that are open settled as soon as others have taken their place.
    pub fn recall(&mut self) {
        self.open.iter_mut().for_each(|it| it.is_recalled = true);
    }

    /// Has those that are open settled as soon as no work is running.
    pub fn outdate(&mut self) {
        self.open.iter_mut().for_each(|it| (it.is_recalled, it.is_outdated) = (true, true));
    }

    /// What can be charged for work that has yet to begin. Outdated ones count while other work keeps them open,
    /// since that may need the app's next messages to end.
    pub fn for_new_work(&self, is_idle: bool) -> u64 {
        self.open.iter().filter(|it| !(it.is_outdated && is_idle)).map(Instalment::left).sum()
    }

    /// What can still be charged.
    pub fn left(&self) -> u64 {
        self.open.iter().map(Instalment::left).sum()
    }

    /// The same, of the instalments that are not due to be settled for their age.
    pub fn lasting(&self, now: Duration) -> u64 {
        self.open.iter().filter(|it| !it.is_old(now)).map(Instalment::left).sum()
    }

    /// The same, less those that have been recalled.
    pub fn staying(&self, now: Duration) -> u64 {
        self.open.iter().filter(|it| it.stays(now)).map(Instalment::left).sum()
    }

    /// Charges the oldest first. Returns what none covers, which is the provider's loss.
    pub fn charge(&mut self, mut amount: u64) -> u64 {
        for instalment in &mut self.open {
            let part = amount.min(instalment.left());
            (instalment.used, amount) = (instalment.used + part, amount - part);
        }
        amount
    }

    /// Forgets those whose gateways have gone, and which the store will refund in full.
    pub fn forget(&mut self, is_lost: impl Fn(&T) -> bool) {
        self.open.retain(|it| !is_lost(&it.spend));
    }

    /// The next instalment to settle, with its charge. An old or recalled one is kept while `needed` depends on it.
    pub fn due(&mut self, needed: u64, is_idle: bool, now: Duration) -> Option<(T, u64)> {
        let left = self.left();
        let is_spare = |it: &Instalment<T>| !it.stays(now) && left - it.left() >= needed;
        let due = self
            .open
            .pop_front_if(|it| it.left() == 0 || is_spare(it) || (it.is_outdated && is_idle))?;
        Some((due.spend, due.used))
    }

    /// All that are open, with their charges.
    pub fn end(&mut self) -> impl Iterator<Item = (T, u64)> {
        self.open.drain(..).map(|it| (it.spend, it.used))
    }
}

/// Every order of a few steps, with a gateway that starts a response only while one more is covered.
#[cfg(test)]
mod model {
    use super::*;

    const WORST: u64 = 2;
    const WORTH: u64 = 3 * WORST;

    #[derive(Clone, Default)]
    struct World {
        cover: Cover<usize>,
        now: Duration,
        running: u64,
        /// The server has begun a response by itself, as it may once after each message of the app's.
        is_spare_taken: bool,
        lent: usize,
        settled: Vec<(usize, u64)>,
        work: u64,
        has_crashed: bool,
    }

    /// How many states break a promise. `spare` is the responses that are covered beyond those running.
    fn explore(world: &World, steps: u32, spare: u64) -> u64 {
        let World { mut cover, mut settled, .. } = world.clone();
        settled.extend(cover.end());
        let paid: u64 = settled.iter().map(|(_, charge)| charge).sum();
        settled.sort();
        assert!(settled.is_sorted_by(|one, next| one.0 < next.0), "one is settled twice");
        assert!(settled.iter().all(|(_, charge)| *charge <= WORTH) && paid <= world.work);
        assert!(world.has_crashed || settled.len() == world.lent, "one is never settled");
        let broken = u64::from(!world.has_crashed && paid < world.work);
        let next = |step| {
            let mut it = world.clone();
            let needed = |it: &World| WORST * (it.running + spare);
            match step {
                0 if it.cover.staying(it.now) < WORTH => {
                    it.cover.add(it.lent, WORTH, it.now);
                    it.lent += 1;
                }
                1 if it.cover.for_new_work(it.running == 0) >= needed(&it) + WORST => {
                    (it.running, it.is_spare_taken) = (it.running + 1, false)
                }
                2 if it.running > 0 && !it.is_spare_taken => {
                    (it.running, it.is_spare_taken) = (it.running + 1, true)
                }
                3 | 4 if it.running > 0 => {
                    (it.running, it.work) = (it.running - 1, it.work + step - 2);
                    it.cover.charge(step - 2);
                }
                5 if !it.cover.open.is_empty() => it.now += INSTALMENT_AGE,
                6 if !it.cover.open.is_empty() && !it.has_crashed => {
                    it.cover.forget(|number| number + 1 == it.lent);
                    it.has_crashed = true;
                }
                7 if it.cover.staying(it.now) > 0 => it.cover.recall(),
                8 if it.cover.for_new_work(true) > 0 => it.cover.outdate(),
                _ => return None,
            }
            while let Some(due) = it.cover.due(needed(&it), it.running == 0, it.now) {
                it.settled.push(due);
            }
            Some(explore(&it, steps - 1, spare))
        };
        broken + (0..9).filter(|_| steps > 0).filter_map(next).sum::<u64>()
    }

    #[test]
    fn all_work_is_paid_for_once_unless_a_gateway_crashes() {
        assert_eq!(explore(&World::default(), 10, 1), 0);
    }

    #[test]
    fn without_the_spare_a_response_that_nobody_asked_for_goes_unpaid() {
        assert!(explore(&World::default(), 10, 0) > 0);
    }
}
