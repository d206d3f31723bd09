//! Where requests and replies hold the ids of things that one server keeps, such as a response or a file.
//!
//! A gateway tags each such id with its server on the way out, and reads the tag when the id comes back.

use std::ops::Range;

use memchr::memchr;

use crate::dialect::mcp;
use crate::table::Route;
use crate::walk::{Value, Walker};
use crate::{Api, limits, scan};

/// The vendors' collections of stored things, as a path has them after `/v1/`.
const COLLECTIONS: [&str; 9] = [
    "batches",
    "containers",
    "conversations",
    "files",
    "messages/batches",
    "responses",
    "uploads",
    "vector_stores",
    "videos",
];
const DOWNLOADS: [&str; 2] = ["/content", "/results"];

/// JSON pointers into a reply or an event, in which `*` stands for any index.
const OF_RESPONSES: [&str; 4] =
    ["/id", "/previous_response_id", "/response/id", "/response/previous_response_id"];
const OF_ITEMS: [&str; 4] = ["/item/id", "/item_id", "/output/*/id", "/response/output/*/id"];
const OF_OTHERS: [&str; 6] = [
    "/conversation/id",
    "/error_file_id",
    "/file/id",
    "/input_file_id",
    "/output_file_id",
    "/response/conversation/id",
];
const OF_MCP: [&str; 3] = ["/result/requestState", "/result/task/taskId", "/result/taskId"];

/// Which ids the calls of a route deal in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ids {
    /// Its requests may name ids from elsewhere, and its replies make none.
    Borrowed,
    /// Those of the vendors' responses, files, batches and the like.
    Stored,
    /// The same in its requests, and none in its replies, which are a user's own data.
    Download,
    /// An MCP server's sessions and tasks.
    Mcp,
    /// Those at the pointers and in the headers that the route's `ids` lists.
    Listed(Vec<String>),
}

/// What a request needs of an id that it names. A later one decides over an earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// Perhaps nothing, since a transcript repeats the ids of its items beside their content.
    Mentions,
    /// The thing itself, such as a file.
    Uses,
    /// A stored conversation, whose id stays the same from turn to turn.
    Converses,
    /// What the call is about, such as the turn before it or a batch's file.
    Continues,
}

/// What kind of thing an id in a reply stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Thing {
    /// The object that the call is about, or the response before it.
    Subject,
    /// A part of a response.
    Item,
    /// Anything that outlives a conversation.
    Other,
}

impl Ids {
    pub(crate) fn of(route: &Route, path: &str) -> Option<Self> {
        let is_stored = path.split_once("/v1/").is_some_and(|(_, rest)| {
            let is_in = |name| {
                rest.strip_prefix(name).is_some_and(|it| it.is_empty() || it.starts_with('/'))
            };
            COLLECTIONS.into_iter().any(is_in)
        });
        match &route.ids {
            Some(listed) => Some(Self::Listed(listed.clone())),
            None if route.reply_headers.iter().any(|name| name == mcp::SESSION) => Some(Self::Mcp),
            None if route.api == Api::JsonRpc => None,
            None if is_stored && DOWNLOADS.iter().any(|it| path.ends_with(it)) => {
                Some(Self::Download)
            }
            None if is_stored || route.api == Api::OpenaiResponses => Some(Self::Stored),
            None => route.api.is_for_models().then_some(Self::Borrowed),
        }
    }

    /// Whether what it names is kept by one server. `ids = []` says that all share it.
    pub fn are_kept_apart(&self) -> bool {
        !matches!(self, Self::Listed(places) if places.is_empty()) && *self != Self::Borrowed
    }

    /// Whether this reply header holds one.
    pub fn are_in_header(&self, name: &str) -> bool {
        match self {
            Self::Mcp => name == mcp::SESSION,
            Self::Listed(places) => places.iter().any(|it| it.eq_ignore_ascii_case(name)),
            _ => false,
        }
    }

    fn at(&self, pointer: &[u8]) -> Option<Thing> {
        let is_among = |patterns: &[&str]| patterns.iter().any(|it| fits(it, pointer));
        match self {
            Self::Stored if !pointer.ends_with(b"id") => None,
            Self::Stored if is_among(&OF_RESPONSES) => Some(Thing::Subject),
            Self::Stored if is_among(&OF_ITEMS) => Some(Thing::Item),
            Self::Stored => is_among(&OF_OTHERS).then_some(Thing::Other),
            Self::Mcp => is_among(&OF_MCP).then_some(Thing::Other),
            Self::Listed(places) => {
                places.iter().any(|it| fits(it, pointer)).then_some(Thing::Other)
            }
            Self::Borrowed | Self::Download => None,
        }
    }

    /// The strings of a request's JSON that may be ids, in order and without their quotes. Those below
    /// the top level are looked for only if it `has_tags`.
    pub fn in_body(&self, body: &[u8], has_tags: bool) -> Vec<(Range<usize>, Need)> {
        let mut found = Vec::new();
        let mut add = |value: &[u8], need| {
            if let Some(text) = scan::text(value).filter(|_| found.len() < limits::NAMED_IDS) {
                let start = text.as_ptr().addr() - body.as_ptr().addr();
                found.push((start..start + text.len(), need));
            }
        };
        for (key, value) in scan::entries(body).take_while(|_| *self == Self::Stored) {
            match key {
                b"previous_response_id" | b"input_file_id" => add(value, Need::Continues),
                b"conversation" => add(scan::member(value, "id").unwrap_or(value), Need::Converses),
                _ => {}
            }
        }
        let is_json = matches!(body.trim_ascii_start(), [b'{' | b'[', ..]);
        for it in scan::mentions(body).take_while(|_| has_tags && is_json) {
            match (self, it.key) {
                (Self::Mcp, b"requestState" | b"taskId") => add(it.onward, Need::Uses),
                (Self::Mcp, _) => {}
                (_, b"id" | b"item_id") => add(it.onward, Need::Mentions),
                (_, [.., b'_', b'i', b'd'] | [.., b'I', b'd']) => add(it.onward, Need::Uses),
                (_, [.., b'_', b'i', b'd', b's'] | [.., b'I', b'd', b's'])
                    if is_of_texts(it.onward) =>
                {
                    let texts = scan::items(it.onward).take_while(|it| it.starts_with(b"\""));
                    texts.for_each(|text| add(text, Need::Uses))
                }
                _ => {}
            }
        }
        found.sort_by_key(|(place, need)| (place.start, std::cmp::Reverse(*need)));
        found.dedup_by_key(|(place, _)| place.start);
        found
    }
}

/// Lists inside lists would each be read to their ends.
fn is_of_texts(list: &[u8]) -> bool {
    list.strip_prefix(b"[").is_some_and(|it| it.trim_ascii_start().starts_with(b"\""))
}

fn fits(pattern: &str, pointer: &[u8]) -> bool {
    let mut steps = pointer.split(|byte| *byte == b'/');
    let mut is_next =
        |it: &str| steps.next().is_some_and(|step| it == "*" || it.as_bytes() == step);
    pattern.split('/').all(&mut is_next) && steps.next().is_none()
}

/// Lengthens the ids of a reply as it passes, in pieces of any size, and holds nothing back.
pub struct Tagger {
    ids: Ids,
    walker: Walker,
}

impl Tagger {
    /// For one reply, which is a JSON document, JSON lines or events.
    pub fn new(ids: Ids) -> Self {
        Self { ids, walker: Walker::default() }
    }

    /// Takes `data` from `from` on. `tag` is given the start of each id, and says what to append to it.
    pub fn feed(
        &mut self,
        data: &mut Vec<u8>,
        from: usize,
        mut tag: impl FnMut(&[u8], Thing) -> Option<String>,
    ) {
        let (Self { ids, walker }, mut at, mut tags) = (self, from, Vec::new());
        // A string is reported at its closing quote, so each quote is fed by itself.
        while let Some(run) = memchr(b'"', &data[at..]) {
            walker.feed(&data[at..at + run], |_, _, _| ());
            walker.feed(b"\"", |_, pointer, value| {
                if let (Value::Scalar(id @ [_, ..]), Some(thing)) = (value, ids.at(pointer)) {
                    tags.extend(tag(id, thing).map(|tag| (at + run, tag)));
                }
            });
            at += run + 1;
        }
        walker.feed(&data[at..], |_, _, _| ());
        let Some(&(first, _)) = tags.first() else { return };
        let (rest, mut done) = (data.split_off(first), 0);
        for (end, tag) in tags {
            data.extend_from_slice(&rest[done..end - first]);
            data.extend_from_slice(tag.as_bytes());
            done = end - first;
        }
        data.extend_from_slice(&rest[done..]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_ids_grow_however_the_bytes_are_split() {
        let reply = concat!(
            "event: response.created\n",
            r#"data: {"response":{"id":"r1<Subject>","conversation":{"id":"c<Other>"},"previous_response_id":null,"#,
            r#""metadata":{"id":"m"},"output":[{"id":"i<Item>","text":"{\"id\":\"t\"}"}]}}"#,
            "\n\n: \"id\":\"x\"\n",
            r#"data: {"item_id" : "i<Item>","id":7,"delta":"\\"}"#,
            "\n\n",
        );
        let bare = ["<Subject>", "<Item>", "<Other>"]
            .iter()
            .fold(reply.to_owned(), |it, tag| it.replace(tag, ""));
        for size in 1..bare.len() {
            let (mut tagger, mut data) = (Tagger::new(Ids::Stored), Vec::new());
            for piece in bare.as_bytes().chunks(size) {
                let from = data.len();
                data.extend(piece);
                tagger.feed(&mut data, from, |_, thing| Some(format!("<{thing:?}>")));
            }
            assert_eq!(String::from_utf8(data).unwrap(), reply);
        }
    }

    #[test]
    fn a_request_names_ids_only_under_their_keys() {
        let body = r#"{"conversation":{"id":"a"},"input":[{"id":"b","text":"x","file_id":"c"},
            {"text":"{\"file_id\":\"x\"}","conversation":"x"}],"file_ids":["d","e"],"previous_response_id":"f"}"#;
        let found = |has_tags| {
            let all = Ids::Stored.in_body(body.as_bytes(), has_tags).into_iter();
            Vec::from_iter(all.map(|(place, need)| format!("{} {need:?}", &body[place]))).join(", ")
        };
        assert_eq!(found(false), "a Converses, f Continues");
        assert_eq!(found(true), "a Converses, b Mentions, c Uses, d Uses, e Uses, f Continues");
    }
}
