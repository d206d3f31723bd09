//! The decisions that safety rests on, as plain functions, so that the model checks these very lines.

use std::ops::RangeInclusive;

use quietmeter_protocol::{Element, Epoch};
use quietmeter_shardmap::majority;

use crate::{
    Accepted, Batches, Filed, Question, Record, ReplicaAnswer, Settlement, Tag, Terms, Totals,
    Trust,
};

impl Question {
    /// Where a settlement of this slot could be filed. By C5, every use of a ticket has an epoch
    /// from the floor of any other use on, and a later epoch than this one's is possible too.
    pub fn epochs(&self) -> RangeInclusive<Epoch> {
        match self {
            Self::LookUp(epochs) => epochs.clone(),
            Self::ReadPage(from) => *from..=Epoch::MAX,
            Self::RoomForPage => Epoch::MAX..=Epoch::MAX,
            Self::Claim(terms) | Self::Prepare { terms, .. } | Self::Accept { terms, .. } => {
                terms.floor..=Epoch::MAX
            }
        }
    }
}

/// What a voting replica knows about a slot that it has no settlement for.
#[derive(Clone, Debug)]
pub struct Undecided {
    pub record: Option<Record>,
    /// Whether the call's lease has yet to run out (S5). A replica with no record may know that too.
    pub running: bool,
    /// The horizon, or the one that the replica has closed for (S10).
    pub lowest_floor: Epoch,
}

/// The answer to `question`, and the record that must be synced before it is sent, if any.
pub fn vote(slot: Undecided, tag: Tag, question: &Question) -> (ReplicaAnswer, Option<Record>) {
    let running =
        slot.running && slot.record.as_ref().is_none_or(|record| record.accepted.is_none());
    let open = |record| (ReplicaAnswer::Open { record: Box::new(record), running }, None);
    let is_only_named = running && slot.record.is_none();
    let is_replaced =
        slot.record.as_ref().is_some_and(|it| it.is_page_after(question.latest_epoch()));
    match question.clone() {
        Question::LookUp(_) if is_only_named => (ReplicaAnswer::Running, None),
        Question::LookUp(_) | Question::ReadPage(_) | Question::RoomForPage => {
            slot.record.map_or((ReplicaAnswer::Nothing, None), open)
        }
        _ if *question.epochs().start() < slot.lowest_floor => (ReplicaAnswer::Expired, None),
        _ if is_replaced => (ReplicaAnswer::Expired, None),
        // A call that started at its home may have nothing else to guard it, once that has closed (H5).
        // The home itself, whose terms are blank, may be named a key that it has long since filed.
        Question::Claim(terms) if is_only_named && terms.state != Element::default().into() => {
            (ReplicaAnswer::Running, None)
        }
        Question::Claim(terms) => match Record::claim(slot.record, tag, terms) {
            own if own.is_granted_to(tag) => (ReplicaAnswer::Yes, Some(own)),
            other => open(other),
        },
        Question::Prepare { finishing: false, .. } if running => (ReplicaAnswer::Running, None),
        Question::Prepare { ballot, terms, .. } => {
            match Record::promise(slot.record, ballot, terms) {
                Ok(record) => (ReplicaAnswer::Promised(record.accepted.clone()), Some(record)),
                Err(higher) => (ReplicaAnswer::Outbid(higher), None),
            }
        }
        Question::Accept { terms, accepted } => {
            match Record::accept(slot.record, terms, accepted) {
                Ok(record) => (ReplicaAnswer::Yes, Some(record)),
                Err(higher) => (ReplicaAnswer::Outbid(higher), None),
            }
        }
    }
}

/// S4: what to propose after a majority's promises. `latest` is the highest accept that those
/// promises, or any other message, have shown.
///
/// Looking beyond the promises is safe: once a value is chosen, every proposal with a higher ballot
/// carries it, and the promises show one at least that high.
pub fn proposal(latest: Option<Accepted>, terms: &Terms) -> Settlement {
    latest.map_or(terms.charged(Default::default()), |accepted| accepted.settlement)
}

/// S8 and S9: whether a replica that has read these other seats, one entry each, may vote.
///
/// A majority of voters share a seat with every earlier majority, and voters have lost nothing. A
/// source that is itself rejoining may be an old copy, so it counts only if no seat was left unread.
/// If the replica's own seat `is_covered`, that counts as one more voter (S13).
pub fn sources_suffice(replicas: usize, sources: &[Trust], is_covered: bool) -> bool {
    let read = |trust| sources.iter().filter(|source| **source >= trust).count();
    let at_least = |trust| read(trust) + usize::from(is_covered);
    at_least(Trust::Voting) >= majority(replicas)
        || (sources.len() == replicas - 1 && at_least(Trust::Whole) >= majority(replicas))
}

/// How far a reader has come in one epoch of one peer. Each cursor is a set that the reader holds,
/// and that may be the peer's first so many arrivals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cursors {
    /// The end of one of the peer's batches (O4).
    pub stored: Option<Totals>,
    /// It may lie inside a batch, so it is never written down (O3).
    pub exact: Option<Totals>,
}

/// A read of the peer's arrivals from `from.count` up to `to.count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Span {
    pub from: Totals,
    pub to: Totals,
}

impl Cursors {
    /// Those of a reader that holds `held`, which takes in all the peer's closed batches.
    pub fn at(held: Totals, batches: Batches) -> Self {
        Self { stored: Some(batches.closed), exact: Some(held) }
    }

    /// What to read next, or `None` if the reader holds all that the peer does.
    ///
    /// A wrong guess is harmless. The reader adds what it reads to the guess, and believes that it
    /// has everything only if that makes the peer's totals.
    pub fn next_span(self, mine: Filed, theirs: Filed, batches: Batches) -> Option<Span> {
        let held = |totals: Totals| totals == mine.all || totals == mine.sealed;
        if held(theirs.all) || [self.stored, self.exact].contains(&Some(theirs.all)) {
            return None;
        }
        let within = |first: u64| {
            move |cursor: &Totals| (first.max(1)..theirs.all.count).contains(&cursor.count)
        };
        let stored = self.stored.filter(within(theirs.sealed.count));
        let exact = self.exact.filter(within(batches.ordered_from));
        if let Some(from) = exact.filter(|exact| stored.is_none_or(|it| it.count <= exact.count)) {
            return Some(Span { from, to: theirs.all });
        }
        let from = stored.or(held(theirs.sealed).then_some(theirs.sealed)).unwrap_or_default();
        // This read may be long, and only the end of a batch is sure to keep its number (O4).
        let to = if from.count < batches.closed.count { batches.closed } else { theirs.all };
        Some(Span { from, to })
    }

    /// The cursors after reading `span`, where `read` is the guess plus all that came, and whether
    /// that adds up.
    ///
    /// If not, the peer's arrivals are not the ones that the guess followed. An exact cursor may be
    /// lost whenever the peer restarts. A stored one is lost only if the peer was rolled back, wiped,
    /// sealed or pruned, and the epoch is then read from its start.
    pub fn after(self, span: Span, read: Totals, batches: Batches) -> (Self, bool) {
        if read == span.to {
            return (Self::at(span.to, batches), true);
        }
        let spares_stored = self.exact == Some(span.from) || span.from == batches.closed;
        let stored = if spares_stored { self.stored } else { Some(Totals::default()) };
        (Self { stored, exact: None }, false)
    }
}

/// S10: the highest horizon, up to `announced`, that a replica with these undecided records may
/// begin to close for.
pub fn closable<'a>(announced: Epoch, open: impl Iterator<Item = &'a Record>) -> Epoch {
    open.map(|record| record.lowest_floor).fold(announced, Epoch::min)
}
