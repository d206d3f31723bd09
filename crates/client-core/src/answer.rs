//! What the wallet reads in an answer as it passes.

use bytes::Bytes;
use http::HeaderMap;
use quietmeter_meter::Tokens;
use quietmeter_protocol::RefundTicket;
use quietmeter_protocol::api::{
    CAP_HEADER, ESTIMATE_COMMENT, REFUND_COMMENT, REST_COMMENT, TOKENS_COMMENT,
};

const COMMENT: &[u8] = REFUND_COMMENT.as_bytes();
const ESTIMATE: &[u8] = ESTIMATE_COMMENT.as_bytes();
const TOKENS: &[u8] = TOKENS_COMMENT.as_bytes();
const REST: &[u8] = REST_COMMENT.as_bytes();
/// A line longer than this is not a ticket's.
const LINE_BYTES: usize = COMMENT.len() + 2 * RefundTicket::MAX_PLAIN_BYTES;

/// Takes the gateway's own comment lines out of an event stream, and delays nothing else.
#[derive(Default)]
pub struct TicketFilter {
    /// The current line so far, while it may be the gateway's.
    held: Vec<u8>,
    /// The current line is known not to be.
    passing: bool,
    /// A line has said that the charge is an estimate.
    pub is_estimate: bool,
    /// What a line has said that the backend counted.
    pub tokens: Option<Tokens>,
    /// The bytes that are still to come for the app, once a line has said so.
    rest: Option<usize>,
}

impl TicketFilter {
    /// Whether all that is for the app has been passed on, so that only the ticket can follow.
    pub fn has_ended(&self) -> bool {
        self.rest == Some(0)
    }

    /// Returns what to pass on, and the ticket if its line ended in these bytes.
    pub fn feed(&mut self, bytes: &[u8]) -> (Bytes, Option<RefundTicket>) {
        let (mut passed, mut found) = (Vec::with_capacity(bytes.len()), None);
        for mut piece in bytes.split_inclusive(|byte| matches!(byte, b'\n' | b'\r')) {
            if let Some(rest) = &mut self.rest {
                let own = piece.split_off(..piece.len().min(*rest)).expect("it is in range");
                passed.extend_from_slice(own);
                *rest -= own.len();
            }
            let ends_line = matches!(piece.last(), Some(b'\n' | b'\r'));
            self.held.extend_from_slice(piece);
            let line = &self.held[..];
            let candidate = !self.passing
                && line.len() <= LINE_BYTES
                && [COMMENT, ESTIMATE, TOKENS, REST]
                    .iter()
                    .any(|it| line.starts_with(it) || it.starts_with(line));
            if candidate && !ends_line {
                continue;
            }
            // The gateway ends its own line with LF alone.
            let after = |start| line.strip_suffix(b"\n")?.strip_prefix(start).filter(|_| candidate);
            let text = |start| str::from_utf8(after(start)?).ok();
            if let Some(ticket) = text(COMMENT).and_then(|it| it.parse().ok()) {
                found = Some(ticket);
            } else if let Some(rest) = text(REST).and_then(|it| it.parse().ok()) {
                self.rest = Some(rest);
            } else if let Some(tokens) = after(TOKENS).and_then(Tokens::parse) {
                self.tokens = Some(tokens);
            } else if after(ESTIMATE).is_some_and(<[u8]>::is_empty) {
                self.is_estimate = true;
            } else {
                passed.extend_from_slice(line);
            }
            self.held.clear();
            self.passing = !ends_line;
        }
        (passed.into(), found)
    }

    /// What was still held when the stream ended.
    pub fn finish(self) -> Bytes {
        self.held.into()
    }
}

/// How each API says so, without white space. Inside the answer's text the quotes would be escaped.
const SIGNS: [&str; 3] = [
    r#""finish_reason":"length""#,
    r#""stop_reason":"max_tokens""#,
    r#""reason":"max_output_tokens""#,
];
/// More than the longest sign, which two pieces may share.
const OVERLAP: usize = 32;

/// Notices an answer that ended at an output cap which the gateway set, and the app did not.
pub struct CapWatch {
    pub tokens: u64,
    tail: Vec<u8>,
}

impl CapWatch {
    /// `None` if the cap is the app's own.
    pub fn new(headers: &HeaderMap) -> Option<Self> {
        Some(Self {
            tokens: headers.get(CAP_HEADER)?.to_str().ok()?.parse().ok()?,
            tail: Vec::new(),
        })
    }

    pub fn is_cut_in(&mut self, piece: &[u8]) -> bool {
        self.tail.extend(piece.iter().filter(|byte| !byte.is_ascii_whitespace()));
        let text = String::from_utf8_lossy(&self.tail);
        let is_cut = SIGNS.iter().any(|sign| text.contains(sign));
        self.tail.drain(..self.tail.len().saturating_sub(OVERLAP));
        is_cut
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use quietmeter_protocol::{Money, Nullifier, Refund};

    use super::*;

    fn ticket() -> RefundTicket {
        let refund = Refund {
            nullifier: Nullifier(7.into()),
            salt: 1,
            state: 2.into(),
            amount: Money::MAX,
            epoch: 3,
        };
        RefundTicket { refund, signature: quietmeter_protocol::Signature::Schnorr([9; 64]) }
    }

    proptest! {
        #![proptest_config(crate::seeded())]

        #[test]
        fn only_the_ticket_goes_however_the_bytes_are_split(
            before in "((data: ?|: quietmeter-refund |: quiet|:)[a-z: ]{0,400}(\n|\r\n|\r){1,2}){0,5}",
            size in 1..300usize,
            is_estimate: bool,
        ) {
            let after = format!("data: {REFUND_COMMENT}{}\n\ndata: [DONE]\n\n: quiet", ticket());
            let basis = if is_estimate { format!("{ESTIMATE_COMMENT}\n") } else { format!("{TOKENS_COMMENT}12 34\n") };
            let stream = format!("{before}{basis}{REFUND_COMMENT}{}\n{after}", ticket());
            let (mut filter, mut passed, mut found) = (TicketFilter::default(), Vec::new(), Vec::new());
            for chunk in stream.as_bytes().chunks(size) {
                let (bytes, ticket) = filter.feed(chunk);
                passed.extend(bytes);
                found.extend(ticket);
            }
            prop_assert_eq!(filter.is_estimate, is_estimate);
            prop_assert_eq!(filter.tokens, (!is_estimate).then_some(Tokens { input: 12, output: 34 }));
            passed.extend(filter.finish());
            prop_assert_eq!(String::from_utf8(passed).unwrap(), before + &after);
            prop_assert_eq!(found, [ticket()]);
        }
    }

    #[test]
    fn a_stream_whose_ticket_is_last_ends_with_its_own_last_byte() {
        for last in ["data: [DONE]\n\n", "data: unended", ": quiet", ""] {
            let start = format!("data: a\n\n{REST_COMMENT}{}\n{last}", last.len());
            let stream = format!("{start}{REFUND_COMMENT}{}\n", ticket());
            for size in [1, 7, stream.len()] {
                let (mut filter, mut passed, mut fed) = (TicketFilter::default(), Vec::new(), 0);
                for chunk in stream.as_bytes().chunks(size) {
                    let (bytes, found) = filter.feed(chunk);
                    passed.extend(bytes);
                    fed += chunk.len();
                    assert_eq!(filter.has_ended(), fed >= start.len(), "{last:?} {fed}");
                    assert_eq!(found, (fed == stream.len()).then(ticket));
                }
                assert_eq!(passed, format!("data: a\n\n{last}").as_bytes());
            }
        }
    }

    #[test]
    fn an_event_is_passed_on_at_once() {
        let mut filter = TicketFilter::default();
        for piece in ["data: a", "b\n\n", ": ping\n\n"] {
            assert_eq!(filter.feed(piece.as_bytes()).0, piece);
        }
    }

    #[test]
    fn a_cut_is_seen_across_pieces_and_not_in_the_text() {
        let is_cut = |reply: &str| {
            let mut watch = CapWatch { tokens: 9, tail: Vec::new() };
            reply.as_bytes().chunks(3).any(|piece| watch.is_cut_in(piece))
        };
        assert!(is_cut(r#"{"incomplete_details": {"reason": "max_output_tokens"}}"#));
        assert!(!is_cut(r#"{"text": "\"finish_reason\":\"length\"", "finish_reason": "stop"}"#));
    }
}
