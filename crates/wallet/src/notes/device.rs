//! This process's purses: the slot that they are saved in, and the one place where their effects are taken up.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quietmeter_meter::PriceTable;
use quietmeter_protocol::{Epoch, Generation, Money};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::money::Remainder;
use quietmeter_wallet_core::notes::books::News;
use quietmeter_wallet_core::notes::fundings;
use quietmeter_wallet_core::purses::{
    CallId, Draft, Effect, JobId, Purpose, Purses, Scene, Setup, Unpaid, Withdrawn,
};
use quietmeter_wallet_core::stored::State;
use quietmeter_wallet_core::stored::slots::SlotId;
use quietmeter_wallet_core::{Millis, elapsed};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use super::job::Job;
use super::keys::Keys;
use super::saving::Unsaved;
use super::{chores, homes};
use crate::clock::now;
use crate::disk::files::Name;
use crate::home::Home;
use crate::limits;
use crate::pay::caps;
use crate::platform::fs::File;
use crate::platform::sleep;
use crate::wallet::Wallet;

/// Clones share everything.
#[derive(Clone)]
pub(crate) struct Device {
    pub wallet: Wallet,
    pub slot: Arc<Slot>,
}

/// It is this process's until the wallet is dropped.
pub(crate) struct Slot {
    pub id: SlotId,
    pub keys: Arc<Keys>,
    inner: Mutex<Inner>,
    _lock: File,
}

pub(super) struct Inner {
    pub purses: Purses,
    pub unsaved: Unsaved,
    /// As the purses last heard it.
    pub scene: Scene,
    /// The last failure of work that no call was told of.
    pub trouble: Option<Error>,
    /// Whether a wallet that stays running has yet to tell its owner of that.
    pub is_trouble_news: bool,
    pub fees: Fees,
    /// Counts the refund tickets that have been taken in.
    pub settled: u64,
    /// The last epoch in which a call has seen to ageing credit.
    pub rescued_in: Option<Epoch>,
    /// See [`Setup::stays`].
    pub stays: bool,
    /// How many leaves and bridges there were when the purses last heard of them.
    funded: usize,
    last_id: CallId,
    waiting: HashMap<CallId, oneshot::Sender<Told>>,
    /// Stops each chore that is out.
    pub chores: HashMap<JobId, oneshot::Sender<Infallible>>,
    timer: Option<(Millis, AbortOnDropHandle<()>)>,
}

/// The built-in calls that this process has paid for.
#[derive(Clone, Copy, Default)]
pub(crate) struct Fees {
    /// What they have cost, in nano-dollars.
    pub paid: u64,
    pub cancels: usize,
}

/// What a call or a goal has waited for.
pub(super) enum Told {
    Pay(Job, Box<Draft>),
    Unpaid(Unpaid),
    Done { is_whole: bool },
    Withdrawn(Withdrawn),
}

/// A call or a goal that the purses know of, until this is dropped.
pub(crate) struct Asker {
    pub device: Device,
    pub id: CallId,
}

impl Wallet {
    /// This process's purses, if it has needed any.
    pub(crate) fn device(&self) -> Option<Device> {
        self.slot.get().map(|slot| Device { wallet: self.clone(), slot: slot.clone() })
    }
}

impl Device {
    /// Takes a slot on first use. The purses hear of the newest heads, of their deposits, and of `prices`.
    pub async fn of(wallet: &Wallet, prices: &PriceTable) -> Result<Self> {
        let take = async || {
            let (own, fees) = (wallet.clone(), (prices.base_fee(), prices.lane_fee()));
            wallet.home.state.look(move |state| Slot::take(&own, state, fees)).await.map(Arc::new)
        };
        let slot = wallet.slot.get_or_try_init(take).await?.clone();
        let is_refused = wallet.prices.consent.refuses_the_fee_of(prices).await;
        slot.inner.lock().purses.refuse_the_fee(is_refused);
        let (device, state) =
            (Self { wallet: wallet.clone(), slot }, wallet.home.state.snapshot().await?);
        state.check_not_halted()?;
        device.observe(&state, prices);
        Ok(device)
    }

    /// The same, with heads and prices that are new enough to prove under.
    pub async fn up_to_date(wallet: &Wallet) -> Result<(Self, Arc<PriceTable>)> {
        let prices = wallet.up_to_date().await?;
        Ok((Self::of(wallet, &prices).await?, prices))
    }

    fn observe(&self, state: &State, prices: &PriceTable) {
        let fees = (prices.base_fee(), prices.lane_fee());
        let scene = scene(&self.wallet.home, state, Some(self.slot.id), fees);
        let paths = state.deposits.tracker.deposits().count() + state.lanes.bridges().len();
        let held = self.wallet.deposit_held_back(state);
        let paths = paths.saturating_sub(held.iter().len());
        if self.peek(|inner| inner.scene == scene && inner.funded == paths) {
            return;
        }
        self.act(|inner, _| {
            // Another task may have read a later state.
            if scene.epoch >= inner.scene.epoch {
                inner.purses.observe(scene.clone());
                inner.scene = scene;
            }
            if std::mem::replace(&mut inner.funded, paths) != paths {
                inner.purses.lack(state.deposits.lost());
                inner.purses.find_in_the_tree(state.deposits.leaves().into_iter().map(|it| it.0));
                let due = fundings(state).filter(|funding| Some(funding.deposit) != held);
                due.for_each(|funding| inner.purses.fund(funding));
            }
        });
    }

    /// For what changes nothing in the purses.
    pub(super) fn peek<T>(&self, look: impl FnOnce(&mut Inner) -> T) -> T {
        look(&mut self.slot.inner.lock())
    }

    /// Tells the purses something, and sets off all that follows from it.
    pub(super) fn act<T>(&self, work: impl FnOnce(&mut Inner, Millis) -> T) -> T {
        let (mut inner, now) = (self.slot.inner.lock(), now());
        let outcome = work(&mut inner, now);
        // The runtime has ended, and with it all work. What is saved is enough to go on from.
        let Ok(runtime) = Handle::try_current() else { return outcome };
        let (mut effects, mut begun) = (Vec::new(), Vec::new());
        for effect in inner.purses.poll(now) {
            let waiter = match effect {
                Effect::Spent(spent) => {
                    let purpose = spent.own.as_ref().map(|own| own.purpose);
                    let own = spent.own.as_ref();
                    let built_in =
                        own.filter(|it| !it.purpose.is_call() && it.purpose != Purpose::Payout);
                    inner.fees.paid += built_in.map_or(0, |it| it.charge.nanos());
                    inner.fees.cancels += usize::from(purpose == Some(Purpose::Cancel));
                    // The purses have done so too, and must hear of a new day even if its room is the same.
                    let charge = own.filter(|it| it.purpose.is_call()).map(|it| it.charge);
                    inner.scene.room = inner.scene.room.saturating_sub(charge.unwrap_or_default());
                    let fee = inner.scene.fee;
                    inner.unsaved.spent(spent, fee);
                    continue;
                }
                Effect::Stop { job, awaited } => {
                    inner.chores.remove(&job);
                    let cause = Error::Unreachable(format!("{awaited} took too long"));
                    (inner.trouble, inner.is_trouble_news) = (Some(cause), true);
                    continue;
                }
                Effect::Pay { call: id, .. }
                | Effect::Unpaid { call: id, .. }
                | Effect::Withdrawn { goal: id, .. }
                | Effect::Done { goal: id, .. } => inner.waiting.remove(&id),
                Effect::Spend(Draft { job, .. })
                | Effect::PayOut { draft: Draft { job, .. }, .. }
                | Effect::Look { job, .. }
                | Effect::Read { job, .. }
                | Effect::WantsMore { job } => {
                    let (stop, stopped) = oneshot::channel();
                    inner.chores.insert(job, stop);
                    begun.push((job, effect, stopped));
                    continue;
                }
                news => {
                    inner.unsaved.enter(News::of(news).expect("all other effects are above"));
                    continue;
                }
            };
            effects.push((effect, waiter));
        }
        let changes = inner.purses.changes();
        if inner.unsaved.needs_a_writer(changes) {
            self.wallet.pursuits.spawn_on(self.clone().write(), &runtime);
        }
        self.set_timer(&mut inner, &runtime);
        // A job that is dropped tells the purses so.
        drop(inner);
        for (job, chore, stopped) in begun {
            runtime.spawn(chores::run(Job::new(self, job), chore, stopped));
        }
        for (effect, waiter) in effects {
            let told = match effect {
                Effect::Pay { draft, .. } => Told::Pay(Job::new(self, draft.job), draft.into()),
                Effect::Unpaid { why, .. } => Told::Unpaid(why),
                Effect::Done { is_whole, .. } => Told::Done { is_whole },
                Effect::Withdrawn { result, .. } => Told::Withdrawn(result),
                _ => unreachable!("nobody waits for the others"),
            };
            waiter.map(|waiter| waiter.send(told));
        }
        outcome
    }

    fn set_timer(&self, inner: &mut Inner, runtime: &Handle) {
        let is_sooner = |at: &Millis| inner.timer.as_ref().is_none_or(|(set, _)| at < set);
        let Some(at) = inner.purses.wake_at().filter(is_sooner) else { return };
        // It must not keep a wallet open that its owner has dropped.
        let (wallet, slot) = (Arc::downgrade(&self.wallet.0), Arc::downgrade(&self.slot));
        let ring = async move {
            sleep(elapsed(now(), at).max(Duration::from_millis(1))).await;
            if let Some((wallet, slot)) = wallet.upgrade().zip(slot.upgrade()) {
                Self { wallet: Wallet(wallet, None), slot }.act(|inner, _| inner.timer = None);
            }
        };
        inner.timer = Some((at, AbortOnDropHandle::new(runtime.spawn(ring))));
    }

    pub(super) fn asker(&self) -> Asker {
        let id = self.peek(|inner| {
            inner.last_id += 1;
            inner.last_id
        });
        Asker { device: self.clone(), id }
    }

    /// See [`Purses::has_asked_witnesses`].
    pub fn has_asked_witnesses(&self, is_thorough: bool) -> bool {
        self.peek(|inner| inner.purses.has_asked_witnesses(is_thorough))
    }

    /// What its built-in calls have cost, in nano-dollars.
    pub fn fees_paid(&self) -> u64 {
        self.peek(|inner| inner.fees.paid)
    }

    /// What has yet to reach the current generation, with that generation.
    pub fn remainder(&self) -> (Option<Remainder>, Generation) {
        self.peek(|inner| (inner.purses.remainder(), inner.scene.schedule.of(inner.scene.epoch)))
    }

    /// Why the work has failed that a call or a goal was waiting for.
    pub(super) fn trouble(&self) -> Error {
        self.peek(|inner| match &inner.trouble {
            None => Error::InProgress,
            // No app's request has left, so it may be sent again.
            Some(Error::Unsettled) => Error::Unreachable("a built-in call went unanswered".into()),
            Some(cause) => cause.duplicate(),
        })
    }

    /// Takes over the slots that no process has, with their purses and their open spends.
    pub async fn adopt_free_slots(&self) -> Result<()> {
        let (home, own) = (self.wallet.home.clone(), self.slot.id);
        let free = move |state: &Arc<State>| {
            let others = state.slots.ids().filter(|id| *id != own);
            let locked = others.map(|id| Ok(home.files.try_slot(id)?.map(|lock| (id, lock))));
            Ok((state.clone(), locked.filter_map(Result::transpose).collect::<Result<Vec<_>>>()?))
        };
        let (state, free) = self.wallet.home.state.look(free).await?;
        let running =
            state.slots.ids().filter(|id| *id != own && free.iter().all(|it| it.0 != *id));
        let records = Vec::from_iter(running.flat_map(|id| state.slots.records(id)));
        self.peek(|inner| inner.purses.run_beside(records))
            .map_err(|_| damaged(&self.wallet.home))?;
        for (id, lock) in free {
            let adopted = self.act(|inner, _| {
                let records = state.slots.records(id);
                inner.purses.adopt(records).map(|()| inner.unsaved.adopted(id, lock))
            });
            adopted.map_err(|_| damaged(&self.wallet.home))?;
        }
        Ok(())
    }
}

impl Slot {
    /// The first that is free, or else a new one. Call while the state is locked.
    fn take(wallet: &Wallet, state: &State, fees: (Money, Money)) -> Result<Self> {
        let home = &wallet.home;
        let locked = |id| home.files.try_slot(id).map(|lock| Some((id, lock?))).transpose();
        let mut ids = Vec::from_iter(state.slots.ids());
        if ids.len() > 1
            && let Some(first) = Purses::outliving_the_pages(&saved(home, state)?)
        {
            ids.swap(0, first);
        }
        let (id, lock) = ids.iter().copied().chain(0..).find_map(locked).expect("some is free")?;
        let (mut records, mut unsaved) =
            (Vec::from_iter(state.slots.records(id)), Unsaved::default());
        if let Some(other) = ids.first().copied().filter(|_| records.is_empty()) {
            records = Purses::seed(state.slots.records(other)).map_err(|_| damaged(home))?;
            unsaved.begin_with(&records);
        }
        let (scene, stays) = (
            scene(home, state, Some(id), fees),
            home.options.parallel || wallet.ledger.is_scheduled(),
        );
        let purses = Purses::open(setup(home, stays), scene.clone(), records, now());
        let purses = purses.map_err(|_| damaged(home))?;
        let inner = Inner {
            purses,
            unsaved,
            scene,
            trouble: None,
            is_trouble_news: false,
            fees: Fees::default(),
            settled: 0,
            rescued_in: None,
            stays,
            funded: 0,
            last_id: 0,
            waiting: HashMap::new(),
            chores: HashMap::new(),
            timer: None,
        };
        let keys = Keys::of(&home.identity).into();
        Ok(Self { id, keys, inner: inner.into(), _lock: lock })
    }
}

impl Asker {
    /// What the purses say to a call or a goal that `ask` gives them.
    pub(super) fn ask<F: FnOnce(&mut Purses, Millis)>(
        &self,
        ask: F,
    ) -> impl Future<Output = Told> + use<F> {
        let (tell, told) = oneshot::channel();
        self.device.act(|inner, now| {
            inner.waiting.insert(self.id, tell);
            ask(&mut inner.purses, now);
        });
        async { told.await.expect("it waits for as long as its asker lives") }
    }
}

impl Drop for Asker {
    fn drop(&mut self) {
        self.device.act(|inner, now| {
            inner.waiting.remove(&self.id);
            inner.purses.release(self.id, now);
        });
    }
}

fn setup(home: &Home, stays: bool) -> Setup {
    let created = Some(home.identity.created.epoch);
    Setup { created, stays, patience: limits::RETRY_TIME, seed: rand::random() }
}

fn scene(
    home: &Home,
    state: &State,
    slot: Option<SlotId>,
    (fee, lane_fee): (Money, Money),
) -> Scene {
    let others = Money::from_nanos(state.slots.reserved_besides(slot)).unwrap_or(Money::MAX);
    let room = |cap| caps::room(Some(cap), state, now()).saturating_sub(others);
    Scene {
        epoch: state.deposits.epoch(),
        lifetime: home.identity.deployment.lifetime(),
        schedule: state.schedule.clone(),
        fee,
        lane_fee,
        room: home.options.max_day.map_or(Money::MAX, room),
        homes: homes::usable(&state.homes, &home.gateways.last_way()),
    }
}

fn damaged(home: &Home) -> Error {
    home.files.damaged(Name::State, "its purses cannot be read")
}

/// The purses of every slot as `state` has them, to be read and not used.
pub(crate) fn saved(home: &Home, state: &State) -> Result<Vec<Purses>> {
    let scene = scene(home, state, None, (Money::ZERO, Money::ZERO));
    let open = |id| {
        let purses =
            Purses::open(setup(home, false), scene.clone(), state.slots.records(id), now());
        let mut purses = purses.map_err(|_| damaged(home))?;
        purses.lack(state.deposits.lost());
        Ok(purses)
    };
    state.slots.ids().map(open).collect()
}
