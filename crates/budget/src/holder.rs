//! One connection's or one stream's share of the [`Budget`].

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize};
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::task::AtomicWaker;
use tokio::time::{Instant, sleep};

use crate::waiters::Place;
use crate::{Budget, Source, limits};

/// A long buffer grows by leaps, to be copied less. A prompt's only doubles, or one of 130 kB would
/// count as a megabyte.
const GROWTH: usize = 8;
const DOUBLING_BYTES: usize = 256 << 10;
/// The key of no holder.
pub(crate) const NOBODY: usize = usize::MAX;

/// What [`Memory::reserve`] would make the capacity of `buffer`.
pub fn size_to_take(buffer: &Vec<u8>, more: usize, most: usize) -> usize {
    let (needed, size) = (buffer.len() + more, buffer.capacity());
    let growth = if size < DOUBLING_BYTES { 2 } else { GROWTH };
    if needed <= size { size } else { (growth * size).min(most).max(needed) }
}

/// Where a holder's request stands, which decides whether it may be dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It has no request, or one that has paid nothing so far.
    Unpaid,
    /// Its nullifier may be being claimed. Nothing may interrupt that.
    Claiming,
    /// It is paid for and not settled. It may be asked to stop, and then settles first.
    Running,
    /// It is settled, and its reply is on its way.
    Delivering,
    /// It was `Running`, and has been asked to stop.
    Stopping,
    /// It is dropped as soon as its task runs.
    Evicted,
}

impl Standing {
    const ALL: [Self; 6] = [
        Self::Unpaid,
        Self::Claiming,
        Self::Running,
        Self::Delivering,
        Self::Stopping,
        Self::Evicted,
    ];

    pub(crate) fn is_leaving(self) -> bool {
        matches!(self, Self::Stopping | Self::Evicted)
    }
}

/// The part of a holder that the budget looks at.
pub(crate) struct Account<S> {
    pub source: Arc<S>,
    is_connection: bool,
    bytes: AtomicUsize,
    standing: AtomicU8,
    /// When it was opened, or last paid or offered to, in the budget's microseconds.
    since: AtomicU64,
    /// The same, moved on by a microsecond for each byte that it has sent or taken since.
    paced: AtomicU64,
    /// Since when the server has been holding up its body, or zero.
    held_up: AtomicU64,
    /// Since when its caller has taken nothing of a reply that is waiting, or zero.
    stalled: AtomicU64,
    /// Its request has a spend or a seal. One with neither gains nothing by making progress.
    may_pay: AtomicBool,
    is_sheltered: AtomicBool,
    /// Of a connection that carries many requests at once: those that have come as far as a claim.
    paying_streams: AtomicUsize,
    /// And all of them.
    streams: AtomicUsize,
    /// It has carried some, which may be many strangers'.
    is_shared: AtomicBool,
    /// Its call is not asked to stop.
    is_spared: AtomicBool,
    task: AtomicWaker,
}

impl<S> Account<S> {
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    pub fn connections(&self) -> usize {
        self.is_connection.into()
    }

    pub fn is_shared(&self) -> bool {
        self.is_shared.load(Relaxed)
    }

    pub fn is_spared(&self) -> bool {
        self.is_spared.load(Relaxed)
    }

    pub fn is_large(&self) -> bool {
        self.bytes() > limits::LARGE_HOLDING
    }

    pub fn age(&self, now: Duration) -> Duration {
        now.saturating_sub(Duration::from_micros(self.since.load(Relaxed)))
    }

    /// How far it is behind one that moves a megabyte a second.
    pub fn lag(&self, now: Duration) -> Duration {
        let paced = self.paced.load(Relaxed) + self.excuse(now.as_micros() as u64);
        now.saturating_sub(Duration::from_micros(paced))
    }

    /// For how long its caller has taken nothing, if a reply is waiting for that.
    pub fn unread_for(&self, now: Duration) -> Option<Duration> {
        let since = self.stalled.load(Relaxed);
        (since > 0).then(|| now.saturating_sub(Duration::from_micros(since)))
    }

    /// Its lag, or a part of its age, so that no pace keeps unpaid memory for long.
    pub fn stall(&self, now: Duration) -> Duration {
        self.lag(now).max(self.age(now) / 32)
    }

    /// Its lag, as far as that counts in a rush of connections. A request that may pay is not blamed
    /// then while the server holds it up, nor once it has sent much: the usual grace covers those.
    pub fn rushed_lag(&self, now: Duration) -> Duration {
        let is_spared = self.held_up.load(Relaxed) != 0 || self.is_large();
        if is_spared && self.may_pay.load(Relaxed) { Duration::ZERO } else { self.lag(now) }
    }

    /// A little of the server's own delay does count, or uploads that wait for each other's memory
    /// would wait for good.
    fn excuse(&self, now: u64) -> u64 {
        match self.held_up.load(Relaxed) {
            since @ 1.. if self.may_pay.load(Relaxed) => now.saturating_sub(since) / 8 * 7,
            _ => 0,
        }
    }

    pub fn standing(&self) -> Standing {
        Standing::ALL[usize::from(self.standing.load(SeqCst))]
    }

    pub fn is_unpaid(&self) -> bool {
        self.standing() == Standing::Unpaid
            && self.paying_streams.load(Relaxed) == 0
            && !self.is_sheltered.load(Relaxed)
    }

    /// False if it no longer stands at `from`.
    pub fn evict(&self, from: Standing) -> bool {
        let to = if from == Standing::Running { Standing::Stopping } else { Standing::Evicted };
        let is_evicted =
            self.standing.compare_exchange(from as u8, to as u8, SeqCst, SeqCst).is_ok();
        self.task.wake();
        is_evicted
    }
}

/// Clones are the same holder, and belong to one task.
pub struct Holder<S: Source>(Arc<Entry<S>>);

impl<S: Source> Clone for Holder<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

struct Entry<S: Source> {
    budget: Arc<Budget<S>>,
    account: Arc<Account<S>>,
    key: usize,
    /// The connection that carries this stream.
    parent: Option<Holder<S>>,
}

/// Bytes that are counted against a holder until this is dropped.
pub struct Memory<S: Source> {
    holder: Holder<S>,
    bytes: usize,
}

/// Marks a request as one that is paying, until this is dropped.
pub struct Paying<S: Source>(Holder<S>);

/// Keeps a request that has yet to pay from being evicted, until this is dropped.
pub struct Sheltered<S: Source>(Holder<S>);

impl<S: Source> Drop for Sheltered<S> {
    fn drop(&mut self) {
        self.0.0.account.is_sheltered.store(false, Relaxed);
        // Its lag has been the server's doing.
        self.0.renew();
    }
}

/// Marks a reply as one that waits for its caller, until this is dropped.
pub struct Stall<'a, S: Source>(&'a Holder<S>);

/// Lets a call be asked to stop though it is [spared](Holder::spare), until this is dropped.
pub struct Yielding<'a, S: Source> {
    holder: &'a Holder<S>,
    was_spared: bool,
}

impl<S: Source> Drop for Yielding<'_, S> {
    fn drop(&mut self) {
        self.holder.spare(self.was_spared);
        self.was_spared.then(|| self.holder.has_let_go());
    }
}

impl<S: Source> Stall<'_, S> {
    /// The caller has taken some more.
    pub fn moved(&self) {
        self.0.0.account.stalled.store(self.0.now().max(1), Relaxed);
    }
}

impl<S: Source> Drop for Stall<'_, S> {
    fn drop(&mut self) {
        self.0.0.account.stalled.store(0, Relaxed);
    }
}

impl<S: Source> Holder<S> {
    pub(crate) fn new(
        budget: Arc<Budget<S>>,
        source: Arc<S>,
        parent: Option<Self>,
        bytes: usize,
    ) -> Self {
        let account = Arc::new(Account {
            source,
            is_connection: parent.is_none(),
            bytes: 0.into(),
            standing: (Standing::Unpaid as u8).into(),
            since: 0.into(),
            paced: 0.into(),
            held_up: 0.into(),
            stalled: 0.into(),
            may_pay: false.into(),
            is_sheltered: false.into(),
            paying_streams: 0.into(),
            streams: 0.into(),
            is_shared: false.into(),
            is_spared: false.into(),
            task: AtomicWaker::new(),
        });
        let key = budget.accounts.lock().insert(account.clone());
        let holder = Self(Arc::new(Entry { budget, account, key, parent }));
        holder.renew();
        holder.count(bytes);
        holder
    }

    /// The holder of one of the many requests that this connection carries at once. A request takes
    /// a dozen bytes to begin and cannot be made to wait, so one too many gets `None`.
    pub fn stream(&self, bytes: usize) -> Option<Self> {
        let Entry { budget, account, .. } = &*self.0;
        if self.is_mostly_unpaid() && budget.memory.is_nearly_gone() {
            return None;
        }
        account.streams.fetch_add(1, Relaxed);
        account.is_shared.store(true, Relaxed);
        Some(Self::new(budget.clone(), self.source().clone(), Some(self.clone()), bytes))
    }

    /// Whether reading this connection's frames counts as paid work.
    pub fn carries_paid_calls(&self) -> bool {
        self.0.account.paying_streams.load(Relaxed) > 0 && !self.is_mostly_unpaid()
    }

    /// Whether this stream's connection [carries paid calls](Self::carries_paid_calls).
    pub fn is_among_paid_calls(&self) -> bool {
        self.0.parent.as_ref().is_some_and(Self::carries_paid_calls)
    }

    /// How many requests on this stream's connection have come as far as a claim, and not ended.
    pub fn paying_beside(&self) -> usize {
        self.0.parent.as_ref().map_or(0, |it| it.0.account.paying_streams.load(Relaxed))
    }

    /// Whether this connection must not be read, since its streams have paid little and memory is gone.
    pub fn must_wait_for_room(&self) -> bool {
        let memory = &self.0.budget.memory;
        self.is_mostly_unpaid() && memory.used.load(Relaxed) >= memory.limit()
    }

    fn is_mostly_unpaid(&self) -> bool {
        let Account { streams, paying_streams, .. } = &*self.0.account;
        streams.load(Relaxed) > 2 * paying_streams.load(Relaxed) + limits::UNPAID_STREAMS
    }

    /// Where its connection comes from.
    pub fn source(&self) -> &Arc<S> {
        &self.0.account.source
    }

    /// Its age counts from now. An unpaid request must not cause this, or asking would keep a place.
    pub fn renew(&self) {
        let (account, now) = (&self.0.account, self.now());
        account.since.store(now, Relaxed);
        account.paced.store(now, Relaxed);
    }

    /// So many bytes of a body have come or gone. Speed cannot be saved up for a later stall.
    pub fn progressed(&self, bytes: usize) {
        let Account { paced, may_pay, .. } = &*self.0.account;
        if may_pay.load(Relaxed) {
            paced.store(self.now().min(paced.load(Relaxed) + bytes as u64), Relaxed);
        }
    }

    /// A reply has to wait for its caller from now on.
    pub fn stall(&self) -> Stall<'_, S> {
        self.end_overdraft();
        let stall = Stall(self);
        stall.moved();
        stall
    }

    fn may_overdraw(&self) -> bool {
        self.0.budget.overdrawn.load(Relaxed) == self.0.key
    }

    fn end_overdraft(&self) {
        if self.may_overdraw() {
            self.0.budget.overdrawn.store(NOBODY, Relaxed);
        }
    }

    /// Says whether the request that has just begun can turn out to be a paid one.
    pub fn may_pay(&self, may_pay: bool) {
        self.0.account.may_pay.store(may_pay, Relaxed);
    }

    /// Runs a wait of the server's own making, in the middle of a body.
    pub async fn held_up_by<T>(&self, wait: impl Future<Output = T>) -> T {
        let account = &self.0.account;
        account.held_up.store(self.now(), Relaxed);
        let outcome = wait.await;
        self.progressed(account.excuse(self.now()) as usize);
        account.held_up.store(0, Relaxed);
        outcome
    }

    /// Comes between the reads of a body. In a rush of connections, reading one that cannot pay would
    /// take the time that is needed to close it and accept the next.
    pub async fn yield_to_a_rush(&self) {
        if self.0.budget.is_rushed() && !self.0.account.may_pay.load(Relaxed) {
            Box::pin(sleep(limits::GRACE_TIME)).await;
        }
    }

    /// Comes between the pieces of a long reply, which would otherwise hold up every short call.
    pub async fn turn_to_move(&self, bytes: usize) {
        self.progressed(bytes);
        self.held_up_by(self.turn()).await;
    }

    fn now(&self) -> u64 {
        self.0.budget.started.elapsed().as_micros() as u64
    }

    /// Comes before each piece of work that nobody has paid for.
    pub async fn turn(&self) {
        self.source().turn().await;
    }

    /// Nothing so far.
    pub fn memory(&self) -> Memory<S> {
        Memory { holder: self.clone(), bytes: 0 }
    }

    /// For a request that has arrived whole. The server must itself bound what such requests hold.
    pub fn sheltered(&self) -> Sheltered<S> {
        self.0.account.is_sheltered.store(true, Relaxed);
        Sheltered(self.clone())
    }

    /// Comes before a claim. An eviction that has not been carried out yet is called off.
    pub fn paying(&self) -> Paying<S> {
        self.stand(Standing::Claiming);
        self.0.budget.paying.fetch_add(1, Relaxed);
        if self.0.parent.iter().any(|it| it.0.account.paying_streams.fetch_add(1, Relaxed) == 0) {
            self.0.budget.links.fetch_add(1, Relaxed);
        }
        Paying(self.clone())
    }

    /// The request's charge has been decided, so dropping it would cost only its reply.
    pub fn settled(&self) {
        if matches!(self.0.account.standing(), Standing::Running | Standing::Stopping) {
            self.stand(Standing::Delivering);
        }
    }

    /// Runs all that is done for this holder. `None` means that it was evicted part of the way,
    /// which never happens between a claim and its settlement, or that it panicked.
    pub fn unless_evicted<F: Future>(self, work: F) -> impl Future<Output = Option<F::Output>> {
        let mut work = quietmeter_confine::confined_task(work);
        poll_fn(move |cx| match self.poll_standing(cx, Standing::Evicted) {
            // A stream began to pay while its connection was being picked.
            Poll::Ready(()) if self.0.account.paying_streams.load(Relaxed) > 0 => {
                self.stand(Standing::Unpaid);
                Pin::new(&mut work).poll(cx)
            }
            Poll::Ready(()) => Poll::Ready(None),
            Poll::Pending => Pin::new(&mut work).poll(cx),
        })
    }

    /// Ready once it has been evicted, for a holder that stands for no work of its own.
    pub fn poll_evicted(&self, cx: &Context) -> Poll<()> {
        self.poll_standing(cx, Standing::Evicted)
    }

    /// Resolves when a running call must stop and settle, because it holds too much.
    pub async fn must_stop(&self) {
        poll_fn(|cx| self.poll_standing(cx, Standing::Stopping)).await
    }

    /// A call that is spared is never asked that. It must make room by itself once [memory is short](Budget::is_short).
    pub fn spare(&self, is_spared: bool) {
        self.0.account.is_spared.store(is_spared, Relaxed);
    }

    /// For a wait in which such a call has found no other way.
    pub fn may_give_way(&self) -> Yielding<'_, S> {
        Yielding { holder: self, was_spared: self.0.account.is_spared.swap(false, Relaxed) }
    }

    /// See [`Budget::is_short`].
    pub fn is_memory_short(&self) -> bool {
        self.0.budget.is_short()
    }

    /// Whether its request has won its claim, and not ended.
    pub fn has_paid(&self) -> bool {
        use Standing::{Delivering, Running, Stopping};
        matches!(self.0.account.standing(), Running | Stopping | Delivering)
    }

    /// A running call has dropped what it was holding, so it need not stop after all.
    pub fn has_let_go(&self) {
        if self.0.account.standing() == Standing::Stopping {
            self.renew();
            self.stand(Standing::Running);
        }
    }

    fn poll_standing(&self, cx: &Context, awaited: Standing) -> Poll<()> {
        self.0.account.task.register(cx.waker());
        if self.0.account.standing() == awaited { Poll::Ready(()) } else { Poll::Pending }
    }

    fn stand(&self, standing: Standing) {
        self.0.account.standing.store(standing as u8, SeqCst);
    }

    fn count(&self, more: usize) {
        let Entry { budget, account, .. } = &*self.0;
        let was_large = account.is_large();
        account.bytes.fetch_add(more, Relaxed);
        if !was_large && account.is_large() && account.standing() == Standing::Running {
            self.renew();
        }
        if budget.memory.used.fetch_add(more, Relaxed) + more > budget.memory.high() {
            budget.want(0);
        }
    }
}

impl<S: Source> Drop for Entry<S> {
    fn drop(&mut self) {
        self.budget.accounts.lock().remove(self.key);
        self.parent.iter().for_each(|it| _ = it.0.account.streams.fetch_sub(1, Relaxed));
        self.budget.memory.used.fetch_sub(self.account.bytes(), Relaxed);
        self.budget.connections.used.fetch_sub(self.account.connections(), Relaxed);
    }
}

impl<S: Source> Paying<S> {
    /// The claim has been won.
    pub fn won(&self) {
        self.0.source().paid();
        self.0.renew();
        self.0.stand(Standing::Running);
    }
}

impl<S: Source> Drop for Paying<S> {
    fn drop(&mut self) {
        let Entry { budget, account, parent, .. } = &*self.0.0;
        budget.paying.fetch_sub(1, Relaxed);
        self.0.end_overdraft();
        let has_paid = account.standing() != Standing::Claiming;
        if account.standing() != Standing::Evicted {
            self.0.stand(Standing::Unpaid);
        }
        if has_paid {
            self.0.source().finished();
            self.0.renew();
            parent.iter().for_each(Holder::renew);
        }
        if parent.iter().any(|it| it.0.account.paying_streams.fetch_sub(1, Relaxed) == 1) {
            budget.links.fetch_sub(1, Relaxed);
        }
    }
}

impl<S: Source> Memory<S> {
    /// Whom the bytes are counted against.
    pub fn holder(&self) -> &Holder<S> {
        &self.holder
    }

    /// How many are counted.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Counts bytes that are held already, or gives some back.
    pub fn set(&mut self, bytes: usize) {
        let Entry { budget, account, .. } = &*self.holder.0;
        if bytes > self.bytes {
            self.holder.count(bytes - self.bytes);
        } else if bytes < self.bytes {
            account.bytes.fetch_sub(self.bytes - bytes, Relaxed);
            budget.memory.used.fetch_sub(self.bytes - bytes, Relaxed);
        }
        self.bytes = bytes;
    }

    /// Waits for room to hold `bytes` in all. False if none came within 20 s.
    pub async fn grow_to(&mut self, bytes: usize) -> bool {
        self.grow_within(bytes, limits::MEMORY_WAIT).await
    }

    async fn grow_within(&mut self, bytes: usize, patience: Duration) -> bool {
        // Boxed, or a timer would count in the size of every task.
        let fits = self.fits(bytes, None)
            || Box::pin(self.holder.held_up_by(self.until_fits(bytes, patience))).await;
        if fits {
            self.set(bytes.max(self.bytes));
        }
        fits
    }

    /// Counts `bytes` in place of what it counted, for as long as they are kept.
    pub fn holding(mut self, bytes: Vec<u8>) -> impl AsRef<[u8]> + Send + use<S> {
        struct Counted<S: Source>(
            Vec<u8>,
            #[expect(dead_code, reason = "it is only dropped")] Memory<S>,
        );
        impl<S: Source> AsRef<[u8]> for Counted<S> {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        self.set(bytes.capacity());
        Counted(bytes, self)
    }

    /// Whether there is room to hold `bytes` in all. If not, a search for it begins.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        self.has_room_at(bytes, None)
    }

    fn has_room_at(&self, bytes: usize, place: Option<&Place>) -> bool {
        let fits = self.fits(bytes, place);
        if !fits {
            self.holder.0.budget.want(bytes - self.bytes);
        }
        fits
    }

    /// Waits for room for `buffer` to take `more` bytes without growing by itself. It grows in a few
    /// large steps, up to `most` if that is enough, since each leaves the allocator an old buffer.
    pub async fn reserve(&mut self, buffer: &mut Vec<u8>, more: usize, most: usize) -> bool {
        let size = size_to_take(buffer, more, most);
        if size == buffer.capacity() {
            return true;
        }
        // While the bytes move, both the old buffer and the new one are held.
        let patience = if self.holder.has_paid() { limits::PAID_WAIT } else { limits::MEMORY_WAIT };
        let fits = self.grow_within(buffer.capacity() + size, patience).await;
        if fits {
            buffer.reserve_exact(size - buffer.len());
            self.set(size);
        }
        fits
    }

    /// Whether its holder would be a large one, if this were `bytes` in all.
    fn would_be_large(&self, bytes: usize) -> bool {
        self.holder.0.account.bytes() + bytes.saturating_sub(self.bytes) > limits::LARGE_HOLDING
    }

    fn fits(&self, bytes: usize, place: Option<&Place>) -> bool {
        let budget @ Budget { memory, waiters, .. } = &*self.holder.0.budget;
        let kept = || waiters.kept_from(place, budget.kept_for_waiters(), self.holder.now());
        let ceiling = || match self.would_be_large(bytes) {
            _ if self.holder.may_overdraw() => memory.ceiling(),
            true => memory.high().saturating_sub(kept()),
            false => memory.limit(),
        };
        bytes <= self.bytes || memory.used.load(Relaxed) + bytes - self.bytes <= ceiling()
    }

    async fn until_fits(&self, bytes: usize, patience: Duration) -> bool {
        let Entry { budget, account, .. } = &*self.holder.0;
        let place = (account.may_pay.load(Relaxed) && self.would_be_large(bytes))
            .then(|| budget.waiters.join(self.holder.now()));
        let (since, mut pause) = (Instant::now(), Duration::from_millis(1));
        while !self.has_room_at(bytes, place.as_ref()) {
            if since.elapsed() > patience {
                return false;
            }
            // Each has done a part of its work, and none can end before one of them gets more.
            if since.elapsed() > limits::DEADLOCK_TIME
                && account.standing() == Standing::Running
                && budget.is_hopeless.load(Relaxed)
            {
                _ = budget.overdrawn.compare_exchange(NOBODY, self.holder.0.key, Relaxed, Relaxed);
            }
            pause = limits::MEMORY_POLL.min(2 * pause);
            sleep(pause).await;
        }
        true
    }
}

impl<S: Source> Drop for Memory<S> {
    fn drop(&mut self) {
        self.set(0);
    }
}
