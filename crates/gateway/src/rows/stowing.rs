//! An answer that has arrived, and that memory has no spare room for, spends its half minute in a file (A2).
//!
//! It cannot just go: a proxy in front of a relay confirms what its caller may never get. The row stays in
//! its table with all its rules, and only its packed bytes move. Nothing is synced, and a disk that fails
//! or hangs leaves rows in memory.

use std::sync::Arc;

use metrics::counter;
use tokio::task::spawn_blocking;

use super::packed::Place;
use super::row::Row;
use super::table::{Entry, Table};
use crate::limits::STOWING_PERIOD;
use crate::scratch::{Space, TAG_BYTES};

/// It never returns.
pub async fn keep(table: &Table, space: Option<Space>) {
    space.iter().for_each(|it| table.lower_to(it.clone()));
    let (stowed, mut files) = (counter!("quietmeter_gateway_stowed_answers_total"), Vec::new());
    loop {
        tokio::time::sleep(STOWING_PERIOD).await;
        let (rows, space) = (table.arrived(), space.clone());
        // Closing a file waits for the disk too, so no row may be its last holder.
        let spent =
            Vec::from_iter(files.extract_if(.., |it: &mut Place| Arc::strong_count(&it.file) == 1));
        if !(rows.is_empty() && spent.is_empty())
            && let Ok(Some((count, last))) =
                spawn_blocking(move || (drop(spent), stow(&rows, &space?)).1).await
        {
            stowed.increment(count);
            files.push(last);
        }
    }
}

/// Packs rows, and moves their bytes to one new file. Returns how many have moved, and a place in that file.
fn stow(rows: &[Arc<Entry>], space: &Space) -> Option<(u64, Place)> {
    let blocks =
        Vec::from_iter(rows.iter().filter_map(|it| Some((it, it.change(Row::pack_for_stowing)?))));
    let bytes = blocks.iter().map(|(_, bytes)| bytes + TAG_BYTES).sum();
    let room = space.take(bytes).filter(|_| bytes > 0)?;
    let mut place = Place { file: (space.create().ok()?, room).into(), at: 0, bytes: 0 };
    let mut count = 0;
    for (entry, bytes) in blocks {
        place.bytes = bytes as u32;
        if let Some(block) = entry.look(Row::block) {
            let Ok(()) = place.write(block) else { break };
            count += u64::from(entry.change(|row| row.stow(&place)));
        }
        place.at += (bytes + TAG_BYTES) as u32;
    }
    Some((count, place))
}

/// Reads a row's bytes back if it is stowed, even if the result is dropped. `None` means that the disk has failed.
pub async fn fetch(entry: Arc<Entry>) -> Option<Arc<Entry>> {
    let Some(place) = entry.look(Row::place) else { return Some(entry) };
    let read = move || place.read().map(|bytes| (entry.change(|row| row.unstow(bytes)), entry).1);
    spawn_blocking(read).await.ok()?
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::{GatewayName, RESUME_TIME, Token};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::exchange::{Ending, Trailers};
    use crate::limits::PACKED_ROW_BYTES;
    use crate::rows::deed::{End, Head};
    use crate::rows::row::Part;
    use crate::rows::table::now;
    use crate::rows::{Leg, Word};

    fn answer(number: u8) -> Vec<u8> {
        let mut noise = vec![0; 100 * usize::from(number)];
        blake3::Hasher::new().update(&[number]).finalize_xof().fill(&mut noise);
        noise
    }

    fn deliver(table: &Table, number: u8) {
        let entry = table.open(Token([number; 16]), 1, true).unwrap();
        let head = Head { status: 200, headers: vec![], ticket: None, ending: Ending::Plain };
        entry.write(|row| {
            row.begin(head.into());
            row.push(&answer(number), usize::MAX);
            row.has_sent_all(1);
            row.end(Some(Trailers::default()), now());
            row.ticket = Some(None);
        });
        table.leave(&entry, 1, RESUME_TIME);
    }

    fn confirm(table: &Table, number: u8, turn: u32) {
        let name = crate::rows::waybills::Name::of(Token([number; 16]));
        table.hear(Leg { owner: GatewayName::of("a"), name, turn }, Word::Arrived);
    }

    async fn resume(table: &Table, number: u8, turn: u32) -> Option<Vec<u8>> {
        let (entry, mut body) = (fetch(table.find(Token([number; 16]))?).await?, Vec::new());
        assert!(matches!(entry.change(|row| row.ask(turn, 0, false, now())), Part::Taken { .. }));
        while let Some(Part::Body(piece)) = entry.change(Row::read) {
            body.extend(piece);
        }
        table.leave(&entry, turn, RESUME_TIME);
        Some(body)
    }

    /// With no room to spare.
    fn crowded(dir: &tempfile::TempDir, disk: usize) -> (Table, Space) {
        let table = Table::new();
        table.fit(0, usize::MAX);
        (table, Space::new(dir.path(), disk))
    }

    #[tokio::test(start_paused = true)]
    async fn answers_that_have_arrived_leave_memory_and_keep_their_half_minute() {
        let dir = tempfile::tempdir().unwrap();
        let (table, space) = crowded(&dir, 1 << 20);
        (1..=100).for_each(|it| (deliver(&table, it), confirm(&table, it, 1)).0);
        let (count, file) = stow(&table.arrived(), &space).unwrap();
        assert_eq!((count, table.memory()), (100, 100 * PACKED_ROW_BYTES));
        assert!(space.take(1 << 20).is_none() && dir.path().read_dir().unwrap().next().is_none());
        table.expire(now() + RESUME_TIME / 30 * 29);
        for number in 1..=50 {
            assert!(resume(&table, number, 2).await == Some(answer(number)));
            confirm(&table, number, 2);
        }
        table.expire(now() + RESUME_TIME);
        drop(file);
        assert!(table.memory() == 0 && space.take(1 << 20).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_disk_that_is_full_or_gone_loses_no_answer_and_a_changed_file_gives_no_wrong_one() {
        let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let sides =
            [(0, 999), (1, 1 << 20), (2, 1 << 20)].map(|(at, disk)| crowded(&dirs[at], disk));
        std::fs::remove_dir(dirs[1].path()).unwrap();
        for (side, (table, space)) in sides.iter().enumerate() {
            deliver(table, 99);
            confirm(table, 99, 1);
            if let Some((_, last)) = stow(&table.arrived(), space) {
                Place { at: 1, ..last.clone() }.write(zeros(last.bytes)).unwrap();
            }
            assert!(resume(table, 99, 2).await == (side < 2).then(|| answer(99)));
        }
    }

    fn zeros(bytes: u32) -> Vec<u8> {
        let mut block = vec![0; bytes as usize + TAG_BYTES];
        block.truncate(bytes as usize);
        block
    }

    /// Requests, reports and parking come at any moment, while another thread stows.
    #[tokio::test]
    async fn every_answer_resumes_whole_whatever_overtakes_its_stowing() {
        let mut stowed = 0;
        for seed in 0..40 {
            let (dir, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(seed));
            let ((table, space), mut turns) = (crowded(&dir, 1 << 24), [1; 64]);
            let mut stowing = Vec::new();
            (0..64).for_each(|it| deliver(&table, it));
            for _ in 0..400 {
                let number = random.random_range(0..64u8);
                let turn = &mut turns[usize::from(number)];
                match random.random_range(0..16) {
                    0 => {
                        let (rows, space) = (table.arrived(), space.clone());
                        stowing.push(spawn_blocking(move || stow(&rows, &space)));
                    }
                    1 | 2 => {
                        *turn += 1;
                        assert!(resume(&table, number, *turn).await == Some(answer(number)));
                    }
                    3 => table.unconfirmed(now() + RESUME_TIME).iter().for_each(|entry| {
                        let (_, body) = entry
                            .change(|row| row.copy(crate::rows::row::Extent::Kept(End::Broken)))
                            .unwrap();
                        assert!(*body == answer(entry.token.0[0]));
                        entry.pack_if_crowded();
                    }),
                    _ => confirm(&table, number, random.random_range(1..=*turn)),
                }
            }
            for batch in stowing {
                stowed += batch.await.unwrap().map_or(0, |it| it.0);
            }
            for (number, turn) in (0..).zip(turns) {
                assert!(resume(&table, number, turn + 1).await == Some(answer(number)));
            }
        }
        assert!(stowed > 400, "{stowed}");
    }
}
