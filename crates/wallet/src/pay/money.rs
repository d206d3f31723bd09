//! The one seam between paying for a request and the purses that pay.
//!
//! A call [searches](Search) for a lane and [holds](Held) it. Each spend of that lane is [signed](Signed), saved,
//! [sent](Sent) and then [decided](Decided). Delivery, resuming and paying once know no more than that.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use quietmeter_credit::TicketId;
use quietmeter_meter::PriceTable;
use quietmeter_protocol::{
    Claim, Element, Epoch, Generation, Money, PayoutClaim, RefundTicket, Spend,
};
use quietmeter_wallet_core::delivery::Delivery;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::money::Purpose;
use quietmeter_wallet_core::notes::books;
use quietmeter_wallet_core::purses::{self, Demand, Ending, Label, Own, Reach, Spent, Tenure};
use quietmeter_wallet_core::request::Request;
use quietmeter_wallet_core::stored::State;
use quietmeter_wallet_core::stored::history::Remarks;

use super::caps;
use super::once::Guest;
use super::tabs::Room;
use crate::clock::now;
use crate::home::Home;
use crate::net::gateways::Sought;
pub(crate) use crate::notes::calls::Held;
use crate::notes::calls::Offer;
use crate::notes::device::Device;
use crate::notes::goals;
use crate::notes::job::Job;
use crate::platform::{Instant, sleep, timeout};
use crate::wallet::Wallet;
use crate::warnings::Funds;
use crate::{import, limits};

/// What a call needs of a lane.
#[derive(Clone, Copy)]
pub(crate) struct Need<'a> {
    pub request: &'a Request,
    pub digest: Element,
    pub purpose: Purpose,
    pub price: Money,
    pub tier: Money,
    pub tenure: Tenure,
    pub prices: &'a PriceTable,
}

/// One call's search for a lane.
pub(crate) struct Search {
    pub began: Instant,
    /// The purses have had too little for it.
    was_short: bool,
}

/// How one step of a search has ended.
pub(crate) enum Found {
    Lane(Held),
    NotYet,
    /// There is too little money, and none to wait for.
    Short,
}

/// A spend that has been proved for a request.
pub(crate) struct Signed<'a> {
    pub wallet: Wallet,
    pub request: &'a Request,
    pub sent: Sent,
    pub spend: Spend,
    /// That of its ticket's home, if it has one.
    pub region: Option<String>,
    /// It is a call's first spend of this ticket, so the call can take another lane for as long as this has not left.
    pub is_first: bool,
    /// If its caller has a cap of its own.
    pub room: Option<Arc<Room>>,
}

/// What is needed to settle a spend.
#[derive(Clone)]
pub(crate) struct Sent {
    pub ticket: TicketId,
    pub claim: Claim,
    /// As a look-up names it.
    pub generation: Option<Generation>,
    pub purpose: Purpose,
    pub job: Arc<Job>,
}

/// The news in a refund ticket.
#[derive(Default)]
pub(crate) struct Decided {
    /// `None` if another copy of the wallet spent the ticket, or if that was no news.
    pub own: Option<Own>,
    /// See [`Spent::may_hide_a_run`].
    pub may_hide_a_run: bool,
}

impl Search {
    pub fn new() -> Self {
        Self { began: Instant::now(), was_short: false }
    }

    pub async fn step(&mut self, wallet: &Wallet, need: Need<'_>) -> Result<Found> {
        wallet.home.state.snapshot().await?.check_pays_by_notes()?;
        // Old credit crosses first. While that fails or has to wait, the purses may have enough.
        let rest = if self.was_short { limits::LOOK_AGAIN } else { Duration::MAX };
        let may_yet_cross = import::tend(wallet, rest).await;
        let state = wallet.home.state.snapshot().await?;
        if state.deposits.are_all_lost() {
            return Ok(Found::Short);
        }
        let Need { request, digest, purpose, price, tier, tenure, prices } = need;
        let tier = caps::tier_for_today(wallet, &state, (price, tier), now())?;
        let label = Label { path: request.path().into(), model: request.model() };
        let demand =
            Demand { price, tier, digest, is_signed: purpose == Purpose::Signed, tenure, label };
        let device = Device::of(wallet, prices).await?;
        device.rescue().await;
        let time = limits::QUEUE_TIME.saturating_sub(self.began.elapsed());
        Ok(
            match timeout(time, device.book(demand, prices.base_fee()))
                .await
                .map_err(|_| Error::Busy)??
            {
                Offer::Lane(held) => {
                    if let Err(cause) = may_yet_cross {
                        wallet
                            .home
                            .mention(format!("credit from before notes was not imported: {cause}"));
                    }
                    Found::Lane(held)
                }
                Offer::Short if matches!(may_yet_cross, Ok(false)) => Found::Short,
                Offer::Short => {
                    if std::mem::replace(&mut self.was_short, true) {
                        may_yet_cross?;
                        sleep(limits::LOOK_AGAIN).await;
                    }
                    Found::NotYet
                }
                // Open reserves are mostly refunded, so they delay a call and do not refuse it.
                Offer::OverCap => {
                    device.adopt_free_slots().await?;
                    sleep(limits::POLL).await;
                    Found::NotYet
                }
            },
        )
    }
}

impl Signed<'_> {
    /// Makes the spend durable (C11). If this returns false, the spend must not leave.
    pub async fn save(&self, guest: Option<&Guest>) -> Result<bool> {
        let Sent { ticket, claim, purpose, job, .. } = &self.sent;
        job.save((*ticket, claim), purpose.is_call(), guest, self.room.clone()).await
    }

    /// Takes in the refund ticket that a gateway has given in place of an answer.
    pub async fn was_spent(&self, ticket: RefundTicket) -> Result<Decided> {
        let (decided, saved) = self.sent.absorb(ticket, Some(Remarks::default())).await?;
        saved.map(|_| decided)
    }
}

impl Sent {
    pub fn sought(&self) -> Sought {
        Sought { nullifier: self.claim.nullifier, generation: self.generation }
    }

    /// Call before each offer, and before a signed spend is handed over.
    pub fn leaves(&self) {
        self.job.reached(Reach::InDoubt);
    }

    /// For a spend that is offered no more, because of `failure` or else since another of its ticket is running.
    pub fn give_up(&self, delivery: Delivery, failure: Option<&Error>) {
        let Some(failure) = failure else { return self.job.end(Ending::Running) };
        self.job.reached(delivery.into());
        self.job.failed(failure);
    }

    /// For an offer that a ticket's home may have let down.
    pub fn missed(&self) {
        self.job.missed();
    }

    /// Takes in the body of a built-in call's 200, before its refund ticket.
    pub fn heard(&self, body: &[u8]) {
        self.job.heard(body);
    }

    /// Checks a refund ticket, and saves it together with its entry in the history. There are `remarks` if the
    /// ticket has come in reply to this very spend. The inner error says that a sound one could not be saved.
    pub async fn absorb(
        &self,
        ticket: RefundTicket,
        remarks: Option<Remarks>,
    ) -> Result<(Decided, Result<Funds>)> {
        let spent = (self.ticket, self.claim.nullifier, self.generation.unwrap_or(0));
        let remarks = remarks.filter(|_| ticket.refund.salt == self.claim.salt);
        let (spent, saved) = self.job.settle(spent, (ticket, None), remarks).await?;
        Ok((spent.map(Decided::from).unwrap_or_default(), saved.await))
    }

    /// Takes in a gateway's word that its ticket was paid out. `None` if that word proves nothing.
    pub fn paid_out(&self, claim: Option<&PayoutClaim>) -> Option<Decided> {
        self.job
            .heard_of_a_payout((self.ticket, self.claim.nullifier), claim)
            .then(Decided::default)
    }
}

impl Decided {
    /// The charge, if the wallet's own call with this digest is what spent the ticket.
    pub fn charge_for(&self, digest: Element) -> Option<Money> {
        let own = self
            .own
            .as_ref()
            .filter(|it| (it.purpose, it.digest) == (purses::Purpose::Call, digest));
        own.map(|own| own.charge)
    }
}

impl From<Spent> for Decided {
    fn from(Spent { own, may_hide_a_run, .. }: Spent) -> Self {
        Self { own, may_hide_a_run }
    }
}

/// All of the wallet's money that can be proved, as in a [`Balance`](crate::Balance).
pub(crate) struct Totals {
    pub balance: u64,
    pub pending: u64,
    pub expired: u64,
    pub unresolved: u64,
    pub out_of_reach: u64,
    pub lanes: usize,
    pub last_epoch: Option<Epoch>,
}

pub(crate) fn totals(home: &Home, state: &State) -> Result<Totals> {
    let lanes = state.lanes.totals(state.deposits.epoch(), home.identity.deployment.lifetime());
    let (purses, books) = (goals::totals(home, state)?, &state.slots.books);
    Ok(Totals {
        balance: lanes.balance + purses.balance,
        pending: lanes.pending + purses.pending,
        expired: lanes.expired + books::expired(state, &purses),
        unresolved: lanes.unresolved + books.unresolved,
        lanes: lanes.lanes + purses.lanes,
        last_epoch: lanes.last_epoch.into_iter().chain(purses.last_epoch).min(),
        out_of_reach: lanes.out_of_reach,
    })
}

/// The next epochs in which the wallet must run to be sure of a payout that nobody has redeemed.
pub(crate) fn time_to_reclaim(home: &Home, state: &State) -> Result<Option<RangeInclusive<Epoch>>> {
    Ok(goals::totals(home, state)?.reclaim.map(|(from, until)| from..=until))
}
