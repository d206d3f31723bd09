//! Settles calls, finds earlier settlements, and signs the refund tickets of both (C9).

use std::ops::RangeInclusive;
use std::sync::atomic::AtomicUsize;
use std::time::Instant;

use quietmeter_credit::RefundKey;
use quietmeter_meter::{Charge, Tariff};
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{Claim, DeploymentId, Epoch, Nullifier, Refund, RefundTicket};
use quietmeter_store_client::{Claimed, Haste, LookUp, StoreClient};

use super::signer::Signer;
use crate::limits;
use crate::load::holder::Holder;
use crate::load::quota::{Quota, Rate, Share};
use crate::refusal::Refusal;
use crate::stats::Stats;

pub struct Refunds {
    key: RefundKey,
    deployment: DeploymentId,
    store: StoreClient,
    look_ups: Quota,
    wide_look_ups: Quota,
    wide_epochs: Rate,
}

impl Refunds {
    pub fn new(key: RefundKey, deployment: DeploymentId, store: StoreClient) -> Self {
        let look_ups = Quota::new(limits::UNPAID_IN_FLIGHT);
        let wide_look_ups = Quota::new(limits::WIDE_IN_FLIGHT);
        let wide_epochs = Rate::per_second(limits::LOOK_UP_EPOCHS);
        Self { key, deployment, store, look_ups, wide_look_ups, wide_epochs }
    }

    /// Only ever given refunds that the store has decided: of two tickets, a caller would pick one.
    pub fn sign_all(&self, decided: &[Refund]) -> Vec<RefundTicket> {
        self.key.sign_batch(&self.deployment, decided)
    }

    fn sign(&self, decided: &Refund) -> RefundTicket {
        self.key.sign(&self.deployment, decided)
    }

    pub fn already_spent(&self, decided: &Refund) -> Refusal {
        Refusal::already_spent(self.sign(decided))
    }

    /// The ticket of a spend filed in `epochs`, or `None` if a majority knows of no such spend.
    pub async fn find(
        &self,
        nullifier: Nullifier,
        epochs: RangeInclusive<Epoch>,
        holder: &Holder,
    ) -> Result<Option<RefundTicket>, Refusal> {
        let span = (epochs.end() - epochs.start()).saturating_add(1);
        let held = &holder.source().look_ups;
        let wide_room = (span > 2).then(|| self.admit_wide(span, held)).transpose()?;
        let room =
            self.look_ups.one(held).ok_or_else(|| Refusal::overloaded("room for look-ups"))?;
        let found = self.store.look_up(nullifier, epochs).await;
        drop((wide_room, room));
        // The store answers in bursts, and a signature is dear.
        holder.turn().await;
        match found? {
            LookUp::NotFound => Ok(None),
            LookUp::InProgress | LookUp::PaidOut(_) => Err(Refusal::in_progress()),
            LookUp::Settled(refund) => Ok(Some(self.sign(&refund))),
        }
    }

    fn admit_wide<'a>(&'a self, span: Epoch, held: &'a AtomicUsize) -> Result<Share<'a>, Refusal> {
        let cost = span.min(limits::WIDEST_LOOK_UP);
        let room = self.wide_look_ups.one(held);
        room.filter(|_| self.wide_epochs.allows_many(Instant::now(), cost))
            .ok_or_else(|| Refusal::new(Code::RateLimited, "too many look-ups of many epochs"))
    }

    /// A final `refusal` tells the caller that nothing was spent, so it is given only once the store
    /// agrees (C8).
    pub async fn unless_spent(&self, claim: &Claim, refusal: Refusal, holder: &Holder) -> Refusal {
        if refusal.code.retryable() {
            return refusal;
        }
        match self.find(claim.nullifier, claim.epoch.saturating_sub(1)..=claim.epoch, holder).await
        {
            Ok(None) => refusal,
            Ok(Some(ticket)) => Refusal::already_spent(ticket),
            Err(unknown) => unknown,
        }
    }
}

/// A call that has yet to be settled. Settling consumes it, so nothing is billed twice.
pub struct Payment<'a> {
    pub signer: &'a Signer,
    pub stats: &'a Stats,
    pub holder: &'a Holder,
    /// `None` on a free route.
    pub claimed: Option<Claimed>,
    pub tariff: Tariff,
}

impl<'a> Payment<'a> {
    pub fn is_free(&self) -> bool {
        self.claimed.is_none()
    }

    /// Settling starts at once and goes on even if the result is dropped. Without a ticket the
    /// caller still gets its answer, and fetches the ticket later from any gateway.
    pub fn settle(self, charge: Charge) -> impl Future<Output = Option<RefundTicket>> + use<'a> {
        self.settle_by(Haste::Unhurried, charge)
    }

    /// For a reply whose first byte waits for the ticket. It costs the store more.
    pub async fn settle_now(self, charge: Charge) -> Option<RefundTicket> {
        self.settle_by(Haste::Now, charge).await
    }

    fn settle_by(
        self,
        haste: Haste,
        charge: Charge,
    ) -> impl Future<Output = Option<RefundTicket>> + use<'a> {
        let (signer, stats) = (self.signer, self.stats);
        let settling = self.claimed.map(|claimed| {
            let reserve = claimed.claim().reserve;
            stats.charged(charge, reserve);
            let amount = charge.amount.min(reserve);
            claimed.settle_with(amount, haste)
        });
        self.holder.settled();
        async move {
            let ticket = signer.ticket(settling?, haste).await;
            if ticket.is_none() {
                stats.late_refunds.increment(1);
            }
            ticket
        }
    }
}
