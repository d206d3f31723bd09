//! Wallets that make real proofs beside the forged load, to show that gateways cannot tell.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use quietmeter::operator::Operator;
use quietmeter_deploy::Node;
use quietmeter_simulated_backend::Behaviour;
use quietmeter_wallet::{Balance, Entry, Request, Setup, Wallet};
use serde_json::Value;
use tokio::time::Instant;

use super::tally::Tally;
use crate::{CHAT, chat};

pub const PAID: &str = "paid with a real proof";
/// Its cause follows.
pub const FAILED: &str = "real wallet's call failed";
const PAUSE: Duration = Duration::from_secs(1);
const DEPOSIT: &str = "1000";

pub struct HonestWallet {
    wallet: Wallet,
    /// In nano-dollars, as of the last run.
    balance: u64,
    /// All that has left its balance uncharged, as of the last run.
    pub expired: u64,
    /// Calls that ended in an error, until someone takes them.
    pub failures: Vec<Failure>,
}

pub struct Failure {
    pub began: Instant,
    pub ended: Instant,
    pub cause: anyhow::Error,
}

impl HonestWallet {
    /// Unless it is `direct`, it pays through the deployment's relays.
    pub async fn fund(
        operator: &Operator,
        gateways: &[Node],
        direct: bool,
        directory: &Path,
    ) -> Result<Self> {
        let ca_file = gateways[0].tls.as_ref().map(|tls| tls.chain.clone());
        let setup = Setup { ca_file, direct, ..Setup::new(gateways.iter().map(Node::url)) };
        let (wallet, amount) = (Wallet::init(directory, setup).await?, DEPOSIT.parse()?);
        operator.deposit(wallet.deposit_code().await?, amount).await?;
        let is_funded = async || Ok((wallet.balance().await?.balance > 0).then_some(()));
        crate::eventually("a wallet sees its deposit", is_funded).await?;
        Ok(Self { wallet, balance: amount.nanos(), expired: 0, failures: Vec::new() })
    }

    /// Calls until `end`. Its charges are read off its balance, so fees and lost replies count too.
    /// Calls that begin from `start` on are timed.
    pub async fn run(&mut self, start: Instant, end: Instant) -> Result<Tally> {
        let mut tally = Tally::default();
        while Instant::now() < end {
            let body = chat(&format!("question {}", rand::random::<u64>()));
            let began = Instant::now();
            let outcome = self.ask(&body).await;
            let slice =
                tally.slice(began.checked_duration_since(start).map(|it| it.as_secs() as usize));
            slice.real.record(began.elapsed());
            slice.real_failed += u64::from(outcome.is_err());
            match outcome {
                Ok(answer) => match check(&body, &answer) {
                    Ok(()) => tally.note(PAID),
                    Err(cause) => tally.note_wrong(&cause),
                },
                Err(cause) => {
                    tally.note(&format!("{FAILED}: {cause}"));
                    self.failures.push(Failure { began, ended: Instant::now(), cause });
                }
            }
            tokio::time::sleep_until(end.min(Instant::now() + PAUSE)).await;
        }
        let mut last = String::new();
        let balance = crate::eventually("a wallet has its refunds", async || {
            self.wallet.cancel().await.ok();
            let now = self.wallet.balance().await;
            last = now
                .as_ref()
                .map_or_else(|cause| cause.to_string(), |it| format!("{} pending", it.pending));
            Ok(now.ok().filter(|now| now.pending == 0))
        });
        let Balance { balance, expired, .. } =
            balance.await.with_context(|| format!("the real wallet says: {last}"))?;
        self.expired = expired;
        tally.charged = (std::mem::replace(&mut self.balance, balance) - balance).into();
        Ok(tally)
    }

    pub async fn history(&self) -> Result<Vec<Entry>> {
        Ok(self.wallet.history().await?)
    }

    async fn ask(&self, body: &str) -> Result<Vec<u8>> {
        let mut answer = self.wallet.call(&Request::post(CHAT, body.to_owned())?).await?;
        let (status, bytes) = (answer.status, answer.bytes().await?);
        answer.receipt().await?;
        ensure!(status.is_success(), "the backend failed");
        Ok(bytes)
    }
}

fn check(body: &str, answer: &[u8]) -> Result<()> {
    let expected =
        quietmeter_simulated_backend::expected(CHAT, body.as_bytes(), &Behaviour::default());
    let text = expected.map_err(|cause| anyhow!(cause))?.text;
    let answer: Value = serde_json::from_slice(answer)?;
    ensure!(answer["choices"][0]["message"]["content"] == text, "a real wallet's answer is wrong");
    Ok(())
}
