//! Paying for a request: pricing it, getting a lane for it, and spending until it has an answer.

use std::sync::Arc;
use std::time::Duration;

use quietmeter_client::resume::Whereabouts;
use quietmeter_client::trail::Trail;
use quietmeter_meter::{Api, Kind, PriceTable, Quote};
use quietmeter_protocol::{Element, Money, Salt, Spend};
use quietmeter_wallet_core::delivery::{Call, Move, Verdict};
use quietmeter_wallet_core::error::{Error, Result, Shortfall};
use quietmeter_wallet_core::money::Purpose;
use quietmeter_wallet_core::purses::Tenure;
use quietmeter_wallet_core::request::Request;

use super::answer::Answer;
use super::caps::tier_for;
use super::deliver::{IfRunning, Outcome, offer_with};
use super::money::{self, Decided, Found, Held, Need, Search, Signed, Totals};
use super::once::{Caller, Guest, close};
use super::patience::Patience;
use super::record::Record;
use super::settlement::says_unrun;
use super::tabs::Room;
use crate::limits;
use crate::net::turns::Turn;
use crate::notes::device::Device;
use crate::platform::{Instant, sleep};
use crate::wallet::Wallet;

/// The prices. The proving key is loaded while they and the heads are on their way.
pub(crate) async fn get_ready(wallet: &Wallet) -> Result<Arc<PriceTable>> {
    let began = Instant::now();
    wallet.home.gateways.expect_a_call();
    loop {
        match tokio::try_join!(biased; wallet.provers.load_current(), wallet.up_to_date()) {
            Err(Error::Unreachable(_)) if began.elapsed() < limits::RESTART_TIME => {
                sleep(limits::RETRY_PAUSE).await
            }
            ready => return Ok(ready?.1),
        }
    }
}

/// Makes the moves of a [`Call`] until it has an answer or a verdict. With a `record`, its repeat can collect the answer.
pub(super) async fn pay(
    wallet: &Wallet,
    request: &Request,
    kind: Kind,
    caller: &Caller,
    record: Option<Record>,
) -> Result<Answer> {
    let mut payer = Payer::new(wallet, request, caller.guest.clone(), Purpose::Call);
    payer.record = record;
    let is_a_models = matches!(kind, Kind::Paid(api) if api.is_for_models());
    payer.await_turn(kind).await?;
    let mut held = payer.find_lane().await?;
    let (mut call, mut cause) = (Call::new(payer.only_answers), Error::NoProgress);
    let (mut outcome, mut winner) = (payer.offer(&mut held).await, None);
    loop {
        let next = match outcome {
            Outcome::Answered(reply, sent) => {
                let answer = Answer::paid(wallet, reply, sent, payer.record).await;
                return Ok(answer.of_a_call(is_a_models, !payer.only_answers).holding(held));
            }
            Outcome::Settled(settled, delivery) => {
                let charge = settled.charge_for(payer.digest);
                if charge == Some(Money::ZERO) {
                    wallet.home.options.say("the call was cut off and refunded in full");
                }
                delivery.inspect(|delivery| call.ended(delivery));
                winner = settled.own.as_ref().map(|own| own.salt);
                match payer.is_charged_as_unrun(&settled, held.fee).await {
                    true => call.turned_back(),
                    false if settled.may_hide_a_run && charge.is_none() => call.shut_out(),
                    false => call.charged(charge),
                }
            }
            Outcome::Overtaken => call.overtaken(),
            Outcome::Failed(open @ Error::BadTicket(_), _) => return Err(open),
            Outcome::Failed(failure, _) if call.is_closing() => {
                cause = if matches!(cause, Error::NoProgress) { failure } else { cause };
                call.failed(false)
            }
            Outcome::Failed(Error::Unsettled, _) if payer.lose().await => {
                return Err(Error::Uncollected);
            }
            // This says itself that the call may have been charged.
            Outcome::Failed(Error::Unsettled, _) => return Err(Error::Unsettled),
            Outcome::Failed(failure, delivery) => {
                delivery.inspect(|delivery| call.left_open(delivery));
                let is_rushed = failure.is_in_a_rush();
                let endured = payer.patience.endure(failure).await;
                let next = if is_rushed { call.rushed() } else { call.failed(endured.is_ok()) };
                cause = endured.unwrap_or_else(|last| last);
                next
            }
        };
        outcome = match next {
            Move::AnyTicket => {
                drop(held);
                payer.await_turn(kind).await?;
                held = payer.find_lane().await?;
                payer.offer(&mut held).await
            }
            Move::SameTicket => payer.offer_again(&mut held).await,
            Move::Close => close(&mut held, &mut payer.patience).await,
            Move::Report(Verdict::NotRun) => return Err(cause),
            Move::Report(Verdict::Ran(_)) if payer.may_be_kept(winner) && payer.lose().await => {
                return Err(Error::Uncollected);
            }
            Move::Report(Verdict::Ran(charge)) => return Err(Error::AnswerLost(charge)),
            Move::Report(Verdict::Refunded) => return Err(Error::MayHaveRun),
            Move::Report(Verdict::Refused) => {
                let stubs = payer.record.as_ref().map(Record::stubs).unwrap_or_default();
                let may_retry = caller.may_retry(wallet, call.refused(), stubs).await;
                if may_retry && cause.is_transient() {
                    return Err(cause);
                }
                payer.lose().await;
                return Err(Error::InDoubt(Box::new(cause)));
            }
            Move::Report(Verdict::InDoubt) => {
                payer.lose().await;
                return Err(Error::InDoubt(Box::new(cause)));
            }
            Move::Report(Verdict::KeptFailing) => return Err(Error::NoProgress),
        };
    }
}

/// A spend that is saved, for someone else to send.
pub(crate) async fn sign(wallet: &Wallet, request: &Request) -> Result<Spend> {
    let mut payer = Payer::new(wallet, request, None, Purpose::Signed);
    loop {
        let mut held = payer.find_lane().await?;
        if let Some(signed) = held.prove(request).await?
            && let signed = (Signed { room: payer.room.clone(), ..signed })
            && signed.save(None).await?
        {
            signed.sent.leaves();
            return Ok(signed.spend);
        }
    }
}

/// What one request keeps from spend to spend.
struct Payer<'a> {
    wallet: &'a Wallet,
    request: Request,
    guest: Option<Guest>,
    record: Option<Record>,
    /// That of its last spend which brought no answer.
    trail: Option<Trail>,
    /// What its quote says.
    only_answers: bool,
    digest: Element,
    purpose: Purpose,
    patience: Patience,
    room: Option<Arc<Room>>,
    /// At a scarce model.
    turn: Option<Turn>,
    /// The table that it was last priced by. The owner has consented to that cost.
    quoted: Option<(Arc<PriceTable>, Cost)>,
}

impl<'a> Payer<'a> {
    fn new(wallet: &'a Wallet, request: &Request, guest: Option<Guest>, purpose: Purpose) -> Self {
        let digest = request.digest(&wallet.home.identity.id);
        let request = request.clone();
        Self {
            wallet,
            request,
            guest,
            record: None,
            trail: None,
            only_answers: false,
            digest,
            purpose,
            patience: Patience::default(),
            room: Room::of(wallet),
            turn: None,
            quoted: None,
        }
    }

    async fn await_turn(&mut self, kind: Kind) -> Result<()> {
        if matches!(kind, Kind::Paid(_)) && self.turn.as_ref().is_none_or(Turn::is_used) {
            self.turn = self.wallet.prices.turn_for(&self.request).await?;
        }
        Ok(())
    }

    async fn offer(&mut self, held: &mut Held) -> Outcome {
        let signed = held.prove(&self.request).await;
        self.patience.has_met_a_home |= matches!(&signed, Ok(Some(it)) if it.region.is_some());
        let signed = signed.map(|it| it.map(|it| Signed { room: self.room.clone(), ..it }));
        let turn = self.turn.as_ref().filter(|it| !it.is_used());
        let (guest, record) =
            (self.guest.as_ref(), self.record.as_mut().map(|it| (it, self.only_answers)));
        let outcome = offer_with(signed, held.fee, guest, IfRunning::Wait, record, turn).await;
        if !matches!(outcome, Outcome::Answered(..)) {
            self.trail =
                self.record.as_mut().and_then(Record::leave_the_trail).or(self.trail.take());
        }
        outcome
    }

    /// Leaves the answer to the call's repeat, if that can be done.
    async fn lose(&self) -> bool {
        let Some(record) = &self.record else { return false };
        record.lose(self.trail.as_ref()).await
    }

    /// Whether a gateway may still have the answer of the spend that was charged, which has the salt of the `winner`.
    fn may_be_kept(&mut self, winner: Option<Salt>) -> bool {
        let Some((record, winner)) = self.record.as_mut().zip(winner) else { return false };
        let is_gone =
            |it: &Trail| matches!(it.whereabouts(), Whereabouts::Gone | Whereabouts::Nowhere);
        record.won_by(winner)
            && !self.trail.as_ref().is_some_and(|it| record.is_on(it) && is_gone(it))
    }

    /// Whether the ticket says that the caller had left before any backend was called: the charge is
    /// then just under the base `fee`. After a cut in that fee, a call that ran could cost the same.
    async fn is_charged_as_unrun(&self, settled: &Decided, fee: Money) -> bool {
        settled.charge_for(self.digest).is_some_and(|charge| says_unrun(charge, fee))
            && self.wallet.prices.get(Duration::ZERO).await.is_ok_and(|it| it.base_fee() == fee)
    }

    /// Under newer heads and prices, if the same reserve still covers the price.
    async fn offer_again(&mut self, held: &mut Held) -> Outcome {
        match self.quote().await {
            Ok((cost, _)) if cost.price <= held.reserve => self.offer(held).await,
            Ok(_) => Outcome::Overtaken,
            Err(cause) => Outcome::Failed(cause, None),
        }
    }

    /// The request's cost and the prices, with heads that are new enough to prove under.
    async fn quote(&mut self) -> Result<(Cost, Arc<PriceTable>)> {
        let prices = self.wallet.up_to_date().await?;
        self.wallet.home.gateways.check_keys()?;
        let cost = match &self.quoted {
            Some((table, cost)) if Arc::ptr_eq(table, &prices) => *cost,
            _ => {
                let quote = self.request.quote(&prices)?;
                if quote.kind == Kind::Free {
                    return Err(Error::FreeRoute);
                }
                self.wallet.prices.consent.check_call(&prices, &self.request, &quote).await?;
                self.request = self.request.quoted_at(&quote.rates());
                self.only_answers = quote.only_answers;
                self.guest.iter_mut().for_each(|it| it.may_repeat &= quote.only_answers);
                Cost::of(&quote, self.request.is_for_mcp(&prices))
            }
        };
        self.quoted = Some((prices.clone(), cost));
        Ok((cost, prices))
    }

    async fn quote_patiently(&mut self) -> Result<(Cost, Arc<PriceTable>)> {
        loop {
            match self.quote().await {
                Ok(quoted) => return Ok(quoted),
                Err(failure) => drop(self.patience.endure(failure).await?),
            }
        }
    }

    /// Waits until a lane can pay.
    async fn find_lane(&mut self) -> Result<Held> {
        let wallet = self.wallet;
        tokio::select! {
            biased;
            found = self.search() => found,
            never = wallet.home.signals.count_as_short() => match never {},
        }
    }

    async fn search(&mut self) -> Result<Held> {
        let (wallet, digest, purpose) = (self.wallet, self.digest, self.purpose);
        let (mut search, mut deposits) = (Search::new(), DepositSearch::NotBegun);
        while search.began.elapsed() < limits::QUEUE_TIME {
            let (cost, prices) = self.quote_patiently().await?;
            let (request, price, tier) = (&self.request, cost.price, reserve_for(wallet, cost)?);
            let tier = match &self.room {
                Some(room) => {
                    Box::pin(room.find(wallet, (price, tier), cost.tenure, search.began)).await?
                }
                None => Some(tier),
            };
            let Some(tier) = tier else { continue };
            let need = Need {
                request,
                digest,
                purpose,
                price,
                tier,
                tenure: cost.tenure,
                prices: &prices,
            };
            match (search.step(wallet, need).await?, deposits) {
                (Found::Lane(held), _) => return Ok(held),
                (Found::NotYet, _) => continue,
                (Found::Short, DepositSearch::NotBegun) => {}
                (Found::Short, DepositSearch::Awaiting) => sleep(limits::DEPOSIT_MOMENT).await,
                (Found::Short, DepositSearch::Over) => return Err(shortfall(wallet, cost).await?),
            }
            // A slow look tells only of the moment at which it began.
            let may_yet_come = search.began.elapsed() < limits::DEPOSIT_DELAY;
            wallet.ledger.find_deposits().await?;
            // Read before the next plan. After it, another call may have found the deposit,
            // which is then neither expected nor in that plan.
            let expected = wallet.home.state.snapshot().await?.deposits.expects_one();
            deposits = if may_yet_come && expected {
                DepositSearch::Awaiting
            } else {
                DepositSearch::Over
            };
        }
        Err(Error::Busy)
    }
}

fn reserve_for(wallet: &Wallet, Cost { price, is_mostly_output, .. }: Cost) -> Result<Money> {
    if let Some(cap) = wallet.home.options.max_call.filter(|cap| price > *cap) {
        return Err(Error::CallCap { price, cap, is_mostly_output });
    }
    Ok(tier_for(wallet, price))
}

async fn shortfall(wallet: &Wallet, Cost { price, is_mostly_output, .. }: Cost) -> Result<Error> {
    let (home, lifetime) = (&wallet.home, wallet.home.identity.deployment.lifetime());
    let Totals { balance, pending, expired, out_of_reach, .. } =
        money::totals(home, &*home.state.snapshot().await?)?;
    if home.identity.holding.is_some() {
        return Ok(Device::up_to_date(wallet).await?.0.shortfall_of_a_holder(price, balance));
    }
    let shortfall =
        Shortfall { price, is_mostly_output, balance, pending, expired, out_of_reach, lifetime };
    Ok(Error::InsufficientFunds(shortfall))
}

/// The most that a call can cost, and whether a lower output cap would help much.
#[derive(Clone, Copy)]
struct Cost {
    price: Money,
    is_mostly_output: bool,
    tenure: Tenure,
}

impl Cost {
    fn of(quote: &Quote, is_for_mcp: bool) -> Self {
        let (price, is_long) = (quote.worst_case(), quote.kind == Kind::Paid(Api::PerCall));
        let tenure = match is_long || quote.session.is_some() {
            _ if is_for_mcp => Tenure::Nesting,
            true => Tenure::Long,
            false => Tenure::Brief,
        };
        Self { price, is_mostly_output: 2 * quote.output_price.nanos() > price.nanos(), tenure }
    }
}

/// How far a call that lacks the money has got in looking for a deposit.
#[derive(Clone, Copy)]
enum DepositSearch {
    NotBegun,
    Awaiting,
    Over,
}
