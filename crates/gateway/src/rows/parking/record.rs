//! A parked answer as it lies on a disk. Only its token opens it, and no server stores that (P1).
//!
//! ```text
//! name (16) ‖ length of the whole record (4, little-endian) ‖ salt (16) ‖ ciphertext ‖ tag (16)
//! ```
//!
//! The text is one zstd frame and then zeros. The frame has a [`Deed`] in postcard, and then the body.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use quietmeter_protocol::Token;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::limits::{LEAST_RECORD_BYTES, PARKED_BYTES, RECORD_STEP_BYTES};
use crate::rows::deed::Deed;
use crate::rows::waybills::Name;
use crate::rows::wiped::Wiped;

/// What a record begins with, which is all that can be read of it without its token.
pub const LABEL_BYTES: usize = SALT_AT + 16;
const SALT_AT: usize = 20;
const TAG_BYTES: usize = 16;
/// A head and what zstd adds take far less than a step.
pub const MOST_BYTES: usize = PARKED_BYTES + RECORD_STEP_BYTES;

/// Tells a record from all others, also those of the same answer: the starts of its name and of its salt.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Id(pub u64, pub u32);

impl Id {
    pub fn start_of(Name(name): Name) -> u64 {
        u64::from_le_bytes(*name.first_chunk().expect("a name is longer"))
    }
}

/// That of the answer in the record that begins with `bytes`.
pub fn name(bytes: &[u8]) -> Option<Name> {
    bytes.first_chunk().copied().map(Name)
}

/// The id and the length of the record that begins with `bytes`, if one can.
pub fn label(bytes: &[u8]) -> Option<(Id, usize)> {
    let number = |at: usize| bytes.get(at..)?.first_chunk().copied().map(u32::from_le_bytes);
    let (id, length) = (Id(Id::start_of(name(bytes)?), number(SALT_AT)?), number(16)? as usize);
    (length <= MOST_BYTES && padded(length) == length).then_some((id, length))
}

/// Nearly every chat then has the least size.
fn padded(bytes: usize) -> usize {
    bytes
        .max(LEAST_RECORD_BYTES)
        .next_power_of_two()
        .min(bytes.max(1).next_multiple_of(RECORD_STEP_BYTES))
}

/// A row may be parked twice, and a caller may use a token again. So each record has a salt and a key of its
/// own, and one nonce will do.
fn cipher(token: Token, salt: &[u8]) -> (LessSafeKey, Nonce) {
    let mut hasher = blake3::Hasher::new_derive_key("quietmeter parked answer 1: key");
    let key = Zeroizing::new(*hasher.update(&token.0).update(salt).finalize().as_bytes());
    let key = UnboundKey::new(&AES_256_GCM, &*key).expect("it has 32 bytes");
    (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN]))
}

pub fn seal(token: Token, deed: &Deed, body: &[u8]) -> Vec<u8> {
    assert!(body.len() <= PARKED_BYTES, "a longer record would end its segment for a reader");
    let deed = Zeroizing::new(postcard::to_stdvec(deed).expect("it is plain data"));
    let text = Wiped([&deed, body].concat());
    let frame = Zeroizing::new(zstd::bulk::compress(&text, 1).expect("it makes room"));
    let (length, salt) =
        (padded(LABEL_BYTES + frame.len() + TAG_BYTES), rand::random::<[u8; 16]>());
    let mut record = Vec::with_capacity(length);
    for part in [&Name::of(token).0[..], &(length as u32).to_le_bytes(), &salt, &frame] {
        record.extend_from_slice(part);
    }
    record.resize(length - TAG_BYTES, 0);
    let ((clear, text), (key, nonce)) = (record.split_at_mut(LABEL_BYTES), cipher(token, &salt));
    let tag = key.seal_in_place_separate_tag(nonce, Aad::from(clear), text).expect("it is short");
    record.extend_from_slice(tag.as_ref());
    record
}

/// `None` if it is damaged, or another token's.
pub fn open(token: Token, record: Vec<u8>) -> Option<(Deed, Wiped)> {
    let mut record = Zeroizing::new(record);
    let (clear, text) = record.split_at_mut_checked(LABEL_BYTES)?;
    let (key, nonce) = cipher(token, &clear[SALT_AT..]);
    let text = key.open_in_place(nonce, Aad::from(clear), text).ok()?;
    let frame = &text[..zstd::zstd_safe::find_frame_compressed_size(text).ok()?];
    let length = zstd::zstd_safe::get_frame_content_size(frame).ok()??.min(MOST_BYTES as u64);
    let text = Wiped(zstd::bulk::decompress(frame, length as usize).ok()?);
    let (deed, body) = postcard::take_from_bytes(&text).ok()?;
    Some((deed, Wiped(body.into())))
}

#[cfg(test)]
pub mod tests {
    use std::time::Duration;

    use super::*;
    use crate::exchange::Ending;
    use crate::http::header;
    use crate::rows::Word;
    use crate::rows::deed::{End, Head};

    pub fn record(token: u8, body: &[u8]) -> Vec<u8> {
        let headers = vec![header("content-type", "text/plain")];
        let deed = Deed {
            turn: 3,
            word: (3, Word::None),
            head: Head { status: 200, headers, ticket: None, ending: Ending::Ticket },
            start: 5,
            sent: 5 + body.len() as u64,
            end: End::Whole(Default::default()),
            ticket: None,
            time_left: Duration::ZERO,
        };
        seal(Token([token; 16]), &deed, body)
    }

    pub fn noise(bytes: usize) -> Vec<u8> {
        let mut noise = vec![0; bytes];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        noise
    }

    #[test]
    fn only_its_token_opens_a_record_and_only_as_it_was_written() {
        let (token, body) = (Token([7; 16]), noise(999));
        let sealed = record(7, &body);
        assert!(*open(token, sealed.clone()).unwrap().1 == body);
        assert!(
            name(&sealed) == Some(Name::of(token)) && label(&sealed).unwrap().1 == sealed.len()
        );
        for stranger in [Token([8; 16]), Token(Name::of(token).0)] {
            assert!(open(stranger, sealed.clone()).is_none());
        }
        for at in 0..sealed.len() {
            let mut altered = sealed.clone();
            altered[at] ^= 1;
            assert!(open(token, altered).is_none() && open(token, sealed[..at].into()).is_none());
        }
        assert!(!sealed.windows(8).any(|it| it == [7; 8] || it == &body[..8] || it == [0; 8]));
        let again = record(7, &body);
        assert!(
            sealed[SALT_AT..]
                .chunks(8)
                .zip(again[SALT_AT..].chunks(8))
                .filter(|it| it.0.len() == 8)
                .all(|(a, b)| a != b)
        );
    }

    #[test]
    fn records_come_in_few_sizes_up_to_the_longest() {
        let sizes = [0, 3000, 5000, 8000, 600_000, 1 << 20, PARKED_BYTES].map(|bytes| {
            let sealed = record(7, &noise(bytes));
            assert!(label(&sealed).is_some());
            assert!(*open(Token([7; 16]), sealed.clone()).unwrap().1 == noise(bytes));
            sealed.len()
        });
        assert_eq!(sizes, [4 << 10, 4 << 10, 8 << 10, 8 << 10, 1 << 20, 2 << 20, MOST_BYTES]);
    }
}
