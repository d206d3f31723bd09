//! Copies from the shelf to other gateways: of answers that only this one has, and of all when it stops (A11).
//!
//! Records are sealed, so they move as they are. The others are first asked which they have, which costs far less.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::StreamExt;
use futures_util::future::join_all;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::copies::Copies;
use super::record::Id;
use super::shelf::{Owed, Place, Shelf};
use crate::limits::{
    COPYING_TIME, HANDING_ON_PERIOD, HUNG_DISK_TIME, LAST_COPIES_TIME, LEAST_RECORD_BYTES,
    RECORDS_IN_A_QUESTION, TIDYING_PERIOD,
};
use crate::rows::peers::{Hosts, Session};
use crate::rows::places::COPIES;
use crate::rows::table::now;

pub struct HandingOn {
    /// For the bytes of records that are on their way, of which it has `room` in all.
    under_way: Semaphore,
    room: usize,
    /// Held by whoever goes through the shelf.
    pass: tokio::sync::Mutex<()>,
}

/// Of one pass through the shelf, in records.
#[derive(Default)]
struct Tally {
    copied: AtomicUsize,
    /// Those that fewer other gateways have than could.
    short: AtomicUsize,
    /// Those that no other has.
    lone: AtomicUsize,
}

impl HandingOn {
    pub fn new(room: usize) -> Self {
        Self { under_way: Semaphore::new(room), room, pass: Default::default() }
    }

    /// It never returns.
    pub async fn keep(&self, shelf: &Shelf, hosts: &Hosts) {
        loop {
            sleep(HANDING_ON_PERIOD).await;
            if hosts.others().iter().any(|it| it.may_take(LEAST_RECORD_BYTES)) {
                self.pass(shelf, hosts).await;
            }
        }
    }

    /// For a gateway that has parked its last answer. Returns how many records no gateway that stays has.
    pub async fn finish(&self, shelf: &Shelf, hosts: &Hosts) -> usize {
        let mut until = now() + LAST_COPIES_TIME;
        loop {
            let (is_at_rest, tally) = (shelf.is_at_rest(), self.pass(shelf, hosts).await);
            if tally.copied.load(Relaxed) > 0 {
                until = now() + LAST_COPIES_TIME;
            }
            let is_done = is_at_rest && tally.short.load(Relaxed) == 0;
            if is_done || now() >= until || hosts.others().is_empty() {
                return tally.lone.into_inner();
            }
            sleep(TIDYING_PERIOD).await;
        }
    }

    async fn pass(&self, shelf: &Shelf, hosts: &Hosts) -> Tally {
        let (_alone, tally) = (self.pass.lock().await, Tally::default());
        for debtor in shelf.debtors() {
            let Some(Owed { debtor, mut records, age }) = shelf.take_owed(debtor) else { continue };
            while !records.is_empty() {
                let records = records.drain(..records.len().min(RECORDS_IN_A_QUESTION)).collect();
                let some = Owed { debtor: debtor.clone(), records, age };
                self.hand_on(some, shelf, hosts, &tally).await;
            }
        }
        tally
    }

    async fn hand_on(
        &self,
        Owed { debtor, records, age }: Owed,
        shelf: &Shelf,
        hosts: &Hosts,
        tally: &Tally,
    ) {
        let ids = Vec::from_iter(records.iter().map(|it| it.0));
        let ask = async |it: Arc<Session>| {
            (timeout(COPYING_TIME, it.which(&ids)).await.ok().flatten().unwrap_or_default(), it)
        };
        let mut said = join_all(hosts.others().into_iter().map(ask)).await;
        said.retain(|(_, it)| it.stays());
        let own = Some(hosts.own.clone()).filter(|it| it.stays());
        let wanted = COPIES.min(said.len() + own.iter().len());
        let count = |id, holders: &[Arc<Session>]| {
            (holders.len() < COPIES).then(|| shelf.owe_again(&debtor, id));
            tally.short.fetch_add((holders.len() < wanted).into(), Relaxed);
            tally.lone.fetch_add(holders.is_empty().into(), Relaxed);
        };
        let (said, own) = (&said, &own);
        let read = |(at, (id, place)): (usize, (Id, Place))| async move {
            let has_it = |(has, _): &&(Vec<bool>, _)| has.get(at) == Some(&true);
            let others = said.iter().filter(has_it).map(|(_, it)| it.clone());
            let holders = Vec::from_iter(others.chain(own.clone()));
            let takes_it = |it| !has_it(&it) && it.1.may_take(LEAST_RECORD_BYTES);
            let is_worth_it =
                holders.len() < COPIES && said.iter().any(takes_it) && !shelf.is_hung();
            let reading =
                async { timeout(HUNG_DISK_TIME, spawn_blocking(move || place.read())).await };
            if is_worth_it && let Ok(Ok(Ok(record))) = reading.await {
                let counted = self.under_way.acquire_many(record.len().min(self.room) as u32).await;
                return Some((id, Copies { record: record.into(), age, holders }, counted));
            }
            count(id, &holders);
            None
        };
        let send = |(id, mut copies, _counted): (Id, Copies, _)| async move {
            copies.make(hosts, None, || _ = tally.copied.fetch_add(1, Relaxed)).await;
            count(id, &copies.holders);
            drop(_counted);
        };
        let records = futures_util::stream::iter(records.into_iter().enumerate());
        records.filter_map(read).for_each_concurrent(None, send).await;
    }
}
