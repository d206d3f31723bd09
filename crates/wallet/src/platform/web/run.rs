//! Runs Tokio's tasks from JavaScript's event loop, and the work on files inside the store's transactions.
//!
//! No task runs between that work and the end of its transaction. So nothing that depends on a write can leave
//! before the write is durable (C11), just as if the thread had waited for the disk. The work itself cannot see a
//! write fail, so it gives its result only [`once_saved`].

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use js_sys::Promise;
use parking_lot::Mutex;
use quietmeter_wallet_core::error::Result;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinHandle;
use wasm_bindgen::{JsCast, JsValue};
use wasm_bindgen_futures::{JsFuture, spawn_local};

pub use super::fs::Change;
pub use super::proving::work_as_prover;
use super::{fs, host, time};
use crate::disk::files::failed;

static IDLE: Notify = Notify::const_new();
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().on_thread_park(|| IDLE.notify_waiters()).build();
    runtime.expect("it has no driver that could fail")
});

static FILE_WORK: Mutex<VecDeque<Work>> = Mutex::new(VecDeque::new());
static IS_COMMITTING: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// Who waits for the end of this transaction, and whether a write had been synced by then.
    static HEARERS: RefCell<Vec<(bool, Hearer)>> = const { RefCell::new(Vec::new()) };
}

type Work = Box<dyn FnOnce() + Send>;
type Hearer = Box<dyn FnOnce(Result<()>)>;

/// Runs the tasks until each of them waits.
pub fn turn() {
    if IS_COMMITTING.load(Relaxed) {
        return;
    }
    time::wake_those_due();
    RUNTIME.block_on(IDLE.notified());
    time::until_the_next().inspect(|time| host::turn_after(time.as_secs_f64() * 1e3));
}

/// Begins a task, from outside any other.
pub fn spawn<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    spawn_local(async { turn() });
    RUNTIME.spawn(task)
}

/// Node.js says why `fetch` has failed only in the error's cause.
fn describe(error: &JsValue) -> Option<String> {
    let error: &js_sys::Error = error.dyn_ref()?;
    describe(&error.cause()).filter(|it| !it.is_empty()).or_else(|| Some(error.message().into()))
}

/// The outcome of a promise.
pub(crate) fn awaited<T: Send + 'static>(
    promise: Promise,
    read: fn(JsValue) -> T,
) -> impl Future<Output = Result<T, String>> + Send + Sync {
    let (tell, told) = oneshot::channel();
    spawn_local(async move {
        let outcome = JsFuture::from(promise).await;
        _ = tell.send(outcome.map(read).map_err(|cause| describe(&cause).unwrap_or_default()));
        turn();
    });
    async { told.await.expect("it is sent before it is dropped") }
}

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
    IS_COMMITTING.store(true, Relaxed);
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
    IS_COMMITTING.store(false, Relaxed);
    if !FILE_WORK.lock().is_empty() {
        host::want_store();
    }
    turn();
}
