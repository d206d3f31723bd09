//! A keeper: a store node that syncs the ledger's facts before the ledger reveals them (D1 to D10).
//!
//! Every store node runs this, and the ledger gives work only to those of shard 0 and a few spares. It needs neither a map
//! nor a start, since the ledger gives those only after it has heard its keepers.

mod deposits;
mod files;

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::select_all;
use quietmeter_ledger_core::keeping::{DEPOSITS_SINCE, Standing, Vouching, Wait};
use quietmeter_ledger_core::payouts::{Stub, Tally};
use quietmeter_protocol::{Chain, Deployment};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use self::files::Files;
use crate::limits::{
    BATCH, KEEPER_ATTEMPT, KEEPER_RETRY, LAST_RETRY, ROWS_PER_MESSAGE, ROWS_PER_PAGE,
    STUBS_PER_MESSAGE,
};
use crate::members::Connection;
use crate::message::{Format, OLDEST_SPOKEN, Request, Success};
use crate::{Error, LedgerClient};

/// Variants are only ever added, at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum KeeperQuestion {
    /// As `ShowAll`, from a store node or to a ledger node of format 5, which know of no list of deposits.
    Show(Shown),
    /// The part of the list of stubs at these positions.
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
    /// A store node shows what it has synced, with so many deposits, and waits a moment for work.
    ShowAll(Shown, u64),
    /// The rows of the deposits at these indexes.
    Rows(Range<u64>),
    /// For a restored ledger: the rows of `record` from the index `from` on.
    HandBackRows {
        record: Bytes,
        from: u64,
        rows: Bytes,
    },
}

impl KeeperQuestion {
    /// The first format that has this question.
    pub fn format(&self) -> Format {
        match self {
            Self::ShowAll(..) | Self::Rows(_) | Self::HandBackRows { .. } => DEPOSITS_SINCE,
            _ => OLDEST_SPOKEN,
        }
    }
}

/// What one process of a store node says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shown {
    /// The signed record that it has synced.
    pub record: Option<Bytes>,
    pub standing: Standing,
    pub address: String,
    /// Tells this process from any other of its node (D8).
    pub process: u64,
    pub stopped: Option<u64>,
    /// The signed milestone of its views (M2).
    pub map: Option<Bytes>,
}

/// Variants are only ever added, at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum KeeperAnswer {
    Sync(News),
    /// A restored ledger wants the keeper's list, and has come this far.
    HandBack(Tally),
    Stubs(Vec<Stub>),
    Wait(Option<Wait>),
    /// As `Sync` if there is news, after some of the rows that follow those which the keeper has shown.
    SyncAll(Option<News>, Bytes),
    Rows(Bytes),
    /// A restored ledger wants the keeper's deposits, from this index on.
    HandBackRows(u64),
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
                    let ((record, standing), deposits) =
                        disk.run(|files| Ok((files.shown(), files.deposits.tally.count))).await?;
                    let (address, map) = (address.clone(), map_milestone.borrow().clone());
                    let shown = Shown { record, standing, address, process, stopped, map };
                    match timeout_at(scrub, self.next_work(shown, deposits)).await {
                        Ok(Some(KeeperAnswer::Sync(news))) => self.sync(&disk, news).await?,
                        Ok(Some(KeeperAnswer::SyncAll(news, rows))) => {
                            disk.run(move |files| files.deposits.append(&rows)).await?;
                            if let Some(news) = news {
                                self.sync(&disk, news).await?;
                            }
                        }
                        Ok(Some(KeeperAnswer::HandBackRows(from))) => {
                            self.hand_back_rows(&disk, from).await?
                        }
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

    /// Every ledger node must hear what is `shown`, and the first that has work gives it. `None` if the members change.
    async fn next_work(&self, shown: Shown, deposits: u64) -> Option<KeeperAnswer> {
        let [all, older] =
            &[KeeperQuestion::ShowAll(shown.clone(), deposits), KeeperQuestion::Show(shown)]
                .map(Request::Keeper);
        let nodes = self.members.connections();
        let are_the_same = || {
            let now = self.members.connections();
            now.iter().map(Connection::endpoint).eq(nodes.iter().map(Connection::endpoint))
        };
        let ask = |node: Connection| async move {
            while are_the_same() {
                let answer = match node.call_since(all.format(), all, KEEPER_ATTEMPT).await {
                    Ok(None) => node.call_since(older.format(), older, KEEPER_ATTEMPT).await,
                    answer => answer,
                };
                match answer {
                    Ok(Some(Ok(Success::Keeper(work)))) => return Some(work),
                    Ok(Some(Ok(_))) => {}
                    _ => sleep(KEEPER_RETRY).await,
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
        while let Range { start, end } = copy.lacking_deposits()?
            && start < end
        {
            let more = KeeperQuestion::Rows(start..end.min(start + ROWS_PER_MESSAGE));
            let KeeperAnswer::Rows(rows) = self.fetch(more).await? else {
                return Err(io::Error::other(Error::Mismatch));
            };
            copy = disk.run(move |_| copy.deposits.append(&rows).map(|()| copy)).await?;
        }
        loop {
            copy = disk.run(move |_| copy.append(&stubs).map(|()| copy)).await?;
            let Range { start, end } = copy.lacking();
            if start >= end {
                return disk.run(move |files| files.finish(copy, chain)).await;
            }
            let more = KeeperQuestion::Stubs(start..end.min(start + STUBS_PER_MESSAGE));
            stubs = match self.fetch(more).await? {
                KeeperAnswer::Stubs(stubs) => stubs,
                _ => return Err(io::Error::other(Error::Mismatch)),
            };
        }
    }

    async fn fetch(&self, question: KeeperQuestion) -> io::Result<KeeperAnswer> {
        match self.call_within(&Request::Keeper(question), KEEPER_ATTEMPT).await {
            Ok(Success::Keeper(answer)) => Ok(answer),
            other => Err(io::Error::other(other.err().unwrap_or(Error::Mismatch))),
        }
    }

    /// One page. The ledger then says what it still lacks.
    async fn hand_back_rows(&self, disk: &Disk, from: u64) -> io::Result<()> {
        let (record, rows) = disk.run(move |files| files.rows(from, ROWS_PER_PAGE)).await?;
        let page =
            Request::Keeper(KeeperQuestion::HandBackRows { record, from, rows: rows.into() });
        self.call_within(&page, KEEPER_ATTEMPT).await.map(drop).map_err(io::Error::other)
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
