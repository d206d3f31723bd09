//! What a provider tells every user alike: its name, and where to buy credit.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::DepositCode;

const CODE: &str = "{code}";

/// It travels in the signed and numbered [`crate::RelayList`], so that no user gets a link of their own unnoticed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provider {
    /// For a person to read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// Where customers pay.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkout: Option<Checkout>,
}

impl Provider {
    /// Whether it says nothing.
    pub fn is_blank(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn texts(&self) -> impl Iterator<Item = &String> {
        self.name.iter().chain(self.checkout.as_ref().map(|link| &link.0))
    }
}

/// A link in which `{code}` stands for a deposit code.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkout(String);

impl std::str::FromStr for Checkout {
    type Err = &'static str;

    fn from_str(link: &str) -> Result<Self, Self::Err> {
        let rest = link.strip_prefix("https://").or_else(|| link.strip_prefix("http://"));
        let host = rest.and_then(|rest| rest.split(['/', '?', '#']).next()).unwrap_or_default();
        let in_url = |byte: u8| byte.is_ascii_graphic() && !br#"{}<>"\"#.contains(&byte);
        if host.is_empty() || host.contains('@') {
            Err("a checkout link is a URL, such as https://pay.example/?code={code}")
        } else if host.contains(CODE) {
            Err("{code} cannot be in a checkout link's host, which resolvers would see")
        } else if !link.replace(CODE, "").bytes().all(in_url) {
            Err("a checkout link may hold {code}. Percent-encode other braces, spaces and accents")
        } else if link.len() > crate::Relay::TEXT_BYTES {
            Err("a checkout link is at most 300 bytes long")
        } else {
            Ok(Self(link.to_owned()))
        }
    }
}

impl Checkout {
    /// The link that funds `code`. Whoever sees it beside a call can tie that call to the payment.
    pub fn with_code(&self, code: &DepositCode) -> String {
        self.0.replace(CODE, &code.to_string())
    }

    /// The link for messages that may be pasted anywhere. A parameter that holds the code is left out.
    pub fn without_code(&self) -> String {
        let (link, fragment) = self.0.split_once('#').unwrap_or((&self.0, ""));
        let (page, query) = link.split_once('?').unwrap_or((link, ""));
        let rest = |mark: &str, parameters: &str| {
            let kept: Vec<_> =
                parameters.split('&').filter(|it| !it.is_empty() && !it.contains(CODE)).collect();
            if kept.is_empty() { String::new() } else { format!("{mark}{}", kept.join("&")) }
        };
        let page = page.split(CODE).next().unwrap_or_default();
        format!("{page}{}{}", rest("?", query), rest("#", fragment))
    }
}

/// As the provider typed it.
impl fmt::Display for Checkout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_without_its_code_keeps_the_rest() {
        for (typed, bare) in [
            ("https://p.example/?code={code}", "https://p.example/"),
            ("https://p.example/buy?a=1&c={code}&b=2#top", "https://p.example/buy?a=1&b=2#top"),
            ("https://p.example/pay/{code}/card", "https://p.example/pay/"),
            ("https://p.example/#{code}", "https://p.example/"),
            ("http://127.0.0.1:1/pay", "http://127.0.0.1:1/pay"),
        ] {
            assert_eq!(typed.parse::<Checkout>().unwrap().without_code(), bare);
        }
    }

    #[test]
    fn a_link_that_would_leak_or_mislead_is_refused() {
        for typed in [
            "pay.example",
            "javascript:alert(1)",
            "https://",
            "https://{code}.p.example/",
            "https://bank.example@p.example/",
            "https://p.example/{CODE}",
            "https://p.example/a b",
            "https://p.example/\u{1b}[2J",
        ] {
            assert!(typed.parse::<Checkout>().is_err(), "{typed}");
        }
    }
}
