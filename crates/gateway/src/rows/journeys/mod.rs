//! One seeded simulation of an answer's whole way, from a wallet's spend to its app. `journal/journeys.md` has its design.
//!
//! The rules are the real ones: the wallet's `Once` and `Resumption`, and the gateway's `Finality`, `Cause`, `Row`,
//! `places` and `Search`. The code that drives them is this module's own, with no task, socket or disk.
//!
//! | Module | Has |
//! |---|---|
//! | `truth` | The store, what really happened to each spend, and the invariant |
//! | `provider` | Six gateways, with their calls, rows and shelves |
//! | `proxy` | A wallet's proxy, with one try for each waiting app |
//! | this one | Apps, faults and the tests |

mod provider;
mod proxy;
mod truth;

use std::time::{Duration, Instant};

use provider::Provider;
use proxy::{Proxy, Reply};
use quietmeter_client_core::Millis;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use truth::{Request, Truth};

const TICK: Millis = 500;
const SECOND: Millis = 1000;
/// Faults begin until then.
const STORM: Millis = 240 * SECOND;
/// Every app must have its answer by then.
const END: Millis = 3 * 3600 * SECOND;

/// What the drivers do wrong on purpose. Each is what 0.5.0 did, and is named in the journal with its script.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    KeepsOnlyCallsThatLeft,
    ImpatientRepeatStops,
    PaysAfterVainSearch,
    ForgetsAKilledRepeat,
    CloseConfirms,
    DrainClosesRows,
    ParksOnlyOnce,
    AsksOnlyTheLikely,
    KeepsItsShelf,
    BlamesTheCaller,
}

/// That between the wallet and its relay.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Line {
    Up,
    /// Nothing passes, and neither end is told.
    Silent,
    /// A tunnel has closed its connections in good order, and refuses new ones.
    Closed,
}

/// What all parts share.
struct World {
    random: StdRng,
    origin: Instant,
    now: Millis,
    mistake: Option<Mistake>,
    /// With the time at which it became so.
    line: (Line, Millis),
    truth: Truth,
    is_traced: bool,
}

impl World {
    fn instant(&self) -> Instant {
        self.origin + Duration::from_millis(self.now)
    }

    fn errs(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn is_up(&self) -> bool {
        self.line.0 == Line::Up
    }

    /// A time that is one of these `seconds` away, or up to a tenth more.
    fn after(&mut self, seconds: &[Millis]) -> Millis {
        let wait = seconds.choose(&mut self.random).unwrap() * SECOND;
        self.now + wait + self.random.random_range(0..=wait / 10)
    }

    fn trace(&self, what: std::fmt::Arguments) {
        self.is_traced.then(|| println!("{:7.1} {what}", self.now as f64 / 1000.0));
    }
}

/// It wants one answer, and repeats its request after every error.
struct App {
    request: Request,
    doing: Doing,
}

#[derive(Clone, Copy, PartialEq)]
enum Doing {
    Resting {
        until: Millis,
    },
    /// It hangs up at that time.
    Waiting {
        until: Millis,
    },
    Done,
}

impl App {
    fn tick(&mut self, number: usize, world: &mut World, proxy: &mut Proxy) {
        match self.doing {
            Doing::Resting { until } if until <= world.now => {
                let is_impatient = world.now < 2 * STORM && world.random.random_ratio(1, 4);
                let until = if is_impatient { world.after(&[2, 20, 60, 100]) } else { END };
                self.doing = Doing::Waiting { until };
                proxy.receive(world, number, self.request);
            }
            Doing::Waiting { until } if until <= world.now => {
                proxy.hang_up(world, number);
                self.rest(world);
                if world.random.random_ratio(1, 5) {
                    world.truth.app_has_crashed(self.request);
                    self.doing = Doing::Done;
                }
            }
            _ => {}
        }
    }

    fn hear(&mut self, reply: Reply, world: &mut World) {
        match reply {
            Reply::Answer => self.doing = Doing::Done,
            Reply::MayHaveRun => (world.truth.allow_another_run(self.request), self.rest(world)).1,
            Reply::TryAgain => self.rest(world),
        }
    }

    /// A cut is remembered for a minute, so only an app that was told more may take longer.
    fn rest(&mut self, world: &mut World) {
        self.doing = Doing::Resting { until: world.after(&[1, 1, 5, 20, 45]) };
    }
}

/// Panics unless the invariant holds. Returns what happened.
fn run(seed: u64, mistake: Option<Mistake>, is_traced: bool) -> Truth {
    let (random, origin) = (StdRng::seed_from_u64(seed), Instant::now());
    let (line, truth) = ((Line::Up, 0), Truth::default());
    let world = &mut World { random, origin, now: 0, mistake, line, truth, is_traced };
    let (mut provider, mut proxy) = (Provider::new(), Proxy::default());
    let mut apps = Vec::from_iter((0..5).map(|_| App {
        request: Request(world.random.random_range(0..6)),
        doing: Doing::Resting { until: world.random.random_range(0..STORM / 2) },
    }));
    // Each seed has only some kinds of fault, so that no kind hides the others' bugs.
    let kinds = Vec::from_iter((0..7).filter(|_| world.random.random_ratio(3, 5)));
    let mut mended_at = 0;
    while apps.iter().any(|app| app.doing != Doing::Done) || world.truth.has_a_running_call() {
        world.now += TICK;
        assert!(world.now < END, "an app never gets its answer, or a call is never settled");
        if !world.is_up() && mended_at <= world.now {
            world.line = (Line::Up, world.now);
            world.trace(format_args!("the line is back"));
        }
        let is_due = world.now < STORM && world.random.random_ratio(1, 16);
        match kinds.choose(&mut world.random).filter(|_| is_due) {
            Some(kind @ (0 | 1)) if world.is_up() => {
                world.line = ([Line::Silent, Line::Closed][*kind], world.now);
                mended_at = world.after(&[3, 15, 40, 120, 120, 200, 700]);
                world.trace(format_args!("the line is {:?}", world.line.0));
            }
            Some(2) if world.random.random_ratio(1, 3) => proxy.kill(world),
            Some(3) if world.random.random_ratio(1, 2) => provider.kill_one(world),
            Some(4) => provider.stop_some(world),
            Some(5) => provider.fill_disks(world),
            Some(6) => provider.shorten_memory(world),
            _ => {}
        }
        provider.tick(world);
        for (app, reply) in proxy.tick(world, &mut provider) {
            world.trace(format_args!("app {app} gets {reply:?}"));
            apps[app].hear(reply, world);
        }
        apps.iter_mut().enumerate().for_each(|(at, app)| app.tick(at, world, &mut proxy));
    }
    world.truth.judge();
    std::mem::take(&mut world.truth)
}

fn holds(seed: u64, mistake: Option<Mistake>) -> bool {
    std::panic::catch_unwind(|| run(seed, mistake, false)).is_ok()
}

fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|it| it.parse().expect("it is a number"))
}

/// `QUIETMETER_SEEDS` and `QUIETMETER_FIRST_SEED` choose other seeds, and `QUIETMETER_SEED` traces one.
#[test]
fn a_charged_answer_reaches_its_app_and_no_job_runs_again_untold() {
    if let Some(seed) = setting("QUIETMETER_SEED") {
        return drop(run(seed, None, true));
    }
    let first = setting("QUIETMETER_FIRST_SEED").unwrap_or(0);
    let (mut tally, mut failed) = (truth::Tally::default(), Vec::new());
    for seed in first..first + setting("QUIETMETER_SEEDS").unwrap_or(2000) {
        match std::panic::catch_unwind(|| run(seed, None, false)) {
            Ok(truth) => tally.add(&truth),
            Err(_) => failed.push(seed),
        }
    }
    println!("{tally:#?}");
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
    assert!(tally.collected * 20 > tally.delivered, "few answers are lost and collected");
}

#[test]
fn each_rule_of_release_0_5_0_that_lost_answers_is_caught() {
    use Mistake::*;
    let mistakes = [
        KeepsOnlyCallsThatLeft,
        ImpatientRepeatStops,
        PaysAfterVainSearch,
        ForgetsAKilledRepeat,
        CloseConfirms,
        DrainClosesRows,
        ParksOnlyOnce,
        AsksOnlyTheLikely,
        KeepsItsShelf,
        BlamesTheCaller,
    ];
    let caught = mistakes.map(|mistake| {
        (mistake, (0..20_000).find(|seed| !holds(*seed, Some(mistake)) && holds(*seed, None)))
    });
    println!("{caught:?}");
    assert!(caught.iter().all(|(_, seed)| seed.is_some()), "{caught:?}");
}
