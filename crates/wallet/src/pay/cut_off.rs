//! Notices an answer that ended at an output cap which the gateway set, and the app did not.

use http::HeaderMap;
use quietmeter_protocol::api::CAP_HEADER;

/// How each API says so, without white space. Inside the answer's text the quotes would be escaped.
const SIGNS: [&str; 3] = [
    r#""finish_reason":"length""#,
    r#""stop_reason":"max_tokens""#,
    r#""reason":"max_output_tokens""#,
];
/// More than the longest sign, which two pieces may share.
const OVERLAP: usize = 32;

pub(crate) struct CapWatch {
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
    use super::*;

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
