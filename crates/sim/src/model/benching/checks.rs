//! What must hold in every state.

use super::setting::{Breach, Setting};
use super::state::{Found, Hold, Ledger, Question, Record, State, VIEWS};

impl<const N: usize> State<N> {
    pub fn find_breach(&self, setting: &Setting) -> Option<Breach> {
        let is_found = |breach: &Breach| match breach {
            Breach::RanTwice | Breach::SignedTwice => self.shared.breach == Some(*breach),
            Breach::RefundLost => self.is_refund_lost(setting),
            Breach::Stuck => !self.healed(setting).serves(setting),
            Breach::Refused => !self.has_winner() && !self.healed(setting).grants(setting),
        };
        setting.checks.iter().copied().find(is_found)
    }

    /// Whether some majority of one view knows nothing of an accepted spend, or would settle it anew.
    /// Behind the horizon only a settlement will do.
    pub fn is_refund_lost(&self, setting: &Setting) -> bool {
        let signed = self.shared.signed;
        if !self.has_winner() && signed.is_none() {
            return false;
        }
        let mut records = [[None; N]; VIEWS];
        for at in self.processes() {
            for view in self.votes_in(setting, at) {
                records[usize::from(view)][at.0] = Some(self.get(at).memory.record);
            }
        }
        (0..=self.shared.view).any(|view| {
            let is_behind = self.shared.horizon.is_some_and(|raised| view >= raised);
            let is_unaware =
                |r: Record| if is_behind { r.hold != Hold::Decided } else { r.hold == Hold::Free };
            let voters = &records[usize::from(view)];
            let is_majority = |set: &u32| set.count_ones() as usize == Self::MAJORITY;
            voters.iter().flatten().count() >= Self::MAJORITY
                && (0..1u32 << N).filter(is_majority).any(|set| {
                    let chosen = || (0..N).filter(|n| set >> n & 1 == 1).filter_map(|n| voters[n]);
                    let latest = chosen().filter_map(|record| record.accepted).max();
                    chosen().count() == Self::MAJORITY
                        && (chosen().all(is_unaware)
                            || (signed.is_some() && signed != latest.map(|(_, value)| value)))
                })
        })
    }

    /// Where the shard ends up if every node that is not gone runs, and every message arrives.
    pub fn healed(&self, setting: &Setting) -> Self {
        let mut state = *self;
        if let Ledger::Lost { .. } = state.shared.ledger {
            for at in (0..2 * N).map(|node| self.place(node / 2, node % 2)) {
                if !self.node(at).is_idle && self.node(at).disks[at.2].is_some() {
                    state.start(setting, at, Found::Synced);
                }
            }
            let Ledger::Lost { backup, newest } = state.shared.ledger else { unreachable!() };
            if !state.can_restore(setting, newest) {
                return state;
            }
            state.restore(setting, backup, newest);
        }
        for number in 0..N {
            // A dead node is replaced only if the shard cannot serve otherwise.
            let is_short = Self::count(|n| !state.is_dead(n)) < Self::MAJORITY;
            if is_short && state.is_dead(number) && state.current(number).is_covered {
                state.move_seat(setting, number);
            }
            let at = state.seated(number);
            if !state.is_dead(number) && state.node(at).processes[at.2].is_none() {
                state.start(setting, at, Found::Synced);
            }
        }
        for number in 0..N {
            if state.can_unbench(setting, number) {
                state.unbench(number);
            }
        }
        state.read_all(setting);
        for number in 0..N {
            if state.can_return(number) {
                state.take_back(setting, number);
            }
        }
        for number in 0..N {
            if setting.bounds.benchings > 0 && state.is_dead(number) && state.can_bench(number) {
                state.bench(setting, number);
            }
        }
        state.seats.iter_mut().for_each(|seat| seat.has_copied = false);
        state.read_all(setting);
        if state.can_cover(setting) {
            state.cover();
        }
        state
    }

    pub fn read_all(&mut self, setting: &Setting) {
        let (view, places) = (self.shared.view, std::array::from_fn::<_, N, _>(|n| self.seated(n)));
        for at in places {
            if self.node(at).processes[at.2].is_some() && !self.refuses(setting, at, view) {
                self.adopt(setting, at, view);
            }
        }
        for pair in 0..3 * N * N {
            let (at, from) = (places[pair / N % N], places[pair % N]);
            if self.can_read(setting, at, from, view) {
                self.read(setting, at, from, view);
            }
        }
    }

    pub fn votes(&self, number: usize) -> bool {
        self.is_caught_up(number) && !self.current(number).is_benched
    }

    /// Every living seat votes, they make a majority, and every benched one is covered.
    pub fn serves(&self, setting: &Setting) -> bool {
        self.is_ledger_up()
            && (0..N).all(|number| self.votes(number) || self.is_dead(number))
            && Self::count(|number| self.votes(number)) >= Self::MAJORITY
            && !self.awaits_cover(self.shared.view)
            && !self.is_refund_lost(setting)
    }

    pub fn grants(&self, setting: &Setting) -> bool {
        let held = |number| self.get(self.seated(number)).memory.record;
        let grants = |n| self.votes(n) && self.vote(held(n), Question::ClaimX).is_some();
        self.serves(setting) && Self::count(grants) >= Self::MAJORITY
    }
}
