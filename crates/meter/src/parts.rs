//! A JSON-RPC request that goes to its backends in parts: their requests, their one reply, and its charge.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use quietmeter_protocol::Money;

use crate::calls::{Call, CallMeter, State};
use crate::dialect::rpc::error_for;
use crate::events::without_mark;
use crate::{Basis, Calls, Charge, Tariff, scan};

/// Why some calls have no answer of a backend's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unanswered {
    /// Their filter's server has gone. Clients make a new filter at a node's own words for that.
    NoFilter,
    /// They were never sent, under a code at which clients try again.
    Unsent,
    /// The backend answered 429.
    Limited,
    /// They may have run, so the code is one that clients do not retry.
    Failed,
}

impl Unanswered {
    fn error(self) -> (i32, &'static str) {
        match self {
            Self::NoFilter => (-32000, "filter not found"),
            Self::Unsent => (-32603, "no backend could be reached for this call"),
            Self::Limited => (-32005, "the backend is limiting the rate of calls"),
            Self::Failed => (-32000, "the backend failed on this part of the batch"),
        }
    }
}

/// The calls of one request, by their places in it.
pub struct Parts {
    calls: Calls,
    body: Vec<u8>,
    each: Vec<Entry>,
    /// Answers that name none of the calls.
    strays: Vec<Vec<u8>>,
    /// The price of the calls that have run. `None` until a backend has served a part.
    served: Option<Money>,
}

struct Entry {
    text: Range<usize>,
    /// Where it names a filter, and what the backend is sent there.
    filter: Option<(Range<usize>, Option<Vec<u8>>)>,
    answer: Option<Vec<u8>>,
}

impl Parts {
    /// `body` is what the quote that has these `calls` would send.
    pub fn new(calls: Calls, body: Vec<u8>) -> Self {
        let place = |part: &[u8]| {
            let start = part.as_ptr().addr() - body.as_ptr().addr();
            start..start + part.len()
        };
        let texts = if calls.is_batch { scan::items(&body).collect() } else { vec![&body[..]] };
        assert_eq!(texts.len(), calls.each.len(), "each call of the body was priced");
        let entry = |(text, call): (&[u8], &Call)| {
            let params = scan::member(text, "params").filter(|_| call.state == State::NamesAFilter);
            let filter = params.and_then(|it| scan::text(scan::items(it).next()?));
            Entry { text: place(text), filter: filter.map(|it| (place(it), None)), answer: None }
        };
        let each = texts.into_iter().zip(&calls.each).map(entry).collect();
        Self { calls, body, each, strays: Vec::new(), served: None }
    }

    /// What each call does with a server's state.
    pub fn states(&self) -> Vec<State> {
        self.calls.each.iter().map(|call| call.state).collect()
    }

    /// The most calls that one part may have.
    pub fn most_at_once(&self) -> usize {
        self.calls.most_at_once
    }

    /// Gives `open` the id of the filter that a call names. What that returns is sent in its place.
    pub fn open_filter<T>(
        &mut self,
        call: usize,
        open: impl FnOnce(&[u8]) -> Option<(Vec<u8>, T)>,
    ) -> Option<T> {
        let (place, sent) = self.each[call].filter.as_mut()?;
        let (id, found) = open(&self.body[place.clone()])?;
        *sent = Some(id);
        Some(found)
    }

    /// The body that asks for these calls.
    pub fn request(&self, part: &[usize]) -> Vec<u8> {
        let text = |call: &usize| match &self.each[*call] {
            Entry { text, filter: Some((place, Some(id))), .. } => {
                [&self.body[text.start..place.start], id, &self.body[place.end..text.end]].concat()
            }
            Entry { text, .. } => self.body[text.clone()].to_vec(),
        };
        self.joined(part.iter().map(text).collect())
    }

    fn joined(&self, messages: Vec<Vec<u8>>) -> Vec<u8> {
        let joined = messages.join(&b',');
        if self.calls.is_batch { [b"[", &*joined, b"]"].concat() } else { joined }
    }

    /// Takes a backend's successful `reply` to `part`. `tag` gives what stands for a new filter's id.
    pub fn answered(
        &mut self,
        part: &[usize],
        reply: &[u8],
        mut tag: impl FnMut(&[u8]) -> Option<Vec<u8>>,
    ) {
        let reply = without_mark(reply).trim_ascii();
        let calls = Vec::from_iter(part.iter().map(|call| self.calls.each[*call].clone()));
        let is_whole = match reply {
            [] => calls.iter().all(|call| !call.is_answered),
            _ => matches!(reply[0], b'[' | b'{') && scan::value_len(reply) == Some(reply.len()),
        };
        if !is_whole {
            return self.unanswered(part, Unanswered::Failed);
        }
        let price = sum(calls.iter().map(|call| call.price));
        let mut meter = CallMeter::new(
            Calls {
                each: calls,
                is_batch: self.calls.is_batch,
                is_answered_here: true,
                ..Calls::default()
            },
            false,
        );
        meter.feed_whole(reply);
        if let Some(turned_away) = meter.turned_away() {
            self.served =
                Some(sum([price.saturating_sub(turned_away)].into_iter().chain(self.served)));
        }
        if self.calls.is_batch && reply.starts_with(b"{") {
            // One error for the whole part is each call's.
            let Some(error) = scan::member(reply, "error") else {
                return match scan::member(reply, "id") {
                    Some(_) => self.strays.push(reply.into()),
                    None => self.unanswered(part, Unanswered::Failed),
                };
            };
            return self.answer_all(part, |id| {
                [format!(r#"{{"jsonrpc":"2.0","id":{id},"error":"#).as_bytes(), error, b"}"]
                    .concat()
            });
        }
        let mut waiting = HashMap::<_, VecDeque<_>>::new();
        for &call in part.iter().filter(|call| self.calls.each[**call].is_answered) {
            waiting.entry(self.calls.each[call].id.as_bytes()).or_default().push_back(call);
        }
        let lone = Some(reply).filter(|it| it.starts_with(b"{"));
        for answer in scan::items(reply).chain(lone) {
            let id = scan::entries(answer).find(|(key, _)| *key == b"id").map(|(_, id)| id);
            let Some(call) = id.and_then(|id| waiting.get_mut(id)?.pop_front()) else {
                self.strays.push(answer.into());
                continue;
            };
            let result = (self.calls.each[call].state == State::MakesAFilter)
                .then(|| scan::text(scan::member(answer, "result")?))
                .flatten();
            self.each[call].answer = Some(match result.and_then(|id| Some((id, tag(id)?))) {
                Some((id, tagged)) => {
                    let start = id.as_ptr().addr() - answer.as_ptr().addr();
                    [&answer[..start], &tagged, &answer[start + id.len()..]].concat()
                }
                None => answer.into(),
            });
        }
    }

    /// The caller has left while a backend had these calls, which are charged as if they had run.
    pub fn abandoned(&mut self, part: &[usize]) {
        let prices = part.iter().map(|call| self.calls.each[*call].price);
        self.served = Some(sum(prices.chain(self.served)));
    }

    /// Gives these calls an error of the gateway's own. They cost nothing.
    pub fn unanswered(&mut self, part: &[usize], cause: Unanswered) {
        let (code, message) = cause.error();
        self.answer_all(part, |id| error_for(id, code, message).into());
    }

    fn answer_all(&mut self, part: &[usize], answer: impl Fn(&str) -> Vec<u8>) {
        for &at in part {
            let Call { id, is_answered, .. } = &self.calls.each[at];
            self.each[at].answer =
                is_answered.then(|| answer(if id.is_empty() { "null" } else { id }));
        }
    }

    /// What the calls that have run cost, or `None` if there are none.
    pub fn charge(&self, tariff: &Tariff) -> Option<Charge> {
        let unserved = sum(self.calls.each.iter().map(|call| call.price)).checked_sub(self.served?);
        let unserved = unserved.expect("each call is in one part");
        Some(Charge::new(tariff.price.saturating_sub(unserved), Basis::Fixed))
    }

    /// The answers in the order of their calls. It is empty if none has an answer.
    pub fn reply(mut self) -> Vec<u8> {
        let strays = std::mem::take(&mut self.strays);
        let answers =
            Vec::from_iter(self.each.iter_mut().filter_map(|it| it.answer.take()).chain(strays));
        if answers.is_empty() { Vec::new() } else { self.joined(answers) }
    }
}

fn sum(prices: impl Iterator<Item = Money>) -> Money {
    prices
        .fold(Money::ZERO, |sum, it| sum.checked_add(it).expect("it is at most the batch's price"))
}
