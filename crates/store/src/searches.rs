//! Keeps long searches off the serving thread (S6).
//!
//! A search of many epochs costs one read for each sealed file. Other threads make those reads, and
//! the node answers from their findings, so ordinary calls never wait for them. Claims and look-ups
//! have a queue and threads each, so look-ups, which are free, cannot hold up a renewal.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quietmeter_disk::{Disk, Findings, Search};
use quietmeter_register::{Answer, Caller, Question, Reply, Request, Storage, Tag, room_for};
use tokio::sync::mpsc;

use crate::limits::{
    CLAIM_SEARCHES, LOOK_UP_SEARCHES, SAVED_UP_READING, SEARCH_WAIT, SearchLimits, WIDE_SEARCH,
};

pub enum Admission {
    Now(Request),
    /// It comes back from [`Searches::next`].
    Later,
    Refused(Reply),
}

pub struct Searched {
    pub caller: Caller,
    pub outcome: Result<(Request, Findings), Reply>,
}

struct Job {
    caller: Caller,
    tag: Tag,
    request: Request,
    search: Search,
    files: u64,
    since: Instant,
}

struct Queue {
    limits: SearchLimits,
    jobs: VecDeque<Job>,
    files: u64,
    threads: u32,
    /// The reads so far use up this queue's share of time until then.
    read_until: Instant,
}

pub struct Searches {
    claims: Arc<Mutex<Queue>>,
    look_ups: Arc<Mutex<Queue>>,
    finish: mpsc::Sender<Searched>,
    finished: mpsc::Receiver<Searched>,
}

impl Searches {
    pub fn new() -> Self {
        let queue = |limits| Arc::new(Mutex::new(Queue::new(limits, Instant::now())));
        let (finish, finished) = mpsc::channel(CLAIM_SEARCHES.waiting as usize);
        Self { claims: queue(CLAIM_SEARCHES), look_ups: queue(LOOK_UP_SEARCHES), finish, finished }
    }

    pub fn admit(&mut self, disk: &Disk, caller: Caller, request: Request) -> Admission {
        let Request::Ask { tag, slot, ref question } = request else {
            return Admission::Now(request);
        };
        let (epochs, shared) = match question {
            Question::Claim(terms) => (terms.floor..=terms.epoch, &self.claims),
            Question::LookUp(epochs) => (epochs.clone(), &self.look_ups),
            _ => return Admission::Now(request),
        };
        let is_wide = epochs.end().saturating_sub(*epochs.start()) >= WIDE_SEARCH;
        let files = if is_wide { disk.sealed_reads(slot, question.epochs()) } else { 0 };
        if files == 0 {
            return Admission::Now(request);
        }
        let since = Instant::now();
        if !shared.lock().has_room(tag, since) {
            return Admission::Refused(busy(tag));
        }
        let search = disk.search(slot, question.epochs());
        if shared.lock().push(Job { caller, tag, request, search, files, since }) {
            let (shared, finish) = (shared.clone(), self.finish.clone());
            tokio::task::spawn_blocking(move || work(&shared, &finish));
        }
        Admission::Later
    }

    /// Cancelling it loses nothing.
    pub async fn next(&mut self) -> Searched {
        self.finished.recv().await.expect("this holds a sender")
    }

    pub fn try_next(&mut self) -> Option<Searched> {
        self.finished.try_recv().ok()
    }
}

/// A refusal is no vote, so it belongs to no view.
fn busy(tag: Tag) -> Reply {
    Reply { tag, view: 0, answer: Answer::Busy }
}

/// Empties the queue by itself, since the serving thread may be resting until its next cycle.
fn work(queue: &Mutex<Queue>, finish: &mpsc::Sender<Searched>) {
    loop {
        let Some(Job { caller, tag, request, search, since, .. }) = queue.lock().pop() else {
            return;
        };
        let begun = Instant::now();
        let is_fresh = begun < since + SEARCH_WAIT;
        let outcome = if is_fresh { Ok((request, search.run())) } else { Err(busy(tag)) };
        let took = begun.elapsed();
        queue.lock().charge(begun, took);
        if finish.blocking_send(Searched { caller, outcome }).is_err() {
            return;
        }
    }
}

impl Queue {
    fn new(limits: SearchLimits, now: Instant) -> Self {
        Self { limits, jobs: VecDeque::new(), files: 0, threads: 0, read_until: now }
    }

    fn has_room(&self, tag: Tag, now: Instant) -> bool {
        let ahead = self.read_until.saturating_duration_since(now);
        (self.jobs.len() as u64) < room_for(tag, self.limits.waiting)
            && self.files < room_for(tag, self.limits.files)
            && ahead.as_micros() <= room_for(tag, SAVED_UP_READING.as_micros() as u64).into()
    }

    /// Returns whether the caller must start another thread.
    fn push(&mut self, job: Job) -> bool {
        self.files += job.files;
        self.jobs.push_back(job);
        let is_short = self.threads < self.limits.threads;
        self.threads += u32::from(is_short);
        is_short
    }

    /// A thread that is given nothing must end.
    fn pop(&mut self) -> Option<Job> {
        let job = self.jobs.pop_front();
        match &job {
            Some(job) => self.files -= job.files,
            None => self.threads -= 1,
        }
        job
    }

    fn charge(&mut self, begun: Instant, took: Duration) {
        self.read_until = self.read_until.max(begun) + took * 100 / self.limits.percent;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_look_ups_gets_its_share_of_time_whatever_a_search_costs() {
        for cost in [100, 3_000, 50_000].map(Duration::from_micros) {
            let start = Instant::now();
            let (mut queue, mut now) = (Queue::new(LOOK_UP_SEARCHES, start), start);
            let (length, mut reading) = (Duration::from_secs(60), Duration::ZERO);
            while now < start + length {
                if queue.has_room(Tag::MAX, now) {
                    queue.charge(now, cost);
                    reading += cost;
                }
                now += cost;
            }
            let percent = (100.0 * reading.div_duration_f64(length)).round() as u32;
            assert_eq!(percent, LOOK_UP_SEARCHES.percent, "at {cost:?} a search");
        }
    }

    #[test]
    fn a_filling_queue_refuses_common_tags_first_and_then_all() {
        let now = Instant::now();
        let mut queue = Queue::new(CLAIM_SEARCHES, now);
        let mut room_with = |files| {
            queue.files = files;
            [Tag::MAX, 0].map(|tag| queue.has_room(tag, now))
        };
        assert_eq!(room_with(0), [true, true]);
        assert_eq!(room_with(CLAIM_SEARCHES.files / 2), [false, true]);
        assert_eq!(room_with(CLAIM_SEARCHES.files), [false, false]);
    }
}
