//! The steps of S7 to S10: restarts, views, rejoins and the horizon.

use quietmeter_shardmap::majority;
use quietmeter_store_core::{Trust, rules};

use super::register::{Register, Restart, Step};
use super::state::{At, Disk, HORIZON, Process, Read, State, View, subsets};

impl Register {
    pub(super) fn membership_steps(&self, state: &State, add: &mut impl FnMut(Step, State)) {
        for (at, process) in state.processes() {
            for view in process.view + 1..=state.view {
                let mut next = state.clone();
                next.adopt(at, view);
                add(Step::Adopt(at, view), next);
            }
            if !process.voting {
                state.rejoin_steps(at, add);
            } else if self.horizon {
                state.horizon_steps(at, add);
            }
        }
        for seat in (0..self.replicas).filter(|_| state.view < self.restarts) {
            for &kind in self.kinds {
                if let Some(next) = self.restart(state, seat, kind) {
                    add(Step::Restart(seat, kind), next);
                }
            }
            let backups = state.seats.iter().filter(|seat| seat.backup.is_some()).count();
            if self.kinds.contains(&Restart::Stale)
                && backups < self.budget
                && state.seats[seat].backup.is_none()
            {
                let mut next = state.clone();
                next.seats[seat].backup = Some(state.get(At(seat, false)).disk.clone());
                add(Step::BackUp(seat), next);
            }
        }
    }

    fn restart(&self, state: &State, number: usize, kind: Restart) -> Option<State> {
        let mut next = state.clone();
        let (old, seat) = (state.get(At(number, false)), &mut next.seats[number]);
        let disk = match kind {
            Restart::Intact | Restart::Cloned => old.disk.clone(),
            Restart::Vouched => {
                Some(old.disk.clone()).filter(|disk| disk.whole && !seat.damaged)?
            }
            Restart::Empty | Restart::Replaced => Disk::default(),
            Restart::Stale => seat.backup.take()?,
        };
        seat.damaged |= !matches!(kind, Restart::Intact | Restart::Vouched);
        next.view += 1;
        let mut ended = Some(old.clone());
        if matches!(kind, Restart::Cloned | Restart::Replaced) {
            ended = seat.processes[1].replace(Process { superseded: next.view, ..old.clone() });
        }
        let new = Process::start(disk, next.view, state.raised.is_some());
        seat.processes[0] = Some(Process { voting: kind == Restart::Vouched, ..new });
        if next.seats.iter().filter(|seat| seat.damaged).count() > self.budget {
            return None;
        }
        ended.into_iter().for_each(|ended| next.forget_reads(ended.born));
        for seat in &mut next.seats {
            seat.closed = false;
            if next.view == self.restarts {
                (seat.backup, seat.damaged) = (None, false);
            }
        }
        Some(next)
    }
}

impl State {
    fn adopt(&mut self, at: At, view: View) {
        let carries_horizon = self.raised.is_some_and(|raised| view > raised);
        let process = self.get_mut(at);
        if view <= process.view {
            return;
        }
        (process.view, process.closing) = (view, false);
        process.knows_horizon |= carries_horizon;
        let Process { born, superseded, .. } = *process;
        self.forget_reads(born);
        if view >= superseded {
            self.seats[at.0].processes[usize::from(at.1)] = None;
        }
    }

    /// The processes of other seats that are in the same view as this one, and named by it.
    fn peers(&self, at: At) -> Vec<(At, &Process)> {
        let view = self.get(at).view;
        self.processes().filter(|(peer, process)| peer.0 != at.0 && process.view == view).collect()
    }

    /// A source must have adopted the reader's view, which is a step of its own.
    fn rejoin_steps(&self, at: At, add: &mut impl FnMut(Step, State)) {
        let reader = self.get(at).born;
        let read_of =
            |seat: usize| self.seats[seat].reads.iter().find(|read| read.reader == reader);
        for (from, source) in self.peers(at) {
            let mut next = self.clone();
            let read = match read_of(from.0) {
                Some(first) if !first.finished => {
                    next.get_mut(at).copy_settled(source);
                    Read { reader, trust: first.trust.min(source.trust()), finished: true }
                }
                Some(earlier) if earlier.trust >= source.trust() => continue,
                _ => {
                    next.get_mut(at).copy_open(source);
                    Read { reader, trust: source.trust(), finished: false }
                }
            };
            let reads = &mut next.seats[from.0].reads;
            reads.retain(|read| read.reader != reader);
            reads.push(read);
            reads.sort();
            let finished = next
                .seats
                .iter()
                .flat_map(|seat| &seat.reads)
                .filter(|read| read.reader == reader && read.finished);
            let sources: Vec<Trust> = finished.map(|read| read.trust).collect();
            if rules::sources_suffice(self.seats.len(), &sources, false) {
                let process = next.get_mut(at);
                (process.voting, process.disk.whole) = (true, true);
                next.seats[at.0].damaged &= at.1;
                next.forget_reads(reader);
            }
            add(Step::Read(at, from), next);
        }
    }

    fn horizon_steps(&self, at: At, add: &mut impl FnMut(Step, State)) {
        let (process, majority) = (self.get(at), majority(self.seats.len()));
        if !process.knows_horizon {
            let mut next = self.clone();
            if self.raised.is_some_and(|raised| process.view >= raised) {
                next.get_mut(at).knows_horizon = true;
            } else if self.raised.is_none() {
                next.get_mut(at).closing |=
                    rules::closable(HORIZON, process.disk.open.iter()) == HORIZON;
            }
            add(Step::Refuse(at), next);
        }
        let mut voters = self.peers(at);
        voters.retain(|(_, peer)| peer.voting);
        for chosen in subsets(voters.len(), majority - 1) {
            let (chosen, mut next) = (chosen.iter().map(|at| voters[*at]), self.clone());
            if process.knows_horizon {
                let tidier = next.get_mut(at);
                chosen.for_each(|(_, peer)| tidier.copy_settled(peer));
                tidier.prune();
                tidier.disk.open.take_if(|record| record.terms.floor < HORIZON);
                add(Step::Tidy(at), next);
            } else if process.closing && process.view == self.view && self.raised.is_none() {
                chosen.for_each(|(peer, _)| next.get_mut(peer).copy_settled(process));
                next.seats[at.0].closed = true;
                if next.seats.iter().filter(|seat| seat.closed).count() >= majority {
                    next.raised = Some(self.view);
                    next.seats.iter_mut().for_each(|seat| seat.closed = false);
                }
                add(Step::Close(at), next);
            }
        }
    }
}
