//! S18: finding out whether this disk is an earlier copy, and marking it so that its own copies will be.

use quietmeter_shardmap::{DiskMark, MarkReport, Member};

use super::membership::Identity;
use super::replica::Role;
use super::{Node, Output};
use crate::limits::{MARK_INTERVAL, MARK_INTERVAL_PER_NODE, REPORT_INTERVAL};
use crate::{Storage, Tick};

/// Of one incarnation.
#[derive(Default)]
pub(super) struct Marking {
    /// The node's latest mark that the ledger had at the start.
    told: Option<DiskMark>,
    /// Whether the ledger has shown that no other disk of this node is later, and no gateway that one is.
    is_latest: bool,
    /// The count of the last mark, of the last that was made for the ledger, and of the last that it has confirmed.
    count: u64,
    made: u64,
    recorded: u64,
    /// Whether anything has been promised since the last mark.
    has_news: bool,
    /// Before this, no mark is made, and the ledger is not asked again.
    next: Tick,
    asked_until: Tick,
}

impl<S: Storage> Node<S> {
    /// The ledger's answer to a report of `member`.
    pub fn on_mark(&mut self, now: Tick, member: Member, latest: Option<DiskMark>) {
        self.set_time(now);
        match self.identity {
            Identity::Checking(own) if own == member => {
                self.marking.told = latest;
                self.judge_disk();
                self.identity = Identity::Started(member);
                self.follow_map();
            }
            Identity::Started(own) if own == member => {
                let count =
                    latest.filter(|it| it.incarnation == own.incarnation).map(|it| it.count);
                self.marking.recorded = self.marking.recorded.max(count.unwrap_or(0));
                self.due = self.due.min(self.marking.next);
            }
            _ => {}
        }
        self.settle_down();
    }

    /// A disk that 0.3.0 wrote has no note of its rejoins, and may be later than this node's last mark.
    /// Its views show that, until this process writes its own over them.
    pub(super) fn date_earlier_rejoins(&mut self) {
        for replica in self.replicas.values().filter(|it| it.progress.whole_since.is_some()) {
            if self.io.rejoined(replica.id).is_none() {
                let view = self.io.last_view(replica.id);
                self.io.note_rejoin(replica.id, view.map_or(0, |view| view.number));
            }
        }
    }

    /// Nothing is erased, since this may be the best disk that a shard has left.
    pub(super) fn judge_disk(&mut self) {
        let told = self.marking.told;
        let latest = told.max(self.io.shown_mark());
        let overtaken = latest.filter(|latest| self.io.disk_mark() < Some(*latest));
        let mut was_whole = false;
        for replica in self.replicas.values_mut() {
            // A process may have rejoined here, and ended before it could mark the disk.
            let rejoined = self.io.rejoined(replica.id).unwrap_or(0);
            replica.is_outdated = overtaken.is_some_and(|latest| rejoined <= latest.incarnation);
            // It counts as empty, and its waiver could end a later cover that its rejoin needs.
            if replica.is_outdated {
                self.io.note_waiver(replica.id, None);
            }
            was_whole |= replica.is_outdated && replica.progress.whole_since.is_some();
        }
        if was_whole {
            self.io.send(Output::Outdated);
        }
        let is_latest = latest.is_some() && overtaken.is_none();
        self.marking = Marking { told, is_latest, ..Marking::default() };
    }

    /// The process has promised something that an earlier copy of its disk would not know of.
    pub(super) fn note_promise(&mut self) {
        if !std::mem::replace(&mut self.marking.has_news, true) {
            self.due = self.due.min(self.marking.next);
        }
    }

    /// Makes and reports marks, and returns when to come back.
    pub(super) fn mark(&mut self) -> Tick {
        let now = self.io.now;
        let (member, count) = match self.identity {
            Identity::Checking(member) => (member, None),
            Identity::Started(member) => {
                if self.marking.recorded == self.marking.made {
                    if !self.wants_mark() {
                        return self.witnesses.awaited_until(now).unwrap_or(Tick::MAX);
                    } else if now < self.marking.next {
                        return self.marking.next;
                    }
                    self.make_mark(member);
                }
                (member, Some(self.marking.made))
            }
            _ => return Tick::MAX,
        };
        if now >= self.marking.asked_until {
            self.marking.asked_until = now + REPORT_INTERVAL;
            let output = Output::Mark(MarkReport { member, count });
            // A mark that a power cut could take back would condemn the true disk.
            if count.is_some() { self.io.send_when_synced(output) } else { self.io.send(output) }
        }
        self.marking.asked_until
    }

    /// Any other disk is marked only once it has caught up in every seat. Otherwise one start on a
    /// wrong, empty mount would condemn the true disk.
    fn wants_mark(&self) -> bool {
        let Marking { is_latest, made, has_news, .. } = self.marking;
        // A mark of this process would hide any that a gateway has yet to show (S28).
        let is_latest = is_latest && self.witnesses.awaited_until(self.io.now).is_none();
        let has_caught_up = || {
            self.replicas
                .values()
                .all(|it| it.view.seat_of(self.io.me).is_none() || it.role == Role::Voting)
                && !self.map.is_restoring()
        };
        (has_news && (is_latest || made > 0)) || (made == 0 && has_caught_up())
    }

    fn make_mark(&mut self, Member { incarnation, .. }: Member) {
        // The mark would vouch for what is left of seats that have moved away, too.
        for replica in self.replicas.values_mut().filter(|replica| replica.is_outdated) {
            (replica.is_outdated, replica.progress.whole_since) = (false, None);
            self.io.write().put_progress(replica.id, &replica.progress);
        }
        let spread = MARK_INTERVAL_PER_NODE * self.map.nodes().count() as Tick;
        let marking = &mut self.marking;
        marking.count += 1;
        (marking.made, marking.has_news, marking.asked_until) = (marking.count, false, 0);
        marking.next = self.io.now + MARK_INTERVAL.max(spread);
        self.io.note_mark(DiskMark { incarnation, count: marking.made });
    }

    /// S28: a mark that the ledger is not told of. The first one never is such.
    pub(super) fn mark_again(&mut self) -> Option<DiskMark> {
        let Member { incarnation, .. } = self.member().filter(|_| self.marking.made > 0)?;
        self.marking.count += 1;
        let mark = DiskMark { incarnation, count: self.marking.count };
        self.io.note_mark(mark);
        Some(mark)
    }
}
