//! How much a call reserves, and what the reserves of other calls mean for it.

use quietmeter_protocol::Money;

use super::{Busy, Job, Lane, LaneId, Lanes, Millis, Plan, Purpose, Scene, Status, elapsed};
use crate::limits;

/// What to reserve for `price` where its tier is too much, best first: the price rounded up to one
/// digit, then to two, and so on. A reserve is stored for a year, and the price itself is the length
/// of the prompt, by which the turns of one conversation could be picked out and put in order (P2).
pub fn round_reserves(price: Money, most: Money) -> impl Iterator<Item = Money> {
    let units = (0..=price.nanos().max(1).ilog10()).rev().map(|power| 10u64.pow(power));
    let rounded = units.filter_map(move |it| Money::from_nanos(price.nanos().next_multiple_of(it)));
    rounded.filter(move |reserve| *reserve <= most)
}

impl Lane {
    /// The most that its open spends can add to the charges for calls.
    fn reserved(&self) -> u64 {
        let calls = self.live_attempts().filter(|attempt| attempt.purpose.is_call());
        calls.map(|attempt| attempt.claim.reserve.nanos()).max().unwrap_or(0)
    }
}

impl Lanes {
    /// The reserves of the open calls in the lanes that `count`.
    pub fn reserved(&self, count: impl Fn(LaneId) -> bool) -> u64 {
        self.lanes.values().filter(|lane| count(lane.id())).map(Lane::reserved).sum()
    }

    /// For a call that has waited `since` then for open reserves: collects or takes back one that no
    /// process is attending to. Ignoring it will not do, since a relay may still deliver its spend.
    pub fn free_a_reserve(&self, since: Millis, scene: &Scene) -> Plan {
        let job = |lane: &Lane| {
            let look = Job::Look { lane: lane.id() };
            let is_new = lane.look.is_none_or(|look| look.at < since);
            match self.status(lane, scene) {
                Status::Open | Status::Promised | Status::Expired => {
                    (is_new || lane.is_due_a_look(scene)).then_some(look)
                }
                Status::Idle => lane.cancel(scene),
                _ => None,
            }
        };
        let open = self.lanes.values().filter(|it| it.reserved() > 0 && !it.is_resting(scene));
        let freed = || open.into_iter().find_map(job).map_or(Plan::Wait, Plan::from);
        self.catch_up(scene).unwrap_or_else(freed)
    }

    /// Whether a call that has waited `since` then could have `reserve`, within `room`, once those
    /// that overtook it have ended. If it could not, holding back later calls would not help it.
    pub fn is_overtaken(&self, reserve: Money, room: u64, since: Millis, scene: &Scene) -> bool {
        let stays = |lane: &&Lane| {
            lane.live_attempts().any(|attempt| {
                let is_long = elapsed(attempt.at, scene.now) > limits::LONG_CALL;
                let is_running =
                    matches!(scene.busy.get(&lane.id()), Some(Busy::Paying | Busy::Elsewhere));
                attempt.purpose == Purpose::Signed || is_running && (attempt.at < since || is_long)
            })
        };
        let current = self.lanes.values().filter(|lane| lane.is_current(scene));
        let (held, coming): (Vec<_>, Vec<_>) = current.partition(stays);
        let reserved: u64 = held.into_iter().map(Lane::reserved).sum();
        let funds: u64 = coming.into_iter().map(Lane::value).sum();
        reserve.nanos() <= funds.min(room.saturating_sub(reserved))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::money;

    #[test]
    fn a_reserve_has_no_more_digits_than_its_limit_forces() {
        let best = |most| round_reserves(money(121_345), money(most)).next().map(Money::nanos);
        let limits = [999_999, 199_999, 125_000, 121_345, 121_344];
        assert_eq!(
            limits.map(best),
            [Some(200_000), Some(130_000), Some(122_000), Some(121_345), None]
        );
    }
}
