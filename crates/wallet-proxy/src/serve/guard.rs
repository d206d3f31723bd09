//! Who may spend through the proxy. Any web page can make a browser send a request to loopback.

use std::net::{IpAddr, SocketAddr};

use http::header::{
    ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS, ACCESS_CONTROL_ALLOW_ORIGIN,
    ACCESS_CONTROL_EXPOSE_HEADERS, ACCESS_CONTROL_REQUEST_HEADERS, ACCESS_CONTROL_REQUEST_METHOD,
    AUTHORIZATION, HOST, ORIGIN, VARY,
};
use http::uri::Authority;
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode, Uri};
use quietmeter_wallet::{Money, limits};
use quietmeter_wallet_core::error::{Error, Result};
use tokio::net::TcpStream;

use super::Refusal;
use crate::unix::SocketState;

/// Who may use a [`super::Proxy`]. By default: the programs of this process's user, and no web page.
#[derive(Clone, Default)]
pub struct Access {
    /// Origins whose web pages may spend, such as `https://app.example`.
    pub origins: Vec<String>,
    /// What every app must give as its API key, whoever runs it. It is required where the system does
    /// not say whose a connection is, as outside Linux.
    pub token: Option<String>,
    /// Lets the proxy listen beyond loopback. It then needs a token, and a wallet with a daily cap.
    pub remote: bool,
}

/// One of several API keys that a proxy takes.
#[derive(Clone)]
pub struct Token {
    /// What its app gives as the API key.
    pub key: String,
    /// The most that its calls may be charged in all, over every run of the proxy.
    pub cap: Option<Money>,
}

pub(super) struct Guard {
    origins: Vec<String>,
    /// Hashes are compared in constant time.
    tokens: Vec<blake3::Hash>,
    /// Programs of this process's user need no token.
    pub admits_own_user: bool,
}

/// The other end of a connection.
#[derive(Clone, Copy)]
pub(super) struct Peer {
    /// Its address, and the proxy's.
    ends: Option<(SocketAddr, SocketAddr)>,
}

impl Peer {
    pub fn of(socket: &TcpStream) -> Self {
        Self { ends: socket.peer_addr().ok().zip(socket.local_addr().ok()) }
    }

    fn is_own_user(&self) -> bool {
        self.ends
            .and_then(|(peer, own)| SocketState::of(peer, own))
            .is_some_and(|it| it.is_own_users)
    }

    /// Whether this machine still holds bytes for it.
    pub fn is_behind(&self) -> bool {
        self.ends.and_then(|(peer, own)| SocketState::of(own, peer)).is_some_and(|it| it.is_sending)
    }
}

/// Whether the system says whose a connection is. It is tried, since a sandbox may not allow the question.
pub(crate) fn knows_users() -> bool {
    ["127.0.0.1:0", "[::1]:0"].into_iter().flat_map(std::net::TcpListener::bind).any(|listener| {
        let Ok(app) = listener.local_addr().and_then(std::net::TcpStream::connect) else {
            return false;
        };
        Peer { ends: app.local_addr().ok().zip(app.peer_addr().ok()) }.is_own_user()
    })
}

/// A page whose own name has been pointed at 127.0.0.1 is same-origin, but still sends that name.
fn is_loopback(host: &HeaderValue) -> bool {
    Authority::try_from(host.as_bytes()).is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost")
            || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}

fn names_loopback(headers: &HeaderMap) -> bool {
    headers.get_all(HOST).iter().all(is_loopback)
}

impl Guard {
    pub fn new(origins: &[String], tokens: &[Token]) -> Result<Self> {
        let is_fit = |token: &str| {
            token.len() >= limits::TOKEN_BYTES && token.bytes().all(|it| it.is_ascii_graphic())
        };
        if !tokens.iter().all(|token| is_fit(&token.key)) {
            return Err(Error::Input(format!(
                "a token is one word of at least {} letters, digits and signs",
                limits::TOKEN_BYTES
            )));
        }
        if tokens.is_empty() && !knows_users() {
            let cause = "this system does not say which user a connection is from, so the proxy needs a token";
            return Err(Error::Input(cause.into()));
        }
        let origin = |text: &String| {
            let uri = text.parse::<Uri>().ok().filter(|uri| uri.path() == "/");
            let parts =
                uri.and_then(|uri| Some(format!("{}://{}", uri.scheme()?, uri.authority()?)));
            parts.filter(|origin| !origin.contains('*')).ok_or_else(|| {
                Error::Input(format!("`{text}` is not one origin, such as https://app.example"))
            })
        };
        Ok(Self {
            origins: origins.iter().map(origin).collect::<Result<_>>()?,
            tokens: tokens.iter().map(|token| blake3::hash(token.key.as_bytes())).collect(),
            admits_own_user: tokens.is_empty(),
        })
    }

    /// OpenAI's SDKs give their key as a bearer token, Anthropic's as `x-api-key`, and Azure's as `api-key`.
    /// Returns the place of that token, if one was needed.
    pub fn check_token(&self, headers: &HeaderMap, peer: Peer) -> Result<Option<usize>, Refusal> {
        let names = [AUTHORIZATION.as_str(), "x-api-key", "api-key"];
        let values = names.into_iter().flat_map(|name| headers.get_all(name));
        let keys = values.filter_map(|value| value.as_bytes().rsplit(|it| *it == b' ').next());
        let place = |key| self.tokens.iter().position(|token| *token == key);
        if let Some(place) = keys.map(blake3::hash).find_map(place) {
            return Ok(Some(place));
        }
        let advice = match self.admits_own_user {
            false => "give the token in the wallet's --token-file as the API key",
            // The user's browser is one of those programs, and `admit` has let any name pass.
            true if names_loopback(headers) && peer.is_own_user() => return Ok(None),
            true if self.tokens.is_empty() => {
                "this wallet serves only the user who runs it. To let others spend, start it with \
                 --token-file FILE, and have them give that token as the API key"
            }
            true => "give the key that `wallet run` has put in OPENAI_API_KEY as the API key",
        };
        Err(Refusal::new(StatusCode::UNAUTHORIZED, "invalid_api_key", advice))
    }

    /// Returns the headers that let an allowed page read the response. An app needs none.
    pub fn admit(&self, headers: &HeaderMap) -> Result<HeaderMap, Refusal> {
        let refuse = |code, message: &str| Err(Refusal::new(StatusCode::FORBIDDEN, code, message));
        // A container calls its host by another name, and a page cannot know the token.
        if self.tokens.is_empty() && !names_loopback(headers) {
            return refuse("host_not_allowed", "the wallet answers only as localhost or 127.0.0.1");
        }
        let allowed = |origin: &HeaderValue| {
            self.origins
                .iter()
                .any(|allowed| origin.as_bytes().eq_ignore_ascii_case(allowed.as_bytes()))
        };
        // Browsers name no origin when a page embeds or links to a URL, but do say that they did so.
        let from_browser = headers.contains_key("sec-fetch-site");
        let origin = match headers.get(ORIGIN) {
            None if !from_browser => return Ok(HeaderMap::new()),
            Some(origin) if allowed(origin) => origin.clone(),
            _ => {
                return refuse(
                    "origin_not_allowed",
                    "a web page may use this wallet only if it is started with --allow-origin for that page",
                );
            }
        };
        let mut cors = HeaderMap::from_iter([
            (ACCESS_CONTROL_ALLOW_ORIGIN, origin),
            (ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("*")),
            (VARY, HeaderValue::from_static("origin")),
        ]);
        for (asked, granted) in [
            (ACCESS_CONTROL_REQUEST_HEADERS, ACCESS_CONTROL_ALLOW_HEADERS),
            (ACCESS_CONTROL_REQUEST_METHOD, ACCESS_CONTROL_ALLOW_METHODS),
            // Some browsers ask this before a public page may call loopback.
            (
                HeaderName::from_static("access-control-request-private-network"),
                HeaderName::from_static("access-control-allow-private-network"),
            ),
        ] {
            cors.extend(headers.get(asked).map(|value| (granted, value.clone())));
        }
        Ok(cors)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allowing(origin: &str) -> Result<Guard> {
        Guard::new(&[origin.into()], &[])
    }

    #[test]
    fn an_allowed_public_page_is_granted_the_private_network() {
        let asked = [
            ("host", "localhost"),
            ("origin", "https://app.example"),
            ("access-control-request-private-network", "true"),
        ]
        .map(|(name, value)| (HeaderName::from_static(name), HeaderValue::from_static(value)));
        let guard = allowing("https://app.example").unwrap();
        let granted = guard.admit(&HeaderMap::from_iter(asked)).ok().unwrap();
        assert_eq!(granted["access-control-allow-private-network"], "true");
    }

    #[test]
    fn apps_and_allowed_pages_pass_and_nothing_else_does() {
        let guard = allowing("https://app.example/").unwrap();
        let admits = |headers: &[(&'static str, &'static str)]| {
            let pair = |&(name, value): &(&'static str, &'static str)| {
                (http::HeaderName::from_static(name), HeaderValue::from_static(value))
            };
            guard.admit(&headers.iter().map(pair).collect()).is_ok()
        };
        assert!(admits(&[("host", "127.0.0.1:8402")]));
        assert!(admits(&[("host", "[::1]:8402"), ("sec-fetch-mode", "cors")]));
        assert!(admits(&[
            ("host", "localhost"),
            ("origin", "https://app.example"),
            ("sec-fetch-site", "cross-site")
        ]));
        assert!(!admits(&[("host", "localhost.evil.example:8402")]));
        assert!(!admits(&[("host", "localhost"), ("origin", "https://app.example.evil.example")]));
        assert!(!admits(&[("host", "localhost"), ("origin", "null")]));
        assert!(!admits(&[("host", "localhost"), ("sec-fetch-site", "cross-site")]));
        for origin in ["*", "null", "app.example", "https://app.example/page"] {
            assert!(allowing(origin).is_err(), "{origin}");
        }
    }
}
