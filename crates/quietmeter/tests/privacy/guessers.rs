//! Ways to lay stolen records out in a row, and to judge whether a row beats a shuffled one.

use std::collections::HashMap;
use std::fmt;
use std::path::PathBuf;

use quietmeter_store_core::{Key, Settlement};
use rand::seq::SliceRandom;

/// Standard deviations above shuffled records that count as a link. A run makes some 500 guesses.
const LINKED: f64 = 7.0;
/// How far ahead a guesser looks for the next call of a conversation.
const REACH: usize = 100;

pub type Files = Vec<(PathBuf, Vec<u8>)>;

#[derive(Clone)]
pub struct Record {
    pub shard: u64,
    pub key: Key,
    pub settlement: Settlement,
    /// Where its bytes first stand, logs before tables: the file's rank, and the offset.
    pub place: Option<(usize, usize)>,
    pub is_logged: bool,
    /// The arrival number that a table gives it.
    pub number: Option<u64>,
    pub truth: Truth,
}

/// No guess reads it.
#[derive(Clone, Copy)]
pub struct Truth {
    pub wallet: usize,
    /// Rises with the time of the call.
    pub time: usize,
}

/// Finds each record in the raw bytes of `files`. Sealed ones are left out: their order is the
/// keys', which has a guess of its own.
pub fn locate(records: &mut [Record], files: &Files) {
    /// A table's entry has a salt and two amounts between the state and the number.
    const NUMBER: std::ops::Range<usize> = 54..59;
    let state = |record: &Record| *record.settlement.state.head().first_chunk::<8>().unwrap();
    let mut by_state: HashMap<_, _> = records.iter_mut().map(|it| (state(it), it)).collect();
    let of_kind = |kind: &'static str| {
        let files = files.iter().filter(move |(path, _)| path.extension() == Some(kind.as_ref()));
        files.map(move |(_, bytes)| (kind == "log", bytes))
    };
    for (rank, (is_log, bytes)) in of_kind("log").chain(of_kind("table")).enumerate() {
        for (at, window) in bytes.windows(NUMBER.end).enumerate() {
            let Some(record) = by_state.get_mut(window.first_chunk::<8>().unwrap()) else {
                continue;
            };
            record.place.get_or_insert((rank, at));
            record.is_logged |= is_log;
            let number = window[NUMBER].iter().rfold(0, |sum, &byte| sum << 8 | u64::from(byte));
            record.number = record.number.or((!is_log).then_some(number));
        }
    }
}

/// A guess at the order of the calls.
pub type Guess = (&'static str, fn(&Record) -> (u128, u128));

fn halves(record: &Record) -> &[[u8; 16]] {
    record.settlement.state.head().as_chunks().0
}

pub const PLACE: &str = "place in a file";
pub const NUMBER: &str = "number in its shard";

pub const BY_ALL_BUT_AMOUNTS: [Guess; 11] = [
    ("key", |it| (it.key.number(), 0)),
    ("key's low end", |it| (it.key.number().swap_bytes(), 0)),
    ("shard and key", |it| (it.shard.into(), it.key.number())),
    ("salt", |it| (it.settlement.salt.into(), 0)),
    ("salt's low end", |it| (it.settlement.salt.swap_bytes().into(), 0)),
    ("state", |it| (u128::from_le_bytes(halves(it)[1]), u128::from_le_bytes(halves(it)[0]))),
    ("state's low end", |it| (u128::from_be_bytes(halves(it)[0]), 0)),
    ("epoch", |it| (it.settlement.epoch.into(), 0)),
    (PLACE, |it| it.place.map_or((0, 0), |(file, at)| (file as u128, at as u128))),
    (NUMBER, |it| (it.number.unwrap_or(0).into(), 0)),
    ("shard and number", |it| (it.shard.into(), it.number.unwrap_or(0).into())),
];
pub const BY_AMOUNTS: [Guess; 2] = [
    ("charge", |it| (it.settlement.charge.nanos().into(), 0)),
    ("reserve", |it| ((it.settlement.charge.nanos() + it.settlement.refund.nanos()).into(), 0)),
];

/// All that is needed to mark a row, which is shuffled many times.
#[derive(Clone, Copy)]
struct Call {
    charge: u64,
    truth: Truth,
}

/// What a guesser does with its row, and how well that turns out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aim {
    /// Takes the row for the order of the calls, forwards or backwards.
    Placing,
    /// Takes each record and the next for one wallet's.
    Neighbours,
    /// Takes each record and the next with a slightly larger charge for two turns of a conversation.
    Conversation,
}

impl Aim {
    const ALL: [Self; 3] = [Self::Placing, Self::Neighbours, Self::Conversation];

    fn mark(self, row: &[Call]) -> f64 {
        let count = row.len() as f64;
        let share_right = |follows: fn(&Call, &Call) -> bool| {
            let is_right = |(at, call): &(usize, &Call)| {
                let next = row[at + 1..].iter().take(REACH).find(|next| follows(call, next));
                next.is_some_and(|next| next.truth.wallet == call.truth.wallet)
            };
            row.iter().enumerate().filter(is_right).count() as f64 / count
        };
        match self {
            Self::Placing => {
                let lean = |(at, call): (usize, &Call)| {
                    (at as f64 - (count - 1.0) / 2.0) * call.truth.time as f64
                };
                row.iter().enumerate().map(lean).sum::<f64>().abs()
            }
            Self::Neighbours => share_right(|_, _| true),
            Self::Conversation => share_right(|call, next| {
                (call.charge + 1..=call.charge * 106 / 100).contains(&next.charge)
            }),
        }
    }
}

pub struct Score {
    pub guess: &'static str,
    pub aim: Aim,
    right: f64,
    shuffled: f64,
    deviations: f64,
}

impl fmt::Display for Score {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} by {}, {:+.1} sd", self.aim, self.guess, self.deviations)?;
        let [right, shuffled] = [self.right, self.shuffled].map(|share| 100.0 * share);
        match self.aim {
            Aim::Placing => Ok(()),
            _ => write!(f, " ({right:.1}% right, {shuffled:.1}% when shuffled)"),
        }
    }
}

/// Every aim with every guess, each against the same records in many random orders.
pub fn scores(records: &[Record], guesses: &[Guess]) -> Vec<Score> {
    let call = |it: &&Record| Call { charge: it.settlement.charge.nanos(), truth: it.truth };
    let mut row: Vec<_> = records.iter().collect();
    // Ties must not keep the order in which the records were read.
    row.shuffle(&mut rand::rng());
    let mut calls: Vec<_> = row.iter().map(call).collect();
    let shuffled = |_| {
        calls.shuffle(&mut rand::rng());
        Aim::ALL.map(|aim| aim.mark(&calls))
    };
    let trials: Vec<_> = (0..(300_000 / records.len()).max(40)).map(shuffled).collect();
    let mean =
        |of: &dyn Fn(&[f64; 3]) -> f64| trials.iter().map(of).sum::<f64>() / trials.len() as f64;
    let mut scores = Vec::new();
    for &(guess, order) in guesses {
        let mut row = row.clone();
        row.sort_by_cached_key(|record| order(record));
        let calls: Vec<_> = row.iter().map(call).collect();
        for aim in Aim::ALL {
            let (right, shuffled) = (aim.mark(&calls), mean(&|marks| marks[aim as usize]));
            let spread = match aim {
                // Its mark is the size of a sum that is as often below zero.
                Aim::Placing => mean(&|marks| marks[aim as usize].powi(2)),
                _ => mean(&|marks| (marks[aim as usize] - shuffled).powi(2)),
            };
            let deviations = (right - shuffled) / spread.sqrt();
            scores.push(Score { guess, aim, right, shuffled, deviations });
        }
    }
    scores
}

/// The guesses that beat shuffled records. It prints the best for each aim.
pub fn links(what: &str, records: &[Record], guesses: &[Guess]) -> Vec<(&'static str, Aim)> {
    let scores = scores(records, guesses);
    for aim in Aim::ALL {
        let aimed = scores.iter().filter(|score| score.aim == aim);
        let best = aimed.max_by(|a, b| a.deviations.total_cmp(&b.deviations)).unwrap();
        println!("{what}, {} records: at best {best}", records.len());
    }
    scores.iter().filter(|it| it.deviations > LINKED).map(|it| (it.guess, it.aim)).collect()
}
