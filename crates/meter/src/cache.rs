//! Keeps callers apart in a backend's prompt cache.
//!
//! A cached prefix shows in a call's counts, its charge and its speed. So in one cache for all, a caller
//! could confirm a guess at another's prompt. Calls share a cache only if they have the same salt.

use quietmeter_protocol::Money;
use serde::{Deserialize, Serialize};

use crate::json::Object;
use crate::places::{LINE, MARK};
use crate::table::{Model, Server};
use crate::{Api, Places, Quote, QuoteError, Usage, scan};

/// The field of a model request that holds its salt.
pub(crate) const CACHE_SALT: &str = "cache_salt";
/// Of the salt's hash in a first line.
const HEX_DIGITS: usize = 24;
/// Of that line.
const LINE_BYTES: usize = "[ref ]\n".len() + HEX_DIGITS;
/// A backend that caches no shorter prefix gives away nothing of a tool's name.
const LONG_PREFIX_TOKENS: u32 = 1024;

/// How the backend of a model is made to keep callers apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum PromptCache {
    /// The prompt begins with a hash of the salt. This needs nothing of the backend, so it alone is safe
    /// where the operator has said nothing.
    #[default]
    FirstLine,
    /// The salt is passed on, for a server that heeds it. Vendors refuse the field.
    Salt,
    /// Each request tells the server not to use its cache.
    Off,
    /// The operator says that the server keeps no cache, unless a request turns it on.
    None,
    /// It is not. So a wallet reads any method that it does not know.
    Shared,
}

/// What is done to one request for its model's [`PromptCache`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Method {
    /// If the backend `caches_names`, the line goes into the name of a tool that stands before the app's.
    Line {
        caches_names: bool,
    },
    Salt,
    /// The cache is turned off in this server's way.
    Off(Option<Server>),
    Shared,
}

impl Method {
    pub fn of(model: &Model, api: Api) -> Self {
        let is_heeded = model.server.is_none_or(|it| it.heeds_cache_fields(api));
        match model.prompt_cache.unwrap_or_default() {
            PromptCache::Shared => Self::Shared,
            PromptCache::None => Self::Off(model.server.filter(|it| *it == Server::LlamaCpp)),
            PromptCache::Salt if is_heeded => Self::Salt,
            PromptCache::Off if is_heeded => Self::Off(model.server),
            _ => Self::line_for(model),
        }
    }

    fn line_for(model: &Model) -> Self {
        let caches_names = match model.least_cached_tokens {
            Some(tokens) => tokens < LONG_PREFIX_TOKENS,
            None => !model.server.is_some_and(Server::is_a_vendor),
        };
        Self::Line { caches_names }
    }
}

/// What a request needs to be kept apart from others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Isolation {
    method: Method,
    /// Every wallet knows of its line, and so reserves for it.
    reserves_a_line: bool,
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
        method: Method::Shared,
        reserves_a_line: false,
        api: Api::Free,
        given: None,
        has_field: false,
        imposed: None,
    };

    pub(crate) fn of(request: &Object, api: Api, model: &Model) -> Result<Self, QuoteError> {
        if api == Api::OpenaiEmbeddings {
            return Ok(Self::NONE);
        }
        let given =
            request.text(CACHE_SALT)?.filter(|salt| !salt.is_empty()).map(|it| Given::of(&it));
        let has_field = request.members().any(|(key, _)| key == CACHE_SALT);
        let reserves_a_line = model.prompt_cache.unwrap_or_default() == PromptCache::FirstLine;
        let method = Method::of(model, api);
        Ok(Self { method, reserves_a_line, api, given, has_field, imposed: None })
    }

    /// Where the salt goes in the `body` that the backend is to get.
    pub(crate) fn places(self, body: &[u8]) -> Result<Places, QuoteError> {
        if self == Self::NONE {
            Ok(Places::default())
        } else {
            Places::of(body, self.api, self.method)
        }
    }

    /// Whether the backend keeps nothing of this prompt, and had nothing of it.
    pub(crate) fn is_off(self) -> bool {
        matches!(self.method, Method::Off(_))
    }

    /// The salt of the line that the prompt begins with. What a model signs covers that line, so
    /// each later turn needs the same.
    pub fn salt_of_line(self) -> Option<u128> {
        self.imposed.or(self.salt()).filter(|_| matches!(self.method, Method::Line { .. }))
    }

    /// Whether no salt helps, so that all callers have one cache.
    pub fn is_shared(self) -> bool {
        self.method == Method::Shared && self != Self::NONE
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
        Self { imposed: imposed.filter(|_| self.method != Method::Shared), ..self }
    }

    /// The salt that the next turn needs to find this one's cache. One of a caller's own spelling is left to the caller.
    pub fn salt_to_carry(self) -> Option<u128> {
        let given = self.given.filter(|it| it.is_spelled && self.method != Method::Shared);
        self.imposed.or(given.map(|it| it.number))
    }

    /// The bytes that can become tokens, in a request of so many.
    pub(crate) fn prompt_bytes(self, bytes: usize) -> usize {
        let field =
            self.given.map_or(0, |it| r#""":,"#.len() + CACHE_SALT.len() + usize::from(it.bytes));
        let has_line = self.reserves_a_line && self.api != Api::OpenaiCompletions;
        bytes - field + if has_line { LINE_BYTES } else { 0 }
    }

    /// `body` with the salt in its `places`. [`Self::under`] must have come first.
    pub(crate) fn apply(self, places: Places, body: Vec<u8>) -> Vec<u8> {
        let salt = || self.imposed.or(self.salt()).expect("no call meets a cache unsalted");
        match self.method {
            Method::Shared | Method::Off(_) => places.fill(body, ""),
            Method::Salt if self.imposed.is_none() && self.given.is_some() => {
                places.unsalted().fill(body, "")
            }
            Method::Salt => places.fill(body, &spelling(salt())),
            Method::Line { .. } => places.fill(body, &line_hash(salt())),
        }
    }
}

impl Quote {
    /// What a wallet reserves at least. On the completions API that is more than `price`, by each prompt's line.
    /// No gateway demands it, since wallets of 0.4.0 reserve for none.
    pub fn worst_case(&self) -> Money {
        let Isolation { reserves_a_line, api, .. } = self.isolation;
        let has_lines = reserves_a_line && api == Api::OpenaiCompletions;
        let Some(terms) = self.tariff.terms().filter(|_| has_lines) else { return self.price };
        let input = (self.places.salts() * LINE_BYTES) as u64;
        let rates = terms.rates.highest(terms.input_bound + input).dearest(false, false);
        let lines = rates.cost(Usage { input, ..Usage::default() });
        lines.and_then(|it| self.price.checked_add(it)).unwrap_or(Money::MAX)
    }
}

/// What a salt's first line holds. Given a choice of its line, a caller could find another's one token at a time.
fn line_hash(salt: u128) -> String {
    blake3::hash(spelling(salt).as_bytes()).to_hex()[..HEX_DIGITS].into()
}

/// Keeps a Realtime session apart. That API has no field for a salt, so it always gets a line.
pub struct SessionLine {
    hash: String,
    /// As it stands in JSON.
    line: String,
    /// The server has said that the session's instructions have the line.
    has_instructions: bool,
}

impl SessionLine {
    /// Nobody else may learn the `salt`.
    pub fn new(salt: u128) -> Self {
        let hash = line_hash(salt);
        Self { line: LINE.replace(MARK, &hash), hash, has_instructions: false }
    }

    /// Whether the server's last word was that the session's instructions have the line.
    pub fn is_in_instructions(&self) -> bool {
        self.has_instructions
    }

    /// What the server gets for a valid `event`.
    pub fn put_into(&self, event: &[u8]) -> Result<Vec<u8>, QuoteError> {
        Ok(Places::of_an_event(event, self.has_instructions)?.fill(event.into(), &self.hash))
    }

    /// Makes an `event` of the server's what the app gets.
    pub fn take_out_of(&mut self, event: &mut Vec<u8>) {
        let (line, Ok(text)) = (&self.line, str::from_utf8(event)) else { return };
        if let Some(session) = scan::member(event, "session") {
            let instructions = scan::member(session, "instructions").and_then(scan::text);
            self.has_instructions = instructions.is_some_and(|it| it.starts_with(line.as_bytes()));
        }
        if text.contains(line) {
            *event = text.replace(line, "").into();
        }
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
