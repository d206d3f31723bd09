//! The replicated rules for redeeming vouchers (W3, W4). No clock, socket or disk.
//!
//! The redemptions only grow, so they lie beside the state as the deposits do. `serve` checks a voucher's signature before
//! anything of it enters the log.

pub mod copy;
pub mod serve;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;

use quietmeter_ledger_client::{Fate, Pause, PayoutSetting, Redemption, Verdict, VoucherRefusal};
use quietmeter_protocol::{Generation, Money, Voucher, VoucherId};
use serde::{Deserialize, Serialize};

const HOUR_MS: u64 = 3_600_000;
/// The daily limit counts this hour and so many before it, which covers any 24 hours.
const HOURS: u64 = 24;

/// All that the ledger keeps of a voucher. None of it names a deposit or a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stub {
    pub id: VoucherId,
    generation: Generation,
    amount: Money,
    /// A hash, with the id in it, so that two payouts to one payee leave no link.
    payee: [u8; 16],
}

impl From<&Voucher> for Stub {
    fn from(voucher: &Voucher) -> Self {
        let (id, generation, amount) = (voucher.id(), voucher.generation(), voucher.amount());
        let mut hasher = blake3::Hasher::new_derive_key("quietmeter ledger payee 1");
        let hash = hasher.update(&id.0).update(voucher.payee().as_str().as_bytes()).finalize();
        Self { id, generation, amount, payee: std::array::from_fn(|at| hash.as_bytes()[at]) }
    }
}

/// The number and the hash of the first so many redemptions. A copy is checked against it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub count: u64,
    hash: [u8; 32],
}

impl Tally {
    /// `None` before the first.
    pub fn hash(&self) -> Option<[u8; 32]> {
        (self.count > 0).then_some(self.hash)
    }

    pub fn add(&mut self, stub: &Stub) {
        let bytes = postcard::to_stdvec(&(self.hash, stub)).expect("a stub always encodes");
        *self = Self { count: self.count + 1, hash: blake3::hash(&bytes).into() };
    }
}

/// The redemptions themselves.
pub trait Stubs {
    /// The redemption of `id`, if it is among the first `count`.
    fn stub(&self, id: &VoucherId, count: u64) -> io::Result<Option<Stub>>;
}

pub trait AppendStubs: Stubs {
    /// Adds a redemption after those of `tally`, and moves that on.
    fn append_stub(&mut self, tally: &mut Tally, stub: &Stub) -> io::Result<()>;
}

/// An entry of the log. Variants are only ever added, at the end.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    Redeem(Stub),
    Replay(Vec<Stub>),
    Set(PayoutSetting),
}

/// What the rules need of the rest of the ledger's state.
#[derive(Clone, Copy)]
pub struct Now {
    pub generation: Generation,
    /// Milliseconds that have really passed. An emergency switch must not bring a new day's limit.
    pub time: u64,
    /// A restored ledger may yet hear of a switch, which would lapse vouchers that look current.
    pub is_unsure: bool,
}

/// Stored as JSON, so a field can be added, and must never be renamed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Payouts {
    /// `None` while payouts are off.
    pub daily_limit: Option<Money>,
    pub pause: Option<Pause>,
    pub tally: Tally,
    /// Nano-dollars.
    pub redeemed: BTreeMap<Generation, u128>,
    /// Nano-dollars, by the hour of the ledger's time.
    recent: BTreeMap<u64, u128>,
}

impl Payouts {
    /// A reopening must not cut short the wait for a replay.
    pub fn pause(&mut self, cause: Pause) {
        if self.pause != Some(Pause::Restored) {
            self.pause = Some(cause);
        }
    }

    /// What counts against the daily limit.
    pub fn recent(&self, now: Now) -> u128 {
        self.recent.range(first_hour(now)..).map(|(_, sum)| sum).sum()
    }

    /// A gateway signs a payout's refund ticket by this, so only `Open` may ever change.
    pub fn fate(
        &self,
        generation: Generation,
        id: &VoucherId,
        now: Now,
        stubs: &impl Stubs,
    ) -> io::Result<Fate> {
        Ok(match stubs.stub(id, self.tally.count)? {
            Some(_) => Fate::Redeemed,
            None if self.pause == Some(Pause::Restored) => Fate::Open,
            None if generation < now.generation => Fate::Lapsed,
            None => Fate::Open,
        })
    }

    /// Whether `stub` could be redeemed now.
    pub fn check(&self, stub: &Stub, now: Now, stubs: &impl Stubs) -> io::Result<Verdict> {
        // A repeat comes first. Billing may have crashed before paying, and must still hear that it owes.
        if let Some(repeat) = self.repeat(stub, stubs)? {
            return Ok(repeat);
        }
        let total = self.recent(now) + u128::from(stub.amount.nanos());
        Ok(Err(match self.daily_limit {
            _ if self.pause == Some(Pause::Restored) => VoucherRefusal::Paused,
            _ if stub.generation < now.generation => VoucherRefusal::Lapsed,
            _ if stub.generation > now.generation => VoucherRefusal::InvalidVoucher,
            None => VoucherRefusal::Off,
            Some(_) if self.pause.is_some() => VoucherRefusal::Paused,
            Some(limit) if total > limit.nanos().into() => VoucherRefusal::DailyLimit,
            Some(_) => return Ok(Ok(Redemption::Redeemable)),
        }))
    }

    /// One verdict for each of the entry's vouchers, or why a setting changed nothing.
    pub fn apply(
        &mut self,
        entry: &Entry,
        now: Now,
        stubs: &mut impl AppendStubs,
    ) -> io::Result<Result<Vec<Verdict>, String>> {
        let verdicts = match entry {
            Entry::Redeem(stub) => vec![match self.check(stub, now, stubs)? {
                Ok(Redemption::Redeemable) => self.record(stub, now, stubs)?,
                other => other,
            }],
            // These were paid already, so neither the limit nor a later switch can refuse them.
            Entry::Replay(all) => {
                let replay = |stub| match self.repeat(stub, stubs)? {
                    Some(repeat) => Ok(repeat),
                    None if self.pause == Some(Pause::Restored) => self.record(stub, now, stubs),
                    None => Ok(Err(VoucherRefusal::NotReplaying)),
                };
                all.iter().map(replay).collect::<io::Result<_>>()?
            }
            Entry::Set(setting) => return Ok(self.set(*setting, now).map(|()| Vec::new())),
        };
        Ok(Ok(verdicts))
    }

    fn repeat(&self, stub: &Stub, stubs: &impl Stubs) -> io::Result<Option<Verdict>> {
        Ok(stubs.stub(&stub.id, self.tally.count)?.map(|first| match first == *stub {
            true => Ok(Redemption::AlreadyRedeemed),
            false => Err(VoucherRefusal::OtherPayee),
        }))
    }

    fn record(&mut self, stub: &Stub, now: Now, to: &mut impl AppendStubs) -> io::Result<Verdict> {
        to.append_stub(&mut self.tally, stub)?;
        let amount = u128::from(stub.amount.nanos());
        *self.redeemed.entry(stub.generation).or_default() += amount;
        self.recent.retain(|hour, _| *hour >= first_hour(now));
        *self.recent.entry(now.time / HOUR_MS).or_default() += amount;
        Ok(Ok(Redemption::Redeemed))
    }

    fn set(&mut self, setting: PayoutSetting, now: Now) -> Result<(), String> {
        let held = self.tally.count;
        match setting {
            PayoutSetting::On { daily_limit } => self.daily_limit = Some(daily_limit),
            PayoutSetting::Off => self.daily_limit = None,
            PayoutSetting::Resume { .. } if self.pause != Some(Pause::Restored) => {
                self.pause = None
            }
            PayoutSetting::Resume { .. } if now.is_unsure => {
                return Err("finish the ledger's restore first: see `quietmeter status`".into());
            }
            PayoutSetting::Resume { redemptions: None } => {
                return Err(format!(
                    "the restored ledger knows of {held} redemptions, and would pay any other \
                     again: have billing replay its own, and give their number as --redemptions"
                ));
            }
            PayoutSetting::Resume { redemptions: Some(paid) } if paid > held => {
                return Err(format!(
                    "the restored ledger knows of only {held} of billing's {paid} redemptions: \
                     have billing replay the rest"
                ));
            }
            PayoutSetting::Resume { .. } => self.pause = None,
        }
        Ok(())
    }
}

fn first_hour(now: Now) -> u64 {
    (now.time / HOUR_MS).saturating_sub(HOURS)
}
