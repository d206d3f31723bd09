//! Reading the chain by JSON-RPC. It alone says whether an order is paid.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use quietmeter_x402::{Account, DECIMALS, Terms, Word, keccak};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::events::{self, CANCELLED, Log, TRANSFER, USED};
use super::{Outside, post, text};
use crate::record::{Id, Order};
use crate::till::{Block, Use};

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "String")]
struct Quantity(u64);

impl TryFrom<String> for Quantity {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        u64::from_str_radix(text.trim_start_matches("0x"), 16).map(Self)
    }
}

#[derive(Deserialize)]
struct Receipt {
    logs: Vec<Log>,
}

#[derive(Deserialize)]
struct Header {
    timestamp: Quantity,
}

fn quantity(number: u64) -> String {
    format!("{number:#x}")
}

impl Outside {
    async fn rpc<T: DeserializeOwned>(&self, method: &str, params: Value) -> Result<T> {
        let request = json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params});
        let answer = post(&self.stablecoin()?.rpc, self.public.clone(), &request).await;
        let mut answer = answer.context("the chain's node is not available")?;
        let error = &answer["error"];
        ensure!(error.is_null(), "the chain's node refused {method}: {}", text(&error["message"]));
        let result = answer.get_mut("result").and_then(|it| serde_json::from_value(it.take()).ok());
        result.with_context(|| format!("the chain's node gave no answer to {method}"))
    }

    async fn call(
        &self,
        token: Account,
        function: &str,
        arguments: &[Word],
        block: &str,
    ) -> Result<Word> {
        let arguments = String::from_iter(arguments.iter().map(hex::encode));
        let data = format!("0x{}{arguments}", hex::encode(&keccak([function]).0[..4]));
        self.rpc("eth_call", json!([{"to": token, "data": data}, block])).await
    }

    pub(super) async fn check_chain(&self, Terms { network, token, .. }: &Terms) -> Result<()> {
        let Quantity(id) = self.rpc("eth_chainId", json!([])).await?;
        ensure!(id == network.0, "`stablecoin.rpc` is a node of eip155:{id}, not of {network}");
        let decimals = self.call(token.address, "decimals()", &[], "latest").await;
        let decimals =
            decimals.with_context(|| format!("cannot read the token {}", token.address))?;
        ensure!(decimals == DECIMALS.into(), "the token does not have {DECIMALS} decimals");
        Ok(())
    }

    pub(super) async fn block_at_depth(&self, depth: u64) -> Result<Block> {
        let Quantity(newest) = self.rpc("eth_blockNumber", json!([])).await?;
        let number = newest.saturating_sub(depth);
        let Header { timestamp } =
            self.rpc("eth_getBlockByNumber", json!([quantity(number), false])).await?;
        Ok(Block { number, time: timestamp.0 })
    }

    pub(super) async fn authorization_state(&self, order: &Order, block: u64) -> Result<bool> {
        let (asked, function) =
            (&order.signed.authorization, "authorizationState(address,bytes32)");
        let (token, arguments) = (order.terms.token.address, [asked.from.into(), asked.nonce]);
        Ok(self.call(token, function, &arguments, &quantity(block)).await? != 0.into())
    }

    async fn logs(
        &self,
        terms: &Terms,
        topics: Value,
        blocks: RangeInclusive<u64>,
    ) -> Result<Vec<Log>> {
        let (from, to) = (quantity(*blocks.start()), quantity(*blocks.end()));
        let filter = json!({"address": terms.token.address, "fromBlock": from, "toBlock": to, "topics": topics});
        self.rpc("eth_getLogs", json!([filter])).await
    }

    /// The nonces that the payer of `log` used in its transaction.
    async fn uses_beside(&self, log: &Log, terms: &Terms) -> Result<Vec<Use>> {
        let (_, payer, _) =
            log.event().context("the chain's node gave a log that was not asked for")?;
        let Receipt { logs } =
            self.rpc("eth_getTransactionReceipt", json!([log.transaction_hash])).await?;
        ensure!(logs.contains(log), "a receipt lacks its own log");
        events::uses(&logs, terms, payer)
            .with_context(|| format!("cannot read the transaction {}", log.transaction_hash))
    }

    pub(super) async fn search_for_nonce(
        &self,
        order: &Order,
        blocks: RangeInclusive<u64>,
    ) -> Result<Option<Use>> {
        let asked = &order.signed.authorization;
        let topics = json!([[*USED, *CANCELLED], Word::from(asked.from), asked.nonce]);
        let Some(log) = self.logs(&order.terms, topics, blocks).await?.pop() else {
            return Ok(None);
        };
        let (id, transaction) = (Id::of_order(asked), log.transaction_hash);
        if log.topics.first() == Some(&CANCELLED) {
            return Ok(Some(Use { id, payer: asked.from, transaction, received: 0 }));
        }
        let used = self.uses_beside(&log, &order.terms).await?.into_iter().find(|it| it.id == id);
        used.context("the chain's node gave a log that was not asked for").map(Some)
    }

    pub(super) async fn search_for_payee(
        &self,
        terms: &Terms,
        blocks: RangeInclusive<u64>,
    ) -> Result<Vec<Use>> {
        let topics = json!([*TRANSFER, null, Word::from(terms.payee)]);
        let mut uses = Vec::new();
        for log in self.logs(terms, topics, blocks).await? {
            uses.extend(self.uses_beside(&log, terms).await?);
        }
        Ok(uses)
    }
}
