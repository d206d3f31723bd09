//! Proving the purses' drafts.

use std::sync::Arc;

use quietmeter_protocol::Spend;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::purses::Draft;
use quietmeter_wallet_core::request::Request;

use super::job::Job;
use crate::pay::money::{Sent, Signed};
use crate::platform::compute;

pub(crate) async fn prove<'a>(
    job: &Arc<Job>,
    draft: Draft,
    request: &'a Request,
) -> Result<Signed<'a>> {
    let (wallet, keys) = (&job.device.wallet, job.keys.clone());
    let (home, state) = (&wallet.home, wallet.ledger.with_the_path_of(draft.funds.leaf()).await?);
    let floor = home.identity.floor(&state.schedule, draft.born, draft.epoch);
    let prover = wallet.provers.of_notes(draft.generation).await?;
    let (height, tree) = wallet.trees.proof_for(&job.device, &state, &draft, floor).await?;
    let (ticket, purpose) = (draft.funds.ticket(), draft.purpose.into());
    let generation = (state.generation() > 0).then_some(draft.generation);
    let listed = draft.funds.home().try_into().ok().and_then(|name| state.homes.get(name));
    // Any gateway bars a closed home's tickets, and its own region may be gone.
    let region = listed.filter(|home| !home.is_closed).map(|home| home.region.clone());
    // Gateways would call a home that was never listed unavailable for ever.
    if job.keys.are_a_visitors() && draft.funds.home() != 0 && listed.is_none() {
        let homes = Box::pin(home.fetch_homes()).await?;
        if draft.funds.home().try_into().ok().and_then(|name| homes.get(name)).is_none() {
            job.disbelieve();
        }
    }
    let digest = request.digest(&home.identity.id);
    let prove = move || {
        let plan = keys.plan(&draft, floor, height)?;
        let proved = prover.draft(keys.account_for(&draft), &plan, tree.as_deref());
        Ok::<Spend, Error>(proved.map_err(|it| Error::Proof(it.to_string()))?.finish(digest))
    };
    let spend = compute(prove).await.inspect_err(|_| job.disbelieve())?;
    let sent = Sent { ticket, claim: spend.claim, generation, purpose, job: job.clone() };
    Ok(Signed { wallet: wallet.clone(), request, sent, spend, region, is_first: false, room: None })
}
