//! Further processes of load, since one may open only so many sockets.
//!
//! A helper is told its job and then each run in lines of JSON, and answers each with one.

use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use quietmeter::local::Program;
use quietmeter::operator::Operator;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdout, Command};

use super::load::{Load, Options};
use super::measurement::Measurement;
use super::wallets::Funding;
use super::workload::Workload;
use crate::Mint;

#[derive(Serialize, Deserialize)]
pub struct Job {
    pub cluster: PathBuf,
    pub workload: Option<PathBuf>,
    pub changes: Vec<String>,
    pub wallets: usize,
    pub least_wallets: usize,
    pub threads: usize,
    pub client_distance: Duration,
}

/// What one process is to offer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Run {
    pub rate: f64,
    pub length: Duration,
}

/// Dropping it ends the process.
pub struct Helper {
    process: Child,
    answers: BufReader<ChildStdout>,
}

impl Helper {
    /// Returns once its wallets are funded.
    pub async fn start(job: &Job) -> Result<Self> {
        let mut command = Command::from(Program::current(&["load"]).command());
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut process = command.spawn().context("cannot start another process of load")?;
        let answers = BufReader::new(process.stdout.take().expect("it is piped"));
        let mut helper = Self { process, answers };
        helper.ask::<()>(job).await?;
        Ok(helper)
    }

    pub async fn run(&mut self, run: Run) -> Result<Measurement> {
        self.ask(&run).await
    }

    async fn ask<T: DeserializeOwned>(&mut self, question: &impl Serialize) -> Result<T> {
        let mut line = serde_json::to_string(question)? + "\n";
        self.process.stdin.as_mut().expect("it is piped").write_all(line.as_bytes()).await?;
        line.clear();
        self.answers.read_line(&mut line).await?;
        serde_json::from_str(&line).context("a process of load has failed")
    }
}

/// `quietmeter-lab load`: a helper's whole life. It ends with its parent.
pub fn serve() -> Result<()> {
    let (tell, told) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        std::io::stdin().lines().map_while(Result::ok).for_each(|line| _ = tell.send(line));
        std::process::exit(1)
    });
    let (runtime, job): (_, Job) = (super::runtime()?, serde_json::from_str(&told.recv()?)?);
    let workload = Workload::read(job.workload.as_deref(), &job.changes)?;
    let workload = Workload { wallets: job.wallets, real_wallets: 0, ..workload };
    let options = Options {
        threads: job.threads,
        client_distance: job.client_distance,
        funding: Funding { least: job.least_wallets, ..Funding::default() },
        ..Options::default()
    };
    let mut load = runtime.block_on(async {
        let operator = Operator::open(&job.cluster)?;
        let mint = Arc::new(Mint::open(&operator.cluster)?);
        Load::with_options(&operator, mint, workload, options).await
    })?;
    println!("null");
    loop {
        let part = runtime.block_on(load.help(serde_json::from_str(&told.recv()?)?))?;
        println!("{}", serde_json::to_string(&part)?);
    }
}
