//! Generations of the refund key on a cluster of real processes (K1 to K6).

use crate::common;
mod note_spender;
mod note_thief;
mod notes;
mod operator;
mod spender;
mod store_thief;
mod thief;

use anyhow::{Result, ensure};
use quietmeter_lab::Testbed;
use tokio::process::Command;

/// Runs a command on the cluster. Returns all that it printed, as an error if it failed.
async fn quietmeter(testbed: &Testbed, words: &[&str]) -> Result<String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quietmeter"));
    let output = command.args(words).arg("--cluster").arg(testbed.directory()).output().await?;
    let said = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(output.status.success(), said);
    Ok(said)
}
