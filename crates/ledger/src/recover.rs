//! What a node does between a trouble with its file and its next start, for which it needs nobody.

use std::io::Write;
use std::path::Path;
use std::{fs, io};

use anyhow::Context;
use metrics::{counter, gauge};
use quietmeter_ledger_client::Phase;
use quietmeter_ledger_client::message::PROTOCOL;
use tokio::time::sleep;

use crate::disk::{FILE_NAME, Trouble};
use crate::duties::pace::Pace;
use crate::limits::{REOPEN_AFTER, REOPEN_AGAIN_AFTER, ROOM_BYTES};
use crate::run::bind;
use crate::{Config, serve};

/// Why a node has to start again.
pub enum Setback {
    Trouble(Trouble),
    /// The trouble that ended its last life has not passed yet.
    CannotReopen(String),
    /// The ledger has lost what it once confirmed. Only a restore mends that.
    RolledBack(String),
    /// The distance to the other members calls for other time limits.
    Distance(Pace),
}

/// Returns when the node can start again. The file must have been closed.
pub async fn recover(config: &Config, setback: &Setback) -> anyhow::Result<()> {
    let trouble = match setback {
        Setback::Trouble(trouble) => trouble,
        Setback::Distance(pace) => {
            gauge!("quietmeter_ledger_leader").set(0);
            match pace {
                Pace::Far => tracing::warn!(
                    "the other ledger nodes are far away: starting again with longer time limits"
                ),
                Pace::Near => tracing::info!(
                    "the other ledger nodes are near: starting again with the usual time limits"
                ),
            }
            return Ok(());
        }
        Setback::RolledBack(cause) => {
            gauge!("quietmeter_ledger_leader").set(0);
            return halt(config, cause.clone(), std::future::pending()).await;
        }
        Setback::CannotReopen(cause) => {
            let advice = "the node keeps trying: repair the disk, or start it on a new one";
            return halt(config, format!("{cause}; {advice}"), sleep(REOPEN_AGAIN_AFTER)).await;
        }
    };
    count(Some(trouble));
    gauge!("quietmeter_ledger_leader").set(0);
    match trouble {
        Trouble::Full => return wait_for_room(config).await,
        Trouble::Changed(_) | Trouble::Failed(_) | Trouble::Gone => {
            tracing::error!("{trouble}; opening it again to check it");
            sleep(REOPEN_AFTER).await;
        }
        Trouble::Wrong(_) => {
            let link = config.data_dir.join(FILE_NAME);
            let file = quietmeter_files::resolve(&link)?;
            let aside = file.with_extension("damaged");
            tracing::error!("{trouble}; moving it to {}, to copy the others'", aside.display());
            let moved = fs::rename(&file, &aside);
            moved.with_context(|| format!("cannot move {} away", file.display()))?;
            // A link that leads nowhere would be taken for a drive that is not mounted.
            if link.is_symlink() {
                quietmeter_files::open_private(&file)?;
            }
        }
    }
    Ok(())
}

/// Shows the trouble that the node is in, or that it has none.
pub fn count(trouble: Option<&Trouble>) {
    let is_full = trouble == Some(&Trouble::Full);
    gauge!("quietmeter_ledger_disk_full").set(u8::from(is_full));
    counter!("quietmeter_ledger_damage_total").increment((trouble.is_some() && !is_full).into());
}

async fn wait_for_room(config: &Config) -> anyhow::Result<()> {
    let cause = format!(
        "the disk of {} is full: make room on it, and the node goes on by itself. Nothing is lost, \
         as long as you keep {FILE_NAME}",
        config.data_dir.display()
    );
    let room = async {
        loop {
            sleep(REOPEN_AFTER).await;
            match write_and_delete(&config.data_dir) {
                Err(error) if Trouble::of_device(&error) == Trouble::Full => {}
                // The start reports any other error.
                _ => return,
            }
        }
    };
    halt(config, cause, room).await
}

/// Tells every caller of `cause` for as long as `wait` takes.
async fn halt(
    config: &Config,
    cause: String,
    wait: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let phase = Phase::Halted(cause);
    tracing::error!("{phase}");
    let (listener, credentials) = (bind(&config.listen).await?, config.credentials.clone());
    let answer = |link| serve::halted(phase.clone(), link);
    tokio::select! {
        () = wait => {}
        () = quietmeter_transport::serve(listener, credentials, PROTOCOL, answer) => {}
    }
    Ok(())
}

/// A trial, because a quota or a limit on the process does not show in the disk's free space.
fn write_and_delete(directory: &Path) -> io::Result<()> {
    let mut file = tempfile::tempfile_in(directory)?;
    file.write_all(&vec![1; ROOM_BYTES])?;
    file.sync_data()
}
