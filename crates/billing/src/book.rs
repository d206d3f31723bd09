//! The records, and which of them are under way.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, ensure};
use quietmeter_protocol::Commitment;
use quietmeter_x402::{Account, Terms, Word};
use tokio::sync::watch;

use crate::record::{Debt, Due, Id, Record, Source};

/// How far a disk has read the chain.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Place {
    /// The disk began empty, and has read nothing.
    New,
    /// It is an earlier release's, or the terms have changed.
    Unknown,
    /// Every payment up to this block has been accounted for.
    At(u64),
}

/// Where records last through a crash.
pub trait Shelf {
    fn ids(&self) -> Result<Vec<Id>>;
    fn get(&self, id: Id) -> Result<Option<Record>>;
    /// All at once, and durably. After an error, it may or may not have happened.
    fn put(&self, id: Id, record: Option<&Record>) -> Result<()>;

    fn place(&self, terms: &Terms) -> Result<Place>;
    fn put_place(&self, terms: &Terms, block: u64) -> Result<()>;
}

/// Closes when its record is no longer under way. It holds the transaction that paid, once one has.
pub type Progress = watch::Receiver<Option<Word>>;

struct Live {
    id: Id,
    payer: Option<Account>,
    progress: watch::Sender<Option<Word>>,
}

pub struct Book<S> {
    shelf: S,
    /// By commitment, as the ledger knows deposits. Many codes spell each.
    live: HashMap<Commitment, Live>,
    /// With their codes. The operator's command may have marked any as returned since.
    debts: BTreeMap<Id, Option<Commitment>>,
    /// Set once a write has failed. Only a restart can tell what is stored then.
    pub is_broken: watch::Sender<bool>,
}

impl<S: Shelf> Book<S> {
    pub fn open(shelf: S) -> Result<Self> {
        let (live, debts, is_broken) = Default::default();
        let mut book = Self { shelf, live, debts, is_broken };
        for id in book.shelf.ids()? {
            if let Some(record) = book.shelf.get(id)? {
                book.index(id, &record)?;
            }
        }
        Ok(book)
    }

    pub fn get(&self, id: Id) -> Result<Option<Record>> {
        ensure!(!*self.is_broken.borrow(), "a record could not be saved");
        self.shelf.get(id)
    }

    /// Moves a record on from `old`. Returns false, and does nothing, if it is something else by now.
    pub fn replace(&mut self, id: Id, old: Option<&Record>, new: Option<&Record>) -> Result<bool> {
        if self.get(id)?.as_ref() != old {
            return Ok(false);
        }
        self.shelf.put(id, new).inspect_err(|_| _ = self.is_broken.send_replace(true))?;
        if let (Some(code), None) = (old.and_then(Record::code), new.and_then(Record::code)) {
            self.live.remove(&code.commitment);
        }
        self.debts.remove(&id);
        if let Some(record) = new {
            self.index(id, record).expect("a code is reserved before its record is made");
        }
        Ok(true)
    }

    fn index(&mut self, id: Id, record: &Record) -> Result<()> {
        match record {
            Record::Owed(debt) => _ = self.debts.insert(id, debt.code.map(|it| it.commitment)),
            Record::Returned => _ = self.debts.insert(id, None),
            _ => {}
        }
        let Some(code) = record.code() else { return Ok(()) };
        let payer =
            if let Record::Open(it) = record { Some(it.signed.authorization.from) } else { None };
        let fresh = || Live { id, payer, progress: watch::Sender::default() };
        let live = self.live.entry(code.commitment).or_insert_with(fresh);
        ensure!(live.id == id, "the records {id} and {} are for one code: remove one", live.id);
        if let Record::Paid(Due { source: Source::Chain { transaction, .. }, .. }) = record {
            live.progress.send_replace(Some(*transaction));
        }
        Ok(())
    }

    /// Of the record that holds this code, if one does.
    pub fn progress(&self, code: Commitment) -> Option<Progress> {
        self.live.get(&code).map(|live| live.progress.subscribe())
    }

    pub fn shelf(&self) -> &S {
        &self.shelf
    }

    /// Those that are owed, or returned without the ledger knowing.
    pub fn debts(&self) -> impl Iterator<Item = Id> {
        self.debts.keys().copied()
    }

    /// How many of those stand. One that cannot be read does.
    pub fn owed(&self) -> usize {
        self.debts()
            .filter(|id| !matches!(self.get(*id), Ok(None | Some(Record::Returned))))
            .count()
    }

    /// What is owed for a payment that was meant for this code.
    pub fn debt_of(&self, code: Commitment) -> Result<Option<Debt>> {
        for (id, _) in self.debts.iter().filter(|it| *it.1 == Some(code)) {
            if let Some(Record::Owed(debt)) = self.get(*id)? {
                return Ok(Some(debt));
            }
        }
        Ok(None)
    }

    pub fn live(&self) -> impl ExactSizeIterator<Item = Id> {
        self.live.values().map(|live| live.id)
    }

    pub fn live_of(&self, payer: Account) -> usize {
        self.live.values().filter(|live| live.payer == Some(payer)).count()
    }
}
