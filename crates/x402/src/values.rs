//! Ethereum's accounts, chains and words, each with the text that x402 gives it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use sha3::{Digest, Keccak256};

/// The address of a payer, a payee or a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Account(pub [u8; 20]);

/// A chain's id, written as in `eip155:8453`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Network(pub u64);

/// A nonce, a hash, or any value as a contract holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Word(pub [u8; 32]);

/// The hash of `parts`, end to end.
pub fn keccak<T: AsRef<[u8]>>(parts: impl IntoIterator<Item = T>) -> Word {
    Word(parts.into_iter().fold(Keccak256::new(), Digest::chain_update).finalize().into())
}

pub(crate) fn from_hex<const N: usize>(text: &str) -> Option<[u8; N]> {
    let mut bytes = [0; N];
    hex::decode_to_slice(text.strip_prefix("0x")?, &mut bytes).ok().map(|()| bytes)
}

impl Word {
    fn padded(bytes: &[u8]) -> Self {
        let mut word = [0; 32];
        word[32 - bytes.len()..].copy_from_slice(bytes);
        Self(word)
    }

    /// `None` if it is too large.
    pub fn number(self) -> Option<u64> {
        let low = u64::from_be_bytes(*self.0.last_chunk().expect("a word is longer"));
        (Self::from(low) == self).then_some(low)
    }
}

impl From<u64> for Word {
    fn from(number: u64) -> Self {
        Self::padded(&number.to_be_bytes())
    }
}

impl From<Account> for Word {
    fn from(account: Account) -> Self {
        Self::padded(&account.0)
    }
}

impl AsRef<[u8]> for Word {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Display for Word {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "0x{}", hex::encode(self.0))
    }
}

impl FromStr for Word {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        from_hex(text).map(Self).ok_or("expected 0x and 64 hexadecimal digits")
    }
}

/// With the capitals of EIP-55, which are its checksum.
impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let digits = hex::encode(self.0);
        let hash = hex::encode(keccak([&digits]));
        let cased = |(digit, mark): (char, char)| match mark {
            '8'.. => digit.to_ascii_uppercase(),
            _ => digit,
        };
        write!(f, "0x{}", String::from_iter(digits.chars().zip(hash.chars()).map(cased)))
    }
}

impl FromStr for Account {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let account = Self(from_hex(text).ok_or("an address is 0x and 40 hexadecimal digits")?);
        match text == text.to_ascii_lowercase() || text == account.to_string() {
            true => Ok(account),
            false => Err("this address is mistyped: its capitals do not match its digits"),
        }
    }
}

impl fmt::Display for Network {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "eip155:{}", self.0)
    }
}

impl FromStr for Network {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let id = text.strip_prefix("eip155:").and_then(|id| id.parse().ok());
        id.map(Self).ok_or("a network is eip155: and its chain's id, such as eip155:8453")
    }
}

/// For `#[serde(with)]`.
pub(crate) mod as_text {
    use super::*;

    pub fn serialize<S: Serializer>(value: &impl fmt::Display, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(value)
    }

    pub fn deserialize<'de, D, T>(from: D) -> Result<T, D::Error>
    where
        D: Deserializer<'de>,
        T: FromStr<Err: fmt::Display>,
    {
        String::deserialize(from)?.parse().map_err(de::Error::custom)
    }
}

macro_rules! serde_as_text {
    ($($name:ty),*) => {$(
        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                as_text::serialize(self, to)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                as_text::deserialize(from)
            }
        }
    )*};
}

serde_as_text!(Account, Network, Word);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_with_a_slip_is_refused() {
        // One of EIP-55's examples.
        let typed = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed";
        assert_eq!(typed.to_lowercase().parse::<Account>().unwrap().to_string(), typed);
        for slip in [&typed.replace("6053", "6035"), &typed[..41], &typed[2..], "0xé"] {
            assert!(slip.parse::<Account>().is_err(), "{slip}");
        }
    }
}
