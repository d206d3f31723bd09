//! What the ledger has told anybody. No rollback and no restore may take that back (D1, D2, D6, D10).

use std::collections::BTreeMap;

use quietmeter_ledger_core::deposit::Funded;
use quietmeter_ledger_core::payouts::Stub;
use quietmeter_ledger_core::state::State;
use quietmeter_protocol::{Head, Height, Money};

use crate::world::LedgerDisk;

#[derive(Default)]
pub struct Books {
    deposits: Vec<Funded>,
    stubs: Vec<Stub>,
    /// Each setting of payouts has a lower one than the last.
    daily_limit: Option<Money>,
    heads: BTreeMap<Height, Head>,
    drawn: u64,
    /// The ledger may then forget, but must pause payouts if it does (D7).
    pub may_have_lost_lists: bool,
    /// Those of the backup that is being restored, and the history that this begins.
    backed_up: Option<(u64, Vec<Funded>)>,
}

impl Books {
    /// A higher number each time.
    pub fn draw(&mut self) -> u64 {
        self.drawn += 1;
        self.drawn
    }

    /// A caller has been answered from this state.
    pub fn tell(&mut self, told: &LedgerDisk) {
        assert_eq!(self.forgotten_by(told), None, "the ledger has forgotten what it confirmed");
        self.take(told);
    }

    pub fn restore_backup(&mut self, LedgerDisk { state, leaves, .. }: &LedgerDisk) {
        self.backed_up = Some((state.history, leaves[..state.frontier.size() as usize].to_vec()));
    }

    /// A ledger has ended its wait, and may now answer from this state.
    pub fn go_on_from(&mut self, disk: &LedgerDisk) {
        // Whatever the keepers have lost.
        if let Some((_, had)) = self.backed_up.take_if(|it| it.0 == disk.state.history) {
            let has = &disk.leaves[..disk.state.frontier.size() as usize];
            let is_cut = has.len() < had.len() && had.starts_with(has);
            assert!(!is_cut, "a restore has thrown its backup's last deposits away");
        }
        if self.may_have_lost_lists && disk.state.added.payouts.pause.is_some() {
            self.heads = disk.state.shown_heads().iter().map(|head| (head.height, *head)).collect();
            return (self.deposits, self.stubs, self.daily_limit) = Default::default();
        }
        assert_eq!(self.forgotten_by(disk), None, "the ledger has forgotten what it confirmed");
        let is_held = |shown: &Head| {
            disk.state.heads().any(|own| own.root == shown.root && own.height == shown.height)
        };
        assert!(self.heads.values().all(is_held), "the ledger has forgotten a root");
        assert!(
            disk.state.wait_for_rotation().is_none() || self.may_have_lost_lists,
            "it has lost no deposit"
        );
        let epoch = self.heads.values().map(|head| head.epoch).max();
        assert!(epoch <= Some(disk.state.head().epoch), "the ledger has forgotten an epoch");
    }

    /// Watchers can have these.
    pub fn show_heads(&mut self, state: &State) {
        for head in state.shown_heads() {
            let known = self.heads.entry(head.height).or_insert(*head);
            assert!(known.root == head.root || self.may_have_lost_lists, "two roots at one height");
            *known = std::cmp::max_by_key(*known, *head, Head::order);
        }
    }

    fn take(&mut self, LedgerDisk { state, leaves, stubs, .. }: &LedgerDisk) {
        self.deposits = leaves[..state.frontier.size() as usize].to_vec();
        self.stubs = stubs[..state.added.payouts.tally.count as usize].to_vec();
        self.daily_limit = state.added.payouts.daily_limit;
    }

    fn forgotten_by(
        &self,
        LedgerDisk { state, leaves, stubs, .. }: &LedgerDisk,
    ) -> Option<&'static str> {
        let payouts = &state.added.payouts;
        let is_older = |told| payouts.daily_limit.is_none_or(|own| own > told);
        Some(match () {
            _ if !stubs[..payouts.tally.count as usize].starts_with(&self.stubs) => "a redemption",
            _ if !leaves[..state.frontier.size() as usize].starts_with(&self.deposits) => {
                "a deposit"
            }
            _ if self.daily_limit.is_some_and(is_older) => "a setting of payouts",
            _ => return None,
        })
    }
}
