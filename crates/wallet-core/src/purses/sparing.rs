//! A call that may stay open for long locks little more than it can spend (F25).
//!
//! It could otherwise hold all the money for ten minutes, and an MCP tool may be waiting for the very call that lacks it.

use std::time::Duration;

use quietmeter_protocol::Money;

use super::lanes::{Lane, Place};
use super::note::money;
use super::{Key, Mark, Purpose, Purses};
use crate::money::round_reserves;

/// Beyond its price, such a call's reserve takes at most this fraction of what is left. So does its lane.
const SHARE: u64 = 8;
/// A lane's excess is split off only if it pays for so many merges.
const LEAST_CHANGE: u64 = 4;
/// A tool that has failed is refunded a moment after its app hears of that, so a call waits this long before it is refused.
pub(super) const REFUND_TIME: Duration = Duration::from_secs(2);

/// How a call holds its lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Tenure {
    /// It ends by itself, and most of its reserve comes back.
    #[default]
    Brief,
    /// It may stay open for as long as its app likes, as a session or a feed does.
    Long,
    /// Likewise, and it may wait for other calls of this wallet, as an MCP tool does. So none waits for its price.
    Nesting,
}

/// What a call that is not [brief](Tenure::Brief) reserves, where `room` is all that calls can still reserve.
pub fn sparing_reserve(price: Money, tier: Money, room: Money) -> Money {
    let Some(left) = room.checked_sub(price) else { return tier };
    let most = money(price.nanos() + left.nanos() / SHARE);
    if tier <= most { tier } else { round_reserves(price, most).next().unwrap_or(price) }
}

impl Purses {
    /// All that no call has reserved, in this device's purses and others'.
    fn unreserved(&self) -> u64 {
        let counts = |place| !matches!(place, Place::Loose | Place::Stray | Place::Payout);
        let own = self.lanes.places().filter(|it| counts(it.0)).map(|it| it.1.value);
        let all: u64 = own.chain(self.others().map(|it| it.1.most)).sum();
        all.saturating_sub(self.lanes.reserved())
    }

    /// Lowers the reserves of such calls, if their tiers would take much of the money or of today's cap.
    pub(super) fn spare_the_rest(&mut self) {
        for need in self.calls.needs() {
            while let Some((id, call)) = self.calls.oldest(need)
                && call.demand.tenure != Tenure::Brief
            {
                let under_the_cap = self.scene.room.nanos().saturating_sub(self.lanes.reserved());
                let room = money(self.unreserved().min(under_the_cap));
                let reserve = sparing_reserve(call.demand.price, call.reserve, room);
                if reserve == call.reserve {
                    break;
                }
                self.calls.enqueue(id, reserve, reserve.nanos() + self.scene.cost(0));
            }
        }
    }

    /// What a lane may hold beyond `need`, if the next call of that need is such a one.
    fn most_excess(&self, need: u64) -> Option<u64> {
        self.calls.oldest(need).filter(|it| it.1.demand.tenure != Tenure::Brief)?;
        Some(self.unreserved().saturating_sub(need + self.lanes.locked_in_vain()) / SHARE)
    }

    /// The largest lane to open for that call. One that could not pay for a second is exact.
    pub(super) fn sparing_size(&self, need: u64) -> Option<u64> {
        let excess = self.most_excess(need)?;
        Some(if excess < need { need } else { need + excess - excess / 4 })
    }

    /// Whether that call should have a part of this lane, and can.
    pub(super) fn is_too_large(&self, key: Key, need: u64) -> bool {
        let (lane, least) = (&self.lanes[key], LEAST_CHANGE * self.scene.merge_cost());
        self.most_excess(need).is_some_and(|most| lane.value() - need > most.max(least))
            && self.room_in(lane.place) > 0
    }

    /// Splits that part off.
    pub(super) fn carve(&mut self, key: Key, need: u64) {
        let size = self.lane_size(need).min(self.lanes[key].value() - self.scene.cost(1));
        self.split(key, Purpose::Split, (1, size), Mark::SamePurse).yields = (need, 1);
    }

    /// The part of a lane that no waiting call may count on, since a running tool will be charged that.
    pub(super) fn tools_price(&self, lane: &Lane) -> u64 {
        lane.live.call.and_then(|id| self.calls.tools.get(&id)).map_or(0, |it| it.nanos())
    }

    /// The same for all lanes.
    pub(super) fn tools_prices(&self) -> u64 {
        self.calls.tools.values().map(|it| it.nanos()).sum()
    }
}
