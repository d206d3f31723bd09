//! Keeps a backend's comments from passing for the gateway's own, which end a stream and give its bill.

/// How each of the gateway's lines begins.
const OWN: &[u8] = b": quietmeter-";

/// Follows an event stream, in pieces of any size.
pub struct Comments {
    /// How much of [`OWN`] the current line has matched, unless it has differed.
    matched: Option<u8>,
}

impl Default for Comments {
    fn default() -> Self {
        Self { matched: Some(0) }
    }
}

impl Comments {
    /// Writes `_` for the hyphen of each line that begins as the gateway's do.
    pub fn spoil(&mut self, piece: &mut [u8]) {
        let mut at = 0;
        while at < piece.len() {
            self.matched = match (self.matched, piece[at]) {
                (_, b'\n' | b'\r') => Some(0),
                (Some(count), byte) if byte == OWN[usize::from(count)] && byte != b'-' => {
                    Some(count + 1)
                }
                (Some(count), b'-') if OWN[usize::from(count)] == b'-' => {
                    (piece[at] = b'_', None).1
                }
                _ => {
                    let rest = &piece[at + 1..];
                    at += memchr::memchr2(b'\n', b'\r', rest).unwrap_or(rest.len());
                    None
                }
            };
            at += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::api::{
        ESTIMATE_COMMENT, REFUND_COMMENT, REST_COMMENT, TOKENS_COMMENT,
    };

    use super::*;

    #[test]
    fn only_lines_like_the_gateways_are_changed_however_they_arrive() {
        let text = format!(
            "{REST_COMMENT}0\rdata: {REST_COMMENT}\n: quiet-\r{TOKENS_COMMENT}\r\n{REFUND_COMMENT}\n{ESTIMATE_COMMENT}"
        );
        let expected =
            text.replace("meter-", "meter_").replace("data: : quietmeter_", "data: : quietmeter-");
        for size in 1..=text.len() {
            let (mut comments, mut bytes) = (Comments::default(), text.clone().into_bytes());
            bytes.chunks_mut(size).for_each(|piece| comments.spoil(piece));
            assert_eq!(String::from_utf8(bytes).unwrap(), expected);
        }
    }
}
