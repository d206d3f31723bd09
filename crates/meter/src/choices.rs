//! Follows the choices of one stream: whether each has finished, and what their counts add up to.

use crate::dialect::Meaning;
use crate::limits;
use crate::scan::{count, items, member};

/// Whose tokens a backend counts beside the finish of each of several choices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Counting {
    /// That choice's own, beyond doubt.
    Apart,
    /// The whole call's, since they match its events.
    Together,
    /// Either, with several tokens to an event. They are charged as the whole call's.
    Unclear,
}

#[derive(Default)]
pub(crate) struct Choices {
    /// By index. `None` for one that has not been seen.
    has_finished: Vec<Option<bool>>,
    /// The latest count that came beside each.
    counts: Vec<u64>,
    /// The last of those, with its choice and the events of output until then.
    latest: (usize, u64, u64),
    /// By index, whether it has shown any output.
    has_spoken: Vec<bool>,
    /// The counts have shown themselves to be each choice's own.
    are_apart: bool,
    /// They fit the whole call and each choice alike.
    pub may_be_apart: bool,
    /// What the counts at two finishes have shown.
    pub counting: Option<Counting>,
    /// The last choice to finish was stopped for its length.
    is_at_limit: bool,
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
            let reason = member(choice, "finish_reason").filter(|_| meaning.is_finish);
            note(index, reason.is_some());
            self.is_at_limit = reason.map_or(self.is_at_limit, |it| it == b"\"length\"");
            *slot(&mut self.has_spoken, index) |= meaning.output.is_some();
        }
    }

    pub fn have_finished(&self) -> bool {
        !self.has_finished.is_empty() && !self.has_finished.contains(&Some(false))
    }

    pub fn sum(&self) -> u64 {
        self.counts.iter().fold(0, |sum, count| count.saturating_add(sum))
    }

    /// The output of the whole call, given a `count` beside `choice` after so many `events` of output.
    /// Servers differ on whose count that is, so it is the whole call's until it cannot be.
    /// Each choice may have `cap` tokens.
    pub fn total(
        &mut self,
        choice: usize,
        count: u64,
        meaning: &Meaning,
        events: u64,
        cap: u64,
    ) -> u64 {
        if count == 0 {
            return 0;
        }
        let (has_output, before) = (meaning.output.is_some(), *slot(&mut self.counts, choice));
        let (last_choice, last_count, last_events) = self.latest;
        let follows_another = choice != last_choice && last_count > 0;
        let is_first_at_finish = meaning.is_finish && before == 0;
        // A count of the whole call does not leap while no output flows.
        self.are_apart |= is_first_at_finish
            && follows_another
            && events == last_events
            && *slot(&mut self.has_spoken, choice)
            && count.saturating_sub(last_count) > limits::SPARE_EVENTS;
        // Nor, having kept up with the events, does it fall behind by most of another choice.
        self.are_apart |= is_first_at_finish
            && follows_another
            && last_count >= last_events
            && events.saturating_sub(count) > limits::SPARE_EVENTS.max(last_count / 2);
        // Nor is it just the cap of one choice that has used all of that.
        let is_own_cap = is_first_at_finish && follows_another && self.is_at_limit && count == cap;
        self.are_apart |= is_own_cap;
        let covers_all = !has_output && count >= self.sum().max(events);
        if covers_all && self.are_apart && !is_first_at_finish {
            return count;
        }
        // It grows with each piece of output, shown or not, and keeps up with the events.
        let is_hidden_piece = events == 0 && !meaning.is_finish && (1..count).contains(&before);
        let stands_still = follows_another && count == last_count;
        let falls_short = count < last_count || count < events / 4 * 3;
        self.are_apart |=
            !covers_all && (falls_short || (stands_still && (has_output || is_hidden_piece)));
        let exceeds_events = count > events + events / 4;
        self.may_be_apart = !self.are_apart && stands_still && is_first_at_finish && exceeds_events;
        if is_first_at_finish && follows_another && self.counting != Some(Counting::Apart) {
            self.counting = match (self.are_apart, exceeds_events) {
                (true, _) => falls_short.then_some(Counting::Apart),
                (false, true) => Some(Counting::Unclear),
                (false, false) => Some(Counting::Together),
            };
        }
        (*slot(&mut self.counts, choice), self.latest) = (count, (choice, count, events));
        if self.are_apart { self.sum() } else { count }
    }
}
