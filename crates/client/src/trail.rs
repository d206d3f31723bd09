//! What a wallet sees of a call whose repeat could collect its answer (U8).

use quietmeter_client_core::resume::{Resumption, Whereabouts};
use quietmeter_protocol::Resume;
use tokio::sync::watch;

/// It outlives its [pursuit](crate::pursuit::Pursuit), and keeps nothing open.
#[derive(Clone)]
pub struct Trail(pub(crate) watch::Sender<Resumption>);

impl Trail {
    /// With the last turn that has been used.
    pub fn left(&self) -> Resume {
        self.0.borrow().left()
    }

    pub fn whereabouts(&self) -> Whereabouts {
        self.0.borrow().whereabouts()
    }

    /// Whether the answer was left to a repeat, so that no stop is sent.
    pub fn is_put_off(&self) -> bool {
        self.0.borrow().is_put_off()
    }

    /// Whether it is that repeat's, and the answer has not begun.
    pub fn is_collecting(&self) -> bool {
        self.0.borrow().is_collecting()
    }

    /// Whether nothing is left to resume or to stop.
    pub fn is_over(&self) -> bool {
        self.0.borrow().is_over()
    }

    /// See [`Resumption::is_unheard`].
    pub fn is_unheard(&self) -> bool {
        self.0.borrow().is_unheard()
    }

    /// Ends once [`Resumption::is_missed`].
    pub async fn missed(&self) {
        let _ = self.0.subscribe().wait_for(Resumption::is_missed).await;
    }

    /// For a call that its app has left. Says whether its stop has gone unheard, once that is known.
    pub async fn goes_on_unstopped(&self) -> bool {
        let mut news = self.0.subscribe();
        let machine = news.wait_for(|it| it.is_unheard() || it.is_over()).await;
        machine.is_ok_and(|it| it.is_unheard() || it.is_put_off())
    }

    /// Ends its stops, which would destroy what a repeat has come for.
    pub fn hand_over(&self) {
        self.0.send_modify(Resumption::put_off);
    }
}
