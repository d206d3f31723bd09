//! How many paid calls may be open at once, at a gateway or on one link. No clock is involved.
//!
//! A stream costs little when it is let in, and the rest over many seconds. Refusing calls while
//! streams are late, and taking all while they are not, therefore swings between too many and too few.
//! What has to fit is the number that are open. So that has a limit, which lateness moves a little at a
//! time, and a call that ends makes room for the next.

use std::time::{Duration, Instant};

use crate::limits::{
    ADMISSION_PERIOD, BESIEGED, LATE_PERIODS, PROBING_PERIODS, WARY_PERIODS, WARY_SHARE,
};

/// Threads that wait for work for the first share of their time are not late for having too many streams.
/// Beyond the second they have room for many more.
const IDLE_SHARE: f64 = 0.125;
const AMPLE_IDLE_SHARE: f64 = 0.25;

/// For how long streams have been late in all, and for how long whatever carries them has had nothing to do.
#[derive(Clone, Copy, Default)]
pub struct Times {
    pub late: Duration,
    pub idle: Duration,
}

impl From<Duration> for Times {
    fn from(late: Duration) -> Self {
        Self { late, idle: Duration::ZERO }
    }
}

pub struct Admission {
    /// The limit is never lower. So few calls are not why anything is late.
    least: usize,
    limit: Option<f64>,
    period: Period,
    /// How many calls were open when streams last began to be late.
    too_many: usize,
    /// How many periods in a row were late, or were not.
    late: u32,
    prompt: u32,
}

/// How things stood when a period began, and what has happened in it.
#[derive(Clone, Copy)]
struct Period {
    began: Instant,
    times: Times,
    open: usize,
    admitted: usize,
    refused: usize,
    is_besieged: bool,
}

impl Period {
    fn new(began: Instant, times: Times, open: usize) -> Self {
        Self { began, times, open, admitted: 0, refused: 0, is_besieged: false }
    }
}

impl Admission {
    pub fn new(least: usize, now: Instant) -> Self {
        let period = Period::new(now, Times::default(), 0);
        Self { least, limit: None, period, too_many: 0, late: 0, prompt: 0 }
    }

    /// Whether a call may join so many that are `open`.
    pub fn admits<T: Into<Times>>(
        &mut self,
        open: usize,
        now: Instant,
        times: impl FnOnce() -> T,
    ) -> bool {
        if now >= self.period.began + ADMISSION_PERIOD {
            let last = std::mem::replace(&mut self.period, Period::new(now, times().into(), open));
            // Relays hold back all but twice what it takes, and that must not end the siege.
            self.period.is_besieged = last.is_besieged && BESIEGED * last.refused > last.admitted;
            self.review(&last);
        }
        let is_admitted = self.limit.is_none_or(|limit| (open as f64) < limit);
        self.period.admitted += usize::from(is_admitted);
        self.period.refused += usize::from(!is_admitted);
        is_admitted
    }

    /// Whether to refuse a request without finding out what it is. That is so while it has no room and
    /// refuses most calls, since finding out would then take the time that the rest need.
    pub fn is_besieged(&mut self, open: usize, now: Instant) -> bool {
        let Period { began, admitted, refused, is_besieged, .. } = &mut self.period;
        *is_besieged |= *refused > BESIEGED * (*admitted + 1);
        let refuses = *is_besieged
            && self.limit.is_some_and(|limit| open as f64 >= limit)
            && now < *began + ADMISSION_PERIOD;
        *refused += usize::from(refuses);
        refuses
    }

    pub fn limit(&self) -> Option<f64> {
        self.limit
    }

    fn review(&mut self, last: &Period) {
        let (Period { began, times, open, .. }, least) = (self.period, self.least);
        let length = began - last.began;
        let idle = times.idle.saturating_sub(last.times.idle).div_duration_f64(length).min(1.0);
        let is_late = times.late.saturating_sub(last.times.late) > length / 2
            && idle < IDLE_SHARE
            && open >= least;
        let streak = |count: u32, goes_on| if goes_on { count.saturating_add(1) } else { 0 };
        (self.late, self.prompt) = (streak(self.late, is_late), streak(self.prompt, !is_late));
        (self.late == 1).then(|| self.too_many = open);
        if last.refused > 0 && (open as f64) < WARY_SHARE * self.too_many as f64 {
            self.prompt = self.prompt.min(PROBING_PERIODS + WARY_PERIODS);
        }
        // Steps are shares of the calls that ended, so they suit short calls too. After a rush none may
        // end for a while.
        let ended = (last.open + last.admitted).saturating_sub(open);
        let ended = ended.clamp(open / 128 + 1, open / 5 + 1) as f64;
        let share = |streak: u32, steps: u32| f64::from(streak.min(steps)) / f64::from(steps);
        self.limit = match self.limit {
            // Those who wait would otherwise all come in at once.
            _ if self.prompt > 2 * PROBING_PERIODS && last.refused == 0 => None,
            _ if length > ADMISSION_PERIOD * PROBING_PERIODS => None,
            None if self.late < LATE_PERIODS => None,
            limit if is_late => {
                let limit = limit.unwrap_or(f64::MAX).min(open as f64);
                Some((limit - ended * share(self.late + 1, 8)).max(least as f64))
            }
            // A backlog takes as long to clear as it took to grow, so what fits lies halfway.
            Some(limit) if self.prompt == 1 => {
                Some(limit.max((self.too_many + open) as f64 / 2.0 * 0.95))
            }
            Some(limit) if last.refused > 0 => Some(
                limit * (1.0 + (idle - AMPLE_IDLE_SHARE).max(0.0) / 2.0)
                    + ended
                        * share(
                            self.prompt.saturating_sub(PROBING_PERIODS).max(1),
                            PROBING_PERIODS,
                        ),
            ),
            limit => limit,
        };
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::BinaryHeap;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const TICK: Duration = Duration::from_millis(10);

    #[derive(Default, Clone, Copy, Debug)]
    struct Second {
        open: usize,
        refused: usize,
        longest_wait: Duration,
    }

    /// Streams of 2 to 30 s, 10.3 on average, share a line. `rate` and `room`, in streams, are by the
    /// second. What the line cannot carry waits. A stream's first quarter second brings no event.
    fn run(rate: usize, room: impl Fn(u32) -> usize) -> Vec<Second> {
        let (mut random, start) = (StdRng::seed_from_u64(1), Instant::now());
        let (mut admission, mut ends) = (Admission::new(64, start), BinaryHeap::new());
        let (mut seconds, mut backlog, mut lateness) =
            (vec![Second::default(); 120], 0, Duration::ZERO);
        let mut silent = [0; 25];
        for tick in 0..12_000 {
            let (now, room) = (start + TICK * tick, room(tick / 100));
            let second = &mut seconds[tick as usize / 100];
            while ends.peek().is_some_and(|Reverse(end)| *end <= now) {
                ends.pop();
            }
            let before = ends.len();
            for _ in 0..rate / 100 {
                if admission.admits(ends.len(), now, || lateness) {
                    let lasts = 2.0 * 15f64.powf(random.random());
                    ends.push(Reverse(now + Duration::from_secs_f64(lasts)));
                } else {
                    second.refused += 1;
                }
            }
            silent[tick as usize % 25] = ends.len() - before;
            backlog = (backlog + ends.len()).saturating_sub(room + silent.iter().sum::<usize>());
            let wait = TICK.mul_f64(backlog as f64 / room.max(1) as f64);
            lateness += TICK * u32::from(wait > TICK / 2);
            (second.open, second.longest_wait) = (ends.len(), second.longest_wait.max(wait));
        }
        seconds
    }

    fn is_steady(seconds: &[Second], room: usize) -> bool {
        seconds.iter().all(|it| it.open > room * 92 / 100 && it.longest_wait < 2 * TICK)
    }

    #[test]
    fn past_its_capacity_it_serves_what_fits_promptly_and_does_not_swing() {
        for rate in [1400, 2000, 5000] {
            let seconds = run(rate, |_| 10_300);
            assert!(is_steady(&seconds[20..], 10_300), "{rate}: {seconds:?}");
        }
    }

    #[test]
    fn it_follows_a_line_that_narrows_and_widens_again() {
        let seconds = run(1000, |second| if (35..90).contains(&second) { 7200 } else { 11_500 });
        assert!(
            seconds[..35].iter().chain(&seconds[105..]).all(|it| it.refused == 0),
            "{seconds:?}"
        );
        assert!(is_steady(&seconds[50..90], 7200), "{seconds:?}");
    }

    #[test]
    fn it_refuses_unseen_only_while_it_is_full_and_refuses_most_calls() {
        let mut now = Instant::now();
        let (mut admission, start) = (Admission::new(64, now), now);
        while admission.admits(999, now, || now - start) {
            assert!(!admission.is_besieged(999, now));
            now += ADMISSION_PERIOD;
        }
        assert!(!admission.is_besieged(999, now));
        (0..BESIEGED).for_each(|_| assert!(!admission.admits(999, now, || now - start)));
        assert!(admission.is_besieged(999, now) && !admission.is_besieged(900, now));
        assert!(!admission.is_besieged(999, now + ADMISSION_PERIOD));
    }

    #[test]
    fn idle_time_sets_no_limit_and_soon_lifts_one() {
        let (start, mut times) = (Instant::now(), Times::default());
        let (mut admission, mut now) = (Admission::new(64, start), start);
        let mut admits_after = |periods, late, idle| {
            let period = |_| {
                now += ADMISSION_PERIOD;
                times.late += ADMISSION_PERIOD.mul_f64(late);
                times.idle += ADMISSION_PERIOD.mul_f64(idle);
                admission.admits(256, now, || times)
            };
            Vec::from_iter((0..periods).map(period)).pop() == Some(true)
        };
        assert!(admits_after(50, 0.6, 0.3));
        assert!(!admits_after(200, 1.0, 0.0));
        assert!(admits_after(10, 0.0, 0.5));
    }

    #[test]
    fn a_stall_or_a_few_late_calls_refuse_nothing() {
        let start = Instant::now();
        let mut admission = Admission::new(64, start);
        for period in 0..99 {
            let (now, stalls) = (start + ADMISSION_PERIOD * period, period / 10);
            let stalled = stalls * (LATE_PERIODS - 1) + (period % 10).min(LATE_PERIODS - 1);
            assert!(admission.admits(9999, now, || ADMISSION_PERIOD * stalled));
        }
        for period in 99..199 {
            let time = ADMISSION_PERIOD * period;
            assert!(admission.admits(63, start + time, || time));
        }
    }
}
