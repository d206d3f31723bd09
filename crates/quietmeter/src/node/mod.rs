//! `quietmeter run`: one node, from its bundle.

mod admin;
mod billing;
mod memory;
pub mod relay;
mod reload;
pub mod restore;
mod roles;
mod standing;

use std::fs::File;
use std::io::{Read, Seek, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quietmeter_deploy::Bundle;
use tokio::sync::watch;

use crate::{log, process};

#[derive(clap::Args)]
pub struct Args {
    /// The node's directory from `provision`
    #[arg(long, value_name = "DIR")]
    bundle: PathBuf,
    /// Where a store, ledger or billing node keeps its data, and a gateway parks answers
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Write the process id here, and hold a lock on the file while running
    #[arg(long, value_name = "FILE")]
    pid_file: Option<PathBuf>,
}

pub async fn run(args: Args) -> Result<()> {
    process::forbid_core_files()?;
    let stop = process::stop_signal()?;
    let bundle = Bundle::open(&args.bundle)?;
    let _pid_file = args.pid_file.as_deref().map(hold_pid_file).transpose()?;
    log::start()?;
    let (ready, readiness) = watch::channel(false);
    let node = &bundle.settings.node;
    let (role, listen) = (node.role, node.admin.listen_privately(node.private_bind));
    admin::start(&listen, role, &node.region, readiness, stop.clone()).await?;
    tracing::info!(node = %node.name, role = %node.role, version = env!("CARGO_PKG_VERSION"), "starting");
    roles::run(bundle, args.data, ready, stop).await?;
    tracing::info!("stopped");
    Ok(())
}

fn hold_pid_file(path: &Path) -> Result<File> {
    let options = File::options().read(true).write(true).create(true).truncate(false).clone();
    let mut file = options.open(path).with_context(|| format!("cannot open {}", path.display()))?;
    file.try_lock()
        .with_context(|| format!("this node is already running: {} has its id", path.display()))?;
    let mut held = Vec::new();
    (&file).take(32).read_to_end(&mut held)?;
    ensure!(
        held.len() < 32 && held.trim_ascii().iter().all(u8::is_ascii_digit),
        "{} holds something other than a process id: give --pid-file another path",
        path.display()
    );
    file.set_len(0)?;
    file.rewind()?;
    file.write_all(format!("{}\n", std::process::id()).as_bytes())?;
    Ok(file)
}
