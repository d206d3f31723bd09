//! Token counts: what a backend reports, and the kinds that are billed.

use crate::dialect::counts;
use crate::scan::{count, items, member, members};

/// The member of a stream's last event in which Bedrock has all its counts.
pub(crate) const BEDROCKS_COUNTS: &[u8] = b"amazon-bedrock-invocationMetrics";

/// Tokens by the rate that they are billed at. `input` and `output` leave out every other kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub input: u64,
    /// Read from the backend's prompt cache.
    pub cached_input: u64,
    /// Written to that cache for its usual time.
    pub cache_write: u64,
    /// Written to that cache for an hour or more.
    pub long_cache_write: u64,
    pub audio_input: u64,
    pub output: u64,
    pub audio_output: u64,
}

impl Usage {
    /// In the order of [`crate::rates::NAMES`].
    pub(crate) fn counts(self) -> [u64; 7] {
        let Self { input, cached_input, cache_write, long_cache_write, .. } = self;
        let Self { audio_input, output, audio_output, .. } = self;
        [input, cached_input, cache_write, long_cache_write, audio_input, output, audio_output]
    }

    /// The length of the prompt.
    pub(crate) fn prompt(self) -> u64 {
        self.counts()[..5].iter().fold(0, |sum, count| count.saturating_add(sum))
    }
}

/// The counts seen so far, in the backend's own terms. An absent count is unknown, never zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Report {
    pub input: Option<u64>,
    /// The cache counts come on top of `input`, as Anthropic's do. OpenAI's are a part of it.
    pub cache_is_apart: bool,
    pub cached: Option<u64>,
    /// For any length of time.
    pub written: u64,
    pub written_for_long: u64,
    pub audio_input: u64,
    /// Hidden reasoning and audio included.
    pub output: Option<u64>,
    pub audio_output: u64,
    /// Of input and output, which some servers report alone.
    pub total: Option<u64>,
}

/// Reads one usage object, in a dialect's own way.
pub(crate) type Reader = fn(&[u8]) -> Report;

/// A reply or an event, as far as its bill goes. Reading it by structure keeps a `usage` key in a
/// tool call's arguments, which the caller controls, from passing for the backend's count.
#[derive(Default)]
pub(crate) struct Carrier {
    pub report: Report,
    /// The choice that a chunk is about. A chunk without one reports on the whole call.
    pub choice: Option<usize>,
    /// It has a member in which some API puts its answer.
    pub has_answer: bool,
    pub has_error: bool,
    /// Its first choice ended in an error, which is where OpenRouter reports its providers'.
    pub has_failed_choice: bool,
}

impl Carrier {
    pub fn read(json: &[u8], reader: Reader) -> Self {
        let (mut carrier, mut elsewhere) = (Self::default(), Report::default());
        let inside = |value| member(value, "usage").map(reader).unwrap_or_default();
        for (key, value) in members(json) {
            match key {
                b"usage" => carrier.report = carrier.report.then(reader(value)),
                // Anthropic's first event, the last of the responses API, and Groq's last chunk.
                b"message" | b"response" | b"x_groq" => elsewhere = elsewhere.then(inside(value)),
                b"usageMetadata" | b"usage_metadata" => elsewhere = elsewhere.then(reader(value)),
                BEDROCKS_COUNTS => elsewhere = elsewhere.then(counts::with_cache_apart(value)),
                b"timings" => elsewhere = timings(value).then(elsewhere),
                b"choices" => {
                    let Some(first) = items(value).next() else { continue };
                    (carrier.choice, carrier.has_answer) = (Some(0), true);
                    for (key, value) in members(first) {
                        match key {
                            b"index" => carrier.choice = Some(count(value).unwrap_or(0) as usize),
                            b"finish_reason" => carrier.has_failed_choice = value == b"\"error\"",
                            // Moonshot's place.
                            b"usage" => elsewhere = elsewhere.then(reader(value)),
                            _ => {}
                        }
                    }
                }
                b"output" | b"content" | b"data" => carrier.has_answer = true,
                b"error" => carrier.has_error |= !is_nothing(value),
                b"object" | b"type" => carrier.has_error |= value == b"\"error\"",
                _ => {}
            }
        }
        Self { report: elsewhere.then(carrier.report), ..carrier }
    }
}

/// Whether it is what some API writes as its `error` when all went well.
pub(crate) fn is_nothing(value: &[u8]) -> bool {
    matches!(value, b"false" | b"0" | b"\"\"" | b"{}" | b"[]")
}

/// llama.cpp's own counts. `prompt_n` leaves out what its cache held.
fn timings(json: &[u8]) -> Report {
    let [fresh, cached, output] =
        ["prompt_n", "cache_n", "predicted_n"].map(|name| member(json, name).and_then(count));
    let input = fresh.map(|fresh| fresh.saturating_add(cached.unwrap_or(0)));
    Report { input, cached, output, ..Report::default() }
}

impl Report {
    /// Counts are running totals, so a later one replaces an earlier one. Servers write zeros where
    /// they have not counted, so a zero replaces nothing, and a report of only zeros says nothing.
    pub fn then(self, later: Self) -> Self {
        let newer = |old: u64, new: u64| if new > 0 { new } else { old };
        let merge = |old: Option<u64>, new: Option<u64>| new.filter(|n| *n > 0).or(old).or(new);
        let counts_input = later.input > Some(0) || later.cached > Some(0) || later.written > 0;
        let mut merged = self;
        if counts_input {
            if later.input.is_some() {
                (merged.input, merged.cache_is_apart) = (later.input, later.cache_is_apart);
            }
            merged.cached = merge(self.cached, later.cached);
            merged.written = newer(self.written, later.written);
            merged.written_for_long = newer(self.written_for_long, later.written_for_long);
            merged.audio_input = newer(self.audio_input, later.audio_input);
        }
        if counts_input || self.input.is_some() || later.output > Some(0) {
            merged.output = merge(self.output, later.output);
            merged.audio_output = newer(self.audio_output, later.audio_output);
        }
        Self { total: later.total.filter(|total| *total > 0).or(self.total), ..merged }
    }

    /// Whether it says how much of the input came from a cache.
    pub fn tells_of_cache(&self) -> bool {
        self.cached.is_some() || (self.cache_is_apart && self.written > 0)
    }

    /// The kinds of token in a call with this `input` and `output`.
    pub fn usage(&self, mut input: u64, mut output: u64) -> Usage {
        let part = |whole: &mut u64, count: u64| {
            let count = count.min(*whole);
            *whole -= count;
            count
        };
        let (mut cached_input, mut cache_write) = (self.cached.unwrap_or(0), self.written);
        if !self.cache_is_apart {
            (cached_input, cache_write) = (cached_input.min(input), cache_write.min(input));
            // OpenRouter writes Gemini's cache and reads it in one call, and charges for both.
            let apart = (input - cached_input).checked_sub(cache_write);
            input = apart.unwrap_or(input - cached_input.max(cache_write));
        }
        let long_cache_write = part(&mut cache_write, self.written_for_long);
        let audio_input = part(&mut input, self.audio_input);
        let audio_output = part(&mut output, self.audio_output);
        Usage {
            input,
            cached_input,
            cache_write,
            long_cache_write,
            audio_input,
            output,
            audio_output,
        }
    }
}
