//! The one exit for answers to clients and to billing. Nothing passes it before it is kept (D1, D2).
//!
//! A handler waits for the facts that it has read, and no later ones, so it must do that itself. This sees to it
//! that it has.

use std::cell::Cell;

use quietmeter_ledger_client::message::{Failure, Success};
use quietmeter_protocol::Head;

use crate::node::Node;

tokio::task_local! {
    static HAS_WAITED: Cell<bool>;
}

/// What an answer tells of the ledger's facts.
pub enum Tells {
    /// Or only what has rules of its own, as maps and keepers' records do.
    Nothing,
    Head(Head),
    Deposits,
    /// It may have been decided without the state, as for a forged voucher.
    Perhaps,
}

impl Tells {
    /// Every answer is listed, so that a new one cannot be forgotten.
    pub fn of(answer: &Success) -> Self {
        use Success::*;
        match answer {
            Heads { newest, .. } => Self::Head(*newest),
            Deposits(_) | Code(_) | Totals(_) => Self::Deposits,
            Payouts(_) => Self::Perhaps,
            Done | Phase(_) | Status(_) | Members(_) | Calendar(_) | Presences(_) | Reissued(_) => {
                Self::Nothing
            }
            Changed(_) | AttestedMap(..) | AttestedDelta(..) | Homes(_) | DiskMark(_) => {
                Self::Nothing
            }
            SealingKeys(_) | KeysWanted(_) | Milestone(_) | Keeper(_) => Self::Nothing,
            // These go by the heads and notices that are shown, and a backup by a state that is kept.
            Tile(_) | Notices(_) | Backup(_) => Self::Nothing,
            Map(never) | MapDelta(never) => match *never {},
        }
    }
}

/// The answer that is being made, if any, has waited until its facts were kept.
pub fn note_wait() {
    let _ = HAS_WAITED.try_with(|it| it.set(true));
}

pub async fn pass<T, E: From<Failure>>(
    node: &Node,
    answer: impl Future<Output = Result<T, E>>,
    tells: impl FnOnce(&T) -> Tells,
) -> Result<T, E> {
    let watched = async { (answer.await, HAS_WAITED.with(Cell::get)) };
    let (answer, has_waited) = HAS_WAITED.scope(Cell::new(false), watched).await;
    let answer = answer?;
    match tells(&answer) {
        Tells::Head(head) => {
            let shown = node.replica()?.applied().state.shown_heads().back().map(Head::order);
            assert!(Some(head.order()) <= shown, "a head is shown only once it is kept");
        }
        Tells::Deposits => assert!(has_waited, "a deposit is told of only once it is kept"),
        Tells::Perhaps if !has_waited => drop(node.replica()?.agreed().await?),
        Tells::Perhaps | Tells::Nothing => {}
    }
    Ok(answer)
}
