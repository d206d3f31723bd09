//! A keeper's files: two slots for its record, and the lists and the notices that the record leads to.
//!
//! Records go to the slots in turn and in place, since a rename for each deposit would hold up the store's
//! syncs. A list only grows. One that must be copied anew goes beside the old, until both slots name it.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use bytes::Bytes;
use quietmeter_files::{open_private, replace, sync_parent};
use quietmeter_ledger_core::keeping::{Keeper, Record, Standing};
use quietmeter_ledger_core::payouts::{Stub, Tally};
use quietmeter_protocol::{Chain, Deployment, DeploymentId};
use serde::{Deserialize, Serialize};

use super::deposits::Deposits;

/// The room of each stub in a list. Its encoding is shorter.
const STUB_BYTES: usize = 64;
/// The list that 0.3.1 copied at each switch, all of which is in any later one.
const RECAPS: &str = "redemptions";

/// It is stored with its hash.
#[derive(Clone, Serialize, Deserialize)]
struct Slot {
    /// Counts the writes. It is even in one file and odd in the other.
    number: u64,
    /// Which of the two lists is its own.
    list: u64,
    record: Bytes,
}

pub struct Files {
    directory: PathBuf,
    deployment: Deployment,
    id: DeploymentId,
    slot: Option<Slot>,
    keeper: Keeper,
    /// It begins with all that the record of a keeper which is not empty counts on.
    pub deposits: Deposits,
}

/// A record whose lists are being written.
pub struct Copy {
    slot: Slot,
    record: Record,
    file: File,
    tally: Tally,
    pub deposits: Deposits,
    is_anew: bool,
}

impl Copy {
    /// The deposits that it lacks. It first goes on from those that the keeper has, which even a restore
    /// leaves as they were, and begins anew if they do not lead to the record.
    pub fn lacking_deposits(&mut self) -> io::Result<Range<u64>> {
        let Some(rows) = self.record.rows() else { return Ok(0..0) };
        if self.deposits.tally.count >= rows.count && self.deposits.tally != rows {
            if std::mem::replace(&mut self.is_anew, true) {
                return Err(io::Error::other("the ledger's deposits do not lead to its record"));
            }
            self.deposits = self.deposits.other();
        }
        Ok(self.deposits.tally.count..rows.count)
    }

    pub fn lacking(&self) -> Range<u64> {
        self.tally.count..self.record.milestone.tally.count
    }

    pub fn append(&mut self, stubs: &[Stub]) -> io::Result<()> {
        let (mut bytes, offset) = (vec![0; stubs.len() * STUB_BYTES], offset_of(self.tally.count));
        for (stub, room) in stubs.iter().zip(bytes.chunks_mut(STUB_BYTES)) {
            postcard::to_slice(stub, room).expect("a stub fits its room");
            self.tally.add(stub);
        }
        self.file.write_all_at(&bytes, offset)
    }
}

impl Files {
    /// It shows nothing until the first [`Self::check`].
    pub fn at(directory: PathBuf, deployment: Deployment) -> Self {
        let (id, deposits) = (deployment.id(), Deposits::empty(directory.clone()));
        Self { directory, id, deployment, slot: None, keeper: Keeper::default(), deposits }
    }

    pub fn shown(&self) -> (Option<Bytes>, Standing) {
        (self.slot.as_ref().map(|slot| slot.record.clone()), self.keeper.standing)
    }

    /// Reads everything back. A slot that fails may have been the newer, so the other alone is not whole.
    pub fn check(&mut self) -> io::Result<()> {
        let slots = [0, 1].map(|at| self.read_slot(at));
        let is_damaged = slots.iter().any(Option::is_none);
        let (slot, record) =
            slots.into_iter().flatten().max_by_key(|(slot, _)| slot.number).unzip();
        let is_first = std::mem::replace(&mut self.slot, slot).is_none();
        let deposits = match record.as_ref().and_then(Record::rows) {
            Some(rows) => Deposits::find(self.directory.clone(), rows),
            None => Some(Deposits::resumed(self.directory.clone())),
        };
        let has_deposits = deposits.is_some();
        self.deposits = deposits.unwrap_or(Deposits::empty(self.directory.clone()));
        let found = match &record {
            Some(it) if !(has_deposits && self.leads_to(it).unwrap_or(false)) => {
                Keeper { record, ..Keeper::default() }
            }
            _ => Keeper::start(record, is_damaged, 0),
        };
        if self.slot.is_some() && found.standing < Standing::Whole {
            tracing::error!(
                "the ledger's record on this disk is damaged: a keeper copies it again"
            );
        }
        // While it runs, the node knows what it should have found.
        let most = match found.record == self.keeper.record {
            true if found.standing == Standing::Whole => return Ok(()),
            _ if is_first => Standing::Whole,
            _ => Standing::Damaged.min(self.keeper.standing),
        };
        self.keeper = Keeper { standing: found.standing.min(most), ..found };
        Ok(())
    }

    pub fn begin(&mut self, signed: Bytes, extends: bool) -> io::Result<Copy> {
        let record = Record::verify(&signed, &self.id, &self.deployment);
        let record = record.ok_or_else(|| io::Error::other("it is another deployment's"))?;
        let own = self.keeper.listed().filter(|_| extends).map(|own| own.milestone.tally);
        let (number, list) = self.slot.as_ref().map_or((0, 1), |slot| (slot.number + 1, slot.list));
        let (list, tally) = (if own.is_some() { list } else { list ^ 1 }, own.unwrap_or_default());
        let file = open_private(&self.path("list", list))?;
        if file.metadata()?.len() < offset_of(tally.count)
            || own.is_some() && !self.path("notices", list).exists()
        {
            return Err(io::Error::other("its files have been cut short"));
        }
        let (slot, deposits) = (Slot { number, list, record: signed }, self.deposits.clone());
        Ok(Copy { slot, record, file, tally, deposits, is_anew: false })
    }

    /// Syncs the list and the notices, and then the record that counts on them.
    pub fn finish(
        &mut self,
        Copy { mut slot, record, file, tally, deposits, is_anew }: Copy,
        chain: Option<Chain>,
    ) -> io::Result<()> {
        assert!(
            record.rows().is_none_or(|rows| rows == deposits.tally),
            "it counts only with every deposit"
        );
        if tally != record.milestone.tally {
            return Err(io::Error::other("the ledger's list does not go on from this node's"));
        }
        let is_new = self.slot.as_ref().is_none_or(|old| old.list != slot.list);
        // After a sync that fails, what the files seem to hold may be in the cache alone.
        let standing = std::mem::take(&mut self.keeper.standing);
        if is_new || self.keeper.record.as_ref().is_none_or(|old| old.milestone.tally != tally) {
            file.sync_data()?;
        }
        if let Some(chain) = chain {
            replace(&self.path("notices", slot.list), serde_json::to_vec(&chain)?)?;
        }
        self.write_slot(&slot)?;
        if is_new || is_anew || standing < Standing::Whole {
            slot.number += 1;
            self.write_slot(&slot)?;
            sync_parent(&self.path("record", 0))?;
            let unused = ["list", "notices"].map(|kind| self.path(kind, slot.list ^ 1));
            unused
                .into_iter()
                .chain([deposits.other().path(), self.directory.join(RECAPS)])
                .for_each(|it| drop(fs::remove_file(it)));
        }
        (self.slot, self.keeper.standing, self.deposits) = (Some(slot), standing, deposits);
        self.keeper.synced(record);
        Ok(())
    }

    /// `theirs`, if this node's list begins with that one, and otherwise the empty list.
    pub fn shared_with(&self, theirs: Tally) -> io::Result<Tally> {
        let is_shared = theirs.count <= self.length() && self.tally_at(theirs.count)? == theirs;
        Ok(if is_shared { theirs } else { Tally::default() })
    }

    /// The record, at `most` so many of its stubs, and with the last of those the notices.
    pub fn part(&self, from: u64, most: usize) -> io::Result<(Bytes, Vec<Stub>, Option<Chain>)> {
        let end = self.length().min(from + most as u64);
        let chain = (end == self.length()).then(|| self.chain()).transpose()?;
        Ok((
            self.newest()?.record.clone(),
            self.stubs(from..end)?.collect::<io::Result<_>>()?,
            chain,
        ))
    }

    /// The record, and at `most` so many of its deposits.
    pub fn rows(&self, from: u64, most: u64) -> io::Result<(Bytes, Vec<u8>)> {
        let count = self.keeper.listed().and_then(Record::rows).map_or(0, |rows| rows.count);
        let rows = self.deposits.read(from..count.min(from.saturating_add(most)))?;
        Ok((self.newest()?.record.clone(), rows))
    }

    fn leads_to(&self, Record { milestone, .. }: &Record) -> io::Result<bool> {
        let chain = self.chain()?;
        let has_notices =
            chain.verify(&self.deployment).is_ok() && !milestone.notices.exceeds(chain.extent());
        Ok(has_notices && self.tally_at(milestone.tally.count)? == milestone.tally)
    }

    fn length(&self) -> u64 {
        self.keeper.listed().map_or(0, |record| record.milestone.tally.count)
    }

    fn tally_at(&self, count: u64) -> io::Result<Tally> {
        let mut tally = Tally::default();
        self.stubs(0..count)?.try_for_each(|stub| stub.map(|stub| tally.add(&stub)))?;
        Ok(tally)
    }

    fn stubs(&self, positions: Range<u64>) -> io::Result<impl Iterator<Item = io::Result<Stub>>> {
        let mut list = BufReader::new(File::open(self.path("list", self.newest()?.list))?);
        list.seek(SeekFrom::Start(offset_of(positions.start)))?;
        Ok(positions.map(move |_| {
            let mut room = [0; STUB_BYTES];
            list.read_exact(&mut room)?;
            postcard::from_bytes(&room).map_err(io::Error::other)
        }))
    }

    fn chain(&self) -> io::Result<Chain> {
        Ok(serde_json::from_slice(&fs::read(self.path("notices", self.newest()?.list))?)?)
    }

    fn newest(&self) -> io::Result<&Slot> {
        self.slot.as_ref().ok_or_else(|| io::Error::other("this node has no record"))
    }

    fn read_slot(&self, at: u64) -> Option<(Slot, Record)> {
        let path = self.path("record", at);
        // A process that was killed may have written it and no more.
        File::open(&path).ok()?.sync_data().ok()?;
        let (slot, hash): (Slot, [u8; 32]) = postcard::from_bytes(&fs::read(path).ok()?).ok()?;
        let record = Record::verify(&slot.record, &self.id, &self.deployment)?;
        (slot.hash() == hash).then_some((slot, record))
    }

    fn write_slot(&self, slot: &Slot) -> io::Result<()> {
        let file = open_private(&self.path("record", slot.number % 2))?;
        file.write_all_at(
            &postcard::to_stdvec(&(slot, slot.hash())).expect("it is plain data"),
            0,
        )?;
        file.sync_data()
    }

    fn path(&self, kind: &str, at: u64) -> PathBuf {
        self.directory.join(format!("keeper-{kind}-{at}"))
    }
}

impl Slot {
    fn hash(&self) -> [u8; 32] {
        blake3::hash(&postcard::to_stdvec(self).expect("it is plain data")).into()
    }
}

fn offset_of(position: u64) -> u64 {
    position * STUB_BYTES as u64
}

#[cfg(test)]
mod tests {
    use quietmeter_credit::tree::Leaf;
    use quietmeter_ledger_core::memory::{cipher, deployment, founded};
    use quietmeter_ledger_core::milestone::Milestone;
    use quietmeter_protocol::{Commitment, Generation, HeadKey, Money, Nullifier, VoucherKey};

    use super::*;

    /// Has `files` sync the record of a history whose lists have the stubs and deposits with these numbers.
    fn sync(files: &mut Files, history: u64, numbers: Range<u64>) -> io::Result<()> {
        let (mut state, key) = (founded(3), VoucherKey::new(Generation::MAX, [1; 32]));
        let voucher =
            |it: u64| key.sign(&files.id, Nullifier(it.into()), Money::MAX, "a".parse().unwrap());
        let stubs: Vec<Stub> = numbers.clone().map(|it| Stub::from(&voucher(it))).collect();
        stubs.iter().for_each(|stub| state.added.payouts.tally.add(stub));
        (state.history, state.added.keeping.facts) = (history, stubs.len() as u64);
        let leaf = |it: u64| (Leaf { commitment: Commitment(it.into()), amount: Money::MAX }, None);
        let (deposits, mut rows) = (Vec::from_iter(numbers.map(leaf)), Tally::default());
        deposits.iter().for_each(|(leaf, _)| _ = state.frontier.append(leaf, |_, _| ()).unwrap());
        rows.add_rows(&cipher().rows(0, &deposits));
        let record = Record::of(&state, Milestone::of(&state))
            .with_deposits(&state, rows, &cipher())
            .sign(&HeadKey::from_seed(&[7; 32]), &files.id);
        let mut copy = files.begin(record.into(), files.keeper.facts_in(history).is_some())?;
        copy.append(&stubs[copy.lacking().start as usize..])?;
        while let Some(from) = copy.lacking_deposits()?.next() {
            copy.deposits.append(&cipher().rows(from, &deposits[from as usize..][..1]))?;
        }
        files.finish(copy, Some(Chain::default()))
    }

    fn restarted(files: &Files) -> (Files, (Standing, Option<u64>)) {
        let mut files = Files::at(files.directory.clone(), deployment());
        files.check().unwrap();
        let found = (files.keeper.standing, files.keeper.record.as_ref().map(|it| it.rank().1));
        (files, found)
    }

    #[test]
    fn damage_to_any_file_ends_being_whole_and_leaves_a_record_to_show() {
        for (name, expected) in [
            ("keeper-record-0", (Standing::Damaged, Some(2))),
            ("keeper-record-1", (Standing::Damaged, Some(3))),
            ("keeper-list-0", (Standing::Empty, Some(3))),
            ("keeper-deposits-0", (Standing::Empty, Some(3))),
            ("keeper-notices-0", (Standing::Empty, Some(3))),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let mut files = Files::at(directory.path().into(), deployment());
            (2..4).for_each(|count| sync(&mut files, 1, 0..count).unwrap());
            files.check().unwrap();
            assert_eq!(
                (files.keeper.standing, restarted(&files).1),
                (Standing::InStep, (Standing::Whole, Some(3)))
            );
            let mut bytes = fs::read(directory.path().join(name)).unwrap();
            bytes[0] ^= 2;
            fs::write(directory.path().join(name), bytes).unwrap();
            files.check().unwrap();
            assert_eq!(files.keeper.standing, expected.0);
            let (mut files, found) = restarted(&files);
            assert_eq!(found, expected, "{name}");
            sync(&mut files, 1, 0..4).unwrap();
            assert_eq!(restarted(&files).1, (Standing::Whole, Some(4)));
        }
    }

    #[test]
    fn a_list_gives_way_to_another_historys_and_never_to_a_fork() {
        let directory = tempfile::tempdir().unwrap();
        let mut files = Files::at(directory.path().into(), deployment());
        sync(&mut files, 1, 0..3).unwrap();
        assert!(sync(&mut files, 1, 1..9).is_err());
        assert_eq!(restarted(&files).1, (Standing::Whole, Some(3)));
        sync(&mut files, 2, 7..9).unwrap();
        assert_eq!(restarted(&files).1, (Standing::Whole, Some(2)));
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 5);
    }
}
