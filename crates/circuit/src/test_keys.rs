//! Keys that all the throwaway clusters of a test run share, so that each is made and checked only once.
//!
//! `QUIETMETER_TEST_KEYS` names a directory, whose file `secret` gives their trapdoors. Whoever reads that
//! can forge their proofs, and whoever writes there can pass a key off as checked. So it is off unless a
//! test runner sets it, and `provision` never founds a cluster with them. It saves a cluster with one
//! wallet 2 to 4 s of CPU. See journal/one-queue-for-every-test.md.

use std::fs;
use std::path::PathBuf;

use quietmeter_protocol::Element;
use quietmeter_protocol::notes::Stream;
use quietmeter_verifier::VerifyingKey;

use crate::tree::{TreeKey, TreeStatement};
use crate::{KeyError, Trapdoor};

const DIRECTORY: &str = "QUIETMETER_TEST_KEYS";
const FIRST: &str = "generation 0";

impl Trapdoor {
    /// For generation 0 of a cluster that will be thrown away: the one that a test run shares, if any.
    pub fn of_test_run() -> Option<Self> {
        Shelf::of_test_run()?.trapdoor(FIRST)
    }

    /// For the later setup with this `label`, but only if [`Self::of_test_run`] made the `first` verifying key.
    pub fn of_test_run_after(first: &[u8], label: &str) -> Option<Self> {
        Shelf::of_test_run()?.trapdoor_after(first, label)
    }
}

/// A file that cannot be read or written there only costs the time that it would have saved.
pub(crate) struct Shelf(PathBuf);

impl Shelf {
    pub fn of_test_run() -> Option<Self> {
        // A page has no files, and need not download the code that reads them.
        cfg!(unix).then(|| std::env::var_os(DIRECTORY))?.map(PathBuf::from).map(Self)
    }

    /// It leaves a mark, by which [`Self::key`] knows that other clusters will want its keys too.
    fn trapdoor(&self, label: &str) -> Option<Trapdoor> {
        let secret = fs::read(self.0.join("secret")).ok()?;
        let mut stream = Stream::of("test trapdoor", &[&secret, label.as_bytes()]);
        let part = |_| quietmeter_credit::to_scalar(Element::truncating(stream.bytes()));
        let [tau, alpha, beta, gamma, delta] = std::array::from_fn(part);
        let trapdoor = Trapdoor { tau, alpha, beta, gamma, delta };
        self.put(&fingerprint(&trapdoor), &[]);
        Some(trapdoor)
    }

    fn trapdoor_after(&self, first: &[u8], label: &str) -> Option<Trapdoor> {
        let name = format!("{}-member.verifying", fingerprint(&self.trapdoor(FIRST)?));
        let shared = fs::read(self.0.join(name)).ok().filter(|it| !it.is_empty())?;
        first.windows(shared.len()).any(|it| it == shared).then(|| self.trapdoor(label))?
    }

    /// What `make` returns, which is the key of `statement` under `trapdoor`.
    pub fn key(
        &self,
        statement: TreeStatement,
        trapdoor: &Trapdoor,
        make: impl FnOnce() -> TreeKey,
    ) -> TreeKey {
        let mark = fingerprint(trapdoor);
        let Some(name) = name(statement).filter(|_| self.0.join(&mark).exists()) else {
            return make();
        };
        let name = format!("{mark}-{name}");
        let (proving, verifying) = (format!("{name}.proving"), format!("{name}.verifying"));
        let read = || {
            let verifying =
                VerifyingKey::from_bytes(&fs::read(self.0.join(&verifying)).ok()?).ok()?;
            TreeKey::from_bytes(statement, &verifying, &fs::read(self.0.join(&proving)).ok()?).ok()
        };
        read().unwrap_or_else(|| {
            let key = make();
            self.put(&proving, &key.to_bytes());
            self.put(&verifying, &key.verifying_key().to_bytes());
            key
        })
    }

    /// What `check` says of `key`. Only a pass is remembered, and only for the very same bytes.
    pub fn verdict(
        &self,
        statement: TreeStatement,
        key: &TreeKey,
        check: impl FnOnce() -> Result<(), KeyError>,
    ) -> Result<(), KeyError> {
        let Some(name) = name(statement) else { return check() };
        let hash = hash(&[&key.verifying_key().to_bytes(), &key.to_bytes()]);
        let mark = format!("{hash}-{name}.checked");
        if self.0.join(&mark).exists() {
            return Ok(());
        }
        check().inspect(|()| self.put(&mark, &[]))
    }

    /// Others see all of the file, or none.
    fn put(&self, name: &str, bytes: &[u8]) {
        let draft = self.0.join(format!("draft-{}", getrandom::u64().unwrap_or_default()));
        let _ = fs::write(&draft, bytes).and_then(|()| fs::rename(&draft, self.0.join(name)));
    }
}

fn hash(parts: &[&[u8]]) -> String {
    let mut stream = Stream::of("test keys", parts);
    let [high, low] = [stream.bytes(), stream.bytes()].map(u128::from_be_bytes);
    format!("{high:032x}{low:032x}")
}

fn fingerprint(trapdoor: &Trapdoor) -> String {
    hash(&[&trapdoor.derive(b"test keys").to_bytes_le()])
}

/// A bridge's key depends on a cluster's own refund key too.
fn name(statement: TreeStatement) -> Option<&'static str> {
    match statement {
        TreeStatement::Member => Some("member"),
        TreeStatement::Deposit => Some("deposit"),
        TreeStatement::Gate => Some("gate"),
        TreeStatement::Bridge(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBER: TreeStatement = TreeStatement::Member;

    #[test]
    fn only_the_shared_key_is_kept_and_only_its_own_bytes_count_as_checked() {
        let directory = tempfile::tempdir().unwrap();
        let shelf = Shelf(directory.path().into());
        assert!(shelf.trapdoor(FIRST).is_none());
        shelf.put("secret", b"any bytes");
        let (shared, other) = (shelf.trapdoor(FIRST).unwrap(), Trapdoor::random());
        let key = |trapdoor| shelf.key(MEMBER, trapdoor, || TreeKey::set_up(MEMBER, trapdoor));
        let (made, others) = (key(&shared), key(&other));
        let kept = shelf.key(MEMBER, &shared, || panic!("it was made again"));
        assert!(kept.to_bytes() == made.to_bytes() && kept.to_bytes() != others.to_bytes());

        let after =
            |key: &TreeKey, label| shelf.trapdoor_after(&key.verifying_key().to_bytes(), label);
        let [one, two] = ["1", "2"].map(|label| after(&made, label).unwrap().tau);
        assert!(one != two && one != shared.tau && after(&others, "1").is_none());

        let passes =
            |statement, key| shelf.verdict(statement, key, || Err(KeyError::Point)).is_ok();
        assert!(!passes(MEMBER, &kept) && !passes(MEMBER, &kept));
        shelf.verdict(MEMBER, &kept, || kept.check()).unwrap();
        let mixed = TreeKey::from_bytes(MEMBER, others.verifying_key(), &made.to_bytes()).unwrap();
        assert!(passes(MEMBER, &made) && !passes(TreeStatement::Deposit, &made));
        assert!(!passes(MEMBER, &others) && !passes(MEMBER, &mixed));
    }
}
