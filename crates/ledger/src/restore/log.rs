//! The end of a stopped node's log, which holds what it confirmed and also what no majority took.

use quietmeter_ledger_core::keeping::Entry;
use quietmeter_ledger_core::state::Change;
use quietmeter_protocol::{Generation, Schedule};

/// The changes that a restore applies.
pub struct Safe {
    pub changes: Vec<Change>,
    /// Whether the lost ledger's time may have gone further than these changes take it.
    pub lacks_ticks: bool,
}

/// Leaves out whatever would do harm if no majority took it, and is known elsewhere if one did. The
/// file's state has the switches up to the generation `held`, and those up to `switched` are known to have
/// been committed.
pub fn safe_to_apply(log: Vec<Change>, mut held: Generation, switched: Generation) -> Safe {
    // A switch is hurried only once it is committed.
    let hurried = log.iter().filter_map(|change| match change {
        Change::Hurry(epoch) => Some(*epoch),
        _ => None,
    });
    let hurried = hurried.max().unwrap_or_default();
    let is_committed =
        |schedule: &Schedule| schedule.newest() <= switched.max(schedule.of(hurried));
    let (mut lacks_switch, mut lacks_ticks) = (false, false);
    let is_safe = |change: &Change| match change {
        // It would give a view that never was. The store nodes know the others.
        Change::Map(_) => false,
        // It may since have lapsed and been refunded. The keepers have the others.
        Change::Payouts(_) => false,
        // The new restore hears the keepers for itself.
        Change::Keeping(entry) => {
            matches!(entry, Entry::Kept(_) | Entry::OpenRoll(_) | Entry::CloseRoll)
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
        Change::Tick(_) | Change::Step(_) | Change::Date(..) if lacks_switch => {
            lacks_ticks = true;
            false
        }
        _ => true,
    };
    Safe { changes: log.into_iter().filter(is_safe).collect(), lacks_ticks }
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
        let safe = safe_to_apply(log(), 0, 0);
        assert!(safe.changes == [Change::Tick(1), Change::Checkpoint] && safe.lacks_ticks);
        let safe = safe_to_apply(log(), 0, 1);
        assert!(safe.changes == log() && !safe.lacks_ticks);
    }

    #[test]
    fn a_notice_is_taken_only_with_its_switch() {
        let (before, after) = (|| switches(&[5]), || switches(&[5, 9]));
        let safe = safe_to_apply(vec![before(), after(), after(), Change::Tick(1)], 1, 2);
        assert!(safe.changes == [after(), Change::Tick(1)] && !safe.lacks_ticks);
    }

    #[test]
    fn hurrying_one_switch_says_nothing_for_the_next() {
        let (first, second, hurry) = (|| switches(&[5]), || switches(&[5, 6]), || Change::Hurry(5));
        for log in [vec![first(), hurry(), second()], vec![first(), second(), hurry()]] {
            assert!(safe_to_apply(log, 0, 0).changes == [first(), hurry()]);
        }
    }
}
