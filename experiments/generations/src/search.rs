//! Exhaustive searches and random walks over any model.

use std::collections::hash_map::{DefaultHasher, Entry, HashMap};
use std::fmt;
use std::hash::{Hash, Hasher};

pub type Emit<'a, S> = &'a mut dyn FnMut(fmt::Arguments, S);

pub trait Model {
    type State: Clone + Hash;
    fn start(&self) -> Self::State;
    fn moves(&self, state: &Self::State, emit: Emit<Self::State>);
    fn broken(&self, state: &Self::State) -> Option<String>;
}

/// The number of states checked, and a trace if an invariant failed.
pub struct Outcome(pub usize, pub Option<Vec<String>>);

pub fn fingerprint(state: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    state.hash(&mut hasher);
    hasher.finish()
}

pub fn trace<M: Model>(model: &M, path: &[u64]) -> Vec<String> {
    let (mut state, mut lines) = (model.start(), Vec::new());
    for step in path {
        let mut found = None;
        model.moves(&state, &mut |what, next| {
            if found.is_none() && fingerprint(&next) == *step {
                found = Some((what.to_string(), next));
            }
        });
        let (what, next) = found.expect("the path was walked before");
        lines.push(what);
        state = next;
    }
    lines.extend(model.broken(&state));
    lines
}

/// Breadth first, until no new state is left, so a trace is a shortest one.
pub fn exhaust<M: Model>(model: &M) -> Outcome {
    let root = fingerprint(&model.start());
    let (mut parents, mut level) = (HashMap::from([(root, root)]), vec![model.start()]);
    while !level.is_empty() {
        for state in std::mem::take(&mut level) {
            let own = fingerprint(&state);
            if model.broken(&state).is_some() {
                let path = std::iter::successors(Some(own), |at| Some(parents[at]));
                let mut path: Vec<_> = path.take_while(|at| *at != root).collect();
                path.reverse();
                return Outcome(parents.len(), Some(trace(model, &path)));
            }
            model.moves(&state, &mut |_, next| {
                if let Entry::Vacant(entry) = parents.entry(fingerprint(&next)) {
                    entry.insert(own);
                    level.push(next);
                }
            });
        }
    }
    Outcome(parents.len(), None)
}

/// Random walks. A step draws a kind of move first, so that kinds with many variants crowd out no other.
pub fn wander<M: Model>(model: &M, walks: usize) -> Outcome {
    let (mut dice, mut checked) = (0_u64, 0);
    let mut roll = |sides: usize| {
        dice += 1;
        fingerprint(&dice) as usize % sides
    };
    for _ in 0..walks {
        let (mut state, mut path) = (model.start(), Vec::new());
        while path.len() < 80 {
            let mut moves: Vec<(u64, M::State)> = Vec::new();
            model.moves(&state, &mut |what, next| {
                moves.push((fingerprint(&what.to_string().split(' ').next()), next));
            });
            let mut kinds: Vec<_> = moves.iter().map(|(kind, _)| *kind).collect();
            kinds.sort();
            kinds.dedup();
            if kinds.is_empty() {
                break;
            }
            let kind = kinds[roll(kinds.len())];
            moves.retain(|(other, _)| *other == kind);
            state = moves.swap_remove(roll(moves.len())).1;
            path.push(fingerprint(&state));
            checked += 1;
            if model.broken(&state).is_some() {
                return Outcome(checked, Some(trace(model, &path)));
            }
        }
    }
    Outcome(checked, None)
}
