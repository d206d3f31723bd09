//! `wallet withdraw`: gathers an amount in one lane, pays that out, and keeps the voucher.

use http::{HeaderMap, Method};
use quietmeter_credit::TicketId;
use quietmeter_protocol::api::{Code, PAYOUT_PATH};
use quietmeter_protocol::{
    Dollars, Money, PAYOUT_UNIT, Payee, PayoutOffer, PayoutReply, PayoutRequest, Voucher,
};

use super::answer::{Answer, Reply};
use super::deliver::{IfRunning, Outcome, spend};
use super::jobs::{self, Next};
use super::{free, settlement};
use crate::clock::now;
use crate::core::lanes::{Lanes, Plan, Scene, Step};
use crate::error::{Error, Result};
use crate::limits;
use crate::net::gateways::{refusal_in, stranger};
use crate::request::Request;
use crate::wallet::Wallet;

const WHAT_IT_SHOWS: &str = "a payout tells the provider what you have spent in all, which is your \
     deposits less your payouts. If you have made only a few calls, that can point to them";

impl Wallet {
    /// Turns `amount`, or with `None` all that it can, into a voucher for the provider's billing.
    ///
    /// Each payee gets one payout. After any failure or crash, the same call goes on where that one
    /// stopped, and once there is a voucher it returns that one.
    pub async fn withdraw(&self, mut amount: Option<Money>, payee: &Payee) -> Result<Voucher> {
        let is_whole =
            |it: Money| it > Money::ZERO && it.nanos().is_multiple_of(PAYOUT_UNIT.nanos());
        if !amount.is_none_or(is_whole) {
            return Err(Error::Input(format!("a payout is whole cents, from {PAYOUT_UNIT} up")));
        }
        let (since, lanes) = (now(), self.home.state.snapshot().await?.lanes.clone());
        if lanes.withdrawal(payee).is_none() {
            self.home.options.say(WHAT_IT_SHOWS);
        }
        match (self.prepare_payout(amount.is_none()).await, saved(&lanes, amount, payee)?) {
            (Err(cause), Some(voucher)) if cause.is_transient() => {
                self.home.options.say(format_args!("this voucher may have lapsed since: {cause}"));
                return Ok(voucher);
            }
            (prepared, _) => prepared?,
        }
        for _ in 0..2 * limits::SPENDS_PER_CALL {
            let (fee, state) =
                (self.up_to_date().await?.base_fee(), self.home.state.snapshot().await?);
            if let Some(voucher) = saved(&state.lanes, amount, payee)? {
                return Ok(voucher);
            }
            let scene = jobs::scene(self, &state, fee);
            let (payee, sum) =
                (payee.clone(), self.choose(&state.lanes, &scene, amount, payee).await?);
            amount = Some(sum);
            let own = payee.clone();
            let plan =
                move |lanes: &Lanes, scene: &Scene| lanes.plan_payout(&own, sum, since, scene);
            jobs::work_through(self, plan.clone()).await?;
            match jobs::next(self, fee, move |state, scene| Ok(plan(&state.lanes, scene))).await? {
                Next::Pay { lane, lease: _lease, .. } => {
                    let step = Step::PayOut { lane };
                    let own = payee.clone();
                    let assign =
                        self.home.state.change(move |it| Ok(it.lanes.assign(&own, lane, sum)));
                    if let Some(ticket) = assign.await? {
                        self.pay_out((step, ticket), fee, sum, payee).await?;
                    }
                }
                Next::Nothing => return Err(self.short_of(sum, fee).await?),
                Next::Run(_) | Next::Wait => {}
            }
        }
        let state = self.home.state.snapshot().await?;
        saved(&state.lanes, amount, payee)?
            .ok_or(Error::NoVoucher("the lanes kept changing".into()))
    }

    /// Makes the payout for `old` one for `new`, so that [`Self::withdraw`] gets a voucher for that.
    /// Of the two vouchers, billing can redeem only one.
    pub async fn change_payee(&self, old: &Payee, new: &Payee) -> Result<()> {
        let (old, new) = (old.clone(), new.clone());
        let change = move |lanes: &mut Lanes| {
            match (lanes.withdrawal(&old), lanes.withdrawal(&new)) {
                (Some(_), None) => lanes.reassign(&old, &new),
                // An earlier run has done it.
                (None, Some(_)) => {}
                (None, None) => return Err(Error::Input(format!("there is no payout for {old}"))),
                _ => return Err(Error::Input(format!("there is a payout for {new} already"))),
            }
            Ok(())
        };
        self.home.state.change(move |state| change(&mut state.lanes)).await
    }

    /// It asks about no unspent ticket, whose later spend the provider could tie to this customer.
    async fn prepare_payout(&self, collects: bool) -> Result<()> {
        self.look_for_deposits().await?;
        let since = now();
        let prepare = move |lanes: &Lanes, scene: &Scene| match lanes.before_payout(scene) {
            Plan::Nothing if collects => lanes.collect(since, scene),
            plan => plan,
        };
        jobs::work_through(self, prepare).await.map(drop)
    }

    /// The amount. For a new payout, it first sees that one can be made, so that no fee is wasted.
    async fn choose(
        &self,
        lanes: &Lanes,
        scene: &Scene,
        asked: Option<Money>,
        payee: &Payee,
    ) -> Result<Money> {
        if let Some(begun) = lanes.withdrawal(payee) {
            if lanes.can_prove(begun, scene) {
                return Ok(begun.amount);
            }
            return Err(Error::Input(format!(
                "the payout for {payee} was redeemed already, or is older than the credit's \
                 lifetime, so no gateway gives its voucher again"
            )));
        }
        if let Some(amount) =
            lanes.unclaimed_payouts(scene).find(|it| asked.is_none_or(|a| a == *it))
        {
            self.home.options.say(format_args!(
                "another copy of this wallet has withdrawn {amount}: this is a voucher for that same \
                 payout, which is paid only once. For a new one, run this again with another payee"
            ));
            return Ok(amount);
        }
        let (amount, most) =
            (asked.unwrap_or(lanes.most_payable(scene)), self.largest_payout().await?);
        match amount {
            Money::ZERO => Err(self.short_of(PAYOUT_UNIT, scene.fee).await?),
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
            Some(refusal) if refusal.code == Code::UnknownRoute => {
                Error::Input("this provider's gateways run a release that has no payouts".into())
            }
            Some(refusal) => Error::Refused(refusal),
            None => Error::Unreachable(stranger(answer.status)),
        })
    }

    async fn short_of(&self, amount: Money, fee: Money) -> Result<Error> {
        let state = self.home.state.snapshot().await?;
        let scene = jobs::scene(self, &state, fee);
        let totals = state.lanes.totals(scene.epoch, scene.lifetime);
        let [balance, pending] = [totals.balance, totals.pending].map(|it| Dollars(it.into()));
        Ok(Error::Input(format!(
            "cannot withdraw {amount}: of a balance of {balance}, {} is free after the fees, and \
             {pending} more is reserved by calls",
            state.lanes.most_payable(&scene)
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
        let body = serde_json::to_vec(&PayoutRequest { payee: payee.clone() });
        let request = Request::post(PAYOUT_PATH, body.expect("it is plain data"))?;
        let cause = match spend(self, step, fee, &request, IfRunning::Wait).await {
            Outcome::Answered(reply, sent) => {
                let generation = sent.generation.unwrap_or(0);
                let voucher = self.read_voucher(reply).await?;
                if (voucher.generation(), voucher.amount(), voucher.payee())
                    != (generation, amount, &payee)
                {
                    return Err(Error::NoVoucher("the gateway's is for something else".into()));
                }
                return settlement::paid_out(self, ticket, Some(voucher)).await.map(drop);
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

    async fn read_voucher(&self, reply: Reply) -> Result<Voucher> {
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
        let PayoutReply { voucher } =
            serde_json::from_slice(&body).map_err(|_| bad("holds none"))?;
        let mut key = self.home.notices(0).await?.voucher_key(voucher.generation());
        if key.is_none() {
            key = self.home.fetch_notices().await?.voucher_key(voucher.generation());
        }
        let is_signed = key.is_some_and(|key| voucher.verify(&self.home.identity.id, &key).is_ok());
        is_signed.then_some(voucher).ok_or_else(|| bad("has a false signature"))
    }
}

/// The voucher that `payee` has already.
fn saved(lanes: &Lanes, asked: Option<Money>, payee: &Payee) -> Result<Option<Voucher>> {
    match lanes.withdrawal(payee) {
        Some(begun) if asked.is_some_and(|asked| asked != begun.amount) => {
            Err(Error::Input(format!(
                "the payout for {payee} is of {}. Give that amount for its voucher, or ask the provider \
             for another reference",
                begun.amount
            )))
        }
        begun => Ok(begun.and_then(|it| it.voucher.clone())),
    }
}
