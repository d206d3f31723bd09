//! The hash that the scheme of notes uses for everything.

use zeroize::ZeroizeOnDrop;

use super::{Source, Word};
use crate::{Element, Nullifier};

/// A hash of any length. With a secret among its parts it is a generator of randomness.
#[derive(ZeroizeOnDrop)]
pub struct Stream(blake3::OutputReader);

impl Stream {
    /// Each part is hashed behind its length, so no byte can move from one to the next.
    pub fn of(purpose: &str, parts: &[&[u8]]) -> Self {
        let mut hasher = zeroize::Zeroizing::new(blake3::Hasher::new());
        for part in [b"quietmeter notes 1", purpose.as_bytes()].iter().chain(parts) {
            hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
        }
        Self(hasher.finalize_xof())
    }

    /// The next bytes.
    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.fill(&mut bytes);
        bytes
    }

    /// The same, and faster for many at once.
    pub fn fill(&mut self, bytes: &mut [u8]) {
        self.0.fill(bytes);
    }

    /// `text`, with the next bytes as its pad.
    pub fn mask<const N: usize>(&mut self, text: [u8; N]) -> [u8; N] {
        let pad: [u8; N] = self.bytes();
        std::array::from_fn(|i| text[i] ^ pad[i])
    }
}

/// N2: what the store files the ticket with this name under.
pub fn nullifier(source: Source, name: &Word) -> Nullifier {
    let purpose = if source.is_entry() { "entry nullifier" } else { "nullifier" };
    let mut bytes: Word = Stream::of(purpose, &[name]).bytes();
    // The second byte has the sector, which a balancer reads from the spend as it stands.
    bytes[1] = name[1];
    Nullifier(Element::truncating(bytes))
}
