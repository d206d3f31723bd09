//! The part of a store node that keeps the ledger's record. It lasts through all of a process's lives.

use std::path::PathBuf;

use quietmeter_ledger_client::KeeperConfig;
use tokio_util::task::AbortOnDropHandle;

use crate::Config;
use crate::milestone::Milestones;

/// Holds the number of the last process that stopped cleanly. Without it, the ledger only waits longer.
const STOPPED: &str = "keeper-stopped";

pub struct Keeper {
    task: AbortOnDropHandle<()>,
    process: u64,
    file: PathBuf,
}

impl Keeper {
    /// The directory must be known to be this process's.
    pub fn start(config: &Config, map_milestone: Milestones) -> Self {
        let (process, file) = (rand::random(), config.data_dir.join(STOPPED));
        let stopped = std::fs::read(&file).ok().and_then(|bytes| bytes.try_into().ok());
        let task = tokio::spawn(config.ledger.clone().keep(KeeperConfig {
            data_dir: config.data_dir.clone(),
            deployment: config.deployment.clone(),
            address: config.address.clone(),
            scrub_interval: config.scrub_interval,
            process,
            stopped: stopped.map(u64::from_le_bytes),
            map_milestone,
        }));
        Self { task: AbortOnDropHandle::new(task), process, file }
    }

    /// D8: leaves word that this process will end no wait, so that no roll need wait for it.
    pub async fn stop(self) {
        self.task.abort();
        let _ended = self.task.await;
        if let Err(error) = quietmeter_files::replace(&self.file, self.process.to_le_bytes()) {
            tracing::warn!(%error, "cannot write down that the keeper has stopped");
        }
    }
}
