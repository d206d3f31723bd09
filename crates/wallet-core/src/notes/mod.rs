//! What joins the [purses](crate::purses) to the rest of a wallet: its roots, its books and its consent.

pub mod books;
pub mod roots;

use quietmeter_credit::TicketId;

use crate::purses::{Draft, Funds, Purpose, Send};

/// Whether credit could expire without this built-in call. A page renews the record that finds it (D7).
pub fn keeps_credit_alive(draft: &Draft) -> bool {
    use Purpose::{Cancel, Cross, Enter, Page, Renew, Return};
    matches!(draft.purpose, Enter | Renew | Cancel | Page | Return | Cross)
        || matches!(draft.send, Some(Send::Merge { .. }))
        || draft.named < draft.epoch
}

impl Funds {
    /// The deposit whose leaf a spend must be proved under, if not any will do.
    pub fn leaf(&self) -> Option<TicketId> {
        match *self {
            Self::Note(_) => None,
            Self::Deposit { ticket, .. } => Some(ticket),
            Self::Gate { deposit, .. } | Self::Bridge { deposit, .. } => Some(deposit),
        }
    }
}
