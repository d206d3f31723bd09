//! Sessions on a WebSocket, which are paid for by instalments. `docs/spec/calls.md` has the rules.

mod cover;
mod realtime;

use std::time::Duration;

pub use cover::Cover;
use percent_encoding::percent_decode_str;
use quietmeter_protocol::Money;

use self::realtime::Realtime;
use crate::json::Object;
use crate::rates::{NAMES, Schedule};
use crate::table::Route;
use crate::{Api, PriceTable, QuoteError, Usage, limits, scan};

/// Before a route's own target, these make the paid `POST` that opens a session, and an instalment.
pub const OPEN_PREFIX: &str = "/quietmeter-socket/open";
pub const PAY_PREFIX: &str = "/quietmeter-socket/pay";
/// Takes the app's messages, unpaid.
pub const SEND_PATH: &str = "/quietmeter/v1/socket";
/// The most of those that one request carries.
pub const SEND_BYTES: usize = 48 << 10;
/// The one JSON-RPC method that opens a session.
pub const SUBSCRIBE: &str = "eth_subscribe";
/// What one instalment pays for beside its seconds: so many responses at their worst, or notifications.
const RESPONSES: u64 = 4;
const NOTIFICATIONS: u64 = 1000;

/// The route's own target within that of a request about a session, and whether the request opens it.
pub fn split(target: &str) -> Option<(&str, bool)> {
    let after = |prefix| target.strip_prefix(prefix).filter(|rest| rest.starts_with('/'));
    after(OPEN_PREFIX).map(|it| (it, true)).or(after(PAY_PREFIX).map(|it| (it, false)))
}

/// The prices of a session, as they stood when it was opened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Terms {
    second: Money,
    /// The most that one response or notification costs.
    worst: Money,
    /// What one instalment can be charged, beyond its base fee.
    pub instalment: Money,
    /// `None` for a subscription.
    pub(crate) model: Option<(Box<str>, Schedule)>,
}

impl Terms {
    pub(crate) fn of(table: &PriceTable, route: &Route, query: &str) -> Result<Self, QuoteError> {
        let second = route.second_price.unwrap_or_default();
        let (worst, count, model) = match route.api {
            Api::OpenaiRealtime => {
                let mut names =
                    query.split(['&', ';']).filter_map(|pair| pair.strip_prefix("model="));
                let name = names.next().filter(|_| names.next().is_none());
                let name = name
                    .ok_or(QuoteError::Field { name: "model", expected: "in the query, once" })?;
                let name = percent_decode_str(name).decode_utf8_lossy();
                let model = table.model(&name)?;
                let input = u64::from(model.context_tokens);
                let output = model.max_output_tokens.map_or(input, u64::from);
                let rates = model.schedule().highest(input).dearest(true, true);
                let worst = rates.cost(Usage { input, output, ..Usage::default() });
                (
                    worst.ok_or(QuoteError::TooDear)?,
                    RESPONSES,
                    Some((name.into(), model.schedule())),
                )
            }
            _ => (route.notification_price.unwrap_or_default(), NOTIFICATIONS, None),
        };
        let seconds = limits::INSTALMENT_AGE.as_secs();
        let nanos = worst
            .nanos()
            .saturating_mul(count)
            .saturating_add(second.nanos().saturating_mul(seconds));
        Ok(Self {
            second,
            worst,
            instalment: Money::from_nanos(nanos).ok_or(QuoteError::TooDear)?,
            model,
        })
    }

    /// What a session is charged from, under the names of the price file.
    pub(crate) fn rates(&self) -> Vec<(&'static str, Money)> {
        let rest = match &self.model {
            Some((_, rates)) => NAMES.into_iter().zip(rates.highest(u64::MAX).0).collect(),
            None => vec![("notification_price", self.worst)],
        };
        [vec![("second_price", self.second)], rest].concat()
    }

    /// Checks the body of the request that opens a session, which is its first message if it has one.
    pub(crate) fn check_opening(&self, body: &[u8]) -> Result<(), QuoteError> {
        let (is_right, expected) = match self.model {
            Some(_) => (body.is_empty(), "left out, with all the body"),
            None => (Object::parse(body)?.text("method")?.as_deref() == Some(SUBSCRIBE), SUBSCRIBE),
        };
        is_right.then_some(()).ok_or(QuoteError::Field { name: "method", expected })
    }
}

/// What a session's messages and seconds have cost, and what must be covered for it to go on.
pub struct SocketMeter<T> {
    terms: Terms,
    pub cover: Cover<T>,
    realtime: Realtime,
    /// The whole seconds that have been charged for.
    seconds: u64,
    /// What the server has reported beyond the cover.
    uncovered: u64,
}

impl<T> SocketMeter<T> {
    /// For a session that has no instalment yet.
    pub fn new(terms: Terms) -> Self {
        Self {
            terms,
            cover: Cover::default(),
            realtime: Realtime::default(),
            seconds: 0,
            uncovered: 0,
        }
    }

    fn is_a_subscription(&self) -> bool {
        self.terms.model.is_none()
    }

    /// Each running response at its worst, one that the app may ask for, one that the server may begin by
    /// itself, and the time that a wallet has for its next instalment.
    fn needed(&self) -> u64 {
        let count = if self.is_a_subscription() { 1 } else { self.realtime.running() + 2 };
        let time = self.terms.second.nanos().saturating_mul(limits::TOP_UP_TIME.as_secs());
        self.terms.worst.nanos().saturating_mul(count).saturating_add(time)
    }

    /// Whether more work may begin.
    pub fn is_covered(&self) -> bool {
        self.cover.left() >= self.needed()
    }

    /// Whether it can go on past the settling of its old instalments.
    pub fn will_last(&self, now: Duration) -> bool {
        self.cover.lasting(now) >= self.needed()
    }

    /// Whether to ask for an instalment. That is early enough for a steady session never to wait.
    pub fn wants_more(&self, now: Duration) -> bool {
        let (instalment, worst) = (self.terms.instalment.nanos(), self.terms.worst.nanos());
        let ahead = if self.is_a_subscription() { instalment / 3 } else { 3 * worst + worst / 2 };
        self.cover.lasting(now) < self.needed().max(ahead)
    }

    /// Whether to read the server's next message. A response that has begun is covered already.
    pub fn may_hear(&self) -> bool {
        !self.is_a_subscription() || self.is_covered()
    }

    /// Whether the app may send messages at all.
    pub fn takes_messages(&self) -> bool {
        !self.is_a_subscription()
    }

    /// Charges the seconds that have passed.
    pub fn pass_to(&mut self, now: Duration) {
        let before = std::mem::replace(&mut self.seconds, now.as_secs());
        self.cover.charge(self.terms.second.nanos().saturating_mul(self.seconds - before));
    }

    /// The next instalment to settle, with its charge.
    pub fn due(&mut self, now: Duration) -> Option<(T, u64)> {
        self.cover.due(self.needed(), now)
    }

    /// What the server gets for a message of the app's, or else the error event that the app gets.
    pub fn of_the_app(&mut self, message: &[u8], random: u64) -> Result<String, String> {
        let (model, _) = self.terms.model.as_ref().expect("it takes messages");
        self.realtime.of_the_app(model, message, random)
    }

    /// Charges for a message of the server's, and makes it what the app gets.
    pub fn of_the_server(&mut self, message: &mut Vec<u8>) {
        let cost = match &self.terms.model {
            Some((_, rates)) => self
                .realtime
                .of_the_server(message)
                .map(|it| rates.at(it.prompt()).cost(it).unwrap_or(Money::MAX)),
            None => scan::member(message, "method").map(|_| self.terms.worst),
        };
        self.uncovered =
            self.uncovered.saturating_add(self.cover.charge(cost.unwrap_or_default().nanos()));
    }

    /// Whether it must end now. One long piece of audio can have the server begin response after response.
    pub fn has_overrun(&self) -> bool {
        !self.is_a_subscription() && self.uncovered > self.terms.worst.nanos()
    }

    /// For a session that is ending: the messages that stop its responses. `None` once all have reported.
    pub fn cancellations(&mut self) -> Option<Vec<String>> {
        (self.realtime.running() > 0).then(|| self.realtime.cancellations())
    }
}
