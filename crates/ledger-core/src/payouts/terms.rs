//! What is asked and answered about payouts.

use std::collections::BTreeMap;

use quietmeter_protocol::{Generation, Money, VoucherId};
use serde::{Deserialize, Serialize};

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

/// A payout, whoever its payee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unpaid {
    pub id: VoucherId,
    pub generation: Generation,
    pub amount: Money,
}

/// What a gateway would have the ledger do with a payout that is still open, if it allows that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IfOpen {
    Leave,
    Void,
    /// Void it only if its refund then gets a new epoch, since credit of its own has expired.
    Renew,
}

/// The payouts that the ledger has recorded as closed unpaid.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voids {
    /// How many billing or the operator asked for.
    pub by_billing: u64,
    /// How many gateways asked for, reminded it of, or were first told of.
    pub by_age: u64,
    /// Nano-dollars, by the payouts' generation.
    pub amounts: BTreeMap<Generation, u128>,
}

/// What has become of a voucher's id. Only `Open` ever changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// It may yet be redeemed, or a restored ledger cannot tell, or only its closure can.
    Open,
    Redeemed,
    /// Its generation ended first, or it was voided.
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
    /// Of a void, and of any repeat of it: it will never be redeemed.
    Voided,
}

/// Why a voucher must not be paid, for now or for good. It serializes as its reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum VoucherRefusal {
    #[error("this voucher was not signed by this deployment, or a character in it is wrong")]
    InvalidVoucher,
    #[error("this payout was already redeemed, for another payee or amount")]
    OtherPayee,
    #[error("this voucher has lapsed or was voided, and its wallet gets the money back")]
    Lapsed,
    #[error("payouts are off")]
    Off,
    #[error("payouts are paused until the operator resumes them")]
    Paused,
    #[error("this voucher would pass the daily limit on payouts; try again later")]
    DailyLimit,
    #[error(
        "the ledger awaits no replay and has no record of this voucher: redeem or void it as usual"
    )]
    NotReplaying,
    #[error("this payout was redeemed, so it cannot be voided")]
    TooLate,
    #[error(
        "the refund key is over a lifetime old, and so this payout may be. A void could then destroy \
         its money. If its reference was given out lately, void it with --even-if-expired, or \
         `even_if_expired` in the API"
    )]
    MayHaveExpired,
    #[error(
        "its wallet may have had this payout back, unless the lost ledger redeemed it first. Replay it \
         with --confirmed, or `confirmed` in the API, to pay it, or as a void to leave it unpaid"
    )]
    InDoubt,
}

/// The outcome for one voucher.
pub type Verdict = Result<Redemption, VoucherRefusal>;
