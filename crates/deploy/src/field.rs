//! Settings that check themselves as they are read, so that an error points at its line.

use std::fmt;
use std::net::IpAddr;
use std::ops::Deref;
use std::time::Duration;

use quietmeter_protocol::Scheme;
use quietmeter_protocol::{Checkout, Epoch, Money, Relay, port_in};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// The name of a node or a region. It goes into certificates and paths, so it is one DNS label.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(String);

impl TryFrom<String> for Name {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let allowed = |byte: u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
        let is_label = text.len() <= 63
            && text.starts_with(|first: char| first.is_ascii_lowercase())
            && !text.ends_with('-')
            && text.bytes().all(allowed);
        is_label.then_some(Self(text)).ok_or(
            "a name is up to 63 lower-case letters, digits and inner hyphens, and starts with a letter",
        )
    }
}

impl Deref for Name {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// `host:port`, where the host is a DNS name, an IPv4 address or an IPv6 address in brackets.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    host: String,
    port: u16,
}

impl Address {
    pub fn loopback(port: u16) -> Self {
        Self { host: "127.0.0.1".into(), port }
    }

    pub(crate) fn host(&self) -> &str {
        &self.host
    }

    /// `None` for a DNS name.
    pub(crate) fn ip(&self) -> Option<IpAddr> {
        self.host.trim_matches(['[', ']']).parse().ok()
    }

    pub fn port(&self) -> u16 {
        self.port
    }

    /// Where a node that is reached at this address listens: on `bind` if given, on loopback if that
    /// is all that was asked for, and otherwise on every interface.
    pub fn listen(&self, bind: Option<IpAddr>) -> String {
        let ip = match (bind, self.ip()) {
            (Some(ip), _) => ip,
            (None, Some(ip)) if ip.is_loopback() => ip,
            (None, Some(IpAddr::V6(_))) => [0; 16].into(),
            (None, None) if self.host == "localhost" => [127, 0, 0, 1].into(),
            (None, None) if serves_both_families() => [0; 16].into(),
            (None, _) => [0; 4].into(),
        };
        std::net::SocketAddr::new(ip, self.port).to_string()
    }

    /// Where a port listens that strangers must not reach: on `bind` if given, and otherwise at this
    /// very address. It never falls back to another interface, which could be the public one.
    pub fn listen_privately(&self, bind: Option<IpAddr>) -> String {
        if bind.is_some() || self.host == "localhost" {
            self.listen(bind)
        } else {
            self.to_string()
        }
    }
}

/// Whether a socket on `::` takes IPv4 too. A name may stand for an address of either family, and the
/// node's own resolver need not know it.
fn serves_both_families() -> bool {
    let socket = socket2::Socket::new(socket2::Domain::IPV6, socket2::Type::STREAM, None);
    socket.and_then(|it| it.only_v6()).is_ok_and(|only| !only)
}

impl TryFrom<String> for Address {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        const EXPECTED: &str = "an address is host:port, such as store-0.example.net:7400";
        let (host, port) = text.rsplit_once(':').ok_or(EXPECTED)?;
        let port = port.parse().ok().filter(|port| *port != 0).ok_or(EXPECTED)?;
        let in_name = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        let is_host = (!host.is_empty() && host.bytes().all(in_name))
            || text.parse::<std::net::SocketAddrV6>().is_ok();
        is_host.then(|| Self { host: host.to_ascii_lowercase(), port }).ok_or(EXPECTED)
    }
}

impl From<Address> for String {
    fn from(address: Address) -> String {
        address.to_string()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.host, self.port)
    }
}

fn require<T, E: de::Error>(value: T, holds: impl Fn(&T) -> bool, rule: &str) -> Result<T, E> {
    if holds(&value) { Ok(value) } else { Err(E::custom(rule)) }
}

pub(crate) fn version<'de, D: Deserializer<'de>>(from: D) -> Result<u8, D::Error> {
    require(u8::deserialize(from)?, |version| *version == 1, "this release reads only version 1")
}

pub(crate) fn replicas<'de, D: Deserializer<'de>>(from: D) -> Result<u8, D::Error> {
    require(u8::deserialize(from)?, |count| matches!(count, 3 | 5), "replicas is 3 or 5")
}

pub(crate) fn lifetime<'de, D: Deserializer<'de>>(from: D) -> Result<Epoch, D::Error> {
    use quietmeter_store_core::limits::MAX_LIFETIME;
    let rule = format!("the lifetime is 2 to {MAX_LIFETIME} epochs");
    require(Epoch::deserialize(from)?, |epochs| (2..=MAX_LIFETIME).contains(epochs), &rule)
}

/// A duration such as `90s` or `5m`. The library would read `5M` as five months.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    if text.split(|letter: char| !letter.is_alphabetic()).any(|unit| unit == "M") {
        return Err("`M` could be minutes or months: write `m` or `months`".into());
    }
    humantime::parse_duration(text)
        .map_err(|cause| format!("that is not a duration such as 25ms, 5m or 1d: {cause}"))
}

fn duration<'de, D: Deserializer<'de>>(from: D) -> Result<Duration, D::Error> {
    parse_duration(&String::deserialize(from)?).map_err(de::Error::custom)
}

pub(crate) fn epoch<'de, D: Deserializer<'de>>(from: D) -> Result<Duration, D::Error> {
    require(duration(from)?, |time| time.as_secs() >= 1, "an epoch lasts at least 1s")
}

pub(crate) fn interval<'de, D: Deserializer<'de>>(from: D) -> Result<Duration, D::Error> {
    require(duration(from)?, |time| time.as_millis() >= 1, "an interval lasts at least 1ms")
}

/// Deposits wait for a root, so a slip from `500ms` to `500m` would stop them for hours.
pub(crate) fn root_interval<'de, D: Deserializer<'de>>(from: D) -> Result<Duration, D::Error> {
    let rule = "roots are at most 1h apart: milliseconds are written `ms`";
    require(interval(from)?, |time| time.as_secs() <= 3600, rule)
}

/// A scheme that this release knows, by the name that a notice gives it.
pub fn parse_scheme(name: &str) -> Result<Scheme, &'static str> {
    let known = serde_json::from_value(name.into()).ok().filter(|it| *it != Scheme::Unknown);
    known.ok_or("the scheme is `notes`")
}

pub(crate) fn scheme<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Scheme>, D::Error> {
    parse_scheme(&String::deserialize(from)?).map(Some).map_err(de::Error::custom)
}

pub(crate) fn round_trip<'de, D: Deserializer<'de>>(from: D) -> Result<Duration, D::Error> {
    let rule = "a round trip takes at most 2s: milliseconds are written `ms`";
    require(duration(from)?, |time| time.as_millis() <= 2000, rule)
}

pub(crate) fn header_name<'de, D: Deserializer<'de>>(from: D) -> Result<Option<String>, D::Error> {
    let is_name = |name: &String| name.parse::<http::HeaderName>().is_ok();
    let rule = "give the header's name alone, such as x-api-key";
    require(String::deserialize(from)?, is_name, rule).map(Some)
}

pub(crate) fn http_url<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
    let is_http =
        |url: &String| ["http://", "https://", "h2c://"].iter().any(|it| url.starts_with(it));
    let rule = "the backend's URL starts with http://, https:// or h2c://";
    let url = require(String::deserialize(from)?, is_http, rule)?;
    let rule = r#"several URLs are a list: ["http://a:8000", "http://b:8000"]"#;
    let url = require(url, |url| !url.trim().contains([',', ' ']), rule)?;
    let authority = url.trim().split(['/', '?', '#']).nth(2).unwrap_or_default();
    let rule = "the backend's URL is a host and perhaps a path, with no user name or query";
    let is_plain =
        |uri: http::Uri| uri.host().is_some_and(|it| !it.is_empty()) && uri.query().is_none();
    port_in(authority)
        .map_err(|cause| de::Error::custom(format!("the backend's URL is wrong: {cause}")))?;
    let has_user = authority.contains('@');
    require(url, |url| !has_user && url.trim().parse().is_ok_and(is_plain), rule)
}

/// Wallets refuse a path or a user name, which could single one of them out.
pub(crate) fn relay_url<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
    let is_origin = |url: &String| {
        let Ok(uri) = url.parse::<http::Uri>() else { return false };
        let (Some(scheme @ ("http" | "https")), Some(host)) = (uri.scheme_str(), uri.host()) else {
            return false;
        };
        let port = uri.port_u16().map_or(String::new(), |port| format!(":{port}"));
        *url == format!("{scheme}://{host}{port}") && Relay::is_plain(url)
    };
    let typed = String::deserialize(from)?.trim_end_matches('/').to_owned();
    require(typed, is_origin, "a relay's URL is https:// and a host, with no path")
}

pub(crate) fn operator<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
    let rule = format!("name who runs it, in one line of up to {} bytes", Relay::TEXT_BYTES);
    require(String::deserialize(from)?, |name| Relay::is_plain(name), &rule)
}

pub(crate) fn provider<'de, D: Deserializer<'de>>(from: D) -> Result<Option<String>, D::Error> {
    operator(from).map(Some)
}

pub(crate) fn checkout<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Checkout>, D::Error> {
    String::deserialize(from)?.trim().parse().map(Some).map_err(de::Error::custom)
}

/// Reserve tiers, typed in dollars.
pub(crate) mod tiers {
    use super::*;

    pub fn serialize<S: Serializer>(tiers: &[Money], to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(tiers.iter().map(Money::to_string))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Money>, D::Error> {
        let typed = Vec::<String>::deserialize(from)?;
        let tiers = typed.iter().map(|text| text.parse().map_err(de::Error::custom));
        let ascend = |tiers: &Vec<Money>| {
            (1..=64).contains(&tiers.len()) && tiers.is_sorted_by(|a, b| a < b)
        };
        require(tiers.collect::<Result<_, _>>()?, ascend, "give 1 to 64 amounts in ascending order")
    }
}
