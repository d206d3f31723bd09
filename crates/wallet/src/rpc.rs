//! Numbers the calls of each JSON-RPC request from 1, and puts the app's ids back in the reply.
//!
//! A client counts its calls, so its ids would link each request to the one before (P2).

use std::ops::Range;

use bytes::Bytes;
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::canonical::{self, Object};
use crate::error::{Error, Result};
use crate::limits;

/// The app's ids, as it wrote them. The first was sent as 1.
#[derive(Debug, Default)]
pub(crate) struct Ids(Vec<String>);

/// The members of a batch, or the one message.
fn messages<'a, T: Deserialize<'a>>(json: &'a [u8]) -> serde_json::Result<(Vec<T>, bool)> {
    match json.trim_ascii_start().starts_with(b"[") {
        true => Ok((serde_json::from_slice(json)?, true)),
        false => Ok((vec![serde_json::from_slice(json)?], false)),
    }
}

/// The request in one spelling. A notification, whose id is absent or null, stays one.
pub(crate) fn renumbered(body: &[u8]) -> Result<(String, Ids)> {
    let (calls, is_batch) = messages::<Object>(body)
        .map_err(|cause| Error::Input(format!("the body is not JSON-RPC: {cause}")))?;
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
    /// Changes no other byte. What is not JSON-RPC, such as an error page, stays as it is.
    fn restore(&self, json: &[u8], out: &mut Vec<u8>) {
        #[derive(Deserialize)]
        struct Reply<'a> {
            #[serde(borrow)]
            id: Option<&'a RawValue>,
            /// A server's own request has an id of its own.
            method: Option<serde::de::IgnoredAny>,
        }
        let place = |message: &RawValue| -> Option<(Range<usize>, &String)> {
            let reply: Reply = serde_json::from_str(message.get()).ok()?;
            let sent = reply.id.filter(|_| reply.method.is_none())?.get();
            let number: usize = sent.trim_matches('"').trim_end_matches(".0").parse().ok()?;
            let start = sent.as_ptr().addr() - json.as_ptr().addr();
            Some((start..start + sent.len(), self.0.get(number.checked_sub(1)?)?))
        };
        let mut done = 0;
        for (sent, id) in messages(json).unwrap_or_default().0.into_iter().filter_map(place) {
            out.extend_from_slice(&json[done..sent.start]);
            out.extend_from_slice(id.as_bytes());
            done = sent.end;
        }
        out.extend_from_slice(&json[done..]);
    }
}

/// Holds a reply, or a line of an event stream, until it is whole.
pub(crate) struct Restorer {
    ids: Ids,
    is_event_stream: bool,
    held: Vec<u8>,
}

impl Restorer {
    pub fn new(ids: Ids, is_event_stream: bool) -> Self {
        Self { ids, is_event_stream, held: Vec::new() }
    }

    /// Takes the next piece, or `None` at the end, and returns what can be passed on.
    pub fn feed(&mut self, piece: Option<&[u8]>) -> Result<Bytes> {
        let ends_line = |byte: &u8| matches!(byte, b'\n' | b'\r');
        let whole = match piece {
            None => self.held.len(),
            Some(piece) if !self.is_event_stream || !piece.iter().any(ends_line) => 0,
            Some(piece) => {
                self.held.len() + piece.iter().rposition(ends_line).map_or(0, |at| at + 1)
            }
        };
        self.held.extend_from_slice(piece.unwrap_or_default());
        if self.held.len() > limits::RPC_REPLY_BYTES {
            let most = limits::RPC_REPLY_BYTES >> 20;
            return Err(Error::Interrupted(format!("a JSON-RPC reply is at most {most} MiB")));
        }
        let mut out = Vec::with_capacity(whole);
        if self.is_event_stream {
            for line in self.held[..whole].split_inclusive(ends_line) {
                let json = line.strip_prefix(b"data:").unwrap_or_default();
                out.extend_from_slice(&line[..line.len() - json.len()]);
                self.ids.restore(json, &mut out);
            }
        } else {
            self.ids.restore(&self.held[..whole], &mut out);
        }
        self.held.drain(..whole);
        Ok(out.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH: &str = r#"[{"method": "a", "id": "x-7"}, {"method": "b"}, {"id": 90071992547409931,
        "params": {"z": 1.0, "id": 1}, "method": "c"}, {"id": null}, {"id": "x-7"}]"#;

    fn restored(reply: &str, is_event_stream: bool, size: usize) -> String {
        let mut restorer = Restorer::new(renumbered(BATCH.as_bytes()).unwrap().1, is_event_stream);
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
                    false,
                    size
                ),
                r#"[ {"result": {"id": 1}, "id": 90071992547409931}, {"id":null}, 5, {"id":"x-7"}, {"id":4} ]"#
            );
            assert_eq!(
                restored(
                    "id: 1\r\ndata: {\"id\":1,\"method\":\"m\"}\r\n\r\ndata: {\"id\":1}\n\n",
                    true,
                    size
                ),
                "id: 1\r\ndata: {\"id\":1,\"method\":\"m\"}\r\n\r\ndata: {\"id\":\"x-7\"}\n\n"
            );
            assert_eq!(restored("<html>{\"id\":1}", false, size), "<html>{\"id\":1}");
        }
    }
}
