//! The rules K5 and K6 as constraints: what a gate passes from one generation to the next.
//!
//! The refund key in this statement is the *previous* generation's, and may be in a thief's hands.
//! So nothing here may rest on a signature alone: the leaf caps the credit, and the gate's nullifier
//! lets the leaf count once. The gateway requires that `floor` is the switch's epoch.

use quietmeter_credit::{TicketId, pack};
use quietmeter_protocol::{Epoch, Money};

use super::{Opened, Statement, Values, bound, leaf_under, public_inputs, ranged, solvent};
use crate::gadgets::{Gadgets, one, zero};
use crate::system::System;

impl Statement {
    pub(super) fn bridge<S: System>(&self, cs: &mut S, values: &Values) {
        let [root, epoch, floor, nullifier, salt, state, reserve, _digest] =
            public_inputs(cs, values.public);
        let secret = cs.variable(values.secret);

        // With a second reading of the number, the leaf would have a second lane, and a second gate.
        cs.begin("K5", "leaf's ticket in range");
        let fields = ranged(cs, values.ticket, TicketId::WIDTHS);
        let funds = pack(fields.clone(), TicketId::WIDTHS);
        let [_index, lane, opened] = fields;
        let amount = leaf_under(cs, &root, &secret, &funds, &values.deposit);

        // A later leaf is credited by the new generation's own statement.
        cs.begin("K6", "leaf opened before the switch");
        cs.bits(&(floor.clone() - opened - one()), Epoch::BITS as usize);
        cs.begin("K6", "switch not after the epoch");
        cs.bits(&(epoch - floor.clone()), Epoch::BITS as usize);
        let gate = pack([zero(), lane, floor], TicketId::WIDTHS);

        let source = cs.variable(values.source);
        let Opened { sent, to, .. } =
            self.open(cs, "K6", &secret, &source, &one(), &values.transferred);
        cs.begin("K6", "addressed to the gate");
        cs.equal(&to, &gate);
        cs.begin("K6", "at most the leaf");
        cs.bits(&(amount - sent.clone()), Money::BITS as usize);

        let written = solvent(cs, sent, reserve, values);
        bound(cs, secret, gate, written, [nullifier, salt, state]);
    }
}
