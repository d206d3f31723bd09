//! What travels on a link to a store node.
//!
//! Gateways and operators send `Frame<Request>` and get `Frame<Reply>`. Store nodes send and get
//! `Frame<PeerMessage>`. The caller's certificate decides which, so no message can claim a role.

use std::time::Duration;

use quietmeter_shardmap::DiskMark;
use quietmeter_store_core::{OLDEST_PROTOCOL_VERSION, PROTOCOL_VERSION};
use quietmeter_transport::Protocol;
use serde::{Deserialize, Serialize};

pub const PROTOCOL: Protocol = Protocol {
    name: "quietmeter-store",
    version: PROTOCOL_VERSION,
    oldest_version: OLDEST_PROTOCOL_VERSION,
    max_message: 2 << 20,
    max_queued: 8 << 20,
    // Callers ping more often than this, so it only rids a node of dead callers.
    heartbeat: Duration::from_secs(15),
};

#[derive(Debug, Serialize, Deserialize)]
pub enum Frame<M> {
    Message(M),
    /// From the end that dialled. It is answered without waiting for a disk.
    Ping,
    Pong,
    /// S28. A store node sends a gateway its disk's mark before the votes that it covers. The gateway
    /// begins each link by sending back the highest that it has had.
    Mark(DiskMark),
}
