//! The ways in which people use a wallet.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::try_join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use super::stage::{HALF_A_CENT, Stage, TEN_DOLLARS, request};
use super::subject::{Proxy, Subject};
use crate::CHAT;

const AT_ONCE: Duration = Duration::ZERO;
const SLOWLY: Duration = Duration::from_millis(400);
/// Longer than any wallet goes on making proofs ahead.
const LAPSE: Duration = Duration::from_secs(320);

/// Each starts with a new wallet.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Scene {
    /// Calls one after another, to a backend that takes 400 ms
    Sequence,
    /// 16 such calls at once, every five seconds
    Burst,
    /// 300 short calls at once, and then one that reserves half of the balance
    Crowd,
    /// Eight apps that make short calls without a pause
    Stream,
    /// 64 such apps for 20 s
    Busy,
    /// 25 bursts of 1 to 60 calls, at uneven times and with reserves from $0.003 to $0.30
    Uneven,
    /// The CPU of a proxy that has a call every 8 s, for three minutes after its first
    Sparse,
    /// Commands that each make one call, two seconds apart
    Cold,
    /// A first call from 70 ms away, as a command and through the proxy
    Far,
    /// 190 calls of $0.005 one after another, from $1 and from $20
    Dollar,
    /// 300 spends that are signed and not sent
    Signed,
    /// The CPU of a proxy that has had no call for over five minutes
    Idle,
}

impl Scene {
    /// Returns its figures.
    pub async fn play(self, stage: &Stage, binary: &Path) -> Result<String> {
        let funded = |dollars| Subject::funded(stage, binary, dollars);
        let wallet = funded("20").await?;
        let figures = match self {
            Self::Sequence => sequence(&wallet.serve().await?).await?,
            Self::Burst => burst(&wallet.serve().await?).await?,
            Self::Crowd => crowd(&wallet.serve().await?).await?,
            Self::Stream => stream(&wallet.serve().await?).await?,
            Self::Busy => busy(&wallet.serve().await?).await?,
            Self::Uneven => uneven(&wallet.serve().await?).await?,
            Self::Sparse => sparse(&wallet.serve().await?).await?,
            Self::Cold => cold(&wallet).await?,
            Self::Idle => idle(&wallet.serve().await?).await?,
            Self::Far => far(stage, &wallet, &funded("20").await?).await?,
            Self::Dollar => {
                let small = funded("1").await?;
                let (wait, fees) = (half_cents(&small).await?, small.fees().await?);
                format!("$1: {wait}, {fees} fees; $20: {}", half_cents(&wallet).await?)
            }
            Self::Signed => {
                let mut signed = 0;
                while signed < 300 && wallet.sign().await.is_ok() {
                    signed += 1;
                }
                format!("{signed} of 300 signed")
            }
        };
        Ok(format!("{figures}, {} fees", wallet.fees().await?))
    }
}

fn summary(mut waits: Vec<Duration>) -> String {
    waits.sort();
    let [median, p99, longest] = [50, 99, 100].map(|it| waits[(waits.len() - 1) * it / 100]);
    format!("median wait {median:.1?}, p99 {p99:.1?}, longest {longest:.1?}")
}

async fn in_turn(
    proxy: &Proxy<'_>,
    count: usize,
    path: &str,
    takes: Duration,
) -> Result<Vec<Duration>> {
    let mut waits = Vec::new();
    for _ in 0..count {
        waits.push(proxy.call(path, takes).await?);
    }
    Ok(waits)
}

async fn together(proxy: &Proxy<'_>, count: usize, takes: Duration) -> Result<Vec<Duration>> {
    try_join_all((0..count).map(|_| proxy.call(CHAT, takes))).await
}

async fn sequence(proxy: &Proxy<'_>) -> Result<String> {
    Ok(summary(in_turn(proxy, 40, CHAT, SLOWLY).await?))
}

async fn burst(proxy: &Proxy<'_>) -> Result<String> {
    together(proxy, 16, SLOWLY).await?;
    let mut waits = Vec::new();
    for _ in 0..5 {
        sleep(Duration::from_secs(5)).await;
        waits.extend(together(proxy, 16, SLOWLY).await?);
    }
    Ok(summary(waits))
}

async fn crowd(proxy: &Proxy<'_>) -> Result<String> {
    let start = Instant::now();
    together(proxy, 300, AT_ONCE).await?;
    let (time, threads) = (start.elapsed(), proxy.status("Threads")?);
    let (wait, peak) = (proxy.call(TEN_DOLLARS, AT_ONCE).await?, proxy.status("VmHWM")? * 1024);
    Ok(format!("{time:.1?}, {} MB, {threads} threads, then {wait:.1?}", peak / 1_000_000))
}

async fn stream(proxy: &Proxy<'_>) -> Result<String> {
    let flow = |each| try_join_all((0..8).map(move |_| in_turn(proxy, each, CHAT, AT_ONCE)));
    flow(10).await?;
    let (start, before) = (Instant::now(), proxy.cpu()?);
    let calls = flow(40).await?.concat().len() as u32;
    let (rate, cpu) = (f64::from(calls) / start.elapsed().as_secs_f64(), proxy.cpu()? - before);
    Ok(format!("{rate:.1} calls a second, {:.0?} of CPU each", cpu / calls))
}

async fn busy(proxy: &Proxy<'_>) -> Result<String> {
    let flow = async |seconds| {
        let end = Instant::now() + Duration::from_secs(seconds);
        let app = |_| async move {
            let mut waits = Vec::new();
            while Instant::now() < end {
                waits.push(proxy.call(CHAT, AT_ONCE).await?);
            }
            anyhow::Ok(waits)
        };
        anyhow::Ok(try_join_all((0..64).map(app)).await?.concat())
    };
    flow(2).await?;
    let (start, before) = (Instant::now(), proxy.cpu()?);
    let waits = flow(20).await?;
    let (calls, cpu) = (waits.len() as u32, proxy.cpu()? - before);
    let rate = f64::from(calls) / start.elapsed().as_secs_f64();
    Ok(format!("{rate:.1} calls a second, {:.1?} of CPU each, {}", cpu / calls, summary(waits)))
}

async fn uneven(proxy: &Proxy<'_>) -> Result<String> {
    proxy.call(CHAT, AT_ONCE).await?;
    let (mut random, mut at, mut calls) = (StdRng::seed_from_u64(1), Duration::ZERO, Vec::new());
    for _ in 0..25 {
        at += Duration::from_secs(2).mul_f64(random.random());
        for _ in 0..(2.0 / random.random_range(1.0 / 30.0..2.0)) as usize {
            let tokens = [100, 100, 100, 100, 1000, 1000, 8000, 60_000][random.random_range(0..8)];
            let takes = SLOWLY.mul_f64(2.0 * random.random::<f64>());
            calls.push(async move {
                sleep(at).await;
                proxy.call_for(tokens, CHAT, takes).await
            });
        }
    }
    Ok(format!("{} calls, {}", calls.len(), summary(try_join_all(calls).await?)))
}

async fn sparse(proxy: &Proxy<'_>) -> Result<String> {
    let calls = async |count| {
        let call = |number| async move {
            sleep(Duration::from_secs(8) * number).await;
            proxy.call(CHAT, AT_ONCE).await
        };
        try_join_all((1..=count).map(call)).await
    };
    calls(8).await?;
    let before = proxy.cpu()?;
    let waits = calls(15).await?;
    Ok(format!("{:.0?} of CPU a call, {}", (proxy.cpu()? - before) / 15, summary(waits)))
}

async fn cold(wallet: &Subject<'_>) -> Result<String> {
    let mut times = Vec::new();
    for _ in 0..8 {
        sleep(Duration::from_secs(2)).await;
        let start = Instant::now();
        wallet.run(&["call", CHAT, "--data", &request(0, AT_ONCE)]).await?;
        times.push(start.elapsed());
    }
    Ok(format!("first {:.0?}, then {}", times.remove(0), summary(times)))
}

async fn idle(proxy: &Proxy<'_>) -> Result<String> {
    together(proxy, 16, SLOWLY).await?;
    sleep(LAPSE).await;
    let (before, time) = (proxy.cpu()?, Duration::from_secs(60));
    sleep(time).await;
    let share = (proxy.cpu()? - before).div_duration_f64(time);
    Ok(format!("{:.2}% of a core, {} MB", 100.0 * share, proxy.status("VmRSS")? * 1024 / 1_000_000))
}

/// Each time runs until the answer is whole: from the command's start, and from the proxy's `ready`.
async fn far(stage: &Stage, by_command: &Subject<'_>, by_proxy: &Subject<'_>) -> Result<String> {
    // So that there are new leaves to fetch, as there would be on any real day.
    sleep(Duration::from_secs(2)).await;
    stage.set_round_trip(Duration::from_millis(70));
    let start = Instant::now();
    by_command.run(&["call", CHAT, "--data", &request(0, AT_ONCE)]).await?;
    let (command, proxy) = (start.elapsed(), by_proxy.serve().await?);
    let start = Instant::now();
    proxy.call(CHAT, AT_ONCE).await?;
    stage.set_round_trip(Duration::ZERO);
    Ok(format!("command {command:.2?}, proxy {:.2?}", start.elapsed()))
}

async fn half_cents(wallet: &Subject<'_>) -> Result<String> {
    Ok(summary(in_turn(&wallet.serve().await?, 190, HALF_A_CENT, AT_ONCE).await?))
}
