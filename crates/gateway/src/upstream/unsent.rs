//! An upload that goes on after its reply has ended.
//!
//! A backend that has answered in HTTP/2 and takes no more of the body may read it later, or never. The
//! two look alike, so the caller gets its answer and the rest stays on offer.

use quietmeter_mux::Stream;
use tokio::time::timeout;
use tokio_util::task::TaskTracker;

use crate::limits;
use crate::load::holder::Memory;

/// Sends `rest` in a task of its own, for as long as the backend keeps taking some.
pub(super) fn offer(mut stream: Stream, rest: &[u8], mut memory: Memory, uploads: &TaskTracker) {
    memory.set(rest.len());
    let rest = rest.to_vec();
    uploads.spawn(async move {
        let (mut rest, _counted) = (&rest[..], memory);
        while stream.try_send(&mut rest, true, false) == Ok(false)
            && timeout(limits::BACKEND_TIME, stream.room(rest.len())).await.is_ok()
        {}
    });
}
