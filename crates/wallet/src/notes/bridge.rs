//! Where the lanes of the generations before notes meet the purses.

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, Money};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::purses::Goal;
use quietmeter_wallet_core::stored::State;

use super::device::Device;
use super::goals;
use crate::clock::reading;
use crate::net::gateways::{Found, Sought};
use crate::platform::compute;
use crate::wallet::Wallet;

/// Has the purses spend a gate that the lanes have sent to.
pub(crate) async fn pass(wallet: &Wallet, gate: TicketId, fee: Money) -> Result<()> {
    goals::pursue(wallet, Goal::Upkeep).await?;
    let device = Device::up_to_date(wallet).await?.0;
    let is_unspent = device.peek(|inner| inner.purses.is_next(gate));
    let note = move |state: &mut State| {
        let sent =
            state.lanes.bridges().iter().find(|it| it.gate == gate).map(|it| it.sent.nanos());
        // Purses leave dust where it is, and must not hold up the rest for that.
        if is_unspent && sent > Some(4 * fee.nanos()) {
            return Err(Error::InProgress);
        }
        state.lanes.bridge_is_spent(gate);
        Ok(())
    };
    wallet.home.state.change(note).await
}

/// Whether another copy has spent `gate`, in these `epochs`. If so the lanes have heard of it.
pub(crate) async fn find(wallet: &Wallet, gate: TicketId, epochs: (Epoch, Epoch)) -> Result<bool> {
    let (slot, home) = (Device::up_to_date(wallet).await?.0.slot, &wallet.home);
    let generation = home.state.snapshot().await?.schedule.of(gate.opened());
    let nullifier = slot.keys.nullifier_of_entry(gate);
    let ticket = match home
        .gateways
        .look_up(Sought { nullifier, generation: Some(generation) }, epochs)
        .await?
    {
        Found::NotSpent => return Ok(false),
        Found::Settled(ticket, _) => ticket,
        Found::InProgress | Found::PaidOut(_) => return Err(Error::InProgress),
    };
    let keys = home.note_keys(generation).await?;
    let notes = compute(move || slot.keys.read(&keys, (gate, nullifier), &ticket, None)).await?;
    let sent = notes.lanes.iter().try_fold(notes.next.amount, |sum, it| sum.checked_add(it.amount));
    let found = move |state: &mut State| {
        let moved = state.lanes.found_a_bridge(gate, sent.unwrap_or(Money::MAX));
        state.slots.books.held += moved as i64;
        state.reconcile(&reading());
        Ok(true)
    };
    home.state.change(found).await
}
