//! Tags the ids of one reply, as it passes, with the server that it came from.

use std::sync::Arc;

use quietmeter_meter::dialect::headers::is_a_location;
use quietmeter_meter::ids::{Id, Ids, Tagger, Thing};

use super::tags::{Name, Tag, Tags};
use crate::http::Header;

/// Which ids of a call's reply get a tag.
pub(crate) struct Tagging {
    pub tags: Tags,
    pub ids: Ids,
    /// The call's cache salt, for the turn that continues it.
    pub salt: Option<u128>,
    /// With only one, an id needs a tag only to carry that salt.
    pub servers: Arc<[Name]>,
}

pub(super) struct Tagged {
    tagging: Tagging,
    server: Name,
    tagger: Tagger,
}

impl Tagging {
    /// Tags the reply's `headers`, and gives what does so in its body.
    pub(super) fn begin(self, server: Name, headers: &mut [Header]) -> Tagged {
        for (name, value) in headers.iter_mut().filter(|(name, _)| self.ids.are_in_header(name)) {
            let place = match is_a_location(name) {
                true => str::from_utf8(value).ok().and_then(|url| self.ids.in_url(url)),
                false => Some(0..value.len()).filter(|it| !it.is_empty()),
            };
            if let Some(std::ops::Range { start, end }) = place {
                let suffix = self.tags.suffix(&value[start..end], Tag { server, salt: None });
                *value = [&value[..end], suffix.as_bytes(), &value[end..]].concat().into();
            }
        }
        Tagged { tagger: Tagger::new(self.ids.clone()), tagging: self, server }
    }
}

impl Tagged {
    pub fn reads_bodies(&self) -> bool {
        self.tagging.ids != Ids::Download
    }

    /// Takes `data` from `from` on.
    pub fn feed(&mut self, data: &mut Vec<u8>, from: usize) {
        let Self { tagging: Tagging { tags, salt, servers, .. }, server, tagger } = self;
        tagger.feed(data, from, |id, thing| {
            let tag = Tag { server: *server, salt: salt.filter(|_| thing != Thing::Other) };
            (servers.len() > 1 || thing == Thing::Subject).then(|| match id {
                Id::Text(start) => tags.suffix(start, tag),
                Id::Number(digits) => tags.tag_number(digits, *server, servers),
            })
        });
    }
}
