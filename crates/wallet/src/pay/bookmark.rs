//! Getting an answer again in a later process or call: after a page has been reloaded, or a long outage.

use http::Method;
use http::header::CONTENT_TYPE;
use http::response::Parts;
use quietmeter_client::pursuit::{Pursuit, TURNS, owner_in};
use quietmeter_client::resume::PUT_OFF;
use quietmeter_meter::Kind;
use quietmeter_protocol::Resume;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::request::Request;

use super::call::pay;
use super::once::Caller;
use crate::{Answer, Wallet, limits};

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
        let reply = Pursuit::inherit(&wallet.client(), left, None).await;
        let reply = reply.map_err(|cause| Error::Interrupted(cause.into()))?;
        let mut answer = Answer::new(wallet, reply, None).await;
        // Only its request could show which of the others are safe for an app.
        let media_type = answer.headers.remove(CONTENT_TYPE);
        answer.headers = media_type.into_iter().map(|it| (CONTENT_TYPE, it)).collect();
        Ok(answer)
    }
}

/// Collects the answer that an earlier try of this request was paid for and has put off, or else pays for it (U8).
pub(crate) async fn collect_or_pay(
    wallet: &Wallet,
    request: &Request,
    kind: Kind,
    caller: &Caller,
) -> Result<Answer> {
    // A later `GET` is more likely to want news than the old answer.
    let life =
        if request.method == Method::GET { limits::DOUBT_MEMORY } else { limits::COLLECTING_TIME };
    let check = caller.claim_check(wallet, life);
    let taken = check.clone();
    if check.is_there()
        && let Some(left) = wallet.home.state.look(move |_| Ok(taken.take())).await?
    {
        let (client, cloakroom) = (wallet.client(), wallet.cloakroom(check.clone()));
        match Box::pin(Pursuit::inherit(&client, left, Some(cloakroom))).await {
            Ok(reply) => {
                // This is the one repeat that would have been refused (U5).
                let _ = caller.ask(wallet).await;
                return Ok(Answer::new(wallet, reply, None).await);
            }
            Err(PUT_OFF) => return Err(Error::Interrupted(PUT_OFF.into())),
            Err(cause) => wallet
                .home
                .options
                .say(format_args!("an earlier try's answer cannot be collected: {cause}")),
        }
        // The claim check had let it pass that, and the first try may never have run (U7).
        if let Some(guest) = &caller.guest {
            Box::pin(guest.check_for_a_cut(wallet)).await?;
        }
    }
    let paid = pay(wallet, request, kind, caller, Some(check.clone())).await;
    // The error stays, since the spend may never have arrived, and programs go by its kind.
    if matches!(paid, Err(Error::Unsettled)) && check.is_there() {
        wallet.home.options.say(
            "if the call has run, the same request will collect its answer, at no further charge",
        );
    }
    paid
}
