//! `quietmeter-lab micro`: the cost of each cryptographic step, with every result checked.

mod server;
mod wallet;

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use quietmeter::local::Program;
use quietmeter::process;
use quietmeter_curve::Engine;
use quietmeter_deploy::parse_scheme;
use quietmeter_forge::Throwaway;
use quietmeter_protocol::Scheme;
use quietmeter_scheme::{Design, Recipe};
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    json: bool,
    /// Measure only these steps [default: all]
    #[arg(long, value_name = "STEP", value_delimiter = ',')]
    only: Vec<Step>,
    /// The one that `verify`, `sign` and `forge` are of: groth16 or notes
    #[arg(long, value_name = "NAME", value_parser = parse_scheme, default_value = "notes")]
    scheme: Scheme,
    /// With notes, only a deposit's first spend proves anything against the tree
    #[arg(long)]
    proves_entries_only: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Step {
    /// CPU time to verify a proof, by batch size and share of false proofs
    Verify,
    /// CPU time to sign a refund ticket
    Sign,
    /// CPU time that the load tool spends on a proof
    Forge,
    /// Time to make a proof with nothing prepared
    Prove,
    /// Time from calling a warm wallet until its spend is on the wire
    Wait,
}

/// The least, median and greatest sample of each figure, in the order of measuring.
#[derive(Default)]
struct Figures(Vec<(String, [f64; 3])>);

impl Figures {
    fn add(&mut self, name: impl Into<String>, mut samples: Vec<f64>) {
        samples.sort_by(f64::total_cmp);
        let places = [0, samples.len() / 2, samples.len() - 1];
        self.0.push((name.into(), places.map(|at| (samples[at] * 100.0).round() / 100.0)));
    }

    fn print(&self, as_json: bool) {
        let engine = Engine::detect().name();
        if as_json {
            let ranges: BTreeMap<_, _> =
                self.0.iter().map(|(name, [least, _, most])| (name, [least, most])).collect();
            let mut report =
                json!({ "engine": engine, "cores": process::cores(), "ranges": ranges });
            self.0.iter().for_each(|(name, [_, median, _])| report[name] = json!(median));
            return println!("{report}");
        }
        println!(
            "{:<40}{:>10}{:>10}{:>10}",
            format!("engine: {engine}"),
            "least",
            "median",
            "most"
        );
        for (name, [least, median, most]) in &self.0 {
            println!("{name:<40}{least:>10.1}{median:>10.1}{most:>10.1}");
        }
    }
}

pub fn run(args: Args, program: Program) -> Result<()> {
    let wanted = |step| args.only.is_empty() || args.only.contains(&step);
    let mut figures = Figures::default();
    let design = if args.proves_entries_only { Design::EntriesOnly } else { Design::EverySpend };
    let recipe = Recipe { scheme: args.scheme, design, lookbacks: vec![1] };
    let Throwaway { keys, forger, .. } = Throwaway::new(&recipe);
    let forgeable = (keys, forger);
    // These three read the whole process's CPU time, so they run while every other thread is idle.
    if wanted(Step::Verify) {
        server::verify(&mut figures, &forgeable)?;
    }
    if wanted(Step::Sign) {
        server::sign(&mut figures, &forgeable)?;
    }
    if wanted(Step::Forge) {
        server::forge(&mut figures, &forgeable)?;
    }
    if wanted(Step::Prove) {
        wallet::prove(&mut figures)?;
    }
    if wanted(Step::Wait) {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        runtime.block_on(async {
            let stop = process::stop_signal()?;
            stop.run_until_cancelled(wallet::wait(&mut figures, program))
                .await
                .context("interrupted")?
        })?;
    }
    figures.print(args.json);
    Ok(())
}
