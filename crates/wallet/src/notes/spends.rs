//! Proving the purses' drafts.

use std::sync::Arc;

use quietmeter_protocol::Spend;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::purses::Draft;
use quietmeter_wallet_core::request::Request;

use super::job::Job;
use crate::pay::money::{Book, Sent, Signed};
use crate::platform::compute;

pub(crate) async fn prove<'a>(
    job: &Arc<Job>,
    draft: Draft,
    request: &'a Request,
) -> Result<Signed<'a>> {
    let (wallet, slot) = (&job.device.wallet, job.device.slot.clone());
    let (home, state) = (&wallet.home, wallet.ledger.with_the_path_of(draft.funds.leaf()).await?);
    let floor = home.identity.floor(&state.schedule, draft.born, draft.epoch);
    let prover = wallet.proofs.provers.of_notes(draft.generation).await?;
    let (height, tree) = wallet.trees.proof_for(&job.device, &state, &draft, floor).await?;
    let (ticket, purpose) = (draft.funds.ticket(), draft.purpose.into());
    let generation = (state.generation() > 0).then_some(draft.generation);
    let listed = draft.funds.home().try_into().ok().and_then(|name| state.homes.get(name));
    let region = listed.map(|home| home.region.clone());
    let digest = request.digest(&home.identity.id);
    let prove = move || {
        let plan = slot.keys.plan(&draft, floor, height)?;
        let proved = prover.draft(&slot.keys.account, &plan, tree.as_deref());
        Ok::<Spend, Error>(proved.map_err(|it| Error::Proof(it.to_string()))?.finish(digest))
    };
    let spend = compute(prove).await?;
    let book = Book::Purses(job.clone());
    let sent = Sent { ticket, claim: spend.claim, generation, purpose, book };
    Ok(Signed {
        wallet: wallet.clone(),
        request,
        sent,
        spend,
        drafted: None,
        region,
        is_first: false,
    })
}
