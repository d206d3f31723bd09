//! Keepers hold the deposits and the heads, and must not be able to read them (D10, P1).
//!
//! Every ledger node must come to the same bytes, and after a rollback one position can be given another
//! deposit. So the cipher is AES-256-GCM-SIV, which is deterministic and survives a repeated nonce: that
//! shows only whether the two texts are equal.

use aes_gcm_siv::aead::Aead;
use aes_gcm_siv::{Aes256GcmSiv, KeyInit, Nonce};
use quietmeter_credit::tree::Leaf;
use quietmeter_protocol::HeadKey;

use crate::deposit::{Funded, Payment};

const TAG_BYTES: usize = 16;
/// One deposit in a keeper's list. One that named no payment is as long as any other.
pub const ROW_BYTES: usize = Leaf::BYTES + Payment::BYTES + TAG_BYTES;

/// What a text is. With its number this is the nonce, so no text can stand in for another.
#[derive(Clone, Copy)]
pub(super) enum Text {
    Row = 0,
    Summary = 1,
}

/// Only ledger nodes and `secrets/` have its key.
pub struct Cipher(Aes256GcmSiv);

impl Cipher {
    pub fn new(head_key: &HeadKey) -> Self {
        Self(Aes256GcmSiv::new((&*head_key.derive("quietmeter keepers' deposits 1")).into()))
    }

    /// The rows of these deposits, end to end. The first has the index `from`.
    pub fn rows(&self, from: u64, deposits: &[Funded]) -> Vec<u8> {
        let row = |(index, (leaf, payment)): (u64, &Funded)| {
            let text = [&leaf.to_bytes()[..], &Payment::to_bytes(*payment)].concat();
            self.encrypt(Text::Row, index, &text)
        };
        (from..).zip(deposits).flat_map(row).collect()
    }

    /// `None` unless this ledger has made each of these rows for its index.
    pub fn deposits(&self, from: u64, rows: &[u8]) -> Option<Vec<Funded>> {
        let deposit = |(offset, row): (usize, &[u8])| {
            let text = self.decrypt(Text::Row, from.checked_add(offset as u64)?, row)?;
            let (leaf, payment) = text.split_first_chunk()?;
            Some((Leaf::from_bytes(leaf)?, Payment::from_bytes(payment.try_into().ok()?)))
        };
        rows.chunks(ROW_BYTES).enumerate().map(deposit).collect()
    }

    pub(super) fn encrypt(&self, kind: Text, number: u64, text: &[u8]) -> Vec<u8> {
        self.0.encrypt(&nonce(kind, number), text).expect("the text is short")
    }

    pub(super) fn decrypt(&self, kind: Text, number: u64, bytes: &[u8]) -> Option<Vec<u8>> {
        self.0.decrypt(&nonce(kind, number), bytes).ok()
    }
}

fn nonce(kind: Text, number: u64) -> Nonce {
    let mut nonce = Nonce::default();
    nonce[..8].copy_from_slice(&number.to_le_bytes());
    nonce[8] = kind as u8;
    nonce
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::{Commitment, Money};

    use super::*;
    use crate::memory::cipher;

    fn deposits() -> [Funded; 2] {
        let leaf = Leaf { commitment: Commitment(u64::MAX.into()), amount: Money::MAX };
        [(leaf, None), (leaf, Some(Payment::new(&leaf.commitment, "order")))]
    }

    #[test]
    fn a_row_opens_only_unchanged_at_its_own_index_and_under_its_own_key() {
        let rows = cipher().rows(5, &deposits());
        assert_eq!(cipher().deposits(5, &rows).unwrap(), deposits());
        assert_eq!(cipher().deposits(6, &rows[ROW_BYTES..]).unwrap(), deposits()[1..]);
        for from in [4, 6, u64::MAX] {
            assert_eq!(cipher().deposits(from, &rows), None);
        }
        assert_eq!(Cipher::new(&HeadKey::from_seed(&[8; 32])).deposits(5, &rows), None);
        assert_eq!(cipher().decrypt(Text::Summary, 5, &rows[..ROW_BYTES]), None);
        for at in 0..rows.len() {
            let mut changed = rows.clone();
            changed[at] ^= 1;
            assert_eq!(cipher().deposits(5, &changed), None);
            assert_eq!(cipher().deposits(5, &rows[..at]).is_some(), at % ROW_BYTES == 0);
        }
    }

    /// The deposit that took the index is public, and would give away the one that a rollback lost.
    #[test]
    fn two_deposits_at_one_index_share_no_key_stream() {
        let [first, second] = deposits().map(|it| cipher().rows(0, &[it]));
        assert_eq!((first.len(), second.len()), (ROW_BYTES, ROW_BYTES));
        assert!(first.iter().zip(&second).filter(|(a, b)| a == b).count() < 4);
    }

    /// Keepers' files outlast releases.
    #[test]
    fn the_rows_are_frozen() {
        assert_eq!(
            blake3::hash(&cipher().rows(5, &deposits())).to_hex().as_str(),
            "e67bdbed5fb7f5b7975e3316cb334c2a227f37ba99755b043712b6f1d055ba68"
        );
    }
}
