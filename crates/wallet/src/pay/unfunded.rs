//! Keeps calls, payouts and allowances off the credit of deposits that a restored ledger has lost.

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Dollars, Money};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::lanes::Totals;
use quietmeter_wallet_core::notes::books;
use quietmeter_wallet_core::stored::State;
use quietmeter_wallet_core::stored::backing::Held;

use super::money;
use crate::clock::reading;
use crate::home::Home;
use crate::notes::device::{self, Device};
use crate::wallet::Wallet;

/// The nano-dollars that are held back from lanes which could be proved.
pub(crate) fn held_back(home: &Home, state: &State) -> Result<u64> {
    if state.backing.is_empty() || state.deposits.head.is_none() {
        return Ok(0);
    }
    Ok(state.backing.held_back(&state.deposits.leaves(), held(home, state)?))
}

fn held(home: &Home, state: &State) -> Result<Held> {
    let Totals { balance, pending, expired, .. } = money::provable(home, state)?;
    let purses = books::totals(state, &device::saved(home, state)?);
    let leafless = if state.deposits.are_all_lost() { purses.balance } else { 0 };
    let stranded = state.lanes.stranded() + purses.stranded + leafless;
    Ok(Held { balance, pending, stranded, expired })
}

/// The rest of the money, if some is held back.
pub(crate) async fn rest(wallet: &Wallet, state: &State) -> Result<Option<Totals>> {
    if held_back(&wallet.home, state)? == 0 {
        return Ok(None);
    }
    // A new deposit counts only once the purses have saved it.
    if state.pays_by_notes() {
        Box::pin(async { Device::up_to_date(wallet).await?.0.save().await }).await?;
    }
    money::totals(&wallet.home, &*wallet.home.state.snapshot().await?).map(Some)
}

/// Fails if `amount`, or with `None` all of the money, would take some of what is held back.
pub(crate) async fn check_leaves_it(wallet: &Wallet, amount: Option<Money>) -> Result<()> {
    let (home, state) = (&wallet.home, wallet.home.state.snapshot().await?);
    match rest(wallet, &state).await? {
        Some(Totals { balance, .. }) if amount.is_none_or(|it| it.nanos() > balance) => {
            Err(Error::Input(format!(
                "name an amount within the balance of {}. Another {} is unfunded, until the provider \
                 enters a lost deposit again",
                Dollars(balance.into()),
                Dollars(held_back(home, &state)?.into())
            )))
        }
        _ => Ok(()),
    }
}

/// Call it before the tree is forgotten, since only that has the amounts of the lanes' deposits.
pub(crate) fn doubt_all(home: &Home, state: &mut State) -> Result<()> {
    // An allowance's holder follows a leaf that is not its own.
    if home.identity.holding.is_some() {
        return Ok(());
    }
    let slots = &device::saved(home, state)?;
    // What has come back already must not be taken for money that comes back later.
    books::enter_allowances(state, books::Saved { slots, is_a_holder: false }, &reading());
    let mut used = Vec::from_iter(slots.iter().flat_map(|it| it.entered()));
    let is_used = |it: TicketId| !state.is_of_notes(it.opened()) && !state.lanes.is_next(it);
    let mut unspent = state.deposits.leaves();
    used.extend(unspent.iter().filter(|it| is_used(it.0)));
    unspent.retain(|leaf| used.iter().all(|it| it.0 != leaf.0));
    let held = held(home, state)?;
    state.backing.doubt(&used, &unspent, held);
    Ok(())
}
