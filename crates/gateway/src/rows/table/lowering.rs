//! Writes and reads a row's [cellar](crate::rows::cellar).

use std::ops::Range;
use std::sync::Arc;

use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::{Entry, Shared, Table};
use crate::limits::{LOWERED_IN_A_ROW, LOWERING_TIME};
use crate::rows::cellar::{SLOTS, State};
use crate::rows::wiped::Wiped;
use crate::scratch::{BLOCK_BYTES, Blocks, Space};

impl Table {
    /// From now on paid rows may have cellars there, which the current runtime writes.
    pub fn lower_to(&self, space: Space) {
        _ = self.rooms[1].space.set((space, Handle::current()));
    }
}

impl Entry {
    /// Starts to lower the row if it has more sent bytes than it may.
    pub(super) fn lower_if_due(self: &Arc<Self>, Shared { row, .. }: &mut Shared) {
        if row.cellar.state == State::Open && row.is_top_heavy(|| self.allowance(row)) {
            row.cellar.state = State::Busy;
            let (entry, (space, runtime)) =
                (self.clone(), self.room.space.get().expect("it is open").clone());
            runtime.spawn(async move {
                let turn = space.turn().await;
                _ = spawn_blocking(move || {
                    let has_failed = (entry.lower(&space).is_none(), drop(turn)).0;
                    let shared = &mut *entry.shared.lock();
                    let is_open = !has_failed && shared.row.cellar.state == State::Busy;
                    let state = if is_open { State::Open } else { State::Shut };
                    entry.change_locked(shared, |row| {
                        row.cellar.state = state;
                        row.trim(entry.allowance(row));
                    });
                    entry.lower_if_due(shared);
                })
                .await;
            });
        }
    }

    /// It blocks. `None` means that the disk has failed, or is full.
    fn lower(&self, space: &Space) -> Option<()> {
        for _ in 0..LOWERED_IN_A_ROW {
            let mut shared = self.shared.lock();
            let allowance = self.allowance(&shared.row);
            let Some((number, block)) = shared.row.begin_lowering(allowance) else { break };
            let file = (shared.cellar.clone(), drop(shared)).0;
            let file = file.or_else(|| Some(space.blocks(SLOTS).ok()?.into()))?;
            file.write(number, &block).ok()?;
            let shared = &mut *self.shared.lock();
            shared.cellar = Some(file);
            self.change_locked(shared, |row| row.finish_lowering());
        }
        Some(())
    }

    /// For its call, which must not outrun the disk while rows are well past their memory.
    pub async fn keep_pace(&self) {
        let is_idle = |row: &super::Row| (row.cellar.state != State::Busy).then_some(());
        if self.room.is_cramped()
            && self.look(is_idle).is_none()
            && Box::pin(timeout(LOWERING_TIME, self.until(is_idle))).await.is_err()
        {
            self.change(|row| row.cellar.state = State::Shut);
        }
    }
}

/// These bytes of a body, which `file` has. `None` if its disk has failed.
pub(super) async fn read(file: Arc<Blocks>, Range { start, end }: Range<u64>) -> Option<Wiped> {
    let read = move || {
        let (mut bytes, size) =
            (Wiped(Vec::with_capacity((end - start) as usize)), BLOCK_BYTES as u64);
        for number in start / size..end.div_ceil(size) {
            let block = Wiped(file.read(number, BLOCK_BYTES)?);
            let [from, to] =
                [start, end].map(|it| it.saturating_sub(number * size).min(size) as usize);
            bytes.0.extend_from_slice(&block[from..to]);
        }
        Some(bytes)
    };
    spawn_blocking(read).await.ok()?
}
