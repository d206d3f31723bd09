//! S6: which questions are *wide*, and how they are rationed. All of that policy is here.
//!
//! A search of many epochs costs one read for each sealed file, and a look-up costs its sender
//! nothing. So there are three guards:
//!
//! - A gateway sends only so many wide look-ups ([`LookUps`]).
//! - A node has a gateway's wide searches read on other threads, and answers from their findings, so
//!   ordinary calls never wait for them (`Searches`). Each [`Queue`] has threads of its own. So
//!   look-ups cannot hold up a renewal, and renewals cannot hold up settling.
//! - The few files that the serving thread still reads, as for a peer's sweep, are counted (`OwnReads`).
//!
//! Sending a spend again is free too. So a queue holds one search for each key, and none for a key
//! that the node holds undecided, live, or from an earlier claim's search.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use quietmeter_protocol::Epoch;
use quietmeter_rate::Rate;

use crate::limits::{
    BALLOT_SEARCHES, CLAIM_SEARCHES, FOLLOWERS, LOOK_UP_EPOCHS_PER_SECOND, LOOK_UP_SEARCHES,
    NARROW_SEARCH, QueueLimits, SAVED_UP_LOOK_UPS, SAVED_UP_OWN_READS, SAVED_UP_READING,
    SEALED_SEARCHES_PER_SECOND, SEARCH_WAIT, WIDEST_LOOK_UP,
};
use crate::{Caller, Question, Request, Slot, Tag, Tick};

/// Whether a search of these epochs reaches back over more than a few.
pub fn is_wide(epochs: &RangeInclusive<Epoch>) -> bool {
    epochs.end().saturating_sub(*epochs.start()) >= NARROW_SEARCH
}

impl Question {
    pub(crate) fn is_wide(&self) -> bool {
        match self {
            Self::LookUp(_) | Self::ReadPage(_) | Self::RoomForPage => is_wide(&self.epochs()),
            Self::Claim(terms) | Self::Prepare { terms, .. } | Self::Accept { terms, .. } => {
                is_wide(&(terms.floor..=terms.epoch))
            }
        }
    }
}

/// How much of a node's `whole` room for searches a question with this tag may fill.
///
/// A search is wasted unless a majority makes it, and replicas that each took the first to come would
/// seldom agree. So half of the room is kept for ever rarer tags, which they share.
pub(crate) fn room_for(tag: Tag, whole: u64) -> u64 {
    const RANKS: u64 = 10;
    whole / 2 + whole / 2 * RANKS.min(tag.leading_zeros().into()) / RANKS
}

fn time(tick: Tick) -> Duration {
    Duration::from_millis(tick)
}

/// A gateway's allowance of wide look-ups, by the epochs that they span.
pub struct LookUps(Rate<Duration>);

impl Default for LookUps {
    fn default() -> Self {
        Self(Rate::per_second(LOOK_UP_EPOCHS_PER_SECOND))
    }
}

impl LookUps {
    /// Counts the look-up if it may be sent. A narrow one always may.
    pub fn admit(&mut self, now: Tick, epochs: &RangeInclusive<Epoch>) -> bool {
        let span = u64::from(epochs.end().saturating_sub(*epochs.start())) + 1;
        !is_wide(epochs)
            || self.0.admit(time(now), span.min(WIDEST_LOOK_UP), time(SAVED_UP_LOOK_UPS))
    }
}

/// A node's allowance of sealed files to read on the thread that serves everyone.
pub(crate) struct OwnReads(Rate<Duration>);

impl OwnReads {
    pub fn new() -> Self {
        Self(Rate::per_second(SEALED_SEARCHES_PER_SECOND))
    }

    pub fn admit(&mut self, now: Tick, tag: Tag, question: &Question, files: u64) -> bool {
        // A sweep looks before it recovers, so its ballot must outrank other sweeps' look-ups.
        let overdraft = if Queue::of(question) == Queue::Ballots { SAVED_UP_OWN_READS } else { 0 };
        let burst = time(room_for(tag, SAVED_UP_OWN_READS) + overdraft);
        // As many as a narrow search may read are free, as when a file was sealed after another
        // thread's search.
        files <= NARROW_SEARCH.into() || self.0.admit(time(now), files, burst)
    }
}

/// Where a wide search waits for a thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Queue {
    Claims,
    /// Prepares and accepts.
    Ballots,
    LookUps,
}

impl Queue {
    /// In the order of their numbers.
    pub const ALL: [Self; 3] = [Self::Claims, Self::Ballots, Self::LookUps];

    fn of(question: &Question) -> Self {
        match question {
            Question::Claim(_) => Self::Claims,
            Question::Prepare { .. } | Question::Accept { .. } => Self::Ballots,
            Question::LookUp(_) | Question::ReadPage(_) | Question::RoomForPage => Self::LookUps,
        }
    }

    pub fn limits(self) -> QueueLimits {
        [CLAIM_SEARCHES, BALLOT_SEARCHES, LOOK_UP_SEARCHES][self as usize]
    }
}

/// Sealed files for the driver to read on one of the queue's threads, in order. Each one must come
/// back through [`Node::on_searched`](crate::Node::on_searched).
#[derive(Clone, Debug)]
pub struct WideSearch {
    pub queue: Queue,
    pub slot: Slot,
    pub epochs: RangeInclusive<Epoch>,
    /// If no thread is free by then, it comes back with no findings, while its asker still waits.
    pub begin_by: Tick,
}

/// A gateway's question that waits for a search.
pub(crate) struct Waiter {
    pub caller: Caller,
    pub tag: Tag,
    pub question: Question,
}

/// A search that has yet to come back.
pub(crate) struct Pending {
    files: u64,
    /// It was begun for the first of them.
    pub waiters: Vec<Waiter>,
    /// Every replay that another replica answers brings a decided mark, and each would cost a read.
    /// They all say the same, so the first waits here for the findings.
    pub mark: Option<Request>,
}

struct Load {
    searches: u64,
    files: u64,
    /// In microseconds of reading.
    reading: Rate<Duration>,
}

/// What becomes of a question that needs a wide search.
pub(crate) enum Queued {
    Refused,
    /// It waits for another question's search of the same key.
    Follows,
    Begins(WideSearch),
}

/// A node's wide searches that are under way.
pub(crate) struct Searches {
    loads: [Load; 3],
    pending: BTreeMap<(Queue, Slot), Pending>,
}

impl Searches {
    pub fn new() -> Self {
        let load = |queue: Queue| Load {
            searches: 0,
            files: 0,
            reading: Rate::per_second(queue.limits().percent * 10_000),
        };
        Self { loads: Queue::ALL.map(load), pending: BTreeMap::new() }
    }

    /// For a question that would read so many sealed `files`.
    pub fn queue(&mut self, now: Tick, slot: Slot, waiter: Waiter, files: u64) -> Queued {
        let (queue, epochs) = (Queue::of(&waiter.question), waiter.question.epochs());
        if let Some(Pending { waiters, .. }) = self.pending.get_mut(&(queue, slot)) {
            if waiters.len() > FOLLOWERS {
                return Queued::Refused;
            }
            waiters.push(waiter);
            return Queued::Follows;
        }
        let (load, limits) = (&mut self.loads[queue as usize], queue.limits());
        let room = |whole| room_for(waiter.tag, whole);
        if load.searches >= room(limits.searches)
            || load.files >= room(limits.files)
            || load.reading.backlog(time(now)) > time(room(SAVED_UP_READING))
        {
            return Queued::Refused;
        }
        (load.searches, load.files) = (load.searches + 1, load.files + files);
        self.pending.insert((queue, slot), Pending { files, waiters: vec![waiter], mark: None });
        Queued::Begins(WideSearch { queue, slot, epochs, begin_by: now + SEARCH_WAIT })
    }

    /// Keeps a decided mark back while a claim searches for its key, and otherwise returns it.
    pub fn hold_mark(&mut self, slot: Slot, mark: Request) -> Option<Request> {
        let Some(pending) = self.pending.get_mut(&(Queue::Claims, slot)) else { return Some(mark) };
        pending.mark.get_or_insert(mark);
        None
    }

    /// The search has come back after reading for `took`.
    pub fn end(&mut self, now: Tick, search: &WideSearch, took: Duration) -> Pending {
        let pending = self.pending.remove(&(search.queue, search.slot));
        let pending = pending.expect("a search comes back once, to the node that began it");
        let load = &mut self.loads[search.queue as usize];
        (load.searches, load.files) = (load.searches - 1, load.files - pending.files);
        load.reading.spend(time(now).saturating_sub(took), took.as_micros() as u64);
        pending
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_shardmap::ShardId;

    use super::*;
    use crate::Key;

    fn look_up(searches: &mut Searches, now: Tick, key: u8, tag: Tag, files: u64) -> Queued {
        let slot = Slot { shard: ShardId(0), key: [key; Key::BYTES].into() };
        searches.queue(
            now,
            slot,
            Waiter { caller: 0, tag, question: Question::LookUp(0..=9) },
            files,
        )
    }

    #[test]
    fn a_flood_of_look_ups_gets_its_share_of_time_whatever_a_search_costs() {
        for cost in [100, 3_000, 50_000].map(Duration::from_micros) {
            let (mut searches, length) = (Searches::new(), Duration::from_secs(60));
            let (mut now, mut reading) = (Duration::ZERO, Duration::ZERO);
            while now < length {
                let queued = look_up(&mut searches, now.as_millis() as Tick, 0, Tag::MAX, 1);
                now += cost;
                if let Queued::Begins(search) = queued {
                    searches.end(now.as_millis() as Tick, &search, cost);
                    reading += cost;
                }
            }
            let percent = (100.0 * reading.div_duration_f64(length)).round() as u64;
            assert_eq!(percent, LOOK_UP_SEARCHES.percent, "at {cost:?} a search");
        }
    }

    #[test]
    fn a_filling_queue_refuses_common_tags_first_and_then_all() {
        let room_with = |files| {
            [Tag::MAX, 0].map(|tag| {
                let mut searches = Searches::new();
                look_up(&mut searches, 0, 0, 0, files);
                matches!(look_up(&mut searches, 0, 1, tag, 1), Queued::Begins(_))
            })
        };
        assert_eq!(room_with(0), [true, true]);
        assert_eq!(room_with(LOOK_UP_SEARCHES.files / 2), [false, true]);
        assert_eq!(room_with(LOOK_UP_SEARCHES.files), [false, false]);
    }

    #[test]
    fn a_gateway_counts_wide_look_ups_by_their_span_and_narrow_ones_not_at_all() {
        for (last, admitted) in [(2, 9_999), (19, 1_001), (Epoch::MAX, 51)] {
            let mut look_ups = LookUps::default();
            assert_eq!((0..9_999).filter(|_| look_ups.admit(0, &(0..=last))).count(), admitted);
        }
    }
}
