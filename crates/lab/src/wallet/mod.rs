//! What a wallet costs its user in time, CPU, memory and fees.
//!
//! It drives any `quietmeter` binary through its commands and its proxy, so that releases can be
//! compared in turn on one cluster.

mod scenes;
mod stage;
mod subject;

use std::path::PathBuf;

use anyhow::Result;
use quietmeter::local::Program;

use self::scenes::Scene;
use self::stage::Stage;

/// Each scene is played with each binary in turn. `WALLET_NO_IFMA=1` has the wallets do without that extension.
#[derive(clap::Args)]
pub struct Args {
    /// The `quietmeter` binaries whose wallets to measure
    #[arg(required = true, value_name = "BINARY")]
    binaries: Vec<PathBuf>,
    /// The CPUs for the wallet, as `taskset` takes them. Keep the lab itself off these
    #[arg(long, default_value = "0-3")]
    cpus: String,
    /// The scenes to play
    #[arg(long, value_delimiter = ',', default_value = "sequence,burst,crowd,stream,far,dollar")]
    only: Vec<Scene>,
    /// How often to play each
    #[arg(long, default_value_t = 1)]
    rounds: usize,
}

/// Prints one line for each scene and binary, which it names by its place among the arguments.
#[tokio::main]
pub async fn run(args: Args, program: Program) -> Result<()> {
    let stage = Stage::start(program, args.cpus).await?;
    let plays = async {
        for scene in &args.only {
            for (number, binary) in (0..args.rounds).flat_map(|_| (1..).zip(&args.binaries)) {
                println!("{scene:?} {number}: {}", scene.play(&stage, binary).await?);
            }
        }
        Ok(())
    };
    tokio::select! {
        done = plays => done,
        failed = stage.keep_depositing() => failed,
    }
}
