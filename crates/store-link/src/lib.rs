//! Links to store nodes: what travels on them, and keeping them open and measured.
//!
//! A gateway's client and a store node, towards its peers, both drive a [`Mesh`] from one thread.

mod clock;
mod dial;
mod health;
mod inbox;
mod limits;
mod mesh;
pub mod wire;

pub use clock::Clock;
pub use inbox::{Inbox, Post};
pub use mesh::{Mesh, MeshEvent};
