//! The way of a spend that has a home, from its claim there to its end on the spread shard (H2 to H6).
//!
//! The home decides only who may run. All that is signed comes from the spread shard, by its own
//! rules, so nothing that goes wrong at a home can mint.

mod closings;
mod health;

use std::collections::BTreeSet;

use quietmeter_protocol::{Element, Epoch, Home, Money};
use quietmeter_shardmap::{HomeState, ShardId};
use rustc_hash::FxHashMap;

use self::closings::Closings;
use self::health::Health;
use super::operation::Operation;
use crate::limits::{DEADLINE, HAND_OVER_SLACK, HOME_DEADLINE, MAP_CONFIRMED_WITHIN};
use crate::{
    Coordinator, HomeKey, Job, Kind, Outcome, Permit, Question, Request, Slot, Terms, Tick,
    Unavailable,
};

/// What a spend with a home has beyond any other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Homed {
    pub home: Home,
    pub key: HomeKey,
    pub work: Work,
}

/// What a spend pays for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// Anything that runs a backend.
    Call,
    /// It pays `fee` if its ticket is barred.
    BuiltIn { fee: Money },
}

/// The turns that a spend with a home can take, which a coordinator counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// A paid call won its home, and started at once.
    Early,
    /// A paid call won its home, and waited for the spread shard.
    Waited,
    /// A call that had started did not win its second claim.
    Unclaimed,
    /// The home shows a settlement.
    Barred,
    /// The home is closed.
    Closed,
    /// The home was not asked, or did not answer.
    Refused,
}

impl Turn {
    /// In the order of their discriminants.
    pub const ALL: [Self; 6] =
        [Self::Early, Self::Waited, Self::Unclaimed, Self::Barred, Self::Closed, Self::Refused];
}

/// The salt of a paid call's record at its home.
const OF_A_CALL: u64 = 1;

#[derive(Default)]
pub(super) struct Homes {
    /// By the job that began each.
    passages: FxHashMap<Job, Box<Passage>>,
    closings: Closings,
    health: Health,
    /// Until when the ledger's last word on the map counts (H4).
    confirmed_until: Tick,
    turns: [u64; Turn::ALL.len()],
}

/// One offer of a spend.
struct Passage {
    id: Job,
    begun: Tick,
    /// On the spread shard.
    slot: Slot,
    terms: Terms,
    work: Work,
    stage: Stage,
    /// From the win until the hand-over. It keeps the lease, so rivals are told to wait.
    home: Option<Permit>,
}

enum Stage {
    AtHome,
    /// The second claim left at this time, and the caller waits for it.
    Waiting(Tick),
    /// The same, while the backend runs or after it has ended.
    Started(Tick, Option<End>),
    /// The backend runs, and the second claim is over. It has this permit if it won.
    Running(Option<Permit>),
    Settling,
    /// A barred ticket is being claimed on the spread shard, and then settled there.
    Barred,
    SettlingBarred,
    /// The spread shard is asked for a refund ticket. This is the outcome if it has nothing.
    Looking(Outcome),
}

/// How a call that started early has ended.
pub(super) enum End {
    Settle { job: Job, charge: Money, slack: Tick },
    Abandon,
}

impl Work {
    /// H2. A paid call's ticket was born in the epoch before its own or later, so this floor reaches
    /// every other use. A built-in call may miss one, and so always waits for the spread shard.
    fn blank(self, spend: &Terms) -> Terms {
        Terms {
            salt: if self == Self::Call { OF_A_CALL } else { 0 },
            state: Element::default().into(),
            reserve: Money::ZERO,
            epoch: spend.epoch,
            floor: spend.epoch.saturating_sub(1),
            kind: Kind::Call,
        }
    }

    /// H6. A wallet reads any charge for a paid call as a run.
    fn fee_when_barred(self) -> Money {
        match self {
            Self::Call => Money::ZERO,
            Self::BuiltIn { fee } => fee,
        }
    }
}

impl Coordinator {
    /// As [`claim`](Self::claim), for a spend with a home. `slot` and `terms` are those of the spread
    /// shard. It can also end in [`Outcome::Barred`].
    pub fn claim_at_home(&mut self, now: Tick, job: Job, slot: Slot, terms: Terms, homed: Homed) {
        assert!(terms.kind == Kind::Call, "payouts and pages have no home (H1)");
        if !self.admits(job) {
            return;
        }
        let Homed { home, key, work } = homed;
        let blank = work.blank(&terms);
        let it = Box::new(Passage {
            id: job,
            begun: now,
            slot,
            terms,
            work,
            stage: Stage::AtHome,
            home: None,
        });
        self.homes.closings.note(now, &self.wire.map);
        if let Some(cause) = self.homes.health.refusal(now, &self.wire, slot.shard) {
            // To win the home now would only bar the ticket.
            self.count(Turn::Refused);
            return self.wire.done(job, Outcome::Unavailable(cause));
        }
        match self.wire.map.home(home) {
            HomeState::Open(site) => {
                let at_home = key.slot_at(site);
                self.go_on(now, it, Stage::AtHome, |wire, _| {
                    Operation::claim(wire, job, at_home, blank)
                });
            }
            HomeState::Closed if self.heeds_closing(now, home) => {
                self.count(Turn::Closed);
                self.bar(now, it, false);
            }
            HomeState::Closed => {
                self.count(Turn::Refused);
                self.look(now, it, Outcome::Unavailable(Unavailable::HomeClosing));
            }
            HomeState::Unseen => {
                self.count(Turn::Refused);
                self.wire.done(job, Outcome::Unavailable(Unavailable::HomeUnseen));
            }
        }
    }

    /// H8: what `home` knows of a ticket that was spent in `epoch` or the one before. It ends in
    /// [`Outcome::Settled`], with a blank, or in [`Outcome::Barred`] if the ticket may have run.
    pub fn look_up_at_home(&mut self, now: Tick, job: Job, home: Home, key: HomeKey, epoch: Epoch) {
        self.homes.closings.note(now, &self.wire.map);
        let outcome = match self.wire.map.home(home) {
            HomeState::Open(site) => {
                return self.look_up(now, job, key.slot_at(site), epoch.saturating_sub(1)..=epoch);
            }
            HomeState::Unseen => Outcome::Unavailable(Unavailable::HomeUnseen),
            HomeState::Closed if self.heeds_closing(now, home) => Outcome::Barred(None),
            HomeState::Closed => Outcome::Unavailable(Unavailable::HomeClosing),
        };
        self.wire.done(job, outcome);
    }

    /// Whether the links to a majority of `shard` are up.
    pub fn reaches(&self, shard: ShardId) -> bool {
        health::reaches(&self.wire, shard)
    }

    /// H7: those whose closing it has yet to heed.
    pub fn closing_homes(&mut self, now: Tick) -> BTreeSet<Home> {
        let (map, closings) = (&self.wire.map, &mut self.homes.closings);
        closings.note(now, map);
        closings.recent().filter(|home| map.home(*home) == HomeState::Closed).collect()
    }

    fn heeds_closing(&self, now: Tick, home: Home) -> bool {
        self.homes.closings.is_heeded(now, home)
    }

    /// H4: at `at`, the ledger had no newer map than the one that this coordinator has been given.
    pub fn on_map_confirmed(&mut self, now: Tick, at: Tick) {
        self.homes.closings.note(now, &self.wire.map);
        self.homes.confirmed_until = self.homes.confirmed_until.max(at + MAP_CONFIRMED_WITHIN);
    }

    /// How often each has been taken since the last call, in the order of [`Turn::ALL`].
    pub fn take_turns(&mut self) -> [u64; Turn::ALL.len()] {
        std::mem::take(&mut self.homes.turns)
    }

    fn count(&mut self, turn: Turn) {
        self.homes.turns[turn as usize] += 1;
    }

    /// Enters `stage`, and begins the operation whose outcome ends it.
    fn go_on(
        &mut self,
        now: Tick,
        mut it: Box<Passage>,
        stage: Stage,
        make: impl FnOnce(&mut super::Wire, &Passage) -> Operation,
    ) {
        self.wire.now = now;
        let mut operation = make(&mut self.wire, &it);
        let is_at_home = matches!(stage, Stage::AtHome);
        operation.end_by(it.begun + if is_at_home { HOME_DEADLINE } else { DEADLINE });
        (it.stage, operation.passage) = (stage, Some(it.id));
        self.homes.passages.insert(it.id, it);
        self.begin(now, |_| operation);
    }

    /// Takes the outcome of a passage's operation. `job` is that of a caller who waits for it.
    pub(super) fn advance(&mut self, id: Job, job: Option<Job>, outcome: Outcome) {
        let now = self.wire.now;
        let mut it = self.homes.passages.remove(&id).expect("a passage outlives its operations");
        let told = match (std::mem::replace(&mut it.stage, Stage::Settling), outcome) {
            (Stage::AtHome, Outcome::Won(home)) => return self.claim_again(now, it, home),
            (Stage::AtHome, Outcome::Settled(blank)) => {
                self.count(Turn::Barred);
                return self.bar(now, it, blank.salt == OF_A_CALL);
            }
            // A home that is only silent may have a winner, whose charge a claim would take away.
            (Stage::AtHome, undecided) => {
                if matches!(undecided, Outcome::Unavailable(_)) {
                    self.count(Turn::Refused);
                }
                return self.look(now, it, undecided);
            }

            (Stage::Waiting(since), outcome) => {
                self.homes.health.ended(now, since, &it, &outcome);
                outcome
            }
            (Stage::Started(since, end), outcome) => {
                self.homes.health.ended(now, since, &it, &outcome);
                let has_expired = matches!(outcome, Outcome::Unavailable(Unavailable::Expired));
                let permit = if let Outcome::Won(permit) = outcome { Some(permit) } else { None };
                match permit {
                    Some(_) => self.hand_over(now, &mut it),
                    // No replica would take its charge, so a lease would only hold up its cancel.
                    None if has_expired => self.count(Turn::Unclaimed),
                    // The spread shard may know nothing of the call, so the home goes on guarding it.
                    None => self.name_unclaimed(it.slot),
                }
                it.stage = Stage::Running(permit);
                self.homes.passages.insert(id, it);
                return end.into_iter().for_each(|end| self.end_early(now, id, end));
            }
            (Stage::Running(_), _) => unreachable!("a running call has no operation"),
            (Stage::Settling, outcome) => outcome,

            (Stage::Barred, Outcome::Won(permit)) => {
                return self.go_on(now, it, Stage::SettlingBarred, |wire, it| {
                    Operation::settle(wire, job, permit, it.work.fee_when_barred(), 0)
                });
            }
            (Stage::SettlingBarred, Outcome::Settled(own)) => Outcome::Barred(Some(own)),
            (Stage::Looking(otherwise), Outcome::NotFound) => otherwise,
            (Stage::Looking(Outcome::InProgress), Outcome::Unavailable(_)) => Outcome::InProgress,
            (Stage::Barred | Stage::SettlingBarred | Stage::Looking(_), outcome) => outcome,
        };
        self.hand_over(now, &mut it);
        if let Some(job) = job {
            self.wire.done(job, told);
        }
    }

    /// H3 and H4: the winner of the home claims on the spread shard.
    fn claim_again(&mut self, now: Tick, mut it: Box<Passage>, home: Permit) {
        let is_call = it.work == Work::Call;
        let is_confirmed = now < self.homes.confirmed_until;
        let starts = is_call && is_confirmed && self.homes.health.is_prompt(now, it.slot.shard);
        if is_call {
            self.count(if starts { Turn::Early } else { Turn::Waited });
        }
        if starts {
            let (slot, terms, early) = (it.slot, it.terms.clone(), Some(it.id));
            let permit = Permit { slot, terms, involved: [false; _], early };
            self.wire.done(it.id, Outcome::Won(permit));
        }
        it.home = Some(home);
        self.homes.health.began(now, &it);
        let stage = if starts { Stage::Started(now, None) } else { Stage::Waiting(now) };
        self.go_on(now, it, stage, |wire, it| match starts {
            true => Operation::claim_for_started(wire, it.slot, it.terms.clone()),
            false => Operation::claim(wire, it.id, it.slot, it.terms.clone()),
        });
    }

    /// No claim has brought the call a lease, and it may begin to settle before the next heartbeat. A
    /// look-up would then find its record, and refund it. Named any sooner, it would bar its own claim.
    fn name_unclaimed(&mut self, slot: Slot) {
        self.count(Turn::Unclaimed);
        let now = self.wire.now;
        self.running.insert(slot, now);
        for node in Vec::from_iter(self.wire.members(slot.shard)) {
            self.wire.send(node, Request::Running(vec![slot]), 0);
        }
    }

    /// H5: ends a call that started early, once its second claim is over.
    pub(super) fn end_early(&mut self, now: Tick, id: Job, end: End) {
        let mut it = self.homes.passages.remove(&id).expect("a passage outlives its permit");
        match (std::mem::replace(&mut it.stage, Stage::Settling), end) {
            (Stage::Started(since, None), end) => {
                it.stage = Stage::Started(since, Some(end));
                self.homes.passages.insert(id, it);
            }
            (Stage::Running(permit), End::Settle { job, charge, slack }) => {
                self.go_on(now, it, Stage::Settling, |wire, it| match permit {
                    Some(permit) => Operation::settle(wire, Some(job), permit, charge, slack),
                    // Another may own ballot 0, and two values under one ballot would mint.
                    None => Operation::settle_unclaimed(wire, job, it.slot, &it.terms, charge),
                });
            }
            (Stage::Running(_), End::Abandon) => {
                self.running.remove(&it.slot);
                self.hand_over(now, &mut it);
            }
            _ => unreachable!("a permit is used once"),
        }
    }

    /// H5: settles the home, if it is held. A release would let the ticket start again, beside
    /// whatever the second claim has left.
    fn hand_over(&mut self, now: Tick, it: &mut Passage) {
        if let Some(home) = it.home.take() {
            self.begin(now, |wire| {
                Operation::settle(wire, None, home, Money::ZERO, HAND_OVER_SLACK)
            });
        }
    }

    /// H6. A wallet can bar its own ticket in any other way, so only a paid call's record at the home
    /// earns one on the spread shard for nothing.
    fn bar(&mut self, now: Tick, it: Box<Passage>, is_by_a_call: bool) {
        if it.work == Work::Call && !is_by_a_call {
            return self.look(now, it, Outcome::Barred(None));
        }
        self.go_on(now, it, Stage::Barred, |wire, it| {
            Operation::claim(wire, it.id, it.slot, it.terms.clone())
        });
    }

    /// So a repeat gets its refund ticket whatever has become of its home. The search is narrow,
    /// since nobody pays for it.
    fn look(&mut self, now: Tick, it: Box<Passage>, otherwise: Outcome) {
        let epochs = it.terms.epoch.saturating_sub(1)..=it.terms.epoch.saturating_add(1);
        self.go_on(now, it, Stage::Looking(otherwise), |wire, it| {
            Operation::look_up(wire, it.id, it.slot, Question::LookUp(epochs))
        });
    }
}
