//! The running calls of which no store knows, so that a ping can ask about one.
//!
//! Those are free calls, and answers whose refund ticket went ahead of them.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use parking_lot::Mutex;
use quietmeter_protocol::CallName;

/// With how many have each name, since callers choose them.
#[derive(Default)]
pub struct Running(Mutex<HashMap<CallName, usize>>);

/// A call is listed until this is dropped.
pub struct Listed<'a>(&'a Running, CallName);

impl Running {
    pub fn list(&self, name: CallName) -> Listed<'_> {
        *self.0.lock().entry(name).or_default() += 1;
        Listed(self, name)
    }

    pub fn has(&self, name: CallName) -> bool {
        self.0.lock().contains_key(&name)
    }
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        if let Entry::Occupied(mut calls) = self.0.0.lock().entry(self.1) {
            *calls.get_mut() -= 1;
            if *calls.get() == 0 {
                calls.remove();
            }
        }
    }
}
