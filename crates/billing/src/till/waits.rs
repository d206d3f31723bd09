//! Which records are under way for too long. The operator is told of those.

use std::collections::HashMap;

use crate::limits;
use crate::record::Id;

/// Times are seconds of Unix time. A restart forgets them.
#[derive(Default)]
pub struct Waits(HashMap<Id, Wait>);

pub(super) struct Wait {
    began: u64,
    /// Since when no step has succeeded.
    pub failing_since: Option<u64>,
    /// Where the search for its nonce's log goes on.
    pub unsearched: Option<u64>,
}

impl Waits {
    pub(super) fn of(&mut self, id: Id, now: u64) -> &mut Wait {
        self.0.entry(id).or_insert(Wait { began: now, failing_since: None, unsearched: None })
    }

    pub(super) fn end(&mut self, id: Id) {
        self.0.remove(&id);
    }

    /// Those that keep failing or should have ended, each with its age.
    pub fn stuck(&self, now: u64) -> impl Iterator<Item = (Id, u64)> {
        let since = move |time: u64| now.saturating_sub(time);
        let is_stuck = move |it: &Wait| {
            it.failing_since.is_some_and(|time| since(time) >= limits::STUCK_IF_FAILING.as_secs())
                || since(it.began) >= limits::STUCK_IF_WAITING.as_secs()
        };
        self.0.iter().filter(move |it| is_stuck(it.1)).map(move |(id, it)| (*id, since(it.began)))
    }
}
