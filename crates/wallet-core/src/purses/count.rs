//! Counting what is left in other devices' purses, without spending from them (F15).
//!
//! It follows each lane from the purse's newest page. Neither that page nor the look-ups show all lanes at one moment, so
//! each merge must be seen from both ends, or its money would count twice or not at all.

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_credit::TicketId;
use quietmeter_protocol::Epoch;

use super::held::calls_per_page;
use super::jobs::Task;
use super::note::{Address, Tip, lane_of};
use super::pace::{Backoff, Progress};
use super::pages::{Listed, Start};
use super::{Ending, Goal, Mark, Note, Notes, PurseId, Purses, Tick, Transfer};

/// Look-ups that are out at once.
const LOOKS: usize = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct Count {
    began: Tick,
    /// The page that listed the rest which it began from, if it did.
    basis: Option<u64>,
    todo: Vec<Question>,
    out: usize,
    pause: Backoff,
    /// The tickets that are not known to be spent, each with what it holds and how to ask about it.
    tips: BTreeMap<TicketId, (u64, Question)>,
    /// What was sent to those, or to tickets that have not been reached.
    transfers: BTreeMap<TicketId, u64>,
    /// The source that each held ticket waits for.
    holds: BTreeMap<TicketId, TicketId>,
    spent: BTreeSet<TicketId>,
    /// The lanes that a closing has moved to the common purse, and that no known page lists yet.
    returned: BTreeSet<TicketId>,
    /// The sources whose money may have arrived.
    emptied: BTreeSet<TicketId>,
    /// The ends of merges that were missing when all tips were asked about again.
    missed: BTreeSet<TicketId>,
    calls: u32,
    /// Some lane was not followed to its end.
    is_short: bool,
}

/// One look-up of a count.
#[derive(Clone, Copy, Debug)]
pub(super) struct Question {
    address: Address,
    born: Epoch,
    about: About,
    /// A call is within an epoch of its ticket's birth, and wider searches are rationed. So those come second.
    is_wide: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum About {
    Lane,
    /// The purse's draw, of which only the new lanes count.
    Draw,
    /// The source that this ticket is held for. Only a transfer to it counts, since another closer may have merged
    /// the source into a lane that has left the purse.
    Source(TicketId),
}

impl Question {
    fn new(about: About, address: Address, born: Epoch) -> Self {
        Self { address, born, about, is_wide: false }
    }
}

impl Count {
    fn knows(&self, ticket: TicketId) -> bool {
        self.spent.contains(&ticket) || self.tips.contains_key(&ticket)
    }

    fn add(&mut self, &Note { ticket, nullifier, amount, born, .. }: &Note) {
        if !self.knows(ticket) {
            let question = Question::new(About::Lane, Address { ticket, nullifier }, born);
            self.tips.insert(ticket, (amount.nanos(), question));
            self.todo.push(question);
        }
    }

    fn hold(&mut self, held: TicketId, source: Address, born: Epoch) {
        self.holds.insert(held, source.ticket);
        if !self.knows(source.ticket) {
            self.todo.push(Question::new(About::Source(held), source, born));
        }
    }

    fn send(&mut self, transfer: Option<&Transfer>) {
        let untaken = transfer.filter(|it| !self.spent.contains(&it.to));
        self.transfers.extend(untaken.map(|it| (it.to, it.amount.nanos())));
    }

    /// Takes in the spend of a tip.
    fn follow(&mut self, ticket: TicketId, notes: &Notes) {
        // It would not send unless a later page had listed it, and only that page knows the rest.
        if self.returned.contains(&lane_of(ticket)) && notes.lead.is_some() {
            return self.is_short = true;
        }
        if self.tips.remove(&ticket).is_none() {
            return;
        }
        self.spent.insert(ticket);
        self.transfers.remove(&ticket);
        self.calls += u32::from(notes.lead.is_none());
        self.send(notes.merged());
        notes.lanes.iter().chain([&notes.next]).for_each(|note| self.add(note));
        if notes.mark() == Some(Mark::Common) {
            self.returned.extend(notes.lanes.iter().map(|it| it.ticket));
        }
        notes.hold().inspect(|source| self.hold(notes.next.ticket, *source, notes.next.born));
        self.emptied.extend(self.holds.remove(&ticket));
    }

    /// For when all questions are answered, and a merge has been seen from one end only. The other may have come about
    /// since its lane was looked up, and then asking about all tips again reaches it. If not, it is older than the page.
    /// Such a source counts nowhere. Such a target has left the purse, by a closing that could not follow its source.
    fn join_merges(&mut self) {
        let lanes = BTreeMap::from_iter(self.tips.keys().map(|it| (lane_of(*it), it.index())));
        let is_lost = |to: &TicketId| lanes.get(&lane_of(*to)).is_none_or(|it| *it > to.index());
        self.transfers.retain(|to, _| !(is_lost(to) && self.missed.contains(to)));
        let (targets, before) = (self.transfers.keys().filter(|it| is_lost(it)), self.missed.len());
        self.missed.extend(targets.chain(self.emptied.difference(&self.spent)));
        if self.missed.len() > before {
            self.todo.extend(self.tips.values().map(|it| it.1));
        }
    }

    fn is_over(&self) -> bool {
        self.todo.is_empty() && self.out == 0
    }

    fn sum(&self) -> u64 {
        self.tips.values().map(|it| &it.0).chain(self.transfers.values()).sum()
    }
}

impl Purses {
    /// Begins to count another's purse, from the `tips` of its newest page if it has one.
    pub(super) fn count_from(&mut self, purse: PurseId, tips: Option<&[Tip]>) {
        let mut count = Count { began: self.tick(), ..Count::default() };
        let Some(listed) = self.common.listing.purses.get(&purse) else { return };
        count.basis = listed.basis();
        let tips = match (&listed.start, tips) {
            (Start::Rest(_, tips), _) => tips,
            (_, Some(tips)) => tips,
            (&Start::Draw(address), None) => {
                count.todo.push(Question::new(About::Draw, address, listed.born));
                &[]
            }
        };
        for tip in tips {
            tip.funds.note().inspect(|note| count.add(note));
            count.send(tip.incoming.as_ref());
        }
        for tip in tips {
            tip.hold.inspect(|source| count.hold(tip.ticket(), *source, tip.born()));
        }
        self.others.counts.insert(purse, count);
    }

    /// The purses that `goal` counts.
    fn to_count(&self, goal: Goal) -> impl Iterator<Item = (PurseId, &Listed)> {
        let all = self.common.listing.purses.iter().map(|(id, listed)| (*id, listed));
        let rests = all.filter(|(id, it)| {
            it.basis().is_some() && !it.is_a_returned_payout() && !self.knows_all_of(*id)
        });
        // A neighbour would pay for its next call with a ticket that the count had shown.
        let is_a_strangers = |(id, it): &(PurseId, &Listed)| matches!(it.start, Start::Draw(draw) if !self.others.neighbours.contains(id) && !self.others.neighbours.contains(&draw.ticket));
        let open = self.others().filter(move |it| goal == Goal::Count && is_a_strangers(it));
        rests.chain(open).filter(|it| it.1.most > 0)
    }

    /// Takes the counts one step on. The purses' newest pages have been read `since` then.
    pub(super) fn count(&mut self, goal: Goal, since: Tick) -> Progress {
        let [all, purses] =
            [Goal::Count, goal].map(|goal| Vec::from_iter(self.to_count(goal).map(|it| it.0)));
        self.others.counts.retain(|purse, _| all.contains(purse));
        for &purse in &purses {
            let basis = self.common.listing.purses[&purse].basis();
            if self
                .others
                .counts
                .get(&purse)
                .is_none_or(|it| it.began <= since || it.basis != basis)
            {
                self.count_from(purse, None);
            }
            while self.others.counts.values().map(|it| it.out).sum::<usize>() < LOOKS
                && !self.others.counts[&purse].todo.is_empty()
                && self.is_over(self.others.counts[&purse].pause)
            {
                let count = self.others.counts.get_mut(&purse).expect("it was just there");
                let (question, began) = (count.todo.pop().expect("it has one"), count.began);
                let Question { address, born, is_wide, .. } = question;
                count.out += 1;
                let last =
                    self.scene.epoch.clamp(born, if is_wide { Epoch::MAX } else { born + 1 });
                self.look_up(Task::Count(purse, began, question), address, (born, last));
            }
        }
        Progress::working_if(!purses.iter().all(|it| self.others.counts[it].is_over()))
    }

    /// Takes in the notes that a count's look-up has brought, or how else it has ended.
    pub(super) fn counted_one(
        &mut self,
        (purse, began, question): (PurseId, Tick, Question),
        answer: Result<Notes, Ending>,
    ) {
        let Some(count) = self.others.counts.get_mut(&purse).filter(|it| it.began == began) else {
            return;
        };
        let Question { address: Address { ticket, .. }, born, about, is_wide } = question;
        count.out -= 1;
        match answer {
            Ok(notes) => {
                count.pause = Backoff::default();
                match about {
                    About::Lane => count.follow(ticket, &notes),
                    About::Draw => notes.lanes.iter().for_each(|note| count.add(note)),
                    About::Source(held) => {
                        count.emptied.insert(ticket);
                        count.send(notes.merged().filter(|it| it.to == held));
                    }
                }
            }
            Err(Ending::NotFound) if !is_wide && self.scene.epoch > born + 1 => {
                count.todo.push(Question { is_wide: true, ..question });
            }
            // The store may have forgotten the spend of an expired ticket.
            Err(Ending::NotFound) => {
                count.is_short |= about == About::Draw || !self.scene.is_alive(born)
            }
            Err(Ending::Running) => count.is_short = true,
            Err(Ending::Failed { .. }) => {
                count.todo.push(question);
                count.pause.fail(self.now);
            }
        }
        // Its holder may be faster than the look-ups, or a provider may have denied a page (F5).
        if count.calls > 2 * calls_per_page(count.tips.len() as u32) && !count.todo.is_empty() {
            (count.todo, count.is_short) = (Vec::new(), true);
        }
        if count.is_over() && !count.is_short {
            count.join_merges();
        }
        let has_lanes = count.is_over() && !count.tips.is_empty();
        if let Some(sum) = has_lanes.then(|| count.sum())
            && let Some(listed) = self.edit_common().listing.purses.get_mut(&purse)
        {
            listed.most = listed.most.min(sum);
        }
    }

    /// What the count with this `goal` has just found in the purses that it followed to their ends, in nano-dollars.
    pub fn counted(&self, goal: Goal) -> u64 {
        let is_exact =
            |id| self.others.counts.get(&id).is_some_and(|it| it.is_over() && !it.is_short);
        self.to_count(goal).filter(|it| is_exact(it.0)).map(|it| it.1.most).sum()
    }
}
