//! The life of one spend: drafted, begun, and then settled or left open.

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Claim, Element, Epoch, FilingOutcome, Generation, Money, Salt};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::amending::Amendment;
use super::jobs::{Cause, Job, Task};
use super::lanes::{Attempt, Place};
use super::note::{MOST, money};
use super::{Effect, Funds, JobId, Key, Mark, Note, Paper, Purses, Transfer};
use crate::{Millis, limits};

/// What a spend is for. All but calls and payouts are built-in calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Default, Serialize, Deserialize)]
pub enum Purpose {
    #[default]
    Call,
    /// A call that someone else sends.
    Signed,
    /// The first spend of a deposit or a gate, unless it pays for a page.
    Enter,
    Draw,
    Split,
    Merge,
    Renew,
    /// Shuts out every other spend of its ticket.
    Cancel,
    Page,
    /// Moves a closed purse's money to the common one.
    Return,
    /// Sends to a gate.
    Cross,
    /// Turns its whole lane into a voucher.
    Payout,
    /// Spends an allowance's note under its owner's key (L5).
    TakeBack,
}

impl Purpose {
    pub fn is_call(self) -> bool {
        matches!(self, Self::Call | Self::Signed)
    }
}

/// What the history says of a call.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub path: String,
    pub model: Option<String>,
}

/// What a built-in call sends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Send {
    /// Opens `count` lanes, numbered on from `first`.
    Split { count: u8, each: Money, first: TicketId, home: u64, mark: Mark },
    /// The first half of a merge: a transfer of nothing to `source`, whose lead is its nullifier.
    Hold { source: Note },
    /// The second half, with [`Mark::SamePurse`].
    Merge { target: Note, amount: Money },
    /// A transfer with [`Mark::Gate`] or [`Mark::Room`]. A `gate` that is a room has its note here.
    Gate { gate: TicketId, room: Option<Note>, amount: Money, mark: Mark },
    /// What the gate or room that is spent has yet to pass.
    Room { left: Money, ticket: TicketId },
}

impl Send {
    /// The signatures that it asks for.
    pub fn notes(&self) -> usize {
        if let Self::Split { count, .. } = self { usize::from(*count) } else { 1 }
    }

    pub fn total(&self) -> u64 {
        match self {
            Self::Split { count, each, .. } => u64::from(*count) * each.nanos(),
            Self::Hold { .. } | Self::Room { .. } => 0,
            Self::Merge { amount, .. } | Self::Gate { amount, .. } => amount.nanos(),
        }
    }
}

/// All that the proof of a spend needs from the purses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Draft {
    pub job: JobId,
    pub purpose: Purpose,
    pub funds: Funds,
    pub incoming: Option<Transfer>,
    pub reserve: Money,
    pub generation: Generation,
    /// The epoch that the spend is filed under.
    pub epoch: Epoch,
    /// The epoch in its proof, which is never after its generation's last (K3).
    pub named: Epoch,
    /// Its floor must be no later.
    pub born: Epoch,
    pub next_home: u64,
    pub send: Option<Send>,
    /// The page that it pays for.
    pub page: Option<Paper>,
}

/// A ticket that the store has decided.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Spent {
    pub ticket: TicketId,
    /// `None` if another copy of the wallet spent it.
    pub own: Option<Own>,
    /// A call may have won the ticket at its home and run, and then lost it to this spend (H10).
    pub may_hide_a_run: bool,
}

/// The spend of this device's that was accepted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Own {
    pub salt: Salt,
    pub purpose: Purpose,
    pub digest: Element,
    pub label: Label,
    pub charge: Money,
}

impl Spent {
    /// The charge, if this device's own call with this digest is what spent the ticket.
    pub fn charge_for(&self, digest: Element) -> Option<Money> {
        let own = self.own.as_ref().filter(|it| (it.purpose, it.digest) == (Purpose::Call, digest));
        own.map(|own| own.charge)
    }
}

/// What is kept of a spend while its job is out.
#[derive(Clone, Debug, Default)]
pub(super) struct Spending {
    pub purpose: Purpose,
    pub reserve: Money,
    pub epoch: Epoch,
    pub named: Epoch,
    /// Of a call's request.
    pub digest: Element,
    pub label: Label,
    /// Once it has begun.
    pub salt: Option<Salt>,
    /// A gateway has answered it with 200.
    pub is_answered: bool,
    /// The source of a hold, which is kept for the second half.
    pub source: Option<Key>,
    /// It is a transfer with [`Mark::Room`].
    pub asks_for_room: bool,
    /// The lanes that it opens.
    pub opens: usize,
    /// The need of the calls that it is for, and how many lanes it gives them.
    pub yields: (u64, usize),
    pub filing: Option<Box<Filing>>,
}

/// A page on its way.
#[derive(Clone, Debug)]
pub(super) struct Filing {
    pub paper: Paper,
    /// The birth of the oldest note in it.
    pub oldest: Epoch,
    pub amendment: Amendment,
    pub outcome: Option<FilingOutcome>,
}

impl Purses {
    /// Gives the lane to a new job. `reserve` and what it sends must be within the lane's value.
    pub(super) fn draft(
        &mut self,
        key: Key,
        purpose: Purpose,
        reserve: u64,
        mut send: Option<Send>,
    ) -> Draft {
        let (lane, scene) = (&self.lanes[key], &self.scene);
        let left = lane.value().checked_sub(reserve + send.as_ref().map_or(0, Send::total));
        assert!(left.is_some_and(|left| left + reserve <= MOST), "a spend fits its lane (N5)");
        assert!(lane.tip.hold.is_none(), "a held ticket waits for its source (C12)");
        let (born, epoch) = (lane.born(), scene.epoch);
        let generation = scene.schedule.of(born);
        let named = scene.schedule.named(generation, epoch);
        let (funds, incoming, reserve) =
            (lane.tip.funds.clone(), lane.tip.incoming.clone(), money(reserve));
        let asks_for_room = matches!(send, Some(Send::Gate { mark: Mark::Room, .. }));
        let opens = if let Some(Send::Split { count, .. }) = send { count.into() } else { 0 };
        let spending =
            Spending { purpose, reserve, epoch, named, asks_for_room, opens, ..<_>::default() };
        let job = self.start(Task::Spend(key, spending));
        let most = left.unwrap_or_default() + reserve.nanos();
        let (next_home, page) = (self.give_homes(key, purpose, &mut send, most), None);
        Draft {
            job,
            purpose,
            funds,
            incoming,
            reserve,
            generation,
            epoch,
            named,
            born,
            next_home,
            send,
            page,
        }
    }

    pub(super) fn spending(&mut self, job: JobId) -> Option<&mut Spending> {
        match self.jobs.get_mut(job) {
            Some(Job { task: Task::Spend(_, spending), .. }) => Some(spending),
            _ => None,
        }
    }

    /// Starts a built-in call from a free lane.
    pub(super) fn built_in(
        &mut self,
        key: Key,
        purpose: Purpose,
        send: Option<Send>,
    ) -> &mut Spending {
        let cost = self.scene.cost(send.as_ref().map_or(0, Send::notes));
        let draft = self.draft(key, purpose, cost, send);
        let job = draft.job;
        self.effects.push(Effect::Spend(draft));
        self.spending(job).expect("it has just started")
    }

    /// Gives a free lane its next ticket.
    pub(super) fn turn(&mut self, key: Key) -> &mut Spending {
        let is_shown = self.lanes[key].attempts.iter().any(|it| it.purpose.is_call());
        self.built_in(key, if is_shown { Purpose::Cancel } else { Purpose::Renew }, None)
    }

    pub(super) fn split(
        &mut self,
        key: Key,
        purpose: Purpose,
        (count, each): (usize, u64),
        mark: Mark,
    ) -> &mut Spending {
        assert!(count.is_power_of_two() && each <= MOST, "a split has one shape (N14)");
        let generation = self.scene.schedule.of(self.lanes[key].born());
        let opened = self.scene.schedule.named(generation, self.scene.epoch);
        let first = TicketId::first(opened, self.new_lanes(key));
        let send = Send::Split { count: count as u8, each: money(each), first, home: 0, mark };
        self.built_in(key, purpose, Some(send))
    }

    /// The first of 64 numbers for the lanes that a spend of this one opens.
    pub(super) fn new_lanes(&mut self, key: Key) -> u64 {
        // Two runs of one snapshot of a machine have the same randomness, and a ticket whose spend the store has
        // forgotten is split again. Neither may give a number twice.
        let chance = self.random.random::<u64>();
        let hash = blake3::hash(&super::encoding::encode(&(self.lanes[key].ticket(), chance)));
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it is longer")) << 6
    }

    /// Starts the spend that pays for a page.
    pub(super) fn file(&mut self, key: Key, paper: Paper, oldest: Epoch, amendment: Amendment) {
        let mut draft =
            self.draft(key, Purpose::Page, self.scene.page_cost(paper.text.len()), None);
        draft.page = Some(paper.clone());
        let filing = Filing { paper, oldest, amendment, outcome: None };
        self.spending(draft.job).expect("it has just started").filing = Some(Box::new(filing));
        self.effects.push(Effect::Spend(draft));
    }

    /// Records the proof of a draft that is about to leave. It may leave once the next
    /// [changes](Self::changes) are synced (C11). If this returns false it must not, and its job is over.
    #[must_use]
    pub fn begin(&mut self, job: JobId, claim: &Claim, now: Millis) -> bool {
        self.now = now;
        if let Some(visitor) = self.visitor_mut(job) {
            return visitor.begin(job, claim, now);
        }
        let Some(Job { task: Task::Spend(key, spending), .. }) = self.jobs.get(job) else {
            return false;
        };
        let (key, lane) = (*key, &self.lanes[*key]);
        let Spending { purpose, reserve, epoch, named, digest, .. } = *spending;
        assert!((claim.reserve, claim.epoch) == (reserve, epoch), "the proof is of another draft");
        assert!(spending.salt.is_none(), "a draft is proved once");
        // F6: a purse that was lost meanwhile only decides the spends that are open.
        let is_lost = lane.place == Place::Loose
            && !(lane.open_calls().next().is_some()
                && (purpose.is_call() || purpose == Purpose::Cancel));
        if is_lost || lane.attempts.iter().any(|attempt| attempt.salt == claim.salt) {
            self.take(job);
            return false;
        }
        let (salt, state, label) = (claim.salt, claim.state, spending.label.clone());
        let attempt = Attempt {
            salt,
            state,
            reserve,
            epoch,
            named,
            purpose,
            digest,
            label,
            at: now,
            is_refused: false,
        };
        self.lanes.edit(key, |lane| {
            // One that is forgotten and then accepted looks like another copy's, which costs only fees.
            // A call is never forgotten, or it could be paid for again.
            let built_in = |attempt: &Attempt| !attempt.purpose.is_call();
            if lane.attempts.iter().filter(|it| built_in(it)).count() == limits::ATTEMPTS {
                lane.attempts.remove(lane.attempts.iter().position(built_in).expect("it has some"));
            }
            lane.attempts.push(attempt);
            lane.live.is_abandoned &= !purpose.is_call();
        });
        self.spending(job).expect("it was just there").salt = Some(salt);
        let due = self.due(&self.jobs.get(job).expect("it was just there").task);
        self.jobs.get_mut(job).expect("it was just there").due = due;
        true
    }

    /// Takes in that a built-in call was answered with 200, and what was said of its page. Call it before the job's end.
    pub fn answered(&mut self, job: JobId, outcome: Option<FilingOutcome>) {
        let failure = (outcome == Some(FilingOutcome::Unknown)).then_some(Cause::Passing);
        if let Some(visitor) = self.visitor_after(job, failure) {
            return visitor.answered(job, outcome);
        }
        if let Some(spending) = self.spending(job) {
            spending.is_answered = true;
            spending.filing.iter_mut().for_each(|filing| filing.outcome = outcome);
        }
    }
}
