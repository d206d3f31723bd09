//! The wallet's own copy of the store's record of a payout (W8).

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::wire::{Reader, from_base64, to_base64};
use crate::{DecodeError, Refund};

const VERSION: u8 = 1;
const BYTES: usize = 1 + Refund::BYTES + blake3::OUT_LEN;

/// A gateway's word that the store decided a payout. The store forgets that after a lifetime, and
/// gateways then take this in its place.
///
/// Its text form ([`fmt::Display`], [`FromStr`], serde) is base64url.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Counterfoil {
    payout: Refund,
    /// It compares in constant time.
    tag: blake3::Hash,
}

impl Counterfoil {
    pub(crate) fn new(voucher_seed: &[u8; 32], payout: Refund) -> Self {
        let key = blake3::derive_key("quietmeter counterfoil 1", voucher_seed);
        Self { payout, tag: blake3::keyed_hash(&key, &payout.to_bytes()) }
    }

    /// The refund of the whole amount. It is unchecked until
    /// [`VoucherKey::has_made`](crate::VoucherKey::has_made).
    pub fn payout(&self) -> Refund {
        self.payout
    }
}

impl FromStr for Counterfoil {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let bytes = from_base64(text.as_bytes())?;
        let mut reader = Reader::open(&bytes, VERSION, BYTES)?;
        Ok(Self { payout: Refund::read(&mut reader)?, tag: reader.bytes().into() })
    }
}

impl fmt::Display for Counterfoil {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = [&[VERSION][..], &self.payout.to_bytes(), self.tag.as_bytes()].concat();
        f.write_str(&to_base64(&bytes))
    }
}

impl TryFrom<String> for Counterfoil {
    type Error = DecodeError;

    fn try_from(text: String) -> Result<Self, DecodeError> {
        text.parse()
    }
}

impl From<Counterfoil> for String {
    fn from(counterfoil: Counterfoil) -> Self {
        counterfoil.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Element, Nullifier, PAYOUT_UNIT, VoucherKey};

    #[test]
    fn a_counterfoil_holds_only_as_it_was_made() {
        let (nullifier, state) = (Nullifier(Element::from(3)), Element::from(4));
        let payout = Refund { nullifier, salt: 5, state, amount: PAYOUT_UNIT, epoch: 6 };
        let key = VoucherKey::new(0, [1; 32]);
        let text = key.counterfoil(payout).to_string();
        let holds = |key: &VoucherKey, text: &str| text.parse().is_ok_and(|it| key.has_made(&it));
        assert!(holds(&key, &text) && !holds(&VoucherKey::new(1, [2; 32]), &text));
        let bytes = from_base64(text.as_bytes()).unwrap();
        for at in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[at] ^= 1;
            assert!(!holds(&key, &to_base64(&changed)) && !holds(&key, &to_base64(&bytes[..at])));
        }
    }
}
