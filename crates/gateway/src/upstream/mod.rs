//! Where calls go: pools of backends, connections to them, and their replies.

mod answer;
mod backend;
mod line;
mod link;
mod mask;
mod pool;
mod server;
mod unpack;

pub(crate) use answer::Answer;
pub use backend::Backend;
pub(crate) use link::{Kept, Outgoing, Tried};
pub use pool::BackendPool;
pub(crate) use pool::{Pool, Pools};
