//! Vouchers, and the operator's switches for payouts (W3, W4, W6).

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quietmeter_ledger_core::payouts::{
    Fate, IfOpen, Pause, PayoutSetting, Tellings, Unpaid, Verdict, Voids, VoucherRefusal,
};
use quietmeter_protocol::{Epoch, Generation, Money, PaidTo, Voucher, VoucherId};
use serde::{Deserialize, Serialize};

use crate::client::attempt;
use crate::limits::{ATTEMPT, BATCH, BETWEEN_COPIES, COPIED_REDEMPTIONS};
use crate::message::{Request, Retired, Success};
use crate::{Error, LedgerClient};

/// Variants are only ever added, at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PayoutQuestion {
    Status,
    Fate(Generation, VoucherId),
    Check(Voucher),
    Redeem(Voucher),
    Replay(Vec<Voucher>),
    Set(PayoutSetting),
    /// The part of a backup that holds the redemptions at these positions.
    Backup(Range<u64>),
    Void(Voucher, IfExpired),
    /// A gateway's, for a payout that is closed, or old enough to be voided.
    Close(Unpaid),
    ReplayVoids(Vec<Voucher>),
    Voids,
    Remind(Retired),
    /// The page of redemptions that ends before this position.
    RedeemedBefore(u64),
    Recall(Retired),
    /// As `Close`, for a payout that is too old for a refund of its own epoch (W8).
    Renew(Unpaid),
    /// A gateway's one question about a payout of a generation of notes (W12).
    Return(Unpaid, IfOpen),
    /// The page of tellings that ends before this position.
    ToldBefore(u64),
    /// As `Return`, with the payout's epoch.
    ReturnOf(Unpaid, IfOpen, Epoch),
    /// As `Replay`, for redemptions that are known to have taken effect.
    Confirm(Vec<Voucher>),
    /// A node of 0.5.0 ends the link at this.
    VoidedByEpoch,
}

/// Variants are only ever added, at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PayoutAnswer {
    Status(PayoutStatus),
    Fate(Fate),
    Vouchers(Vec<Verdict>),
    /// With whether some of the current generation's may be missing.
    Voids(Voids, bool),
    Closed(Option<Closure>),
    /// With the position before which there may be more. The bytes are empty, and format 5 has them.
    Redeemed(Vec<VoucherId>, Bytes, u64),
    Recalled(Retired),
    /// With the position before which there may be more.
    Told(Tellings, u64),
    /// To `Return`: ask `ReturnOf`.
    Undated,
    /// In nano-dollars.
    VoidedByEpoch(BTreeMap<Epoch, u128>),
}

/// What a void does if the payout may be too old for its money to return. A voucher does not show its age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IfExpired {
    Refuse,
    Void,
}

impl IfExpired {
    /// For the option that says to void it all the same.
    pub fn of(even_if_expired: bool) -> Self {
        if even_if_expired { Self::Void } else { Self::Refuse }
    }
}

/// How payouts stand, as a majority has it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayoutStatus {
    /// `None` while payouts are off.
    pub daily_limit: Option<Money>,
    pub pause: Option<Pause>,
    pub redemptions: u64,
    /// The nano-dollars that count against the daily limit.
    pub recent: u128,
    /// Nano-dollars, by the vouchers' generation.
    pub redeemed: BTreeMap<Generation, u128>,
    /// The current generation, and its first epoch.
    pub generation: Generation,
    pub since: Epoch,
}

impl PayoutStatus {
    /// The largest payout that may be made now, or why none may.
    pub fn most(&self) -> Result<Money, VoucherRefusal> {
        let most = self.daily_limit.ok_or(VoucherRefusal::Off)?;
        self.pause.map_or(Ok(most), |_| Err(VoucherRefusal::Paused))
    }
}

/// How a payout has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Closure {
    pub fate: Fate,
    /// If it was redeemed.
    pub paid_to: Option<PaidTo>,
    /// The epoch that its refund ticket must name, if that is later than the payout's own (W8, W12).
    pub renewed_in: Option<Epoch>,
    /// Empty, and format 5 has it.
    pub reminder: Bytes,
}

/// A copy of the newest redemptions.
pub struct Redemptions {
    pub ids: Vec<VoucherId>,
    /// It has every one that was made before it was asked for.
    pub is_whole: bool,
}

/// A [`Verdict`] as billing's API and `quietmeter redeem` show it.
pub fn verdict_as_json(voucher: &Voucher, verdict: Verdict) -> serde_json::Value {
    use serde_json::json;
    match verdict {
        Ok(status) => {
            json!({"status": status, "nano_dollars": voucher.amount(), "payee": voucher.payee()})
        }
        Err(reason) => {
            json!({"status": "refused", "reason": reason, "message": reason.to_string()})
        }
    }
}

impl LedgerClient {
    /// Counts every redemption that was made before the call. Not for store nodes.
    pub async fn payouts(&self) -> Result<PayoutStatus, Error> {
        self.payout_status(PayoutQuestion::Status).await
    }

    /// Operator only.
    pub async fn set_payouts(&self, setting: PayoutSetting) -> Result<PayoutStatus, Error> {
        self.payout_status(PayoutQuestion::Set(setting)).await
    }

    /// Whether a payout's id is closed, and how. Gateways only.
    pub async fn fate(&self, generation: Generation, id: VoucherId) -> Result<Fate, Error> {
        match self.ask_payouts(PayoutQuestion::Fate(generation, id)).await? {
            PayoutAnswer::Fate(fate) => Ok(fate),
            _ => Err(Error::Mismatch),
        }
    }

    /// Voids the payout if it is open and the ledger allows that. `None` if it stays open. Gateways only.
    pub async fn close(&self, payout: Unpaid) -> Result<Option<Closure>, Error> {
        self.closure(PayoutQuestion::Close(payout)).await
    }

    /// The same, where a void gives its refund a new epoch.
    pub async fn renew(&self, payout: Unpaid) -> Result<Option<Closure>, Error> {
        self.closure(PayoutQuestion::Renew(payout)).await
    }

    /// Either, for a generation of notes.
    pub async fn give_back(
        &self,
        payout: Unpaid,
        how: IfOpen,
        made_in: Epoch,
    ) -> Result<Option<Closure>, Error> {
        match self.ask_payouts(PayoutQuestion::Return(payout, how)).await? {
            PayoutAnswer::Closed(closed) => Ok(closed),
            PayoutAnswer::Undated => {
                self.closure(PayoutQuestion::ReturnOf(payout, how, made_in)).await
            }
            _ => Err(Error::Mismatch),
        }
    }

    async fn closure(&self, question: PayoutQuestion) -> Result<Option<Closure>, Error> {
        match self.ask_payouts(question).await? {
            PayoutAnswer::Closed(closed) => Ok(closed),
            _ => Err(Error::Mismatch),
        }
    }

    /// Waits for as long as it takes, since a restored ledger refuses until payouts are resumed. Gateways
    /// only.
    pub async fn copy_redemptions(&self) -> Redemptions {
        loop {
            match self.last_redeemed().await {
                Ok(copy) => return copy,
                Err(_) => tokio::time::sleep(BETWEEN_COPIES).await,
            }
        }
    }

    /// Likewise for the epochs that returned payouts were given. `None` if there are too many.
    pub async fn copy_tellings(&self) -> Option<Tellings> {
        let (mut all, mut before) = (Tellings::default(), u64::MAX);
        while before > 0 && all.count() < COPIED_REDEMPTIONS {
            match self.ask_payouts(PayoutQuestion::ToldBefore(before)).await {
                Ok(PayoutAnswer::Told(more, rest)) if rest < before => {
                    all.join(more);
                    before = rest;
                }
                // The list may be another after a restore.
                _ => {
                    (all, before) = (Tellings::default(), u64::MAX);
                    tokio::time::sleep(BETWEEN_COPIES).await;
                }
            }
        }
        (before == 0).then_some(all)
    }

    async fn last_redeemed(&self) -> Result<Redemptions, Error> {
        let (mut ids, mut before) = (Vec::new(), u64::MAX);
        while before > 0 && ids.len() < COPIED_REDEMPTIONS {
            match self.ask_payouts(PayoutQuestion::RedeemedBefore(before)).await? {
                PayoutAnswer::Redeemed(more, _, rest) if rest < before => {
                    ids.extend(more);
                    before = rest;
                }
                _ => return Err(Error::Mismatch),
            }
        }
        Ok(Redemptions { ids, is_whole: before == 0 })
    }

    /// Closes a payout unpaid, so that its wallet gets the money back. Operator or billing only.
    pub async fn void(&self, voucher: Voucher, if_expired: IfExpired) -> Result<Verdict, Error> {
        self.verdicts(PayoutQuestion::Void(voucher, if_expired)).await?.pop().ok_or(Error::Mismatch)
    }

    /// Counts every void that was made before the call. Operator or billing only.
    pub async fn voids(&self) -> Result<Voids, Error> {
        Ok(self.voids_and_doubt().await?.0)
    }

    /// The same, and whether a restore may have lost some of the current generation's. None of its open
    /// payouts can then ever be redeemed.
    pub async fn voids_and_doubt(&self) -> Result<(Voids, bool), Error> {
        match self.ask_payouts(PayoutQuestion::Voids).await? {
            PayoutAnswer::Voids(voids, in_doubt) => Ok((voids, in_doubt)),
            _ => Err(Error::Mismatch),
        }
    }

    /// When voids were made, if any node answers that.
    pub async fn voided_by_epoch(&self) -> BTreeMap<Epoch, u128> {
        let nodes = self.members.connections();
        let request = Request::Payouts(PayoutQuestion::VoidedByEpoch);
        let mut answers =
            FuturesUnordered::from_iter(nodes.iter().map(|it| attempt(it, &request, ATTEMPT)));
        while let Some(answer) = answers.next().await {
            if let Ok(Success::Payouts(PayoutAnswer::VoidedByEpoch(known))) = answer {
                return known;
            }
        }
        BTreeMap::new()
    }

    /// What [`redeem`](Self::redeem) would say, with nothing changed. Operator or billing only.
    pub async fn check_voucher(&self, voucher: Voucher) -> Result<Verdict, Error> {
        self.verdicts(PayoutQuestion::Check(voucher)).await?.pop().ok_or(Error::Mismatch)
    }

    /// A try whose answer was lost makes the next one a repeat. Operator or billing only.
    pub async fn redeem(&self, voucher: Voucher) -> Result<Verdict, Error> {
        self.verdicts(PayoutQuestion::Redeem(voucher)).await?.pop().ok_or(Error::Mismatch)
    }

    /// Tells a restored ledger of vouchers that were sent to be redeemed. Operator or billing only.
    pub async fn replay(&self, vouchers: &[Voucher]) -> Result<Vec<Verdict>, Error> {
        self.in_batches(vouchers, PayoutQuestion::Replay).await
    }

    /// The same for those that are to be paid even if they could have lapsed.
    pub async fn replay_confirmed(&self, vouchers: &[Voucher]) -> Result<Vec<Verdict>, Error> {
        self.in_batches(vouchers, PayoutQuestion::Confirm).await
    }

    /// The same for vouchers that were voided.
    pub async fn replay_voids(&self, vouchers: &[Voucher]) -> Result<Vec<Verdict>, Error> {
        self.in_batches(vouchers, PayoutQuestion::ReplayVoids).await
    }

    async fn in_batches<T: Clone>(
        &self,
        all: &[T],
        question: fn(Vec<T>) -> PayoutQuestion,
    ) -> Result<Vec<Verdict>, Error> {
        let mut verdicts = Vec::with_capacity(all.len());
        for batch in all.chunks(BATCH) {
            verdicts.extend(self.verdicts(question(batch.to_vec())).await?);
        }
        Ok(verdicts)
    }

    async fn payout_status(&self, question: PayoutQuestion) -> Result<PayoutStatus, Error> {
        match self.ask_payouts(question).await? {
            PayoutAnswer::Status(status) => Ok(status),
            _ => Err(Error::Mismatch),
        }
    }

    async fn verdicts(&self, question: PayoutQuestion) -> Result<Vec<Verdict>, Error> {
        match self.ask_payouts(question).await? {
            PayoutAnswer::Vouchers(verdicts) => Ok(verdicts),
            _ => Err(Error::Mismatch),
        }
    }

    async fn ask_payouts(&self, question: PayoutQuestion) -> Result<PayoutAnswer, Error> {
        match self.call(&Request::Payouts(question)).await? {
            Success::Payouts(answer) => Ok(answer),
            _ => Err(Error::Mismatch),
        }
    }
}
