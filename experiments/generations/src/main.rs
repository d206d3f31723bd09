//! A symbolic model of key generations (K1 to K7) and payouts (W1 to W5).
//!
//! Hashes, signatures and proofs are ideal. A nullifier is its ticket, a refund ticket exists only if a
//! gateway signed it or its key was stolen, and a proof exists only if [`World::credit`] finds a witness.
//! Tickets of different secrets never meet, so each search follows one secret:
//!
//! - [`Cheat`] does what the statements allow over a small set of tickets, and may steal a gateway's bundle.
//! - [`Honest`] is a wallet that crashes, sleeps and is restored. From every state it must be able to finish.
//! - [`Replicas`] opens up the store for one nullifier. The other two treat it as atomic.
//!
//! Invariants: (a) without a stolen key, charges and payouts never exceed deposits; (b) after a switch a
//! thief gets at most the face value of his deposits; (c) an honest wallet loses only fees and expired
//! credit; (d) a voucher is paid once, and never for a served call; (e) a bridge spend shows only values
//! that are the same for all wallets, and carries no paid call.
//!
//! [`DRAFT`] is the first design, whose generations share tickets and a store key. [`FINAL`] keeps them
//! apart. `holds` checks the final rules and fails if one breaks. The other parts print a trace for each
//! gap: `removals` takes away one final rule at a time, `draft` does so for the first design, and
//! `replicas` shows what a shared store key allows. A ticket is printed as (index, lane, opened).

mod cheat;
mod honest;
mod replicas;
mod rules;
mod search;
mod world;

use std::cell::RefCell;
use std::sync::Mutex;
use std::{env, thread};

use cheat::Cheat;
use honest::Honest;
use replicas::Replicas;
use rules::Rule::*;
use rules::*;
use search::*;
use world::{Epoch, Gen, Money};

#[derive(Clone, Copy, Debug)]
enum Party {
    Depositor,
    Thief,
    Wallet,
}

/// Epochs, lifetime, switches, deposits, spends, faults, fee, and whether there are payouts.
type Row = (Epoch, Epoch, Gen, usize, u8, u8, Money, bool);

/// A search is exhaustive if it has no walks.
type Search = (Party, Row, usize);

const SMALL: &[Search] = &[
    (Party::Depositor, (3, 2, 2, 1, 4, 1, 0, true), 0),
    (Party::Depositor, (2, 2, 1, 2, 4, 1, 0, true), 0),
    (Party::Thief, (3, 2, 2, 1, 3, 1, 0, true), 0),
    (Party::Thief, (7, 2, 1, 1, 3, 0, 0, false), 0),
    (Party::Wallet, (3, 2, 2, 2, 1, 0, 0, true), 0),
    (Party::Wallet, (2, 2, 1, 2, 1, 1, 0, true), 0),
    (Party::Wallet, (6, 2, 1, 1, 2, 0, 0, false), 0),
    (Party::Wallet, (6, 3, 2, 3, 4, 6, 0, true), 30_000),
    (Party::Wallet, (2, 2, 1, 3, 1, 1, 0, true), 0),
];

const LARGE: &[Search] = &[
    (Party::Wallet, (2, 2, 1, 2, 2, 1, 0, true), 0),
    (Party::Wallet, (3, 2, 2, 2, 1, 1, 0, true), 0),
    (Party::Wallet, (2, 2, 1, 2, 1, 2, 0, true), 0),
    (Party::Thief, (3, 2, 2, 2, 3, 1, 0, false), 0),
    (Party::Depositor, (3, 2, 2, 2, 4, 0, 0, true), 0),
    (Party::Depositor, (7, 2, 2, 1, 4, 0, 0, false), 0),
    (Party::Thief, (7, 2, 2, 1, 3, 1, 0, false), 0),
    (Party::Wallet, (5, 2, 1, 2, 1, 1, 0, true), 0),
    (Party::Wallet, (8, 4, 3, 4, 8, 8, 0, true), 200_000),
    (Party::Wallet, (8, 4, 3, 4, 8, 8, 1, true), 200_000),
    (Party::Depositor, (12, 3, 3, 4, 16, 3, 0, true), 20_000),
    (Party::Thief, (12, 3, 3, 4, 16, 3, 0, true), 20_000),
];

fn search(rules: Rules, (party, row, walks): Search) -> Outcome {
    fn run(model: impl Model, walks: usize) -> Outcome {
        if walks == 0 { exhaust(&model) } else { wander(&model, walks) }
    }
    let (epochs, lifetime, switches, deposits, spends, faults, fee, payouts) = row;
    let bounds = Bounds { epochs, lifetime, switches, deposits, spends, faults, fee, payouts };
    match party {
        Party::Depositor => run(Cheat { rules, bounds, steals: false }, walks),
        Party::Thief => run(Cheat { rules, bounds, steals: true }, walks),
        Party::Wallet => run(Honest { rules, bounds, sound: RefCell::default() }, walks),
    }
}

/// Prints the outcome, and returns whether an invariant failed.
fn report(title: &str, Outcome(states, trace): Outcome) -> bool {
    match &trace {
        None => println!("holds   {title}: {states} states"),
        Some(lines) => println!("BROKEN  {title}\n          {}", lines.join("\n          ")),
    }
    trace.is_some()
}

/// The first failure in the small searches.
fn first_failure(rules: Rules) -> Outcome {
    let mut states = 0;
    for small in SMALL {
        match search(rules, *small) {
            Outcome(more, None) => states += more,
            failure => return failure,
        }
    }
    Outcome(states, None)
}

fn in_parallel<T: Send>(jobs: Vec<T>, job: impl Fn(T) + Sync) {
    let jobs = Mutex::new(jobs.into_iter());
    let take = || jobs.lock().expect("no job panics while it holds the lock").next();
    thread::scope(|scope| {
        (0..4).for_each(|_| _ = scope.spawn(|| std::iter::from_fn(take).for_each(&job)))
    });
}

fn main() {
    let wanted = |part: &str| env::args().nth(1).is_none_or(|argument| argument == part);
    let (settled, mended) =
        (Rules::of(&[SHARED, REPAIRS, FINAL]), Rules::of(&[SHARED, REPAIRS, DRAFT]));
    if wanted("holds") {
        in_parallel([LARGE, SMALL].concat(), |each| {
            assert!(!report(&format!("final, {each:?}"), search(settled, each)));
        });
    }
    if wanted("removals") {
        in_parallel([SHARED, REPAIRS, FINAL].concat(), |rule| {
            report(&format!("final without {rule:?}"), first_failure(settled.without(&[rule])));
        });
    }
    if wanted("draft") {
        let mut gaps: Vec<&[Rule]> =
            vec![&[], &[Confirm], &[OldestFirst], &[KeepPaths], &[LaneKey], &[Lapse]];
        gaps.extend([
            &[Lapse, Withhold, RefuseOldVouchers][..],
            &[AfterSwitch, CertificateGeneration],
        ]);
        gaps.push(&[FrozenRoot, RefuseOldCodes]);
        gaps.extend(DRAFT.chunks(1));
        in_parallel(gaps, |gap| {
            report(&format!("mended draft without {gap:?}"), first_failure(mended.without(gap)));
        });
    }
    if wanted("replicas") {
        for (payout, thief) in [(false, false), (true, false), (false, true)] {
            for byte_in_settlement in [false, true] {
                let model = Replicas { payout, thief, byte_in_settlement };
                report(&format!("{model:?}"), exhaust(&model));
            }
        }
    }
}
