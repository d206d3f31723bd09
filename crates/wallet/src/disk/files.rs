//! The files in a wallet's directory: private, checked when read, and replaced atomically.

use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use quietmeter_protocol::{Generation, Statement};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::stored::envelope::{self, Contents, Flaw, Owner};
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use crate::platform::fs::{self, File};
use crate::platform::private::{self, Draft, make_private_dir, resolve, restrict};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Name {
    /// The secret and the deployment. `init` writes it after all that a wallet needs.
    Wallet,
    /// All of `Wallet` but the secret, to rebuild that file around what is left of it.
    Public,
    State,
    /// A second copy of `State`.
    Spare,
    ProvingKey,
    /// The proving key of a generation after 0.
    Key(Generation, Statement),
    /// One of any generation that WebAssembly has passed. That check is lighter, and such a key could tag the
    /// proofs of an earlier release (N12). So it has a name and a kind that none of those reads.
    WebKey(Generation, Statement),
    /// The chain that announces those generations.
    Notices,
    History,
    /// The prices that the owner has accepted.
    Prices,
    /// Commitments that would take a while to work out again.
    CodeCache,
    /// The last proof that the wallet has a deposit under some root, likewise.
    TreeProof,
}

impl Name {
    /// All but the later generations' keys.
    pub const ALL: [Self; 11] = [
        Self::Wallet,
        Self::Public,
        Self::State,
        Self::Spare,
        Self::ProvingKey,
        Self::WebKey(0, Statement::Spend),
        Self::Notices,
        Self::History,
        Self::Prices,
        Self::CodeCache,
        Self::TreeProof,
    ];

    /// Where a key belongs that this build has checked.
    pub fn of_new_key(generation: Generation, statement: Statement) -> Self {
        match cfg!(target_family = "wasm") {
            true => Self::WebKey(generation, statement),
            false => Self::of_fully_checked_key(generation, statement),
        }
    }

    pub fn of_fully_checked_key(generation: Generation, statement: Statement) -> Self {
        if generation == 0 { Self::ProvingKey } else { Self::Key(generation, statement) }
    }

    /// What the file holds. For all but the spare and later keys, that is its name.
    pub fn kind(self) -> &'static str {
        match self {
            Self::Wallet => "wallet",
            Self::Public => "wallet.public",
            Self::State | Self::Spare => "state",
            Self::ProvingKey | Self::Key(_, Statement::Spend) => "proving-key",
            Self::Key(_, Statement::Bridge) => "bridge-key",
            Self::WebKey(_, Statement::Spend) => "proving-key-web",
            Self::WebKey(_, Statement::Bridge) => "bridge-key-web",
            Self::Notices => "notices",
            Self::History => "history",
            Self::Prices => "prices",
            Self::CodeCache => "code-cache",
            Self::TreeProof => "tree-proof",
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Files {
    dir: PathBuf,
    /// Unknown until the secret has been read.
    owner: Option<Owner>,
}

pub(crate) fn failed(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::File { action, path: path.to_owned(), cause }
}

/// Opens a file to write in place, and makes it for its owner alone if it is not there.
pub(crate) fn open_private(path: &Path) -> Result<File> {
    private::open_private(path).map_err(failed("write", path))
}

impl Files {
    /// Files that can be read whoever's they are, and not written.
    pub fn at(dir: &Path) -> Self {
        Self { dir: dir.to_owned(), owner: None }
    }

    /// The same files, of which any that name another owner are refused.
    pub fn of(&self, owner: Owner) -> Self {
        Self { dir: self.dir.clone(), owner: Some(owner) }
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn owner(&self) -> &Owner {
        self.owner.as_ref().expect("only a wallet whose secret is known writes files")
    }

    pub fn path(&self, name: Name) -> PathBuf {
        match name {
            Name::Spare => self.beside(Name::State, "spare"),
            Name::Key(generation, _) | Name::WebKey(generation, _) => {
                self.dir.join(format!("{}-{generation}", name.kind()))
            }
            _ => self.dir.join(name.kind()),
        }
    }

    /// Where to read a key from. An earlier release may have left it, with a full check.
    pub fn of_key(&self, generation: Generation, statement: Statement) -> Name {
        Some(Name::of_new_key(generation, statement))
            .filter(|name| self.has(*name))
            .unwrap_or(Name::of_fully_checked_key(generation, statement))
    }

    /// A copy of a file that is a link, say into an encrypted drive, belongs on that drive.
    pub fn beside(&self, name: Name, suffix: &str) -> PathBuf {
        let path = self.path(name);
        resolve(&path).unwrap_or(path).with_added_extension(suffix)
    }

    /// True also of a link that leads nowhere.
    pub fn has(&self, name: Name) -> bool {
        fs::symlink_metadata(self.path(name)).is_ok()
    }

    /// Makes the directories, and takes back any access that copying the wallet gave to others.
    pub fn prepare(&self) -> Result<()> {
        let locks = self.lock_path("");
        for dir in [&self.dir, &locks] {
            make_private_dir(dir).map_err(failed("make", dir))?;
            restrict(dir).map_err(failed("restrict access to", dir))?;
        }
        let mut paths = Name::ALL.into_iter().map(|name| self.path(name));
        paths.try_for_each(|path| restrict(&path).map_err(failed("restrict access to", &path)))
    }

    /// Deletes what killed processes left half written. Call while the state is locked.
    pub fn sweep(&self) {
        for name in Name::ALL {
            let _ = Draft::remove_leftovers(&self.path(name));
        }
    }

    /// The locks lie beside the state itself, since two directories may have links to one state.
    pub fn lock_path(&self, name: &str) -> PathBuf {
        self.beside(Name::State, "").with_file_name("locks").join(name)
    }

    /// The files among the locks whose names start with `prefix`, each with the rest of its name.
    pub fn beside_the_locks(&self, prefix: &str) -> impl Iterator<Item = (String, PathBuf)> {
        let all = fs::read_dir(self.lock_path("")).into_iter().flatten().flatten();
        all.filter_map(move |it| {
            Some((it.file_name().to_str()?.strip_prefix(prefix)?.into(), it.path()))
        })
    }

    pub fn damaged(&self, name: Name, cause: impl ToString) -> Error {
        let remedy = match name {
            _ if cfg!(target_family = "wasm") => "Remove the wallet, and recover it from its words",
            Name::Wallet => {
                "It holds the secret. Try `quietmeter wallet repair`, or put back a copy of it from \
                 a backup of any age"
            }
            Name::ProvingKey => "Fetch it again with `quietmeter wallet repair`",
            Name::History => "No money depends on it: `quietmeter wallet repair` starts a new one",
            Name::Prices => "Accept today's prices with `quietmeter wallet prices --accept`",
            _ => "Run `quietmeter wallet repair`, which goes on from the best copy that is left",
        };
        Error::Damaged { path: self.path(name), cause: cause.to_string(), remedy }
    }

    pub fn open(&self, name: Name) -> Result<File> {
        let path = self.path(name);
        resolve(&path).and_then(File::open).map_err(|cause| match cause.kind() {
            ErrorKind::NotFound if name != Name::Wallet => self.damaged(name, "it is missing"),
            ErrorKind::NotFound if self.has(Name::State) => Error::NoSecret(path.clone()),
            ErrorKind::NotFound => Error::NoWallet(self.dir.clone()),
            _ => failed("read", &path)(cause),
        })
    }

    /// All of `file`, which was opened as `name`, unchecked.
    pub fn bytes(&self, name: Name, mut file: &File) -> Result<Zeroizing<Vec<u8>>> {
        let mut bytes = Zeroizing::new(Vec::new());
        // A bad sector is damage like any other.
        let unreadable = |cause| self.damaged(name, format!("it cannot be read ({cause})"));
        file.read_to_end(&mut bytes).map_err(unreadable)?;
        Ok(bytes)
    }

    /// The checked contents of `file`, which was opened as `name`.
    pub fn read(&self, name: Name, file: &File) -> Result<Contents> {
        match envelope::unwrap(name.kind(), &self.bytes(name, file)?) {
            Ok(contents) => self.if_own(name, contents),
            Err(Flaw::Version(version)) => Err(Error::Newer { path: self.path(name), version }),
            Err(Flaw::Damage(cause)) => Err(self.damaged(name, cause)),
        }
    }

    pub fn if_own(&self, name: Name, contents: Contents) -> Result<Contents> {
        match (&self.owner, &contents.owner) {
            // A proving key is the deployment's, which names it by its hash.
            (Some(own), Some(named))
                if own != named && !matches!(name, Name::ProvingKey | Name::WebKey(0, _)) =>
            {
                Err(Error::Foreign(self.path(name)))
            }
            _ => Ok(contents),
        }
    }

    pub fn load(&self, name: Name) -> Result<Contents> {
        self.read(name, &self.open(name)?)
    }

    pub fn parse<T: DeserializeOwned>(&self, name: Name, contents: &Contents) -> Result<T> {
        serde_json::from_slice(&contents.body).map_err(|cause| self.damaged(name, cause))
    }

    /// Replaces a file durably, while the state is locked. `body` is shown the new file, still empty.
    pub fn write<B: AsRef<[u8]>>(&self, name: Name, body: impl FnOnce(&File) -> B) -> Result<File> {
        let path = self.path(name);
        let replace = |draft: Draft| {
            let wrapped = envelope::wrap(name.kind(), self.owner(), body(draft.file()).as_ref());
            draft.file().write_all(&wrapped)?;
            draft.replace()
        };
        Draft::of(&path).and_then(replace).map_err(failed("write", &path))
    }

    /// Where [`Self::keep`] puts one version of a file after another.
    pub fn kept_paths(&self, name: Name) -> impl Iterator<Item = PathBuf> {
        let name = if name == Name::Spare { Name::State } else { name };
        (1..).map(move |number: u64| self.beside(name, &format!("kept-{number}")))
    }

    /// Keeps what a file holds under another name, before it is replaced. `None` if it holds nothing.
    pub fn keep(&self, name: Name) -> Result<Option<PathBuf>> {
        let path = self.path(name);
        if !self.has(name) || fs::metadata(&path).is_ok_and(|found| found.len() == 0) {
            return Ok(None);
        }
        let free = self.kept_paths(name).find(|kept| fs::symlink_metadata(kept).is_err());
        let kept = free.expect("the names never run out");
        match self.bytes(name, &self.open(name)?) {
            Ok(bytes) => private::create(&kept, bytes),
            Err(_) => fs::rename(&path, &kept),
        }
        .map_err(failed("keep a copy of", &path))?;
        Ok(Some(kept))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Releases before the lighter check read only the names of fully checked keys, as this one still does.
    #[test]
    fn a_downgrade_finds_no_key_that_only_webassembly_has_checked_even_if_it_is_renamed() {
        let dir = tempfile::tempdir().unwrap();
        let files = Files::at(dir.path()).of(Owner::of(&quietmeter_credit::WalletSecret::random()));
        for (generation, statement, earlier) in [
            (0, Statement::Spend, "proving-key"),
            (1, Statement::Spend, "proving-key-1"),
            (1, Statement::Bridge, "bridge-key-1"),
        ] {
            let light = Name::WebKey(generation, statement);
            let full = Name::of_fully_checked_key(generation, statement);
            files.write(light, |_| b"a key").unwrap();
            assert!(files.load(light).is_ok() && files.path(full).ends_with(earlier));
            assert!(files.of_key(generation, statement) == full && !files.has(full));
            fs::rename(files.path(light), files.path(full)).unwrap();
            assert!(matches!(files.load(full), Err(Error::Damaged { .. })));
        }
    }
}
