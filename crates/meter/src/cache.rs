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
    given: Option<Given>,
    /// It has the field, though perhaps an empty one.
    has_field: bool,
    /// The gateway's salt, which the backend gets in place of any other.
    imposed: Option<u128>,
}

/// A request's own salt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Given {
    /// Its length as JSON.
    bytes: u16,
    /// The number that it spells, as a wallet's does, or else its hash.
    number: u128,
    is_spelled: bool,
}

impl Given {
    fn of(salt: &str) -> Self {
        let spelled = u128::from_str_radix(salt, 16).ok().filter(|it| spelling(*it) == salt);
        let hash = || {
            u128::from_le_bytes(
                *blake3::hash(salt.as_bytes()).as_bytes().first_chunk().expect("it has 32"),
            )
        };
        Self {
            bytes: salt.len() as u16 + 2,
            number: spelled.unwrap_or_else(hash),
            is_spelled: spelled.is_some(),
        }
    }
}

fn spelling(salt: u128) -> String {
    format!("{salt:032x}")
}

impl Isolation {
    /// For a request that meets no prompt cache.
    pub(crate) const NONE: Self = Self {
        method: PromptCache::Shared,
        api: Api::Free,
        given: None,
        has_field: false,
        imposed: None,
    };

    pub(crate) fn of(request: &Object, api: Api, method: PromptCache) -> Result<Self, QuoteError> {
        if api == Api::OpenaiEmbeddings {
            return Ok(Self::NONE);
        }
        // The model would continue the line, and an echo would show it.
        let has_no_room = (api, method) == (Api::OpenaiCompletions, PromptCache::FirstLine);
        let given =
            request.text(CACHE_SALT)?.filter(|salt| !salt.is_empty()).map(|it| Given::of(&it));
        let method = if has_no_room { PromptCache::Shared } else { method };
        let has_field = request.members().any(|(key, _)| key == CACHE_SALT);
        Ok(Self { method, api, given, has_field, imposed: None })
    }

    /// Whether no salt helps, so that all callers have one cache.
    pub fn is_shared(self) -> bool {
        self.method == PromptCache::Shared && self != Self::NONE
    }

    /// Whether it meets a prompt cache, and has no salt. Even a shared cache is on one server, to which a salt leads.
    pub fn lacks_a_salt(self) -> bool {
        self != Self::NONE && !self.has_field
    }

    /// What stands for the request's own salt.
    pub fn salt(self) -> Option<u128> {
        self.given.map(|it| it.number)
    }

    /// The same under the salt of the turn that it `continues`, or under a `random` one if it has none at all.
    pub fn under(self, continues: Option<u128>, random: u128) -> Self {
        let imposed = continues.or(self.given.is_none().then_some(random));
        Self { imposed: imposed.filter(|_| self.method != PromptCache::Shared), ..self }
    }

    /// The salt that the next turn needs to find this one's cache. One of a caller's own spelling is left to the caller.
    pub fn salt_to_carry(self) -> Option<u128> {
        let given = self.given.filter(|it| it.is_spelled && self.method != PromptCache::Shared);
        self.imposed.or(given.map(|it| it.number))
    }

    /// The bytes that can become tokens, in a request of so many.
    pub(crate) fn prompt_bytes(self, bytes: usize) -> usize {
        let field =
            self.given.map_or(0, |it| r#""":,"#.len() + CACHE_SALT.len() + usize::from(it.bytes));
        bytes - field + if self.method == PromptCache::FirstLine { LINE_BYTES } else { 0 }
    }

    /// What the backend gets in place of `body`, which was quoted or is that quote's edited body.
    /// [`Self::under`] must have come first.
    pub fn apply(self, body: Vec<u8>) -> Vec<u8> {
        let has_salt = self.imposed.is_some() || self.given.is_some();
        assert!(has_salt || self.method == PromptCache::Shared, "no call meets a cache unsalted");
        match (self.method, self.imposed, self.has_field) {
            (PromptCache::Shared, _, false) | (PromptCache::Salt, None, _) => return body,
            (PromptCache::Salt, Some(salt), false) => return salted(body, salt),
            _ => {}
        }
        let request = Object::parse(&body).expect("it has been quoted");
        let given = || request.text(CACHE_SALT).ok().flatten().unwrap_or_default();
        let salt = self.imposed.map_or_else(given, |salt| spelling(salt).into());
        match self.method {
            PromptCache::Shared => return request.edited(&[CACHE_SALT], &[]).into(),
            PromptCache::Salt => {
                return request.edited(&[], &[(CACHE_SALT, format!("\"{salt}\""))]).into();
            }
            PromptCache::FirstLine => {}
        }
        // Given a choice of its line, a caller could find another's one token at a time.
        let hash = blake3::hash(salt.as_bytes()).to_hex();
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
