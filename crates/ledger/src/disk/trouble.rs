//! What can go wrong with a node's file, sorted by what the node must do about it.

use std::io::{self, ErrorKind};

use tokio::sync::watch;

/// Why a file can no longer be used as it is.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    /// Nothing is lost. The node waits for room.
    #[error("the disk is full")]
    Full,
    /// The file must be opened again, which checks it. It may be whole: the place may be unused.
    #[error("the ledger's file has changed near byte {0} since it was written")]
    Changed(u64),
    /// The file must be opened again, which finds out what reached the device.
    #[error("the disk failed: {0}")]
    Failed(String),
    /// The open file has lost its name, so nothing that is written to it would outlast the process.
    #[error("the ledger's file has been deleted or replaced")]
    Gone,
    /// The file would pass that check and is wrong all the same. It must be replaced.
    #[error("the ledger's file is wrong: {0}")]
    Wrong(String),
}

impl Trouble {
    /// For an error from the device.
    pub fn of_device(error: &io::Error) -> Self {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
                Self::Full
            }
            _ => Self::Failed(error.to_string()),
        }
    }
}

/// Holds a file's first trouble. Later ones are only its echoes.
#[derive(Clone, Debug, Default)]
pub struct Alarm(watch::Sender<Option<Trouble>>);

impl Alarm {
    /// Returns the error with which to end the present read or write.
    pub fn raise(&self, trouble: Trouble) -> io::Error {
        self.0
            .send_if_modified(|first| first.is_none() && first.replace(trouble.clone()).is_none());
        io::Error::other(trouble)
    }

    pub fn trouble(&self) -> Option<Trouble> {
        self.0.borrow().clone()
    }

    pub async fn raised(&self) -> Trouble {
        let mut troubles = self.0.subscribe();
        let trouble = troubles.wait_for(Option::is_some).await.expect("self holds the sender");
        trouble.clone().expect("just waited for")
    }
}
