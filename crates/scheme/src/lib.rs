//! The seam between a generation's cryptography and all that uses it. It has no clock, socket or file.
//!
//! Each generation names its [`Scheme`](quietmeter_protocol::Scheme) (K1). Its [`PublicKeys`] give a
//! wallet [`Check`], and [`Prove`] or a prover of notes. With its seed they make [`SecretKeys`], which give a gateway
//! [`Verify`] and [`Issue`]. A new scheme is a module beside `groth16`, and one arm in `keys.rs`.

mod groth16;
mod keys;
mod notes;

use std::sync::Arc;

pub use keys::{KeyError, PublicKeys, Recipe, SecretKeys, Tables, refund_key};
pub use quietmeter_circuit::{ProveError, Trapdoor, Witness};
pub use quietmeter_notes::Design;
use quietmeter_protocol::{
    Claim, DecodeError, Element, Epoch, Height, Proof, Record, Refund, RefundTicket, Root, Salt,
    Spend,
};

/// What a proof is about.
#[derive(Clone, Copy, Debug)]
pub struct Subject {
    /// As it is proved, and so with no epoch after its generation's last (K3).
    pub claim: Claim,
    pub root: Root,
    /// Of the request (C7).
    pub digest: Element,
}

pub use quietmeter_notes::Beside;

/// Judges the proofs of one statement of one generation.
pub trait Verify: Send + Sync {
    /// Whether each proof holds. One of another scheme does not. It runs on the calling thread, and a
    /// false proof changes no other's verdict.
    fn verify_batch(&self, batch: &[(&Proof, Subject)]) -> Vec<bool> {
        self.verify_sharing(batch, None)
    }

    /// The same, and perhaps sooner with a second thread.
    fn verify_sharing(&self, batch: &[(&Proof, Subject)], beside: Option<Beside>) -> Vec<bool>;
}

/// Makes one generation's refund tickets. Whoever has it can mint credit.
pub trait Issue: Send + Sync {
    /// One ticket for each record, which the store must have decided. A record always gives the same
    /// bytes, since of two tickets a caller would pick one (C9). One that no spend of this scheme can
    /// have left gives none (N9).
    ///
    /// # Panics
    ///
    /// If the machine has miscomputed a ticket, which would reveal the key if it were returned.
    fn issue_batch(&self, records: &[Record]) -> Vec<Option<RefundTicket>>;

    /// The same for one spend that sent nothing.
    fn issue(&self, refund: &Refund) -> Option<RefundTicket> {
        self.issue_batch(&[Record::from(*refund)]).remove(0)
    }
}

/// Tells one generation's refund tickets from forgeries, with no secret (C11).
pub trait Check: Send + Sync {
    /// Fails unless the generation's [`Issue`] made `ticket`.
    fn check(&self, ticket: &RefundTicket) -> Result<(), DecodeError>;
}

/// A [`Check`] for threads to share.
pub type Checker = Arc<dyn Check>;

/// Proves one statement of one generation. To anyone without the wallet's secret, each `salt` must be as
/// good as random.
pub trait Prove: Send + Sync {
    fn prove(&self, witness: &Witness, salt: Salt, digest: Element) -> Result<Proved, ProveError>;
}

/// A claim, and the proof of it for one request.
pub type Proved = (Claim, Proof);

/// What a [`Forge`] is to prove.
#[derive(Clone, Copy, Debug)]
pub struct Forgery {
    /// As it will be filed, but its nullifier and state are those that [`Forge::claim`] takes.
    pub claim: Claim,
    /// Its epoch, or its generation's last if that is earlier (K3).
    pub named: Epoch,
    /// That of `root`.
    pub height: Height,
    /// Of the tree.
    pub root: Root,
    /// Of the request (C7).
    pub digest: Element,
    /// Only a spend of notes can show it.
    pub home: quietmeter_protocol::Home,
}

/// Proves anything at all, at next to no cost. No shipped crate implements it.
pub trait Forge: Send + Sync {
    /// The claim that a forgery's spend will have. A scheme may be unable to prove a given nullifier
    /// or state. It then takes each as a seed, and the same seed always gives the same one.
    fn claim(&self, seeds: &Claim) -> Claim;

    /// One spend that holds for each.
    fn spend_all(&self, forgeries: &[Forgery]) -> Vec<Spend>;
}
