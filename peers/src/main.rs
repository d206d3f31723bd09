//! Times what each library spends to make or check one payment, taking turns in one process.

mod act;
mod groth16;
mod notes;
mod rln;

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

const ROUNDS: usize = 7;

/// Work that makes or checks `payments` payments, and panics unless it accepts them all.
pub struct Case {
    name: String,
    payments: usize,
    check: Box<dyn Fn() + Sync>,
}

impl Case {
    pub fn new(
        name: impl Into<String>,
        payments: usize,
        check: impl Fn() + Sync + 'static,
    ) -> Self {
        Self { name: name.into(), payments, check: Box::new(check) }
    }

    /// Microseconds per payment: of CPU on all threads, and of waiting.
    fn time(&self) -> [f64; 2] {
        let cpu =
            || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("it is positive");
        let (cpu_before, before) = (cpu(), Instant::now());
        (self.check)();
        [cpu() - cpu_before, before.elapsed()]
            .map(|time| time.as_secs_f64() * 1e6 / self.payments as f64)
    }
}

fn summary(samples: impl Iterator<Item = f64>) -> String {
    let mut samples: Vec<_> = samples.collect();
    samples.sort_by(f64::total_cmp);
    format!("{:.0} ({:.0}-{:.0})", samples[ROUNDS / 2], samples[0], samples[ROUNDS - 1])
}

fn main() {
    let mut cases = groth16::cases();
    cases.extend([rln::case()].into_iter().chain(act::cases()).chain(notes::cases()));

    // On one thread a library's parallelism costs it nothing. With all of them it may wait less.
    let one_thread =
        rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread starts");
    let round = |_| {
        cases.iter().map(|case| [one_thread.install(|| case.time())[0], case.time()[1]]).collect()
    };
    let rounds: Vec<Vec<_>> = (0..ROUNDS).map(round).collect();

    println!("µs per payment, median (range) of {ROUNDS} rounds");
    let waiting = format!("waiting, {} threads", rayon::current_num_threads());
    println!("{:<38}{:>20}{waiting:>22}", "", "CPU, one thread");
    for (index, case) in cases.iter().enumerate() {
        let [cpu, waiting] =
            [0, 1].map(|column| summary(rounds.iter().map(|round| round[index][column])));
        println!("{:<38}{cpu:>20}{waiting:>22}", case.name);
    }
}
