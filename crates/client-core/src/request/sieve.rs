//! Lets through the fields of a request that are known not to name its sender, at every depth (P2).

use std::collections::BTreeSet;

use quietmeter_meter::dialect::fields::{Field, Inside};
use quietmeter_meter::dialect::headers::is_plain;
use quietmeter_meter::scan::{entries, items};

use crate::error::{Error, Result};
use crate::options::Options;

/// No API has settings that lie deeper.
const DEPTH: usize = 24;

/// Judges the fields of one request, and remembers those that did not pass.
pub(super) struct Sieve<'a> {
    options: &'a Options,
    dropped: BTreeSet<String>,
    unknown: BTreeSet<String>,
}

impl<'a> Sieve<'a> {
    pub fn new(options: &'a Options) -> Self {
        Self { options, dropped: BTreeSet::new(), unknown: BTreeSet::new() }
    }

    fn allows(&self, name: &str) -> bool {
        self.options.allow_fields.iter().any(|allowed| allowed == name)
    }

    pub fn passes(&mut self, name: &str, class: Field) -> bool {
        let list = match class {
            Field::Harmless => return true,
            _ if self.allows(name) => return true,
            Field::Unknown if !self.options.drop_unknown_fields => &mut self.unknown,
            Field::Unknown | Field::Identifying => &mut self.dropped,
        };
        list.insert(format!("{name:?}"));
        false
    }

    /// The valid JSON of the top-level field `name`, without its members that do not pass. `None` if all do.
    pub fn inside(&mut self, name: &str, json: &str) -> Option<String> {
        let inside = Inside::of_field(name).filter(|_| !self.allows(name))?;
        let json = self.sift(json.as_bytes(), inside, DEPTH)?;
        Some(String::from_utf8(json).expect("it was cut between its values"))
    }

    fn sift(&mut self, json: &[u8], inside: Inside, depth: usize) -> Option<Vec<u8>> {
        let (ends, mut kept, mut is_changed) = ([json[0], json[json.len() - 1]], Vec::new(), false);
        if !matches!(ends[0], b'{' | b'[') {
            return None;
        } else if depth == 0 {
            return (!self.passes("(nested too deep)", Field::Unknown)).then(|| b"null".into());
        }
        for item in items(json) {
            let sifted = inside.of_item(item).and_then(|it| self.sift(item, it, depth - 1));
            kept.push((None, item, sifted));
        }
        for (key, value) in entries(json) {
            let name = serde_json::from_slice(&[b"\"", key, b"\""].concat());
            let name: String = name.unwrap_or_else(|_| key.escape_ascii().to_string());
            let class = match inside.class(&name) {
                Field::Unknown if has_no_room(value) => Field::Harmless,
                class => class,
            };
            if !self.passes(&name, class) {
                is_changed = true;
                continue;
            }
            let inner = inside.of_member(&name, value).filter(|_| !self.allows(&name));
            kept.push((Some(key), value, inner.and_then(|it| self.sift(value, it, depth - 1))));
        }
        (is_changed || kept.iter().any(|(_, _, sifted)| sifted.is_some())).then(|| {
            let write = |(key, value, sifted): &(Option<&[u8]>, &[u8], Option<Vec<u8>>)| {
                let value = sifted.as_deref().unwrap_or(value);
                key.map_or(value.into(), |key| [b"\"", key, b"\":", value].concat())
            };
            [&ends[..1], &Vec::from_iter(kept.iter().map(write)).join(&b','), &ends[1..]].concat()
        })
    }

    /// The names of the fields that were dropped, unless one is unknown.
    pub fn finish(self) -> Result<Vec<String>> {
        match &Vec::from_iter(self.unknown)[..] {
            [] => Ok(self.dropped.into_iter().collect()),
            [one] => Err(Error::UnknownFields(format!("the field {one}"))),
            many => Err(Error::UnknownFields(format!("the fields {}", many.join(", ")))),
        }
    }
}

/// Whether a value is too plain to be a name: a switch, a small number, a known word or nothing.
fn has_no_room(json: &[u8]) -> bool {
    let is_framing = |it: &u8| b"\"[]{}".contains(it) || it.is_ascii_whitespace();
    json.len() <= 64 && is_plain(&Vec::from_iter(json.iter().copied().filter(|it| !is_framing(it))))
}
