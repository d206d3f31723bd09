//! What one reply says about a spend.

use std::time::Instant;

use anyhow::{Context, Result};
use quietmeter_protocol::RefundTicket;
use quietmeter_protocol::api::{Code, ErrorBody, GATEWAY_LOST, asks_for_relief};

use super::client::{Answered, Failure};
use crate::caller::Reply;

pub enum Outcome {
    /// A success, or a failure of the backend.
    Served(Answered),
    Spent(RefundTicket),
    /// With the time of its first byte, and its message.
    Refused(Code, Instant, String),
    /// An error outside the seal, with its cause and time. The spend may have been accepted.
    Outer(String, Instant),
    /// No reply, so the spend may or may not have been accepted.
    Lost,
    /// The beginning of an answer.
    Cut(Answered),
    NoSocket,
}

impl Outcome {
    /// The code and message of a refusal that asks for relief, sealed or not.
    pub fn plea(&self) -> Option<(Code, &str)> {
        let (code, message) = match self {
            Self::Refused(code, _, message) => (*code, &**message),
            Self::Outer(cause, _) => {
                (Code::Overloaded, cause.strip_prefix("Overloaded (")?.strip_suffix(')')?)
            }
            _ => return None,
        };
        asks_for_relief(code, message).then_some((code, message))
    }

    /// Whether the request may still be in some queue.
    pub fn may_yet_arrive(&self) -> bool {
        match self {
            Self::Outer(cause, _) => cause.contains(GATEWAY_LOST),
            other => matches!(other, Self::Lost),
        }
    }

    /// Whether the same request may fare better later.
    pub fn is_passing(&self) -> bool {
        match self {
            Self::Served(_) | Self::Spent(_) => false,
            Self::Refused(code, ..) => code.retryable(),
            Self::Outer(..) | Self::Lost | Self::Cut(_) | Self::NoSocket => true,
        }
    }
}

pub fn outcome(reply: Result<Answered, Failure>) -> Result<Outcome> {
    let answered = match reply {
        Ok(answered) => answered,
        Err(Failure::Lost) => return Ok(Outcome::Lost),
        Err(Failure::Cut(answered)) => return Ok(Outcome::Cut(*answered)),
        Err(Failure::NoSocket) => return Ok(Outcome::NoSocket),
    };
    let reply = &answered.reply;
    if reply.status.is_success() && !reply.is_outer {
        return Ok(Outcome::Served(answered));
    }
    let refusal = serde_json::from_slice::<ErrorBody>(&reply.body);
    if reply.is_outer {
        let cause = refusal.map(|it| format!("{:?} ({})", it.error.code, it.error.message));
        return Ok(Outcome::Outer(cause.unwrap_or(reply.status.to_string()), reply.first_byte));
    }
    Ok(match refusal.map(|it| (it.error.code, it.error.message)) {
        Ok((Code::AlreadySpent, _)) => Outcome::Spent(ticket_of(reply)?),
        // The backend's own error is passed on as it was.
        Ok((Code::BackendFailed, _)) | Err(_) => Outcome::Served(answered),
        Ok((code, message)) => Outcome::Refused(code, reply.first_byte, message),
    })
}

pub fn ticket_of(reply: &Reply) -> Result<RefundTicket> {
    Ok(reply.ticket.as_ref().context("a settled spend came with no ticket")?.to_str()?.parse()?)
}

#[cfg(test)]
mod tests {
    use http::StatusCode;

    use super::*;

    #[test]
    fn what_comes_outside_the_seal_is_a_refusal_with_its_cause_and_no_verdict() {
        let unspent = r#"{"error":{"code":"not_spent","message":"no","retryable":false}}"#;
        let cases = [
            (404, unspent, "NotSpent (no)"),
            (502, "<html>", "502 Bad Gateway"),
            (204, "", "204 No Content"),
        ];
        for (status, body, wanted) in cases {
            let mut reply = Reply::begun(StatusCode::from_u16(status).unwrap(), |_| None);
            reply.push(body.as_bytes(), None);
            reply.is_outer = true;
            assert!(
                matches!(outcome(Ok(Answered { reply, connected: false, transcript: None })), Ok(Outcome::Outer(cause, _)) if cause == wanted)
            );
        }
    }
}
