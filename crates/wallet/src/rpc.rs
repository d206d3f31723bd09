//! Numbers the calls of each JSON-RPC request from 1, and puts the app's ids back in the reply.
//!
//! A client counts its calls, so its ids would link each request to the one before (P2).

use std::ops::Range;

use bytes::Bytes;
use quietmeter_meter::scan;

use crate::canonical::{self, Object};
use crate::error::{Error, Result};
use crate::limits;

/// The app's ids, as it wrote them. The first was sent as 1.
#[derive(Debug, Default)]
pub(crate) struct Ids(Vec<String>);

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The request in one spelling. A notification, whose id is absent or null, stays one.
pub(crate) fn renumbered(body: &[u8]) -> Result<(String, Ids)> {
    let is_batch = body.trim_ascii_start().starts_with(b"[");
    let calls = match is_batch {
        true => serde_json::from_slice::<Vec<Object>>(body),
        false => serde_json::from_slice(body).map(|call| vec![call]),
    };
    let calls =
        calls.map_err(|cause| Error::Input(format!("the body is not JSON-RPC: {cause}")))?;
    let mut ids = Vec::new();
    let spelled = calls.into_iter().map(|call| {
        canonical::object(call, |name, value| {
            if name != "id" || value == "null" {
                return canonical::compact(value);
            }
            ids.push(value.to_owned());
            ids.len().to_string()
        })
    });
    let joined = spelled.collect::<Vec<_>>().join(",");
    Ok((if is_batch { format!("[{joined}]") } else { joined }, Ids(ids)))
}

impl Ids {
    /// Appends `reply` with the app's ids, and changes no other byte. `json` is as long as `reply`, with
    /// blanks for whatever frames its JSON. What is not JSON-RPC, such as an error page, stays as it is.
    fn restore(&self, reply: &[u8], json: &[u8], out: &mut Vec<u8>) {
        let place = |sent: &[u8]| -> Option<(Range<usize>, &String)> {
            let digits = str::from_utf8(sent).ok()?.trim_matches('"').trim_end_matches(".0");
            let id = self.0.get(digits.parse::<usize>().ok()?.checked_sub(1)?)?;
            let start = sent.as_ptr().addr() - json.as_ptr().addr();
            Some((start..start + sent.len(), id))
        };
        let mut done = 0;
        for (sent, id) in messages(json).flat_map(ids_answered).filter_map(place) {
            out.extend_from_slice(&reply[done..sent.start]);
            out.extend_from_slice(id.as_bytes());
            done = sent.end;
        }
        out.extend_from_slice(&reply[done..]);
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

/// The values of a message's `id`, unless it is the server's own request, whose id is its own too.
fn ids_answered(message: &[u8]) -> Vec<&[u8]> {
    let (mut ids, mut asks, mut answers) = (Vec::new(), false, false);
    for (key, value) in scan::entries(message) {
        match serde_json::from_slice::<String>(&[b"\"", key, b"\""].concat()).as_deref() {
            Ok("id") => ids.push(value),
            Ok("method") => asks = value != b"null",
            Ok("result" | "error") => answers = true,
            _ => {}
        }
    }
    if asks && !answers { Vec::new() } else { ids }
}

fn ends_line(byte: &u8) -> bool {
    matches!(byte, b'\n' | b'\r')
}

/// Whether these two bytes end an event, whichever line ends its stream has.
fn ends_event(pair: &[u8]) -> bool {
    pair.iter().all(ends_line) && pair != b"\r\n"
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
pub(crate) struct Restorer {
    ids: Ids,
    /// Once the body's start has shown it. Clients do not go by its `Content-Type` either.
    is_event_stream: Option<bool>,
    held: Vec<u8>,
}

impl Restorer {
    pub fn new(ids: Ids) -> Self {
        Self { ids, is_event_stream: None, held: Vec::new() }
    }

    /// Takes the next piece, or `None` at the end, and returns what can be passed on.
    pub fn feed(&mut self, piece: Option<&[u8]>) -> Result<Bytes> {
        let searched = self.is_event_stream.map_or(0, |_| self.held.len().saturating_sub(1));
        self.held.extend_from_slice(piece.unwrap_or_default());
        if self.held.len() > limits::RPC_REPLY_BYTES {
            let most = limits::RPC_REPLY_BYTES >> 20;
            return Err(Error::Interrupted(format!("a JSON-RPC reply is at most {most} MiB")));
        }
        self.is_event_stream = self.is_event_stream.or_else(|| begins_with_a_field(&self.held));
        let (is_event_stream, mut out, mut done) =
            (self.is_event_stream == Some(true), Vec::new(), 0);
        if is_event_stream {
            for end in searched + 1..=self.held.len() {
                // A line end that stands alone is what is left of the event before.
                let event = &self.held[done..end];
                if event.last_chunk::<2>().map_or(ends_line(&event[0]), |pair| ends_event(pair)) {
                    self.ids.restore(event, &data_of(event), &mut out);
                    done = end;
                }
            }
        }
        if piece.is_none() {
            let rest = &self.held[done..];
            // Python's parser reads UTF-16 and UTF-32, and would find the wallet's ids.
            if matches!(rest, [0, ..] | [_, 0, ..] | [0xff, 0xfe, ..] | [0xfe, 0xff, ..]) {
                return Err(Error::Interrupted("the JSON-RPC reply is not in UTF-8".into()));
            }
            let data = is_event_stream.then(|| data_of(rest));
            self.ids.restore(rest, data.as_deref().unwrap_or(rest), &mut out);
            done = self.held.len();
        }
        self.held.drain(..done);
        Ok(out.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH: &str = r#"[{"method": "a", "id": "x-7"}, {"method": "b"}, {"id": 90071992547409931,
        "params": {"z": 1.0, "id": 1}, "method": "c"}, {"id": null}, {"id": "x-7"}]"#;

    fn restored(reply: &str, size: usize) -> String {
        let mut restorer = Restorer::new(renumbered(BATCH.as_bytes()).unwrap().1);
        let pieces = reply.as_bytes().chunks(size).map(Some).chain([None]);
        String::from_utf8(pieces.flat_map(|piece| restorer.feed(piece).unwrap()).collect()).unwrap()
    }

    #[test]
    fn only_ids_change_on_the_way_out() {
        assert_eq!(
            renumbered(BATCH.as_bytes()).unwrap().0,
            r#"[{"id":1,"method":"a"},{"method":"b"},{"id":2,"method":"c","params":{"z":1.0,"id":1}},{"id":null},{"id":3}]"#
        );
        assert_eq!(renumbered(br#" {"id": 41}"#).unwrap().0, r#"{"id":1}"#);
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
        let restorer = || Restorer::new(Ids(vec!["0".into()]));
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
}
