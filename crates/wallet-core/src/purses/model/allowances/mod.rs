//! Allowances in the model: whose key each spend is under, and the cap that no holder may pass.
//!
//! The model's nullifiers follow from tickets' numbers, so a note that is taken back keeps its number here.

mod ageing;
mod forgetting;
mod hostile;
mod scenarios;
mod storm;

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Refund, Salt};

use super::device::Records;
use super::store::{notes_of, value_of};
use super::world::World;
use crate::purses::*;

/// What an allowance's key is derived from. The owner's is `None`.
pub type Account = Option<u64>;

#[derive(Default)]
pub struct Accounts {
    /// Those of the devices that are holders.
    pub holders: BTreeMap<usize, u64>,
    /// The key that each spend was written under.
    writers: BTreeMap<Salt, Account>,
    /// Each note that was ever issued, with its amount and birth, and who can read it.
    issued: BTreeMap<TicketId, (u64, u32, Account)>,
    transfers: BTreeSet<(TicketId, u64)>,
    grants: BTreeSet<TicketId>,
    /// The allowance that a page has bound each grant to.
    bound: BTreeMap<TicketId, u64>,
    /// The lanes that were taken back, with their amounts and where they came from.
    brought: BTreeMap<TicketId, (u64, Account)>,
    counted: BTreeSet<TicketId>,
    /// What has gone into each allowance, less what has been taken back.
    net: BTreeMap<u64, i64>,
    /// The most that any owner's device has said is allowed.
    allowed: BTreeMap<u64, u64>,
    ordered: u64,
}

impl Accounts {
    /// Whose money a note is. A grant is under the owner's key until it is spent.
    fn of(&self, ticket: TicketId) -> Account {
        self.issued.get(&ticket).and_then(|it| it.2).or(self.bound.get(&ticket).copied())
    }
}

/// Accounts' pages have unrelated names.
pub fn name_of(page: PageId, account: Account) -> PageId {
    match (page, account) {
        (PageId::Common { lineage, number }, Some(key)) => {
            PageId::Common { lineage: lineage ^ key, number }
        }
        (PageId::Signpost { period }, Some(key)) => {
            PageId::Signpost { period: period ^ (key >> 32) as u32 }
        }
        _ => page,
    }
}

impl World {
    pub fn account_of(&self, at: usize, job: JobId) -> Account {
        self.devices[at].purses.allowance_of(job).or(self.accounts.holders.get(&at).copied())
    }

    /// Whether a proof can be made, and has the consent that it needs. If not, the driver says so.
    pub fn can_prove(&mut self, at: usize, draft: &Draft) -> bool {
        if self.devices[at].purses.is_fee_refused && !crate::notes::keeps_credit_alive(draft) {
            return false;
        }
        if self.account_of(at, draft.job).is_none() {
            return true;
        }
        self.count_notes();
        let Accounts { issued, transfers, .. } = &self.accounts;
        let is_issued = |it: &Note| {
            issued.get(&it.ticket).is_some_and(|as_| (as_.0, as_.1) == (it.amount.nanos(), it.born))
        };
        let is_true = draft.funds.note().is_none_or(is_issued)
            && draft.incoming.iter().all(|it| {
                it.to == draft.funds.ticket() && transfers.contains(&(it.to, it.amount.nanos()))
            });
        if !is_true {
            self.devices[at].purses.disbelieve(draft.job);
        }
        is_true
    }

    pub fn write_under_its_key(&mut self, at: usize, draft: &mut Draft, salt: Salt) {
        let account = self.account_of(at, draft.job);
        draft.page.iter_mut().for_each(|it| it.id = name_of(it.id, account));
        if account.is_some() && draft.purpose != Purpose::TakeBack {
            self.accounts.writers.insert(salt, account);
        }
    }

    /// Whether a job's key opens a refund ticket. If not, the job is ended as a driver would.
    pub fn can_read(&mut self, at: usize, job: JobId, refund: &Refund, notes: &Notes) -> bool {
        let (writer, reader) =
            (self.accounts.writers.get(&refund.salt).copied().flatten(), self.account_of(at, job));
        let (purses, now) = (&mut self.devices[at].purses, self.now);
        if writer == reader {
            return true;
        }
        if reader.is_some() && purses.is_takeable(job) {
            let is_the_owners = writer.is_none()
                && purses.allowance_of(job).is_some()
                && purses.takeable_note(job).is_some();
            purses.was_taken(job, Some(notes.next.clone()).filter(|_| is_the_owners), now);
        } else {
            purses.disbelieve(job);
            purses.ended(job, Ending::Failed { reach: Reach::InDoubt, cause: Cause::Lasting }, now);
        }
        false
    }

    /// Follows the money of the spends that have been settled, and checks the cap.
    pub fn count_notes(&mut self) {
        let (accounts, mut fault) = (&mut self.accounts, None);
        for allowance in self.devices.iter().flat_map(|it| it.purses.allowances()) {
            let most = accounts.allowed.entry(allowance.key).or_default();
            *most = allowance.allowed.max(*most);
        }
        for ticket in std::mem::take(&mut self.store.settled) {
            let Some(record) =
                self.store.records.get(&ticket).filter(|_| accounts.counted.insert(ticket))
            else {
                continue;
            };
            let (draft, writer) = (
                &record.packet.draft,
                accounts.writers.get(&record.packet.claim.salt).copied().flatten(),
            );
            let Notes { next, lanes, transfer, lead, .. } = notes_of(draft, record.charge.unwrap());
            match (accounts.issued.get(&ticket).and_then(|it| it.2), writer) {
                (None, Some(_)) if !accounts.grants.contains(&ticket) => {
                    fault = Some("a holder got the owner's money")
                }
                (None, Some(key)) => {
                    *accounts.net.entry(key).or_default() += value_of(draft) as i64
                }
                (Some(key), None) => {
                    *accounts.net.entry(key).or_default() -= value_of(draft) as i64
                }
                _ => {}
            }
            accounts.grants.extend(
                lanes.first().filter(|_| lead == Some(Lead::Mark(Mark::Grant))).map(|it| it.ticket),
            );
            if let (Some(page), None) = (&draft.page, writer)
                && let Ok(pages::Text::Common(sheet)) = pages::Text::read(&page.text)
            {
                accounts.bound.extend(sheet.listing.allowances.newest_grants());
            }
            if draft.purpose == Purpose::TakeBack {
                let brought = (next.amount.nanos(), accounts.of(ticket));
                accounts.brought.insert(note::lane_of(next.ticket), brought);
            }
            accounts.transfers.extend(transfer.map(|it| (it.to, it.amount.nanos())));
            let notes = lanes.into_iter().chain([next]);
            accounts
                .issued
                .extend(notes.map(|it| (it.ticket, (it.amount.nanos(), it.born, writer))));
        }
        let is_over = |(key, net): (&u64, &i64)| {
            accounts.allowed.get(key).is_some_and(|it| *net > *it as i64)
        };
        if accounts.net.iter().any(is_over)
            || accounts.allowed.values().sum::<u64>() > accounts.ordered
        {
            fault = Some("a holder got more than was allowed");
        }
        fault.into_iter().for_each(|fault| self.store.blame(fault));
    }

    /// The money of this account that has not expired.
    pub fn spendable_by(&mut self, account: Account) -> u64 {
        self.count_notes();
        let store = &self.store;
        let notes = store.unspent.iter().map(|(ticket, it)| (*ticket, it.0, it.1));
        let born = |to: TicketId| store.unspent.get(&to).map_or(to.opened(), |it| it.1);
        let all = notes.chain(store.sent.iter().map(|it| (it.0, it.1, born(it.0))));
        all.filter(|it| self.accounts.of(it.0) == account && store.scene.is_alive(it.2))
            .map(|it| it.1)
            .sum()
    }

    pub fn order_of(&mut self, amount: u64, to: Option<AllowanceId>) -> Goal {
        self.accounts.ordered += amount;
        Goal::Allowances(AllowanceOrder::Allow(note::money(amount), to))
    }

    /// Starts a holder in place of device `at`, or as a further one.
    pub fn start_holder(&mut self, at: usize, key: u64, stays: bool) {
        self.start(at, Records::new(), None, (true, stays));
        self.accounts.holders.insert(at, key);
    }
}
