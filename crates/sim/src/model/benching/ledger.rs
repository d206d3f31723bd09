//! The ledger's rules: views, benching, covers, moves and restores (S7, S12, S13, S15).

use super::setting::{Bug, Fault, Setting};
use super::state::{Ledger, Listing, Node, Process, State, View};

impl<const N: usize> State<N> {
    pub fn is_ledger_up(&self) -> bool {
        !matches!(self.shared.ledger, Ledger::Lost { .. })
    }

    pub fn change_view(&mut self, change: impl Fn(usize, &mut Listing)) {
        self.shared.view += 1;
        let view = usize::from(self.shared.view);
        for (number, seat) in self.seats.iter_mut().enumerate() {
            seat.history[view] = seat.history[view - 1];
            change(number, &mut seat.history[view]);
        }
    }

    pub fn change_seat(&mut self, number: usize, listing: Listing) {
        self.change_view(|other, old| *old = if other == number { listing } else { *old });
    }

    pub fn can_bench(&self, number: usize) -> bool {
        !self.current(number).is_benched
            && Self::count(|n| !self.current(n).is_benched) > Self::MAJORITY
    }

    pub fn bench(&mut self, setting: &Setting, number: usize) {
        self.change_seat(number, Listing { is_benched: true, ..self.current(number) });
        let at = self.seated(number);
        if setting.has(Bug::ReturnNeedsRejoin) && self.node(at).processes[at.2].is_some() {
            self.get_mut(at).is_voter = false;
        }
    }

    pub fn awaits_cover(&self, view: View) -> bool {
        (0..N).map(|n| self.listing(n, view)).any(|seat| seat.is_benched && !seat.is_covered)
    }

    pub fn can_cover(&self, setting: &Setting) -> bool {
        let needed = match setting.bug {
            Some(Bug::CoveredAtOnce) => 0,
            Some(Bug::TooFewReports) => Self::MAJORITY - 1,
            _ => Self::MAJORITY,
        };
        self.awaits_cover(self.shared.view) && Self::count(|n| self.seats[n].has_copied) >= needed
    }

    pub fn cover(&mut self) {
        self.change_view(|_, listing| listing.is_covered |= listing.is_benched);
    }

    pub fn can_return(&self, number: usize) -> bool {
        self.current(number).is_benched && self.is_caught_up(number)
    }

    pub fn take_back(&mut self, setting: &Setting, number: usize) {
        self.acknowledge(self.seated(number));
        let listing = self.current(number);
        let is_covered = listing.is_covered && setting.has(Bug::CoverOutlivesReturn);
        self.change_seat(number, Listing { is_benched: false, is_covered, ..listing });
    }

    /// To the seat's other node.
    pub fn move_seat(&mut self, setting: &Setting, number: usize) {
        let (view, old) = (self.shared.view + 1, self.current(number));
        let old = if setting.has(Bug::MoveEndsBenching) { Listing::default() } else { old };
        let at = self.place(number, 1 - self.seated(number).1);
        let node = self.node_mut(at);
        let listing = Listing { node: at.1 as u8, member: node.incarnation, seated: view, ..old };
        let is_new = at.1 == 1 && node.disks == [None; 2];
        if std::mem::take(&mut node.is_idle) || is_new {
            let disk = *node.disks[at.2].get_or_insert_default();
            node.processes[at.2] = Some(Process::rejoining(listing, view, disk));
        }
        self.seats[number].is_damaged = true;
        self.change_seat(number, listing);
    }

    /// S15: whether the restored ledger has heard from enough nodes.
    pub fn can_restore(&self, setting: &Setting, newest: View) -> bool {
        let has_answered =
            |node: &Node| node.is_idle || node.is_written_off || node.disks == [None; 2];
        let named = |number| self.place(number, self.listing(number, newest).node.into());
        let is_no_successor = |number| {
            let at = self.place(number, 1 - named(number).1);
            let (node, is_careless) = (self.node(at), setting.has(Bug::YoungDisksRuleOut));
            let is_old = node.disks[at.2].is_some_and(|disk| disk.began <= newest || is_careless);
            node.disks == [None; 2] || node.is_idle && is_old
        };
        let all_count = !setting.allows(Fault::OldTopology) && (0..N).all(is_no_successor);
        let has_shown = |number| {
            let (at, seat) = (named(number), self.listing(number, newest));
            let is_out = match setting.bug {
                Some(Bug::BenchedSeatsCount) => false,
                Some(Bug::UncoveredSeatsCount) => seat.is_covered,
                _ => seat.is_benched,
            };
            let has_view = self.node(at).disks[at.2].is_some_and(|disk| disk.view.is_some());
            self.node(at).is_idle
                && (has_view || setting.has(Bug::EmptyDisksCount))
                && (all_count || !is_out)
        };
        Self::count(has_shown) >= Self::MAJORITY
            && match setting.bug {
                Some(Bug::AsksNewestViewOnly) => (0..N).all(|n| has_answered(self.node(named(n)))),
                _ if setting.allows(Fault::OldTopology) => true,
                _ => self.seats.iter().flat_map(|seat| &seat.nodes).all(has_answered),
            }
    }

    pub fn restore(&mut self, setting: &Setting, backup: View, newest: View) {
        let (view, before) = (self.shared.view + 1, *self);
        let from = if setting.has(Bug::BackupsView) { backup } else { newest };
        self.shared.ledger = Ledger::Restored;
        self.change_view(|number, listing| {
            *listing = Listing { member: view, ..before.listing(number, from) };
            if setting.has(Bug::RestoreEndsBenching) {
                (listing.is_benched, listing.is_covered) = (false, false);
            }
            if setting.has(Bug::RestoreSeatsAnew) {
                listing.seated = view;
            }
        });
        for number in 0..N {
            for node in self.seats[number].nodes.iter_mut().filter(|n| n.disks != [None; 2]) {
                (node.incarnation, node.is_written_off) = (view, false);
            }
            // Its damage did not count, even if no node had heard of the cover.
            if before.current(number).is_covered && !self.current(number).is_covered {
                self.seats[number].is_damaged = false;
            }
            let at = self.seated(number);
            if std::mem::take(&mut self.node_mut(at).is_idle) {
                let is_direct = setting.has(Bug::RestoreHeedsStop)
                    && self.node(at).disks[at.2].and_then(|disk| disk.stop_record)
                        == Some(before.listing(number, backup).member);
                self.launch(setting, at, is_direct);
            }
        }
    }
}
