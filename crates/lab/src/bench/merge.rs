//! `quietmeter-lab merge`: one report from runs that loaded a cluster side by side.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use quietmeter_deploy::files;

use super::measurement::Measurement;
use super::report::Report;

#[derive(clap::Args)]
pub struct Args {
    /// Files from `bench --save`, of runs with the same `--start-at` and length
    #[arg(required = true)]
    files: Vec<PathBuf>,
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let mut parts = Vec::<Measurement>::new();
    for file in &args.files {
        let (part, name): (Measurement, _) = (files::read_json(file)?, file.display());
        let is_alike = parts.iter().all(|other| other.length == part.length);
        ensure!(is_alike, "{name} is from a run of another length");
        if Report::new(&part).void {
            eprintln!("{name} is void by itself");
        }
        parts.push(part);
    }
    // The fullest reading of the servers stands for all.
    parts.sort_by_key(|part| (part.missed, part.cpu.unread_nodes));
    let mut whole = parts.remove(0);
    parts.into_iter().for_each(|part| whole += part);
    Report::new(&whole).conclude(args.json)
}
