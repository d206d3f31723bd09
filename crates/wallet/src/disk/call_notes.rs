//! A file for each paid call whose app is waiting at a proxy. It is not synced, since it need only
//! outlast the process.

use std::fs::{self, DirEntry};
use std::io::Write;
use std::path::{Path, PathBuf};

use quietmeter_protocol::Element;

use super::files::{Files, failed, open_private};
use crate::error::Result;
use crate::limits;

const PREFIX: &str = "call-";

pub fn write(files: &Files, likeness: Element, digest: Element) -> Option<PathBuf> {
    let path = files.lock_path(&format!("{PREFIX}{:032x}", rand::random::<u128>()));
    let _ = open_private(&path).ok()?.write_all(format!("{likeness} {digest}").as_bytes());
    Some(path)
}

pub fn mark_answered(path: &Path) {
    if let Ok(mut file) = fs::OpenOptions::new().append(true).open(path) {
        let _ = file.write_all(b" answered");
    }
}

/// Marks one call with this digest as answered, if its app was still waiting.
pub fn mark_charged(files: &Files, digest: Element) {
    let is_its =
        |path: &PathBuf| Entry::read(path).is_some_and(|it| it.digest == digest && !it.is_answered);
    if let Some(path) = recent(files).into_iter().flatten().find(is_its) {
        mark_answered(&path);
    }
}

/// Whether no app is expected to repeat a call with this digest, however old.
pub fn are_gone(files: &Files, digest: Element) -> bool {
    let is_its = |file: DirEntry| Entry::read(&file.path()).is_some_and(|it| it.digest == digest);
    all(files).is_ok_and(|mut all| !all.any(is_its))
}

pub struct Entry {
    /// Of the app's request.
    pub likeness: Element,
    /// Of the request as it was paid for.
    pub digest: Element,
    pub is_answered: bool,
}

impl Entry {
    pub fn read(path: &Path) -> Option<Self> {
        let text = fs::read_to_string(path).ok()?;
        let mut words = text.split(' ');
        let (likeness, digest) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        Some(Self { likeness, digest, is_answered: words.next().is_some() })
    }
}

fn all(files: &Files) -> Result<impl Iterator<Item = DirEntry>> {
    let dir = files.lock_path("");
    let all = fs::read_dir(&dir).map_err(failed("list", &dir))?.flatten();
    Ok(all.filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX)))
}

/// The recent files of all proxies. Older ones are deleted.
pub fn recent(files: &Files) -> Result<Vec<PathBuf>> {
    let mut recent = Vec::new();
    for file in all(files)? {
        let age =
            file.metadata().and_then(|it| it.modified()).ok().and_then(|at| at.elapsed().ok());
        match age.is_some_and(|age| age < limits::DOUBT_MEMORY) {
            true => recent.push(file.path()),
            false => _ = fs::remove_file(file.path()),
        }
    }
    Ok(recent)
}
