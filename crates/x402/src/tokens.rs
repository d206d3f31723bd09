//! Dollar tokens, and their amounts.

use quietmeter_protocol::Money;
use serde::{Deserialize, Serialize};

use crate::{Account, Network};

/// A unit is always a millionth of a dollar. If a provider could say otherwise, it could make $5 any sum.
pub const DECIMALS: u64 = 6;
const NANOS_PER_UNIT: u64 = 1000;

/// USDC on each chain, with the name that its signatures bear, as the package `@x402/evm` lists it.
const USDC: [(u64, &str, &str); 6] = [
    (1, "0xA0b86991c6218b36c1d19D4a2e9Eb0cE3606eB48", "USD Coin"),
    (137, "0x3c499c542cEF5E3811e1192ce70d8cC03d5c3359", "USD Coin"),
    (8453, "0x833589fCD6eDb6E08f4c7C32D4f71b54bdA02913", "USD Coin"),
    (42161, "0xaf88d065e77c8cC2239327C5EDb3A432268e5831", "USD Coin"),
    (43114, "0xB97EF9Ef8734C71904D8002F8b6Bc66Dd9c48a6E", "USD Coin"),
    (84532, "0x036CbD53842c5426634e7929541eC2318f3dCF7e", "USDC"),
];

/// A contract that speaks EIP-3009.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub address: Account,
    /// This and the version are those of its EIP-712 domain.
    pub name: String,
    pub version: String,
}

impl Token {
    /// `None` on a chain that is not listed here.
    pub fn usdc(network: Network) -> Option<Self> {
        let (_, address, name) = USDC.into_iter().find(|(id, ..)| *id == network.0)?;
        let address = address.parse().expect("the list is right");
        Some(Self { address, name: name.into(), version: "2".into() })
    }
}

/// `None` unless it is a whole number of units.
pub fn units_of(amount: Money) -> Option<u64> {
    amount.nanos().is_multiple_of(NANOS_PER_UNIT).then(|| amount.nanos() / NANOS_PER_UNIT)
}

/// `None` if it is too large.
pub fn money_of(units: u64) -> Option<Money> {
    Money::from_nanos(units.checked_mul(NANOS_PER_UNIT)?)
}
