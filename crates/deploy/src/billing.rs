//! The billing node's part of a topology and of its bundle.

use std::num::NonZeroU64;

use quietmeter_protocol::billing::Billing;
use quietmeter_protocol::port_in;
use quietmeter_x402::{Account, Network, Terms, Token};
use serde::{Deserialize, Serialize};

use crate::{Address, NodeRole, Topology};

/// Six seconds on Base. Ethereum's reorganisations are seldom deeper than one block.
const CONFIRMATIONS: NonZeroU64 = NonZeroU64::new(3).expect("it is not zero");

/// The topology's `[stablecoin]` table, checked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Typed", into = "Typed")]
pub struct Stablecoin {
    pub terms: Terms,
    pub facilitator: String,
    pub rpc: String,
    pub confirmations: NonZeroU64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Typed {
    network: Network,
    payee: Account,
    facilitator: String,
    rpc: String,
    confirmations: Option<NonZeroU64>,
    token: Option<Token>,
}

impl TryFrom<Typed> for Stablecoin {
    type Error = String;

    fn try_from(typed: Typed) -> Result<Self, String> {
        let Typed { network, payee, facilitator, rpc, confirmations, token } = typed;
        for (setting, url) in [("facilitator", &facilitator), ("rpc", &rpc)] {
            check_url(url).map_err(|cause| format!("`stablecoin.{setting}` {cause}"))?;
        }
        let token = token.or_else(|| Token::usdc(network)).ok_or_else(|| {
            format!("USDC is not known on {network}: add token = {{ address = \"0x...\", name = \"USDC\", version = \"2\" }}")
        })?;
        if [token.address, Account([0; 20])].contains(&payee) {
            return Err("`stablecoin.payee` must be an account of your own".into());
        }
        let confirmations = confirmations.unwrap_or(CONFIRMATIONS);
        Ok(Self { terms: Terms { network, token, payee }, facilitator, rpc, confirmations })
    }
}

impl From<Stablecoin> for Typed {
    fn from(Stablecoin { terms, facilitator, rpc, confirmations }: Stablecoin) -> Self {
        let Terms { network, token, payee } = terms;
        Self {
            network,
            payee,
            facilitator,
            rpc,
            confirmations: Some(confirmations),
            token: Some(token),
        }
    }
}

impl Stablecoin {
    /// From a file that holds the table's settings, with or without its heading.
    pub fn read(path: &std::path::Path) -> anyhow::Result<Self> {
        let text = crate::files::read_text(path)?;
        crate::files::parse_toml(&text.replacen("[stablecoin]", "", 1), path)
    }
}

/// Whoever can alter the chain's answers can fund any code.
fn check_url(url: &str) -> Result<(), &'static str> {
    let parsed = url.parse::<http::Uri>().ok();
    let parts = parsed.as_ref().and_then(|it| Some((it.scheme_str()?, it.authority()?)));
    match parts {
        Some((_, at)) if at.as_str().contains('@') => Err("cannot have a user name"),
        Some((_, at)) if port_in(at.as_str()).is_err() => Err("has a wrong port"),
        Some(("https", _)) => Ok(()),
        Some(("http", at)) if is_loopback(at.host()) => Ok(()),
        _ => Err("must be an https:// URL, or an http:// one on loopback"),
    }
}

fn is_loopback(host: &str) -> bool {
    let ip = host.trim_matches(['[', ']']).parse::<std::net::IpAddr>();
    host == "localhost" || ip.is_ok_and(|ip| ip.is_loopback())
}

/// What only a billing node's settings have.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BillingSettings {
    /// The ledger nodes' `billing` addresses.
    pub ledger: Vec<Address>,
    pub stablecoin: Option<Stablecoin>,
}

impl Topology {
    pub(crate) fn billing_settings(&self) -> BillingSettings {
        let ledger = self.nodes.iter().filter_map(|node| node.billing.clone()).collect();
        BillingSettings { ledger, stablecoin: self.stablecoin.clone() }
    }

    /// What wallets are told.
    pub(crate) fn listed_billing(&self) -> Option<Billing> {
        let x402 = self.stablecoin.as_ref().map(|it| serde_json::json!(it.terms));
        self.with_role(NodeRole::Billing).next().map(|node| Billing { url: node.url(), x402 })
    }

    pub(crate) fn billing_flaw(&self) -> Option<&'static str> {
        match Vec::from_iter(self.with_role(NodeRole::Billing))[..] {
            [] => self
                .stablecoin
                .as_ref()
                .map(|_| "`[stablecoin]` needs a node whose role is `billing`"),
            [_, _, ..] => Some(
                "a cluster has at most one billing node, since wallets are told of one, and its gifts are on its own disk",
            ),
            // An authorization names no code, so whoever reads one on its way can put their own beside it.
            [node] if node.tls.is_none() && !is_loopback(node.address.host()) => Some(
                "the billing node needs `tls`, or its payments and gifts could be stolen on their way",
            ),
            [_] if self.billing_settings().ledger.is_empty() => {
                Some("the billing node needs a `billing` address on each ledger node")
            }
            [_] => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settings_that_would_lose_money_are_refused() {
        let typed = "network = 'eip155:8453'\npayee = '0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed'\n\
                     facilitator = 'https://f.example/x402'\nrpc = 'http://[::1]:8545'";
        let read: Stablecoin = toml::from_str(typed).unwrap();
        assert_eq!((&*read.terms.token.name, read.confirmations.get()), ("USD Coin", 3));
        assert_eq!(toml::from_str::<Stablecoin>(&toml::to_string(&read).unwrap()).unwrap(), read);
        for (right, wrong, cause) in [
            ("6053", "6035", "mistyped"),
            (
                "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed",
                &*read.terms.token.address.to_string(),
                "your own",
            ),
            ("[::1]", "node.example", "https://"),
            (":8545", ":85450", "port"),
            ("8453", "31337", "add token"),
            ("eip155:8453", "base", "eip155:"),
        ] {
            let refusal = toml::from_str::<Stablecoin>(&typed.replace(right, wrong)).unwrap_err();
            assert!(refusal.message().contains(cause), "{refusal}");
        }
    }
}
