//! The rule that every nonce which has paid the payee ends as a deposit or a listed debt.
//!
//! An order's record can be lost with its disk, and the chain's cannot. So the till reads every payment to the payee, in
//! the order of the blocks, and keeps its place on the same disk. A disk that is put back takes that place back too.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result};
use quietmeter_x402::Terms;

use super::{Reservation, Till, Use, World};
use crate::book::{Place, Shelf};
use crate::limits;
use crate::record::{Debt, Id, Order, Record};

/// Its code went with its order. Any other that is offered may be a thief's, since the chain shows the authorization to all.
const NO_ORDER: &str = "billing has no order for it, as after a restore of its disk";

impl<W: World, S: Shelf> Till<W, S> {
    /// Accounts for the payments in every block up to `last` for good. No node of the chain may still lack that block.
    pub async fn reconcile(&self, terms: &Terms, last: u64) -> Result<()> {
        let mut first = self.first_unread(terms, last)?;
        while first <= last {
            let read = self.glance(terms, first..=last).await?;
            self.book.lock().shelf().put_place(terms, read)?;
            first = read + 1;
        }
        Ok(())
    }

    /// Accounts for the payments that it finds in the first of `blocks`, which are confirmed. Returns the last that it read.
    pub async fn glance(&self, terms: &Terms, blocks: RangeInclusive<u64>) -> Result<u64> {
        let (uses, read) = self.read(blocks, |it| self.world.payments(terms, it)).await?;
        for used in uses {
            self.account_for(used).await?;
        }
        Ok(read)
    }

    /// A new disk begins some way back, in case it replaces a lost one. One of 0.5.0 must not, since that release told
    /// the ledger of no repaid debt.
    pub fn first_unread(&self, terms: &Terms, confirmed: u64) -> Result<u64> {
        let book = self.book.lock();
        let place = match book.shelf().place(terms)? {
            Place::At(place) => return Ok(place + 1),
            Place::New => confirmed.saturating_sub(limits::LOOK_BACK),
            Place::Unknown => confirmed,
        };
        book.shelf().put_place(terms, place).map(|()| place + 1)
    }

    /// Leaves a payment on its way to the ledger, at the ledger, or listed as owed.
    pub(super) async fn account_for(&self, used: Use) -> Result<()> {
        let Some(amount) = used.amount() else { return Ok(()) };
        let Use { id, payer, transaction, .. } = used;
        // Or else an order could begin and be deposited between the ledger's answer and the debt.
        let _reservation = Reservation::new(&self.accounted, id);
        loop {
            let record = self.book.lock().get(id)?;
            let next = match &record {
                // Left alone it could lapse, by a block from before another signature took its nonce.
                Some(Record::Open(order)) => Record::Paid(used.due(order.code, amount)),
                Some(_) => return Ok(()),
                None if self.world.is_closed(id).await? => return Ok(()),
                None => {
                    let cause = NO_ORDER.into();
                    Record::Owed(Debt { code: None, amount, payer, transaction, cause })
                }
            };
            self.book.lock().replace(id, record.as_ref(), Some(&next))?;
        }
    }

    /// Strikes off a debt whose payment the ledger knows, since another copy of the node has deposited or returned it.
    pub async fn review(&self, id: Id) -> Result<()> {
        let record = self.book.lock().get(id)?;
        if matches!(record, Some(Record::Owed(_))) && self.world.is_closed(id).await? {
            self.book.lock().replace(id, record.as_ref(), None)?;
        }
        Ok(())
    }

    /// Tells the ledger of a debt that the operator has returned, so that no earlier copy of this disk lists it again.
    pub async fn close_if_returned(&self, id: Id) -> Result<()> {
        let record = self.book.lock().get(id)?;
        if record == Some(Record::Returned) {
            self.world.close(id).await?;
            self.book.lock().replace(id, record.as_ref(), None)?;
        }
        Ok(())
    }

    /// What used the nonce of `order` in `blocks`. It moves `blocks` on, so that a failure need not begin the search again.
    pub(super) async fn trace(
        &self,
        order: &Order,
        blocks: &mut RangeInclusive<u64>,
    ) -> Result<Option<Use>> {
        while !blocks.is_empty() {
            match self.read(blocks.clone(), |it| self.world.find_use(order, it)).await? {
                (Some(used), _) => return Ok(Some(used)),
                (None, read) => *blocks = read + 1..=*blocks.end(),
            }
        }
        Ok(None)
    }

    /// Searches as many of the first `blocks` as the chain's node allows, and says which was the last.
    ///
    /// Nodes limit a search by its blocks, its results or its time, and word that in many ways. So any failure halves it.
    async fn read<T, F: Future<Output = Result<T>>>(
        &self,
        blocks: RangeInclusive<u64>,
        search: impl Fn(RangeInclusive<u64>) -> F,
    ) -> Result<(T, u64)> {
        let (first, end) = blocks.into_inner();
        loop {
            let allowed = self.width.load(Ordering::Relaxed);
            let width = allowed.min(end - first + 1);
            match search(first..=first + width - 1).await {
                Ok(found) => {
                    // The failure may have had another cause.
                    let wider = (allowed + allowed / 8 + 1).min(limits::BLOCKS_AT_ONCE);
                    self.width.store(wider, Ordering::Relaxed);
                    return Ok((found, first + width - 1));
                }
                Err(_) if width > 1 => self.width.store(width / 2, Ordering::Relaxed),
                Err(cause) => return Err(cause).context("cannot search even one block's logs"),
            }
        }
    }
}
