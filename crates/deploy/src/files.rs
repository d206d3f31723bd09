//! Reading and writing settings, with errors that name the file.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;

pub fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_text(path: &Path) -> Result<String> {
    let text = String::from_utf8(read(path)?)
        .with_context(|| format!("{} is not UTF-8: save it in that encoding", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// For a file that means nothing when empty, such as a key or a certificate.
pub fn read_filled(path: &Path) -> Result<String> {
    let text = read_text(path)?;
    ensure!(!text.trim().is_empty(), "{} is empty", path.display());
    Ok(text)
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_slice(&read(path)?).with_context(|| format!("{} is damaged", path.display()))
}

pub(crate) fn parse_toml<T: DeserializeOwned>(text: &str, path: &Path) -> Result<T> {
    toml::from_str(text).with_context(|| format!("{} has a wrong setting", path.display()))
}

/// Replaces `path` durably and all at once, so a running node never reads half a file. The file and
/// any directory made for it are the owner's alone.
pub fn write(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    if fs::read(path).is_ok_and(|present| present == contents.as_ref()) {
        return Ok(());
    }
    in_own_directory(path, || quietmeter_files::replace(path, contents))
}

/// As [`write()`], but fails if the file exists.
pub fn create(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    in_own_directory(path, || quietmeter_files::create(path, contents))
}

fn in_own_directory(path: &Path, write: impl FnOnce() -> std::io::Result<()>) -> Result<()> {
    let directory = path.parent().expect("a file's path has a parent");
    let written = quietmeter_files::make_private_dir(directory).and_then(|()| write());
    written.with_context(|| format!("cannot write {}", path.display()))
}

/// Deletes those of `names` that exist, and then the directory if that has emptied it. Whatever else
/// an operator keeps there, such as a node's data, stays.
pub(crate) fn remove<'a>(directory: &Path, names: impl IntoIterator<Item = &'a str>) -> Result<()> {
    for path in names.into_iter().map(|name| directory.join(name)) {
        if let Err(cause) = fs::remove_file(&path)
            && cause.kind() != ErrorKind::NotFound
        {
            return Err(cause).with_context(|| format!("cannot delete {}", path.display()));
        }
    }
    let _ = fs::remove_dir(directory);
    Ok(())
}

/// Links are left out, since one may be another name for a directory that is in use.
pub(crate) fn subdirectories(directory: &Path) -> Result<Vec<PathBuf>> {
    if !directory.exists() {
        return Ok(Vec::new());
    }
    let list = || fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect();
    let paths: std::io::Result<Vec<_>> = list();
    let mut paths = paths.with_context(|| format!("cannot list {}", directory.display()))?;
    paths.retain(|path| path.is_dir() && !path.is_symlink());
    paths.sort();
    Ok(paths)
}
