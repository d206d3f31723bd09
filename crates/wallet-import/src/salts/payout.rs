//! The salt of a payout, from which any copy of the wallet can tell that it is one, and for which payee.
//!
//! The store keeps no request, so the salt is all that a restored backup learns of a payout. Its bytes are
//! a random nonce, a keyed hash that marks a payout, and one that also covers the request. Without the
//! secret they look as random as any salt. A repeated salt shows nothing, since every payout's state is zero.

use quietmeter_credit::{State, TicketId, WalletSecret};
use quietmeter_protocol::{Element, Epoch, Money, PayoutClaim, Refund, Salt};
use zeroize::Zeroizing;

use crate::EmptyClaim;

const NONCE_BYTES: usize = 2;
const HASH_BYTES: usize = 3;

/// `None` unless `claim` is one that leaves nothing of `ticket`.
pub fn empty_claim(
    secret: &WalletSecret,
    ticket: TicketId,
    &PayoutClaim { salt, state, epoch, .. }: &PayoutClaim,
) -> Option<EmptyClaim> {
    let marked = bytes(secret, ticket, (salt, epoch), Element::default());
    let is_marked = salt.to_le_bytes().starts_with(&marked[..NONCE_BYTES + HASH_BYTES]);
    let is_empty = secret.seal(ticket, salt, &State::default()) == state;
    is_empty.then_some(EmptyClaim { salt, epoch, is_marked })
}

/// The claim of the spend that `refund` settles, if nothing is left of `ticket` after it.
pub fn emptied_by(secret: &WalletSecret, ticket: TicketId, refund: &Refund) -> Option<EmptyClaim> {
    let Refund { salt, state, epoch, amount, .. } = *refund;
    let claim = PayoutClaim { salt, state, epoch, counterfoil: None, is_unsure: false };
    (amount == Money::ZERO).then(|| empty_claim(secret, ticket, &claim)).flatten()
}

/// Whether `claim` was made for the request with this `digest`.
pub fn is_for(
    secret: &WalletSecret,
    ticket: TicketId,
    claim: &EmptyClaim,
    digest: Element,
) -> bool {
    bytes(secret, ticket, (claim.salt, claim.epoch), digest) == claim.salt.to_le_bytes()
}

/// The salt that has the nonce of `like`.
fn bytes(
    secret: &WalletSecret,
    ticket: TicketId,
    (like, epoch): (Salt, Epoch),
    digest: Element,
) -> [u8; 8] {
    let key = Zeroizing::new(blake3::derive_key("quietmeter payout salt 1", &*secret.to_bytes()));
    let (mut salt, mut hasher) = (like.to_le_bytes(), blake3::Hasher::new_keyed(&key));
    let (nonce, hashes) = salt.split_at_mut(NONCE_BYTES);
    let (mark, tag) = hashes.split_at_mut(HASH_BYTES);
    hasher.update(secret.nullifier(ticket).0.as_bytes()).update(&epoch.to_le_bytes()).update(nonce);
    hasher.finalize_xof().fill(mark);
    hasher.update(digest.as_bytes()).finalize_xof().fill(tag);
    salt
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_secret_tells_a_payout_and_its_payee_from_the_salt() {
        let secret = |byte| WalletSecret::from_bytes(&[byte; 32]).unwrap();
        let (own, ticket, digest) = (secret(1), TicketId::first(1, 2), Element::from(3));
        let claim = |by: &WalletSecret, salt, epoch, state| {
            let state = by.seal(ticket, salt, &state);
            empty_claim(
                by,
                ticket,
                &PayoutClaim { salt, state, epoch, counterfoil: None, is_unsure: false },
            )
        };
        let (salt, zero) =
            (Salt::from_le_bytes(bytes(&own, ticket, (7, 5), digest)), State::default());
        let made = claim(&own, salt, 5, zero).unwrap();
        assert!(made.is_marked && is_for(&own, ticket, &made, digest));
        assert!(!is_for(&own, ticket, &made, Element::from(4)));
        for (by, salt, epoch) in [(&secret(2), salt, 5), (&own, salt ^ 1, 5), (&own, salt, 6)] {
            assert!(!claim(by, salt, epoch, zero).unwrap().is_marked);
        }
        assert_eq!(claim(&own, salt, 5, State { left: "1".parse().unwrap(), ..zero }), None);
    }
}
