//! The replicated state and the rules that change it (C8, C10, S11). No clock, socket or disk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::{fmt, io};

use quietmeter_credit::tree::{CAPACITY, Frontier, Leaf};
use quietmeter_protocol::{
    Chain, Commitment, Deployment, DeploymentId, Epoch, Fork, Generation, Head, Height, Money,
    Notices, ROOT_WINDOW, Root, Schedule, Scheme, void_ages,
};
use quietmeter_shardmap::{
    Command, MarkReport, Marks, Refusal, Restoration, ShardMap, Version, home_horizon,
};
use serde::{Deserialize, Serialize};

use crate::deposit::{CodeState, DepositRefusal, Payment, PaymentsHash, Receipt, Totals};
use crate::keeping::{self, KEPT_SINCE, Keeping};
use crate::limits::{DATE_ERROR_MS, DATES, TICK_MS};
use crate::map::MapFacts;
use crate::payouts::{self, AppendStubs, Now, Pause, Payouts, Verdict};
use crate::trail::{ShortTrail, Trail};
use crate::{Calendar, FIRST_FORMAT, FORMAT, Format, GAPS_SINCE, NOTES_SINCE, checkpoints};

/// The deposits themselves, which are the only part of the state that grows.
pub trait Leaves {
    /// The position and amount of `commitment`, if it is among the first `size` leaves.
    fn find(&self, commitment: &Commitment, size: u64) -> io::Result<Option<(u64, Money)>>;

    /// The root of the first `size` leaves.
    fn root_at(&self, size: u64) -> io::Result<Root>;

    /// The payment that the deposit at `index` named.
    fn payment(&self, index: u64) -> io::Result<Option<Payment>>;

    /// The position of the deposit that named `payment`, if it is among the first `size`. One that an earlier
    /// release stored may be missed.
    fn funded_by(&self, payment: &Payment, size: u64) -> io::Result<Option<u64>>;
}

pub trait AppendLeaves: Leaves {
    /// Adds a deposit, moves the frontier and the hash on, and returns the deposit's index.
    fn append(
        &mut self,
        frontier: &mut Frontier,
        payments: &mut PaymentsHash,
        leaf: &Leaf,
        payment: Option<Payment>,
    ) -> io::Result<u64>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub leaf: Leaf,
    pub opened: Epoch,
}

/// Something that the operator should do regularly, and has just done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Routine {
    Backup,
    /// It has passed if no more was charged than deposited.
    Audit {
        passed: bool,
    },
}

/// An entry of the log. Each is harmless when repeated. Variants are only ever added, at the end.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Deposit(Vec<Offer>),
    /// A root that a majority has worked out.
    Publish {
        after: Height,
        size: u64,
        root: Root,
    },
    Checkpoint,
    /// Moves the ledger's time on to this, if it is [`State::next_tick`].
    Tick(u64),
    Map(Command),
    /// Every member reads this format.
    Upgrade(Format),
    /// As `Deposit`, where some name their payment.
    PaidDeposit(Vec<(Offer, Option<Payment>)>),
    /// Kept so that alerts can tell when one is overdue, whichever nodes have restarted.
    Record(Routine),
    /// A chain whose signatures have been checked, and the first epochs that it gives.
    Notices(Chain, Schedule),
    /// Begins this epoch now, if it is the next and a generation begins with it (K4).
    Hurry(Epoch),
    Payouts(payouts::Entry),
    /// An epoch began at this date, in milliseconds, by the leader's clock.
    Date(Epoch, u64),
    /// Store nodes have synced these marks (S18).
    DiskMarks(Vec<MarkReport>),
    /// The digest of the sealing keys that are about to be handed out.
    SealingKeys([u8; 32]),
    Keeping(keeping::Entry),
    /// Announces the newest root as the next checkpoint, unless one is announced (N16).
    Announce,
    /// The holder of a revoked name has called with a good certificate, which was issued then.
    Reissued(String, u64),
    /// Ends all ticks, and begins this epoch if it is the next. Only where [`State::is_for_testing`].
    Step(Epoch),
}

impl Change {
    /// These deposits, in the oldest format that can hold them.
    pub fn deposit(offers: Vec<(Offer, Option<Payment>)>) -> Self {
        match offers.iter().any(|(_, payment)| payment.is_some()) {
            true => Self::PaidDeposit(offers),
            false => Self::Deposit(offers.into_iter().map(|(offer, _)| offer).collect()),
        }
    }

    pub fn notices(checked: &Notices) -> Self {
        Self::Notices(checked.chain().clone(), checked.schedule().clone())
    }

    pub fn moves_money(&self) -> bool {
        matches!(self, Self::Deposit(_) | Self::PaidDeposit(_) | Self::Payouts(_))
    }

    /// The first format that has this change. It is not committed until the ledger is in that one.
    pub fn format(&self) -> Format {
        match self {
            Self::Map(command) => command.format(),
            Self::Deposit(_) | Self::Publish { .. } | Self::Checkpoint | Self::Tick(_) => {
                FIRST_FORMAT
            }
            Self::Upgrade(format) => *format,
            Self::Keeping(entry) => entry.format(),
            Self::Announce => NOTES_SINCE,
            Self::Reissued(..) => 5,
            Self::Step(_) => 6,
            Self::DiskMarks(_) | Self::SealingKeys(_) => 3,
            Self::PaidDeposit(_) | Self::Record(_) => 2,
            Self::Notices(..) | Self::Hurry(_) | Self::Date(..) => 2,
            Self::Payouts(entry) => entry.format(),
        }
    }
}

/// Only the kind, since Raft writes entries to its own logs.
impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Deposit(_) | Self::PaidDeposit(_) => "deposit",
            Self::Publish { .. } => "publish",
            Self::Checkpoint => "checkpoint",
            Self::Tick(_) => "tick",
            Self::Map(_) => "map",
            Self::Upgrade(_) => "upgrade",
            Self::Record(_) => "record",
            Self::SealingKeys(_) => "sealing keys",
            Self::Notices(..) => "notices",
            Self::Hurry(_) => "hurry",
            Self::Payouts(_) => "payouts",
            Self::Date(..) => "date",
            Self::DiskMarks(_) => "disk marks",
            Self::Keeping(_) => "keeping",
            Self::Announce => "announce",
            Self::Reissued(..) => "reissued",
            Self::Step(_) => "step",
        })
    }
}

impl fmt::Debug for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Deposits(Vec<Result<Receipt, DepositRefusal>>),
    Map(Result<Version, Refusal>),
    Payouts(Result<Vec<Verdict>, String>),
}

/// The state that the first format lacks. Each field keeps its default until an entry of its format
/// changes it. It is stored as JSON, so a field can be added, and must never be renamed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Added {
    pub payments: PaymentsHash,
    /// The ledger's [`State::time`] at the last backup and the last audit.
    pub backed_up: u64,
    pub audited: u64,
    pub audit_failed: bool,
    pub chain: Arc<Chain>,
    /// What `chain` says of switches.
    pub schedule: Schedule,
    /// How much of [`State::time`] was skipped, by switches that did not wait for their epoch and by
    /// restores, which cannot tell how long the epochs since a backup really were.
    pub hurried: u64,
    pub payouts: Payouts,
    /// What [`State::calendar`] counts from.
    pub dates: BTreeMap<Epoch, u64>,
    /// Set by a restore, if the backup's dates allow.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ceiling: Option<Ceiling>,
    #[serde(skip_serializing_if = "Marks::is_empty")]
    pub marks: Marks,
    /// The digest of the newest sealing keys, and the [`Now::time`] at which they were made.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sealing_keys: Option<([u8; 32], u64)>,
    #[serde(skip_serializing_if = "Keeping::is_unused")]
    pub keeping: Keeping,
    /// The histories that this one was restored from, oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub forebears: Vec<u64>,
    /// How often payouts have been set since the ledger came to format 3.
    #[serde(skip_serializing_if = "is_zero")]
    pub payout_settings: u64,
    /// Since then too.
    #[serde(skip_serializing_if = "ShortTrail::is_empty")]
    pub trail: Arc<ShortTrail>,
    /// Since format 4. Whoever applies an entry must store its last step, if that is new.
    #[serde(skip_serializing_if = "Trail::is_empty")]
    pub whole_trail: Trail,
    #[serde(skip_serializing_if = "MapFacts::is_unused")]
    pub map_facts: MapFacts,
    /// That of generation 0, which has no notice.
    #[serde(skip_serializing_if = "Scheme::is_default")]
    pub first_scheme: Scheme,
    /// The last generation in which a restore has lost deposits (D11).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) lost_in: Option<Generation>,
    /// The largest tree that the last restore knew of and could not reach.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) missed: Option<(u64, Root)>,
    /// Nano-dollars of payouts that were voided within their generation, by the epoch of the void. It has only the last
    /// epochs, and lacks what an earlier release applied or a restore took from the keepers.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub voided: BTreeMap<Epoch, u128>,
    /// For each revoked name that has called since, when its newest certificate was issued.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub reissued: BTreeMap<String, u64>,
    /// Since the first [`Change::Step`], only those move the time on.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_stepped: bool,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// The furthest that a lost ledger can have come by the date of its restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ceiling {
    pub epoch: Epoch,
    /// Each later generation may have cut one more epoch short.
    pub generation: Generation,
}

/// Why the ledger does not take a chain of notices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Misfit {
    #[error("the notices contradict the ledger's: {0}")]
    Fork(#[from] Fork),
    /// Tickets born since then have been spent in one generation, and could be again in the other.
    #[error("the notices have a switch in epoch {0}, which the ledger has reached without one")]
    Past(Epoch),
}

/// Its own encoding is that of the first format, and is frozen. Store and send it only together with
/// its `format` and `added`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub deployment: DeploymentId,
    /// Drawn at founding and at each restore. Nodes of two histories never work together.
    pub history: u64,
    /// The map's version when this history began. An older copy cannot be patched.
    pub first_version: Version,
    epoch_ms: u64,
    lifetime: Epoch,
    code_lifetime: Epoch,
    /// Milliseconds for which the ledger has run. No node's date comes into it.
    pub time: u64,
    /// The newest head of each of the last 64 roots.
    pub(crate) heads: VecDeque<Head>,
    pub frontier: Frontier,
    pub(crate) deposited: u128,
    pub map: Arc<ShardMap>,
    /// The newest format of any entry so far.
    #[serde(skip, default = "first_format")]
    pub format: Format,
    #[serde(skip)]
    pub added: Added,
}

fn first_format() -> Format {
    FIRST_FORMAT
}

impl State {
    pub fn found(deployment: &Deployment, map: ShardMap, history: u64) -> Self {
        let mut added = Added { first_scheme: deployment.scheme(), ..Added::default() };
        added.payouts.record_tellings_from(0);
        let mut founded = Self {
            deployment: deployment.id(),
            history,
            first_version: map.version(),
            epoch_ms: deployment.epoch_ms,
            lifetime: deployment.lifetime(),
            code_lifetime: deployment.code_lifetime(),
            time: 0,
            heads: [keeping::first_head(1)].into(),
            frontier: Frontier::default(),
            deposited: 0,
            map: Arc::new(map),
            format: FORMAT,
            added,
        };
        founded.note_map();
        founded
    }

    /// A new history that goes on from this one. It has yet to hear the store nodes and the keepers.
    pub fn restored(mut self, history: u64, restoration: &Restoration) -> Result<Self, Refusal> {
        self.added.payouts.pause(Pause::Restored);
        self.added.keeping.restore(self.shown_heads().back().copied());
        self.added.forebears.push(self.history);
        // They have long been replaced.
        self.added.sealing_keys = None;
        if !self.added.dates.is_empty() {
            // The lost ledger may have stood still since, or have cut epochs short.
            self.added.dates.insert(self.head().epoch + 1, Calendar::UNKNOWN);
        }
        let map = Arc::new(Arc::unwrap_or_clone(self.map).restored(restoration)?);
        Ok(Self { history, first_version: restoration.version, map, ..self })
    }

    pub fn head(&self) -> Head {
        *self.heads.back().expect("the window is never empty")
    }

    /// That of all deposits, whether or not a head holds them yet.
    pub(crate) fn root(&self) -> Root {
        let head = self.head();
        if head.size == self.frontier.size() { head.root } else { self.frontier.root() }
    }

    /// That of the present epoch. A switch that is still to come does not count.
    pub fn generation(&self) -> Generation {
        self.added.schedule.of(self.head().epoch)
    }

    /// Whether that generation's spends are from notes. Its checkpoints are then announced (N16), and its
    /// payouts return by W12. Members of an earlier format know neither rule.
    pub fn has_notes(&self, generation: Generation) -> bool {
        let Added { chain, first_scheme, .. } = &self.added;
        let scheme =
            || if generation == 0 { Some(*first_scheme) } else { chain.scheme(generation) };
        self.format >= NOTES_SINCE && scheme() == Some(Scheme::Notes)
    }

    /// What the rules of payouts depend on.
    pub fn now(&self) -> Now {
        let time = self.time.saturating_sub(self.added.hurried);
        let (generation, ages) = (self.generation(), void_ages(self.lifetime));
        let has_old_payouts = !ages.is_empty() && self.generations_age() >= ages.start;
        let (epoch, is_unsure) = (self.head().epoch, self.map.awaits_nodes());
        let has_notes = self.has_notes(generation);
        let minds_gaps = self.format >= GAPS_SINCE;
        Now {
            generation,
            epoch,
            time,
            is_unsure,
            has_old_payouts,
            has_notes,
            lifetime: self.lifetime,
            minds_gaps,
        }
    }

    /// Whether the first payouts of this generation are too old for a void to bring their money back.
    pub fn may_have_expired_payouts(&self) -> bool {
        self.generations_age() >= void_ages(self.lifetime).end
    }

    fn generations_age(&self) -> Epoch {
        let began = self.added.schedule.first_epoch(self.generation()).unwrap_or_default().max(1);
        self.head().epoch - began
    }

    pub fn calendar(&self) -> Calendar {
        Calendar { epoch_ms: self.epoch_ms, starts: self.added.dates.clone() }
    }

    /// `None` if this state has no date to count from, or one that is after `now_ms`.
    pub fn ceiling_at(&self, now_ms: u64) -> Option<Ceiling> {
        let (calendar, epoch) = (self.calendar(), self.head().epoch);
        let noted = calendar.starts.keys().rev().copied().filter(|noted| *noted < epoch);
        let mut dated = [epoch].into_iter().chain(noted);
        let (from, began) = dated.find_map(|it| Some((it, calendar.start_ms(it)?)))?;
        let passed = (now_ms + DATE_ERROR_MS).checked_sub(began)? / self.epoch_ms;
        let epoch = Epoch::try_from(u64::from(from) + passed + 1).ok()?;
        Some(Ceiling { epoch, generation: self.added.schedule.of(from) })
    }

    /// The latest epoch that a store node can truthfully show a restored ledger.
    pub fn latest_showable(&self) -> Epoch {
        self.added.ceiling.map_or(Epoch::MAX, |Ceiling { epoch, generation }| {
            let switches = self.added.schedule.newest().saturating_sub(generation);
            epoch.saturating_add(switches).max(self.head().epoch)
        })
    }

    /// Gateways take spends of the epoch before, whose floors reach back a lifetime. One more epoch
    /// lets the calls that they took before the turn finish.
    pub fn horizon_in(&self, epoch: Epoch) -> Epoch {
        epoch.saturating_sub(self.lifetime).saturating_sub(2)
    }

    /// The ledger's chain, joined with one that gives `schedule`. A restored ledger takes a switch
    /// of the past, but only while it shows no head.
    pub fn chain_with(&self, chain: &Chain, schedule: &Schedule) -> Result<Chain, Misfit> {
        let merged = self.added.chain.merged(chain)?;
        match schedule.first_epoch(self.added.schedule.newest() + 1) {
            Some(first)
                if first <= self.head().epoch
                    && !self.map.awaits_nodes()
                    && !self.is_recovering() =>
            {
                Err(Misfit::Past(first))
            }
            _ => Ok(merged),
        }
    }

    /// Takes what [`Self::chain_with`] allows.
    pub fn take_notices(&mut self, chain: &Chain, schedule: &Schedule) -> Result<(), Misfit> {
        self.added.chain = Arc::new(self.chain_with(chain, schedule)?);
        if schedule.newest() > self.added.schedule.newest() {
            self.added.schedule = schedule.clone();
        }
        Ok(())
    }

    /// The newest head of each of the last 64 roots, whether or not it is shown yet.
    pub fn heads(&self) -> impl Iterator<Item = Head> {
        self.heads.iter().copied()
    }

    /// Whether `head` can be this state's or an earlier one's, as far as the window shows.
    pub fn has_passed(&self, head: &Head) -> bool {
        let is_rival = |own: &Head| own.height == head.height && own.root != head.root;
        self.head().may_follow(head) && !self.heads.iter().any(is_rival)
    }

    pub fn totals(&self) -> Totals {
        Totals { deposits: self.frontier.size(), deposited: self.deposited }
    }

    /// The longest step of the ledger's time.
    pub fn tick_ms(&self) -> u64 {
        self.epoch_ms.min(TICK_MS)
    }

    /// A tick never passes the start of an epoch, so epochs turn one at a time (S11).
    pub fn next_tick(&self) -> u64 {
        (self.time + self.tick_ms()).min(self.next_epoch_at())
    }

    fn next_epoch_at(&self) -> u64 {
        u64::from(self.head().epoch) * self.epoch_ms
    }

    /// How a code stands, for whoever would fund it with `payment`.
    pub fn code_state(
        &self,
        commitment: &Commitment,
        opened: Epoch,
        payment: Option<Payment>,
        leaves: &impl Leaves,
    ) -> io::Result<CodeState> {
        let (epoch, last_epoch) = (self.head().epoch, opened.saturating_add(self.code_lifetime));
        let found = leaves.find(commitment, self.frontier.size())?;
        // Only a `Payment::once` can meet this, so older entries come to what they always did. It goes before any other
        // refusal, after which billing would send the money back.
        if let Some(payment) = payment
            && let Some(index) = leaves.funded_by(&payment, self.frontier.size())?
            && found.is_none_or(|(own, _)| own != index)
        {
            return Ok(CodeState::Unusable(DepositRefusal::PaymentUsed));
        }
        // Funded comes next: a repeat must get the same answer however late it is.
        Ok(match found {
            Some((index, amount)) => CodeState::Funded { index, amount },
            None if opened > epoch => CodeState::Unusable(DepositRefusal::FromTheFuture { opened }),
            None if epoch > last_epoch => CodeState::Unusable(DepositRefusal::Expired { opened }),
            None if self.frontier.size() == CAPACITY => {
                CodeState::Unusable(DepositRefusal::TreeFull)
            }
            None => CodeState::Usable { last_epoch },
        })
    }

    pub fn apply(
        &mut self,
        change: &Change,
        leaves: &mut impl AppendLeaves,
        stubs: impl AppendStubs,
    ) -> io::Result<Outcome> {
        let counts =
            |it: &Self| (it.map.version(), it.added.payout_settings, it.added.chain.extent());
        let (before, facts) = (counts(self), self.facts());
        let outcome = self.take(change, leaves, stubs)?;
        self.note_map();
        match self.format {
            _ if counts(self) == before => {}
            KEPT_SINCE.. => self.added.whole_trail.add(change),
            3 => Arc::make_mut(&mut self.added.trail).add(change),
            _ => {}
        }
        self.count_facts(facts);
        Ok(outcome)
    }

    fn take(
        &mut self,
        change: &Change,
        leaves: &mut impl AppendLeaves,
        mut stubs: impl AppendStubs,
    ) -> io::Result<Outcome> {
        if self.format < 3 && change.format() >= 3 {
            let generation = self.generation();
            self.added.payouts.record_tellings_from(generation);
        }
        self.format = self.format.max(change.format());
        match change {
            Change::Deposit(offers) => {
                let outcomes = offers.iter().map(|offer| self.deposit(offer, None, leaves));
                return outcomes.collect::<io::Result<_>>().map(Outcome::Deposits);
            }
            Change::PaidDeposit(offers) => {
                let outcomes =
                    offers.iter().map(|(offer, paid)| self.deposit(offer, *paid, leaves));
                return outcomes.collect::<io::Result<_>>().map(Outcome::Deposits);
            }
            Change::Map(command @ Command::Show { showing, .. }) if self.format >= 3 => {
                return Ok(Outcome::Map(self.show(command, showing.epoch)));
            }
            Change::Map(command) => {
                // As the members of format 2 do. See `show` for the later ones.
                if let Command::Show { showing, .. } = command {
                    self.reach(showing.epoch);
                }
                self.added.map_facts.resumptions +=
                    u64::from(matches!(command, Command::Resume(_)));
                let map = Arc::make_mut(&mut self.map);
                let outcome = map.apply(command).map(|()| map.version());
                if outcome.is_ok() && matches!(command, Command::Reopen { .. }) {
                    self.added.payouts.pause(Pause::Reopened);
                }
                return Ok(Outcome::Map(outcome));
            }
            Change::Payouts(entry) => {
                // Members of format 2 do not count.
                if matches!(entry, payouts::Entry::Set(_)) && self.format >= 3 {
                    self.added.payout_settings += 1;
                }
                let now = self.now();
                let voided = |it: &Payouts| it.voids.amounts.get(&now.generation).copied();
                let before = voided(&self.added.payouts).unwrap_or(0);
                let verdicts = self.added.payouts.apply(entry, now, &mut stubs)?;
                if let Some(after) = voided(&self.added.payouts).filter(|it| *it > before) {
                    *self.added.voided.entry(now.epoch).or_default() += after - before;
                    if self.added.voided.len() > DATES {
                        self.added.voided.pop_first();
                    }
                }
                return Ok(Outcome::Payouts(verdicts));
            }
            Change::DiskMarks(reports) => {
                reports.iter().for_each(|report| self.added.marks.record(&self.map, report))
            }
            Change::Date(epoch, began) => {
                self.added.dates.insert(*epoch, *began);
                if self.added.dates.len() > DATES {
                    self.added.dates.pop_first();
                }
            }
            Change::Publish { after, size, root } => self.publish(*after, *size, *root, leaves)?,
            Change::Checkpoint if self.has_notes(self.generation()) => {
                self.admit(checkpoints::promoted(self.head()))
            }
            Change::Checkpoint => self.admit(checkpoints::at_newest(self.head())),
            Change::Announce => self.admit(checkpoints::announcing(self.head())),
            Change::Reissued(name, issued) => {
                let newest = self.added.reissued.entry(name.clone()).or_default();
                *newest = (*newest).max(*issued);
            }
            Change::Record(Routine::Backup) => self.added.backed_up = self.time,
            Change::Record(Routine::Audit { passed }) => {
                (self.added.audited, self.added.audit_failed) = (self.time, !passed);
            }
            Change::Notices(chain, schedule) => _ = self.take_notices(chain, schedule),
            Change::Hurry(_) if self.format >= KEPT_SINCE && self.stands_still() => {}
            Change::Hurry(epoch) => self.hurry(*epoch),
            Change::SealingKeys(digest) => {
                self.added.sealing_keys = Some((*digest, self.now().time))
            }
            Change::Keeping(entry) => self.keep(entry, leaves, &mut stubs)?,
            Change::Step(epoch) => self.step(*epoch),
            Change::Tick(_) if self.stands_still() || self.added.is_stepped => {}
            Change::Tick(time) if *time == self.next_tick() => self.tick(*time),
            Change::Tick(_) | Change::Upgrade(_) => {}
        }
        Ok(Outcome::Done)
    }

    fn deposit(
        &mut self,
        Offer { leaf, opened }: &Offer,
        payment: Option<Payment>,
        leaves: &mut impl AppendLeaves,
    ) -> io::Result<Result<Receipt, DepositRefusal>> {
        Ok(match self.code_state(&leaf.commitment, *opened, payment, leaves)? {
            CodeState::Funded { index, .. }
                if payment.zip(leaves.payment(index)?).is_some_and(|(new, old)| new != old) =>
            {
                Err(DepositRefusal::OtherPayment)
            }
            CodeState::Funded { index, amount } if amount == leaf.amount => {
                Ok(Receipt { index, repeated: true })
            }
            CodeState::Funded { amount, .. } => Err(DepositRefusal::OtherAmount(amount)),
            CodeState::Unusable(refusal) => Err(refusal),
            CodeState::Usable { .. } if leaf.amount == Money::ZERO => Err(DepositRefusal::Zero),
            CodeState::Usable { .. } => {
                Ok(Receipt { index: self.append(leaf, payment, leaves)?, repeated: false })
            }
        })
    }

    pub(crate) fn append(
        &mut self,
        leaf: &Leaf,
        payment: Option<Payment>,
        leaves: &mut impl AppendLeaves,
    ) -> io::Result<u64> {
        self.deposited += u128::from(leaf.amount.nanos());
        let index = leaves.append(&mut self.frontier, &mut self.added.payments, leaf, payment)?;
        assert_eq!(index + 1, self.frontier.size(), "a deposit takes the next index");
        Ok(index)
    }

    /// A node whose own tree does not lead to `root` passes it by, and so never signs it or serves
    /// tiles for it. Whether that node or the leader is wrong is for a majority to say.
    fn publish(
        &mut self,
        after: Height,
        size: u64,
        root: Root,
        leaves: &impl Leaves,
    ) -> io::Result<()> {
        let (last, ours) = (self.head(), self.frontier.size());
        if after != last.height || size <= last.size || size > ours {
            return Ok(());
        }
        if root == if size == ours { self.frontier.root() } else { leaves.root_at(size)? } {
            let head = Head { height: after + 1, root, size, ..last };
            self.admit(checkpoints::kept_near(head, self.has_notes(self.generation())));
        }
        Ok(())
    }

    fn tick(&mut self, time: u64) {
        self.time = time;
        if time == self.next_epoch_at() {
            self.reach(self.head().epoch + 1);
        }
    }

    /// Credit that lasts for epochs of under a minute cannot be sold. Wallets pin that length at founding.
    pub fn is_for_testing(&self) -> bool {
        self.epoch_ms < TICK_MS
    }

    fn step(&mut self, epoch: Epoch) {
        if self.is_for_testing() {
            self.added.is_stepped = true;
            if epoch == self.head().epoch + 1 && !self.stands_still() {
                self.tick(self.next_epoch_at());
            }
        }
    }

    fn hurry(&mut self, epoch: Epoch) {
        if epoch == self.head().epoch + 1 && self.added.schedule.of(epoch) > self.generation() {
            let (skipped, added) = (self.next_epoch_at() - self.time, &mut self.added);
            // No backup or audit becomes overdue by it.
            for time in [&mut added.hurried, &mut added.backed_up, &mut added.audited] {
                *time += skipped;
            }
            self.reach(epoch);
        }
    }

    /// Only a restored ledger takes a store node's epoch, and only with the rest of its showing.
    fn show(&mut self, command: &Command, epoch: Epoch) -> Result<Version, Refusal> {
        let (was_restoring, version) = (self.map.is_restoring(), self.map.version());
        Arc::make_mut(&mut self.map).apply(command)?;
        if was_restoring && self.map.version() > version {
            self.skip_to(epoch);
            self.reach(epoch);
        }
        Ok(self.map.version())
    }

    /// Moves the time on to the start of `epoch`, if that is later. None of it counts as having
    /// passed, so it brings no new day's limit on payouts.
    pub(crate) fn skip_to(&mut self, epoch: Epoch) {
        let start = u64::from(epoch.saturating_sub(1)) * self.epoch_ms;
        let skipped = start.saturating_sub(self.time);
        self.time += skipped;
        self.added.hurried += skipped;
    }

    /// Moves on to the start of `epoch`, if that is later. Only a restored ledger skips any (S15).
    pub(crate) fn reach(&mut self, epoch: Epoch) {
        if epoch > self.head().epoch {
            self.time = u64::from(epoch - 1) * self.epoch_ms;
            self.admit(Head { epoch, ..self.head() });
            if self.format < KEPT_SINCE {
                self.announce_horizon();
            }
        }
    }

    pub(crate) fn announce_horizon(&mut self) {
        let epoch = self.head().epoch;
        self.change_own_map(Command::AnnounceHorizon(self.horizon_in(epoch)));
        // Logs of format 3 must replay to the same map.
        if self.map.homes().next().is_some() {
            self.change_own_map(Command::AnnounceHomeHorizon(home_horizon(epoch)));
        }
    }

    /// A head with no new root takes its predecessor's place, so that the window's roots stay distinct.
    pub(crate) fn admit(&mut self, head: Head) {
        self.heads.retain(|known| known.height != head.height);
        self.heads.push_back(head);
        if self.heads.len() > ROOT_WINDOW {
            self.heads.pop_front();
        }
    }
}
