//! The one seam between paying for a request and the money that pays: lanes of Groth16 tickets in older
//! generations, and purses of notes.
//!
//! A call [searches](Search) for a lane and [holds](Held) it. Each spend of that lane is [signed](Signed), saved,
//! [sent](Sent) and then [decided](Decided). Delivery, resuming and paying once know no more than that.

use std::ops::RangeInclusive;
use std::sync::Arc;

use quietmeter_credit::TicketId;
use quietmeter_meter::PriceTable;
use quietmeter_protocol::{
    Claim, Element, Epoch, Generation, Money, PayoutClaim, RefundTicket, Spend,
};
use quietmeter_wallet_core::Millis;
use quietmeter_wallet_core::delivery::Delivery;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::lanes::{Hold, LaneId, Purpose, Settled, Step, Totals, lane_of};
use quietmeter_wallet_core::notes::books;
use quietmeter_wallet_core::purses::{Demand, Ending, Label, Reach, Spent, Tenure};
use quietmeter_wallet_core::request::Request;
use quietmeter_wallet_core::stored::State;
use quietmeter_wallet_core::stored::history::Remarks;

use super::deliver::IfRunning;
use super::lanes::{self, Drafted, Queuing};
use super::once::Guest;
use super::patience::Patience;
use super::tabs::Room;
use super::{caps, jobs, settlement};
use crate::clock::now;
use crate::disk::leases::Lease;
use crate::home::Home;
use crate::limits;
use crate::net::gateways::Sought;
use crate::notes::calls::{Booking, Offer};
use crate::notes::device::Device;
use crate::notes::goals;
use crate::notes::job::Job;
use crate::platform::proving::by_groth16;
use crate::platform::{Instant, sleep, timeout};
use crate::wallet::Wallet;
use crate::warnings::Funds;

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
    pub since: Millis,
    pub among_lanes: Option<Queuing>,
}

/// How one step of a search has ended.
pub(crate) enum Found {
    Lane(Held),
    NotYet,
    /// There is too little money, and none to wait for.
    Short,
}

/// A lane that is one call's until this is dropped.
pub(crate) struct Held {
    pub reserve: Money,
    /// The base fee when it was chosen.
    pub fee: Money,
    pub lane: Lane,
}

pub(crate) enum Lane {
    Leased { id: LaneId, _lease: Vec<Lease> },
    Booked(Booking),
}

/// A spend that has been proved for a request.
pub(crate) struct Signed<'a> {
    pub wallet: Wallet,
    pub request: &'a Request,
    pub sent: Sent,
    pub spend: Spend,
    /// Only lanes need this.
    pub drafted: Option<Drafted>,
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
    pub book: Book,
}

/// Who keeps count of a spend.
#[derive(Clone)]
pub(crate) enum Book {
    Lanes,
    Purses(Arc<Job>),
}

/// The news in a refund ticket.
#[derive(Default)]
pub(crate) struct Decided {
    /// `None` if another copy of the wallet spent the ticket, or if that was no news.
    pub own: Option<Charged>,
    /// What the second half of a merge of lanes needs.
    pub hold: Option<Hold>,
    /// See [`Spent::may_hide_a_run`].
    pub may_hide_a_run: bool,
}

/// The wallet's own spend that was accepted.
#[derive(Clone, Copy)]
pub(crate) struct Charged {
    pub purpose: Purpose,
    pub digest: Element,
    pub charge: Money,
}

impl Search {
    pub fn new() -> Self {
        Self { began: Instant::now(), since: now(), among_lanes: None }
    }

    /// Returns when this call should take its next step.
    pub async fn turn(&mut self) {
        if let Some(queuing) = &mut self.among_lanes {
            queuing.place.turn().await;
        }
    }

    /// Lets the calls that are queued behind this one go first.
    pub fn step_aside(&self) {
        self.among_lanes.iter().for_each(|queuing| queuing.place.step_aside());
    }

    pub async fn step(
        &mut self,
        wallet: &Wallet,
        need: Need<'_>,
        patience: &mut Patience,
    ) -> Result<Found> {
        let state = wallet.home.state.snapshot().await?;
        if !state.pays_by_notes() {
            return Box::pin(by_groth16(lanes::search(wallet, self, need, patience))).await;
        }
        // The lanes' money crosses first. While that has to wait, the purses may have enough.
        let scene = || jobs::scene(wallet, &state, need.prices.base_fee());
        let mut may_yet_cross = !state.lanes.is_blank() && state.lanes.hold_up_notes(&scene());
        if may_yet_cross && !self.among_lanes.as_ref().is_some_and(|it| it.has_waited) {
            match Box::pin(by_groth16(lanes::search(wallet, self, need, patience))).await? {
                Found::Short => may_yet_cross = false,
                found => return Ok(found),
            }
        }
        if state.deposits.are_all_lost() {
            return Ok(Found::Short);
        }
        self.among_lanes = None;
        let Need { request, digest, purpose, price, tier, tenure, prices } = need;
        let tier = caps::tier_for_today(wallet, &state, (price, tier), now())?;
        let label = Label { path: request.path().into(), model: request.model() };
        let demand =
            Demand { price, tier, digest, is_signed: purpose == Purpose::Signed, tenure, label };
        let device = Device::of(wallet, prices).await?;
        device.rescue().await;
        let time = limits::QUEUE_TIME.saturating_sub(self.began.elapsed());
        Ok(match timeout(time, device.book(demand)).await.map_err(|_| Error::Busy)?? {
            Offer::Lane(booking, reserve) => {
                Found::Lane(Held { reserve, fee: prices.base_fee(), lane: Lane::Booked(booking) })
            }
            Offer::Short if may_yet_cross => Found::NotYet,
            Offer::Short => Found::Short,
            // Open reserves are mostly refunded, so they delay a call and do not refuse it.
            Offer::OverCap => {
                device.adopt_free_slots().await?;
                sleep(limits::POLL).await;
                Found::NotYet
            }
        })
    }
}

impl Held {
    /// The lane of an earlier call's `ticket`, to close it. `None` while something else has it.
    pub async fn of_ticket(wallet: &Wallet, ticket: TicketId) -> Result<Option<Self>> {
        let prices = wallet.up_to_date().await?;
        let fee = prices.base_fee();
        let lane = match wallet.home.state.snapshot().await?.lanes.is_next(ticket) {
            true => lanes::lease_to_close(wallet, ticket, fee).await?,
            false => {
                Device::of(wallet, &prices).await?.book_ticket(ticket).await?.map(Lane::Booked)
            }
        };
        Ok(lane.map(|lane| Self { reserve: fee, fee, lane }))
    }

    /// A new spend of its ticket. `None` if the lane can no longer pay.
    pub async fn prove<'a>(
        &mut self,
        wallet: &Wallet,
        request: &'a Request,
        purpose: Purpose,
    ) -> Result<Option<Signed<'a>>> {
        match &mut self.lane {
            Lane::Booked(booking) => booking.prove(request).await,
            Lane::Leased { id, .. } => {
                let step = Step::Pay { lane: *id, reserve: self.reserve, purpose };
                by_groth16(lanes::prove(wallet, step, self.fee, request)).await
            }
        }
    }

    /// Spends its ticket on a built-in call, unless another spend of it gets there first.
    pub async fn close(&mut self, wallet: &Wallet) -> Result<Option<Decided>> {
        match &mut self.lane {
            Lane::Booked(booking) => booking.close().await,
            Lane::Leased { id, .. } => {
                let step = Step::Turn { lane: *id, purpose: Purpose::Cancel };
                let fee = wallet.up_to_date().await?.base_fee();
                jobs::built_in(wallet, step, fee, IfRunning::Wait).await
            }
        }
    }

    /// For a call whose refund ticket nobody is reading. Whoever needs the lane looks that up.
    pub fn let_go(self) {
        if let Lane::Booked(booking) = &self.lane {
            booking.let_go();
        }
    }
}

impl Signed<'_> {
    /// Makes the spend durable (C11). If this returns false, the spend must not leave.
    pub async fn save(&self, guest: Option<&Guest>) -> Result<bool> {
        let Sent { ticket, claim, purpose, book, .. } = &self.sent;
        match book {
            Book::Lanes => lanes::save(self, guest).await,
            Book::Purses(job) => {
                job.save((*ticket, claim), purpose.is_call(), guest, self.room.clone()).await
            }
        }
    }

    /// Takes in the refund ticket that a gateway has given in place of an answer.
    pub async fn was_spent(&self, ticket: RefundTicket, if_running: IfRunning) -> Result<Decided> {
        let (refund, remarks) = (ticket.refund, Some(Remarks::default()));
        let mut decided = self.sent.absorb(&self.wallet, ticket, remarks).await?.0;
        if let (None, Book::Lanes) = (decided.own, &self.sent.book) {
            decided.own = lanes::collected_elsewhere(self, &refund, if_running)?;
        }
        Ok(decided)
    }
}

impl Sent {
    pub fn sought(&self) -> Sought {
        Sought { nullifier: self.claim.nullifier, generation: self.generation }
    }

    /// Call before each offer, and before a signed spend is handed over.
    pub fn leaves(&self, home: &Home) {
        match &self.book {
            Book::Lanes => home.lane_leases.left(lane_of(self.ticket)),
            Book::Purses(job) => job.reached(Reach::InDoubt),
        }
    }

    /// For a spend that is offered no more, because of `failure` or else since another of its ticket is running.
    pub async fn give_up(
        &self,
        home: &Home,
        delivery: Delivery,
        failure: Option<&Error>,
    ) -> Result<()> {
        match (&self.book, failure) {
            (Book::Lanes, _) => return lanes::give_up(home, self.ticket, delivery, failure).await,
            (Book::Purses(job), None) => job.end(Ending::Running),
            (Book::Purses(job), Some(failure)) => {
                job.reached(delivery.reach());
                job.failed(failure);
            }
        }
        Ok(())
    }

    /// For an offer that a ticket's home may have let down.
    pub fn missed(&self) {
        if let Book::Purses(job) = &self.book {
            job.missed();
        }
    }

    /// Takes in the body of a built-in call's 200, before its refund ticket.
    pub fn heard(&self, body: &[u8]) {
        if let Book::Purses(job) = &self.book {
            job.heard(body);
        }
    }

    /// Checks a refund ticket, and saves it together with its entry in the history. There are `remarks` if the
    /// ticket has come in reply to this very spend.
    pub async fn absorb(
        &self,
        wallet: &Wallet,
        ticket: RefundTicket,
        remarks: Option<Remarks>,
    ) -> Result<(Decided, Funds)> {
        let Self { ticket: spent, claim, generation, .. } = *self;
        let Book::Purses(job) = &self.book else {
            let (salt, remarks) = (remarks.map(|_| claim.salt), remarks.unwrap_or_default());
            let absorbed = settlement::absorb(wallet, (spent, generation), ticket, salt, remarks);
            return absorbed.await.map(|(settled, funds)| (settled.into(), funds));
        };
        let spent = (spent, claim.nullifier, generation.unwrap_or(0));
        let remarks = remarks.filter(|_| ticket.refund.salt == claim.salt);
        let (spent, saved) = job.settle(spent, (ticket, None), remarks).await?;
        Ok((spent.map(Decided::from).unwrap_or_default(), saved.await?))
    }

    /// Takes in a gateway's word that its ticket was paid out. `None` if that word proves nothing.
    pub async fn paid_out(
        &self,
        wallet: &Wallet,
        claim: Option<&PayoutClaim>,
    ) -> Result<Option<Decided>> {
        match &self.book {
            Book::Lanes => {
                Ok(settlement::paid_out(wallet, self.ticket, claim, None).await?.map(Into::into))
            }
            Book::Purses(job) => {
                let is_proved = job.heard_of_a_payout((self.ticket, self.claim.nullifier), claim);
                Ok(is_proved.then(Decided::default))
            }
        }
    }
}

impl Decided {
    /// The charge, if the wallet's own call with this digest is what spent the ticket.
    pub fn charge_for(&self, digest: Element) -> Option<Money> {
        let own = self.own.filter(|it| (it.purpose, it.digest) == (Purpose::Call, digest));
        own.map(|own| own.charge)
    }
}

impl From<Settled> for Decided {
    fn from(Settled { own, hold, .. }: Settled) -> Self {
        let own =
            own.map(|(it, charge)| Charged { purpose: it.purpose, digest: it.digest, charge });
        Self { own, hold, may_hide_a_run: false }
    }
}

impl From<Spent> for Decided {
    fn from(Spent { own, may_hide_a_run, .. }: Spent) -> Self {
        let own = own.map(|it| Charged {
            purpose: it.purpose.into(),
            digest: it.digest,
            charge: it.charge,
        });
        Self { own, hold: None, may_hide_a_run }
    }
}

/// Whether `ticket` is still to be decided, as far as `state` knows.
pub(crate) fn is_next(home: &Home, state: &State, ticket: TicketId) -> Result<bool> {
    Ok(state.lanes.is_next(ticket) || goals::is_next(home, state, ticket)?)
}

/// All of the wallet's money that can be proved.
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
        ..lanes
    })
}

/// The next epochs in which the wallet must run to be sure of a payout that nobody has redeemed.
pub(crate) fn time_to_reclaim(home: &Home, state: &State) -> Result<Option<RangeInclusive<Epoch>>> {
    let lanes =
        state.lanes.time_to_reclaim(state.deposits.epoch(), home.identity.deployment.lifetime());
    let purses = goals::totals(home, state)?.reclaim.map(|(from, until)| from..=until);
    Ok(lanes.into_iter().chain(purses).min_by_key(|it| *it.end()))
}
