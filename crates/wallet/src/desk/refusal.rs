//! The wallet's own errors, in shapes that apps' SDKs show to the user.

use bytes::Bytes;
use http::header::{CONTENT_TYPE, RETRY_AFTER};
use http::{Response, StatusCode};
use hyper::ext::ReasonPhrase;
use quietmeter_protocol::api::Code;
use quietmeter_wallet_core::error::Error;
use serde_json::{Value, json};

use crate::Wallet;

const REASON_BYTES: usize = 1024;
const ANSWER_LOST: &str = "answer_lost";

/// An error, on its way to an app.
pub struct Refusal {
    status: StatusCode,
    code: Value,
    message: String,
    retryable: bool,
    is_for_mcp: bool,
}

impl Refusal {
    pub fn new(status: StatusCode, code: &str, message: &str) -> Self {
        Self {
            status,
            code: code.into(),
            message: message.to_owned(),
            retryable: false,
            is_for_mcp: false,
        }
    }

    /// For a request that repeats one whose answer was lost. An SDK that makes its own repeats heeds
    /// `x-should-retry`. Other clients go by the status, and 400 is one that they all take as final.
    pub fn of_a_repeat(is_an_sdks: bool) -> Self {
        let status = if is_an_sdks { StatusCode::BAD_GATEWAY } else { StatusCode::BAD_REQUEST };
        Self::new(status, ANSWER_LOST, &Error::Repeated.to_string())
    }

    /// Whether the call ran or may have, so that a repeat would run and pay again.
    pub(super) fn tells_of_a_loss(error: &Error) -> bool {
        Self::kind_of(error).1 == ANSWER_LOST
    }

    /// The SDKs retry 409, 429 and 5xx unless they are told not to, and each retry is a new payment.
    pub fn into_response(self) -> Response<Bytes> {
        let Self { status, code, message, retryable, is_for_mcp } = self;
        let message = format!("quietmeter wallet: {message}");
        // ethers, urllib and Requests show only the status line.
        let letters = message.chars().map(|it| if matches!(it, ' '..='~') { it } else { '?' });
        let said = String::from_iter(letters.take(REASON_BYTES));
        let reason = format!("{} - {said}", status.canonical_reason().unwrap_or_default());
        let error = json!({"type": code, "code": code, "message": message, "retryable": retryable});
        let mut response = Response::builder()
            .status(status)
            .extension(ReasonPhrase::try_from(reason).expect("it is printable ASCII"))
            .header(CONTENT_TYPE, "application/json")
            .header("x-should-retry", retryable.to_string());
        if retryable {
            response = response.header(RETRY_AFTER, "1");
        }
        let body = match is_for_mcp {
            true => {
                json!({"jsonrpc": "2.0", "id": null, "error": {"code": -32000, "message": message, "data": error}})
            }
            false => json!({"type": "error", "error": error}),
        };
        response.body(body.to_string().into()).expect("the headers are valid")
    }

    /// An Ethereum client takes the words "insufficient funds" to be about the user's ether.
    pub fn for_json_rpc(self) -> Self {
        Self { message: self.message.replacen("insufficient funds", "out of credit", 1), ..self }
    }

    /// An MCP client shows the message of an error only if that is in JSON-RPC.
    pub fn for_mcp_if(self, is_for_mcp: bool) -> Self {
        Self { is_for_mcp, ..self }
    }

    /// The status and the code that stand for `error`.
    pub fn kind_of(error: &Error) -> (StatusCode, Value) {
        let gateways = |code: Code| (code.status(), json!(code));
        let (status, code) = match error {
            // The app's request was sound, and clients that go by the status retry a 503.
            Error::Refused(detail) if error.is_outdated() => (503, json!(detail.code)),
            Error::Refused(detail) => gateways(detail.code),
            Error::Unpriced(cause) => gateways(cause.code()),
            Error::Input(_) | Error::UnknownFields(_) | Error::FreeRoute => {
                gateways(Code::InvalidRequest)
            }
            Error::TooLarge => gateways(Code::TooLarge),
            Error::AllowanceWaits => (503, json!("allowance_waits")),
            Error::InsufficientFunds(_) | Error::AllowanceSpent { .. } | Error::AllowanceEnded => {
                (402, json!("insufficient_funds"))
            }
            Error::CallCap { .. } | Error::DayCap { .. } | Error::OwnCap { .. } => {
                (402, json!("cap_reached"))
            }
            Error::PriceRise { .. } => (402, json!("price_rise")),
            Error::QueueFull | Error::Busy => (429, json!("wallet_busy")),
            Error::Unreachable(_) | Error::Distrusted(_) | Error::NoProgress => {
                (503, json!("gateway_unreachable"))
            }
            Error::AnswerLost(_)
            | Error::MayHaveRun
            | Error::InDoubt(_)
            | Error::Unsettled
            | Error::Uncollected
            | Error::Interrupted(_) => (502, json!(ANSWER_LOST)),
            Error::KeyBreaks => (503, json!("provider_inconsistent")),
            Error::Fork(..)
            | Error::RivalNotices(_)
            | Error::NoNotice(_)
            | Error::HeadAhead { .. }
            | Error::Tree(_)
            | Error::BadTicket(_) => (502, json!("provider_inconsistent")),
            _ => (500, json!("wallet_failed")),
        };
        (StatusCode::from_u16(status).expect("each is a status"), code)
    }

    pub fn of(error: Error, wallet: &Wallet) -> Self {
        let (status, code) = Self::kind_of(&error);
        Self {
            status,
            code,
            message: wallet.explain(&error),
            retryable: error.is_transient(),
            is_for_mcp: false,
        }
    }
}
