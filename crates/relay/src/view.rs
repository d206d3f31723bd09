//! Which of the versions that gateways offer is the one that every wallet is shown (R5).
//!
//! Gateways lag behind each other, and a provider might change its answer with each fetch so as to
//! sort wallets by when they read. So a view moves forwards freely, and any other way only rarely.
//! Nothing here has a clock or a socket.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quietmeter_protocol::Head;
use quietmeter_seal::SealingKey;

use crate::limits;

/// Signed heads, end to end, that have been checked.
#[derive(Clone)]
pub struct Heads {
    pub bytes: Bytes,
    pub newest: Head,
}

/// Who offers some heads.
#[derive(Clone, Copy, PartialEq)]
pub enum Witness {
    /// A gateway that says that the ledger has lately confirmed them.
    Current,
    /// Another of the relay's own.
    Usual,
    /// Another that stands in for those, since none of them answers.
    StandIn,
    /// Any other. Its heads may be from before a restore, which can look later than the true ones.
    Spare,
}

/// A signed document whose number only rises.
#[derive(Clone, Copy)]
pub enum List {
    Relays,
    Homes,
}

struct Shown<T> {
    value: T,
    since: Instant,
    /// When a gateway last offered it.
    confirmed: Instant,
}

/// How an offer stands to what is shown.
enum Order {
    Same,
    Later,
    /// It is taken once what is shown has gone unconfirmed for this long.
    Other(Duration),
}

fn offer<T>(
    shown: &mut Option<Shown<T>>,
    value: T,
    now: Instant,
    order: impl FnOnce(&T, &Shown<T>) -> Order,
) -> bool {
    if let Some(shown) = shown {
        match order(&value, shown) {
            Order::Later => {}
            Order::Other(patience) if now.duration_since(shown.confirmed) >= patience => {}
            Order::Other(_) => return false,
            Order::Same => {
                shown.confirmed = now;
                return false;
            }
        }
    }
    *shown = Some(Shown { value, since: now, confirmed: now });
    true
}

/// Each `offer_` method takes a version whose signature has been checked, and returns whether that
/// is to be shown from now on.
#[derive(Default)]
pub struct View {
    heads: Option<Shown<Head>>,
    /// The heads that have lately been called current, and when, oldest first.
    current: VecDeque<(Head, Instant)>,
    key: Option<Shown<SealingKey>>,
    /// Each key that is taken out of turn puts this later.
    breaks_paid_off: Option<Instant>,
    /// With the number of the key that vouches for them.
    prices: Option<Shown<(u64, Bytes)>>,
    /// The number of each [`List`].
    lists: [Option<u64>; 2],
}

impl View {
    pub fn offer_heads(&mut self, newest: Head, witness: Witness, now: Instant) -> bool {
        while self.current.pop_front_if(|(_, at)| now - *at >= limits::CURRENT_TIME).is_some() {}
        match witness {
            Witness::Current => self.current.push_back((newest, now)),
            // The ledger may have just gone down, and these must not go unconfirmed.
            Witness::Usual if self.current.iter().any(|(head, _)| *head == newest) => {}
            _ if !self.current.is_empty() => return false,
            Witness::Usual | Witness::StandIn => {}
            // While the ledger is down, it may keep what wallets have already seen.
            Witness::Spare if self.shows_heads(&newest) => {}
            Witness::Spare => return false,
        }
        offer(&mut self.heads, newest, now, |offered, shown| match offered {
            _ if *offered == shown.value => Order::Same,
            _ if offered.may_follow(&shown.value) => Order::Later,
            _ => Order::Other(limits::BREAK_TIME),
        })
    }

    /// Whether calls should avoid a gateway that has offered `newest`, for which it was `asked` then.
    /// Only current heads can put it behind, or one that a restore left out would draw all calls.
    pub fn is_behind(
        &self,
        newest: &Head,
        witness: Witness,
        was_behind: bool,
        asked: Instant,
    ) -> bool {
        let lacks = |head: &Head| newest.order() < head.order();
        let stays = was_behind && witness != Witness::Current;
        self.current.iter().any(|(head, at)| *at + limits::BEHIND_TIME <= asked && lacks(head))
            || stays && self.heads.as_ref().is_some_and(|shown| lacks(&shown.value))
    }

    pub fn is_confirmed(&self, now: Instant) -> bool {
        let times =
            [self.heads.as_ref().map(|it| it.confirmed), self.key.as_ref().map(|it| it.confirmed)];
        times.into_iter().all(|at| at.is_some_and(|at| now - at < limits::UNCONFIRMED_TIME))
    }

    pub fn shows_heads(&self, newest: &Head) -> bool {
        self.heads.as_ref().is_some_and(|shown| shown.value == *newest)
    }

    pub fn offer_key(&mut self, key: SealingKey, period: Duration, now: Instant) -> bool {
        let paid_off = &mut self.breaks_paid_off;
        let owed = paid_off.map_or(Duration::ZERO, |at| at.saturating_duration_since(now));
        offer(&mut self.key, key, now, |offered, shown| match offered {
            _ if *offered == shown.value => Order::Same,
            _ if now - shown.since >= period / 2
                && offered.may_follow(&shown.value, now - shown.since, period) =>
            {
                Order::Later
            }
            // The relay started late in a period, or the whole ledger has restarted and gateways may
            // no longer open what is shown.
            _ if offered.number() > shown.value.number()
                && owed <= limits::BREAK_TIME * (limits::KEY_BREAKS - 1) =>
            {
                *paid_off = Some(now + owed + limits::BREAK_TIME);
                Order::Later
            }
            _ => Order::Other(limits::BREAK_TIME),
        })
    }

    /// Only prices under the key that is shown are taken, so they change no faster than keys do, or
    /// than [`limits::PRICES_TIME`] allows.
    pub fn offer_prices(&mut self, key: &SealingKey, signed: Bytes, now: Instant) -> bool {
        self.key.as_ref().is_some_and(|shown| shown.value == *key)
            && offer(
                &mut self.prices,
                (key.number(), signed),
                now,
                |offered, shown| match offered {
                    _ if *offered == shown.value => Order::Same,
                    _ if offered.0 != shown.value.0 => Order::Later,
                    _ => Order::Other(limits::PRICES_TIME),
                },
            )
    }

    pub fn offer_list(&mut self, list: List, number: u64) -> bool {
        let shown = &mut self.lists[list as usize];
        let is_later = Some(number) > *shown;
        *shown = Some(number).max(*shown);
        is_later
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::{DeploymentId, HeadKey, Root};
    use quietmeter_seal::KeySecret;

    use super::Witness::*;
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn head(height: u64, root: u64) -> Head {
        Head { height, root: Root(root.into()), size: height, epoch: 1, checkpoint: 0, ahead: 0 }
    }

    fn key(number: u64) -> SealingKey {
        let (head_key, id) = (HeadKey::from_seed(&[1; 32]), DeploymentId([2; 32]));
        let secret = KeySecret::generate(number, 99, &head_key, &id);
        SealingKey::verify(secret.document(), &id, &head_key.public()).unwrap()
    }

    fn clock() -> impl Fn(u64) -> Instant {
        let start = Instant::now();
        move |seconds| start + Duration::from_secs(seconds)
    }

    #[test]
    fn heads_go_back_or_sideways_only_once_no_gateway_shows_the_present_ones() {
        let (mut view, at) = (View::default(), clock());
        assert!(
            view.offer_heads(head(1, 10), Usual, at(0))
                && view.offer_heads(head(2, 20), Usual, at(0))
        );
        assert!(!view.offer_heads(head(2, 20), Usual, at(20)));
        for other in [head(1, 10), head(2, 21)] {
            assert!(!view.offer_heads(other, Usual, at(49)));
        }
        assert!(view.offer_heads(head(1, 10), Usual, at(50)));
    }

    #[test]
    fn a_current_spare_gives_the_heads_and_takes_the_calls_of_a_gateway_that_is_cut_off() {
        let (mut view, at, [old, new]) = (View::default(), clock(), [head(1, 10), head(2, 20)]);
        assert!(view.offer_heads(old, Current, at(0)) && !view.offer_heads(new, Spare, at(0)));
        assert!(view.offer_heads(new, Current, at(1)));
        assert_eq!([2, 3].map(|it| view.is_behind(&old, Current, false, at(it))), [false, true]);
        // Then the ledger goes down.
        for second in 2..99 {
            assert!(
                !view.offer_heads(old, Usual, at(second))
                    && view.is_behind(&old, Usual, true, at(second))
            );
            assert!(!view.offer_heads(new, Spare, at(second)));
        }
        assert!(!view.is_behind(&new, Usual, true, at(99)));
    }

    #[test]
    fn a_spare_that_missed_a_restore_neither_keeps_its_heads_shown_nor_brings_them_back() {
        let (mut view, at, [restored, lost]) =
            (View::default(), clock(), [head(1, 10), head(9, 90)]);
        assert!(view.offer_heads(lost, Current, at(0)));
        for second in 1..99 {
            assert_eq!(view.offer_heads(restored, Current, at(second)), second == 30);
            assert!([Spare, StandIn].iter().all(|it| !view.offer_heads(lost, *it, at(second))));
            assert!(second < 4 || !view.is_behind(&restored, Current, true, at(second)));
        }
        assert!(!view.offer_heads(lost, Spare, at(999)) && view.shows_heads(&restored));
    }

    /// A head has no date, so the lost ones look like successors of the restored.
    #[test]
    fn nor_does_one_of_its_own_gateways_that_missed_a_restore() {
        let (mut view, at, [restored, lost]) =
            (View::default(), clock(), [head(1, 10), head(9, 90)]);
        for second in 0..99 {
            view.offer_heads(lost, Usual, at(second));
            view.offer_heads(restored, Current, at(second));
        }
        assert!(view.shows_heads(&restored), "the lost heads are still shown");
    }

    #[test]
    fn a_provider_that_offers_a_new_key_at_each_fetch_gets_one_shown_in_half_a_minute() {
        let (mut view, at) = (View::default(), clock());
        let shown = (0..100).filter(|second| view.offer_key(key(5 * second), HOUR, at(*second)));
        assert_eq!(shown.collect::<Vec<_>>(), [0, 1, 2, 3, 31, 61, 91]);
    }

    #[test]
    fn nor_does_it_help_to_number_those_keys_one_after_another() {
        let (mut view, at) = (View::default(), clock());
        let shown = (0..100).filter(|second| view.offer_key(key(*second), HOUR, at(*second)));
        assert_eq!(shown.collect::<Vec<_>>(), [0, 1, 2, 3, 31, 61, 91]);
    }

    #[test]
    fn a_turn_just_after_the_start_and_then_a_restart_of_the_ledger_are_followed_at_once() {
        let (mut view, at) = (View::default(), clock());
        assert!(view.offer_heads(head(1, 10), Usual, at(0)));
        for (number, second) in [(7, 0), (8, 1), (90, 2)] {
            assert!(view.offer_key(key(number), HOUR, at(second)));
        }
        assert!(view.is_confirmed(at(4)) && !view.is_confirmed(at(5)));
    }

    #[test]
    fn prices_follow_the_key_and_do_not_flicker_during_a_change() {
        let (mut view, at, [first, second]) = (View::default(), clock(), [key(1), key(2)]);
        assert!(view.offer_key(first.clone(), HOUR, at(0)));
        assert!(!view.offer_prices(&second, "a".into(), at(0)));
        assert!(view.offer_prices(&first, "a".into(), at(0)));
        for second in 1..9 {
            assert!(!view.offer_prices(&first, "b".into(), at(second)));
            assert!(!view.offer_prices(&first, "a".into(), at(second)));
        }
        assert!(view.offer_prices(&first, "b".into(), at(10)));
        assert!(view.offer_key(second.clone(), HOUR, at(10)));
        assert!(view.offer_prices(&second, "b".into(), at(10)));
        assert!(!view.offer_key(first, HOUR, at(11)));
    }

    #[test]
    fn the_list_of_relays_never_goes_back() {
        let mut view = View::default();
        assert_eq!(
            [0, 7, 7, 6, 8].map(|it| view.offer_list(List::Relays, it)),
            [true, true, false, false, true]
        );
    }
}
