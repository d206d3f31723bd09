//! The cap of one caller among several, such as the app behind one of a proxy's tokens.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use quietmeter_credit::TicketId;
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{Claim, Money};
use quietmeter_wallet_core::elapsed;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::purses::{Goal, Tenure, sparing_reserve};
use quietmeter_wallet_core::stored::State;

use super::caps::at_most;
use super::deliver::Outcome;
use super::money::Held;
use super::once::close;
use super::patience::Patience;
use crate::clock::now;
use crate::notes::{device, goals};
use crate::platform::{Instant, sleep};
use crate::wallet::Wallet;
use crate::{import, limits};

pub(crate) struct Cap {
    name: String,
    amount: Money,
    /// The reserves of this process's calls that have room, and no saved spend yet.
    promised: AtomicU64,
    tidied_at: AtomicU64,
}

/// One call's room under a cap, until its spend is saved or this is dropped.
pub(crate) struct Room {
    cap: Arc<Cap>,
    promised: AtomicU64,
}

impl Wallet {
    /// A handle whose calls and sessions are charged no more than `cap` in all. What has been charged under each
    /// `name` is saved with the wallet, so a later process goes on from there, and may give a higher cap.
    pub fn capped(&self, name: &str, cap: Money) -> Self {
        let cap = Cap { name: name.into(), amount: cap, promised: 0.into(), tidied_at: 0.into() };
        Self(self.0.clone(), Some(cap.into()))
    }

    /// That of a [capped](Self::capped) handle, whose lost answers are its own. Others have an empty one.
    pub(crate) fn caller_name(&self) -> &str {
        self.1.as_ref().map_or("", |cap| &cap.name)
    }
}

impl Room {
    /// `None` unless `wallet` is [capped](Wallet::capped).
    pub fn of(wallet: &Wallet) -> Option<Arc<Self>> {
        Some(Self { cap: wallet.1.clone()?, promised: 0.into() }.into())
    }

    /// What a call of this price and tier may reserve. Open reserves are mostly refunded, so they do not refuse it:
    /// it gets `None` after a moment, and asks again. One that has waited `since` a while ago rounds less, to fit beside
    /// them, since one of them may be a tool that awaits it.
    pub async fn find(
        &self,
        wallet: &Wallet,
        (price, tier): (Money, Money),
        tenure: Tenure,
        since: Instant,
    ) -> Result<Option<Money>> {
        self.give_up();
        let (Cap { name, amount, promised, tidied_at }, state) =
            (&*self.cap, wallet.home.state.snapshot().await?);
        let (spent, open) = (state.history.tabs.charged(name), state.history.tabs.reserved(name));
        let room = amount.saturating_sub(Money::from_nanos(spent).unwrap_or(Money::MAX));
        if price > room {
            return Err(Error::OwnCap { price, spent, cap: *amount });
        }
        let taken = Money::from_nanos(open + promised.load(Relaxed)).unwrap_or(Money::MAX);
        let (whole, free) = (at_most(room, price, Some(tier)), room.saturating_sub(taken));
        let reserve = match tenure {
            Tenure::Brief if since.elapsed() < limits::CAP_PATIENCE || free < price => whole,
            Tenure::Brief => at_most(free, price, Some(whole)),
            Tenure::Long | Tenure::Nesting => sparing_reserve(price, whole, free),
        };
        let add =
            |others: u64| Some(others + reserve.nanos()).filter(|all| all + open <= room.nanos());
        if promised.fetch_update(Relaxed, Relaxed, add).is_ok() {
            self.promised.store(reserve.nanos(), Relaxed);
            return Ok(Some(reserve));
        }
        let renew = |at| Some(now()).filter(|now| elapsed(at, *now) > limits::LOOK_AGAIN);
        match tidied_at.fetch_update(Relaxed, Relaxed, renew) {
            Ok(_) => {
                tidy(wallet).await?;
                take_one_back(wallet, name).await?;
            }
            Err(_) => sleep(limits::POLL).await,
        }
        Ok(None)
    }

    /// Whether a spend may leave. Other processes may have the same cap, so this is asked in the write that saves it.
    pub fn admit(&self, state: &mut State, ticket: TicketId, claim: &Claim) -> bool {
        self.give_up();
        state.history.tabs.admit(
            &self.cap.name,
            self.cap.amount,
            (ticket, claim.salt, claim.reserve),
        )
    }

    fn give_up(&self) {
        self.cap.promised.fetch_sub(self.promised.swap(0, Relaxed), Relaxed);
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.give_up();
    }
}

/// Cancels one of the caller's spends that nobody attends to. Ignoring it will not do, since a relay may still
/// deliver it.
async fn take_one_back(wallet: &Wallet, name: &str) -> Result<()> {
    let state = wallet.home.state.snapshot().await?;
    let mut tickets = state.history.tabs.open_tickets(name);
    tickets.retain(|it| !state.lanes.is_next(*it));
    for purses in device::saved(&wallet.home, &state)? {
        tickets.retain(|it| !purses.is_promised(*it));
    }
    for ticket in tickets {
        if let Some(mut held) = Held::of_ticket(wallet, ticket).await? {
            return match close(&mut held, &mut Patience::default()).await {
                // Its call is running, and will end.
                Outcome::Failed(Error::Unsettled, _) => Ok(()),
                Outcome::Failed(cause, _) if cause.code() != Some(Code::InProgress) => Err(cause),
                _ => Ok(()),
            };
        }
    }
    Ok(())
}

/// Collects the spends that nobody attends to, and forgets those that can no longer be charged.
async fn tidy(wallet: &Wallet) -> Result<()> {
    // One that cannot be collected now stays reserved.
    let _ = import::tend(wallet, limits::LOOK_AGAIN).await;
    let _ = goals::pursue(wallet, Goal::Collect).await;
    let home = wallet.home.clone();
    let tidy = move |state: &mut State| {
        let (slots, lanes) = (device::saved(&home, state)?, &state.lanes);
        state.history.tabs.keep(|ticket| {
            lanes.is_open(ticket) || slots.iter().any(|purses| purses.has_a_call_open(ticket))
        });
        Ok(())
    };
    wallet.home.state.change(tidy).await
}
