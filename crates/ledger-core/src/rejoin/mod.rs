//! When a starting node may vote again, and with what.
//!
//! Raft assumes that a disk keeps what it acknowledged, and a node cannot tell its disk from an old
//! copy. So each start asks the others what they hold, and takes the highest vote and the best log.
//!
//! *Every member must answer.* Whatever this node once acknowledged, some member asked for it and
//! wrote it down first. A candidate that still holds this node's old vote may be the only one who knows.
//!
//! *Enough of them must have a ledger* that they meet every majority this node was part of, since the
//! member that asked may have lost its disk too.
//!
//! A new ledger begins on one disk, with no vote, and spreads in three steps. While no disk has a vote,
//! empty ones copy it. A node that sees enough copies writes the lowest vote. Raft begins when no copy
//! is left without a vote, because such a copy would seed emptied nodes a second time.

#[cfg(test)]
mod model;

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_shardmap::majority;

/// What a disk holds. `Vote` and `Last` are ordered as Raft orders votes and logs.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Summary<Id, Vote, Last> {
    pub history: u64,
    pub vote: Option<Vote>,
    pub last: Last,
    /// Each set of voters that may be in force: the last committed, and any proposed since.
    pub voters: Vec<BTreeSet<Id>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan<Id, Vote> {
    pub vote: Option<Vote>,
    /// The node with the best log, which may be this one.
    pub best: Id,
    /// If not, the ledger is still spreading from its founder: write this much, and ask again.
    pub may_vote: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Wait<Id> {
    Unfounded,
    /// The nodes do not all hold the same history.
    OtherHistory,
    Silent(Vec<Id>),
    /// Too few hold a ledger, because these are empty.
    Empty(Vec<Id>),
}

/// `answers` has each node that answered since this process started, this one included, with `None`
/// for an empty disk.
pub fn decide<Id: Copy + Ord, Vote: Copy + Ord + Default, Last: Ord>(
    me: Id,
    answers: &BTreeMap<Id, Option<Summary<Id, Vote, Last>>>,
    vouched: bool,
) -> Result<Plan<Id, Vote>, Wait<Id>> {
    let held = || answers.iter().filter_map(|(id, summary)| Some((*id, summary.as_ref()?)));
    let holds = |id: &Id| matches!(answers.get(id), Some(Some(_)));
    let best = held().max_by_key(|(id, summary)| (&summary.last, *id == me));
    let (best, summary) = best.ok_or(Wait::Unfounded)?;
    if held().any(|(_, other)| other.history != summary.history) {
        return Err(Wait::OtherHistory);
    }

    let highest = held().filter_map(|(_, summary)| summary.vote).max();
    let plan = Plan { vote: Some(highest.unwrap_or_default()), best, may_vote: true };
    if vouched && holds(&me) {
        return Ok(plan);
    }
    let members: BTreeSet<Id> = summary.voters.iter().flatten().copied().collect();
    none_of(members.into_iter().filter(|id| !answers.contains_key(id)), Wait::Silent)?;
    if highest.is_none() && !holds(&me) {
        return Ok(Plan { vote: None, best, may_vote: false });
    }
    for voters in &summary.voters {
        let (sources, empty): (Vec<Id>, Vec<Id>) =
            voters.iter().filter(|id| **id != me).partition(|id| holds(id));
        if sources.len() + majority(voters.len()) <= voters.len() {
            none_of(empty.into_iter(), Wait::Empty)?;
        }
    }
    Ok(Plan { may_vote: held().all(|(_, summary)| summary.vote.is_some()), ..plan })
}

fn none_of<Id>(
    ids: impl Iterator<Item = Id>,
    wait: fn(Vec<Id>) -> Wait<Id>,
) -> Result<(), Wait<Id>> {
    let ids: Vec<Id> = ids.collect();
    if ids.is_empty() { Ok(()) } else { Err(wait(ids)) }
}
