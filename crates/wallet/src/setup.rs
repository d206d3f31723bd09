//! Making a wallet.

use std::path::Path;

use quietmeter_credit::WalletSecret;
use quietmeter_protocol::Statement;
use quietmeter_scheme::PublicKeys;
use quietmeter_wallet_core::deposits::Mark;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::heads::to_hex;
use quietmeter_wallet_core::options::Options;
use quietmeter_wallet_core::stored::State;
use quietmeter_wallet_core::words::Words;

use crate::disk::files::{Files, Name};
use crate::disk::holding::Holding;
use crate::disk::identity::Identity;
use crate::disk::lock::Lock;
use crate::disk::state_file::{self, Saved};
use crate::home::saving;
use crate::ledger::heads;
use crate::net::introduce::Introduction;
use crate::net::route::Setup;

/// Where a wallet's money is to come from.
#[derive(Clone, Copy)]
pub(crate) enum Origin<'a> {
    NewSecret,
    Words(&'a Words),
    Allowance(&'a Holding),
}

/// Writes the files of a wallet in `dir`.
pub(crate) async fn create(
    dir: &Path,
    origin: Origin<'_>,
    setup: &Setup,
    options: &Options,
) -> Result<()> {
    let files = Files::at(dir);
    check_vacant(&files)?;
    let Introduction { deployment, route, gateways, proving_key: key } =
        Introduction::get(setup, options).await?;
    let id = deployment.id();
    let refund_key = PublicKeys::first(&deployment)
        .checker()
        .map_err(|cause| Error::ProvingKey(cause.to_string()))?;
    let window = heads::fetch(&gateways, &deployment).await??;
    let head = window.newest().head();
    let now = Mark { epoch: head.epoch, frontier: heads::frontier(&gateways, head).await? };
    let (secret, holding, state, created) = match origin {
        Origin::NewSecret => (WalletSecret::random(), None, State::new(&now), now),
        Origin::Words(words) => (words.secret().clone(), None, State::recovered(), Mark::default()),
        Origin::Allowance(it) => (it.stand_in(), Some(it.clone()), it.first_state(), it.created()),
    };
    let identity = Identity { secret, holding, deployment, id, refund_key, route, created };
    // Without this head, the next gateway's could be older than the tree that the wallet starts at.
    let head = Some(to_hex(window.newest()));
    let mut lock = Lock::new(&files, options);
    saving(move || {
        files.prepare()?;
        let _held = lock.take()?;
        check_vacant(&files)?;
        let files = files.of(identity.owner());
        files.write(Name::of_new_key(0, Statement::Spend), |_| key)?;
        state_file::save(&files, &mut State { head, ..state })?;
        identity.save(&files)
    })
    .await
}

/// Nothing may be replaced but what an `init` that was cut short has left.
pub(crate) fn check_vacant(files: &Files) -> Result<()> {
    if files.has(Name::Wallet) {
        return Err(Error::AlreadyExists(files.dir().to_owned()));
    }
    let is_left_over = |name| match (name, files.load(name)) {
        (Name::ProvingKey | Name::WebKey(..) | Name::Prices | Name::Notices, Ok(_)) => true,
        (Name::State | Name::Spare, Ok(contents)) => {
            Saved::parse(files, name, &contents).is_ok_and(|saved| saved.state.is_blank())
        }
        _ => false,
    };
    let in_the_way = Name::ALL.into_iter().find(|name| files.has(*name) && !is_left_over(*name));
    in_the_way.map_or(Ok(()), |name| Err(Error::Occupied(files.path(name))))
}
