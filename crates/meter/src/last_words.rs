//! Tells whether a job's stream closes with a remark that does not say that it went well.
//!
//! There is no end to the ways of saying that a job has failed, and there are few of saying that it
//! has not. So a closing remark in unknown words is a doubt, which goes to the caller.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use crate::notice::{is_among, is_of_an_error};

/// So many of one event's remarks are told apart.
const REMARKS: usize = 16;
const GOOD: &str =
    "complete completed done end finished ok ready stop succeeded success successful";
const DENIALS: &str = "cannot never no not t unable";
/// Members that hold a part of the answer, or follow only a whole one.
const CONTENT: &str =
    "answer audio choices content delta image output response summary text token transcript usage";

#[derive(Default)]
pub(crate) struct LastWords {
    latest: Event,
    /// The remarks of the event before it. What is only repeated closes nothing.
    earlier: Vec<u64>,
}

#[derive(Default)]
struct Event {
    remarks: Vec<u64>,
    has_news: bool,
    has_content: bool,
    sounds_good: bool,
    is_denied: bool,
}

impl LastWords {
    pub fn next_event(&mut self) {
        self.earlier = std::mem::take(&mut self.latest).remarks;
    }

    /// Takes a value, with the `first` and the `last` step of its pointer.
    pub fn take(&mut self, first: &[u8], last: &[u8], text: &[u8]) {
        let event = &mut self.latest;
        if event.has_content || text.first().is_none_or(|it| it.is_ascii_digit() || *it == b'-') {
            return;
        }
        let is_state = is_of_an_error(last) || is_among("outcome phase stage step", last);
        let is_prose = text.contains(&b' ') || text.iter().all(is_in_names);
        event.has_content = is_among(CONTENT, first) || !(is_prose || is_state);
        let said = if text == b"true" { last } else { text };
        for word in said.split(|byte| !byte.is_ascii_alphabetic()) {
            event.sounds_good |= is_among(GOOD, word);
            event.is_denied |= is_among(DENIALS, word);
        }
        // Under any other name, words that change from event to event are the answer.
        let remark = (last, (is_state || matches!(text, b"true" | b"false")).then_some(text));
        let remark = BuildHasherDefault::<DefaultHasher>::new().hash_one(remark);
        if event.remarks.len() < REMARKS {
            event.has_news |= is_prose && !self.earlier.contains(&remark);
            event.remarks.push(remark);
        }
    }

    /// The latest event is too long for a remark.
    pub fn take_answer(&mut self) {
        self.latest.has_content = true;
    }

    pub fn leave_doubt(&self) -> bool {
        let Event { has_news, has_content, sounds_good, is_denied, .. } = self.latest;
        has_news && !has_content && (is_denied || !sounds_good)
    }
}

/// An address, a file's name or encoded bytes have other characters.
fn is_in_names(byte: &u8) -> bool {
    byte.is_ascii_alphabetic() || matches!(byte, b'_' | b'-')
}
