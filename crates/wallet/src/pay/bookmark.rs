//! Getting a stream again in a later process, as after a page has been reloaded.

use http::header::CONTENT_TYPE;
use http::response::Parts;
use quietmeter_client::net::sealed::any_sector;
use quietmeter_client::pursuit::{Pursuit, owner_in};
use quietmeter_client::resume::TURNS;
use quietmeter_protocol::Resume;
use quietmeter_wallet_core::error::{Error, Result};

use crate::{Answer, Wallet};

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
        let reply = Pursuit::free(&wallet.client(), any_sector()).inherit(left).await;
        let reply = reply.map_err(|(cause, _)| Error::Interrupted(cause.into()))?;
        let mut answer = Answer::new(wallet, reply, None).await;
        // Only its request could show which of the others are safe for an app.
        let media_type = answer.headers.remove(CONTENT_TYPE);
        answer.headers = media_type.into_iter().map(|it| (CONTENT_TYPE, it)).collect();
        Ok(answer)
    }
}
