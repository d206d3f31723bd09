//! Finding the newest page of the common purse, or of another (F8).
//!
//! A search first reads, side by side, the pages that a series can be entered by. From the newest of those
//! it doubles its stride until a name is free, and then halves it.

use std::collections::BTreeSet;

use quietmeter_protocol::Epoch;

use super::jobs::Task;
use super::pace::Backoff;
use super::pages::{Sheet, Text};
use super::{Effect, JobId, PageId, PurseId, Purses, Tick};
use crate::Millis;

/// Pages that do not decrypt, before a provider is taken to be making them up.
const MOST_SKIPPED: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Subject {
    Common,
    Purse(PurseId),
}

/// The last page of a series, and the last text in it that could be read.
#[derive(Clone, Debug)]
pub(super) struct Found {
    pub id: PageId,
    pub epoch: Epoch,
    pub text: Option<Text>,
}

#[derive(Clone, Debug)]
pub(super) struct Search {
    began: Tick,
    epoch: Epoch,
    is_whole: bool,
    /// The pages to ask for now, and how many answers are out.
    todo: Vec<PageId>,
    out: usize,
    pub pause: Backoff,
    /// Where the series is entered.
    start: Option<Found>,
    climb: Option<Climb>,
}

/// Places in a series, counted from where it was entered.
#[derive(Clone, Debug, Default)]
struct Climb {
    asked: u64,
    /// The last that is known to be filled, and the first that is known to be free.
    filled: u64,
    free: Option<u64>,
    /// The last that could be read.
    read: u64,
    skipped: BTreeSet<u64>,
}

impl Climb {
    fn next(&self) -> Option<u64> {
        match self.free {
            None => Some(self.filled + self.filled.max(1)),
            Some(free) if free > self.filled + 1 => Some(self.filled.midpoint(free)),
            Some(_) => (self.read + 1..=self.filled).rev().find(|it| !self.skipped.contains(it)),
        }
    }
}

impl Found {
    fn rank(&self) -> (Epoch, u64) {
        match self.id {
            PageId::Common { number, .. } => (self.epoch, number),
            PageId::Overflow { .. } => unreachable!("no search begins at one"),
            PageId::Purse { period, .. } | PageId::Signpost { period } => (period, 0),
        }
    }
}

impl Search {
    /// The newest common page so far.
    fn sheet(&mut self) -> Option<&mut Sheet> {
        if let Some(Text::Common(sheet)) = &mut self.start.as_mut()?.text {
            Some(sheet)
        } else {
            None
        }
    }

    /// Its overflow pages that are still unread, unless it is no newer than the `last` page known.
    fn overflow_beyond(&self, last: Option<(u64, u64)>) -> Vec<PageId> {
        match &self.start {
            Some(Found {
                id: PageId::Common { lineage, .. },
                text: Some(Text::Common(it)),
                ..
            }) if last.is_none_or(|last| last.0 != *lineage || last.1 < it.number) => {
                it.overflow.clone()
            }
            _ => Vec::new(),
        }
    }

    fn take_in(&mut self, id: PageId, page: Option<(Epoch, Option<Text>)>) {
        if let PageId::Overflow { .. } = id {
            return self.sheet().expect("it has named that").take_in(id, page.and_then(|it| it.1));
        }
        let (Some(climb), Some(start)) = (&mut self.climb, &mut self.start) else {
            let found = page.and_then(|(epoch, text)| match &text {
                Some(Text::Common(it)) => {
                    let id = PageId::Common { lineage: it.lineage, number: it.number };
                    Some(Found { id, epoch: it.epoch, text })
                }
                _ if matches!(id, PageId::Signpost { .. }) => None,
                _ => Some(Found { id, epoch, text }),
            });
            self.start = self.start.take().into_iter().chain(found).max_by_key(Found::rank);
            return;
        };
        let asked = climb.asked;
        if asked > climb.filled {
            match &page {
                Some((epoch, _)) => (climb.filled, start.epoch) = (asked, *epoch),
                None => return climb.free = Some(asked),
            }
        }
        match page.and_then(|(_, text)| text) {
            Some(text) => (climb.read, start.text) = (asked, Some(text)),
            None => drop(climb.skipped.insert(asked)),
        }
    }
}

impl Purses {
    /// Begins a search, in place of any that is under way.
    pub(super) fn search(&mut self, subject: Subject) {
        let (common, scene) = (&self.common, &self.scene);
        let is_whole = !self.can_go_on() || self.is_auditing();
        let (todo, start) = match (subject, common.last, common.floor) {
            (Subject::Purse(purse), ..) => {
                let periods = scene.periods_since(purse.opened());
                (periods.map(|period| PageId::Purse { purse, period, count: 0 }).collect(), None)
            }
            (_, Some((lineage, number)), Some(epoch)) if !is_whole => (
                Vec::new(),
                Some(Found { id: PageId::Common { lineage, number }, epoch, text: None }),
            ),
            // However young page 0 is, a reopened store may have only a signpost in its place (F22).
            (_, _, floor) => {
                let periods = scene.periods_since(floor.filter(|_| !is_whole).unwrap_or(0));
                let signposts = periods.map(|period| PageId::Signpost { period });
                (signposts.chain([PageId::FIRST]).collect(), None)
            }
        };
        let (epoch, began, pause) = (scene.epoch, self.tick(), Backoff::default());
        self.searches.insert(
            subject,
            Search { began, epoch, is_whole, todo, out: 0, pause, start, climb: None },
        );
    }

    /// Takes each search one step on.
    pub(super) fn read_pages(&mut self) {
        let is_reading = self.searches.contains_key(&Subject::Common);
        if self.common.is_behind && !is_reading && !self.is_filing_common() {
            self.search(Subject::Common);
        }
        for subject in Vec::from_iter(self.searches.keys().copied()) {
            let Some(search) = self.searches.get_mut(&subject) else { continue };
            if search.todo.is_empty() && search.out == 0 {
                let climb = search.climb.get_or_insert_default();
                match search.start.as_ref().zip(climb.next()) {
                    Some((start, next)) => {
                        climb.asked = next;
                        search.todo.push(start.id.plus(next));
                    }
                    None => search.todo = search.overflow_beyond(self.common.last),
                }
                if search.todo.is_empty() {
                    self.end_search(subject);
                    continue;
                }
            }
            let Search { began, pause, is_whole, .. } = *search;
            let known = search.start.as_ref().filter(|_| search.climb.is_some()).map(|it| it.epoch);
            let is_back = search.climb.as_ref().is_some_and(|it| it.asked <= it.filled);
            if search.todo.is_empty() || !self.is_over(pause) {
                continue;
            }
            let search = self.searches.get_mut(&subject).expect("it was just there");
            search.out += search.todo.len();
            for page in std::mem::take(&mut search.todo) {
                let from = match page {
                    PageId::Purse { period, .. } | PageId::Signpost { period } => {
                        period * self.scene.period_length()
                    }
                    PageId::Overflow { epoch, .. } => epoch,
                    _ if is_back => 0,
                    _ => known
                        .or(self.common.floor.filter(|_| self.can_go_on() && !is_whole))
                        .unwrap_or(0),
                };
                let job = self.start(Task::Read(subject, began, page));
                self.effects.push(Effect::Read { job, page, from });
            }
        }
    }

    fn end_search(&mut self, subject: Subject) {
        let Search { began, epoch, is_whole, start, climb, .. } =
            self.searches.remove(&subject).expect("it is there");
        let found = start.map(|it| Found { id: it.id.plus(climb.map_or(0, |it| it.filled)), ..it });
        match subject {
            Subject::Common => self.common_found(found, began, epoch, is_whole),
            Subject::Purse(purse) => self.purse_found(purse, found.and_then(|it| it.text), began),
        }
        self.is_stirred = true;
        self.tick();
    }

    /// Takes in a page's epoch and text, which is empty if it does not decrypt. Only a gateway's word that
    /// there is no page is `None`.
    pub fn page_read(&mut self, job: JobId, page: Option<(Epoch, Vec<u8>)>, now: Millis) {
        self.now = now;
        if let Some(visitor) = self.visitor_for_page(job, page.as_ref()) {
            return visitor.page_read(job, page, now);
        }
        let Some(job) = self.take(job) else { return };
        let texts = page.map(|(epoch, text)| match text.is_empty() {
            true => Ok((epoch, None)),
            false => Text::read(&text).map(|text| (epoch, Some(text))),
        });
        // A later release wrote it. Passing over it would lose what it lists.
        let Ok(page) = texts.transpose() else { return self.refuse(job) };
        match job.task {
            Task::Read(subject, began, id) => {
                if let (PageId::Signpost { period }, Some(_)) = (id, &page) {
                    self.saw_signpost(period);
                }
                if let PageId::Common { number: 0, .. } = id
                    && let Some((_, Some(Text::Common(sheet)))) = &page
                {
                    self.saw_page_0(sheet.epoch, self.oldest_of(&sheet.tips));
                }
                match (id, &page) {
                    (PageId::Overflow { .. }, Some((_, Some(_)))) => {
                        _ = self.common.live.overflow.insert(id)
                    }
                    // Without it, a used gate could be sent to again.
                    (PageId::Overflow { epoch, .. }, _) if self.scene.is_alive(epoch) => {
                        return self.refuse(job);
                    }
                    _ => {}
                }
                let Some(search) = self.searches.get_mut(&subject).filter(|it| it.began == began)
                else {
                    return;
                };
                let is_skipped = matches!(page, Some((_, None)));
                if is_skipped
                    && search.climb.as_ref().is_some_and(|it| it.skipped.len() >= MOST_SKIPPED)
                {
                    return self.refuse(job);
                }
                (search.out, search.pause) = (search.out - 1, Backoff::default());
                search.take_in(id, page);
            }
            Task::Signpost(period) => self.signpost_read(period, page.map(|(_, text)| text)),
            _ => self.refuse(job),
        }
    }

    pub(super) fn is_search_stuck(&self, subject: Subject) -> bool {
        self.searches.get(&subject).is_some_and(|it| it.pause.is_on())
    }

    pub(super) fn read_failed(&mut self, subject: Subject, began: Tick, page: PageId) {
        if let Some(search) = self.searches.get_mut(&subject).filter(|it| it.began == began) {
            search.out -= 1;
            search.todo.push(page);
            search.pause.fail(self.now);
        }
    }
}
