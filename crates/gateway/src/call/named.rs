//! The ids that a request names, and what follows from them: its server, its cache salt and its reply's tags.
//!
//! Tags come off before the request is priced, so what a backend gets is what was priced.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use quietmeter_meter::dialect::mcp;
use quietmeter_meter::ids::{Ids, Need};
use quietmeter_meter::{Api, Kind, Quote};

use crate::exchange::Request;
use crate::http::RequestHead;
use crate::upstream::{Name, Opened, Pool, Pools, Tag, Tagging, Tags, Wanted};

/// A caller's own long numbers end the search for tagged ones: under a key after so many of its members, and
/// anywhere after so many keys.
const OWN_MEMBERS: u8 = 4;
const OWN_KEYS: usize = 64;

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

/// The values of `body` that may be ids. A number has room for only a weak check, which some of a caller's own
/// would pass. So the long numbers of one member count only if all of them do.
fn values(tags: &Tags, servers: &[Name], ids: &Ids, body: &[u8]) -> Vec<(Range<usize>, Need)> {
    let (mut misses, mut own) = (BTreeMap::new(), BTreeSet::new());
    // By the place of its key: the numbers of a member that have passed, until one fails.
    let mut members = BTreeMap::new();
    let mut values = ids.in_body(body, ids.are_listed() || Tags::may_be_in(body), |key, place| {
        if !Tags::may_be_a_number(&body[place.clone()]) {
            return Tags::may_be_in(&body[place]);
        } else if misses.len() == OWN_KEYS || misses.get(key) == Some(&OWN_MEMBERS) {
            return false;
        }
        let passed = members.entry(key.as_ptr().addr()).or_insert(Some(Vec::new()));
        let fails = |_: &mut Vec<usize>| tags.open_value(body, place.clone(), servers).is_none();
        if let Some(earlier) = passed.take_if(fails) {
            own.extend(earlier);
            *misses.entry(key).or_insert(0) += 1;
        }
        passed.as_mut().map(|it| it.push(place.start)).is_some()
    });
    values.retain(|(place, _)| !own.contains(&place.start));
    values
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
        let mut found = Vec::new();
        for (place, need) in values(tags, servers, &ids, body) {
            let opened = tags.open_value(body, place.clone(), servers);
            if need == Need::Converses {
                let end = opened.as_ref().map_or(place.end, |it| it.place.start.max(place.start));
                named.salt = named.salt.max(Some((need, tags.salt_of(&body[place.start..end]))));
            }
            named.has_bare |= opened.is_none() && need > Need::Uses;
            found.extend(opened.inspect(|it| named.note(need, it.tag)));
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
        let found = tags.open_all(head.target.as_bytes(), servers);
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
        let ids = ids.filter(|_| !is_alone || salt.is_some());
        let tagging = ids.map(|ids| {
            Box::new(Tagging { tags: pools.tags, ids, salt, servers: pools.names.clone() })
        });
        Placed { wanted, tagging }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many ids are found in `body`, where `N` is a number that passes the check.
    fn found_in(body: &str) -> usize {
        let tags = Tags::new(&[1; 32]);
        let servers = [tags.name(("a:1", ""))];
        let body = body.replace('N', &tags.tag_number(b"7", servers[0], &servers));
        let ids = Ids::Listed { places: vec!["/job".into()], sold: Vec::new() };
        values(&tags, &servers, &ids, body.as_bytes()).len()
    }

    #[test]
    fn a_number_that_passes_by_chance_among_a_callers_own_is_no_id() {
        let own = 1u64 << 52;
        assert_eq!(found_in(&format!(r#"{{"hashes":[N,{own},N],"jobs":[N,5,[N]]}}"#)), 2);
    }

    #[test]
    #[should_panic(expected = "taken for an id")]
    fn nor_is_one_that_stands_alone() {
        assert!(found_in(r#"{"seed":N}"#) == 0, "a seed was taken for an id");
    }
}
