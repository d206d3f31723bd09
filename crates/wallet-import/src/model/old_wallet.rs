//! The spends that earlier releases made, which leave lanes in every state that the importer can meet.

use quietmeter_credit::TicketId;
use quietmeter_protocol::Payee;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::{FEE, World, money};
use crate::lanes::Status;
use crate::{Draft, LaneId, Purpose, Scene, Step, Withdrawal};

/// Each takes any lanes that will do. Amounts are nano-dollars.
#[derive(Clone, Copy)]
pub enum Act {
    /// With its reserve.
    Call(u64),
    Sign(u64),
    Split(u64),
    /// With the most that it sends.
    Merge(u64),
    PayOut,
}

pub fn payee(number: u64) -> Payee {
    number.to_string().parse().unwrap()
}

impl World {
    pub(super) fn begin_act(&mut self, act: Act, scene: &Scene) -> Option<(Step, Draft)> {
        let idle = self.lanes.lanes.values().filter(|it| {
            it.is_current(scene)
                && self.lanes.status(it, scene) == Status::Idle
                && it.is_worth_moving(scene)
        });
        let mut idle = Vec::from_iter(idle.map(|it| it.id()));
        idle.shuffle(&mut self.rng);
        if let Act::Merge(_) = act {
            let step = Step::Hold { target: *idle.first()?, source: *idle.get(1)? };
            return Some((step, self.lanes.draft(step, scene)?));
        }
        let turn = |lane| Step::Turn { lane, purpose: Purpose::Cancel };
        idle.into_iter().find_map(|lane| Some((turn(lane), self.draft_act(act, lane)?)))
    }

    /// For any act but a merge.
    pub fn draft_act(&mut self, act: Act, lane: LaneId) -> Option<Draft> {
        let turn =
            self.lanes.draft(Step::Turn { lane, purpose: Purpose::Cancel }, &self.scene())?;
        let funds = self.lanes.lanes[&lane].funds();
        let new = TicketId::first(self.epoch, self.rng.random::<u64>() >> 20);
        let (purpose, reserve, sent) = match act {
            Act::Call(reserve) => (Purpose::Call, reserve, None),
            Act::Sign(reserve) => (Purpose::Signed, reserve, None),
            Act::Split(sent) => (Purpose::Split, FEE, Some(sent)),
            Act::PayOut => (Purpose::Payout, funds, None),
            Act::Merge(_) => unreachable!("it takes two lanes"),
        };
        let (fits, send) = (reserve + sent.unwrap_or(0) <= funds, sent.map(|it| (new, money(it))));
        fits.then_some(Draft { purpose, reserve: money(reserve), send, ..turn })
    }

    pub(super) fn name_a_payout(&mut self, &Draft { ticket, reserve, purpose, .. }: &Draft) {
        if purpose == Purpose::Payout {
            self.payees += 1;
            let (payee, withdrawals) = (payee(self.payees), &mut self.lanes.payouts.withdrawals);
            withdrawals.push(Withdrawal { payee, amount: reserve, ticket, voucher: None });
        }
    }
}
