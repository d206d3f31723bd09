//! What the server has run, so that a test can see whether a payment ran twice or not at all.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use serde_json::{Value, json};

/// Past this many distinct marks, a request with a new one is refused.
const MOST_MARKS: usize = 20_000_000;

#[derive(Default)]
pub(crate) struct Calls {
    started: AtomicU64,
    open: AtomicU64,
    marks: Mutex<HashMap<Box<str>, u32>>,
}

/// Counts as an open call until it is dropped.
pub(crate) struct Running(Arc<Calls>);

impl Calls {
    pub fn start(self: &Arc<Self>, mark: Option<&str>) -> Result<Running, String> {
        if let Some(mark) = mark {
            let mut marks = self.marks.lock();
            if marks.len() == MOST_MARKS && !marks.contains_key(mark) {
                return Err(format!("this server remembers at most {MOST_MARKS} marks"));
            }
            *marks.entry(mark.into()).or_default() += 1;
        }
        self.open.fetch_add(1, SeqCst);
        self.started.fetch_add(1, SeqCst);
        Ok(Running(self.clone()))
    }

    /// `GET /sim/calls`, or with `?mark=name` only the calls that carried that mark.
    pub fn summary(&self, query: Option<&str>) -> Value {
        match query.and_then(|query| query.strip_prefix("mark=")) {
            Some(mark) => json!({"calls": self.marks.lock().get(mark).unwrap_or(&0)}),
            None => json!({"calls": self.started.load(SeqCst), "open": self.open.load(SeqCst)}),
        }
    }

    /// `GET /sim/marks`: how often each mark ran.
    pub fn marks(&self) -> String {
        serde_json::to_string(&*self.marks.lock()).expect("marks are strings")
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.open.fetch_sub(1, SeqCst);
    }
}
