//! The store processes' rules: starts, stops, rejoins and covers (S7 to S10, S12 to S15).

use quietmeter_store_core::rules;

use super::setting::{Bug, Fault, Load, Setting};
use super::state::{
    At, Disk, Found, Ledger, Listing, Process, QUESTIONS, Readings, Record, State, Trust, View,
};
use super::voting::poll_of;

impl<const N: usize> State<N> {
    pub fn start(&mut self, setting: &Setting, at: At, found: Found) {
        let began = if self.will_restore(setting) { self.shared.view + 1 } else { 0 };
        let (is_seated, node) = (self.seated(at.0).1 == at.1, self.node_mut(at));
        let (killed, synced) = (node.processes[at.2].take(), node.disks[at.2].unwrap_or_default());
        let disk = match found {
            Found::Synced => synced,
            Found::Written => killed.expect("it ran").memory,
            Found::Empty => Disk { began, ..Disk::default() },
            Found::Rotten => Disk { record: Record::default(), whole_since: None, ..synced },
        };
        let is_other = std::mem::replace(&mut node.last_disk, at.2 as u8) != at.2 as u8;
        let is_direct = disk
            .stop_record
            .is_some_and(|s| s == node.incarnation || setting.has(Bug::AnyStopRecord));
        node.disks[at.2] = Some(disk);
        let is_lost = matches!(found, Found::Empty | Found::Rotten);
        self.seats[at.0].is_damaged |= is_seated && (is_other || is_lost);

        if let Ledger::Lost { newest, .. } = &mut self.shared.ledger {
            *newest = disk.view.unwrap_or(0).max(*newest);
            self.node_mut(at).is_idle = true;
            return;
        }
        let mut listing = Listing { member: self.shared.view + 1, ..self.current(at.0) };
        if setting.has(Bug::StartEndsBenching) {
            (listing.is_benched, listing.is_covered) = (false, false);
        }
        self.node_mut(at).incarnation = listing.member;
        self.change_seat(at.0, listing);
        self.launch(setting, at, is_direct);
    }

    /// S14: `is_direct` says that no other start came between the disk's stop record and this one.
    pub fn launch(&mut self, setting: &Setting, at: At, is_direct: bool) {
        let disk = self.node(at).disks[at.2].expect("it has a disk");
        let mut process = Process::rejoining(self.current(at.0), self.shared.view, disk);
        process.is_voter =
            is_direct && (process.trust() == Trust::Whole || setting.has(Bug::StopMakesWhole));
        self.node_mut(at).processes[at.2] = Some(process);
    }

    /// S14.
    pub fn stop(&mut self, setting: &Setting, at: At) {
        let node = self.node_mut(at);
        let process = node.processes[at.2].as_mut().expect("it runs");
        let is_recorded = process.is_voter || setting.has(Bug::RecordWhileRejoining);
        process.memory.stop_record = is_recorded.then_some(process.incarnation);
        let disk = node.disks[at.2].as_mut().expect("it has a disk");
        disk.stop_record = process.memory.stop_record;
        if !setting.has(Bug::RecordBeforeSync) {
            *disk = process.memory;
        }
        node.processes[at.2].take_if(|_| !setting.has(Bug::VotesAfterStop));
    }

    /// The sync that comes before a voter's answer or report.
    pub fn acknowledge(&mut self, at: At) {
        self.node_mut(at).disks[at.2] = Some(self.get(at).memory);
        let is_repaired = at == self.seated(at.0) && self.is_caught_up(at.0);
        self.seats[at.0].is_damaged &= !is_repaired || self.node(at).is_written_off;
    }

    pub fn adopt(&mut self, setting: &Setting, at: At, view: View) {
        if view > self.get(at).view {
            self.repeat_yeses(setting, at, view);
            let (seated, process) = (self.listing(at.0, view).seated, self.get_mut(at));
            process.is_voter &= seated == process.seated;
            (process.view, process.seated, process.readings) = (view, seated, Readings::default());
        }
        self.get_mut(at).memory.waiver.take_if(|waived| *waived < view);
        if setting.allows(Fault::LoseLedger) && !setting.has(Bug::ViewsNotStored) {
            self.get_mut(at).memory.view = Some(view);
            self.node_mut(at).disks[at.2].as_mut().expect("it has a disk").view = Some(view);
        }
    }

    /// On its way to `view`, a voter says again in each view what it has said before. A yes can be
    /// ignored, so no order of events is lost by this.
    pub fn repeat_yeses(&mut self, setting: &Setting, at: At, view: View) {
        let Process { memory: Disk { record, .. }, view: own, .. } = *self.get(at);
        let views =
            self.votes_in(setting, at).filter(|v| *v <= view).fold(0, |all, v| all | 1 << v);
        for question in QUESTIONS.into_iter().filter(|_| setting.load > Load::One) {
            let stands = self.vote(record, question) == Some(record);
            let yeses = &mut self.seats[at.0].yeses[poll_of(question, record)];
            if stands && *yeses >> own & 1 == 1 {
                *yeses |= views;
            }
        }
    }

    /// Whether `at` has a use for a reading of `from`: in a rejoin (S8), or to cover a seat (S12).
    pub fn can_read(&self, setting: &Setting, at: At, from: At, view: View) -> bool {
        let is_active =
            |at: At| !self.listing(at.0, view).is_benched || setting.has(Bug::BenchedSeatReports);
        // With one claim, a copy that adds no report could only add a holder.
        let is_wanted = view == self.shared.view && !self.seats[at.0].has_copied;
        let covers = || {
            self.awaits_cover(view)
                && (is_wanted || !setting.is_lean())
                && (is_active(at) && is_active(from))
                && (self.get(from).is_voter
                    || setting.has(Bug::CopyFromRejoiner) && self.get(from).trust() == Trust::Whole)
        };
        at.0 != from.0
            && (self.reaches(setting, at, view) && self.reaches(setting, from, view))
            && (!self.get(at).is_voter || covers())
    }

    pub fn read(&mut self, setting: &Setting, at: At, from: At, view: View) {
        self.adopt(setting, at, view);
        let is_voter = self.get(at).is_voter;
        if !(is_voter && setting.has(Bug::SourceKeepsItsView)) {
            self.adopt(setting, from, view);
        }
        let (source, reader) = (*self.get(from), self.get_mut(at));
        reader.readings.0[from.0] = source.trust();
        if is_voter {
            reader.memory.record.cover(setting, source.memory.record);
            let read = Self::count(|n| reader.readings.0[n] > Trust::Unread);
            if read + 1 >= Self::MAJORITY || setting.has(Bug::CopyFromTooFew) {
                reader.readings = Readings::default();
                self.report_copy(setting, at, view);
            }
        } else {
            reader.memory.record.copy(source.memory.record);
            if self.sources_suffice(setting, at) {
                let reader = self.get_mut(at);
                (reader.is_voter, reader.readings) = (true, Readings::default());
                reader.memory.whole_since = Some(reader.seated);
            }
        }
    }

    /// S12.
    pub fn report_copy(&mut self, setting: &Setting, at: At, view: View) {
        if !setting.has(Bug::ReportBeforeSync) {
            self.acknowledge(at);
        }
        self.seats[at.0].has_copied |= view == self.shared.view;
    }

    /// S9, in which by S13 a covered seat counts as a caught-up source without being read.
    pub fn sources_suffice(&self, setting: &Setting, at: At) -> bool {
        let reader = self.get(at);
        let trust = |number: usize| match self.listing(number, reader.view).is_covered {
            true if number != at.0 || !setting.has(Bug::ReaderOmitsItself) => Trust::Voting,
            _ => reader.readings.0[number],
        };
        let others = (0..N).filter(|number| *number != at.0);
        let sources: Vec<_> = others.filter_map(|number| trust(number).as_read()).collect();
        let suffice = rules::sources_suffice(N, &sources, trust(at.0) == Trust::Voting);
        let has_cover = (0..N).any(|number| self.listing(number, reader.view).is_covered);
        match setting.bug {
            Some(Bug::UnreadSeatsIgnored) if has_cover => {
                Self::count(|number| trust(number) >= Trust::Whole) >= Self::MAJORITY
            }
            Some(Bug::BlankSourceCounts) if has_cover => suffice || sources.len() == N - 1,
            _ => suffice,
        }
    }

    /// S10: `at` refuses the floor, `peers` copy its settlements, and it reports.
    pub fn close(&mut self, setting: &Setting, at: At, peers: &[At], view: View) {
        let record = self.get(at).memory.record;
        for &member in peers.iter().chain([&at]) {
            self.adopt(setting, member, view);
            self.get_mut(member).memory.record.copy(record);
            self.acknowledge(member);
        }
        self.seats[at.0].closed |= 1 << view;
        if self.is_carried(|seat| seat.closed & 1 << self.shared.view) {
            self.shared.horizon = Some(view);
        }
    }
}
