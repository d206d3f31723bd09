//! Which transfers of a transaction each nonce allowed.
//!
//! EIP-3009 fixes no order for a token's events. USDC logs a nonce's use before its transfer, and others after it. A chain
//! or a token may log anything between the two, and one transaction may hold many payments.

use std::sync::LazyLock;

use anyhow::{Result, ensure};
use quietmeter_x402::{Account, Terms, Word, keccak};
use serde::Deserialize;

use crate::record::Id;
use crate::till::Use;

pub static USED: LazyLock<Word> = LazyLock::new(|| keccak(["AuthorizationUsed(address,bytes32)"]));
pub static CANCELLED: LazyLock<Word> =
    LazyLock::new(|| keccak(["AuthorizationCanceled(address,bytes32)"]));
pub static TRANSFER: LazyLock<Word> =
    LazyLock::new(|| keccak(["Transfer(address,address,uint256)"]));

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Log {
    pub address: Account,
    pub topics: Vec<Word>,
    pub data: String,
    pub block_hash: Word,
    pub transaction_hash: Word,
}

impl Log {
    /// Its kind, its payer, and the nonce or the recipient.
    pub fn event(&self) -> Option<(Word, Account, Word)> {
        let [kind, payer, other] = self.topics[..] else { return None };
        Some((kind, Account(*payer.0.last_chunk()?), other))
    }

    fn is_a(&self, kind: Word) -> bool {
        self.topics.first() == Some(&kind)
    }

    fn units(&self) -> Result<u64> {
        Ok(self.data.parse::<Word>().map_err(anyhow::Error::msg)?.number().unwrap_or(u64::MAX))
    }
}

/// The nonces that `payer` used in a receipt. Each of its transfers to the payee counts for exactly one, if there is any.
pub fn uses(receipt: &[Log], terms: &Terms, payer: Account) -> Result<Vec<Use>> {
    let is_own = |log: &&Log| {
        log.address == terms.token.address
            && log.event().is_some_and(|it| it.1 == payer && [*USED, *TRANSFER].contains(&it.0))
    };
    let mut own = Vec::from_iter(receipt.iter().filter(is_own));
    // No token ends with a use that has yet to transfer, so this one logs its transfers first.
    if own.last().is_some_and(|log| log.is_a(*USED)) {
        own.reverse();
    }
    let (mut uses, mut received) = (Vec::<Use>::new(), 0_u64);
    for log in &own {
        if log.is_a(*USED) {
            let id = Id::of_nonce(payer, log.topics[2]);
            uses.push(Use { id, payer, transaction: log.transaction_hash, received: 0 });
        } else if log.topics[2] == terms.payee.into() {
            received = received.saturating_add(log.units()?);
        }
        if let Some(last) = uses.last_mut() {
            last.received = last.received.saturating_add(std::mem::take(&mut received));
        }
    }
    // To call it a payment of nothing would drop its order without a word.
    ensure!(2 * uses.len() <= own.len(), "the token logs the use of a nonce with no transfer");
    Ok(uses)
}

#[cfg(test)]
mod tests {
    use quietmeter_x402::{Network, Token};

    use super::*;

    /// A letter is a use of that nonce, and a digit a transfer of so much to the payee. `-` is a transfer to somebody else,
    /// `~` one of the chain's own coin, and `?` another payer's to the payee.
    fn received(events: &str) -> Result<String> {
        let (payer, other, payee) = (Account([2; 20]), Account([3; 20]), Account([1; 20]));
        let terms = Terms { network: Network(1), token: Token::usdc(Network(1)).unwrap(), payee };
        let log = |event: u8| {
            let (kind, from, last) = match event {
                b'a'..=b'z' => (*USED, payer, u64::from(event).into()),
                b'-' => (*TRANSFER, payer, other.into()),
                b'?' => (*TRANSFER, other, payee.into()),
                _ => (*TRANSFER, payer, payee.into()),
            };
            Log {
                address: if event == b'~' { other } else { terms.token.address },
                topics: vec![kind, from.into(), last],
                data: Word::from(u64::from(event.wrapping_sub(b'0'))).to_string(),
                block_hash: 0.into(),
                transaction_hash: 0.into(),
            }
        };
        let uses = uses(&Vec::from_iter(events.bytes().map(log)), &terms, payer)?;
        let of = |nonce: u8| {
            let id = Id::of_nonce(payer, u64::from(nonce).into());
            Some(format!("{}{}", nonce as char, uses.iter().find(|it| it.id == id)?.received))
        };
        Ok((b'a'..=b'z').filter_map(of).collect())
    }

    #[test]
    fn each_transfer_counts_for_its_own_nonce_in_any_order_of_logs() {
        for (events, expected) in [
            ("a5", "a5"),
            ("a~5", "a5"),
            ("~5a", "a5"),
            ("a?5", "a5"),
            ("a-4", "a4"),
            ("5a-", "a5"),
            ("-a5", "a5"),
            ("a5b3", "a5b3"),
            ("5a3b", "a5b3"),
            ("a-b3", "a0b3"),
            ("-a3b", "a0b3"),
            ("a3b-", "a3b0"),
            ("a-?", "a0"),
            ("5", ""),
        ] {
            assert_eq!(received(events).unwrap(), expected, "{events}");
        }
        assert!(received("a~").is_err());
    }
}
