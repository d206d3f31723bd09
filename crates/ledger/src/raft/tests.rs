//! openraft's own tests of a log and a state machine.

use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use tokio::sync::watch;

use super::{Machine, Types};
use crate::disk::Disk;
use crate::disk::simulated::{Simulated, unstarted};

struct Empty;

impl StoreBuilder<Types, Disk, Machine> for Empty {
    async fn build(&self) -> Result<((), Disk, Machine), StorageError<Types>> {
        let disk = Simulated::default().open().unwrap();
        let applied = watch::Sender::new(unstarted().into());
        Ok(((), disk.clone(), Machine::new(disk, applied, Default::default())))
    }
}

#[tokio::test]
async fn the_storage_passes_openraft_s_suite() {
    Suite::test_all(Empty).await.unwrap();
}
