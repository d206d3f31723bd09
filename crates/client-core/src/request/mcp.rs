//! What an MCP client says about itself in each message, beside what it asks (P2).

use std::collections::BTreeSet;

use quietmeter_meter::dialect::mcp::{LAST_EVENT, REQUEST_HEADERS};
use quietmeter_meter::matches;

use super::canonical::{self, Object};
use super::{marks, rpc};
use crate::error::Result;

/// The field, and the key of `_meta`, in which a client gives its name and version.
const CLIENT: [&str; 2] = ["clientInfo", "io.modelcontextprotocol/clientInfo"];
/// What every wallet gives there.
const ANY_CLIENT: &str = r#"{"name":"mcp","version":"0.1.0"}"#;
/// The keys of `_meta` that the protocol needs. Apps put traces and ids of their own beside them.
const NEEDED: [&str; 2] = ["progressToken", "io.modelcontextprotocol/*"];

/// Whether this header only repeats the message, or carries on a session or a call.
pub(super) fn is_the_protocols(name: &str, value: &[u8], has_session: bool) -> bool {
    // Any browser's event source repeats the last id of a `GET`. Only those of a call's stream have marks.
    let may_link = name == LAST_EVENT && !has_session && marks::split(value).is_none();
    REQUEST_HEADERS.iter().any(|it| matches(it, name)) && !may_link
}

/// `body` without what names its app, and the keys that it has lost. Those in `allowed` stay.
pub(super) fn anonymous(body: &[u8], allowed: &[String]) -> Result<(Vec<u8>, BTreeSet<String>)> {
    let is_allowed = |name: &str| allowed.iter().any(|it| it == name);
    let plain = |name: &str, value: &str| match CLIENT.contains(&name) && !is_allowed(CLIENT[0]) {
        true => ANY_CLIENT.to_owned(),
        false => canonical::compact(value),
    };
    let mut dropped = BTreeSet::new();
    let mut meta = |mut fields: Object| {
        fields.retain(|name, _| {
            let stays = NEEDED.iter().any(|it| matches(it, name)) || is_allowed(name);
            dropped.extend((!stays).then(|| name.clone()));
            stays
        });
        canonical::object(fields, plain)
    };
    let mut params = |fields: Object| {
        canonical::object(fields, |name, value| match name {
            "_meta" if let Ok(fields) = serde_json::from_str(value) => meta(fields),
            _ => plain(name, value),
        })
    };
    let body = rpc::respelled_with(body, |name, value| match name {
        "params" | "result" if let Ok(fields) = serde_json::from_str(value) => params(fields),
        _ => canonical::compact(value),
    })?;
    Ok((body, dropped))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_clients_say_the_same_and_a_tools_arguments_stay_as_they_are() {
        let sent = |body: &str, allowed: &[String]| {
            let (body, dropped) = anonymous(body.as_bytes(), allowed).unwrap();
            (String::from_utf8(body).unwrap(), Vec::from_iter(dropped))
        };
        let asks = r#"{"params": {"arguments": {"z": 1.0, "clientInfo": 2, "_meta": {"a": 3}}, "clientInfo": {"name": "ed"},
            "_meta": {"traceparent": "00-7", "progressToken": 4, "io.modelcontextprotocol/clientInfo": {"name": "ed"}}}}"#;
        let expected = r#"{"params":{"_meta":{"io.modelcontextprotocol/clientInfo":ANY,"progressToken":4},"arguments":{"z":1.0,"clientInfo":2,"_meta":{"a":3}},"clientInfo":ANY}}"#;
        assert_eq!(
            sent(asks, &[]),
            (expected.replace("ANY", ANY_CLIENT), vec!["traceparent".into()])
        );
        let (kept, dropped) = sent(asks, &["traceparent".into(), "clientInfo".into()]);
        assert!(
            kept.contains("00-7") && kept.matches(r#""ed""#).count() == 2 && dropped.is_empty()
        );
    }
}
