//! S6: a gateway's question on its way through a wide search. [`crate::wide`] says which may go.

use std::time::Duration;

use super::io::Asker;
use super::{Caller, Node, Output};
use crate::wide::{Pending, Queue, Queued, Waiter, WideSearch};
use crate::{Question, ReplicaAnswer, Reply, Request, Slot, Storage, Tag, Tick};

impl<S: Storage> Node<S> {
    /// Takes a request from a gateway or an operator.
    pub fn on_request(&mut self, now: Tick, caller: Caller, request: Request) {
        self.set_time(now);
        let request = match request {
            Request::Ask { tag, slot, question } => {
                return self.ask_or_search(slot, Waiter { caller, tag, question });
            }
            Request::Decided { slot, .. } => self.searches.hold_mark(slot, request),
            request => Some(request),
        };
        request.into_iter().for_each(|request| self.serve_caller(caller, request));
    }

    /// A search has come back after reading for `took`. It has no findings if it waited too long.
    pub fn on_searched(
        &mut self,
        now: Tick,
        search: &WideSearch,
        took: Duration,
        findings: Option<S::Findings>,
    ) {
        self.set_time(now);
        let Pending { waiters, mark, .. } = self.searches.end(now, search, took);
        // A look-up needs no proof, so look-ups could cheaply push out what claims have found.
        if let Some(findings) = findings.as_ref().filter(|_| search.queue == Queue::Claims) {
            self.io.storage.remember(findings);
        }
        mark.into_iter().for_each(|mark| self.serve_caller(waiters[0].caller, mark));
        if findings.is_none() {
            return waiters.iter().for_each(|waiter| self.refuse(waiter.caller, waiter.tag));
        }
        self.io.storage.rely_on(findings);
        let (mut waiters, slot) = (waiters.into_iter(), search.slot);
        if let Some(Waiter { caller, tag, question }) = waiters.next() {
            self.serve_caller(caller, Request::Ask { tag, slot, question });
        }
        // The others may reach further back, and then need a search of their own.
        waiters.for_each(|waiter| self.ask_or_search(slot, waiter));
        self.io.storage.rely_on(None);
    }

    /// The most sealed files that the node would read to answer `question` now, or 0 if that is no
    /// wide search.
    pub fn wide_reads(&self, slot: Slot, question: &Question) -> u64 {
        let replica = question.is_wide().then(|| self.replicas.get(&slot.shard)).flatten();
        let voter = replica.filter(|replica| replica.answers(&self.io));
        voter.map_or(0, |voter| voter.wide_reads(&self.io.storage, slot.key, question))
    }

    fn ask_or_search(&mut self, slot: Slot, waiter: Waiter) {
        let (caller, tag) = (waiter.caller, waiter.tag);
        match self.wide_reads(slot, &waiter.question) {
            0 => self.serve_caller(caller, Request::Ask { tag, slot, question: waiter.question }),
            files => match self.searches.queue(self.io.now, slot, waiter, files) {
                Queued::Refused => self.refuse(caller, tag),
                Queued::Follows => {}
                Queued::Begins(search) => self.io.send(Output::Search(search)),
            },
        }
    }

    fn serve_caller(&mut self, caller: Caller, request: Request) {
        if let Err(damaged) = self.serve(Asker::Caller(caller), request) {
            self.repair(damaged);
        }
    }

    /// A refusal is no vote, so it belongs to no view.
    fn refuse(&mut self, caller: Caller, tag: Tag) {
        self.io.send(Output::Reply(caller, Reply { tag, view: 0, answer: ReplicaAnswer::Busy }));
    }
}
