//! Where calls go: pools of backends, connections to them, and their replies.

mod affinity;
mod ahead;
mod backend;
mod early;
mod invitation;
mod line;
mod link;
mod mask;
mod pool;
mod reply;
mod rest;
mod server;
mod spelling;
mod spill;
mod tagging;
mod tags;
mod unheard;
mod unpack;
mod unsent;
mod websocket;

pub(crate) use affinity::Wanted;
pub(crate) use ahead::Ahead;
pub use backend::Backend;
#[cfg(test)]
pub(crate) use link::tests::begun;
pub(crate) use link::{Descriptor, Kept, Outgoing, Sent, Tried};
pub use pool::BackendPool;
pub(crate) use pool::{Pool, Pools};
pub(crate) use reply::BackendReply;
pub(crate) use tagging::Tagging;
pub(crate) use tags::{Name, Opened, Tag, Tags};
pub(crate) use websocket::{Unopened, WebSocket};
