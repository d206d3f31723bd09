//! The public part of a nullifier's address in the store.

use crate::Nullifier;

/// One of 64 equal classes of nullifiers. Neighbouring sectors are stored on the same few nodes, so a
/// gateway that is sent one run of them shares its writes to the store among many calls.
///
/// It is a hint. Any gateway serves any spend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Sector(u8);

impl Sector {
    pub const COUNT: usize = 64;

    pub fn all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT as u8).map(Self)
    }

    pub fn number(self) -> usize {
        self.0.into()
    }

    /// The one that is farthest from it, and so another gateway's.
    pub fn opposite(self) -> Self {
        Self(self.0 ^ (Self::COUNT / 2) as u8)
    }

    /// Which of `runs` nearly equal runs of sectors this one is in.
    pub fn run_among(self, runs: usize) -> usize {
        self.number() * runs / Self::COUNT
    }
}

impl Nullifier {
    /// These six bits are the 25th character of a spend's base64url, where a balancer can read them.
    pub fn sector(&self) -> Sector {
        Sector(self.0.as_bytes()[1] >> 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Claim, Element, Money, Proof, Spend};

    #[test]
    fn a_balancer_finds_the_sector_in_the_header() {
        const ALPHABET: &[u8] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
        for second in 0..=u8::MAX {
            let bytes = std::array::from_fn(|at| if at == 1 { second } else { 0x35 });
            let state = Element::from_bytes(bytes).unwrap();
            let (nullifier, reserve) = (Nullifier(state), Money::ZERO);
            let claim = Claim { nullifier, salt: 7, state, reserve, epoch: 9, floor: 8 };
            let header =
                Spend { height: 3, claim, proof: Proof::Groth16([1; _]) }.to_authorization();
            let token = header.strip_prefix("Quietmeter ").unwrap();
            assert_eq!(token.as_bytes()[24], ALPHABET[nullifier.sector().number()]);
        }
    }

    #[test]
    fn runs_are_unbroken_and_differ_by_one_sector_at_most() {
        for runs in 1..=Sector::COUNT {
            let owners: Vec<_> = Sector::all().map(|sector| sector.run_among(runs)).collect();
            assert!(owners.is_sorted());
            let lengths: Vec<_> = owners.chunk_by(PartialEq::eq).map(<[_]>::len).collect();
            assert_eq!(lengths.len(), runs);
            assert!(lengths.iter().max().unwrap() - lengths.iter().min().unwrap() <= 1);
        }
    }
}
