//! Finds the JSON-RPC calls that a backend turned away unrun, as its reply passes.

use std::collections::HashMap;

use quietmeter_protocol::Money;

use crate::dialect::mcp;
use crate::events::Line;
use crate::notice::is_markup;
use crate::walk::{LINE, Value, Walker};
use crate::{Basis, Charge, Kind, Quote, Tariff, limits};

/// The errors of a call that was never run: the standard's first four, and two for a rate limit.
const TURNED_AWAY: [&[u8]; 6] = [b"-32700", b"-32600", b"-32601", b"-32602", b"-32005", b"429"];

/// What a JSON-RPC call does with state that one server holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// Nothing.
    None,
    /// Its result is the id of a new filter.
    MakesAFilter,
    /// Its first parameter is such an id.
    NamesAFilter,
    /// It uses state that it names in no known way.
    Unnamed,
}

/// What metering needs to remember of a JSON-RPC request.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Calls {
    pub(crate) is_batch: bool,
    /// The most that a backend is sent in one batch.
    pub(crate) most_at_once: usize,
    pub(crate) each: Vec<Call>,
    pub(crate) is_mcp: bool,
    /// In MCP: the method and the tool of a request that is one call.
    pub(crate) sole: Option<(String, Option<String>)>,
    pub(crate) only_listens: bool,
    pub(crate) only_unblocks: bool,
    /// Its results come in its own reply, unlike those of MCP's older transport.
    pub(crate) is_answered_here: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Call {
    /// As JSON. One that is too long is left empty.
    pub id: Box<str>,
    /// It has an id, if only a null one.
    pub is_answered: bool,
    pub price: Money,
    pub state: State,
}

impl Call {
    fn has_an_id(&self) -> bool {
        self.is_answered && &*self.id != "null"
    }
}

impl Calls {
    /// Whether their route speaks MCP.
    pub fn is_mcp(&self) -> bool {
        self.is_mcp
    }

    /// Whether it asks for a stream of an MCP server's news, which has one price and no end.
    pub fn only_listens(&self) -> bool {
        self.only_listens
    }

    /// Whether it is one short MCP message that begins no work, and that a running tool may be waiting for:
    /// an answer to the server, or a cancellation.
    pub fn only_unblocks(&self) -> bool {
        self.only_unblocks
    }

    /// Whether its reply's head may name a new MCP session.
    pub fn opens_a_session(&self) -> bool {
        self.sole.as_ref().is_some_and(|(method, _)| method == mcp::INITIALIZE)
    }

    /// The id of a request that is one call, as JSON.
    pub fn sole_id(&self) -> Option<&str> {
        let call = self.each.first().filter(|it| !self.is_batch && it.has_an_id())?;
        Some(&*call.id).filter(|it| !it.is_empty())
    }

    /// The id and the price of each call that has a price, and a number for its id.
    pub fn priced(&self) -> impl Iterator<Item = (u32, Money)> {
        let priced = self.each.iter().filter(|it| it.price > Money::ZERO);
        priced.filter_map(|it| Some((it.id.parse().ok()?, it.price)))
    }

    /// The same calls, once their reply has this status.
    pub fn in_a_reply_of(mut self, status: u16) -> Self {
        self.is_answered_here &= status != 202;
        self
    }

    /// Makes a header that repeats the request say what was priced, since a balancer may route by it.
    /// False if it must be left out.
    pub fn mirror(&self, name: &str, value: &mut Vec<u8>) -> bool {
        let priced = match (name, &self.sole) {
            (mcp::METHOD, Some((priced, _))) | (mcp::NAME, Some((_, Some(priced)))) => priced,
            (mcp::METHOD | mcp::NAME, None) => return !self.is_mcp,
            _ => return true,
        };
        *value = priced.as_bytes().into();
        priced.bytes().all(|byte| byte.is_ascii_graphic())
    }

    pub(crate) fn push(&mut self, id: Option<&str>, price: Money, state: State) {
        let is_answered = id.is_some();
        let id = id.filter(|id| id.len() <= limits::RPC_ID_BYTES).unwrap_or_default().into();
        self.each.push(Call { id, is_answered, price, state });
    }

    /// Whether a backend must get them in several batches.
    pub fn are_too_many(&self) -> bool {
        self.each.len() > self.most_at_once
    }

    /// Whether any makes or names a filter.
    pub fn deal_in_filters(&self) -> bool {
        self.each.iter().any(|it| matches!(it.state, State::MakesAFilter | State::NamesAFilter))
    }
}

impl Quote {
    /// The same request for nothing, if it [only unblocks](Calls::only_unblocks) a call.
    pub fn free_if_it_unblocks(self) -> Self {
        let free = Tariff::fixed(Money::ZERO, Money::ZERO);
        match free.filter(|_| self.calls.as_ref().is_some_and(Calls::only_unblocks)) {
            Some(tariff) => {
                Self { kind: Kind::Free, price: Money::ZERO, tariff, calls: None, ..self }
            }
            None => self,
        }
    }
}

/// One object of a reply.
#[derive(Default)]
struct Answer {
    is_in_list: bool,
    id: Option<Vec<u8>>,
    has_error: bool,
    has_code: bool,
    has_result: bool,
    is_turned_away: bool,
    /// Some nodes repeat it in their answers.
    has_method: bool,
    /// It has parameters, or is in MCP, whose servers make requests with none.
    may_ask: bool,
}

impl Answer {
    /// It is no request or notification of the server's own. A result that is null shows only by its id.
    fn is_one(&self) -> bool {
        self.has_error
            || self.has_result
            || (self.id.is_some() && !(self.has_method && self.may_ask))
    }
}

pub(crate) struct CallMeter {
    calls: Calls,
    is_stream: bool,
    pub walker: Walker,
    answers: Vec<Answer>,
    owes_every_answer: bool,
    /// An event has had an id, without which no client can resume its stream.
    is_resumable: bool,
    /// It has something that only a message of JSON-RPC would excuse, and whether it has one of those.
    is_foreign: bool,
    has_a_message: bool,
}

/// A pointer without the index that it has in a batch.
pub(crate) fn within_a_message(at: &[u8]) -> &[u8] {
    let digits = at.iter().skip(1).take_while(|byte| byte.is_ascii_digit()).count();
    if digits > 0 { &at[1 + digits..] } else { at }
}

/// Whether a line of a stream that holds no JSON says something all the same.
fn is_text(line: &[u8]) -> bool {
    match Line::read(line) {
        Line::Data(data) => !data.trim_ascii().is_empty(),
        line => line == Line::Stray,
    }
}

impl CallMeter {
    pub fn new(calls: Calls, is_stream: bool) -> Self {
        Self {
            calls,
            is_stream,
            walker: Walker::default(),
            answers: Vec::new(),
            owes_every_answer: false,
            is_resumable: false,
            is_foreign: false,
            has_a_message: false,
        }
    }

    pub fn feed(&mut self, bytes: &[u8]) {
        let Self { walker, answers, calls, is_stream, is_foreign, has_a_message, .. } = self;
        let is_resumable = &mut self.is_resumable;
        walker.feed(bytes, |_, at, value| {
            let inside = within_a_message(at);
            *is_foreign |= match (at, value) {
                (LINE, Value::Scalar(line)) => is_markup(line) || (*is_stream && is_text(line)),
                _ => *is_stream && at.is_empty(),
            };
            *has_a_message |= matches!(inside, b"/jsonrpc" | b"/method");
            let is_an_id = matches!((at, value), (LINE, Value::Scalar(line)) if matches!(Line::read(line), Line::Id([_, ..])));
            *is_resumable |= is_an_id && calls.is_mcp && *is_stream;
            if inside.is_empty() {
                // What began before and had no member of an answer was a list, or is of no concern.
                answers.pop_if(|it| !it.is_one());
                if answers.len() <= 2 * calls.each.len() {
                    let (is_in_list, may_ask) = (inside != at, calls.is_mcp);
                    answers.push(Answer { is_in_list, may_ask, ..Answer::default() });
                }
            }
            let Some(answer) = answers.last_mut() else { return };
            match (inside, value) {
                (b"/id", Value::Scalar(id)) => answer.id = Some(id.to_vec()),
                (b"/method", _) => answer.has_method = true,
                (b"/params", _) => answer.may_ask = true,
                (b"/result", _) => answer.has_result = true,
                (b"/result/resultType", Value::Scalar(mcp::ASKS_BACK)) => {
                    answer.is_turned_away = calls.is_mcp
                }
                (b"/error", _) => answer.has_error = true,
                (b"/error/code", Value::Scalar(code)) => {
                    answer.has_code = true;
                    answer.is_turned_away = TURNED_AWAY.contains(&code)
                        || (calls.is_mcp && mcp::TURNED_AWAY.contains(&code));
                }
                _ => {}
            }
        });
    }

    pub fn feed_whole(&mut self, reply: &[u8]) {
        self.feed(reply);
        self.end();
    }

    /// The reply has ended in good order, so a call that it has not answered has failed. But an MCP
    /// server may end a stream early, and give the result when that is resumed. What speaks no MCP will give none.
    pub fn end(&mut self) {
        (!self.walker.is_inside()).then(|| self.feed(b"\n"));
        let is_no_mcp = self.is_foreign && !self.has_a_message;
        self.owes_every_answer = !self.is_resumable && (self.calls.is_answered_here || is_no_mcp);
    }

    /// The charge if the backend has broken off here. A tool that gave no result has not been served.
    pub fn broken(&self, tariff: &Tariff) -> Charge {
        let has_result =
            self.answers.iter().any(|it| it.has_result || it.has_error) && !self.walker.is_inside();
        if self.calls.is_mcp && !self.calls.is_batch && !has_result {
            tariff.failed()
        } else {
            self.charge(tariff)
        }
    }

    /// A call that ran and failed, as a reverted `eth_call` does, has been served.
    pub fn charge(&self, tariff: &Tariff) -> Charge {
        let served = |worth| Charge::new(tariff.price.saturating_sub(worth), Basis::Fixed);
        self.turned_away().map_or(tariff.failed(), served)
    }

    /// The price of the calls that never ran, or `None` if the backend refused the whole request.
    pub fn turned_away(&self) -> Option<Money> {
        let Calls { is_batch, each: priced, .. } = &self.calls;
        // A call with no id, or a null one, may run without an answer or be answered as if refused.
        let has_notifications = priced.iter().any(|it| !it.has_an_id());
        let answers: Vec<_> = self.answers.iter().filter(|it| it.is_one()).collect();
        let turned_away = answers.iter().filter(|it| it.is_turned_away).count();
        let owed = priced.iter().filter(|it| self.owes_every_answer && it.has_an_id()).count();
        let missing = owed.saturating_sub(answers.len());
        let is_refused = match answers[..] {
            [] => missing > 0,
            [one] if one.has_error && !one.has_result => match (is_batch, one.is_in_list) {
                (false, _) => {
                    one.is_turned_away || (one.id.is_none() && !(has_notifications && one.has_code))
                }
                // A stream has an event for each answer.
                (true, false) if self.is_stream && one.id.is_some() => false,
                (true, false) => true,
                (true, true) => !has_notifications && (priced.len() > 1 || one.is_turned_away),
            },
            _ => {
                turned_away > 0
                    && turned_away == answers.len()
                    && !has_notifications
                    && !self.is_stream
            }
        };
        (!is_refused).then(|| {
            if turned_away + missing == 0 { Money::ZERO } else { worth(priced, &answers, missing) }
        })
    }
}

/// The price of the calls that were turned away, or whose answers are `missing`. Ids may repeat, or come back
/// in another spelling, so an answer that does not name just one call stands for the cheapest that is left.
fn worth(priced: &[Call], answers: &[&Answer], missing: usize) -> Money {
    let mut by_id = HashMap::<_, (Vec<Money>, Vec<bool>)>::new();
    for Call { id: json, price, .. } in priced {
        let mut id = None;
        Walker::default().feed(format!("[{json}]").as_bytes(), |_, at, value| {
            if let (b"/0", Value::Scalar(text)) = (at, value) {
                id = Some(text.to_vec());
            }
        });
        by_id.entry(id).or_default().0.push(*price);
    }
    for answer in answers {
        by_id.entry(answer.id.clone()).or_default().1.push(answer.is_turned_away);
    }
    let (mut due, mut others, mut unnamed) = (Vec::new(), Vec::new(), missing);
    for (id, (prices, outcomes)) in by_id {
        match (id, &prices[..], &outcomes[..]) {
            (Some(_), [price], [is_turned_away]) => due.extend(is_turned_away.then_some(*price)),
            _ => {
                unnamed += outcomes.iter().filter(|it| **it).count();
                others.extend(prices);
            }
        }
    }
    others.sort();
    let all = due.into_iter().chain(others.into_iter().take(unnamed));
    all.fold(Money::ZERO, |sum, it| sum.checked_add(it).expect("it is at most the batch's price"))
}
