//! OpenAI's chat completions, as the many servers that copy it really speak it.

use std::sync::LazyLock;

use memchr::memmem::Finder;

use super::counts::usage;
use super::{Cap, Dialect, End, Feature, Meaning, is_one_of};
use crate::Api;
use crate::events::Event;
use crate::guess::Span;
use crate::scan::{self, member, members};
use crate::tariff::{Added, Terms};
use crate::usage::{BEDROCKS_COUNTS, Carrier};

pub(super) const DIALECT: Dialect = Dialect {
    batch: None,
    stored: &[],
    cap: Some(Cap { field: "max_tokens", default: None, may_be_zero: false, is_required: false }),
    has_stream_options: true,
    asks_for_hidden_work: |_| false,
    shows_hidden_output: false,
    usage,
    tokens: |_| Span::ONE,
    event,
};

/// The tiers that cost no more than the usual one, at OpenAI, Anthropic and Groq.
const USUAL_TIERS: [&str; 8] =
    ["", "auto", "batch", "default", "flex", "on_demand", "standard", "standard_only"];

pub(super) const FEATURES: &[Feature] = &[
    // OpenAI.
    Feature::named("audio"),
    Feature::unless("modalities", |kinds| {
        scan::items(kinds.get().as_bytes()).eq([&b"\"text\""[..]])
    }),
    Feature::named("prediction"),
    Feature::unless("service_tier", |tier| is_one_of(tier, &USUAL_TIERS)),
    Feature::named("web_search_options").adding_input(),
    // OpenRouter and LiteLLM can try other models.
    Feature::named("models"),
    Feature::named("plugins").adding_input(),
    Feature::named("preset"),
    Feature::named("context_window_fallbacks"),
    Feature::named("content_policy_fallbacks"),
    // Searches at xAI, Alibaba, Groq and Azure.
    Feature::unless("search_parameters", |search| {
        member(search.get().as_bytes(), "mode") == Some(b"\"off\"")
            && members(search.get().as_bytes()).count() == 1
    })
    .adding_input(),
    Feature::named("enable_search").adding_input(),
    Feature::named("compound_custom").adding_input(),
    Feature::named("data_sources").adding_input(),
    // vLLM and SGLang.
    Feature::named("chat_template"),
    Feature::named("sampling_params"),
    Feature::named("use_beam_search"),
];

/// The members of every chunk, which say nothing of their own.
const ENVELOPE: [&[u8]; 10] = [
    b"choices",
    b"created",
    b"id",
    b"model",
    b"obfuscation",
    b"object",
    b"provider",
    b"service_tier",
    b"system_fingerprint",
    b"usage",
];

/// Whether a string under this key, in an answer of any API, is text that the model wrote.
pub(crate) fn is_output_key(key: &[u8]) -> bool {
    matches!(
        key,
        b"content"
            | b"text"
            | b"arguments"
            | b"input"
            | b"name"
            | b"reasoning"
            | b"reasoning_content"
            | b"reasoning_text"
            | b"refusal"
            | b"thinking"
            | b"transcript"
    )
}

/// A chunk's role, finish reason, filter results and keep-alives carry no token.
pub(super) fn event<'a>(event: &'a Event) -> Meaning<'a> {
    if event.data.starts_with(b"[DONE]") {
        return Meaning { end: Some(End::Last), ..Meaning::default() };
    }
    plain_text(&event.data).unwrap_or_else(|| any_chunk(event))
}

/// Nearly every chunk is a piece of text without counts or an end, and four searches tell that.
fn plain_text(json: &[u8]) -> Option<Meaning<'_>> {
    static FINDERS: LazyLock<[Finder; 4]> = LazyLock::new(|| {
        [r#""delta":{"content":""#, r#""timings""#, r#"finish_reason":""#, r#""usage"#]
            .map(Finder::new)
    });
    let [text, timings, finish, usage] = &*FINDERS;
    let text = scan::text(&json[text.find(json)? + text.needle().len() - 1..])?;
    if text.is_empty() || timings.find(json).or_else(|| finish.find(json)).is_some() {
        return None;
    }
    let mut meaning = Meaning { output: Some(Span::ONE), text, ..Meaning::default() };
    if let Some(at) = usage.find(json) {
        let first = scan::mentions_from(json, at).next()?;
        let is_only_null = first.key == b"usage"
            && first.onward.starts_with(b"null")
            && usage.find(first.onward).is_none();
        meaning.usage = Some(is_only_null.then_some(first)?);
    }
    Some(meaning)
}

fn any_chunk<'a>(event: &'a Event) -> Meaning<'a> {
    let mut meaning = Meaning::default();
    let mut has_error = event.name == b"error";
    let (mut may_have_error, mut has_choices) = (false, false);
    for member in scan::mentions(&event.data) {
        let is_object = matches!(member.onward, [b'{', next, ..] if *next != b'}');
        match member.key {
            b"choices" => has_choices = true,
            b"usage" => meaning.usage = Some(member),
            b"timings" => meaning.timings = Some(member),
            b"usageMetadata" | b"usage_metadata" => {}
            b"audio" => meaning.is_sound |= is_object,
            b"error" => may_have_error |= is_object || member.has_text(),
            b"object" | b"type" => may_have_error |= member.onward.starts_with(b"\"error\""),
            b"finish_reason" => {
                has_error |= member.onward.starts_with(b"\"error\"");
                meaning.is_finish |= member.has_text() && !member.onward.starts_with(b"\"null\"");
            }
            // Sound has its `data`, and some servers put a bare `response` in place of choices.
            key if member.has_text()
                && (key == b"response"
                    || (has_choices && (key == b"data" || is_output_key(key)))) =>
            {
                meaning.output = Some(Span::ONE);
                meaning.text = scan::text(member.onward).unwrap_or_default();
            }
            _ => {}
        }
        meaning.has_counts |= is_object
            && (member.key.starts_with(b"usage")
                || matches!(member.key, b"timings" | BEDROCKS_COUNTS));
    }
    meaning.is_foreign = !has_choices;
    // Only the chunk's own error counts, and not one in a filter's results or a tool's arguments.
    match has_error || (may_have_error && Carrier::read(&event.data, usage).has_error) {
        true => Meaning { end: Some(End::Error), output: None, ..meaning },
        false => meaning,
    }
}

/// Appends an event to `relay`, less what only the gateway asked for.
pub(crate) fn write_as_asked(
    event: &Event,
    meaning: &Meaning,
    is_of_whole_call: bool,
    terms: &Terms,
    relay: &mut Vec<u8>,
) {
    let Added { final_usage, running_usage, running_timings } = terms.added;
    let is_null = |usage: &scan::Mention| usage.onward.starts_with(b"null");
    let cut = match meaning.usage {
        Some(usage) if is_of_whole_call && !is_null(&usage) && meaning.end.is_none() => {
            if final_usage {
                return write_beyond_usage(event, terms.api, relay);
            }
            None
        }
        Some(usage) if running_usage || (final_usage && is_null(&usage)) => Some(usage),
        _ => meaning.timings.filter(|_| running_timings && !meaning.is_finish && !is_of_whole_call),
    };
    event.write_without(cut.and_then(|member| member.extent()), relay);
}

/// Servers move other things to the usage chunk, as llama.cpp does its `timings`. Those still go
/// to the caller, in a chunk with an empty choice, since its code may expect every chunk to have one.
fn write_beyond_usage(event: &Event, api: Api, relay: &mut Vec<u8>) {
    if members(&event.data).all(|(key, _)| ENVELOPE.contains(&key)) {
        return;
    }
    let nothing = if api == Api::OpenaiChat { r#""delta":{}"# } else { r#""text":"""# };
    let mut json =
        format!(r#"{{"choices":[{{"index":0,{nothing},"finish_reason":null}}]"#).into_bytes();
    for (key, value) in
        members(&event.data).filter(|(key, _)| !matches!(*key, b"choices" | b"usage"))
    {
        json.extend([b",\"", key, b"\":", value].concat());
    }
    json.push(b'}');
    event.write_with(&json, relay);
}
