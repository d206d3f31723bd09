//! When calls are due. Nothing here depends on how the servers answer.

use std::time::{Duration, Instant};

use rand_distr::{Distribution, Exp1};

use super::workload::Workload;

/// A change of rate takes effect within this many seconds, however far apart calls are.
const STEP: f64 = 0.002;
/// How long before it is due a call is made ready. A worker may stall for most of this unnoticed.
pub const AHEAD: Duration = Duration::from_millis(100);
/// Calls that are ready hold their lanes, and their roots age.
const MOST_AHEAD: Duration = Duration::from_secs(2);

/// One thread's part of a run.
#[derive(Clone, Copy)]
pub struct Plan {
    /// This thread's calls a second at a load of 1.
    pub rate: f64,
    pub warm_up: Instant,
    pub start: Instant,
    pub length: Duration,
}

impl Plan {
    /// `None` outside the measured time.
    pub fn second_of(&self, time: Instant) -> Option<usize> {
        let into = time.checked_duration_since(self.start).filter(|into| *into < self.length)?;
        Some(into.as_secs() as usize)
    }

    /// When each call is due, from the warm-up to the end.
    pub fn arrivals(self, workload: &Workload) -> impl Iterator<Item = Instant> {
        let end = self.start + self.length;
        let first = self.length.as_secs_f64() - (end - self.warm_up).as_secs_f64();
        let mut time = first;
        let groups = std::iter::from_fn(move || {
            // Each call of a group uses up its own random share of the rate.
            let size = workload.draw_group() as usize;
            let mut owed: f64 =
                Distribution::<f64>::sample_iter(Exp1, rand::rng()).take(size).sum();
            while owed > 0.0 && time < self.length.as_secs_f64() {
                let rate = self.rate * workload.load_at(time, self.length);
                time += (owed / rate).min(STEP);
                owed -= rate * STEP;
            }
            let due = self.warm_up + Duration::from_secs_f64(time - first);
            (owed <= 0.0 && due < end).then(|| std::iter::repeat_n(due, size))
        });
        groups.flatten()
    }
}

/// A burst's calls are made ready for so long beforehand that the usual pace of work is enough.
pub fn ahead(workload: &Workload) -> Duration {
    let extra = workload.bursts.iter().map(|it| it.length.as_secs_f64() * (it.load - 1.0));
    AHEAD + Duration::from_secs_f64(extra.sum::<f64>().clamp(0.0, MOST_AHEAD.as_secs_f64()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALL: &str = "[[calls]]\nrequest_bytes = [1, 1]\nanswer_tokens = [1, 1]";

    /// The calls in each second of 2,000, and how many calls came with the one before.
    fn run(settings: &str, rate: f64) -> (Vec<f64>, f64) {
        let workload = Workload::parse(&format!("{settings}\n{CALL}")).unwrap();
        let (start, length) = (Instant::now(), Duration::from_secs(2000));
        let plan = Plan { rate, warm_up: start, start, length };
        let (due, mut seconds): (Vec<_>, _) = (plan.arrivals(&workload).collect(), vec![0.0; 2000]);
        due.iter().for_each(|due| seconds[plan.second_of(*due).unwrap()] += 1.0);
        (seconds, due.windows(2).filter(|pair| pair[0] == pair[1]).count() as f64)
    }

    fn mean<'a>(counts: impl ExactSizeIterator<Item = &'a f64>) -> f64 {
        let seconds = counts.len() as f64;
        counts.sum::<f64>() / seconds
    }

    #[test]
    fn a_pulse_has_its_full_rate_even_where_calls_are_far_apart() {
        let (seconds, _) = run("bursts = { every = '2s', length = '1s', load = 5 }", 2.0);
        assert!((mean(seconds.iter().step_by(2)) - 2.0).abs() < 0.3);
        assert!((mean(seconds[1..].iter().step_by(2)) - 10.0).abs() < 0.6);
    }

    #[test]
    fn swings_and_groups_keep_the_mean_rate() {
        let settings =
            "swings = { every = '1s', ratio = 9 }\ngroups = { share = 0.2, size = [6, 6] }";
        let (seconds, together) = run(settings, 200.0);
        assert!((mean(seconds.iter()) / 200.0 - 1.0).abs() < 0.05);
        assert!(seconds.iter().any(|it| *it > 450.0) && seconds.iter().any(|it| *it < 80.0));
        assert!((together / seconds.iter().sum::<f64>() - 0.5).abs() < 0.02);
    }
}
