//! Runs Tokio's tasks from JavaScript's event loop.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use js_sys::Promise;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinHandle;
use wasm_bindgen::{JsCast, JsValue};
use wasm_bindgen_futures::{JsFuture, spawn_local};

use super::{host, time};

static IDLE: Notify = Notify::const_new();
pub static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().on_thread_park(|| IDLE.notify_waiters()).build();
    runtime.expect("it has no driver that could fail")
});

static ARE_HELD: AtomicBool = AtomicBool::new(false);

/// While they are held, no task runs.
pub fn hold_tasks(are_held: bool) {
    ARE_HELD.store(are_held, Relaxed);
}

/// Runs the tasks until each of them waits.
pub fn turn() {
    if ARE_HELD.load(Relaxed) {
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
pub fn awaited<T: Send + 'static>(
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
