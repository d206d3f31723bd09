//! An I/O thread that pauses between polls when it is busy, and knows when it has fallen behind.

use std::cell::{Cell, OnceCell};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quietmeter_transport::Load;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Runtime};

use crate::limits::{
    BACKLOG, BUSY_READS, CATCHING_UP_TIME, GATHER_TICK, GATHER_TIME, POLL_GAP, READS_IN_A_ROW,
    SWAMPING_CALLS,
};

thread_local! {
    /// Since the thread last ran out of work.
    static READS: Cell<u32> = const { Cell::new(0) };
    /// The part of [`GATHER_TIME`] that the thread's load called for at that moment.
    static GATHER: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// About how much of its time has ever gone on unpaid work while it had none to spare.
    static UNPAID: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// The paid calls that it is running.
    static PAID: Cell<usize> = const { Cell::new(0) };
    /// When the thread last stopped waiting for its sockets.
    static POLLED: Cell<Instant> = Cell::new(Instant::now());
    /// When it last began to.
    static PARKED: Cell<Instant> = Cell::new(Instant::now());
    static LATENESS: OnceCell<Arc<Lateness>> = const { OnceCell::new() };
    /// For how long it has had no work, in all.
    static IDLE: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static TICKED: Cell<Tick> = Cell::new(Tick::at(Instant::now()));
    /// For how long it has lately run, and for how long it has wanted to.
    static SHARE: Cell<[Duration; 2]> = const { Cell::new([GATHER_TICK; 2]) };
}

/// A thread's clocks when its streams ran.
#[derive(Clone, Copy)]
struct Tick {
    at: Instant,
    unpaid: Duration,
    idle: Duration,
    worked: Duration,
}

impl Tick {
    fn at(at: Instant) -> Self {
        Self { at, unpaid: UNPAID.get(), idle: IDLE.get(), worked: time_worked() }
    }
}

/// Whether one thread keeps up with its streams, as the other threads see it.
#[derive(Default)]
pub struct Lateness {
    micros: AtomicU64,
    idle_micros: AtomicU64,
    is_late: AtomicBool,
}

impl Lateness {
    pub fn follow_this_thread(self: Arc<Self>) {
        LATENESS.with(|own| _ = own.set(self));
    }

    /// For how long it has been late, in all.
    pub fn total(&self) -> Duration {
        Duration::from_micros(self.micros.load(Relaxed))
    }

    /// For how long it has had no work, in all.
    pub fn idle(&self) -> Duration {
        Duration::from_micros(self.idle_micros.load(Relaxed))
    }

    /// Whether it is now, and has been for some ticks.
    pub fn is_late(&self) -> bool {
        self.is_late.load(Relaxed)
    }
}

/// The streams that were `due` then begin to run. They are late only behind the thread's own paid work:
/// refusing calls would not help one that overslept or waited a moment for its core, and a flood must not
/// cost paying callers their room.
pub fn count_tick(due: Instant, now: Instant) {
    let tick = Tick::at(now);
    let last = TICKED.replace(tick);
    let (behind, since) = (now.saturating_duration_since(due.max(POLLED.get())), now - last.at);
    let [ran, wanted] = SHARE.get().map(|it| it - it / 64);
    let (ran, wanted) = (
        ran + tick.worked.saturating_sub(last.worked),
        wanted + since.saturating_sub(tick.idle - last.idle),
    );
    SHARE.set([ran, wanted]);
    let is_behind_work =
        behind.div_duration_f64(GATHER_TICK) > wanted.div_duration_f64(ran).max(1.0);
    let is_late = (is_behind_work || behind > GATHER_TIME) && tick.unpaid - last.unpaid < since / 2;
    with_lateness(|own| {
        own.micros.fetch_add(u64::from(is_late) * since.min(behind).as_micros() as u64, Relaxed);
        own.is_late.store(behind > 2 * GATHER_TICK, Relaxed);
    });
}

fn with_lateness(change: impl FnOnce(&Lateness)) {
    LATENESS.with(|own| own.get().map(|own| change(own)));
}

pub fn count_read() {
    READS.set(READS.get().saturating_add(1));
}

pub fn count_unpaid(time: Duration) {
    UNPAID.set(UNPAID.get() + time);
}

/// A paid call begins or ends on this thread.
pub fn count_paid(change: isize) {
    PAID.set(PAID.get().saturating_add_signed(change));
}

/// The longest that a stream's events may gather on this thread. It is next to nothing on a quiet one.
pub fn gather_time() -> Duration {
    if READS.get() < READS_IN_A_ROW { GATHER.get() } else { GATHER_TIME }
}

/// Whether the thread has more traffic than a few callers could cause.
pub fn is_busy() -> bool {
    gather_time() == GATHER_TIME
}

/// How long ago the thread last ran out of work.
pub fn time_without_pause() -> Duration {
    POLLED.get().elapsed()
}

/// Whether more than [`BACKLOG`] of work is ahead of a new call. The queue of proofs cannot tell: if
/// this thread is the slowest stage, that queue stays empty while every call gets later.
pub async fn is_swamped() -> bool {
    if READS.get() < READS_IN_A_ROW
        || PAID.get() < SWAMPING_CALLS
        || time_without_pause() < CATCHING_UP_TIME
    {
        return false;
    }
    let (before, unpaid) = (time_worked(), UNPAID.get());
    tokio::task::yield_now().await;
    // Unpaid work is limited by its turns, and is no reason to refuse a call that pays.
    time_worked() - before > BACKLOG + (UNPAID.get() - unpaid)
}

/// By the wall clock, a stall of the machine would look like work.
pub fn time_worked() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is never negative")
}

pub fn runtime() -> io::Result<Runtime> {
    let load = Mutex::new(Load::new(BUSY_READS));
    let before_waiting = move || {
        let (mut load, now) = (load.lock(), Instant::now());
        PARKED.set(now);
        load.count(now, READS.take());
        with_lateness(|own| own.is_late.store(false, Relaxed));
        GATHER.set(load.scale(GATHER_TIME));
        load.pause(POLLED.get(), POLL_GAP);
    };
    let after_waiting = || {
        let now = Instant::now();
        POLLED.set(now);
        IDLE.set(IDLE.get() + (now - PARKED.get()));
        with_lateness(|own| own.idle_micros.store(IDLE.get().as_micros() as u64, Relaxed));
    };
    let mut builder = Builder::new_current_thread();
    // Verdicts, claims and settlements come from other threads. By default they would get one turn in
    // 31, and new requests would starve the calls that have been paid for.
    builder.global_queue_interval(2).enable_all();
    builder.on_thread_park(before_waiting).on_thread_unpark(after_waiting);
    // Tokio panics if it has no thread for a large body or a backend's name, and cannot start one.
    let runtime = builder.thread_keep_alive(Duration::MAX).build()?;
    drop(runtime.spawn_blocking(|| ()));
    Ok(runtime)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_swamped_behind(rested: Instant, work: impl FnOnce() + Send + 'static) -> bool {
        let runtime = runtime().unwrap();
        let asking = runtime.spawn(async move {
            READS.set(READS_IN_A_ROW);
            PAID.set(SWAMPING_CALLS);
            POLLED.set(rested);
            tokio::spawn(async { work() });
            is_swamped().await
        });
        runtime.block_on(asking).unwrap()
    }

    fn work() {
        let end = time_worked() + 2 * BACKLOG;
        while time_worked() < end {}
    }

    #[test]
    fn work_swamps_a_thread_and_a_stall_does_not() {
        let long_ago = Instant::now() - CATCHING_UP_TIME;
        assert!(is_swamped_behind(long_ago, work));
        assert!(!is_swamped_behind(long_ago, || std::thread::sleep(2 * BACKLOG)));
    }

    #[test]
    fn unpaid_work_swamps_no_thread() {
        let unpaid = || (count_unpaid(2 * BACKLOG), work()).1;
        assert!(!is_swamped_behind(Instant::now() - CATCHING_UP_TIME, unpaid));
    }

    #[test]
    fn a_thread_that_rested_lately_is_left_to_catch_up() {
        // In the future, so that it is still recent however slowly this test runs.
        assert!(!is_swamped_behind(Instant::now() + Duration::from_secs(600), work));
    }
}
