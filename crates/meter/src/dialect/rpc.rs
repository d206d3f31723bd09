//! JSON-RPC reports no usage, so each call of a batch is priced by its method.

use std::fmt;

use quietmeter_protocol::Money;
use serde::Deserializer;
use serde::de::{IgnoredAny, SeqAccess, Visitor};
use serde_json::value::RawValue;

use crate::json::Object;
use crate::scan::{items, member};
use crate::table::{Route, named_or_any};
use crate::{QuoteError, limits};

/// The errors of a call that was never run: the standard's first four, and two for a rate limit.
const TURNED_AWAY: [&[u8]; 6] = [b"-32700", b"-32600", b"-32601", b"-32602", b"-32005", b"429"];

/// Ethereum's filters, which live in the memory of the node that made them.
pub(crate) const STATEFUL: [&str; 6] = [
    "eth_getFilterChanges",
    "eth_getFilterLogs",
    "eth_newBlockFilter",
    "eth_newFilter",
    "eth_newPendingTransactionFilter",
    "eth_uninstallFilter",
];

/// What metering needs to remember of a JSON-RPC request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Calls {
    is_batch: bool,
    count: usize,
    /// A notification runs and gets no answer.
    has_notifications: bool,
    cheapest: Money,
}

/// The part of a request that its reply shows was never run.
pub(crate) enum NotServed {
    All,
    Worth(Money),
}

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
    let most = route.max_batch.unwrap_or(limits::DEFAULT_BATCH);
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
    let mut calls = Calls { is_batch, count: 0, has_notifications: false, cheapest: Money::MAX };
    let mut unlisted = UnlistedCalls { is_batch, errors: Vec::new() };
    let (mut cost, mut listed, mut answers) = (Money::ZERO, Vec::new(), 0);
    let mut is_stateful = false;
    for text in batch.iter().map(|call| call.get()) {
        let call = Object::parse(text.as_bytes())?;
        let missing = QuoteError::Field { name: "method", expected: "given" };
        let id = call.members().find(|(key, _)| *key == "id").map(|(_, id)| id.get());
        let method = call.text("method")?.ok_or(missing)?;
        match named_or_any(&route.methods, &method).filter(|_| !route.refuses(&method)) {
            Some(price) => {
                is_stateful |= route.holds_state(&method);
                cost = cost.checked_add(*price).ok_or(QuoteError::TooDear)?;
                calls.cheapest = calls.cheapest.min(*price);
                calls.has_notifications |= id.is_none_or(|id| id == "null");
                listed.push(text);
            }
            None => unlisted.errors.extend(id.map(|id| (answers, no_such_method(id)))),
        }
        answers += usize::from(id.is_some());
    }
    calls.count = listed.len();
    if listed.is_empty() {
        return Err(QuoteError::UnknownMethod(unlisted.answer(b"")));
    }
    let without = || (unlisted, format!("[{}]", listed.join(",")).into_bytes());
    Ok(Priced { calls, cost, is_stateful, unlisted: (listed.len() < batch.len()).then(without) })
}

fn no_such_method(id: &str) -> String {
    // An unpaid caller must not make the gateway repeat megabytes.
    let id = if id.len() <= limits::RPC_ID_BYTES { id } else { "null" };
    let error = r#"{"code":-32601,"message":"the price table does not list this method"}"#;
    format!(r#"{{"jsonrpc":"2.0","id":{id},"error":{error}}}"#)
}

impl UnlistedCalls {
    /// The backend's `reply` to the rest of the batch, with error -32601 for each of these calls.
    /// A reply that is no list, such as one error for the whole batch, stays as it is.
    pub fn answer(&self, reply: &[u8]) -> Vec<u8> {
        let json = reply.trim_ascii();
        if self.errors.is_empty() || !(json.is_empty() || json.starts_with(b"[")) {
            return reply.to_vec();
        }
        let mut answers: Vec<&[u8]> = items(json).collect();
        for (place, error) in &self.errors {
            answers.insert(answers.len().min(*place), error.as_bytes());
        }
        let joined = answers.join(&b',');
        if self.is_batch { [b"[", &*joined, b"]"].concat() } else { joined }
    }
}

impl Calls {
    /// A call that ran and failed, as a reverted `eth_call` does, has been served.
    pub fn not_served(&self, reply: &[u8]) -> NotServed {
        let error = |answer| member(answer, "error").filter(|_| member(answer, "result").is_none());
        let is_turned_away = |answer: &&[u8]| {
            let code = member(answer, "error").and_then(|error| member(error, "code"));
            code.is_some_and(|code| TURNED_AWAY.contains(&code))
        };
        if error(reply).is_some()
            && (self.is_batch || member(reply, "id").is_none() || is_turned_away(&reply))
        {
            return NotServed::All;
        }
        let (answers, turned_away) = items(reply).fold((0, 0), |(all, away), answer| {
            (all + 1, away + usize::from(is_turned_away(&answer)))
        });
        let is_one_error =
            answers == 1 && self.count > 1 && items(reply).all(|a| error(a).is_some());
        if (is_one_error || (answers > 0 && turned_away == answers)) && !self.has_notifications {
            return NotServed::All;
        }
        // Ids may repeat, so they cannot tell which call an answer is for.
        let worth = self.cheapest.nanos() * turned_away.min(self.count) as u64;
        NotServed::Worth(Money::from_nanos(worth).expect("it is at most the batch's price"))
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
