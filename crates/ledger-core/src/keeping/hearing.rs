//! What keepers show, and what one process of a ledger node makes of that.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use quietmeter_protocol::{
    Deployment, DeploymentId, Document, Epoch, HeadKey, HomeList, Notices, Root,
};
use quietmeter_shardmap::{Command, Duty, Holds, Version, majority};
use serde::{Deserialize, Serialize};

use super::deposits::Listing;
use super::{
    Adoption, Cipher, DEPOSITS_SINCE, Ending, Entry, KEPT_SINCE, Processes, Rank, Roll, Seats,
    as_json,
};
use crate::milestone::Milestone;
use crate::payouts::Payouts;
use crate::state::{Leaves, State};

/// What a keeper syncs, together with the lists and the notices that it leads to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub milestone: Milestone,
    #[serde(with = "as_json")]
    payouts: Payouts,
    audit_failed: bool,
    seats: Seats,
    roll: Option<Roll>,
    homes: HomeList,
    /// Fields are only ever added here at the end, where earlier releases pass them by.
    holds: Option<Holds>,
    pub(super) listing: Option<Listing>,
    /// So that a later restore can tell whether its file has all that was lost (D11).
    pub(super) missed: Option<(u64, Root)>,
}

impl Record {
    /// `milestone` is that of `state`, which must be keeping.
    pub fn of(state: &State, milestone: Milestone) -> Self {
        assert_eq!(milestone.rank(), Some((state.added.keeping.began, state.added.keeping.facts)));
        Self {
            milestone,
            payouts: state.added.payouts.clone(),
            audit_failed: state.added.audit_failed,
            seats: state.seats(),
            roll: state.added.keeping.roll.clone(),
            homes: state.map.home_list_to_keep(),
            holds: state.holds_to_keep(),
            listing: None,
            missed: state.added.missed,
        }
    }

    /// As keepers hold it.
    pub fn sign(&self, key: &HeadKey, id: &DeploymentId) -> Vec<u8> {
        Document::Record.sign(key, id, &postcard::to_stdvec(self).expect("it is plain data"))
    }

    /// `None` unless the ledger of `deployment` has signed it.
    pub fn verify(signed: &[u8], id: &DeploymentId, deployment: &Deployment) -> Option<Self> {
        let content = Document::Record.verify(signed, id, &deployment.head_key).ok()?;
        // An earlier one ends before its last fields, and a zero there says that it has none.
        postcard::from_bytes(&[content, &[0, 0, 0]].concat()).ok()
    }

    /// What a restored ledger commits before it adopts this record, to hold back the same moves (D6).
    pub fn holds_for(&self, restored: &State) -> Vec<Command> {
        self.holds.iter().flat_map(|holds| restored.map.commands_for(holds)).collect()
    }

    /// Of two records, that with the higher one has all that was kept by the time of the other.
    pub fn rank(&self) -> Rank {
        self.milestone.rank().unwrap_or_default()
    }

    fn adoption(&self, notices: &Notices, are_lists_lost: bool) -> Adoption {
        Adoption {
            began: self.rank().0,
            epoch: self.milestone.head.epoch,
            payouts: self.payouts.clone(),
            audit_failed: self.audit_failed,
            chain: notices.chain().clone(),
            schedule: notices.schedule().clone(),
            roll: self.roll.clone(),
            homes: self.homes.clone(),
            are_lists_lost,
        }
    }
}

/// How far a keeper's disk can be trusted, from least to most (D4).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// It has no record, or lacks the lists or the notices of the one that it has.
    #[default]
    Empty,
    /// It has all of its record, and may have lost a later one.
    Damaged,
    /// It has all that it has acknowledged, unless the disk is an earlier copy.
    Whole,
    /// It has synced what the ledger confirmed as current after this process started.
    InStep,
}

/// One process of a store node, as it shows itself to the ledger. It shows only what it has synced.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Keeper {
    pub record: Option<Record>,
    pub standing: Standing,
    /// Drawn at random when the process starts (D8).
    pub process: u64,
    /// That of the last process which stopped cleanly on this disk.
    pub stopped: Option<u64>,
}

impl Keeper {
    /// For a process that has found `record` on its disk, with all of its list.
    pub fn start(record: Option<Record>, is_damaged: bool, process: u64) -> Self {
        let standing = match record {
            None => Standing::Empty,
            Some(_) if is_damaged => Standing::Damaged,
            Some(_) => Standing::Whole,
        };
        Self { record, standing, process, stopped: None }
    }

    /// Whether the ledger must confirm a record as current before it gives it to this keeper. An older one
    /// could lack what an earlier process acknowledged on a disk that is gone.
    pub fn needs_current(&self, history: u64) -> bool {
        self.standing < Standing::InStep || self.facts_in(history).is_none()
    }

    /// Call it once `record` is synced with its list.
    pub fn synced(&mut self, record: Record) {
        let held = self.facts_in(record.milestone.history);
        assert!(held <= Some(record.rank().1), "a keeper never gives up a fact");
        (self.record, self.standing) = (Some(record), Standing::InStep);
    }

    /// How many facts of `history` it has synced.
    pub fn facts_in(&self, history: u64) -> Option<u64> {
        self.listed().filter(|it| it.milestone.history == history).map(|it| it.rank().1)
    }

    /// Its record, if it has the list too.
    pub fn listed(&self) -> Option<&Record> {
        self.record.as_ref().filter(|_| self.standing > Standing::Empty)
    }

    /// The roll in its record, if that names this very process. Such a process remembers all that it has
    /// acknowledged, and would have noticed if its disk did not.
    fn own_roll(&self, name: &str) -> Option<&Roll> {
        let roll = self.record.as_ref()?.roll.as_ref()?;
        (self.standing == Standing::InStep && roll.names(name, self.process)).then_some(roll)
    }

    /// What it holds from an earlier stay says nothing of the time between.
    fn standing_since(&self, name: &str, seated: Version) -> Standing {
        let names_it =
            |it: &Record| it.seats.iter().any(|seat| (&*seat.0, seat.1) == (name, seated));
        let is_current =
            self.record.as_ref().is_some_and(|it| it.milestone.map >= seated || names_it(it));
        if is_current { self.standing } else { Standing::Empty }
    }
}

/// The operator's word, in place of keepers that cannot be heard (D7).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vouch {
    /// No keeper's disk that seems whole is an earlier copy, and no keeper runs twice.
    Disks,
    /// The same, and if too few are whole, the lists count as lost.
    Loss,
}

/// A [`Vouch`], with what the operator knows of the store nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouching {
    pub word: Vouch,
    /// The store nodes of the present topology. A ledger that has gone back may lack some.
    pub listed: BTreeSet<String>,
    /// Those whose disks are gone for good.
    pub without: BTreeSet<String>,
}

impl From<Vouch> for Vouching {
    fn from(word: Vouch) -> Self {
        Self { word, listed: BTreeSet::new(), without: BTreeSet::new() }
    }
}

/// What a ledger node that waits for its keepers does next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ruling<'a> {
    Waits(Wait),
    /// It ends its wait.
    Ends,
    /// It commits [`Entry::Vouched`], and then ends its wait.
    Vouched {
        are_lists_lost: bool,
    },
    /// It has this record's lists handed back, commits its [adoption](Hearing::adoption), and then ends its wait.
    Adopts {
        record: &'a Record,
        are_lists_lost: bool,
    },
    /// The same with [its own lists](Hearing::own_adoption), since no keeper has better.
    AdoptsOwn,
}

/// Whom the ledger waits for, and what ends that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{problem}. {advice}")]
pub struct Wait {
    pub problem: String,
    pub advice: String,
}

impl Wait {
    fn for_unlisted_deposits(count: u64) -> Self {
        Self {
            problem: format!(
                "the restored file lacks {count} deposits, which an earlier release had not given to the keepers"
            ),
            advice: "Restore a newer file, or restore with that release, which takes them from the gateways. \
                     Failing that, run `quietmeter keepers vouch --accept-loss`."
                .into(),
        }
    }

    fn for_an_earlier_restore() -> Self {
        Self {
            problem: "an earlier release has begun this restore".into(),
            advice: "Finish it on that release, or restore again with this one.".into(),
        }
    }
}

/// What one process of a ledger node has heard from the keepers.
#[derive(Clone, Debug, Default)]
pub struct Hearing {
    heard: BTreeMap<String, Keeper>,
    /// The most facts of this history that each has acknowledged, whatever has become of its disk.
    acknowledged: BTreeMap<String, u64>,
    /// The most that any process on a roll has.
    acknowledged_by_roll: u64,
    /// The newest that a witness holds. Witnesses are given only what is kept.
    witnessed: Option<Milestone>,
    vouching: Option<Vouching>,
    has_ended: bool,
}

impl Hearing {
    /// Nobody can hold a fact of a ledger that `is_new`, so that one waits for nobody.
    pub fn new(is_new: bool) -> Self {
        Self { has_ended: is_new, ..Self::default() }
    }

    /// Whether the ledger's disks may have gone back, for all that this process knows (D5).
    pub fn is_waiting(&self) -> bool {
        !self.has_ended
    }

    /// As a [`Ruling`] says, or once another member's wait has ended.
    pub fn end(&mut self) {
        (self.has_ended, self.vouching) = (true, None);
    }

    /// Only for a store node of whose record and map `state` lacks nothing. Returns whether this is news.
    pub fn hear(&mut self, name: &str, keeper: Keeper, state: &State) -> bool {
        if let Some(facts) = keeper.facts_in(state.history) {
            assert!(
                facts <= state.added.keeping.facts,
                "a keeper that shows more halts the ledger"
            );
            let known = self.acknowledged.entry(name.to_owned()).or_default();
            *known = facts.max(*known);
            if keeper.own_roll(name).is_some() {
                self.acknowledged_by_roll = self.acknowledged_by_roll.max(facts);
            }
        }
        self.heard.insert(name.to_owned(), keeper.clone()) != Some(keeper)
    }

    /// For a restored ledger: a gateway or a store node holds `shown`. Returns whether this is news.
    pub fn witness(&mut self, shown: &Milestone) -> bool {
        let is_news = shown.rank() > self.witnessed.as_ref().and_then(Milestone::rank);
        if is_news {
            self.witnessed = Some(shown.clone());
        }
        is_news
    }

    /// The latest epoch that any record or milestone shows the ledger to have reached.
    pub fn signed_epoch(&self) -> Epoch {
        let records = self.heard.values().filter_map(|it| Some(&it.record.as_ref()?.milestone));
        records.chain(&self.witnessed).map(|it| it.head.epoch).max().unwrap_or_default()
    }

    /// The entry by which a restored ledger goes on from `record`, once it has that one's lists (D6).
    pub fn adoption(
        &self,
        (restored, leaves): (&State, &impl Leaves),
        record: &Record,
        notices: &Notices,
        are_lists_lost: bool,
        cipher: &Cipher,
    ) -> io::Result<Entry> {
        let summary = restored.summary_to_take(record, cipher, leaves)?;
        let unlisted = summary.is_none().then(|| record.milestone.clone());
        let lost = record.summary(cipher).and_then(|it| record.of_lost_deposits(&it, notices));
        // Otherwise any later record is of facts that were never kept.
        let later = self.seen_after(Some(record.rank())).filter(|_| are_lists_lost);
        let seen = unlisted.into_iter().chain(lost).chain(later).collect();
        let adoption = Some(record.adoption(notices, are_lists_lost));
        let extras = record.seats.iter().skip(restored.map.replicas()).filter(|_| !are_lists_lost);
        let extras = extras.map(|(name, _)| name.clone()).collect();
        Ok(Entry::Recover(Ending { adoption, summary, seen, extras }.into()))
    }

    /// The same with the lists of `restored` itself.
    pub fn own_adoption(&self, restored: &State) -> Entry {
        let seen = self.seen_after(restored.added.keeping.recovery.and_then(|it| it.own));
        Entry::Recover(
            Ending {
                adoption: None,
                summary: None,
                seen: Vec::from_iter(seen),
                extras: BTreeSet::new(),
            }
            .into(),
        )
    }

    /// Keepers that have lost their lists may still have their records.
    fn seen_after(&self, rank: Option<Rank>) -> Option<Milestone> {
        let records = self.heard.values().filter_map(|it| Some(&it.record.as_ref()?.milestone));
        let newest = records.chain(&self.witnessed).max_by_key(|it| it.rank());
        newest.filter(|it| it.rank() > rank).cloned()
    }

    /// Whether it has heard this store node, and not forgotten it since.
    pub fn has_heard(&self, name: &str) -> bool {
        self.heard.contains_key(name)
    }

    /// For a keeper that has fallen silent, and so would hand nothing back.
    pub fn forget(&mut self, name: &str) {
        self.heard.remove(name);
    }

    /// How many of the facts of `state` are kept.
    pub fn kept(&self, state: &State) -> u64 {
        let (sets, keeping) = (state.keepers(), &state.added.keeping);
        let by_majority =
            |seats: &Seats| self.held_by(majority(seats.len()), seats.iter().map(|it| &it.0));
        // Fewer than a majority run twice. So if that many have gone on, a process on the roll has ended.
        let by_roll = |roll: &Roll| {
            let has_stopped = |(name, process): (&String, &u64)| {
                self.heard.get(name).is_some_and(|keeper| keeper.stopped == Some(*process))
            };
            if roll.named.iter().any(has_stopped) {
                return u64::MAX;
            }
            // It may be from when there were only three keepers.
            let count = majority(sets[0].len()).min(roll.named.len());
            self.held_by(count, roll.named.keys()).max(self.acknowledged_by_roll)
        };
        let heard = sets.iter().map(by_majority).chain(keeping.roll.iter().map(by_roll)).min();
        heard.filter(|_| self.has_ended).unwrap_or(0).clamp(keeping.kept, keeping.facts)
    }

    /// The most facts that `count` of these keepers have all acknowledged.
    fn held_by<'a>(&self, count: usize, names: impl Iterator<Item = &'a String>) -> u64 {
        let mut all =
            Vec::from_iter(names.map(|it| self.acknowledged.get(it).copied().unwrap_or(0)));
        all.sort_unstable();
        all[all.len() - count]
    }

    /// The entry that brings the roll nearer to the keepers that are in touch, if any does (D8).
    pub fn next_roll(&self, state: &State, is_in_touch: impl Fn(&str) -> bool) -> Option<Entry> {
        let seats = state.seats();
        let heard = seats.iter().filter(|(name, _)| is_in_touch(name));
        let heard: Processes = heard
            .filter_map(|(name, _)| Some((name.clone(), self.heard.get(name)?.process)))
            .collect();
        let are_all_there = heard.len() == seats.len();
        match state.open_roll() {
            _ if state.format < KEPT_SINCE || state.is_recovering() => None,
            _ if heard.len() < majority(seats.len()) => None,
            Some(roll) => (are_all_there || roll.named != heard).then_some(Entry::CloseRoll),
            None => {
                (!are_all_there && state.may_open_roll(&heard)).then_some(Entry::OpenRoll(heard))
            }
        }
    }

    /// Takes the operator's word if that ends the wait, and otherwise says what does.
    pub fn vouch(&mut self, vouching: impl Into<Vouching>, state: &State) -> Result<(), Wait> {
        let before = self.vouching.replace(vouching.into());
        let Ruling::Waits(wait) = self.ruling(state) else { return Ok(()) };
        self.vouching = before;
        Err(wait)
    }

    /// For a node that waits. `state` must have been current at some time since the node started.
    pub fn ruling(&self, state: &State) -> Ruling<'_> {
        let keeping = &state.added.keeping;
        let best = self.heard.values().filter_map(Keeper::listed).max_by_key(|it| it.rank());
        let mut sets = state.keepers();
        // A keeper can have synced a move that no store node's view shows, and no view shows the extras.
        let newest = |seats: &Seats| seats.iter().map(|(_, seated)| *seated).max();
        let is_news =
            |seats: &Seats| newest(seats) > newest(&sets[0]) || seats.len() > sets[0].len();
        let moved = best.filter(|it| state.is_recovering() && is_news(&it.seats));
        sets.extend(moved.map(|it| it.seats.clone()));

        let word = self.vouching.as_ref().map(|it| it.word);
        let are_all_heard = |seats: &Seats| seats.iter().all(|(name, _)| self.has_heard(name));
        let suffices = |seats: &Seats| {
            self.has_majority(seats, Standing::Whole) && (are_all_heard(seats) || word.is_some())
        };
        // Before keepers held the deposits, witnesses were also given what was not yet kept.
        let witnessed =
            self.witnessed.as_ref().filter(|_| best.is_none_or(|it| it.rows().is_some()));
        let floor =
            keeping.recovery.and_then(|it| it.floor.max(witnessed.and_then(Milestone::rank)));
        let have_gone_back = best.map(Record::rank) < floor;
        let unlisted = best.filter(|it| it.rows().is_none()).and_then(|it| it.milestone.deposits());
        let unlisted = unlisted.unwrap_or(0).saturating_sub(state.frontier.size());
        let are_whole = (self.has_heard_a_roll() || sets.iter().all(suffices)) && !have_gone_back;
        let has_nothing_to_lose =
            !keeping.was_ever_kept() && !have_gone_back && sets.iter().all(are_all_heard);
        let unheard = self.wait_for_every_node(state);
        let accepts_loss = word == Some(Vouch::Loss) && unheard.is_none();
        let wait = || {
            Ruling::Waits(
                unheard.clone().unwrap_or_else(|| self.wait_for(&sets, state, have_gone_back)),
            )
        };
        match (keeping.recovery, best) {
            (None, _) if are_whole && word.is_some() => Ruling::Vouched { are_lists_lost: false },
            (None, _) if are_whole || has_nothing_to_lose => Ruling::Ends,
            (None, _) if accepts_loss => Ruling::Vouched { are_lists_lost: true },
            (None, _) => wait(),
            _ if state.format < DEPOSITS_SINCE => Ruling::Waits(Wait::for_an_earlier_restore()),
            _ if state.map.awaits_nodes() => Ruling::Waits(Wait {
                problem:
                    "the restored ledger waits for the store nodes to show who its keepers are"
                        .into(),
                advice: "Restart every store node.".into(),
            }),
            _ if are_whole && unlisted > 0 && word != Some(Vouch::Loss) => {
                Ruling::Waits(Wait::for_unlisted_deposits(unlisted))
            }
            (_, Some(record)) if are_whole => Ruling::Adopts { record, are_lists_lost: false },
            (Some(recovery), Some(record))
                if accepts_loss && Some(record.rank()) > recovery.own =>
            {
                Ruling::Adopts { record, are_lists_lost: true }
            }
            (Some(recovery), _) if recovery.own.is_none() && best.is_none() => {
                Ruling::Waits(Wait {
                    problem:
                        "the restored ledger has part of a list, whose keepers have fallen silent"
                            .into(),
                    advice:
                        "Start the keepers' store nodes. If their disks are lost, restore again."
                            .into(),
                })
            }
            _ if accepts_loss || has_nothing_to_lose && best.is_none() => Ruling::AdoptsOwn,
            _ => wait(),
        }
    }

    /// Why the facts of `state` are not all kept, for a node whose wait has ended.
    pub fn hindrance(&self, state: &State) -> Wait {
        let has_all = |name: &str| self.acknowledged.get(name) >= Some(&state.added.keeping.facts);
        let lagging = names(&state.keepers(), |name, _| !has_all(name));
        let keeping = &state.added.keeping;
        let way_out = match () {
            _ if keeping.is_moving() => {
                " If former keepers are gone for good, run `quietmeter keepers vouch`."
            }
            _ if keeping.has_roll() => {
                " If a majority runs all the same, and none of those runs twice, run `quietmeter keepers vouch`."
            }
            _ => "",
        };
        Wait {
            problem: format!(
                "the ledger confirms no deposit, payout or epoch until a majority of its keepers has synced \
                 it, and waits for {lagging}"
            ),
            advice: format!("Start those store nodes, on empty disks if theirs are lost.{way_out}"),
        }
    }

    /// D8. They all show the roll open, so each has all that it acknowledged since.
    fn has_heard_a_roll(&self) -> bool {
        let roll_of = |name: &String| self.heard.get(name)?.own_roll(name);
        let mut open = self.heard.keys().filter_map(roll_of).filter(|roll| roll.until.is_none());
        open.any(|roll| roll.named.keys().all(|name| roll_of(name) == Some(roll)))
    }

    /// D7. Without the keepers, only the other store nodes can show that the map has gone back. Those that
    /// hold a shard's latest spends may be any of them, so a loss is accepted only once all have had their say.
    fn wait_for_every_node(&self, state: &State) -> Option<Wait> {
        let Vouching { listed, without, .. } =
            self.vouching.as_ref().filter(|it| it.word == Vouch::Loss)?;
        let in_use = state.map.nodes().zip(state.map.loads());
        let in_use = in_use.filter(|((_, node), seats)| node.duty == Duty::Serving || *seats > 0);
        let all = BTreeSet::from_iter(in_use.map(|((_, node), _)| &node.spec.name).chain(listed));
        let (silent, unknown): (Vec<&str>, Vec<&str>) = all
            .into_iter()
            .filter(|name| !self.has_heard(name) && !without.contains(*name))
            .map(String::as_str)
            .partition(|name| state.map.node_named(name).is_some());
        let risk = "no loss is accepted until every store node has shown that the ledger has not gone back";
        if !unknown.is_empty() {
            return Some(Wait {
                problem: format!("{risk}, and the ledger does not know {}", unknown.join(", ")),
                advice: "If they were ever added, its disks were put back: restore it. Otherwise name each \
                         with `--without`."
                    .into(),
            });
        }
        (!silent.is_empty()).then(|| Wait {
            problem: format!("{risk}; silent: {}", silent.join(", ")),
            advice: "Start them on their own disks. Name with `--without` any whose disk is gone for good."
                .into(),
        })
    }

    fn standing(&self, name: &str, seated: Version) -> Standing {
        self.heard.get(name).map_or(Standing::Empty, |keeper| keeper.standing_since(name, seated))
    }

    fn has_majority(&self, seats: &Seats, least: Standing) -> bool {
        let such = seats.iter().filter(|(name, seated)| self.standing(name, *seated) >= least);
        such.count() >= majority(seats.len())
    }

    fn wait_for(&self, sets: &[Seats], state: &State, have_gone_back: bool) -> Wait {
        let silent = names(sets, |name, _| !self.has_heard(name));
        let broken = names(sets, |name, seated| {
            self.has_heard(name)
                && (have_gone_back || self.standing(name, seated) < Standing::Whole)
        });
        let mut problem = String::from(match state.is_recovering() {
            true => {
                "the restored ledger waits for its keepers to hand back the deposits and payouts"
            }
            false => {
                "the ledger has restarted, and waits for its keepers to show that its disks have not gone back"
            }
        });
        let mut advice = String::new();
        if !silent.is_empty() {
            problem += &format!("; silent: {silent}");
            advice += "Start the silent store nodes, on empty disks if theirs are lost. ";
        }
        if !broken.is_empty() {
            problem += &format!("; with an empty, damaged or outdated disk: {broken}");
            advice += "If a keeper's own disk still exists, start it on that. ";
        }
        let is_enough = sets.iter().all(|seats| self.has_majority(seats, Standing::Whole));
        advice += match is_enough && !have_gone_back {
            true => {
                "Or, if no other keeper's disk was put back or copied and none runs twice, run `quietmeter keepers vouch`."
            }
            false => {
                "Failing that, start every store node and run `quietmeter keepers vouch --accept-loss`, which \
                 pauses payouts until billing has replayed its vouchers."
            }
        };
        Wait { problem, advice }
    }
}

fn names(sets: &[Seats], is_meant: impl Fn(&str, Version) -> bool) -> String {
    let meant = sets.iter().flatten().filter(|(name, seated)| is_meant(name, *seated));
    Vec::from_iter(meant.map(|(name, _)| &**name).collect::<BTreeSet<_>>()).join(", ")
}
