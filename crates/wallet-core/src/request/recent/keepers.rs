//! Where gateways keep the claims of running MCP calls, and which of those calls may be waiting for the wallet (T9).

use std::collections::HashSet;
use std::sync::{Arc, Weak};

use http::HeaderValue;
use parking_lot::Mutex;

use super::{Recent, Session};
use crate::limits;

/// That of one call, or of all calls of a session of the older transport. It is known until it is dropped.
pub struct Keeper {
    pub address: HeaderValue,
    session: Session,
    /// The name of the cap under which its calls were made.
    cap: Option<String>,
    /// The ids of the server's, in that session, which the client has yet to answer.
    questions: Mutex<HashSet<blake3::Hash>>,
}

impl Keeper {
    /// Its calls have been charged.
    pub fn released(&self) {
        self.questions.lock().clear();
    }
}

impl Recent {
    pub(in crate::request) fn keeper(
        &self,
        session: Session,
        address: HeaderValue,
        cap: Option<String>,
    ) -> Arc<Keeper> {
        let keeper = Arc::new(Keeper { address, session, cap, questions: Mutex::default() });
        let keepers = &mut self.memory.lock().keepers;
        keepers.retain(|it| it.strong_count() > 0);
        keepers.push(Arc::downgrade(&keeper));
        keeper
    }

    /// Notes a question of the server's, or its end. Nothing says which call has asked.
    pub(in crate::request) fn note_question(&self, session: Session, id: &[u8], is_open: bool) {
        let memory = self.memory.lock();
        for it in memory.keepers.iter().filter_map(Weak::upgrade).filter(|it| it.session == session)
        {
            let (mut open, id) = (it.questions.lock(), blake3::hash(id));
            if is_open && open.len() < limits::RPC_CALLS {
                open.insert(id)
            } else {
                open.remove(&id)
            };
        }
    }

    /// Those whose calls may end only once the wallet has paid for something else. If that waits for a `cap`,
    /// only the calls under the same one can be in its way.
    pub fn waiting_keepers(&self, cap: Option<&str>) -> Vec<Arc<Keeper>> {
        let memory = self.memory.lock();
        let keepers = memory.keepers.iter().filter_map(Weak::upgrade);
        let keepers = keepers.filter(|it| cap.is_none() || it.cap.as_deref() == cap);
        keepers.filter(|it| !it.questions.lock().is_empty()).collect()
    }
}
