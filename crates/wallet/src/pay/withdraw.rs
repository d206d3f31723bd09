//! `wallet withdraw`: gathers an amount in one lane, pays that out, and keeps the voucher.

mod choice;
mod references;
pub(super) mod salts;

use http::{HeaderMap, Method};
use quietmeter_credit::TicketId;
use quietmeter_protocol::api::{Code, PAYOUT_PATH};
use quietmeter_protocol::{
    Dollars, Money, PAYOUT_UNIT, Payee, PayoutOffer, PayoutReply, PayoutRequest, Voucher,
};

pub use self::choice::WhichPayout;
use self::choice::{Choice, Order};
use super::answer::{Answer, Reply};
use super::deliver::{IfRunning, Outcome, spend};
use super::jobs::{self, Next};
use super::{free, settlement};
use crate::clock::now;
use crate::core::lanes::{FoundPayout, Lanes, Plan, Scene, Step};
use crate::disk::state::State;
use crate::error::{Error, Result};
use crate::limits;
use crate::net::gateways::{refusal_in, stranger};
use crate::request::Request;
use crate::wallet::Wallet;

const WHAT_IT_SHOWS: &str = "a payout tells the provider what you have spent in all, which is your \
     deposits less your payouts. If you have made only a few calls, that can point to them";

impl Wallet {
    /// Turns `amount`, or with `None` all of the balance, into a voucher for the provider's billing.
    ///
    /// Each payee gets one payout. After any failure or crash, the same call goes on where that one
    /// stopped, and once there is a voucher it returns that one.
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
        let is_whole =
            |it: Money| it > Money::ZERO && it.nanos().is_multiple_of(PAYOUT_UNIT.nanos());
        if !amount.is_none_or(is_whole) {
            return Err(Error::Input(format!("a payout is whole cents, from {PAYOUT_UNIT} up")));
        }
        let order = Order { amount, payee: payee.clone(), which, since: now() };
        if order.may_be_new(&self.home.state.snapshot().await?.lanes) {
            self.home.options.say(WHAT_IT_SHOWS);
        }
        let cause = match self.fulfil(&order).await {
            Err(cause) if cause.is_transient() || matches!(cause, Error::InProgress) => cause,
            outcome => return outcome,
        };
        let Some(voucher) = order.saved(&self.home.state.snapshot().await?.lanes)? else {
            return Err(cause);
        };
        self.home.options.say(format_args!("this voucher may have lapsed since: {cause}"));
        Ok(voucher)
    }

    /// Each round chooses afresh, since a switch or another copy's spends can change what is meant.
    async fn fulfil(&self, order: &Order) -> Result<Voucher> {
        self.look_for_deposits().await?;
        self.look_for_other_copies_deposits(order).await?;
        self.rule_out_further_references(order).await?;
        let (mut fell_short, mut witnesses, mut is_witnessed) = (None, Vec::new(), false);
        for _ in 0..2 * limits::SPENDS_PER_CALL {
            self.prepare_payout(order).await?;
            let fee = self.up_to_date().await?.base_fee();
            let state = self.home.state.snapshot().await?;
            if let Some(voucher) = order.saved(&state.lanes)? {
                return Ok(voucher);
            }
            let scene = jobs::scene(self, &state, fee);
            let sum = match order.choose(&state.lanes, &scene)? {
                Choice::Begun(sum) => sum,
                Choice::Existing(..) if !is_witnessed => {
                    self.spend_witness(state.lanes.witnesses(&scene).first().copied()).await?;
                    is_witnessed = true;
                    continue;
                }
                Choice::Existing(ticket, sum) => {
                    self.name_payout(order, ticket, sum).await?;
                    continue;
                }
                Choice::New(sum) => {
                    if witnesses.is_empty() {
                        witnesses = state.lanes.witnesses(&scene);
                    }
                    self.check_new(sum, order, fee).await?
                }
            };
            let (own, grounds, witnesses) =
                (order.clone(), order.grounds(&state.lanes), witnesses.clone());
            let plan = move |lanes: &Lanes, scene: &Scene| match own.grounds(lanes) == grounds {
                true => match lanes.plan_payout(&own.payee, sum, own.since, scene) {
                    // No fee is wasted on a payout that cannot be made.
                    Plan::Nothing => Plan::Nothing,
                    plan => lanes.witnessed(plan, &witnesses, scene),
                },
                false => Plan::Nothing,
            };
            match jobs::work_through(self, plan.clone()).await {
                Err(Error::InProgress) => return Err(self.short_of(sum, order, fee).await?),
                worked => worked?,
            };
            match jobs::next(self, fee, move |state, scene| Ok(plan(&state.lanes, scene))).await? {
                Next::Pay { lane, lease: _lease, .. } => {
                    let (step, payee) = (Step::PayOut { lane }, order.payee.clone());
                    let leases = self.home.lane_leases.clone();
                    let assign =
                        self.home.state.change(move |it| match leases.is_taken_over(lane) {
                            true => Ok(None),
                            false => Ok(it.lanes.assign(&payee, lane, sum)),
                        });
                    if let Some(ticket) = assign.await? {
                        self.pay_out((step, ticket), fee, sum, order.payee.clone()).await?;
                    }
                }
                Next::Nothing if fell_short.replace((sum, grounds)) == Some((sum, grounds)) => {
                    return Err(self.short_of(sum, order, fee).await?);
                }
                Next::Nothing | Next::Run(_) | Next::Wait => {}
            }
        }
        let saved = order.saved(&self.home.state.snapshot().await?.lanes)?;
        saved.ok_or(Error::NoVoucher("the lanes kept changing".into()))
    }

    /// A further reference would otherwise leave no trace for a snapshot to find.
    async fn spend_witness(&self, witness: Option<TicketId>) -> Result<()> {
        let plan = move |lanes: &Lanes, scene: &Scene| {
            lanes.witnessed(lanes.before_payout(scene), witness.as_slice(), scene)
        };
        jobs::work_through(self, plan).await.map(drop)
    }

    /// A snapshot that held no money has no witness to a payout that it missed. It has missed a deposit, though.
    async fn look_for_other_copies_deposits(&self, order: &Order) -> Result<()> {
        let state = self.home.state.snapshot().await?;
        if order.may_be_new(&state.lanes) && !state.deposits.has_searched_all() {
            let reopen = |state: &mut State| {
                state.deposits.reopen_search();
                Ok(())
            };
            self.home.state.change(reopen).await?;
            self.ledger.find_deposits().await?;
        }
        Ok(())
    }

    /// Brings the lanes up to what [`Order::choose`] needs. It asks about no unspent ticket, whose later
    /// spend the provider could tie to this customer.
    async fn prepare_payout(&self, order: &Order) -> Result<()> {
        let own = order.clone();
        let catch_up = move |lanes: &Lanes, scene: &Scene| match lanes.before_payout(scene) {
            Plan::Nothing => {
                let mut checks =
                    own.payees().filter_map(|it| lanes.check_payout(it, own.since, scene));
                checks.next().unwrap_or(Plan::Nothing)
            }
            plan => plan,
        };
        jobs::work_through(self, catch_up).await?;
        self.recognise_payouts(order).await?;
        // One that has been redeemed since then says whom it paid.
        let own = order.clone();
        let check = move |lanes: &Lanes, scene: &Scene| {
            let mut tickets = own.candidates(lanes).into_iter().map(|it| it.ticket);
            tickets.find_map(|it| lanes.check_ticket(it, own.since, scene)).unwrap_or(Plan::Nothing)
        };
        jobs::work_through(self, check).await?;
        self.recognise_payouts(order).await?;
        if order.amount.is_none() && order.may_be_new(&self.home.state.snapshot().await?.lanes) {
            let since = now();
            match jobs::work_through(self, move |lanes, scene| lanes.gather_all(since, scene)).await
            {
                // The choice names the calls that are in the way.
                Ok(_) | Err(Error::InProgress) => self.recognise_payouts(order).await?,
                Err(cause) => return Err(cause),
            }
        }
        Ok(())
    }

    /// Finds the payouts that another copy has made for the payees of `order`.
    async fn recognise_payouts(&self, order: &Order) -> Result<()> {
        let (identity, state) = (&self.home.identity, self.home.state.snapshot().await?);
        for payee in order.payees() {
            let digest = payout_request(payee)?.digest(&identity.id);
            let is_it = |it: &FoundPayout| {
                let is_first = |claim| salts::is_for(&identity.secret, it.ticket, &claim, digest);
                it.marked.is_some_and(is_first) || it.paid_to.is_some_and(|paid| paid.is(payee))
            };
            let found = state.lanes.found_payouts().find(is_it);
            if let Some(FoundPayout { ticket, amount, .. }) = found {
                let payee = payee.clone();
                self.home
                    .state
                    .note(move |lanes| lanes.name_payout(&payee, ticket, amount))
                    .await?;
            }
        }
        Ok(())
    }

    async fn name_payout(&self, order: &Order, ticket: TicketId, amount: Money) -> Result<()> {
        if order.which == WhichPayout::Any {
            self.home.options.say(format_args!(
                "another copy of this wallet has withdrawn {amount}: this is a voucher for that same \
                 payout, which is paid only once. For a new one, run this again with another payee \
                 and --new"
            ));
        }
        let payee = order.payee.clone();
        self.home.state.note(move |lanes| lanes.name_payout(&payee, ticket, amount)).await
    }

    /// Sees that a new payout of `amount` can be made, so that no fee is wasted.
    async fn check_new(&self, amount: Money, order: &Order, fee: Money) -> Result<Money> {
        let most = self.largest_payout().await?;
        match amount {
            Money::ZERO => Err(self.short_of(PAYOUT_UNIT, order, fee).await?),
            _ if amount > most => {
                Err(Error::Input(format!("the provider pays out at most {most} at a time")))
            }
            _ => Ok(amount),
        }
    }

    async fn largest_payout(&self) -> Result<Money> {
        let request = Request::new(Method::GET, PAYOUT_PATH, &HeaderMap::new(), <_>::default())?;
        let mut answer = free::call(self, &request).await?;
        let body = answer.bytes().await?;
        let offer = serde_json::from_slice(&body).map(|PayoutOffer { most }| most);
        offer.map_err(|_| match refusal_in(&body) {
            Some(refusal) => Error::Refused(refusal),
            None => Error::Unreachable(stranger(answer.status)),
        })
    }

    async fn short_of(&self, amount: Money, order: &Order, fee: Money) -> Result<Error> {
        let state = self.home.state.snapshot().await?;
        let scene = jobs::scene(self, &state, fee);
        let (free, tied_up) = (state.lanes.most_payable(&scene), state.lanes.tied_up(&scene));
        if tied_up > 0 && free.nanos() + tied_up >= amount.nanos() {
            return Ok(order.held_up(&state.lanes, &scene));
        }
        let totals = state.lanes.totals(scene.epoch, scene.lifetime);
        let [balance, pending] = [totals.balance, totals.pending].map(|it| Dollars(it.into()));
        Ok(Error::Input(format!(
            "cannot withdraw {amount}: of a balance of {balance}, {free} is free after the fees, and \
             {pending} more is reserved by calls"
        )))
    }

    /// One spend. What became of it is in the lanes afterwards.
    async fn pay_out(
        &self,
        (step, ticket): (Step, TicketId),
        fee: Money,
        amount: Money,
        payee: Payee,
    ) -> Result<()> {
        let request = payout_request(&payee)?;
        let cause = match spend(self, step, fee, &request, IfRunning::Wait).await {
            Outcome::Answered(reply, sent) => {
                let generation = sent.generation.unwrap_or(0);
                let reply = self.read_voucher(reply).await?;
                let voucher = &reply.voucher;
                if (voucher.generation(), voucher.amount(), voucher.payee())
                    != (generation, amount, &payee)
                {
                    return Err(Error::NoVoucher("the gateway's is for something else".into()));
                }
                return settlement::paid_out(self, ticket, None, Some(reply)).await.map(drop);
            }
            Outcome::Settled(..) | Outcome::Overtaken => {
                // A gateway also says that a ticket was paid out when the root is stale.
                self.forget();
                return Ok(());
            }
            Outcome::Failed(cause, _) => cause,
        };
        let own = payee.clone();
        self.home.state.note(move |lanes| lanes.abandon_withdrawal(&own)).await?;
        let is_in_doubt = self.home.state.snapshot().await?.lanes.withdrawal(&payee).is_some();
        match cause.code() {
            Some(Code::StaleRoot | Code::GenerationEnded) => Ok(()),
            _ if is_in_doubt => Err(Error::NoVoucher(cause.to_string())),
            _ => Err(cause),
        }
    }

    async fn read_voucher(&self, reply: Reply) -> Result<PayoutReply> {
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
        let bad = |cause: &str| Error::NoVoucher(format!("the gateway's answer {cause}"));
        let body = tokio::time::timeout(limits::READ_TIME, read).await;
        let body = body.ok().and_then(Result::ok).ok_or_else(|| bad("broke off"))?;
        let reply: PayoutReply = serde_json::from_slice(&body).map_err(|_| bad("holds none"))?;
        let voucher = &reply.voucher;
        let mut key = self.home.notices(0).await?.voucher_key(voucher.generation());
        if key.is_none() {
            key = self.home.fetch_notices().await?.voucher_key(voucher.generation());
        }
        let is_signed = key.is_some_and(|key| voucher.verify(&self.home.identity.id, &key).is_ok());
        is_signed.then_some(reply).ok_or_else(|| bad("has a false signature"))
    }
}

fn payout_request(payee: &Payee) -> Result<Request> {
    let body = serde_json::to_vec(&PayoutRequest { payee: payee.clone() });
    Request::post(PAYOUT_PATH, body.expect("it is plain data"))
}
