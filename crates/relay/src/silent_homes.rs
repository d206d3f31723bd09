//! Passing on which homes have fallen silent, so that wallets need not ask before each call (H11).
//!
//! Gateways say so with their heads. Each wallet keeps a request open at two relays, which costs nothing until then.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use quietmeter_protocol::{Home, SilentHomes};
use tokio::sync::watch;

use crate::limits::{HEADS_GAP, SPARE_HEADS_GAP};
use crate::refusal::{NO_STORE, Page};

/// A home stays named for this long. Every change wakes all wallets, so it must not flicker.
const NAMED_FOR: Duration = Duration::from_secs(10);
/// Spares count only once the relay's own gateways have said nothing for this long.
const OWN_WORD_LASTS: Duration = Duration::from_millis(400);
/// Far spares may need this long to name a home that was lost with those gateways. Until then their word denies nothing.
const SPARES_LAG: Duration = Duration::from_millis(1500);
/// A word is fresh for so long after the next was due. A wallet that asks waits this long for one that is.
const FRESH_MARGIN: Duration = Duration::from_millis(50);
const FRESH_WAIT: Duration = Duration::from_secs(2);
/// The longest wait for a change. Proxies end a silent request after a minute.
const HOLD: Duration = Duration::from_secs(50);

#[derive(Default)]
pub struct Lookout {
    words: Mutex<Words>,
    named: watch::Sender<SilentHomes>,
    fresh_until: watch::Sender<Option<Instant>>,
}

#[derive(Default)]
struct Words {
    last: SilentHomes,
    own_at: Option<Instant>,
    fresh_until: Option<Instant>,
    named_until: BTreeMap<Home, Instant>,
}

impl Words {
    /// Gateways are asked in turn, so two words in a row are needed. One bad link then shuts no home.
    fn hear(&mut self, word: SilentHomes, is_spare: bool, now: Instant) -> SilentHomes {
        if !is_spare || self.own_at.is_none_or(|at| now >= at + OWN_WORD_LASTS) {
            self.own_at = if is_spare { self.own_at } else { Some(now) };
            let repeated = word.0.intersection(&self.last.0);
            self.named_until.extend(repeated.map(|home| (*home, now + NAMED_FOR)));
            if !is_spare || self.own_at.is_none_or(|at| now >= at + SPARES_LAG) {
                let gap = if is_spare { SPARE_HEADS_GAP } else { HEADS_GAP };
                self.fresh_until = Some(now + gap + FRESH_MARGIN);
            }
            self.last = word;
        }
        self.named_until.retain(|_, until| now < *until);
        SilentHomes(self.named_until.keys().copied().take(SilentHomes::MOST).collect())
    }
}

impl Lookout {
    /// Takes what a gateway has said with its heads.
    pub fn hear(&self, word: Option<&str>, is_spare: bool) {
        let (mut words, word) = (self.words.lock(), SilentHomes::read(word.unwrap_or_default()));
        let named = words.hear(word, is_spare, Instant::now());
        self.named.send_if_modified(|it| std::mem::replace(it, named) != *it);
        self.fresh_until.send_replace(words.fresh_until);
    }

    /// Waits for a while, as long as the relay names just those homes that are `known`.
    pub async fn change_from(&self, known: &SilentHomes) {
        _ = tokio::time::timeout(HOLD, self.named.subscribe().wait_for(|it| it != known)).await;
    }

    /// Waits for a moment, as long as it hears no gateway. An old word would send a wallet's spend to a lost home.
    pub async fn freshness(&self) {
        let is_fresh = |until: &Option<Instant>| until.is_some_and(|it| Instant::now() < it);
        _ = tokio::time::timeout(FRESH_WAIT, self.fresh_until.subscribe().wait_for(is_fresh)).await;
    }

    pub fn page(&self) -> Page {
        Page::new(Bytes::from(self.named.borrow().to_string()), "text/plain", NO_STORE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is named after each word, which comes at so many milliseconds from a spare or not.
    fn named_after<const N: usize>(said: [(u64, bool, &str); N]) -> [String; N] {
        let (mut words, start) = (Words::default(), Instant::now());
        said.map(|(ms, is_spare, word)| {
            let now = start + Duration::from_millis(ms);
            words.hear(SilentHomes::read(word), is_spare, now).to_string()
        })
    }

    #[test]
    fn a_home_is_named_by_two_words_in_a_row_and_then_for_ten_seconds() {
        let said = [(0, "7"), (100, ""), (200, "7,9"), (300, "7"), (10_200, ""), (10_300, "")];
        assert_eq!(named_after(said.map(|it| (it.0, false, it.1))), ["", "", "", "7", "7", ""]);
    }

    #[test]
    fn spares_speak_only_for_a_relay_whose_own_gateways_are_silent() {
        let said =
            [(0, false, ""), (1, true, "7"), (250, true, "7"), (500, true, "7"), (750, true, "7")];
        assert_eq!(named_after(said), ["", "", "", "", "7"]);
    }

    #[test]
    fn a_word_is_fresh_while_gateways_speak_and_a_spares_only_once_it_could_name_a_home() {
        let (mut words, start) = (Words::default(), Instant::now());
        let said =
            [(0, false), (100, false), (250, true), (1500, true), (1750, true), (1800, false)];
        let fresh_until = said.map(|(ms, is_spare)| {
            words.hear(SilentHomes::default(), is_spare, start + Duration::from_millis(ms));
            (words.fresh_until.unwrap() - start).as_millis()
        });
        assert_eq!(fresh_until, [150, 250, 250, 250, 2050, 1950]);
    }
}
