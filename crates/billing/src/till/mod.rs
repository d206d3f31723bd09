//! The rule that a payment or a gift funds one code, once, through any crash and in any number of copies of the node.
//!
//! Each step is saved before the act that depends on it, and each act can be repeated: the token takes a nonce
//! once, and the ledger takes a code once and an [`Id`] once. Nothing here has a clock, a socket or a disk, so
//! `model.rs` runs this very code, and drops it at any `await`.

#[cfg(test)]
mod model;
mod reconcile;
mod waits;

use std::ops::RangeInclusive;
use std::sync::atomic::AtomicU64;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use quietmeter_protocol::{Commitment, DepositCode, Money};
use quietmeter_x402::{Account, Signed, Terms, Word, money_of, units_of};

use self::waits::Waits;
use crate::book::{Book, Progress, Shelf};
use crate::limits;
use crate::record::{Debt, Due, Gift, Id, Order, Record, Source};

const NO_LOG: &str = "the chain's node shows a nonce as used, and has no log of it";

/// All that lies outside the node. After an error, an act may or may not have happened.
pub trait World {
    /// In seconds of Unix time.
    fn now(&self) -> u64;

    async fn check(&self, code: DepositCode, id: Option<Id>) -> Result<CodeState>;
    /// Succeeds if `id` has funded a code by now, be it another. The inner error is the ledger's refusal, which is final.
    async fn deposit(&self, id: Id, due: &Due) -> Result<Result<(), String>>;
    /// Whether `id` has funded a code, or been closed.
    async fn is_closed(&self, id: Id) -> Result<bool>;
    /// Succeeds if `id` can fund no code from now on.
    async fn close(&self, id: Id) -> Result<()>;

    /// The inner error is why the facilitator would not settle it.
    async fn verify(&self, order: &Order) -> Result<Result<(), String>>;
    /// Its answer proves nothing. It reports a failure for a payment that an earlier request has made.
    async fn settle(&self, order: &Order) -> Result<()>;

    /// The newest block that no reorganisation is expected to undo.
    async fn confirmed(&self, terms: &Terms) -> Result<Block>;
    /// Fails if the chain's node lacks that block.
    async fn is_used(&self, order: &Order, block: u64) -> Result<bool>;
    /// What used the order's nonce in those blocks. A node that lacks them may find nothing.
    async fn find_use(&self, order: &Order, blocks: RangeInclusive<u64>) -> Result<Option<Use>>;
    /// At least every use of a nonce that paid the payee in those blocks.
    async fn payments(&self, terms: &Terms, blocks: RangeInclusive<u64>) -> Result<Vec<Use>>;
}

pub enum CodeState {
    Usable,
    Funded {
        amount: Money,
        by_this_id: bool,
    },
    /// The id has funded another code.
    IdIsUsed,
    Unusable(String),
}

#[derive(Clone, Copy)]
pub struct Block {
    pub number: u64,
    pub time: u64,
}

/// A payer can use a nonce for any transfer, or cancel it.
#[derive(Clone, Copy)]
pub struct Use {
    pub id: Id,
    pub payer: Account,
    pub transaction: Word,
    /// The units that the payee got by it.
    pub received: u64,
}

impl Use {
    /// What has arrived is due, even if it is not the order's sum, since a wallet signs anew with one nonce.
    fn amount(&self) -> Option<Money> {
        (self.received > 0).then(|| money_of(self.received).unwrap_or(Money::MAX))
    }

    fn due(&self, code: DepositCode, amount: Money) -> Due {
        Due {
            code,
            amount,
            source: Source::Chain { payer: self.payer, transaction: self.transaction },
        }
    }
}

/// What a caller brings for a code.
#[derive(Clone)]
pub enum Offer {
    /// With no authorization, it asks for the terms.
    Payment {
        terms: Terms,
        amount: Money,
        signed: Option<Box<Signed>>,
    },
    /// A payment that the node's settings rule out now. It asks only how an earlier one stands.
    Repeat(Option<Id>),
    Gift(Gift),
}

pub enum Answer {
    /// It is saved. The caller must see to it that [`Till::advance`] is run.
    Begun(Id, Progress),
    /// This offer or another is under way for the code, or is being looked at.
    Pending(Option<Progress>),
    Funded {
        amount: Money,
        by_this_offer: bool,
    },
    Refused(Refusal),
}

pub enum Refusal {
    /// With what is wrong with the authorization, if there is one.
    Unpaid(Option<String>),
    Code(String),
    /// The authorization or the gift has gone to another code or another payee, or has been returned.
    Used,
    UnknownGift,
    ExpiredGift,
    Owed(Debt),
    Full,
}

/// What [`Till::advance`] came to.
pub enum Step {
    /// The chain has no word yet. Look again later. It holds why the facilitator failed, which proves nothing.
    Waiting(Option<anyhow::Error>),
    Moved,
    Ended,
}

pub struct Till<W, S> {
    pub world: W,
    pub book: Mutex<Book<S>>,
    /// The codes whose offers are being looked at.
    reserved: Mutex<Vec<Commitment>>,
    /// The payments that have been found on the chain, and are being looked at.
    accounted: Mutex<Vec<Id>>,
    pub waits: Mutex<Waits>,
    /// How many blocks the next search of logs may span.
    width: AtomicU64,
}

struct Reservation<'a, T: PartialEq>(&'a Mutex<Vec<T>>, T);

impl<'a, T: PartialEq + Copy> Reservation<'a, T> {
    fn new(all: &'a Mutex<Vec<T>>, of: T) -> Self {
        all.lock().push(of);
        Self(all, of)
    }
}

impl<T: PartialEq> Drop for Reservation<'_, T> {
    fn drop(&mut self) {
        let mut all = self.0.lock();
        let at = all.iter().position(|it| *it == self.1).expect("it is there until now");
        all.swap_remove(at);
    }
}

impl Offer {
    fn id(&self) -> Option<Id> {
        match self {
            Self::Payment { signed, .. } => {
                signed.as_ref().map(|it| Id::of_order(&it.authorization))
            }
            Self::Repeat(id) => *id,
            Self::Gift(gift) => Some(Id::of_gift(gift)),
        }
    }
}

impl<W: World, S: Shelf> Till<W, S> {
    pub fn open(world: W, shelf: S) -> Result<Self> {
        let (book, width) = (Book::open(shelf)?.into(), limits::BLOCKS_AT_ONCE.into());
        let (reserved, accounted, waits) = Default::default();
        Ok(Self { world, book, reserved, accounted, waits, width })
    }

    /// Takes an offer, or says how an earlier one stands. It moves no money, and can be repeated or dropped.
    pub async fn offer(&self, code: DepositCode, offer: &Offer) -> Result<Answer> {
        // Held from before the ledger is asked. Or else another order could fund the code after its answer.
        let _reservation = {
            let book = self.book.lock();
            let progress = book.progress(code.commitment);
            if progress.is_some() || self.reserved.lock().contains(&code.commitment) {
                return Ok(Answer::Pending(progress));
            }
            Reservation::new(&self.reserved, code.commitment)
        };
        let known = offer.id().map(|id| self.book.lock().get(id)).transpose()?.flatten();
        // A stock client repeats with no signature, and would answer a 402 with another payment.
        let debt = match (offer, &known) {
            (_, Some(Record::Owed(debt))) => Some(debt.clone()),
            (Offer::Payment { .. } | Offer::Repeat(_), _) => {
                self.book.lock().debt_of(code.commitment)?
            }
            (Offer::Gift(_), _) => None,
        };
        let next = match (self.world.check(code, offer.id()).await?, offer, &known) {
            (CodeState::IdIsUsed, ..) => Err(Refusal::Used),
            (CodeState::Funded { amount, by_this_id: true }, ..) => {
                return Ok(Answer::Funded { amount, by_this_offer: true });
            }
            _ if let Some(debt) = debt => Err(Refusal::Owed(debt)),
            (CodeState::Funded { amount, .. }, ..) => {
                return Ok(Answer::Funded { amount, by_this_offer: false });
            }
            (CodeState::Unusable(cause), ..) => Err(Refusal::Code(cause)),
            (_, Offer::Gift(_), None) => Err(Refusal::UnknownGift),
            (_, _, &Some(Record::Gift { until, .. })) if self.world.now() >= until => {
                Err(Refusal::ExpiredGift)
            }
            (_, _, &Some(Record::Gift { amount, until })) => {
                Ok(Record::Paid(Due { code, amount, source: Source::Gift { until } }))
            }
            (_, _, Some(_)) => Err(Refusal::Used),
            (_, Offer::Payment { signed: None, .. } | Offer::Repeat(_), None) => {
                Err(Refusal::Unpaid(None))
            }
            (_, Offer::Payment { terms, amount, signed: Some(signed) }, None) => {
                let (amount, terms, signed) = (*amount, terms.clone(), Signed::clone(signed));
                self.examine(Order { code, amount, terms, signed, unused_at: 0 }).await?
            }
        };
        match next {
            Ok(next) => self.begin(offer.id().expect("it has brought one"), known, next),
            Err(refusal) => Ok(Answer::Refused(refusal)),
        }
    }

    async fn examine(&self, mut order: Order) -> Result<Result<Record, Refusal>> {
        let (asked, now) = (&order.signed.authorization, self.world.now());
        let flaw = if asked.to != order.terms.payee {
            Some("the authorization is for another payee")
        } else if Some(asked.value) != units_of(order.amount) {
            Some("the authorization is for another amount")
        } else if asked.valid_before <= now {
            Some("the authorization has lapsed unsettled, or the payer's clock is slow")
        } else if asked.valid_before > now + limits::LONGEST_VALIDITY.as_secs() {
            Some("the authorization is valid for over an hour, or the payer's clock is fast")
        } else {
            None
        };
        if let Some(flaw) = flaw {
            return Ok(Err(Refusal::Unpaid(Some(flaw.into()))));
        }
        order.unused_at = self.world.confirmed(&order.terms).await?.number;
        // Every settled authorization is there for anyone to copy from the chain, so it funds no code that comes later.
        if self.world.is_used(&order, order.unused_at).await? {
            let first = self.first_unread(&order.terms, order.unused_at)?;
            match self.trace(&order, &mut (first..=order.unused_at)).await? {
                Some(used) => self.account_for(used).await?,
                // A node that keeps no such old state cannot say.
                None if matches!(self.world.is_used(&order, first - 1).await, Ok(false)) => {
                    bail!(NO_LOG)
                }
                None => {}
            }
            return Ok(Err(
                match self.book.lock().get(Id::of_order(&order.signed.authorization))? {
                    Some(Record::Owed(debt)) => Refusal::Owed(debt),
                    _ => Refusal::Used,
                },
            ));
        }
        let verdict = self.world.verify(&order).await?;
        Ok(verdict.map(|()| Record::Open(order.into())).map_err(|it| Refusal::Unpaid(Some(it))))
    }

    fn begin(&self, id: Id, known: Option<Record>, next: Record) -> Result<Answer> {
        let mut book = self.book.lock();
        let is_greedy =
            |it: &Order| book.live_of(it.signed.authorization.from) >= limits::LIVE_OF_A_PAYER;
        if book.live().len() >= limits::LIVE || matches!(&next, Record::Open(it) if is_greedy(it)) {
            return Ok(Answer::Refused(Refusal::Full));
        }
        // The same offer may have been made for another code meanwhile, or been found on the chain.
        if self.accounted.lock().contains(&id) || !book.replace(id, known.as_ref(), Some(&next))? {
            return Ok(Answer::Pending(None));
        }
        let progress = next.code().and_then(|code| book.progress(code.commitment));
        Ok(Answer::Begun(id, progress.expect("it is under way")))
    }

    /// Takes a record one step on. `may_settle` is asked before the facilitator is.
    pub async fn advance(&self, id: Id, may_settle: impl FnOnce() -> bool) -> Result<Step> {
        // Before the step, which may take long to fail.
        let now = self.world.now();
        self.waits.lock().of(id, now).failing_since.get_or_insert(now);
        let step = self.step(id, may_settle).await?;
        match step {
            Step::Ended => self.waits.lock().end(id),
            _ => self.waits.lock().of(id, now).failing_since = None,
        }
        Ok(step)
    }

    async fn step(&self, id: Id, may_settle: impl FnOnce() -> bool) -> Result<Step> {
        let record = self.book.lock().get(id)?;
        let next = match &record {
            Some(Record::Open(order)) => {
                let block = self.world.confirmed(&order.terms).await?;
                if self.world.is_used(order, block.number).await? {
                    let used = self.use_of(id, order, block.number).await?;
                    used.amount().map(|amount| Record::Paid(used.due(order.code, amount)))
                // By the chain's clock. By ours it could lapse just before a transaction takes it.
                } else if block.time >= order.signed.authorization.valid_before {
                    None
                } else if may_settle() {
                    // The facilitator may wait for the transfer.
                    self.waits.lock().of(id, self.world.now()).failing_since = None;
                    return Ok(Step::Waiting(self.world.settle(order).await.err()));
                } else {
                    return Ok(Step::Waiting(None));
                }
            }
            Some(Record::Paid(due)) => {
                self.world.deposit(id, due).await?.err().map(|cause| due.refused(cause))
            }
            _ => return Ok(Step::Ended),
        };
        // The reading of the chain may have moved it on meanwhile.
        let is_saved = self.book.lock().replace(id, record.as_ref(), next.as_ref())?;
        Ok(if is_saved && next.is_none_or(|it| it.code().is_none()) {
            Step::Ended
        } else {
            Step::Moved
        })
    }

    /// For an order whose nonce is used at the block `confirmed`.
    async fn use_of(&self, id: Id, order: &Order, confirmed: u64) -> Result<Use> {
        let now = self.world.now();
        let first = self.waits.lock().of(id, now).unsearched.take();
        let mut blocks = first.unwrap_or(order.unused_at + 1)..=confirmed;
        let found = self.trace(order, &mut blocks).await.inspect_err(|_| {
            self.waits.lock().of(id, now).unsearched = Some(*blocks.start());
        });
        found?.context(NO_LOG)
    }
}
