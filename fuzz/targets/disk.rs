//! A store node's log, tables and sealed files, from the frozen fixture with some bytes changed.
//!
//! Plain damage must never change a record. Half of the inputs also mend the checksums, to reach
//! the code behind them, which may then give other records but must neither panic nor hang.
#![no_main]

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use quietmeter_disk::{Config, Disk, FileKind, FileName};
use quietmeter_fuzz::Edit;
use quietmeter_store_core::{Key, Settlement, Slot, Storage};

use crate::memory::{Image, Memory};

#[allow(dead_code)]
#[path = "../../crates/disk/tests/disk/memory.rs"]
mod memory;

const BLOCK_BYTES: usize = 4096;
const LOG_HEADER_BYTES: usize = 20;

static FIXTURE: LazyLock<Image> = LazyLock::new(|| {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../crates/disk/tests/fixtures/format-4");
    let names = path.read_dir().unwrap().map(|entry| entry.unwrap().file_name());
    let read =
        |name: &str| (FileName::parse(name).unwrap(), std::fs::read(path.join(name)).unwrap());
    names.map(|name| read(name.to_str().unwrap())).collect()
});
static RECORDS: LazyLock<BTreeMap<Key, Settlement>> = LazyLock::new(|| records(FIXTURE.clone()));

/// Each checksum of a file: the bytes that it covers and where it lies, inner ones first.
fn checksums(kind: FileKind, file: &[u8]) -> Vec<(Range<usize>, usize)> {
    if kind != FileKind::Log {
        let block = |start| (start..start + BLOCK_BYTES - 4, start + BLOCK_BYTES - 4);
        return (0..file.len()).step_by(BLOCK_BYTES).map(block).collect();
    }
    let (mut sums, mut at) = (Vec::new(), LOG_HEADER_BYTES);
    while file[at..at + LOG_HEADER_BYTES] != [0; LOG_HEADER_BYTES] {
        let length = u32::from_le_bytes(*file[at..].first_chunk().unwrap()) as usize;
        let payload = at + LOG_HEADER_BYTES..at + LOG_HEADER_BYTES + length;
        sums.extend([(payload.clone(), at + 4), (at..at + 16, at + 16)]);
        at = payload.end;
    }
    sums
}

/// Every record that can be read, each of which must also be found by its key.
fn records(image: Image) -> BTreeMap<Key, Settlement> {
    let (directory, mut all) = (Arc::new(Memory::holding(image)), BTreeMap::new());
    let Ok(mut disk) = Disk::open_in(directory, Config::new(""), Arc::new(|| {})) else {
        return all;
    };
    for shard in disk.load().into_keys() {
        for (epoch, _) in disk.filed(shard) {
            let mut after = None;
            while let Ok(portion) = disk.read(shard, epoch, 0..u64::MAX, after, 50) {
                for (key, listed) in portion.settlements {
                    let found = disk.find(Slot { shard, key }, epoch..=epoch);
                    all.insert(key, found.ok().flatten().unwrap_or(listed));
                }
                after = portion.next;
                if after.is_none() {
                    break;
                }
            }
            // A peer takes it in with other code than reads it.
            if let Ok(sealed) = disk.export(shard, epoch, 0, 1 << 20) {
                disk.import(shard, epoch, 0, &sealed);
            }
        }
    }
    all
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [which, mend, edits @ ..] = input else { return };
    let (name, valid) = FIXTURE.iter().nth(usize::from(*which) % FIXTURE.len()).unwrap();
    let (sums, mut file, mends) = (checksums(name.kind, valid), valid.clone(), mend % 2 == 1);
    let used = sums.iter().map(|(covered, sum)| covered.end.max(sum + 4)).max().unwrap();
    Edit::all(edits).for_each(|edit| edit.apply(&mut file[..used]));
    // A CRC is linear, so it can be mended without knowing what else went into it.
    for (covered, at) in sums.into_iter().filter(|_| mends) {
        let change = crc32fast::hash(&valid[covered.clone()]) ^ crc32fast::hash(&file[covered]);
        let sum = u32::from_le_bytes(*valid[at..].first_chunk().unwrap()) ^ change;
        file[at..at + 4].copy_from_slice(&sum.to_le_bytes());
    }

    let mut image = FIXTURE.clone();
    image.insert(*name, file);
    let read = records(image);
    assert!(RECORDS.len() > 100);
    assert!(mends || read.iter().all(|(key, record)| RECORDS.get(key).is_none_or(|r| r == record)));
});
