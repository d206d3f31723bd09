//! The owner's commands for allowances. `docs/pay/money.md` is the manual.

use quietmeter_notes::Account;
use quietmeter_protocol::Money;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::purses::{
    AllowanceOrder, AllowanceStatus, Goal, NotAllowed, OrderName,
};
use quietmeter_wallet_core::stored::State;
use quietmeter_wallet_core::stored::slots::SlotId;

use super::device::Device;
use super::goals;
use crate::disk::holding::{Allowance, Holding};
use crate::limits;
use crate::net::route::Via;
use crate::platform::fs::File;
use crate::platform::{sleep, timeout};
use crate::wallet::Wallet;

/// No purses have this slot. Its lock keeps an order that is still running from being taken for one that has failed.
const GRANTING: SlotId = SlotId::MAX;

impl Wallet {
    /// Makes an allowance of `amount`, which leaves the balance. Its holder [accepts](Self::accept) it. After a
    /// failure or a kill, the next call with this amount finishes the same allowance.
    pub async fn allow(&self, amount: Money) -> Result<Allowance> {
        self.allow_and(None, amount, Ok).await
    }

    /// The same, but all calls with one name for their `order`, on any device, make one allowance. The last 64 names are
    /// kept, for a lifetime.
    pub async fn allow_once(&self, order: &str, amount: Money) -> Result<Allowance> {
        self.allow_and(Some(order), amount, Ok).await
    }

    /// The same, but it counts as failed unless `keep` succeeds.
    #[doc(hidden)]
    pub async fn allow_and<T, E: From<Error>>(
        &self,
        order: Option<&str>,
        amount: Money,
        keep: impl FnOnce(Allowance) -> Result<T, E>,
    ) -> Result<T, E> {
        self.ledger.find_deposits().await?;
        self.holding(0).await?;
        let (number, _turn) = self.grant(order, amount, None).await?;
        let kept = keep(self.file_of(number).await?)?;
        self.conclude(number, order).await?;
        self.finish_grant(amount, None).await?;
        Ok(kept)
    }

    /// Whether `file` is of an order that was killed just after it had kept that. If so, the order is now finished.
    #[doc(hidden)]
    pub async fn finish_allowing(
        &self,
        order: Option<&str>,
        amount: Money,
        file: &Allowance,
    ) -> Result<bool> {
        let (identity, state) = (&self.home.identity, self.home.state.snapshot().await?);
        let key = match order {
            Some(name) => {
                self.order(AllowanceOrder::Count).await?;
                self.device().and_then(|it| {
                    it.peek(|inner| inner.purses.key_ordered_as(OrderName::of(name), amount))
                })
            }
            None => state.slots.books.begun_grant(amount, None).map(|it| it.key),
        };
        let is_it = key.is_some_and(|key| {
            Account::of(&identity.secret, &identity.id).allowance(key).key()
                == file.holding.account().key()
        });
        if is_it {
            self.order(AllowanceOrder::Count).await?;
            self.conclude(file.number, order).await?;
            self.finish_grant(amount, None).await?;
        }
        Ok(is_it)
    }

    /// Adds to an allowance. Its holders find the money when they next lack some. After a failure or a kill, the
    /// next equal call finishes the same top-up.
    pub async fn top_up(&self, number: u32, amount: Money) -> Result<()> {
        self.top_up_and(None, number, amount, |_| Ok(())).await
    }

    /// The same, but all calls with one name for their `order` add the amount once, as with [`Self::allow_once`].
    pub async fn top_up_once(&self, order: &str, number: u32, amount: Money) -> Result<()> {
        self.top_up_and(Some(order), number, amount, |_| Ok(())).await
    }

    /// The same, but it counts as failed unless `tell` succeeds. That hears whether an interrupted top-up had added
    /// the amount already.
    #[doc(hidden)]
    pub async fn top_up_and<E: From<Error>>(
        &self,
        order: Option<&str>,
        number: u32,
        amount: Money,
        tell: impl FnOnce(bool) -> Result<(), E>,
    ) -> Result<(), E> {
        let _turn = self.grant(order, amount, Some(number)).await?;
        tell(self.was_granted_before())?;
        self.conclude(number, order).await?;
        Ok(self.finish_grant(amount, Some(number)).await?)
    }

    /// Returns the allowance's number, and a lock to keep until the grant is finished.
    async fn grant(
        &self,
        name: Option<&str>,
        amount: Money,
        to: Option<u32>,
    ) -> Result<(u32, File)> {
        if name.is_some_and(|it| it.trim().is_empty()) {
            return Err(Error::Input("the name of an order is empty".into()));
        }
        let turn =
            timeout(limits::QUEUE_TIME, self.turn_to_grant()).await.map_err(|_| Error::Busy)??;
        let outcome =
            self.order_as(name.map(OrderName::of), AllowanceOrder::Allow(amount, to)).await;
        let is_begun =
            self.home.state.snapshot().await?.slots.books.begun_grant(amount, to).is_some();
        match &outcome {
            Err(Error::NotAllowed(NotAllowed::InDoubt | NotAllowed::Ended(_))) => self.finish_grant(amount, to).await?,
            Err(_) if is_begun => self.home.options.say(
                "this amount may have been granted. Repeat the command, which then grants it only once",
            ),
            Ok(_) if self.was_granted_before() && name.is_some() => {
                self.home.options.say("an order of this name was made before, so this grants nothing more")
            }
            Ok(_) if self.was_granted_before() => self.home.options.say(format_args!(
                "this finishes a grant of {amount} that was interrupted. To grant as much again, run it once more"
            )),
            _ => {}
        }
        Ok((outcome?.ok_or(Error::InProgress)?, turn))
    }

    /// For when the owner has been told of this allowance's last grant, so that an equal order is a new one. Until a page
    /// says so the order has not succeeded, since other devices would take an equal one for its repeat. An `order` that
    /// the owner has named needs no such page.
    async fn conclude(&self, number: u32, order: Option<&str>) -> Result<()> {
        let Some(device) = self.device() else { return Ok(()) };
        let untold = device.peek(|inner| inner.purses.untold_name(number));
        let Some(name) = untold.filter(|it| order.is_none_or(|order| order == it)) else {
            return Ok(());
        };
        // Once that page has left, only the name tells another device a repeat from a new order.
        self.home.options.say(format_args!(
            "closing this order. If that is interrupted, repeat the command with `--order {name}`"
        ));
        device.peek(|inner| inner.purses.tell_of(number));
        let key = self.known_allowances().iter().find(|it| it.number == number).map(|it| it.key);
        let mark = move |state: &mut State| {
            let begun = state.slots.books.grants.iter_mut();
            begun.for_each(|it| it.is_concluding |= Some(it.key) == key);
            Ok(())
        };
        self.home.state.change(mark).await?;
        let concluded = goals::pursue(self, Goal::Allowances(AllowanceOrder::Conclude)).await;
        concluded.map(drop).inspect_err(|_| {
            self.home.options.say(format_args!(
                "the amount is granted, but its order is not closed. Repeat the command with this wallet, or on any device with `--order {name}`, which grants nothing more",
            ))
        })
    }

    async fn turn_to_grant(&self) -> Result<File> {
        loop {
            let home = self.home.clone();
            match self.home.state.look(move |_| home.files.try_slot(GRANTING)).await? {
                Some(lock) => return Ok(lock),
                None => sleep(limits::POLL).await,
            }
        }
    }

    async fn finish_grant(&self, amount: Money, to: Option<u32>) -> Result<()> {
        let finish = move |state: &mut State| {
            state.slots.books.finish_grant(amount, to);
            Ok(())
        };
        self.home.state.change(finish).await
    }

    /// The allowances of all devices with these words, and what their pages show to be left. It spends nothing.
    pub async fn allowances(&self) -> Result<Vec<AllowanceStatus>> {
        self.order(AllowanceOrder::Count).await?;
        Ok(self.known_allowances())
    }

    /// The most that is left in all of them, in nano-dollars, as it was last seen. It sends nothing.
    #[doc(hidden)]
    pub async fn left_in_allowances(&self) -> Result<u64> {
        Ok(goals::totals(&self.home, &*self.home.state.snapshot().await?)?.allowed)
    }

    /// Another copy of what [`Self::allow`] gave.
    pub async fn allowance(&self, number: u32) -> Result<Allowance> {
        self.balance().await?;
        let file = self.file_of(number).await?;
        // If the order that made it was interrupted, an equal one is now for another holder.
        if self.device().is_some_and(|it| it.peek(|inner| inner.purses.is_untold_of(number))) {
            self.conclude(number, None).await?;
        }
        for begun in &self.home.state.snapshot().await?.slots.books.grants {
            self.finish_allowing(None, begun.amount, &file).await?;
        }
        Ok(file)
    }

    /// Stops an allowance's holders, waits for their calls, and returns the nano-dollars that have come back.
    pub async fn take_back(&self, number: u32) -> Result<u64> {
        self.balance().await?;
        self.order(AllowanceOrder::TakeBack(number)).await?;
        Ok(self.device().map_or(0, |it| it.peek(|inner| inner.purses.taken_back())))
    }

    /// Forgets an allowance that cannot be taken back. Its holders keep what is left, until the next change of key.
    pub async fn write_off(&self, number: u32) -> Result<()> {
        self.order(AllowanceOrder::WriteOff(number)).await.map(drop)
    }

    /// Returns the number of the allowance that it was about.
    async fn order(&self, order: AllowanceOrder) -> Result<Option<u32>> {
        self.order_as(None, order).await
    }

    async fn order_as(
        &self,
        name: Option<OrderName>,
        order: AllowanceOrder,
    ) -> Result<Option<u32>> {
        self.home.identity.check_is_the_owner()?;
        let _turn = self.ordering.lock().await;
        self.ledger.find_deposits().await?;
        let state = self.home.state.snapshot().await?;
        state.check_pays_by_notes()?;
        if !state.lanes.is_empty() && matches!(order, AllowanceOrder::Allow(..)) {
            self.upkeep().await?;
        }
        let (device, prices) = Device::up_to_date(self).await?;
        if matches!(order, AllowanceOrder::Allow(..) | AllowanceOrder::TakeBack(_)) {
            device.keep_findable().await;
        }
        if let AllowanceOrder::Allow(amount, to) = order {
            self.prices.consent.check_fee(&prices, prices.base_fee(), false).await?;
            device
                .peek(|inner| inner.purses.repeat(name, state.slots.books.begun_grant(amount, to)));
        }
        device.peek(|inner| inner.purses.take_outcome());
        let done = goals::pursue(self, Goal::Allowances(order)).await;
        let outcome = device.peek(|inner| inner.purses.take_outcome()).transpose()?;
        let home = self.home.clone();
        // If this fails, the next balance makes the entry.
        let _ = self.home.state.change(move |state| goals::enter_allowances(&home, state)).await;
        match (done, outcome) {
            // An error would have the owner order it again.
            (Err(cause), Some(number)) if matches!(order, AllowanceOrder::Allow(..)) => self.home.options.say(
                format_args!("the money reaches allowance {number} once this wallet next makes a call or renews: {cause}"),
            ),
            (Err(cause), Some(number)) if self.known_allowances().iter().all(|it| it.number != number) => {
                self.home.options.say(format_args!("allowance {number} has ended, but some upkeep is left for `renew`: {cause}"))
            }
            (done, _) => _ = done?,
        }
        Ok(outcome)
    }

    fn was_granted_before(&self) -> bool {
        self.device().is_some_and(|it| it.peek(|inner| inner.purses.was_granted_before()))
    }

    fn known_allowances(&self) -> Vec<AllowanceStatus> {
        self.device().map_or_else(Vec::new, |it| it.peek(|inner| inner.purses.allowances()))
    }

    async fn file_of(&self, number: u32) -> Result<Allowance> {
        let status = self.known_allowances().into_iter().find(|it| it.number == number);
        let holding = self.holding(status.ok_or(NotAllowed::Unknown(number))?.key).await?;
        let route = &self.home.gateways.way()?.route;
        // With a relay's URL and the deployment's id, no gateway sees the holder's address.
        let (urls, relays) = match &route.via {
            Via::Chosen(relays) => (route.gateways.clone(), relays.clone()),
            _ => (route.urls().into_iter().map(Into::into).collect(), Vec::new()),
        };
        let direct = !route.is_relayed() && route.socks5.is_none();
        Ok(Allowance { number, deployment: self.deployment_id(), urls, relays, direct, holding })
    }

    /// For the allowance whose key is derived from `key`. All holders learn the same deposit.
    async fn holding(&self, key: u64) -> Result<Holding> {
        let (identity, state) = (&self.home.identity, self.home.state.snapshot().await?);
        identity.check_is_the_owner()?;
        state.check_pays_by_notes()?;
        let (secret, deposits) = (&identity.secret, &state.deposits);
        let is_funded =
            |commitment| deposits.tracker.deposits().any(|it| it.1.commitment == commitment);
        let mut memberships = deposits.paths.iter().map(|(_, ticket)| secret.membership(*ticket));
        let Some(membership) = memberships.find(|it| is_funded(it.commitment())) else {
            let cause = "an allowance needs one deposit whose code was made since the provider began to use notes. \
                Deposit any amount to a new code from `quietmeter wallet deposit-code`";
            return Err(if deposits.paths.is_empty() {
                NotAllowed::Short.into()
            } else {
                Error::Input(cause.into())
            });
        };
        let account = Account::of(secret, &identity.id).allowance(key);
        Ok(Holding::new(&account, &membership, &deposits.tracker, deposits.epoch()))
    }
}

impl Device {
    /// Why an allowance with this `balance` cannot pay for a call.
    pub fn shortfall_of_a_holder(&self, price: Money, balance: u64) -> Error {
        self.peek(|inner| match &inner.purses {
            purses if purses.is_ended() => Error::AllowanceEnded,
            purses if purses.awaits_its_owner() => Error::AllowanceWaits,
            _ => Error::AllowanceSpent { price, balance },
        })
    }
}
