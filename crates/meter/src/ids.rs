//! Where requests and replies hold the ids of things that one server keeps, such as a response or a file.
//!
//! A gateway tags each such id with its server on the way out, and reads the tag when the id comes back.

use std::ops::Range;

use memchr::memchr;

use crate::dialect::{mcp, rpc};
use crate::form::Form;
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
const OF_MCP: [&str; 10] = [
    "/error/data/taskId",
    "/params/_meta/io.modelcontextprotocol~1related-task/taskId",
    "/params/notifications/taskIds/*",
    "/params/task/taskId",
    "/params/taskId",
    "/result/_meta/io.modelcontextprotocol~1related-task/taskId",
    "/result/requestState",
    "/result/task/taskId",
    "/result/taskId",
    "/result/tasks/*/taskId",
];
/// Where Anthropic's API, and the proxies that put it into chats, have what a model has signed.
const OF_THINKING: [&str; 9] = [
    "/choices/*/delta/reasoning_details/*/signature",
    "/choices/*/delta/thinking_blocks/*/signature",
    "/choices/*/message/reasoning_details/*/signature",
    "/choices/*/message/thinking_blocks/*/signature",
    "/content/*/data",
    "/content/*/signature",
    "/content_block/data",
    "/content_block/signature",
    "/delta/signature",
];
/// In the vendors' APIs, the keys of what a user writes. An id there is only text, and stays as it is.
const OF_TEXTS: [&[u8]; 8] =
    [b"arguments", b"content", b"input", b"instructions", b"output", b"prompt", b"system", b"text"];
/// A number of 128 bits has no more.
const ID_DIGITS: usize = 39;
/// Of objects in a request. The search for ids ends at a deeper one.
const NESTING: usize = 1024;

/// Which ids the calls of a route deal in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ids {
    /// Its requests may name ids from elsewhere, and its replies make none.
    Borrowed,
    /// The same on a route that is no model's, where any value may be one.
    Foreign,
    /// Those of a model's signed thinking, which holds only under the prompt's first line.
    Signed,
    /// Those of the vendors' responses, files, batches and the like.
    Stored,
    /// The same in its requests, and none in its replies, which are a user's own data.
    Download,
    /// An MCP server's sessions and tasks.
    Mcp,
    /// Those of an API of the provider's own.
    Listed {
        /// The pointers and the headers that the route's `ids` lists.
        places: Vec<String>,
        /// The paths of all routes, since a URL with a tag must still lead to one.
        sold: Vec<String>,
        numbered: Numbered,
    },
}

/// The fields of a request in which a number may be a tagged id. Its check is too short to tell it from any other number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Numbered {
    /// The route's `id_fields`.
    Declared(Vec<String>),
    /// Those that are named after one of these things, as `job`, `jobs` and `jobId` are after `job`.
    After(Vec<Vec<u8>>),
}

impl Numbered {
    fn of(route: &Route, all: &[Route]) -> Self {
        let things = || {
            let places =
                all.iter().filter_map(|it| Some(it.ids.as_ref()?.iter().chain([&it.path])));
            let steps = places.flatten().flat_map(|it| it.split('/'));
            Self::After(steps.map(|it| thing_in(it.as_bytes())).collect())
        };
        route.id_fields.clone().map_or_else(things, Self::Declared)
    }
}

/// A name less its case, its marks, and an ending such as `s` or `_ids`.
fn thing_in(name: &[u8]) -> Vec<u8> {
    let letters = Vec::from_iter(
        name.iter().filter(|it| it.is_ascii_alphanumeric()).map(u8::to_ascii_lowercase),
    );
    let one = letters.strip_suffix(b"s").unwrap_or(&letters);
    one.strip_suffix(b"id").unwrap_or(one).into()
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
    pub(crate) fn of(route: &Route, path: &str, all: &[Route]) -> Self {
        let is_stored = path.split_once("/v1/").is_some_and(|(_, rest)| {
            let is_in = |name| {
                rest.strip_prefix(name).is_some_and(|it| it.is_empty() || it.starts_with('/'))
            };
            COLLECTIONS.into_iter().any(is_in)
        });
        match &route.ids {
            Some(listed) => Self::Listed {
                places: listed.clone(),
                sold: all.iter().map(|it| it.path.clone()).collect(),
                numbered: Numbered::of(route, all),
            },
            None if route.reply_headers.iter().any(|name| name == mcp::SESSION) => Self::Mcp,
            None if route.api == Api::JsonRpc => Self::Foreign,
            None if is_stored && DOWNLOADS.iter().any(|it| path.ends_with(it)) => Self::Download,
            None if is_stored || route.api == Api::OpenaiResponses => Self::Stored,
            None => {
                if route.api.is_for_models() {
                    Self::Borrowed
                } else {
                    Self::Foreign
                }
            }
        }
    }

    /// Whether what it names is kept by one server. `ids = []` says that all share it.
    pub fn are_kept_apart(&self) -> bool {
        !matches!(self, Self::Listed { places, .. } if places.is_empty())
            && !matches!(self, Self::Borrowed | Self::Foreign)
    }

    /// Whether this reply header holds one.
    pub fn are_in_header(&self, name: &str) -> bool {
        match self {
            Self::Mcp => name == mcp::SESSION,
            Self::Listed { places, .. } => places.iter().any(|it| it.eq_ignore_ascii_case(name)),
            _ => false,
        }
    }

    /// Whether they may be numbers, and stand under any key of a request.
    pub fn are_listed(&self) -> bool {
        matches!(self, Self::Listed { .. })
    }

    /// Whether a number under this key of a request's JSON, form or query may be one.
    pub fn may_be_numbered(&self, key: &[u8]) -> bool {
        let Self::Listed { numbered, .. } = self else { return false };
        let key = key.strip_suffix(b"=").unwrap_or(key);
        match numbered {
            Numbered::Declared(names) => names.iter().any(|it| it.as_bytes() == key),
            Numbered::After(things) => things.contains(&thing_in(key)),
        }
    }

    /// The part of a reply's `url` that gets the tag: the last step of its path if that then still has a route,
    /// and otherwise the longest value in its query. `None` if it leads elsewhere, or names nothing.
    pub fn in_url(&self, url: &str) -> Option<Range<usize>> {
        let Self::Listed { sold, .. } = self else { return None };
        let target = url.split('#').next()?;
        let (mut path, query) = target.split_once('?').unwrap_or((target, ""));
        if let Some((_, rest)) = path.split_once("//").filter(|(before, _)| !before.contains('/')) {
            path = &rest[rest.find('/')?..];
        }
        let (steps, is_relative) = (path.trim_end_matches('/'), !path.starts_with('/'));
        let may_grow = match sold.iter().find(|it| crate::matches(it, path)) {
            _ if is_relative => query.is_empty(),
            Some(route) => route.ends_with('*') && crate::matches(route, steps),
            None => return None,
        };
        let step =
            steps.rsplit('/').next().filter(|it| may_grow && !matches!(*it, "" | "." | ".."));
        let values = query.split('&').map(|pair| pair.split_once('=').map_or(pair, |(_, it)| it));
        let part = step.or(values.max_by_key(|it| it.len())).filter(|it| !it.is_empty())?;
        Some(place_of(part.as_bytes(), url.as_bytes()))
    }

    fn at(&self, pointer: &[u8]) -> Option<Thing> {
        let is_among = |patterns: &[&str]| patterns.iter().any(|it| fits(it, pointer));
        match self {
            Self::Stored if !pointer.ends_with(b"id") => None,
            Self::Stored if is_among(&OF_RESPONSES) => Some(Thing::Subject),
            Self::Stored if is_among(&OF_ITEMS) => Some(Thing::Item),
            Self::Stored => is_among(&OF_OTHERS).then_some(Thing::Other),
            Self::Signed => is_among(&OF_THINKING).then_some(Thing::Subject),
            Self::Mcp => is_among(&OF_MCP).then_some(Thing::Other),
            Self::Listed { places, .. } => {
                places.iter().any(|it| fits(it, pointer)).then_some(Thing::Other)
            }
            Self::Borrowed | Self::Foreign | Self::Download => None,
        }
    }

    /// The values of a request's JSON or form that may be ids, in order and without their quotes. Those below
    /// the top level are looked for only if it `has_tags`.
    /// `counts` is asked about each of those, with its key.
    pub fn in_body<'a>(
        &self,
        body: &'a [u8],
        has_tags: bool,
        mut counts: impl FnMut(&'a [u8], Range<usize>) -> bool,
    ) -> Vec<(Range<usize>, Need)> {
        if !matches!(body.trim_ascii_start(), [b'{' | b'[', ..]) {
            let values = if has_tags { values_of_form(body) } else { Vec::new() };
            let values = values.into_iter().filter(|(key, it)| counts(key, place_of(it, body)));
            return values.map(|(_, it)| (place_of(it, body), Need::Uses)).collect();
        }
        // Each filter of a batch has a server of its own, so those tags come off later.
        let is_called = |method: &&str| memchr::memmem::find(body, method.as_bytes()).is_some();
        if has_tags && *self == Self::Foreign && rpc::NAME_FILTERS.iter().any(is_called) {
            return Vec::new();
        }
        let mut found = Vec::new();
        let mut add = |key: Option<&'a [u8]>, value: &[u8], need| {
            let number = || Some(&value[..scan::value_len(value)?]).filter(|it| is_a_number(it));
            let id = if value.first().is_some_and(u8::is_ascii_digit) {
                number()
            } else {
                scan::text(value)
            };
            // Only these say something with no tag.
            let counts = |id: &&[u8]| {
                need > Need::Uses || counts(key.unwrap_or_default(), place_of(id, body))
            };
            if let Some(id) = id.filter(|_| found.len() < limits::NAMED_IDS).filter(counts) {
                found.push((place_of(id, body), need));
            }
        };
        for (key, value) in scan::entries(body).take_while(|_| *self == Self::Stored) {
            match key {
                b"previous_response_id" | b"input_file_id" => add(None, value, Need::Continues),
                b"conversation" => {
                    add(None, scan::member(value, "id").unwrap_or(value), Need::Converses)
                }
                _ => {}
            }
        }
        // The server gives it back as it was sent.
        let is_echoed = |key: &[u8]| key == b"metadata" && !self.are_listed() && *self != Self::Mcp;
        for (key, value) in scalars(if has_tags { body } else { &[] }, is_echoed) {
            match (self, key) {
                (Self::Listed { .. }, _) => add(key, value, Need::Uses),
                (Self::Mcp, Some(b"requestState" | b"taskId" | b"taskIds")) => {
                    add(key, value, Need::Uses)
                }
                (Self::Mcp, _) => add(key, value, Need::Mentions),
                (Self::Foreign, key) if !matches!(key, Some(b"signature" | b"data")) => {
                    add(key, value, Need::Uses)
                }
                (_, None) => {}
                (_, Some(b"id" | b"item_id" | b"signature" | b"data")) => {
                    add(key, value, Need::Mentions)
                }
                (_, Some(key)) if OF_TEXTS.contains(&key) => {}
                _ => add(key, value, Need::Uses),
            }
        }
        found.sort_by_key(|(place, need)| (place.start, std::cmp::Reverse(*need)));
        found.dedup_by_key(|(place, _)| place.start);
        found
    }
}

fn place_of(part: &[u8], whole: &[u8]) -> Range<usize> {
    let start = part.as_ptr().addr() - whole.as_ptr().addr();
    start..start + part.len()
}

fn is_a_number(id: &[u8]) -> bool {
    (1..=ID_DIGITS).contains(&id.len()) && id.iter().all(u8::is_ascii_digit)
}

/// Each value of `json` that is no object or list, with the key of the member that holds it, in whatever lists.
/// The members that `is_skipped` names are left out whole.
fn scalars(
    mut json: &[u8],
    is_skipped: impl Fn(&[u8]) -> bool,
) -> impl Iterator<Item = (Option<&[u8]>, &[u8])> {
    let (mut key, mut outer) = (None, Vec::new());
    std::iter::from_fn(move || {
        loop {
            match json.first()? {
                b'{' if outer.len() == NESTING => return None,
                b'{' => outer.push(key),
                b'}' => key = outer.pop()?,
                b'[' | b']' | b',' | b':' => {}
                byte if byte.is_ascii_whitespace() => {}
                _ => {
                    let value = json.split_off(..scan::value_len(json)?)?;
                    let Some(rest) = json.trim_ascii_start().strip_prefix(b":") else {
                        return Some((key, value));
                    };
                    (key, json) = (scan::text(value), rest.trim_ascii_start());
                    if key.is_some_and(&is_skipped) {
                        json = &json[scan::value_len(json)?..];
                    }
                    continue;
                }
            }
            json = &json[1..];
        }
    })
}

/// The names and values of a form of either kind, but not its files.
fn values_of_form(body: &[u8]) -> Vec<(&[u8], &[u8])> {
    if Form::is_one(body) {
        let parts = Form::parse(body).map_or(Vec::new(), |it| it.parts).into_iter();
        return parts
            .filter(|it| it.file_name.is_none())
            .map(|it| (it.name.as_bytes(), it.content))
            .collect();
    }
    let is_a_form = body.iter().all(u8::is_ascii_graphic);
    let pairs = body.split(|byte| *byte == b'&').take_while(|_| is_a_form).take(limits::NAMED_IDS);
    pairs.filter_map(|pair| Some(pair.split_at(memchr(b'=', pair)? + 1))).collect()
}

fn fits(pattern: &str, pointer: &[u8]) -> bool {
    let mut steps = pointer.split(|byte| *byte == b'/');
    let mut is_next =
        |it: &str| steps.next().is_some_and(|step| it == "*" || it.as_bytes() == step);
    pattern.split('/').all(&mut is_next) && steps.next().is_none()
}

/// An id in a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Id<'a> {
    /// The start of a string, to which its tag is appended.
    Text(&'a [u8]),
    /// The digits of a number, in whose place other JSON goes.
    Number(&'a [u8]),
}

/// Tags the ids of a reply as it passes, in pieces of any size. It holds back only a number that has yet to end.
pub struct Tagger {
    ids: Ids,
    walker: Walker,
    digits: Vec<u8>,
    /// The document in which an MCP server asks about a task that its client runs, under the client's id.
    of_a_client: u64,
}

impl Tagger {
    /// For one reply, which is a JSON document, JSON lines or events.
    pub fn new(ids: Ids) -> Self {
        Self { ids, walker: Walker::default(), digits: Vec::new(), of_a_client: 0 }
    }

    /// Takes `data` from `from` on. `tag` is given each id.
    pub fn feed(
        &mut self,
        data: &mut Vec<u8>,
        from: usize,
        mut tag: impl FnMut(Id, Thing) -> Option<String>,
    ) {
        let Self { ids, walker, digits, of_a_client } = self;
        let (mut at, mut edits) = (from + digits.len(), Vec::new());
        data.splice(from..from, digits.drain(..));
        // A value is reported at the byte that ends it, so each such byte is fed by itself.
        let next_end = |rest: &[u8]| match ids.are_listed() {
            true => rest.iter().position(|it| b"\",]}".contains(it) || it.is_ascii_whitespace()),
            false => memchr(b'"', rest),
        };
        while let Some(end) = next_end(&data[at..]).map(|run| at + run) {
            walker.feed(&data[at..end], |_, _, _| ());
            walker.feed(&data[end..=end], |document, pointer, value| {
                let Value::Scalar(text @ [_, ..]) = value else { return };
                if *ids == Ids::Mcp && pointer == b"/method" && text.starts_with(b"tasks/") {
                    *of_a_client = document;
                }
                let (start, id) = match data[end] {
                    b'"' => (end, Id::Text(text)),
                    _ if is_a_number(text) && data[from..end].ends_with(text) => {
                        (end - text.len(), Id::Number(text))
                    }
                    _ => return,
                };
                let thing = ids
                    .at(pointer)
                    .filter(|_| document != *of_a_client || pointer != b"/params/taskId");
                edits.extend(thing.and_then(|thing| tag(id, thing)).map(|it| (start..end, it)));
            });
            at = end + 1;
        }
        walker.feed(&data[at..], |_, _, _| ());
        if let Some((pointer, start)) = walker.unended().filter(|_| ids.are_listed())
            && is_a_number(start)
            && data[from..].ends_with(start)
            && ids.at(pointer).is_some()
        {
            *digits = data.split_off(data.len() - start.len());
            // An empty piece would look like the reply's end.
            data.extend((data.len() == from).then_some(b' '));
        }
        let Some(first) = edits.first().map(|(place, _)| place.start) else { return };
        let (rest, mut done) = (data.split_off(first), 0);
        for (place, other) in edits {
            data.extend_from_slice(&rest[done..place.start - first]);
            data.extend_from_slice(other.as_bytes());
            done = place.end - first;
        }
        data.extend_from_slice(&rest[done..]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `reply` has what each id becomes: a string's thing behind it, and a number between `<` and `>`.
    fn assert_tagged(ids: Ids, reply: &str) {
        let bare = ["<Subject>", "<Item>", "<Other>", "<", ">"]
            .iter()
            .fold(reply.to_owned(), |it, tag| it.replace(tag, ""));
        for size in 1..bare.len() {
            let (mut tagger, mut data) = (Tagger::new(ids.clone()), Vec::new());
            for piece in bare.as_bytes().chunks(size) {
                let from = data.len();
                data.extend(piece);
                tagger.feed(&mut data, from, |id, thing| match id {
                    Id::Text(_) => Some(format!("<{thing:?}>")),
                    Id::Number(digits) => Some(format!("<{}>", digits.escape_ascii())),
                });
            }
            // A number that is held back may leave blanks before it.
            let mut tagged = String::from_utf8(data).unwrap();
            while tagged.contains(" <") || tagged.contains(" 1.5") {
                tagged = tagged.replace(" <", "<").replace(" 1.5", "1.5");
            }
            assert_eq!(tagged, reply);
        }
    }

    fn listed() -> Ids {
        let [places, sold] =
            [["/id", "/jobs/*"], ["/jobs/*", "/status"]].map(|it| it.map(Into::into).into());
        Ids::Listed { places, sold, numbered: Numbered::Declared(Vec::new()) }
    }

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
        assert_tagged(Ids::Stored, reply);
        assert_tagged(listed(), r#"{"n":12,"jobs":[<345>, "6 7<Other>",1.5,true,<8> ],"id":<90>}"#);
        let tasks = r#"{"method":"tasks/get","params":{"taskId":"the client's"}}
            {"method":"notifications/tasks/status","params":{"taskId":"t<Other>"}}"#;
        assert_tagged(Ids::Mcp, tasks);
    }

    #[test]
    fn a_url_gets_its_tag_where_it_keeps_its_route() {
        for url in [
            "/jobs/<7>",
            "/jobs/<7>/",
            "/jobs/7/<status>?verbose=true#a",
            "/jobs/?job=<77>&a=1",
            "/status?a=1&job=<YQ==>",
            "https://gateway.example/status?<7>",
            "../<7>/",
            "status?job=<7>",
            "/status",
            "https://files.example/a/b?signature=c",
        ] {
            let place = url.find('<').zip(url.find('>')).map(|(start, end)| start..end - 1);
            assert_eq!(listed().in_url(&url.replace(['<', '>'], "")), place, "{url}");
        }
    }

    #[test]
    fn a_request_names_ids_anywhere_but_in_its_users_text() {
        let found = |ids: Ids, body: &str, has_tags| {
            let body = body.replace('#', &"0".repeat(16));
            let all =
                ids.in_body(body.as_bytes(), has_tags, |_, place| place.len() > 16).into_iter();
            Vec::from_iter(all.map(|(place, need)| format!("{} {need:?}", &body[place][..1])))
                .join(", ")
        };
        let body = r#"{"conversation":{"id":"a"},"input":[{"id":"b#","text":"x#","file_id":"c#"},
            {"text":"{\"file_id\":\"x#\"}"}],"metadata":{"last_id":"x#"},"file_ids":["d#","e#"],
            "previous_response_id":"f","tools":[{"container":"g#"}]}"#;
        assert_eq!(found(Ids::Stored, body, false), "a Converses, f Continues");
        assert_eq!(
            found(Ids::Stored, body, true),
            "a Converses, b Mentions, c Uses, d Uses, e Uses, f Continues, g Uses"
        );
        for body in [r#"{"input":"1#","jobs":[0.3#,2#]}"#, r#"[1#,"2#"]"#, "a=1#&b=2#"] {
            assert_eq!(found(listed(), body, true), "1 Uses, 2 Uses");
        }
    }
}
