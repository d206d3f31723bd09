//! Keeps the ledger's newest milestone on disk, so that a ledger whose disks go back is noticed even
//! when every gateway and store node has restarted.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use bytes::Bytes;
use quietmeter_protocol::{Deployment, Document};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::limits::LEDGER_RETRY;

const FILE_NAME: &str = "milestone";

pub type Milestones = watch::Receiver<Option<Bytes>>;

/// `None` if it is damaged or another deployment's. The ledger would refuse that, and send no better one.
pub fn read(data_dir: &Path, deployment: &Deployment) -> Option<Bytes> {
    let signed: Vec<u8> = postcard::from_bytes(&fs::read(data_dir.join(FILE_NAME)).ok()?).ok()?;
    Document::Milestone.verify(&signed, &deployment.id(), &deployment.head_key).ok()?;
    Some(signed.into())
}

/// Writes down the present one and each later one. The directory must be known to be this node's.
pub async fn keep(data_dir: PathBuf, mut milestones: Milestones) {
    loop {
        let newest = milestones.borrow_and_update().clone();
        if let Some(signed) = newest {
            let file = data_dir.join(FILE_NAME);
            if let Ok(Err(error)) = tokio::task::spawn_blocking(move || write(&file, &signed)).await
            {
                tracing::error!(%error, "cannot write down the ledger's milestone");
                sleep(10 * LEDGER_RETRY).await;
                continue;
            }
        }
        let Ok(()) = milestones.changed().await else { return };
    }
}

/// In place, since a rename twice a second would hold up the log's syncs. It carries its length and a
/// signature, so a torn write costs only this node's copy.
fn write(path: &Path, signed: &[u8]) -> io::Result<()> {
    let (is_new, file) = (!path.exists(), quietmeter_files::open_private(path)?);
    file.write_all_at(&postcard::to_stdvec(signed).expect("it is plain data"), 0)?;
    file.sync_data()?;
    if is_new { quietmeter_files::sync_parent(path) } else { Ok(()) }
}
