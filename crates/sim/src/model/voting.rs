//! The steps of S1 to S6. Replicas answer by the production rules, and majorities are counted by them.

use quietmeter_protocol::{Element, Money};
use quietmeter_shardmap::NodeId;
use quietmeter_store_core::rules::{self, Undecided};
use quietmeter_store_core::{
    Accepted, Ballot, Kind, Poll, Question, ReplicaAnswer, Settlement, Terms, Vote,
};

use super::register::{Register, Step};
use super::state::{At, Attempt, Breach, Client, HORIZON, Process, Recoverer, Seat, State, Yes};

fn ballot(recoverer: u8) -> Ballot {
    Ballot { round: u32::from(recoverer) + 1, draw: 0 }
}

impl Register {
    fn terms(&self, attempt: u8) -> Terms {
        let (epoch, floor) = self.spends[usize::from(attempt)];
        Terms {
            salt: attempt.into(),
            state: Element::default().into(),
            reserve: Money::MAX,
            epoch,
            floor,
            kind: if attempt == 1 { Kind::Payout } else { Kind::Call },
        }
    }

    pub(super) fn charge(&self, attempt: u8) -> Accepted {
        Accepted { ballot: Ballot::default(), settlement: self.terms(attempt).won(Money::MAX) }
    }

    /// Each question that has been sent, and whether its sender is still counting answers to it.
    fn questions(&self, state: &State) -> Vec<(Client, Question, bool)> {
        let mut sent = Vec::new();
        let unsigned = |settlement| state.signed != Some(settlement);
        for (number, attempt) in (0..self.attempts).zip(state.attempts) {
            let (client, terms, accepted) =
                (Client::Attempt(number), self.terms(number), self.charge(number));
            sent.push((client, Question::Claim(terms.clone()), attempt == Attempt::Asking));
            if attempt == Attempt::Won {
                sent.push((
                    client,
                    Question::Accept { terms, accepted: accepted.clone() },
                    unsigned(accepted.settlement),
                ));
            }
        }
        for (number, recoverer) in (0..).zip(state.recoverers.clone()) {
            let (client, ballot) = (Client::Recoverer(number), ballot(number));
            match recoverer {
                Recoverer::Idle => {}
                Recoverer::Preparing { terms, seen } => {
                    sent.push((
                        client,
                        Question::Prepare { ballot, terms, finishing: seen.is_some() },
                        true,
                    ));
                }
                Recoverer::Accepting { terms, finishing, settlement } => {
                    let accepted = Accepted { ballot, settlement: settlement.clone() };
                    sent.push((
                        client,
                        Question::Prepare { ballot, terms: terms.clone(), finishing },
                        false,
                    ));
                    sent.push((client, Question::Accept { terms, accepted }, unsigned(settlement)));
                }
            }
        }
        sent
    }

    pub(super) fn voting_steps(&self, state: &State, add: &mut impl FnMut(Step, State)) {
        let questions = self.questions(state);
        for (at, process) in state.processes() {
            for attempt in
                (0..self.attempts).filter(|a| state.attempts[usize::from(*a)] == Attempt::GaveUp)
            {
                if process
                    .disk
                    .open
                    .as_ref()
                    .is_some_and(|record| record.is_granted_to(attempt.into()))
                {
                    let mut next = state.clone();
                    (next.get_mut(at).disk.open, next.get_mut(at).leased) = (None, false);
                    add(Step::Release(at, attempt), next);
                }
            }
            if process.voting && process.disk.mark.is_none() {
                for (client, question, counting) in &questions {
                    if let Some(next) = self.ask(state, at, *client, question, *counting) {
                        add(Step::Ask(at, *client), next);
                    }
                }
                if state.signed.is_some() {
                    let mut next = state.clone();
                    next.get_mut(at).learn(state.signed.clone());
                    add(Step::Mark(at), next);
                }
            }
        }
        for (client, question, _) in questions.iter().filter(|(_, _, counting)| *counting) {
            for latest in majorities(state, *client) {
                add(Step::Count(*client), self.carry(state, *client, question, latest));
            }
        }
        for attempt in
            (0..self.attempts).filter(|a| state.attempts[usize::from(*a)] == Attempt::Asking)
        {
            let mut next = state.clone();
            next.attempts[usize::from(attempt)] = Attempt::GaveUp;
            next.forget_yeses(Client::Attempt(attempt));
            add(Step::GiveUp(attempt), next);
        }
        self.begin_recoveries(state, add);
    }

    /// A recovery may carry either claim, and may have seen any accept, or made the winner's.
    fn begin_recoveries(&self, state: &State, add: &mut impl FnMut(Step, State)) {
        let idle = |number: &u8| state.recoverers[usize::from(*number)] == Recoverer::Idle;
        for number in (0..self.recoverers).filter(idle) {
            let stored =
                state.processes().filter_map(|(_, process)| process.disk.open.clone()?.accepted);
            let own = state.winner().map(|winner| self.charge(winner));
            for seen in stored.chain(own).map(Some).chain([None]) {
                for attempt in 0..self.attempts {
                    let mut next = state.clone();
                    next.recoverers[usize::from(number)] =
                        Recoverer::Preparing { terms: self.terms(attempt), seen: seen.clone() };
                    add(Step::Recover(number), next);
                }
            }
        }
    }

    /// The next state, unless nothing changes.
    fn ask(
        &self,
        state: &State,
        at: At,
        client: Client,
        question: &Question,
        counting: bool,
    ) -> Option<State> {
        let process = state.get(at);
        let undecided = Undecided {
            record: process.disk.open.clone(),
            running: process.leased,
            lowest_floor: if process.closing || process.knows_horizon { HORIZON } else { 0 },
        };
        let tag = if let Client::Attempt(attempt) = client { attempt.into() } else { u64::MAX };
        let (answer, record) = rules::vote(undecided, tag, question);
        let accepted =
            if let ReplicaAnswer::Promised(accepted) = &answer { accepted.clone() } else { None };
        let yes = Yes { client, view: process.view, accepted };
        let counts = counting && matches!(answer, ReplicaAnswer::Yes | ReplicaAnswer::Promised(_));
        let record = record.or(process.disk.open.clone());
        if record == process.disk.open && (!counts || state.seats[at.0].yeses.contains(&yes)) {
            return None;
        }
        let mut next = state.clone();
        next.get_mut(at).leased |=
            process.disk.open.is_none() && matches!(question, Question::Claim(_));
        next.get_mut(at).disk.open = record;
        if counts {
            next.note_yes(at.0, yes);
        }
        Some(next)
    }

    fn carry(
        &self,
        state: &State,
        client: Client,
        question: &Question,
        latest: Option<Accepted>,
    ) -> State {
        let mut next = state.clone();
        next.forget_yeses(client);
        match (client, question.clone()) {
            (Client::Attempt(attempt), Question::Claim(_)) => {
                next.breach = state.winner().map(|_| Breach::RanTwice);
                next.attempts[usize::from(attempt)] = Attempt::Won;
            }
            (Client::Recoverer(number), Question::Prepare { terms, finishing, .. }) => {
                let recoverer = &mut next.recoverers[usize::from(number)];
                let Recoverer::Preparing { seen, .. } = recoverer.clone() else {
                    unreachable!("it counts promises")
                };
                let settlement = rules::proposal(Accepted::latest(seen, latest), &terms);
                *recoverer =
                    Recoverer::Accepting { terms, finishing: finishing && self.leases, settlement };
            }
            (_, Question::Accept { accepted, .. }) => next.sign(accepted.settlement),
            _ => unreachable!("nobody else asks"),
        }
        next
    }
}

impl State {
    fn note_yes(&mut self, seat: usize, yes: Yes) {
        let yeses = &mut self.seats[seat].yeses;
        if !yeses.contains(&yes) {
            yeses.push(yes);
            yeses
                .sort_by_key(|yes| (yes.client, yes.view, yes.accepted.as_ref().map(|a| a.ballot)));
        }
    }

    /// Drops each yes that no other answers, past or to come, could make a majority of.
    pub(super) fn forget_useless_yeses(&mut self) {
        for number in 0..self.seats.len() {
            let mut yeses = std::mem::take(&mut self.seats[number].yeses);
            yeses.retain(|yes| yes.view == self.view || self.could_carry(number, yes));
            self.seats[number].yeses = yeses;
        }
    }

    fn could_carry(&self, number: usize, yes: &Yes) -> bool {
        let could_agree = |seat: &Seat| {
            let in_time =
                |process: &Process| (process.view..process.superseded).contains(&yes.view);
            seat.yeses.iter().any(|other| (other.client, other.view) == (yes.client, yes.view))
                || seat.processes.iter().flatten().any(in_time)
        };
        // The others say yes too, each in a view of its own, so that a poll that mixed views would show.
        let mut poll = Poll::new((0..self.seats.len() as u32).map(NodeId));
        for (other, seat) in self.seats.iter().enumerate() {
            let agrees = other == number || could_agree(seat);
            let view = if agrees { yes.view.into() } else { u64::MAX - other as u64 };
            poll.set(NodeId(other as u32), Vote::Yes(view));
        }
        poll.is_carried()
    }

    fn sign(&mut self, settlement: Settlement) {
        if *self.signed.get_or_insert(settlement.clone()) != settlement {
            self.breach = Some(Breach::SignedTwice);
        }
    }

    /// Has the witness ask every voter after every step. Its answers may be any time apart.
    pub(super) fn witness(&mut self) {
        if !self.is_accepted() || self.is_expired() {
            return self.forget_yeses(Client::Witness);
        }
        let blank = self
            .processes()
            .filter(|(_, p)| p.voting && p.disk.open.is_none() && p.disk.mark.is_none());
        for (At(seat, _), view) in blank.map(|(at, process)| (at, process.view)).collect::<Vec<_>>()
        {
            self.note_yes(seat, Yes { client: Client::Witness, view, accepted: None });
        }
        if !majorities(self, Client::Witness).is_empty() {
            self.breach = Some(Breach::NotFound);
        }
    }
}

/// For each way of taking at most one yes from each seat that carries the poll, its latest accept.
fn majorities(state: &State, client: Client) -> Vec<Option<Accepted>> {
    let mut ways = vec![(Poll::new((0..state.seats.len() as u32).map(NodeId)), None)];
    for (node, seat) in (0..).map(NodeId).zip(&state.seats) {
        let without = ways.len();
        for yes in seat.yeses.iter().filter(|yes| yes.client == client) {
            for way in 0..without {
                let (mut poll, latest) = ways[way].clone();
                poll.set(node, Vote::Yes(yes.view.into()));
                ways.push((poll, Accepted::latest(latest, yes.accepted.clone())));
            }
        }
    }
    let mut found: Vec<_> =
        ways.into_iter().filter(|(poll, _)| poll.is_carried()).map(|way| way.1).collect();
    found.dedup();
    found
}
