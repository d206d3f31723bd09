//! Where gateways keep the claims of running MCP calls, and which of those calls may be waiting for the wallet (T9).

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use http::HeaderValue;

use super::{Recent, Session};

/// That of one call, or of all calls of a session of the older transport. It is known until it is dropped.
pub struct Keeper {
    pub address: HeaderValue,
    session: Session,
    /// The server's, in that session, which the client has yet to answer.
    questions: AtomicU32,
}

impl Keeper {
    /// Its calls have been charged.
    pub fn released(&self) {
        self.questions.store(0, Relaxed);
    }
}

impl Recent {
    pub(in crate::request) fn keeper(&self, session: Session, address: HeaderValue) -> Arc<Keeper> {
        let keeper = Arc::new(Keeper { address, session, questions: 0.into() });
        let keepers = &mut self.memory.lock().keepers;
        keepers.retain(|it| it.strong_count() > 0);
        keepers.push(Arc::downgrade(&keeper));
        keeper
    }

    /// Counts a question of the server's as 1, and its answer as -1. Nothing says which call has asked.
    pub(in crate::request) fn count_question(&self, session: Session, change: i32) {
        let memory = self.memory.lock();
        for it in memory.keepers.iter().filter_map(Weak::upgrade).filter(|it| it.session == session)
        {
            it.questions.store(it.questions.load(Relaxed).saturating_add_signed(change), Relaxed);
        }
    }

    /// Those whose calls may end only once the wallet has paid for something else.
    pub fn waiting_keepers(&self) -> Vec<Arc<Keeper>> {
        let memory = self.memory.lock();
        let keepers = memory.keepers.iter().filter_map(Weak::upgrade);
        keepers.filter(|it| it.questions.load(Relaxed) > 0).collect()
    }
}
