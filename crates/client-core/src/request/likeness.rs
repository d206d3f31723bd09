//! What an app's tries of one request have in common, and share with no other request (U1).

use std::collections::BTreeSet;

use http::{HeaderName, HeaderValue};
use quietmeter_meter::dialect::headers;
use quietmeter_meter::form::Form;
use quietmeter_meter::{Api, Kind, PriceTable};
use quietmeter_protocol::{DeploymentId, Element, FORWARDED_HEADERS};

use super::query::Keys;
use super::{JSON, Request, form};
use crate::options::Options;

/// Where an app names a request, so that each of its tries has one name.
const KEY_HEADER: &str = "idempotency-key";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Likeness {
    /// With the headers that are sent. Tries may differ in any other.
    pub own: Element,
    /// With all that any route could have sent. The provider may change its list between two tries.
    pub whole: Element,
    /// As 0.5.0 worked it out: without the app's name or allowed headers, and with a key also without the query and the
    /// other headers.
    pub old: Element,
    /// The request has an `Idempotency-Key`.
    pub is_named: bool,
}

impl Request {
    /// `app` tells those apart who must not get each other's answers.
    pub fn likeness(
        &self,
        (table, kind): (&PriceTable, Kind),
        deployment: &DeploymentId,
        options: &Options,
        app: &str,
    ) -> Likeness {
        let key = self.others.get(KEY_HEADER).filter(|it| !it.is_empty());
        let method = self.method.as_str().as_bytes();
        let name = key.map(|key| [KEY_HEADER.as_bytes(), method, key.as_bytes()].join(&b'\n'));
        let mut bare = name.clone().map_or_else(|| self.clone(), |it| self.with_body(JSON, it));
        // The key that `wallet run` gives its app is another each time.
        bare.target = Keys::of(&self.others).taken_out_of(&self.target);
        (bare.listed, bare.digest) = Default::default();
        let gist = bare.gist(table, kind, deployment);

        let with = |names: &mut dyn Iterator<Item = &str>| {
            let mut hash = blake3::Hasher::new_derive_key("quietmeter likeness");
            hash.update(gist.as_bytes()).update(app.as_bytes());
            for name in BTreeSet::from_iter(names) {
                let values = self.others.get_all(name).iter().map(HeaderValue::as_bytes);
                let passes = |it: &Vec<u8>| {
                    !headers::tags_a_request(name, it) || options.allows_header(name)
                };
                if let Some(value) = headers::joined(name, values).filter(passes) {
                    hash.update(b"\n").update(name.as_bytes()).update(b":").update(&value);
                }
            }
            Element::truncating(hash.finalize().into())
        };
        let mut sent = self.with_listed_headers(table);
        let own = with(&mut sent.listed.iter().map(|(name, _)| name.as_str()));
        let may_be_listed =
            |name: &&str| !headers::is_reserved(name) && !FORWARDED_HEADERS.contains(name);
        let whole = with(&mut self.others.keys().map(HeaderName::as_str).filter(may_be_listed));

        sent.listed.retain(|(name, it)| !headers::tags_a_request(name.as_str(), it.as_bytes()));
        let old = match name.and_then(|name| Self::post(self.path(), name).ok()) {
            Some(named) => named.digest(deployment),
            // A body may be megabytes long.
            None if sent.listed.is_empty() && bare.target == self.target => gist,
            None => sent.gist(table, kind, deployment),
        };
        Likeness { own, whole, old, is_named: key.is_some() }
    }

    /// The same for each of a client's tries, though it may write a form with a new boundary each time,
    /// or give its JSON-RPC calls new ids.
    fn gist(&self, table: &PriceTable, kind: Kind, deployment: &DeploymentId) -> Element {
        // A client that begins a session again repeats all its opening words, which buy nothing.
        if self.is_for_mcp(table) && self.quote(table).is_ok_and(|it| it.price == table.base_fee())
        {
            return self.with_body(JSON, rand::random::<[u8; 16]>().to_vec()).digest(deployment);
        }
        if (kind == Kind::Paid(Api::JsonRpc) || self.mentions_json_rpc())
            && let Ok(renumbered) = self.renumbered()
        {
            return renumbered.digest(deployment);
        }
        match Form::is_one(&self.body).then(|| Form::parse(&self.body)) {
            Some(Ok(Form { parts, .. })) => {
                let (content_type, body) = form::respelled(parts);
                self.with_body(content_type, body).digest(deployment)
            }
            _ => self.digest(deployment),
        }
    }
}

#[cfg(test)]
mod tests {
    use http::{HeaderMap, Method};
    use quietmeter_meter::SAMPLE_PRICES;

    use super::*;

    const ROUTE: &str = r#"
        [[routes]]
        path = "/job"
        api = "per-call"
        price = "$1"
        request_headers = ["accept", "accept-language", "traceparent"]
    "#;

    #[test]
    fn a_try_is_known_again_whatever_its_route_lists_by_then() {
        let headers = HeaderMap::from_iter([(http::header::ACCEPT, JSON)]);
        let request = Request::new(Method::POST, "/job", &headers, "{}".into()).unwrap();
        let [listed, unlisted, withdrawn] =
            [ROUTE, &ROUTE.replace(r#""accept", "#, ""), ""].map(|route| {
                let table = PriceTable::from_toml(&format!("{SAMPLE_PRICES}{route}")).unwrap();
                request.likeness(
                    (&table, Kind::Free),
                    &DeploymentId([0; 32]),
                    &Options::default(),
                    "",
                )
            });
        assert_ne!(listed.own, unlisted.own);
        assert_eq!([unlisted.whole, withdrawn.whole], [listed.whole; 2]);
    }

    #[test]
    fn tries_are_alike_in_all_that_is_not_sent_and_differ_in_all_that_is() {
        let table = PriceTable::from_toml(&format!("{SAMPLE_PRICES}{ROUTE}")).unwrap();
        let options =
            Options { allow_headers: vec!["accept-language".into()], ..Options::default() };
        for key in ["", "order-1"] {
            let likeness = |target: &str, (name, value): (&'static str, &str), app| {
                let mut headers = HeaderMap::new();
                headers.insert(KEY_HEADER, key.parse().unwrap());
                headers.insert(name, value.parse().unwrap());
                let request = Request::new(Method::POST, target, &headers, "{}".into()).unwrap();
                request.likeness((&table, Kind::Free), &DeploymentId([0; 32]), &options, app).own
            };
            let traced = |trace| ("traceparent", trace);
            let first = likeness("/job?a=1", traced("1"), "ann");
            assert_eq!(first, likeness("/job?a=1", traced("2"), "ann"));
            let token = "0123456789abcdef";
            assert_eq!(
                first,
                likeness(&format!("/job?a=1&key={token}"), ("x-api-key", token), "ann")
            );
            for other in [
                likeness("/job?a=2", traced("1"), "ann"),
                likeness("/job?a=1", traced("1"), "bob"),
                likeness("/job?a=1", ("accept", "text/plain"), "ann"),
                likeness("/job?a=1", ("accept-language", "fr"), "ann"),
            ] {
                assert_ne!(first, other, "{key}");
            }
        }
    }
}
