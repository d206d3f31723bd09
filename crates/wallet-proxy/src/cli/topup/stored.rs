//! The file `topups` in a wallet's directory. It holds no secret, and no money depends on it: a deposit to any code
//! that the wallet has made is found without it.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use quietmeter_protocol::DepositCode;
use quietmeter_wallet::Wallet;
use quietmeter_x402::Account;
use serde::{Deserialize, Serialize};

use super::standing::{Spent, Standing};
use super::{POLL, say};

const NAME: &str = "topups";
const VERSION: u64 = 1;

/// Each has at most one code that is under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Purpose {
    ByHand,
    Automatic,
    Gift,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Stored {
    pub key_file: Option<PathBuf>,
    /// One that the owner has agreed to, besides USDC.
    pub token: Option<Account>,
    codes: BTreeMap<Purpose, String>,
    pub standing: Option<Standing>,
    /// It outlasts the standing order, so that setting that anew does not lift the cap.
    pub spent: Spent,
    /// The last automatic top-up's code, and when its first spend is due.
    pub held: Option<(String, u64)>,
}

impl Stored {
    pub fn load(wallet: &Wallet) -> Result<Self> {
        let path = wallet.dir().join(NAME);
        match std::fs::read(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Self::default()),
            read => read.map_err(Into::into).and_then(|bytes| Self::parse(&bytes)),
        }
        .with_context(|| format!("cannot use {}", path.display()))
    }

    fn parse(bytes: &[u8]) -> Result<Self> {
        let json: serde_json::Value = serde_json::from_slice(bytes).unwrap_or_default();
        match (json["version"].as_u64(), Self::deserialize(&json)) {
            (Some(VERSION), Ok(stored)) => Ok(stored),
            (Some(later), _) if later > VERSION => bail!("a later release has written it"),
            _ => bail!(
                "it is damaged. Delete it, and see with `balance` whether your last top-up has arrived"
            ),
        }
    }

    /// Returns what `change` does, and what is stored now.
    pub fn change<T>(wallet: &Wallet, change: impl FnOnce(&mut Self) -> T) -> Result<(T, Self)> {
        let lock = lock_file(wallet, "")?;
        lock.lock()?;
        let (before, path) = (Self::load(wallet)?, wallet.dir().join(NAME));
        let mut after = before.clone();
        let result = change(&mut after);
        if after != before {
            let mut json = serde_json::to_value(&after).context("the key's path is not UTF-8")?;
            json["version"] = VERSION.into();
            quietmeter_files::replace(&path, format!("{json:#}\n"))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok((result, after))
    }

    /// Two commands at once would share one code, and each would report the one deposit as its own.
    pub async fn wait_for_turn(wallet: &Wallet, purpose: Purpose) -> Result<File> {
        let lock = lock_file(wallet, &format!("-{}", purpose as u8))?;
        let mut has_said = false;
        while let Err(cause) = lock.try_lock() {
            ensure!(matches!(cause, TryLockError::WouldBlock), cause);
            if !std::mem::replace(&mut has_said, true) {
                say("waiting for another command of this kind");
            }
            tokio::time::sleep(POLL / 10).await;
        }
        Ok(lock)
    }

    /// The code that is under way, and true. Or else a new one, which is saved, and false.
    pub async fn code_for(wallet: &Wallet, purpose: Purpose) -> Result<(DepositCode, bool)> {
        if let Some(code) = Self::load(wallet)?.code(purpose) {
            return Ok((code, true));
        }
        let code = wallet.deposit_code().await?;
        Self::change(wallet, |it| it.codes.insert(purpose, code.to_string()))?;
        Ok((code, false))
    }

    pub fn code(&self, purpose: Purpose) -> Option<DepositCode> {
        self.codes.get(&purpose)?.parse().ok()
    }

    pub fn forget(wallet: &Wallet, purpose: Purpose) -> Result<()> {
        Self::change(wallet, |it| it.codes.remove(&purpose)).map(drop)
    }

    pub fn holds(&self, code: &DepositCode) -> bool {
        self.codes.values().any(|held| *held == code.to_string())
    }
}

fn lock_file(wallet: &Wallet, suffix: &str) -> Result<File> {
    let path = wallet.dir().join(format!(".{NAME}{suffix}.lock"));
    quietmeter_files::open_private(&path)
        .with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_version_1_opens_whole() {
        let text = include_str!("../../../tests/fixtures/topups-1");
        let mut read = serde_json::to_value(Stored::parse(text.as_bytes()).unwrap()).unwrap();
        read["version"] = VERSION.into();
        assert_eq!(read, text.parse::<serde_json::Value>().unwrap());
        assert!(Stored::parse(&text.as_bytes()[..99]).is_err());
    }
}
