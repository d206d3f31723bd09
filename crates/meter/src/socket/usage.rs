//! What a report of the Realtime API says that a response or a transcription used.

use crate::Usage;
use crate::scan::{count, member, members, text};

/// For a transcription that reports only its length.
const MICROSECONDS_IN_A_TOKEN: u64 = 100_000;

/// A fifth of a second, which is quick speech.
const AUDIO_TOKENS_IN_A_WORD: u64 = 2;

/// The most tokens that can have been text, and audio, by what has passed.
#[derive(Clone, Copy, Default)]
pub(super) struct Most {
    pub text: u64,
    pub audio: u64,
}

/// The least that a transcription took to write so many `words`.
pub(super) fn of_words(words: u64) -> Usage {
    Usage { audio_input: words * AUDIO_TOKENS_IN_A_WORD, output: words, ..Usage::default() }
}

/// Cached audio is counted both as cached and as audio, and is billed as cached.
pub(super) fn usage(report: &[u8], [of_input, of_output]: [Most; 2]) -> Usage {
    let at = |path: &[&str]| path.iter().try_fold(report, |json, name| member(json, name));
    let number = |path: &[&str]| at(path).and_then(count).unwrap_or(0);
    let (input, output) = (number(&["input_tokens"]), number(&["output_tokens"]));
    let cached_input = number(&["input_token_details", "cached_tokens"]).min(input);
    let cached_audio = audio_of(
        cached_input,
        at(&["input_token_details", "cached_tokens_details"]),
        Most::default(),
    );
    let audio = audio_of(
        input,
        at(&["input_token_details"]),
        Most { text: of_input.text.saturating_add(cached_input), ..of_input },
    )
    .saturating_sub(cached_audio)
    .min(input - cached_input);
    let audio_output = audio_of(output, at(&["output_token_details"]), of_output);
    Usage {
        input: input - cached_input - audio,
        cached_input,
        audio_input: audio.saturating_add(at(&["seconds"]).and_then(tokens_in).unwrap_or(0)),
        output: output - audio_output,
        audio_output,
        ..Usage::default()
    }
}

/// How many of `total` tokens are audio. Details that count the text and name no audio leave it as the rest.
/// Without any, it is what the text that has passed does not explain, and the audio does.
fn audio_of(total: u64, details: Option<&[u8]>, most: Most) -> u64 {
    let details = details.unwrap_or_default();
    let rest = |_| {
        let kinds = members(details).filter(|(name, _)| *name != b"cached_tokens");
        kinds.filter_map(|(_, tokens)| count(tokens)).fold(total, u64::saturating_sub)
    };
    let stated = member(details, "audio_tokens").and_then(count);
    stated
        .or_else(|| member(details, "text_tokens").and_then(count).map(rest))
        .unwrap_or(total.saturating_sub(most.text).min(most.audio))
        .min(total)
}

fn tokens_in(seconds: &[u8]) -> Option<u64> {
    let seconds: f64 = str::from_utf8(text(seconds).unwrap_or(seconds)).ok()?.parse().ok()?;
    // A server's float may be a hair above the length that it means.
    let microseconds = seconds.is_finite().then(|| (seconds * 1e6).round() as u64)?;
    Some(microseconds.div_ceil(MICROSECONDS_IN_A_TOKEN))
}
