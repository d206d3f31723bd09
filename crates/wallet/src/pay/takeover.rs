//! Taking a lane from a process that has been suspended.
//!
//! Such a process runs no timer, so it keeps its lock whatever has become of its spend. Once taken, the
//! lane is like that of a process that was killed, and the store decides between the two's spends.
//! When the first resumes, it saves no more spends of that lane, and still reads an answer that it paid for.

use std::collections::BTreeSet;
use std::time::Duration;

use quietmeter_credit::TicketId;
use quietmeter_protocol::Money;
use quietmeter_wallet_core::error::Result;
use quietmeter_wallet_core::lanes::lane_of;
use quietmeter_wallet_core::stored::State;

use super::jobs;
use crate::disk::leases::Leases;
use crate::limits;
use crate::net::gateways::{Found, Sought};
use crate::platform::{SystemTime, sleep};
use crate::wallet::Wallet;

/// Call while waiting for a lane, with how long that has `lasted`. It holds up nothing.
pub(crate) fn consider(wallet: &Wallet, fee: Money, lasted: Duration) {
    if lasted > limits::SILENCE && wallet.home.lane_leases.is_due_a_takeover() {
        tokio::spawn(take_lifeless(wallet.clone()));
        tokio::spawn(take_settled(wallet.clone(), fee));
    }
}

/// A holder that is merely slow keeps its lanes, or two such would take them from each other for ever.
async fn take_lifeless(wallet: Wallet) -> Result<()> {
    let leases = wallet.home.lane_leases.clone();
    let before = wallet.home.state.look(move |state| signs_of_life(&leases, state)).await?;
    if before.is_empty() {
        return Ok(());
    }
    sleep(limits::UNREAD_TIME).await;
    let leases = wallet.home.lane_leases.clone();
    let take = move |state: &State| {
        let after = signs_of_life(&leases, state)?;
        before.intersection(&after).try_for_each(|(ticket, _)| leases.take_over(lane_of(*ticket)))
    };
    wallet.home.state.look(move |state| take(state)).await
}

/// Those of the other processes that have a lane, each with that lane's ticket.
fn signs_of_life(leases: &Leases, state: &State) -> Result<BTreeSet<(TicketId, SystemTime)>> {
    let sign = |ticket| Ok(leases.sign_of_life(lane_of(ticket))?.map(|time| (ticket, time)));
    state.lanes.tickets().map(sign).filter_map(Result::transpose).collect()
}

/// Asks about one spend only, since a batch would show that its nullifiers have one owner (P2).
async fn take_settled(wallet: Wallet, fee: Money) -> Result<()> {
    let own = wallet.clone();
    let largest = move |state: &State| {
        let scene = jobs::scene(&own, state, fee);
        for lane in state.lanes.sent() {
            if own.home.lane_leases.is_elsewhere(lane)? {
                return Ok(state.lanes.look_up(lane, &scene).map(|it| (lane, it, scene)));
            }
        }
        Ok(None)
    };
    let found = wallet.home.state.look(move |state| largest(state)).await?;
    let Some((lane, (ticket, generation, search), scene)) = found else { return Ok(()) };
    let nullifier = wallet.home.identity.secret.nullifier(ticket);
    let sought = Sought { nullifier, generation: scene.name_of(generation) };
    let epochs = jobs::epochs_of(&wallet, search, &scene);
    if !matches!(wallet.home.gateways.look_up(sought, epochs).await?, Found::Settled { .. }) {
        return Ok(());
    }
    // A process that is running collects its own refund, with the counts for its history.
    sleep(limits::UNREAD_TIME).await;
    let leases = wallet.home.lane_leases.clone();
    let take =
        move |state: &State| match state.lanes.is_next(ticket) && leases.is_elsewhere(lane)? {
            true => leases.take_over(lane),
            false => Ok(()),
        };
    wallet.home.state.look(move |state| take(state)).await
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;
    use crate::disk::files::Files;
    use crate::disk::old_formats::copy_of;

    #[tokio::test(start_paused = true)]
    async fn a_suspended_process_loses_its_lane_after_15_seconds() -> Result<()> {
        let dir = copy_of("format-1");
        let wallet = Wallet::open(dir.path())?;
        let lanes = &wallet.home.state.snapshot().await?.lanes;
        // This one has no spend out, so no gateway is asked.
        let lane = lanes.tickets().map(lane_of).find(|it| lanes.sent().all(|sent| sent != *it));
        let lock = Leases::new(Files::at(dir.path())).try_lock(lane.unwrap())?.unwrap();
        let began = Instant::now();
        while lock.metadata().unwrap().len() == 0 && began.elapsed().as_secs() < 60 {
            consider(&wallet, Money::ZERO, began.elapsed());
            sleep(limits::POLL).await;
        }
        assert_eq!(began.elapsed().as_secs(), 15);
        Ok(())
    }
}
