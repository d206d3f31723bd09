//! The ids that a request names, and what follows from them: its server, its cache salt and its reply's tags.
//!
//! Tags come off before the request is priced, so what a backend gets is what was priced.

use quietmeter_meter::dialect::mcp;
use quietmeter_meter::ids::{Ids, Need};
use quietmeter_meter::{Api, Kind, Quote};

use crate::exchange::Request;
use crate::http::RequestHead;
use crate::upstream::{Name, Pool, Pools, Tag, Tagging, Tags, Wanted};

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

impl Named {
    /// Takes the tags off `request`, whose route deals in `ids`.
    pub fn take(tags: &Tags, ids: Option<Ids>, Request { head, body, .. }: &mut Request) -> Self {
        let mut named = Self::default();
        let Some(ids) = ids else { return named };
        let (mut kept, mut done) = (0, 0);
        for (place, need) in ids.in_body(body, Tags::may_be_in(body)) {
            let text = &body[place.clone()];
            let found = tags.find(text).filter(|(tag, _)| tag.end == text.len());
            if need == Need::Converses {
                let id = &text[..found.as_ref().map_or(text.len(), |(tag, _)| tag.start)];
                named.salt = named.salt.max(Some((need, tags.salt_of(id))));
            }
            let Some((tag, says)) = found.filter(|_| place.start >= done) else {
                named.has_bare |= need > Need::Uses;
                continue;
            };
            named.note(need, says);
            body.copy_within(done..place.start + tag.start, kept);
            (kept, done) = (kept + place.start + tag.start - done, place.end);
        }
        body.drain(kept..done);
        for (name, value) in &mut head.listed {
            match tags.find(value) {
                Some((tag, says)) => {
                    value.to_mut().drain(tag);
                    named.note(Need::Continues, says);
                }
                None => named.has_bare |= name == mcp::SESSION,
            }
        }
        // MCP's older transport names its session in the query.
        named.has_bare |= ids == Ids::Mcp && head.target.contains('?');
        named.take_from_target(tags, head);
        Self { ids: Some(ids), ..named }
    }

    fn take_from_target(&mut self, tags: &Tags, head: &mut RequestHead) {
        if !Tags::may_be_in(head.target.as_bytes()) {
            // Only a `POST` makes something new.
            self.has_bare |= head.method != "POST";
            return;
        }
        let mut bare = String::new();
        for step in head.target.split_inclusive(['/', '?', '=', '&']) {
            match tags.find(step.as_bytes()) {
                Some((tag, says)) => {
                    let is_in_path = !bare.contains('?');
                    self.note(if is_in_path { Need::Continues } else { Need::Uses }, says);
                    self.is_in_path |= is_in_path;
                    bare.extend([&step[..tag.start], &step[tag.end..]]);
                }
                None => bare.push_str(step),
            }
        }
        head.target = bare;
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
        let tagging = ids.map(|ids| Box::new(Tagging { tags: pools.tags, ids, salt, is_alone }));
        Placed { wanted, tagging }
    }
}
