//! Which tables to merge next.

use std::collections::{BTreeMap, BTreeSet};

use crate::files::FileName;
use crate::limits::{MAX_TABLE_RECORDS, MERGE_FAN_IN};
use crate::table::Section;

/// The oldest few tables of the lowest level that has enough. Empty if there is nothing to do.
pub(crate) fn next_merge<'a>(sections: impl Iterator<Item = &'a Section>) -> Vec<Section> {
    let mut levels = BTreeMap::<_, BTreeMap<FileName, Vec<&Section>>>::new();
    for section in sections.filter(|section| !section.is_open()) {
        let tables = levels.entry((section.level, section.label.epoch)).or_default();
        tables.entry(section.label.file).or_default().push(section);
    }
    for ((level, _), tables) in levels {
        let records =
            |table: &Vec<&Section>| table.iter().map(|section| section.count).sum::<u64>();
        let small = tables
            .into_values()
            .filter(|table| records(table) <= MAX_TABLE_RECORDS / MERGE_FAN_IN as u64);
        let small: Vec<_> = small.collect();
        // Peers keep asking for the newest arrivals. Merged, those would be spread over a large table.
        let spared = usize::from(level == 0);
        if small.len() >= MERGE_FAN_IN + spared {
            return small.into_iter().take(MERGE_FAN_IN).flatten().cloned().collect();
        }
    }
    Vec::new()
}

pub(crate) fn files_of(sections: &[Section]) -> Vec<FileName> {
    sections.iter().map(|section| section.label.file).collect::<BTreeSet<_>>().into_iter().collect()
}
