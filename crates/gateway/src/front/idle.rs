//! Connections that wait for a request, and when they stop waiting.

use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::http::Wire;
use crate::limits::{IDLE_TIME, LAST_REQUEST_TIME};

/// Whether the first byte of a request has come.
pub async fn wait(wire: &mut Wire, draining: &CancellationToken) -> bool {
    if wire.unread() > 0 {
        return true;
    }
    match draining.run_until_cancelled(wire.fill(Instant::now() + IDLE_TIME)).await {
        Some(filled) => filled.is_ok(),
        None => wire.fill(Instant::now() + LAST_REQUEST_TIME).await.is_ok(),
    }
}
