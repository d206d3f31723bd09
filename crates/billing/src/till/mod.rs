//! The rule that a payment or a gift funds one code, once, through any crash and in any number of copies of the node.
//!
//! Each step is saved before the act that depends on it, and each act can be repeated: the token takes a nonce
//! once, and the ledger takes a code once and an [`Id`] once. Nothing here has a clock, a socket or a disk, so
//! `model.rs` runs this very code, and drops it at any `await`.

#[cfg(test)]
mod model;

use std::collections::HashSet;
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use quietmeter_protocol::{Commitment, DepositCode, Money};
use quietmeter_x402::{Signed, Terms, Word, money_of, units_of};

use crate::book::{Book, Progress, Shelf};
use crate::limits;
use crate::record::{Debt, Due, Gift, Id, Order, Record, Source};

/// All that lies outside the node. After an error, an act may or may not have happened.
pub trait World {
    /// In seconds of Unix time.
    fn now(&self) -> u64;

    async fn check(&self, code: DepositCode, id: Option<Id>) -> Result<CodeState>;
    /// Succeeds if `id` has funded a code by now, be it another. The inner error is the ledger's refusal, which is final.
    async fn deposit(&self, id: Id, due: &Due) -> Result<Result<(), String>>;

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
    pub transaction: Word,
    /// The units that the payee got by it.
    pub received: u64,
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
    /// The authorization or the gift has gone to another code, or was used with no order.
    Used,
    UnknownGift,
    ExpiredGift,
    Owed(Debt),
    Full,
}

/// What [`Till::advance`] came to.
#[derive(PartialEq)]
pub enum Step {
    /// The chain has no word yet. Look again later.
    Waiting,
    Moved,
    Ended,
}

pub struct Till<W, S> {
    pub world: W,
    pub book: Mutex<Book<S>>,
    /// The codes whose offers are being looked at.
    reserved: Mutex<HashSet<Commitment>>,
}

struct Reservation<'a>(&'a Mutex<HashSet<Commitment>>, Commitment);

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.0.lock().remove(&self.1);
    }
}

impl Offer {
    fn id(&self) -> Option<Id> {
        match self {
            Self::Payment { signed, .. } => {
                signed.as_ref().map(|it| Id::of_order(&it.authorization))
            }
            Self::Gift(gift) => Some(Id::of_gift(gift)),
        }
    }
}

impl<W: World, S: Shelf> Till<W, S> {
    pub fn open(world: W, shelf: S) -> Result<Self> {
        Ok(Self { world, book: Book::open(shelf)?.into(), reserved: Mutex::default() })
    }

    /// Takes an offer, or says how an earlier one stands. It moves no money, and can be repeated or dropped.
    pub async fn offer(&self, code: DepositCode, offer: &Offer) -> Result<Answer> {
        // Held from before the ledger is asked. Or else another order could fund the code after its answer.
        let _reservation = {
            let (book, mut reserved) = (self.book.lock(), self.reserved.lock());
            let progress = book.progress(code.commitment);
            if progress.is_some() || !reserved.insert(code.commitment) {
                return Ok(Answer::Pending(progress));
            }
            Reservation(&self.reserved, code.commitment)
        };
        let known = offer.id().map(|id| self.book.lock().get(id)).transpose()?.flatten();
        let next = match (self.world.check(code, offer.id()).await?, offer, &known) {
            (CodeState::IdIsUsed, ..) => Err(Refusal::Used),
            (CodeState::Funded { amount, by_this_id: true }, ..) => {
                return Ok(Answer::Funded { amount, by_this_offer: true });
            }
            (_, _, Some(Record::Owed(debt))) => Err(Refusal::Owed(debt.clone())),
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
            (_, Offer::Payment { signed: None, .. }, None) => Err(Refusal::Unpaid(None)),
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
        // Every settled authorization is there for anyone to copy from the chain.
        if self.world.is_used(&order, order.unused_at).await? {
            return Ok(Err(Refusal::Used));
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
        // The same offer may have been made for another code meanwhile.
        if !book.replace(id, known.as_ref(), Some(&next))? {
            return Ok(Answer::Refused(Refusal::Used));
        }
        let progress = next.code().and_then(|code| book.progress(code.commitment));
        Ok(Answer::Begun(id, progress.expect("it is under way")))
    }

    /// Takes a record one step on. `may_settle` is asked before the facilitator is.
    pub async fn advance(&self, id: Id, may_settle: impl FnOnce() -> bool) -> Result<Step> {
        let record = self.book.lock().get(id)?;
        let next = match &record {
            Some(Record::Open(order)) => {
                let block = self.world.confirmed(&order.terms).await?;
                if self.world.is_used(order, block.number).await? {
                    self.paid(order, block.number).await?.map(Record::Paid)
                // By the chain's clock. By ours it could lapse just before a transaction takes it.
                } else if block.time >= order.signed.authorization.valid_before {
                    None
                } else {
                    if may_settle() {
                        self.world.settle(order).await?;
                    }
                    return Ok(Step::Waiting);
                }
            }
            Some(Record::Paid(due)) => {
                self.world.deposit(id, due).await?.err().map(|cause| due.refused(cause))
            }
            _ => return Ok(Step::Ended),
        };
        self.book.lock().replace(id, record.as_ref(), next.as_ref())?;
        Ok(if next.is_some_and(|it| it.code().is_some()) { Step::Moved } else { Step::Ended })
    }

    /// Strikes off a debt if another copy of the node has funded a code with its payment. Returns whether it stands.
    pub async fn review(&self, id: Id, debt: &Debt) -> Result<bool> {
        match self.world.check(debt.code, Some(id)).await? {
            CodeState::IdIsUsed | CodeState::Funded { by_this_id: true, .. } => {
                self.book.lock().replace(id, Some(&Record::Owed(debt.clone())), None).map(|_| false)
            }
            _ => Ok(true),
        }
    }

    /// What a used nonce has brought the payee, if anything. That is due even if it is another sum, since a wallet signs
    /// anew with one nonce.
    async fn paid(&self, order: &Order, confirmed: u64) -> Result<Option<Due>> {
        let (mut first, mut found) = (order.unused_at + 1, None);
        while found.is_none() && first <= confirmed {
            let last = confirmed.min(first + limits::BLOCKS_AT_ONCE - 1);
            (found, first) = (self.world.find_use(order, first..=last).await?, last + 1);
        }
        let Use { transaction, received } =
            found.context("the chain's node shows a nonce as used, and has no log of it")?;
        Ok((received > 0).then(|| Due {
            code: order.code,
            amount: money_of(received).unwrap_or(Money::MAX),
            source: Source::Chain { payer: order.signed.authorization.from, transaction },
        }))
    }
}
