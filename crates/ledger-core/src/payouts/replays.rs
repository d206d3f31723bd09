//! W7: billing's own records, for a ledger that has lost its lists.
//!
//! Billing replays a redemption that got no answer too. If that never arrived, and the lost ledger could
//! close the payout without billing, its wallet may have had the money back. No record tells which, so such
//! a voucher is neither paid nor refunded until billing says.

use std::io;

use super::{AppendStubs, Now, Pause, Payouts, Stub, Unpaid, Verdict, Voider, VoucherRefusal};

/// They are part of every keeper's record. A few are enough to stop whoever has overlooked the refusals.
const UNDECIDED: usize = 32;

impl Payouts {
    /// It may have been paid already, so the limit does not apply.
    pub(super) fn replay(
        &mut self,
        stub: &Stub,
        is_confirmed: bool,
        now: Now,
        to: &mut impl AppendStubs,
    ) -> io::Result<Verdict> {
        let may_have_returned = stub.generation < now.generation || now.has_old_payouts;
        Ok(match self.repeat(stub, to)? {
            Some(repeat) => repeat,
            None if self.pause != Some(Pause::Restored) => Err(VoucherRefusal::NotReplaying),
            None if stub.generation < self.first_unended(now) => Err(VoucherRefusal::Lapsed),
            None if may_have_returned && !is_confirmed => {
                if self.undecided.len() < UNDECIDED && !self.undecided.contains(&stub.id) {
                    self.undecided.push(stub.id);
                }
                Err(VoucherRefusal::InDoubt)
            }
            None => self.record(stub, now, to)?,
        })
    }

    pub(super) fn replay_void(
        &mut self,
        unpaid: &Unpaid,
        now: Now,
        to: &mut impl AppendStubs,
    ) -> io::Result<Verdict> {
        match self.repeated_void(&unpaid.id, to)? {
            Some(repeat) => Ok(repeat),
            None if self.pause == Some(Pause::Restored) => {
                self.record_void(&Stub::void(Voider::Billing, unpaid), now, to)
            }
            None => Ok(Err(VoucherRefusal::NotReplaying)),
        }
    }
}
