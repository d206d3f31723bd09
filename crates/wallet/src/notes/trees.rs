//! Tree proofs. One that shows the wallet's owner to have a deposit serves every spend under its root, so it is
//! made ahead for the next checkpoint (N16), and kept on disk for the next process.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use quietmeter_credit::tree::Frontier;
use quietmeter_notes::{Standing, TreeProof};
use quietmeter_protocol::{Epoch, Generation, Height};
use quietmeter_wallet_core::elapsed;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::notes::roots::Roots;
use quietmeter_wallet_core::purses::{Draft, Funds};
use quietmeter_wallet_core::stored::State;

use super::device::Device;
use crate::clock::now;
use crate::disk::files::Name;
use crate::home::{Home, blocking, joined};
use crate::limits;
use crate::platform::{proving, spawn_blocking};
use crate::wallet::Wallet;

type Proving = Shared<BoxFuture<'static, Result<Arc<TreeProof>, Arc<Error>>>>;

pub(crate) struct Trees {
    /// When the last call was proved, or else the wallet was opened.
    called_at: AtomicU64,
    roots: Mutex<Roots>,
    /// The newest come last.
    proofs: Mutex<Vec<((Generation, Frontier), Proving)>>,
}

impl Trees {
    pub fn new() -> Self {
        Self { called_at: now().into(), roots: Mutex::default(), proofs: Mutex::default() }
    }

    /// Whether a call is likely enough to be worth a proof for each root.
    pub fn are_wanted(&self) -> bool {
        elapsed(self.called_at.load(Relaxed), now()) < limits::CALL_MEMORY
    }

    /// The height that a spend of `draft` names, and its proof against that tree if it needs one.
    pub async fn proof_for(
        &self,
        Device { wallet, slot }: &Device,
        state: &Arc<State>,
        draft: &Draft,
        floor: Epoch,
    ) -> Result<(Height, Option<Arc<TreeProof>>)> {
        let (home, provers) = (&wallet.home, &wallet.provers);
        let prover = provers.of_notes(draft.generation).await?;
        if draft.purpose.is_call() {
            self.called_at.store(now(), Relaxed);
        }
        let leaf = draft.funds.leaf();
        if leaf.is_none() && !prover.needs_tree_proof() {
            return Ok((0, None));
        }
        let (height, tree) =
            self.named(wallet, state, leaf.is_none()).ok_or_else(|| lost(home, state))?;
        if leaf.is_none() {
            let proof = self.member(wallet, state, (draft.generation, tree), false).await?;
            return Ok((height, Some(proof)));
        }
        // The gateways may lag behind a deposit for a moment.
        let (ticket, path) = state.deposits.path(leaf, &tree).ok_or(Error::NoProgress)?;
        let secret = home.identity.secret.clone();
        let proved = if let Funds::Deposit { .. } = draft.funds {
            let standing = Standing::Deposit { secret, ticket, path, epoch: draft.named, floor };
            proving::prove_standing(wallet, draft.generation, standing, false).await?.await
        } else {
            let crossing = slot.keys.crossing(draft, (ticket, path))?;
            proving::prove_crossing(wallet, draft.generation, crossing).await
        };
        Ok((height, Some(Arc::new(proved?))))
    }

    /// For a command whose call waits for a spend that is leaving. It fetches the heads and makes the proof that the
    /// next spend would otherwise wait for.
    pub async fn work_meanwhile(&self, wallet: &Wallet) -> Result<()> {
        wallet.ledger.refresh(wallet.ledger.max_age() / 2).await?;
        let state = wallet.home.state.snapshot().await?;
        let (generation, named) = (state.generation(), self.named(wallet, &state, true));
        if wallet.provers.of_notes(generation).await?.needs_tree_proof()
            && let Some((_, tree)) = named.filter(|it| state.deposits.has_a_leaf_in(&it.1))
        {
            self.member(wallet, &state, (generation, tree), false).await?;
        }
        Ok(())
    }

    /// Proves the root that calls name now, and then the one that they will name next.
    pub async fn work_ahead(&self, wallet: &Wallet, state: &Arc<State>) -> Result<()> {
        let (generation, provers) = (state.generation(), &wallet.provers);
        // After a switch that came unannounced, calls wait for two keys, so both are fetched at once.
        let for_the_gates = async {
            let slot = wallet.slot.get().cloned();
            let device = slot.map(|slot| Device { wallet: wallet.clone(), slot });
            if device.is_some_and(|it| it.peek(|inner| inner.purses.has_old_money())) {
                let _ = proving::ready_to_cross(wallet, generation).await;
            }
        };
        if !tokio::join!(provers.of_notes(generation), for_the_gates).0?.needs_tree_proof() {
            return Ok(());
        }
        let (named, next) = (self.named(wallet, state, true), &state.deposits.next_checkpoint);
        for (is_ahead, (_, tree)) in [(false, named), (true, next.clone())]
            .into_iter()
            .filter_map(|(is_ahead, root)| Some((is_ahead, root?)))
            .filter(|(_, (_, tree))| state.deposits.has_a_leaf_in(tree))
        {
            self.member(wallet, state, (generation, tree), is_ahead).await?;
        }
        Ok(())
    }

    fn named(&self, wallet: &Wallet, state: &State, is_a_note: bool) -> Option<(Height, Frontier)> {
        let (fallback, takes_part) = (wallet.ledger.fallback(), wallet.ledger.is_scheduled());
        let mut roots = self.roots.lock();
        let named =
            roots.named(&state.deposits, fallback.as_deref(), takes_part && is_a_note, now());
        named.map(|(height, tree)| (height, tree.clone()))
    }

    /// The proof goes on if the caller is dropped, since others are likely to want it.
    async fn member(
        &self,
        wallet: &Wallet,
        state: &Arc<State>,
        key: (Generation, Frontier),
        is_ahead: bool,
    ) -> Result<Arc<TreeProof>> {
        let proving = {
            let mut proofs = self.proofs.lock();
            proofs.retain(|(_, proving)| !matches!(proving.peek(), Some(Err(_))));
            let known = proofs.iter().position(|(it, _)| *it == key).map(|at| proofs.remove(at).1);
            let proving = known.unwrap_or_else(|| {
                let work = obtain(wallet.clone(), state.clone(), key.clone(), is_ahead);
                joined(tokio::spawn(work)).map(|it| it.map_err(Arc::new)).boxed().shared()
            });
            let excess = (proofs.len() + 1).saturating_sub(limits::TREE_PROOFS);
            proofs.drain(..excess);
            proofs.push((key, proving.clone()));
            proving
        };
        proving.await.map_err(|cause| cause.duplicate())
    }
}

async fn obtain(
    wallet: Wallet,
    state: Arc<State>,
    (generation, tree): (Generation, Frontier),
    is_ahead: bool,
) -> Result<Arc<TreeProof>> {
    let (home, own) = (wallet.home.clone(), wallet.home.clone());
    let kept = blocking(move || kept(&own, generation)).await;
    if let Some(kept) = kept.filter(|it| it.root() == tree.root()) {
        return Ok(Arc::new(kept));
    }
    let (ticket, path) = state.deposits.path(None, &tree).ok_or_else(|| lost(&home, &state))?;
    let standing = match &home.identity.holding {
        Some(holding) => Standing::Granted { membership: holding.membership(), path },
        None => Standing::Member { secret: home.identity.secret.clone(), ticket, path },
    };
    let work = proving::prove_standing(&wallet, generation, standing, is_ahead).await?;
    // The work must not keep a wallet open that its owner has dropped.
    drop(wallet);
    let proof = work.await?;
    // A command names the newest root, which a checkpoint seldom is for long.
    if !is_ahead {
        let bytes = [&generation.to_le_bytes(), &proof.to_bytes()[..]].concat();
        // Without the file, the next process only takes longer.
        spawn_blocking(move || drop(home.files.write(Name::TreeProof, |_| bytes)));
    }
    Ok(Arc::new(proof))
}

fn kept(home: &Home, generation: Generation) -> Option<TreeProof> {
    let contents = home.files.load(Name::TreeProof).ok()?;
    TreeProof::from_bytes(contents.body.strip_prefix(&generation.to_le_bytes())?)
}

fn lost(home: &Home, state: &State) -> Error {
    if state.deposits.are_all_lost() {
        let cause = "the provider's ledger has lost every deposit of this wallet, so its credit can be neither spent \
            nor renewed. Ask the provider to enter them again. A new deposit also lets the credit be renewed";
        return Error::Input(cause.into());
    }
    home.files.damaged(Name::State, "it has no path to the deposit tree")
}
