//! Keeps callers apart in a backend's prompt cache.
//!
//! A cached prefix shows in a call's counts, its charge and its speed. So in one cache for all, a caller
//! could confirm a guess at another's prompt. Calls share a cache only if they have the same salt.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::json::Object;
use crate::{Api, QuoteError};

/// The field of a model request that holds its salt.
const CACHE_SALT: &str = "cache_salt";
/// Of the salt's hash in a first line.
const HEX_DIGITS: usize = 24;
/// Of that line.
const LINE_BYTES: usize = "[ref ]\n".len() + HEX_DIGITS;

/// How the backend of a model is made to keep callers apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum PromptCache {
    /// The prompt begins with a hash of the salt. This needs nothing of the backend.
    #[default]
    FirstLine,
    /// The salt is passed on, for a server that heeds it. Vendors refuse the field.
    Salt,
    /// It is not. So a wallet reads any method that it does not know.
    Shared,
}

/// What a request needs to be kept apart from others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Isolation {
    method: PromptCache,
    api: Api,
    /// The length of its salt as JSON, if it has one.
    salt_bytes: Option<u16>,
    /// It has the field, though perhaps an empty one.
    has_field: bool,
}

impl Isolation {
    /// For a request that meets no prompt cache.
    pub(crate) const NONE: Self =
        Self { method: PromptCache::Shared, api: Api::Free, salt_bytes: None, has_field: false };

    pub(crate) fn of(request: &Object, api: Api, method: PromptCache) -> Result<Self, QuoteError> {
        if api == Api::OpenaiEmbeddings {
            return Ok(Self::NONE);
        }
        // The model would continue the line, and an echo would show it.
        let has_no_room = (api, method) == (Api::OpenaiCompletions, PromptCache::FirstLine);
        let salt = request.text(CACHE_SALT)?.filter(|salt| !salt.is_empty());
        let method = if has_no_room { PromptCache::Shared } else { method };
        let has_field = request.members().any(|(key, _)| key == CACHE_SALT);
        Ok(Self { method, api, has_field, salt_bytes: salt.map(|salt| salt.len() as u16 + 2) })
    }

    /// Whether no salt helps, so that all callers have one cache.
    pub fn is_shared(self) -> bool {
        self.method == PromptCache::Shared && self != Self::NONE
    }

    /// Whether a salt would be heeded, and the request has none.
    pub fn lacks_a_salt(self) -> bool {
        self.method != PromptCache::Shared && !self.has_field
    }

    /// The bytes that can become tokens, in a request of so many.
    pub(crate) fn prompt_bytes(self, bytes: usize) -> usize {
        let field = self
            .salt_bytes
            .map_or(0, |salt| r#""":,"#.len() + CACHE_SALT.len() + usize::from(salt));
        bytes - field + if self.method == PromptCache::FirstLine { LINE_BYTES } else { 0 }
    }

    /// What the backend gets in place of `body`, which was quoted or is that quote's edited body.
    /// A request with no salt gets a `random` one.
    pub fn apply(self, body: Vec<u8>, random: u128) -> Vec<u8> {
        let salt = || format!("{random:032x}");
        if self.method == PromptCache::Shared
            || self.method == PromptCache::Salt && self.salt_bytes.is_some()
        {
            return body;
        }
        if self.method == PromptCache::Salt && !self.has_field {
            return salted(body, random);
        }
        let request = Object::parse(&body).expect("it has been quoted");
        if self.method == PromptCache::Salt {
            return request.edited(&[], &[(CACHE_SALT, format!("\"{}\"", salt()))]).into();
        }
        // Given a choice of its line, a caller could find another's one token at a time.
        let given = request.text(CACHE_SALT).ok().flatten().filter(|salt| !salt.is_empty());
        let hash = blake3::hash(given.unwrap_or_else(|| salt().into()).as_bytes()).to_hex();
        let line = format!(r"[ref {}]\n", &hash[..HEX_DIGITS]);
        let in_field = |name| Some((name, after(&line, request.raw(name).ok()?)?));
        let prompt = match self.api {
            Api::AnthropicMessages => in_field("system"),
            Api::OpenaiResponses => in_field("instructions"),
            _ => in_first_message(&line, &request).map(|messages| ("messages", messages)),
        };
        request.edited(&[CACHE_SALT], prompt.as_slice()).into()
    }
}

/// A quoted `body` that [lacks a salt](Isolation::lacks_a_salt), with this one.
pub fn salted(mut body: Vec<u8>, salt: u128) -> Vec<u8> {
    let end = format!(r#","{CACHE_SALT}":"{salt:032x}"}}"#);
    body.truncate(body.trim_ascii_end().len() - 1);
    body.reserve_exact(end.len());
    body.extend_from_slice(end.as_bytes());
    body
}

/// Some chat templates refuse a system message, and others a second one.
fn in_first_message(line: &str, request: &Object) -> Option<String> {
    let list = request.raw("messages").ok()??.get().strip_prefix('[')?;
    let mut messages = serde_json::Deserializer::from_str(list).into_iter::<Object>();
    let first = messages.next()?.ok()?;
    let content = after(line, first.raw("content").ok()?)?;
    Some(
        ["[", &first.edited(&[], &[("content", content)]), &list[messages.byte_offset()..]]
            .concat(),
    )
}

/// A text or a list of parts, with `line` before it. `None` for anything else, which no backend takes.
fn after(line: &str, content: Option<&RawValue>) -> Option<String> {
    let content = content.map_or(r#""""#, RawValue::get);
    if let Some(text) = content.strip_prefix('"') {
        return Some(["\"", line, text].concat());
    }
    let parts = content.strip_prefix('[')?.trim_start();
    let comma = if parts == "]" { "" } else { "," };
    Some(format!(r#"[{{"type":"text","text":"{line}"}}{comma}{parts}"#))
}
