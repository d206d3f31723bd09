//! A gateway's rows by their names: their memory, their time, and the tasks that wait on each.

mod lowering;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, VecDeque};
use std::future::poll_fn;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use quietmeter_protocol::Token;
use tokio::sync::OwnedSemaphorePermit;

use super::cellar::State;
use super::deed::Deed;
use super::row::{Extent, Part, Row, Stored};
use super::shortcut::Tap;
use super::waybills::{Leg, Name, Word};
use super::wiped::Wiped;
use crate::cause::Cause;
use crate::limits::{
    CRAMPED_TAIL_BYTES, FREE_ROWS_SHARE, FREE_TAIL_BYTES, HANDOVER_TIME, ROW_SHARDS,
    SENT_BYTES_SHARE, TAIL_BYTES,
};
use crate::scratch::{Blocks, Space};

pub struct Table {
    /// Several, so that neither a search for room nor a growing map holds up many calls.
    shards: [Mutex<Shard>; ROW_SHARDS],
    /// That of free calls' rows, and that of paid ones. Neither takes from the other.
    rooms: [Arc<Room>; 2],
    /// Those on WebSockets, which the same links reach.
    pub sessions: crate::sockets::Sessions,
}

#[derive(Default)]
struct Shard {
    entries: HashMap<Name, Arc<Entry>>,
    /// When to look whether a row's time is up, soonest first.
    reviews: BinaryHeap<Reverse<(Instant, Name)>>,
    /// The rows that are to be parked unless they are confirmed first, and when. The soonest comes first.
    unconfirmed: VecDeque<(Instant, Weak<Entry>)>,
    /// Those that have just arrived, and found no room to spare.
    arrived: Vec<Weak<Entry>>,
}

/// The memory of all rows of one kind.
struct Room {
    used: AtomicUsize,
    limit: AtomicUsize,
    /// What one tail may take at present.
    level: AtomicUsize,
    /// For their cellars.
    space: OnceLock<(Space, tokio::runtime::Handle)>,
}

impl Room {
    fn is_cramped(&self) -> bool {
        self.used.load(Relaxed) / 9 * 8 > self.limit.load(Relaxed)
    }

    /// As [`Row::overtime`] takes it.
    fn usage(&self) -> [usize; 2] {
        [&self.used, &self.limit].map(|it| it.load(Relaxed))
    }
}

/// A row, as its call and the requests for it share it.
pub struct Entry {
    pub token: Token,
    room: Arc<Room>,
    shared: Mutex<Shared>,
}

struct Shared {
    row: Row,
    cellar: Option<Arc<Blocks>>,
    /// The room in which it takes all the rest of its answer, whatever its allowance.
    overdraft: Option<Box<OwnedSemaphorePermit>>,
    call: Option<Waker>,
    reader: Option<Waker>,
    /// That of a reader who waits for the body, and holds none of it.
    tap: Weak<Tap>,
    /// When its shard will review it.
    review: Option<Instant>,
}

/// The time by the runtime's clock, which tests can move.
pub fn now() -> Instant {
    tokio::time::Instant::now().into_std()
}

impl Table {
    /// It has no limit until the first [`Self::fit`].
    pub fn new() -> Self {
        let room = || Room {
            used: 0.into(),
            limit: usize::MAX.into(),
            level: TAIL_BYTES.into(),
            space: OnceLock::new(),
        };
        Self {
            sessions: Default::default(),
            shards: std::array::from_fn(|_| Mutex::default()),
            rooms: [room().into(), room().into()],
        }
    }

    pub fn memory(&self) -> usize {
        self.rooms.iter().map(|room| room.used.load(Relaxed)).sum()
    }

    fn shard(&self, name: Name) -> &Mutex<Shard> {
        &self.shards[usize::from(name.0[0]) % ROW_SHARDS]
    }

    fn named(&self, name: Name) -> Option<Arc<Entry>> {
        self.shard(name).lock().entries.get(&name).cloned()
    }

    /// A new row. One that had the same token is closed, since nothing could stop it any more. But a
    /// relay can run a free call again, or deliver a spend late, and that gets `None`.
    pub fn open(&self, token: Token, turn: u32, is_paid: bool) -> Option<Arc<Entry>> {
        let (name, entry) = (Name::of(token), self.entry(token, Row::new(turn, is_paid)));
        let entries = &mut self.shard(name).lock().entries;
        let stays = |row: &mut Row| {
            (row.turn < turn).then(|| row.close(Cause::Caller));
            !row.is_closed()
        };
        if entries.get(&name).is_some_and(|earlier| earlier.change(stays)) {
            return None;
        }
        entries.insert(name, entry.clone());
        Some(entry)
    }

    fn entry(&self, token: Token, mut row: Row) -> Arc<Entry> {
        let (room, review) = (self.rooms[usize::from(row.is_paid)].clone(), row.goes_at());
        room.used.fetch_add(row.memory(), Relaxed);
        row.cellar.state = room.space.get().map_or(State::Shut, |_| State::Open);
        let shared = Shared {
            row,
            cellar: None,
            overdraft: None,
            call: None,
            reader: None,
            tap: Weak::new(),
            review,
        }
        .into();
        Arc::new(Entry { token, room, shared })
    }

    /// Keeps a finished row that has no link, unless an open one is here that it does not `supersede`.
    /// Returns whichever stays.
    pub fn adopt(&self, token: Token, row: Row, supersedes: impl Fn(&Row) -> bool) -> Arc<Entry> {
        let (at, entry) = (row.goes_at().expect("it has no link"), self.entry(token, row));
        let name = entry.name();
        let Shard { entries, reviews, .. } = &mut *self.shard(name).lock();
        let stays = |row: &mut Row| {
            (supersedes(row).then(|| row.close(Cause::Gateway)), !row.is_closed()).1
        };
        if let Some(earlier) = entries.get(&name).filter(|it| it.change(stays)) {
            return earlier.clone();
        }
        entries.insert(name, entry.clone());
        reviews.push(Reverse((at, name)));
        entry
    }

    /// Whether paid rows are so far past their memory that none may be read from the disk.
    pub fn is_cramped(&self) -> bool {
        self.rooms[1].is_cramped()
    }

    /// Has a row that has ended come up as [unconfirmed](Self::unconfirmed) in its time.
    pub fn watch(&self, entry: &Arc<Entry>) {
        if entry.shared.lock().row.becomes_due() {
            let due = (now() + HANDOVER_TIME, Arc::downgrade(entry));
            self.shard(entry.name()).lock().unconfirmed.push_back(due);
        }
    }

    /// The rows that are to be parked by `then`. Each is given once.
    pub fn unconfirmed(&self, then: Instant) -> Vec<Arc<Entry>> {
        let mut due = Vec::new();
        for shard in &self.shards {
            let unconfirmed = &mut shard.lock().unconfirmed;
            let next = || unconfirmed.pop_front_if(|(at, _)| *at <= then);
            due.extend(std::iter::from_fn(next).filter_map(|(_, entry)| entry.upgrade()));
        }
        // A confirmed one comes up again if it is resumed.
        let is_due = |row: &mut Row| row.awaits_a_disk() || (row.stored = Stored::No, false).1;
        due.retain(|entry| is_due(&mut entry.shared.lock().row));
        due
    }

    pub fn find(&self, token: Token) -> Option<Arc<Entry>> {
        let entry = self.named(Name::of(token))?;
        entry.counted(&mut entry.shared.lock().row, Row::unpack);
        Some(entry)
    }

    /// As [`Row::hear`]. It leaves a packed row packed.
    pub fn hear(&self, Leg { name, turn, .. }: Leg, word: Word) {
        let Some(entry) = self.named(name) else { return };
        let fits = entry.change(|row| (row.hear(turn, word), row.fits_spare(entry.room.usage())).1);
        if word == Word::Arrived && !fits {
            self.shard(name).lock().arrived.push(Arc::downgrade(&entry));
        }
    }

    /// The rows that may be worth [stowing](super::stowing). Each is given once for each word of it.
    pub fn arrived(&self) -> Vec<Arc<Entry>> {
        let listed = self.shards.iter().flat_map(|it| std::mem::take(&mut it.lock().arrived));
        listed.filter_map(|it| it.upgrade()).collect()
    }

    /// As [`Row::leave`], and sees to it that the row goes in time.
    pub fn leave(&self, entry: &Arc<Entry>, turn: u32, patience: Duration) {
        self.watch(entry);
        let mut shared = entry.shared.lock();
        shared.row.leave(turn, now(), patience);
        // It may have room now.
        shared.call.take().into_iter().for_each(Waker::wake);
        let is_sooner = |at: &Instant| shared.review.is_none_or(|review| *at < review);
        let Some(at) = shared.row.goes_at().filter(is_sooner) else { return };
        shared.review = Some(at);
        drop(shared);
        let name = entry.name();
        self.shard(name).lock().reviews.push(Reverse((at, name)));
    }

    /// Closes and drops the rows whose time is up by `then`, but for those that get overtime.
    pub fn expire(&self, then: Instant) {
        let (mut gone, mut later) = (Vec::new(), Vec::new());
        for shard in &self.shards {
            let mut locked = shard.lock();
            let Shard { entries, reviews, .. } = &mut *locked;
            while let Some(&Reverse((at, name))) = reviews.peek().filter(|it| it.0.0 <= then) {
                reviews.pop();
                let Some(entry) = entries.get(&name) else { continue };
                let mut shared = entry.shared.lock();
                if shared.review != Some(at) {
                    continue;
                }
                let goes_at = entry.review(&mut shared, then);
                shared.review = goes_at;
                match goes_at {
                    Some(at) if at > then => later.push(Reverse((at, name))),
                    Some(_) => {
                        entry.change_locked(&mut shared, |row| row.close(Cause::Caller));
                        drop(shared);
                        gone.extend(entries.remove(&name));
                    }
                    None => {}
                }
            }
            reviews.extend(later.drain(..));
            drop(locked);
            gone.clear();
        }
    }

    /// Brings the rows within `limit`, of which those of free calls have a share. Paid ones keep what
    /// they are owed beyond that, up to `most` in all.
    pub fn fit(&self, limit: usize, most: usize) {
        let ([free, paid], share) = (&self.rooms, limit / FREE_ROWS_SHARE);
        free.limit.store(share, Relaxed);
        paid.limit.store(limit - share, Relaxed);
        self.shed_free_rows();
        self.trim_paid_rows();
        if self.memory() > most {
            self.cut_paid_rows(most);
        }
    }

    /// Gives up what is least likely to be missed, until the rest fits. A free call can be made again.
    fn shed_free_rows(&self) {
        let Room { used, limit, .. } = &*self.rooms[0];
        let steps: [fn(&mut Row) -> bool; 3] = [
            |row| !row.is_delivered(),
            |row| (row.trim(0), row.goes_at().is_none()).1,
            |row| !row.is_far_ahead(),
        ];
        for stays in steps {
            if used.load(Relaxed) > limit.load(Relaxed) {
                self.retain(false, stays);
            }
        }
    }

    /// Takes from the longest tails their oldest sent bytes, until the rest fits or is all owed.
    fn trim_paid_rows(&self) {
        let Room { used, limit, level, .. } = &*self.rooms[1];
        let limit = limit.load(Relaxed);
        if used.load(Relaxed) < limit / 8 * 7 {
            return level.store(TAIL_BYTES.min(2 * level.load(Relaxed) + 1024), Relaxed);
        } else if used.load(Relaxed) <= limit || level.load(Relaxed) == 0 {
            // Looking at every row is slow, and tails keep to the level by themselves.
            return;
        }
        let (mut sizes, mut sent) = (Vec::new(), 0);
        self.retain(true, |row| {
            sizes.extend(Some(row.sent_memory()).filter(|size| *size > row.owed()));
            (sent += row.memory() - row.unsent_memory(), true).1
        });
        // Otherwise a few long answers that nobody fetches would cost every other its tail.
        let spare = sent.saturating_sub(limit / SENT_BYTES_SHARE);
        let excess = used.load(Relaxed).saturating_sub(limit - limit / 32);
        let most = level_for(sizes, spare.min(excess));
        level.store(most, Relaxed);
        self.each(|entry| {
            let shared = &mut *entry.shared.lock();
            if shared.row.is_paid {
                entry.counted(&mut shared.row, |row| row.trim(most));
                entry.lower_if_due(shared);
            }
        });
    }

    /// The last resort, when running calls have outgrown all slack though none is let in. The process
    /// would otherwise die with every answer in it.
    fn cut_paid_rows(&self, most: usize) {
        let mut sizes = Vec::new();
        self.retain(true, |row| (sizes.push(row.sent_memory()), true).1);
        let level = level_for(sizes, self.memory().saturating_sub(most - most / 32));
        self.retain(true, |row| (row.cut(level), true).1);
    }

    /// Closes and drops each row of one kind that is not to stay.
    fn retain(&self, is_paid: bool, mut stays: impl FnMut(&mut Row) -> bool) {
        for shard in &self.shards {
            shard.lock().entries.retain(|_, entry| {
                let shared = &mut *entry.shared.lock();
                let stays =
                    shared.row.is_paid != is_paid || entry.counted(&mut shared.row, &mut stays);
                (!stays).then(|| entry.change_locked(shared, |row| row.close(Cause::Gateway)));
                stays
            });
        }
    }

    /// Closes the rows of free calls that have no link.
    pub fn close_lost_free_rows(&self) {
        self.retain(false, |row| !row.has_no_reader());
    }

    /// As [`Row::waive`].
    pub fn waive_all(&self) {
        self.each(|entry| entry.change(Row::waive));
    }

    /// Whether any row [holds up a drain](Row::holds_up_a_drain).
    pub fn has_answers(&self, is_a_way_in: bool) -> bool {
        let now = now();
        let is_open =
            |entry: &Arc<Entry>| entry.shared.lock().row.holds_up_a_drain(now, is_a_way_in);
        self.shards.iter().any(|shard| shard.lock().entries.values().any(is_open))
    }

    fn each(&self, mut visit: impl FnMut(&Arc<Entry>)) {
        self.shards.iter().for_each(|shard| shard.lock().entries.values().for_each(&mut visit));
    }
}

/// The size to which the largest of `sizes` must be cut to free `excess`.
fn level_for(mut sizes: Vec<usize>, excess: usize) -> usize {
    if excess == 0 {
        return TAIL_BYTES;
    }
    sizes.sort_unstable_by_key(|size| Reverse(*size));
    let mut sum = 0;
    for (count, size) in (1..).zip(&sizes) {
        sum += size;
        let level = sum.checked_sub(excess).map(|left| left / count);
        if let Some(level) = level.filter(|it| sizes.get(count).is_none_or(|next| it >= next)) {
            return level;
        }
    }
    0
}

impl Entry {
    pub fn name(&self) -> Name {
        Name::of(self.token)
    }

    /// When the row goes, with any overtime, if it has no link.
    fn review(&self, shared: &mut Shared, then: Instant) -> Option<Instant> {
        let (row, at) = (&shared.row, shared.row.goes_at()?);
        let overtime = row.overtime(then, self.room.usage()).filter(|_| at <= then);
        if overtime.is_some() && row.is_in_doubt() {
            self.change_locked(shared, Row::set_overdue);
        }
        overtime.or(Some(at))
    }

    /// What the row's tail may take. Between two searches for room, long ones must not grow unchecked.
    pub fn allowance(&self, row: &Row) -> usize {
        self.room.level.load(Relaxed).min(match row.is_paid {
            _ if self.room.is_cramped() => CRAMPED_TAIL_BYTES,
            true => TAIL_BYTES,
            false => FREE_TAIL_BYTES,
        })
    }

    fn counted<T>(&self, row: &mut Row, change: impl FnOnce(&mut Row) -> T) -> T {
        let (before, outcome) = (row.memory(), change(row));
        if row.memory() != before {
            self.room.used.fetch_add(row.memory().wrapping_sub(before), Relaxed);
        }
        outcome
    }

    /// For the call's own changes, of which only a reader needs to hear.
    pub fn write<T>(self: &Arc<Self>, change: impl FnOnce(&mut Row) -> T) -> T {
        let shared = &mut *self.shared.lock();
        shared.reader.take().into_iter().for_each(Waker::wake);
        (self.grow(&mut shared.row, change), self.lower_if_due(shared)).0
    }

    /// For a call that has lost its first link: adds a piece to the body, unless the row is full or closed.
    pub fn pass_on(self: &Arc<Self>, piece: &[u8]) -> bool {
        let shared = &mut *self.shared.lock();
        self.lower_if_due(shared);
        let has_room = self.has_room(shared);
        let Shared { row, reader, tap, .. } = shared;
        let allowance = self.allowance(row);
        if row.is_closed() || !has_room {
            return false;
        }
        let tap = tap.upgrade().filter(|tap| row.is_caught_up_by(tap.turn));
        self.grow(row, |row| row.push(piece, allowance));
        if !tap.is_some_and(|tap| tap.offer(piece) && row.has_sent_all(tap.turn)) {
            reader.take().into_iter().for_each(Waker::wake);
        }
        true
    }

    fn has_room(&self, Shared { row, overdraft, .. }: &Shared) -> bool {
        row.has_room(overdraft.as_ref().map_or_else(|| self.allowance(row), |_| usize::MAX))
    }

    /// For the call: waits until [`Self::pass_on`] would take a piece. False if the row is closed first.
    pub fn until_there_is_room(&self) -> impl Future<Output = bool> {
        poll_fn(|cx| {
            let shared = &mut *self.shared.lock();
            match shared.row.is_closed() || self.has_room(shared) {
                true => Poll::Ready(!shared.row.is_closed()),
                false => wait(&mut shared.call, cx.waker()),
            }
        })
    }

    /// From now on it is never full while it has no link. It keeps `room` for as long as its bytes.
    pub fn overdraw(&self, room: OwnedSemaphorePermit) {
        let shared = &mut *self.shared.lock();
        shared.overdraft = Some(room.into());
        self.change_locked(shared, |_| ());
    }

    pub fn is_overdrawn(&self) -> bool {
        self.shared.lock().overdraft.is_some()
    }

    pub fn look<T>(&self, look: impl FnOnce(&Row) -> T) -> T {
        look(&self.shared.lock().row)
    }

    fn grow<T>(&self, row: &mut Row, change: impl FnOnce(&mut Row) -> T) -> T {
        self.counted(row, |row| {
            let (before, outcome) = (row.memory(), change(row));
            if let Some(more @ 1..) = row.memory().checked_sub(before) {
                row.growth.add(more, now());
            }
            outcome
        })
    }

    /// Packs the row if rows have taken half of their memory. Until then that would only cost time.
    pub fn pack_if_crowded(&self) {
        if self.room.used.load(Relaxed) > self.room.limit.load(Relaxed) / 2 {
            self.change(Row::pack);
        }
    }

    /// For anybody else's changes.
    pub fn change<T>(&self, change: impl FnOnce(&mut Row) -> T) -> T {
        self.change_locked(&mut self.shared.lock(), change)
    }

    fn change_locked<T>(&self, shared: &mut Shared, change: impl FnOnce(&mut Row) -> T) -> T {
        [shared.call.take(), shared.reader.take()].into_iter().flatten().for_each(Waker::wake);
        let outcome = self.counted(&mut shared.row, change);
        if shared.cellar.take_if(|_| shared.row.has_outgrown_its_cellar()).is_some() {
            shared.row.cellar.empty();
        }
        outcome
    }

    /// As [`Row::copy`], with what its cellar has.
    pub async fn copy(&self, extent: Extent) -> Option<(Deed, Wiped)> {
        let (start, file, (deed, body)) = {
            let shared = &mut *self.shared.lock();
            let start =
                shared.row.is_worth_parking().then(|| shared.row.parked_part(&extent))?.start;
            (start, shared.cellar.clone(), self.change_locked(shared, |row| row.copy(extent))?)
        };
        let earlier =
            file.filter(|_| start < deed.start).map(|it| lowering::read(it, start..deed.start));
        Some(match OptionFuture::from(earlier).await.flatten() {
            Some(earlier) => (Deed { start, ..deed }, Wiped([&*earlier, &body].concat())),
            None => (deed, body),
        })
    }

    /// Closes the row if it has no link. Returns whether it is closed, for whatever reason.
    pub fn close_if_lost(&self) -> bool {
        let mut shared = self.shared.lock();
        if shared.row.goes_at().is_some() {
            self.change_locked(&mut shared, |row| row.close(Cause::Caller));
        }
        shared.row.is_closed()
    }

    /// For the call: waits until `look` finds something.
    pub fn until<T>(&self, look: impl Fn(&Row) -> Option<T>) -> impl Future<Output = T> {
        poll_fn(move |cx| {
            let shared = &mut *self.shared.lock();
            look(&shared.row).map_or_else(|| wait(&mut shared.call, cx.waker()), Poll::Ready)
        })
    }

    /// For the request with this turn: waits until `take` finds something. If the request loses the
    /// answer first, the error is what it is told.
    pub async fn read<T>(
        &self,
        turn: u32,
        take: impl Fn(&mut Row) -> Option<T>,
    ) -> Result<T, Part> {
        poll_fn(|cx| self.shared.lock().poll_read(turn, &take, cx.waker())).await
    }

    /// The same for what follows the head. While it waits, short pieces go straight to `tap`.
    pub async fn read_on(&self, tap: &Arc<Tap>) -> Result<Part, Part> {
        let next =
            |row: &mut Row| row.next_from_its_cellar().map(Err).or_else(|| row.read().map(Ok));
        let (read, file) = poll_fn(|cx| {
            let mut shared = self.shared.lock();
            let read = shared.poll_read(tap.turn, next, cx.waker())?;
            shared.tap = if read.is_pending() { Arc::downgrade(tap) } else { Weak::new() };
            read.map(|it| Ok::<_, Part>((it, shared.cellar.clone())))
        })
        .await?;
        let bytes = match read {
            Ok(part) => return Ok(part),
            Err(bytes) => bytes,
        };
        let piece = lowering::read(file.expect("it has those bytes"), bytes.clone()).await;
        self.read(tap.turn, |row| Some(piece.is_some().then(|| row.has_read(bytes.clone()))))
            .await?;
        let Some(piece) = piece else {
            return Err((self.change(|row| row.close(Cause::Gateway)), Part::Gone).1);
        };
        Ok(Part::Body(piece.to_vec().into()))
    }

    /// For a request that has closed the row: waits up to `patience` for the call to be settled.
    pub async fn settled(&self, patience: Duration) -> Part {
        let ticket = poll_fn(|cx| {
            let Shared { row, reader, .. } = &mut *self.shared.lock();
            row.ticket.clone().map_or_else(|| wait(reader, cx.waker()), Poll::Ready)
        });
        match tokio::time::timeout(patience, ticket).await {
            Ok(ticket) => ticket.map_or(Part::Gone, Part::Stopped),
            Err(_) => Part::Running { is_due: false },
        }
    }
}

impl Shared {
    fn poll_read<T>(
        &mut self,
        turn: u32,
        take: impl Fn(&mut Row) -> Option<T>,
        task: &Waker,
    ) -> Poll<Result<T, Part>> {
        let Self { row, call, reader, .. } = self;
        if !row.is_held_by(turn) {
            let why = if row.is_closed() { Part::Gone } else { Part::Running { is_due: false } };
            return Poll::Ready(Err(why));
        }
        let Some(taken) = take(row) else { return wait(reader, task) };
        call.take().into_iter().for_each(Waker::wake);
        Poll::Ready(Ok(taken))
    }
}

fn wait<T>(slot: &mut Option<Waker>, task: &Waker) -> Poll<T> {
    slot.get_or_insert_with(|| task.clone()).clone_from(task);
    Poll::Pending
}

impl Drop for Entry {
    fn drop(&mut self) {
        let own = self.shared.get_mut().row.memory();
        assert!(self.room.used.fetch_sub(own, Relaxed) >= own, "every change of a row is counted");
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::{RESUME_TIME, STALL_TIME};

    use super::*;
    use crate::exchange::{Ending, Trailers};
    use crate::limits::{PACKED_ROW_BYTES, ROW_BYTES};
    use crate::rows::deed::Head;

    /// A row that has sent so many bytes, and has so many more to send. From 200 on it is free.
    fn row(table: &Table, number: u8, sent: usize, unsent: usize) -> Arc<Entry> {
        let entry = table.open(Token([number; 16]), 1, number < 200).unwrap();
        entry.write(|row| {
            row.begin(
                Head { status: 200, headers: vec![], ticket: None, ending: Ending::Plain }.into(),
            );
            row.push(&vec![number; sent], TAIL_BYTES);
            row.has_sent_all(1);
            row.push(&vec![number; unsent], TAIL_BYTES);
        });
        entry
    }

    fn can_resume(entry: &Entry, turn: u32, offset: usize) -> bool {
        matches!(entry.change(|row| row.ask(turn, offset as u64, false, now())), Part::Taken { .. })
    }

    #[test]
    fn the_longest_tails_give_up_their_oldest_sent_bytes_and_no_others() {
        let table = Table::new();
        let short = Vec::from_iter((0..100).map(|number| row(&table, number, 5000, 0)));
        let (long, behind) = (row(&table, 100, 4 << 20, 0), row(&table, 101, 1 << 20, 2 << 20));
        (0..9).for_each(|_| table.fit(4 << 20, usize::MAX));
        assert!(table.memory() <= 4 << 20);
        assert!(short.iter().all(|it| can_resume(it, 2, 0)));
        assert!(!can_resume(&long, 2, 0) && can_resume(&long, 3, (4 << 20) - 100_000));
        assert!(!can_resume(&behind, 2, 0) && can_resume(&behind, 3, 1 << 20));
    }

    /// Its text is `width` digits that do not compress.
    fn event(at: usize, width: usize) -> String {
        let word = blake3::hash(&at.to_le_bytes()).to_hex();
        format!("data: {{\"{:>99}\":\"{}\",\"{:>99}\"}}\n\n", "a", &word[..width], "b")
    }

    fn chat(table: &Table, number: u8) -> Arc<Entry> {
        let entry = table.open(Token([number; 16]), 1, true).unwrap();
        let headers = vec![crate::http::header("content-type", "text/event-stream")];
        let head = Head { status: 200, headers, ticket: None, ending: Ending::Plain };
        entry.write(|row| row.begin(head.into()));
        entry
    }

    fn send(entry: &Arc<Entry>, event: &str) {
        entry.write(|row| (row.push(event.as_bytes(), entry.allowance(row)), row.has_sent_all(1)));
    }

    #[tokio::test(start_paused = true)]
    async fn delivered_chats_are_packed_when_memory_is_short_and_keep_their_half_minute() {
        let (table, events) = (Table::new(), Vec::from_iter((0..310).map(|at| event(at, 4))));
        table.fit(0, usize::MAX);
        let (mut unpacked, trailers) = (0, Trailers { ticket: None, is_estimate: true });
        for entry in (0..50).map(|number| chat(&table, number)) {
            events.iter().for_each(|event| send(&entry, event));
            entry.write(|row| (row.end(Some(trailers.clone()), now()), row.ticket = Some(None)));
            entry.write(|row| row.stored = Stored::Parked);
            table.leave(&entry, 1, RESUME_TIME);
            unpacked += entry.write(|row| row.memory());
            entry.pack_if_crowded();
        }
        assert!(3 * table.memory() < unpacked, "{} of {unpacked}", table.memory());
        tokio::time::advance(RESUME_TIME - Duration::from_secs(1)).await;
        table.expire(now());
        (0..9).for_each(|_| table.fit(0, usize::MAX));
        for entry in (0..50).map(|number| table.find(Token([number; 16])).unwrap()) {
            entry.pack_if_crowded();
            assert!(can_resume(&entry, 2, 0));
            let mut body = Vec::new();
            let end = loop {
                match entry.change(Row::read) {
                    Some(Part::Body(piece)) => body.extend(piece),
                    end => break end,
                }
            };
            assert!(matches!(end, Some(Part::End(it)) if it.is_estimate));
            assert!(body == events.concat().as_bytes());
            table.leave(&entry, 2, RESUME_TIME);
        }
        table.expire(now() + RESUME_TIME);
        assert_eq!(table.memory(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_stream_keeps_its_last_half_minute_until_the_process_is_in_danger() {
        let (table, length) = (Table::new(), event(0, 40).len());
        let entry = chat(&table, 0);
        for at in 0..9000 {
            (at % 10 == 0).then(|| table.fit(0, usize::MAX));
            send(&entry, &event(at, 40));
            tokio::time::advance(RESUME_TIME / 1000).await;
        }
        assert!(table.memory() < 90_000 && can_resume(&entry, 2, 8000 * length));
        entry.write(|row| row.has_sent_all(2));
        table.fit(0, 20_000);
        assert!(table.memory() <= 20_000 && can_resume(&entry, 3, 8900 * length));
    }

    /// Rows that are each owed all that they have: running and delivered chats, and plain answers.
    fn crowd(table: &Table) -> Vec<(Arc<Entry>, usize)> {
        let begin = |number: u8| {
            let size = 100 + 10 * usize::from(number);
            if number % 3 == 2 {
                return (row(table, number, 90 * size, 1000), 90 * size);
            }
            let entry = chat(table, number);
            (0..size).for_each(|at| send(&entry, &event(at, 40)));
            if number % 3 == 1 {
                entry.write(|row| row.end(Some(Trailers::default()), now()));
                table.leave(&entry, 1, RESUME_TIME);
            }
            (entry, size * event(0, 40).len())
        };
        (0..120).map(begin).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_of_rows_is_held_to_the_bound_at_once_and_no_further_and_the_longest_pay_for_it()
     {
        for most in [5 << 20, 4 << 20, 3 << 20] {
            let table = Table::new();
            let (rows, whole) = (crowd(&table), table.memory());
            table.fit(1 << 20, whole);
            assert!(table.memory() == whole && whole > most, "{} of {whole}", table.memory());
            table.fit(1 << 20, most);
            assert!(
                (most / 4 * 3..=most).contains(&table.memory()),
                "{} of {most}",
                table.memory()
            );
            let sizes = rows.iter().map(|(entry, _)| entry.look(Row::memory));
            assert_eq!(table.memory(), sizes.sum::<usize>());
            assert!(rows.iter().all(|(entry, sent)| can_resume(entry, 2, sent - 500)));
            assert!(rows[..3].iter().all(|(entry, _)| can_resume(entry, 3, 0)));
            assert!(rows[117..].iter().all(|(entry, _)| !can_resume(entry, 3, 0)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_of_chats_that_go_on_growing_stays_within_the_bound_and_keeps_its_newest_events()
     {
        let (table, most, length) = (Table::new(), 2 << 20, event(0, 40).len());
        let chats = Vec::from_iter((0..100).map(|number| chat(&table, number)));
        for at in 0..1000 {
            let event = event(at, 40);
            chats.iter().for_each(|entry| send(entry, &event));
            if at % 10 == 9 {
                table.fit(most / 2, most);
                assert!(table.memory() <= most, "{} after {at} events", table.memory());
            }
        }
        assert!(chats.iter().all(|it| can_resume(it, 2, 900 * length) && !can_resume(it, 3, 0)));
    }

    #[test]
    fn answers_that_nobody_fetches_cost_no_paid_chat_its_tail() {
        for first in [100, 200] {
            let table = Table::new();
            let chats = Vec::from_iter((0..50).map(|number| row(&table, number, 5000, 0)));
            let left = Vec::from_iter((first..first + 50).map(|it| row(&table, it, 0, 240_000)));
            left.iter().for_each(|it| table.leave(it, 1, RESUME_TIME));
            (0..9).for_each(|_| table.fit(4 << 20, usize::MAX));
            assert!(chats.iter().all(|it| can_resume(it, 2, 0)));
            // Paid ones stay and hold their backends back, and free ones go.
            let is_held_back = |it: &Arc<Entry>| it.write(|row| !row.has_room(it.allowance(row)));
            match first {
                100 => assert!(left.iter().all(|it| is_held_back(it) && can_resume(it, 2, 0))),
                _ => assert!(table.memory() < 1 << 20),
            }
        }
    }

    #[test]
    fn free_answers_that_were_delivered_make_room_before_any_that_is_under_way() {
        let table = Table::new();
        let [linked, lost] = [200, 201].map(|number| row(&table, number, 100_000, 50_000));
        table.leave(&lost, 1, RESUME_TIME);
        for delivered in (202..250).map(|number| row(&table, number, 240_000, 0)) {
            delivered.write(|row| row.end(Some(Trailers::default()), now()));
            table.leave(&delivered, 1, RESUME_TIME);
        }
        table.fit(FREE_ROWS_SHARE << 20, usize::MAX);
        assert!(table.memory() <= 1 << 20);
        assert!(linked.write(|row| row.is_held_by(1)));
        assert!(can_resume(&linked, 2, 0) && can_resume(&lost, 2, 0));
    }

    #[test]
    fn a_free_answer_is_never_ended_for_room_on_its_first_link_or_while_its_caller_keeps_up() {
        let table = Table::new();
        let rows = [200, 201, 202].map(|number| row(&table, number, 100_000, 50_000));
        assert!(can_resume(&rows[1], 2, 149_000) && can_resume(&rows[2], 2, 0));
        table.fit(0, usize::MAX);
        assert_eq!(rows.map(|it| it.write(|row| row.is_closed())), [false, false, true]);
    }

    #[test]
    fn paid_rows_stay_for_ten_minutes_and_only_delivered_ones_give_way() {
        for (room, stay) in [
            (1 << 20, [true, true, true, false]),
            (40_000, [true, true, false, false]),
            (0, [true, true, false, false]),
        ] {
            let table = Table::new();
            // A running call, an unsent answer, a delivered one, and a free one.
            let rows =
                [(0, 0), (1, 9), (2, 0), (200, 9)].map(|(it, unsent)| row(&table, it, 999, unsent));
            rows[1..]
                .iter()
                .for_each(|it| it.write(|row| row.end(Some(Trailers::default()), now())));
            rows[2].write(|row| row.hear(1, Word::Arrived));
            rows.iter().for_each(|it| table.leave(it, 1, RESUME_TIME));
            table.fit(room, usize::MAX);
            (1..20).for_each(|step| table.expire(now() + step * RESUME_TIME));
            assert_eq!(rows.map(|it| !it.look(Row::is_closed)), stay);
            table.expire(now() + STALL_TIME);
            assert_eq!(table.memory(), 0);
        }
    }

    #[test]
    fn a_row_that_no_disk_has_stays_for_ten_minutes_however_full_the_memory_is() {
        for (stored, stays) in
            [(Stored::Due, true), (Stored::Refused, true), (Stored::Parked, false)]
        {
            let table = Table::new();
            let entry = row(&table, 0, 999, 0);
            entry.write(|row| (row.end(Some(Trailers::default()), now()), row.stored = stored));
            table.leave(&entry, 1, RESUME_TIME);
            table.fit(0, usize::MAX);
            (1..20).for_each(|step| table.expire(now() + step * RESUME_TIME));
            assert_eq!(!entry.look(Row::is_closed), stays);
            table.expire(now() + STALL_TIME);
            assert!(entry.look(Row::is_closed));
        }
    }

    /// It returns no waybills. Here no disk takes the answer either.
    #[tokio::test(start_paused = true)]
    async fn an_answer_that_only_nginx_has_taken_outlasts_a_minutes_outage_at_a_busy_gateway() {
        for (word, failure) in
            [(Word::Promised, "so is a relay's"), (Word::None, "the paid answer is gone")]
        {
            let table = Table::new();
            let (_running, taken) = (row(&table, 199, 2 << 20, 0), row(&table, 0, 16_000, 0));
            taken.write(|row| (row.end(Some(Trailers::default()), now()), row.hear(1, word)));
            table.leave(&taken, 1, RESUME_TIME);
            table.rooms[1].limit.store(2 << 20, Relaxed);
            table.expire(now() + 2 * RESUME_TIME);
            assert!(can_resume(&taken, 2, 0), "{failure}");
        }
    }

    /// A known issue: with no word from a relay, a killed wallet looks like one that is cut off.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the gateway still waits")]
    async fn a_killed_wallets_long_call_holds_no_stopping_gateway_for_over_two_minutes() {
        let table = Table::new();
        table.leave(&row(&table, 0, 999, 999), 1, RESUME_TIME);
        for _ in 0..4 {
            tokio::time::advance(RESUME_TIME).await;
            table.expire(now());
        }
        assert!(!table.has_answers(true), "the gateway still waits");
    }

    #[test]
    fn with_no_room_a_delivered_row_goes_half_a_minute_after_its_caller_has_left_and_gives_all_its_memory_back()
     {
        let (table, second) = (Table::new(), Duration::from_secs(1));
        let (rows, before) = ([0, 1, 2].map(|number| row(&table, number, 999, 0)), now());
        rows.iter().for_each(|it| it.write(|row| row.end(Some(Trailers::default()), now())));
        rows.iter().for_each(|it| {
            it.write(|row| (row.hear(1, Word::Left), row.stored = Stored::Parked).0)
        });
        table.fit(0, usize::MAX);
        rows[..2].iter().for_each(|it| table.leave(it, 1, RESUME_TIME));
        table.leave(&rows[2], 1, STALL_TIME);
        table.expire(before + RESUME_TIME - second);
        assert!(can_resume(&rows[1], 2, 0));
        table.expire(now() + RESUME_TIME);
        assert!(
            !can_resume(&rows[0], 2, 0) && can_resume(&rows[1], 3, 0) && can_resume(&rows[2], 3, 0)
        );
        rows.iter()
            .for_each(|it| it.write(|row| _ = (row.has_sent_all(3), row.hear(3, Word::Left))));
        rows.into_iter().for_each(|it| table.leave(&it, 3, RESUME_TIME));
        table.expire(now() + RESUME_TIME);
        assert!(!table.has_answers(true) && table.memory() == 0);
    }

    #[test]
    fn a_call_that_is_sent_again_ends_the_first_only_if_its_turn_is_higher() {
        let (table, token) = (Table::new(), Token([200; 16]));
        let first = row(&table, 200, 9, 0);
        assert!(table.open(token, 1, false).is_none() && can_resume(&first, 2, 0));
        assert!(table.open(token, 3, false).is_some() && !can_resume(&first, 4, 0));
    }

    /// A map and a heap may be half empty.
    #[test]
    fn a_row_is_counted_as_no_less_than_it_takes() {
        let listed = 2 * (size_of::<(Token, Arc<Entry>)>() + size_of::<(Instant, Token)>());
        let takes = size_of::<(Entry, Head, Trailers)>() * 5 / 4 + listed + 4 * 48;
        let packed = size_of::<Entry>() * 5 / 4 + listed;
        assert!(takes <= ROW_BYTES && packed <= PACKED_ROW_BYTES, "{takes}, {packed}");
    }
}
