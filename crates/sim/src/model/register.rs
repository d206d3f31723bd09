//! What is checked of one nullifier's register, in every state that it can reach.

use quietmeter_protocol::{Epoch, Money};
use quietmeter_shardmap::majority;
use quietmeter_store_core::{Accepted, Kind, Settlement, Trust, rules};
use stateright::{Model, Property};

use super::state::{At, Breach, Client, HORIZON, Process, State, View, subsets};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restart {
    Intact,
    /// On an intact disk, and with the operator's word in place of a rejoin.
    Vouched,
    Empty,
    Stale,
    /// On a copy of the disk, while the old process lives on.
    Cloned,
    /// On another node, while the old process lives on.
    Replaced,
}

/// The bounds of one search.
#[derive(Clone, Copy, Debug)]
pub struct Register {
    pub replicas: usize,
    /// One or two, with different proofs.
    pub attempts: u8,
    pub recoverers: u8,
    pub restarts: View,
    pub kinds: &'static [Restart],
    /// How many seats may be damaged at once.
    pub budget: usize,
    /// Each attempt's epoch and floor.
    pub spends: [(Epoch, Epoch); 2],
    pub horizon: bool,
    /// Whether gateways live and their heartbeats arrive. Otherwise no call counts as running.
    pub leases: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Ask(At, Client),
    Count(Client),
    GiveUp(u8),
    Release(At, u8),
    Recover(u8),
    Mark(At),
    BackUp(usize),
    Restart(usize, Restart),
    Adopt(At, View),
    Read(At, At),
    /// Begins to close, or learns that the horizon has risen.
    Refuse(At),
    Close(At),
    Tidy(At),
}

/// A step with the state that it leads to, since one step can lead to several.
#[derive(Clone, PartialEq)]
pub struct Move(Step, State);

impl std::fmt::Debug for Move {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

impl Model for Register {
    type State = State;
    type Action = Move;

    fn init_states(&self) -> Vec<State> {
        vec![State::founded(self.replicas)]
    }

    fn actions(&self, state: &State, moves: &mut Vec<Move>) {
        let mut add = |step, mut next: State| {
            if !self.leases {
                let processes = next.seats.iter_mut().flat_map(|seat| &mut seat.processes);
                processes.flatten().for_each(|process| process.leased = false);
            }
            if next != *state {
                next.witness();
                next.forget_useless_yeses();
                moves.push(Move(step, next));
            }
        };
        if state.breach.is_none() {
            self.voting_steps(state, &mut add);
            self.membership_steps(state, &mut add);
        }
    }

    fn next_state(&self, _: &State, Move(_, next): Move) -> Option<State> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the backend runs at most once", |_, state: &State| {
                state.breach != Some(Breach::RanTwice)
            }),
            Property::always("at most one settlement is signed", |_, state: &State| {
                state.breach != Some(Breach::SignedTwice)
            }),
            Property::always("an accepted spend is found", |_, state: &State| {
                state.breach != Some(Breach::NotFound)
            }),
            Property::always("any majority can produce the refund", Self::is_recoverable),
            Property::always("only the winner takes anything", |model: &Self, state: &State| {
                let won = state.winner().map(|winner| model.charge(winner).settlement);
                let is_full_refund =
                    |it: &Settlement| it.refund == Money::MAX && it.kind == Kind::Call;
                state.signed.as_ref().is_none_or(is_full_refund) || state.signed == won
            }),
            Property::always("a running call is not robbed", |model: &Self, state: &State| {
                let charge = state.winner().map(|winner| model.charge(winner).settlement);
                !model.leases
                    || charge.is_none()
                    || state.signed.is_none()
                    || state.signed == charge
            }),
            // Shows that the search gets somewhere.
            Property::sometimes(
                "a call is settled after everything else",
                |model: &Self, state: &State| {
                    let done =
                        |process: &Process| process.voting && process.disk.pruned == model.horizon;
                    let finished =
                        state.view == model.restarts && state.processes().all(|(_, p)| done(p));
                    finished && state.winner().is_some() && state.signed.is_some()
                },
            ),
        ]
    }
}

impl Register {
    /// Supposes that every coordinator dies now and every rejoin runs to its end.
    fn is_recoverable(&self, state: &State) -> bool {
        let Some(voters) = self.rejoined(state) else { return self.budget > self.replicas / 2 };
        if !state.is_accepted() || state.is_expired() {
            return true;
        }
        subsets(self.replicas, majority(self.replicas)).all(|seats| {
            let disks = || seats.iter().map(|seat| &voters[*seat].disk);
            let records = || disks().filter_map(|disk| disk.open.clone());
            let latest = records().map(|record| record.accepted).fold(None, Accepted::latest);
            let terms = records().map(|record| record.terms).max_by_key(|terms| terms.floor);
            let usable = terms.filter(|terms| state.raised.is_none() || terms.floor >= HORIZON);
            let recovered = usable.map(|terms| rules::proposal(latest, &terms));
            let found = disks().find_map(|disk| disk.mark.clone()).or(recovered);
            found.is_some() && (state.signed.is_none() || found == state.signed)
        })
    }

    fn rejoined(&self, state: &State) -> Option<Vec<Process>> {
        let mut all: Vec<Process> =
            (0..self.replicas).map(|seat| state.get(At(seat, false)).clone()).collect();
        while all.iter().any(|process| !process.voting) {
            let others = |seat: usize| [&all[..seat], &all[seat + 1..]].concat();
            let can_finish = |seat: &usize| {
                let sources: Vec<Trust> = others(*seat).iter().map(Process::trust).collect();
                !all[*seat].voting && rules::sources_suffice(self.replicas, &sources, false)
            };
            let seat = (0..self.replicas).find(can_finish)?;
            for source in others(seat) {
                all[seat].copy_open(&source);
                all[seat].copy_settled(&source);
            }
            (all[seat].voting, all[seat].disk.whole) = (true, true);
        }
        Some(all)
    }
}
