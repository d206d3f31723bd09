//! What a request says so that its answer can be resumed or stopped from another connection.

use std::fmt;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// How long a gateway is sure to keep an answer that has no connection, or whose last byte has left.
pub const RESUME_TIME: std::time::Duration = std::time::Duration::from_secs(30);
/// How long it keeps one whose reader is connected and takes nothing, or any paid one while it has room.
pub const STALL_TIME: std::time::Duration = std::time::Duration::from_secs(600);

/// 128 random bits, drawn for one call. Whoever has them can read its answer, so they cannot be printed.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Token(pub [u8; 16]);

/// Tells other gateways which one holds an answer. It is written as 16 hex digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GatewayName([u8; 8]);

impl GatewayName {
    /// That of the gateway which the topology calls `node`.
    pub fn of(node: &str) -> Self {
        let hash = Sha256::new().chain_update("quietmeter gateway").chain_update(node).finalize();
        Self(*hash.first_chunk().expect("a hash is longer"))
    }

    /// `None` for anything but 16 hex digits.
    pub fn parse(digits: &[u8]) -> Option<Self> {
        hex::FromHex::from_hex(digits).ok().map(Self)
    }
}

impl fmt::Display for GatewayName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&hex::encode(self.0))
    }
}

/// The value of [`RESUME_HEADER`](crate::api::RESUME_HEADER): `TOKEN TURN OFFSET`, and perhaps ` GATEWAY`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resume {
    /// The same in every request about one call.
    pub token: Token,
    /// Rises with each of those requests. The highest gets the answer, so a replay gets nothing.
    pub turn: u32,
    /// How many bytes of the answer's body the caller has.
    pub offset: u64,
    /// The gateway that the answer's head named, once that has come.
    pub gateway: Option<GatewayName>,
}

impl Resume {
    /// `None` for anything that [`Self::to_header`] could not have written.
    pub fn parse(value: &[u8]) -> Option<Self> {
        let mut words = str::from_utf8(value).ok().filter(|it| !it.contains('+'))?.split(' ');
        let token = Token(hex::FromHex::from_hex(words.next()?).ok()?);
        let (turn, offset) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        let gateway = match words.next() {
            Some(name) => Some(GatewayName::parse(name.as_bytes())?),
            None => None,
        };
        words.next().is_none().then_some(Self { token, turn, offset, gateway })
    }

    /// It holds the token, so it must reach no log.
    pub fn to_header(&self) -> String {
        let name = self.gateway.map(|name| format!(" {name}")).unwrap_or_default();
        format!("{} {} {}{name}", hex::encode(self.token.0), self.turn, self.offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_header_is_read_as_it_was_written_and_nothing_else_is() {
        for gateway in [None, Some(GatewayName::of("gateway-1"))] {
            let resume = Resume { token: Token([7; 16]), turn: 3, offset: 1 << 40, gateway };
            assert!(Resume::parse(resume.to_header().as_bytes()) == Some(resume));
        }
        let token = "07".repeat(16);
        for rest in ["", " 1", " 1 -1", " +1 0", " 1 0 ", " 1 0 zz", "00 1 0", " 4294967296 0"] {
            assert!(Resume::parse(format!("{token}{rest}").as_bytes()).is_none(), "{rest}");
        }
    }
}
