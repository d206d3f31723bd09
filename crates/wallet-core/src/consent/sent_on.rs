//! Where replies have sent the app. Clients follow by themselves, so a call there may be the
//! provider's choice and not the owner's.

use std::collections::HashMap;

use http::header::LINK;
use http::{HeaderMap, Method, StatusCode};
use parking_lot::Mutex;
use quietmeter_meter::dialect::headers::is_a_location;
use quietmeter_protocol::Money;

use crate::limits;
use crate::request::Request;

/// The lowest price of a call whose reply named each place. `None` stands for every place.
#[derive(Default)]
pub struct SentOn(Mutex<HashMap<(Method, Option<String>), Money>>);

impl SentOn {
    /// Notes the `headers` that the app gets in reply to a call at `price`.
    pub fn note(&self, request: &Request, status: StatusCode, headers: &HeaderMap, price: Money) {
        // Some clients keep their method whatever the redirect, as `curl -L -X POST` does.
        let kept = status.is_redirection().then_some(&request.method);
        for url in urls(headers) {
            let place = place_named(url, request.path());
            for method in kept.into_iter().chain([&Method::GET]) {
                let mut named = self.0.lock();
                let mut key = (method.clone(), place.map(str::to_owned));
                if named.len() >= limits::NAMED_PLACES && !named.contains_key(&key) {
                    key.1 = None;
                }
                named.entry(key).and_modify(|it| *it = price.min(*it)).or_insert(price);
            }
        }
    }

    /// The lowest price of a call that may have led to `request`.
    pub(crate) fn price_before(&self, request: &Request) -> Option<Money> {
        let (named, places) = (self.0.lock(), [Some(place_of(request.path()).to_owned()), None]);
        places.into_iter().filter_map(|it| named.get(&(request.method.clone(), it))).min().copied()
    }
}

fn urls(headers: &HeaderMap) -> impl Iterator<Item = &str> {
    let texts = headers.iter().filter_map(|(name, value)| Some((name, value.to_str().ok()?)));
    texts.flat_map(|(name, text)| match name == LINK {
        true => text.split('<').filter_map(|link| Some(link.split_once('>')?.0)).collect(),
        false => Vec::from_iter(is_a_location(name.as_str()).then_some(text)),
    })
}

/// A path's first segment, so that all of a route's jobs are one place. The proxy adds and drops `/v1`.
fn place_of(path: &str) -> &str {
    path.split('/').find(|segment| !matches!(*segment, "" | "v1")).unwrap_or_default()
}

/// Where `url` leads from the path `from`, unless clients may differ on that.
fn place_named<'a>(url: &'a str, from: &'a str) -> Option<&'a str> {
    let path = url.split(['?', '#']).next().unwrap_or_default();
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"/-_.~".contains(&byte);
    let has_dots = path.split('/').any(|segment| matches!(segment, "." | ".."));
    match path {
        "" => Some(place_of(from)),
        _ => (path.starts_with('/') && path.bytes().all(is_plain) && !has_dots)
            .then(|| place_of(path)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn guards(locations: &[String], path: &str) -> bool {
        let (sent_on, request) = (SentOn::default(), Request::post("/jobs", "").unwrap());
        for location in locations {
            let headers =
                HeaderMap::from_iter([(http::header::LOCATION, location.parse().unwrap())]);
            sent_on.note(&request, StatusCode::FOUND, &headers, Money::ZERO);
        }
        sent_on.price_before(&Request::post(path, "").unwrap()).is_some()
    }

    #[test]
    fn a_url_that_clients_may_read_differently_guards_every_path() {
        for url in ["dear", "/a/../dear", "/%64ear", "/v1/dear/1?a", "/dear;a", "/dear#a"] {
            assert!(guards(&[url.into()], "/dear/1"), "{url}");
        }
        assert!(guards(&["?page=2".into()], "/v1/jobs") && !guards(&["?page=2".into()], "/dear"));
    }

    #[test]
    fn many_places_push_out_none_and_many_jobs_are_one() {
        let many =
            |start| Vec::from_iter((0..=limits::NAMED_PLACES).map(|n| format!("{start}{n}")));
        assert!(guards(&[many("/"), vec!["/dear".into()]].concat(), "/dear"));
        assert!(!guards(&many("/jobs/"), "/dear"));
    }
}
