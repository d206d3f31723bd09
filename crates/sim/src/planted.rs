//! Plants each bug of `planted.toml` in a scratch copy of the source, and sees it caught.
//!
//! The bugs are kept as edits so that production code has no switch that could turn one on.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

const SEEDS: &str = "0..40000";
const ROLLBACK_SEEDS: &str = "1000000000..1000001500";
const HOME_SEEDS: &str = "2000000000..2000003000";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bug {
    pub name: String,
    /// Relative to `crates/`.
    file: String,
    /// Must occur exactly once.
    find: String,
    replace: String,
    caught_by: Vec<Catcher>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Catcher {
    Sim,
    /// The seeds that have the whole ledger.
    Rollbacks,
    /// Those that have homes.
    Homes,
    Model,
    /// The scripted schedules in this crate's tests.
    Scenes,
    /// The shard map's tests of a restore.
    Restores,
}

pub fn bugs() -> Vec<Bug> {
    #[derive(Deserialize)]
    struct List {
        bug: Vec<Bug>,
    }
    toml::from_str::<List>(include_str!("../planted.toml")).expect("a test parses the list").bug
}

impl Bug {
    /// The file's text as it is and with the bug.
    pub fn plant(&self, crates: &Path) -> Result<(String, String)> {
        let sound = fs::read_to_string(crates.join(&self.file))
            .with_context(|| format!("reading {}", self.file))?;
        let places = sound.matches(&self.find).count();
        ensure!(places == 1, "the bug `{}` fits {} in {places} places", self.name, self.file);
        let broken = sound.replace(&self.find, &self.replace);
        Ok((sound, broken))
    }
}

impl Catcher {
    fn arguments(self) -> Vec<&'static str> {
        let run = ["run", "--quiet", "--package", "quietmeter-sim", "--"];
        match self {
            Self::Sim => [&run[..], &["sim", "--fail-fast", "--seeds", SEEDS]].concat(),
            Self::Rollbacks => {
                [&run[..], &["sim", "--fail-fast", "--seeds", ROLLBACK_SEEDS]].concat()
            }
            Self::Homes => [&run[..], &["sim", "--fail-fast", "--seeds", HOME_SEEDS]].concat(),
            Self::Model => [&run[..], &["model"]].concat(),
            Self::Scenes => vec!["test", "--package", "quietmeter-sim", "--test", "scenes"],
            Self::Restores => vec!["test", "--package", "quietmeter-shardmap", "--test", "restore"],
        }
    }

    /// What it found. A copy that fails to build has caught nothing.
    fn run(self, scratch: &Path) -> Result<Option<String>> {
        let Output { status, stdout, stderr } = Command::new("cargo")
            .args(self.arguments())
            .current_dir(scratch)
            .env("CARGO_TARGET_DIR", scratch.join("target"))
            .output()
            .context("running cargo")?;
        let stdout = String::from_utf8_lossy(&stdout);
        let is_finding = |line: &&str| {
            line.starts_with("seed ")
                || line.starts_with("broken: ")
                || line.ends_with("... FAILED")
        };
        match stdout.lines().find(is_finding) {
            Some(finding) => {
                Ok(finding.split(", by [").next().map(|text| text.chars().take(100).collect()))
            }
            None if status.success() => Ok(None),
            None => bail!("{self:?} did not run:\n{stdout}{}", String::from_utf8_lossy(&stderr)),
        }
    }
}

/// Fails unless each bug is caught by everything that is listed as catching it.
pub fn run(source: &Path, filter: &str) -> Result<()> {
    let mut bugs = bugs();
    bugs.retain(|bug| bug.name.contains(filter));
    ensure!(!bugs.is_empty(), "no bug has `{filter}` in its name");
    let scratch = tempfile::tempdir()?;
    let (scratch, crates) = (scratch.path(), scratch.path().join("crates"));
    for path in ["crates", "Cargo.toml", "Cargo.lock"] {
        copy(&source.join(path), &scratch.join(path))
            .with_context(|| format!("copying {path}: is {} a checkout?", source.display()))?;
    }
    eprintln!("checking that the copy passes with no bug in it");
    for catcher in [Catcher::Scenes, Catcher::Restores, Catcher::Model] {
        if let Some(finding) = catcher.run(scratch)? {
            bail!("{catcher:?} fails with no bug planted: {finding}");
        }
    }
    let mut missed = 0;
    for bug in &bugs {
        let (sound, broken) = bug.plant(&crates)?;
        fs::write(crates.join(&bug.file), broken)?;
        println!("{}", bug.name);
        for catcher in &bug.caught_by {
            let finding = catcher.run(scratch).with_context(|| bug.name.clone())?;
            missed += usize::from(finding.is_none());
            println!("    {catcher:?}: {}", finding.as_deref().unwrap_or("MISSED"));
        }
        fs::write(crates.join(&bug.file), sound)?;
    }
    println!("{} bugs planted, {missed} misses", bugs.len());
    ensure!(missed == 0, "a planted bug was missed");
    Ok(())
}

fn copy(from: &Path, to: &Path) -> std::io::Result<()> {
    if !from.is_dir() {
        return fs::copy(from, to).map(drop);
    }
    fs::create_dir_all(to)?;
    fs::read_dir(from)?.try_for_each(|entry| {
        let name = entry?.file_name();
        copy(&from.join(&name), &to.join(&name))
    })
}
