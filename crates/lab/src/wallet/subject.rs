//! The wallet that is being measured, seen from outside.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quietmeter::fetch;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use super::stage::{HALF_A_CENT, Stage, request};
use crate::eventually;

/// Linux reports CPU time in these.
const TICK: Duration = Duration::from_millis(10);

/// A wallet's directory, and the binary that works on it.
pub struct Subject<'a> {
    stage: &'a Stage,
    binary: &'a Path,
    directory: PathBuf,
}

/// A running `wallet serve`.
pub struct Proxy<'a> {
    stage: &'a Stage,
    child: Child,
    url: String,
}

impl<'a> Subject<'a> {
    /// A new wallet that has seen its one deposit. It pays through the relay if it knows how.
    pub async fn funded(stage: &'a Stage, binary: &'a Path, dollars: &str) -> Result<Self> {
        let directory = stage.testbed.scratch(&format!("wallet-{}", rand::random::<u64>()));
        let wallet = Self { stage, binary, directory };
        let certificate = stage.certificate.to_string_lossy();
        let mut init = vec!["init", &stage.gateway, "--ca", &certificate];
        if wallet.run(&["init", "--help"]).await?.contains("--relay") {
            init.extend(["--relay", &stage.relay]);
        }
        wallet.run(&init).await?;
        let code = wallet.run(&["deposit-code"]).await?;
        let code = code.lines().next().context("there is no code")?.parse()?;
        stage.testbed.operator.deposit(code, dollars.parse()?).await?;
        let is_funded = async || {
            let shown = wallet.run(&["balance", "--json"]).await?;
            Ok((serde_json::from_str::<serde_json::Value>(&shown)?["balance"] != 0).then_some(()))
        };
        eventually("the wallet sees its deposit", is_funded).await?;
        Ok(wallet)
    }

    fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new("taskset");
        // So that only the wallet does without.
        command.envs(std::env::var_os("WALLET_NO_IFMA").map(|it| ("QUIETMETER_NO_IFMA", it)));
        command.args(["-c", &self.stage.cpus]).arg(self.binary).args(["wallet", "--dir"]);
        command.arg(&self.directory).args(arguments).kill_on_drop(true);
        command
    }

    pub async fn run(&self, arguments: &[&str]) -> Result<String> {
        let output = self.command(arguments).output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    pub async fn sign(&self) -> Result<String> {
        self.run(&["sign", HALF_A_CENT, "--data", &rand::random::<u64>().to_string()]).await
    }

    /// The base fees paid so far.
    pub async fn fees(&self) -> Result<usize> {
        Ok(self.run(&["history", "--json"]).await?.matches(r#""fee""#).count())
    }

    pub async fn serve(&self) -> Result<Proxy<'a>> {
        let mut command = self.command(&["serve", "--listen", "127.0.0.1:0"]);
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let mut lines = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        let line = lines.next_line().await?.context("`serve` has ended")?;
        let url = line.strip_prefix("ready ").context("`serve` names no URL")?.to_owned();
        Ok(Proxy { stage: self.stage, child, url })
    }
}

impl Proxy<'_> {
    /// Makes a call that the backend `takes` this long over, and returns its wait for payment.
    pub async fn call(&self, path: &str, takes: Duration) -> Result<Duration> {
        self.call_for(1000, path, takes).await
    }

    /// The same with room for so many tokens of output, which sets its reserve.
    pub async fn call_for(&self, tokens: u32, path: &str, takes: Duration) -> Result<Duration> {
        let (call, start) = (rand::random(), Instant::now());
        let mut body: serde_json::Value = serde_json::from_str(&request(call, takes))?;
        body["max_tokens"] = tokens.into();
        let post = http::Request::post(format!("{}{path}", self.url));
        let post = post.header("content-type", "application/json");
        let reply = fetch::send(post.body(body.to_string().into())?).await?;
        ensure!(reply.status().is_success(), "{}", String::from_utf8_lossy(reply.body()));
        Ok(self.stage.departure(call)? - start)
    }

    fn read(&self, file: &str) -> Result<String> {
        let id = self.child.id().context("`serve` has ended")?;
        Ok(std::fs::read_to_string(format!("/proc/{id}/{file}"))?)
    }

    /// In user and kernel mode, since it started.
    pub fn cpu(&self) -> Result<Duration> {
        let stat = self.read("stat")?;
        let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        Ok(TICK * fields.skip(11).take(2).map(str::parse::<u32>).sum::<Result<u32, _>>()?)
    }

    /// A number from `/proc/ID/status`.
    pub fn status(&self, name: &str) -> Result<u64> {
        let status = self.read("status")?;
        let value = status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
        Ok(value.context("no such line")?.trim().trim_end_matches(" kB").parse()?)
    }
}
