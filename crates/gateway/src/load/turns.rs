//! Unpaid work on an I/O thread that has no time to spare.
//!
//! In each round of its tasks, such a thread does all of its paid work and a few pieces of unpaid
//! work. A flood therefore makes the flood wait, and never lengthens a round by much. Each source
//! has only so many places in the queue, so one that opens more connections gets no more turns.

use std::sync::Arc;

use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use super::io_thread;
use super::source::Source;
use crate::limits;

/// A queue of handshakes is a crowd once it is longer than so many sources can make it.
const CROWDING_SOURCES: usize = 4;

thread_local! {
    static WORK: Arc<Semaphore> = Semaphore::new(limits::TURNS).into();
    /// Each handshake that waits for its turn on this thread holds a reference, which counts them.
    static QUEUED: Arc<()> = Arc::new(());
    static HANDSHAKES: Arc<Semaphore> = Semaphore::new(limits::HANDSHAKES_IN_A_ROW).into();
}

/// Returns when a piece of unpaid work may be done, which is at once on a thread that has time.
pub async fn for_work(source: &Source) {
    if io_thread::time_without_pause() > limits::TURNS_AFTER {
        io_thread::count_unpaid(limits::UNPAID_READ);
        // Boxed, or the queues' state would count in the size of every connection's task.
        Box::pin(take(source, WORK.with(Arc::clone))).await;
        io_thread::count_unpaid(limits::UNPAID_TURN);
    }
}

/// Returns when a TLS handshake may begin. False if it is better off at another gateway: it has waited
/// long behind its own source, or behind more than a few sources can queue. Neither one flood nor a
/// stall of the machine therefore costs anybody else a connection.
pub async fn for_handshake(source: &Source) -> bool {
    let (deadline, turns) =
        (Instant::now() + limits::HANDSHAKE_QUEUE_TIME, HANDSHAKES.with(Arc::clone));
    let Ok(_place) = timeout_at(deadline, source.turns.acquire()).await else { return false };
    let queued = QUEUED.with(Arc::clone);
    let is_crowded = Arc::strong_count(&queued) > CROWDING_SOURCES * source.places;
    let turn = match is_crowded {
        true => timeout_at(deadline, turns.acquire()).await.ok(),
        false => Some(turns.acquire().await),
    };
    tokio::task::yield_now().await;
    turn.is_some()
}

async fn take(source: &Source, turns: Arc<Semaphore>) {
    let _place = source.turns.acquire().await;
    let _turn = turns.acquire().await;
    // Tokio runs every other task, and polls the sockets, before it comes back to this one.
    tokio::task::yield_now().await;
}
