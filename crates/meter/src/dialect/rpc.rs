//! JSON-RPC reports no usage, so each call of a batch is priced by its method.

use std::fmt;

use quietmeter_protocol::Money;
use serde::Deserializer;
use serde::de::{IgnoredAny, SeqAccess, Visitor};
use serde_json::value::RawValue;

use super::mcp;
use crate::events::without_mark;
use crate::json::Object;
use crate::scan::{items, value_len};
use crate::table::Route;
use crate::{Api, Calls, QuoteError, State, limits};

/// Ethereum's filters, which live in the memory of the node that made them.
pub(crate) const MAKE_FILTERS: [&str; 3] =
    ["eth_newBlockFilter", "eth_newFilter", "eth_newPendingTransactionFilter"];
pub(crate) const NAME_FILTERS: [&str; 3] =
    ["eth_getFilterChanges", "eth_getFilterLogs", "eth_uninstallFilter"];

/// The calls of a request whose methods the price table refuses or does not list. No backend sees them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UnlistedCalls {
    is_batch: bool,
    /// The place of each among the calls that get an answer, and its answer.
    errors: Vec<(usize, String)>,
}

/// A JSON-RPC request, priced.
pub(crate) struct Priced {
    pub calls: Calls,
    pub cost: Money,
    pub is_stateful: bool,
    /// The calls that have no price, and the batch without them.
    pub unlisted: Option<(UnlistedCalls, Vec<u8>)>,
}

pub(crate) fn price(route: &Route, body: &[u8]) -> Result<Priced, QuoteError> {
    let at_once = route.max_batch.unwrap_or(limits::DEFAULT_BATCH);
    let is_mcp = route.api == Api::Mcp;
    // The answers to an MCP batch may come as events, which are not put together.
    let most = if is_mcp { at_once } else { at_once.max(limits::BATCH) };
    let is_batch = body.trim_ascii_start().starts_with(b"[");
    let batch = if is_batch {
        let mut parser = serde_json::Deserializer::from_slice(body);
        let batch = parser.deserialize_seq(FirstCalls(most as usize + 1))?;
        parser.end()?;
        batch
    } else {
        vec![serde_json::from_slice(body)?]
    };
    if batch.is_empty() || batch.len() > most as usize {
        return Err(QuoteError::Batch(most));
    }
    let mut calls = Calls { is_batch, most_at_once: at_once as usize, is_mcp, ..Calls::default() };
    let mut unlisted = UnlistedCalls { is_batch, errors: Vec::new() };
    let (mut cost, mut listed, mut answers) = (Money::ZERO, Vec::new(), 0);
    let may_unblock = is_mcp && !is_batch && body.len() <= limits::UNBLOCKING_BYTES;
    for text in batch.iter().map(|call| call.get()) {
        let call = Object::parse(text.as_bytes())?;
        if is_an_answer(&call) {
            calls.only_unblocks = may_unblock;
            calls.push(None, Money::ZERO, State::Unnamed);
            listed.push(text);
            continue;
        }
        let missing = QuoteError::Field { name: "method", expected: "given" };
        let id = call.members().find(|(key, _)| *key == "id").map(|(_, id)| id.get());
        let method = call.text("method")?.ok_or(missing)?;
        let tool = (is_mcp && method == mcp::CALL).then(|| mcp::tool_of(&call)).transpose()?;
        match route.price_of(&method, tool.as_deref()).filter(|_| !route.refuses(&method)) {
            Some((price, ..)) => {
                cost = cost.checked_add(price).ok_or(QuoteError::TooDear)?;
                let is_of_tasks = is_mcp && mcp::makes_or_lists_tasks(&method, text.as_bytes());
                calls.push(
                    id,
                    price,
                    if is_of_tasks { State::Unnamed } else { route.state_of(&method) },
                );
                listed.push(text);
                if is_mcp && !is_batch {
                    calls.only_unblocks = may_unblock && method == mcp::CANCELLED && id.is_none();
                    calls.only_listens = method == mcp::LISTEN;
                    calls.sole = Some((method.into(), tool));
                }
            }
            None => {
                let (code, message) = match tool {
                    Some(_) => (-32602, "the price table does not list this tool"),
                    None => (-32601, "the price table does not list this method"),
                };
                unlisted.errors.extend(id.map(|id| (answers, error_for(id, code, message))))
            }
        }
        answers += usize::from(id.is_some());
    }
    if listed.is_empty() {
        return Err(QuoteError::UnknownMethod(unlisted.answer(b"")));
    }
    let is_stateful = calls.each.iter().any(|it| it.state == State::Unnamed);
    let without = || (unlisted, format!("[{}]", listed.join(",")).into_bytes());
    Ok(Priced { calls, cost, is_stateful, unlisted: (listed.len() < batch.len()).then(without) })
}

/// Whether it answers a request of the server's, as in MCP, and has no key that could name a method.
fn is_an_answer(message: &Object) -> bool {
    let mut rest =
        message.members().map(|(key, _)| key).filter(|key| !["jsonrpc", "id"].contains(key));
    matches!((rest.next(), rest.next()), (Some("result" | "error"), None))
}

/// An answer of the gateway's own. `message` needs no escapes.
pub(crate) fn error_for(id: &str, code: i32, message: &str) -> String {
    // An unpaid caller must not make the gateway repeat megabytes.
    let id = if id.len() <= limits::RPC_ID_BYTES { id } else { "null" };
    format!(r#"{{"jsonrpc":"2.0","id":{id},"error":{{"code":{code},"message":"{message}"}}}}"#)
}

impl UnlistedCalls {
    /// The backend's `reply` to the rest of the batch, with error -32601 for each of these calls.
    /// A reply that is no whole list, such as one error for the whole batch, stays as it is.
    pub fn answer(&self, reply: &[u8]) -> Vec<u8> {
        let json = without_mark(reply).trim_ascii();
        let is_list = || json.starts_with(b"[") && value_len(json).is_some();
        if self.errors.is_empty() || !(json.is_empty() || is_list()) {
            return reply.to_vec();
        }
        let mut answers: Vec<&[u8]> = items(json).collect();
        for (place, error) in &self.errors {
            answers.insert(answers.len().min(*place), error.as_bytes());
        }
        let joined = answers.join(&b',');
        if self.is_batch { [b"[", &*joined, b"]"].concat() } else { joined }
    }

    /// The same for a reply that is labelled as JSON lines.
    pub fn answer_in_lines(&self, reply: &[u8]) -> Vec<u8> {
        if !without_mark(reply).trim_ascii_start().starts_with(b"{") {
            return self.answer(reply);
        }
        let lines = self.errors.iter().flat_map(|(_, error)| [error, "\n"]);
        [lines.collect::<String>().as_bytes(), without_mark(reply)].concat()
    }

    /// The same for the `start` of a reply that is an event stream.
    pub fn answer_in_events(&self, start: &[u8]) -> Vec<u8> {
        let events = self.errors.iter().flat_map(|(_, error)| ["data: ", error, "\n\n"]);
        [events.collect::<String>().as_bytes(), without_mark(start)].concat()
    }
}

/// Keeps only so many calls, or a body of `[0,0,...]` would take eight times its size.
struct FirstCalls(usize);

impl<'de> Visitor<'de> for FirstCalls {
    type Value = Vec<&'de RawValue>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a batch of calls")
    }

    fn visit_seq<S: SeqAccess<'de>>(self, mut batch: S) -> Result<Self::Value, S::Error> {
        let mut calls = Vec::new();
        while calls.len() < self.0 {
            match batch.next_element()? {
                Some(call) => calls.push(call),
                None => return Ok(calls),
            }
        }
        while batch.next_element::<IgnoredAny>()?.is_some() {}
        Ok(calls)
    }
}
