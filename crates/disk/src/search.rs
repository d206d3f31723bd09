//! Searches of sealed files that another thread makes on the node's behalf.
//!
//! A sealed file never changes, and one [`Disk`](crate::Disk) never uses a name twice. So what a file
//! says of a key stays true, and a file that was sealed again meanwhile is simply read again.

use std::sync::Arc;

use quietmeter_register::{Key, Settlement};

use crate::files::Directory;
use crate::pages::Label;
use crate::sealed::Sealed;

/// Reads that have yet to be made.
pub struct Search {
    pub(crate) directory: Arc<dyn Directory>,
    pub(crate) key: Key,
    /// Newest first.
    pub(crate) files: Vec<Sealed>,
}

/// What some sealed files of one shard hold for one key.
pub struct Findings {
    key: Key,
    /// Newest first.
    files: Vec<(Label, Option<Settlement>)>,
}

impl Search {
    /// Blocks for the reads. It stops at damage, which the node then meets for itself.
    pub fn run(self) -> Findings {
        let mut files = Vec::with_capacity(self.files.len());
        for sealed in self.files {
            let Ok(found) = sealed.get(&*self.directory, self.key) else { break };
            files.push((sealed.label, found));
            if found.is_some() {
                break;
            }
        }
        Findings { key: self.key, files }
    }
}

impl Findings {
    /// What reading `sealed` for `key` would give, if that very read was made.
    pub(crate) fn of(&self, sealed: &Sealed, key: Key) -> Option<Option<Settlement>> {
        let files = (self.key == key).then_some(&self.files)?;
        let at = files.binary_search_by(|(label, _)| sealed.label.cmp(label)).ok()?;
        Some(files[at].1)
    }
}
