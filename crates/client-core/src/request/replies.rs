//! Which of a reply's headers reach the app. The provider writes the route's list, so that alone
//! must not let through what makes an app mark its later requests or show its address.

use http::header::{CONTENT_LENGTH, LINK, LOCATION};
use http::{HeaderMap, HeaderValue, Method, StatusCode};
use quietmeter_meter::PriceTable;
use quietmeter_meter::dialect::headers::{is_a_location, is_judged_by_value, tags_a_reply};
use quietmeter_protocol::api::{CAP_HEADER, CHARGE_HEADER, RETURNED_HEADERS};

use crate::address::Address;
use crate::options::Options;

/// What decides it, for one request.
pub struct ReplyFilter<'a> {
    /// The route's `reply_headers`.
    pub listed: &'a [String],
    pub table: &'a PriceTable,
    pub method: &'a Method,
    pub status: StatusCode,
    pub options: &'a Options,
    /// A URL at one of these gateways stands for the same path at the wallet.
    pub gateways: &'a [String],
    /// The body is passed on whole and unchanged.
    pub keeps_length: bool,
}

impl ReplyFilter<'_> {
    /// The headers for the app. `note` hears of each listed one that is withheld.
    pub fn apply(&self, headers: &HeaderMap, mut note: impl FnMut(String)) -> HeaderMap {
        let mut passed = HeaderMap::new();
        for (name, value) in headers {
            let is_usual = RETURNED_HEADERS.contains(&name.as_str())
                || [CAP_HEADER, CHARGE_HEADER].contains(&name.as_str())
                || (name == CONTENT_LENGTH && self.keeps_length);
            let kept = match name.as_str() {
                _ if is_usual => Ok(value.clone()),
                text if !self.listed.iter().any(|listed| listed == text) => continue,
                _ if name == LINK => self.links(value).ok_or(ELSEWHERE),
                _ if name == LOCATION && self.has_it_sent_again() => Err(SENT_AGAIN),
                text if is_a_location(text) => self.location(value).ok_or(ELSEWHERE),
                text if self.tags(text) && !self.options.allows_header(text) => Err(TAGS),
                _ => Ok(value.clone()),
            };
            match kept {
                Ok(value) => drop(passed.append(name, value)),
                Err(why) => note(format!("not passing on the reply's header `{name}`, {why}")),
            }
        }
        passed
    }

    /// Whether a client would repeat the request at the `Location`. It would arrive there as another
    /// kind of call, past the guards on its fields and its price. A `GET` has no fields, and
    /// [`crate::consent`] guards the price of whatever follows.
    fn has_it_sent_again(&self) -> bool {
        let is_then_a_get = match self.status.as_u16() {
            301 | 302 => self.method == Method::POST,
            status => status == 303,
        };
        self.status.is_redirection() && !is_then_a_get && self.method != Method::GET
    }

    /// An app may repeat a header that it was given, and the wallet would send a plain one.
    fn tags(&self, name: &str) -> bool {
        tags_a_reply(name) || (is_judged_by_value(name) && self.table.takes_header(name))
    }

    fn location(&self, value: &HeaderValue) -> Option<HeaderValue> {
        self.way_back(value.to_str().ok()?)?.parse().ok()
    }

    /// Those of a `Link` header's links that lead back.
    fn links(&self, value: &HeaderValue) -> Option<HeaderValue> {
        // Lax readers take any `<` for the start of a link, so this does too.
        let link = |text: &str| {
            let (url, parameters) = text.split_once('>')?;
            let parameters = parameters.trim_end_matches([',', ' ', '\t']);
            let hides_a_url = parameters.contains(['>', '\\']) || parameters.contains("//");
            Some(format!("<{}>{parameters}", self.way_back(url)?)).filter(|_| !hides_a_url)
        };
        let links: Vec<_> = value.to_str().ok()?.split('<').skip(1).filter_map(link).collect();
        links.join(", ").parse().ok().filter(|_| !links.is_empty())
    }

    /// `url` as a reference that every client resolves to the server which it asked, if it has one.
    fn way_back<'u>(&self, url: &'u str) -> Option<&'u str> {
        let authority = url.find("://").map(|at| at + 3);
        let path = authority.and_then(|start| Some(start + url[start..].find('/')?));
        let is_a_gateway = |origin: &str| {
            let known = self.gateways.iter().flat_map(|url| Address::all_of(url)).flatten();
            Address::all_of(origin).is_ok_and(|it| known.into_iter().any(|known| it == [known]))
        };
        let url = path.filter(|at| is_a_gateway(&url[..*at])).map_or(url, |at| &url[at..]);
        // Browsers read a backslash as a slash, and libraries strip quotes and white space.
        let is_plain =
            url.bytes().all(|byte| byte.is_ascii_graphic() && !b"\\\"<>".contains(&byte));
        let first_segment = url.split(['/', '?', '#']).next().unwrap_or_default();
        let names_a_server = url.starts_with("//") || first_segment.contains([':', '\'']);
        (is_plain && !names_a_server && !url.is_empty()).then_some(url)
    }
}

const SENT_AGAIN: &str =
    "which would have the request sent again, to a route of the provider's choice";
const ELSEWHERE: &str = "which leads past the wallet, to a server that would see your address";
const TAGS: &str = "which could mark your later calls (--allow-header passes it on)";

#[cfg(test)]
mod tests {
    use super::*;

    fn passed(name: &'static str, value: &str) -> Option<String> {
        let filter = ReplyFilter {
            listed: &[name.into()],
            table: &PriceTable::from_toml(quietmeter_meter::SAMPLE_PRICES).unwrap(),
            method: &Method::POST,
            status: StatusCode::OK,
            options: &Options { allow_headers: vec!["ETag".into()], ..Options::default() },
            gateways: &["https://g{sector}.example".into()],
            keeps_length: false,
        };
        let headers = HeaderMap::from_iter([(name.parse().unwrap(), value.parse().unwrap())]);
        filter.apply(&headers, drop).get(name).map(|value| value.to_str().unwrap().into())
    }

    #[test]
    fn a_url_passes_only_if_it_leads_back_through_the_wallet() {
        for url in ["/jobs/1", "1", "../a?at=http://b/c", "?page=2"] {
            assert_eq!(passed("location", url).as_deref(), Some(url));
        }
        assert_eq!(passed("location", "https://G07.example:443/a?b").unwrap(), "/a?b");
        for url in [
            "https://far.example/a",
            "https://g07.example.far.example/a",
            "https://g07.example@far.example/a",
            "https://g07.example//far.example",
            "http://127.0.0.1:1/a",
            "//far.example",
            "/\\far.example",
            "/\t/far.example",
            " //far.example",
            "'//far.example",
            "http:far.example",
            "javascript:a",
        ] {
            for name in ["location", "content-location", "operation-location"] {
                assert_eq!(passed(name, url), None, "{url}");
            }
            let links = format!("<{url}>; rel=prev, </a,b>; rel=\"next\", <{url}>");
            assert_eq!(passed("link", &links).unwrap(), "</a,b>; rel=\"next\"");
        }
        let hidden = "</a>; title=\", <//far.example>; rel=next\"";
        assert!(!passed("link", hidden).unwrap().contains("far"));
        assert_eq!(passed("link", "</a>, http://far.example; rel=next"), None);
    }

    #[test]
    fn a_header_that_tags_passes_only_if_the_user_allows_it() {
        for name in ["set-cookie", "last-modified", "alt-svc", "refresh"] {
            assert_eq!(passed(name, "a"), None);
        }
        assert!(passed("etag", "a").is_some() && passed("x-total-count", "1").is_some());
    }
}
