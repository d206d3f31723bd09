//! `quietmeter-lab soak`: many short epochs under load and faults (S10, S11).

mod faults;
mod footprint;
mod replays;
mod sleeper;
mod table;

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quietmeter::local::{Program, Shape};
use quietmeter::process;
use quietmeter_deploy::Credit;
use quietmeter_protocol::Epoch;

use crate::bench::{Load, Report, Workload, honest};
use crate::{Testbed, eventually};
use faults::Faults;
use footprint::Watched;
use replays::Replays;
use sleeper::Sleeper;
use table::{Row, Table};

const WORKLOAD: &str = include_str!("../../workloads/soak.toml");
/// Beyond the lifetime, how many epochs pass until the first one is pruned and sizes stop rising.
const FILLING: Epoch = 6;

#[derive(clap::Args)]
pub struct Args {
    /// How many epochs to run for
    #[arg(long, value_name = "N", default_value_t = 60)]
    epochs: Epoch,
    /// The length of each
    #[arg(long, value_name = "D", default_value = "3s", value_parser = humantime::parse_duration)]
    epoch: Duration,
    /// Of credit, in epochs
    #[arg(long, value_name = "N", default_value_t = 8)]
    lifetime: Epoch,
    /// Calls a second
    #[arg(long, value_name = "N", default_value = "2000")]
    rate: NonZeroU32,
}

pub fn run(args: Args, program: Program) -> Result<()> {
    ensure!(args.lifetime >= 6, "a wallet needs a lifetime of 6 epochs or more to sleep and renew");
    let least = args.lifetime.saturating_add(FILLING);
    ensure!(args.epochs >= least, "nothing is pruned in fewer than {least} epochs");
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    runtime.block_on(async {
        let stop = process::stop_signal()?;
        stop.run_until_cancelled(args.soak(program)).await.context("interrupted")?
    })
}

impl Args {
    async fn soak(&self, program: Program) -> Result<()> {
        let credit = Credit { epoch: self.epoch, lifetime: self.lifetime, ..Credit::default() };
        let mut testbed = Testbed::start(program, Shape { credit, ..Shape::default() }).await?;
        let (watched, mut faults) = (Watched::of(&mut testbed)?, Faults::take(&mut testbed));
        let (testbed, operator) = (&testbed, &testbed.operator);
        let (workload, threads) = (Workload::parse(WORKLOAD)?, process::cores().div_ceil(8));
        let (mut load, mut replays, mut sleeper) = tokio::try_join!(
            Load::prepare(operator, testbed.mint.clone(), workload, threads, None),
            Replays::new(testbed),
            Sleeper::new(testbed),
        )?;

        eprintln!("running {} epochs of {:?}", self.epochs, self.epoch);
        let (start, length) = (Instant::now(), self.epoch * self.epochs);
        let (report, rows, harms, ()) = tokio::try_join!(
            load.run(self.rate.get().into(), length),
            watch(testbed, &watched, &mut replays, start, length),
            faults.strike_until(testbed, start + length),
            sleeper.live_until(start + length),
        )?;
        let table = Table::new(rows, &report, &harms);
        println!("{table}");

        let replayed = replays.finish().await?;
        println!(
            "{} calls paid and {} failed, under {} faults",
            report.paid,
            report.failed,
            harms.len()
        );
        println!("replays that never ran: {replayed}");
        println!("a wallet woke {} times to fetch a refund and renew", sleeper.wakings);
        check_calls(&report)?;
        ensure!(sleeper.wakings > 0, "the wallet never woke");

        let audit = eventually("an audit has no open claim and overlaps no fee", async || {
            let (audit, fees) = (operator.audit().await?, load.count_late_fees().await?);
            Ok((audit.open_claims == 0 && fees == 0).then_some(audit))
        });
        let (books, tickets) =
            (audit.await?.charged, load.charged() + replays.charged + sleeper.charged());
        ensure!(books == tickets, "the audit has {books} charged, the tickets {tickets}");
        println!("the audit equals the tickets, pruned epochs included");
        table.check_level((self.lifetime + FILLING) as usize)
    }
}

fn check_calls(report: &Report) -> Result<()> {
    ensure!(report.wrong == 0, "wrong answers: {:?}", report.wrong_causes);
    let real_failed = report.events.keys().any(|event| event.starts_with(honest::FAILED));
    ensure!(report.failed == 0 && !real_failed, "calls failed: {:?}", report.events);
    ensure!(report.paid > 0 && report.real_proofs > 0, "no calls were paid");
    Ok(())
}

/// At each turn of the epoch, replays old spends and takes the nodes' sizes.
async fn watch(
    testbed: &Testbed,
    watched: &Watched,
    replays: &mut Replays<'_>,
    start: Instant,
    length: Duration,
) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    while start.elapsed() < length {
        let epoch = testbed.head().await?.epoch;
        let (horizon, replayed) = replays.round().await?;
        until_epoch(testbed, epoch + 1).await?;
        let footprint = watched.measure(testbed).await?;
        rows.push(Row { epoch, ended: start.elapsed(), horizon, replayed, footprint });
    }
    Ok(rows)
}

async fn until_epoch(testbed: &Testbed, epoch: Epoch) -> Result<()> {
    let deployment = &testbed.operator.cluster.deployment;
    let mut heads = testbed.operator.ledger.watch_heads(deployment).await;
    heads.wait_for(|window| window.newest().epoch >= epoch).await?;
    Ok(())
}
