//! The ids that a request names, and what follows from them: its server, its cache salt and its reply's tags.
//!
//! Tags come off before the request is priced, so what a backend gets is what was priced.

use std::ops::Range;

use quietmeter_meter::dialect::mcp;
use quietmeter_meter::ids::{Ids, Need};
use quietmeter_meter::{Api, Kind, Quote};

use crate::exchange::Request;
use crate::http::RequestHead;
use crate::upstream::{Name, Opened, Pool, Pools, Tag, Tagging, Tags, Wanted};

/// So many values of a request are searched for an id inside them, as a URL has one. None has a space, or is longer.
const SEARCHED_VALUES: usize = 64;
const SEARCHED_BYTES: usize = 2048;

/// What a request's ids say.
#[derive(Default)]
pub struct Named {
    ids: Option<Ids>,
    server: Option<(Need, Name)>,
    salt: Option<(Need, u128)>,
    /// The server is that of an id in the path, where no model can be named.
    is_in_path: bool,
    /// It needs something whose id has no tag, as from the time when there was one server.
    has_bare: bool,
}

/// Where a call goes, and what is done to it and to its reply for that.
pub struct Placed {
    pub wanted: Wanted,
    pub tagging: Option<Box<Tagging>>,
}

/// `found` is in the order of its places in `text`.
fn take_off(text: &mut Vec<u8>, found: Vec<Opened>) {
    let (mut kept, mut done) = (0, 0);
    for Opened { place, bare, .. } in found {
        let Some(between) = place.start.checked_sub(done) else { continue };
        text.copy_within(done..place.start, kept);
        text[kept + between..][..bare.len()].copy_from_slice(bare.as_bytes());
        (kept, done) = (kept + between + bare.len(), place.end);
    }
    text.drain(kept..done);
}

/// The values of `body` that may be ids.
fn values(ids: &Ids, body: &[u8]) -> Vec<(Range<usize>, Need)> {
    ids.in_body(body, ids.are_listed() || Tags::may_be_in(body), |key, place| {
        let value = &body[place];
        Tags::may_be_in(value) || (Tags::may_be_a_number(value) && ids.may_be_numbered(key))
    })
}

/// The tags inside the value at `place`, unless that is prose.
fn inside(tags: &Tags, body: &[u8], place: Range<usize>) -> Vec<Opened> {
    let value = &body[place.clone()];
    let is_a_name = value.len() <= SEARCHED_BYTES && !value.contains(&b' ');
    let mut found = if is_a_name { tags.open_all(value, &[]) } else { Vec::new() };
    found
        .iter_mut()
        .for_each(|it| it.place = place.start + it.place.start..place.start + it.place.end);
    found
}

/// The tags in a request's path and query.
fn in_target(tags: &Tags, servers: &[Name], ids: &Ids, target: &str) -> Vec<Opened> {
    let mut found = tags.open_all(target.as_bytes(), servers);
    found.retain(|Opened { place, bare, .. }| {
        let pair =
            target[..place.start].split_once('?').and_then(|(_, query)| query.rsplit('&').next());
        let name = pair.and_then(|it| it.split_once('=')).map(|(name, _)| name.as_bytes());
        bare.is_empty() || name.is_none_or(|name| ids.may_be_numbered(name))
    });
    found
}

impl Named {
    /// Takes the tags off `request`, whose route deals in `ids`.
    pub fn take(
        tags: &Tags,
        servers: &[Name],
        ids: Option<Ids>,
        Request { head, body, .. }: &mut Request,
    ) -> Self {
        let mut named = Self::default();
        let Some(ids) = ids else { return named };
        let servers = if ids.are_listed() { servers } else { &[] };
        let (mut found, mut searches) = (Vec::new(), 0..SEARCHED_VALUES);
        for (place, need) in values(&ids, body) {
            let opened = tags.open_value(body, place.clone(), servers);
            if need == Need::Converses {
                let end = opened.as_ref().map_or(place.end, |it| it.place.start.max(place.start));
                named.salt = named.salt.max(Some((need, tags.salt_of(&body[place.start..end]))));
            }
            named.has_bare |= opened.is_none() && need > Need::Uses;
            let opened = match opened {
                None if need <= Need::Uses && searches.next().is_some() => {
                    inside(tags, body, place)
                }
                whole => Vec::from_iter(whole),
            };
            found.extend(opened.into_iter().inspect(|it| named.note(need, it.tag)));
        }
        take_off(body, found);
        for (name, value) in &mut head.listed {
            let found = tags.open_all(value, servers);
            named.has_bare |= found.is_empty() && name == mcp::SESSION;
            found.iter().for_each(|it| named.note(Need::Continues, it.tag));
            take_off(value.to_mut(), found);
        }
        // MCP's older transport names its session in the query.
        named.has_bare |= ids == Ids::Mcp && head.target.contains('?');
        let found = in_target(tags, servers, &ids, &head.target);
        // Only a `POST` makes something new.
        named.has_bare |= found.is_empty() && head.method != "POST";
        for Opened { place, tag, .. } in &found {
            let is_in_path = !head.target.as_bytes()[..place.start].contains(&b'?');
            named.note(if is_in_path { Need::Continues } else { Need::Uses }, *tag);
            named.is_in_path |= is_in_path;
        }
        let mut target = std::mem::take(&mut head.target).into_bytes();
        take_off(&mut target, found);
        head.target = String::from_utf8(target).expect("tags are ASCII");
        Self { ids: Some(ids), ..named }
    }

    /// Of ids that are needed alike, the last counts.
    fn note(&mut self, need: Need, Tag { server, salt }: Tag) {
        if self.server.is_none_or(|(held, _)| held <= need) {
            self.server = Some((need, server));
        }
        if self.salt.is_none_or(|(held, _)| held <= need) {
            self.salt = salt.map(|salt| (need, salt)).or(self.salt);
        }
    }

    /// The pool of the server that has the thing in the request's path, if that is not `usual`. A response
    /// is made in its model's pool, and fetched with no model.
    pub fn pool<'a>(&self, pools: &'a Pools, usual: &'a Pool, head: &RequestHead) -> &'a Pool {
        let server = self.server.filter(|(_, it)| self.is_in_path && !usual.has(*it));
        server.and_then(|(_, it)| pools.with(it, &head.target)).unwrap_or(usual)
    }

    /// Also gives `quote` the salt that the call runs under.
    pub fn place(self, pools: &Pools, pool: &Pool, quote: &mut Quote) -> Placed {
        let asked = quote.isolation.salt();
        let salt = self.salt.map(|(_, salt)| salt);
        quote.isolation = quote.isolation.under(salt, rand::random());
        let ids = self.ids.filter(Ids::are_kept_apart);
        let is_gone = |name| pools.servers().all(|server| server.name != name);
        let wanted = match self.server {
            Some((Need::Mentions, name)) if pool.has(name) => Wanted::Preferably(name),
            Some((need, name)) if need > Need::Mentions && (pool.has(name) || is_gone(name)) => {
                Wanted::Only(name)
            }
            _ if quote.is_stateful => Wanted::Lowest,
            _ if self.has_bare && ids == Some(Ids::Mcp) => Wanted::Lowest,
            _ if self.has_bare && ids.is_some() => Wanted::First,
            _ => salt.or(asked).map_or(Wanted::Any, Wanted::Salt),
        };
        let is_alone = pools.has_one_server();
        let salt = match quote.kind {
            Kind::Paid(Api::OpenaiResponses) => quote.isolation.salt_to_carry(),
            _ => salt,
        };
        let may_sign = matches!(quote.kind, Kind::Paid(Api::AnthropicMessages | Api::OpenaiChat));
        let (ids, salt) = match (ids, quote.isolation.salt_of_line()) {
            (None, Some(line)) if may_sign => (Some(Ids::Signed), Some(line)),
            (ids, _) => (ids.filter(|_| !is_alone || salt.is_some()), salt),
        };
        let tagging = ids.map(|ids| {
            Box::new(Tagging { tags: pools.tags, ids, salt, servers: pools.names.clone() })
        });
        Placed { wanted, tagging }
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_meter::PriceTable;

    use super::*;

    /// How many ids are found in a request with this query and body, where `N` is a number that passes the check.
    fn found_in(setting: &str, query: &str, body: &str) -> usize {
        let tags = Tags::new(&[1; 32]);
        let servers = [tags.name(("a:1", ""))];
        let number = tags.tag_number(b"7", servers[0], &servers);
        let route = "path = '/renders'\napi = 'per-call'\nprice = 1\nids = ['/job']";
        let prices =
            PriceTable::from_toml(&format!("base_fee = 1\n[[routes]]\n{route}\n{setting}"));
        let ids = prices.unwrap().ids("POST", "/renders").unwrap();
        let [target, body] =
            [&format!("/renders?{query}"), body].map(|it| it.replace('N', &number));
        values(&ids, body.as_bytes()).len() + in_target(&tags, &servers, &ids, &target).len()
    }

    #[test]
    fn a_number_is_an_id_only_in_a_field_that_is_named_after_one() {
        let body = r#"{"hashes":[N,N],"jobs":[N,5,[N]],"renderId":N,"after":{"id":N}}"#;
        assert_eq!(found_in("", "job_id=N", body), 5);
        assert_eq!(found_in("id_fields = ['hashes']", "job_id=N&hashes=N", body), 3);
    }

    #[test]
    fn nor_is_one_that_stands_alone() {
        for body in [r#"{"seed":N}"#, r#"{"user_id":"N"}"#, "seed=N"] {
            assert_eq!(found_in("", "seed=N", body), 0, "a seed was taken for an id");
        }
    }
}
