//! The output cap: what a request names, and what the gateway sets where it names none.

use std::ops::Range;

use quietmeter_protocol::Money;

use crate::dialect::{CAPS, Cap};
use crate::json::Object;
use crate::table::{Model, Route};
use crate::{Quote, QuoteError, scan};

/// The longest answer that a vendor's model is taken to allow, if its entry does not say. It refuses a higher cap.
const USUAL_LIMIT: u64 = 16_384;
/// OpenAI refuses to compact a conversation under a lower cap.
const LEAST_TO_COMPACT: u64 = 20_000;

/// The output of each choice.
#[derive(Clone, Copy, Default)]
pub(crate) struct Output {
    /// What the backend is told.
    pub cap: Option<u64>,
    /// The request asked for no such cap.
    pub is_added: bool,
    pub bound: u64,
    /// What is reserved for beside the longest input.
    pub beside_input: u64,
    /// How far a cap of the gateway's own may rise, if the reserve pays for that.
    pub ceiling: u64,
}

impl Output {
    /// A backend such as vLLM refuses a cap that does not fit its context beside the `prompt`. So the
    /// gateway adds only one that is sure to fit, and otherwise lets the context be the cap.
    pub fn of(
        request: &Object,
        prompt: u64,
        (route, model, cap): (&Route, &Model, &Cap),
    ) -> Result<Self, QuoteError> {
        let context = u64::from(model.context_tokens);
        let most = model.max_output_tokens.map_or(context, u64::from);
        let capped = |tokens: u64, is_added| Self {
            cap: Some(tokens),
            is_added,
            bound: tokens,
            beside_input: tokens,
            ceiling: tokens,
        };
        let uncapped = |bound, beside_input| Self { bound, beside_input, ..Self::default() };
        if let Some(tokens) = asked(request, cap)?.or(cap.default.map(u64::from)) {
            return Ok(capped(tokens.min(most), tokens > most));
        }
        let least = if compacts(request) { LEAST_TO_COMPACT } else { 0 };
        let usual = most.min(least.max(model.default_output_tokens.into()));
        let room = context.saturating_sub(prompt);
        let is_limit_known =
            model.max_output_tokens.is_some() || model.server.is_some_and(|it| !it.is_a_vendor());
        let limit = if is_limit_known { most } else { most.min(usual.max(USUAL_LIMIT)) };
        Ok(if route.path.ends_with("/responses/compact") {
            // It has no field for a cap.
            uncapped(most, most.min(usual.max(LEAST_TO_COMPACT)))
        } else if room >= usual.min(context.div_ceil(2)) {
            Self { ceiling: limit.min(room), ..capped(usual.min(room), true) }
        } else if cap.is_required || most < context {
            // An operator's limit must hold.
            capped(usual.min(room.max(context.div_ceil(4))), true)
        } else {
            uncapped(context, usual.min(context))
        })
    }
}

/// The lowest cap that the request names.
fn asked(request: &Object, cap: &Cap) -> Result<Option<u64>, QuoteError> {
    let expected = match cap.may_be_zero {
        true => "a whole number, or -1 for the default",
        false => "a whole number above 0, or -1 for the default",
    };
    let mut lowest = None;
    for name in CAPS {
        match request.get::<i64>(name, expected)? {
            None | Some(-1) => {}
            Some(tokens) if tokens >= i64::from(!cap.may_be_zero) => {
                lowest = Some(tokens.unsigned_abs().min(lowest.unwrap_or(u64::MAX)));
            }
            Some(_) => return Err(QuoteError::Field { name, expected }),
        }
    }
    Ok(lowest)
}

/// Whether its last item asks the responses API to compact the conversation.
fn compacts(request: &Object) -> bool {
    let input = request.members().find(|(key, _)| *key == "input");
    let last = input.and_then(|(_, items)| scan::items(items.get().as_bytes()).last());
    last.and_then(|it| scan::member(it, "type")) == Some(b"\"compaction_trigger\"")
}

/// What it takes to raise a cap of the gateway's own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Raise {
    ceiling: u64,
    /// Of a million tokens of output.
    rate: Money,
    /// The cap's digits in the edited body.
    digits: Range<usize>,
}

impl Raise {
    /// The cap is the last member of `edited`.
    pub(crate) fn of(output: Output, rate: Money, edited: &[u8]) -> Option<Self> {
        let cap = output.cap.filter(|cap| output.ceiling > *cap)?.to_string();
        let digits = edited.len() - 1 - cap.len()..edited.len() - 1;
        assert_eq!(&edited[digits.clone()], cap.as_bytes(), "the cap is written last");
        Some(Self { ceiling: output.ceiling, rate, digits })
    }
}

impl Quote {
    /// Gives a request that names no cap the largest that its `reserve` pays for.
    pub fn raise_cap(&mut self, reserve: Money) {
        let (Some(Raise { ceiling, rate, digits }), Some(cap), Some(terms)) =
            (self.raise.take(), self.added_cap, self.tariff.terms_mut())
        else {
            return;
        };
        let spare = u128::from(reserve.saturating_sub(self.price).nanos()) * 1_000_000;
        let more = spare.checked_div(u128::from(rate.nanos()) * u128::from(terms.choices));
        let cap = cap + more.unwrap_or(u128::MAX).min((ceiling - cap).into()) as u64;
        terms.output_bound = cap * terms.choices;
        self.places.replace(digits, cap.to_string());
        self.added_cap = Some(cap);
    }
}
