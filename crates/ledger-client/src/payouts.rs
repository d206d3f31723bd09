//! Vouchers, and the operator's switches for payouts (W3, W4).

use std::collections::BTreeMap;
use std::ops::Range;

use quietmeter_protocol::{Epoch, Generation, Money, Voucher, VoucherId};
use serde::{Deserialize, Serialize};

use crate::limits::BATCH;
use crate::message::{Request, Success};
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
}

/// Variants are only ever added, at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PayoutAnswer {
    Status(PayoutStatus),
    Fate(Fate),
    Vouchers(Vec<Verdict>),
}

/// What an operator may say of payouts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PayoutSetting {
    On {
        daily_limit: Money,
    },
    Off,
    /// Ends a pause. After a restore, the ledger must hold as many `redemptions` as billing does.
    Resume {
        redemptions: Option<u64>,
    },
}

/// Why payouts have stopped until the operator resumes them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pause {
    /// A shard was reopened, so a ticket may have been both served and paid out.
    Reopened,
    /// The ledger was restored, and may have forgotten redemptions.
    Restored,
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

/// What has become of a voucher's id. Only `Open` ever changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// It may yet be redeemed, or a restored ledger cannot tell.
    Open,
    Redeemed,
    Lapsed,
}

/// What the ledger made of a genuine voucher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Redemption {
    /// Of a check: it could be redeemed now.
    Redeemable,
    Redeemed,
    /// For the same payee and amount. Nothing changed.
    AlreadyRedeemed,
}

/// Why a voucher must not be paid, for now or for good. It serializes as its reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum VoucherRefusal {
    #[error("this voucher was not signed by this deployment, or a character in it is wrong")]
    InvalidVoucher,
    #[error("this payout was already redeemed, for another payee or amount")]
    OtherPayee,
    #[error("this voucher lapsed when its generation ended, and its wallet gets the money back")]
    Lapsed,
    #[error("payouts are off")]
    Off,
    #[error("payouts are paused until the operator resumes them")]
    Paused,
    #[error("this voucher would pass the daily limit on payouts; try again later")]
    DailyLimit,
    #[error("redemptions can be replayed only between a restore and `quietmeter payouts resume`")]
    NotReplaying,
}

/// The outcome for one voucher.
pub type Verdict = Result<Redemption, VoucherRefusal>;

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

    /// What [`redeem`](Self::redeem) would say, with nothing changed. Operator or billing only.
    pub async fn check_voucher(&self, voucher: Voucher) -> Result<Verdict, Error> {
        self.verdicts(PayoutQuestion::Check(voucher)).await?.pop().ok_or(Error::Mismatch)
    }

    /// A try whose answer was lost makes the next one a repeat. Operator or billing only.
    pub async fn redeem(&self, voucher: Voucher) -> Result<Verdict, Error> {
        self.verdicts(PayoutQuestion::Redeem(voucher)).await?.pop().ok_or(Error::Mismatch)
    }

    /// Tells a restored ledger of vouchers that were redeemed. Operator or billing only.
    pub async fn replay(&self, vouchers: &[Voucher]) -> Result<Vec<Verdict>, Error> {
        let mut verdicts = Vec::with_capacity(vouchers.len());
        for batch in vouchers.chunks(BATCH) {
            verdicts.extend(self.verdicts(PayoutQuestion::Replay(batch.to_vec())).await?);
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
