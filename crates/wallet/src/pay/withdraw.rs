//! `wallet withdraw`: which payout an order means, and the words for how it has ended.

use http::{HeaderMap, Method};
use quietmeter_client::reply::Reply;
use quietmeter_protocol::api::PAYOUT_PATH;
use quietmeter_protocol::{
    Dollars, Generation, Money, PAYOUT_UNIT, Payee, PayoutOffer, PayoutRequest, Voucher,
};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::money::{Order, Refusal};
use quietmeter_wallet_core::request::Request;
use quietmeter_wallet_core::stored::State;
use serde::de::DeserializeOwned;

use super::answer::Answer;
use super::{free, money};
use crate::clock::now;
use crate::import::{self, references};
use crate::limits;
use crate::net::gateways::{refusal_in, stranger};
use crate::notes::{device, payouts};
use crate::platform::timeout;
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
        let outcome = Box::pin(self.fulfil(&order)).await;
        let state = self.home.state.snapshot().await?;
        let saved = || saved_in_purses(self, &state, &order.payee);
        let cause = match outcome {
            Ok(Ok(voucher)) => return Ok(Ok(voucher)),
            // No gateway gives that voucher again, but another process's slot may have it.
            Ok(Err(Refusal::Closed(payee)))
                if payee == order.payee
                    && let Some(voucher) = saved()? =>
            {
                return Ok(Ok(voucher));
            }
            Ok(Err(refusal)) => {
                return Ok(Err((refusal.clone(), self.error_for(refusal, &order, &state)?)));
            }
            Err(cause) if cause.is_transient() || matches!(cause, Error::InProgress) => cause,
            Err(cause) => return Err(cause),
        };
        let saved = saved()?.filter(|it| order.amount.is_none_or(|sum| sum == it.amount()));
        let Some(voucher) = saved else { return Err(cause) };
        self.home.options.say(format_args!("this voucher may have lapsed since: {cause}"));
        Ok(Ok(voucher))
    }

    async fn fulfil(&self, order: &Order) -> Result<Result<Voucher, Refusal>> {
        self.look_for_deposits().await?;
        let state = self.caught_up().await?.0;
        state.check_pays_by_notes()?;
        if state.notes_since == Some(0) {
            return payouts::withdraw(self, order).await;
        }
        let is_all_across = import::import_all(self).await?.is_done;
        if let Some(ending) = references::ending_of(self, order).await? {
            return Ok(ending);
        }
        let is_new =
            order.instead_of.is_none() && saved_in_purses(self, &state, &order.payee)?.is_none();
        if !is_all_across && is_new && order.amount.is_none() {
            return Ok(Err(Refusal::HeldUp));
        }
        self.upkeep().await?;
        Ok(match payouts::withdraw(self, order).await? {
            Err(Refusal::Short(_)) if !is_all_across => Err(Refusal::HeldUp),
            ending => ending,
        })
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

    fn error_for(
        &self,
        refusal: Refusal,
        Order { payee, .. }: &Order,
        state: &State,
    ) -> Result<Error> {
        let totals = money::totals(&self.home, state)?;
        let [balance, pending] = [totals.balance, totals.pending].map(|it| Dollars(it.into()));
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
            Refusal::UsedUp(payee) => format!(
                "nothing was withdrawn, since {payee} has been used too often, or for a payout whose voucher \
                 this copy of the wallet cannot get. If no other copy has that voucher, ask the provider for \
                 another reference"
            ),
            Refusal::TooLarge(most) => format!("the provider pays out at most {most} at a time"),
            Refusal::HeldUp => {
                return Ok(Error::NoVoucher(format!(
                    "some of the money cannot be moved just now, and {pending} is reserved by spends that have \
                     not ended: let the calls finish, or take back signed spends with `quietmeter wallet cancel`"
                )));
            }
            Refusal::Short(amount) => format!(
                "cannot withdraw {amount}: the balance is {balance} before the fees, and {pending} more is \
                 reserved by calls"
            ),
        }))
    }
}

fn saved_in_purses(wallet: &Wallet, state: &State, payee: &Payee) -> Result<Option<Voucher>> {
    Ok(device::saved(&wallet.home, state)?.iter().find_map(|it| it.voucher(payee).cloned()))
}

fn bad_answer(cause: &str) -> Error {
    Error::NoVoucher(format!("the gateway's answer {cause}"))
}

pub(crate) fn payout_request(payee: &Payee) -> Request {
    let body = serde_json::to_vec(&PayoutRequest { payee: payee.clone() });
    Request::post(PAYOUT_PATH, body.expect("it is plain data")).expect("it is valid")
}
