//! The ledger, the facilitator and the chain, as they really answer.

mod chain;
mod events;
mod http;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail, ensure};
use quietmeter_protocol::{Commitment, DepositCode, Element};
use quietmeter_transport::Credentials;
use quietmeter_x402::Terms;
use rustls::ClientConfig;
use serde_json::{Value, json};
use tokio::sync::{OnceCell, watch};

use self::http::post;
use crate::record::{Due, Gift, Id, Order};
use crate::till::{Block, CodeState, Use, World};
use crate::{Config, Stablecoin};

const USED: &str = "payment_used";

pub struct Outside {
    /// The ledger is asked about a payment only together with a code.
    any_code: DepositCode,
    credentials: Credentials,
    ledger: watch::Receiver<Vec<String>>,
    /// Counts the ledger nodes' failures, so that a dead one is not asked first again.
    turn: AtomicUsize,
    stablecoin: Option<Stablecoin>,
    public: Arc<ClientConfig>,
    /// Set once the chain's node has shown that it has the chain and the token of the settings.
    is_checked: OnceCell<()>,
}

impl Outside {
    pub fn new(config: &Config) -> Self {
        Self {
            any_code: DepositCode::new(&config.deployment, Commitment(Element::from(0)), 0),
            credentials: config.credentials.clone(),
            ledger: config.ledger.clone(),
            turn: AtomicUsize::default(),
            stablecoin: config.stablecoin.clone(),
            public: http::trusting_the_system(),
            is_checked: OnceCell::new(),
        }
    }

    fn stablecoin(&self) -> Result<&Stablecoin> {
        self.stablecoin.as_ref().context("an order is open, and the topology has no [stablecoin]")
    }

    async fn ask_ledger(&self, path: &str, body: Value) -> Result<Value> {
        let (nodes, mut causes) = (self.ledger.borrow().clone(), Vec::new());
        let first = self.turn.load(Ordering::Relaxed);
        for turn in first..first + nodes.len() {
            let address = &nodes[turn % nodes.len()];
            match post(&format!("https://{address}{path}"), self.credentials.client(), &body).await
            {
                Ok(answer) if answer["error"].is_null() => return Ok(answer),
                Ok(answer) => causes.push(format!("{address}: {}", answer["error"]["message"])),
                Err(cause) => causes.push(format!("{address}: {cause:#}")),
            }
            self.turn.fetch_max(turn + 1, Ordering::Relaxed);
        }
        bail!("the ledger is not available: {}", causes.join("; "))
    }

    /// Fails unless the ledger would judge a deposit now.
    pub async fn reach_ledger(&self) -> Result<()> {
        self.is_closed(Id::of_gift(&Gift([0; 16]))).await.map(drop)
    }

    pub async fn reach_facilitator(&self) -> Result<()> {
        let reached = http::reach(&self.stablecoin()?.facilitator, self.public.clone()).await;
        reached.context("the facilitator is not available")
    }

    async fn ask_facilitator(&self, path: &str, order: &Order) -> Result<Value> {
        let url = format!("{}{path}", self.stablecoin()?.facilitator.trim_end_matches('/'));
        let body = order.terms.for_facilitator(&order.signed);
        post(&url, self.public.clone(), &body).await.context("the facilitator is not available")
    }
}

fn text(value: &Value) -> String {
    value.as_str().unwrap_or("no reason is given").chars().take(300).collect()
}

impl World for Outside {
    fn now(&self) -> u64 {
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
    }

    async fn check(&self, code: DepositCode, id: Option<Id>) -> Result<CodeState> {
        let (code, id) = (code.to_string(), id.map(|it| it.to_string()));
        let question = json!({"code": code, "payment": id, "once": id.is_some()});
        let answer = self.ask_ledger("/v1/codes/check", question).await?;
        Ok(match answer["status"].as_str() {
            Some("usable") => CodeState::Usable,
            Some("already_funded") => CodeState::Funded {
                amount: serde_json::from_value(answer["nano_dollars"].clone())?,
                by_this_id: answer["same_payment"] == true,
            },
            Some("refused") if answer["reason"] == USED => CodeState::IdIsUsed,
            Some("refused") => CodeState::Unusable(text(&answer["message"])),
            _ => bail!("the ledger's answer has no known status"),
        })
    }

    async fn deposit(&self, id: Id, Due { code, amount, .. }: &Due) -> Result<Result<(), String>> {
        let (code, id) = (code.to_string(), id.to_string());
        let deposit = json!({"code": code, "nano_dollars": amount, "payment": id, "once": true});
        let answer = self.ask_ledger("/v1/deposits", json!({"deposits": [deposit]})).await?;
        let result = &answer["results"][0];
        Ok(match result["status"].as_str() {
            Some("funded" | "already_funded") => Ok(()),
            Some("refused") if result["reason"] == USED => Ok(()),
            // That deposit names no payment, and all of ours do.
            Some("in_doubt") => Err("this code was funded in another way meanwhile".into()),
            Some("refused") => Err(text(&result["message"])),
            _ => bail!("the ledger's answer has no known status"),
        })
    }

    async fn is_closed(&self, id: Id) -> Result<bool> {
        let state = self.check(self.any_code, Some(id)).await?;
        Ok(matches!(state, CodeState::IdIsUsed | CodeState::Funded { by_this_id: true, .. }))
    }

    async fn close(&self, id: Id) -> Result<()> {
        self.ask_ledger("/v1/payments/close", json!({"payment": id.to_string()})).await.map(drop)
    }

    async fn verify(&self, order: &Order) -> Result<Result<(), String>> {
        let answer = self.ask_facilitator("/verify", order).await?;
        let is_valid = answer["isValid"].as_bool().context("the facilitator gave no verdict")?;
        Ok(if is_valid { Ok(()) } else { Err(text(&answer["invalidReason"])) })
    }

    async fn settle(&self, order: &Order) -> Result<()> {
        let answer = self.ask_facilitator("/settle", order).await?;
        let failed = || anyhow!("the facilitator did not settle: {}", text(&answer["errorReason"]));
        (answer["success"] == true).then_some(()).ok_or_else(failed)
    }

    async fn confirmed(&self, terms: &Terms) -> Result<Block> {
        let ours = self.stablecoin()?;
        let network = terms.network;
        ensure!(network == ours.terms.network, "an order is open on {network}: set that again");
        self.is_checked.get_or_try_init(|| self.check_chain(&ours.terms)).await?;
        self.block_at_depth(ours.confirmations.get() - 1).await
    }

    async fn is_used(&self, order: &Order, block: u64) -> Result<bool> {
        self.authorization_state(order, block).await
    }

    async fn find_use(&self, order: &Order, blocks: RangeInclusive<u64>) -> Result<Option<Use>> {
        self.search_for_nonce(order, blocks).await
    }

    async fn payments(&self, terms: &Terms, blocks: RangeInclusive<u64>) -> Result<Vec<Use>> {
        self.search_for_payee(terms, blocks).await
    }
}
