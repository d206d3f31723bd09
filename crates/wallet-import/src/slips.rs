//! The *slips* by which every copy of a wallet learns of a reference's payouts from lanes (W10).
//!
//! Before an earlier release asked for a voucher, it filed a page that names the payout's ticket. Only the wallet's
//! secret gives that page's name and key. If no copy read them, an old reference could withdraw a second time.

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use quietmeter_credit::{TicketId, WalletSecret};
use quietmeter_protocol::{Epoch, Money, Page, PageName, Payee};
use serde::Deserialize;
use zeroize::Zeroizing;

/// The places for each reference's slips.
pub const SLIP_PLACES: usize = 8;
const NONCE_BYTES: usize = 12;

/// A copy's word that it may ask for a voucher for `ticket`. The store keeps it for a lifetime.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Slip {
    pub ticket: TicketId,
    pub born: Epoch,
    pub amount: Money,
    /// The ticket had been paid out already, for another reference.
    pub is_further: bool,
}

/// One of the places of a reference.
pub struct Place {
    pub name: PageName,
    cipher: ChaCha20Poly1305,
}

impl Place {
    pub fn new(secret: &WalletSecret, payee: &Payee, number: usize) -> Self {
        let number = u8::try_from(number).expect("a reference has few places");
        let derive = |context| {
            let mut hasher = blake3::Hasher::new_derive_key(context);
            hasher.update(&*secret.to_bytes()).update(&[number]).update(payee.as_str().as_bytes());
            Zeroizing::new(*hasher.finalize().as_bytes())
        };
        Self {
            name: PageName(*derive("quietmeter slip name 1")),
            cipher: ChaCha20Poly1305::new((&*derive("quietmeter slip key 1")).into()),
        }
    }

    pub fn open(&self, page: &Page) -> Option<Slip> {
        let (nonce, sealed) = page.as_bytes().split_first_chunk::<NONCE_BYTES>()?;
        serde_json::from_slice(&self.cipher.decrypt(nonce.into(), sealed).ok()?).ok()
    }
}
