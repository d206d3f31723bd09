//! What the node does unasked: it reads the chain, minds its debts, and tells the operator what hinders payments.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::Result;
use metrics::gauge;
use quietmeter_x402::Terms;
use tokio::time::{sleep, timeout};

use crate::book::Shelf;
use crate::till::World;
use crate::{Folder, Node, limits};

/// Shows whether something that payments need answers, and logs each new cause.
struct Need {
    name: &'static str,
    period: Duration,
    last_failure: String,
}

impl Need {
    fn new(name: &'static str, period: Duration) -> Self {
        Self { name, period, last_failure: String::new() }
    }

    /// Returns when it is time to try again.
    async fn report(&mut self, outcome: Result<()>) {
        gauge!("quietmeter_billing_failing", "need" => self.name).set(u8::from(outcome.is_err()));
        let failure = outcome.err().map_or(String::new(), |cause| format!("{cause:#}"));
        if !failure.is_empty() && failure != self.last_failure {
            tracing::error!("payments are hindered: {failure}");
        }
        sleep(if failure.is_empty() { self.period } else { limits::POLL[1] }).await;
        self.last_failure = failure;
    }
}

impl Node {
    pub(crate) async fn keep_up(&self, folder: &Folder) -> Infallible {
        let outside = async {
            let Some(stablecoin) = &self.config.stablecoin else {
                return std::future::pending().await;
            };
            tokio::join!(self.keep_reconciling(&stablecoin.terms), self.keep_trying_facilitator()).0
        };
        tokio::join!(
            outside,
            self.keep_reviewing(),
            self.keep_counting(),
            self.keep_sweeping(folder)
        )
        .0
    }

    /// A node that lacks a block finds no log in it, and does not say so. So each is read at once, and for good only later.
    async fn keep_reconciling(&self, terms: &Terms) -> Infallible {
        let mut need = Need::new("chain", limits::CHECK_PERIOD);
        let (mut glanced, mut seen) = (0, VecDeque::new());
        loop {
            let pass = async {
                let block = self.till.world.confirmed(terms).await?.number;
                glanced = glanced.max(self.till.first_unread(terms, block)? - 1);
                while glanced < block {
                    glanced = self.till.glance(terms, glanced + 1..=block).await?;
                }
                seen.push_back((Instant::now(), block));
                let mut old = None;
                while let Some((_, block)) =
                    seen.pop_front_if(|it| it.0.elapsed() >= limits::LONGEST_LAG)
                {
                    old = Some(block);
                }
                match old {
                    Some(old) => self.till.reconcile(terms, old).await,
                    None => Ok(()),
                }
            };
            need.report(pass.await).await;
        }
    }

    async fn keep_trying_facilitator(&self) -> Infallible {
        let mut need = Need::new("facilitator", limits::CHECK_PERIOD);
        loop {
            need.report(self.till.world.reach_facilitator().await).await;
        }
    }

    async fn keep_reviewing(&self) -> Infallible {
        let mut need = Need::new("ledger", limits::POLL[1]);
        loop {
            let pass = async {
                self.till.world.reach_ledger().await?;
                let debts = Vec::from_iter(self.till.book.lock().debts());
                for id in debts {
                    self.till.review(id).await?;
                }
                Ok(())
            };
            need.report(pass.await).await;
        }
    }

    /// The operator's command strikes a debt off on the disk, and waits for this.
    async fn keep_counting(&self) -> Infallible {
        let mut were_owed = 0;
        loop {
            let debts = Vec::from_iter(self.till.book.lock().debts());
            for id in debts {
                // The record stays, and `keep_reviewing` says why.
                let _ = timeout(limits::POLL[1], self.till.close_if_returned(id)).await;
            }
            let owed = self.till.book.lock().owed();
            if std::mem::replace(&mut were_owed, owed) < owed {
                tracing::error!("a payment bought nothing: `quietmeter owed` lists it");
            }
            gauge!("quietmeter_billing_owed").set(owed as f64);
            let now = self.till.world.now();
            let ages = Vec::from_iter(self.till.waits.lock().stuck(now).map(|it| it.1));
            gauge!("quietmeter_billing_stuck").set(ages.len() as f64);
            gauge!("quietmeter_billing_stuck_seconds")
                .set(ages.into_iter().max().unwrap_or(0) as f64);
            sleep(limits::COUNT_PERIOD).await;
        }
    }

    /// Deletes the gifts that have expired by two dates, read a day apart. One wrong date would delete them all.
    async fn keep_sweeping(&self, folder: &Folder) -> Infallible {
        let sweep = async |date| {
            for id in folder.ids()? {
                if let Some(old) = folder.get(id)?.filter(|it| it.is_forgettable(date)) {
                    self.till.book.lock().replace(id, Some(&old), None)?;
                }
                tokio::task::yield_now().await;
            }
            anyhow::Ok(())
        };
        loop {
            let earlier = self.till.world.now();
            sleep(limits::SWEEP_PERIOD).await;
            if let Err(cause) = sweep(earlier.min(self.till.world.now())).await {
                tracing::error!("{cause:#}");
            }
        }
    }
}
