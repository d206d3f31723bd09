//! `quietmeter demo`: the whole story on a throwaway cluster, each step checked.

use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use quietmeter_deploy::NodeRole;
use quietmeter_protocol::{Dollars, Money};
use quietmeter_wallet::{Request, Setup, Wallet};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::local::{CHAT, LocalCluster, Program, Shape, chat, eventually};
use crate::output::print;
use crate::{fetch, process};

const DEPOSIT: &str = "$1";
const PROMPT: &str = "Who is asking?";

struct Demo {
    cluster: LocalCluster,
    gateways: Vec<String>,
    wallet: Wallet,
    /// Every byte that has passed between the wallet and the relay.
    overheard: Overheard,
}

type Overheard = Arc<Mutex<Vec<u8>>>;

pub async fn run(program: Program) -> Result<()> {
    let stop = process::stop_signal()?;
    let scratch = tempfile::tempdir()?;
    let story = async {
        let mut demo = Demo::start(scratch.path(), program).await?;
        demo.deposit().await.context("the deposit failed")?;
        demo.pay().await.context("a paid call failed")?;
        demo.race().await.context("the race failed")?;
        demo.crash().await.context("the recovery failed")?;
        demo.audit().await.context("the audit failed")
    };
    stop.run_until_cancelled(story).await.context("interrupted")?
}

impl Demo {
    async fn start(scratch: &std::path::Path, program: Program) -> Result<Self> {
        let directory = scratch.join("cluster");
        Shape::default().write(&directory)?;
        let mut cluster = LocalCluster::launch(&directory, program)?;
        cluster.until_serving().await?;
        print(
            "start    a relay, 2 gateways, 3 store nodes, 3 ledger nodes and a simulated model are up",
        )?;
        let gateways = cluster.urls(NodeRole::Gateway);
        let (url, overheard) = tap(cluster.process("relay-0").node.address.to_string()).await?;
        let setup = Setup { relays: vec![url], ..Setup::new(&gateways) };
        let wallet = Wallet::init(&scratch.join("wallet"), setup).await?;
        Ok(Self { cluster, gateways, wallet, overheard })
    }

    async fn deposit(&self) -> Result<()> {
        let amount: Money = DEPOSIT.parse()?;
        self.cluster.operator.deposit(self.wallet.deposit_code().await?, amount).await?;
        until("the wallet sees it", async || {
            Ok(self.wallet.balance().await?.balance == amount.nanos())
        })
        .await?;
        print(format_args!("deposit  the operator funded the wallet's code with {amount}"))?;
        Ok(())
    }

    /// Reserves more in all than was deposited, which only refunds can pay for.
    async fn pay(&self) -> Result<()> {
        let (mut reserved, mut paid) = (0, Vec::new());
        while reserved <= DEPOSIT.parse::<Money>()?.nanos() {
            let request = Request::post(CHAT, chat(PROMPT, 70_000))?;
            let mut answer = self.wallet.call(&request).await?;
            ensure!(answer.status.is_success(), "the gateway answered {}", answer.status);
            answer.bytes().await?;
            let receipt = answer.receipt().await?;
            ensure!(receipt.charge < receipt.reserve, "nothing was refunded");
            reserved += receipt.reserve.nanos();
            paid.push(receipt.ticket.to_string());
            let refund = receipt.ticket.refund.amount;
            print(format_args!(
                "pay      reserved {}, charged {}, refunded {refund}",
                receipt.reserve, receipt.charge
            ))?;
        }
        print(format_args!(
            "fold     {} was reserved from {DEPOSIT}: refunds paid for the rest",
            Dollars(reserved.into())
        ))?;
        self.tell_who_saw_what(&paid).await
    }

    /// `tickets` are the refund tickets of the calls so far.
    async fn tell_who_saw_what(&self, tickets: &[String]) -> Result<()> {
        let carried = self.cluster.metric("relay-0", "quietmeter_relay_calls_total").await?;
        let (calls, runs) = (tickets.len(), self.cluster.all_runs().await?);
        ensure!(carried >= calls as f64 && runs == calls as u64, "a call went round the relay");
        let overheard = self.overheard.lock().expect("nothing panics with it").clone();
        let text = String::from_utf8_lossy(&overheard);
        for secret in
            tickets.iter().map(String::as_str).chain([PROMPT, "Quietmeter ", "chat.completion"])
        {
            ensure!(!text.contains(secret), "the relay could read {secret:?}");
        }
        print(format_args!(
            "relay    saw who, not what: the wallet's address and {} kB, with no prompt, spend, \
             answer or ticket in them",
            overheard.len() / 1000
        ))?;
        print(format_args!(
            "gateway  saw what, not who: {PROMPT:?} with a proof of payment, {calls} times, all \
             from the relay"
        ))
    }

    async fn race(&self) -> Result<()> {
        let body = chat("[sim mark=race] Can one proof pay twice?", 100);
        let spend = self.wallet.sign(&Request::post(CHAT, body.clone())?).await?;
        let ticket_from = |gateway| self.cluster.settle(gateway, &spend, &body);
        let (one, other) =
            tokio::try_join!(ticket_from(&self.gateways[0]), ticket_from(&self.gateways[1]))?;
        ensure!(one == other, "the gateways returned different refund tickets");
        let runs = self.cluster.runs("race").await?;
        ensure!(runs == 1, "the backend ran {runs} times");
        print(
            "race     one proof at two gateways: the backend ran once, and both gave the same ticket",
        )?;
        Ok(())
    }

    async fn crash(&mut self) -> Result<()> {
        let body = chat("[sim mark=crash delay=10m] Take your time.", 100);
        let spend = self.wallet.sign(&Request::post(CHAT, body.clone())?).await?;
        let (url, reserve) = (format!("{}{CHAT}", self.gateways[0]), spend.claim.reserve);
        let call = tokio::spawn(async move { fetch::pay(&url, &spend, &body).await });
        until("the backend runs", async || Ok(self.cluster.runs("crash").await? == 1)).await?;
        let before = self.wallet.balance().await?;
        self.cluster.process("gateway-0").kill();
        let killed = Instant::now();
        ensure!(call.await?.is_err(), "a dead gateway answered");
        until("the refund arrives", async || Ok(self.wallet.balance().await?.pending == 0)).await?;
        let after = self.wallet.balance().await?;
        ensure!(after.balance == before.balance + before.pending, "the refund was not whole");
        let waited = killed.elapsed().as_secs_f64();
        print(format_args!(
            "crash    killed a gateway mid-call: the other refunded all {reserve} in {waited:.1} s"
        ))?;
        Ok(())
    }

    async fn audit(&self) -> Result<()> {
        let audit = self.cluster.operator.audit().await?;
        let balance = u128::from(self.wallet.balance().await?.balance);
        ensure!(
            balance + audit.charged == audit.deposited,
            "{} is left, but\n{audit}",
            Dollars(balance)
        );
        let [balance, charged, deposited] = [balance, audit.charged, audit.deposited].map(Dollars);
        print(format_args!(
            "audit    balance {balance} + charged {charged} = deposited {deposited}"
        ))?;
        Ok(())
    }
}

/// Passes connections on to `address`, and keeps a copy of what they carry. Returns its own URL.
async fn tap(address: String) -> Result<(String, Overheard)> {
    async fn copy(
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
        overheard: &Overheard,
    ) -> std::io::Result<()> {
        let mut piece = vec![0; 64 << 10];
        while let length @ 1.. = from.read(&mut piece).await? {
            overheard.lock().expect("nothing panics with it").extend(&piece[..length]);
            to.write_all(&piece[..length]).await?;
        }
        to.shutdown().await
    }
    let (listener, overheard) = (TcpListener::bind("127.0.0.1:0").await?, Overheard::default());
    let found = (format!("http://{}", listener.local_addr()?), overheard.clone());
    tokio::spawn(async move {
        while let Ok((mut wallet, _)) = listener.accept().await {
            let (address, overheard) = (address.clone(), overheard.clone());
            tokio::spawn(async move {
                let mut relay = TcpStream::connect(address).await?;
                wallet.set_nodelay(true).and(relay.set_nodelay(true))?;
                let ((asked, answer), (answered, ask)) = (wallet.split(), relay.split());
                tokio::try_join!(copy(asked, ask, &overheard), copy(answered, answer, &overheard))
            });
        }
    });
    Ok(found)
}

async fn until(what: &str, mut holds: impl AsyncFnMut() -> Result<bool>) -> Result<()> {
    eventually(what, async || Ok(holds().await?.then_some(()))).await
}
