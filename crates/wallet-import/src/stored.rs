//! The form in which the lanes are saved. It reads what every release has written, and leaves out what only
//! paying needed. The last release reads it too, since a wallet goes back to that if its provider has no notes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Not;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Counterfoil, Epoch, Money, PaidTo, SchnorrTicket};
use serde::{Deserialize, Serialize};

use crate::holds::Held;
use crate::lanes::{self, Origin, Pass, WriteOff};
use crate::payouts::{self, OpenPayout, PayoutSigns, PayoutState, Payouts};
use crate::{Attempt, Bridge, EmptyClaim, Transfer, Withdrawal};

#[derive(Serialize, Deserialize)]
pub(super) struct Lanes {
    /// Releases up to 0.2.0 made these keys another way, so they are not read.
    lanes: BTreeMap<String, Lane>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    unfunded: Vec<Lane>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    used_gates: BTreeSet<TicketId>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    bridges: Vec<Bridge>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    meetings: BTreeSet<TicketId>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    withdrawals: Vec<Withdrawal>,
    #[serde(default)]
    closed_payouts: u64,
    #[serde(default)]
    payouts_in_doubt: u64,
    #[serde(default, skip_serializing_if = "Not::not")]
    is_inherited: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    redeemed_elsewhere: Vec<payouts::Redeemed>,
    ahead: Vec<(TicketId, Transfer)>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    closed: BTreeSet<TicketId>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    closed_as_payouts: BTreeSet<TicketId>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    joined: BTreeSet<TicketId>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    probes: Vec<crate::unmarked::Probe>,
    #[serde(default)]
    news_in_pass: bool,
    #[serde(default, skip_serializing_if = "Not::not")]
    is_routine_pass: bool,
    written_off: u64,
    #[serde(default)]
    unbooked: u64,
    #[serde(default)]
    unresolved: u64,
    #[serde(default)]
    out_of_reach: u64,
    #[serde(default)]
    lost_track: bool,
    #[serde(default)]
    last_spent: Epoch,
}

#[derive(Serialize, Deserialize)]
struct Lane {
    ticket: TicketId,
    born: Epoch,
    own: Money,
    carried: Option<SchnorrTicket>,
    incoming: Option<Transfer>,
    held_for: Option<TicketId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    held_until: Option<Epoch>,
    attempts: Vec<Attempt>,
    look: Option<Look>,
    unchecked: bool,
    #[serde(default, skip_serializing_if = "Not::not")]
    is_anothers: bool,
    #[serde(default, skip_serializing_if = "Not::not")]
    is_unmarked: bool,
    #[serde(default, skip_serializing_if = "Not::not")]
    is_lead: bool,
    #[serde(default, skip_serializing_if = "Not::not")]
    untraceable: bool,
    #[serde(default, skip_serializing_if = "Not::not")]
    left_behind: bool,
    #[serde(default, skip_serializing_if = "Not::not")]
    paid_out: bool,
    #[serde(default, skip_serializing_if = "PayoutNotes::is_blank")]
    payout: PayoutNotes,
    used_at: u64,
}

#[derive(Serialize, Deserialize)]
struct Look {
    at: u64,
    in_progress: bool,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct PayoutNotes {
    is_rumoured: bool,
    claim: Option<EmptyClaim>,
    paid_to: Option<PaidTo>,
    counterfoil: Option<Counterfoil>,
    renewed_in: Option<Epoch>,
}

impl PayoutNotes {
    fn is_blank(&self) -> bool {
        *self == Self::default()
    }
}

impl From<Lanes> for lanes::Lanes {
    fn from(it: Lanes) -> Self {
        let lanes = it.lanes.into_values().map(lanes::Lane::from);
        Self {
            lanes: lanes.map(|lane| (lane.id(), lane)).collect(),
            unfunded: it.unfunded.into_iter().map(Into::into).collect(),
            used_gates: it.used_gates,
            bridges: it.bridges,
            meetings: it.meetings,
            payouts: Payouts {
                withdrawals: it.withdrawals,
                closed: it.closed_payouts,
                in_doubt: it.payouts_in_doubt,
                redeemed: it.redeemed_elsewhere,
            },
            pass: Pass {
                ahead: it.ahead,
                closed: it.closed,
                closed_as_payouts: it.closed_as_payouts,
                has_news: it.news_in_pass,
                is_routine: it.is_routine_pass,
            },
            joined: it.joined,
            probes: it.probes,
            written_off: it.written_off,
            unbooked: it.unbooked,
            unresolved: it.unresolved,
            out_of_reach: it.out_of_reach,
            lost_track: it.lost_track,
            last_spent: it.last_spent,
            is_inherited: it.is_inherited,
        }
    }
}

impl From<lanes::Lanes> for Lanes {
    fn from(it: lanes::Lanes) -> Self {
        Self {
            lanes: it.lanes.into_iter().map(|(id, lane)| (id.to_string(), lane.into())).collect(),
            unfunded: it.unfunded.into_iter().map(Into::into).collect(),
            used_gates: it.used_gates,
            bridges: it.bridges,
            meetings: it.meetings,
            withdrawals: it.payouts.withdrawals,
            closed_payouts: it.payouts.closed,
            payouts_in_doubt: it.payouts.in_doubt,
            is_inherited: it.is_inherited,
            redeemed_elsewhere: it.payouts.redeemed,
            ahead: it.pass.ahead,
            closed: it.pass.closed,
            closed_as_payouts: it.pass.closed_as_payouts,
            joined: it.joined,
            probes: it.probes,
            news_in_pass: it.pass.has_news,
            is_routine_pass: it.pass.is_routine,
            written_off: it.written_off,
            unbooked: it.unbooked,
            unresolved: it.unresolved,
            out_of_reach: it.out_of_reach,
            lost_track: it.lost_track,
            last_spent: it.last_spent,
        }
    }
}

impl From<Lane> for lanes::Lane {
    fn from(it: Lane) -> Self {
        let PayoutNotes { claim, paid_to, counterfoil, renewed_in, .. } = it.payout;
        Self {
            ticket: it.ticket,
            born: it.born,
            own: it.own,
            carried: it.carried,
            incoming: it.incoming,
            origin: match (it.is_lead, it.is_unmarked, it.is_anothers) {
                (true, ..) => Origin::Lead,
                (_, true, _) => Origin::Unmarked,
                (.., true) => Origin::AnotherCopy,
                _ => Origin::Own,
            },
            hold: it.held_for.map(|source| Held { source, until: it.held_until }),
            attempts: it.attempts,
            look: it.look.map(|it| match it.in_progress {
                true => lanes::Look::Running,
                false => lanes::Look::Unspent,
            }),
            unchecked: it.unchecked,
            write_off: match (it.untraceable, it.left_behind) {
                (true, _) => Some(WriteOff::OutOfReach),
                (_, true) => Some(WriteOff::LeftBehind),
                _ => None,
            },
            payout: match (it.paid_out, it.payout.is_rumoured) {
                (true, _) => PayoutState::Open(OpenPayout { counterfoil, renewed_in }),
                (_, true) => PayoutState::Rumoured,
                _ => PayoutState::None,
            },
            signs: PayoutSigns { claim, paid_to },
        }
    }
}

impl From<lanes::Lane> for Lane {
    fn from(it: lanes::Lane) -> Self {
        let OpenPayout { counterfoil, renewed_in } = it.open_payout().copied().unwrap_or_default();
        Self {
            ticket: it.ticket,
            born: it.born,
            own: it.own,
            carried: it.carried,
            incoming: it.incoming,
            held_for: it.held_for(),
            held_until: it.hold.and_then(|hold| hold.until),
            look: it.look.map(|it| Look { at: 0, in_progress: it == lanes::Look::Running }),
            unchecked: it.unchecked,
            is_anothers: it.is_anothers(),
            is_unmarked: it.origin == Origin::Unmarked,
            is_lead: it.is_lead(),
            untraceable: it.is_out_of_reach(),
            left_behind: it.is_left_behind(),
            paid_out: it.is_paid_out(),
            payout: PayoutNotes {
                is_rumoured: it.is_rumoured(),
                claim: it.signs.claim,
                paid_to: it.signs.paid_to,
                counterfoil,
                renewed_in,
            },
            used_at: 0,
            attempts: it.attempts,
        }
    }
}
