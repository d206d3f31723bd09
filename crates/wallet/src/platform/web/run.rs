//! Runs the work on files inside the store's transactions.
//!
//! No task runs between that work and the end of its transaction. So nothing that depends on a write can leave
//! before the write is durable (C11), just as if the thread had waited for the disk. The work itself cannot see a
//! write fail, so it gives its result only [`once_saved`].

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::path::Path;

use parking_lot::Mutex;
use quietmeter_client::platform::run::{RUNTIME, hold_tasks};
pub use quietmeter_client::platform::run::{awaited, spawn, turn};
use quietmeter_wallet_core::error::Result;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

pub use super::fs::Change;
pub use super::proving::work_as_prover;
use super::{fs, host};
use crate::disk::files::failed;

static FILE_WORK: Mutex<VecDeque<Work>> = Mutex::new(VecDeque::new());

thread_local! {
    /// Who waits for the end of this transaction, and whether a write had been synced by then.
    static HEARERS: RefCell<Vec<(bool, Hearer)>> = const { RefCell::new(Vec::new()) };
}

type Work = Box<dyn FnOnce() + Send>;
type Hearer = Box<dyn FnOnce(Result<()>)>;

/// Does `work` in the next transaction, where it sees the files as they are and may change them.
pub(crate) fn spawn_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    let (tell, told) = oneshot::channel();
    FILE_WORK.lock().push_back(Box::new(|| drop(tell.send(work()))));
    host::want_store();
    tokio::spawn(async { told.await.expect("no work is dropped") })
}

/// Tells `then` whether the store has the locks that this work has taken so far, and the writes that it has synced.
pub(crate) fn once_saved(then: impl FnOnce(Result<()>) + 'static) {
    HEARERS.with_borrow_mut(|all| all.push((fs::wants_a_sync(), Box::new(then))));
}

fn next_work() -> Option<Work> {
    FILE_WORK.lock().pop_front()
}

/// Call with the store locked, its `news` since the last time, and the files that others have locked. Returns what
/// must be written before [`ended`], and the files that this instance has locked.
pub fn transact(news: Vec<Change>, locked_elsewhere: Vec<String>) -> (Vec<Change>, Vec<String>) {
    let _inside = RUNTIME.enter();
    hold_tasks(true);
    fs::transaction(news, locked_elsewhere, || {
        // A second writer's failure would be told to the first too, whose change may have been saved.
        while !fs::wants_a_sync()
            && let Some(work) = next_work()
        {
            work();
        }
    })
}

/// Call in place of [`transact`] if the store cannot be locked or read.
pub fn do_without_the_store(cause: String) {
    let _inside = RUNTIME.enter();
    fs::without_the_store(cause, || std::iter::from_fn(next_work).for_each(|work| work()));
}

/// Lets the tasks go on. A `failure` is that of a write if the store `has_the_locks`.
pub fn ended(has_the_locks: bool, failure: Option<&str>) {
    let inside = RUNTIME.enter();
    for (has_synced, hear) in HEARERS.take() {
        hear(match failure.filter(|_| has_synced || !has_the_locks) {
            Some(cause) => Err(failed(
                if has_the_locks { "write" } else { "use" },
                Path::new("the wallet's storage"),
            )(io::Error::other(cause))),
            None => Ok(()),
        });
    }
    drop(inside);
    hold_tasks(false);
    if !FILE_WORK.lock().is_empty() {
        host::want_store();
    }
    turn();
}
