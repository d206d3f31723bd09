//! Lets a bug in one call end that call, and not its process.
//!
//! A panic may have left half a change behind. That is harmless in state that goes with its call, and
//! calls change shared state only under a lock. So a panic in [`confined`] work that holds no lock
//! unwinds to there. The process's hook asks [`is_confined`], and aborts on any other.
//!
//! The locks here are those of `parking_lot`, counted. A crate whose locks guard shared state says
//! `extern crate quietmeter_confine as parking_lot`, so that none of its files can take an uncounted one.

mod locks;

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::task::Poll;

pub use locks::{Condvar, Guard, Mutex, MutexGuard, RwLock};

thread_local! {
    /// The locks that the innermost confined work holds. `None` outside any.
    static LOCKS: Cell<Option<u32>> = const { Cell::new(None) };
}

/// Whether a panic on this thread would now harm nothing but one call.
pub fn is_confined() -> bool {
    LOCKS.get() == Some(0)
}

/// `None` if `work` panics. Whatever it may have changed must then be discarded.
pub fn confined<T>(work: impl FnOnce() -> T) -> Option<T> {
    let outer = LOCKS.replace(Some(0));
    let done = catch_unwind(AssertUnwindSafe(work));
    LOCKS.set(outer);
    done.ok()
}

/// The same for each step of a task.
pub fn confined_task<F: Future>(work: F) -> impl Future<Output = Option<F::Output>> + Unpin {
    let mut work = Box::pin(work);
    poll_fn(move |cx| confined(|| work.as_mut().poll(cx).map(Some)).unwrap_or(Poll::Ready(None)))
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;

    #[test]
    fn work_is_confined_only_while_it_holds_no_lock_that_lets_it_write() {
        let (mutex, lock) = (Mutex::new(0), RwLock::new(0));
        let work = || {
            assert!(is_confined() && (lock.read(), is_confined()).1);
            assert!(!(lock.write(), is_confined()).1);
            let mut guard = mutex.lock();
            assert!(MutexGuard::unlocked(&mut guard, is_confined));
            assert!(confined(is_confined) == Some(true) && !is_confined());
            drop(guard);
            is_confined()
        };
        assert!(!is_confined() && confined(work) == Some(true) && !is_confined());
    }

    #[test]
    fn a_task_that_panics_ends_with_nothing() {
        let task = pin!(confined_task(async { panic!("on purpose") }));
        assert_eq!(task.poll(&mut Context::from_waker(Waker::noop())), Poll::Ready(None::<()>));
        assert!(!is_confined());
    }
}
