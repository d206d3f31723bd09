//! A slip as a page (W10). Only the wallet's secret gives its name and its key, so nobody else can read it,
//! take its place, or tell which reference it is for.

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use quietmeter_credit::WalletSecret;
use quietmeter_protocol::{Filing, Page, PageName, Payee};
use zeroize::Zeroizing;

use crate::lanes::Slip;

const NONCE_BYTES: usize = 12;
const TAG_BYTES: usize = 16;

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

    /// It fails if the place has had any slip within a lifetime.
    pub fn filing(&self, slip: &Slip) -> Filing {
        let mut text = serde_json::to_vec(slip).expect("it is plain data");
        text.resize(Page::MIN_BYTES - NONCE_BYTES - TAG_BYTES, b' ');
        let nonce: [u8; NONCE_BYTES] = rand::random();
        let sealed = self.cipher.encrypt(&nonce.into(), &*text).expect("it is short");
        let page = Page::new([&nonce[..], &sealed].concat()).expect("it was padded");
        Filing { name: self.name, floor: 0, page }
    }

    pub fn open(&self, page: &Page) -> Option<Slip> {
        let (nonce, sealed) = page.as_bytes().split_first_chunk::<NONCE_BYTES>()?;
        serde_json::from_slice(&self.cipher.decrypt(nonce.into(), sealed).ok()?).ok()
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_credit::TicketId;
    use quietmeter_protocol::{Epoch, Money};

    use super::*;

    #[test]
    fn the_longest_slip_opens_in_its_own_place_and_in_no_other() {
        let place = |byte, payee: &str, number| {
            Place::new(
                &WalletSecret::from_bytes(&[byte; 32]).unwrap(),
                &payee.parse().unwrap(),
                number,
            )
        };
        let (born, written_in) = (Epoch::MAX, Epoch::MAX);
        let ticket = TicketId::first(born, (1 << 48) - 1);
        let slip = Slip { ticket, born, amount: Money::MAX, is_further: false, written_in };
        let Filing { name, page, .. } = place(1, "r-1", 0).filing(&slip);
        assert_eq!(place(1, "r-1", 0).open(&page), Some(slip));
        for other in [place(2, "r-1", 0), place(1, "r-2", 0), place(1, "r-1", 1)] {
            assert_eq!((other.name == name, other.open(&page)), (false, None));
        }
    }
}
