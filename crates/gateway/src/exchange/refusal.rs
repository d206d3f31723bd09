//! What a gateway says when it does not serve a request.

use std::borrow::Cow;

use quietmeter_meter::{Kind, Quote, QuoteError};
use quietmeter_protocol::api::{
    ANSWER_HEADER, Code, ErrorBody, ErrorDetail, GATEWAY_HEADER, IN_A_RUSH, WHOLE,
};
use quietmeter_protocol::{DecodeError, GatewayName, Money, PayoutClaim, RefundTicket, quoted};
use quietmeter_store_client::Unavailable;

use super::{Caller, ReplyHead, ticketed};
use crate::http::{Fault, Header, header};
use crate::{Gateway, limits};

pub const JSON: Header = header("content-type", "application/json");
pub const NO_STORE: Header = header("cache-control", "no-store");
pub const WHOLE_ANSWER: Header = header(ANSWER_HEADER, WHOLE);
const PROBLEM: Header = header("content-type", "application/problem+json");
/// Tells any client of Oblivious HTTP to fetch the key again (RFC 9458, 5.3).
const KEY_PROBLEM: &str = "https://iana.org/assignments/http-problem-types#ohttp-key";

/// Its message may quote the request, so it goes to the caller and never to a log (P1).
pub struct Refusal {
    pub code: Code,
    message: Cow<'static, str>,
    price: Option<Money>,
    rates: Option<Box<str>>,
    payout: Option<Box<PayoutClaim>>,
    ticket: Option<Box<RefundTicket>>,
    gateway: Option<GatewayName>,
    is_worth_a_new_call: bool,
    is_the_answer: bool,
    /// Nobody is there to be told, so it is neither sent nor counted.
    is_unheard: bool,
    is_counted: bool,
}

impl Refusal {
    pub fn new(code: Code, message: impl Into<Cow<'static, str>>) -> Self {
        let mut message = message.into();
        if message.len() > limits::MESSAGE_BYTES {
            let kept = &message[..message.floor_char_boundary(limits::MESSAGE_BYTES)];
            message = format!("{kept}...").into();
        }
        Self {
            code,
            message,
            price: None,
            rates: None,
            payout: None,
            ticket: None,
            gateway: None,
            is_worth_a_new_call: false,
            is_the_answer: false,
            is_unheard: false,
            is_counted: true,
        }
    }

    pub fn with(self, ticket: Option<RefundTicket>) -> Self {
        Self { ticket: ticket.map(Box::new), ..self }
    }

    /// Names the gateway that has the call.
    pub fn at(self, gateway: GatewayName) -> Self {
        Self { gateway: Some(gateway), ..self }
    }

    /// It ends a call that was let through, and so is all the answer that its spend will get.
    pub fn of_a_cleared_call(self) -> Self {
        Self { is_the_answer: true, ..self }
    }

    /// The ticket is spent, but no backend has run the request, which may well succeed with another.
    pub fn worth_a_new_call(self) -> Self {
        Self { is_worth_a_new_call: true, ..self }
    }

    /// `scarce` is what the gateway has run short of.
    pub fn overloaded(scarce: &str) -> Self {
        let message = format!("this gateway is short of {scarce}; send the same request again");
        Self::new(Code::Overloaded, message)
    }

    /// Ends a request whose caller has left before its claim.
    pub fn caller_left() -> Self {
        Self { is_unheard: true, ..Self::overloaded("time") }
    }

    /// Relays ask twice a second for lists that a deployment need not have, which is no fault to count.
    pub fn no_list() -> Self {
        Self { is_counted: false, ..Self::new(Code::UnknownRoute, "this gateway has no such list") }
    }

    pub fn no_ledger() -> Self {
        Self::new(
            Code::ShardUnavailable,
            "this gateway cannot reach the ledger, which payouts need",
        )
    }

    pub fn in_progress() -> Self {
        Self::new(Code::InProgress, "a call with this ticket is still running; ask again later")
    }

    pub fn paid_out(claim: PayoutClaim) -> Self {
        let refusal = Self::new(Code::PaidOut, "this ticket was paid out as a voucher");
        Self { payout: Some(claim.into()), ..refusal }
    }

    pub fn already_spent(ticket: RefundTicket) -> Self {
        let message = "this ticket is spent; its refund ticket comes with this reply";
        Self::new(Code::AlreadySpent, message).with(Some(ticket))
    }

    /// For a request that has no price, or whose spend does not fit its price.
    pub fn unpaid(quote: Result<Quote, QuoteError>) -> Self {
        match quote {
            Err(error) => Self::new(error.code(), error.to_string()),
            Ok(Quote { kind: Kind::Free, price, .. }) => {
                let message = "this route is free now; send the request without a spend";
                Self { price: Some(price), ..Self::new(Code::PaymentRequired, message) }
            }
            Ok(Quote { price, .. }) => {
                let message =
                    format!("this request needs a Quietmeter spend that reserves at least {price}");
                Self { price: Some(price), ..Self::new(Code::PaymentRequired, message) }
            }
        }
    }

    /// Tells a caller who has brought no spend how to get one.
    pub fn welcoming(mut self, gateway: &Gateway) -> Self {
        if self.code == Code::PaymentRequired {
            self.message =
                format!("{}. {}", self.message, gateway.public.welcome(gateway).sentence).into();
        }
        self
    }

    /// For a caller that has named a lower rate than one of `quote`.
    pub fn dearer(quote: &Quote) -> Self {
        let message = "this gateway's rates are above those in the Quietmeter-Rates header";
        let (price, rates) = (Some(quote.price), Some(quoted::write(&quote.rates()).into()));
        Self { price, rates, ..Self::new(Code::PaymentRequired, message) }
    }

    fn body(&self) -> (Vec<u8>, Option<RefundTicket>) {
        let (code, message) = (self.code, self.message.to_string());
        let (price, rates, payout) = (self.price, self.rates.clone(), self.payout.clone());
        let error =
            ErrorDetail { code, message, retryable: code.retryable(), price, rates, payout };
        if code == Code::UnknownKey {
            let problem =
                serde_json::json!({ "type": KEY_PROBLEM, "title": error.message, "error": error });
            return (problem.to_string().into(), None);
        }
        ticketed(&ErrorBody { error }, self.ticket.as_deref().cloned())
    }

    /// As the last event of a stream. OpenAI's SDKs raise on its data, and Anthropic's on its name.
    /// Other clients go by its `type`, and want the members that the responses API gives an error.
    pub fn as_event(&self, sequence_number: u64) -> Vec<u8> {
        let Self { code, message, .. } = self;
        let data = serde_json::json!({
            "type": "error", "code": code, "message": message, "param": null,
            "sequence_number": sequence_number,
            "error": {
                "type": "api_error", "code": code, "message": message, "retryable": code.retryable(),
            },
        });
        format!("event: error\ndata: {data}\n\n").into_bytes()
    }

    pub async fn send(mut self, gateway: &Gateway, caller: &mut impl Caller) {
        if self.is_unheard {
            return;
        }
        if self.is_counted {
            gateway.stats.refused(self.code);
        }
        let is_shed = self.code == Code::Overloaded && !self.is_the_answer;
        if is_shed && gateway.stats.rush.refused(std::time::Instant::now()) {
            let cause = self.message.split(';').next().unwrap_or_default();
            self.message = format!("{cause}; {IN_A_RUSH}").into();
        }
        let advice = match self.code.retryable() {
            true => header("retry-after", "1"),
            false if self.is_worth_a_new_call => header("x-should-retry", "true"),
            // The SDKs would otherwise send a 409 or a 502 again, with a ticket that is spent.
            false => header("x-should-retry", "false"),
        };
        let last = match self.gateway {
            Some(name) => (GATEWAY_HEADER.into(), name.to_string().into_bytes().into()),
            None => WHOLE_ANSWER,
        };
        let kind = if self.code == Code::UnknownKey { PROBLEM } else { JSON };
        let (headers, has_last) =
            ([kind, NO_STORE, advice, last], self.is_the_answer || self.gateway.is_some());
        let headers = &headers[..headers.len() - usize::from(!has_last)];
        let (status, (body, ticket)) = (self.code.status(), self.body());
        caller.reply(ReplyHead { status, headers, ticket }, &body).await;
    }
}

impl From<Fault> for Refusal {
    fn from(fault: Fault) -> Self {
        let code = match fault {
            Fault::TooLarge { .. } => Code::TooLarge,
            // The line or this gateway may have stalled. Released wallets know no closer code.
            Fault::TimedOut => Code::Overloaded,
            _ => Code::InvalidRequest,
        };
        Self::new(code, format!("the request cannot be read: {fault}"))
    }
}

impl From<DecodeError> for Refusal {
    fn from(error: DecodeError) -> Self {
        Self::new(Code::InvalidSpend, format!("the spend cannot be read: {error}"))
    }
}

impl From<Unavailable> for Refusal {
    fn from(unavailable: Unavailable) -> Self {
        let code = match unavailable {
            Unavailable::NoMajority | Unavailable::OtherKind | Unavailable::HomeClosing => {
                Code::ShardUnavailable
            }
            Unavailable::HomeUnseen => Code::RootUnknown,
            Unavailable::Overloaded => Code::Overloaded,
            Unavailable::Expired => Code::StaleRoot,
        };
        Self::new(code, unavailable.to_string())
    }
}
