//! Keeps an app's keys, and whatever else could name it, out of a request's path and query (P2).

use http::HeaderMap;
use percent_encoding::percent_decode_str;
use quietmeter_meter::dialect::fields::Field;
use quietmeter_meter::dialect::headers::is_plain;

use super::sieve::Sieve;
use crate::error::{Error, Result};

/// The headers in which an app gives its API key, or the proxy's token.
const KEY_HEADERS: [&str; 4] = ["api-key", "authorization", "x-api-key", "x-goog-api-key"];
/// A shorter key is a stand-in such as `none`, and may be any other value too.
const KEY_BYTES: usize = 16;
/// The parameters that hold a caller's key or name in any API, in lower case and with only their letters.
const CALLERS: &str = "\
    accesskey accesstoken apikey apisecret apitoken appkey authkey authorization authtoken \
    bearertoken clientsecret oauthtoken privatetoken quotauser secretkey subscriptionkey \
    xapikey xgoogapikey";
/// The parameters of the vendors' APIs for models.
const OF_MODELS: [&str; 6] = ["alt", "api-version", "beta", "deployment", "intent", "model"];

/// The keys that a request was made with.
pub(super) struct Keys(Vec<String>);

impl Keys {
    pub fn of(headers: &HeaderMap) -> Self {
        let values = KEY_HEADERS.iter().flat_map(|name| headers.get_all(*name));
        let keys = values.filter_map(|it| it.to_str().ok()?.split_whitespace().last());
        Self(keys.filter(|it| it.len() >= KEY_BYTES).map(Into::into).collect())
    }

    fn are_in(&self, encoded: &str) -> bool {
        let text = percent_decode_str(encoded).decode_utf8_lossy();
        self.0.iter().any(|key| text.contains(key))
    }

    /// `target` without the parameters that have one of them.
    pub fn taken_out_of(&self, target: &str) -> String {
        let Some((path, query)) = target.split_once('?') else { return target.into() };
        let kept = Vec::from_iter(query.split('&').filter(|pair| !self.are_in(pair)));
        format!("{path}?{}", kept.join("&"))
    }

    /// Refuses a key that cannot be taken out. One inside a longer text is a part of that text.
    pub fn check(&self, path: &str, body: &[u8]) -> Result<()> {
        let is_a_value =
            |key| str::from_utf8(body).is_ok_and(|it| it.contains(&format!("\"{key}\"")));
        let place = match () {
            () if self.are_in(path) => "path",
            () if self.0.iter().any(is_a_value) => "body",
            () => return Ok(()),
        };
        Err(Error::Input(format!(
            "the request's {place} has the app's API key, which would identify you. Take it out"
        )))
    }
}

/// `target` without the parameters that do not pass. A model's request may have only those that are known.
/// Any other API's parameters are what it is asked.
pub(super) fn anonymous(target: &str, is_a_models: bool, keys: &Keys, sieve: &mut Sieve) -> String {
    let Some((path, query)) = target.split_once('?') else { return target.into() };
    let is_googles = path.contains("/v1beta/") || path.contains("/v1alpha/");
    let is_a_models =
        is_a_models || path.rsplit_once("/models/").is_some_and(|(_, it)| it.contains(':'));
    let mut kept = Vec::new();
    for pair in query.split('&') {
        let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
        let name = percent_decode_str(name).decode_utf8_lossy();
        let letters = name.to_ascii_lowercase().replace(['_', '-', '$'], "");
        let class = match &*letters {
            _ if keys.are_in(pair) || CALLERS.split(' ').any(|it| it == letters) => {
                Field::Identifying
            }
            "appid" | "clientid" | "key" | "userip" if is_a_models || is_googles => {
                Field::Identifying
            }
            // It may as well name what is asked for, and then no answer would be right without it.
            "appid" | "clientid" | "userip" => Field::Unknown,
            "auth" | "key" | "password" | "secret" | "token" if value.len() >= KEY_BYTES => {
                Field::Unknown
            }
            _ if !is_a_models || OF_MODELS.contains(&&*name) => Field::Harmless,
            _ if Field::named(&name) == Field::Identifying => Field::Identifying,
            _ if is_plain(value.as_bytes()) => Field::Harmless,
            _ => Field::Unknown,
        };
        kept.extend(sieve.passes(&name, class).then_some(pair));
    }
    if kept.is_empty() { path.into() } else { format!("{path}?{}", kept.join("&")) }
}
