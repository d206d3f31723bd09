//! Sends each JSON-RPC call under another id, and puts the app's back in the reply.
//!
//! A client counts its calls, so its ids would link each request to the one before (P2). A fixed id
//! will not do either, since a server with sessions, as MCP has, tells calls apart by their ids.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;

use bytes::Bytes;
use quietmeter_meter::events::{Line, Splitter};
use quietmeter_meter::scan;

use super::canonical::{self, Object};
pub use super::ids::Ids;
pub use super::recent::{Listening, Recent};
use crate::error::{Error, Result};
use crate::limits;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The keys that lead from a message to one of its values.
type Path = &'static [&'static str];

/// Where MCP repeats a call's id. Its SDKs use the id as the token.
const ASKS_FOR_PROGRESS: Path = &["params", "_meta", "progressToken"];
const PROGRESS: Path = &["params", "progressToken"];
const CANCELLED: Path = &["params", "requestId"];
pub(super) const SUBSCRIPTION: &str = "io.modelcontextprotocol/subscriptionId";
const ECHOES: [Path; 3] =
    [CANCELLED, &["params", "_meta", SUBSCRIPTION], &["result", "_meta", SUBSCRIPTION]];

/// The request with its calls numbered from 1, which is the same for each of an app's tries.
pub fn renumbered(body: &[u8]) -> Result<Vec<u8>> {
    let mut count = 0;
    let next = |_: &[u8], _: Option<&[u8]>| {
        count += 1;
        (count.to_string(), Some(count.to_string()))
    };
    Ok(with_ids(&respelled(body)?, next, |_| None))
}

/// The request in one spelling.
pub(super) fn respelled(body: &[u8]) -> Result<Vec<u8>> {
    respelled_with(body, |_, value| canonical::compact(value))
}

/// The same, with each member of each message as `write` spells it.
pub(super) fn respelled_with(
    body: &[u8],
    mut write: impl FnMut(&str, &str) -> String,
) -> Result<Vec<u8>> {
    let is_batch = body.trim_ascii_start().starts_with(b"[");
    let calls = match is_batch {
        true => serde_json::from_slice::<Vec<Object>>(body),
        false => serde_json::from_slice(body).map(|call| vec![call]),
    };
    let calls =
        calls.map_err(|cause| Error::Input(format!("the body is not JSON-RPC: {cause}")))?;
    let spelled = calls.into_iter().map(|call| canonical::object(call, &mut write));
    let joined = spelled.collect::<Vec<_>>().join(",");
    Ok(if is_batch { format!("[{joined}]") } else { joined }.into())
}

/// A notification, whose id is absent or null, stays one. An answer to the server keeps the server's id.
/// `hide` is given each call's id and its progress token, and says what is sent for them.
pub(super) fn with_ids(
    body: &[u8],
    mut hide: impl FnMut(&[u8], Option<&[u8]>) -> (String, Option<String>),
    cancelled: impl Fn(&[u8]) -> Option<String>,
) -> Vec<u8> {
    let mut edits = Vec::new();
    for message in messages(body) {
        let message = &members(message);
        let value = |path| values_at(message, path).pop().filter(|it| *it != b"null");
        match (value(&["method"]), value(&["id"])) {
            (None, _) if is_an_answer(message) => {}
            (_, Some(id)) => {
                let token = value(ASKS_FOR_PROGRESS);
                let (sent, sent_token) = hide(id, token);
                edits.extend([(id, sent)].into_iter().chain(token.zip(sent_token)));
            }
            (Some(br#""notifications/cancelled""#), None) => {
                edits.extend(value(CANCELLED).and_then(|id| Some((id, cancelled(id)?))))
            }
            _ => {}
        }
    }
    let mut out = Vec::new();
    splice(body, body, edits, &mut out);
    out
}

/// Whether its reply may bring the progress of the earlier call that made a task.
pub(super) fn is_about_a_task(body: &[u8]) -> bool {
    let mut methods = messages(body).flat_map(|it| values_at(&members(it), &["method"]));
    methods.any(|it| it.starts_with(b"\"tasks/"))
}

/// Appends `text` with other bytes at the places of some parts of `json`, which is as long.
fn splice(text: &[u8], json: &[u8], mut edits: Vec<(&[u8], impl AsRef<[u8]>)>, out: &mut Vec<u8>) {
    edits.sort_by_key(|(part, _)| part.as_ptr());
    let mut done = 0;
    for (part, other) in edits {
        let start = part.as_ptr().addr() - json.as_ptr().addr();
        out.extend_from_slice(&text[done..start]);
        out.extend_from_slice(other.as_ref());
        done = start + part.len();
    }
    out.extend_from_slice(&text[done..]);
}

impl Ids {
    /// Restores one event of a stream.
    fn restore_event(&mut self, event: &[u8], out: &mut Vec<u8>) -> Result<()> {
        self.hear(event);
        let names = event.split(ends_line).filter_map(|line| match Line::read(line) {
            Line::Id(name) => Some(name),
            _ => None,
        });
        let marks =
            names.filter_map(|it| Some((&it[it.len()..], self.mark(it.trim_ascii_start())?)));
        let mut marked = Vec::new();
        splice(event, event, marks.collect(), &mut marked);
        self.restore(&marked, &data_of(&marked), out)
    }

    /// Appends `reply` with the app's ids, and changes no other byte. `json` is as long as `reply`, with
    /// blanks for whatever frames its JSON. What is not JSON-RPC, such as an error page, stays as it is.
    fn restore(&self, reply: &[u8], json: &[u8], out: &mut Vec<u8>) -> Result<()> {
        let mut edits = Vec::new();
        for message in messages(json) {
            let message = &members(message);
            let at = |path| values_at(message, path).into_iter().filter(|it| *it != b"null");
            // The id of the server's own request is its own too.
            let asks = at(&["method"]).next().is_some() && !is_an_answer(message);
            for sent in at(&["id"]).filter(|_| !asks) {
                // The app could take any other id for that of another of its calls.
                edits.push(match self.answered(sent) {
                    Some(id) => (sent, id),
                    None if at(&["error"]).next().is_some() && at(&["result"]).next().is_none() => {
                        (sent, b"null".into())
                    }
                    None if !is_an_answer(message) => continue,
                    None => {
                        let cause =
                            "the server sent a result under an id that no call of this request has";
                        return Err(Error::Interrupted(cause.into()));
                    }
                });
            }
            let token = |sent| Some((sent, self.progress_token(sent)?));
            edits.extend(at(PROGRESS).filter_map(token));
            let id = |sent| Some((sent, self.mentioned(sent)?));
            edits.extend(ECHOES.into_iter().flat_map(at).filter_map(id));
        }
        splice(reply, json, edits, out);
        Ok(())
    }
}

/// Each message, in a batch or not. Clients read much that a strict parser refuses, such as `NaN`.
pub(super) fn messages(json: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = json.strip_prefix(BYTE_ORDER_MARK).unwrap_or(json);
    let documents = std::iter::from_fn(move || {
        let json = Some(rest.trim_ascii_start()).filter(|it| matches!(it, [b'{' | b'[', ..]))?;
        let (document, after) = json.split_at(scan::value_len(json).unwrap_or(json.len()));
        rest = after;
        Some(document)
    });
    documents.flat_map(|document| {
        let mut rest = document.strip_prefix(b"[").unwrap_or(document);
        std::iter::from_fn(move || {
            let json = Some(rest.trim_ascii_start()).filter(|it| !it.is_empty())?;
            let (message, after) = json.split_at(scan::value_len(json).unwrap_or(json.len()));
            rest = after.trim_ascii_start().strip_prefix(b",").unwrap_or_default();
            Some(message)
        })
    })
}

/// An object's keys, still escaped, and its values.
type Members<'a> = Vec<(&'a [u8], &'a [u8])>;

fn members(json: &[u8]) -> Members<'_> {
    scan::entries(json).collect()
}

/// There are several if a key is repeated.
fn values_at<'a>(object: &Members<'a>, path: &[&str]) -> Vec<&'a [u8]> {
    let (name, rest) = path.split_first().expect("a path has a key");
    let is_named = |key: &[u8]| {
        let unescaped = || serde_json::from_slice::<String>(&[b"\"", key, b"\""].concat());
        key == name.as_bytes() || key.contains(&b'\\') && unescaped().is_ok_and(|it| it == *name)
    };
    let within =
        |value| if rest.is_empty() { vec![value] } else { values_at(&members(value), rest) };
    object.iter().filter(|(key, _)| is_named(key)).flat_map(|(_, value)| within(*value)).collect()
}

fn is_an_answer(message: &Members) -> bool {
    ["result", "error"].iter().any(|name| !values_at(message, &[name]).is_empty())
}

fn ends_line(byte: &u8) -> bool {
    matches!(byte, b'\n' | b'\r')
}

/// Whether a body begins as an event stream does, with a field or a comment. `None` if it is too short to tell.
fn begins_with_a_field(body: &[u8]) -> Option<bool> {
    let is_blank = |byte: &&u8| byte.is_ascii_whitespace() || BYTE_ORDER_MARK.contains(byte);
    body.iter().find(|it| !is_blank(it)).map(|first| first.is_ascii_alphabetic() || *first == b':')
}

/// An event with blanks for all but its data, which may be spread over lines.
fn data_of(event: &[u8]) -> Vec<u8> {
    let mut json = Vec::with_capacity(event.len());
    for line in event.split_inclusive(ends_line) {
        let data = if let Line::Data(data) = Line::read(line) { data } else { &[] };
        json.resize(json.len() + line.len() - data.len(), b' ');
        json.extend_from_slice(data);
    }
    json
}

/// Holds a reply, or an event of a stream, until it is whole.
pub struct Restorer {
    ids: Ids,
    /// Once the body's start has shown it. Clients do not go by its `Content-Type` either.
    is_event_stream: Option<bool>,
    /// All that has come, unless it is an event stream.
    held: Vec<u8>,
    events: Splitter,
}

impl Restorer {
    pub fn new(ids: Ids) -> Self {
        Self { ids, is_event_stream: None, held: Vec::new(), events: Splitter::default() }
    }

    /// `None` if the reply has an end of its own. It may be another after the next piece.
    pub fn listening(&self) -> Option<Arc<Listening>> {
        self.ids.listening.clone()
    }

    /// Its request has been settled for the base fee at most, so no stream [owes](Listening::is_owed) its results.
    pub fn let_off(&self) {
        self.ids.let_off()
    }

    /// Takes the next piece, or `None` at the end, and returns what can be passed on.
    pub fn feed(&mut self, piece: Option<&[u8]>) -> Result<Bytes> {
        self.held.extend_from_slice(piece.unwrap_or_default());
        if self.held.len() + self.events.pending() > limits::RPC_REPLY_BYTES {
            let most = limits::RPC_REPLY_BYTES >> 20;
            return Err(Error::Interrupted(format!("a JSON-RPC reply is at most {most} MiB")));
        }
        self.is_event_stream = self.is_event_stream.or_else(|| begins_with_a_field(&self.held));
        let (is_event_stream, mut out) = (self.is_event_stream == Some(true), Vec::new());
        if is_event_stream {
            let mut restore = |event: &[u8]| self.ids.restore_event(event, &mut out);
            let fed = self.events.feed(&self.held, |it| restore(it).map_or_else(Break, Continue));
            self.held.clear();
            fed.break_value().map_or(Ok(()), Err)?;
            match piece {
                Some(_) => self.events.take_whole().map_or(Ok(()), |event| restore(&event))?,
                None => self.held = self.events.finish(),
            }
        }
        if piece.is_none() {
            let rest = &self.held[..];
            // Python's parser reads UTF-16 and UTF-32, and would find the wallet's ids.
            if matches!(rest, [0, ..] | [_, 0, ..] | [0xff, 0xfe, ..] | [0xfe, 0xff, ..]) {
                return Err(Error::Interrupted("the JSON-RPC reply is not in UTF-8".into()));
            }
            let data = is_event_stream.then(|| data_of(rest));
            self.ids.restore(rest, data.as_deref().unwrap_or(rest), &mut out)?;
            self.held.clear();
        }
        Ok(out.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::request::recent::Call;

    const BATCH: &str = r#"[{"method": "a", "id": "x-7"}, {"method": "b"}, {"id": 90071992547409931,
        "params": {"z": 1.0, "id": 1}, "method": "c"}, {"id": null}, {"id": "x-7"}]"#;

    /// For calls with these ids, which were sent as 1, 2 and so on.
    fn restorer_of(ids: &[&str]) -> Restorer {
        let call = |(id, sent): (&&str, u32)| Call { sent, id: (*id).into(), progress_token: None };
        Restorer::new(Ids::of_calls(
            &Recent::new(&[0; 32]),
            ids.iter().zip(1..).map(call).collect(),
        ))
    }

    fn restored(reply: &str, size: usize) -> String {
        let mut restorer = restorer_of(&[r#""x-7""#, "90071992547409931", r#""x-7""#]);
        let pieces = reply.as_bytes().chunks(size).map(Some).chain([None]);
        String::from_utf8(pieces.flat_map(|piece| restorer.feed(piece).unwrap()).collect()).unwrap()
    }

    #[test]
    fn only_ids_change_on_the_way_out() {
        assert_eq!(
            renumbered(BATCH.as_bytes()).unwrap(),
            br#"[{"id":1,"method":"a"},{"method":"b"},{"id":2,"method":"c","params":{"z":1.0,"id":1}},{"id":null},{"id":3}]"#
        );
        assert_eq!(renumbered(br#" {"id": 41}"#).unwrap(), br#"{"id":1}"#);
    }

    #[test]
    fn only_ids_change_on_the_way_back_however_the_bytes_are_split() {
        for size in 1..60 {
            assert_eq!(
                restored(
                    r#"[ {"result": {"id": 1}, "id": 2}, {"id":null}, 5, {"id":3}, {"id":4} ]"#,
                    size
                ),
                r#"[ {"result": {"id": 1}, "id": 90071992547409931}, {"id":null}, 5, {"id":"x-7"}, {"id":4} ]"#
            );
            assert_eq!(
                restored(
                    "id: 1\r\ndata: {\"id\":1,\"method\":\"m\"}\r\n\r\ndata: {\"id\":1}\n\n",
                    size
                ),
                "id: 1\r\ndata: {\"id\":1,\"method\":\"m\"}\r\n\r\ndata: {\"id\":\"x-7\"}\n\n"
            );
            assert_eq!(restored("<html>{\"id\":1}", size), "<html>{\"id\":1}");
        }
    }

    #[test]
    fn every_reply_that_some_client_reads_gets_its_ids_back() {
        let documents = [
            r#"[{"result":NaN,"id":ID},{"id":ID,"result":-Infinity}]"#,
            "\u{feff}{\"id\":ID}",
            r#"[{"id":ID,"method":"m","result":null},{"method":"m","id":ID,"error":{}}]"#,
            r#"{"id":ID,"\u0069d":ID,"result":"\ud800"}"#,
            "{\"id\":ID}\n{\"id\":ID}\n",
            r#"[{"id":ID},{"id":ID,"result":"cut sh"#,
        ];
        let streams = [
            "data: {\ndata:  \"id\":\n: {\"id\":1}\ndata: ID\ndata: }\n\ndata: {\"id\":ID}",
            "\u{feff}data: [\r\ndata: {\"id\":ID}]\r\n\r\ndata: {\rdata: \"id\":ID}\r\r",
        ];
        for reply in documents.into_iter().chain(streams) {
            for size in 1..60 {
                let restored = restored(&reply.replace("ID", "1"), size);
                assert_eq!(restored, reply.replace("ID", r#""x-7""#));
            }
        }
        let restorer = || restorer_of(&["0"]);
        let whole = |reply: &[u8]| {
            let mut restorer = restorer();
            restorer.feed(Some(reply)).and_then(|_| restorer.feed(None))
        };
        assert_eq!(
            whole(b"{\"result\":\"\xeb\",\"id\":1}").unwrap(),
            &b"{\"result\":\"\xeb\",\"id\":0}"[..]
        );
        let wide = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        assert!(whole(&wide("{\"id\":1}")).is_err() && whole(&wide("\u{feff}[]")).is_err());
    }

    #[test]
    fn an_event_is_passed_on_as_soon_as_it_has_ended() {
        let mut restorer = restorer_of(&[]);
        let mut feed = |piece: &str| restorer.feed(Some(piece.as_bytes())).unwrap();
        assert_eq!([feed("data: 1\r\n\r"), feed("\n")].concat(), b"data: 1\r\n\r\n");
        assert_eq!(feed(": ping\n\nda"), ": ping\n\n");
    }
}
