//! One piece of the purses' work, which ends exactly once however its task does.

use std::sync::Arc;

use parking_lot::Mutex;
use quietmeter_credit::TicketId;
use quietmeter_notes::PublicKeys;
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{
    Claim, Epoch, FilingReply, Generation, Nullifier, PayoutClaim, RefundTicket,
};
use quietmeter_wallet_core::Millis;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::purses::{Cause, Ending, JobId, PaidOut, Reach, Spent};
use quietmeter_wallet_core::stored::history::Remarks;

use super::device::{Device, Inner};
use super::keys::{FOREIGN, Keys};
use super::saving::Leaving;
use crate::pay::once::Guest;
use crate::pay::tabs::Room;
use crate::platform::compute;
use crate::warnings::Funds;

pub(crate) struct Job {
    pub device: Device,
    pub(super) id: JobId,
    /// The wallet's, or those of an allowance that it is visiting.
    pub(super) keys: Arc<Keys>,
    /// What the purses hear if this is dropped now. `None` once they have heard.
    ending: Mutex<Option<Ending>>,
}

impl Job {
    pub(super) fn new(device: &Device, id: JobId) -> Self {
        let ending = Some(Ending::Failed { reach: Reach::NeverLeft, cause: Cause::Passing });
        let (own, allowance) =
            (&device.slot.keys, device.peek(|inner| inner.purses.allowance_of(id)));
        let keys = allowance.map_or_else(|| own.clone(), |it| own.visiting(it).into());
        Self { device: device.clone(), id, keys, ending: ending.into() }
    }

    /// Has `end` tell the purses, unless they have heard of the job's end already.
    pub(super) fn end_by<T>(&self, end: impl FnOnce(&mut Inner, JobId, Millis) -> T) -> Option<T> {
        self.ending.lock().take()?;
        Some(self.device.act(|inner, now| end(inner, self.id, now)))
    }

    pub fn end(&self, ending: Ending) {
        self.end_by(|inner, id, now| inner.purses.ended(id, ending, now));
    }

    /// Ends it with what is known so far. The purses collect a spend that is still open.
    pub fn let_go(&self) {
        let ending = *self.ending.lock();
        ending.into_iter().for_each(|ending| self.end(ending));
    }

    /// Notes how far its spend has got.
    pub fn reached(&self, now: Reach) {
        if let Some(Ending::Failed { reach, .. }) = &mut *self.ending.lock() {
            *reach = now;
        }
    }

    /// For a visitor's job that has met a false note, or a spend that it cannot read.
    pub(super) fn disbelieve(&self) {
        self.device.peek(|inner| inner.purses.disbelieve(self.id));
    }

    /// Notes why it has failed.
    pub fn failed(&self, error: &Error) {
        if matches!(error, Error::BadTicket(FOREIGN)) || error.code() == Some(Code::InvalidSpend) {
            self.disbelieve();
        }
        if let Some(Ending::Failed { cause, .. }) = &mut *self.ending.lock() {
            *cause = match error {
                Error::Unsettled => Cause::Unreachable,
                _ if error.code() == Some(Code::ShardUnavailable) => Cause::Unreachable,
                _ if error.code() == Some(Code::TicketBarred) => Cause::Barred,
                _ if error.is_in_a_rush() => Cause::Rushed,
                _ if error.is_worth_retrying() => Cause::Passing,
                _ => Cause::Lasting,
            };
        }
    }

    /// Has its ticket's home set aside, while its spend is still being offered.
    pub fn missed(&self) {
        self.device.act(|inner, now| inner.purses.missed(self.id, now));
    }

    /// Makes its spend durable (C11). If this returns false, the spend must not leave.
    pub async fn save(
        &self,
        (ticket, claim): (TicketId, &Claim),
        is_a_call: bool,
        guest: Option<&Guest>,
        room: Option<Arc<Room>>,
    ) -> Result<bool> {
        let spend = Leaving { ticket, claim: *claim, is_a_call, guest: guest.cloned(), room };
        let saved = self.device.act(|inner, now| {
            inner.purses.begin(self.id, claim, now).then(|| inner.unsaved.wait(Some(spend)))
        });
        match saved {
            Some(saved) => Ok(saved.await?.may_leave),
            None => {
                *self.ending.lock() = None;
                Ok(false)
            }
        }
    }

    /// Takes in the body of a built-in call's 200, which may say what became of its page.
    pub fn heard(&self, body: &[u8]) {
        let outcome = serde_json::from_slice(body).ok().map(|it: FilingReply| it.outcome);
        self.device.peek(|inner| inner.purses.answered(self.id, outcome));
    }

    pub(super) fn paid_out(&self, payout: PaidOut) {
        self.end_by(|inner, id, now| inner.purses.paid_out(id, payout, now));
    }

    /// Ends it with a gateway's word that `ticket` was paid out. Returns whether the `claim` proves that.
    pub fn heard_of_a_payout(
        &self,
        (ticket, nullifier): (TicketId, Nullifier),
        claim: Option<&PayoutClaim>,
    ) -> bool {
        let account = &self.device.slot.keys.account;
        let own = claim.filter(|claim| account.read_payout(ticket, nullifier, claim).is_some());
        match own {
            Some(it) => self.paid_out(PaidOut {
                epoch: it.epoch,
                counterfoil: it.counterfoil,
                voucher: None,
            }),
            None => {
                // No honest holder withdraws, and its owner must not wait for that voucher to end.
                self.disbelieve();
                self.end(Ending::Running);
            }
        }
        own.is_some()
    }

    /// Checks the refund ticket of `spent`, and gives its notes to the purses. It does not wait for the disk,
    /// but the future that it returns does. `remarks` are there if the spend has just been sent.
    pub async fn settle(
        &self,
        (spent, nullifier, generation): (TicketId, Nullifier, Generation),
        (ticket, proved_in): (RefundTicket, Option<Epoch>),
        remarks: Option<Remarks>,
    ) -> Result<(Option<Spent>, impl Future<Output = Result<Funds>> + use<>)> {
        let (wallet, own) = (&self.device.wallet, self.keys.clone());
        let (keys, refund) = (wallet.home.note_keys(generation).await?, ticket.refund);
        let is_an_allowances = own.are_a_visitors() || wallet.home.identity.holding.is_some();
        let kept = is_an_allowances.then(|| (keys.clone(), ticket.clone()));
        own.learn(&wallet.home.state.snapshot().await?.homes);
        let read = move || own.read(&keys, (spent, nullifier), &ticket, proved_in);
        let mut notes = compute(read.clone()).await;
        // Another copy may have chosen a home that this one has yet to hear of (N11).
        if notes.is_err() {
            self.keys.learn(&Box::pin(wallet.home.fetch_homes()).await?);
            notes = compute(read).await;
        }
        let takeable = |Inner { purses, .. }: &mut Inner| {
            purses.is_takeable(self.id).then(|| purses.takeable_note(self.id).cloned())
        };
        let notes = match (notes, kept) {
            (Err(Error::BadTicket(FOREIGN)), Some((keys, ticket)))
                if let Some(note) = self.device.peek(takeable) =>
            {
                Err(note.and_then(|note| self.keys.read_as_taken(&keys, &note, &ticket)))
            }
            (notes, _) => Ok(notes?),
        };
        let settle = |inner: &mut Inner, id, now| {
            inner.settled += 1;
            inner.unsaved.remarks = remarks.map(|remarks| (spent, remarks));
            match notes {
                Ok(notes) => return inner.purses.settled(id, &refund, notes, now),
                Err(next) => inner.purses.was_taken(id, next, now),
            }
            Ok(None)
        };
        let has_ended = self.ending.lock().take().is_none();
        let settled = self.device.act(|inner, now| {
            let id = match has_ended {
                true => inner.purses.job_for_a_late_refund(spent, refund.salt)?,
                false => self.id,
            };
            Some(settle(inner, id, now))
        });
        let settled = settled.transpose();
        let settled = settled.map_err(|_| Error::BadTicket("it does not match the spend"))?;
        let saved = self.device.act(|inner, _| inner.unsaved.wait(None));
        Ok((settled.flatten(), async { Ok(saved.await?.funds) }))
    }
}

impl Device {
    /// Checks the refund ticket of a spend that the purses have settled already.
    pub async fn check_refund(
        &self,
        keys: Arc<PublicKeys>,
        spent: (TicketId, Nullifier),
        ticket: RefundTicket,
    ) -> Result<RefundTicket> {
        let own = self.slot.keys.clone();
        own.learn(&self.wallet.home.state.snapshot().await?.homes);
        compute(move || own.read(&keys, spent, &ticket, None).map(|_| ticket)).await
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        self.let_go();
    }
}
