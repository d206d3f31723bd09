//! A call's turn at the purses: waiting for a lane, and the drafts that it gets for that lane.

use std::sync::{Arc, Weak};

use quietmeter_credit::TicketId;
use quietmeter_protocol::Money;
use quietmeter_wallet_core::Millis;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::purses::{CallId, Closing, Demand, Draft, Purses, Unpaid};
use quietmeter_wallet_core::request::Request;

use super::device::{Asker, Device, Told};
use super::job::Job;
use super::{chores, spends};
use crate::limits;
use crate::pay::deliver::IfRunning;
use crate::pay::money::{Decided, Signed};
use crate::platform::timeout;
use crate::wallet::Wallet;

/// A lane that is one call's until this is dropped.
pub(crate) struct Held {
    pub reserve: Money,
    /// The base fee when it was chosen.
    pub fee: Money,
    /// The draft that came with the lane, until it is proved.
    first: Option<(Job, Box<Draft>)>,
    last: Weak<Job>,
    asker: Asker,
}

/// What the purses have for a call.
pub(crate) enum Offer {
    Lane(Held),
    Short,
    /// The day's cap leaves no room, with what other processes have reserved.
    OverCap,
}

impl Device {
    /// Waits for as long as other calls or the purses' own work may bring a lane.
    pub async fn book(&self, demand: Demand, fee: Money) -> Result<Offer> {
        if self.peek(|inner| inner.purses.waiting()) >= limits::QUEUE {
            return Err(Error::QueueFull);
        }
        let (asker, home) = (self.asker(), &self.wallet.home);
        let id = asker.id;
        let mut told = std::pin::pin!(asker.ask(move |purses, now| purses.ask(id, demand, now)));
        let told = loop {
            match timeout(limits::QUEUE_NEWS, &mut told).await {
                Ok(told) => break told,
                Err(_) if home.signals.is_due_news() => home.options.say(self.queue_news()),
                Err(_) => {}
            }
        };
        match told {
            Told::Pay(job, draft) => Ok(Offer::Lane(Held::new(asker, job, draft, fee))),
            Told::Unpaid(Unpaid::Short) => Ok(Offer::Short),
            Told::Unpaid(Unpaid::OverCap) => Ok(Offer::OverCap),
            Told::Unpaid(Unpaid::Withheld) => Err(Error::Input(
                "the money is in another device's purse, whose last page lacks many of its calls. Taking \
                 it shows the provider that those calls belong together. To take it all the same, run \
                 `quietmeter wallet gather`"
                    .into(),
            )),
            _ => Err(self.trouble()),
        }
    }

    fn queue_news(&self) -> String {
        let (queue, awaited) = self.peek(|it| (it.purses.waiting(), it.purses.awaited()));
        let mut news = format!("calls waiting for money to come free: {queue}");
        for (at, (what, count)) in awaited.into_iter().enumerate() {
            news += &format!("{} {what}", if at == 0 { ". They wait for" } else { ", and for" });
            news.extend((count > 1).then(|| format!(" ({count})")));
        }
        news
    }
}

impl Held {
    fn new(asker: Asker, job: Job, draft: Box<Draft>, fee: Money) -> Self {
        Self { reserve: draft.reserve, fee, first: Some((job, draft)), last: Weak::new(), asker }
    }

    /// The lane of an earlier call's `ticket`, to close it. `None` while something else has it.
    pub async fn of_ticket(wallet: &Wallet, ticket: TicketId) -> Result<Option<Self>> {
        let (device, prices) = Device::up_to_date(wallet).await?;
        let asker = device.asker();
        match device.act(|inner, now| inner.purses.close_ticket(asker.id, ticket, now)) {
            Closing::Draft(draft) => {
                Ok(Some(Self::new(asker, Job::new(&device, draft.job), draft, prices.base_fee())))
            }
            Closing::Busy => Ok(None),
            Closing::Gone => device.adopt_free_slots().await.map(|()| None),
        }
    }

    /// `None` if the lane can no longer pay for the call.
    pub async fn prove<'a>(&mut self, request: &'a Request) -> Result<Option<Signed<'a>>> {
        let is_first = self.first.is_some();
        let Some((job, draft)) = self.next(Purses::again).await? else { return Ok(None) };
        Ok(Some(Signed { is_first, ..spends::prove(&job, draft, request).await? }))
    }

    /// Spends the lane's ticket on a built-in call, unless another spend of it gets there first.
    pub async fn close(&mut self) -> Result<Option<Decided>> {
        let Some((job, draft)) = self.next(Purses::close).await? else { return Ok(None) };
        let cancel = chores::built_in(&job, draft, IfRunning::Wait);
        timeout(limits::CANCEL_TIME, cancel).await.map_err(|_| Error::Unsettled)?
    }

    async fn next(
        &mut self,
        draft: fn(&mut Purses, CallId, Millis) -> Option<Draft>,
    ) -> Result<Option<(Arc<Job>, Draft)>> {
        let Asker { device, id } = &self.asker;
        let next = match self.first.take() {
            Some((job, draft)) => Some((job, *draft)),
            None => {
                self.let_go();
                Device::up_to_date(&device.wallet).await?;
                let draft = device.act(|inner, now| draft(&mut inner.purses, *id, now));
                draft.map(|draft| (Job::new(device, draft.job), draft))
            }
        };
        let next = next.map(|(job, draft)| (Arc::new(job), draft));
        self.last = next.as_ref().map_or_else(Weak::new, |(job, _)| Arc::downgrade(job));
        Ok(next)
    }

    /// Leaves the call's last spend for the purses to collect, as when nobody is reading its refund ticket.
    pub fn let_go(&self) {
        self.last.upgrade().inspect(|job| job.let_go());
    }
}
