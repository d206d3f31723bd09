//! Runs Tokio's tasks from JavaScript's event loop, and the work on files inside the store's transactions.
//!
//! No task runs between that work and the end of its transaction. So nothing that depends on a write can leave
//! before the write is durable (C11), just as if the thread had waited for the disk.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use js_sys::Promise;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinHandle;
use wasm_bindgen::{JsCast, JsValue};
use wasm_bindgen_futures::{JsFuture, spawn_local};

pub use super::fs::Change;
pub use super::proving::work_as_prover;
use super::{fs, host, time};

static IDLE: Notify = Notify::const_new();
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().on_thread_park(|| IDLE.notify_waiters()).build();
    runtime.expect("it has no driver that could fail")
});

static FILE_WORK: Mutex<Vec<Box<dyn FnOnce() + Send>>> = Mutex::new(Vec::new());
static IS_COMMITTING: AtomicBool = AtomicBool::new(false);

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
    FILE_WORK.lock().push(Box::new(|| drop(tell.send(work()))));
    host::want_store();
    tokio::spawn(async { told.await.expect("no work is dropped") })
}

/// Call with the store locked, its `news` since the last time, and the files that others have locked. Returns what
/// must be written before [`committed`], and the files that this instance has locked.
pub fn transact(news: Vec<Change>, locked_elsewhere: Vec<String>) -> (Vec<Change>, Vec<String>) {
    let (_inside, work) = (RUNTIME.enter(), std::mem::take(&mut *FILE_WORK.lock()));
    IS_COMMITTING.store(true, Relaxed);
    fs::transaction(news, locked_elsewhere, || work.into_iter().for_each(|work| work()))
}

/// Lets the tasks go on. If a write has failed they never do, as after a crash.
pub fn committed() {
    IS_COMMITTING.store(false, Relaxed);
    turn();
}
