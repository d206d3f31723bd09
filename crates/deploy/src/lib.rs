//! From one topology file to a cluster directory: keys, certificates and a bundle for each node.
//!
//! `docs/operate/cluster.md` describes the files.

mod backends;
mod billing;
mod bundle;
mod cluster;
mod credentials;
mod custody;
mod deposits;
mod field;
pub mod files;
mod generations;
mod homes;
mod keys;
mod kubernetes;
mod record;
mod relays;
mod routing;
mod topology;

pub use backends::{Backend, DEFAULT_POOL, Memory, Pool, Route, Urls};
pub use billing::{BillingSettings, Stablecoin};
pub use bundle::{Bundle, Generations, NodeSettings, Upstream};
pub use cluster::{Cluster, Provision};
pub use credentials::CredentialFiles;
pub use deposits::Deposits;
pub use field::{Address, Name, parse_duration, parse_scheme};
pub use generations::{Offline, ProvingKeys};
use keys::Secret;
pub use keys::Seed;
pub use kubernetes::Kubernetes;
pub use quietmeter_circuit::Trapdoor;
pub use topology::{Credit, Node, NodeRole, OutsideRelay, RoundTrip, Store, Tls, Topology};
