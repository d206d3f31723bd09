//! The salt of a spend, by which any copy of the wallet can check the state in its refund ticket (C11).
//!
//! A sealed state is a sum, so a provider can add to it without reading it. It cannot change the salt,
//! since the state would no longer open. So the salt is a random nonce, a keyed hash that marks it as
//! made here, and one that also covers the state. Without the secret it looks as random as any salt.
//! Releases up to 0.3.0 drew all of it at random, and a payout has a kind of its own.

use quietmeter_credit::{State, TicketId, WalletSecret};
use quietmeter_protocol::{Epoch, Salt};
use zeroize::Zeroizing;

const NONCE: Salt = (1 << 16) - 1;
/// The widest part, since an old salt that has it by chance makes a true ticket look altered.
const MARK: Salt = (1 << 44) - 1 - NONCE;
const TAG: Salt = !(NONCE | MARK);

/// For a proof of `epoch` that leaves this `state`.
pub fn draw(secret: &WalletSecret, ticket: TicketId, epoch: Epoch, state: &State) -> Salt {
    with_nonce_of(rand::random(), secret, ticket, epoch, state)
}

/// Whether `salt` came from [`draw`].
pub fn is_marked(secret: &WalletSecret, ticket: TicketId, salt: Salt) -> bool {
    (with_nonce_of(salt, secret, ticket, 0, &State::default()) ^ salt) & MARK == 0
}

/// Whether `salt` was drawn for another epoch or state than these.
pub fn belies(
    secret: &WalletSecret,
    ticket: TicketId,
    (salt, epoch): (Salt, Epoch),
    state: &State,
) -> bool {
    let difference = with_nonce_of(salt, secret, ticket, epoch, state) ^ salt;
    difference & MARK == 0 && difference != 0
}

fn with_nonce_of(
    like: Salt,
    secret: &WalletSecret,
    ticket: TicketId,
    epoch: Epoch,
    state: &State,
) -> Salt {
    let key = Zeroizing::new(blake3::derive_key("quietmeter spend salt 1", &*secret.to_bytes()));
    let (nonce, mut hasher) = (like & NONCE, blake3::Hasher::new_keyed(&key));
    let bits = |hasher: &blake3::Hasher| {
        Salt::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("it has 32 bytes"))
    };
    let mark = bits(hasher.update(&ticket.to_scalar().to_bytes_le()).update(&nonce.to_le_bytes()));
    hasher.update(&epoch.to_le_bytes());
    for field in state.fields() {
        hasher.update(&field.to_bytes_le());
    }
    nonce | mark & MARK | bits(&hasher) & TAG
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_salt_belies_any_other_state_or_epoch_and_an_old_one_belies_none() {
        let (secret, ticket) = (WalletSecret::from_bytes(&[1; 32]).unwrap(), TicketId::first(1, 2));
        let (one, two) = ("1".parse().unwrap(), "2".parse().unwrap());
        let state = State { left: one, sent: one, to: ticket.next() };
        let altered = [
            (5, State { left: two, ..state }),
            (5, State { sent: two, ..state }),
            (5, State { to: None, ..state }),
            (6, state),
        ];
        for old in (0..100u64).map(|it| it.wrapping_mul(0x9e37_79b9_7f4a_7c15)) {
            let salt = with_nonce_of(old, &secret, ticket, 5, &state);
            assert!(is_marked(&secret, ticket, salt) && !is_marked(&secret, ticket, old));
            assert!(!belies(&secret, ticket, (salt, 5), &state));
            for (epoch, state) in &altered {
                assert!(belies(&secret, ticket, (salt, *epoch), state));
                assert!(!belies(&secret, ticket, (old, *epoch), state));
            }
        }
    }
}
