//! Tries every order of events at a small size, on the production rules.
//!
//! The rules (`quietmeter_store_core::{rules, Record, Poll}`) are the production code. What surrounds
//! them, such as who sends what when, is restated here with all timing left out. The simulator covers
//! the production form of that.

mod benching;
mod copying;
mod membership;
mod register;
mod state;
mod voting;

use std::fmt;
use std::hash::Hash;
use std::thread::available_parallelism;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

pub use self::benching::Setting;
pub use self::copying::Copying;
pub use self::register::{Register, Restart};

#[derive(Clone, Copy, Debug)]
pub enum Scope {
    Register(Register),
    Copying(Copying),
    Benching(Setting),
}

pub struct Finding {
    pub states: usize,
    /// Each broken property, with the steps that break it.
    pub violations: Vec<String>,
}

impl Register {
    /// Two attempts on three replicas, and nothing else.
    pub const PLAIN: Self = Self {
        replicas: 3,
        attempts: 2,
        recoverers: 0,
        restarts: 0,
        kinds: &[],
        budget: 1,
        spends: [(2, 2), (2, 2)],
        horizon: false,
        leases: false,
    };
}

/// The searches that take seconds, or also those that take minutes.
pub fn scopes(thorough: bool) -> Vec<(&'static str, Scope)> {
    use Restart::*;
    const ALL: &[Restart] = &[Intact, Vouched, Empty, Stale, Cloned, Replaced];
    const EXPIRING: [(u32, u32); 2] = [(1, 1), (2, 1)];
    const RENEWING: [(u32, u32); 2] = [(2, 1), (2, 2)];
    let faults =
        |recoverers, restarts, kinds| Register { recoverers, restarts, kinds, ..Register::PLAIN };
    let ageing = |spends, model| Register { spends, horizon: true, ..model };
    let five = |model| Register { replicas: 5, budget: 2, ..model };
    let quick = [
        ("one recovery", faults(1, 0, ALL)),
        ("one restart of any kind", faults(0, 1, ALL)),
        ("live calls", Register { leases: true, ..faults(1, 0, ALL) }),
        ("an expiring ticket", ageing(EXPIRING, faults(1, 0, ALL))),
        ("a renewal", ageing(RENEWING, faults(1, 0, ALL))),
        ("a renewal and a lost disk", ageing(RENEWING, faults(0, 1, &[Empty]))),
        ("five replicas", five(faults(0, 0, ALL))),
    ];
    let slow = [
        ("two recoveries", faults(2, 0, ALL)),
        ("a recovery and a restart", faults(1, 1, ALL)),
        ("two restarts", faults(0, 2, ALL)),
        ("three lost disks at once", Register { budget: 3, ..faults(0, 3, &[Empty]) }),
        ("live calls and a restart", Register { leases: true, ..faults(1, 1, &[Intact, Empty]) }),
        ("an expiring ticket and a restart", ageing(EXPIRING, faults(0, 1, ALL))),
        ("a renewal and a restart", ageing(RENEWING, faults(0, 1, ALL))),
        ("a renewal, a recovery and a lost disk", ageing(RENEWING, faults(1, 1, &[Empty]))),
        ("five replicas and a recovery", five(faults(1, 0, ALL))),
        ("five replicas and a restart", five(faults(0, 1, ALL))),
        (
            "five replicas and two old disks",
            Register { attempts: 1, ..five(faults(0, 2, &[Stale])) },
        ),
    ];
    let chosen = quick.into_iter().chain(slow.into_iter().filter(|_| thorough));
    let mut scopes: Vec<_> = chosen.map(|(name, model)| (name, Scope::Register(model))).collect();
    let keys = if thorough { 3 } else { 2 };
    let copying = |keys, batches| Scope::Copying(Copying { keys, setbacks: 2, batches });
    scopes.push(("incremental copying", copying(keys, false)));
    scopes.push(("incremental copying of batches", copying(2, true)));
    let benching = benching::all().into_iter().filter(|setting| thorough || setting.is_quick);
    scopes.extend(benching.map(|setting| (setting.name, Scope::Benching(setting))));
    scopes
}

impl Scope {
    pub fn check(self) -> Finding {
        match self {
            Self::Register(model) => search(model),
            Self::Copying(model) => search(model),
            Self::Benching(setting) => setting.check(),
        }
    }
}

fn search<M>(model: M) -> Finding
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + fmt::Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + fmt::Debug + PartialEq,
{
    let (properties, threads) =
        (model.properties(), available_parallelism().map_or(1, usize::from));
    let checker = model
        .checker()
        .threads(threads)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    let (mut broken, mut unreached) = (Vec::new(), Vec::new());
    for property in properties {
        match (property.expectation, checker.discovery(property.name)) {
            (Expectation::Sometimes, None) => {
                unreached.push(format!("never reached: {}", property.name))
            }
            (Expectation::Always, Some(path)) => {
                broken.push(format!("broken: {}, by {:?}", property.name, path.into_actions()));
            }
            _ => {}
        }
    }
    // A search that stopped at a violation has not reached everything.
    Finding {
        states: checker.unique_state_count(),
        violations: if broken.is_empty() { unreached } else { broken },
    }
}
