//! Payouts: the request for one, and the voucher that billing pays (W1, W2).

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::typed::{is_disguised, without_blanks};
use crate::wire::{Reader, from_base64, to_base64};
use crate::{
    Counterfoil, DecodeError, DeploymentId, Document, Element, Epoch, Generation, HeadKey, Money,
    Nullifier, Refund, RefundTicket, Salt,
};

/// Every payout is a whole number of cents, so its amount does not show a wallet's exact charges.
pub const PAYOUT_UNIT: Money = Money::from_nanos(10_000_000).expect("it is in range");

/// The ages, in epochs, at which a look-up of an unredeemed payout voids it (W6). Its refund is credit
/// of the payout's epoch, so any later it takes a [`Counterfoil`], and a refund of a new epoch (W8).
pub fn void_ages(lifetime: Epoch) -> Range<Epoch> {
    lifetime.div_ceil(2)..lifetime
}

/// The generation, the id and the amount, which come before the payee.
const FIXED_BYTES: usize = 4 + 32 + 8;

/// Whom a voucher is for: a reference that billing makes up for one payout.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Payee(String);

/// Why a text is no [`Payee`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a payee has 1 to {} bytes, with no control character and no space at either end",
    Payee::MAX_BYTES
)]
pub struct PayeeError;

impl Payee {
    /// In UTF-8.
    pub const MAX_BYTES: usize = 128;

    /// The reference itself.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The reference with each character spelt out that makes it look like another. `None` if it has none.
    pub fn unmasked(&self) -> Option<String> {
        let spelt = |letter| match is_disguised(letter) {
            true => format!("<U+{:04X}>", u32::from(letter)),
            false => String::from(letter),
        };
        self.0.contains(is_disguised).then(|| self.0.chars().map(spelt).collect())
    }
}

/// Other invisible characters stay, since vouchers that have them must still be read.
fn trimmed(payee: &str) -> &str {
    payee.trim_matches(|letter: char| letter.is_whitespace() || letter == '\u{feff}')
}

impl TryFrom<String> for Payee {
    type Error = PayeeError;

    fn try_from(text: String) -> Result<Self, PayeeError> {
        let is_plain = text == trimmed(&text) && !text.contains(char::is_control);
        let fits = (1..=Self::MAX_BYTES).contains(&text.len());
        (is_plain && fits).then_some(Self(text)).ok_or(PayeeError)
    }
}

impl From<Payee> for String {
    fn from(payee: Payee) -> Self {
        payee.0
    }
}

/// As a person types or pastes it.
impl FromStr for Payee {
    type Err = PayeeError;

    fn from_str(text: &str) -> Result<Self, PayeeError> {
        trimmed(text).to_owned().try_into()
    }
}

impl fmt::Display for Payee {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// The body of a payout call. The proof's digest covers it, and so the payee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PayoutRequest {
    pub payee: Payee,
}

/// The answer to a payout call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayoutReply {
    pub voucher: Voucher,
    pub counterfoil: Counterfoil,
}

/// What a gateway says while it takes payouts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayoutOffer {
    /// The largest single payout.
    pub most: Money,
}

/// What a gateway shows of a payout's claim when it says `paid_out`. Only the wallet can check it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayoutClaim {
    pub salt: Salt,
    pub state: Element,
    pub epoch: Epoch,
    #[serde(default)]
    pub counterfoil: Option<Counterfoil>,
    /// The ledger did not answer. It may have closed the payout, and taken the question for a telling (W9).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unsure: bool,
}

/// The answer to a look-up that has found a refund ticket.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RefundReply {
    pub refund_ticket: RefundTicket,
    /// Of a payout that was redeemed, if the ledger has said. It is not signed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub paid_to: Option<PaidTo>,
    /// Of a payout in a generation of notes: the epoch of its spend, which reading its state takes. The
    /// ticket may name a later one (W12).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proved_in: Option<Epoch>,
}

impl From<RefundTicket> for RefundReply {
    fn from(refund_ticket: RefundTicket) -> Self {
        Self { refund_ticket, paid_to: None, proved_in: None }
    }
}

/// Whom a payout has paid, in a form that tells nothing to anyone who lacks the reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaidTo {
    #[serde(with = "hex")]
    pub id: [u8; 32],
    /// The id is in it, so that two payouts to one payee leave no link.
    #[serde(with = "hex")]
    pub payee_hash: [u8; 16],
}

impl PaidTo {
    /// The ledger stores this hash, so it must never change.
    pub fn new(VoucherId(id): VoucherId, payee: &Payee) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("quietmeter ledger payee 1");
        let hash = hasher.update(&id).update(payee.0.as_bytes()).finalize();
        Self { id, payee_hash: std::array::from_fn(|at| hash.as_bytes()[at]) }
    }

    /// Whether it is `payee`.
    pub fn is(&self, payee: &Payee) -> bool {
        *self == Self::new(VoucherId(self.id), payee)
    }
}

/// Names one payout, and hides its nullifier from whoever lacks the voucher key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VoucherId(pub [u8; 32]);

/// One generation's secret for naming and signing vouchers.
#[derive(Clone)]
pub struct VoucherKey {
    generation: Generation,
    seed: [u8; 32],
}

impl VoucherKey {
    /// `seed` is that generation's [`voucher_seed`](crate::voucher_seed).
    pub fn new(generation: Generation, seed: [u8; 32]) -> Self {
        Self { generation, seed }
    }

    /// What the generation's notice gives as its `voucher_key`.
    pub fn public(&self) -> [u8; 32] {
        HeadKey::from_seed(&self.seed).public()
    }

    /// The same whatever the payee, so that a payout is paid once however many vouchers it gets.
    pub fn id(&self, nullifier: Nullifier) -> VoucherId {
        let keyed = Sha256::new_with_prefix(b"quietmeter voucher id").chain_update(self.seed);
        VoucherId(keyed.chain_update(nullifier.0.as_bytes()).finalize().into())
    }

    /// The store's key for which epoch a payout's refund may name after a switch (W9). Only gateways know it.
    pub fn lapse_note(&self, payout: Nullifier) -> Nullifier {
        let key = blake3::derive_key("quietmeter lapse note 1", &self.seed);
        Nullifier(Element::truncating(blake3::keyed_hash(&key, payout.0.as_bytes()).into()))
    }

    /// For a payout that the store has decided, as the refund of its whole amount.
    pub fn counterfoil(&self, payout: Refund) -> Counterfoil {
        Counterfoil::new(&self.seed, payout)
    }

    /// Whether `counterfoil` is one of this key's, unchanged.
    pub fn has_made(&self, counterfoil: &Counterfoil) -> bool {
        self.counterfoil(counterfoil.payout()) == *counterfoil
    }

    /// Signing is deterministic, so every gateway gives the same voucher.
    pub fn sign(
        &self,
        deployment: &DeploymentId,
        nullifier: Nullifier,
        amount: Money,
        payee: Payee,
    ) -> Voucher {
        let (generation, id) = (self.generation, self.id(nullifier));
        let (number, nanos) = (generation.to_le_bytes(), amount.nanos().to_le_bytes());
        let content = [&number[..], &id.0, &nanos, payee.0.as_bytes()].concat();
        let signed = Document::Voucher.sign(&HeadKey::from_seed(&self.seed), deployment, &content);
        Voucher { generation, id, amount, payee, signed }
    }
}

/// A gateway's word that a payout was decided. What it says is unchecked until [`Self::verify`].
///
/// Its text form ([`fmt::Display`], [`FromStr`], serde) is base64url.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Voucher {
    generation: Generation,
    id: VoucherId,
    amount: Money,
    payee: Payee,
    signed: Vec<u8>,
}

impl Voucher {
    /// The one whose key signed it. It lapses when that one ends.
    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// The ledger redeems each once.
    pub fn id(&self) -> VoucherId {
        self.id
    }

    /// What billing pays.
    pub fn amount(&self) -> Money {
        self.amount
    }

    /// Whom billing pays.
    pub fn payee(&self) -> &Payee {
        &self.payee
    }

    /// `key` is the voucher key of its [generation](Self::generation).
    pub fn verify(&self, deployment: &DeploymentId, key: &[u8; 32]) -> Result<(), DecodeError> {
        Document::Voucher.verify(&self.signed, deployment, key).map(drop)
    }
}

impl FromStr for Voucher {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let signed = from_base64(without_blanks(text).as_bytes())?;
        let (content, _) = Document::parts(&signed)?;
        let Some((fixed, payee)) = content.split_at_checked(FIXED_BYTES) else {
            let expected = Document::length(FIXED_BYTES + 1);
            return Err(DecodeError::Length { expected, found: signed.len() });
        };
        let mut fixed = Reader(fixed);
        let (generation, id, amount) =
            (fixed.u32(), VoucherId(fixed.bytes()), fixed.money("amount")?);
        let payee = String::from_utf8(payee.to_vec()).ok().and_then(|text| text.try_into().ok());
        Ok(Self {
            generation,
            id,
            amount,
            payee: payee.ok_or(DecodeError::Range("payee"))?,
            signed,
        })
    }
}

impl fmt::Display for Voucher {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&to_base64(&self.signed))
    }
}

impl TryFrom<String> for Voucher {
    type Error = DecodeError;

    fn try_from(text: String) -> Result<Self, DecodeError> {
        text.parse()
    }
}

impl From<Voucher> for String {
    fn from(voucher: Voucher) -> Self {
        voucher.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Element;

    #[test]
    fn a_voucher_holds_only_as_it_was_signed() {
        let (key, id) = (VoucherKey::new(2, [1; 32]), DeploymentId([2; 32]));
        let sign = |payee: &str| {
            key.sign(&id, Nullifier(Element::from(3)), PAYOUT_UNIT, payee.parse().unwrap())
        };
        let check = |text: &str, id| text.parse::<Voucher>()?.verify(&id, &key.public());
        let voucher = sign("Zo\u{eb} 7");
        assert_eq!(format!("\u{feff} {voucher}\r\n").parse(), Ok(voucher.clone()));
        let text = voucher.to_string();
        assert_eq!(
            format!("\u{200e}{}\u{ad}\r\n {}", &text[..72], &text[72..]).parse(),
            Ok(voucher.clone())
        );
        assert_eq!(check(&voucher.to_string(), id), Ok(()));
        assert!(check(&voucher.to_string(), DeploymentId([3; 32])).is_err());
        assert_eq!(sign("another").id(), voucher.id());
        for at in 0..voucher.signed.len() {
            let mut changed = voucher.signed.clone();
            changed[at] ^= 1;
            assert!(check(&to_base64(&changed), id).is_err());
            assert!(check(&to_base64(&voucher.signed[..at]), id).is_err());
        }
    }

    #[test]
    fn a_payee_is_one_short_line() {
        assert_eq!(" r-1\n".parse::<Payee>().unwrap().as_str(), "r-1");
        assert!("x".repeat(Payee::MAX_BYTES).parse::<Payee>().is_ok());
        for bad in ["", " ", "a\nb", "\u{1b}[2J", &"x".repeat(Payee::MAX_BYTES + 1)] {
            assert_eq!(bad.parse::<Payee>(), Err(PayeeError), "{bad:?}");
        }
        assert!(serde_json::from_str::<Payee>("\" r-1\"").is_err());
    }

    #[test]
    fn a_payee_that_looks_like_another_is_kept_as_it_is_and_can_be_spelt_out() {
        let unmasked = |text: &str| text.parse::<Payee>().unwrap().unmasked();
        assert_eq!(unmasked("Zo\u{eb} r-1"), None);
        assert_eq!(
            unmasked("\u{200e}r\u{2011}1\u{a0}a\u{fe0f}").unwrap(),
            "<U+200E>r<U+2011>1<U+00A0>a<U+FE0F>"
        );
    }
}
