//! The wallet against clusters of real processes.

mod accidents;
mod ahead;
mod allowances;
mod answer_first;
mod apps;
mod caps;
mod certificates;
mod commands;
#[path = "../common/mod.rs"]
mod common;
mod crossing;
mod cut_replies;
mod damage;
mod false_relay;
mod faults;
mod free_calls;
mod held_back;
mod homes;
mod idle;
mod import;
mod lag;
mod library;
mod line;
mod near;
mod nginx;
mod notes;
mod old_copies;
mod old_routes;
mod payout_accidents;
mod payout_copies;
mod payout_lapses;
mod payout_restores;
mod payouts;
mod prices;
mod privacy;
mod provider;
mod proxy;
mod proxy_restarts;
mod purses;
mod quiet_answers;
mod relayed;
mod renewal;
mod requests;
mod restored;
mod resumed;
mod roots;
mod run;
mod rushed;
mod sectors;
mod silence;
mod slow_lines;
mod socks;
mod stand_in;
mod stored;
mod surroundings;
mod suspended;
mod token_caps;
mod words;

use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::Response;
use quietmeter::fetch;
use quietmeter_lab::{CHAT, Testbed, chat, eventually};
use quietmeter_wallet::{Event, Receipt, Request, Setup, Wallet};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use common::until_gateways_are_current;

const DOLLAR: u64 = 1_000_000_000;
const FEE: u64 = 1_000;
/// The price of the page that takes in a deposit.
const PAGE: u64 = 10 * FEE;
/// The built-in calls before a deposit's first call: that page, and a draw.
const OPENING_FEES: usize = 2;

/// `quietmeter wallet` on one directory.
struct Cli(PathBuf);

impl Cli {
    fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_quietmeter"));
        command.args(["wallet", "--dir"]).arg(&self.0).args(arguments).kill_on_drop(true);
        command
    }

    /// Its stdout, or its stderr as the error.
    async fn run(&self, arguments: &[&str]) -> Result<String> {
        let output = self.command(arguments).output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    async fn call(&self, prompt: &str) -> Result<String> {
        self.run(&["call", CHAT, "--data", &chat(prompt)]).await
    }

    async fn balance(&self) -> Result<(u64, u64)> {
        let json: Value = serde_json::from_str(&self.run(&["balance", "--json"]).await?)?;
        json["balance"].as_u64().zip(json["pending"].as_u64()).context("amounts are missing")
    }

    /// Starts the proxy, and returns it with its URL.
    async fn serve(&self, listen: &str, options: &[&str]) -> Result<(Child, String)> {
        let mut command = self.command(&["serve", "--listen", listen]);
        let mut child = command.args(options).stdout(Stdio::piped()).spawn()?;
        let line = BufReader::new(child.stdout.take().unwrap()).lines().next_line().await?;
        Ok((child, line.context("serve ended")?.strip_prefix("ready ").context("no URL")?.into()))
    }

    /// Stops one of its commands between two saves. One that is stopped within a save holds up all others.
    fn suspend(&self, command: &Child) -> Result<()> {
        let state = std::fs::File::open(self.0.join("locks/state"))?;
        state.lock()?;
        let process = command.id().context("it has ended")?;
        quietmeter::local::signal(process, quietmeter::local::Signal::STOP)?;
        Ok(state.unlock()?)
    }
}

async fn post(url: &str, body: &str, headers: &[(&str, &str)]) -> Result<Response<Bytes>> {
    let mut request =
        http::Request::post(format!("{url}{CHAT}")).header("content-type", "application/json");
    for (name, value) in headers {
        request = request.header(*name, *value);
    }
    fetch::send(request.body(Bytes::copy_from_slice(body.as_bytes()))?).await
}

async fn pay(wallet: &Wallet, prompt: &str) -> Result<Receipt> {
    let mut answer = wallet.call(&Request::post(CHAT, chat(prompt))?).await?;
    ensure!(answer.status == 200, "the answer has status {}", answer.status);
    serde_json::from_slice::<Value>(&answer.bytes().await?)?["choices"]
        .get(0)
        .context("no choice")?;
    Ok(answer.receipt().await?)
}

async fn fund(testbed: &Testbed, wallet: &Wallet, amount: &str) -> Result<()> {
    testbed.operator.deposit(wallet.deposit_code().await?, amount.parse()?).await.map(drop)
}

/// A wallet with $1 that calls `gateways` direct.
async fn wallet_via(testbed: &Testbed, name: &str, gateways: &[&str]) -> Result<Wallet> {
    let wallet =
        Wallet::init(&testbed.scratch(name), Setup::direct(gateways.iter().copied())).await?;
    fund(testbed, &wallet, "1").await?;
    Ok(wallet)
}

async fn fees(wallet: &Wallet) -> Result<usize> {
    Ok(wallet
        .history()
        .await?
        .iter()
        .filter(|entry| matches!(entry.event, Event::Fee { .. }))
        .count())
}

/// What they came to. With notes, not every fee is the base fee.
async fn fees_paid(wallet: &Wallet) -> Result<u64> {
    let history = wallet.history().await?;
    Ok(history.iter().filter(|it| matches!(it.event, Event::Fee { .. })).map(|it| it.amount).sum())
}

/// Once nothing is pending, the balance, the history and the audit agree to the nano-dollar.
/// The cluster must have served no other wallet.
async fn assert_books_balance(testbed: &Testbed, wallet: &Wallet) -> Result<()> {
    let settled = || {
        eventually("nothing is pending", async || {
            wallet.cancel().await?;
            let balance = wallet.balance().await?;
            if balance.elsewhere > 0 {
                wallet.gather().await?;
            }
            let balance = Some(balance).filter(|it| it.pending == 0 && it.collected);
            Ok(balance.map(|it| (it.balance, it.expired)))
        })
    };
    // A running `serve` may pay a fee at any time, and the three must be of one moment.
    let ((balance, expired), audit, history) = eventually("the wallet stops paying", async || {
        let before = settled().await?;
        let books = (before, testbed.operator.audit().await?, wallet.history().await?);
        Ok((settled().await? == before).then_some(books))
    })
    .await?;
    assert_eq!(u128::from(balance + expired) + audit.charged, audit.deposited);
    let charges =
        history.iter().filter(|entry| !matches!(entry.event, Event::Deposit | Event::Expired));
    assert_eq!(charges.map(|entry| u128::from(entry.amount)).sum::<u128>(), audit.charged);
    Ok(())
}

async fn until_runs(testbed: &Testbed, mark: &str, runs: u64) -> Result<()> {
    let reached = async || Ok((testbed.runs(mark).await? >= runs).then_some(()));
    eventually("the calls reach the backend", reached).await
}

fn port_of(url: &str) -> u16 {
    url.rsplit(':').next().unwrap().parse().unwrap()
}

/// Copies the files as a careless tool would, readable by everyone.
fn copy(from: &Path, to: &Path) -> Result<()> {
    std::fs::create_dir_all(to)?;
    for name in ["wallet", "state", "proving-key", "history"] {
        if let Ok(bytes) = std::fs::read(from.join(name)) {
            std::fs::write(to.join(name), bytes)?;
        }
    }
    Ok(())
}

/// Keeps the very files, with their inodes and birth times, as a disk snapshot does. The result puts them back.
fn snapshot(dir: &Path) -> Result<impl FnOnce() -> Result<()> + use<>> {
    let mut kept = Vec::new();
    for name in ["state", "state.spare"].into_iter().filter(|it| dir.join(it).exists()) {
        let (file, link) = (dir.join(name), dir.with_extension(name));
        std::fs::hard_link(&file, &link)?;
        kept.push((std::fs::read(&file)?, file, link));
    }
    Ok(move || {
        for (bytes, file, link) in kept {
            // The wallet may have appended to it meanwhile.
            std::fs::write(&link, bytes)?;
            std::fs::remove_file(&file)?;
            std::fs::rename(link, file)?;
        }
        Ok(())
    })
}

#[track_caller]
fn assert_fails_with<T, E: std::fmt::Display>(outcome: Result<T, E>, words: &str) {
    let message = outcome.err().expect("it should fail").to_string();
    assert!(message.contains(words), "`{words}` is not in: {message}");
}
