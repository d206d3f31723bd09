//! The list of sealed files, which logs name and do not repeat.

use quietmeter_disk::{Config, FileKind};
use quietmeter_store_core::{Slot, Storage};

use crate::memory::{Image, Memory};
use crate::rig::{Rig, SHARD, record, small};

const EPOCHS: u32 = 200;

pub fn cataloguing() -> Config {
    Config { catalogue_lag: 2, ..small() }
}

/// A disk that runs on after it has sealed many epochs.
fn aged(config: Config) -> Image {
    let memory = Memory::default();
    let mut rig = Rig::open(&memory, config);
    for epoch in 0..EPOCHS {
        let (key, settlement) = record(epoch.into(), epoch);
        rig.disk.settle(Slot { shard: SHARD, key }, &settlement);
    }
    for end in EPOCHS..EPOCHS + 3 {
        rig.disk.seal_below(end);
        rig.rest().unwrap();
    }
    memory.image()
}

#[test]
fn a_log_does_not_grow_with_the_sealed_files() {
    let used = |image: &Image| {
        let (_, log) = image.iter().find(|(name, _)| name.kind == FileKind::Log).unwrap();
        log.iter().rposition(|byte| *byte != 0).unwrap()
    };
    let image = aged(cataloguing());
    assert!(used(&image) < 200 && used(&aged(small())) > 5_000, "{}", used(&image));
    assert_eq!(image.keys().filter(|name| name.kind == FileKind::Catalogue).count(), 1);

    let mut disk = Rig::open(&Memory::holding(image), cataloguing()).disk;
    assert_eq!((disk.sealed(SHARD).count, disk.unsealed(SHARD)), (EPOCHS.into(), vec![]));
    let (key, settlement) = record(7, 7);
    assert_eq!(disk.find(Slot { shard: SHARD, key }, 0..=EPOCHS), Ok(Some(settlement)));
}

#[test]
fn a_disk_with_a_damaged_catalogue_is_no_source_and_keeps_its_files() {
    let image = aged(cataloguing());
    let name = *image.keys().find(|name| name.kind == FileKind::Catalogue).unwrap();
    let (mut flipped, mut lost) = (image.clone(), image);
    flipped.get_mut(&name).unwrap()[300] ^= 1;
    lost.remove(&name);
    for image in [flipped, lost] {
        let memory = Memory::holding(image);
        assert!(Rig::open(&memory, cataloguing()).disk.salvaged().unwrap().contains("catalogue"));
        let aside = memory.image().into_keys().filter(|name| name.kind == FileKind::SealedAside);
        assert_eq!(aside.count(), EPOCHS as usize);
    }
}
