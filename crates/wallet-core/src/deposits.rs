//! Deposit codes, and which of them to look for in the tree.

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_credit::tree::{Frontier, Path, Tracker};
use quietmeter_credit::{Form, TicketId};
use quietmeter_protocol::{Commitment, Deployment, Epoch, Head, Height, Money};
use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use super::{Millis, elapsed};
use crate::limits;

/// The epoch of a deposit code, and its number within that epoch.
pub type Code = (Epoch, u32);

/// Where the numbers of the codes in `form` begin (N17).
///
/// A number names a ticket, which can enter only once. The ledger refuses a second deposit to one commitment, but
/// cannot see that two forms have one ticket. So the forms must share no number.
pub const fn first_number(form: Form) -> u32 {
    match form {
        Form::Direct => 0,
        Form::Stubbed => 1 << 31,
    }
}

/// The one form that a code has.
pub fn form_of((_, number): Code) -> Form {
    if number < first_number(Form::Stubbed) { Form::Direct } else { Form::Stubbed }
}

/// A place in the ledger. The default is its beginning.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub epoch: Epoch,
    pub frontier: Frontier,
}

/// How far back to search for deposits to codes that only another copy of the wallet knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rescan {
    /// The state file is a copy, and this is the first use of it.
    SinceCopied,
    /// Another copy has been at work since some unknown time.
    Everything,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deposits {
    /// Codes handed out that can still be funded.
    offered: Vec<Code>,
    /// Kept for good, so that no deposit is counted twice and no code offered again (C10).
    funded: Vec<Code>,
    pub tracker: Tracker,
    /// The deposits that `tracker` follows, and the tickets that they fund. Each is kept for good,
    /// since each is a gate at every switch (K7).
    pub paths: Vec<(Commitment, TicketId)>,
    /// The newest head, which `tracker` stands at.
    pub head: Option<Head>,
    /// A tree that `tracker` stood at shortly before it last grew. The wallet falls back no further.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier: Option<Frontier>,
    /// The tree that is to take its place, and when the wallet left that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    next_earlier: Option<(Millis, Frontier)>,
    /// The tree that proofs made ahead of time use (P2).
    pub checkpoint: Option<(Height, Frontier)>,
    /// The tree that is announced to take its place (N16).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_checkpoint: Option<(Height, Frontier)>,
    /// Up to here, every leaf has been compared with codes that another copy could have made.
    searched: Mark,
    rescan: Option<Rescan>,
    /// The last epoch in which a code that another copy handed out may yet be funded.
    #[serde(default)]
    others_codes_until: Epoch,
    /// The backlog: leaves from here on were passed over, though one may be this wallet's.
    #[serde(default)]
    pub unread: Option<Mark>,
    /// The owner has had a tree forgotten that the provider's heads contradicted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_contradicted: bool,
    /// The tree that the wallet was made at is not part of the ledger's, so any leaf may be its own.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub began_at_nothing: bool,
}

/// One pass over the leaves.
#[derive(Clone, Debug)]
pub struct Pass {
    /// Where the leaves to read begin.
    pub from: Mark,
    /// This copy's own codes to look for.
    pub offered: Vec<Code>,
    /// For each epoch, how many codes of each form are looked for, from its first number on.
    pub windows: BTreeMap<Epoch, u32>,
    /// The pass covers every leaf that has not been searched for other copies' codes.
    complete: bool,
    rescan: Option<Rescan>,
}

impl Deposits {
    pub fn new(created: &Mark) -> Self {
        Self {
            offered: Vec::new(),
            funded: Vec::new(),
            tracker: Tracker::starting_at(created.frontier.clone()),
            paths: Vec::new(),
            head: None,
            earlier: None,
            next_earlier: None,
            checkpoint: None,
            next_checkpoint: None,
            searched: created.clone(),
            rescan: None,
            others_codes_until: 0,
            unread: None,
            was_contradicted: false,
            began_at_nothing: false,
        }
    }

    /// Forgets the tree, and finds the paths again in whichever tree comes next.
    pub fn start_over(&mut self, created: &Mark) {
        let Self { offered, funded, paths, others_codes_until, rescan, .. } = self.clone();
        *self = Self { offered, funded, paths, others_codes_until, rescan, ..Self::new(created) };
    }

    /// The same from the empty tree, for a wallet that was `created` under a root which the ledger has lost.
    pub fn start_from_nothing(&mut self, created: &Mark) {
        self.start_over(&Mark { epoch: created.epoch, frontier: Frontier::default() });
        self.began_at_nothing = true;
    }

    pub fn is_blank(&self) -> bool {
        self.offered.is_empty() && self.funded.is_empty()
    }

    /// For how many epochs leaves have lain unread, if any have.
    pub fn backlog_age(&self) -> Option<Epoch> {
        self.unread.as_ref().map(|unread| self.epoch().saturating_sub(unread.epoch))
    }

    /// How many of its codes can still be funded.
    pub fn unfunded_codes(&self) -> usize {
        self.offered.len()
    }

    pub fn is_funded(&self, code: Code) -> bool {
        self.funded.contains(&code)
    }

    pub fn epoch(&self) -> Epoch {
        self.head.map_or(self.searched.epoch, |head| head.epoch)
    }

    pub fn ask_for(&mut self, rescan: Rescan) {
        self.rescan = self.rescan.max(Some(rescan));
    }

    pub fn needs_rescan(&self) -> bool {
        self.rescan.is_some()
    }

    /// Whether every leaf has been compared with the codes that another copy could have made.
    pub fn has_searched_all(&self) -> bool {
        self.searched.frontier.size() == self.tracker.frontier().size()
    }

    /// Whether leaves that have not been are missing from the backlog, and the first of them is at least `age` epochs old.
    pub fn has_passed_over(&self, age: Epoch) -> bool {
        let is_planned = self.unread.as_ref() == Some(&self.searched)
            && self.searched.epoch <= self.others_codes_until;
        !self.has_searched_all()
            && !is_planned
            && self.epoch().saturating_sub(self.searched.epoch) >= age
    }

    /// Makes a backlog of the leaves that have not been, so that reading them holds up no call.
    pub fn reopen_search(&mut self) {
        self.unread = Some(self.searched.clone());
        self.others_codes_until = self.others_codes_until.max(self.searched.epoch);
    }

    /// The same for all leaves since the wallet was `created`.
    pub fn search_again(&mut self, created: &Mark) {
        self.searched = created.clone();
        if self.began_at_nothing {
            self.searched.frontier = Frontier::default();
        }
        self.reopen_search();
    }

    /// For a wallet that is on other devices too. One of them may hand out a code at any time and then be lost,
    /// so every leaf is searched from now on, as soon as it is seen.
    pub fn share(&mut self) {
        self.reopen_search();
        self.others_codes_until = Epoch::MAX;
    }

    pub fn is_shared(&self) -> bool {
        self.others_codes_until == Epoch::MAX
    }

    /// Whether searching the rest would take more leaves than a call should wait for.
    pub fn has_many_to_search(&self) -> bool {
        let searched = self.searched.frontier.size();
        self.tracker.frontier().size().saturating_sub(searched) > limits::ROUTINE_LEAVES
    }

    /// Whether a code made this epoch or the last is still unfunded.
    pub fn expects_one(&self) -> bool {
        self.offered.iter().any(|(opened, _)| opened + 1 >= self.epoch())
    }

    /// The newest unfunded code, if it is of this epoch. After a restore, billing may refuse any older one (D10).
    pub fn fresh_code(&self) -> Option<Code> {
        self.offered.last().copied().filter(|(opened, _)| *opened == self.epoch())
    }

    fn funded_in(&self, epoch: Epoch) -> impl Iterator<Item = u32> {
        self.funded.iter().filter(move |code| code.0 == epoch).map(|code| code.1)
    }

    /// A code of `epoch` is among its form's first so many. This grows only with deposits, which a search
    /// finds too, so the secret alone leads to every code that was ever funded.
    fn window(&self, epoch: Epoch) -> u32 {
        limits::CODE_WINDOW + 2 * self.funded_in(epoch).count() as u32
    }

    /// Release 0.2.0 counted upwards, to at most [`limits::CODE_GAP`] past this.
    fn after_funded(&self, epoch: Epoch) -> u32 {
        let direct = self.funded_in(epoch).filter(|it| form_of((epoch, *it)) == Form::Direct);
        direct.max().map_or(0, |last| last + 1)
    }

    /// Drawn at random, since a backup cannot know which codes were handed out after it was taken.
    /// `None` if too many are unfunded.
    pub fn offer(&mut self, notes_since: Option<Epoch>, rng: &mut impl Rng) -> Option<Code> {
        let epoch = self.epoch();
        if self.offered.iter().filter(|code| code.0 == epoch).count() >= limits::CODE_GAP as usize {
            return None;
        }
        let used: BTreeSet<_> = self.offered.iter().chain(&self.funded).collect();
        let first = first_number(Form::of(epoch, notes_since));
        let free = (first..first + self.window(epoch)).map(|number| (epoch, number));
        let code = free.filter(|code| !used.contains(code)).choose(rng);
        let code = code.expect("the window is wider than the codes in use");
        self.offered.push(code);
        Some(code)
    }

    /// What to look for on the way to `head`.
    pub fn pass(&self, head: &Head, deployment: &Deployment, created: Epoch) -> Pass {
        let here = || Mark { epoch: self.epoch(), frontier: self.tracker.frontier().clone() };
        let unread = self.unread.clone().unwrap_or_else(here);
        let unsearched = head.size.saturating_sub(self.searched.frontier.size());
        let routine = unsearched <= limits::ROUTINE_LEAVES
            && head.epoch.saturating_sub(self.searched.epoch) <= limits::ROUTINE_EPOCHS;
        let (for_others, from) = match self.rescan {
            Some(Rescan::Everything) => (true, self.searched.clone()),
            Some(Rescan::SinceCopied) => (true, unread),
            None if routine => (true, self.searched.clone()),
            None => (unread.epoch <= self.others_codes_until, unread),
        };
        let mut windows = BTreeMap::new();
        if for_others && from.frontier.size() < head.size {
            // Even deposits that have expired are looked for, since a newer state may hold their money.
            let first = from.epoch.saturating_sub(deployment.code_lifetime() + 1).max(created);
            // With room to spare, finding a deposit seldom calls for a second pass.
            let wide = |epoch| self.window(epoch).max(self.after_funded(epoch)) + limits::CODE_GAP;
            windows.extend((first..=head.epoch).map(|epoch| (epoch, wide(epoch))));
        }
        let complete = unsearched == 0 || for_others && from.frontier == self.searched.frontier;
        Pass { from, offered: self.offered.clone(), windows, complete, rescan: self.rescan }
    }

    /// Takes in a pass that has read as far as `reached`, and the codes that it `found` funded.
    /// Returns whether another copy may have spent from any of them.
    pub fn passed(
        &mut self,
        pass: &Pass,
        reached: Mark,
        found: &[Code],
        deployment: &Deployment,
    ) -> bool {
        let foreign = found.iter().any(|code| !self.offered.contains(code));
        let last_funded_in = |opened: Epoch| opened.saturating_add(deployment.code_lifetime() + 1);
        if pass.rescan.is_some() {
            self.others_codes_until = self.others_codes_until.max(last_funded_in(reached.epoch));
        }
        self.funded.extend(found);
        self.offered
            .retain(|code| !found.contains(code) && reached.epoch <= last_funded_in(code.0));
        let is_short = reached.frontier.size() < self.tracker.frontier().size();
        self.unread = is_short.then(|| reached.clone());
        // Each funded code allows others after it, which this pass may not have covered.
        let covered = |&(epoch, _): &Code| {
            let needed = self.window(epoch).max(self.after_funded(epoch) + limits::CODE_GAP);
            pass.windows.get(&epoch) >= Some(&needed)
        };
        if foreign && !found.iter().all(covered) {
            self.ask_for(Rescan::Everything);
            return true;
        }
        if pass.complete {
            self.searched = reached;
        }
        if self.rescan == pass.rescan {
            self.rescan = None;
        }
        // A backup shares its own codes with the wallet that it was copied from.
        foreign || pass.rescan.is_some() && !found.is_empty()
    }

    /// The funded codes that have no path. Releases up to 0.2.0 kept only those that they needed.
    pub fn dropped(&self, ticket_of: impl Fn(Code) -> TicketId) -> Vec<TicketId> {
        let kept: BTreeSet<_> = self.paths.iter().map(|(_, ticket)| *ticket).collect();
        self.funded.iter().map(|code| ticket_of(*code)).filter(|it| !kept.contains(it)).collect()
    }

    /// The ticket and the amount of each deposit that has a path.
    pub fn leaves(&self) -> Vec<(TicketId, Money)> {
        let tickets: BTreeMap<_, _> = self.paths.iter().copied().collect();
        let leaves = self.tracker.deposits();
        leaves
            .filter_map(|(_, leaf)| Some((*tickets.get(&leaf.commitment)?, leaf.amount)))
            .collect()
    }

    /// The deposits that were found once, and are not in the tree now.
    pub fn lost(&self) -> Vec<TicketId> {
        let found: BTreeSet<_> = self.tracker.deposits().map(|(_, leaf)| leaf.commitment).collect();
        self.paths.iter().filter(|(it, _)| !found.contains(it)).map(|(_, ticket)| *ticket).collect()
    }

    /// Whether it has had deposits, and a restored ledger has none of them. No spend can then be proved.
    pub fn are_all_lost(&self) -> bool {
        !self.paths.is_empty() && self.tracker.deposits().next().is_none()
    }

    /// Moves on to `head`, whose tree `tracker` has checked.
    pub fn advance(
        &mut self,
        head: Head,
        tracker: Tracker,
        [checkpoint, next]: [Option<(Height, Frontier)>; 2],
        now: Millis,
    ) {
        if self.tracker.frontier().size() < head.size {
            self.remember_tree(now);
        }
        (self.head, self.tracker) = (Some(head), tracker);
        (self.checkpoint, self.next_checkpoint) = (checkpoint, next);
    }

    /// Has `earlier` lie before every root of the last [`limits::FALLBACK_TIME`], and not much further back.
    fn remember_tree(&mut self, now: Millis) {
        let is_within = |at, time| at <= now && elapsed(at, now) < time;
        let held = self.tracker.frontier();
        self.earlier = Some(match &self.next_earlier {
            Some((at, _)) if is_within(*at, limits::FALLBACK_TIME) => return,
            Some((at, tree)) if is_within(*at, 2 * limits::FALLBACK_TIME) => tree.clone(),
            _ => held.clone(),
        });
        self.next_earlier = Some((now, held.clone()));
    }

    /// The roots that a spend may name. The checkpoint is the one that passed the wallet's checks,
    /// and not the head's word, or a proof made ahead would be sent under one that is held back (P2).
    pub fn heights(&self) -> impl Iterator<Item = Height> {
        let checkpoint = self.checkpoint.as_ref().map(|(height, _)| *height);
        checkpoint.into_iter().chain(self.head.map(|head| head.height))
    }

    /// Whether some deposit is in `tree`, which is the wallet's or an earlier one.
    pub fn has_a_leaf_in(&self, tree: &Frontier) -> bool {
        self.tracker.deposits().next().is_some_and(|(index, _)| index < tree.size())
    }

    /// A path, and the ticket that its leaf funds. A deposit's `own` ticket needs that very leaf (C12).
    pub fn path(&self, own: Option<TicketId>, at: &Frontier) -> Option<(TicketId, Path)> {
        let mut usable =
            self.paths.iter().filter(|(_, ticket)| own.is_none_or(|own| own == *ticket));
        usable.find_map(|(commitment, ticket)| Some((*ticket, self.tracker.path(*commitment, at)?)))
    }
}

impl Pass {
    /// Whether it is for a wallet that was restored, or told to catch up.
    pub fn is_a_rescan(&self) -> bool {
        self.rescan.is_some()
    }

    /// Whether it reads more leaves on the way to `head` than a call should wait for. A wallet that
    /// may be out of date has no choice.
    pub fn can_wait(&self, head: &Head) -> bool {
        let has_codes = !self.offered.is_empty() || !self.windows.is_empty();
        let leaves = head.size.saturating_sub(self.from.frontier.size());
        self.rescan.is_none() && has_codes && leaves > limits::ROUTINE_LEAVES
    }

    /// Whether it looks for the same codes as `other`, wherever that begins.
    pub fn seeks_the_same_as(&self, other: &Self) -> bool {
        (&self.offered, &self.windows) == (&other.offered, &other.windows)
    }

    /// The pass that reads nothing, and so leaves this one's leaves for later.
    pub fn put_off(self) -> Self {
        Self { offered: Vec::new(), windows: BTreeMap::new(), complete: false, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn blank() -> Deposits {
        Deposits::new(&Mark { epoch: 7, frontier: Frontier::default() })
    }

    #[test]
    fn a_checkpoint_that_only_the_head_names_is_not_spent_under() {
        let root = Frontier::default().root();
        let head = Some(Head { height: 18, root, size: 0, epoch: 7, checkpoint: 1, ahead: 0 });
        assert_eq!(Deposits { head, ..blank() }.heights().collect::<Vec<_>>(), [18]);
    }

    #[test]
    fn starting_over_keeps_a_search_that_is_due() {
        let mut deposits = blank();
        deposits.ask_for(Rescan::Everything);
        deposits.start_over(&blank().searched);
        assert!(deposits.needs_rescan());
    }

    #[test]
    fn starting_over_keeps_a_wallet_shared() {
        let mut deposits = blank();
        deposits.share();
        deposits.start_over(&blank().searched);
        assert!(deposits.is_shared());
    }

    #[test]
    fn two_copies_seldom_hand_out_the_same_code() {
        // About 4 are expected, and over 40 has odds below one in 10^25.
        let offer = || blank().offer(None, &mut rand::rng()).unwrap();
        let same = (0..4096).filter(|_| offer() == offer());
        assert!(same.count() <= 40);
    }

    #[test]
    fn no_number_is_handed_out_twice_however_many_are_funded_or_in_both_forms() {
        // The first copy is of a release that knows no notes, and neither sees the other's codes.
        let mut seen = BTreeSet::new();
        for (notes_since, form) in [(None, Form::Direct), (Some(7), Form::Stubbed)] {
            let mut deposits = blank();
            for _ in 0..6 {
                while let Some(code) = deposits.offer(notes_since, &mut rand::rng()) {
                    assert!(seen.insert(code) && form_of(code) == form);
                    assert!(code.1 - first_number(form) < deposits.window(7));
                }
                deposits.funded.append(&mut deposits.offered);
            }
        }
        assert_eq!(seen.len(), 12 * limits::CODE_GAP as usize);
    }
}
