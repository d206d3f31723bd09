//! Drives the real rules against a model provider, in an order that a seed decides.
//!
//! The cryptography is left out: the model store knows what every ticket holds, and panics at a spend that
//! no proof could be made for. `QUIETMETER_SEEDS=100000` runs more seeds, and `QUIETMETER_SEED=N` one, with a trace.
//! `QUIETMETER_FIRST_SEED` leaves out those before it. `QUIETMETER_DIGESTS=1` prints a hash of each trace, which a change
//! that only rearranges the rules must leave as it was.

mod allowances;
mod books;
mod closers;
mod counts;
mod crowds;
mod device;
mod directory;
mod figures;
mod forks;
mod homes;
mod mixed;
mod payouts;
mod reopening;
mod rooms;
mod scenarios;
mod sharing;
mod starved;
mod store;
mod storm;
mod supply;
mod twins;
mod upkeep;
mod world;

use std::collections::BTreeMap;

use rayon::prelude::*;

/// A rule that is left out on purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    AnyLanePaysForAPursePage,
    AsksOnceAfterASwitch,
    CrossesBeforeAllIsGathered,
    DropsABusyLane,
    FilesWithoutAFloor,
    FollowsPastItsHead,
    ForgetsItsRest,
    ForgetsOpenSpends,
    ForgetsTheRoom,
    GivesAllAHome,
    HoldsForASourceWithAHome,
    KeepsToAFailedHome,
    MovesEachLaneAlone,
    PaysOutBeforeThePage,
    ReadsARestsOldPages,
    ReusesALookedUpTicket,
    ReusesAShownTicket,
    SignpostsFirst,
    SpendsAHeldLane,
    TakesAnUnknownSourceForDust,
    TakesAnyPageForFiled,
    TrustsALongLookback,
    TrustsAnEarlierLookUp,
    TrustsAnOldCopy,
    TrustsAnyCancel,
    WaitsForAPageInVain,
    WastesAGate,
    // Those of allowances.
    CrossesBeforeARecall,
    EndsDespiteATopUp,
    ForgetsATakenLane,
    LeavesAStalledVisit,
    NeglectsAllowances,
    OverlooksTakenLanes,
    OwesAPartTwice,
    OwesEarlierRecalls,
    TrustsAHolder,
    WritesOffAtAnyFailure,
    WaitsForEver,
}

fn number(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|text| text.parse().expect("it is a number"))
}

fn seeds(usual: u64) -> std::ops::Range<u64> {
    let many =
        number("QUIETMETER_FIRST_SEED").unwrap_or(0)..number("QUIETMETER_SEEDS").unwrap_or(usual);
    number("QUIETMETER_SEED").map_or(many, |it| it..it + 1)
}

#[test]
fn no_storm_loses_money_pays_twice_or_links_calls() {
    weather(storm::run);
}

#[test]
fn a_closing_goes_on_past_an_expired_head_that_is_held_for_a_merge() {
    assert_eq!([38662, 95074].map(|seed| storm::run(seed, None).err()), [None, None]);
}

/// How often each thing has happened.
type Seen = BTreeMap<String, u64>;

/// What the storms have seen, once they have shown no fault.
fn weather(storm: fn(u64, Option<Mistake>) -> Result<Seen, String>) -> Seen {
    let seeds = seeds(300);
    let run = |seed| match std::panic::catch_unwind(|| storm(seed, None)) {
        Ok(Ok(seen)) => (seen, Vec::new()),
        Ok(Err(fault)) => (Default::default(), vec![format!("{seed}: {fault}")]),
        Err(_) => (Default::default(), vec![format!("{seed}: panicked")]),
    };
    let (seen, faults) = seeds.into_par_iter().map(run).reduce(Default::default, |mut all, one| {
        one.0.into_iter().for_each(|(what, count)| *all.0.entry(what).or_default() += count);
        (all.0, [all.1, one.1].concat())
    });
    println!("{seen:?}");
    assert!(faults.is_empty(), "{} seeds: {:#?}", faults.len(), &faults[..faults.len().min(20)]);
    seen
}

#[test]
fn the_storms_catch_each_planted_mistake() {
    use Mistake::*;
    let mistakes = [
        CrossesBeforeAllIsGathered,
        DropsABusyLane,
        ForgetsOpenSpends,
        PaysOutBeforeThePage,
        ReadsARestsOldPages,
        ReusesALookedUpTicket,
        ReusesAShownTicket,
        SignpostsFirst,
        SpendsAHeldLane,
        TakesAnUnknownSourceForDust,
        TakesAnyPageForFiled,
        TrustsAnyCancel,
        HoldsForASourceWithAHome,
        WaitsForEver,
    ];
    let missed = mistakes.into_iter().filter(|mistake| {
        let caught = |seed| Some((seed, storm::run(seed, Some(*mistake)).err()?));
        let first = (0..number("QUIETMETER_SEEDS").unwrap_or(3000) as usize)
            .into_par_iter()
            .map(|seed| seed as u64)
            .by_exponential_blocks()
            .find_map_first(caught);
        println!("{mistake:?}: {first:?}");
        first.is_none()
    });
    assert_eq!(Vec::from_iter(missed), []);
}
