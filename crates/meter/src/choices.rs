//! Follows the choices of one stream: whether each has finished, and what their counts add up to.

use crate::dialect::Meaning;
use crate::limits;
use crate::scan::{count, items, member};

#[derive(Default)]
pub(crate) struct Choices {
    /// By index. `None` for one that has not been seen.
    has_finished: Vec<Option<bool>>,
    /// The latest count that came beside each.
    counts: Vec<u64>,
    /// The last of those, with its choice.
    latest: (usize, u64),
    /// The counts have shown themselves to be each choice's own.
    are_apart: bool,
}

fn slot<T: Default + Clone>(list: &mut Vec<T>, index: usize) -> &mut T {
    let index = index.min(limits::CHOICES as usize);
    list.resize(list.len().max(index + 1), T::default());
    &mut list[index]
}

impl Choices {
    /// Takes an event of a stream with at most `asked` choices.
    pub fn follow(&mut self, json: &[u8], meaning: &Meaning, asked: usize) {
        let mut note = |index, is_finish| {
            *slot(&mut self.has_finished, index).get_or_insert(false) |= is_finish;
        };
        if asked <= 1 {
            if meaning.is_finish {
                note(0, true);
            }
            return;
        }
        for choice in member(json, "choices").into_iter().flat_map(items) {
            let index = member(choice, "index").and_then(count).unwrap_or(0) as usize;
            note(index, meaning.is_finish && member(choice, "finish_reason").is_some());
        }
    }

    pub fn have_finished(&self) -> bool {
        !self.has_finished.is_empty() && !self.has_finished.contains(&Some(false))
    }

    /// The output of the whole call, given a `count` beside `choice` after so many `events` of output.
    /// Servers differ on whose count that is, so it is the whole call's until it cannot be.
    pub fn total(&mut self, choice: usize, count: u64, has_output: bool, events: u64) -> u64 {
        let sum = |counts: &[u64]| counts.iter().fold(0, |sum, n| n.saturating_add(sum));
        if count == 0 {
            return 0;
        }
        if !has_output && count >= sum(&self.counts).max(events) {
            if !self.are_apart {
                *slot(&mut self.counts, choice) = count;
                self.latest = (choice, count);
            }
            return count;
        }
        let (last_choice, last_count) = std::mem::replace(&mut self.latest, (choice, count));
        // A count of the whole call grows with each piece of output, and keeps up with the events.
        let stands_still = has_output && choice != last_choice && count == last_count;
        self.are_apart |= count < last_count || stands_still || count < events / 4 * 3;
        *slot(&mut self.counts, choice) = count;
        if self.are_apart { sum(&self.counts) } else { count }
    }
}
