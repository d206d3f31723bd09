//! What each capped caller has been charged, and what its open spends can still add to that.
//!
//! A reserve is entered in the write that saves its spend, and a charge in the one that saves its refund ticket. So no
//! crash lets a caller past its cap.

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Money, Salt};
use serde::{Deserialize, Serialize};

/// By the callers' names. Amounts are nano-dollars.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tabs(BTreeMap<String, Tab>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Tab {
    charged: u64,
    open: Vec<(TicketId, Salt, Money)>,
}

impl Tab {
    /// Of the spends of one ticket, only one can be charged.
    fn reserved(&self) -> u64 {
        let mut most = BTreeMap::<_, u64>::new();
        for (ticket, _, reserve) in &self.open {
            let most = most.entry(ticket).or_default();
            *most = reserve.nanos().max(*most);
        }
        most.values().sum()
    }
}

impl Tabs {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn charged(&self, name: &str) -> u64 {
        self.0.get(name).map_or(0, |tab| tab.charged)
    }

    pub fn reserved(&self, name: &str) -> u64 {
        self.0.get(name).map_or(0, Tab::reserved)
    }

    /// Those whose spends can still be charged to this caller.
    pub fn open_tickets(&self, name: &str) -> BTreeSet<TicketId> {
        self.0.get(name).iter().flat_map(|tab| &tab.open).map(|it| it.0).collect()
    }

    /// Enters a spend with its reserve, unless that could take the caller's charges over `cap`.
    #[must_use]
    pub fn admit(&mut self, name: &str, cap: Money, spend: (TicketId, Salt, Money)) -> bool {
        let tab = self.0.entry(name.into()).or_default();
        tab.open.push(spend);
        let fits = tab.charged + tab.reserved() <= cap.nanos();
        tab.open.pop_if(|_| !fits);
        fits
    }

    /// For a ticket that is spent, with the salt and the charge of the spend if it was this wallet's.
    pub fn decided(&mut self, ticket: TicketId, own: Option<(Salt, Money)>) {
        for tab in self.0.values_mut() {
            for (_, salt, _) in tab.open.extract_if(.., |it| it.0 == ticket) {
                tab.charged += own.filter(|it| it.0 == salt).map_or(0, |it| it.1.nanos());
            }
        }
    }

    /// Forgets the spends of all other tickets, which never left or were refused.
    pub fn keep(&mut self, is_open: impl Fn(TicketId) -> bool) {
        self.0.values_mut().for_each(|tab| tab.open.retain(|it| is_open(it.0)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_counts_once_and_is_charged_to_the_caller_whose_spend_won() {
        let (mut tabs, nanos) = (Tabs::default(), |it| Money::from_nanos(it).unwrap());
        let [one, two] = [1, 2].map(|lane| TicketId::first(1, lane));
        let mut admit = |name, ticket, salt| tabs.admit(name, nanos(10), (ticket, salt, nanos(6)));
        assert!(admit("a", one, 1) && admit("a", one, 2) && admit("b", one, 3));
        assert!(!admit("a", two, 4));
        tabs.decided(one, Some((3, nanos(5))));
        assert_eq!([tabs.charged("a"), tabs.reserved("a"), tabs.charged("b")], [0, 0, 5]);
        assert!(!tabs.admit("b", nanos(10), (two, 5, nanos(6))));
    }
}
