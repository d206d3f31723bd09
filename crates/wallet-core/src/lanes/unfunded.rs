//! Lanes whose deposits a restored ledger has lost. They are kept apart from every plan, since they
//! cannot be proved, and are never deleted, since billing may send the deposit again.

use quietmeter_credit::TicketId;
use quietmeter_protocol::Money;

use super::{Lane, Lanes};

impl Lane {
    /// Whether it can be proved under the leaf of the deposit to `funded` (C1, K6).
    fn fits(&self, funded: TicketId) -> bool {
        match self.is_gate() {
            true => funded.gate(self.born) == Some(self.ticket),
            false => !self.is_deposit() || funded == self.ticket,
        }
    }
}

impl Lanes {
    /// Sets aside the lanes that need a `lost` deposit's leaf, and takes back those that have one again.
    /// A spend from before the loss may have been accepted, so such a lane is looked up first.
    pub(crate) fn fit_to(&mut self, leaves: &[(TicketId, Money)], lost: &[TicketId]) {
        for mut lane in std::mem::take(&mut self.unfunded) {
            if let Some((_, amount)) = leaves.iter().find(|(funded, _)| *funded == lane.ticket) {
                lane.own = *amount;
            }
            self.lanes.insert(lane.id(), lane);
        }
        let is_unfunded = |lane: &Lane| {
            lost.iter().any(|funded| lane.fits(*funded))
                && !leaves.iter().any(|(funded, _)| lane.fits(*funded))
                && !(lane.unchecked || lane.may_be_claimed() || lane.is_paid_out())
        };
        let unfunded = self.lanes.extract_if(.., |_, lane| is_unfunded(lane));
        self.unfunded = unfunded.map(|(_, lane)| lane).collect();
    }

    /// What they hold, in nano-dollars.
    pub fn unfunded(&self) -> u64 {
        self.unfunded.iter().map(Lane::value).sum()
    }

    /// The same, without the deposits that have not been spent from.
    pub fn stranded(&self) -> u64 {
        self.unfunded.iter().filter(|it| !it.is_deposit()).map(Lane::value).sum()
    }
}
