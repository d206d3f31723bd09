//! The records on disk: one small file each, which is replaced all at once.
//!
//! A database would keep a funded order's code in its free pages. Files also let the operator's commands add a gift or
//! read a debt while the node runs.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quietmeter_protocol::{DeploymentId, Money};
use quietmeter_x402::Terms;
use serde::{Deserialize, Serialize};

use crate::book::{Place, Shelf};
use crate::record::{Debt, Gift, Id, Record};

const LABEL: &str = "billing.json";
/// It sorts before the records, so a backup that goes by name never has a later place than its records.
const PLACE: &str = "chain.json";
const RECORDS: &str = "records";

/// What the node that last ran here took.
#[derive(Serialize, Deserialize)]
struct Label {
    version: u8,
    deployment: DeploymentId,
    deposits: [Money; 2],
}

/// How far the chain has been read. A new disk's has no terms.
#[derive(Serialize, Deserialize)]
struct StoredPlace {
    version: u8,
    terms: Option<Terms>,
    block: u64,
}

/// A billing node's data directory.
#[derive(Clone)]
pub struct Folder(PathBuf);

impl Folder {
    /// For the node itself, which must keep the lock that this returns.
    pub(crate) fn hold(
        path: &Path,
        deployment: DeploymentId,
        deposits: [Money; 2],
    ) -> Result<(Self, File)> {
        let (folder, shown) = (Self(path.to_owned()), path.display());
        let lock = quietmeter_files::make_private_dir(&path.join(RECORDS));
        let lock = lock.and_then(|()| File::open(path.join(RECORDS)));
        let lock = lock.with_context(|| format!("cannot write in {shown}"))?;
        lock.try_lock()
            .ok()
            .with_context(|| format!("another billing node is running in {shown}"))?;
        let is_ours = !path.join(LABEL).exists() || folder.label()?.deployment == deployment;
        ensure!(is_ours, "{shown} is the billing node's of another deployment");
        if !path.join(LABEL).exists() {
            folder.write_place(None, 0)?;
        }
        let label = serde_json::to_vec(&Label { version: 1, deployment, deposits })?;
        quietmeter_files::replace(&path.join(LABEL), label)?;
        // A crash leaves drafts, which hold codes.
        for name in folder.names()?.into_iter().filter(|name| name.starts_with('.')) {
            fs::remove_file(path.join(RECORDS).join(name))?;
        }
        Ok((folder, lock))
    }

    /// For the operator's commands. The node must have run here, and may be running.
    pub fn open(path: &Path) -> Result<Self> {
        let folder = Self(path.to_owned());
        folder.label().map(|_| folder)
    }

    fn label(&self) -> Result<Label> {
        let path = self.0.join(LABEL);
        let text = fs::read(&path).with_context(|| {
            format!("{} is not the data of a billing node that has run", self.0.display())
        })?;
        let label = serde_json::from_slice(&text).ok().filter(|it: &Label| it.version == 1);
        label.with_context(|| format!("{} is damaged, or of a later release", path.display()))
    }

    /// Makes a gift that can be claimed before `until`, in seconds of Unix time.
    pub fn give(&self, amount: Money, until: u64) -> Result<Gift> {
        let [min, max] = self.label()?.deposits;
        ensure!(
            (min..=max).contains(&amount),
            "a deposit is from {min} to {max}, and so is a gift"
        );
        let gift = Gift(rand::random());
        self.put(Id::of_gift(&gift), Some(&Record::Gift { amount, until })).map(|()| gift)
    }

    pub fn debts(&self) -> Result<Vec<(Id, Debt)>> {
        let mut debts = Vec::new();
        for id in self.ids()? {
            if let Some(Record::Owed(debt)) = self.get(id)? {
                debts.push((id, debt));
            }
        }
        Ok(debts)
    }

    /// The orders and gifts that are under way, each with its amount and what it waits for.
    pub fn under_way(&self) -> Result<Vec<(Id, Money, &'static str)>> {
        let mut all = Vec::new();
        for id in self.ids()? {
            match self.get(id)? {
                Some(Record::Open(order)) => all.push((id, order.amount, "the chain")),
                Some(Record::Paid(due)) => all.push((id, due.amount, "the ledger")),
                _ => {}
            }
        }
        Ok(all)
    }

    /// Whether only this disk knows that the debt has been paid back. A running node soon tells the ledger.
    pub fn alone_knows_returned(&self, id: Id) -> Result<bool> {
        Ok(self.get(id)? == Some(Record::Returned))
    }

    /// Strikes off a debt that the operator has paid back.
    pub fn strike_off(&self, id: Id) -> Result<()> {
        ensure!(matches!(self.get(id)?, Some(Record::Owed(_))), "nothing is owed under that id");
        self.put(id, Some(&Record::Returned))
    }

    fn write_place(&self, terms: Option<Terms>, block: u64) -> Result<()> {
        let (path, place) = (self.0.join(PLACE), StoredPlace { version: 1, terms, block });
        quietmeter_files::replace(&path, serde_json::to_vec(&place)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    fn names(&self) -> Result<Vec<String>> {
        let path = self.0.join(RECORDS);
        let list =
            || fs::read_dir(&path)?.map(|it| Ok(it?.file_name().display().to_string())).collect();
        let names: std::io::Result<_> = list();
        names.with_context(|| format!("cannot list {}", path.display()))
    }

    fn path(&self, id: Id) -> PathBuf {
        self.0.join(RECORDS).join(id.to_string())
    }
}

impl Shelf for Folder {
    fn ids(&self) -> Result<Vec<Id>> {
        Ok(self.names()?.iter().filter_map(|name| name.parse().ok()).collect())
    }

    fn get(&self, id: Id) -> Result<Option<Record>> {
        let path = self.path(id);
        match fs::read(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.map_err(Into::into).and_then(|bytes| Record::from_bytes(&bytes).map(Some)),
        }
        .with_context(|| format!("cannot read {}", path.display()))
    }

    fn put(&self, id: Id, record: Option<&Record>) -> Result<()> {
        let path = self.path(id);
        match record {
            Some(record) => quietmeter_files::replace(&path, record.to_bytes()),
            None => fs::remove_file(&path).and_then(|()| quietmeter_files::sync_parent(&path)),
        }
        .with_context(|| format!("cannot write {}", path.display()))
    }

    fn place(&self, terms: &Terms) -> Result<Place> {
        let path = self.0.join(PLACE);
        let text = match fs::read(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(Place::Unknown),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let place = serde_json::from_slice(&text).ok().filter(|it: &StoredPlace| it.version == 1);
        let place = place.with_context(|| format!("{} is damaged: delete it", path.display()))?;
        Ok(match place.terms {
            None => Place::New,
            Some(own) if own == *terms => Place::At(place.block),
            Some(_) => Place::Unknown,
        })
    }

    fn put_place(&self, terms: &Terms, block: u64) -> Result<()> {
        self.write_place(Some(terms.clone()), block)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::book::Book;

    #[test]
    fn a_folder_of_version_1_opens_whole() -> Result<()> {
        let folder = Folder::open("tests/fixtures/version-1".as_ref())?;
        assert_eq!((folder.ids()?.len(), folder.debts()?.len()), (5, 1));
        assert_eq!(Book::open(folder.clone())?.live().len(), 3);
        assert!(matches!(folder.get(Id::of_gift(&Gift([1; 16])))?, Some(Record::Gift { .. })));
        for id in folder.ids()? {
            if let Some(Record::Open(order)) = folder.get(id)? {
                assert_eq!(Id::of_order(&order.signed.authorization), id);
            }
        }
        assert!(
            Record::from_bytes(br#"{"state":"gift","amount":1,"until":1,"version":3}"#).is_err()
        );
        Ok(())
    }

    #[test]
    fn only_a_disk_that_began_empty_looks_back() -> Result<()> {
        let network = quietmeter_x402::Network(1);
        let token = quietmeter_x402::Token::usdc(network).context("it is known")?;
        let terms = Terms { network, token, payee: quietmeter_x402::Account([1; 20]) };
        let home = tempfile::tempdir()?;
        let start = || -> Result<Folder> {
            let (folder, lock) =
                Folder::hold(home.path(), DeploymentId([1; 32]), [Money::ZERO; 2])?;
            lock.unlock()?;
            Ok(folder)
        };
        assert_eq!([start()?.place(&terms)?, start()?.place(&terms)?], [Place::New; 2]);
        start()?.put_place(&terms, 7)?;
        assert_eq!(start()?.place(&terms)?, Place::At(7));
        // As 0.5.0 left it.
        fs::remove_file(home.path().join(PLACE))?;
        assert_eq!(start()?.place(&terms)?, Place::Unknown);
        Ok(())
    }

    /// Known issue.
    #[test]
    #[should_panic(expected = "the gift is gone")]
    fn a_gift_outlasts_a_restore_from_before_it() {
        let (home, backup) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let hold = |it: &Path| Folder::hold(it, DeploymentId([1; 32]), [Money::ZERO, Money::MAX]);
        let (folder, _lock) = hold(home.path()).unwrap();
        for file in [LABEL, PLACE] {
            fs::copy(home.path().join(file), backup.path().join(file)).unwrap();
        }
        let gift = folder.give(Money::MAX, u64::MAX).unwrap();
        let (restored, _lock) = hold(backup.path()).unwrap();
        assert!(restored.get(Id::of_gift(&gift)).unwrap().is_some(), "the gift is gone");
    }

    #[test]
    fn one_node_of_one_deployment_holds_a_folder() -> Result<()> {
        let (home, range) = (tempfile::tempdir()?, [Money::ZERO; 2]);
        let hold = |id| Folder::hold(home.path(), DeploymentId([id; 32]), range);
        let (folder, lock) = hold(1)?;
        assert!(hold(1).is_err() && folder.give(Money::MAX, 1).is_err());
        lock.unlock()?;
        assert!(hold(2).is_err() && hold(1).is_ok());
        Ok(())
    }
}
