//! What the wallet uses of `quietmeter-files`. The store is private as a whole, and has no links.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use super::fs::{File, FileExt};

/// The next contents of a file.
pub(crate) struct Draft(File);

impl Draft {
    pub fn of(path: &Path) -> io::Result<Self> {
        File::draft(path).map(Self)
    }

    pub fn remove_leftovers(_: &Path) -> io::Result<()> {
        Ok(())
    }

    pub fn file(&self) -> &File {
        &self.0
    }

    pub fn replace(self) -> io::Result<File> {
        self.0.sync_data()?;
        self.0.put_in_place();
        Ok(self.0)
    }
}

pub(crate) fn make_private_dir(_: &Path) -> io::Result<()> {
    Ok(())
}

pub(crate) use make_private_dir as restrict;

pub(crate) fn resolve(path: &Path) -> io::Result<PathBuf> {
    Ok(path.into())
}

pub(crate) fn open_private(path: &Path) -> io::Result<File> {
    File::open_or_make(path)
}

pub(crate) fn replace(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    let draft = Draft::of(path)?;
    draft.0.write_all_at(contents.as_ref(), 0)?;
    draft.replace().map(drop)
}

pub(crate) fn create(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    match File::open(path) {
        Ok(_) => Err(ErrorKind::AlreadyExists.into()),
        Err(_) => replace(path, contents),
    }
}
