//! One thread of load: its share of the wallets, and arrivals that never wait for replies.
//!
//! It works ahead of the schedule and in batches, and leaves the keeping of time to its [`Wire`].

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::StreamExt;
use http::Request;
use quietmeter_ledger_client::Window;
use quietmeter_meter::PriceTable;
use quietmeter_protocol::{
    Deployment, Head, Home, Money, Nullifier, RefundTicket, Sector, Spend, Token,
};
use rand_distr::{Distribution, Zipf};
use tokio::sync::{mpsc, oneshot, watch};
use tokio_util::task::TaskTracker;

use super::arrivals::{self, AHEAD, Plan};
use super::balancer::{Aim, Balancer};
use super::batch::Batch;
use super::call::{self, Call};
use super::client::Message;
use super::distance::Distances;
use super::events::{Clock, Stamped, Timeline};
use super::order::Order;
use super::tally::{Slice, Tally};
use super::wallets::Wallet;
use super::wire::Wire;
use super::workload::Workload;
use crate::caller::Relays;
use crate::lane::{Hashes, Unhashed};
use crate::mint::{Signed, Unproved};
use crate::{Lane, Mint};

/// A lane splits only while each half could still pay for this many such calls.
const CALLS_PER_HALF: u64 = 64;
/// How many wallets an arrival tries before it is skipped.
const MOST_DRAWS: usize = 256;
const LOOK_UPS_AT_ONCE: usize = 64;
/// A worker with nothing to do sleeps for this long, and is not woken for each reply.
const NAP: Duration = Duration::from_millis(4);
/// A worker with so many open calls, each on a socket of its own, times the events of one stream in so many.
const MANY_CALLS: usize = 256;
const TIMED_ONE_IN: u32 = 8;
/// How old a head is when the first call that names it is sent.
const HEAD_AGE: Duration = Duration::from_millis(400);

pub struct Shared {
    pub workload: Workload,
    pub mint: Arc<Mint>,
    /// Each ticket gets one, of this region if the calls go to only one.
    pub homes: (crate::Homes, Option<String>),
    pub deployment: Deployment,
    pub prices: PriceTable,
    pub balancer: Balancer,
    /// For sealed calls.
    pub relays: Option<Relays>,
    pub distances: Option<Distances>,
    /// The round trip that was added between wallets and servers.
    pub client_distance: Duration,
    pub clock: Clock,
    /// The head that every gateway has had time to see, and when the ledger had published it.
    pub head: watch::Receiver<(Head, Instant)>,
}

impl Shared {
    /// The home for a new ticket. Like a wallet, it names none in a region whose relays are all lost.
    pub fn home(&self) -> Home {
        let (homes, region) = &self.homes;
        let near = self.relays.as_ref().zip(region.as_deref());
        let is_lost = near.is_some_and(|(relays, region)| !relays.serve(region));
        if self.workload.uses_homes && !is_lost { homes.any(region.as_deref()) } else { Home::NONE }
    }
}

pub struct Worker {
    pub shared: Arc<Shared>,
    pub wire: Wire,
    pub hashes: Batch<Unhashed, Hashes>,
    pub proofs: Batch<Unproved, Spend>,
    /// The tickets of requests that may still be in some queue.
    pub unanswered: RefCell<HashSet<Nullifier>>,
    signatures: Batch<RefundTicket, Result<Signed>>,
    wallets: RefCell<Vec<Wallet>>,
    wallet_choice: Zipf<f64>,
    tally: RefCell<Tally>,
    plan: Cell<Option<Plan>>,
}

/// A worker's thread. Its lanes and connections last from one run to the next.
pub struct Handle {
    plans: mpsc::Sender<(Plan, oneshot::Sender<Result<Tally>>)>,
    wallets: oneshot::Receiver<Vec<Wallet>>,
}

impl Handle {
    pub fn spawn(shared: Arc<Shared>, wire: Wire, wallets: Vec<Wallet>) -> Result<Self> {
        let ((plans, mut inbox), (hand_back, handed_back)) = (mpsc::channel(1), oneshot::channel());
        let handle = Self { plans, wallets: handed_back };
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().on_thread_park(|| std::thread::sleep(NAP)).build()?;
        let wallet_choice = Zipf::new(wallets.len() as f64, shared.workload.wallet_skew)?;
        let work = async move || {
            let (forger, checker) = (shared.mint.clone(), shared.mint.clone());
            let worker = Rc::new(Worker {
                hashes: Batch::spawn_local(Hashes::of_all),
                proofs: Batch::spawn_local(move |spends| forger.prove_all(spends)),
                signatures: Batch::spawn_local(move |tickets| checker.check_all(tickets)),
                wallets: RefCell::new(wallets),
                unanswered: RefCell::default(),
                tally: RefCell::default(),
                plan: Cell::default(),
                wallet_choice,
                wire,
                shared,
            });
            while let Some((plan, done)) = inbox.recv().await {
                let _ = done.send(worker.clone().run(plan).await);
            }
            let _ = hand_back.send(worker.wallets.take());
        };
        let thread = std::thread::Builder::new().name("load".into());
        thread.spawn(move || tokio::task::LocalSet::new().block_on(&runtime, work()))?;
        Ok(handle)
    }

    pub async fn run(&self, plan: Plan) -> Result<Tally> {
        let (done, tally) = oneshot::channel();
        let _ = self.plans.send((plan, done)).await;
        tally.await.context("a load thread has died")?
    }

    pub async fn finish(self) -> Result<Vec<Wallet>> {
        drop(self.plans);
        self.wallets.await.context("a load thread has died")
    }
}

/// Follows the ledger as a wallet would, which learns of a head from a gateway and so never first.
pub fn follow_heads(
    mut window: watch::Receiver<Arc<Window>>,
    mint: Arc<Mint>,
) -> Result<watch::Receiver<(Head, Instant)>> {
    mint.learn(window.borrow().notices())?;
    let (publish, head) = watch::channel((*window.borrow().newest(), Instant::now()));
    tokio::spawn(async move {
        while window.changed().await.is_ok() {
            let news = window.borrow_and_update().clone();
            let newest = (*news.newest(), Instant::now());
            mint.learn(news.notices()).expect("a cluster that is rotated has its secrets/");
            tokio::time::sleep(HEAD_AGE - AHEAD).await;
            publish.send_replace(newest);
        }
    });
    Ok(head)
}

impl Worker {
    async fn run(self: Rc<Self>, plan: Plan) -> Result<Tally> {
        let (calls, workload) = (TaskTracker::new(), &self.shared.workload);
        self.plan.set(Some(plan));
        let ahead = arrivals::ahead(workload);
        for due in plan.arrivals(workload) {
            // An overrun of the schedule already voids the run, so there is no use in finishing it.
            if due.elapsed() > Duration::from_secs(2) {
                self.tally.borrow_mut().overruns += 1;
                break;
            }
            if due > Instant::now() + ahead {
                tokio::time::sleep_until((due - ahead).into()).await;
            } else {
                tokio::task::consume_budget().await;
            }
            let second = plan.second_of(due);
            let shape = workload.draw_call();
            let order = Order::draw(shape, &self.shared.prices, &self.shared.deployment)?;
            self.count(second, |slice| slice.offered += 1);
            match self.take_lane(order.reserve) {
                Some(lane) => {
                    let weight = self.weigh(&order, calls.len());
                    drop(calls.spawn_local(self.clone().arrive(lane, order, due, second, weight)))
                }
                None => self.tally.borrow_mut().skipped += 1,
            }
        }
        calls.close();
        calls.wait().await;
        self.resolve_doubts().await;
        self.unanswered.take();
        Ok(self.tally.take())
    }

    /// Draws a [`Call::weight`].
    fn weigh(&self, order: &Order, open_calls: usize) -> u32 {
        let Shared { relays, workload, .. } = &*self.shared;
        let is_costly = relays.is_some() && workload.calls_per_connection.get() == 1;
        match is_costly && order.stream && order.is_usual() && open_calls >= MANY_CALLS {
            true => TIMED_ONE_IN * u32::from(rand::random_ratio(1, TIMED_ONE_IN)),
            false => 1,
        }
    }

    async fn arrive(
        self: Rc<Self>,
        (wallet, mut lane): (usize, Lane),
        order: Order,
        due: Instant,
        second: Option<usize>,
        weight: u32,
    ) {
        let call = Call {
            worker: &self,
            wallet,
            lane: &mut lane,
            order,
            conduct: self.shared.workload.shares.draw(),
            due,
            second,
            weight,
            token: Token(rand::random()),
            turn: Cell::new(0),
            was_shed: Cell::new(false),
            last_hop: Cell::new(None),
        };
        match call.run().await {
            Ok(()) => self.wallets.borrow_mut()[wallet].push(lane),
            Err(cause) => self.tally.borrow_mut().note_wrong(&cause),
        }
    }

    /// Asks after each spend that got no ticket, since some were accepted all the same.
    async fn resolve_doubts(&self) {
        let mut doubtful = Vec::new();
        for (wallet, lanes) in self.wallets.borrow_mut().iter_mut().enumerate() {
            let offered = lanes.extract_if(.., |lane| lane.offered().is_some());
            doubtful.extend(offered.map(|lane| (wallet, lane)));
        }
        let resolve = async |(wallet, mut lane): (usize, Lane)| {
            let resolved = async {
                if let Some(ticket) = call::collect(self, &lane).await? {
                    self.note("ticket found after the run");
                    self.redeem(wallet, &mut lane, &ticket).await?;
                } else if self.may_yet_be_charged(&lane) {
                    self.note("ticket cancelled after the run");
                    let ticket = call::cancel(self, &mut lane).await?;
                    self.redeem(wallet, &mut lane, &ticket).await?;
                }
                anyhow::Ok(())
            };
            match resolved.await {
                Ok(()) => self.wallets.borrow_mut()[wallet].push(lane),
                Err(cause) => self.tally.borrow_mut().note_wrong(&cause),
            }
        };
        futures_util::stream::iter(doubtful).for_each_concurrent(LOOK_UPS_AT_ONCE, resolve).await;
    }

    /// A look-up does not shut out a request that comes after it. The end of its generation does.
    fn may_yet_be_charged(&self, lane: &Lane) -> bool {
        let (schedule, now) = (self.shared.mint.schedule(), self.head().0.epoch);
        self.unanswered.borrow().contains(&lane.nullifier())
            && lane.offered().is_some_and(|(first, _)| schedule.of(first) == schedule.of(now))
    }

    /// A wallet whose lanes are all busy passes its turn on, because an open loop cannot queue.
    fn take_lane(&self, reserve: Money) -> Option<(usize, Lane)> {
        let mut wallets = self.wallets.borrow_mut();
        let (favourite, count) =
            (self.wallet_choice.sample(&mut rand::rng()) as usize - 1, wallets.len());
        let others = std::iter::repeat_with(|| rand::random_range(0..count));
        std::iter::once(favourite).chain(others).take(MOST_DRAWS).find_map(|wallet| {
            let at = wallets[wallet].iter().rposition(|lane| lane.balance() >= reserve)?;
            Some((wallet, wallets[wallet].swap_remove(at)))
        })
    }

    pub fn wants_lane(&self, wallet: usize, balance: Money, reserve: Money) -> bool {
        self.wallets.borrow()[wallet].is_empty()
            && balance.nanos() / 2 / CALLS_PER_HALF > reserve.nanos()
    }

    /// Returns the charge.
    pub async fn redeem(
        &self,
        wallet: usize,
        lane: &mut Lane,
        ticket: &RefundTicket,
    ) -> Result<Money> {
        let redeemed = lane.redeem_signed(self.signatures.run(ticket.clone()).await?)?;
        self.wallets.borrow_mut()[wallet].extend(redeemed.opened);
        let mut tally = self.tally.borrow_mut();
        tally.tickets += 1;
        tally.charged += u128::from(redeemed.charge.nanos());
        Ok(redeemed.charge)
    }

    /// Sealing is done here, and not on the thread that keeps time.
    pub fn address(&self, request: Request<Bytes>, aim: Aim, sector: Sector) -> Box<Message> {
        let Shared { relays, balancer, workload, .. } = &*self.shared;
        let Some(relays) = relays else { return Message::Direct(aim.gateway, request).into() };
        let gateway = &balancer.gateways[aim.gateway].node;
        let far = aim.shuns.filter(|_| aim.flees).and_then(|rushed| relays.far_from(rushed));
        let relay = far.unwrap_or_else(|| relays.near(gateway, aim.shuns));
        // The relay picks the gateway, so a skew has to name one of that gateway's sectors.
        let skewed = workload.gateway_skew.and_then(|_| relays.all[relay].sector_for(gateway));
        let is_detour = aim.is_repeat && skewed.is_none();
        Message::Sealed(relays.seal(&request, relay, skewed.unwrap_or(sector), is_detour)).into()
    }

    pub fn head(&self) -> (Head, Instant) {
        *self.shared.head.borrow()
    }

    pub fn note(&self, event: &str) {
        self.tally.borrow_mut().note(event);
    }

    /// Each delay counts in the second that it ended in, since a stream may outlast the load.
    pub fn count_stream(&self, timeline: &Timeline, weight: u32) {
        if weight == 0 {
            return;
        }
        let (delay, mut tally) = (timeline.delays(self.shared.clock), self.tally.borrow_mut());
        let delay = |it| delay(it).saturating_sub(self.shared.client_distance / 2);
        let second = |it: &Stamped| self.plan.get()?.second_of(it.came);
        for event in &timeline.events {
            tally.slice(second(event)).event.record_n(delay(event), weight);
        }
        if let Some(ticket) = &timeline.ticket {
            tally.slice(second(ticket)).stream_ticket.record_n(delay(ticket), weight);
        }
    }

    pub fn count(&self, second: Option<usize>, change: impl FnOnce(&mut Slice)) {
        change(self.tally.borrow_mut().slice(second));
    }
}
