//! Loses every ledger disk while seats move, and restores the ledger as docs/recover.md says.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};
use quietmeter_deploy::Cluster;
use quietmeter_deploy::NodeRole::{Ledger, Store};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::sleep;

use super::super::disk;
use super::super::history::Recorder;
use super::super::kinds::Kind;
use super::{Faults, TAKES_EFFECT, record, run};

impl Faults {
    /// Adds a backup to those that a restore picks from. The first is from before any fault.
    pub(super) async fn back_up_ledger(&mut self) -> Result<()> {
        let directory = self.cluster.operator.cluster.directory.join("backups");
        fs::create_dir_all(&directory)?;
        let file = directory.join(fs::read_dir(&directory)?.count().to_string());
        let mut backup = self.quietmeter("backup");
        backup.arg("--cluster").arg(&self.cluster.operator.cluster.directory).arg(file);
        run(backup).await.map(drop)
    }

    /// Leaves the store nodes just started, for an episode to strike. Returns the one that it drained.
    pub(super) async fn restore(&mut self, history: &Recorder) -> Result<String> {
        if self.random.random() {
            self.back_up_ledger().await?;
        }
        let leaver = self.pick(&[Store], 1).remove(0);
        record(history, Kind::Drain, std::slice::from_ref(&leaver));
        // A node that is down keeps the shards that move away, and is the worst one to seat again.
        if self.random.random() {
            self.kill(&leaver);
        }
        self.drain(&leaver).await?;
        self.wait(0.0, 8.0).await;

        let ledgers = self.names(&[Ledger]);
        record(history, Kind::Restore, &ledgers);
        ledgers.iter().for_each(|name| self.kill(name));
        sleep(TAKES_EFFECT).await;
        let file = self.choose_file(&ledgers)?;
        for name in &ledgers {
            disk::empty(&self.cluster.process(name).data_dir)?;
        }
        let first = ledgers.choose(&mut self.random).expect("there is a ledger");
        run(self.restore_command(first, file)).await?;

        for name in &ledgers {
            // A disk of the lost history is never put back.
            self.back_up(name)?;
            self.revive(name)?;
        }
        let mut stores = self.names(&[Store]);
        stores.shuffle(&mut self.random);
        for name in &stores {
            self.wait(0.0, 1.0).await;
            self.kill(name);
            self.revive(name)?;
        }
        Ok(leaver)
    }

    /// One of the backups, or the file of a node that was just killed.
    fn choose_file(&mut self, ledgers: &[String]) -> Result<PathBuf> {
        let directory = self.cluster.operator.cluster.directory.clone();
        if self.random.random_ratio(3, 4) {
            let backups = disk::files(&directory.join("backups"))?;
            return backups.choose(&mut self.random).cloned().context("there is no backup");
        }
        let survivor = ledgers.choose(&mut self.random).expect("there is a ledger");
        let file = directory.join("survivor.redb");
        fs::rename(self.cluster.process(survivor).data_dir.join("ledger.redb"), &file)?;
        Ok(file)
    }

    fn restore_command(&mut self, node: &str, file: PathBuf) -> Command {
        let cluster = self.cluster.operator.cluster.clone();
        let bundle = cluster.bundle_path(node);
        let mut restore = self.quietmeter("restore");
        restore.arg("--bundle").arg(bundle).arg("--data").arg(&self.cluster.process(node).data_dir);
        restore.arg(file);
        if self.random.random() {
            restore.arg("--topology").arg(Cluster::topology_path(&cluster.directory));
        }
        restore
    }
}
