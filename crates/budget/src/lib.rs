//! A server's memory and connections, for gateways and relays alike.
//!
//! Everything that a caller makes the server hold is counted against a [`Holder`]. Nobody is refused
//! because others got there first: the room is taken from those who have paid nothing, and only then
//! from paid calls that have held a lot for long.
//!
//! | Module | Job |
//! |---|---|
//! | `budget` | The totals, and the search for room |
//! | `holder` | One connection's or one request's share |
//! | `tls` | What the buffers of a TLS connection take |
//! | `victims` | Who gives way first |
//! | `waiters` | Who gets the room that is made |

mod budget;
mod holder;
mod limits;
mod tls;
mod victims;
mod waiters;

pub use budget::Budget;
pub use holder::{Holder, Memory, Paying};
pub use tls::{Records, Tls};

/// What a server remembers of one address. The holders of a source give way as one.
pub trait Source: Send + Sync + 'static {
    /// Comes before each piece of work that nobody has paid for.
    fn turn(&self) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// A call of its has been paid for.
    fn paid(&self) {}

    /// Such a call has ended. It is called from that call's task.
    fn finished(&self) {}
}
