//! What a job shows of the request that it was given, which is no work of its own.

use std::hash::{DefaultHasher, Hash, Hasher};

/// The members under which a job repeats what it was asked for.
const REQUEST_NAMES: [&[u8]; 4] = [b"input", b"negative_prompt", b"prompt", b"request"];
/// So many of one event's values are told apart. The rest count as one.
const EVENT_VALUES: usize = 64;
/// So many are remembered of a whole job.
const JOB_VALUES: usize = 2 * EVENT_VALUES;

/// Whether the value at a pointer with these steps may only repeat the request.
pub(crate) fn is_of_the_request<'a>(mut steps: impl Iterator<Item = &'a [u8]> + Clone) -> bool {
    steps.clone().any(|step| REQUEST_NAMES.contains(&step))
        && !steps.any(|step| matches!(step, b"output" | b"result" | b"results"))
}

/// The start of a text, hashed, and its whole length.
#[derive(Clone, Copy, Default, PartialEq)]
struct Value {
    hash: u64,
    bytes: usize,
}

/// One event's values that may only repeat the request.
#[derive(Default)]
pub(crate) struct Echo {
    values: Vec<Value>,
    /// The latest is past the tenth item of a list. Such a tail counts as one value.
    is_in_a_tail: bool,
}

impl Echo {
    /// Begins a value, whose length is then told to [`Self::count`].
    pub fn begin<'a>(&mut self, mut steps: impl Iterator<Item = &'a [u8]>, text: &[u8]) {
        let is_in_a_tail = steps.any(|step| step.len() > 1 && step.iter().all(u8::is_ascii_digit));
        let goes_on = self.is_in_a_tail && is_in_a_tail || self.values.len() == EVENT_VALUES;
        let before = self.values.pop_if(|_| goes_on).unwrap_or_default();
        let mut hasher = DefaultHasher::new();
        (before.hash, text).hash(&mut hasher);
        self.values.push(Value { hash: hasher.finish(), ..before });
        self.is_in_a_tail = is_in_a_tail;
    }

    pub fn count(&mut self, bytes: usize) {
        if let Some(latest) = self.values.last_mut() {
            latest.bytes += bytes;
        }
    }
}

/// The values that a job has shown so far.
#[derive(Default)]
pub(crate) struct Shown(Vec<Value>);

impl Shown {
    /// How many of its bytes are no work: all of the first request shown, and any value that comes again.
    pub fn discount(&mut self, Echo { mut values, .. }: Echo) -> usize {
        values.retain(|it| it.bytes > 0);
        let (is_first, mut bytes) = (self.0.is_empty(), 0);
        for value in values {
            let is_known = self.0.contains(&value);
            bytes += if is_first || is_known { value.bytes } else { 0 };
            if !is_known && self.0.len() < JOB_VALUES {
                self.0.push(value);
            }
        }
        bytes
    }
}
