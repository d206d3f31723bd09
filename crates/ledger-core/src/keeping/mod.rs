//! The ledger reveals only what shard 0's nodes, its *keepers*, have synced (D1 to D12 in `docs/spec/ledger.md`).
//!
//! Raft cannot notice that all of its disks have gone back, and a backup lacks whatever came after it. So
//! each *fact* also goes to disks that are not the ledger's, and is *kept* once a majority of them has it.
//!
//! This file has the part that is replicated. A [`Keeper`] is what one store node knows, and a [`Hearing`] is
//! what one ledger node has heard from them.

mod cipher;
mod deposits;
mod extras;
mod hearing;
mod roll;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use quietmeter_protocol::{Chain, Epoch, Head, HomeList, Schedule};
use quietmeter_shardmap::{Command, Duty, Holds, ShardId, Version};
use serde::{Deserialize, Serialize};

pub use self::cipher::{Cipher, ROW_BYTES};
pub(crate) use self::deposits::first_head;
pub use self::deposits::{Digest, Summary};
pub use self::hearing::{Hearing, Keeper, Record, Ruling, Standing, Vouch, Vouching, Wait};
pub use self::roll::{Processes, Roll};
use crate::Format;
use crate::deposit::Funded;
use crate::milestone::Milestone;
use crate::payouts::{AppendStubs, Pause, Payouts, Stub, Tally};
use crate::state::{AppendLeaves, State};

/// The shard whose nodes are the keepers.
pub const KEEPERS: ShardId = ShardId(0);
/// So many other store nodes get the keepers' record too.
const SPARES: usize = 3;
/// A ledger of an earlier format counts no facts, so none waits.
pub const KEPT_SINCE: Format = 4;
/// From this format on, maintenance and the pause of moves are facts too.
const HOLDS_SINCE: Format = 5;
/// From this format on, a fact is kept only by keepers that hold the deposits themselves (D10).
pub const DEPOSITS_SINCE: Format = 6;

/// Keepers by name, each with the map's version when it took its seat.
pub type Seats = Vec<(String, Version)>;

/// Orders the lists of all histories: [`Keeping::began`], and then [`Keeping::facts`].
pub type Rank = (Version, u64);

/// Stored as JSON, so a field can be added, and must never be renamed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Keeping {
    /// Counts the entries that changed something which must be kept.
    pub facts: u64,
    /// So many of them are kept, as far as the log says.
    pub kept: u64,
    /// 0 from the founding. Each restore that finishes sets a higher one than any before it.
    pub began: Version,
    /// The [`State::time`] at that moment.
    pub(crate) began_at: u64,
    /// How often a restore has begun the list of stubs anew. Otherwise that only grows.
    pub rewrites: u64,
    /// The same for the deposits.
    pub replantings: u64,
    /// The keepers beside those of shard 0, in the order of their names (D12).
    extras: Seats,
    /// No extra has had a higher number.
    last_seated: Version,
    /// Keepers from before a move, each set with the fact that must be kept to release it (D3).
    former: Vec<(Seats, u64)>,
    /// While a keeper is down (D8).
    roll: Option<Roll>,
    withheld: Option<Withheld>,
    /// From a restore until it has the keepers' list (D6).
    pub recovery: Option<Recovery>,
}

/// What watchers get in place of the newest heads and notices, `until` that fact is kept (D2).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Withheld {
    until: u64,
    /// A restored ledger has none to show.
    heads: VecDeque<Head>,
    chain: Arc<Chain>,
}

/// What a restored ledger knows of its own list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// `None` once part of another has been taken in.
    own: Option<Rank>,
    /// Keepers that show less than this have gone back too. `None` if nothing was ever kept.
    floor: Option<Rank>,
    /// The list that is being taken in.
    source: Option<Tally>,
    /// Whether its deposits are partly another's, and so of no use until they have led to that one's root.
    #[serde(default)]
    is_mixed: bool,
    /// The newest head that its file had shown. Keepers that went back with the ledger may have gone on without it.
    #[serde(default)]
    shown: Option<Head>,
    /// So many of its file's deposits had been kept.
    #[serde(default)]
    confirmed: u64,
}

/// An entry of the log. Variants are only ever added, at the end.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    /// So many facts are kept.
    Kept(u64),
    /// The operator has vouched, which releases former keepers and the roll (D7).
    Vouched { are_lists_lost: bool },
    /// For a restored ledger: the stubs after `from`, of a list that ends at `source`.
    Take { source: Tally, from: Tally, stubs: Vec<Stub> },
    /// As `Recover`, for a ledger that `restore` had given its deposits and heads. Only stored logs have it.
    Adopt(Option<Box<Adoption>>),
    /// Opens a [`Roll`] of these, unless there is one.
    OpenRoll(Processes),
    /// Closes the roll, which goes once that is kept.
    CloseRoll,
    /// For a restored ledger: the deposits from the index `from` on, of those that `source` stands for.
    TakeDeposits { source: Digest, from: u64, deposits: Vec<Funded> },
    /// Ends a restored ledger's recovery, if it has all the lists that this counts on.
    Recover(Box<Ending>),
    /// Makes these store nodes the keepers beside those of shard 0, unless a keeper's move is under way.
    Seat(BTreeSet<String>),
}

impl Entry {
    /// The first format that has this entry.
    pub fn format(&self) -> Format {
        match self {
            Self::TakeDeposits { .. } | Self::Recover(_) | Self::Seat(_) => DEPOSITS_SINCE,
            _ => KEPT_SINCE,
        }
    }
}

/// What a restored ledger goes on from.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ending {
    /// Without it the ledger goes on with its own list of stubs, in doubt.
    adoption: Option<Adoption>,
    /// Without it the ledger goes on with its own deposits.
    summary: Option<Summary>,
    /// Those that may show more deposits than it then has.
    seen: Vec<Milestone>,
    /// Those of the lost ledger, so that it would meet this one's record in any majority of its keepers.
    extras: BTreeSet<String>,
}

/// What a restored ledger takes from a keeper's [`Record`], once it has all of that one's list.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    began: Version,
    epoch: Epoch,
    #[serde(with = "as_json")]
    payouts: Payouts,
    audit_failed: bool,
    chain: Chain,
    schedule: Schedule,
    roll: Option<Roll>,
    homes: HomeList,
    are_lists_lost: bool,
}

/// Everything that must be kept before it is revealed (D1).
#[derive(PartialEq)]
pub(crate) struct Facts {
    is_keeping: bool,
    lists_deposits: bool,
    deposits: u64,
    heads: VecDeque<Head>,
    chain: Arc<Chain>,
    payouts: Payouts,
    settings: u64,
    audit_failed: bool,
    seats: Seats,
    has_open_roll: bool,
    map: Version,
    holds: Option<Holds>,
}

impl Keeping {
    pub(crate) fn is_unused(&self) -> bool {
        *self == Self::default()
    }

    /// For a ledger that is being restored. It shows nothing until it has recovered, and that is kept.
    pub(crate) fn restore(&mut self, shown: Option<Head>) {
        let recovery = self.to_recover(false);
        let shown = recovery.shown.or(shown);
        let confirmed = recovery.confirmed.max(shown.map_or(0, |head| head.size));
        let recovery = Recovery { shown, confirmed, ..recovery };
        (self.former, self.roll, self.extras) = Default::default();
        self.withheld = Some(Withheld { until: u64::MAX, ..Withheld::default() });
        (self.kept, self.recovery) = (0, Some(recovery));
    }

    /// A backup holds only what was kept, though its log may not yet say so.
    fn to_recover(&self, is_backup: bool) -> Recovery {
        let kept = if is_backup { self.facts } else { self.kept };
        let floor = if kept > 0 {
            Some((self.began, kept))
        } else {
            self.was_ever_kept().then_some((0, 0))
        };
        self.recovery.unwrap_or(Recovery {
            own: Some((self.began, self.facts)),
            floor,
            source: None,
            is_mixed: false,
            shown: None,
            confirmed: 0,
        })
    }

    /// Until then no keeper need have a list, so an empty one proves no loss.
    fn was_ever_kept(&self) -> bool {
        self.recovery.map_or(self.kept > 0 || self.began > 0, |it| it.floor.is_some())
    }

    /// Whether a keeper's seat has moved, and that is not yet kept.
    pub fn is_moving(&self) -> bool {
        !self.former.is_empty()
    }

    /// Whether facts wait for a [`Roll`], beside a majority.
    pub fn has_roll(&self) -> bool {
        self.roll.is_some()
    }

    /// Whether the newest head or notice is not yet shown.
    pub fn is_withholding(&self) -> bool {
        self.withheld.is_some()
    }
}

impl State {
    /// For a restore from this state.
    pub fn to_recover(&self, is_backup: bool) -> Recovery {
        let recovery = self.added.keeping.to_recover(is_backup);
        let is_all_kept = is_backup && !self.is_recovering();
        Recovery {
            confirmed: if is_all_kept { self.frontier.size() } else { recovery.confirmed },
            ..recovery
        }
    }

    /// The present keepers.
    pub fn seats(&self) -> Seats {
        let seats = self.map.shard(KEEPERS).expect("a map has a shard").seats.iter();
        let name = |id| self.map.node(id).expect("a seat's node is in the map").spec.name.clone();
        let seats = Seats::from_iter(seats.map(|seat| (name(seat.member.node), seat.seated)));
        let is_apart = |(name, _): &&(String, _)| seats.iter().all(|(other, _)| other != name);
        seats.iter().chain(self.added.keeping.extras.iter().filter(is_apart)).cloned().collect()
    }

    /// A fact needs a majority of each of these (D3).
    pub fn keepers(&self) -> Vec<Seats> {
        let former = self.added.keeping.former.iter().map(|(seats, _)| seats.clone());
        [self.seats()].into_iter().chain(former).collect()
    }

    /// Whether the store node of this name is in any of those sets, or on the roll.
    pub fn is_keeper(&self, name: &str) -> bool {
        self.keepers().iter().flatten().any(|(keeper, _)| keeper == name)
            || self.added.keeping.roll.as_ref().is_some_and(|roll| roll.named.contains_key(name))
    }

    /// Whether it is a keeper or a *spare*. Nothing waits for a spare's copy, but a restore that has lost the
    /// keepers' goes on from it, and so lacks moments where a backup lacks hours (D9).
    pub fn is_given_the_record(&self, name: &str) -> bool {
        let serving = self.map.nodes().filter(|(_, node)| node.duty == Duty::Serving);
        let others = serving.map(|(_, node)| &node.spec.name).filter(|it| !self.is_keeper(it));
        self.is_keeper(name) || others.take(SPARES).any(|spare| spare == name)
    }

    /// Whether this is a restored ledger that has yet to take the keepers' list (D6).
    pub fn is_recovering(&self) -> bool {
        self.added.keeping.recovery.is_some()
    }

    /// The heads that watchers may have, oldest first (D2).
    pub fn shown_heads(&self) -> &VecDeque<Head> {
        self.added.keeping.withheld.as_ref().map_or(&self.heads, |it| &it.heads)
    }

    /// Those that a watcher with `known` lacks. None, if it is ahead of this node.
    pub fn shown_since(&self, known: Option<&Head>) -> impl Iterator<Item = Head> {
        let behind = known.map(Head::order) < self.shown_heads().back().map(Head::order);
        let from = known.map_or(0, |known| known.height);
        self.shown_heads().iter().copied().filter(move |head| behind && head.height >= from)
    }

    /// The number of deposits under the newest of them.
    pub fn shown_size(&self) -> u64 {
        self.shown_heads().back().map_or(0, |head| head.size)
    }

    /// The notices that watchers may have.
    pub fn shown_chain(&self) -> &Chain {
        self.added.keeping.withheld.as_ref().map_or(&self.added.chain, |it| &it.chain)
    }

    /// No time passes in an epoch until its beginning is kept. Nor does any in a restore, which could
    /// otherwise pass a switch that only the store nodes remember (K4).
    pub fn stands_still(&self) -> bool {
        self.map.awaits_nodes()
            || self.shown_heads().back().is_none_or(|it| it.epoch < self.head().epoch)
    }

    /// Whether anything waits for the log to say that so many facts are kept. Answers need not.
    pub fn is_released_by(&self, kept: u64) -> bool {
        let Keeping { withheld, former, roll, .. } = &self.added.keeping;
        withheld
            .iter()
            .map(|it| it.until)
            .chain(former.iter().map(|(_, until)| *until))
            .chain(roll.iter().filter_map(|roll| roll.until))
            .chain(self.added.map_facts.awaited())
            .any(|it| it <= kept)
    }

    pub(crate) fn facts(&self) -> Facts {
        Facts {
            is_keeping: self.format >= KEPT_SINCE && !self.is_recovering(),
            lists_deposits: self.format >= DEPOSITS_SINCE,
            deposits: self.frontier.size(),
            heads: self.heads.clone(),
            chain: self.added.chain.clone(),
            payouts: self.added.payouts.clone(),
            settings: self.added.payout_settings,
            audit_failed: self.added.audit_failed,
            seats: self.seats(),
            has_open_roll: self.open_roll().is_some(),
            map: self.added.map_facts.newest,
            holds: self.holds_to_keep(),
        }
    }

    fn holds_to_keep(&self) -> Option<Holds> {
        (self.format >= HOLDS_SINCE).then(|| self.map.holds())
    }

    /// Call it after each entry, with the facts from before it.
    pub(crate) fn count_facts(&mut self, before: Facts) {
        let (after, keeping) = (self.facts(), &mut self.added.keeping);
        if after == before || !after.is_keeping {
            return;
        }
        keeping.facts += 1;
        let Facts { heads, chain, seats, has_open_roll, .. } = before;
        match &mut keeping.roll {
            Some(roll) if after.has_open_roll && !has_open_roll => roll.since = keeping.facts,
            Some(roll) if has_open_roll && !after.has_open_roll => roll.until = Some(keeping.facts),
            _ => {}
        }
        if (&heads, &chain) != (&after.heads, &after.chain) {
            keeping.withheld.get_or_insert(Withheld { until: 0, heads, chain }).until =
                keeping.facts;
        }
        if seats.iter().map(|(name, _)| name).ne(after.seats.iter().map(|(name, _)| name)) {
            keeping.former.push((seats, keeping.facts));
        }
    }

    pub(crate) fn keep(
        &mut self,
        entry: &Entry,
        leaves: &mut impl AppendLeaves,
        stubs: &mut impl AppendStubs,
    ) -> io::Result<()> {
        match (entry, self.added.keeping.recovery) {
            (Entry::Kept(facts), None) => self.record_kept(*facts),
            (Entry::Vouched { are_lists_lost }, None) => {
                (self.added.keeping.former, self.added.keeping.roll) = Default::default();
                if *are_lists_lost {
                    self.doubt_list(self.head().epoch);
                }
            }
            // Both are facts, and get their numbers when they are counted.
            (Entry::OpenRoll(named), None) if self.may_open_roll(named) => {
                self.added.keeping.roll = Some(Roll { named: named.clone(), since: 0, until: None })
            }
            (Entry::Seat(names), None) if !self.added.keeping.is_moving() => {
                self.seat_extras(names)
            }
            (Entry::CloseRoll, None) => {
                if let Some(roll) = &mut self.added.keeping.roll {
                    roll.until.get_or_insert(u64::MAX);
                }
            }
            (Entry::Take { source, from, stubs: page }, Some(recovery)) => {
                let (keeping, tally) = (&mut self.added.keeping, &mut self.added.payouts.tally);
                // Two keepers may hand back one list, and the second must not undo the first one's work.
                if from.count == 0 && tally.count > 0 && recovery.source != Some(*source) {
                    (*tally, keeping.rewrites) = (Tally::default(), keeping.rewrites + 1);
                }
                if from == tally {
                    keeping.recovery =
                        Some(Recovery { own: None, source: Some(*source), ..recovery });
                    page.iter().try_for_each(|stub| stubs.append_stub(tally, stub))?;
                }
                // A page was false, so an honest keeper must be able to begin again.
                if tally.count >= source.count
                    && tally != source
                    && recovery.source == Some(*source)
                {
                    keeping.recovery = Some(Recovery { own: None, source: None, ..recovery });
                }
            }
            (Entry::TakeDeposits { source, from, deposits }, Some(recovery)) => {
                let is_taken = self.take_deposits(source, *from, deposits, leaves)?;
                let mixed = Recovery { own: None, is_mixed: true, ..recovery };
                self.added.keeping.recovery = Some(if is_taken { mixed } else { recovery });
            }
            (Entry::Adopt(it), Some(recovery)) if self.has_stubs_for(it.as_deref(), recovery) => {
                self.go_on_from(it.as_deref())
            }
            (Entry::Recover(ending), Some(recovery)) => {
                let Ending { adoption, summary, seen, extras } = &**ending;
                let has_deposits = summary
                    .as_ref()
                    .map_or(!recovery.is_mixed, |it| self.wants_deposits(&it.digest).is_none());
                if has_deposits && self.has_stubs_for(adoption.as_ref(), recovery) {
                    self.added.missed =
                        self.take_heads(summary.as_ref(), seen, recovery.shown, leaves)?;
                    self.go_on_from(adoption.as_ref());
                    self.seat_extras(extras);
                    if self.added.missed.is_some() {
                        self.added.lost_in = Some(self.generation());
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn record_kept(&mut self, facts: u64) {
        let is_shown =
            self.added.keeping.withheld.as_ref().is_some_and(|it| self.may_reveal(it.until, facts));
        let keeping = &mut self.added.keeping;
        keeping.kept = keeping.kept.max(facts.min(keeping.facts));
        keeping.former.retain(|(_, until)| *until > facts);
        keeping.roll.take_if(|roll| roll.until.is_some_and(|until| until <= facts));
        if keeping.withheld.take_if(|_| is_shown).is_some() {
            // Not before, since gateways have gone on in the last epoch that they were shown.
            self.announce_horizon();
        }
        self.keep_map(facts);
    }

    fn has_stubs_for(&self, adoption: Option<&Adoption>, recovery: Recovery) -> bool {
        adoption.map_or(recovery.own.is_some(), |it| it.payouts.tally == self.added.payouts.tally)
    }

    fn go_on_from(&mut self, adoption: Option<&Adoption>) {
        adoption.inspect(|it| self.adopt(it));
        self.end_recovery(adoption.map_or(0, |it| it.began));
    }

    fn adopt(&mut self, adoption: &Adoption) {
        let Adoption {
            began: _,
            epoch,
            payouts,
            audit_failed,
            chain,
            schedule,
            roll,
            homes,
            are_lists_lost,
        } = adoption;
        // The file that was restored may hold a switch that was never kept, and so never happened.
        let is_rival = self.added.schedule.of(*epoch) > schedule.of(*epoch);
        if is_rival || self.take_notices(chain, schedule).is_err() {
            (self.added.chain, self.added.schedule) = (chain.clone().into(), schedule.clone());
        }
        self.change_own_map(Command::RecallHomes(homes.clone()));
        self.skip_to(*epoch);
        self.reach(*epoch);
        self.added.payouts = payouts.clone().moved_to(self.now());
        self.added.audit_failed = *audit_failed;
        if *are_lists_lost {
            self.doubt_list(*epoch);
        } else if let Some(roll) = roll {
            // Its processes could still end the wait of the lost ledger, were that put back.
            let until = Some(self.added.keeping.facts + 1);
            self.added.keeping.roll = Some(Roll { until, ..roll.clone() });
        }
    }

    /// The list has all that was closed before `epoch`, and may lack anything since.
    fn doubt_list(&mut self, epoch: Epoch) {
        let mut then = self.now();
        (then.generation, then.epoch) = (self.added.schedule.of(epoch), epoch);
        self.added.payouts.note_whole_generations(then);
        self.added.payouts.pause(Pause::Restored);
    }

    /// The map's version is above any that the store nodes have shown, so also above the beginning of any
    /// history that a silent keeper holds.
    fn end_recovery(&mut self, after: Version) {
        let keeping = &mut self.added.keeping;
        keeping.began = self.map.version().max(keeping.began.max(after) + 1);
        (keeping.began_at, keeping.recovery) = (self.time, None);
        keeping.withheld = Some(Withheld { until: keeping.facts + 1, ..Withheld::default() });
    }
}

/// For a value that leaves fields out, which postcard cannot read back.
mod as_json {
    use serde::de::DeserializeOwned;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    pub fn serialize<S: Serializer>(value: &impl Serialize, to: S) -> Result<S::Ok, S::Error> {
        serde_json::to_string(value).map_err(ser::Error::custom)?.serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: DeserializeOwned>(
        from: D,
    ) -> Result<T, D::Error> {
        serde_json::from_str(&String::deserialize(from)?).map_err(de::Error::custom)
    }
}
