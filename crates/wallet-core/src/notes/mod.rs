//! What joins the [purses](crate::purses) to the rest of a wallet: its roots, its books and its consent.

pub mod books;
pub mod roots;

use quietmeter_credit::TicketId;
use quietmeter_wallet_import::Bridge;

use crate::purses::{Bridged, Draft, Funding, Funds, Mark, Opening, Purpose, Send};
use crate::stored::State;

/// Whether credit could expire without this built-in call. A page renews the record that finds it (F7), merges
/// close purses and pay for pages, and a grant gives back what a change of key has recalled (L7).
pub fn keeps_credit_alive(draft: &Draft) -> bool {
    use Purpose::{Cancel, Cross, Enter, Merge, Page, Renew, Return, TakeBack};
    matches!(draft.purpose, Enter | Renew | Cancel | Page | Merge | Return | Cross | TakeBack)
        || matches!(draft.send, Some(Send::Split { mark: Mark::Grant, .. }))
        || draft.named < draft.epoch
}

/// The deposits whose money is in purses, or on its way there.
pub fn fundings(state: &State) -> impl Iterator<Item = Funding> {
    state.deposits.leaves().into_iter().filter_map(|(deposit, leaf)| {
        // An allowance's holder follows a leaf that is not its own.
        if deposit.index() > 0 {
            return None;
        }
        if state.is_of_notes(deposit.opened()) {
            return Some(Funding { deposit, leaf, bridged: None });
        }
        let gate = deposit.gate(state.notes_since?)?;
        let Bridge { sent, transfer, .. } =
            *state.lanes.bridges().iter().find(|it| it.gate == gate)?;
        let old =
            transfer.map(|it| serde_json::to_vec(&(it.from, it.ticket)).expect("it has no maps"));
        let opening = Opening(old.unwrap_or_default().into());
        Some(Funding { deposit, leaf, bridged: Some(Bridged { gate, sent, opening }) })
    })
}

impl Funds {
    /// Whether it is a gate that another copy has spent, and that this one can only look up.
    pub fn is_anothers_bridge(&self) -> bool {
        matches!(self, Self::Bridge { opening, .. } if opening.0.is_empty())
    }

    /// The deposit whose leaf a spend must be proved under, if not any will do.
    pub fn leaf(&self) -> Option<TicketId> {
        match *self {
            Self::Note(_) | Self::Room(_) => None,
            Self::Deposit { ticket, .. } => Some(ticket),
            Self::Gate { deposit, .. } | Self::Bridge { deposit, .. } => Some(deposit),
        }
    }
}
