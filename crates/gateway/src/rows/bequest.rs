//! A gateway that stops leaves to another each paid answer that is not known to have arrived (A11).
//!
//! Only a report shows that a caller has its answer, and reports can be lost. So no stop depends on one.

use std::sync::Arc;

use tokio::time::sleep;

use super::estate::Bequest;
use super::peers::{Peers, Session};
use super::table::{Entry, Table, now};
use crate::limits;

/// Offers rows until another gateway keeps them. It never returns.
pub async fn bequeath(table: &Table, peers: &Peers) {
    // Every heir has to be asked for missing rows, so another is tried only after a refusal.
    let mut refusals = 0;
    loop {
        let unclaimed = table.unclaimed();
        refusals += usize::from(unclaimed.iter().any(|it| it.look(|row| row.is_offered)));
        let heirs = peers.possible_heirs();
        if let Some(heir) = refusals.checked_rem(heirs.len()).map(|at| &heirs[at]) {
            for entry in unclaimed {
                offer(&entry, heir).await;
                entry.pack_if_crowded();
            }
        }
        sleep(limits::BEQUEST_PERIOD).await;
    }
}

async fn offer(entry: &Entry, heir: &Arc<Session>) -> Option<()> {
    let deed = entry.change(|row| row.deed(now()))?;
    let mut offset = deed.start;
    heir.bequeath(Bequest::Begin(deed.into())).await;
    loop {
        let piece = entry.look(|row| row.piece_at(offset))?;
        if piece.is_empty() {
            heir.bequeath(Bequest::End(entry.token)).await;
            return Some(());
        }
        offset += piece.len() as u64;
        heir.bequeath(Bequest::Body(piece.into())).await;
    }
}
