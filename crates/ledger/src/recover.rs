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
use crate::limits::{REOPEN_AFTER, ROOM_BYTES};
use crate::run::bind;
use crate::{Config, serve};

/// Returns when the node can start again. The file must have been closed.
pub async fn recover(config: &Config, trouble: &Trouble) -> anyhow::Result<()> {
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
    let phase = Phase::Halted(format!(
        "the disk of {} is full: make room on it, and the node goes on by itself. Nothing is lost, \
         as long as you keep {FILE_NAME}",
        config.data_dir.display()
    ));
    tracing::error!("{phase}");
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
    let (listener, credentials) = (bind(&config.listen).await?, config.credentials.clone());
    let answer = |link| serve::halted(phase.clone(), link);
    tokio::select! {
        () = room => {}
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
