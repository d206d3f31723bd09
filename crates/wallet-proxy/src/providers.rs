//! The wallets that `wallet add` keeps in `providers/` of the main one's directory, and the models pinned to them.
//!
//! Each is a whole wallet, with a secret and connections of its own. This is read anew at each use, so that a
//! running proxy never sends a new provider's calls to the old one.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, ensure};
use quietmeter_wallet::Wallet;
use serde::{Deserialize, Serialize};

/// What the wallet in the directory itself is called.
const DEFAULT: &str = "default";
const NAME_BYTES: usize = 32;
/// The paths that SDKs ask for begin with these.
const TAKEN: &str = "v1 quietmeter audio batches chat completions containers conversations embeddings files \
    images mcp messages models moderations realtime responses uploads videos";
const PINS_VERSION: u32 = 1;

/// What the owner calls a provider. It is safe in a path of either kind.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(String);

impl Name {
    pub fn if_added(&self) -> Option<String> {
        (!self.is_default()).then(|| self.0.clone())
    }

    pub fn is_default(&self) -> bool {
        self.0 == DEFAULT
    }
}

impl Default for Name {
    fn default() -> Self {
        Self(DEFAULT.into())
    }
}

impl std::fmt::Display for Name {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.pad(&self.0)
    }
}

impl FromStr for Name {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_fit = |it: u8| it.is_ascii_lowercase() || it.is_ascii_digit() || it == b'-';
        if !(1..=NAME_BYTES).contains(&text.len()) || !text.bytes().all(is_fit) {
            Err(format!(
                "a provider's name has up to {NAME_BYTES} small letters, digits and hyphens"
            ))
        } else if TAKEN.split(' ').any(|it| it == text) {
            Err(format!("apps' own paths begin with /{text}, so choose another name"))
        } else {
            Ok(Self(text.into()))
        }
    }
}

impl TryFrom<String> for Name {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

#[derive(Serialize, Deserialize)]
struct Pins {
    version: u32,
    models: BTreeMap<String, Name>,
}

#[derive(Clone)]
pub struct Providers {
    main: PathBuf,
    folder: PathBuf,
}

/// What a proxy pays from. There is at least one.
#[derive(Clone)]
pub struct Wallets {
    pub open: Vec<(Name, Wallet)>,
    /// If requests may name one.
    pub providers: Option<Providers>,
}

impl Wallets {
    pub fn only(wallet: Wallet) -> Self {
        Self { open: vec![(Name::default(), wallet)], providers: None }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Wallet> {
        self.open.iter().map(|(_, wallet)| wallet)
    }
}

impl Providers {
    pub fn at(dir: &Path) -> Self {
        Self { main: dir.into(), folder: dir.join("providers") }
    }

    pub fn dir_of(&self, name: &Name) -> PathBuf {
        if name.is_default() { self.main.clone() } else { self.folder.join(&name.0) }
    }

    pub fn may_be_several(&self) -> bool {
        self.folder.exists()
    }

    /// A wallet that is damaged counts too.
    pub fn has(&self, name: &Name) -> bool {
        ["wallet", "state"].iter().any(|file| self.dir_of(name).join(file).exists())
    }

    /// Those that have been added, in order.
    fn added(&self) -> anyhow::Result<Vec<Name>> {
        if !self.may_be_several() {
            return Ok(Vec::new());
        }
        let entries = fs::read_dir(&self.folder);
        let entries = entries.with_context(|| format!("cannot list {}", self.folder.display()))?;
        let names = entries.flatten().filter_map(|it| it.file_name().to_str()?.parse().ok());
        let mut names = Vec::from_iter(names.filter(|it: &Name| !it.is_default() && self.has(it)));
        names.sort();
        Ok(names)
    }

    /// The main one first. With no wallet at all it is that one, whose opening then says what to do.
    fn all(&self) -> anyhow::Result<Vec<Name>> {
        let added = self.added()?;
        let main = Some(Name::default()).filter(|it| added.is_empty() || self.has(it));
        Ok(main.into_iter().chain(added).collect())
    }

    /// The `chosen` one, or else all.
    pub fn among(&self, chosen: Option<Name>) -> anyhow::Result<Vec<Name>> {
        chosen.map_or_else(|| self.all(), |it| Ok(vec![it]))
    }

    /// Fails unless it is one of all.
    pub fn expect(&self, name: Name) -> anyhow::Result<Name> {
        let all = self.all()?;
        let listed =
            Vec::from_iter(all.iter().filter(|it| self.has(it)).map(|it| &*it.0)).join(", ");
        ensure!(
            all.contains(&name),
            match name.is_default() {
                true => format!("say which wallet with --provider NAME. There are: {listed}"),
                false if listed.is_empty() =>
                    format!("there is no provider {name}. `quietmeter wallet add` adds one"),
                false => format!("there is no provider {name}. There are: {listed}"),
            }
        );
        Ok(name)
    }

    /// No provider can have this name.
    fn pins_path(&self) -> PathBuf {
        self.folder.join("pins.json")
    }

    /// The provider of each model that is named without one.
    pub fn pins(&self) -> anyhow::Result<BTreeMap<String, Name>> {
        let read = || {
            let pins: Pins = match fs::read(self.pins_path()) {
                Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(BTreeMap::new()),
                json => serde_json::from_slice(&json?)?,
            };
            ensure!(pins.version == PINS_VERSION, "a later release has written it");
            Ok(pins.models)
        };
        read().with_context(|| format!("cannot read {}", self.pins_path().display()))
    }

    /// Pinning it to the main wallet takes a pin off.
    pub fn pin(&self, model: &str, name: &Name) -> anyhow::Result<()> {
        ensure!(!model.trim().is_empty(), "name a model");
        if !name.is_default() {
            self.expect(name.clone())?;
        }
        if !self.may_be_several() {
            return Ok(());
        }
        let lock = File::open(&self.folder)?;
        lock.lock()?;
        let mut models = self.pins()?;
        models.insert(model.into(), name.clone());
        models.retain(|_, it| !it.is_default());
        let json = serde_json::to_vec_pretty(&Pins { version: PINS_VERSION, models })?;
        quietmeter_files::replace(&self.pins_path(), json)
            .with_context(|| format!("cannot write {}", self.pins_path().display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pins_of_version_1_are_read() -> anyhow::Result<()> {
        let home = tempfile::tempdir()?;
        let providers = Providers::at(home.path());
        fs::create_dir(&providers.folder)?;
        fs::write(providers.pins_path(), r#"{"version": 1, "models": {"sim": "acme"}}"#)?;
        assert_eq!(providers.pins()?["sim"].to_string(), "acme");
        Ok(())
    }
}
