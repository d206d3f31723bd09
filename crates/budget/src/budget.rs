//! The totals of memory and connections, and taking them back when they run short.

use std::cell::Cell;
use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::Poll;
use std::time::Duration;

use futures_util::FutureExt;
use metrics::{Counter, Gauge, counter, gauge};
use parking_lot::Mutex;
use slab::Slab;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep};

use crate::holder::{Account, Holder, NOBODY, Standing};
use crate::victims::{Candidate, rank};
use crate::waiters::Waiters;
use crate::{Source, limits};

/// So much of something, in sixteenths of which the budget's rules are stated.
pub(crate) struct Stock {
    pub used: AtomicUsize,
    limit: AtomicUsize,
}

impl Stock {
    fn sixteenths(&self, count: usize) -> usize {
        self.limit() * count / 16
    }

    /// Past this, room is taken back. What lies above is for small and new callers meanwhile.
    pub fn high(&self) -> usize {
        self.sixteenths(14)
    }

    /// How far below that a search for room goes, so that one lasts a while.
    fn margin(&self) -> usize {
        self.sixteenths(1)
    }

    /// Past this the process would be in danger, and every call with it.
    pub fn ceiling(&self) -> usize {
        self.sixteenths(limits::OVERDRAWN_SIXTEENTHS)
    }

    pub fn is_nearly_gone(&self) -> bool {
        self.used.load(Relaxed) >= self.sixteenths(15)
    }

    pub fn limit(&self) -> usize {
        self.limit.load(Relaxed)
    }

    /// What must go for `wanted` more to fit, with the margin.
    fn excess(&self, wanted: usize) -> usize {
        let total = self.used.load(Relaxed) + wanted;
        if total > self.high() { total - self.high() + self.margin() } else { 0 }
    }
}

/// All that callers may make one server hold. [`Budget::keep`] must be running.
pub struct Budget<S> {
    /// That of the whole process.
    all_memory: usize,
    pub(crate) memory: Stock,
    pub(crate) connections: Stock,
    /// The requests that have come as far as a claim.
    pub(crate) paying: AtomicUsize,
    /// The shared connections that carry any of those.
    pub(crate) links: AtomicUsize,
    /// The part of the used memory that no holder has.
    lent: AtomicUsize,
    pub(crate) accounts: Mutex<Slab<Arc<Account<S>>>>,
    pub(crate) waiters: Waiters,
    pub(crate) started: Instant,
    /// The most bytes that anyone has waited for since the last search.
    wanted: AtomicUsize,
    is_short: Notify,
    /// The last search was for somebody who is waiting, and found nobody to give way.
    pub(crate) is_hopeless: AtomicBool,
    /// The key of the one paid call that may take memory up to the [ceiling](Stock::ceiling).
    pub(crate) overdrawn: AtomicUsize,
    /// How many connections in a row were already waiting to be accepted.
    rush: AtomicUsize,
    held: Gauge,
    held_limit: Gauge,
    evictions: [Counter; 2],
}

impl<S: Source> Budget<S> {
    /// `memory` is for the whole process. The names of the metrics begin with `quietmeter_` and `role`.
    pub fn new(role: &str, memory: usize, connections: usize) -> Arc<Self> {
        let name = |metric| format!("quietmeter_{role}_{metric}");
        let stock = |limit: usize| Stock { used: 0.into(), limit: limit.into() };
        let evictions = |paid| counter!(name("evictions_total"), "paid" => paid);
        let budget = Self {
            all_memory: memory,
            memory: stock(0),
            connections: stock(connections),
            paying: 0.into(),
            links: 0.into(),
            lent: 0.into(),
            accounts: Mutex::default(),
            waiters: Waiters::new(),
            started: Instant::now(),
            wanted: 0.into(),
            is_short: Notify::new(),
            is_hopeless: false.into(),
            overdrawn: NOBODY.into(),
            rush: 0.into(),
            held: gauge!(name("held_bytes")),
            held_limit: gauge!(name("held_bytes_limit")),
            evictions: ["false", "true"].map(evictions),
        };
        gauge!(name("connection_limit")).set(connections as f64);
        budget.set_aside(0);
        budget.into()
    }

    fn set_aside(&self, bytes: usize) {
        let limit = self.all_memory.saturating_sub(bytes) / 16 * limits::COUNTED_SIXTEENTHS;
        self.memory.limit.store(limit, Relaxed);
        self.held_limit.set(limit as f64);
    }

    /// Counts a new connection, which takes `bytes` for as long as it is open.
    pub fn connection(self: &Arc<Self>, from: Arc<S>, bytes: usize) -> Holder<S> {
        if self.connections.used.fetch_add(1, Relaxed) >= self.connections.high() {
            self.is_short.notify_one();
        }
        Holder::new(self.clone(), from, None, bytes)
    }

    /// The next connection of any listener. The kernel's queue of them is short, and once it is full every address
    /// loses its packets alike. So room is made faster for as long as that queue does not empty.
    pub async fn accept(&self, listeners: &[TcpListener]) -> io::Result<(TcpStream, SocketAddr)> {
        let (before, after) = listeners.split_at(self.rush.load(Relaxed) % listeners.len());
        let mut next = poll_fn(|cx| {
            let mut polled = after.iter().chain(before).map(|listener| listener.poll_accept(cx));
            polled.find(Poll::is_ready).unwrap_or(Poll::Pending)
        });
        tokio::task::consume_budget().await;
        if let Some(waiting) = unconstrained(&mut next).now_or_never() {
            self.rush.fetch_add(1, Relaxed);
            return waiting;
        }
        self.rush.store(0, Relaxed);
        next.await
    }

    pub(crate) fn is_rushed(&self) -> bool {
        self.rush.load(Relaxed) >= limits::RUSHING_CONNECTIONS
    }

    /// How many connections are open beyond the limit, if it has been reached.
    pub fn connections_over(&self) -> Option<usize> {
        self.connections.used.load(Relaxed).checked_sub(self.connections.limit())
    }

    fn is_full(&self) -> bool {
        self.connections_over().is_some() || self.memory.used.load(Relaxed) >= self.memory.limit()
    }

    /// Waits until one more connection fits. False if paid calls hold the room.
    pub async fn room_to_connect(&self) -> bool {
        let since = Instant::now();
        while self.is_full() {
            if self.is_hopeless.load(Relaxed) || since.elapsed() > limits::CONNECTION_WAIT {
                return false;
            }
            self.want(1);
            sleep(Duration::from_millis(1)).await;
        }
        true
    }

    /// What is kept for those who wait: the margin, which small callers soon use up, and as much again.
    /// Nothing is while no room can be made for them.
    pub(crate) fn kept_for_waiters(&self) -> usize {
        if self.is_hopeless.load(Relaxed) { 0 } else { 2 * self.memory.margin() }
    }

    /// How many requests have come as far as a claim, and not ended.
    pub fn paying(&self) -> usize {
        self.paying.load(Relaxed)
    }

    /// How many shared connections carry such a request.
    pub fn links(&self) -> usize {
        self.links.load(Relaxed)
    }

    /// All the memory that callers may hold.
    pub fn limit(&self) -> usize {
        self.memory.limit()
    }

    /// From now on the server itself takes so many `bytes` of that.
    pub fn lend(&self, bytes: usize) {
        if self.lent.load(Relaxed) != bytes {
            // In this order, so that the total never falls below what holders have.
            self.memory.used.fetch_add(bytes, Relaxed);
            self.memory.used.fetch_sub(self.lent.swap(bytes, Relaxed), Relaxed);
        }
    }

    /// What those who never give way may hold, and leave an eighth for requests on their way in before
    /// any room has to be taken back.
    pub fn for_keeps(&self) -> usize {
        (self.memory.high() - 2 * self.memory.margin()).saturating_sub(self.lent.load(Relaxed))
    }

    /// How much of their memory callers do not hold.
    pub fn unused(&self) -> usize {
        (self.limit() + self.lent.load(Relaxed)).saturating_sub(self.memory.used.load(Relaxed))
    }

    /// Whether somebody is waiting for memory, or soon will be.
    pub fn is_short(&self) -> bool {
        !self.waiters.is_empty() || self.memory.used.load(Relaxed) > self.memory.high()
    }

    /// How much more callers can hold before any is taken back.
    pub fn room(&self) -> usize {
        self.memory.high().saturating_sub(self.memory.used.load(Relaxed))
    }

    /// Whether a new caller would be turned away now.
    pub fn is_exhausted(&self) -> bool {
        self.is_full() && self.is_hopeless.load(Relaxed)
    }

    /// Starts a search for room. `bytes` is what somebody is waiting for, if anybody is.
    pub(crate) fn want(&self, bytes: usize) {
        self.wanted.fetch_max(bytes, Relaxed);
        self.is_short.notify_one();
    }

    /// Takes room back whenever it runs short. It never returns. `tree_bytes` says what the copy of
    /// the deposit tree takes by now.
    pub async fn keep(&self, tree_bytes: impl Fn() -> usize) {
        let evictor = async {
            loop {
                self.is_short.notified().await;
                let began = Instant::now();
                self.take_back();
                // A server that is simply full must not spend its time finding that out.
                sleep(4 * began.elapsed() + Duration::from_millis(1)).await;
            }
        };
        let tidy = async {
            loop {
                self.set_aside(tree_bytes());
                sleep(limits::TIDYING_PERIOD).await;
                self.held.set(self.memory.used.load(Relaxed) as f64);
                // Those who were too new to be closed may have lingered since.
                self.want(self.is_full().into());
            }
        };
        tokio::join!(evictor, tidy);
    }

    fn take_back(&self) {
        let wanted = self.wanted.swap(0, Relaxed);
        let (bytes, places) = (self.memory.excess(wanted), self.connections.excess(0));
        if bytes + places == 0 {
            return self.is_hopeless.store(false, Relaxed);
        }
        let accounts: Vec<_> = self.accounts.lock().iter().map(|(_, it)| it.clone()).collect();
        let is_urgent = wanted > 0
            || self.memory.used.load(Relaxed) >= self.memory.limit()
            || self.is_exhausted();
        let evictor = Evictor {
            accounts: &accounts,
            now: self.started.elapsed(),
            budget: self,
            is_urgent,
            is_rushed: self.is_rushed(),
            has_found: false.into(),
        };
        evictor.among_unpaid(&self.connections, places, Account::connections, Account::age);
        let lacking = evictor.among_unpaid(&self.memory, bytes, Account::bytes, Account::stall);
        if wanted > 0 {
            // No margin is taken from those who have paid.
            evictor.among_paid(lacking.saturating_sub(self.memory.margin()));
        }
        let has_hope = evictor.has_found.get() || evictor.leaving(Account::bytes) > 0;
        self.is_hopeless.store(is_urgent && !has_hope, Relaxed);
    }
}

/// One pass over the accounts, which chooses who gives way.
struct Evictor<'a, S> {
    budget: &'a Budget<S>,
    accounts: &'a [Arc<Account<S>>],
    now: Duration,
    /// Somebody is waiting for the room.
    is_urgent: bool,
    /// So are many connections, in the kernel's queue.
    is_rushed: bool,
    /// Somebody will give way, now or once its time is up.
    has_found: Cell<bool>,
}

impl<S: Source> Evictor<'_, S> {
    /// What is held by those who have been told to leave.
    fn leaving(&self, holds: fn(&Account<S>) -> usize) -> usize {
        self.accounts.iter().filter(|it| it.standing().is_leaving()).map(|it| holds(it)).sum()
    }

    fn ranked(
        &self,
        holds: fn(&Account<S>) -> usize,
        is_eligible: impl Fn(&Account<S>) -> bool,
    ) -> Vec<Candidate<&Account<S>>> {
        let eligible = self.accounts.iter().filter(|it| holds(it) > 0 && is_eligible(it));
        let candidates = eligible.map(|it| Candidate {
            who: &**it,
            source: Arc::as_ptr(&it.source).addr(),
            holds: holds(it),
            lag: it.lag(self.now),
        });
        rank(candidates.collect())
    }

    /// Closing a shared connection cuts every call on it. So it is spared while its address holds more
    /// in streams than in such connections: those streams are then the cause, and give way first.
    fn spared(&self, holds: fn(&Account<S>) -> usize) -> impl Fn(&Account<S>) -> bool {
        let mut in_streams = HashMap::<_, isize>::new();
        for it in self.accounts.iter().filter(|it| it.is_shared() || it.connections() == 0) {
            let sign = if it.is_shared() { -1 } else { 1 };
            *in_streams.entry(Arc::as_ptr(&it.source)).or_default() += sign * holds(it) as isize;
        }
        move |it| it.is_shared() && in_streams.get(&Arc::as_ptr(&it.source)) > Some(&0)
    }

    /// Returns how much of `excess` is still to be found. `waited` says whose time is up.
    fn among_unpaid(
        &self,
        stock: &Stock,
        excess: usize,
        holds: fn(&Account<S>) -> usize,
        waited: fn(&Account<S>, Duration) -> Duration,
    ) -> usize {
        let mut lacking = excess.saturating_sub(self.leaving(holds));
        if lacking == 0 {
            return 0;
        }
        let spared = self.spared(holds);
        let unpaid = self.ranked(holds, |it| it.is_unpaid() && !spared(it));
        let mut held: usize = unpaid.iter().map(|it| it.holds).sum();
        for Candidate { who, holds, .. } in unpaid {
            // Every paying caller begins as an unpaid one, so some room stays theirs.
            let is_new = who.age(self.now) < limits::NEW_TIME;
            if lacking > 0 && held > stock.sixteenths(if is_new { 4 } else { 1 }) {
                (lacking, held) = (lacking.saturating_sub(holds), held - holds);
                let grace = if self.is_urgent { limits::GRACE_TIME } else { limits::NEW_TIME };
                let is_overtaken =
                    self.is_rushed && who.rushed_lag(self.now) >= limits::RUSHED_GRACE_TIME;
                self.evict(
                    who,
                    is_overtaken || waited(who, self.now) >= grace,
                    &[Standing::Unpaid],
                );
            }
        }
        lacking
    }

    fn among_paid(&self, mut lacking: usize) {
        const PAID: [Standing; 2] = [Standing::Delivering, Standing::Running];
        let hoards =
            |it: &Account<S>| it.is_large() && !it.is_spared() && PAID.contains(&it.standing());
        // Past the ceiling any reply that waits for its caller will do, and those that are due go first.
        let memory = &self.budget.memory;
        let mut peril = memory
            .used
            .load(Relaxed)
            .saturating_sub(memory.ceiling() + self.leaving(Account::bytes));
        let mut hoarders = self.ranked(Account::bytes, hoards);
        if S::SHOWS_STALLS {
            hoarders.retain(|it| it.who.unread_for(self.now).is_some());
            hoarders.sort_by_cached_key(|it| !self.is_due(it.who));
        }
        for Candidate { who, holds, .. } in hoarders {
            if lacking > 0 {
                self.evict(who, self.is_due(who) || (S::SHOWS_STALLS && peril > 0), &PAID);
                (lacking, peril) = (lacking.saturating_sub(holds), peril.saturating_sub(holds));
            }
        }
    }

    /// Whether a large paid call has kept its memory from others for long enough.
    fn is_due(&self, who: &Account<S>) -> bool {
        if !S::SHOWS_STALLS {
            return who.lag(self.now) >= limits::HOARDING_TIME
                || who.age(self.now) >= limits::MEMORY_WAIT / 2;
        }
        let times = (limits::HUGE_HOLDING / who.bytes().max(1)).max(1);
        who.unread_for(self.now)
            >= Some(limits::STALLED_TIME.min(limits::HOARDING_TIME * times as u32))
    }

    /// One that is too new is waited for. Taking the next in its place would let a flood that keeps
    /// coming back push out everybody else.
    fn evict(&self, who: &Account<S>, is_due: bool, from: &[Standing]) {
        self.has_found.set(true);
        if is_due && from.iter().any(|from| who.evict(*from)) {
            self.budget.evictions[usize::from(from != [Standing::Unpaid])].increment(1);
        }
    }
}

#[cfg(test)]
mod tests;
