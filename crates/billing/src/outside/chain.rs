//! Reading the chain by JSON-RPC. It alone says whether an order is paid.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use quietmeter_x402::{Account, DECIMALS, Terms, Word, keccak};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{Outside, post, text};
use crate::record::Order;
use crate::till::{Block, Use};

const USED: &str = "AuthorizationUsed(address,bytes32)";
const CANCELLED: &str = "AuthorizationCanceled(address,bytes32)";
const TRANSFER: &str = "Transfer(address,address,uint256)";

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "String")]
struct Quantity(u64);

impl TryFrom<String> for Quantity {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        u64::from_str_radix(text.trim_start_matches("0x"), 16).map(Self)
    }
}

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Log {
    address: Account,
    topics: Vec<Word>,
    data: String,
    block_hash: Word,
    transaction_hash: Word,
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

    pub(super) async fn search_logs(
        &self,
        order: &Order,
        blocks: RangeInclusive<u64>,
    ) -> Result<Option<Use>> {
        let (asked, token) = (&order.signed.authorization, order.terms.token.address);
        let filter = json!({
            "address": token, "fromBlock": quantity(*blocks.start()), "toBlock": quantity(*blocks.end()),
            "topics": [[keccak([USED]), keccak([CANCELLED])], Word::from(asked.from), asked.nonce],
        });
        let logs: Vec<Log> = self.rpc("eth_getLogs", json!([filter])).await?;
        let Some(event) = logs.first() else { return Ok(None) };
        let transaction = event.transaction_hash;
        let Receipt { logs } = self.rpc("eth_getTransactionReceipt", json!([transaction])).await?;
        let at = logs.iter().position(|log| log == event).context("a receipt lacks its own log")?;
        // Only the very next log is the transfer that this nonce allowed. Any other may be another order's.
        let topics = [keccak([TRANSFER]), asked.from.into(), order.terms.payee.into()];
        let is_ours = |log: &&Log| {
            event.topics.first() == Some(&keccak([USED]))
                && log.address == token
                && log.topics == topics
        };
        let received = match logs.get(at + 1).filter(is_ours) {
            Some(log) => {
                log.data.parse::<Word>().map_err(anyhow::Error::msg)?.number().unwrap_or(u64::MAX)
            }
            None => 0,
        };
        Ok(Some(Use { transaction, received }))
    }
}
