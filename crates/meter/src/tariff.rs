//! The published rules that turn the outcome of a call into a charge.

use quietmeter_protocol::Money;

use crate::answer::{may_be_a_notice, may_be_an_answer};
use crate::dialect::Dialect;
use crate::events::without_mark;
use crate::rates::Schedule;
use crate::table::{ChoiceCounts, OnHangUp, Unreported};
use crate::units::{self, UnitTerms};
use crate::usage::{Carrier, Report};
use crate::{Api, Flow, StreamMeter, UnitMeter, Usage, guess, limits, scan};

/// Which rule gave a charge. A closed list, so it also serves as a metric label.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Basis {
    /// The route has one price.
    Fixed,
    /// The backend's own count.
    Reported,
    /// The backend did not count all of its work.
    Estimated,
    /// The backend failed, so only the base fee is due.
    Failed,
    /// The backend passed the output cap and was cut off.
    Overrun,
    /// The request reached no backend, so nothing is due.
    Undelivered,
    /// The backend turned the provider away, or its reply cannot be read, so nothing is due.
    Misconfigured,
    /// The backend reported more units than were reserved for, which are all that is charged.
    UnitsOver,
    /// It reported no units, so those that the request fixes are charged.
    UnitsMissing,
    /// Its report is no number, which costs the same.
    UnitsInvalid,
    /// A wallet's own call to split, merge or renew its credit, which costs the base fee.
    BuiltIn,
    /// The backend's own count, which contradicts the model's `choice_counts`.
    Miscounted,
}

impl Basis {
    /// In the order of their discriminants.
    pub const ALL: [Self; 12] = [
        Self::Fixed,
        Self::Reported,
        Self::Estimated,
        Self::Failed,
        Self::Overrun,
        Self::Undelivered,
        Self::Misconfigured,
        Self::UnitsOver,
        Self::UnitsMissing,
        Self::UnitsInvalid,
        Self::BuiltIn,
        Self::Miscounted,
    ];

    /// Its name in metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Fixed => "fixed",
            Self::Reported => "reported",
            Self::Estimated => "estimated",
            Self::Failed => "failed",
            Self::Overrun => "overrun",
            Self::Undelivered => "undelivered",
            Self::Misconfigured => "misconfigured",
            Self::UnitsOver => "units_over",
            Self::UnitsMissing => "units_missing",
            Self::UnitsInvalid => "units_invalid",
            Self::BuiltIn => "built_in",
            Self::Miscounted => "miscounted",
        }
    }
}

/// The gateway lowers `amount` to the reserve if the backend reported more than that covers (C9).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Charge {
    pub amount: Money,
    pub basis: Basis,
    /// Zero unless the backend counted them all.
    pub tokens: Tokens,
}

/// A call's tokens, whatever their rates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tokens {
    pub input: u64,
    pub output: u64,
}

impl Tokens {
    /// `None` if nothing was counted.
    pub fn counted(self) -> Option<Self> {
        (self != Self::default()).then_some(self)
    }

    /// Reads what `Display` writes.
    pub fn parse(text: &[u8]) -> Option<Self> {
        let (input, output) = str::from_utf8(text).ok()?.split_once(' ')?;
        Some(Self { input: input.parse().ok()?, output: output.parse().ok()? })
    }
}

/// As a gateway tells them to its caller.
impl std::fmt::Display for Tokens {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} {}", self.input, self.output)
    }
}

impl From<Usage> for Tokens {
    fn from(usage: Usage) -> Self {
        Self { input: usage.prompt(), output: usage.output.saturating_add(usage.audio_output) }
    }
}

impl Charge {
    /// One that rests on no count of tokens.
    pub fn new(amount: Money, basis: Basis) -> Self {
        Self { amount, basis, tokens: Tokens::default() }
    }

    /// Whether it rests on counts that the backend did not give. The caller should be told so.
    pub fn is_estimate(&self) -> bool {
        use Basis::{Estimated, Overrun, UnitsInvalid, UnitsMissing};
        matches!(self.basis, Estimated | Overrun | UnitsMissing | UnitsInvalid)
    }
}

/// What to do with a running call whose caller has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HangUp {
    /// Close the connection to the backend, and charge for the work so far.
    Cancel,
    /// The work so far is not known, so go on reading the reply.
    ReadOn,
}

/// What metering needs to remember of a request to a model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Terms {
    pub api: Api,
    pub rates: Schedule,
    pub unreported: Unreported,
    pub on_hang_up: OnHangUp,
    /// What the prompt's text comes to at least. Attachments count for nothing.
    pub input_guess: u64,
    /// The same with its tools, their calls and the like, which not every backend reads.
    pub likely_input: u64,
    pub input_bound: u64,
    /// Of all choices together.
    pub output_bound: u64,
    pub choices: u64,
    pub choice_counts: ChoiceCounts,
    pub streams: bool,
    /// The request asks for work that a stream's text does not show, such as thinking.
    pub hides_work: bool,
    /// Its server streams every token, reasoning too.
    pub shows_all_output: bool,
    /// The prompt has no attachment or stored content, which an estimate would leave out.
    pub is_only_text: bool,
    pub has_no_cache: bool,
    /// A server that parses a tool call sends nothing while the model writes it.
    pub may_call_tools: bool,
    pub added: Added,
}

/// What the gateway asked of a stream and the caller did not. It is taken out again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Added {
    pub final_usage: bool,
    pub running_usage: bool,
    pub running_timings: bool,
}

impl Terms {
    pub fn dialect(&self) -> &'static Dialect {
        self.api.dialect().expect("only an API that counts tokens has terms")
    }
}

/// What a reply is read for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "most calls count tokens, and a box would allocate")]
enum Metering {
    Nothing,
    Tokens(Terms),
    Units(UnitTerms),
}

/// The prices of one call, as they stood when it was quoted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tariff {
    pub(crate) base_fee: Money,
    /// Due on success whatever the tokens, base fee included.
    pub(crate) fixed: Money,
    pub(crate) price: Money,
    metering: Metering,
}

impl Tariff {
    /// `None` here and below means more than any amount.
    pub(crate) fn fixed(base_fee: Money, per_call: Money) -> Option<Self> {
        let price = base_fee.checked_add(per_call)?;
        Some(Self { base_fee, fixed: price, price, metering: Metering::Nothing })
    }

    pub(crate) fn with_calls(self, cost: Money) -> Option<Self> {
        let price = self.fixed.checked_add(cost)?;
        Some(Self { fixed: price, price, ..self })
    }

    pub(crate) fn with_tokens(self, terms: Terms, most: Money) -> Option<Self> {
        let price = self.fixed.checked_add(most)?;
        Some(Self { price, metering: Metering::Tokens(terms), ..self })
    }

    pub(crate) fn with_units(self, terms: UnitTerms) -> Option<Self> {
        let price = self.fixed.checked_add(terms.most.cost(terms.unit_price)?)?;
        Some(Self { price, metering: Metering::Units(terms), ..self })
    }

    pub(crate) fn unit_terms(&self) -> Option<&UnitTerms> {
        match &self.metering {
            Metering::Units(terms) => Some(terms),
            _ => None,
        }
    }

    /// Whether the charge depends on the units that the reply reports.
    pub fn counts_units(&self) -> bool {
        self.unit_terms().is_some()
    }

    pub(crate) fn terms(&self) -> Option<&Terms> {
        match &self.metering {
            Metering::Tokens(terms) => Some(terms),
            _ => None,
        }
    }

    pub(crate) fn terms_mut(&mut self) -> Option<&mut Terms> {
        match &mut self.metering {
            Metering::Tokens(terms) => Some(terms),
            _ => None,
        }
    }

    /// Whether the charge depends on the counts in the reply.
    pub fn counts_tokens(&self) -> bool {
        self.terms().is_some()
    }

    /// Whether a successful reply with this `Content-Type` is an event stream. Servers mislabel
    /// streams, so a request for one is believed unless the reply says that it is JSON.
    pub fn is_stream(&self, content_type: &[u8]) -> bool {
        let media = content_type.split(|&byte| byte == b';').next().unwrap_or_default();
        let is = |name: &[u8]| media.trim_ascii().eq_ignore_ascii_case(name);
        is(b"text/event-stream") || (self.asks_for_a_stream() && !is(b"application/json"))
    }

    /// Whether the request asks a model for a stream.
    pub fn asks_for_a_stream(&self) -> bool {
        self.terms().is_some_and(|terms| terms.streams)
    }

    /// The charge for a successful call that used this much.
    pub fn for_usage(&self, usage: Usage) -> Money {
        self.for_tokens(usage.prompt(), usage)
    }

    fn for_report(&self, report: Report, input: u64, output: u64) -> Money {
        let usage = report.usage(input, output);
        self.for_tokens(if report.cache_is_apart { usage.prompt() } else { input }, usage)
    }

    /// The length of the `prompt` picks the rates.
    fn for_tokens(&self, prompt: u64, usage: Usage) -> Money {
        let cost = |terms: &Terms| terms.rates.at(prompt).cost(usage);
        let tokens = self.terms().map_or(Some(Money::ZERO), cost);
        tokens.and_then(|tokens| self.fixed.checked_add(tokens)).unwrap_or(Money::MAX)
    }

    /// For a call that may be charged `most` beyond what is fixed.
    pub(crate) fn with_room(self, most: Money) -> Option<Self> {
        Some(Self { price: self.fixed.checked_add(most)?, ..self })
    }

    /// A session has been opened, whose instalments pay for the rest.
    pub fn opened(&self) -> Charge {
        Charge::new(self.base_fee, Basis::Fixed)
    }

    /// For the gateway's own route.
    pub fn built_in(&self) -> Charge {
        Charge::new(self.base_fee, Basis::BuiltIn)
    }

    /// The provider could not get the request to a backend.
    pub fn undelivered(&self) -> Charge {
        Charge::new(Money::ZERO, Basis::Undelivered)
    }

    /// The backend refused the provider's key, or packed its reply in a way that cannot be read.
    pub fn misconfigured(&self) -> Charge {
        Charge::new(Money::ZERO, Basis::Misconfigured)
    }

    /// The caller left before any backend was called. No other charge lies between nothing and the
    /// base fee, so the refund ticket itself tells a wallet that the call did not run.
    pub fn unrun(&self) -> Charge {
        let nano_dollar = Money::try_from(1).expect("it is within the limit");
        Charge::new(self.base_fee.saturating_sub(nano_dollar), Basis::Failed)
    }

    /// The backend failed before any output.
    pub fn failed(&self) -> Charge {
        Charge::new(self.base_fee, Basis::Failed)
    }

    /// What to do if the caller leaves before a stream begins, or during a whole reply.
    pub fn on_hang_up(&self) -> HangUp {
        match &self.metering {
            Metering::Tokens(terms) if terms.on_hang_up == OnHangUp::ReadOn => HangUp::ReadOn,
            Metering::Units(_) => HangUp::ReadOn,
            _ => HangUp::Cancel,
        }
    }

    /// The call was cancelled for a caller who had left, before the backend said anything.
    pub fn abandoned(&self) -> Charge {
        match self.unit_terms() {
            Some(terms) => terms.charge(self.fixed, units::Report::Missing),
            None => self.estimate(Report::default(), 0),
        }
    }

    /// The backend answered 2xx with this body. A route with one price ignores the body.
    pub fn whole(&self, body: &[u8]) -> Charge {
        let json = without_mark(body).trim_ascii_start();
        match &self.metering {
            Metering::Nothing => self.abandoned(),
            Metering::Units(_) => {
                let mut meter = UnitMeter::new(*self, None, None).expect("this counts units");
                meter.feed(body);
                meter.finish(None)
            }
            Metering::Tokens(terms) if is_one_object(json) => self.for_reply(terms, json),
            Metering::Tokens(_) => self.played(body).expect("this tariff counts tokens").charge(),
        }
    }

    /// Whether a model's reply that costs what a failure does could be an answer all the same.
    pub(crate) fn may_be_an_answer(&self, body: &[u8]) -> bool {
        match is_one_object(without_mark(body).trim_ascii_start()) {
            true => self.counts_tokens() && may_be_an_answer(body),
            false => self.played(body).is_some_and(|it| it.withholds()),
        }
    }

    fn played(&self, body: &[u8]) -> Option<StreamMeter> {
        let mut meter = StreamMeter::new(*self)?;
        if meter.feed(body, &mut Vec::new()) == Flow::More {
            meter.finish();
        }
        Some(meter)
    }

    fn for_reply(&self, terms: &Terms, json: &[u8]) -> Charge {
        let reply = Carrier::read(json, terms.dialect().usage);
        let output = || guess::reply_tokens(json);
        if (reply.has_error || reply.has_failed_choice) && (!reply.has_answer || output() == 0) {
            return self.failed();
        }
        // Every answer with text in it has tokens, so a count of zero is no count.
        let is_blank = reply.report.output == Some(0) && terms.output_bound > 0 && output() > 0;
        match self.reported(reply.report).filter(|_| !is_blank) {
            Some(charge) => charge,
            None if reply.report.output > Some(0) => self.unreported(reply.report, 0),
            None if may_be_a_notice(json) && output() == 0 => self.failed(),
            None => self.unreported(reply.report, output()),
        }
    }

    /// Whether a backend has read a cap of zero as no limit. No output was reserved for.
    pub(crate) fn is_past_a_zero_cap(&self, body: &[u8]) -> bool {
        let is_zero = |terms: &&Terms| terms.output_bound == 0 && terms.choices > 0;
        self.terms().filter(is_zero).is_some_and(|terms| {
            let json = without_mark(body);
            let spare = terms.choices * limits::SPARE_TOKENS;
            // The text may repeat the prompt.
            Carrier::read(json, terms.dialect().usage).report.output > Some(spare)
                || guess::reply_tokens(json) > terms.input_bound * terms.choices + spare
        })
    }

    /// `None` unless the report has every count that this call needs.
    pub(crate) fn reported(&self, report: Report) -> Option<Charge> {
        let output = report.output.or((self.terms()?.output_bound == 0).then_some(0))?;
        let input = report.input.or_else(|| report.total?.checked_sub(output))?;
        let (amount, usage) = (self.for_report(report, input, output), report.usage(input, output));
        Some(Charge { amount, basis: Basis::Reported, tokens: usage.into() })
    }

    /// Fills in what the report lacks, in the caller's favour. `uncounted` output came after the
    /// last count, if any.
    pub(crate) fn estimate(&self, report: Report, uncounted: u64) -> Charge {
        match self.terms() {
            None => Charge::new(self.price, Basis::Fixed),
            Some(_) => Charge::new(self.range(report, uncounted).0, Basis::Estimated),
        }
    }

    /// The same for a call that ran to its end, and so cannot cost more than the finished one.
    pub(crate) fn unreported(&self, report: Report, uncounted: u64) -> Charge {
        let Some(terms) = self.terms() else { return self.estimate(report, uncounted) };
        if terms.unreported == Unreported::FullPrice {
            return Charge::new(self.price, Basis::Estimated);
        }
        let metering = Metering::Tokens(Terms { input_guess: terms.likely_input, ..*terms });
        Self { metering, ..*self }.estimate(report, uncounted)
    }

    /// The least and the most that such a call costs, over every use of a cache that `report`
    /// leaves open.
    pub(crate) fn range(&self, report: Report, uncounted: u64) -> (Money, Money) {
        let Some(terms) = self.terms() else { return (self.price, self.price) };
        let output = report.output.unwrap_or(0).saturating_add(uncounted).min(terms.output_bound);
        let input = report.input.or(report.total.map(|total| total.saturating_sub(output)));
        let input = input.unwrap_or(if terms.shows_all_output {
            terms.likely_input
        } else {
            terms.input_guess
        });
        let cost = |report: Report| self.for_report(report, input, output);
        let plain = cost(report);
        if report.tells_of_cache() || terms.has_no_cache {
            return (plain, plain);
        }
        // Whatever the cache held has been counted as input so far.
        let report = Report { cache_is_apart: false, ..report };
        let read = cost(Report { cached: Some(input), ..report });
        let written = cost(Report { written: input, ..report });
        (plain.min(read), plain.max(written))
    }
}

/// Whether it is neither JSON lines, nor bytes that happen to begin with a brace.
pub(crate) fn is_one_object(json: &[u8]) -> bool {
    let opens = |text: &[u8]| {
        let inside = text.trim_ascii_start().strip_prefix(b"{").unwrap_or_default();
        matches!(inside.trim_ascii_start(), [b'"' | b'}', ..])
    };
    let Some(end) = memchr::memchr(b'\n', json) else { return opens(json) };
    opens(json) && !(opens(&json[end..]) && scan::value_len(&json[..end]).is_some())
}
