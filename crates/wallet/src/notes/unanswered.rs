//! Questions about payouts to which the ledger's answer has not come (W12).
//!
//! The first question about a voided payout fixes when its money expires, whether or not the answer arrives.
//! So a renewal asks again, and fails until it knows. Nothing else does, or a provider that never answered
//! could have the customer named beside each call.

use quietmeter_protocol::Counterfoil;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::purses::Goal;
use quietmeter_wallet_core::stored::State;

use super::device::Device;
use crate::home::Home;
use crate::net::gateways::{Found, Sought};

pub(super) async fn look_up(
    home: &Home,
    sought: Sought,
    counterfoil: Counterfoil,
) -> Result<Option<Found>> {
    save(home, counterfoil, true).await?;
    let found = home.gateways.look_up_by(sought, counterfoil).await?;
    // A refund ticket counts only once the purses have saved it.
    if found.is_none() || matches!(found, Some(Found::PaidOut(Some(claim))) if !claim.is_unsure) {
        save(home, counterfoil, false).await?;
    }
    Ok(found)
}

async fn save(home: &Home, counterfoil: Counterfoil, is_unanswered: bool) -> Result<()> {
    let change = move |state: &mut State| {
        state.unanswered.retain(|it| *it != counterfoil);
        state.unanswered.extend(is_unanswered.then_some(counterfoil));
        Ok(())
    };
    home.state.change(change).await
}

impl Device {
    /// For the end of a renewal. Returns the base fees that it has paid.
    pub(super) async fn ask_again(&self) -> Result<usize> {
        let unanswered = self.unanswered().await?;
        if unanswered.is_empty() {
            return Ok(0);
        }
        self.act(|inner, _| unanswered.iter().for_each(|it| inner.purses.ask_about_payout(it)));
        let paid = self.pursue(Goal::Renew).await?;
        match self.unanswered().await?.iter().map(|it| it.payout().amount.nanos()).sum() {
            0 => Ok(paid.base_fees),
            left => Err(Error::NotRenewed(left)),
        }
    }

    /// It forgets those whose payouts have ended, so the purses must be caught up and saved.
    async fn unanswered(&self) -> Result<Vec<Counterfoil>> {
        let (home, mut open) = (&self.wallet.home, Vec::new());
        for counterfoil in home.state.snapshot().await?.unanswered.clone() {
            match self.peek(|inner| inner.purses.awaits_payout(&counterfoil)) {
                true => open.push(counterfoil),
                false => save(home, counterfoil, false).await?,
            }
        }
        Ok(open)
    }
}
