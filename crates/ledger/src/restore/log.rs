//! The end of a stopped node's log, which holds what it confirmed and also what no majority took.
//!
//! It matters only if the keepers' deposits are lost too, since a restore otherwise takes those in place of its own.

use quietmeter_ledger_core::keeping::Entry;
use quietmeter_ledger_core::state::Change;
use quietmeter_protocol::{Generation, Schedule};

/// Leaves out whatever would do harm if no majority took it, and is known elsewhere if one did. The
/// file's state has the switches up to the generation `held`.
pub fn safe_to_apply(log: Vec<Change>, mut held: Generation) -> Vec<Change> {
    // A switch is hurried only once it is committed.
    let hurried = log.iter().filter_map(|change| match change {
        Change::Hurry(epoch) => Some(*epoch),
        _ => None,
    });
    let hurried = hurried.max().unwrap_or_default();
    let switched = held;
    let is_committed =
        |schedule: &Schedule| schedule.newest() <= switched.max(schedule.of(hurried));
    let mut lacks_switch = false;
    let is_safe = |change: &Change| match change {
        // It would give a view that never was. The store nodes know the others.
        Change::Map(_) => false,
        // It may since have lapsed and been refunded. The keepers have the others.
        Change::Payouts(_) => false,
        // The new restore hears the keepers for itself.
        Change::Keeping(entry) => {
            matches!(entry, Entry::Kept(_) | Entry::OpenRoll(_) | Entry::CloseRoll | Entry::Seat(_))
        }
        // Tickets that were spent after its epoch could be spent again (K4). The store nodes know the others.
        Change::Notices(_, schedule) if !is_committed(schedule) => {
            lacks_switch = true;
            false
        }
        // Another notice of its number may have been committed. A switch brings its own along.
        Change::Notices(_, schedule) => {
            let is_a_switch = schedule.newest() > held;
            held = held.max(schedule.newest());
            is_a_switch
        }
        // It could begin that switch's epoch in the old generation.
        Change::Tick(_) | Change::Step(_) | Change::Date(..) if lacks_switch => false,
        _ => true,
    };
    log.into_iter().filter(is_safe).collect()
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::{Chain, Epoch};

    use super::*;

    fn switches(epochs: &[Epoch]) -> Change {
        let schedule = epochs.iter().try_fold(Schedule::default(), |all, it| all.then(*it));
        Change::Notices(Chain::default(), schedule.unwrap())
    }

    #[test]
    fn a_switch_that_is_not_known_to_be_committed_takes_the_later_ticks_with_it() {
        let log = || vec![Change::Tick(1), switches(&[5]), Change::Tick(2), Change::Checkpoint];
        assert!(safe_to_apply(log(), 0) == [Change::Tick(1), Change::Checkpoint]);
        let hurried = [log(), vec![Change::Hurry(5)]].concat();
        assert!(safe_to_apply(hurried.clone(), 0) == hurried);
    }

    #[test]
    fn a_notice_is_taken_only_with_its_switch() {
        let (before, after) = (|| switches(&[5]), || switches(&[5, 9]));
        let safe = safe_to_apply(vec![before(), after(), after(), Change::Hurry(9)], 1);
        assert!(safe == [after(), Change::Hurry(9)]);
    }

    #[test]
    fn hurrying_one_switch_says_nothing_for_the_next() {
        let (first, second, hurry) = (|| switches(&[5]), || switches(&[5, 6]), || Change::Hurry(5));
        for log in [vec![first(), hurry(), second()], vec![first(), second(), hurry()]] {
            assert!(safe_to_apply(log, 0) == [first(), hurry()]);
        }
    }
}
