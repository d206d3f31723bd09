//! What is heard of an answer after it has left, and the waybills by which relays name answers (A9).

use quietmeter_protocol::waybill::Waybill;
use quietmeter_protocol::{GatewayName, Token};
use serde::{Deserialize, Serialize};

/// The start of a waybill is a keyed hash of what it says. The rest is that, encrypted under the hash.
const CHECK_BYTES: usize = 16;

/// What a row is known by wherever its token must not go. It opens nothing.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name(pub [u8; 16]);

impl Name {
    pub fn of(token: Token) -> Self {
        let hash = blake3::derive_key("quietmeter parked answer 1: name", &token.0);
        Self(*hash.first_chunk().expect("a hash is longer"))
    }
}

/// One answer on one link.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Leg {
    /// The gateway that has the row.
    pub owner: GatewayName,
    /// Not its token. A gateway's secrets and a relay's recording would give that away, and it opens a parked answer.
    pub name: Name,
    pub turn: u32,
}

/// What is known of the far end of a link.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Word {
    None,
    /// The same, in the links and records of 0.5.0.
    Promised,
    /// It has closed the link itself, or cannot say. Either way it is not known to be cut off.
    Left,
    Arrived,
}

/// The key that all of a deployment's gateways share.
pub struct Waybills([u8; 32]);

impl Waybills {
    pub fn new(first_seed: &[u8; 32]) -> Self {
        Self(blake3::derive_key("quietmeter waybills 1", first_seed))
    }

    /// A reply that has no `leg` gets noise, so that a relay cannot tell it from a paid answer.
    pub fn write(&self, leg: Option<Leg>) -> Waybill {
        let mut waybill = Waybill(rand::random());
        if let Some(leg) = leg {
            let (check, text) = waybill.0.split_at_mut(CHECK_BYTES);
            postcard::to_slice(&leg, text).expect("it takes 29 bytes at most");
            check.copy_from_slice(&self.hash(text)[..CHECK_BYTES]);
            self.veil(check, text);
        }
        waybill
    }

    pub fn read(&self, Waybill(mut bytes): Waybill) -> Option<Leg> {
        let (check, text) = bytes.split_at_mut(CHECK_BYTES);
        self.veil(check, text);
        let differences = check.iter().zip(self.hash(text)).fold(0, |all, (a, b)| all | (a ^ b));
        postcard::from_bytes(text).ok().filter(|_| differences == 0)
    }

    /// A check and a text differ in length, so neither's hash is the other's.
    fn hash(&self, bytes: &[u8]) -> [u8; 32] {
        blake3::keyed_hash(&self.0, bytes).into()
    }

    fn veil(&self, check: &[u8], text: &mut [u8]) {
        text.iter_mut().zip(self.hash(check)).for_each(|(byte, pad)| *byte ^= pad);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unaltered_waybill_of_this_deployment_names_an_answer() {
        let [own, other] = [1, 2].map(|seed| Waybills::new(&[seed; 32]));
        let leg = Leg { owner: GatewayName::of("a"), name: Name([7; 16]), turn: u32::MAX };
        let waybill = own.write(Some(leg));
        assert!(own.read(waybill) == Some(leg) && other.read(waybill).is_none());
        assert!(!waybill.0.windows(8).any(|it| it == [7; 8]));
        assert!(own.read(own.write(None)).is_none());
        for at in 0..waybill.0.len() {
            let mut altered = waybill;
            altered.0[at] ^= 1;
            assert!(own.read(altered).is_none());
        }
    }
}
