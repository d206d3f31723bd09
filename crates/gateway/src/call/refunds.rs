//! Settles calls, finds earlier settlements, and signs the refund tickets of both (C9).

mod desk;
mod fates;
mod homes;
mod lapses;
mod payouts;

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Instant;

use parking_lot::Mutex;
use quietmeter_ledger_client::{LedgerClient, Window};
use quietmeter_protocol::api::Code;
use quietmeter_protocol::notes::Sending;
use quietmeter_protocol::{
    Claim, Deployment, Epoch, Generation, Money, Nullifier, Record, Refund, RefundReply,
    RefundTicket, void_ages,
};
use quietmeter_store_client::{LookUp, wide};
use tokio::sync::watch;

use self::desk::Desk;
use self::fates::Fates;
use super::Unfit;
use super::settle::Payment;
use crate::exchange::Refusal;
use crate::generations::{Era, Eras};
use crate::limits;
use crate::load::holder::Holder;
use crate::load::quota::{Quota, Rate, Share};

pub struct Refunds {
    eras: Arc<Eras>,
    lifetime: Epoch,
    void_ages: Range<Epoch>,
    window: watch::Receiver<Arc<Window>>,
    pub fates: Fates,
    /// For the tickets that look-ups find.
    desk: Desk<(Generation, Record), Option<RefundTicket>>,
    look_ups: Quota,
    wide_look_ups: Quota,
    wide_epochs: Mutex<wide::LookUps>,
    repeated_lanes: Rate,
    started: Instant,
}

impl Refunds {
    pub fn start(
        eras: Arc<Eras>,
        deployment: &Deployment,
        window: watch::Receiver<Arc<Window>>,
        ledger: LedgerClient,
    ) -> io::Result<Self> {
        let look_ups = Quota::new(limits::UNPAID_IN_FLIGHT);
        let wide_look_ups = Quota::new(limits::WIDE_IN_FLIGHT);
        let wide_epochs = Mutex::default();
        let started = Instant::now();
        let void_ages = void_ages(deployment.lifetime());
        let keys = eras.clone();
        Ok(Self {
            desk: Desk::start(move |records| issue_all(&keys, records))?,
            eras,
            lifetime: deployment.lifetime(),
            void_ages,
            window,
            fates: Fates::new(ledger, deployment),
            look_ups,
            wide_look_ups,
            wide_epochs,
            repeated_lanes: Rate::per_second(2 * limits::REPEATED_LANES),
            started,
        })
    }

    /// The generation that is current in `epoch`, which the gateway must have seen.
    pub fn generation_of(&self, epoch: Epoch) -> Generation {
        self.window.borrow().notices().schedule().of(epoch)
    }

    /// The keys of a generation, unless they have yet to reach this gateway.
    pub fn era(&self, generation: Generation) -> Result<&Era, Unfit> {
        self.eras.get(generation).ok_or(Unfit::Unseen("keys of that generation"))
    }

    /// Whether a backend may still be given this call. A wallet that has had its refund was told
    /// that it will never run (C13).
    pub async fn may_start(&self, payment: &Payment<'_>) -> bool {
        let Some(claimed) = &payment.claimed else { return true };
        let era = self.eras.get(self.generation_of(claimed.claim().floor));
        era.expect("the spend was claimed under it").store.still_holds(claimed).await
    }

    /// Only ever given refunds that the store has decided: of two tickets, a caller would pick one.
    /// Each comes with the floor of its spend.
    pub fn sign_all(&self, decided: &[(Epoch, Record)]) -> Vec<Option<RefundTicket>> {
        let window = self.window.borrow().clone();
        let named = |(floor, record): &(Epoch, Record)| {
            let generation = window.notices().schedule().of(*floor);
            Some((generation, as_signed(&window, generation, record)?))
        };
        let signable = Vec::from_iter(decided.iter().filter_map(named));
        let mut signed = issue_all(&self.eras, &signable).into_iter();
        decided.iter().map(|decided| named(decided).and_then(|_| signed.next()?)).collect()
    }

    /// The ticket of a record that was found under `generation`'s store key, for a caller whose proof has held.
    fn sign(
        &self,
        generation: Generation,
        decided: &Record,
        holder: &Holder,
    ) -> Result<RefundTicket, Refusal> {
        let record = self.signable(generation, decided, holder)?;
        issue_all(&self.eras, &[(generation, record)]).remove(0).ok_or_else(no_spend)
    }

    /// The same for a look-up. One source has only a few places at the desk, so its flood waits behind itself.
    async fn sign_found(
        &self,
        generation: Generation,
        decided: &Record,
        holder: &Holder,
    ) -> Result<RefundReply, Refusal> {
        let record = self.signable(generation, decided, holder)?;
        let _place = holder.source().found_tickets.acquire().await;
        let ticket = self.desk.order((generation, record));
        let ticket = ticket.await.map_err(|_| Refusal::overloaded("time for tickets"))?;
        Ok(ticket.ok_or_else(no_spend)?.into())
    }

    /// What such a ticket is to say. Nobody pays for it, so those of splits are rationed.
    fn signable(
        &self,
        generation: Generation,
        decided: &Record,
        holder: &Holder,
    ) -> Result<Record, Refusal> {
        let record = as_signed(&self.window.borrow(), generation, decided);
        let record = record.ok_or(Unfit::Unseen("epoch of that spend"))?;
        if let Some(lanes) = record.annex.sending().map(Sending::notes) {
            let rates = [&holder.source().repeated_lanes, &self.repeated_lanes];
            let now = tokio::time::Instant::now().into_std();
            if rates.iter().any(|rate| !rate.until_room(now).is_zero()) {
                return Err(Refusal::new(Code::RateLimited, "too many look-ups of splits"));
            }
            rates.iter().for_each(|rate| rate.count_many(now, lanes));
        }
        self.era(generation)?;
        Ok(record)
    }

    pub fn already_spent(
        &self,
        generation: Generation,
        decided: &Record,
        holder: &Holder,
    ) -> Refusal {
        self.sign(generation, decided, holder).map_or_else(|unseen| unseen, Refusal::already_spent)
    }

    /// The ticket of a spend of `generation` that is filed in `epochs`, or `None` if a majority knows
    /// of no such spend. Without a generation, it is that of the first of those epochs.
    pub async fn find(
        &self,
        generation: Option<Generation>,
        nullifier: Nullifier,
        epochs: RangeInclusive<Epoch>,
        holder: &Holder,
    ) -> Result<Option<RefundReply>, Refusal> {
        let is_seen = *epochs.end() <= self.window.borrow().newest().epoch;
        let generation = generation.unwrap_or_else(|| self.generation_of(*epochs.start()));
        match self.search(generation, nullifier, epochs, holder).await? {
            LookUp::NotFound if is_seen => Ok(None),
            // A switch may lie ahead, and this would then be said of the wrong generation (K4).
            LookUp::NotFound => Err(Unfit::Unseen("epoch").into()),
            LookUp::InProgress => Err(Refusal::in_progress()),
            LookUp::Settled(refund) => self.sign_found(generation, &refund, holder).await.map(Some),
            // It is a gateway's note, which has no voucher and is no wallet's ticket.
            LookUp::PaidOut(note) if note.amount() == Money::ZERO => {
                self.sign_found(generation, &note.lapsed().into(), holder).await.map(Some)
            }
            LookUp::PaidOut(payout) => {
                Box::pin(self.close(generation, payout, holder)).await.map(Some)
            }
        }
    }

    /// What `generation`'s part of the store has in `epochs`, within the limits on look-ups.
    pub async fn search(
        &self,
        generation: Generation,
        nullifier: Nullifier,
        epochs: RangeInclusive<Epoch>,
        holder: &Holder,
    ) -> Result<LookUp, Refusal> {
        let store = &self.era(generation)?.store;
        let held = &holder.source().look_ups;
        let wide_room =
            wide::is_wide(&epochs).then(|| self.admit_wide(&epochs, held)).transpose()?;
        let room = self.room(holder)?;
        let found = store.look_up(nullifier, epochs).await;
        drop((wide_room, room));
        // The store answers in bursts.
        holder.turn().await;
        Ok(found?)
    }

    fn room<'a>(&'a self, holder: &'a Holder) -> Result<Share<'a>, Refusal> {
        let room = self.look_ups.one(&holder.source().look_ups);
        room.ok_or_else(|| Refusal::overloaded("room for look-ups"))
    }

    fn admit_wide<'a>(
        &'a self,
        epochs: &RangeInclusive<Epoch>,
        held: &'a AtomicUsize,
    ) -> Result<Share<'a>, Refusal> {
        let now = self.started.elapsed().as_millis() as u64;
        let room = self.wide_look_ups.one(held);
        room.filter(|_| self.wide_epochs.lock().admit(now, epochs))
            .ok_or_else(|| Refusal::new(Code::RateLimited, "too many look-ups of many epochs"))
    }

    /// Whether the store may have pruned the spends of that epoch.
    fn is_forgotten(&self, epoch: Epoch) -> bool {
        self.window.borrow().newest().epoch.saturating_sub(epoch) > self.lifetime.saturating_add(1)
    }

    /// A final `refusal` tells the caller that nothing was spent, so it is given only once the store
    /// agrees (C8).
    pub async fn unless_spent(&self, claim: &Claim, refusal: Refusal, holder: &Holder) -> Refusal {
        if refusal.code.retryable() {
            return refusal;
        }
        let generation = Some(self.generation_of(claim.floor));
        let find = |epochs| self.find(generation, claim.nullifier, epochs, holder);
        let today = self.window.borrow().newest().epoch;
        // Another proof of the ticket may have spent it since. Two narrow searches need no ration.
        let found = match find(claim.epoch.saturating_sub(1)..=claim.epoch).await {
            Ok(None) if claim.epoch < today => find(claim.epoch + 1..=today).await,
            found => found,
        };
        match found {
            // The store may have pruned its record, and no proof of that ticket can be accepted any more.
            Ok(None) if self.is_forgotten(claim.epoch) => Refusal::new(
                Code::InvalidSpend,
                "this spend's ticket has expired, and it is too old to know whether it was charged",
            ),
            Ok(None) => refusal,
            Ok(Some(found)) => Refusal::already_spent(found.refund_ticket),
            Err(unknown) => unknown,
        }
    }
}

/// One for each record, under the keys of its generation, which the gateway must hold.
fn issue_all(eras: &Eras, records: &[(Generation, Record)]) -> Vec<Option<RefundTicket>> {
    let issue = |run: &[(Generation, Record)]| {
        let era = eras.get(run[0].0).expect("the spend was claimed or found under it");
        era.issuer.issue_batch(&Vec::from_iter(run.iter().map(|(_, record)| record.clone())))
    };
    records.chunk_by(|one, other| one.0 == other.0).flat_map(issue).collect()
}

fn no_spend() -> Refusal {
    Refusal::new(Code::InvalidRequest, "that is no spend's nullifier")
}

/// What the ticket of a decided refund says: no epoch after its generation's last (K3). `None` for an
/// epoch that is not in the window yet, since that generation may have ended before it (K4).
fn as_signed(window: &Window, generation: Generation, decided: &Record) -> Option<Record> {
    let Record { refund, annex } = decided;
    let epoch = window.notices().schedule().named(generation, refund.epoch);
    let signed = || Record { refund: Refund { epoch, ..*refund }, annex: annex.clone() };
    (refund.epoch <= window.newest().epoch).then(signed)
}
