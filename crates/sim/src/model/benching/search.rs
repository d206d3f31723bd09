//! The walk through every state. It knows no rule of the store.

use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hash, Hasher};
use std::sync::Mutex;

use super::setting::{Breach, Setting};
use super::state::State;
use super::steps::Step;

impl<const N: usize> State<N> {
    fn fingerprint(&self) -> u64 {
        let mut order: [(u64, usize); N] = std::array::from_fn(|n| (digest(&self.seats[n]), n));
        order.sort_unstable();
        order.iter().fold(digest(&self.shared), |sum, &(seat, number)| {
            let processes = self.seats[number].nodes.iter().flat_map(|node| &node.processes);
            let readings = processes.flatten().fold(0, |bits, process| {
                order.iter().fold(bits, |bits, (_, n)| bits << 2 | process.readings.0[*n] as u64)
            });
            mix(mix(sum ^ seat) ^ readings)
        })
    }
}

fn mix(word: u64) -> u64 {
    let word = (word ^ word >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    let word = (word ^ word >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    word ^ word >> 32
}

/// Gathers a value's bytes, which is much faster than hashing them one by one.
struct Bytes([u8; 240], usize);

impl Hasher for Bytes {
    #[inline(always)]
    fn write(&mut self, bytes: &[u8]) {
        self.0[self.1..][..bytes.len()].copy_from_slice(bytes);
        self.1 += bytes.len();
    }

    /// Lengths and the tags of variants are all small.
    #[inline(always)]
    fn write_usize(&mut self, small: usize) {
        self.write(&[small as u8]);
    }

    fn finish(&self) -> u64 {
        let words = self.0[..self.1.next_multiple_of(8)].as_chunks().0.iter();
        words.fold(self.1 as u64, |sum, word| mix(sum ^ u64::from_le_bytes(*word)))
    }
}

fn digest(value: &impl Hash) -> u64 {
    let mut bytes = Bytes([0; _], 0);
    value.hash(&mut bytes);
    bytes.finish()
}

/// For keys that are already hashes.
#[derive(Default)]
struct Same(u64);

impl Hasher for Same {
    fn write(&mut self, bytes: &[u8]) {
        self.0 = u64::from_ne_bytes(bytes.try_into().expect("a fingerprint"));
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

/// The fingerprint of each state seen, with that of the state before it.
struct Seen(Vec<Mutex<HashMap<u64, u64, BuildHasherDefault<Same>>>>);

impl Seen {
    fn part(
        &self,
        print: u64,
    ) -> std::sync::MutexGuard<'_, HashMap<u64, u64, BuildHasherDefault<Same>>> {
        self.0[(print >> 32) as usize % self.0.len()].lock().expect("no panic")
    }

    fn insert(&self, print: u64, parent: u64) -> bool {
        let mut is_new = false;
        self.part(print).entry(print).or_insert_with(|| {
            is_new = true;
            parent
        });
        is_new
    }
}

pub struct Outcome {
    pub states: usize,
    pub breach: Option<Breach>,
    pub trace: Vec<Step>,
}

/// Breadth first, so that a breach has a shortest trace.
pub fn explore<const N: usize>(setting: &Setting) -> Outcome {
    const BATCH: usize = 64;
    let first = State::<N>::founded(setting);
    let seen = Seen((0..4096).map(|_| Mutex::default()).collect());
    seen.insert(first.fingerprint(), 0);
    let (mut level, found) = (vec![vec![first]], Mutex::new(None));
    while !level.is_empty() && found.lock().expect("no panic").is_none() {
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(level.len());
        let waiting = Mutex::new(level);
        let work = || {
            let mut batches: Vec<Vec<State<N>>> = Vec::new();
            for state in std::iter::from_fn(|| waiting.lock().expect("no panic").pop()).flatten() {
                let print = state.fingerprint();
                if let Some(breach) = state.find_breach(setting) {
                    *found.lock().expect("no panic") = Some((breach, print));
                    waiting.lock().expect("no panic").clear();
                    break;
                }
                state.steps(setting, &mut |_, next| {
                    if seen.insert(next.fingerprint(), print) {
                        if batches.last().is_none_or(|batch| batch.len() == BATCH) {
                            batches.push(Vec::with_capacity(BATCH));
                        }
                        batches.last_mut().expect("it has one").push(*next);
                    }
                });
            }
            batches
        };
        level = std::thread::scope(|scope| {
            let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
            workers.into_iter().flat_map(|worker| worker.join().expect("no panic")).collect()
        });
    }
    let states = seen.0.iter().map(|part| part.lock().expect("no panic").len()).sum();
    let Some((breach, last)) = found.into_inner().expect("no panic") else {
        return Outcome { states, breach: None, trace: Vec::new() };
    };
    let parent = |print: &u64| Some(seen.part(*print)[print]).filter(|parent| *parent != 0);
    let path: Vec<u64> = std::iter::successors(Some(last), parent).collect();
    Outcome { states, breach: Some(breach), trace: retrace(setting, first, path.len() - 1, &path) }
}

/// The steps along `path`, which runs backwards. Seats that are alike can change a fingerprint by
/// their order, so several states may have to be followed.
fn retrace<const N: usize>(
    setting: &Setting,
    first: State<N>,
    steps: usize,
    path: &[u64],
) -> Vec<Step> {
    let mut ends = vec![(first, Vec::new())];
    for wanted in path[..steps].iter().rev() {
        let mut further: Vec<(State<N>, Vec<Step>)> = Vec::new();
        for (state, trace) in &ends {
            state.steps(setting, &mut |step, next| {
                if next.fingerprint() == *wanted && further.iter().all(|f| f.0.seats != next.seats)
                {
                    further.push((*next, [&trace[..], &[step]].concat()));
                }
            });
        }
        ends = further;
    }
    ends.swap_remove(0).1
}
