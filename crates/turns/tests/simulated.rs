//! The real governor and buckets between simulated callers and a server with a first-come queue.
//! `-- --nocapture` prints the figures.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use quietmeter_turns::{Bucket, Clock, Governor, Load, PERIOD};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// Time goes in steps of this.
const STEP: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    None,
    Paced,
    /// Fair as well, but an address's next call goes when its last one starts.
    OneWaiting,
}

#[derive(Clone, Copy, Debug)]
struct Scene {
    rule: Rule,
    slots: usize,
    /// In seconds.
    mean_call: f64,
    /// Addresses that keep `open` calls open. Light ones make one each, and a twentieth of what the pool can run.
    heavy: usize,
    open: usize,
    /// From a gateway's count to a relay's use of it, and from a turn to its call's arrival. In seconds.
    lag: f64,
}

const USUAL: Scene =
    Scene { rule: Rule::Paced, slots: 4, mean_call: 2.0, heavy: 1, open: 48, lag: 0.1 };

#[derive(Debug)]
struct Outcome {
    /// A light call's wait for a slot, in mean calls.
    p50: f64,
    p99: f64,
    /// The longest in the first fifth of the run, which those leave out. All heavy addresses begin at once.
    at_first: f64,
    busy: f64,
    /// How often the next heavy call to arrive after a heavy call's end, start or arrival has the same owner.
    linked: [f64; 3],
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    /// Of a heavy address, or a light one.
    Arrives(Option<usize>),
    Ends(Option<usize>),
    /// The bits of a pace.
    Pace(u64),
}

fn run(scene: Scene, seed: u64) -> Outcome {
    let Scene { rule, slots, mean_call, heavy, open, lag } = scene;
    let steps = |seconds: f64| (seconds / STEP.as_secs_f64()) as u32;
    let (mut rng, end) =
        (StdRng::seed_from_u64(seed), steps(mean_call * (200 + 8000 / slots) as f64));
    let (mut governor, mut clock, mut load) =
        (Governor::default(), Clock::default(), Load::default());
    clock.set(Duration::ZERO, governor.pace());
    let (mut buckets, mut held) = (vec![Bucket::default(); heavy], vec![open; heavy]);
    let (mut events, mut queue) = (BinaryHeap::new(), VecDeque::new());
    let (mut has_one_waiting, mut running, mut worked) = (vec![false; heavy], 0, 0);
    let (mut waits, mut clues, mut guesses) = (Vec::new(), [const { Vec::new() }; 3], [(0, 0); 3]);
    for step in 0..end {
        let now = STEP * step;
        if step % steps(PERIOD.as_secs_f64()) == 0 {
            governor.count(Load { open: (running + queue.len()) as u32, ..load }, slots as u32);
            load.ended = 0;
            events.push(Reverse((step + steps(lag), Event::Pace(governor.pace().to_bits()))));
        }
        if rng.random_bool(0.05 * slots as f64 / f64::from(steps(mean_call))) {
            events.push(Reverse((step, Event::Arrives(None))));
        }
        for owner in 0..heavy {
            while held[owner] > 0
                && match rule {
                    Rule::None => true,
                    Rule::Paced => buckets[owner].take(&clock, now, &mut rng).is_ok(),
                    Rule::OneWaiting => !std::mem::replace(&mut has_one_waiting[owner], true),
                }
            {
                held[owner] -= 1;
                events.push(Reverse((step + steps(lag), Event::Arrives(Some(owner)))));
            }
        }
        while let Some(&Reverse((_, event))) = events.peek().filter(|it| it.0.0 <= step) {
            events.pop();
            match event {
                Event::Pace(bits) => clock.set(now, f64::from_bits(bits)),
                Event::Arrives(owner) => {
                    queue.push_back((step, owner));
                    let Some(owner) = owner else { continue };
                    for (clues, (right, all)) in clues.iter_mut().zip(&mut guesses) {
                        // The provider knows how long a reaction takes.
                        for (_, guess) in clues.extract_if(.., |(at, _)| *at + steps(lag) <= step) {
                            (*right, *all) = (*right + u32::from(guess == owner), *all + 1);
                        }
                    }
                    clues[2].push((step - steps(lag), owner));
                }
                Event::Ends(owner) => {
                    (running, load.ended) = (running - 1, load.ended + 1);
                    owner.inspect(|it| (held[*it] += 1, clues[0].push((step, *it))).0);
                }
            }
        }
        while running < slots
            && let Some((arrived, owner)) = queue.pop_front()
        {
            running += 1;
            let lasts = steps(mean_call * rng.random_range(0.5..1.5));
            events.push(Reverse((step + lasts, Event::Ends(owner))));
            match owner {
                Some(it) => (has_one_waiting[it] = false, clues[1].push((step, it))).0,
                None => {
                    waits.push((arrived, f64::from(step - arrived) / f64::from(steps(mean_call))))
                }
            }
        }
        worked += running;
    }
    let at_first = waits.extract_if(.., |it| it.0 < end / 5).map(|it| it.1).fold(0.0, f64::max);
    let mut waits = Vec::from_iter(waits.into_iter().map(|it| it.1));
    waits.sort_by(f64::total_cmp);
    let outcome = Outcome {
        p50: waits[waits.len() / 2],
        p99: waits[waits.len() * 99 / 100],
        at_first,
        busy: worked as f64 / (slots * end as usize) as f64,
        linked: guesses.map(|(right, all)| f64::from(right) / f64::from(all)),
    };
    println!("{scene:?}\n    {outcome:.2?}");
    outcome
}

#[test]
fn a_light_caller_waits_about_one_call_and_the_model_stays_busy() {
    assert!(run(Scene { rule: Rule::None, ..USUAL }, 1).p50 > 10.0);
    assert!(run(USUAL, 2).at_first < 4.0);
    for (scene, p50, p99) in [
        (USUAL, 1.0, 2.0),
        (Scene { slots: 1, ..USUAL }, 1.5, 4.0),
        (Scene { heavy: 4, ..USUAL }, 1.25, 2.5),
        (Scene { heavy: 32, mean_call: 1.0, ..USUAL }, 2.0, 4.0),
        (Scene { slots: 256, open: 1000, heavy: 4, ..USUAL }, 1.0, 1.5),
        (Scene { lag: 0.3, ..USUAL }, 1.0, 3.0),
        (Scene { mean_call: 0.25, lag: 0.05, ..USUAL }, 1.5, 4.0),
    ] {
        let outcome = run(scene, 1);
        assert!(outcome.p50 < p50 && outcome.p99 < p99 && outcome.busy > 0.95, "{scene:?}");
    }
}

#[test]
fn timing_names_a_paced_calls_owner_no_better_than_chance() {
    let four = Scene { heavy: 4, mean_call: 1.0, ..USUAL };
    let best = |outcome: Outcome| outcome.linked.into_iter().fold(0.0, f64::max);
    assert!(best(run(Scene { rule: Rule::None, ..four }, 1)) > 0.8);
    assert!(best(run(Scene { rule: Rule::OneWaiting, ..four }, 1)) > 0.8);
    for seed in 1..4 {
        assert!(run(four, seed).linked.iter().all(|it| (0.22..0.28).contains(it)));
    }
}
