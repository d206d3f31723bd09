//! Signing an authorization, by EIP-712.

use std::str::FromStr;

use secp256k1::ecdsa::RecoverableSignature;
use secp256k1::{Message, SecretKey};
use zeroize::Zeroizing;

use crate::{Account, Authorization, Signed, Terms, Word, keccak};

const DOMAIN: &str =
    "EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)";
const TRANSFER: &str = "TransferWithAuthorization(address from,address to,uint256 value,\
                        uint256 validAfter,uint256 validBefore,bytes32 nonce)";

/// The private key of an account. It cannot be printed.
pub struct Payer(SecretKey);

impl FromStr for Payer {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (text, mut bytes) =
            (text.trim_start_matches('\u{feff}').trim(), Zeroizing::new([0; 32]));
        let read = hex::decode_to_slice(text.strip_prefix("0x").unwrap_or(text), &mut *bytes);
        let key = read.ok().and_then(|()| SecretKey::from_secret_bytes(*bytes).ok());
        key.map(Self).ok_or("a private key is 64 hexadecimal digits, perhaps after 0x")
    }
}

impl Drop for Payer {
    fn drop(&mut self) {
        self.0.non_secure_erase();
    }
}

impl Payer {
    pub fn account(&self) -> Account {
        let point = self.0.public_key().serialize_uncompressed();
        Account(*keccak([&point[1..]]).0.last_chunk().expect("a hash is longer"))
    }

    /// Lets anyone move `units` to the payee until `valid_before`, unless `nonce` has been used.
    pub fn sign(&self, terms: &Terms, units: u64, valid_before: u64, nonce: Word) -> Signed {
        let Terms { network, token, payee } = terms;
        let (from, to, valid_after) = (self.account(), *payee, 0);
        let domain = keccak([
            keccak([DOMAIN]),
            keccak([&token.name]),
            keccak([&token.version]),
            network.0.into(),
            token.address.into(),
        ]);
        let transfer = keccak([
            keccak([TRANSFER]),
            from.into(),
            to.into(),
            units.into(),
            Word::from(valid_after),
            valid_before.into(),
            nonce,
        ]);
        let digest = keccak([&b"\x19\x01"[..], &domain.0, &transfer.0]);
        // RFC 6979 picks ECDSA's own nonce, and the library gives the low `s` that tokens require.
        let signature =
            RecoverableSignature::sign_ecdsa_recoverable(Message::from_digest(digest.0), &self.0);
        let (parity, signature) = signature.serialize_compact();
        Signed {
            authorization: Authorization {
                from,
                to,
                value: units,
                valid_after,
                valid_before,
                nonce,
            },
            signature: format!("0x{}{:02x}", hex::encode(signature), 27 + parity.to_u8()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Network, Token, encode_header};

    #[test]
    fn a_signature_is_the_one_that_viem_makes() {
        let payer: Payer = format!("0x{}\r\n", "11".repeat(32)).parse().unwrap();
        let network = Network(8453);
        let terms =
            Terms { network, token: Token::usdc(network).unwrap(), payee: Account([0x22; 20]) };
        let signed = payer.sign(&terms, 5_000_000, 1_800_000_000, Word([0x33; 32]));
        assert_eq!(payer.account().to_string(), "0x19E7E376E7C213B7E7e7e46cc70A5dD086DAff2A");
        assert_eq!(
            signed.signature,
            "0x92bf5bf552149195629d4f1e76832d2896522ef31d4eebd2a6e6cbb277554da37d9947a735df89e352f1615154c4a31e8857efe0f98cdcc16c78fb41710d85b51b"
        );
        assert_eq!(
            Signed::from_header(encode_header(&terms.payment(&signed)).as_bytes()),
            Ok(signed)
        );
        assert!("00".repeat(32).parse::<Payer>().is_err());
    }
}
