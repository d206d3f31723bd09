//! Whether a connection had died unseen when its call was stopped.
//!
//! HTTP/1.1 has no ping. But the close that cancels the call is acknowledged by the server's kernel.

use tokio::time::{Instant, sleep};

use super::Sent;
use super::line::Line;
use crate::http::Fault;
use crate::limits;

impl Sent {
    /// Waits for the first sign of a reply in HTTP/1.1. What has come, or gone wrong, shows in [`Self::answer`].
    pub async fn stirs(&mut self) -> Result<(), Fault> {
        if let Line::Own(wire) = &mut self.line
            && wire.unread() == 0
            && wire.fill(Instant::now() + limits::BACKEND_TIME).await == Err(Fault::TimedOut)
        {
            self.server.0.replied(None);
            return Err(Fault::TimedOut);
        }
        Ok(())
    }

    /// As [`Self::cancel`], once its reply has begun.
    pub(super) async fn cancel_its_reply(mut self) -> bool {
        match &mut self.line {
            // A live server may leave a body unread, and no close would get past that.
            Line::Own(wire) => wire.is_quiet() && !wire.is_unacknowledged() && self.cancel().await,
            _ => {
                let written = self.written.again();
                drop(self);
                written.went_unheard().await
            }
        }
    }

    /// Cancels a call that has not stirred, and says whether it would have failed had its caller stayed.
    /// A live server may answer the close with a reset, so that counts only if the request had not arrived.
    pub async fn cancel(self) -> bool {
        let Line::Own(mut wire) = self.line else { return false };
        let deadline = Instant::now() + limits::UNACKNOWLEDGED_TIME;
        wire.break_off();
        // The close counts as one byte.
        while let Some(bytes @ 1..) = wire.unacknowledged() {
            if !wire.is_quiet() {
                return bytes > 1 && wire.unread() == 0;
            } else if Instant::now() >= deadline {
                // A busy server may only have no room for the rest, which a close in good order would still deliver.
                wire.reset_on_close(true);
                return true;
            }
            sleep(limits::ACKNOWLEDGEMENT_POLL).await;
        }
        false
    }
}
