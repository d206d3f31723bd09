//! Whom to ask for an answer, and what to say if nobody has it (A4). No clock, lock or socket is involved.
//!
//! A search asks the gateway that is named, then those that are [likely](places::likely) to have a copy, and then
//! everyone. A fresh answer has one copy, which may be anywhere. So it is gone only if everyone has said so.

#[cfg(test)]
mod model;

use quietmeter_protocol::GatewayName;

use super::places::{self, Host};
use super::waybills::Name;

pub struct Search {
    answer: Name,
    /// The gateway that has run the call, if its caller knows.
    named: Option<GatewayName>,
    own: GatewayName,
    round: Round,
    /// Those that may have it, and have not said.
    doubted: Vec<GatewayName>,
}

/// That which comes next.
#[derive(Clone, Copy)]
enum Round {
    First,
    Likely,
    Everyone,
    /// A row may leave its gateway's memory for another's disk in mid-round. So the last round begins only once its
    /// gateway has said no, and that may be any if none is named.
    EveryoneAgain,
    Verdict,
}

#[derive(PartialEq)]
pub enum Step {
    /// Ask every process of these. One that has the answer ends the search. [Doubt](Search::doubt) each other
    /// that does not say, with its shelf read, that it has none.
    Ask(Vec<GatewayName>),
    /// The call has run, and no gateway has its answer.
    Gone,
    /// No gateway had it when it was asked, but its spend may have been yet to be claimed.
    Nowhere,
    /// This one may have it.
    OutOfReach(GatewayName),
    /// Nobody is named, and too many others are asking everyone.
    TooMany,
}

impl Search {
    pub fn new(answer: Name, named: Option<GatewayName>, own: GatewayName) -> Self {
        Self { answer, named, own, round: Round::First, doubted: Vec::new() }
    }

    pub fn doubt(&mut self, gateway: GatewayName) {
        self.doubted.push(gateway);
    }

    /// `linked` are those that can be asked now, with this one. `widen` is called before everyone is asked, and gives
    /// `None` to forbid that. Otherwise it gives any gateway that may have answers, and is not linked.
    pub fn next(
        &mut self,
        linked: &[Host],
        widen: impl FnOnce() -> Option<Option<GatewayName>>,
    ) -> Step {
        let mut others = linked.to_vec();
        others.retain(|it| !self.doubted.contains(&it.name));
        let everyone = || Step::Ask(others.iter().map(|it| it.name).collect());
        let (round, step) = match (self.round, self.named) {
            (Round::First, Some(named)) => (Round::Likely, Step::Ask(vec![named])),
            (Round::First, None) => (Round::Everyone, Step::Ask(vec![self.own])),
            (Round::Likely, named) => {
                let others = others.iter().copied().filter(|it| Some(it.name) != named).collect();
                (Round::Everyone, Step::Ask(places::likely(self.answer, others)))
            }
            (Round::EveryoneAgain, _) if !self.doubted.is_empty() => {
                (Round::Verdict, Step::OutOfReach(self.doubted[0]))
            }
            // Those that were asked before are asked again, since one that has now left may have given them its copy.
            (Round::Everyone | Round::EveryoneAgain, named) => match widen() {
                Some(absent) => {
                    self.doubted.extend(absent);
                    let is_last = named.is_some() || matches!(self.round, Round::EveryoneAgain);
                    (if is_last { Round::Verdict } else { Round::EveryoneAgain }, everyone())
                }
                None => (self.round, named.map_or(Step::TooMany, Step::OutOfReach)),
            },
            (Round::Verdict, named) => {
                let otherwise = if named.is_some() { Step::Gone } else { Step::Nowhere };
                (Round::Verdict, self.doubted.first().map_or(otherwise, |it| Step::OutOfReach(*it)))
            }
        };
        self.round = round;
        step
    }
}
