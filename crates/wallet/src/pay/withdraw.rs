//! `wallet withdraw`: carries out what [`Withdrawing`] decides, with real proofs, pages and look-ups.

use std::sync::Arc;

use futures_util::future::try_join_all;
use http::{HeaderMap, Method};
use parking_lot::Mutex;
use quietmeter_client::reply::Reply;
use quietmeter_credit::TicketId;
use quietmeter_protocol::api::{Code, PAYOUT_PATH, SLIPS_PATH};
use quietmeter_protocol::{
    Dollars, FilingOutcome, FilingReply, Generation, Money, Nullifier, PAYOUT_UNIT, Payee,
    PayoutOffer, PayoutReply, PayoutRequest, Voucher, reference_note,
};
use quietmeter_wallet_core::deposits::Rescan;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::lanes::{
    Action, Fate, Filed, IsFor, Lanes, Order, Payout, Plan, Proof, Reading, Refusal, Scene, Slip,
    Step, Withdrawing, lane_of,
};
use quietmeter_wallet_core::request::Request;
use quietmeter_wallet_core::salts;
use quietmeter_wallet_core::slip_pages::Place;
use quietmeter_wallet_core::stored::State;
use serde::de::DeserializeOwned;

use super::answer::Answer;
use super::deliver::{IfRunning, Outcome, offer};
use super::jobs::{self, Next};
use super::{free, lanes, money, settlement};
use crate::clock::now;
use crate::disk::leases::Lease;
use crate::limits;
use crate::net::gateways::{Found, Sought, refusal_in, stranger};
use crate::notes::{device, payouts};
use crate::platform::proving::by_groth16;
use crate::platform::{Instant, sleep, timeout};
use crate::wallet::Wallet;

const WHAT_IT_SHOWS: &str = "a payout tells the provider what you have spent in all, which is your \
     deposits less your payouts. If you have made only a few calls, that can point to them";

/// How an order has ended for sure: with its voucher, or with a refusal and the words for that.
type Ending = Result<Voucher, (Refusal, Error)>;

/// The payout to get a voucher for, if the payee has none yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WhichPayout {
    /// A new one, unless another copy of the wallet has made one for this payee, or an unfinished call has
    /// given this payee instead of another.
    Any,
    /// The one for that payee, and never a new one. Of the two vouchers, billing can redeem only one.
    InsteadOf(Payee),
}

impl Wallet {
    /// Turns `amount`, or with `None` all of the balance, into a voucher for the provider's billing.
    ///
    /// Each payee gets one payout, from all copies of the wallet together. After any failure or crash,
    /// the same call goes on where that one stopped, and once there is a voucher it returns that one.
    pub async fn withdraw(&self, amount: Option<Money>, payee: &Payee) -> Result<Voucher> {
        self.withdraw_as(amount, payee, WhichPayout::Any).await
    }

    /// As [`Self::withdraw`], saying `which` payout is meant if `payee` has none yet.
    pub async fn withdraw_as(
        &self,
        amount: Option<Money>,
        payee: &Payee,
        which: WhichPayout,
    ) -> Result<Voucher> {
        self.home.identity.check_is_the_owner()?;
        let is_whole =
            |it: Money| it > Money::ZERO && it.nanos().is_multiple_of(PAYOUT_UNIT.nanos());
        if !amount.is_none_or(is_whole) {
            return Err(Error::Input(format!("a payout is whole cents, from {PAYOUT_UNIT} up")));
        }
        let state = self.home.state.snapshot().await?;
        let is_known = state.lanes.withdrawal(payee).is_some()
            || saved_in_purses(self, &state, payee)?.is_some();
        let (instead_of, is_recalled) = match which {
            WhichPayout::InsteadOf(former) => (Some(former), false),
            WhichPayout::Any => (state.instead_of.get(payee).cloned(), true),
        };
        let order = Order { amount, payee: payee.clone(), instead_of, since: now() };
        if let Some(former) = &order.instead_of {
            self.save_instead_of(payee, Some(former)).await?;
            let ending = self.carry_out(order.clone()).await?;
            let is_moot = matches!(ending, Err((Refusal::NoPayout(_) | Refusal::HasAnother, _)));
            if is_moot || ending.is_ok() || !state.instead_of.contains_key(payee) {
                self.save_instead_of(payee, None).await?;
            }
            if is_recalled && !is_moot {
                self.home.options.say(format_args!(
                    "an earlier run gave {payee} instead of {former}, so nothing more is withdrawn. For a \
                     new payout, give another payee"
                ));
            }
            if !(is_recalled && is_moot) {
                return ending.map_err(|(_, error)| error);
            }
        }
        if !is_known {
            self.home.options.say(WHAT_IT_SHOWS);
        }
        self.carry_out(Order { instead_of: None, ..order }).await?.map_err(|(_, error)| error)
    }

    async fn save_instead_of(&self, payee: &Payee, former: Option<&Payee>) -> Result<()> {
        let (payee, former) = (payee.clone(), former.cloned());
        let save = move |state: &mut State| {
            match former {
                Some(former) => state.instead_of.insert(payee, former),
                None => state.instead_of.remove(&payee),
            };
            Ok(())
        };
        self.home.state.change(save).await
    }

    async fn carry_out(&self, order: Order) -> Result<Ending> {
        let (amount, payee) = (order.amount, &order.payee.clone());
        let mut run = Withdrawing::new(order, self.reader_of_salts());
        let cause = match Box::pin(self.fulfil(&mut run)).await {
            Err(cause) if cause.is_transient() || matches!(cause, Error::InProgress) => cause,
            outcome => return outcome,
        };
        let state = self.home.state.snapshot().await?;
        let saved = match state.pays_by_notes() {
            true => saved_in_purses(self, &state, payee)?
                .filter(|it| amount.is_none_or(|sum| sum == it.amount())),
            false => run.saved(&state.lanes).ok().flatten(),
        };
        let Some(voucher) = saved else { return Err(cause) };
        self.home.options.say(format_args!("this voucher may have lapsed since: {cause}"));
        Ok(Ok(voucher))
    }

    async fn fulfil(&self, run: &mut Withdrawing) -> Result<Ending> {
        self.look_for_deposits().await?;
        let (payee, mut proofs) = (run.order.payee.clone(), 0..limits::PROOFS_PER_PAYOUT);
        let mut is_by_notes = false;
        loop {
            let fee = self.up_to_date().await?.base_fee();
            if !is_by_notes && self.home.state.snapshot().await?.pays_by_notes() {
                if !self.was_used_by_lanes(&payee).await? {
                    return Box::pin(self.fulfil_from_purses(&run.order, fee)).await;
                }
                // Purses know nothing of that payout, which may have been redeemed.
                *run = Withdrawing::new(run.order.clone(), self.reader_of_salts());
                is_by_notes = true;
            }
            let Some((action, scene, _lease)) = self.decide(run, fee).await? else { continue };
            match action {
                Action::Work(_) => self.work_for(run, fee).await?,
                Action::Read(payee) => run.read(&payee, self.read_slips(&payee).await?),
                Action::CatchUpWith(slip) => self.catch_up_with(slip).await?,
                Action::CatchUpWithOldPayouts => {
                    self.catch_up_with_old_payouts(&scene).await?;
                    run.sought_old_payouts();
                }
                Action::Ask(slip, generation, search) => {
                    let fate = self.fate_of(&slip, generation, search, &scene).await?;
                    run.heard(&slip, fate, &scene);
                }
                Action::AskForNote(ticket, generation, search) => {
                    let note = reference_note(self.home.identity.secret.nullifier(ticket), &payee);
                    let found = self.find(note, generation, search, &scene).await?;
                    run.noted(ticket, !matches!(found, Found::NotSpent));
                }
                Action::AskForOffer if is_by_notes => {
                    return Box::pin(self.fulfil_from_purses(&run.order, fee)).await;
                }
                Action::AskForOffer => run.offered(self.offer_for(&run.order).await?),
                Action::Prove(payout, proof) => {
                    proofs.next().ok_or(Error::NoVoucher("the lanes kept changing".into()))?;
                    match proof {
                        _ if !self.assign(&payee, payout, proof).await? => {}
                        Proof::ForVoucher => self.pay_out(payout, &payee, fee).await?,
                        Proof::ForSlip(slip, place) => {
                            if slip.is_further && run.order.instead_of.is_none() {
                                self.say_it_is_the_same(slip.amount);
                            }
                            run.filed(slip, self.file(slip, (&payee, place), fee).await?);
                            // The lease keeps calls off the lane meanwhile, or the slip would be wasted.
                            run.read(&payee, self.read_slips(&payee).await?);
                        }
                    }
                }
                Action::Done(voucher) => return Ok(Ok(voucher)),
                Action::Refuse(refusal) => {
                    let error = self.error_for(refusal.clone(), &run.order, &scene).await?;
                    return Ok(Err((refusal, error)));
                }
            }
        }
    }

    async fn was_used_by_lanes(&self, payee: &Payee) -> Result<bool> {
        let state = self.home.state.snapshot().await?;
        Ok(state.notes_since > Some(0)
            && (state.lanes.withdrawal(payee).is_some()
                || self.read_slips(payee).await?.iter().any(Option::is_some)))
    }

    async fn fulfil_from_purses(&self, order: &Order, fee: Money) -> Result<Ending> {
        if self.home.state.snapshot().await?.notes_since > Some(0) {
            self.upkeep().await?;
        }
        let refusal = match payouts::withdraw(self, order).await? {
            Ok(voucher) => return Ok(Ok(voucher)),
            Err(refusal) => refusal,
        };
        let state = self.home.state.snapshot().await?;
        // No gateway gives that voucher again, but another process's slot may have it.
        if refusal == Refusal::Closed(order.payee.clone())
            && let Some(voucher) = saved_in_purses(self, &state, &order.payee)?
        {
            return Ok(Ok(voucher));
        }
        let totals = money::totals(&self.home, &state)?;
        let [balance, pending] = [totals.balance, totals.pending].map(|it| Dollars(it.into()));
        let error = match refusal.clone() {
            Refusal::Short(amount) => Error::Input(format!(
                "cannot withdraw {amount}: the balance is {balance} before the fees, and {pending} more is \
                 reserved by calls"
            )),
            Refusal::HeldUp => Error::NoVoucher(format!(
                "some of the money cannot be moved just now, and {pending} is reserved by spends that have \
                 not ended: let the calls finish, or take back signed spends with `quietmeter wallet cancel`"
            )),
            other => self.error_for(other, order, &jobs::scene(self, &state, fee)).await?,
        };
        Ok(Err((refusal, error)))
    }

    /// The next action, the scene that it follows from, and the lease of the lane that it proves.
    /// `None` if the wallet must search for deposits first.
    async fn decide(
        &self,
        run: &Withdrawing,
        fee: Money,
    ) -> Result<Option<(Action, Scene, Option<Lease>)>> {
        let decided = Arc::new(Mutex::new(None));
        let (run, latest) = (run.clone(), decided.clone());
        let plan = move |state: &State, scene: &Scene| {
            let action = run.next(&state.lanes, scene);
            let plan = match action {
                Action::Prove(it, _) => Plan::Pay { lane: lane_of(it.ticket), reserve: it.amount },
                _ => Plan::Nothing,
            };
            *latest.lock() = Some((action, scene.clone()));
            Ok(plan)
        };
        let lease = match jobs::next(self, fee, plan).await? {
            Next::Pay { lease, .. } => Some(lease),
            _ => None,
        };
        Ok(decided.lock().take().map(|(action, scene)| (action, scene, lease)))
    }

    /// Does jobs until `run` has something else to do.
    async fn work_for(&self, run: &Withdrawing, fee: Money) -> Result<()> {
        let own = run.clone();
        let plan = move |lanes: &Lanes, scene: &Scene| match own.next(lanes, scene) {
            Action::Work(plan) => plan,
            _ => Plan::Nothing,
        };
        let Err(cause) = jobs::work_through(self, plan).await else { return Ok(()) };
        let state = self.home.state.snapshot().await?;
        let (lanes, scene) = (&state.lanes, jobs::scene(self, &state, fee));
        let waits_for_money = matches!(cause, Error::InProgress)
            && !lanes.is_behind()
            && lanes.tied_up(&scene) > 0
            && run.saved(lanes) == Ok(None);
        Err(if waits_for_money { held_up(&run.order, lanes, &scene) } else { cause })
    }

    fn reader_of_salts(&self) -> IsFor {
        let wallet = self.clone();
        Arc::new(move |ticket, claim, payee| {
            let identity = &wallet.home.identity;
            salts::payout::is_for(
                &identity.secret,
                ticket,
                claim,
                payout_request(payee).digest(&identity.id),
            )
        })
    }

    async fn read_slips(&self, payee: &Payee) -> Result<Reading> {
        let read = |number| async move {
            let place = Place::new(&self.home.identity.secret, payee, number);
            let Some(filed) = self.home.gateways.read_page(place.name, 0).await? else {
                return Ok(None);
            };
            place.open(&filed.page).map(Some).ok_or_else(|| used_up(payee))
        };
        let slips = try_join_all((0..limits::SLIP_PLACES).map(read)).await?;
        Ok(slips.try_into().expect("each place was read"))
    }

    async fn catch_up_with(&self, slip: Slip) -> Result<()> {
        self.home.options.say("another copy of this wallet has used this reference: catching up");
        let fall_behind = move |state: &mut State| {
            state.lanes.catch_up_with(slip);
            state.deposits.ask_for(Rescan::Everything);
            Ok(())
        };
        self.home.state.change(fall_behind).await
    }

    /// Most wallets that do this have no other copy, so its search of the tree holds up no call.
    async fn catch_up_with_old_payouts(&self, &Scene { epoch, .. }: &Scene) -> Result<()> {
        if !self.home.state.snapshot().await?.deposits.has_searched_all() {
            let reopen = |state: &mut State| {
                state.deposits.reopen_search();
                Ok(())
            };
            self.home.state.change(reopen).await?;
            self.ledger.find_deposits().await?;
        }
        self.home.state.note(move |lanes| lanes.catch_up_with_old_payouts(epoch)).await
    }

    /// Looks up a nullifier that is no lane's, and waits while its spend is running.
    async fn find(
        &self,
        nullifier: Nullifier,
        generation: Generation,
        search: Filed,
        scene: &Scene,
    ) -> Result<Found> {
        let sought = Sought { nullifier, generation: scene.name_of(generation) };
        let (epochs, began) = (jobs::epochs_of(self, search, scene), Instant::now());
        while began.elapsed() < limits::SETTLE_TIME {
            match self.home.gateways.look_up(sought, epochs).await? {
                Found::InProgress => sleep(limits::LOOK_AGAIN).await,
                found => return Ok(found),
            }
        }
        Err(Error::InProgress)
    }

    async fn fate_of(
        &self,
        slip: &Slip,
        generation: Generation,
        search: Filed,
        scene: &Scene,
    ) -> Result<Fate> {
        let (identity, ticket) = (&self.home.identity, slip.ticket);
        match self.find(identity.secret.nullifier(ticket), generation, search, scene).await? {
            Found::NotSpent | Found::InProgress => Ok(Fate::Unspent),
            Found::PaidOut(_) => Ok(Fate::PaidOut),
            Found::Settled(signed, _) => {
                identity.open(ticket, &signed, &self.home.refund_key(generation).await?)?;
                // Only its salt tells a redeemed payout from a call that used up its lane.
                let emptied = salts::payout::emptied_by(&identity.secret, ticket, &signed.refund);
                let is_redeemed = emptied.is_some_and(|claim| claim.is_marked || slip.is_further);
                Ok(if is_redeemed { Fate::Redeemed } else { Fate::Dead })
            }
        }
    }

    /// The largest new payout for `order`. A reference that looks like another is refused only here, since an
    /// earlier release may have made a payout for it.
    pub(crate) async fn offer_for(&self, order: &Order) -> Result<Money> {
        if let Some(spelt) = order.payee.unmasked() {
            return Err(Error::Input(format!(
                "nothing was withdrawn, since the reference has characters that do not show as what they \
                 are: {spelt}. Type it in place of pasting it"
            )));
        }
        self.largest_payout().await
    }

    pub(crate) async fn largest_payout(&self) -> Result<Money> {
        let request = Request::new(Method::GET, PAYOUT_PATH, &HeaderMap::new(), <_>::default())?;
        let mut answer = free::call(self, &request).await?;
        let body = answer.bytes().await?;
        let offer = serde_json::from_slice(&body).map(|PayoutOffer { most }| most);
        offer.map_err(|_| match refusal_in(&body) {
            Some(refusal) => Error::Refused(refusal),
            None => Error::Unreachable(stranger(answer.status)),
        })
    }

    async fn assign(&self, payee: &Payee, payout: Payout, proof: Proof) -> Result<bool> {
        let (leases, payee) = (self.home.lane_leases.clone(), payee.clone());
        let assign = move |state: &mut State| {
            Ok(!leases.is_taken_over(lane_of(payout.ticket))
                && state.lanes.assign(&payee, payout, proof))
        };
        self.home.state.change(assign).await
    }

    /// Sends a slip, and returns whether a gateway has said that it is filed.
    async fn file(&self, slip: Slip, (payee, place): (&Payee, usize), fee: Money) -> Result<bool> {
        let identity = &self.home.identity;
        let body = Place::new(&identity.secret, payee, place).filing(&slip).to_bytes();
        let request = Request::new(Method::POST, SLIPS_PATH, &HeaderMap::new(), body.into())?;
        match self.prove(slip.ticket, &request, fee).await {
            Outcome::Answered(reply, _) => {
                let FilingReply { outcome } = self.read_json(reply).await?;
                Ok(outcome == FilingOutcome::Filed)
            }
            Outcome::Failed(cause, _) if !calls_for_a_new_proof(&cause) => {
                if !cause.is_transient() {
                    let payee = payee.clone();
                    self.home.state.note(move |lanes| lanes.abandon_withdrawal(&payee)).await?;
                }
                Err(cause)
            }
            _ => Ok(false),
        }
    }

    /// Asks for the voucher. What became of that is in the lanes afterwards.
    async fn pay_out(
        &self,
        Payout { ticket, amount }: Payout,
        payee: &Payee,
        fee: Money,
    ) -> Result<()> {
        match self.prove(ticket, &payout_request(payee), fee).await {
            Outcome::Answered(reply, sent) => {
                let reply: PayoutReply = self.read_json(reply).await?;
                self.check_voucher(&reply.voucher, (sent.generation.unwrap_or(0), amount, payee))
                    .await?;
                settlement::paid_out(self, ticket, None, Some(reply)).await.map(drop)
            }
            Outcome::Failed(cause, _) if !calls_for_a_new_proof(&cause) => {
                match self.home.state.snapshot().await?.lanes.binding_withdrawal(payee) {
                    Some(_) => Err(Error::NoVoucher(cause.to_string())),
                    None => Err(cause),
                }
            }
            _ => Ok(()),
        }
    }

    async fn prove(&self, ticket: TicketId, request: &Request, fee: Money) -> Outcome {
        let step = Step::PayOut { lane: lane_of(ticket) };
        let outcome = offer(
            by_groth16(lanes::prove(self, step, fee, request)).await,
            fee,
            None,
            IfRunning::Wait,
        )
        .await;
        if matches!(outcome, Outcome::Settled(..) | Outcome::Overtaken) {
            // A gateway also says that a ticket was paid out when the root is stale.
            self.forget();
        }
        outcome
    }

    pub(crate) async fn read_json<T: DeserializeOwned>(&self, reply: Reply) -> Result<T> {
        let mut answer = Answer::new(self, reply, None).await;
        let read = async {
            let mut body = Vec::new();
            while let Some(chunk) =
                answer.chunk().await?.filter(|_| body.len() < limits::REFUSAL_BYTES)
            {
                body.extend(chunk);
            }
            Ok::<_, Error>(body)
        };
        let body = timeout(limits::READ_TIME, read).await;
        let body = body.ok().and_then(Result::ok).ok_or_else(|| bad_answer("broke off"))?;
        serde_json::from_slice(&body).map_err(|_| bad_answer("holds none"))
    }

    pub(crate) async fn check_voucher(
        &self,
        voucher: &Voucher,
        asked: (Generation, Money, &Payee),
    ) -> Result<()> {
        let mut key = self.home.notices(0).await?.voucher_key(voucher.generation());
        if key.is_none() {
            key = self.home.fetch_notices().await?.voucher_key(voucher.generation());
        }
        if key.is_none_or(|key| voucher.verify(&self.home.identity.id, &key).is_err()) {
            return Err(bad_answer("has a false signature"));
        }
        match (voucher.generation(), voucher.amount(), voucher.payee()) == asked {
            true => Ok(()),
            false => Err(bad_answer("is for something else")),
        }
    }

    fn say_it_is_the_same(&self, amount: Money) {
        self.home.options.say(format_args!(
            "this wallet or a copy has withdrawn {amount} already: this is a voucher for that same \
             payout, which is paid only once. For a new one, run this again with another payee"
        ));
    }

    async fn error_for(&self, refusal: Refusal, order: &Order, scene: &Scene) -> Result<Error> {
        let (lanes, payee) = (&self.home.state.snapshot().await?.lanes, &order.payee);
        Ok(Error::Input(match refusal {
            Refusal::OtherAmount(payee, amount) => format!(
                "the payout for {payee} is of {amount}. Give that amount for its voucher, or ask the \
                 provider for another reference"
            ),
            Refusal::Closed(payee) => format!(
                "the payout for {payee} was redeemed already, or its credit is past its lifetime, so \
                 no gateway gives a voucher for it again"
            ),
            Refusal::NoPayout(former) => format!(
                "there is no payout for {}, so nothing was withdrawn. If it has lapsed, its money \
                 is back in the balance, and can be withdrawn without --instead-of",
                former.unmasked().unwrap_or_else(|| former.to_string())
            ),
            Refusal::HasAnother => format!("there is a payout for {payee} already"),
            Refusal::UsedUp(payee) => return Ok(used_up(&payee)),
            Refusal::Unclear(amounts) => format!(
                "nothing was withdrawn, since {payee} may be a reference of a payout that an earlier \
                 release has made: {}. For the voucher of that one, give its first reference as \
                 --instead-of. For a new payout, give another reference and another amount",
                Vec::from_iter(amounts.iter().map(Money::to_string)).join(", ")
            ),
            Refusal::TooLarge(most) => format!("the provider pays out at most {most} at a time"),
            Refusal::HeldUp => return Ok(held_up(order, lanes, scene)),
            Refusal::Short(amount) => {
                let (free, tied_up) = (lanes.most_payable(scene), lanes.tied_up(scene));
                if tied_up > 0 && free.nanos() + tied_up >= amount.nanos() {
                    return Ok(held_up(order, lanes, scene));
                }
                let totals = lanes.totals(scene.epoch, scene.lifetime);
                let [balance, pending] =
                    [totals.balance, totals.pending].map(|it| Dollars(it.into()));
                format!(
                    "cannot withdraw {amount}: of a balance of {balance}, {free} is free after the \
                     fees, and {pending} more is reserved by calls"
                )
            }
        }))
    }
}

fn saved_in_purses(wallet: &Wallet, state: &State, payee: &Payee) -> Result<Option<Voucher>> {
    Ok(device::saved(&wallet.home, state)?.iter().find_map(|it| it.voucher(payee).cloned()))
}

/// Why money that the wallet has cannot be withdrawn just now.
fn held_up(order: &Order, lanes: &Lanes, scene: &Scene) -> Error {
    if let Some(out_of_reach) = lanes.awaited_from_a_newer_state(scene) {
        return Error::OutOfReach(out_of_reach);
    }
    let tied_up = Dollars(lanes.tied_up(scene).into());
    Error::NoVoucher(match lanes.failed_since(order.since) {
        true => format!("the provider's store cannot be reached, which holds up {tied_up}"),
        false => format!(
            "{tied_up} is held up by spends that have not ended: let the calls finish, or take back \
             signed spends with `quietmeter wallet cancel`"
        ),
    })
}

fn used_up(payee: &Payee) -> Error {
    Error::Input(format!(
        "nothing was withdrawn, since {payee} has been used too often, or for a payout whose voucher \
         this copy of the wallet cannot get. If no other copy has that voucher, ask the provider for \
         another reference"
    ))
}

fn bad_answer(cause: &str) -> Error {
    Error::NoVoucher(format!("the gateway's answer {cause}"))
}

fn calls_for_a_new_proof(cause: &Error) -> bool {
    matches!(cause.code(), Some(Code::StaleRoot | Code::GenerationEnded))
}

pub(crate) fn payout_request(payee: &Payee) -> Request {
    let body = serde_json::to_vec(&PayoutRequest { payee: payee.clone() });
    Request::post(PAYOUT_PATH, body.expect("it is plain data")).expect("it is valid")
}
