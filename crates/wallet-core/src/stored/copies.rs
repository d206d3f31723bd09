//! Which of several copies of the state to go on from.

use quietmeter_protocol::Epoch;

use crate::stored::State;

/// The store forgets spends by their epoch, so that comes first. Releases up to 0.3.0 counted no saves.
pub fn recency(state: &State) -> impl Ord + use<> {
    (state.lanes.progress(), state.saves, state.history.extent())
}

/// The place of the best of `copies`, or of the first among equals.
///
/// That is the most recent, unless it has lost credit that an older one can still follow.
pub fn best(copies: &[&State], lifetime: Epoch) -> Option<usize> {
    let epoch = copies.iter().map(|copy| copy.deposits.epoch()).max()?;
    let lost = |at: usize| copies[at].lanes.lost_by(epoch, lifetime);
    let places = || (0..copies.len()).rev();
    let newest = places().max_by_key(|at| recency(copies[*at]))?;
    // A copy that is itself too old has lost nothing only because it has not looked yet.
    let has_more =
        |at: &usize| lost(*at) < lost(newest) && copies[*at].lanes.is_alive_in(epoch, lifetime);
    let rank = |at: &usize| (std::cmp::Reverse(lost(*at)), recency(copies[*at]));
    Some(places().filter(has_more).max_by_key(rank).unwrap_or(newest))
}

#[cfg(test)]
mod tests {
    use quietmeter_credit::TicketId;
    use quietmeter_credit::tree::Frontier;
    use quietmeter_protocol::Money;

    use super::*;
    use crate::deposits::Mark;

    const LIFETIME: Epoch = 365;

    /// A state of `epoch`, with a lane of so many nano-dollars from each of some epochs.
    fn state(epoch: Epoch, saves: u64, lanes: &[(Epoch, u64)]) -> State {
        let mut state = State::new(&Mark { epoch, frontier: Frontier::default() });
        for (born, amount) in lanes {
            state.lanes.deposit(TicketId::first(*born, 0), Money::from_nanos(*amount).unwrap());
        }
        State { saves, ..state }
    }

    #[test]
    fn the_later_save_wins_unless_it_has_lost_what_an_earlier_one_can_follow() {
        let [morning, evening] = [1, 2].map(|saves| state(400, saves, &[(400, 100)]));
        assert_eq!(best(&[&morning, &evening, &evening], LIFETIME), Some(1));
        let topped_up = state(410, 9, &[(1, 100), (410, 1)]);
        assert_eq!(best(&[&topped_up, &morning, &evening], LIFETIME), Some(2));
        for too_old in [state(1, 1, &[]), state(1, 1, &[(1, 50)])] {
            assert_eq!(best(&[&too_old, &topped_up], LIFETIME), Some(1));
        }
    }
}
