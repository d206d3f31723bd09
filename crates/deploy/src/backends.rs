//! What a topology says of the backends, and of the memory that a gateway may take.

use std::num::NonZeroU32;
use std::path::PathBuf;

use serde::de::value::{SeqAccessDeserializer, StrDeserializer};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{Name, field};

/// The name of the pool that `[backend]` describes.
pub const DEFAULT_POOL: &str = "default";

/// The pool that takes every call that no other does.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Backend {
    pub url: Urls,
    /// A file that holds the backend's API key.
    pub key_file: Option<PathBuf>,
    /// The header that carries the key, if it is not a bearer token.
    #[serde(default, deserialize_with = "field::header_name")]
    pub key_header: Option<String>,
    /// A PEM file of the private authority that signed the backend's certificate.
    pub ca_file: Option<PathBuf>,
    /// A path that answers 2xx on a healthy server.
    pub health: Option<Route>,
    /// How many calls each server runs at once. With it, callers take turns.
    pub max_calls: Option<NonZeroU32>,
    /// How the simulated backend behaves, such as `delay=200ms tokens=100`.
    pub simulate: Option<String>,
}

/// Backends for some models or routes. The settings that it shares with [`Backend`] are its own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pool {
    pub name: Name,
    pub url: Urls,
    /// A final `*` stands for any ending. With none, it takes any model.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub models: Vec<String>,
    /// Likewise for paths.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub routes: Vec<Route>,
    /// Only the gateways of these regions use it. With none, all do.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub regions: Vec<Name>,
    pub key_file: Option<PathBuf>,
    #[serde(default, deserialize_with = "field::header_name")]
    pub key_header: Option<String>,
    pub ca_file: Option<PathBuf>,
    pub health: Option<Route>,
    pub max_calls: Option<NonZeroU32>,
}

impl Pool {
    /// Whether both lists send every call to the same servers.
    pub fn route_alike(one: &[Self], other: &[Self]) -> bool {
        let routing = |it: &Self| (it.models.clone(), it.routes.clone(), it.url.clone());
        one.iter().map(routing).eq(other.iter().map(routing))
    }

    /// Why it cannot follow `earlier` in a topology whose gateways are in `regions`.
    pub(crate) fn flaw(&self, earlier: &[Pool], regions: &[&Name]) -> Option<String> {
        let mut patterns = self.models.iter().chain(self.routes.iter().map(|route| &route.0));
        let is_odd =
            |it: &&String| it.is_empty() || it.strip_suffix('*').unwrap_or(it).contains('*');
        let cause = if *self.name == *DEFAULT_POOL || earlier.iter().any(|it| it.name == self.name)
        {
            "has a name that is taken".into()
        } else if self.models.is_empty() && self.routes.is_empty() && self.regions.is_empty() {
            "needs `models`, `routes` or `regions`, or it would take every call from [backend]"
                .into()
        } else if let Some(pattern) = patterns.find(is_odd) {
            format!("has the pattern {pattern:?}: give a whole name, or its start and then `*`")
        } else {
            let empty = self.regions.iter().find(|region| !regions.contains(region))?;
            format!("names the region {empty}, which has no gateway")
        };
        Some(format!("the pool {} {cause}", self.name))
    }
}

/// The servers of one pool: one URL, or a list of them.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Urls(pub Vec<String>);

impl Serialize for Urls {
    /// One URL is written as an operator would type it.
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if let [only] = &self.0[..] { only.serialize(to) } else { self.0.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for Urls {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Url(#[serde(deserialize_with = "field::http_url")] String);

        struct OneOrMany;

        impl<'de> de::Visitor<'de> for OneOrMany {
            type Value = Vec<String>;

            fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                f.write_str("a URL, or a list of URLs")
            }

            fn visit_str<E: de::Error>(self, url: &str) -> Result<Self::Value, E> {
                Ok(vec![field::http_url(StrDeserializer::new(url))?])
            }

            fn visit_seq<A: de::SeqAccess<'de>>(self, list: A) -> Result<Self::Value, A::Error> {
                let urls = Vec::<Url>::deserialize(SeqAccessDeserializer::new(list))?;
                Ok(urls.into_iter().map(|url| url.0).collect())
            }
        }

        let urls = from.deserialize_any(OneOrMany)?;
        let is_repeat = |at: &usize| urls[..*at].contains(&urls[*at]);
        let cause = if urls.is_empty() {
            "give at least one URL"
        } else if (0..urls.len()).any(|at| is_repeat(&at)) {
            "a URL is listed twice"
        } else {
            return Ok(Self(urls));
        };
        Err(de::Error::custom(cause))
    }
}

/// A path on a backend.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Route(pub String);

impl TryFrom<String> for Route {
    type Error = &'static str;

    fn try_from(path: String) -> Result<Self, Self::Error> {
        let is_path = path.starts_with('/') && path.bytes().all(|byte| byte.is_ascii_graphic());
        is_path.then_some(Self(path)).ok_or("give a path alone, which starts with `/`")
    }
}

/// A gateway's memory budget.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Memory {
    mebibytes: u32,
}

impl Memory {
    pub fn bytes(self) -> usize {
        (self.mebibytes as usize) << 20
    }
}

impl TryFrom<String> for Memory {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        const FORM: &str = "memory is from 512MiB to 1024GiB, with its unit, such as \"4GiB\"";
        let (number, unit) = text.split_at(text.find(char::is_alphabetic).ok_or(FORM)?);
        let unit = match &*unit.trim().to_ascii_lowercase() {
            "m" | "mi" | "mib" => 1.0,
            "g" | "gi" | "gib" => 1024.0,
            "mb" => 1e6 / 1_048_576.0,
            "gb" => 1e9 / 1_048_576.0,
            _ => return Err(FORM),
        };
        // With less, the largest reply would not fit.
        let size = number.trim().parse::<f64>().map_err(|_| FORM)? * unit;
        (512.0..=1_048_576.0).contains(&size).then_some(Self { mebibytes: size as u32 }).ok_or(FORM)
    }
}

impl From<Memory> for String {
    fn from(memory: Memory) -> String {
        format!("{}MiB", memory.mebibytes)
    }
}
