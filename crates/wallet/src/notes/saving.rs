//! Gets a device's changes to the disk. All that comes in during one write shares the next, and its one sync.

use std::mem::take;
use std::sync::Arc;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Claim, Money};
use quietmeter_wallet_core::error::Result;
use quietmeter_wallet_core::notes::books::{self, News};
use quietmeter_wallet_core::purses::Spent;
use quietmeter_wallet_core::stored::State;
use quietmeter_wallet_core::stored::history::Remarks;
use quietmeter_wallet_core::stored::slots::{Changes, Key, SlotId};
use tokio::sync::oneshot;

use super::device::{self, Device};
use crate::clock::{now, reading};
use crate::home::Home;
use crate::pay::caps;
use crate::pay::once::Guest;
use crate::pay::settlement::says_unrun;
use crate::pay::tabs::Room;
use crate::platform::fs::File;
use crate::warnings::Funds;

/// What has happened since the last write began.
#[derive(Default)]
pub(super) struct Unsaved {
    batch: Batch,
    waiters: Vec<(Option<Leaving>, oneshot::Sender<Result<Saved>>)>,
    has_a_writer: bool,
    /// The last write failed, so the next waits until somebody needs it.
    has_failed: bool,
    /// What came with the refund ticket that is being taken in, if its spend has just been sent.
    pub remarks: Option<(TicketId, Remarks)>,
}

#[derive(Default)]
struct Batch {
    records: Changes,
    news: Vec<News>,
    /// Each stays locked until it is gone from the state.
    adopted: Vec<(SlotId, File)>,
}

/// A spend that waits for the write.
pub(super) struct Leaving {
    pub ticket: TicketId,
    pub claim: Claim,
    pub is_a_call: bool,
    pub guest: Option<Guest>,
    pub room: Option<Arc<Room>>,
}

#[derive(Clone, Copy)]
pub(super) struct Saved {
    pub may_leave: bool,
    pub funds: Funds,
}

impl Unsaved {
    pub fn begin_with(&mut self, records: &[(Key, Vec<u8>)]) {
        self.batch.records.extend(records.iter().map(|(key, it)| (*key, Some(it.clone().into()))));
    }

    pub fn spent(&mut self, Spent { ticket, own, may_hide_a_run }: Spent, fee: Money) {
        self.batch.news.extend(may_hide_a_run.then_some(News::MayHaveRun(ticket)));
        let said = self.remarks.take_if(|it| it.0 == ticket);
        let (remarks, is_just_sent) = said.map(|it| (it.1, true)).unwrap_or_default();
        // Another slot may have made that spend, and only it knows the charge.
        let Some(own) = own else { return };
        let is_unrun = !is_just_sent && says_unrun(own.charge, fee);
        self.batch.news.push(News::Spent { ticket, own, remarks, is_unrun });
    }

    pub fn enter(&mut self, news: News) {
        self.batch.news.push(news);
    }

    pub fn adopted(&mut self, slot: SlotId, lock: File) {
        self.batch.adopted.push((slot, lock));
    }

    /// Ends once all that the purses have heard so far is on disk.
    pub fn wait(&mut self, spend: Option<Leaving>) -> impl Future<Output = Result<Saved>> + use<> {
        let (tell, told) = oneshot::channel();
        self.waiters.push((spend, tell));
        async {
            match told.await {
                Ok(saved) => saved,
                // The runtime is shutting down, and will drop this task too.
                Err(_) => std::future::pending().await,
            }
        }
    }

    /// Takes in the purses' changes. If this returns true, the caller must start [`Device::write`].
    pub fn needs_a_writer(&mut self, changes: Vec<(Key, Option<Vec<u8>>)>) -> bool {
        self.batch.records.extend(changes.into_iter().map(|(key, it)| (key, it.map(Into::into))));
        self.is_due() && !std::mem::replace(&mut self.has_a_writer, true)
    }

    fn is_due(&self) -> bool {
        let Batch { records, news, adopted } = &self.batch;
        let has_news = !(records.is_empty() && news.is_empty() && adopted.is_empty());
        !self.waiters.is_empty() || has_news && !self.has_failed
    }

    fn put_back(&mut self, earlier: Batch) {
        let later = std::mem::replace(&mut self.batch, earlier);
        self.batch.records.extend(later.records);
        self.batch.news.extend(later.news);
        self.batch.adopted.extend(later.adopted);
    }
}

impl Device {
    /// Writes until nothing is left.
    pub(super) async fn write(self) {
        while let Some((batch, waiters, reserved)) = self.peek(|inner| {
            let (unsaved, reserved) = (&mut inner.unsaved, inner.purses.reserved());
            unsaved.has_a_writer = unsaved.is_due();
            let is_due = unsaved.has_a_writer;
            is_due.then(|| (take(&mut unsaved.batch), take(&mut unsaved.waiters), reserved))
        }) {
            let (spends, waiters): (Vec<_>, Vec<_>) = waiters.into_iter().unzip();
            let (batch, home, slot) = (Arc::new(batch), &self.wallet.home, self.slot.clone());
            let (shared, own, cap) = (batch.clone(), home.clone(), home.options.max_day);
            // A write outlives a program's tasks. It keeps the slot locked, or another process could take the
            // older records, and enter the same charges again.
            let save = move |state: &mut State| {
                shared.apply(&own, state, slot.as_ref().id, reserved)?;
                let verdict = |spend: Option<Leaving>| {
                    let may_leave = spend.map_or(Ok(false), |it| it.clear(state, cap))?;
                    Ok(Saved { may_leave, funds: Funds::in_books(&state.history) })
                };
                Ok(Vec::from_iter(spends.into_iter().map(verdict)))
            };
            let saved = home.state.change(save).await;
            self.peek(|inner| {
                inner.unsaved.has_failed = saved.is_err();
                if saved.is_err() {
                    inner.unsaved.put_back(Arc::into_inner(batch).expect("the write is over"));
                }
            });
            let verdicts = saved
                .unwrap_or_else(|cause| waiters.iter().map(|_| Err(cause.duplicate())).collect());
            waiters.into_iter().zip(verdicts).for_each(|(waiter, it)| drop(waiter.send(it)));
        }
    }

    /// Returns once all that has happened so far is on disk.
    pub async fn save(&self) -> Result<()> {
        self.act(|inner, _| inner.unsaved.wait(None)).await.map(drop)
    }
}

impl Batch {
    fn apply(&self, home: &Home, state: &mut State, slot: SlotId, reserved: u64) -> Result<()> {
        state.slots.apply(slot, &self.records);
        state.slots.set_reserved(slot, reserved);
        self.adopted.iter().for_each(|(other, _)| state.slots.remove(*other));
        let is_a_holder = home.identity.holding.is_some();
        let needs_totals = self.news.iter().any(|it| it.needs_totals(is_a_holder));
        let slots = needs_totals.then(|| device::saved(home, state)).transpose()?;
        let saved = slots.as_deref().map(|slots| books::Saved { slots, is_a_holder });
        books::enter(state, &self.news, saved, &reading());
        Ok(())
    }
}

impl Leaving {
    /// Other processes may have saved their spends since this one was decided on.
    fn clear(self, state: &mut State, cap: Option<Money>) -> Result<bool> {
        state.check_not_halted()?;
        let is_capped = self.is_a_call && cap.is_some();
        if is_capped && state.slots.reserved_besides(None) > caps::room(cap, state, now()).nanos() {
            return Ok(false);
        }
        if self.room.is_some_and(|it| !it.admit(state, self.ticket, &self.claim)) {
            return Ok(false);
        }
        self.guest
            .iter()
            .try_for_each(|it| it.spends(&mut state.once, self.ticket, self.claim.salt))?;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_meter::{PriceTable, SAMPLE_PRICES};

    use super::*;
    use crate::disk::old_formats::copy_of;
    use crate::wallet::Wallet;

    #[test]
    fn a_slot_stays_locked_until_a_write_that_outlives_its_program_is_over() -> Result<()> {
        let dir = copy_of("written-by-0.4.0/owner");
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (other, prices) =
            (Wallet::open(dir.path())?, PriceTable::from_toml(SAMPLE_PRICES).unwrap());
        let device = runtime.block_on(async {
            let device = Device::of(&Wallet::open(dir.path())?, &prices).await?;
            device.save().await.map(|()| device)
        })?;
        let slot = device.slot.id;
        // Another process has the state, so the write must wait.
        other.home.state.locked(|| {
            runtime.block_on(async move {
                device.act(|inner, _| inner.unsaved.enter(News::PagesLapsed));
                while device.peek(|inner| !inner.unsaved.batch.news.is_empty()) {
                    tokio::task::yield_now().await;
                }
            });
            runtime.shutdown_background();
            assert!(other.home.files.try_slot(slot)?.is_none(), "the slot is free");
            Ok(())
        })
    }
}
