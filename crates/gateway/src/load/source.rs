//! What the gateway remembers of an address while it is calling: a few counts, in memory only (P1).
//!
//! Behind a balancer or a relay many users share one. So being the heaviest source never refuses
//! anyone by itself. It only decides who waits, or gives way, when something has run short.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quietmeter_protocol::api::Code;
use tokio::sync::Semaphore;

use super::quota::Rate;
use super::unjudged::Unjudged;
use super::{io_thread, turns};
use crate::limits;

pub struct Source {
    /// A keyed hash of its address.
    pub name: u64,
    pub is_private: bool,
    /// Its places in the threads' queues for [turns](super::turns).
    pub(super) turns: Semaphore,
    pub(super) places: usize,
    /// Its places in the queue for [heavy](super::heavy) work.
    pub(super) heavy: Semaphore,
    /// Its proofs in the verifiers' first queue.
    pub proofs: AtomicUsize,
    pub unjudged: Unjudged,
    /// Its look-ups that wait for the store or the ledger.
    pub look_ups: AtomicUsize,
    /// Its places among the tickets that those have found, and that wait to be signed.
    pub found_tickets: Semaphore,
    pub free_calls: Rate,
    /// Its requests for which all other gateways are asked.
    pub searches: [Rate; 2],
    /// Counts only those that were accepted, so false proofs cannot use it up.
    pub ended_spends: Rate,
    /// Likewise for the pages that those have paid for.
    pub ended_page_bytes: Rate,
    /// Its reads of pages that wait for the store, and the bytes that it has read.
    pub page_reads: AtomicUsize,
    pub page_bytes: Rate,
    /// The notes of splits and transfers that it has had signed again, for nothing.
    pub repeated_lanes: Rate,
    /// The refusals of its wasted spends, while it is suspect.
    refusals: Rate,
    /// Room for those to wait. Each holds a stream, of which a relay has only so many for all its users.
    pub held_refusals: Semaphore,
    /// By how many its recent spends that paid nothing outnumber those that paid.
    waste: AtomicUsize,
}

impl Source {
    /// Counts a spend or a seal that cost the gateway work and paid nothing.
    pub fn wasted(&self) {
        self.waste.fetch_add(1, Relaxed);
    }

    /// Takes one of those back.
    pub fn forgive(&self) {
        _ = self.waste.fetch_update(Relaxed, Relaxed, |waste| waste.checked_sub(1));
    }

    /// Comes before the refusal of a wasted spend, which waits its turn if the source is suspect.
    ///
    /// A false proof cannot be told from a true one until the work is done. But a caller that waits
    /// for its answer sends no other, so the queue is left to those who share its address.
    pub async fn turn_to_refuse(&self, code: Code) {
        let longest = match code {
            Code::InvalidSpend => limits::FALSE_PROOF_PAUSE,
            Code::AlreadySpent | Code::InProgress => limits::REPEAT_PAUSE,
            _ => return,
        };
        if self.is_suspect()
            && let Ok(_held) = self.held_refusals.try_acquire()
        {
            let pause = self.refusals.queue(tokio::time::Instant::now().into_std(), longest);
            if !pause.is_zero() {
                tokio::time::sleep(pause).await;
            }
        }
    }

    /// Waits for room among its [`Self::ended_spends`]. False if that would take too long.
    ///
    /// A refusal would give the room to whoever asks most often. A spend that waits keeps its turn at
    /// its relay, where each address has only a few, so a thief there gets no more than his share.
    /// One that is not [in line](super::unjudged) would keep no turn, and so may not wait.
    pub async fn turn_for_an_ended_spend(&self, is_in_line: bool) -> bool {
        let longest = if is_in_line { limits::ENDED_SPEND_WAIT } else { Duration::ZERO };
        let wait = self.ended_spends.until_room(tokio::time::Instant::now().into_std());
        if !wait.is_zero() && wait <= longest {
            tokio::time::sleep(wait).await;
        }
        wait <= longest
    }

    /// Whether most of its spends have lately paid nothing, so that the next waits as if unpaid.
    pub fn is_suspect(&self) -> bool {
        self.waste.load(Relaxed) > limits::WASTED_SPENDS
    }

    /// Lets its waste fade, and says whether anything is still counted against it.
    fn fade(&self, now: Instant) -> bool {
        let halve = |waste| (waste > 0).then_some(waste / 2);
        !self.refusals.is_rested(now)
            || self.waste.fetch_update(Relaxed, Relaxed, halve).is_ok()
            || !self.free_calls.is_rested(now)
            || self.searches.iter().any(|it| !it.is_rested(now))
            || [&self.ended_spends, &self.ended_page_bytes, &self.page_bytes, &self.repeated_lanes]
                .iter()
                .any(|it| !it.is_rested(now))
    }
}

impl quietmeter_budget::Source for Source {
    const SHOWS_STALLS: bool = true;

    fn turn(&self) -> impl Future<Output = ()> + Send {
        turns::for_work(self)
    }

    fn paid(&self) {
        io_thread::count_paid(1);
        self.forgive();
    }

    fn finished(&self) {
        io_thread::count_paid(-1);
    }
}

pub struct Sources {
    /// By a keyed hash, so that no address is kept.
    known: Mutex<HashMap<u64, Arc<Source>>>,
    key: RandomState,
    threads: usize,
}

impl Sources {
    pub fn new(threads: usize) -> Self {
        Self { known: Mutex::default(), key: RandomState::new(), threads }
    }

    pub fn name_of(&self, address: IpAddr) -> u64 {
        match address.to_canonical() {
            // One subscriber has a whole /64.
            IpAddr::V6(address) => self.key.hash_one(address.to_bits() >> 64),
            address => self.key.hash_one(address),
        }
    }

    pub fn of(&self, address: IpAddr) -> Arc<Source> {
        let name = self.name_of(address);
        let new = || Source {
            name,
            is_private: crate::turns::is_private(address),
            turns: Semaphore::new(self.threads * limits::TURNS),
            places: self.threads * limits::TURNS,
            heavy: Semaphore::new(self.threads.div_ceil(2)),
            proofs: 0.into(),
            unjudged: Unjudged::default(),
            look_ups: 0.into(),
            found_tickets: Semaphore::new(limits::FOUND_TICKETS),
            free_calls: Rate::per_second(limits::FREE_CALLS),
            searches: limits::SEARCHES.map(Rate::per_second),
            ended_spends: Rate::per_second(limits::ENDED_SPENDS),
            ended_page_bytes: Rate::per_second(limits::ENDED_PAGE_BYTES),
            page_reads: 0.into(),
            page_bytes: Rate::per_second(limits::PAGE_BYTES_READ),
            repeated_lanes: Rate::per_second(limits::REPEATED_LANES),
            refusals: Rate::per_second(limits::WASTE_REFUSALS),
            held_refusals: Semaphore::new(limits::HELD_REFUSALS),
            waste: 0.into(),
        };
        self.known.lock().entry(name).or_insert_with(|| new().into()).clone()
    }

    /// Forgets each source that has no connection and nothing counted against it.
    pub fn forget_gone(&self) {
        let now = Instant::now();
        self.known.lock().retain(|_, it| it.fade(now) || Arc::strong_count(it) > 1);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_that_waits_for_its_refusals_is_slowed_and_a_few_mistakes_are_not() {
        let source = Sources::new(1).of([192, 0, 2, 1].into());
        // The source was made by the real clock.
        tokio::time::advance(limits::FALSE_PROOF_PAUSE).await;
        let start = tokio::time::Instant::now();
        let flood = |count| {
            join_all((0..count).map(|_| async {
                source.wasted();
                source.turn_to_refuse(Code::InvalidSpend).await
            }))
        };
        flood(limits::WASTED_SPENDS + limits::WASTE_REFUSALS as usize).await;
        assert_eq!(start.elapsed().as_millis(), 0);
        flood(10 * limits::WASTE_REFUSALS as usize).await;
        assert_eq!(start.elapsed().as_secs(), 10);
        flood(100 * limits::WASTE_REFUSALS as usize).await;
        assert_eq!(start.elapsed().as_secs(), 40);
    }

    #[tokio::test(start_paused = true)]
    async fn only_so_many_refusals_of_one_source_wait() {
        let source = Sources::new(1).of([192, 0, 2, 1].into());
        (0..=limits::WASTED_SPENDS).for_each(|_| source.wasted());
        let start = tokio::time::Instant::now();
        let refuse = async |_| (source.turn_to_refuse(Code::InvalidSpend).await, start.elapsed()).1;
        let waits = join_all((0..2 * limits::HELD_REFUSALS).map(refuse)).await;
        assert_eq!(waits.iter().filter(|wait| !wait.is_zero()).count(), limits::HELD_REFUSALS);
    }

    /// A relay is one source, and a thief's proofs under an old key are true ones. He keeps so many
    /// spends open, beside one honest wallet.
    async fn cross_beside_a_thief(open: usize, is_in_line: bool) {
        let (relay, start) =
            (Sources::new(1).of([192, 0, 2, 1].into()), tokio::time::Instant::now());
        let spend_for_a_while = async |pause, is_in_line| {
            let mut outcomes = Vec::new();
            while start.elapsed().as_secs() < 20 {
                let has_turn = relay.turn_for_an_ended_spend(is_in_line).await;
                has_turn.then(|| relay.ended_spends.count(tokio::time::Instant::now().into_std()));
                outcomes.push(has_turn);
                tokio::time::sleep(Duration::from_millis(pause)).await;
            }
            outcomes
        };
        let thief = join_all((0..open).map(|_| spend_for_a_while(20, is_in_line)));
        let (thief, honest) = tokio::join!(biased; thief, spend_for_a_while(333, true));
        assert!(!honest.contains(&false), "an honest crossing is refused");
        let stolen = thief.concat().into_iter().filter(|it| *it).count();
        assert!(stolen <= 23 * limits::ENDED_SPENDS as usize, "{stolen}");
    }

    const TURNS_OF_AN_ADDRESS: usize = 64;

    #[tokio::test(start_paused = true)]
    async fn a_thief_behind_a_relay_leaves_its_other_users_room_to_cross() {
        cross_beside_a_thief(4 * TURNS_OF_AN_ADDRESS, true).await;
        cross_beside_a_thief(40 * TURNS_OF_AN_ADDRESS, false).await;
    }

    /// An open bug: a relay cannot tell one thief's addresses from a crowd's.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "an honest crossing is refused")]
    async fn a_thief_with_many_addresses_leaves_a_relays_other_users_room_to_cross() {
        cross_beside_a_thief(40 * TURNS_OF_AN_ADDRESS, true).await;
    }

    #[test]
    fn a_subscriber_is_one_source_and_is_forgotten_once_it_has_left() {
        let sources = Sources::new(1);
        let of = |address: &str| sources.of(address.parse().unwrap());
        assert!(Arc::ptr_eq(&of("2001:db8::1"), &of("2001:db8::ffff:2")));
        assert!(Arc::ptr_eq(&of("192.0.2.1"), &of("::ffff:192.0.2.1")));
        assert!(!Arc::ptr_eq(&of("::ffff:192.0.2.1"), &of("::ffff:192.0.2.2")));
        let _calling = of("192.0.2.1");
        sources.forget_gone();
        assert_eq!(sources.known.lock().len(), 1);
    }
}
