//! The till among a model chain, facilitator, ledger and disk, under a seeded scheduler.
//!
//! Answers are lost, writes fail half way, the chain's node lags and unconfirmed blocks are undone. Callers race, repeat
//! and steal each other's offers, and payers use their nonces elsewhere. The node crashes at any `await`.
//! Its disk is copied at any moment, and the copies run beside it or in its place, with all that came later lost. The chain's
//! node limits its searches, the ledger refuses some amounts, and the operator repays debts.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context as TaskContext, Poll, Waker};

use anyhow::{bail, ensure};
use quietmeter_protocol::{DeploymentId, Element};
use quietmeter_x402::{Account, Authorization, Network, Token};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::book::Place;

const DEPTH: usize = 2;
const PAYEE: Account = Account([1; 20]);
/// A node lags by fewer blocks.
const LAG: u64 = 6;
const GIFTS: u8 = 3;
const GIFT: u64 = 1000;
const CODES: u64 = 24;
const DISKS: usize = 3;

/// A mistake in what the till is told, which stands for a missing rule. Each must be caught.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Planted {
    AnyUseIsAPayment,
    NoConfirmations,
    LapseByOurClock,
    LaggingNodeSaysUnused,
    PaymentIsNotNamed,
    LedgerTakesAnIdTwice,
    DebtsAreNotReviewed,
    CodeIsJudgedBeforeTheId,
    PlaceMovesAtOnce,
    ChainIsNotRead,
    PlaceIsNotRestored,
    ReturnIsNotRecorded,
}

#[derive(Clone, Default)]
struct Disk {
    records: BTreeMap<Id, Vec<u8>>,
    place: Option<u64>,
}

struct State {
    random: ChaCha8Rng,
    planted: Option<Planted>,
    is_stormy: bool,
    /// Whether there is one copy of the node, and callers keep each code to it, as a wallet does.
    are_tidy: bool,
    now: u64,
    /// Each with its time, and the authorizations that it took.
    blocks: Vec<(u64, Vec<Authorization>)>,
    /// The length that no reorganisation cuts into.
    fixed: usize,
    waiting: Vec<Authorization>,
    offers: Vec<(DepositCode, Offer)>,
    ledger: BTreeMap<Commitment, (Money, Option<Id>)>,
    /// The payments that the ledger has closed, and the amount in units that it refuses, if any.
    closed: BTreeSet<Id>,
    refused: Option<u64>,
    /// The most blocks that the chain's node searches at once.
    widest: u64,
    disks: Vec<Disk>,
    backup: Disk,
    is_restored: bool,
    /// A payment that had funded a code has been refused, and so is listed until a review.
    has_false_debt: bool,
    /// What the operator has repaid. He sees that the ledger knows before a disk is put back.
    returned: BTreeSet<Id>,
    /// The deposits that the ledger has turned away since their payment had funded another code.
    repeats: usize,
}

/// As the node with the disk of this number sees it.
#[derive(Clone)]
struct Model(Rc<RefCell<State>>, usize);

fn terms() -> Terms {
    Terms { network: Network(1), token: Token::usdc(Network(1)).unwrap(), payee: PAYEE }
}

fn is_same(one: &Authorization, other: &Authorization) -> bool {
    (one.from, one.nonce) == (other.from, other.nonce)
}

impl State {
    fn chance(&mut self, one_in: u32) -> bool {
        self.is_stormy && self.random.random_ratio(1, one_in)
    }

    fn taken(&self, asked: &Authorization, blocks: RangeInclusive<u64>) -> Option<&Authorization> {
        let numbered = (0..).zip(&self.blocks).filter(|(number, _)| blocks.contains(number));
        numbered.flat_map(|(_, block)| &block.1).find(|it| is_same(it, asked))
    }

    /// The newest block of a node that may lag.
    fn head(&mut self) -> u64 {
        let lag = if self.chance(4) { self.random.random_range(0..LAG as usize) } else { 0 };
        self.blocks.len().saturating_sub(1 + lag) as u64
    }

    fn mine(&mut self) {
        // A block's time may be well behind ours.
        let late = if self.chance(2) { self.random.random_range(0..40) } else { 0 };
        let time = (self.now - late).max(self.blocks.last().unwrap().0 + 1);
        self.blocks.push((time, Vec::new()));
        for asked in std::mem::take(&mut self.waiting) {
            if self.chance(3) {
                self.waiting.push(asked);
            } else if time < asked.valid_before && self.taken(&asked, 0..=u64::MAX).is_none() {
                self.blocks.last_mut().unwrap().1.push(asked);
            }
        }
        self.fixed = self.fixed.max(self.blocks.len().saturating_sub(DEPTH));
    }

    fn new_offer(&mut self) -> (DepositCode, Offer) {
        let number = self.random.random_range(0..CODES);
        // Two spellings of each commitment.
        let opened = self.random.random_range(1..3);
        let code =
            DepositCode::new(&DeploymentId([0; 32]), Commitment(Element::from(number)), opened);
        let offer = match self.random.random_range(0..8) {
            0 => Offer::Gift(Gift([self.random.random_range(0..=GIFTS); 16])),
            1 | 2 if let Some(earlier) = self.offers.choose(&mut self.random) => {
                return earlier.clone();
            }
            3 if let Some((_, stolen)) = self.offers.choose(&mut self.random) => stolen.clone(),
            kind => {
                // A wallet's nonce follows from its code, and other clients draw theirs.
                let nonce = Word::from(if kind < 6 { number } else { self.random.random() });
                let (value, valid_before) = (self.random.random_range(2..5), self.now + 30);
                let from = Account([2 + self.random.random_range(0..2); 20]);
                let authorization =
                    Authorization { from, to: PAYEE, value, valid_after: 0, valid_before, nonce };
                let signed = Some(Signed { authorization, signature: String::new() }.into());
                Offer::Payment { terms: terms(), amount: money_of(value).unwrap(), signed }
            }
        };
        self.offers.push((code, offer.clone()));
        (code, offer)
    }

    fn disturb(&mut self) {
        self.now += self.random.random_range(0..2);
        match self.random.random_range(0..40) {
            0..8 => self.mine(),
            8 => self.blocks.truncate(self.fixed),
            // Its payer pays somebody else with the nonce.
            9 if let Some((_, Offer::Payment { signed: Some(it), .. })) = self.offers.last() => {
                self.waiting
                    .push(Authorization { to: Account([9; 20]), ..it.authorization.clone() })
            }
            10 if !self.are_tidy => {
                let code = Commitment(Element::from(self.random.random_range(0..4 * CODES)));
                self.ledger.entry(code).or_insert((money_of(3).unwrap(), None));
            }
            11 if !self.are_tidy && self.disks.len() < DISKS && self.chance(4) => {
                self.disks.extend(self.disks.choose(&mut self.random).cloned());
            }
            12 if !self.are_tidy && self.chance(4) => self.backup = self.disks[0].clone(),
            // Its payer sends it to the chain himself.
            13 if let Some((_, Offer::Payment { signed: Some(it), .. })) = self.offers.last()
                && !self.are_tidy =>
            {
                self.waiting.push(it.authorization.clone())
            }
            _ => {}
        }
    }

    /// Between two lives. With copies beside each other, one could list what another is about to deposit.
    fn operate(&mut self) {
        let debt = self.records().find(|it| matches!(it.1, Record::Owed(_)));
        if let Some((id, _)) = debt.filter(|it| self.disks.len() == 1 && !self.is_closed(it.0))
            && self.chance(3)
        {
            assert!(self.returned.insert(id) || self.planted.is_some(), "a debt is repaid twice");
            self.disks[0].records.insert(id, Record::Returned.to_bytes());
        }
        let is_told = |it: (Id, Record)| it.1 != Record::Returned;
        if !self.are_tidy && self.records().all(is_told) && self.chance(4) {
            let place = self.disks[0].place;
            (self.disks[0], self.is_restored) = (self.backup.clone(), true);
            if self.planted == Some(Planted::PlaceIsNotRestored) {
                self.disks[0].place = place;
            }
        }
    }

    fn is_closed(&self, id: Id) -> bool {
        self.closed.contains(&id) || self.ledger.values().any(|it| it.1 == Some(id))
    }

    fn use_of(&self, taken: &Authorization) -> Use {
        let counts = taken.to == PAYEE || self.planted == Some(Planted::AnyUseIsAPayment);
        let received = if counts { taken.value } else { 0 };
        Use { id: Id::of_order(taken), payer: taken.from, transaction: taken.nonce, received }
    }

    fn limit(&self, blocks: &RangeInclusive<u64>) -> Result<()> {
        ensure!(blocks.end() - blocks.start() < self.widest, "too many blocks");
        Ok(())
    }

    fn standing(&self, code: DepositCode, id: Option<Id>) -> CodeState {
        let has_funded_another = id.is_some_and(|id| self.closed.contains(&id))
            || self
                .ledger
                .iter()
                .any(|it| id.is_some() && it.1.1 == id && *it.0 != code.commitment);
        let own = self.ledger.get(&code.commitment);
        let is_heeded = match self.planted {
            Some(Planted::LedgerTakesAnIdTwice) => false,
            Some(Planted::CodeIsJudgedBeforeTheId) => own.is_none(),
            _ => true,
        };
        match own {
            _ if has_funded_another && is_heeded => CodeState::IdIsUsed,
            Some(&(amount, by)) => {
                CodeState::Funded { amount, by_this_id: id.is_some() && by == id }
            }
            None => CodeState::Usable,
        }
    }

    fn records(&self) -> impl Iterator<Item = (Id, Record)> {
        self.disks
            .iter()
            .flat_map(|it| &it.records)
            .map(|(id, bytes)| (*id, Record::from_bytes(bytes).unwrap()))
    }

    /// Each payment and each gift is in exactly one place, and nothing else is anywhere.
    fn audit(&self) -> Result<()> {
        let payments = self.blocks.iter().flat_map(|it| &it.1).filter(|it| it.to == PAYEE);
        let gifts = (0..GIFTS).map(|it| (Id::of_gift(&Gift([it; 16])), GIFT));
        let all = BTreeMap::from_iter(payments.map(|it| (Id::of_order(it), it.value)).chain(gifts));
        for (&id, &units) in &all {
            let amount = money_of(units).unwrap();
            let funded = Vec::from_iter(self.ledger.values().filter(|it| it.1 == Some(id)));
            ensure!(funded.len() <= 1, "a payment funded {} codes", funded.len());
            ensure!(funded.iter().all(|it| it.0 == amount), "a payment funded {funded:?}");
            let records = Vec::from_iter(self.records().filter(|it| it.0 == id).map(|it| it.1));
            if self.returned.contains(&id) {
                ensure!(funded.is_empty() && records.is_empty(), "a repaid debt counts again");
                continue;
            }
            ensure!(!funded.is_empty() || !records.is_empty(), "a payment has no record");
            for record in records {
                match record {
                    Record::Owed(_) if !funded.is_empty() => bail!("a payment is funded and owed"),
                    Record::Owed(debt) => {
                        ensure!(debt.amount == amount);
                        ensure!(
                            !self.are_tidy || self.refused == Some(units),
                            "a payment is owed for no reason"
                        );
                    }
                    // A copy may not know that it has been claimed.
                    Record::Gift { amount: left, .. } => {
                        let is_a_copy = self.disks.len() > 1 || self.is_restored;
                        ensure!(left == amount && (funded.is_empty() || is_a_copy))
                    }
                    other => bail!("{other:?} never ends"),
                }
            }
        }
        let owed = self
            .records()
            .filter_map(|it| if let Record::Owed(it) = it.1 { it.code } else { None });
        let owed = Vec::from_iter(owed.map(|code| code.commitment));
        let are_apart = BTreeSet::from_iter(&owed).len() == owed.len();
        ensure!(are_apart || !self.are_tidy, "a code that was owed took another payment");
        ensure!(!self.has_false_debt, "a funded payment was owed for a while");
        let mut named = self.ledger.values().filter_map(|it| it.1);
        ensure!(named.all(|id| all.contains_key(&id)), "nobody paid for a deposit");
        ensure!(self.records().all(|it| all.contains_key(&it.0)), "a record stands for no payment");
        Ok(())
    }
}

async fn pause() {
    let mut has_paused = false;
    let once = |_: &mut TaskContext| match std::mem::replace(&mut has_paused, true) {
        true => Poll::Ready(()),
        false => Poll::Pending,
    };
    std::future::poll_fn(once).await
}

impl Model {
    fn state(&self) -> RefMut<'_, State> {
        self.0.borrow_mut()
    }

    /// Others run before and after `act`, and the request or its answer may be lost.
    async fn ask<T>(&self, act: impl FnOnce(&mut State) -> Result<T>) -> Result<T> {
        pause().await;
        ensure!(!self.state().chance(30), "the request was lost");
        let answer = act(&mut self.state());
        pause().await;
        ensure!(!self.state().chance(10), "the answer was lost");
        answer
    }
}

impl World for Model {
    fn now(&self) -> u64 {
        self.state().now
    }

    async fn check(&self, code: DepositCode, id: Option<Id>) -> Result<CodeState> {
        self.ask(|it| Ok(it.standing(code, id))).await
    }

    async fn deposit(&self, id: Id, due: &Due) -> Result<Result<(), String>> {
        self.ask(|it| {
            let is_named = it.planted != Some(Planted::PaymentIsNotNamed);
            match it.standing(due.code, Some(id)) {
                CodeState::Usable if it.refused.and_then(money_of) != Some(due.amount) => {
                    _ = it.ledger.insert(due.code.commitment, (due.amount, Some(id)))
                }
                CodeState::IdIsUsed => it.repeats += 1,
                CodeState::Funded { by_this_id: true, .. } if is_named => {}
                _ => {
                    it.has_false_debt |= it.is_closed(id);
                    return Ok(Err("another payment".into()));
                }
            }
            Ok(Ok(()))
        })
        .await
    }

    async fn is_closed(&self, id: Id) -> Result<bool> {
        self.ask(|it| Ok(it.is_closed(id))).await
    }

    async fn close(&self, id: Id) -> Result<()> {
        self.ask(|it| {
            if !it.is_closed(id) && it.planted != Some(Planted::ReturnIsNotRecorded) {
                it.closed.insert(id);
            }
            Ok(())
        })
        .await
    }

    /// It passes everything, so the till must not lean on it.
    async fn verify(&self, _: &Order) -> Result<Result<(), String>> {
        self.ask(|_| Ok(Ok(()))).await
    }

    async fn settle(&self, order: &Order) -> Result<()> {
        self.ask(|it| {
            it.waiting.push(order.signed.authorization.clone());
            Ok(())
        })
        .await
    }

    async fn confirmed(&self, _: &Terms) -> Result<Block> {
        self.ask(|it| {
            let depth = if it.planted == Some(Planted::NoConfirmations) { 0 } else { DEPTH };
            let number = it.head().saturating_sub(depth as u64);
            let is_ours = it.planted == Some(Planted::LapseByOurClock);
            Ok(Block { number, time: if is_ours { it.now } else { it.blocks[number as usize].0 } })
        })
        .await
    }

    async fn is_used(&self, order: &Order, block: u64) -> Result<bool> {
        self.ask(|it| {
            let head = it.head();
            ensure!(block <= head || it.planted == Some(Planted::LaggingNodeSaysUnused));
            Ok(it.taken(&order.signed.authorization, 0..=block.min(head)).is_some())
        })
        .await
    }

    async fn find_use(&self, order: &Order, blocks: RangeInclusive<u64>) -> Result<Option<Use>> {
        self.ask(|it| {
            let held = *blocks.start()..=it.head().min(*blocks.end());
            it.limit(&blocks)?;
            Ok(it.taken(&order.signed.authorization, held).map(|taken| it.use_of(taken)))
        })
        .await
    }

    async fn payments(&self, _: &Terms, blocks: RangeInclusive<u64>) -> Result<Vec<Use>> {
        self.ask(|it| {
            it.limit(&blocks)?;
            let end = it.head().min(*blocks.end()) as usize;
            let held = it.blocks[..=end].iter().skip(*blocks.start() as usize);
            let is_read = it.planted != Some(Planted::ChainIsNotRead);
            Ok(held
                .flat_map(|it| &it.1)
                .filter(|_| is_read)
                .map(|taken| it.use_of(taken))
                .collect())
        })
        .await
    }
}

impl Shelf for Model {
    fn ids(&self) -> Result<Vec<Id>> {
        Ok(self.state().disks[self.1].records.keys().copied().collect())
    }

    fn get(&self, id: Id) -> Result<Option<Record>> {
        self.state().disks[self.1].records.get(&id).map(|it| Record::from_bytes(it)).transpose()
    }

    fn put(&self, id: Id, record: Option<&Record>) -> Result<()> {
        let mut state = self.state();
        ensure!(!state.chance(40), "nothing was written");
        match record {
            Some(record) => state.disks[self.1].records.insert(id, record.to_bytes()),
            None => state.disks[self.1].records.remove(&id),
        };
        ensure!(!state.chance(40), "it was written, and the sync failed");
        Ok(())
    }

    fn place(&self, _: &Terms) -> Result<Place> {
        Ok(self.state().disks[self.1].place.map_or(Place::New, Place::At))
    }

    fn put_place(&self, _: &Terms, block: u64) -> Result<()> {
        self.state().disks[self.1].place = Some(block);
        Ok(())
    }
}

type Node = Rc<Till<Model, Model>>;

/// It gives the task of a record that it has begun, if any.
struct Task(Pin<Box<dyn Future<Output = Option<Task>>>>);

fn driver(till: Node, id: Id) -> Task {
    Task(Box::pin(async move {
        while !matches!(till.advance(id, || true).await, Ok(Step::Ended)) {
            pause().await;
        }
        None
    }))
}

/// One pass of what a node does unasked.
fn upkeep(till: Node) -> Task {
    Task(Box::pin(async move {
        let last = till.world.state().fixed as u64 - 1;
        let is_stormy = till.world.state().is_stormy;
        let lags = is_stormy && till.world.state().planted != Some(Planted::PlaceMovesAtOnce);
        let old = if lags { last.saturating_sub(LAG) } else { last };
        let _ = till.reconcile(&terms(), old).await;
        if old < last {
            let _ = till.glance(&terms(), old + 1..=last).await;
        }
        let debts = Vec::from_iter(till.book.lock().debts());
        for id in debts {
            let _ = till.close_if_returned(id).await;
        }
        None
    }))
}

fn finish(mut task: Task) {
    while step(task.0.as_mut()).is_pending() {}
}

fn start(model: &Model, disk: usize) -> Node {
    let own = Model(model.0.clone(), disk);
    Rc::new(Till::open(own.clone(), own).unwrap())
}

/// One life of some of the copies. In a storm it ends in a crash. Otherwise all of them run, until all is done.
fn live(model: &Model) {
    let mut disks = Vec::from_iter(0..model.state().disks.len());
    disks.shuffle(&mut model.state().random);
    while disks.len() > 1 && model.state().chance(3) {
        disks.pop();
    }
    let tills = Vec::from_iter(disks.into_iter().map(|disk| start(model, disk)));
    let mut tasks = Vec::new();
    for till in &tills {
        let resumed = BTreeSet::from_iter(till.book.lock().live());
        tasks.extend(resumed.into_iter().map(|id| driver(till.clone(), id)));
    }
    for _ in 0..20_000 {
        let mut state = model.state();
        if state.chance(150) || tasks.is_empty() && !state.is_stormy {
            return;
        } else if state.chance(12) {
            let till = tills.choose(&mut state.random).unwrap().clone();
            let (code, offer) = state.new_offer();
            tasks.push(Task(Box::pin(async move {
                let Ok(Answer::Begun(id, _)) = till.offer(code, &offer).await else { return None };
                Some(driver(till, id))
            })));
        } else if state.chance(60) {
            tasks.push(upkeep(tills.choose(&mut state.random).unwrap().clone()));
        } else if tasks.is_empty() || state.random.random_ratio(1, 3) {
            state.disturb();
        } else {
            let at = state.random.random_range(0..tasks.len());
            drop(state);
            if let Poll::Ready(begun) = step(tasks[at].0.as_mut()) {
                drop(tasks.swap_remove(at));
                tasks.extend(begun);
            }
        }
    }
}

fn step<T>(task: Pin<&mut (impl Future<Output = T> + ?Sized)>) -> Poll<T> {
    task.poll(&mut TaskContext::from_waker(Waker::noop()))
}

/// What each copy does with its debts.
fn review(model: &Model) {
    let disks = model.state().disks.len();
    for till in (0..disks).map(|disk| start(model, disk)) {
        for id in till.world.ids().unwrap() {
            let mut review = pin!(till.review(id));
            while step(review.as_mut()).is_pending() {}
        }
    }
}

/// Eight lives that end in crashes.
fn battered(seed: u64, planted: Option<Planted>) -> Model {
    let gift = Record::Gift { amount: money_of(GIFT).unwrap(), until: 1200 }.to_bytes();
    let records = (0..GIFTS).map(|it| (Id::of_gift(&Gift([it; 16])), gift.clone())).collect();
    let disk = Disk { records, place: None };
    let model = Model(
        Rc::new(RefCell::new(State {
            random: ChaCha8Rng::seed_from_u64(seed),
            planted,
            is_stormy: true,
            are_tidy: seed.is_multiple_of(2),
            now: 1000,
            blocks: vec![(0, Vec::new())],
            fixed: 1,
            waiting: Vec::new(),
            offers: Vec::new(),
            ledger: BTreeMap::new(),
            closed: BTreeSet::new(),
            refused: seed.is_multiple_of(3).then_some(4),
            widest: [1, 3, 10, u64::MAX, u64::MAX][seed as usize % 5],
            disks: vec![disk.clone()],
            backup: disk,
            is_restored: false,
            has_false_debt: false,
            returned: BTreeSet::new(),
            repeats: 0,
        })),
        0,
    );
    for _ in 0..8 {
        live(&model);
        model.state().operate();
    }
    model.state().is_stormy = false;
    model
}

/// Returns how many codes were funded, how many debts are listed, and how many repeats the ledger turned away.
fn storm(seed: u64, planted: Option<Planted>) -> Result<[usize; 3]> {
    let model = battered(seed, planted);
    live(&model);
    (0..=DEPTH).for_each(|_| model.state().mine());
    let (disks, are_tidy) = {
        let state = model.state();
        (state.disks.len(), state.are_tidy)
    };
    // If nothing is ever lost, the orders alone must account for every payment.
    for disk in 0..disks {
        let place = model.state().fixed as u64 - 1;
        if are_tidy {
            model.state().disks[disk].place = Some(place);
        }
        finish(upkeep(start(&model, disk)));
    }
    // A lone node's debts must be right with no review, unless its disk has gone back.
    let needs_review = disks > 1 || model.state().is_restored;
    if needs_review && planted != Some(Planted::DebtsAreNotReviewed) {
        review(&model);
    }
    let state = model.state();
    state.audit()?;
    let funded = state.ledger.values().filter(|it| it.1.is_some()).count();
    Ok([
        funded,
        state.records().filter(|it| matches!(it.1, Record::Owed(_))).count(),
        state.repeats,
    ])
}

#[test]
fn every_payment_and_gift_funds_once_or_is_owed() {
    let seeds = std::env::var("QUIETMETER_SEEDS").map_or(3000, |it| it.parse().unwrap());
    let run = |seed| storm(seed, None).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
    let add = |sum: [usize; 3], it: [usize; 3]| std::array::from_fn(|at| sum[at] + it[at]);
    let [funded, owed, repeats] = (0..seeds).map(run).fold([0; 3], add);
    println!("{funded} funded, {owed} owed and {repeats} turned away");
    assert!(funded > seeds as usize && owed > 0 && repeats > 0, "the storms reach too little");
}

#[test]
fn an_order_that_cannot_end_is_reported() {
    let mut reported = 0;
    for seed in 0..200 {
        let model = battered(seed, None);
        model.state().widest = 0;
        let till = start(&model, 0);
        let live = || BTreeSet::from_iter(till.book.lock().live());
        let mut tasks = Vec::from_iter(live().into_iter().map(|id| driver(till.clone(), id)));
        let end = model.state().now + 300;
        while model.state().now < end {
            model.state().disturb();
            tasks.retain_mut(|task| step(task.0.as_mut()).is_pending());
        }
        let now = model.state().now;
        assert_eq!(BTreeSet::from_iter(till.waits.lock().stuck(now).map(|it| it.0)), live());
        reported += live().len();
    }
    assert!(reported > 20, "only {reported} orders were stuck");
}

#[test]
fn each_planted_mistake_is_caught() {
    use Planted::*;
    for mistake in [
        AnyUseIsAPayment,
        NoConfirmations,
        LapseByOurClock,
        LaggingNodeSaysUnused,
        PaymentIsNotNamed,
        LedgerTakesAnIdTwice,
        DebtsAreNotReviewed,
        CodeIsJudgedBeforeTheId,
        PlaceMovesAtOnce,
        ChainIsNotRead,
        PlaceIsNotRestored,
        ReturnIsNotRecorded,
    ] {
        let caught = (0..5000).find_map(|seed| Some((seed, storm(seed, Some(mistake)).err()?)));
        let (seed, breach) = caught.unwrap_or_else(|| panic!("{mistake:?} went unnoticed"));
        println!("{mistake:?}, in seed {seed}: {breach}");
    }
}
