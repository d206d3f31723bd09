//! Changes that are appended to a state's file, so that a spend by notes waits for one small write and one sync.
//!
//! ```text
//! step CHECKSUM JSON
//! ```
//!
//! Each follows the state on a line of its own, and numbers itself by the state's count of saves. A crash can
//! tear only the last, which nobody has relied on. Any change that a step cannot hold replaces the file.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::State;
use super::history::{self, History};
use super::reading::Reading;
use super::slots::{Books, Changes, SlotId};
use crate::once::{self, Once};

/// What begins each step. JSON has no line breaks, so nothing else holds these bytes.
pub(super) const MARK: &str = "\nstep ";
const CHECKSUM_DIGITS: usize = 32;

#[derive(Serialize, Deserialize)]
struct Step {
    saves: u64,
    clock: Reading,
    slots: BTreeMap<SlotId, Changes>,
    books: Books,
    /// Without its recent entries, which are in `entries`.
    history: History,
    entries: Vec<Edit<history::Entry>>,
    once: Vec<Edit<once::Entry>>,
}

/// How the steps of a file end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// Another may be appended.
    Whole,
    /// The last was cut short, and is left out.
    Torn,
    /// One is bad or missing, and more follow. Those before it were taken.
    Broken,
}

/// One piece of a list, in terms of the list before it.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Edit<T> {
    /// So many of its items, from that place on.
    Keep(usize, usize),
    Put(T),
}

/// Short if most items have stayed in their order.
fn edits<T: Clone + PartialEq>(old: &[T], new: &[T]) -> Vec<Edit<T>> {
    let (mut edits, mut next) = (Vec::new(), 0);
    for item in new {
        match (old[next..].iter().position(|it| it == item), edits.last_mut()) {
            (None, _) => edits.push(Edit::Put(item.clone())),
            (Some(0), Some(Edit::Keep(_, count))) => (*count, next) = (*count + 1, next + 1),
            (Some(skipped), _) => {
                edits.push(Edit::Keep(next + skipped, 1));
                next += skipped + 1;
            }
        }
    }
    edits
}

fn edited<T: Clone>(old: &[T], edits: Vec<Edit<T>>) -> Option<Vec<T>> {
    let mut new = Vec::with_capacity(old.len() + edits.len());
    for edit in edits {
        match edit {
            Edit::Keep(from, count) => new.extend_from_slice(old.get(from..)?.get(..count)?),
            Edit::Put(item) => new.push(item),
        }
    }
    Some(new)
}

fn checksum(json: &[u8]) -> String {
    blake3::hash(json).to_hex()[..CHECKSUM_DIGITS].into()
}

/// The JSON of a state, and the steps that follow it. A crash can leave zeros in place of the first.
pub fn split(body: &[u8]) -> (&[u8], &[u8]) {
    body.split_at(body.iter().position(|byte| matches!(byte, b'\n' | 0)).unwrap_or(body.len()))
}

/// What to append to the file of `before`. `None` unless the wallet has purses, and nothing else has changed but
/// those, the history and what guards against repeats.
pub fn between(before: &State, after: &State, clock: Reading) -> Option<Vec<u8>> {
    let State {
        slots,
        history,
        once,
        saves,
        lanes,
        deposits,
        head,
        fork,
        schedule,
        notes_since,
        rival_notices,
        homes,
        instead_of,
        unanswered,
    } = after;
    let is_the_rest_alike = (lanes, deposits, head, fork, instead_of)
        == (&before.lanes, &before.deposits, &before.head, &before.fork, &before.instead_of)
        && *unanswered == before.unanswered
        && (schedule, notes_since, rival_notices, homes)
            == (&before.schedule, &before.notes_since, &before.rival_notices, &before.homes);
    // Earlier steps would keep the hashes of requests that are no longer guarded.
    let is_forgetting = once.is_empty() && !before.once.is_empty();
    if slots.ids().next().is_none() || !is_the_rest_alike || is_forgetting {
        return None;
    }
    let step = Step {
        saves: *saves,
        clock,
        slots: slots.since(&before.slots),
        books: slots.books.clone(),
        history: history.without_entries(),
        entries: edits(&before.history.recent, &history.recent),
        once: edits(&before.once.0, &once.0),
    };
    let json = serde_json::to_vec(&step).expect("its maps have integer keys");
    Some([MARK.as_bytes(), checksum(&json).as_bytes(), b" ", &json].concat())
}

/// Brings `state` up to the last of the `steps` that follow it in its file.
pub fn replay(state: &mut State, steps: &[u8], now: &Reading) -> End {
    let mut lines = steps.chunk_by(|_, next| *next != b'\n');
    while let Some(line) = lines.next() {
        let zeros = line.iter().position(|byte| *byte == 0);
        if take(state, &line[..zeros.unwrap_or(line.len())], now).is_none() || zeros.is_some() {
            return if lines.any(|it| it.len() > MARK.len()) { End::Broken } else { End::Torn };
        }
    }
    End::Whole
}

fn take(state: &mut State, line: &[u8], now: &Reading) -> Option<()> {
    let line = line.strip_prefix(MARK.as_bytes())?;
    let (sum, json) = (line.get(..CHECKSUM_DIGITS)?, line.get(CHECKSUM_DIGITS + 1..)?);
    let mut step: Step = serde_json::from_slice(json).ok()?;
    if sum != checksum(json).as_bytes() || step.saves != state.saves + 1 {
        return None;
    }
    for edit in &mut step.once {
        if let Edit::Put(entry) = edit {
            entry.carry_over(&step.clock, now);
        }
    }
    let (entries, once) =
        (edited(&state.history.recent, step.entries)?, edited(&state.once.0, step.once)?);
    (state.saves, state.history, state.once) = (step.saves, step.history, Once(once));
    state.history.recent = entries;
    state.history.retime(|time| now.carry(&step.clock, time), now.steady);
    step.slots.iter().for_each(|(slot, changes)| state.slots.apply(*slot, changes));
    state.slots.books = step.books;
    Some(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use quietmeter_credit::tree::Frontier;

    use super::*;
    use crate::deposits::Mark;
    use crate::stored::history::Event;

    fn clock() -> Reading {
        Reading { boot: Some("one".into()), steady: 5, wall: 5, relay: None }
    }

    /// A state, and the same after each of four steps, with the steps so far.
    fn run() -> Vec<(State, Vec<u8>)> {
        let mut all = vec![(State::new(&Mark { epoch: 1, frontier: Frontier::default() }), vec![])];
        for number in 1..5u8 {
            let (before, steps) = all.last().unwrap();
            let mut after = State { saves: before.saves + 1, ..before.clone() };
            let put = (number.into(), Some(vec![number; 40].into()));
            after.slots.apply((number % 2).into(), &[put, (1, None)].into());
            after.slots.apply(7, &[(0, Some(vec![number].into()))].into());
            after.slots.books.held += 3;
            after.history.record(Event::Deposit, number.into(), &clock());
            let steps = [steps.clone(), between(before, &after, clock()).unwrap()].concat();
            all.push((after, steps));
        }
        all
    }

    #[test]
    fn a_file_that_is_cut_anywhere_gives_the_last_whole_step() {
        let all = run();
        let steps = &all[4].1;
        for cut in 0..=steps.len() {
            let (expected, whole) = all.iter().rfind(|(_, it)| it.len() <= cut).unwrap();
            let (file, mut state) = ([b"{}", &steps[..cut]].concat(), all[0].0.clone());
            assert_eq!(split(&file).0, b"{}");
            let end = replay(&mut state, split(&file).1, &clock());
            assert_eq!(end, if whole.len() == cut { End::Whole } else { End::Torn });
            assert_eq!(state, *expected);
        }
    }

    #[test]
    fn zeros_in_place_of_a_step_leave_the_one_before() {
        for (expected, steps) in run() {
            let (file, mut state) = ([b"{}", &steps[..], &[0; 50]].concat(), run().remove(0).0);
            assert_eq!(replay(&mut state, split(&file).1, &clock()), End::Torn);
            assert_eq!(state, expected);
        }
    }

    #[test]
    fn a_flipped_bit_is_never_believed_and_only_the_last_step_passes_for_torn() {
        let all = run();
        for at in 1..all[3].1.len() {
            let (mut steps, mut state) = (all[4].1.clone(), all[0].0.clone());
            steps[at] ^= 1;
            match replay(&mut state, &steps, &clock()) {
                End::Whole => assert_eq!(state, all[4].0, "{at}"),
                end => assert!(end == End::Broken && all.iter().any(|it| it.0 == state), "{at}"),
            }
        }
    }

    #[test]
    fn any_other_change_replaces_the_file() {
        let before = run().pop().unwrap().0;
        let after = State { head: Some("00".into()), saves: 5, ..before.clone() };
        assert_eq!(between(&before, &after, clock()), None);
    }

    #[test]
    fn so_does_the_end_of_the_last_guarded_request() {
        let idle = run().pop().unwrap().0;
        let mut busy = idle.clone();
        let visit = once::Visit { proxy: 1, number: 0, has_heirs: true };
        let ticket = quietmeter_credit::TicketId::first(1, 1);
        let spends = once::Spends { ticket, salts: vec![7], may_repeat: false };
        let likeness = quietmeter_protocol::Element::from_bytes([0; 32]).unwrap();
        busy.once
            .handle(0, once::Input::Spends(once::Asker::of(likeness, Some(visit)), spends, None));
        assert!(between(&idle, &busy, clock()).is_some());
        assert_eq!(between(&busy, &idle, clock()), None);
    }

    proptest! {
        #![proptest_config(crate::seeded())]

        #[test]
        fn edits_lead_from_any_list_to_any_other(
            old in prop::collection::vec(0..6u8, 0..12),
            new in prop::collection::vec(0..6u8, 0..12),
        ) {
            prop_assert_eq!(edited(&old, edits(&old, &new)), Some(new));
        }
    }
}
