//! Sends each JSON-RPC call under a random id, and puts the app's back in the reply.
//!
//! A client counts its calls, so its ids would link each request to the one before (P2). A fixed id
//! will not do either, since a server with sessions, as MCP has, tells calls apart by their ids.

use std::collections::{BTreeSet, VecDeque};
use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use quietmeter_meter::events::{Event, Splitter};
use quietmeter_meter::scan;

use super::canonical::{self, Object};
use crate::error::{Error, Result};
use crate::limits;

/// All have ten digits, and any server can hold them: in 32 bits, or as a float printed to 14 places.
const FRESH: Range<u32> = 1_000_000_000..1 << 31;
/// Of the id and the token of a call that is remembered beyond its own reply.
const KEPT_BYTES: usize = 1024;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The keys that lead from a message to one of its values.
type Path = &'static [&'static str];

/// Where MCP repeats a call's id. Its SDKs use the id as the token.
const ASKS_FOR_PROGRESS: Path = &["params", "_meta", "progressToken"];
const PROGRESS: Path = &["params", "progressToken"];
const CANCELLED: Path = &["params", "requestId"];
const SUBSCRIPTION: &str = "io.modelcontextprotocol/subscriptionId";
const ECHOES: [Path; 3] =
    [CANCELLED, &["params", "_meta", SUBSCRIPTION], &["result", "_meta", SUBSCRIPTION]];

/// The calls that a reply may answer.
#[derive(Debug, Default)]
pub struct Ids {
    /// In the order of what was sent.
    calls: Vec<Call>,
    /// For an MCP stream, which answers the calls of other requests: where those are, and their session.
    listening: Option<(Recent, Option<Session>)>,
}

#[derive(Clone, Debug)]
struct Call {
    sent: u32,
    /// As the app wrote it.
    id: Vec<u8>,
    progress_token: Option<Vec<u8>>,
}

/// What tells the calls of one client from another's. A server that could answer across sessions would
/// learn which of them one wallet has.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Session(blake3::Hash);

impl Session {
    /// MCP's older transport has no `header`, and names the session in the query.
    fn of(target: &str, header: Option<&[u8]>) -> Self {
        let query = target.split_once('?').filter(|_| header.is_none()).map(|(_, query)| query);
        Self(blake3::hash(
            &[query.unwrap_or(target).as_bytes(), header.unwrap_or_default()].join(&b'\n'),
        ))
    }
}

/// The newest calls, which an app could cancel or a stream could answer.
#[derive(Clone, Debug, Default)]
pub struct Recent(Arc<Mutex<VecDeque<(Session, Call)>>>);

impl Recent {
    /// The request to send to `target`, in the MCP session that its `header` names, if any.
    pub fn disguised(
        &self,
        body: &[u8],
        target: &str,
        header: Option<&[u8]>,
    ) -> Result<(Vec<u8>, Ids)> {
        let (body, session) = (respelled(body)?, Session::of(target, header));
        let (count, is_kept) =
            (messages(&body).count(), header.is_some() || !body.starts_with(b"["));
        let (mut recent, mut fresh) = (self.0.lock(), BTreeSet::new());
        while fresh.len() < count {
            let id = rand::random_range(FRESH);
            fresh.extend(
                Some(id).filter(|id| !is_kept || recent.iter().all(|(_, it)| it.sent != *id)),
            );
        }
        // Without a session, two apps may have used one id. Cancelling neither is safe.
        let cancelled = |id: &[u8]| {
            let found = recent.iter().filter(|(theirs, call)| call.id == id && *theirs == session);
            let mut found = found.map(|(_, call)| call.sent);
            let sent = found.next().filter(|_| header.is_some() || found.next().is_none());
            Some(sent.unwrap_or_else(|| rand::random_range(FRESH)))
        };
        // They rise, for servers that sort a batch's answers and apps that go by their order.
        let (body, ids) = with_ids(&body, fresh.into_iter(), cancelled);
        let bytes = |call: &Call| call.id.len() + call.progress_token.as_ref().map_or(0, Vec::len);
        let kept = ids.calls.iter().filter(|call| is_kept && bytes(call) <= KEPT_BYTES);
        kept.for_each(|call| recent.push_front((session, call.clone())));
        recent.truncate(limits::RPC_CALLS);
        Ok((body, ids))
    }

    /// For a request to `target` that has no calls of its own.
    pub fn listening(&self, target: &str, header: Option<&[u8]>) -> Ids {
        let session = header.map(|_| Session::of(target, header));
        Ids { calls: Vec::new(), listening: Some((self.clone(), session)) }
    }
}

/// The request with its calls numbered from 1, which is the same for each of an app's tries.
pub fn renumbered(body: &[u8]) -> Result<Vec<u8>> {
    Ok(with_ids(&respelled(body)?, 1.., |_| None).0)
}

/// The request in one spelling.
fn respelled(body: &[u8]) -> Result<Vec<u8>> {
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
fn with_ids(
    body: &[u8],
    mut numbers: impl Iterator<Item = u32>,
    cancelled: impl Fn(&[u8]) -> Option<u32>,
) -> (Vec<u8>, Ids) {
    let (mut calls, mut edits) = (Vec::new(), Vec::new());
    for message in messages(body) {
        let message = &members(message);
        let value = |path| values_at(message, path).pop().filter(|it| *it != b"null");
        match (value(&["method"]), value(&["id"])) {
            (None, _) if is_an_answer(message) => {}
            (_, Some(id)) => {
                let (sent, token) =
                    (numbers.next().expect("each has one"), value(ASKS_FOR_PROGRESS));
                edits.extend([id].into_iter().chain(token).map(|it| (it, sent.to_string())));
                calls.push(Call { sent, id: id.into(), progress_token: token.map(Into::into) });
            }
            (Some(br#""notifications/cancelled""#), None) => {
                edits.extend(value(CANCELLED).and_then(|id| Some((id, cancelled(id)?.to_string()))))
            }
            _ => {}
        }
    }
    let mut out = Vec::new();
    splice(body, body, edits, &mut out);
    (out, Ids { calls, listening: None })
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
        if let Some((recent, session)) = &mut self.listening {
            // The older transport's first event says where its client is to send its calls.
            let Event { name, data, .. } = Event::read(event);
            if name == b"endpoint" && session.is_none() {
                *session = Some(Session::of(&String::from_utf8_lossy(&data), None));
            }
            let recent = recent.0.lock();
            let own = recent.iter().filter(|(theirs, _)| Some(*theirs) == *session);
            self.calls = own.map(|(_, call)| call.clone()).collect();
            self.calls.sort_by_key(|call| call.sent);
        }
        self.restore(event, &data_of(event), out)
    }

    /// Some servers send a number back as a string or a float.
    fn call(&self, sent: &[u8]) -> Option<&Call> {
        let number: f64 = str::from_utf8(sent).ok()?.trim_matches('"').parse().ok()?;
        self.calls
            .binary_search_by(|it| f64::from(it.sent).total_cmp(&number))
            .ok()
            .map(|at| &self.calls[at])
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
                edits.push(match self.call(sent) {
                    Some(call) => (sent, &call.id[..]),
                    None if at(&["error"]).next().is_some() && at(&["result"]).next().is_none() => {
                        (sent, &b"null"[..])
                    }
                    None if !is_an_answer(message) => continue,
                    None => {
                        let cause =
                            "the server sent a result under an id that no call of this request has";
                        return Err(Error::Interrupted(cause.into()));
                    }
                });
            }
            let token = |sent| Some((sent, self.call(sent)?.progress_token.as_deref()?));
            edits.extend(at(PROGRESS).filter_map(token));
            let id = |sent| Some((sent, &self.call(sent)?.id[..]));
            edits.extend(ECHOES.into_iter().flat_map(at).filter_map(id));
        }
        splice(reply, json, edits, out);
        Ok(())
    }
}

/// Each message, in a batch or not. Clients read much that a strict parser refuses, such as `NaN`.
fn messages(json: &[u8]) -> impl Iterator<Item = &[u8]> {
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
        let field = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line);
        let data = field.strip_prefix(b"data:").unwrap_or_default();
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
    use serde_json::{Value, json};

    use super::*;

    const BATCH: &str = r#"[{"method": "a", "id": "x-7"}, {"method": "b"}, {"id": 90071992547409931,
        "params": {"z": 1.0, "id": 1}, "method": "c"}, {"id": null}, {"id": "x-7"}]"#;

    fn restored(reply: &str, size: usize) -> String {
        let mut restorer = Restorer::new(with_ids(BATCH.as_bytes(), 1.., |_| None).1);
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
        let restorer = || Restorer::new(with_ids(br#"{"id":0}"#, 1.., |_| None).1);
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
        let mut restorer = Restorer::new(Ids::default());
        let mut feed = |piece: &str| restorer.feed(Some(piece.as_bytes())).unwrap();
        assert_eq!([feed("data: 1\r\n\r"), feed("\n")].concat(), b"data: 1\r\n\r\n");
        assert_eq!(feed(": ping\n\nda"), ": ping\n\n");
    }

    fn sent(recent: &Recent, session: Option<&str>, message: Value) -> (Value, Ids) {
        let sent =
            recent.disguised(message.to_string().as_bytes(), "/mcp", session.map(str::as_bytes));
        sent.map(|(body, ids)| (serde_json::from_slice(&body).unwrap(), ids)).unwrap()
    }

    fn received(ids: &Ids, message: Value) -> Result<Value> {
        let (reply, mut out) = (message.to_string().into_bytes(), Vec::new());
        ids.restore(&reply, &reply, &mut out).map(|()| serde_json::from_slice(&out).unwrap())
    }

    #[test]
    fn no_counter_of_an_mcp_client_leaves_and_each_comes_back() -> Result<()> {
        let recent = Recent::default();
        let call = json!({"id": 7, "method": "m", "params": {"_meta": {"progressToken": "p7"}}});
        let [(one, ids), (other, _), _, _] =
            [Some("a"), Some("b"), None, None].map(|it| sent(&recent, it, call.clone()));
        let (id, token) = (&one["id"], &one["params"]["_meta"]["progressToken"]);
        assert!(*id != other["id"] && *id != 7 && id == token);
        let news = |token: &Value, id: &Value| json!({"method": "n", "params": {"progressToken": token, "_meta": {SUBSCRIPTION: id}}});
        assert_eq!(received(&ids, news(token, id))?, news(&"p7".into(), &7.into()));

        let cancels = |session, id: u32| {
            let notice = json!({"method": "notifications/cancelled", "params": {"requestId": id}});
            sent(&recent, session, notice).0["params"]["requestId"].as_u64().unwrap() as u32
        };
        assert!(*id == cancels(Some("a"), 7) && other["id"] == cancels(Some("b"), 7));
        for unknown in [cancels(Some("a"), 8), cancels(None, 7)] {
            assert!(
                FRESH.contains(&unknown) && recent.0.lock().iter().all(|it| it.1.sent != unknown)
            );
        }
        for to_the_server in [json!({"id": 7, "result": null}), news(&7.into(), &Value::Null)] {
            assert_eq!(sent(&recent, Some("a"), to_the_server.clone()).0, to_the_server);
        }
        Ok(())
    }

    #[test]
    fn a_stream_answers_the_calls_of_its_own_session_only() {
        let recent = Recent::default();
        let endpoint = "event: endpoint\r\ndata: /messages/?session=s\r\n\r\n";
        for (target, header, start) in
            [("/mcp", Some(&b"a"[..]), ""), ("/messages/?session=s", None, endpoint)]
        {
            let mut own = Restorer::new(recent.listening("/mcp", header));
            assert_eq!(own.feed(Some(start.as_bytes())).unwrap(), start);
            let sent =
                recent.disguised(br#"{"id":7,"method":"m"}"#, target, header).unwrap().1.calls[0]
                    .sent;
            let result = |id| format!("data: {{\"id\":{id},\"result\":1}}\n\n");
            assert_eq!(own.feed(Some(result(sent).as_bytes())).unwrap(), result(7));
            for other in [Some(&b"b"[..]), None] {
                assert!(
                    Restorer::new(recent.listening("/mcp", other))
                        .feed(Some(result(sent).as_bytes()))
                        .is_err()
                );
            }
        }
    }

    #[test]
    fn nothing_reaches_the_app_under_another_calls_id() {
        let ids = sent(&Recent::default(), None, json!({"id": 7, "method": "m"})).1;
        for result in [json!("another's"), Value::Null] {
            assert!(received(&ids, json!({"id": 7, "result": result})).is_err());
        }
        let error = received(&ids, json!({"id": 8, "error": {}})).unwrap();
        assert_eq!(error, json!({"id": null, "error": {}}));
    }
}
