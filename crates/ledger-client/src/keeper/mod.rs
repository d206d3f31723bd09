//! A keeper: a store node that syncs the ledger's facts before the ledger reveals them (D1 to D8).
//!
//! Every store node runs this, and the ledger gives work only to those of shard 0 and a few spares. It needs neither a map
//! nor a start, since the ledger gives those only after it has heard its keepers.

mod files;

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::select_all;
use quietmeter_ledger_core::keeping::{Standing, Vouching, Wait};
use quietmeter_ledger_core::payouts::{Stub, Tally};
use quietmeter_protocol::{Chain, Deployment};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use self::files::Files;
use crate::client::attempt;
use crate::limits::{BATCH, KEEPER_ATTEMPT, KEEPER_RETRY, LAST_RETRY, STUBS_PER_MESSAGE};
use crate::members::Connection;
use crate::message::{Request, Success};
use crate::{Error, LedgerClient};

/// Variants are only ever added, at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum KeeperQuestion {
    /// A store node shows the signed record that it has synced, and waits a moment for work.
    Show {
        record: Option<Bytes>,
        standing: Standing,
        address: String,
        /// Tells this process from any other of its node (D8).
        process: u64,
        stopped: Option<u64>,
        /// The signed milestone of its views (M2).
        map: Option<Bytes>,
    },
    /// The part of the list at these positions.
    Stubs(Range<u64>),
    /// For a restored ledger: a part of the list of `record`. The last part brings the notices.
    HandBack {
        record: Bytes,
        from: Tally,
        stubs: Vec<Stub>,
        chain: Option<Chain>,
    },
    /// The operator asks whom the ledger waits for.
    Wait,
    Vouch(Vouching),
}

/// Variants are only ever added, at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum KeeperAnswer {
    Sync(News),
    /// A restored ledger wants the keeper's list, and has come this far.
    HandBack(Tally),
    Stubs(Vec<Stub>),
    Wait(Option<Wait>),
}

/// A signed record that takes the place of the one that a keeper has shown.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct News {
    pub record: Bytes,
    /// Whether its list goes on from the keeper's. If not, the keeper copies all of it.
    pub extends: bool,
    /// The first of those that the keeper lacks.
    pub stubs: Vec<Stub>,
    /// Unless the keeper has them.
    pub chain: Option<Chain>,
}

/// What a store node's keeper is told at its start.
pub struct KeeperConfig {
    /// It must be known to be this node's.
    pub data_dir: PathBuf,
    pub deployment: Deployment,
    /// Where other nodes reach this process.
    pub address: String,
    /// How often the files are read back and checked.
    pub scrub_interval: Duration,
    /// Drawn at random for this process, and that of the last one which stopped cleanly on this disk (D8).
    pub process: u64,
    pub stopped: Option<u64>,
    /// The signed milestone of the node's views. The ledger accepts no loss until it has seen this (D7).
    pub map_milestone: watch::Receiver<Option<Bytes>>,
}

/// Runs each use of the files on a thread that may block.
struct Disk(Arc<Mutex<Files>>);

impl Disk {
    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Files) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let files = self.0.clone();
        tokio::task::spawn_blocking(move || {
            work(&mut files.lock().expect("a panic ends the keeper"))
        })
        .await?
    }
}

impl LedgerClient {
    /// Whom the ledger waits for, if its keepers hold anything up. Operator only.
    pub async fn wait_for_keepers(&self) -> Result<Option<Wait>, Error> {
        match self.call(&Request::Keeper(KeeperQuestion::Wait)).await? {
            Success::Keeper(KeeperAnswer::Wait(wait)) => Ok(wait),
            _ => Err(Error::Mismatch),
        }
    }

    /// Ends that wait, or is refused with what would (D7). Operator only.
    pub async fn vouch_for_keepers(&self, vouching: impl Into<Vouching>) -> Result<(), Error> {
        self.call_within(&Request::Keeper(KeeperQuestion::Vouch(vouching.into())), KEEPER_ATTEMPT)
            .await
            .map(drop)
    }

    /// Syncs whatever the ledger gives this node to keep. It never returns. Store nodes only.
    pub async fn keep(self, config: KeeperConfig) {
        let KeeperConfig {
            data_dir,
            deployment,
            address,
            scrub_interval,
            process,
            stopped,
            map_milestone,
        } = config;
        let (disk, mut has_warned) =
            (Disk(Mutex::new(Files::at(data_dir, deployment)).into()), false);
        loop {
            let until_the_next_scrub = async {
                let scrub = Instant::now() + scrub_interval.max(KEEPER_ATTEMPT);
                disk.run(Files::check).await?;
                loop {
                    let (record, standing) = disk.run(|files| Ok(files.shown())).await?;
                    let (address, map) = (address.clone(), map_milestone.borrow().clone());
                    let show =
                        KeeperQuestion::Show { record, standing, address, process, stopped, map };
                    match timeout_at(scrub, self.next_work(&Request::Keeper(show))).await {
                        Ok(Some(KeeperAnswer::Sync(news))) => self.sync(&disk, news).await?,
                        Ok(Some(KeeperAnswer::HandBack(from))) => {
                            self.hand_back(&disk, from).await?
                        }
                        Ok(_) => {}
                        Err(_) => return io::Result::Ok(()),
                    }
                    has_warned = false;
                }
            };
            if let Err(error) = until_the_next_scrub.await {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "cannot keep the ledger's record: trying again");
                }
                sleep(LAST_RETRY).await;
            }
        }
    }

    /// Every ledger node must hear `show`, and the first that has work gives it. `None` if the members change.
    async fn next_work(&self, show: &Request) -> Option<KeeperAnswer> {
        let nodes = self.members.connections();
        let are_the_same = || {
            let now = self.members.connections();
            now.iter().map(Connection::endpoint).eq(nodes.iter().map(Connection::endpoint))
        };
        let ask = |node: Connection| async move {
            while are_the_same() {
                match attempt(&node, show, KEEPER_ATTEMPT).await {
                    Ok(Success::Keeper(work)) => return Some(work),
                    Ok(_) => {}
                    Err(_) => sleep(KEEPER_RETRY).await,
                }
            }
            None
        };
        let asking: Vec<_> = nodes.iter().map(|node| Box::pin(ask(node.clone()))).collect();
        select_all(asking).await.0
    }

    async fn sync(
        &self,
        disk: &Disk,
        News { record, extends, mut stubs, chain }: News,
    ) -> io::Result<()> {
        let mut copy = disk.run(move |files| files.begin(record, extends)).await?;
        loop {
            copy = disk.run(move |_| copy.append(&stubs).map(|()| copy)).await?;
            let Range { start, end } = copy.lacking();
            if start >= end {
                return disk.run(move |files| files.finish(copy, chain)).await;
            }
            let more = KeeperQuestion::Stubs(start..end.min(start + STUBS_PER_MESSAGE));
            stubs = match self.call(&Request::Keeper(more)).await.map_err(io::Error::other)? {
                Success::Keeper(KeeperAnswer::Stubs(stubs)) => stubs,
                _ => return Err(io::Error::other(Error::Mismatch)),
            };
        }
    }

    async fn hand_back(&self, disk: &Disk, theirs: Tally) -> io::Result<()> {
        let mut from = disk.run(move |files| files.shared_with(theirs)).await?;
        loop {
            let (record, stubs, chain) =
                disk.run(move |files| files.part(from.count, BATCH)).await?;
            let (mut next, is_last) = (from, chain.is_some());
            stubs.iter().for_each(|stub| next.add(stub));
            let part = Request::Keeper(KeeperQuestion::HandBack { record, from, stubs, chain });
            self.call_within(&part, KEEPER_ATTEMPT).await.map_err(io::Error::other)?;
            if is_last {
                return Ok(());
            }
            from = next;
        }
    }
}
