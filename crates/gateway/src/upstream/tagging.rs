//! Tags the ids of one reply, as it passes, with the server that it came from.

use quietmeter_meter::dialect::headers::is_a_location;
use quietmeter_meter::ids::{Ids, Tagger, Thing};

use super::tags::{Name, Tag, Tags};
use crate::http::Header;

/// Which ids of a call's reply get a tag.
pub(crate) struct Tagging {
    pub tags: Tags,
    pub ids: Ids,
    /// The call's cache salt, for the turn that continues it.
    pub salt: Option<u128>,
    /// There is only one server, so an id needs a tag only to carry that salt.
    pub is_alone: bool,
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
            // In a URL, the id is the last step of the path.
            let (mut start, mut end) = (0, value.len());
            if is_a_location(name) {
                end = value.iter().position(|it| b"?#".contains(it)).unwrap_or(end);
                start = value[..end].iter().rposition(|it| *it == b'/').map_or(0, |at| at + 1);
            }
            if start < end {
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
        let Self { tagging: Tagging { tags, salt, is_alone, .. }, server, tagger } = self;
        tagger.feed(data, from, |id, thing| {
            let tag = Tag { server: *server, salt: salt.filter(|_| thing != Thing::Other) };
            (!*is_alone || thing == Thing::Subject).then(|| tags.suffix(id, tag))
        });
    }
}
