//! The files in a wallet's directory: private, checksummed, versioned, and replaced atomically.

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use crate::error::{Error, Result};

const MAGIC: &str = "quietmeter-wallet";
const VERSION: u32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Name {
    /// The secret and the deployment. `init` writes it last.
    Wallet,
    State,
    ProvingKey,
    History,
    /// The prices that the owner has accepted.
    Prices,
}

impl Name {
    fn as_str(self) -> &'static str {
        match self {
            Self::Wallet => "wallet",
            Self::State => "state",
            Self::ProvingKey => "proving-key",
            Self::History => "history",
            Self::Prices => "prices",
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Files(PathBuf);

pub(crate) fn failed(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::File { action, path: path.to_owned(), cause }
}

/// Opens a file for writing, and makes it for its owner alone if it is not there.
pub(crate) fn open_private(path: &Path) -> Result<File> {
    let mut options = OpenOptions::new();
    options.write(true).create(true).mode(0o600).open(path).map_err(failed("write", path))
}

fn make_private(path: &Path) -> Result<()> {
    let Ok(found) = fs::metadata(path) else { return Ok(()) };
    if found.mode() & 0o077 == 0 {
        return Ok(());
    }
    let private = Permissions::from_mode(found.mode() & 0o700);
    fs::set_permissions(path, private).map_err(failed("restrict access to", path))
}

impl Files {
    pub fn at(dir: &Path) -> Self {
        Self(dir.to_owned())
    }

    pub fn dir(&self) -> &Path {
        &self.0
    }

    pub fn path(&self, name: Name) -> PathBuf {
        self.0.join(name.as_str())
    }

    /// Makes the directories, and takes back any access that copying the wallet gave to others.
    pub fn prepare(&self) -> Result<()> {
        let locks = self.lock_path("");
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&locks)
            .map_err(failed("make", &locks))?;
        let files = [Name::Wallet, Name::State, Name::ProvingKey, Name::History, Name::Prices];
        let paths = files.map(|name| self.path(name));
        [&self.0, &locks].into_iter().chain(&paths).try_for_each(|path| make_private(path))
    }

    pub fn lock_path(&self, name: &str) -> PathBuf {
        self.0.join("locks").join(name)
    }

    /// Waits until no other process is changing the wallet. Dropping the file lets them go on.
    pub fn lock(&self) -> Result<File> {
        let path = self.lock_path("state");
        let file = open_private(&path)?;
        file.lock().map_err(failed("lock", &path))?;
        Ok(file)
    }

    pub fn damaged(&self, name: Name, cause: impl ToString) -> Error {
        let remedy = match name {
            Name::Wallet => "It holds the secret: put back a copy of it from a backup of any age",
            Name::State => "Restore a backup, or rebuild it with `quietmeter wallet repair`",
            Name::ProvingKey => "Fetch it again with `quietmeter wallet repair`",
            Name::History => "No money depends on it: delete it to start a new history",
            Name::Prices => "Accept today's prices with `quietmeter wallet prices --accept`",
        };
        Error::Damaged { path: self.path(name), cause: cause.to_string(), remedy }
    }

    pub fn open(&self, name: Name) -> Result<File> {
        let path = self.path(name);
        File::open(&path).map_err(|cause| match cause.kind() {
            ErrorKind::NotFound if self.path(Name::Wallet).exists() => {
                self.damaged(name, "it is missing")
            }
            ErrorKind::NotFound => Error::NoWallet(self.0.clone()),
            _ => failed("read", &path)(cause),
        })
    }

    /// The checked contents of `file`, which was opened as `name`.
    pub fn read(&self, name: Name, mut file: &File) -> Result<Zeroizing<Vec<u8>>> {
        let mut bytes = Zeroizing::new(Vec::new());
        file.read_to_end(&mut bytes).map_err(failed("read", &self.path(name)))?;
        match unwrap(name, &bytes) {
            Ok(header) => {
                bytes.drain(..header);
                Ok(bytes)
            }
            Err(Flaw::Version(version)) => Err(Error::Newer { path: self.path(name), version }),
            Err(Flaw::Damage(cause)) => Err(self.damaged(name, cause)),
        }
    }

    pub fn read_json<T: DeserializeOwned>(&self, name: Name, file: &File) -> Result<T> {
        serde_json::from_slice(&self.read(name, file)?).map_err(|cause| self.damaged(name, cause))
    }

    /// Replaces a file durably, under [`Self::lock`]. `body` is shown the new file, still empty.
    pub fn write<B: AsRef<[u8]>>(&self, name: Name, body: impl FnOnce(&File) -> B) -> Result<File> {
        // Among the locks, a half-written file is not mistaken for part of the wallet.
        let (draft, path) = (self.lock_path("draft"), self.path(name));
        // A leftover may have been copied with looser permissions, or be a backup's hard link.
        let _ = fs::remove_file(&draft);
        let mut file = open_private(&draft)?;
        let body = body(&file);
        let header = format!("{MAGIC} {VERSION} {}\n", checksum(name, VERSION, body.as_ref()));
        file.write_all(header.as_bytes())
            .and_then(|()| file.write_all(body.as_ref()))
            .and_then(|()| file.sync_data())
            .and_then(|()| fs::rename(&draft, &path))
            .and_then(|()| File::open(&self.0)?.sync_all())
            .map_err(failed("write", &path))?;
        Ok(file)
    }
}

#[derive(Debug, PartialEq, Eq)]
enum Flaw {
    Version(u32),
    Damage(&'static str),
}

fn checksum(name: Name, version: u32, body: &[u8]) -> String {
    let mut hash = blake3::Hasher::new();
    hash.update(format!("{} {version}\n", name.as_str()).as_bytes()).update(body);
    hash.finalize().to_hex().to_string()
}

/// Checks a file, and returns the length of its first line.
fn unwrap(name: Name, bytes: &[u8]) -> Result<usize, Flaw> {
    if bytes.is_empty() {
        return Err(Flaw::Damage("it is empty"));
    }
    let header = || {
        let end = bytes.iter().position(|&byte| byte == b'\n')?;
        let line = str::from_utf8(&bytes[..end]).ok()?;
        let (version, sum) = line.strip_prefix(MAGIC)?.strip_prefix(' ')?.split_once(' ')?;
        Some((end + 1, version.parse().ok()?, sum))
    };
    let (length, version, sum) =
        header().ok_or(Flaw::Damage("its first line is not a wallet's header"))?;
    // The checksum comes first, so that a flipped digit is not taken for a newer release's file.
    if sum != checksum(name, version, &bytes[length..]) {
        return Err(Flaw::Damage("its checksum does not match, so it was cut short or altered"));
    }
    if version != VERSION {
        return Err(Flaw::Version(version));
    }
    Ok(length)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    fn wrap(name: Name, version: u32, body: &[u8]) -> Vec<u8> {
        [format!("{MAGIC} {version} {}\n", checksum(name, version, body)).as_bytes(), body].concat()
    }

    proptest! {
        #![proptest_config(crate::seeded())]

        #[test]
        fn any_flip_or_cut_is_reported_as_damage(body: Vec<u8>, at: Index, bit in 0..8u8) {
            let mut file = wrap(Name::State, VERSION, &body);
            prop_assert_eq!(unwrap(Name::State, &file), Ok(file.len() - body.len()));
            let at = at.index(file.len());
            prop_assert!(matches!(unwrap(Name::State, &file[..at]), Err(Flaw::Damage(_))));
            file[at] ^= 1u8 << bit;
            prop_assert!(matches!(unwrap(Name::State, &file), Err(Flaw::Damage(_))));
        }
    }

    #[test]
    fn a_newer_format_and_a_misnamed_file_are_told_apart() {
        assert_eq!(unwrap(Name::State, &wrap(Name::State, 2, b"{}")), Err(Flaw::Version(2)));
        assert!(matches!(unwrap(Name::State, &wrap(Name::Wallet, 1, b"{}")), Err(Flaw::Damage(_))));
    }
}
