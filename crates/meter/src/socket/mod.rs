//! Sessions on a WebSocket, which are paid for by instalments. `docs/spec/calls.md` has the rules.

mod cover;
mod realtime;
mod running;
mod scribes;
mod usage;

use std::sync::Arc;
use std::time::Duration;

pub use cover::Cover;
use percent_encoding::percent_decode_str;
use quietmeter_protocol::Money;

use self::realtime::Realtime;
use crate::cache::PromptCache;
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
/// A line among those, which has the session finish the work that is under way and close.
pub const FINISH: &[u8] = b"quietmeter-finish";
/// The header with which an app asks for the Realtime API's beta, its value, and which of an opening's
/// [forwarded headers](quietmeter_protocol::FORWARDED_HEADERS) carries that. A gateway of 0.4.0 ignores it there.
pub const BETA_HEADER: &str = "openai-beta";
pub const BETA: &str = "realtime=v1";
pub const BETA_CARRIER: usize = 2;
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

/// The prices of a session.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Terms {
    second: Money,
    /// The most that one response or notification costs.
    worst: Money,
    /// What one instalment can be charged, beyond its base fee.
    pub instalment: Money,
    /// `None` for a subscription.
    pub(crate) model: Option<(Box<str>, Schedule)>,
    /// The model has a price for audio in its answers.
    speaks: bool,
    /// All callers of the model share one prompt cache, or it has none.
    is_shared: bool,
}

impl Terms {
    pub(crate) fn of(table: &PriceTable, route: &Route, query: &str) -> Result<Self, QuoteError> {
        let second = route.second_price.unwrap_or_default();
        let (worst, model, speaks, is_shared) = match route.api {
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
                    Some((name.into(), model.schedule())),
                    model.audio_output.is_some(),
                    matches!(model.prompt_cache, Some(PromptCache::Shared | PromptCache::None)),
                )
            }
            _ => (route.notification_price.unwrap_or_default(), None, false, false),
        };
        let instalment = worth(worst.nanos(), second.nanos(), model.is_none());
        let instalment = Money::from_nanos(instalment).ok_or(QuoteError::TooDear)?;
        Ok(Self { second, worst, instalment, model, speaks, is_shared })
    }

    fn realtime(&self) -> (&str, &Schedule) {
        let (name, rates) = self.model.as_ref().expect("it is no subscription");
        (name, rates)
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

/// What an instalment can be charged, at these prices in nano-dollars.
fn worth(worst: u64, second: u64, is_a_subscription: bool) -> u64 {
    let count = if is_a_subscription { NOTIFICATIONS } else { RESPONSES };
    let time = second.saturating_mul(limits::INSTALMENT_AGE.as_secs());
    worst.saturating_mul(count).saturating_add(time)
}

/// What becomes of a message of the app's.
#[derive(Debug, PartialEq, Eq)]
pub enum Passage {
    /// The server gets this.
    On(String),
    /// The app gets this error event.
    Refused(String),
    /// It could begin work, and the session is finishing. Many apps give up at an error event, and would
    /// lose what is running, so the close that follows is its only answer.
    Late,
}

/// What becomes of a message of the server's.
#[derive(Debug, PartialEq, Eq)]
pub enum Heard {
    /// The app gets it.
    News,
    /// The app gets it, and the server gets this.
    Answer(String),
    /// It only confirms what the gateway has asked for, so nobody gets it.
    Own,
    /// It is audio that has no price. The app does not get it, and the session must end.
    Unsold,
}

/// What a session's messages and seconds have cost, and what must be covered for it to go on.
pub struct SocketMeter<T> {
    /// As it was opened, and today. The lower counts, since instalments are made at today's prices.
    terms: [Terms; 2],
    pub cover: Cover<T>,
    realtime: Realtime,
    /// The whole seconds that have been charged for.
    seconds: u64,
    /// What the server has reported beyond the cover.
    uncovered: u64,
    is_finishing: bool,
}

impl<T> SocketMeter<T> {
    /// For a session that has no instalment yet. `table` has the prices of its models for transcription,
    /// and nobody else may learn its random `salt`.
    pub fn new(terms: Terms, table: Arc<PriceTable>, salt: u128) -> Self {
        Self {
            terms: [terms.clone(), terms],
            cover: Cover::default(),
            realtime: Realtime::new(table, salt),
            seconds: 0,
            uncovered: 0,
            is_finishing: false,
        }
    }

    /// Takes today's prices for the session at a route's `target`, if that is still sold in the same way.
    pub fn reprice(&mut self, table: Arc<PriceTable>, target: &str) {
        let quote = table.quote("POST", &format!("{PAY_PREFIX}{target}"), b"");
        if let Some(today) = quote.ok().and_then(|it| it.session)
            && today.model.is_none() == self.is_a_subscription()
        {
            self.terms[1] = *today;
        }
        self.realtime.scribes.today = table;
    }

    /// Whether its app has no messages for the server.
    pub fn is_a_subscription(&self) -> bool {
        self.terms[0].model.is_none()
    }

    fn worst(&self) -> u64 {
        self.terms[0].worst.min(self.terms[1].worst).nanos()
    }

    fn second(&self) -> u64 {
        self.terms[0].second.min(self.terms[1].second).nanos()
    }

    /// What it expects an instalment to be worth, at least.
    pub fn instalment(&self) -> u64 {
        worth(self.worst(), self.second(), self.is_a_subscription())
    }

    /// Each running response at its worst, one that the app may ask for, one that the server may begin by
    /// itself, and the time that a wallet has for its next instalment.
    fn needed(&self) -> u64 {
        let count =
            if self.is_a_subscription() { 1 } else { self.realtime.running.responses() + 2 };
        let time = self.second().saturating_mul(limits::TOP_UP_TIME.as_secs());
        self.worst().saturating_mul(count).saturating_add(time)
    }

    /// Whether the app's `next` messages must wait for the server to show its settings. A response could begin as
    /// audio that has no price, which is the API's default, or audio could come before the line for the prompt cache.
    pub fn awaits_settings(&self, next: &[u8], now: Duration) -> bool {
        let Terms { speaks, is_shared, .. } = self.terms[0];
        let has_audio = || scan::mentions(next).any(|it| it.key == b"audio" && it.has_text());
        !self.realtime.is_set_up
            && now < limits::SET_UP_TIME
            && (!speaks || (!is_shared && has_audio()))
    }

    /// Whether more work may begin.
    pub fn is_covered(&self) -> bool {
        self.cover.for_new_work(self.is_idle()) >= self.needed()
    }

    /// Whether it cannot go on past the settling of its old instalments, unless its wallet pays. One that
    /// holds all the instalments that it may is waiting for its responses, and not for its wallet.
    pub fn is_owed(&self, now: Duration) -> bool {
        self.cover.has_room() && self.cover.lasting(now) < self.needed()
    }

    /// Whether to ask for an instalment. That is early enough for a steady session never to wait.
    pub fn wants_more(&self, now: Duration) -> bool {
        let ahead = match (self.is_finishing, self.is_a_subscription()) {
            (true, _) if self.is_idle() => return false,
            (true, _) => 0,
            (false, true) => self.instalment() / 3,
            (false, false) => 3 * self.worst() + self.worst() / 2,
        };
        let held = if self.is_finishing { self.cover.left() } else { self.cover.staying(now) };
        self.cover.has_room() && held < self.needed().max(ahead)
    }

    /// Whether to read the server's next message. A response that has begun is covered already.
    pub fn may_hear(&self) -> bool {
        !self.is_a_subscription() || self.is_covered()
    }

    /// Takes an instalment. It pays for seconds from now on, and for work that reported while there was none.
    pub fn lend(&mut self, spend: T, worth: u64, now: Duration) {
        self.pass_to(now);
        self.cover.add(spend, worth, now);
        self.uncovered = self.cover.charge(self.uncovered);
    }

    /// Charges the seconds that have passed.
    pub fn pass_to(&mut self, now: Duration) {
        let before = std::mem::replace(&mut self.seconds, now.as_secs());
        self.cover.charge(self.second().saturating_mul(self.seconds - before));
    }

    /// The next instalment to settle, with its charge.
    pub fn due(&mut self, now: Duration) -> Option<(T, u64)> {
        self.cover.due(self.needed(), self.is_idle(), now)
    }

    /// Judges a message of a Realtime app's.
    pub fn of_the_app(&mut self, message: &[u8], random: u64) -> Passage {
        self.realtime.of_the_app(&self.terms[0], self.is_finishing, message, random)
    }

    /// Charges for a message of the server's, and makes it what the app gets.
    pub fn of_the_server(&mut self, message: &mut Vec<u8>) -> Heard {
        let (cost, heard) = match self.is_a_subscription() {
            true => (scan::member(message, "method").map_or(0, |_| self.worst()), Heard::News),
            false => (self.realtime.of_the_server(&self.terms, message))
                .map_or((0, Heard::News), |(cost, heard)| (cost.nanos(), heard)),
        };
        self.uncovered = self.uncovered.saturating_add(self.cover.charge(cost));
        heard
    }

    /// Whether it must end now. One long piece of audio can have the server begin response after response.
    pub fn has_overrun(&self) -> bool {
        !self.is_a_subscription() && self.uncovered > self.terms[0].worst.nanos()
    }

    /// From now on no work begins. Returns the messages for the server after which all that is under way
    /// ends: by itself, or `at_once`. Call it again after each of the server's, which may have begun more.
    pub fn finish(&mut self, at_once: bool) -> Vec<String> {
        self.is_finishing = true;
        self.realtime.running.endings(at_once)
    }

    /// Whether every response and transcription has reported.
    pub fn is_idle(&self) -> bool {
        self.realtime.running.is_empty()
    }
}
