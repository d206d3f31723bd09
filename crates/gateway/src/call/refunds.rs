//! Settles calls, finds earlier settlements, and signs the refund tickets of both (C9).

use std::ops::RangeInclusive;

use std::time::Instant;

use quietmeter_credit::RefundKey;
use quietmeter_meter::{Charge, Tariff};
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{Claim, DeploymentId, Epoch, Nullifier, Refund, RefundTicket};
use quietmeter_store_client::{Claimed, Haste, LookUp, StoreClient};

use super::signer::Signer;
use crate::limits;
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
    ) -> Result<Option<RefundTicket>, Refusal> {
        let span = (epochs.end() - epochs.start()).saturating_add(1);
        let _wide_room = (span > 2).then(|| self.admit_wide(span)).transpose()?;
        let _room = self.look_ups.one().ok_or_else(Refusal::overloaded)?;
        match self.store.look_up(nullifier, epochs).await? {
            LookUp::NotFound => Ok(None),
            LookUp::InProgress => Err(Refusal::in_progress()),
            LookUp::Settled(refund) => Ok(Some(self.sign(&refund))),
        }
    }

    fn admit_wide(&self, span: Epoch) -> Result<Share<'_>, Refusal> {
        let cost = span.min(limits::WIDEST_LOOK_UP);
        let room = self.wide_look_ups.one();
        room.filter(|_| self.wide_epochs.allows_many(Instant::now(), cost))
            .ok_or_else(|| Refusal::new(Code::RateLimited, "too many look-ups of many epochs"))
    }

    /// A final `refusal` tells the caller that nothing was spent, so it is given only once the store
    /// agrees (C8).
    pub async fn unless_spent(&self, claim: &Claim, refusal: Refusal) -> Refusal {
        if refusal.code.retryable() {
            return refusal;
        }
        match self.find(claim.nullifier, claim.epoch.saturating_sub(1)..=claim.epoch).await {
            Ok(None) => refusal,
            Ok(Some(ticket)) => Refusal::already_spent(ticket),
            Err(unknown) => unknown,
        }
    }
}

/// A call that has yet to be settled. Settling consumes it, so nothing is billed twice.
pub struct Payment<'a> {
    signer: &'a Signer,
    stats: &'a Stats,
    /// `None` on a free route.
    claimed: Option<Claimed>,
    pub tariff: Tariff,
}

impl<'a> Payment<'a> {
    pub fn new(
        signer: &'a Signer,
        stats: &'a Stats,
        claimed: Option<Claimed>,
        tariff: Tariff,
    ) -> Self {
        Self { signer, stats, claimed, tariff }
    }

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
        async move {
            let ticket = signer.ticket(settling?, haste).await;
            if ticket.is_none() {
                stats.late_refunds.increment(1);
            }
            ticket
        }
    }
}
