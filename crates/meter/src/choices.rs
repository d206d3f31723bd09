//! Follows the choices of one stream: whether each has finished, and what their counts add up to.

use crate::dialect::Meaning;
use crate::limits;
use crate::scan::{count, items, member};
use crate::table::ChoiceCounts;
use crate::tariff::Terms;

#[derive(Default)]
pub(crate) struct Choices {
    /// By index. `None` for one that has not been seen.
    has_finished: Vec<Option<bool>>,
    /// The highest count that came beside each.
    counts: Vec<u64>,
    /// The counts cannot be what the model's `choice_counts` says that they are.
    pub are_miscounted: bool,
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

    /// The output of the whole call, given a `count` that came beside `choice`, or beside none.
    pub fn total(&mut self, terms: &Terms, choice: Option<usize>, count: u64) -> u64 {
        // Servers write zeros where they have not counted.
        if count == 0 {
            return 0;
        }
        let falls = count < self.so_far(terms);
        let Some(choice) = choice else {
            self.are_miscounted |= falls;
            return count;
        };
        self.are_miscounted |= match terms.choice_counts {
            ChoiceCounts::Each => count > terms.output_bound / terms.choices + limits::SPARE_TOKENS,
            ChoiceCounts::Total => falls,
        };
        let highest = slot(&mut self.counts, choice);
        *highest = count.max(*highest);
        self.so_far(terms)
    }

    fn so_far(&self, terms: &Terms) -> u64 {
        let combine = match terms.choice_counts {
            ChoiceCounts::Each => u64::saturating_add,
            ChoiceCounts::Total => u64::max,
        };
        self.counts.iter().copied().fold(0, combine)
    }
}
