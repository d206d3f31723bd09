//! Getting a stream again in a later process, as after a page has been reloaded.

use http::header::CONTENT_TYPE;
use http::response::Parts;
use quietmeter_protocol::Resume;
use quietmeter_wallet_core::error::{Error, Result};

use super::pursuit::{Pursuit, owner_in};
use crate::{Answer, Wallet};

/// The turns that one process may use on an answer, before those of the next (A3).
const TURNS: u32 = 1 << 16;

/// Whoever has it can read and stop that answer, for as long as its gateway keeps it.
#[derive(Clone)]
pub struct Bookmark(pub String);

impl Bookmark {
    pub(super) fn of(head: &Parts) -> Option<Self> {
        let Resume { token, turn, .. } = *head.extensions.get()?;
        let (turn, gateway) = (turn.checked_add(TURNS)?, owner_in(&head.headers));
        Some(Self(Resume { token, turn, offset: 0, gateway }.to_header()))
    }

    /// The answer from its first byte. It costs nothing more, and has no receipt.
    pub(crate) async fn follow(&self, wallet: &Wallet) -> Result<Answer> {
        let left = Resume::parse(self.0.as_bytes()).filter(|it| it.turn < u32::MAX - TURNS);
        let left = left.ok_or_else(|| Error::Input("that is no bookmark".into()))?;
        let reply = Pursuit::inherit(wallet, left).await;
        let reply = reply.map_err(|cause| Error::Interrupted(cause.into()))?;
        let mut answer = Answer::new(wallet, reply, None).await;
        // Only its request could show which of the others are safe for an app.
        let media_type = answer.headers.remove(CONTENT_TYPE);
        answer.headers = media_type.into_iter().map(|it| (CONTENT_TYPE, it)).collect();
        Ok(answer)
    }
}
