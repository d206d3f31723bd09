//! The notes that a node keeps beside its records.

use std::sync::Arc;

use quietmeter_disk::{Config, Disk, LockedDirectory};
use quietmeter_shardmap::ShardId;
use quietmeter_store_core::{Notes, Storage, Topic};

#[test]
fn notes_outlive_the_log_that_they_were_written_to() {
    let directory = tempfile::tempdir().unwrap();
    let open = || {
        let locked = Arc::new(LockedDirectory::open(directory.path()).unwrap());
        Disk::open_in(locked, Config::new(directory.path()), Arc::new(|| ())).unwrap()
    };
    let (mut disk, view) = (open(), Topic::View(ShardId(3)));
    for (topic, note) in [(Topic::Cluster, b"old"), (view, b"one"), (Topic::Cluster, b"new")] {
        disk.put_note(topic, Some(note.into()));
    }
    disk.put_note(view, None);
    let commit = disk.commit_here();
    while disk.poll().unwrap() < commit {
        std::thread::yield_now();
    }
    drop(disk);
    // The first start finds them in the log's changes, and the second in its snapshot.
    for _ in 0..2 {
        assert_eq!(*open().notes(), Notes::from([(Topic::Cluster, b"new".into())]));
    }
}
