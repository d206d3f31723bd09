//! Where calls go: pools of backends, connections to them, and their replies.

mod backend;
mod early;
mod invitation;
mod line;
mod link;
mod mask;
mod pool;
mod reply;
mod server;
mod spelling;
mod unpack;
mod unsent;

pub use backend::Backend;
pub(crate) use link::{Descriptor, Kept, Outgoing, Tried};
pub use pool::BackendPool;
pub(crate) use pool::{Pool, Pools};
pub(crate) use reply::BackendReply;
