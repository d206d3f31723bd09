//! The replicated rules for redeeming and voiding vouchers (W3, W4, W6 to W9). No clock, socket or disk.
//!
//! The redemptions and voids only grow, so they lie beside the state as the deposits do. `serve` checks a voucher's signature before
//! anything of it enters the log.

mod replays;
mod returns;
mod tellings;
mod terms;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use quietmeter_protocol::{Epoch, Generation, Money, PaidTo, Voucher, VoucherId};
use serde::{Deserialize, Serialize};

pub use self::returns::{Asked, Return, Tellings};
pub use self::terms::{
    Fate, IfOpen, Pause, PayoutSetting, Redemption, Unpaid, Verdict, Voids, VoucherRefusal,
};
use crate::keeping::ROW_BYTES;
use crate::{Format, GAPS_SINCE, NOTES_SINCE};

const HOUR_MS: u64 = 3_600_000;
/// The daily limit counts this hour and so many before it, which covers any 24 hours.
const HOURS: u64 = 24;
/// Gateways show no voucher, so a stolen one could otherwise fill the disks.
const OLD_VOIDS_A_DAY: u128 = 10_000;
/// Marks a gateway's void whose refund has a new epoch.
const RENEWED: [u8; 12] = [2; 12];
/// Why payouts cannot resume yet.
pub const UNFINISHED_RESTORE: &str = "finish the ledger's restore first: see `quietmeter status`";

/// All that the ledger keeps of a voucher. None of it names a deposit or a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stub {
    pub id: VoucherId,
    generation: Generation,
    amount: Money,
    /// The hash of [`PaidTo`]. A void has its [`Voider::mark`] here, or [`RENEWED`] and an epoch.
    pub payee: [u8; 16],
}

/// Who closes a payout unpaid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Voider {
    Billing,
    Gateway,
}

impl Voider {
    fn mark(self) -> [u8; 16] {
        [self as u8; 16]
    }
}

impl From<Stub> for Unpaid {
    fn from(Stub { id, generation, amount, .. }: Stub) -> Self {
        Self { id, generation, amount }
    }
}

impl Stub {
    fn void(voider: Voider, &Unpaid { id, generation, amount }: &Unpaid) -> Self {
        Self { id, generation, amount, payee: voider.mark() }
    }

    fn renewal(unpaid: &Unpaid, epoch: Epoch) -> Self {
        let mark = [&RENEWED[..], &epoch.to_le_bytes()].concat();
        let payee = mark.try_into().expect("it is as long as a hash");
        Self { payee, ..Self::void(Voider::Gateway, unpaid) }
    }

    /// `None` for a redemption.
    pub fn voider(&self) -> Option<Voider> {
        let marked =
            [Voider::Billing, Voider::Gateway].into_iter().find(|it| it.mark() == self.payee);
        marked.or(self.renewed_in().map(|_| Voider::Gateway))
    }

    /// The epoch of a void's refund, if that is not the payout's own (W8).
    pub fn renewed_in(&self) -> Option<Epoch> {
        Some(Epoch::from_le_bytes(self.payee.strip_prefix(&RENEWED)?.try_into().ok()?))
    }
}

impl From<&Voucher> for Stub {
    fn from(voucher: &Voucher) -> Self {
        let (id, generation, amount) = (voucher.id(), voucher.generation(), voucher.amount());
        Self { id, generation, amount, payee: PaidTo::new(id, voucher.payee()).payee_hash }
    }
}

/// What all generations before `next` have redeemed. Once they have ended, that is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ended {
    next: Generation,
    /// Nano-dollars.
    redeemed: u128,
}

/// The number and the hash of the first so many entries of a list. A copy is checked against it.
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
        self.add_bytes(&postcard::to_stdvec(stub).expect("a stub always encodes"));
    }

    /// For the keepers' list of deposits, whose `rows` come end to end.
    pub fn add_rows(&mut self, rows: &[u8]) {
        rows.chunks(ROW_BYTES).for_each(|row| self.add_bytes(row));
    }

    fn add_bytes(&mut self, entry: &[u8]) {
        let hash = blake3::Hasher::new().update(&self.hash).update(entry).finalize();
        *self = Self { count: self.count + 1, hash: hash.into() };
    }
}

/// The redemptions themselves.
pub trait Stubs {
    /// The redemption of `id`, if it is among the first `count`.
    fn stub(&self, id: &VoucherId, count: u64) -> io::Result<Option<Stub>>;

    /// The one at `position`, which the state must have reached.
    fn stub_at(&self, position: u64) -> io::Result<Stub>;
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
    Void(Voider, Unpaid),
    ReplayVoids(Vec<Unpaid>),
    /// Fates that an earlier history signed. Only 0.3.1 writes this and the next.
    Remind(Vec<Stub>),
    /// A total that an earlier history signed.
    Recall(Ended),
    /// A gateway's void, whose refund is credit of this epoch.
    Renew(Unpaid, Epoch),
    /// A gateway is first told that this was closed unpaid. Its refund is of this epoch, or else its own.
    Tell(Unpaid, Option<Epoch>),
    /// A gateway asks about a payout of a generation of notes (W12).
    Return(Unpaid, IfOpen),
    /// The same with the payout's epoch, which matters once the lists have been lost.
    ReturnOf(Unpaid, IfOpen, Epoch),
    /// A replay of redemptions that billing knows to have taken effect.
    Confirm(Vec<Stub>),
}

impl Entry {
    /// The first format that has this entry.
    pub fn format(&self) -> Format {
        match self {
            Self::Redeem(_) | Self::Replay(_) | Self::Set(_) => 2,
            Self::Void(..)
            | Self::ReplayVoids(_)
            | Self::Remind(_)
            | Self::Recall(_)
            | Self::Renew(..)
            | Self::Tell(..) => 3,
            Self::Return(..) => NOTES_SINCE,
            Self::ReturnOf(..) | Self::Confirm(_) => GAPS_SINCE,
        }
    }
}

/// What the rules need of the rest of the ledger's state.
#[derive(Clone, Copy, Default)]
pub struct Now {
    pub generation: Generation,
    pub epoch: Epoch,
    /// Milliseconds that have really passed. An emergency switch must not bring a new day's limit.
    pub time: u64,
    /// A restored ledger may yet hear of a switch, which would lapse vouchers that look current.
    pub is_unsure: bool,
    /// The generation has lasted so long that gateways may void its first payouts.
    pub has_old_payouts: bool,
    /// It is one of notes. So are all that follow.
    pub has_notes: bool,
    pub lifetime: Epoch,
    /// The ledger's format is at least [`GAPS_SINCE`].
    pub minds_gaps: bool,
}

/// Stored as JSON, so a field can be added, and must never be renamed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Payouts {
    // Payouts let customers take credit back; nothing to measure. Off because a stolen gateway can
    // sign vouchers, and billing needs a hold and checks first. Turn them on once it has those. See
    // journal/payouts.md.
    /// `None` while payouts are off.
    pub daily_limit: Option<Money>,
    pub pause: Option<Pause>,
    pub tally: Tally,
    /// Nano-dollars.
    pub redeemed: BTreeMap<Generation, u128>,
    /// Nano-dollars, by the hour of the ledger's time.
    recent: BTreeMap<u64, u128>,
    pub voids: Voids,
    /// The number of gateways' voids, by the hour of the ledger's time.
    recent_voids: BTreeMap<u64, u128>,
    /// During a restore's pause: no redemption of an earlier generation than this has been forgotten.
    #[serde(skip_serializing_if = "Option::is_none")]
    whole_before: Option<Generation>,
    /// Likewise, the epoch of the last state that is not lost.
    #[serde(skip_serializing_if = "Option::is_none")]
    whole_until: Option<Epoch>,
    /// Some of the replayed vouchers that are in doubt. The pause lasts until each is paid or voided.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    undecided: Vec<VoucherId>,
    /// A restore may have lost gateways' voids of this generation, so payouts stay off while it lasts.
    #[serde(skip_serializing_if = "Option::is_none")]
    off_during: Option<Generation>,
    #[serde(skip_serializing_if = "Option::is_none")]
    recorded: Option<tellings::Recorded>,
    /// The generations of notes whose tellings may have been lost with the lists (W12).
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    doubted: BTreeSet<Generation>,
    /// When those were made. A loss under an earlier format has no entry.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    gaps: BTreeMap<Generation, returns::Gap>,
}

impl Payouts {
    /// A reopening must not cut short the wait for a replay.
    pub fn pause(&mut self, cause: Pause) {
        if self.pause != Some(Pause::Restored) {
            self.pause = Some(cause);
        }
    }

    /// For a restore, before it applies entries that the lost ledger may never have committed.
    pub fn note_whole_generations(&mut self, now: Now) {
        self.whole_before = Some(self.first_unended(now));
        if self.pause != Some(Pause::Restored) {
            self.whole_until = now.minds_gaps.then_some(now.epoch);
        }
    }

    /// The first generation whose redemptions the ledger may not have in full. Any other voucher of an
    /// earlier one has lapsed, and its wallet may have had the money back.
    fn first_unended(&self, now: Now) -> Generation {
        match self.pause {
            Some(Pause::Restored) => self.whole_before.unwrap_or(0),
            _ => now.generation,
        }
    }

    fn ended_before(&self, next: Generation) -> Ended {
        Ended { next, redeemed: self.redeemed.range(..next).map(|(_, sum)| sum).sum() }
    }

    /// For a ledger whose time is another than the one that made these. All that was recent then counts
    /// for one more day.
    pub(crate) fn moved_to(mut self, now: Now) -> Self {
        for hours in [&mut self.recent, &mut self.recent_voids] {
            *hours = [(now.time / HOUR_MS, hours.values().sum())].into();
        }
        self
    }

    /// What counts against the daily limit.
    pub fn recent(&self, now: Now) -> u128 {
        last_day(&self.recent, now)
    }

    pub fn redemptions(&self) -> u64 {
        self.tally.count - self.voids.by_billing - self.voids.by_age
    }

    /// Whether a restore may have lost voids that billing knows nothing of. Their vouchers would be
    /// paid although their wallets have had the money back, unless a switch makes them lapse (W6).
    /// Payouts that are off pay nothing, so they can resume and wait for it.
    pub fn awaits_a_switch(&self, now: Now) -> bool {
        let can_stay_off = self.daily_limit.is_none() && self.can_be_kept_off();
        self.pause == Some(Pause::Restored) && now.has_old_payouts && !can_stay_off
    }

    /// Whether a restore may have lost gateways' voids of this generation, which then redeems no more.
    pub fn may_lack_voids(&self, now: Now) -> bool {
        self.off_during == Some(now.generation)
            || self.pause == Some(Pause::Restored) && now.has_old_payouts
    }

    /// A ledger that 0.3.0 has restored may still have nodes of 0.3.0, which would turn payouts on.
    fn can_be_kept_off(&self) -> bool {
        self.whole_before.is_some()
    }

    /// Whether a gateway's void of an open payout would be taken.
    pub fn takes_old_voids(&self, now: Now) -> bool {
        self.pause != Some(Pause::Restored)
            && now.has_old_payouts
            && last_day(&self.recent_voids, now) < OLD_VOIDS_A_DAY
    }

    /// Whether it may have a new epoch too. A void that a restore has lost would give one payout two
    /// refund tickets of different epochs, and each could be spent.
    pub fn takes_renewals(&self, now: Now) -> bool {
        self.takes_old_voids(now) && !self.may_lack_voids(now)
    }

    /// A gateway signs a payout's refund ticket by this, so only `Open` may ever change. It does not
    /// give a renewed payout's epoch, so only [`Self::closed`] tells of those.
    pub fn fate(
        &self,
        generation: Generation,
        id: &VoucherId,
        now: Now,
        stubs: &impl Stubs,
    ) -> io::Result<Fate> {
        let closed =
            self.closed(Unpaid { id: *id, generation, amount: Money::ZERO }, now, stubs)?;
        let plain = closed.filter(|(_, stub)| stub.renewed_in().is_none());
        Ok(plain.map_or(Fate::Open, |(fate, _)| fate))
    }

    /// Whether nothing has closed the payout of `stub`, as far as the ledger knows.
    pub fn is_open(&self, stub: &Stub, now: Now, stubs: &impl Stubs) -> io::Result<bool> {
        Ok(stub.generation >= self.first_unended(now) && self.repeat(stub, stubs)?.is_none())
    }

    /// What to sign for a payout that is closed and not [untold](Self::is_untold). A lapse that has no stub
    /// gets that of a void, with no amount since the ledger knows none.
    pub fn closed(
        &self,
        Unpaid { id, generation, .. }: Unpaid,
        now: Now,
        stubs: &impl Stubs,
    ) -> io::Result<Option<(Fate, Stub)>> {
        if self.is_untold(generation, &id, now, stubs)? {
            return Ok(None);
        }
        let lapse = Stub::void(Voider::Gateway, &Unpaid { id, generation, amount: Money::ZERO });
        let stub = stubs.stub(&id, self.tally.count)?;
        let stub = stub.or((generation < self.first_unended(now)).then_some(lapse));
        Ok(match stub {
            Some(void) if void.voider().is_some() => {
                Some((Fate::Lapsed, self.renewal_of_void(&id, stubs)?.unwrap_or(void)))
            }
            _ => stub.map(|it| (Fate::Redeemed, it)),
        })
    }

    /// Whether a reminder of `stub` would be recorded. A gateway can have any made-up id called lapsed,
    /// so those count against its voids.
    fn has_forgotten(&self, stub: &Stub, now: Now, stubs: &impl Stubs) -> io::Result<bool> {
        Ok(self.pause == Some(Pause::Restored)
            && (stub.voider().is_some() || stub.generation >= self.first_unended(now))
            && (stub.amount > Money::ZERO || last_day(&self.recent_voids, now) < OLD_VOIDS_A_DAY)
            && stubs.stub(&stub.id, self.tally.count)?.is_none())
    }

    /// Whether `stub` could be redeemed now.
    pub fn check(&self, stub: &Stub, now: Now, stubs: &impl Stubs) -> io::Result<Verdict> {
        // A repeat comes first. Billing may have crashed before paying, and must still hear that it owes.
        if let Some(repeat) = self.repeat(stub, stubs)? {
            return Ok(repeat);
        }
        let total = self.recent(now) + u128::from(stub.amount.nanos());
        Ok(Err(match self.daily_limit {
            _ if stub.generation < self.first_unended(now) => VoucherRefusal::Lapsed,
            _ if self.pause == Some(Pause::Restored) => VoucherRefusal::Paused,
            _ if stub.generation > now.generation => VoucherRefusal::InvalidVoucher,
            None => VoucherRefusal::Off,
            Some(_) if self.pause.is_some() => VoucherRefusal::Paused,
            Some(limit) if total > limit.nanos().into() => VoucherRefusal::DailyLimit,
            Some(_) => return Ok(Ok(Redemption::Redeemable)),
        }))
    }

    /// One verdict for each of the entry's vouchers or forgotten fates, or why a setting changed nothing.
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
            Entry::Replay(all) | Entry::Confirm(all) => {
                let is_confirmed = matches!(entry, Entry::Confirm(_)) || !now.minds_gaps;
                let replay = |stub| self.replay(stub, is_confirmed, now, stubs);
                all.iter().map(replay).collect::<io::Result<_>>()?
            }
            Entry::Recall(ended) => {
                if self.pause == Some(Pause::Restored) && self.ended_before(ended.next) == *ended {
                    self.whole_before = self.whole_before.max(Some(ended.next));
                }
                Vec::new()
            }
            Entry::Set(setting) => return Ok(self.set(*setting, now).map(|()| Vec::new())),
            Entry::Void(voider, unpaid) => {
                vec![self.void(&Stub::void(*voider, unpaid), now, stubs)?]
            }
            Entry::Renew(unpaid, epoch) => {
                vec![self.void(&Stub::renewal(unpaid, *epoch), now, stubs)?]
            }
            Entry::Tell(unpaid, renewed_in) => {
                self.tell(*unpaid, *renewed_in, now, stubs).map(|()| Vec::new())?
            }
            &Entry::Return(payout, how) => self
                .give_back(&Asked { payout, how, made_in: None }, now, stubs)
                .map(|()| Vec::new())?,
            &Entry::ReturnOf(payout, how, epoch) => {
                let asked = Asked { payout, how, made_in: Some(epoch) };
                self.give_back(&asked, now, stubs).map(|()| Vec::new())?
            }
            Entry::Remind(all) => {
                let mut verdicts = Vec::new();
                for stub in all {
                    if self.has_forgotten(stub, now, stubs)? {
                        verdicts.push(match stub.voider() {
                            Some(_) => self.record_void(stub, now, stubs)?,
                            None => self.record(stub, now, stubs)?,
                        });
                    }
                }
                verdicts
            }
            Entry::ReplayVoids(all) => {
                let replay = |unpaid| self.replay_void(unpaid, now, stubs);
                all.iter().map(replay).collect::<io::Result<_>>()?
            }
        };
        Ok(Ok(verdicts))
    }

    fn repeat(&self, stub: &Stub, stubs: &impl Stubs) -> io::Result<Option<Verdict>> {
        Ok(stubs.stub(&stub.id, self.tally.count)?.map(|first| match first == *stub {
            true => Ok(Redemption::AlreadyRedeemed),
            false if first.voider().is_some() => Err(VoucherRefusal::Lapsed),
            false => Err(VoucherRefusal::OtherPayee),
        }))
    }

    fn close(&mut self, stub: &Stub, to: &mut impl AppendStubs) -> io::Result<()> {
        assert!(to.stub(&stub.id, self.tally.count)?.is_none(), "a payout has one fate");
        self.undecided.retain(|id| *id != stub.id);
        to.append_stub(&mut self.tally, stub)
    }

    fn record(&mut self, stub: &Stub, now: Now, to: &mut impl AppendStubs) -> io::Result<Verdict> {
        assert!(
            stub.generation >= self.first_unended(now),
            "a voucher that has lapsed is never paid"
        );
        self.close(stub, to)?;
        let amount = u128::from(stub.amount.nanos());
        *self.redeemed.entry(stub.generation).or_default() += amount;
        add_to_day(&mut self.recent, amount, now);
        Ok(Ok(Redemption::Redeemed))
    }

    fn void(&mut self, void: &Stub, now: Now, stubs: &mut impl AppendStubs) -> io::Result<Verdict> {
        if let Some(repeat) = self.repeated_void(&void.id, stubs)? {
            return Ok(repeat);
        }
        Ok(Err(match void.voider() {
            // It may have been redeemed since the backup.
            _ if self.pause == Some(Pause::Restored) => VoucherRefusal::Paused,
            _ if void.generation < now.generation => VoucherRefusal::Lapsed,
            _ if void.generation > now.generation => VoucherRefusal::InvalidVoucher,
            Some(Voider::Gateway) if !self.takes_old_voids(now) => VoucherRefusal::DailyLimit,
            _ if void.renewed_in().is_some() && !self.takes_renewals(now) => VoucherRefusal::Off,
            _ => return self.record_void(void, now, stubs),
        }))
    }

    /// Only billing's own are `Voided`, so that its count of those is the ledger's.
    fn repeated_void(&self, id: &VoucherId, stubs: &impl Stubs) -> io::Result<Option<Verdict>> {
        Ok(stubs.stub(id, self.tally.count)?.map(|first| match first.voider() {
            Some(Voider::Billing) => Ok(Redemption::Voided),
            Some(Voider::Gateway) => Err(VoucherRefusal::Lapsed),
            None => Err(VoucherRefusal::TooLate),
        }))
    }

    fn record_void(
        &mut self,
        void: &Stub,
        now: Now,
        to: &mut impl AppendStubs,
    ) -> io::Result<Verdict> {
        assert!(void.voider().is_some(), "a void pays nobody");
        self.close(void, to)?;
        *self.voids.amounts.entry(void.generation).or_default() += u128::from(void.amount.nanos());
        match void.voider() {
            Some(Voider::Billing) => self.voids.by_billing += 1,
            _ => {
                self.voids.by_age += 1;
                add_to_day(&mut self.recent_voids, 1, now);
            }
        }
        Ok(Ok(Redemption::Voided))
    }

    fn set(&mut self, setting: PayoutSetting, now: Now) -> Result<(), String> {
        let held = self.redemptions();
        match setting {
            PayoutSetting::On { .. } if self.off_during == Some(now.generation) => {
                return Err(
                    "the ledger was restored under a refund key that is over half a lifetime \
                     old, so it may have forgotten voids, and would pay those vouchers: run \
                     `quietmeter rotate`, and turn payouts on after the switch"
                        .into(),
                );
            }
            PayoutSetting::On { daily_limit } => self.daily_limit = Some(daily_limit),
            PayoutSetting::Off => self.daily_limit = None,
            PayoutSetting::Resume { .. } if self.pause != Some(Pause::Restored) => {
                self.pause = None
            }
            PayoutSetting::Resume { .. } if now.is_unsure => {
                return Err(UNFINISHED_RESTORE.into());
            }
            PayoutSetting::Resume { .. } if !self.undecided.is_empty() => {
                return Err(
                    "some replayed vouchers are in doubt, and their wallets would get back money that \
                     billing may have paid: replay each again, with --confirmed or with --voids"
                        .into(),
                );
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
            PayoutSetting::Resume { .. } => {
                if now.has_old_payouts && self.can_be_kept_off() {
                    // `serve` has seen them off, but they may have been turned on since.
                    (self.daily_limit, self.off_during) = (None, Some(now.generation));
                }
                self.doubt_tellings(now);
                self.doubt_returns(now);
                self.pause = None;
            }
        }
        Ok(())
    }
}

fn last_day(hours: &BTreeMap<u64, u128>, now: Now) -> u128 {
    hours.range(first_hour(now)..).map(|(_, sum)| sum).sum()
}

fn add_to_day(hours: &mut BTreeMap<u64, u128>, more: u128, now: Now) {
    hours.retain(|hour, _| *hour >= first_hour(now));
    *hours.entry(now.time / HOUR_MS).or_default() += more;
}

fn first_hour(now: Now) -> u64 {
    (now.time / HOUR_MS).saturating_sub(HOURS)
}
