//! A model of the price table: its rates, its limits, and how its backend counts.

use quietmeter_protocol::Money;
use serde::{Deserialize, Serialize};

use super::Server;
use crate::cache::PromptCache;
use crate::limits;
use crate::rates::{NAMES, Rates, Schedule};

/// Rates are for a million tokens. `A` is how amounts are spelled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound(deserialize = "A: Deserialize<'de>"))]
pub(crate) struct Model<A = Money> {
    pub input: A,
    pub output: A,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cached_input: Option<A>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cache_write: Option<A>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub long_cache_write: Option<A>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub audio_input: Option<A>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub audio_output: Option<A>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub long_context: Vec<Tier<A>>,
    pub context_tokens: u32,
    /// What the backend's chat template may add to a prompt.
    #[serde(default = "number::<1024>")]
    pub template_tokens: u32,
    /// The most that one image comes to.
    #[serde(default = "number::<16_384>")]
    pub image_tokens: u32,
    #[serde(default = "number::<4096>")]
    pub default_output_tokens: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_output_tokens: Option<u32>,
    /// One by default, because some servers report the usage of only one choice.
    #[serde(default = "number::<1>")]
    pub max_choices: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub choice_counts: Option<ChoiceCounts>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub server: Option<Server>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prompt_cache: Option<PromptCache>,
    /// The shortest prefix that the backend caches.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub least_cached_tokens: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stream_usage: Option<StreamUsage>,
    #[serde(default)]
    pub on_hang_up: OnHangUp,
    #[serde(default)]
    pub unreported: Unreported,
}

/// The rates of every token of a call whose prompt is longer than `above_tokens`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tier<A> {
    above_tokens: u32,
    input: A,
    output: A,
    #[serde(skip_serializing_if = "Option::is_none")]
    cached_input: Option<A>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cache_write: Option<A>,
    #[serde(skip_serializing_if = "Option::is_none")]
    long_cache_write: Option<A>,
    #[serde(skip_serializing_if = "Option::is_none")]
    audio_input: Option<A>,
    #[serde(skip_serializing_if = "Option::is_none")]
    audio_output: Option<A>,
}

/// Whose output a stream counts beside one of several choices. Both kinds of backend can send the
/// same bytes, so only the operator can say. The default is the cheaper reading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum ChoiceCounts {
    /// That choice's own.
    Each,
    /// The whole call's.
    #[default]
    Total,
}

/// How the gateway asks for the counts of a chat or completions stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum StreamUsage {
    /// Once, in the last chunk.
    #[default]
    AtEnd,
    // This and the next let a stopped call be cancelled at once, where it otherwise runs on and is
    // billed in full. Off because other backends may refuse the option. A model's `server` turns
    // them on. journal/stopped-calls.md has the trials.
    /// In every chunk, as vLLM and SGLang can.
    Continuous,
    /// In every chunk's `timings`, as llama.cpp can.
    Timings,
    /// Not at all, for a backend that refuses `stream_options`.
    Unasked,
}

/// What becomes of a call whose caller leaves while its work is not known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum OnHangUp {
    #[default]
    ReadOn,
    // Frees the backend as soon as a caller leaves; the gain was not measured by itself. Off
    // because callers can then get hidden work for nothing. Turn it on where the backend's time
    // matters more. See journal/stopped-calls.md.
    /// The operator bears what the estimate misses.
    Cancel,
}

/// What a call costs when the backend's final count never arrives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Unreported {
    #[default]
    Estimate,
    // Keeps an answer with no count from being undercharged; not measured. Off because the caller
    // then pays the whole reserve for the backend's fault. Turn it on where the estimate misses
    // most of the work. See journal/bugs/stop-costs-more.md.
    FullPrice,
}

fn number<const N: u32>() -> u32 {
    N
}

/// The rates that a model or a tier states, in the order of [`NAMES`].
macro_rules! stated {
    ($rates:expr) => {
        [
            Some($rates.input),
            $rates.cached_input,
            $rates.cache_write,
            $rates.long_cache_write,
            $rates.audio_input,
            Some($rates.output),
            $rates.audio_output,
        ]
    };
}

impl Model {
    /// Fills in what its `server` implies, so that a wallet need not know that kind. `stream_usage` is filled in even with
    /// none, as the last release publishes it. Gateways of both must show the same bytes during a roll.
    pub(super) fn follow_server(&mut self) {
        let usage = self.server.map(Server::stream_usage).unwrap_or_default();
        self.stream_usage.get_or_insert(usage);
        let Some(server) = self.server else { return };
        self.prompt_cache = self.prompt_cache.or(server.prompt_cache());
        if matches!(server, Server::Vllm | Server::Sglang) {
            self.choice_counts.get_or_insert(ChoiceCounts::Each);
        }
    }

    pub fn schedule(&self) -> Schedule {
        let tier = |tier: &Tier<Money>| (tier.above_tokens, Rates::filled(stated!(tier)));
        let long = std::array::from_fn(|index| self.long_context.get(index).map(tier));
        Schedule { usual: Rates::filled(stated!(self)), long }
    }

    /// Every rate that it states, with the kind of token that it is for.
    pub(super) fn stated(&self) -> impl Iterator<Item = (String, Money)> {
        let long = self.long_context.iter();
        let long = long.map(|tier| (format!(" above {} tokens", tier.above_tokens), stated!(tier)));
        std::iter::once((String::new(), stated!(self))).chain(long).flat_map(|(when, rates)| {
            let named =
                move |(name, rate): (&str, Option<_>)| Some((format!("{name}{when}"), rate?));
            NAMES.into_iter().zip(rates).filter_map(named)
        })
    }

    pub(super) fn check(&self) -> Result<(), &'static str> {
        let (tiers, kinds) =
            (&self.long_context, |rates: [Option<Money>; 7]| rates.map(|r| r.is_some()));
        if [self.context_tokens, self.default_output_tokens, self.image_tokens].contains(&0)
            || self.max_output_tokens == Some(0)
        {
            Err("its context, image and output limits are at least 1 token")
        } else if self.prompt_cache == Some(PromptCache::Off)
            && matches!(self.server, None | Some(Server::Vllm | Server::Sglang))
        {
            Err(
                "a gateway can turn off the cache only if `server` is llama.cpp, openai or anthropic. \
                 If you have turned it off at the server, write `prompt_cache = \"none\"`",
            )
        } else if !(1..=limits::CHOICES).contains(&self.max_choices) {
            Err("`max_choices` is from 1 to 1024")
        } else if tiers.len() > limits::LONG_CONTEXT_TIERS
            || !tiers.is_sorted_by(|one, next| one.above_tokens < next.above_tokens)
        {
            Err("it has at most 3 `long_context` tiers, in rising order of `above_tokens`")
        } else if tiers.iter().any(|tier| kinds(stated!(tier)) != kinds(stated!(self))) {
            Err("each `long_context` tier states the same kinds of rate as the model")
        } else {
            Ok(())
        }
    }
}
