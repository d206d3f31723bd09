//! Long requests, from their first bytes until they have been priced.
//!
//! Each needs memory several times on its way. If all were read at once, they would fill it with their
//! first parts, and none could end. So they get room in the order in which they came, and the rest wait
//! unread. When those that wait would take too long at the pace at which they have been leaving, new ones
//! are refused, while that still costs little.

use std::collections::{BTreeMap, HashMap};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::budget::Budget;
use super::holder::{Holder, Sheltered};
use crate::exchange::Refusal;
use crate::limits::{
    FEW_UPLOADS, FILLING_TIME, HEAVY_WAIT, LEAST_UPLOADS_SHARE, LINE_CALLS, UPLOAD_BACKLOG,
    UPLOAD_GRACE,
};

pub struct Uploads {
    budget: Arc<Budget>,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    /// Oldest first.
    under_way: BTreeMap<u64, Upload>,
    entered: u64,
    /// When the last whole one left, and about how long each has lately kept the next waiting.
    left: Option<Instant>,
    gap: Duration,
}

struct Upload {
    source: u64,
    has: usize,
    wants: Option<(usize, oneshot::Sender<()>)>,
    /// Since when it has been waiting for the gateway, and not for its caller.
    waits_since: Option<Instant>,
}

/// A request's place among them, until it is dropped.
pub struct Place {
    uploads: Arc<Uploads>,
    number: u64,
    has: usize,
    /// How much longer its caller may keep it waiting. `None` once its room has lapsed.
    credit: Option<Duration>,
    shelter: Option<Sheltered>,
}

impl Uploads {
    pub fn new(budget: Arc<Budget>) -> Arc<Self> {
        Self { budget, table: Mutex::default() }.into()
    }

    /// A source that has only a few waiting is not why the wait is long, and is never refused for that.
    pub fn enter(self: &Arc<Self>, holder: &Holder) -> Result<Place, Refusal> {
        let (source, Table { under_way, entered, gap, .. }) =
            (holder.source().name, &mut *self.table.lock());
        let waiting = under_way.values().filter(|it| it.waits_since.is_some());
        let count = waiting.clone().count();
        if count >= LINE_CALLS
            && *gap * count as u32 > UPLOAD_BACKLOG
            && waiting.filter(|it| it.source == source).count() >= FEW_UPLOADS
        {
            return Err(overloaded());
        }
        *entered += 1;
        under_way.insert(*entered, Upload { source, has: 0, wants: None, waits_since: None });
        let (uploads, credit) = (self.clone(), Some(UPLOAD_GRACE));
        Ok(Place { uploads, number: *entered, has: 0, credit, shelter: None })
    }

    /// Makes a change, and gives room to those that then fit.
    fn change(&self, change: impl FnOnce(&mut Table)) {
        let table = &mut *self.table.lock();
        change(table);
        let under_way = &mut table.under_way;
        if under_way.values().all(|it| it.wants.is_none()) {
            return;
        }
        // What they hold already is counted twice, which leaves room for the copies that pricing makes.
        let room = self.budget.room().max(self.budget.limit() / LEAST_UPLOADS_SHARE);
        // Each looks only at older ones, so the oldest always goes on, whatever the others hold.
        let (mut older, mut by_source) = (0, HashMap::new());
        for it in under_way.values_mut() {
            // No source takes more than is still free, so some is left for another.
            let own = by_source.entry(it.source).or_insert(0);
            let fits = |(bytes, _): &mut (usize, _)| older == 0 || older + *own + *bytes <= room;
            if let Some((bytes, granted)) = it.wants.take_if(fits) {
                it.has = bytes;
                _ = granted.send(());
            }
            *own += it.wants.as_ref().map_or(it.has, |(bytes, _)| *bytes);
            older += it.has;
        }
    }
}

impl Place {
    /// Waits until the part that is about to be read may take so many `bytes` in all. One whose room has
    /// lapsed takes its chance with the budget, which evicts the slowest.
    pub async fn grow_to(&mut self, bytes: usize) -> Result<(), Refusal> {
        if bytes > self.has && self.credit.is_some() {
            self.wait_for(bytes).await?;
            self.change(|it| it.waits_since = None);
        }
        Ok(())
    }

    /// Runs a wait for more of the body.
    pub async fn receive<T>(&mut self, read: impl Future<Output = T>) -> T {
        let (mut read, began) = (pin!(read), Instant::now());
        if let Some(credit) = self.credit.take() {
            if let Ok(outcome) = timeout(credit, &mut read).await {
                self.credit = Some(credit.saturating_sub(began.elapsed()));
                return outcome;
            }
            self.has = 0;
            self.change(|it| it.has = 0);
        }
        read.await
    }

    /// So many more bytes have come. Speed cannot be saved up for a later stall.
    pub fn received(&mut self, bytes: usize) {
        let earned = FILLING_TIME.mul_f64(bytes as f64 / self.has.max(bytes).max(1) as f64);
        self.credit = self.credit.map(|credit| UPLOAD_GRACE.min(credit + earned));
    }

    /// All of it has come, and takes so many `bytes`. Once those fit, it is not evicted.
    pub async fn complete(&mut self, holder: &Holder, bytes: usize) -> Result<(), Refusal> {
        self.wait_for(bytes).await?;
        self.shelter = Some(holder.sheltered());
        Ok(())
    }

    async fn wait_for(&mut self, bytes: usize) -> Result<(), Refusal> {
        let ((grant, granted), wants_more) = (oneshot::channel(), bytes > self.has);
        self.change(|it| {
            (it.wants, it.waits_since) =
                (wants_more.then_some((bytes, grant)), Some(Instant::now()))
        });
        _ = timeout(HEAVY_WAIT, granted).await.map_err(|_| overloaded())?;
        self.has = self.has.max(bytes);
        Ok(())
    }

    fn change(&self, change: impl FnOnce(&mut Upload)) {
        self.uploads
            .change(|all| change(all.under_way.get_mut(&self.number).expect("it has a place")));
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.uploads.change(|Table { under_way, left, gap, .. }| {
            let since = under_way.remove(&self.number).and_then(|it| it.waits_since);
            if let Some(since) = since.filter(|_| self.shelter.is_some()) {
                let now = Instant::now();
                let took = now - left.replace(now).map_or(since, |left| left.max(since));
                // One pause of the machine must not look like its pace.
                *gap = (*gap * 15 + took.min(*gap * 8 + UPLOAD_BACKLOG / 64)) / 16;
            }
        });
    }
}

fn overloaded() -> Refusal {
    Refusal::overloaded("time for long requests")
}
