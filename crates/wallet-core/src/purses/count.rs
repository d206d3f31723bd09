//! Counting what is left in other devices' purses, without spending from them (F15).
//!
//! It follows each lane from the purse's newest page. A transfer counts until its target is seen to be spent, so
//! the sum is never too low, however the holder's spends fall between the look-ups.

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_credit::TicketId;
use quietmeter_protocol::Epoch;

use super::held::calls_per_page;
use super::jobs::Task;
use super::note::{Address, Tip};
use super::pace::{Backoff, Progress};
use super::pages::{Listed, Start};
use super::{Ending, Goal, Note, Notes, PurseId, Purses, Tick};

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
    /// What each ticket holds that is not known to be spent, and what was sent to it.
    amounts: BTreeMap<TicketId, u64>,
    transfers: BTreeMap<TicketId, u64>,
    spent: BTreeSet<TicketId>,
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

impl Count {
    fn ask(&mut self, about: About, address: Address, born: Epoch) {
        if !self.spent.contains(&address.ticket) && !self.amounts.contains_key(&address.ticket) {
            self.todo.push(Question { address, born, about, is_wide: false });
        }
    }

    fn add(&mut self, &Note { ticket, nullifier, amount, born, .. }: &Note) {
        self.ask(About::Lane, Address { ticket, nullifier }, born);
        if !self.spent.contains(&ticket) {
            self.amounts.insert(ticket, amount.nanos());
        }
    }

    fn is_over(&self) -> bool {
        self.todo.is_empty() && self.out == 0
    }

    fn sum(&self) -> u64 {
        let untaken = self.transfers.iter().filter(|it| !self.spent.contains(it.0));
        untaken.chain(&self.amounts).map(|it| it.1).sum()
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
                count.ask(About::Draw, address, listed.born);
                &[]
            }
        };
        for tip in tips {
            tip.funds.note().inspect(|note| count.add(note));
            count.transfers.extend(tip.incoming.as_ref().map(|it| (it.to, it.amount.nanos())));
        }
        for tip in tips {
            tip.hold.inspect(|source| count.ask(About::Source(tip.ticket()), *source, tip.born()));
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
                let target = if let About::Source(it) = about { Some(it) } else { None };
                let transfer = notes.merged().filter(|it| target.is_none_or(|to| it.to == to));
                count.transfers.extend(transfer.map(|it| (it.to, it.amount.nanos())));
                if target.is_none() {
                    notes.lanes.iter().for_each(|note| count.add(note));
                }
                if about == About::Lane {
                    count.amounts.remove(&ticket);
                    count.spent.insert(ticket);
                    count.calls += u32::from(notes.lead.is_none());
                    count.add(&notes.next);
                    let Note { ticket: held, born, .. } = notes.next;
                    notes.hold().inspect(|source| count.ask(About::Source(held), *source, born));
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
        if count.calls > 2 * calls_per_page(count.amounts.len() as u32) && !count.todo.is_empty() {
            (count.todo, count.is_short) = (Vec::new(), true);
        }
        let has_lanes = count.is_over() && !count.amounts.is_empty();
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
