//! The store, what really happened to each spend, and the invariant that is held against that.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use quietmeter_client_core::Millis;
use quietmeter_meter::Tariff;
use quietmeter_protocol::{Money, Token};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// That of every call.
pub static TARIFF: LazyLock<Tariff> = LazyLock::new(crate::cause::tests::tariff);
/// Each answer is another part of this.
static BYTES: LazyLock<Vec<u8>> =
    LazyLock::new(|| StdRng::seed_from_u64(0).random_iter().take(1 << 20).collect());

/// Apps that have the same one make equal calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Request(pub u8);

impl Request {
    /// Whether it only asks a model for text, so that a run which was refunded may be made again.
    pub fn may_repeat(self) -> bool {
        self.0 == 0
    }

    pub fn answer_bytes(self) -> usize {
        [3000, 20, 20, 3000, 100_000, 400_000][usize::from(self.0)]
    }
}

/// What the store has of a ticket.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Record {
    Unspent,
    Cancelled,
    Running,
    /// Its gateway has died, and it is refunded at that time.
    Abandoned(Millis),
    Settled(Money),
}

/// The ways in which a charged answer may still be lost: docs/spec/calls.md, "What is still lost".
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Excuse {
    /// Its app has hung up on the call, or on an answer that had begun.
    AppLeft,
    /// Its proxy was killed before it knew of any loss, so that nothing tells it from one that was delivered.
    ProxyKilled,
    /// Its caller was away for ten minutes before a disk had all of it.
    AwayTooLong,
    /// Its gateway was killed, or was replaced while every other was out, and no other disk had it.
    NoCopyLeft,
    /// The gateway had no room for it, and charged no more than the share that it had sent.
    ShareOnly,
}

pub struct Spend {
    pub request: Request,
    pub token: Token,
    pub record: Record,
    pub has_run: bool,
    /// How much of its answer links have been given.
    pub sent: usize,
    /// By the number of the try, which is 0 for its own.
    pub delivered_by: Option<u16>,
    pub excuse: Option<Excuse>,
}

#[derive(Default)]
pub struct Truth {
    /// A spend's place here is its name.
    pub spends: Vec<Spend>,
    /// For each request, how many of its runs need bring no answer.
    spare_runs: BTreeMap<Request, usize>,
    crashed_apps: BTreeMap<Request, usize>,
}

impl Truth {
    pub fn spend(&mut self, request: Request, token: Token) -> usize {
        let (record, has_run, sent, delivered_by, excuse) = (Record::Unspent, false, 0, None, None);
        self.spends.push(Spend { request, token, record, has_run, sent, delivered_by, excuse });
        self.spends.len() - 1
    }

    pub fn named(&self, token: Token) -> usize {
        self.spends.iter().position(|it| it.token == token).expect("a spend has that token")
    }

    pub fn answer(&self, spend: usize) -> &'static [u8] {
        &BYTES[spend * 101..][..self.spends[spend].request.answer_bytes()]
    }

    pub fn excuse(&mut self, spend: usize, excuse: Excuse) {
        self.spends[spend].excuse.get_or_insert(excuse);
    }

    /// An app has left a call, or has been told that one may have run.
    pub fn allow_another_run(&mut self, request: Request) {
        *self.spare_runs.entry(request).or_default() += 1;
    }

    /// It will not come back, for an answer or for another run.
    pub fn app_has_crashed(&mut self, request: Request) {
        *self.crashed_apps.entry(request).or_default() += 1;
    }

    pub fn has_a_running_call(&self) -> bool {
        self.spends.iter().any(|it| it.record == Record::Running)
    }

    /// A caller has paid for at least what it was sent, whatever it did.
    pub fn settle(&mut self, spend: usize, charge: Money) {
        let spend = &mut self.spends[spend];
        let [fee, price] = [TARIFF.failed(), TARIFF.abandoned()].map(|it| it.amount.nanos());
        let share = fee + (price - fee) * spend.sent as u64 / spend.request.answer_bytes() as u64;
        assert!(charge.nanos() >= share, "a caller has had work for free");
        assert_eq!(spend.record, Record::Running, "a call is settled twice");
        spend.record = Record::Settled(charge);
        if charge.nanos() == share && share < price {
            spend.excuse.get_or_insert(Excuse::ShareOnly);
        }
    }

    fn lost(&self) -> Vec<(usize, Option<Excuse>)> {
        self.spends
            .iter()
            .enumerate()
            .filter(|it| it.1.is_lost())
            .map(|(at, it)| (at, it.excuse))
            .collect()
    }

    /// Equal calls cannot be told apart, so each request is judged by its counts.
    pub fn judge(&self) {
        for request in self.spends.iter().map(|it| it.request) {
            let count = |is_so: &dyn Fn(&Spend) -> bool| {
                self.spends.iter().filter(|it| it.request == request && is_so(it)).count()
            };
            let [spare, crashed] = [&self.spare_runs, &self.crashed_apps]
                .map(|it| it.get(&request).copied().unwrap_or(0));
            let is_harmless = |it: &Spend| request.may_repeat() && !it.is_charged();
            let in_vain = count(&|it| it.has_run && it.delivered_by.is_none() && !is_harmless(it));
            assert!(in_vain <= spare + crashed, "{request:?} has run again, and no app was told");

            let lost = count(&|it| it.is_lost() && it.excuse.is_none());
            let in_place = count(&|it| it.delivered_by > Some(0) && it.excuse.is_some());
            assert!(
                lost <= in_place + crashed,
                "a charged answer to {request:?} is lost, of {:?}",
                self.lost()
            );
        }
    }
}

impl Spend {
    fn is_charged(&self) -> bool {
        matches!(self.record, Record::Settled(charge) if charge > Money::ZERO)
    }

    fn is_lost(&self) -> bool {
        self.is_charged() && self.delivered_by.is_none()
    }
}

/// What many seeds have met.
#[derive(Debug, Default)]
pub struct Tally {
    pub delivered: usize,
    /// Those of them that a repeat has collected.
    pub collected: usize,
    /// With no excuse, an equal call's answer has come in its place, or its app has crashed.
    lost: BTreeMap<Option<Excuse>, usize>,
}

impl Tally {
    pub fn add(&mut self, truth: &Truth) {
        for spend in &truth.spends {
            self.delivered += usize::from(spend.delivered_by.is_some());
            self.collected += usize::from(spend.delivered_by > Some(0));
            if spend.is_lost() {
                *self.lost.entry(spend.excuse).or_default() += 1;
            }
        }
    }
}
