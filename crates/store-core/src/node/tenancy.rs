//! S20: whether a process may ask for its node's name. Every start ousts the process before it.

use quietmeter_shardmap::{Incarnation, Node};

/// What a process knows of its own starts. It outlasts a failed disk, as a [`Node`](super::Node) does not.
#[derive(Clone, Debug)]
pub struct Tenancy {
    address: String,
    /// Its latest incarnation.
    held: Option<Incarnation>,
    /// The nonces under which it has asked for another since.
    asked: Vec<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Right {
    Starts,
    /// It may be a replacement whose address the operator has yet to give to the ledger.
    Waits,
    Replaced,
}

impl Tenancy {
    pub(super) fn is_at(&self, address: &str) -> bool {
        self.address == address
    }

    /// For a new process, which others reach at `address`.
    pub fn at(address: String) -> Self {
        Self { address, held: None, asked: Vec::new() }
    }

    pub(super) fn ask(&mut self, nonce: u64) -> u64 {
        self.asked.push(nonce);
        nonce
    }

    pub(super) fn hold(&mut self, incarnation: Incarnation) {
        self.held = Some(incarnation);
        self.asked.clear();
    }

    /// `on_disk` is the latest version of the map in which a process on this disk had the name.
    pub(super) fn right(&self, listed: &Node, on_disk: Option<Incarnation>) -> Right {
        // Nobody has the name in a new or a restored ledger, whose addresses may be old.
        if listed.nonce == 0 || self.asked.contains(&listed.nonce) {
            return Right::Starts;
        }
        match (self.held, on_disk) {
            (Some(held), _) if held < listed.incarnation => Right::Replaced,
            (Some(_), _) => Right::Starts,
            (None, _) if listed.spec.address == self.address => Right::Starts,
            // The node's last disk has moved to another address.
            (None, Some(seen)) if seen >= listed.incarnation => Right::Starts,
            (None, Some(_)) => Right::Replaced,
            (None, None) => Right::Waits,
        }
    }
}
