//! What the latest calls say of the next: how many lanes to open for those that are waiting, and
//! how many proofs to keep ready for those that may come.

use std::time::Duration;

use quietmeter_protocol::Money;

use super::lanes::Busy;
use super::{Millis, elapsed};
use crate::limits;

/// One lane that a task of this process is using.
#[derive(Clone, Copy, Debug)]
pub struct Use {
    pub busy: Busy,
    /// Of its paid call, if it has one.
    pub reserve: Money,
    pub since: Millis,
    /// When its spend left. Until then it is waiting for a proof.
    pub left: Option<Millis>,
}

/// The calls with one reserve that are worth being ready for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Expected {
    pub tier: Money,
    /// How many more could come before any that is running ends.
    pub calls: usize,
}

/// What calls with one reserve have been like.
struct Habit {
    tier: Money,
    last: Millis,
    /// The calls with other reserves since then.
    passed: usize,
    /// The most at once, and when there were last that many.
    peak: (usize, Millis),
    ended: Option<Millis>,
    /// When one last came so soon after another's end that the freed lane had no proof yet.
    hurried: Option<Millis>,
}

#[derive(Default)]
pub struct Forecast {
    /// Newest first.
    habits: Vec<Habit>,
    /// How long a paid call keeps its lane once it has left.
    call_time: Option<Duration>,
    /// How long opening a lane takes, its proof included.
    split_time: Option<Duration>,
}

fn blend(usual: &mut Option<Duration>, time: Duration) {
    *usual = Some(usual.map_or(time, |usual| (3 * usual + time) / 4));
}

impl Forecast {
    /// A call has come, and there are now `at_once` with its reserve.
    pub fn called(&mut self, tier: Money, at_once: usize, now: Millis) {
        let known = self.habits.iter().position(|habit| habit.tier == tier);
        let new = Habit { tier, last: now, passed: 0, peak: (0, now), ended: None, hurried: None };
        let mut habit = known.map_or(new, |at| self.habits.remove(at));
        if at_once >= habit.peak.0 || elapsed(habit.peak.1, now) > limits::BURST_MEMORY {
            habit.peak = (at_once.min(limits::READY_PROOFS), now);
        }
        if habit.ended.is_some_and(|ended| elapsed(ended, now) < limits::HURRY) {
            habit.hurried = Some(now);
        }
        self.habits.iter_mut().for_each(|other| other.passed += 1);
        self.habits.retain(|other| other.passed < limits::PASSED_OVER);
        self.habits.insert(0, Habit { last: now, passed: 0, ..habit });
        self.habits.truncate(limits::PREPARED_TIERS);
    }

    /// A lane has come free.
    pub fn ended(&mut self, Use { busy, reserve, since, left }: Use, now: Millis) {
        match (busy, left) {
            (Busy::Splitting, Some(_)) => blend(&mut self.split_time, elapsed(since, now)),
            (Busy::Paying, Some(left)) => {
                blend(&mut self.call_time, elapsed(left, now));
                let habit = self.habits.iter_mut().filter(|habit| habit.tier == reserve);
                habit.for_each(|habit| habit.ended = Some(now));
            }
            _ => {}
        }
    }

    /// How many of the `waiting` calls with this reserve a new lane would serve sooner than a busy one.
    ///
    /// None, while the prover has a backlog: a split's proof would only delay the others. So lanes
    /// are opened until the cores are busy, which takes few if calls are short.
    pub fn lanes_to_find(&self, tier: Money, waiting: usize, uses: &[Use], now: Millis) -> usize {
        let alike = || uses.iter().filter(|it| it.busy == Busy::Paying && it.reserve == tier);
        let is_proving = |it: &&Use| it.left.is_none() && it.busy != Busy::Tending;
        if uses.iter().filter(is_proving).count() >= limits::PROOF_BACKLOG {
            // Calls with other reserves must not keep these from ever having a lane.
            return usize::from(alike().next().is_none());
        }
        let is_soon_back = |it: &&Use| {
            let times = it.left.zip(self.call_time);
            times.is_some_and(|(left, usual)| {
                let (age, split) = (elapsed(left, now), self.split_time.unwrap_or_default());
                // One that is overdue may run for an hour.
                usual < age + split && age < usual + split
            })
        };
        let lacking = waiting.saturating_sub(alike().filter(is_soon_back).count());
        lacking.min(limits::LANE_GROWTH * uses.len().max(1))
    }

    /// How many of the `waiting` calls may have to run at once: all, unless such calls keep ending.
    pub fn crowd(&self, tier: Money, waiting: usize, now: Millis) -> usize {
        let ended =
            self.habits.iter().find(|habit| habit.tier == tier).and_then(|habit| habit.ended);
        if ended.is_some_and(|at| elapsed(at, now) < limits::TURNOVER) { 1 } else { waiting }
    }

    /// Newest first. It is empty once the wallet has been idle for a while.
    pub fn expected(&self, uses: &[Use], now: Millis) -> Vec<Expected> {
        let is_recent = |at| elapsed(at, now) <= limits::BURST_MEMORY;
        let expect = |Habit { tier, peak, hurried, .. }: &Habit| {
            let running = uses.iter().filter(|it| it.busy == Busy::Paying && it.reserve == *tier);
            let at_once = if is_recent(peak.1) { peak.0 } else { 1 };
            let lanes = at_once + usize::from(hurried.is_some_and(is_recent));
            Expected { tier: *tier, calls: lanes.saturating_sub(running.count()) }
        };
        let is_alive = |habit: &&Habit| elapsed(habit.last, now) <= limits::CALL_MEMORY;
        self.habits.iter().filter(is_alive).map(expect).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::money;

    fn paying(left: Option<Millis>) -> Use {
        Use { busy: Busy::Paying, reserve: money(10), since: 0, left }
    }

    fn calls(forecast: &Forecast, uses: &[Use], now: Millis) -> Vec<usize> {
        forecast.expected(uses, now).iter().map(|expected| expected.calls).collect()
    }

    #[test]
    fn only_a_caller_without_pauses_is_given_a_second_lane() {
        for (pause, spare) in [(5_000, 0), (10, 1)] {
            let mut forecast = Forecast::default();
            forecast.called(money(10), 1, 0);
            forecast.ended(paying(Some(0)), 400);
            forecast.called(money(10), 1, 400 + pause);
            assert_eq!(calls(&forecast, &[paying(Some(0))], 400 + pause), [spare]);
        }
    }

    #[test]
    fn a_burst_is_expected_again_for_minutes_and_then_all_work_ahead_stops() {
        let mut forecast = Forecast::default();
        (1..=300).for_each(|at_once| forecast.called(money(10), at_once, 0));
        let expected = [120_000, 120_001, 300_001].map(|now| calls(&forecast, &[], now));
        assert_eq!(expected, [vec![limits::READY_PROOFS], vec![1], vec![]]);
    }

    #[test]
    fn a_lane_is_opened_only_if_it_would_be_ready_sooner_than_a_busy_one() {
        let mut forecast = Forecast::default();
        forecast.ended(Use { busy: Busy::Splitting, ..paying(Some(50)) }, 100);
        forecast.ended(paying(Some(0)), 1_000);
        let at = |now| forecast.lanes_to_find(money(10), 1, &[paying(Some(0))], now);
        assert_eq!([10, 950, 1_050, 1_200].map(at), [1, 0, 0, 1]);
        assert_eq!(
            forecast.lanes_to_find(money(10), 300, &[paying(None); limits::PROOF_BACKLOG], 0),
            0
        );
        assert_eq!(
            forecast.lanes_to_find(money(30), 300, &[paying(None); limits::PROOF_BACKLOG], 0),
            1
        );
        assert_eq!(
            forecast.lanes_to_find(money(10), 300, &[paying(None); 2], 0),
            2 * limits::LANE_GROWTH
        );
    }
}
