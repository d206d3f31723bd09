//! The key that requests are sealed to, and the check that it turns as everyone's does (R4).
//!
//! A gateway sees which key a request names. So the wallet takes the newest that is on offer, when
//! it fetches heads, and never clings to one that others may lack. No clock or socket is used here.

use std::sync::Arc;
use std::time::Duration;

use quietmeter_protocol::Epoch;
use quietmeter_seal::SealingKey;

use crate::limits;
use crate::{Millis, elapsed};

pub struct Keyring {
    period: Duration,
    held: Option<Held>,
    /// The latest that any head has shown.
    epoch: Epoch,
    /// When it was seen to rise.
    epoch_turns: Vec<Millis>,
    breaks: Vec<Break>,
}

/// Too many keys have come out of turn.
pub struct KeyBreaks;

/// A key came that did not follow from the one before.
struct Break {
    at: Millis,
    between: [SealingKey; 2],
}

struct Held {
    key: Arc<SealingKey>,
    first_seen: Millis,
    /// When it was last on offer, unless it has been refused since.
    confirmed: Option<Millis>,
    /// Whether it has been reported for not turning.
    is_overdue: bool,
    /// The number of the key before it.
    earlier: Option<u64>,
    /// The first key of the run that has led to this one in order, and its first sight.
    turned_from: Option<(Arc<SealingKey>, Millis)>,
}

impl Keyring {
    pub fn new(period: Duration) -> Self {
        Self { period, held: None, epoch: 0, epoch_turns: Vec::new(), breaks: Vec::new() }
    }

    /// The key, if gateways are sure to open it still.
    pub fn current(&self, now: Millis) -> Option<Arc<SealingKey>> {
        let held = self.held.as_ref().filter(|held| !self.is_stale(&held.key))?;
        (elapsed(held.confirmed?, now) < self.period / 2).then(|| held.key.clone())
    }

    pub fn saw_epoch(&mut self, epoch: Epoch, now: Millis) {
        self.epoch_turns.retain(|at| elapsed(*at, now) < self.period);
        if (1..epoch).contains(&self.epoch) {
            self.epoch_turns.push(now);
        }
        self.epoch = self.epoch.max(epoch);
    }

    /// Whether heads have shown that `key` was replaced. Whoever still offers it may have stolen it.
    pub fn is_stale(&self, key: &SealingKey) -> bool {
        key.last_epoch() < self.epoch
    }

    /// For when a gateway is said not to know the key.
    pub fn doubt(&mut self) {
        self.held.iter_mut().for_each(|held| held.confirmed = None);
    }

    /// Whether prices that were signed in the period of key `number` are of the present.
    pub fn is_recent(&self, number: u64) -> bool {
        let is_near = |held: &Held| held.key.number().abs_diff(number) <= 1;
        self.held.as_ref().is_some_and(|held| is_near(held) || held.earlier == Some(number))
    }

    /// Takes the newest of `offered`, which is not empty. Returns the key to use, and anything odd.
    pub fn adopt(
        &mut self,
        offered: Vec<SealingKey>,
        now: Millis,
    ) -> (Arc<SealingKey>, Option<&'static str>) {
        let is_held = |key: &SealingKey| self.held.as_ref().is_some_and(|held| *held.key == *key);
        let newest = offered.iter().max_by_key(|key| (key.number(), is_held(key)));
        let newest = newest.expect("a key is on offer");
        let has_a_twin = offered.iter().any(|key| key.number() == newest.number() && key != newest);
        let mut oddity = has_a_twin.then_some(
            "relays show different sealing keys under one number, which lets the provider tell \
             their users apart",
        );
        let mut turned_from = None;
        if let Some(held) = &mut self.held {
            let age = elapsed(held.first_seen, now);
            let lags = newest.number().checked_add(1) == Some(held.key.number());
            if *newest == *held.key || lags && age < limits::KEY_LAG {
                held.confirmed = Some(now);
                if age > 3 * self.period && !std::mem::replace(&mut held.is_overdue, true) {
                    oddity = Some(
                        "the sealing key should have been replaced long ago: either the provider's \
                         ledger is down, or the relay is offering an old key, which it may have stolen",
                    );
                }
                return (held.key.clone(), oddity);
            }
            // One turn may come at any moment, so only a run of them shows the pace.
            let last = (held.key.clone(), held.first_seen);
            let follows = |(key, seen): &(Arc<_>, _)| {
                newest.may_follow(key, elapsed(*seen, now), self.period)
            };
            if follows(&last) && held.turned_from.iter().all(follows) {
                turned_from = held.turned_from.take().or(Some(last));
            } else {
                // A relay that is cut off sends the wallet to and fro, which shows it no more keys.
                let between = [(*held.key).clone(), newest.clone()];
                let is_counted = self.breaks.iter().any(|it| {
                    elapsed(it.at, now) < self.period
                        && between.iter().all(|key| it.between.contains(key))
                });
                if !is_counted {
                    self.breaks.push(Break { at: now, between });
                }
                oddity = Some(
                    "the sealing key has changed out of turn: either the provider has restarted \
                     its ledger, or it is sorting its users by their keys",
                );
            }
        }
        let (key, earlier) = (Arc::new(newest.clone()), self.held.take().map(|it| it.key.number()));
        let (first_seen, confirmed) = (now, Some(now));
        self.held = Some(Held {
            key: key.clone(),
            first_seen,
            confirmed,
            is_overdue: false,
            earlier,
            turned_from,
        });
        (key, oddity)
    }

    /// A ledger seldom restarts, so keys that keep changing out of turn stop paid calls.
    /// Where periods are short, turns alone sort users as finely, so breaks count for one period.
    pub fn check(&mut self, now: Millis) -> Result<(), KeyBreaks> {
        self.breaks.retain(|it| elapsed(it.at, now) < self.period);
        // Emergency switches cut epochs short, and the ledger then turns a key early that has reached
        // its last. Each epoch explains one such turn, and costs every user some of their credit's life.
        let early = self.breaks.iter().filter(|it| it.between[0].last_epoch() <= self.epoch);
        let unexplained = self.breaks.len() - early.count().min(self.epoch_turns.len());
        if unexplained > limits::KEY_BREAKS { Err(KeyBreaks) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::{DeploymentId, HeadKey};
    use quietmeter_seal::KeySecret;

    use super::*;

    const HOUR: Millis = 3_600_000;

    fn key(number: u64) -> SealingKey {
        let (signer, id) = (HeadKey::from_seed(&[1; 32]), DeploymentId([2; 32]));
        let secret = KeySecret::generate(number, 99, &signer, &id);
        SealingKey::verify(secret.document(), &id, &signer.public()).unwrap()
    }

    fn holding(key: &SealingKey) -> Keyring {
        let mut keys = Keyring::new(Duration::from_millis(HOUR));
        keys.adopt(vec![key.clone()], 0);
        keys
    }

    fn offer(keys: &mut Keyring, offered: &[&SealingKey], now: Millis) -> (u64, bool) {
        let (key, oddity) = keys.adopt(offered.iter().copied().cloned().collect(), now);
        (key.number(), oddity.is_some())
    }

    #[test]
    fn a_turn_a_lagging_relay_and_a_long_sleep_are_not_odd() {
        let (old, new) = (key(7), key(8));
        let mut keys = holding(&old);
        assert_eq!(offer(&mut keys, &[&old, &new], 1000), (8, false));
        assert_eq!(offer(&mut keys, &[&old], 11_000), (8, false));
        assert!(keys.current(HOUR / 2).is_some() && keys.current(HOUR).is_none());
        assert_eq!(offer(&mut keys, &[&key(32)], 24 * HOUR), (32, false));
        assert_eq!([8, 9, 30, 31].map(|it| keys.is_recent(it)), [true, false, false, true]);
    }

    #[test]
    fn a_key_that_others_lack_is_noticed_and_not_kept() {
        let public = key(7);
        for own in [key(7), key(8), key(1000)] {
            let mut keys = holding(&own);
            assert_eq!(offer(&mut keys, &[&public], 20_000), (7, true));
            assert_eq!(*keys.current(20_000).unwrap(), public);
        }
        assert_eq!(offer(&mut holding(&public), &[&public, &key(7)], 1), (7, true));
    }

    #[test]
    fn keys_that_turn_too_fast_are_noticed_though_each_has_the_next_number() {
        for (gap, odd) in [(HOUR, [false; 4]), (10_000, [false, true, false, true])] {
            let mut keys = holding(&key(0));
            assert_eq!([1, 2, 3, 4].map(|it| offer(&mut keys, &[&key(it)], (it - 1) * gap).1), odd);
        }
    }

    #[test]
    fn so_are_keys_that_turn_in_quick_pairs() {
        let mut keys = holding(&key(0));
        let at = [10_000, HOUR / 2 + 20_000, HOUR / 2 + 30_000];
        let odd = [1, 2, 3].map(|it| offer(&mut keys, &[&key(it)], at[it as usize - 1]).1);
        assert_eq!(odd, [false, false, true]);
    }

    #[test]
    fn a_key_that_never_turns_is_reported_once_and_given_up_when_heads_pass_it() {
        let key = key(7);
        let mut keys = holding(&key);
        let odd = [2, 4, 5].map(|hours| offer(&mut keys, &[&key], hours * HOUR).1);
        assert_eq!(odd, [false, true, false]);
        keys.saw_epoch(key.last_epoch(), 0);
        assert!(keys.current(5 * HOUR).is_some());
        keys.saw_epoch(key.last_epoch() + 1, 0);
        keys.saw_epoch(1, 0);
        assert!(keys.current(5 * HOUR).is_none() && keys.is_stale(&key));
    }

    #[test]
    fn a_fourth_break_in_a_period_stops_calls_until_the_first_is_a_period_old() {
        let mut keys = holding(&key(0));
        for count in 1..=4 {
            assert!(keys.check(count).is_ok());
            offer(&mut keys, &[&key(100 * count)], count);
        }
        assert!(keys.check(HOUR).is_err() && keys.check(HOUR + 1).is_ok());
    }

    /// One relay is cut off with an old key, and now and then it is the only one that answers.
    #[test]
    fn going_to_and_fro_between_two_keys_is_reported_but_counts_once() {
        let (old, new) = (key(7), key(9));
        let mut keys = holding(&new);
        for second in 1..=8 {
            let shown = if second % 2 == 1 { &old } else { &new };
            assert_eq!(offer(&mut keys, &[shown], 1000 * second), (shown.number(), true));
            assert!(keys.check(1000 * second).is_ok(), "stopped at change {second}");
        }
        for (number, goes_on) in [(100, true), (200, true), (300, false)] {
            offer(&mut keys, &[&key(number)], 9000);
            assert_eq!(keys.check(9000).is_ok(), goes_on);
        }
    }

    #[test]
    fn a_relay_that_has_missed_one_turn_stops_no_call() {
        let (old, new) = (key(7), key(8));
        let mut keys = holding(&old);
        for minute in 1..=10 {
            offer(&mut keys, &[if minute % 2 == 1 { &new } else { &old }], 60_000 * minute);
            assert!(keys.check(60_000 * minute).is_ok(), "stopped in minute {minute}");
        }
    }

    #[test]
    fn each_new_key_counts_though_the_numbers_go_to_and_fro() {
        let public = key(7);
        let mut keys = holding(&public);
        for count in 1..=4 {
            assert!(keys.check(count).is_ok());
            offer(&mut keys, &[&key(9)], count);
            offer(&mut keys, &[&public], count);
        }
        assert!(keys.check(4).is_err());
    }

    #[test]
    fn keys_that_turn_early_because_epochs_were_cut_short_do_not_stop_the_wallet() {
        let (signer, id) = (HeadKey::from_seed(&[1; 32]), DeploymentId([2; 32]));
        let key = |number: u64, last_epoch| {
            let secret = KeySecret::generate(number, last_epoch, &signer, &id);
            SealingKey::verify(secret.document(), &id, &signer.public()).unwrap()
        };
        for epochs_turn in [true, false] {
            let mut keys = holding(&key(0, 1));
            for step in 1..20 {
                let epoch = if epochs_turn { step } else { 1 };
                keys.saw_epoch(epoch, step.into());
                keys.adopt(
                    vec![key(2 * u64::from(step), epoch + u32::from(epochs_turn))],
                    step.into(),
                );
            }
            assert_eq!(keys.check(20).is_ok(), epochs_turn);
        }
    }
}
