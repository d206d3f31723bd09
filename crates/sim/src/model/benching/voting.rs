//! The rules of one nullifier's claims and ballots (S1 to S4).

use super::setting::{Breach, Load, Setting};
use super::state::{
    Attempt, Hold, PROMISED_WITH_CHARGE, Question, Record, Seat, Shared, State, Value,
};

pub fn poll_of(question: Question, held: Record) -> usize {
    let shows_charge = question == Question::Prepare && held.accepted.is_some();
    if shows_charge { PROMISED_WITH_CHARGE } else { question as usize }
}

impl<const N: usize> State<N> {
    pub fn has_winner(&self) -> bool {
        self.shared.attempts.contains(&Attempt::Won)
    }

    /// Whether the question has been sent, and if so whether its sender still counts answers.
    pub fn is_counted(&self, setting: &Setting, question: Question) -> Option<bool> {
        let Shared { attempts, proposal, signed, .. } = self.shared;
        let races = setting.races();
        match question {
            Question::ClaimX => Some(attempts[0] == Attempt::Asking),
            Question::ClaimY => races.then(|| attempts[1] == Attempt::Asking),
            _ if setting.load < Load::Settle => None,
            Question::Settle => self.has_winner().then_some(signed != Some(Value::Charge)),
            Question::Prepare => Some(proposal.is_none()),
            Question::Accept => proposal.map(|_| signed != proposal),
        }
    }

    /// The record after a yes, or `None` for a no.
    pub fn vote(&self, held: Record, question: Question) -> Option<Record> {
        let pinned = Record { hold: Hold::Pinned, ..held };
        match question {
            Question::ClaimX | Question::ClaimY => {
                let hold = Hold::Granted(question as u8);
                (held.hold == Hold::Free || held.hold == hold).then_some(Record { hold, ..held })
            }
            Question::Settle => (held.promised == 0)
                .then_some(Record { accepted: Some((0, Value::Charge)), ..pinned }),
            Question::Prepare => Some(Record { promised: 1, ..pinned }),
            Question::Accept => {
                Some(Record { promised: 1, accepted: Some((1, self.shared.proposal?)), ..pinned })
            }
        }
    }

    pub fn is_carried(&self, yeses: impl Fn(&Seat) -> u16) -> bool {
        let said = self.seats.each_ref().map(yeses);
        let any = said.iter().fold(0, |all, views| all | views);
        let agree = |view| Self::count(|number| said[number] >> view & 1 == 1) >= Self::MAJORITY;
        any != 0 && (0..=self.shared.view).any(agree)
    }

    pub fn carry(&mut self, question: Question, shows_charge: bool) {
        self.forget_yeses(question);
        let value = match question {
            Question::ClaimX | Question::ClaimY => {
                if self.has_winner() {
                    self.shared.breach = Some(Breach::RanTwice);
                }
                return self.shared.attempts[question as usize] = Attempt::Won;
            }
            Question::Prepare => {
                let value = if shows_charge { Value::Charge } else { Value::FullRefund };
                return self.shared.proposal = Some(value);
            }
            Question::Settle => Value::Charge,
            Question::Accept => self.shared.proposal.expect("it was proposed"),
        };
        if *self.shared.signed.get_or_insert(value) != value {
            self.shared.breach = Some(Breach::SignedTwice);
        }
    }

    pub fn forget_yeses(&mut self, question: Question) {
        for seat in &mut self.seats {
            seat.yeses[question as usize] = 0;
            if question == Question::Prepare {
                seat.yeses[PROMISED_WITH_CHARGE] = 0;
            }
        }
    }
}
