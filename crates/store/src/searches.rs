//! Keeps long searches off the serving thread (S6).
//!
//! A search of many epochs costs one read for each sealed file. Other threads make those reads, and
//! the node answers from their findings, so ordinary calls never wait for them. Claims, ballots and
//! look-ups have a queue and threads each, so look-ups, which are free, cannot hold up a renewal, and
//! renewals cannot hold up settling.
//!
//! Sending a spend again is free too. So a queue holds one search for each key, and none for a key
//! that the node holds undecided, live, or from an earlier claim's search.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quietmeter_disk::{Disk, Findings, Search};
use quietmeter_register::{
    Answer, Caller, Node, Question, Reply, Request, Slot, Tag, Tick, room_for,
};
use tokio::sync::mpsc;

use crate::callers::Callers;
use crate::limits::{
    BALLOT_SEARCHES, CLAIM_SEARCHES, FOLLOWERS, LOOK_UP_SEARCHES, SAVED_UP_READING, SEARCH_WAIT,
    SEARCHES_IN_A_ROW, SearchLimits,
};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Claim,
    Ballot,
    LookUp,
}

pub struct Searched {
    id: (Kind, Slot),
    /// `None` if it waited too long to begin.
    findings: Option<Findings>,
}

struct Asker {
    caller: Caller,
    tag: Tag,
    request: Request,
}

struct Job {
    id: (Kind, Slot),
    search: Search,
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
    /// One for each [`Kind`].
    queues: [Arc<Mutex<Queue>>; 3],
    /// Who waits for each search that has yet to be answered. It was begun for the first of them.
    askers: HashMap<(Kind, Slot), Vec<Asker>>,
    /// Decided marks for keys that a claim is searching for. Every replay that another replica answers
    /// brings one, and each would cost a read. They all say the same, so the first waits for the findings.
    marks: HashMap<Slot, (Caller, Request)>,
    finish: mpsc::Sender<Searched>,
    finished: mpsc::Receiver<Searched>,
}

impl Searches {
    pub fn new() -> Self {
        let queues = [CLAIM_SEARCHES, BALLOT_SEARCHES, LOOK_UP_SEARCHES]
            .map(|limits| Arc::new(Mutex::new(Queue::new(limits, Instant::now()))));
        let (finish, finished) = mpsc::channel(CLAIM_SEARCHES.waiting as usize);
        Self { queues, askers: HashMap::new(), marks: HashMap::new(), finish, finished }
    }

    /// Gives `request` to the node, at once or after its search, or refuses it.
    pub fn submit(
        &mut self,
        tick: Tick,
        node: &mut Node<Disk>,
        callers: &Callers,
        caller: Caller,
        request: Request,
    ) {
        if let Request::Decided { slot, .. } = request
            && self.askers.contains_key(&(Kind::Claim, slot))
        {
            self.marks.entry(slot).or_insert((caller, request));
            return;
        }
        let Request::Ask { tag, slot, ref question } = request else {
            return node.on_request(tick, caller, request);
        };
        if node.wide_reads(slot, question) == 0 {
            return node.on_request(tick, caller, request);
        }
        let kind = match question {
            Question::Claim(_) => Kind::Claim,
            Question::Prepare { .. } | Question::Accept { .. } => Kind::Ballot,
            Question::LookUp(_) => Kind::LookUp,
        };
        let (id, queue, since) = ((kind, slot), &self.queues[kind as usize], Instant::now());
        let has_room = match self.askers.get(&id) {
            Some(askers) => askers.len() <= FOLLOWERS,
            None => queue.lock().has_room(tag, since),
        };
        if !has_room {
            return callers.reply(caller, &busy(tag));
        }
        let askers = self.askers.entry(id).or_default();
        if askers.is_empty() {
            let search = node.storage().search(slot, question.epochs());
            if queue.lock().push(Job { id, search, since }) {
                let (queue, finish) = (queue.clone(), self.finish.clone());
                tokio::task::spawn_blocking(move || work(&queue, &finish));
            }
        }
        askers.push(Asker { caller, tag, request });
    }

    /// Cancelling it loses nothing.
    pub async fn next(&mut self) -> Searched {
        self.finished.recv().await.expect("this holds a sender")
    }

    /// Takes the other finished searches too, so that their votes share a sync.
    pub fn answer(
        &mut self,
        tick: Tick,
        node: &mut Node<Disk>,
        callers: &Callers,
        first: Searched,
    ) {
        self.answer_one(tick, node, callers, first);
        for _ in 0..SEARCHES_IN_A_ROW {
            let Ok(searched) = self.finished.try_recv() else { return };
            self.answer_one(tick, node, callers, searched);
        }
    }

    fn answer_one(
        &mut self,
        tick: Tick,
        node: &mut Node<Disk>,
        callers: &Callers,
        Searched { id, findings }: Searched,
    ) {
        let mut askers = self.askers.remove(&id).into_iter().flatten();
        if let (Kind::Claim, slot) = id {
            // A look-up needs no proof, so look-ups could cheaply push out what claims have found.
            findings.iter().for_each(|findings| node.storage().remember(findings));
            if let Some((caller, mark)) = self.marks.remove(&slot) {
                node.on_request(tick, caller, mark);
            }
        }
        let Some(findings) = findings else {
            return askers.for_each(|asker| callers.reply(asker.caller, &busy(asker.tag)));
        };
        node.storage().rely_on(Some(findings));
        if let Some(first) = askers.next() {
            node.on_request(tick, first.caller, first.request);
        }
        // The others may reach further back, and then need a search of their own.
        askers.for_each(|asker| self.submit(tick, node, callers, asker.caller, asker.request));
        node.storage().rely_on(None);
    }
}

/// A refusal is no vote, so it belongs to no view.
fn busy(tag: Tag) -> Reply {
    Reply { tag, view: 0, answer: Answer::Busy }
}

/// Empties the queue by itself, since the serving thread may be resting until its next cycle.
fn work(queue: &Mutex<Queue>, finish: &mpsc::Sender<Searched>) {
    loop {
        let Some(Job { id, search, since }) = queue.lock().pop() else {
            return;
        };
        let begun = Instant::now();
        let findings = (begun < since + SEARCH_WAIT).then(|| search.run());
        let took = begun.elapsed();
        queue.lock().charge(begun, took);
        if finish.blocking_send(Searched { id, findings }).is_err() {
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
        self.files += job.search.reads();
        self.jobs.push_back(job);
        let is_short = self.threads < self.limits.threads;
        self.threads += u32::from(is_short);
        is_short
    }

    /// A thread that is given nothing must end.
    fn pop(&mut self) -> Option<Job> {
        let job = self.jobs.pop_front();
        match &job {
            Some(job) => self.files -= job.search.reads(),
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
