//! The values that cross between a wallet and a deployment, each with exactly one encoding.
//!
//! Nothing here does field arithmetic, so the store and the ledger's clients can name these values
//! without building the proof system. `docs/protocol.md` specifies the formats.

pub mod api;
pub mod billing;
mod counterfoil;
mod deployment;
mod deposit_code;
mod digest;
mod document;
mod element;
mod generation;
mod head;
mod homes;
pub mod limits;
mod money;
pub mod news;
pub mod notes;
mod notice;
mod page;
mod provider;
pub mod quoted;
mod refund;
mod relays;
mod resume;
mod sector;
mod silent_homes;
mod spend;
mod typed;
mod voucher;
pub mod waybill;
mod wire;

pub use counterfoil::Counterfoil;
pub use deployment::{Deployment, DeploymentId};
pub use deposit_code::DepositCode;
pub use digest::{FORWARDED_HEADERS, request_digest, request_digest_with};
pub use document::Document;
pub use element::{Commitment, Element, Nullifier, Root};
pub use generation::{Generation, Schedule, Scheme, Statement, store_key, voucher_seed};
pub use head::{CHECKPOINT_ROOTS, Head, HeadKey, ROOT_WINDOW, SignedHead};
pub use homes::{HomeList, ListedHome};
pub use money::{AmountError, Dollars, Money};
pub use notes::{Annex, Home, NoteProof};
pub use notice::{Chain, Extent, Fork, Keys, Notices, Setup};
pub use page::{FiledPage, Filing, FilingOutcome, FilingReply, Page, PageName, page_key};
pub use provider::{Checkout, Provider};
pub use refund::{Record, Refund, RefundTicket, SIGNATURE_BYTES, SchnorrTicket, Signature};
pub use relays::{Relay, RelayList};
pub use resume::{GatewayName, RESUME_TIME, Resume, STALL_TIME, Token};
pub use sector::Sector;
pub use silent_homes::SilentHomes;
pub use spend::{Claim, PROOF_BYTES, Proof, Spend};
pub use typed::{BadPort, is_blank, is_invisible, port_in};
pub use voucher::{
    PAYOUT_UNIT, PaidTo, Payee, PayeeError, PayoutClaim, PayoutOffer, PayoutReply, PayoutRequest,
    RefundReply, Voucher, VoucherId, VoucherKey, void_ages,
};
pub use wire::DecodeError;

/// A period of credit, counted by the ledger. The first is 1.
pub type Epoch = u32;

/// The number of a distinct root. The empty tree has height 0.
pub type Height = u64;

/// Fresh public bits that keep two proofs of one ticket from sharing a pad.
pub type Salt = u64;
