//! A server's memory and connections, for gateways and relays alike.
//!
//! Everything that a caller makes the server hold is counted against a [`Holder`]. Nobody is refused
//! because others got there first: the room is taken from those who have paid nothing, and only then
//! from paid calls that hold a lot for a caller who does not take it.
//!
//! | Module | Job |
//! |---|---|
//! | `budget` | The totals, and the search for room |
//! | `holder` | One connection's or one request's share |
//! | `rush` | Whether repeats of refused calls are of any use |
//! | `tls` | What the buffers of a TLS connection take |
//! | `victims` | Who gives way first |
//! | `waiters` | Who gets the room that is made |

// A panic under any of these locks must end the process.
extern crate quietmeter_confine as parking_lot;

mod budget;
mod holder;
mod limits;
mod rush;
mod tls;
mod victims;
mod waiters;

pub use budget::Budget;
pub use holder::{Holder, Memory, Paying, Sheltered, Stall, Yielding, size_to_take};
pub use rush::Rush;
pub use tls::{Records, Tls};

/// What a server remembers of one address. The holders of a source give way as one.
pub trait Source: Send + Sync + 'static {
    /// Whether the server marks each wait for a caller as a [`Stall`]. Only those then make a paid
    /// call give way. Otherwise its pace and its age do.
    const SHOWS_STALLS: bool = false;

    /// Comes before each piece of work that nobody has paid for.
    fn turn(&self) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// A call of its has been paid for.
    fn paid(&self) {}

    /// Such a call has ended. It is called from that call's task.
    fn finished(&self) {}
}
