//! One key's undecided record, and every way in which a replica may change it (S1 to S4, S8, S23).

use quietmeter_protocol::{
    self as protocol, Claim, Epoch, FiledPage, Money, Nullifier, Refund, Salt,
};
use serde::{Deserialize, Serialize};

use crate::limits::BYTES_PER_WEIGHT;
use crate::{Kind, Posting, State};

/// A [`Claim`] without its nullifier, or a page without its name.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Terms {
    pub salt: Salt,
    pub state: State,
    pub reserve: Money,
    pub epoch: Epoch,
    pub floor: Epoch,
    /// Replicas may hold a loser's claim, so only the kind of a decided [`Settlement`] says whether a
    /// spend was paid out.
    pub kind: Kind,
}

impl From<&Claim> for Terms {
    fn from(claim: &Claim) -> Self {
        let Claim { salt, state, reserve, epoch, floor, .. } = *claim;
        Self { salt, state: state.into(), reserve, epoch, floor, kind: Kind::Call }
    }
}

impl Terms {
    /// S22: the claim carries the page, so whoever recovers it files that page and no blank.
    pub fn page(state: State, epoch: Epoch, floor: Epoch) -> Self {
        Self { salt: 0, state, reserve: Money::ZERO, epoch, floor, kind: Kind::Page }
    }

    /// The settlement that charges `charge`, or the whole reserve if that is less (C9).
    pub fn charged(&self, charge: Money) -> Settlement {
        let Self { salt, state, reserve, epoch, kind, .. } = self.clone();
        let charge = charge.min(reserve);
        let refund = reserve.saturating_sub(charge);
        let kind = if kind == Kind::Page { Kind::Page } else { Kind::Call };
        Settlement { salt, state, refund, charge, epoch, kind, posting: None }
    }

    /// What the claim's winner proposes, and nobody else: `charge`, or a payout's whole reserve.
    pub fn won(&self, charge: Money) -> Settlement {
        match self.kind {
            Kind::Payout => Settlement { kind: Kind::Payout, ..self.charged(self.reserve) },
            Kind::Call | Kind::Page => self.charged(charge),
        }
    }
}

/// How a spend ended, or the page that a name has: the one value that a key's replicas agree on (S3).
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Settlement {
    pub salt: Salt,
    pub state: State,
    pub refund: Money,
    /// Zero if the charge was posted to a till (S27).
    pub charge: Money,
    pub epoch: Epoch,
    pub kind: Kind,
    /// No [`filed`](Self::filed) settlement has one.
    pub posting: Option<Box<Posting>>,
}

impl Settlement {
    /// What the gateway signs. A payout has nothing to sign until the ledger has closed it (W1).
    ///
    /// `None` for a page, whose bytes no proof has checked. Signed as a state, they would mint.
    pub fn refund_for(&self, nullifier: Nullifier) -> Option<Result<protocol::Record, Payout>> {
        let Self { salt, refund: amount, epoch, .. } = *self;
        let (state, annex) = self.state.to_spent()?;
        let refund = Refund { nullifier, salt, state, amount, epoch };
        match self.kind {
            Kind::Call => Some(Ok(protocol::Record { refund, annex })),
            // A payout sends nothing (N14), and its counterfoil has no room for an annex.
            Kind::Payout if annex.sending().is_none() => {
                Some(Err(Payout(Refund { amount: self.charge, ..refund })))
            }
            Kind::Payout | Kind::Page => None,
        }
    }

    /// `None` for a spend.
    pub fn page(&self) -> Option<FiledPage> {
        let page = self.state.to_page().filter(|_| self.kind == Kind::Page)?;
        Some(FiledPage { epoch: self.epoch, page })
    }

    /// The length of its state if that is *long*, and otherwise 0. A disk keeps long states apart, so
    /// that all its records have one size.
    #[inline]
    pub fn long_bytes(&self) -> usize {
        if self.kind != Kind::Page && self.state.is_short() { 0 } else { self.state.bytes() }
    }

    /// About how many paid calls take as much room.
    #[inline]
    pub fn weight(&self) -> u64 {
        1 + self.long_bytes() as u64 / BYTES_PER_WEIGHT
    }
}

/// A spend that was decided as a payout. Only a flagged settlement makes one, so a voucher that
/// takes its amount from here is never for a served call (W2).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Payout(Refund);

impl Payout {
    /// That of the spend.
    pub fn nullifier(&self) -> Nullifier {
        self.0.nullifier
    }

    /// The whole reserve.
    pub fn amount(&self) -> Money {
        self.0.amount
    }

    /// What to sign once its voucher can never be redeemed (W3).
    pub fn lapsed(&self) -> Refund {
        self.0
    }
}

/// Drawn at random for each try at a claim, so it says nothing about who tried (P1).
pub type Attempt = u64;

/// A Paxos ballot. The default is ballot 0, which belongs to the claim's winner.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    pub round: u32,
    /// Random, so that no two recoveries share a ballot (S4).
    pub draw: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Accepted {
    pub ballot: Ballot,
    pub settlement: Settlement,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Hold {
    /// This attempt may still release the claim.
    Granted(Attempt),
    /// The claim stays until it is decided, and bars every grant.
    Pinned,
}

/// What a replica keeps for a nullifier until it learns the decision.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    /// Of all the claims that met in this record, the one with the highest floor.
    pub terms: Terms,
    /// The lowest floor among them. The horizon may not pass it before the record is decided (S10).
    pub lowest_floor: Epoch,
    pub hold: Hold,
    pub promised: Ballot,
    pub accepted: Option<Accepted>,
}

impl Record {
    fn new(terms: Terms, hold: Hold) -> Self {
        Self { lowest_floor: terms.floor, terms, hold, promised: Ballot::default(), accepted: None }
    }

    /// S1: the record after `attempt` has asked for it. See [`is_granted_to`](Self::is_granted_to).
    pub fn claim(held: Option<Self>, attempt: Attempt, terms: Terms) -> Self {
        held.unwrap_or(Self::new(terms, Hold::Granted(attempt)))
    }

    /// S29: that of a claim which a majority has granted.
    pub fn won(terms: Terms) -> Self {
        Self::new(terms, Hold::Pinned)
    }

    /// Whether `attempt` may count this record as a grant (S1), or release it (S2).
    pub fn is_granted_to(&self, attempt: Attempt) -> bool {
        self.hold == Hold::Granted(attempt)
    }

    /// S4, phase 1: the record to store, or the higher ballot that was promised.
    pub fn promise(held: Option<Self>, ballot: Ballot, terms: Terms) -> Result<Self, Ballot> {
        // The claim travels with the ballot. Otherwise a release could leave a promise that bars
        // all grants, and no claim for anyone to recover.
        let mut record = Self::pinned(held, terms);
        if ballot < record.promised {
            return Err(record.promised);
        }
        record.promised = ballot;
        Ok(record)
    }

    /// S3 and S4, phase 2: the record to store, or the higher ballot that was promised.
    pub fn accept(held: Option<Self>, terms: Terms, accepted: Accepted) -> Result<Self, Ballot> {
        let record = Self::promise(held, accepted.ballot, terms)?;
        Ok(Self { accepted: Some(accepted), ..record })
    }

    /// S8 and S12: what a replica stores when a source holds `source`.
    pub fn copy(held: Option<Self>, source: &Self) -> Self {
        let meets_no_rival = held.as_ref().is_none_or(|held| held.hold == source.hold);
        match source.hold {
            // Its attempt may still be asking, and would be barred by its own copy.
            Hold::Granted(_) if meets_no_rival => source.clone(),
            _ => {
                // A claim of this replica's own may be a loser's, brought back by an old disk, whose
                // release would leave nothing where the winner's grant once was.
                let mut record = Self::pinned(held, source.terms.clone());
                record.lowest_floor = record.lowest_floor.min(source.lowest_floor);
                record.promised = record.promised.max(source.promised);
                record.accepted = Accepted::latest(record.accepted, source.accepted.clone());
                record
            }
        }
    }

    /// What it adds to a message, beyond a paid call's record.
    pub(crate) fn annex_bytes(&self) -> usize {
        let accepted = self.accepted.as_ref().map_or(0, |it| it.settlement.state.annex().len());
        self.terms.state.annex().len() + accepted
    }

    /// The latest epoch that it could be filed under.
    pub(crate) fn epoch(&self) -> Epoch {
        self.terms.epoch.max(self.accepted.as_ref().map_or(0, |it| it.settlement.epoch))
    }

    /// S23: whether it is of a page that a search from `floor` does not reach. Such a search passes
    /// it over, and a claim replaces it. United with a later page, its accept could outbid that one's.
    pub fn is_page_before(&self, floor: Epoch) -> bool {
        self.terms.kind == Kind::Page && self.epoch() < floor
    }

    /// S23: whether it is of a page whose floor does not reach `epoch`. Nothing that old may change it.
    pub fn is_page_after(&self, epoch: Epoch) -> bool {
        self.terms.kind == Kind::Page && epoch < self.terms.floor
    }

    /// Whether the decision for `settlement` is this record's, and not that of a page before it.
    pub fn is_ended_by(&self, settlement: &Settlement) -> bool {
        // Filings whose floors disagree can make it accept such a page. It must still end.
        !self.is_page_after(settlement.epoch)
            || self.accepted.as_ref().is_some_and(|it| it.settlement == *settlement)
    }

    /// Stops the process unless a replica may store this record in place of `held`. Any of these
    /// would let a spend run twice or get two tickets, which is worse than a dead node.
    pub(crate) fn assert_follows(&self, held: &Self) {
        let ballot = |record: &Self| record.accepted.as_ref().map(|accepted| accepted.ballot);
        assert!(self.promised >= held.promised, "promises only rise (S4)");
        assert!(ballot(self) >= ballot(held), "accepted ballots only rise (S4)");
        assert!(ballot(self) <= Some(self.promised), "an accept is a promise too (S4)");
        assert!(self.hold == held.hold || self.hold == Hold::Pinned, "no claim changes hands (S1)");
        let is_bare = self.accepted.is_none() && self.promised == Ballot::default();
        assert!(is_bare || self.hold == Hold::Pinned, "a ballot pins its claim (S2)");
        let lowest = held.lowest_floor.min(self.terms.floor);
        assert!(self.lowest_floor <= lowest, "a record remembers its lowest floor (S10)");
    }

    fn pinned(held: Option<Self>, terms: Terms) -> Self {
        let mut record = held.unwrap_or_else(|| Self::new(terms.clone(), Hold::Pinned));
        record.hold = Hold::Pinned;
        record.lowest_floor = record.lowest_floor.min(terms.floor);
        if terms.floor > record.terms.floor {
            record.terms = terms;
        }
        record
    }
}

impl Accepted {
    /// The one with the higher ballot.
    pub fn latest(a: Option<Self>, b: Option<Self>) -> Option<Self> {
        a.into_iter().chain(b).max_by_key(|accepted| accepted.ballot)
    }
}
