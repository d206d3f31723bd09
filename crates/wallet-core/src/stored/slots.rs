//! The money of generations of notes, as it is saved.
//!
//! A process pays from a *slot*, which it has to itself while it runs. Each slot holds the records of one
//! device's purses. All are part of the state, so a spend, its entry in the history and what guards against its
//! repeat are saved in one write.

use std::collections::BTreeMap;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, Money};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::purses::{AllowanceId, Begun, Lapse};

pub type SlotId = u32;

/// What a record is filed under in its slot.
pub type Key = u64;

/// Records to put, or with `None` to delete.
pub type Changes = BTreeMap<Key, Option<Record>>;

/// It holds notes, which are secret.
#[derive(Clone, PartialEq, Eq)]
pub struct Record(Arc<[u8]>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Slots {
    slots: BTreeMap<SlotId, Slot>,
    pub books: Books,
}

/// Copies of the state share it until one changes it.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(from = "BTreeMap<Key, Record>")]
struct Slot(Arc<BTreeMap<Key, Record>>);

/// What is kept beside the records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Books {
    /// What the history takes all purses to hold, in nano-dollars.
    pub held: i64,
    /// What it has entered as expired, as too small to move, and as unresolved.
    pub expired: u64,
    pub dust: u64,
    pub unresolved: u64,
    /// The most that slots have reported as expired, and that it has yet to enter. Release 0.4.0 keeps none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lapsing: Option<i64>,
    /// The last expiries in allowances that it has entered.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lapses: Vec<Lapse>,
    /// The part of the dust which the common pages count.
    #[serde(default)]
    pub paged_dust: u64,
    /// And as paid out.
    #[serde(default)]
    pub withdrawn: u64,
    /// And as put into allowances, and as received from another account.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub allowances: Option<[u64; 2]>,
    /// The series of pages that those sums were last read from, and the epoch of the newest lane received.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lineage: Option<(u64, Epoch)>,
    /// What it counts as in allowances though a change of key has recalled it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owed: Option<u64>,
    /// For a holder: the last notes that it has entered as taken by the owner.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub recalled: Vec<TicketId>,
    /// The orders to allow whose outcomes the owner has yet to hear. An equal order is their repeat.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub grants: Vec<Begun>,
    /// The reserves of each slot's open calls, which count against the cap for a day.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    reserved: BTreeMap<SlotId, u64>,
    /// This state is a copy, so the next balance asks about every lane.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_stale: bool,
    /// It was restored or told to catch up, so the next balance also counts other devices' purses (F15).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub must_count: bool,
}

impl Books {
    pub fn begun_grant(&self, amount: Money, to: Option<AllowanceId>) -> Option<Begun> {
        self.grants.iter().find(|it| (it.amount, it.to) == (amount, to)).copied()
    }

    pub fn finish_grant(&mut self, amount: Money, to: Option<AllowanceId>) {
        self.grants.retain(|it| (it.amount, it.to) != (amount, to));
    }
}

impl Slots {
    pub fn is_blank(&self) -> bool {
        self.slots.is_empty() && self.books == Books::default()
    }

    pub fn ids(&self) -> impl Iterator<Item = SlotId> + '_ {
        self.slots.keys().copied()
    }

    pub fn records(&self, slot: SlotId) -> impl Iterator<Item = (Key, Vec<u8>)> + '_ {
        let records = self.slots.get(&slot).into_iter().flat_map(|slot| slot.0.iter());
        records.map(|(key, record)| (*key, record.0.to_vec()))
    }

    /// A slot is there for as long as it has a record.
    pub fn apply(&mut self, slot: SlotId, changes: &Changes) {
        if changes.is_empty() {
            return;
        }
        let records = Arc::make_mut(&mut self.slots.entry(slot).or_default().0);
        for (key, record) in changes {
            match record {
                Some(record) => records.insert(*key, record.clone()),
                None => records.remove(key),
            };
        }
        if records.is_empty() {
            self.slots.remove(&slot);
        }
    }

    /// For when another copy of the wallet may have been at work.
    pub fn doubt(&mut self) {
        self.books.may_be_stale = !self.is_blank();
    }

    pub fn set_reserved(&mut self, slot: SlotId, reserved: u64) {
        self.books.reserved.insert(slot, reserved);
        self.books.reserved.retain(|_, reserved| *reserved > 0);
    }

    /// The reserves of all other slots' open calls, in nano-dollars.
    pub fn reserved_besides(&self, own: Option<SlotId>) -> u64 {
        self.books.reserved.iter().filter(|(slot, _)| Some(**slot) != own).map(|it| it.1).sum()
    }

    pub fn remove(&mut self, slot: SlotId) {
        self.slots.remove(&slot);
        self.books.reserved.remove(&slot);
    }

    /// The changes that lead here from `before`.
    pub(super) fn since(&self, before: &Self) -> BTreeMap<SlotId, Changes> {
        let none = Slot::default();
        let changes = |slot| {
            let [old, new] = [before, self].map(|it| &it.slots.get(&slot).unwrap_or(&none).0);
            let gone = old.keys().filter(|key| !new.contains_key(key)).map(|key| (*key, None));
            let put = new.iter().filter(|(key, record)| old.get(key) != Some(record));
            (slot, gone.chain(put.map(|(key, it)| (*key, Some(it.clone())))).collect::<Changes>())
        };
        let differs = |slot: &SlotId| self.slots.get(slot) != before.slots.get(slot);
        let added = self.ids().filter(|slot| !before.slots.contains_key(slot));
        before.ids().chain(added).filter(differs).map(changes).collect()
    }
}

impl From<BTreeMap<Key, Record>> for Slot {
    fn from(records: BTreeMap<Key, Record>) -> Self {
        Self(records.into())
    }
}

impl Serialize for Slot {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        BTreeMap::serialize(&self.0, serializer)
    }
}

impl From<Vec<u8>> for Record {
    fn from(bytes: Vec<u8>) -> Self {
        Self(bytes.into())
    }
}

impl std::fmt::Debug for Record {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

impl Serialize for Record {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64.encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for Record {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = BASE64.decode(String::deserialize(deserializer)?);
        bytes.map(Self::from).map_err(serde::de::Error::custom)
    }
}
