//! The kinds of server that a model's `server` can name, and what follows from each.

use serde::{Deserialize, Serialize};

use super::StreamUsage;
use crate::Api;
use crate::cache::PromptCache;

/// What serves a model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Server {
    Vllm,
    Sglang,
    #[serde(rename = "llama.cpp")]
    LlamaCpp,
    Openai,
    Anthropic,
}

impl Server {
    /// How it keeps callers apart with their text unchanged. Only OpenAI's newer models have a way.
    pub fn prompt_cache(self) -> Option<PromptCache> {
        match self {
            Self::Vllm | Self::Sglang => Some(PromptCache::Salt),
            Self::LlamaCpp | Self::Anthropic => Some(PromptCache::Off),
            Self::Openai => None,
        }
    }

    /// Whether a salt or a switch of its cache has any effect on this API. Two servers translate
    /// Anthropic's requests into chats, and drop each field that they do not expect.
    pub fn heeds_cache_fields(self, api: Api) -> bool {
        !matches!((self, api), (Self::Sglang | Self::LlamaCpp, Api::AnthropicMessages))
    }

    pub fn stream_usage(self) -> StreamUsage {
        match self {
            Self::Vllm | Self::Sglang => StreamUsage::Continuous,
            Self::LlamaCpp => StreamUsage::Timings,
            Self::Openai | Self::Anthropic => StreamUsage::AtEnd,
        }
    }

    /// A vendor hides its model's reasoning, limits its answers, and caches no short prefix.
    /// The others stream every token, and stop only at the context's end.
    pub fn is_a_vendor(self) -> bool {
        matches!(self, Self::Openai | Self::Anthropic)
    }
}
