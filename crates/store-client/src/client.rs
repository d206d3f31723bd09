//! The handle that a gateway's threads share.

use std::io;
use std::ops::RangeInclusive;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use quietmeter_protocol::{
    Annex, Claim, Epoch, FiledPage, Filing, Home, Money, Nullifier, PageName, Record,
};
use quietmeter_shardmap::{HomeState, Layout, ShardId, ShardMap, Version};
use quietmeter_store_core::limits::BORNE_CUT;
use quietmeter_store_core::{
    Crowds, Homed, Locator, PageLocator, Payout, Permit, ShardAudit, Slot, Terms, Unavailable, Work,
};
use quietmeter_transport::{Credentials, Rest};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};

use crate::driver::{Bulletins, Claiming, Command, Driver, PageJob, Responder};
use crate::homes::SilentHomes;
use crate::limits::{BEHIND_AFTER, CROWDED_JOBS, NEW_JOBS};
use crate::mask::Masked;

pub struct Config {
    pub credentials: Credentials,
    /// From the ledger's client. While the ledger is down, the last map goes on being used.
    pub maps: watch::Receiver<Arc<ShardMap>>,
    pub store_key: [u8; 32],
}

#[derive(Debug)]
pub enum ClaimOutcome {
    Won(Claimed),
    InProgress,
    Settled(Record),
    PaidOut(Payout),
    /// The ticket can run nothing (H6). It has this record if it has now been spent all the same.
    Barred(Option<Record>),
}

/// All that the store needs of a spend. A claim and its annex stay together (N9).
#[derive(Clone, Debug)]
pub struct Spent {
    pub claim: Claim,
    pub annex: Annex,
    pub home: Home,
    /// It matters only with a home.
    pub work: Work,
}

impl From<Claim> for Spent {
    fn from(claim: Claim) -> Self {
        Self { claim, annex: Annex::default(), home: Home::NONE, work: Work::Call }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LookUp {
    NotFound,
    InProgress,
    Settled(Record),
    PaidOut(Payout),
}

/// What a home says of a ticket (H8).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AtHome {
    Unused,
    Running,
    /// A spend of it has been let through, or the home has closed and nobody can tell.
    Barred,
}

/// What the store says of a page's name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Named {
    /// A majority has no page under it.
    Free,
    /// Someone is filing one.
    InProgress,
    Page(FiledPage),
}

/// Whether a settlement may wait to share a write with other messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// A reply's first byte waits for the refund.
    Now,
    Unhurried,
}

/// Make one for each process and clone it: the fewer links, the more messages share a write.
///
/// Every method hands its work over at once, from any thread, and the work goes on whether or not the
/// [`Pending`] result is awaited.
#[derive(Clone)]
pub struct StoreClient {
    /// Bounded by `room`, and by the number of calls that are running.
    commands: mpsc::UnboundedSender<Vec<Command>>,
    room: Arc<Semaphore>,
    untaken: Arc<Untaken>,
    ready: watch::Receiver<bool>,
    maps: watch::Receiver<Arc<ShardMap>>,
    silent_homes: watch::Receiver<SilentHomes>,
    crowds: watch::Receiver<Crowds>,
    rest: Rest,
    locator: Locator,
    has_masks: bool,
    layout: Layout,
}

/// Since when work has been waiting for the client's thread.
pub(crate) type Untaken = parking_lot::Mutex<Option<Instant>>;

impl StoreClient {
    /// Starts the client's thread, which ends once every clone and every [`Claimed`] is gone.
    pub fn start(config: Config) -> io::Result<Self> {
        let (commands, inbox) = mpsc::unbounded_channel();
        let bulletins = Bulletins::default();
        let (ready, crowds) = (bulletins.ready.subscribe(), bulletins.crowds.subscribe());
        let silent_homes = bulletins.silent_homes.subscribe();
        let rest = Rest::default();
        let (locator, layout) = (Locator::new(&config.store_key), config.maps.borrow().layout());
        let (untaken, maps) = (Arc::<Untaken>::default(), config.maps.clone());
        let driver = Driver::run(
            config,
            (inbox, untaken.clone()),
            commands.downgrade(),
            rest.clone(),
            bulletins,
        );
        let runtime = rest.runtime()?;
        std::thread::Builder::new().name("store-client".into()).spawn(move || {
            if let Err(failure) = runtime.block_on(runtime.spawn(driver)) {
                std::panic::resume_unwind(failure.into_panic());
            }
        })?;
        Ok(Self {
            commands,
            room: Arc::new(Semaphore::new(NEW_JOBS)),
            untaken,
            ready,
            maps,
            silent_homes,
            crowds,
            rest,
            locator,
            has_masks: false,
            layout,
        })
    }

    /// A handle on the same links for the records under another store key, which these never meet.
    pub fn under(&self, store_key: &[u8; 32]) -> Self {
        Self { locator: Locator::new(store_key), has_masks: false, ..self.clone() }
    }

    /// The same, for records whose reserves and refunds are masked (S26). A store key is always used with
    /// masks, or always without.
    pub fn masked_under(&self, store_key: &[u8; 32]) -> Self {
        Self { has_masks: true, ..self.under(store_key) }
    }

    /// A handle on the same links for the pages under this key.
    pub fn pages(&self, page_key: &[u8; 32]) -> PageClient {
        PageClient { store: self.clone(), locator: PageLocator::new(page_key) }
    }

    fn slot(&self, nullifier: &Nullifier) -> Slot {
        self.locator.slot(nullifier, self.layout)
    }

    fn masked(&self, nullifier: Nullifier) -> Masked {
        Masked::new(nullifier, self.has_masks.then(|| self.locator.pad(&nullifier)))
    }

    /// Waits until the client has tried to reach every node.
    pub async fn ready(&self) {
        let _ = self.ready.clone().wait_for(|&ready| ready).await;
    }

    /// H4: says that the ledger had no map after `version` at that time. Without this, no call starts
    /// on its home's grant alone.
    pub fn confirm_map(&self, version: Version, at: Instant) {
        let _ = self.commands.send(vec![Command::ConfirmMap(version, at.into())]);
    }

    /// Whether its thread has had no time for a crowd of jobs. A shard that is slow or dead cannot cause that.
    pub fn is_behind(&self) -> bool {
        NEW_JOBS - self.room.available_permits() >= CROWDED_JOBS
            && self.untaken.lock().is_some_and(|since| since.elapsed() > BEHIND_AFTER)
    }

    /// Whether a majority has room for a claim of this ticket, on its spread shard and at its home.
    pub fn has_room_for(&self, home: Home, nullifier: &Nullifier) -> bool {
        let crowds = self.crowds.borrow();
        if crowds.is_empty() {
            return true;
        }
        let map = self.maps.borrow();
        let at_home = match (home != Home::NONE).then(|| map.home(home)) {
            Some(HomeState::Open(site)) => Some(self.locator.at_home(nullifier).slot_at(site)),
            _ => None,
        };
        let slots = at_home.into_iter().chain([self.slot(nullifier)]);
        !slots.filter_map(|slot| map.shard(slot.shard)).any(|shard| crowds.bar(shard))
    }

    pub fn claim(&self, claim: Claim) -> Pending<ClaimOutcome> {
        self.claim_all([claim]).remove(0)
    }

    /// Claims a batch with one wake-up, and at most one write to each node.
    ///
    /// # Panics
    ///
    /// If a built-in call's fee is above its reserve (C9).
    pub fn claim_all(
        &self,
        claims: impl IntoIterator<Item = impl Into<Spent>>,
    ) -> Vec<Pending<ClaimOutcome>> {
        let mut batch = Vec::new();
        let admit = |Spent { claim, annex, home, work }| {
            let (slot, masked) = (self.slot(&claim.nullifier), self.masked(claim.nullifier));
            if let Work::BuiltIn { fee } = work {
                assert!(fee <= claim.reserve, "a reserve covers its price");
            }
            let homed = (home != Home::NONE).then(|| Homed {
                home,
                key: self.locator.at_home(&claim.nullifier),
                work,
            });
            let claiming = Claiming { slot, masked, claim, annex, homed };
            self.admit(&mut batch, |room, to| Command::Claim(claiming, room, to))
        };
        let pending = claims.into_iter().map(Into::into).map(admit).collect();
        self.hand_over(batch);
        pending
    }

    /// Claims the nullifier and settles the whole reserve as paid out (W1). It gives no [`Claimed`],
    /// so no backend can run on it. The result is how the ticket was spent, whether now or earlier.
    pub fn pay_out(&self, claim: Claim) -> Pending<LookUp> {
        self.submit(|room, responder| {
            let (slot, masked) = (self.slot(&claim.nullifier), self.masked(claim.nullifier));
            Command::PayOut(slot, masked, claim, room, responder)
        })
    }

    /// Searches `epochs` for the nullifier, and recovers its refund if its call was orphaned (S6).
    pub fn look_up(&self, nullifier: Nullifier, epochs: RangeInclusive<Epoch>) -> Pending<LookUp> {
        self.submit(|room, responder| {
            Command::LookUp(self.slot(&nullifier), self.masked(nullifier), epochs, room, responder)
        })
    }

    /// Asks `home` about a ticket that may have been spent in `epoch` or the one before.
    pub fn look_up_at(&self, home: Home, nullifier: Nullifier, epoch: Epoch) -> Pending<AtHome> {
        let key = self.locator.at_home(&nullifier);
        self.submit(|room, responder| Command::LookUpAtHome(home, key, epoch, room, responder))
    }

    /// Whether a claim of this ticket could only fail just now, for want of its home (H7).
    pub fn is_held_up(&self, home: Home, nullifier: &Nullifier) -> bool {
        let silent = self.silent_homes.borrow();
        !silent.is_empty()
            && silent.hold_up(&self.maps.borrow(), home, self.locator.at_home(nullifier))
    }

    /// It changes whenever [`Self::is_held_up`] may.
    pub fn silent_homes(&self) -> watch::Receiver<SilentHomes> {
        self.silent_homes.clone()
    }

    /// Those at which a call can have started whose second claim is still on its way (H7).
    pub fn live_homes(&self) -> Vec<Home> {
        let mut homes = Vec::from_iter(self.silent_homes.borrow().closing.iter().copied());
        homes.extend(self.maps.borrow().homes().filter(|(_, site)| site.is_open()).map(|it| it.0));
        homes
    }

    /// Whether the call is sure not to have been refunded, as it is while a pause or a cut outlasts its
    /// lease (S5). It resolves at once unless the claim is about as old as a lease.
    pub async fn still_holds(&self, claimed: &Claimed) -> bool {
        let (Claim { nullifier, epoch, .. }, mut known) = (claimed.claim, claimed.asked);
        while known.elapsed() > Duration::from_millis(BORNE_CUT) {
            known = Instant::now();
            if self.look_up(nullifier, epoch..=epoch).await != Ok(LookUp::InProgress) {
                return false;
            }
        }
        true
    }

    pub(crate) fn audit(&self, shard: ShardId) -> Pending<ShardAudit> {
        self.submit(|_, responder| Command::Audit(shard, responder))
    }

    /// Waits until every call is settled or dropped, and the nodes within reach have confirmed the backlog.
    pub async fn drain(&self) {
        let (responder, drained) = oneshot::channel();
        let _ = self.commands.send(vec![Command::Drain(responder)]);
        let _ = drained.await;
    }

    fn submit<T>(
        &self,
        command: impl FnOnce(OwnedSemaphorePermit, Responder<T>) -> Command,
    ) -> Pending<T> {
        let mut batch = Vec::with_capacity(1);
        let pending = self.admit(&mut batch, command);
        self.hand_over(batch);
        pending
    }

    fn hand_over(&self, batch: Vec<Command>) {
        if !batch.is_empty() {
            self.untaken.lock().get_or_insert_with(Instant::now);
            let _ = self.commands.send(batch);
            self.rest.interrupt();
        }
    }

    fn admit<T>(
        &self,
        batch: &mut Vec<Command>,
        command: impl FnOnce(OwnedSemaphorePermit, Responder<T>) -> Command,
    ) -> Pending<T> {
        let (responder, result) = oneshot::channel();
        match self.room.clone().try_acquire_owned() {
            Ok(room) => batch.push(command(room, responder)),
            Err(_) => drop(responder.send(Err(Unavailable::Overloaded))),
        }
        Pending(result)
    }
}

/// Files and reads pages (S22). It names no nullifier and gives no [`Record`], so no page gets signed.
#[derive(Clone)]
pub struct PageClient {
    store: StoreClient,
    locator: PageLocator,
}

impl PageClient {
    /// Files the page under `epoch`, unless the name has one from the floor on. The result is the page
    /// that the name has, and never [`Named::Free`]. After an error the page may yet be filed.
    ///
    /// # Panics
    ///
    /// If the floor is above `epoch`.
    pub fn file(&self, Filing { name, floor, page }: &Filing, epoch: Epoch) -> Pending<Named> {
        assert!(*floor <= epoch, "a filing's floor reaches its own page");
        self.submit(name, PageJob::File(Terms::page(page.into(), epoch, *floor)))
    }

    /// The page that was filed in epoch `from` or later.
    pub fn read(&self, name: &PageName, from: Epoch) -> Pending<Named> {
        self.submit(name, PageJob::Read(from))
    }

    /// Fails unless the name's shard would take a new page now (S24).
    pub async fn check_room(&self, name: &PageName) -> Result<(), Unavailable> {
        self.submit(name, PageJob::AskRoom).await.map(drop)
    }

    fn submit(&self, name: &PageName, job: PageJob) -> Pending<Named> {
        let slot = self.locator.slot(name, self.store.layout);
        self.store.submit(|room, responder| Command::Page(slot, job, room, responder))
    }
}

/// The result of work that is already under way.
#[derive(Debug)]
pub struct Pending<T>(oneshot::Receiver<Result<T, Unavailable>>);

impl<T> Future for Pending<T> {
    type Output = Result<T, Unavailable>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map(|sent| sent.unwrap_or(Err(Unavailable::NoMajority)))
    }
}

/// A claim that a majority holds, at the ticket's home if it has one: the right to run the backend once (S1).
///
/// While it lives, the call counts as running (S5). If it is dropped, the spend gets a full refund.
#[derive(Debug)]
pub struct Claimed {
    claim: Claim,
    masked: Masked,
    /// No replica had heard of the claim before this.
    asked: Instant,
    /// Taken when the call is settled or dropped.
    permit: Option<Permit>,
    commands: mpsc::UnboundedSender<Vec<Command>>,
    rest: Rest,
}

impl Claimed {
    pub(crate) fn new(
        (claim, masked): (Claim, Masked),
        asked: Instant,
        permit: Permit,
        commands: mpsc::UnboundedSender<Vec<Command>>,
        rest: Rest,
    ) -> Self {
        Self { claim, masked, asked, permit: Some(permit), commands, rest }
    }

    pub fn claim(&self) -> &Claim {
        &self.claim
    }

    /// Returns the decided refund, which is a full one if a recovery came first (S4). Under load it
    /// takes up to 25 ms more than it must, which saves most of its messages' cost.
    ///
    /// # Panics
    ///
    /// If `charge` is above the reserve (C9).
    pub fn settle(self, charge: Money) -> Pending<Record> {
        self.settle_with(charge, Urgency::Unhurried)
    }

    /// As [`settle`](Self::settle), but with [`Urgency::Now`] it does not wait.
    pub fn settle_with(mut self, charge: Money, urgency: Urgency) -> Pending<Record> {
        assert!(charge <= self.claim.reserve, "the meter caps the charge at the reserve");
        let permit = self.permit.take().expect("only settling and dropping take the permit");
        let (responder, result) = oneshot::channel();
        let command = Command::Settle(self.masked, permit, charge, urgency, responder);
        let _ = self.commands.send(vec![command]);
        if urgency == Urgency::Now {
            self.rest.interrupt();
        }
        Pending(result)
    }
}

impl Drop for Claimed {
    fn drop(&mut self) {
        if let Some(permit) = self.permit.take() {
            let _ = self.commands.send(vec![Command::Abandon(permit)]);
        }
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::Element;
    use quietmeter_shardmap::{NodeSpec, Topology};
    use quietmeter_store_core::{
        Coordinator, Effect, Locator, Outcome, ReplicaAnswer, Reply, Request,
    };

    use super::*;

    fn map() -> Arc<ShardMap> {
        let spec =
            |n| NodeSpec { name: format!("s{n}"), region: format!("r{n}"), address: "-".into() };
        let nodes = (0..3).map(spec).collect();
        let topology = Topology { nodes, replicas: 3, shards: Some(1), round_trips: Vec::new() };
        Arc::new(ShardMap::found(&topology).unwrap())
    }

    /// From three replicas that say yes.
    fn win(claim: &Claim) -> Permit {
        let map = map();
        let slot = Locator::new(&[0; 32]).slot(&claim.nullifier, map.layout());
        let view = map.shard(slot.shard).unwrap().view_number;
        let mut coordinator = Coordinator::new([0; 32], map);
        coordinator.claim(0, 0, slot, claim.into());
        for effect in coordinator.effects().collect::<Vec<_>>() {
            if let Effect::Send { to, request: Request::Ask { tag, .. }, .. } = effect {
                coordinator.on_reply(0, to, Reply { tag, view, answer: ReplicaAnswer::Yes });
            }
        }
        match coordinator.effects().next() {
            Some(Effect::Done { outcome: Outcome::Won(permit), .. }) => permit,
            other => panic!("{other:?}"),
        }
    }

    #[test]
    fn a_client_is_behind_only_while_its_thread_leaves_a_crowd_of_jobs_untaken() {
        let (commands, _inbox) = mpsc::unbounded_channel();
        let client = StoreClient {
            commands,
            room: Semaphore::new(NEW_JOBS).into(),
            untaken: Arc::default(),
            ready: watch::channel(true).1,
            maps: watch::channel(map()).1,
            silent_homes: watch::channel(SilentHomes::default()).1,
            crowds: watch::channel(Crowds::default()).1,
            rest: Rest::default(),
            locator: Locator::new(&[0; 32]),
            has_masks: false,
            layout: map().layout(),
        };
        let ask = || drop(client.look_up(Nullifier(Element::from(1u64)), 1..=1));
        ask();
        std::thread::sleep(2 * BEHIND_AFTER);
        assert!(!client.is_behind(), "one pause is no overload");
        (1..CROWDED_JOBS).for_each(|_| ask());
        assert!(client.is_behind());
        *client.untaken.lock() = None;
        assert!(!client.is_behind(), "jobs that wait for a shard do not count");
    }

    #[test]
    fn an_urgent_settlement_ends_the_clients_rest() {
        let (nullifier, state) = (Nullifier(Element::from(1u64)), Element::from(2u64));
        let claim = Claim { nullifier, salt: 3, state, reserve: Money::MAX, epoch: 1, floor: 1 };
        let (rest, (commands, _inbox)) = (Rest::default(), mpsc::unbounded_channel());
        let until = Instant::now() + Duration::from_secs(60);
        rest.until(until);
        let masked = (claim, Masked::new(nullifier, None));
        let claimed = Claimed::new(masked, Instant::now(), win(&claim), commands, rest.clone());
        drop(claimed.settle_with(Money::MAX, Urgency::Now));
        let nap = async { tokio::time::sleep(Duration::from_millis(20)).await };
        rest.runtime().unwrap().block_on(nap);
        assert!(Instant::now() < until);
    }
}
