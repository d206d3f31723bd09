//! A wallet's money in generations of notes, and every rule about moving it (docs/spec/wallet.md).
//!
//! Credit rests in the *common purse*, which all of an account's devices share. A device pays calls from
//! purses that it has drawn from there. *Pages* in the store list the lanes of both, so the secret alone
//! finds all the money.
//!
//! One [`Purses`] is one device. Its driver tells it what has happened, and then takes its
//! [effects](Purses::poll) and its [changes](Purses::changes). Each step follows afresh from the lanes,
//! so a device that is killed, or put back to any earlier state, has nothing to undo.

/// Whether the model has planted this mistake, to show that it would catch it.
macro_rules! planted {
    ($purses:expr, $mistake:ident) => {{
        #[cfg(test)]
        let is_planted = $purses.mistake == Some($crate::purses::model::Mistake::$mistake);
        #[cfg(not(test))]
        let is_planted = false;
        is_planted
    }};
}

mod allowances;
mod amending;
mod annex;
mod calls;
mod closing;
mod closure;
mod common;
mod count;
mod crossing;
mod encoding;
mod goals;
mod held;
mod holds;
mod homes;
mod jobs;
mod lanes;
mod limits;
#[cfg(test)]
mod model;
mod note;
mod others;
mod overdue;
mod overflow;
mod pace;
mod packing;
mod pages;
mod payouts;
#[cfg(test)]
mod released;
mod renewal;
mod repair;
mod rooms;
mod scene;
mod search;
mod settle;
mod shortage;
mod sparing;
mod spend;
mod stored;
mod supply;
mod thrift;
mod totals;
mod upkeep;
mod withdrawing;
mod witness;

use std::collections::BTreeMap;
use std::time::Duration;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Counterfoil, Epoch, Generation, Money, Nullifier, Payee};
use rand::SeedableRng;
use rand::rngs::StdRng;

pub use self::allowances::{
    ALLOWANCES, AllowanceId, AllowanceOrder, AllowanceStatus, Begun, Lapse, NotAllowed, OrderName,
};
use self::calls::Calls;
pub use self::calls::{Closing, Demand, Unpaid};
use self::closure::Closure;
use self::common::Common;
pub use self::common::{Bridged, Funding};
pub use self::encoding::Damaged;
pub use self::goals::Goal;
use self::goals::Wish;
use self::held::Held;
pub use self::homes::Homes;
use self::jobs::Jobs;
pub use self::jobs::{Cause, Ending, Reach};
use self::lanes::{Lanes, Place, keys};
pub use self::note::{Funds, Lead, Mark, Note, Notes, Opening, Transfer, label_of};
use self::others::Others;
pub use self::overdue::Awaited;
use self::pace::Backoff;
pub use self::pages::{PageId, PageKeys, Paper, PurseId};
pub use self::payouts::PaidOut;
pub use self::renewal::Unrenewed;
pub use self::scene::Scene;
use self::search::{Search, Subject};
pub use self::settle::Mismatch;
pub use self::sparing::{Tenure, sparing_reserve};
pub use self::spend::{Draft, Label, Own, Purpose, Send, Spent};
pub use self::totals::Totals;
pub use self::withdrawing::Withdrawn;
use crate::money::PayoutNews;
use crate::{Millis, after};

/// Names a saved record.
pub type Key = u64;
/// Names a piece of work that is out with the driver. Each ends exactly once.
pub type JobId = u64;
/// The driver's name for a call or a goal. The largest is taken.
pub type CallId = u64;
/// Counts a device's steps. Unlike a time, it tells which of any two came first.
type Tick = u64;

/// How a device runs.
#[derive(Clone, Debug)]
pub struct Setup {
    /// The secret is no older than this. `None` if that is unknown, as after a restore.
    pub created: Option<Epoch>,
    /// It keeps running. So it does its upkeep unasked, and opens lanes ahead of calls.
    pub stays: bool,
    /// How long jobs may fail before those who wait for them are told.
    pub patience: Duration,
    /// Fresh randomness. No secret depends on it.
    pub seed: [u8; 32],
}

/// What the driver is to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Prove and send this for the call's request.
    Pay { call: CallId, draft: Draft },
    /// The call gets no lane, and is forgotten.
    Unpaid { call: CallId, why: Unpaid },
    /// Prove and send this built-in call.
    Spend(Draft),
    /// Look for a spend that was filed in these epochs. An entry's `nullifier` comes from the secret.
    Look {
        job: JobId,
        ticket: TicketId,
        nullifier: Option<Nullifier>,
        generation: Generation,
        from: Epoch,
        to: Epoch,
        /// To show with it, for a payout that the store may have forgotten (W8).
        counterfoil: Option<Counterfoil>,
    },
    /// Read a page. None was filed before `from`.
    Read { job: JobId, page: PageId, from: Epoch },
    /// A ticket is decided of which this device had made a spend.
    Spent(Spent),
    /// Money that can no longer be moved, in nano-dollars. `unresolved` is the reserve of a call whose
    /// record is gone, and `dust` would cost more to move than it is worth.
    Lost { ticket: TicketId, expired: u64, unresolved: u64, dust: u64 },
    /// No copy has filed a page for a lifetime, so whatever money is gone has expired.
    PagesLapsed,
    /// Others' purses are about to be closed. [Adopt](Purses::adopt) the wallet's free slots, and then end
    /// the job as not found.
    WantsMore { job: JobId },
    /// Prove this as a payout, and ask for the payee's voucher. That ends with [`Purses::paid_out`].
    PayOut { draft: Draft, payee: Payee },
    /// A change in what has been paid out.
    Payout(PayoutNews),
    /// A page may bind this grant from now on. Save it with the next changes, until the owner has heard the outcome.
    Granting(Begun),
    /// A visit has found this. Others may find it again.
    AllowanceLapsed(Lapse),
    /// A withdrawal is over.
    Withdrawn { goal: CallId, result: Withdrawn },
    /// The job has been out for too long, and is over. Drop its work.
    Stop { job: JobId, awaited: Awaited },
    /// A goal is over. It is not whole if some of its jobs kept failing.
    Done { goal: CallId, is_whole: bool },
}

/// One device's money.
#[derive(Debug)]
pub struct Purses {
    lanes: Lanes,
    common: Common,
    held: BTreeMap<PurseId, Held>,
    closings: BTreeMap<PurseId, Closure>,

    scene: Scene,
    /// The base fee is over twice what the owner has accepted.
    is_fee_refused: bool,
    stays: bool,
    patience: Duration,
    calls: Calls,
    wishes: BTreeMap<CallId, Wish>,
    jobs: Jobs,
    searches: BTreeMap<Subject, Search>,
    others: Others,
    allowances: allowances::Live,
    homes: homes::Live,
    witness: witness::Live,
    effects: Vec<Effect>,
    /// The records that have changed, besides lanes, each with its purse.
    dirty: BTreeMap<Key, Option<PurseId>>,
    last_key: Key,
    ticks: Tick,
    now: Millis,
    alarm: Option<Millis>,
    /// Something has happened that upkeep may depend on. No paid call sets it, so none pays for a scan.
    is_stirred: bool,
    /// When all lanes were last read.
    scanned_at: Millis,
    random: StdRng,
    #[cfg(test)]
    mistake: Option<model::Mistake>,
}

impl Purses {
    fn new(setup: Setup, scene: Scene, now: Millis) -> Self {
        Self {
            lanes: Lanes::new(scene.clone()),
            common: Common::new(setup.created),
            held: BTreeMap::new(),
            closings: BTreeMap::new(),
            scene,
            is_fee_refused: false,
            stays: setup.stays,
            patience: setup.patience,
            calls: Calls::default(),
            wishes: BTreeMap::new(),
            jobs: Jobs::default(),
            searches: BTreeMap::new(),
            others: Others::default(),
            allowances: allowances::Live::default(),
            homes: homes::Live::default(),
            witness: witness::Live::default(),
            effects: Vec::new(),
            dirty: BTreeMap::new(),
            last_key: common::COMMON,
            ticks: 0,
            now,
            alarm: None,
            is_stirred: true,
            scanned_at: 0,
            random: StdRng::from_seed(setup.seed),
            #[cfg(test)]
            mistake: None,
        }
    }

    /// Takes in a newer head, prices, homes or cap. It is cheap if only the cap has changed.
    pub fn observe(&mut self, mut scene: Scene) {
        scene.homes.failed.clone_from(&self.scene.homes.failed);
        self.scene.room = scene.room;
        if scene != self.scene {
            if scene.epoch > self.scene.epoch {
                self.common.live.unasked = Backoff::default();
                self.end_pauses();
            }
            self.scene = scene.clone();
            self.lanes.observe(scene);
            self.suspect_expired_lanes();
            self.is_stirred = true;
        }
    }

    /// What to do now. Call it after every input, and at [`Self::wake_at`].
    pub fn poll(&mut self, now: Millis) -> Vec<Effect> {
        self.now = now;
        // A step may allow another without waiting for a job. Each one ticks, and they are few.
        for _ in 0..100 {
            let before = self.ticks;
            self.step();
            self.ring();
            self.stop_overdue();
            if self.ticks == before {
                self.report_trouble();
                return std::mem::take(&mut self.effects);
            }
        }
        self.wake(now);
        std::mem::take(&mut self.effects)
    }

    fn step(&mut self) {
        self.ring();
        self.take_in_returns();
        // A merge's source must not go to a call between its halves. An expired target gets no second half, and looking
        // it up first would keep its closing from ever finding it at rest.
        let oldest = self.scene.epoch.saturating_sub(self.scene.lifetime);
        self.attend(|it| it.tip.hold.is_some() && !it.is_unchecked && it.born() >= oldest);
        self.try_failed_homes();
        self.serve();
        // A command that only calls looks nothing up beside its spend, unless it must.
        if self.stays || !self.wishes.is_empty() || self.calls.waiting() > 0 {
            self.pursue_goals();
            if self.stays {
                self.tend();
            }
            self.attend(|_| true);
            self.read_pages();
        }
        self.poll_visitors();
    }

    /// When to [poll](Self::poll) again if nothing else happens.
    pub fn wake_at(&self) -> Option<Millis> {
        let lanes = self.lanes.alarms().next().map(|(at, _)| at);
        [lanes, self.alarm, self.jobs.next_due].into_iter().flatten().min()
    }

    /// Whether no job is out.
    pub fn is_quiet(&self) -> bool {
        self.jobs.is_empty()
    }

    /// Whether anybody has asked for work that costs fees.
    fn may_pay(&self) -> bool {
        self.stays || self.calls.waiting() > 0 || self.wishes.values().any(Wish::may_pay)
    }

    fn tick(&mut self) -> Tick {
        self.ticks += 1;
        self.ticks
    }

    fn new_key(&mut self) -> Key {
        self.last_key += 1;
        self.last_key
    }

    fn wake(&mut self, at: Millis) {
        self.alarm = Some(self.alarm.map_or(at, |earlier| earlier.min(at)));
    }

    /// Whether it is `at` by now. If not, the driver is to poll then.
    fn has_come(&mut self, at: Millis) -> bool {
        if self.now < at {
            self.wake(at);
        }
        self.now >= at
    }

    /// Whether planning may read every lane now. With thousands, that would otherwise leave no time for calls.
    fn may_scan(&mut self) -> bool {
        let pause = limits::SCAN_PAUSE * (self.lanes.len() / limits::PURSE_LANES) as u32;
        let may = pause.is_zero()
            || self.now <= self.scanned_at
            || self.has_come(after(self.scanned_at, pause));
        self.scanned_at = if may { self.now } else { self.scanned_at };
        may
    }

    /// Whether a pause is over. It is short while somebody is waiting.
    fn is_over(&mut self, pause: Backoff) -> bool {
        let is_hurried = self.calls.waiting() > 0 || !self.wishes.is_empty();
        let until = if is_hurried { pause.until_hurried() } else { pause.until() };
        until.is_none_or(|until| self.has_come(until))
    }

    fn ring(&mut self) {
        let now = self.now;
        self.is_stirred |= self.alarm.take_if(|at| *at <= now).is_some();
        loop {
            let Some((_, key)) = self.lanes.alarms().next().filter(|(at, _)| *at <= now) else {
                return;
            };
            self.lanes.touch(key, |live| match live.pause.is_on() {
                true => live.pause.end(),
                false => live.is_abandoned = true,
            });
            self.is_stirred = true;
            self.tick();
        }
    }

    /// Credit ages by epochs, however short those are, so no pause outlasts one (F14).
    fn end_pauses(&mut self) {
        for key in keys(self.lanes.iter()) {
            self.lanes.touch(key, |live| live.pause.end());
        }
        self.common.live.pause.end();
        self.held.values_mut().for_each(Held::end_pause);
        self.closings.values_mut().for_each(|it| it.pause.end());
        self.searches.values_mut().for_each(|it| it.pause.end());
    }

    /// Cuts lanes' pauses short, for somebody who is waiting.
    fn hurry(&mut self) {
        let paused =
            |(_, key): (Millis, Key)| Some((key, self.lanes[key].live.pause.until_hurried()?));
        for (key, until) in Vec::from_iter(self.lanes.alarms().filter_map(paused)) {
            if self.has_come(until) {
                self.lanes.touch(key, |live| live.pause.end());
                self.tick();
            }
        }
    }

    /// All that this device's lanes in the common purse and its own hold, in nano-dollars.
    fn at_hand(&self) -> u64 {
        let own =
            self.lanes.places().filter(|(it, _)| matches!(it, Place::Common | Place::Held(_)));
        own.map(|(_, sum)| sum.value).sum()
    }

    /// The deposits whose money pages list, with their amounts. A crossing needs their paths.
    pub fn leaves(&self) -> impl Iterator<Item = (TicketId, Money)> {
        self.common.listing.leaves.iter().map(|(ticket, amount)| (*ticket, *amount))
    }
}
