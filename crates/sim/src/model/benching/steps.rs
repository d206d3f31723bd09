//! All that can happen next in a state.

use super::setting::{Breach, Bug, Fault, Load, Setting};
use super::state::{
    At, Attempt, CLAIMS, Disk, Found, Hold, Ledger, Listing, Node, PROMISED_WITH_CHARGE, QUESTIONS,
    Question, Readings, Seat, State, Trust, VIEWS, View,
};
use super::voting::poll_of;

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "the fields are printed in traces")]
pub enum Step {
    Yes(At, Question, View),
    Carried(Question),
    GiveUp(Question),
    Release(At),
    Mark(At),
    Close(At, View),
    Start(At, Found),
    Reseated(At, View),
    Read(At, At, View),
    CaughtUp(At),
    Bench(At),
    Cover,
    Return(At),
    Move(At),
    Waive(At, View),
    Adopt(At, View),
    Unbench(At),
    Restore(View),
    Fault(Fault, At),
}

pub type Steps<'a, const N: usize> = &'a mut dyn FnMut(Step, &dyn Fn(&mut State<N>));

impl<const N: usize> State<N> {
    pub fn steps(&self, setting: &Setting, add: &mut dyn FnMut(Step, &Self)) {
        let mut step = |step, change: &dyn Fn(&mut Self)| {
            let mut next = *self;
            change(&mut next);
            // A lone claim has no reason to wait.
            if !setting.races() && next.is_carried(|seat| seat.yeses[0]) {
                next.carry(Question::ClaimX, false);
            }
            if next.damage() <= setting.budget {
                let was_granted = next.granted_in() != 0;
                next.tidy(setting, self);
                if !(setting.is_lean() && was_granted && next.granted_in() == 0) {
                    add(step, &next);
                }
            }
        };
        self.register_steps(setting, &mut step);
        self.replica_steps(setting, &mut step);
        self.ledger_steps(setting, &mut step);
        if setting.allows(Fault::Waive) {
            self.waiver_steps(setting, &mut step);
        }
        for number in 0..N {
            self.start_steps(setting, number, &mut step);
            self.fault_steps(setting, number, &mut step);
        }
    }

    /// One bit for each view in which the first claim has a yes that may yet count.
    pub fn granted_in(&self) -> u16 {
        self.seats.iter().fold(0, |views, seat| views | seat.yeses[Question::ClaimX as usize])
    }

    /// A covered seat's damage does not count. So the budget of S9 alone lies within this one.
    pub fn damage(&self) -> usize {
        let is_excused = |n: usize| {
            self.current(n).is_covered && self.current(n).is_benched && !self.seats[n].is_exposed
        };
        Self::count(|n| self.seats[n].is_damaged && !is_excused(n))
    }

    pub fn register_steps(&self, setting: &Setting, step: Steps<N>) {
        for question in QUESTIONS {
            let Some(counted) = self.is_counted(setting, question) else { continue };
            for at in self.processes() {
                let held = self.get(at).memory.record;
                let Some(record) = self.vote(held, question) else { continue };
                // A yes that nobody counts is best given in the oldest view.
                for view in self.votes_in(setting, at).take(if counted { VIEWS } else { 1 }) {
                    let (poll, yes) = (poll_of(question, held), u16::from(counted) << view);
                    let is_expired = self.seats[at.0].closed >> view & 1 == 1
                        || self.shared.horizon.is_some_and(|raised| view > raised);
                    if is_expired || record == held && yes & !self.seats[at.0].yeses[poll] == 0 {
                        continue;
                    }
                    if setting.is_lean() && (!counted || self.granted_in() & !yes != 0) {
                        continue;
                    }
                    step(Step::Yes(at, question, view), &|next| {
                        next.adopt(setting, at, view);
                        next.get_mut(at).memory.record = record;
                        next.acknowledge(at);
                        next.seats[at.0].yeses[poll] |= yes;
                    });
                }
            }
            let plain = |seat: &Seat| seat.yeses[question as usize];
            if counted && self.is_carried(plain) {
                step(Step::Carried(question), &|next| next.carry(question, false));
            }
            let charged = |seat: &Seat| seat.yeses[PROMISED_WITH_CHARGE];
            if question == Question::Prepare
                && self.seats.iter().any(|seat| charged(seat) != 0)
                && self.is_carried(|seat| plain(seat) | charged(seat))
            {
                step(Step::Carried(question), &|next| next.carry(question, true));
            }
        }
        let races = setting.races();
        for (attempt, claim) in CLAIMS.into_iter().enumerate().filter(|_| races) {
            if self.shared.attempts[attempt] == Attempt::Asking {
                step(Step::GiveUp(claim), &|next| {
                    next.shared.attempts[attempt] = Attempt::GaveUp;
                    next.forget_yeses(claim);
                });
            }
            for at in self.processes().filter(|_| self.shared.attempts[attempt] == Attempt::GaveUp)
            {
                if self.get(at).memory.record.hold == Hold::Granted(attempt as u8) {
                    step(Step::Release(at), &|next| {
                        next.get_mut(at).memory.record.hold = Hold::Free
                    });
                }
            }
        }
    }

    pub fn replica_steps(&self, setting: &Setting, step: Steps<N>) {
        for at in self.processes() {
            let process = self.get(at);
            for view in process.view + 1..=self.shared.view {
                let Listing { node, member, seated, .. } = self.listing(at.0, view);
                if (usize::from(node), member, seated) == (at.1, process.incarnation, view)
                    && !self.refuses(setting, at, view)
                {
                    step(Step::Reseated(at, view), &|next| next.adopt(setting, at, view));
                }
            }
            for view in
                self.views_of(setting, at).filter(|v| !process.is_voter || self.awaits_cover(*v))
            {
                for from in self.processes().filter(|from| self.can_read(setting, at, *from, view))
                {
                    step(Step::Read(at, from, view), &|next| next.read(setting, at, from, view));
                }
            }
            if self.seats[at.0].is_damaged && at == self.seated(at.0) && self.is_caught_up(at.0) {
                step(Step::CaughtUp(at), &|next| next.acknowledge(at));
            }
            if setting.load == Load::Horizon && self.shared.horizon.is_none() {
                self.horizon_steps(setting, at, step);
            }
        }
    }

    pub fn horizon_steps(&self, setting: &Setting, at: At, step: Steps<N>) {
        let (view, hold) = (self.shared.view, self.get(at).memory.record.hold);
        if self.has_winner() && hold != Hold::Decided {
            step(Step::Mark(at), &|next| next.get_mut(at).memory.record.hold = Hold::Decided);
        }
        let counts = |n: usize| {
            self.is_caught_up(n)
                && !self.refuses(setting, self.seated(n), view)
                && (!self.current(n).is_benched || setting.has(Bug::BenchedSeatCloses))
        };
        if at == self.seated(at.0) && counts(at.0) && matches!(hold, Hold::Free | Hold::Decided) {
            for set in (0..1u32 << N).filter(|set| set.count_ones() as usize + 1 == Self::MAJORITY)
            {
                let peers: Vec<At> =
                    (0..N).filter(|n| set >> n & 1 == 1).map(|n| self.seated(n)).collect();
                if peers.iter().all(|peer| peer.0 != at.0 && counts(peer.0)) {
                    step(Step::Close(at, view), &|next| next.close(setting, at, &peers, view));
                }
            }
        }
    }

    pub fn ledger_steps(&self, setting: &Setting, step: Steps<N>) {
        let left = self.shared.left;
        if let Ledger::Lost { backup, newest } = self.shared.ledger {
            if self.can_restore(setting, newest) {
                step(Step::Restore(newest), &|next| next.restore(setting, backup, newest));
            }
            return;
        }
        if self.can_cover(setting) {
            step(Step::Cover, &|next| next.cover());
        }
        for number in 0..N {
            let at = self.seated(number);
            // The ledger benches or moves a seat only while a majority of the others votes. Only a
            // restore's liveness needs that, so the other searches do without it.
            let is_spare = Self::count(|n| n != number && self.votes(n)) >= Self::MAJORITY
                || !(setting.allows(Fault::LoseLedger) && setting.checks.contains(&Breach::Stuck));
            if left.benchings > 0 && is_spare && self.can_bench(number) {
                step(Step::Bench(at), &|next| {
                    next.bench(setting, number);
                    next.shared.left.benchings -= 1;
                });
            }
            if self.can_return(number) {
                step(Step::Return(at), &|next| next.take_back(setting, number));
            }
            let has_target = !self.seats[number].nodes[1 - at.1].is_gone;
            let is_early = self.shared.ledger == Ledger::Founded;
            let is_spare = is_spare || self.current(number).is_covered;
            if left.moves > 0
                && is_early
                && is_spare
                && has_target
                && self.may_disturb(setting, number)
            {
                step(Step::Move(at), &|next| {
                    next.move_seat(setting, number);
                    next.shared.left.moves -= 1;
                });
            }
        }
        // The newest view shown is taken, so the oldest backup is the worst.
        if setting.allows(Fault::LoseLedger) && self.shared.ledger == Ledger::Founded {
            step(Step::Fault(Fault::LoseLedger, At(0, 0, 0)), &|next| {
                next.shared.ledger = Ledger::Lost { backup: 0, newest: 0 };
            });
        }
    }

    pub fn is_dead(&self, number: usize) -> bool {
        self.node(self.seated(number)).is_gone
    }

    /// Under `Die`, a seat restarts or moves only if it is covered, or all dead seats are.
    pub fn may_disturb(&self, setting: &Setting, number: usize) -> bool {
        !setting.allows(Fault::Die)
            || self.current(number).is_covered
            || (0..N).all(|n| !self.is_dead(n) || self.current(n).is_covered)
    }

    pub fn start_steps(&self, setting: &Setting, number: usize, step: Steps<N>) {
        let (left, is_faulty) = (self.shared.left, self.seats[number].is_faulty);
        for at in (0..4).map(|place| At(number, place / 2, place % 2)) {
            let node = self.node(at);
            // Each node's one start under a restored ledger is free.
            let is_due = match self.is_ledger_up() {
                true => is_faulty && left.starts > 0 && self.seated(number).1 == at.1,
                false => !node.is_idle && !node.is_written_off && node.disks != [None; 2],
            };
            if !is_due || node.is_gone || !self.may_disturb(setting, number) {
                continue;
            }
            let (disk, process) = (node.disks[at.2], node.processes[at.2]);
            let can_kill = setting.allows(Fault::Kill) || !self.is_ledger_up() || process.is_none();
            let can = |fault| is_faulty && left.faults > 0 && setting.allows(fault);
            let may_find = at == self.place(number, at.1) || setting.allows(Fault::Copy);
            // An empty start on an unused disk can do all that one on the other can.
            let is_best = disk.is_none() || node.disks[1 - at.2].is_some();
            for (found, possible) in [
                (Found::Synced, may_find && disk.is_some()),
                (Found::Written, may_find && process.is_some_and(|p| disk != Some(p.memory))),
                (Found::Empty, can(Fault::Wipe) && is_best),
                (Found::Rotten, can(Fault::Rot) && disk.is_some()),
            ] {
                if possible && can_kill {
                    step(Step::Start(at, found), &|next| {
                        next.start(setting, at, found);
                        next.shared.left.starts -= u8::from(self.is_ledger_up());
                        next.shared.left.faults -=
                            u8::from(matches!(found, Found::Empty | Found::Rotten));
                    });
                }
            }
        }
    }

    pub fn fault_steps(&self, setting: &Setting, number: usize, step: Steps<N>) {
        let (seat, left, seated) = (&self.seats[number], self.shared.left, self.seated(number));
        let will_start = left.starts > 0 || self.will_restore(setting);
        for at in self.processes().filter(|at| at.0 == number && seat.is_faulty && will_start) {
            if setting.allows(Fault::Stop) && self.may_disturb(setting, number) {
                step(Step::Fault(Fault::Stop, at), &|next| next.stop(setting, at));
            }
        }
        let stands = |n| self.current(n).is_covered || (n != number && self.is_caught_up(n));
        let may_die = self.current(number).is_covered
            || (!setting.allows(Fault::LoseLedger)
                && Self::count(stands) >= Self::MAJORITY
                && (0..N).all(|n| n == number || stands(n) || self.is_dead(n)));
        let deaths = Self::count(|n| self.seats[n].nodes[0].is_gone);
        for (fault, possible) in [(Fault::Die, may_die), (Fault::DieAnyTime, deaths == 0)] {
            if possible && setting.allows(fault) && seated.1 == 0 && !self.is_dead(number) {
                step(Step::Fault(fault, seated), &|next| {
                    *next.node_mut(seated) = Node { is_gone: true, ..Node::default() };
                });
            }
        }

        let mut strike = |fault, at, possible: bool, change: &dyn Fn(&mut Self)| {
            if possible && left.faults > 0 && setting.allows(fault) {
                step(Step::Fault(fault, at), &|next| {
                    change(next);
                    next.shared.left.faults -= 1;
                });
            }
        };
        let (node, other) = (self.node(seated), 1 - seated.2);
        let can_copy = seat.is_faulty && will_start && node.disks[seated.2].is_some();
        strike(Fault::Copy, seated, can_copy, &|next| {
            next.node_mut(seated).disks[other] = node.disks[seated.2];
            next.node_mut(seated).processes[other] = None;
        });
        let waits = self.is_ledger_up()
            && self.reaches(setting, seated, self.shared.view)
            && self.get(seated).trust() == Trust::Whole;
        strike(Fault::Vouch, seated, waits && !seat.is_damaged, &|next| {
            let process = next.get_mut(seated);
            (process.is_voter, process.readings) = (true, Readings::default());
        });
        for (index, node) in seat.nodes.iter().enumerate().filter(|_| !self.is_ledger_up()) {
            let at = self.place(number, index);
            let is_awaited = !node.is_idle && !node.is_written_off && node.disks != [None; 2];
            strike(Fault::WriteOff, at, is_awaited, &|next| {
                next.node_mut(at).is_written_off = true;
                next.seats[number].is_damaged |= index == seated.1;
            });
        }
    }

    pub fn will_restore(&self, setting: &Setting) -> bool {
        setting.allows(Fault::LoseLedger) && self.shared.ledger != Ledger::Restored
    }

    /// Forgets what can no longer matter, so that more states are alike.
    pub fn tidy(&mut self, setting: &Setting, before: &Self) {
        let (view, left) = (self.shared.view, self.shared.left);
        let keeps_views = self.will_restore(setting);
        let may_move = left.moves > 0 && self.shared.ledger == Ledger::Founded;
        let keeps_disks = keeps_views || may_move || setting.checks.contains(&Breach::Stuck);
        let mut oldest = [view; N];
        let mut oldest_waiver = view;
        for (seat, oldest) in self.seats.iter_mut().zip(&mut oldest) {
            seat.is_exposed &= seat.history[usize::from(view)].is_covered;
            seat.has_copied &= view == before.shared.view || setting.has(Bug::OldReportsCount);
            let forgets_disks = !keeps_disks && (left.starts == 0 || !seat.is_faulty);
            for node in &mut seat.nodes {
                for process in node.processes.iter_mut().flatten() {
                    *oldest = process.view.min(*oldest);
                    process.memory.view.take_if(|_| !keeps_views);
                    process.memory.began *= View::from(keeps_views);
                    oldest_waiver = oldest_waiver.min(process.memory.waiver.unwrap_or(view));
                    if setting.is_lean() && process.is_voter && process.view < view {
                        process.readings = Readings::default();
                    }
                }
                for disk in node.disks.iter_mut().flatten() {
                    disk.view.take_if(|_| !keeps_views);
                    disk.began *= View::from(keeps_views);
                    *disk = if forgets_disks { Disk::default() } else { *disk };
                    oldest_waiver = oldest_waiver.min(disk.waiver.unwrap_or(view));
                }
            }
        }
        let first = if keeps_views { 0 } else { oldest.into_iter().fold(oldest_waiver, View::min) };
        for seat in &mut self.seats {
            seat.history[..usize::from(first)].fill(Listing::default());
            seat.closed &= u16::MAX << first;
            seat.waived &= u16::MAX << first;
        }
        for poll in 0..=PROMISED_WITH_CHARGE {
            let is_promise = poll == Question::Prepare as usize || poll == PROMISED_WITH_CHARGE;
            let said = |seat: &Seat| match is_promise {
                true => seat.yeses[Question::Prepare as usize] | seat.yeses[PROMISED_WITH_CHARGE],
                false => seat.yeses[poll],
            };
            let all = self.seats.iter().fold(0, |all, seat| all | seat.yeses[poll]);
            for old in (0..view).filter(|old| all >> old & 1 == 1) {
                let could = |n: usize| oldest[n] <= old || said(&self.seats[n]) >> old & 1 == 1;
                if Self::count(could) < Self::MAJORITY {
                    self.seats.iter_mut().for_each(|seat| seat.yeses[poll] &= !(1 << old));
                }
            }
        }
    }
}
