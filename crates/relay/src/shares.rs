//! What each address may use of the relay (R7). It forgets an address as soon as that holds nothing.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustix::process::getrlimit;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::limits;
use crate::line::{LAGGING_ADDRESSES, Line, Look, Replies};
use crate::refusal::Refusal;
use crate::strain::{self, Spell, Strain};

pub type Holder = quietmeter_budget::Holder<Address>;
pub type Memory = quietmeter_budget::Memory<Address>;

#[derive(Clone, Copy)]
pub enum Resource {
    Connections,
    Requests,
    UploadBytes,
}

type Counts = [AtomicUsize; 3];

pub struct Shares {
    capacity: [usize; 3],
    used: Counts,
    new_calls: usize,
    /// The open requests that addresses have beyond that number each.
    hoarded: AtomicUsize,
    addresses: Mutex<HashMap<IpAddr, Weak<Address>>>,
    line: Mutex<Line>,
    replies: Replies,
}

/// It has no `Debug`, so it cannot reach a log.
pub struct Address {
    key: IpAddr,
    shares: Arc<Shares>,
    held: Counts,
    new_calls: Arc<Semaphore>,
    flood: Mutex<Flood>,
    line: Mutex<Line>,
}

impl Address {
    /// For one look at one of its connections. However many it has, it has one say about the relay's line.
    pub fn note(&self, look: Look, now: std::time::Instant) {
        let verdict = self.line.lock().note(look, now);
        verdict.and_then(|sum| self.shares.line.lock().note(sum, now));
    }
}

impl quietmeter_budget::Source for Address {}

/// What an address has caused while the relay was strained.
#[derive(Default)]
struct Flood {
    spell: Option<Spell>,
    work: u32,
    waits_until: Option<Instant>,
}

/// Some of a resource, until it is dropped.
pub struct Held {
    address: Arc<Address>,
    resource: Resource,
    amount: usize,
}

/// One connection's way to its address's share.
pub struct Caller {
    connection: Held,
    new_calls: Arc<Semaphore>,
    /// Held by its first request for a turn at a scarce model.
    pub asking: tokio::sync::Mutex<()>,
}

/// The right to have one new call at a gateway.
pub struct Turn(#[expect(dead_code, reason = "it is only dropped")] [OwnedSemaphorePermit; 2]);

impl Shares {
    pub fn new(new_calls: usize) -> Arc<Self> {
        let files = getrlimit(rustix::process::Resource::Nofile).current;
        let files = files.map_or(usize::MAX, |files| files as usize);
        let connections =
            (files - limits::SPARE_DESCRIPTORS.min(files / 2)).min(limits::CONNECTIONS);
        Self::with([connections, limits::REQUESTS, limits::UPLOAD_BYTES], new_calls)
    }

    fn with(capacity: [usize; 3], new_calls: usize) -> Arc<Self> {
        let new_calls = new_calls.min(limits::REQUESTS);
        let (used, hoarded, addresses, replies) = Default::default();
        let line = Line::new(LAGGING_ADDRESSES, std::time::Instant::now()).into();
        Arc::new(Self { capacity, used, new_calls, hoarded, addresses, line, replies })
    }

    pub fn used(&self, resource: Resource) -> usize {
        self.used[resource as usize].load(Relaxed)
    }

    pub fn capacity(&self, resource: Resource) -> usize {
        self.capacity[resource as usize]
    }

    /// How much of what an address `holds` counts as hoarded.
    fn hoard(&self, resource: Resource, holds: usize) -> usize {
        if matches!(resource, Resource::Requests) {
            holds.saturating_sub(self.new_calls)
        } else {
            0
        }
    }

    /// An operator who lets one address have every new call takes it for a crowd.
    fn are_for_a_crowd(&self) -> bool {
        self.new_calls == limits::REQUESTS
    }

    /// Fails if the address has its share of connections.
    pub fn admit(self: &Arc<Self>, ip: IpAddr) -> Result<Caller, Refusal> {
        // A household is given a whole /56 of IPv6, and could otherwise pass for a crowd.
        let key = match ip.to_canonical() {
            IpAddr::V6(ip) => IpAddr::V6((ip.to_bits() >> 72 << 72).into()),
            v4 => v4,
        };
        let address = {
            let mut addresses = self.addresses.lock();
            let known = addresses.entry(key).or_default();
            known.upgrade().unwrap_or_else(|| {
                let (shares, new_calls) = (self.clone(), Semaphore::new(self.new_calls).into());
                let address = Arc::new(Address {
                    key,
                    shares,
                    held: Counts::default(),
                    new_calls,
                    flood: Mutex::default(),
                    line: Line::new(1, std::time::Instant::now()).into(),
                });
                *known = Arc::downgrade(&address);
                address
            })
        };
        let mut connection = Held { address, resource: Resource::Connections, amount: 0 };
        connection.grow(1)?;
        // Those who share an address then take turns with its busiest connection.
        let new_calls = Semaphore::new(self.new_calls.div_ceil(2)).into();
        Ok(Caller { connection, new_calls, asking: ().into() })
    }
}

impl Drop for Address {
    fn drop(&mut self) {
        let mut addresses = self.shares.addresses.lock();
        // The address may have come back since its last connection ended.
        if addresses.get(&self.key).is_some_and(|known| known.strong_count() == 0) {
            addresses.remove(&self.key);
        }
    }
}

impl Caller {
    /// What tells its address from others, and can only be hashed.
    pub fn key(&self) -> impl std::hash::Hash + Send + Sync + use<> {
        self.connection.address.key
    }

    pub fn address(&self) -> Arc<Address> {
        self.connection.address.clone()
    }

    /// Counts a connection or a read. An address that keeps every thread busy is told until when to
    /// wait, before the relay would begin to refuse everybody's calls.
    pub fn pause(&self, strain: &Strain) -> Option<Instant> {
        strain::count_work();
        let Address { flood, shares, .. } = &*self.connection.address;
        let mut flood = flood.lock();
        flood.waits_until.take_if(|until| *until <= Instant::now());
        if let spell @ Some(_) = strain.spell(limits::STRAINED_AFTER)
            && flood.waits_until.is_none()
            && !shares.are_for_a_crowd()
        {
            flood.work = if flood.spell == spell { flood.work + 1 } else { 1 };
            flood.spell = spell;
            let is_flood = flood.work > limits::FLOODING_WORK;
            flood.waits_until = is_flood.then(|| Instant::now() + limits::FLOOD_PAUSE);
        }
        flood.waits_until
    }

    /// Whether a new call is to be refused for want of time. While most open requests are those of
    /// addresses with many, the others are not the cause, and refusing them would gain next to nothing.
    pub fn must_shed(&self, strain: &Strain, is_again: bool) -> bool {
        let Address { shares, held, .. } = &*self.connection.address;
        let is_bystander = || {
            held[Resource::Requests as usize].load(Relaxed) < shares.new_calls
                && shares.hoarded.load(Relaxed) > shares.used(Resource::Requests) / 2
        };
        strain.is_swamped(is_again) && !is_bystander()
    }

    /// Whether a new call would only make the events of running ones later. Anyone can say that a request
    /// `is_urgent`, so those get only a quarter more room.
    pub fn is_line_full(&self, is_urgent: bool) -> bool {
        let Address { shares, held, line, .. } = &*self.connection.address;
        let admits = |line: &Mutex<Line>, open: usize| {
            line.lock().admits(open - usize::from(is_urgent) * open / 5, std::time::Instant::now())
        };
        shares.replies.outweigh_refusals()
            && (!admits(line, held[Resource::Requests as usize].load(Relaxed))
                || !admits(&shares.line, shares.used(Resource::Requests)))
    }

    pub fn replies(&self) -> &Replies {
        &self.connection.address.shares.replies
    }

    pub fn take(&self, resource: Resource, amount: usize) -> Result<Held, Refusal> {
        let mut held = Held { address: self.connection.address.clone(), resource, amount: 0 };
        held.grow(amount).map(|()| held)
    }

    /// A relay cannot tell paid calls from false ones. But if each address has only a few calls that
    /// gateways have yet to get to, a flood waits here, and nobody else's call waits behind it.
    pub async fn turn(&self) -> Result<Turn, Refusal> {
        let both = async {
            let own = self.new_calls.clone().acquire_owned().await.ok()?;
            Some(Turn([own, self.connection.address.new_calls.clone().acquire_owned().await.ok()?]))
        };
        tokio::time::timeout(limits::TURN_TIME, both).await.ok().flatten().ok_or(Refusal::CROWDED)
    }
}

impl Held {
    /// An address's share shrinks with what is free, so however many take all that they may, some is
    /// left for one that holds little.
    pub fn grow(&mut self, more: usize) -> Result<(), Refusal> {
        let (Address { shares, held, .. }, at) = (&*self.address, self.resource as usize);
        let free = shares.capacity[at].saturating_sub(shares.used[at].load(Relaxed));
        let most = match self.resource {
            Resource::Connections | Resource::Requests => {
                shares.new_calls * limits::OPEN_PER_NEW_CALL
            }
            Resource::UploadBytes => usize::MAX,
        };
        let share = if shares.are_for_a_crowd() {
            held[at].load(Relaxed) + free
        } else {
            free / limits::SHARE
        };
        if more > 0 && held[at].load(Relaxed) + more > most.min(share) {
            return Err(Refusal::CROWDED);
        }
        shares.used[at].fetch_add(more, Relaxed);
        let before = held[at].fetch_add(more, Relaxed);
        if let more @ 1.. =
            shares.hoard(self.resource, before + more) - shares.hoard(self.resource, before)
        {
            shares.hoarded.fetch_add(more, Relaxed);
        }
        self.amount += more;
        Ok(())
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let (Address { shares, held, .. }, at) = (&*self.address, self.resource as usize);
        shares.used[at].fetch_sub(self.amount, Relaxed);
        let before = held[at].fetch_sub(self.amount, Relaxed);
        if let less @ 1.. =
            shares.hoard(self.resource, before) - shares.hoard(self.resource, before - self.amount)
        {
            shares.hoarded.fetch_sub(less, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn twenty_greedy_addresses_leave_room_and_all_are_forgotten() {
        let shares = Shares::with([900; 3], 2);
        let all_it_can = |last: u8| {
            let ip = IpAddr::from([192, 0, 2, last]);
            std::iter::from_fn(|| shares.admit(ip).ok()).collect::<Vec<_>>()
        };
        let greedy: Vec<_> = (0..20).map(all_it_can).collect();
        assert_eq!(greedy[0].len(), 100);
        assert!(all_it_can(99).len() > 5);
        drop(greedy);
        assert_eq!((shares.used(Resource::Connections), shares.addresses.lock().len()), (0, 0));
    }

    #[test]
    fn an_address_that_may_have_every_new_call_may_have_every_connection() {
        let shares = Shares::with([900; 3], limits::REQUESTS);
        let all = std::iter::from_fn(|| shares.admit([192, 0, 2, 1].into()).ok());
        assert_eq!(all.collect::<Vec<_>>().len(), 900);
    }

    #[test]
    fn connections_and_open_requests_are_few_even_on_an_empty_relay() {
        let shares = Shares::with([100_000; 3], 2);
        let callers =
            Vec::from_iter(std::iter::from_fn(|| shares.admit([192, 0, 2, 1].into()).ok()));
        let open = std::iter::from_fn(|| callers[0].take(Resource::Requests, 1).ok());
        assert_eq!((callers.len(), open.collect::<Vec<_>>().len()), (128, 128));
    }

    #[test]
    fn a_full_line_refuses_chats_and_serves_short_calls() {
        let caller = Shares::with([9000; 3], 100).admit([192, 0, 2, 1].into()).unwrap();
        let _open = caller.take(Resource::Requests, 200).unwrap();
        let seconds =
            (1..4).map(|it| std::time::Instant::now() + std::time::Duration::from_secs(it));
        seconds.for_each(|now| caller.address().note(Look { lags: true, carried: 9999 }, now));
        let refuses_after = |packets: &[u32]| {
            packets.iter().cycle().take(3000).for_each(|it| caller.replies().note(*it));
            caller.is_line_full(false)
        };
        let with_a_download = [[4; 99].as_slice(), &[70_000]].concat();
        let replies: [&[u32]; 5] = [&[], &[4], &[85], &with_a_download, &[4, 4, 4, 85]];
        assert_eq!(replies.map(refuses_after), [true, false, true, false, true]);
    }

    #[test]
    fn a_household_is_one_address_however_it_is_written() {
        let shares = Shares::with([900; 3], 2);
        let ips = ["2001:db8:0:1::1", "2001:db8:0:ff::2", "192.0.2.1", "::ffff:192.0.2.1"];
        let _callers = ips.map(|ip| shares.admit(ip.parse().unwrap()));
        assert_eq!(shares.addresses.lock().len(), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_that_strains_the_relay_waits_and_others_do_not() {
        let (shares, strain) = (Shares::with([900; 3], 2), strain::tests::counted());
        let [flood, other] = [1, 2].map(|last| shares.admit([192, 0, 2, last].into()).unwrap());
        assert!((0..200).all(|_| flood.pause(&strain).is_none()));
        let until = (0..1000).find_map(|_| flood.pause(&strain)).unwrap();
        assert!(other.pause(&strain).is_none());
        strain.pause();
        assert_eq!(flood.pause(&strain), Some(until));
        tokio::time::sleep_until(until).await;
        assert!(flood.pause(&strain).is_none());
    }

    #[test]
    fn a_relay_that_a_few_addresses_swamp_refuses_only_those() {
        let (shares, strain) = (Shares::with([9000; 3], 2), strain::tests::counted());
        let admit = |last| shares.admit([192, 0, 2, last].into()).unwrap();
        let open = |caller: &Caller| caller.take(Resource::Requests, 1).unwrap();
        let (flood, honest) = (admit(1), admit(2));
        while !strain.is_swamped(false) {
            strain::count_work();
        }
        let waiting = Vec::from_iter((0..100).map(|_| open(&flood)));
        assert_eq!([&flood, &honest].map(|it| it.must_shed(&strain, false)), [true, false]);
        let crowd = Vec::from_iter((3..200).map(|last| open(&admit(last))));
        assert!(honest.must_shed(&strain, false));
        drop((crowd, waiting));
        assert_eq!(shares.hoarded.load(Relaxed), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_gets_half_of_its_addresss_turns() {
        let shares = Shares::with([900; 3], 2);
        let [a, b, c, far] =
            [1, 1, 1, 2].map(|last| shares.admit([192, 0, 2, last].into()).unwrap());
        let first = a.turn().await.unwrap();
        assert!(a.turn().await.is_err());
        let _second = b.turn().await.unwrap();
        assert!(c.turn().await.is_err() && far.turn().await.is_ok());
        drop(first);
        assert!(c.turn().await.is_ok());
    }
}
