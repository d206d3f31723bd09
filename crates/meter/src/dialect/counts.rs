//! Reads a usage object, and puts each count that it names in its class.
//!
//! Vendors differ in whether the prompt's count includes the cache, and the answer's its reasoning.
//! The total settles both.

use crate::scan::{count, items, member, members, text};
use crate::usage::Report;

/// A cache write that is kept for so many minutes or more is a long one.
const LONG_MINUTES: u64 = 60;

/// What a member of a usage object counts.
#[derive(Clone, Copy, PartialEq)]
enum Class {
    Prompt,
    /// Input beside the prompt, such as the results of the vendor's own tools.
    MoreInput,
    Read,
    Written,
    /// The writes, by how long they are kept.
    Lifetimes,
    Audio,
    Answer,
    Reasoning,
    Total,
    PromptDetails,
    AnswerDetails,
}

/// Each API comes in snake case and in camel case, with `tokens` or `token count`.
fn class(key: &[u8]) -> Option<Class> {
    let (mut letters, mut length) = ([0; 32], 0);
    for letter in key.iter().filter(|it| **it != b'_') {
        *letters.get_mut(length)? = letter.to_ascii_lowercase();
        length += 1;
    }
    let name = &letters[..length];
    let counted = name.strip_suffix(b"tokens").or(name.strip_suffix(b"tokencount"));
    Some(match (counted, name) {
        (Some(b"prompt" | b"input" | b"totalinput"), _) => Class::Prompt,
        (Some(b"tooluseprompt" | b"totaltooluse" | b"connector"), _) => Class::MoreInput,
        (Some(b"cached" | b"numcached" | b"totalcached" | b"promptcachehit"), _)
        | (Some(b"cachedprompt" | b"cachedinput" | b"cachedcontent"), _)
        | (Some(b"cacheread" | b"cachereadinput"), _) => Class::Read,
        (
            Some(b"cachewrite" | b"cachewriteinput" | b"cachecreation" | b"cachecreationinput"),
            _,
        ) => Class::Written,
        (Some(b"audio"), _) => Class::Audio,
        (Some(b"completion" | b"output" | b"totaloutput" | b"candidates"), _) => Class::Answer,
        (Some(b"reasoning" | b"thoughts" | b"totalthought"), _) => Class::Reasoning,
        (Some(b"total"), _) => Class::Total,
        (_, b"cachecreation" | b"cachecreationtokendetails")
        | (_, b"cachewritetokensdetails" | b"cachedetails") => Class::Lifetimes,
        (_, b"prompttokensdetails" | b"prompttokendetails" | b"inputtokensdetails") => {
            Class::PromptDetails
        }
        (_, b"completiontokensdetails" | b"outputtokensdetails" | b"candidatestokensdetails") => {
            Class::AnswerDetails
        }
        _ => return None,
    })
}

/// What one usage object names.
#[derive(Default)]
struct Named {
    report: Report,
    more_input: u64,
    reasoning: u64,
    /// The cache reads that stand among the prompt's details, and so are a part of it.
    read_inside: u64,
    /// It has a count such as `cache_read_input_tokens`, which its vendor keeps apart from the prompt.
    may_be_apart: bool,
}

impl Named {
    fn of(json: &[u8]) -> Self {
        let mut named = Self::default();
        for (key, value) in members(json) {
            let Some(class) = class(key) else { continue };
            let (report, number) = (&mut named.report, count(value));
            match class {
                Class::Prompt => report.input = report.input.max(number),
                Class::MoreInput => named.more_input = number.unwrap_or(0),
                Class::Answer => report.output = report.output.max(number),
                Class::Reasoning => named.reasoning = named.reasoning.max(number.unwrap_or(0)),
                Class::Total => report.total = number.filter(|total| *total > 0),
                Class::PromptDetails => {
                    members(value).for_each(|(key, value)| detail(report, key, value));
                    report.audio_input = report.audio_input.max(audio_in(value));
                    named.read_inside = part(value, Class::Read);
                }
                Class::AnswerDetails => {
                    named.reasoning = named.reasoning.max(part(value, Class::Reasoning));
                    report.audio_output = audio_in(value);
                }
                _ => {
                    named.may_be_apart |= key.starts_with(b"cache")
                        && !key.starts_with(b"cached")
                        && memchr::memmem::find(key, b"nput").is_some();
                    detail(report, key, value);
                }
            }
        }
        named
    }

    /// The cache's tokens that the `prompt` leaves out, given what the total has `beyond` it and the answer.
    fn cache_apart(&self, prompt: u64, beyond: u64) -> u64 {
        let Report { cached, written, .. } = self.report;
        let all = cached.unwrap_or(0).saturating_add(written);
        let fits =
            |cache: &u64| [0, self.reasoning].map(|it| it.saturating_add(*cache)).contains(&beyond);
        match [0, all, written].into_iter().filter(|_| beyond > 0).find(fits) {
            Some(cache) => cache,
            None if !self.may_be_apart || all <= prompt => 0,
            // Some releases of LiteLLM add the reads to the prompt and leave out the writes.
            None if (1..=prompt).contains(&self.read_inside) => written,
            None => all,
        }
    }
}

/// The count of this class in a list of details.
fn part(details: &[u8], wanted: Class) -> u64 {
    let counts = members(details).filter(|(key, _)| class(key) == Some(wanted));
    counts.filter_map(|(_, value)| count(value)).max().unwrap_or(0)
}

/// Gemini's details are a list, with an item for each modality.
fn audio_in(details: &[u8]) -> u64 {
    let audio = items(details).find(|it| member(it, "modality") == Some(b"\"AUDIO\""));
    let tokens = audio.and_then(|it| member(it, "tokenCount").or(member(it, "token_count")));
    tokens.and_then(count).unwrap_or(part(details, Class::Audio))
}

/// Reads the usage of OpenAI's APIs, and of any server that answers in their place.
pub(super) fn usage(json: &[u8]) -> Report {
    let named = Named::of(json);
    let Named { report, more_input, reasoning, .. } = named;
    let Some(prompt) = report.input.filter(|input| *input > 0 || named.may_be_apart) else {
        return report;
    };
    let answer = report.output.unwrap_or(0);
    let Some(total) = report.total else {
        let input = prompt.saturating_add(more_input).saturating_add(named.cache_apart(prompt, 0));
        let hidden = if reasoning > answer { reasoning } else { 0 };
        let output = report.output.map(|it| it.saturating_add(hidden));
        return Report { input: Some(input), output, ..report };
    };
    let beyond = total.saturating_sub(prompt).saturating_sub(answer);
    let more_input = more_input.min(beyond);
    let cache = named.cache_apart(prompt, beyond - more_input);
    let left = beyond - more_input;
    let left = left.checked_sub(cache).unwrap_or(left);
    // xAI and Gemini have reasoning only in the total. Where they say how much, the rest is no output.
    let hidden = if reasoning > 0 && report.output.is_some() { left.min(reasoning) } else { left };
    let input = [more_input, cache, left - hidden].into_iter().fold(prompt, u64::saturating_add);
    let output = report.output.or((total >= prompt).then_some(0)).map(|it| it + hidden);
    Report { input: Some(input), output, ..report }
}

/// Reads a usage object whose cache counts always come on top of its input, as Anthropic's and Bedrock's do.
pub(crate) fn with_cache_apart(json: &[u8]) -> Report {
    Report { cache_is_apart: true, total: None, ..Named::of(json).report }
}

/// Takes in a count of one kind of input.
fn detail(report: &mut Report, key: &[u8], value: &[u8]) {
    match class(key) {
        Some(Class::Read) => report.cached = report.cached.max(count(value)),
        Some(Class::Written) => report.written = report.written.max(count(value).unwrap_or(0)),
        Some(Class::Audio) => report.audio_input = count(value).unwrap_or(0),
        Some(Class::Lifetimes) => {
            // Bedrock has a list where the others name each lifetime in a key.
            let listed = items(value)
                .filter_map(|it| Some((text(member(it, "ttl")?)?, member(it, "inputTokens")?)));
            let (mut all, mut long) = (0u64, 0u64);
            for (name, tokens) in members(value).chain(listed) {
                let (Some(minutes), Some(tokens)) = (minutes_in(name), count(tokens)) else {
                    continue;
                };
                all = all.saturating_add(tokens);
                long = long.saturating_add(if minutes >= LONG_MINUTES { tokens } else { 0 });
            }
            (report.written, report.written_for_long) = (report.written.max(all), long);
        }
        _ => {}
    }
}

/// The time in a name such as `ephemeral_5m_input_tokens`, `ttl12hTokens` or `1h`.
fn minutes_in(name: &[u8]) -> Option<u64> {
    let time = &name[name.iter().position(u8::is_ascii_digit)?..];
    let (number, unit) = time.split_at(time.iter().position(|it| !it.is_ascii_digit())?);
    let minutes = match unit[0].to_ascii_lowercase() {
        b'm' => 1,
        b'h' => 60,
        b'd' => 24 * 60,
        _ => return None,
    };
    Some(count(number)?.saturating_mul(minutes))
}
