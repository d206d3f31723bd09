//! The work that is out with the driver, and what follows when some of it ends without a refund ticket.

use std::collections::BTreeMap;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, Nullifier};

use super::count::Question;
use super::lanes::{Attempt, Place};
use super::note::Address;
use super::pace::Backoff;
use super::search::Subject;
use super::spend::Spending;
use super::{Effect, JobId, Key, PageId, Purpose, PurseId, Purses, Tick};
use crate::{Millis, limits};

/// How a job ended that brought no refund ticket and no page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// A look-up found no spend.
    NotFound,
    /// Some spend of the ticket is running.
    Running,
    Failed {
        reach: Reach,
        cause: Cause,
    },
}

/// How far a spend got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    NeverLeft,
    /// Only gateways have had it, and each has refused it.
    Refused,
    /// It may have been accepted, or may yet be.
    InDoubt,
}

/// Why a job failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Passing,
    /// It will pass too, but servers have far more calls than they can serve.
    Rushed,
    /// The ticket's shard did not answer, and other lanes' may.
    Unreachable,
    /// The ticket's home will run no call for it (H6).
    Barred,
    /// Another try would fail too.
    Lasting,
}

#[derive(Clone, Debug)]
pub(super) struct Job {
    pub task: Task,
    pub began: Tick,
    /// The epoch then. The ticket may have been spent between that and any later one.
    pub epoch: Epoch,
    /// When it is given up, unless it is a call's.
    pub due: Millis,
}

#[derive(Clone, Debug)]
pub(super) enum Task {
    Spend(Key, Spending),
    Look(Key),
    /// Looks up the source of this lane's hold.
    Trace(Key),
    /// Looks up the draw of a purse that has no page.
    Seed(PurseId),
    /// Looks up a ticket of another's purse, for the count that began at that tick.
    Count(PurseId, Tick, Question),
    /// Reads a page for the search that began at that tick.
    Read(Subject, Tick, PageId),
    /// Reads this period's signpost.
    Signpost(u32),
    /// The driver takes over the wallet's free slots.
    Adopt,
}

impl Task {
    pub fn lane(&self) -> Option<Key> {
        if let Self::Spend(key, _) | Self::Look(key) | Self::Trace(key) = self {
            Some(*key)
        } else {
            None
        }
    }

    fn is_call(&self) -> bool {
        matches!(self, Self::Spend(_, spending) if spending.purpose.is_call())
    }
}

/// Calls are kept apart from the chores, which are few, and which planning passes over.
#[derive(Clone, Debug, Default)]
pub(super) struct Jobs {
    calls: BTreeMap<JobId, Job>,
    chores: BTreeMap<JobId, Job>,
    /// When the next chore will be overdue.
    pub next_due: Option<Millis>,
    pub trouble: Trouble,
}

impl Jobs {
    pub fn get(&self, id: JobId) -> Option<&Job> {
        self.calls.get(&id).or_else(|| self.chores.get(&id))
    }

    pub fn get_mut(&mut self, id: JobId) -> Option<&mut Job> {
        self.calls.get_mut(&id).or_else(|| self.chores.get_mut(&id))
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty() && self.chores.is_empty()
    }

    pub fn chores(&self) -> impl Iterator<Item = &Task> {
        self.chores.values().map(|job| &job.task)
    }

    pub fn deadlines(&self) -> impl Iterator<Item = (JobId, Millis, &Task)> {
        self.chores.iter().map(|(id, job)| (*id, job.due, &job.task))
    }

    pub fn built_ins(&self) -> impl Iterator<Item = (Key, &Spending)> {
        self.chores()
            .filter_map(|it| if let Task::Spend(key, it) = it { Some((*key, it)) } else { None })
    }

    pub fn count(&self, purpose: Purpose) -> usize {
        self.built_ins().filter(|(_, it)| it.purpose == purpose).count()
    }

    pub fn is_filing(&self, is_it: impl Fn(PageId) -> bool) -> bool {
        self.built_ins().any(|(_, it)| it.filing.as_ref().is_some_and(|it| is_it(it.paper.id)))
    }
}

/// The chores that have failed since a built-in call last moved some money.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Trouble {
    pub since: Option<Millis>,
    /// The worst since the last poll, and whether a call could have been waiting for one of them.
    pub news: Option<(Cause, bool)>,
    /// How often some have been given up as overdue.
    pub overdue: u32,
}

impl Purses {
    pub(super) fn start(&mut self, task: Task) -> JobId {
        let id = self.tick();
        if let Some(key) = task.lane() {
            let other = self.lanes.touch(key, |live| live.job.replace(id));
            assert!(other.is_none(), "a lane has one job at a time");
        }
        let due = self.due(&task);
        let jobs = if task.is_call() { &mut self.jobs.calls } else { &mut self.jobs.chores };
        jobs.insert(id, Job { task, began: id, epoch: self.scene.epoch, due });
        id
    }

    /// Ends a job, and frees its lanes.
    pub(super) fn take(&mut self, id: JobId) -> Option<Job> {
        let job = self.jobs.calls.remove(&id).or_else(|| self.jobs.chores.remove(&id))?;
        let source = if let Task::Spend(_, spending) = &job.task { spending.source } else { None };
        for key in job.task.lane().into_iter().chain(source) {
            self.lanes.touch(key, |live| {
                (live.job, live.going_to_homes) = (None, 0);
                live.paying = live.paying.filter(|_| live.call.is_some());
            });
        }
        self.is_stirred |= !job.task.is_call();
        Some(job)
    }

    /// For a search from that epoch on. Wide ones are rationed.
    pub(super) fn may_look(&self, from: Epoch) -> bool {
        use super::limits::{LOOKS, NARROW_LOOKS};
        let looks = self.jobs.chores().filter(|it| matches!(it, Task::Look(_) | Task::Trace(_)));
        looks.count() < if self.scene.epoch <= from + 1 { NARROW_LOOKS } else { LOOKS }
    }

    /// Asks whether a lane's ticket has been spent.
    pub(super) fn look(&mut self, key: Key) {
        let (lane, now) = (&self.lanes[key], self.scene.epoch);
        let (ticket, born) = (lane.ticket(), lane.born());
        let nullifier = lane.tip.funds.nullifier();
        // Wide searches are rationed. In its own purse a device asks only after its own spends.
        let is_own = matches!(lane.place, Place::Held(_) | Place::Loose)
            && !lane.is_shown
            && !lane.live.is_running
            && self.scene.is_alive(born);
        let epochs = || lane.attempts.iter().map(|attempt| attempt.epoch).filter(|_| is_own);
        let (from, to) = epochs().min().zip(epochs().max()).unwrap_or((born, now.max(born)));
        if lane.attempts.is_empty() && !lane.is_shown && !planted!(self, ReusesALookedUpTicket) {
            self.lanes.edit(key, |lane| lane.is_shown = true);
        }
        self.ask_about(Task::Look(key), (ticket, nullifier), born, (from, to));
    }

    /// The same for a ticket that is on no known lane.
    pub(super) fn look_up(&mut self, task: Task, it: Address, epochs: (Epoch, Epoch)) {
        self.ask_about(task, (it.ticket, Some(it.nullifier)), it.ticket.opened(), epochs);
    }

    fn ask_about(
        &mut self,
        task: Task,
        it: (TicketId, Option<Nullifier>),
        born: Epoch,
        epochs: (Epoch, Epoch),
    ) {
        let ((ticket, nullifier), (from, to)) = (it, epochs);
        let counterfoil =
            self.counterfoil_to_show(ticket).filter(|_| matches!(task, Task::Look(_)));
        let (job, generation) = (self.start(task), self.scene.schedule.of(born));
        self.effects.push(Effect::Look {
            job,
            ticket,
            nullifier,
            generation,
            from,
            to,
            counterfoil,
        });
    }

    /// Has a lane looked up before it is used.
    pub(super) fn doubt(&mut self, key: Key) {
        let tick = self.tick();
        self.lanes.edit(key, |lane| (lane.is_unchecked, lane.live.doubted) = (true, tick));
    }

    pub(super) fn doubt_all(&mut self, place: Place) {
        self.lanes.keys_at(place).into_iter().for_each(|key| self.doubt(key));
    }

    /// Takes in the end of a job that brought no refund ticket and no page.
    pub fn ended(&mut self, id: JobId, ending: Ending, now: Millis) {
        self.now = now;
        let failure = if let Ending::Failed { cause, .. } = ending { Some(cause) } else { None };
        if let Some(visitor) = self.visitor_after(id, failure) {
            return visitor.ended(id, ending, now);
        }
        if let Some(job) = self.take(id) {
            self.end(job, ending);
        }
    }

    fn end(&mut self, job: Job, ending: Ending) {
        let now = self.now;
        if let Ending::Failed { cause, .. } = ending {
            self.note_failure(&job.task, cause);
        }
        match (job.task, ending) {
            (Task::Spend(key, spending), _) => self.leave_open(key, spending, ending),
            (Task::Look(key), Ending::NotFound) => self.not_spent(key, job.began, job.epoch),
            (Task::Trace(key), Ending::NotFound) => self.source_not_found(key, job.began),
            (Task::Look(key), Ending::Running) => {
                self.lanes.touch(key, |live| live.followed = job.began);
                self.is_running(key);
            }
            (Task::Trace(key), Ending::Running) => self.is_running(key),
            // Each look-up that found it running has doubled the pause, so a failure's would last minutes.
            (Task::Look(key), Ending::Failed { .. }) if self.lanes[key].live.is_running => {
                self.is_running(key);
            }
            (Task::Look(key) | Task::Trace(key), Ending::Failed { .. }) => {
                self.lanes.touch(key, |live| live.pause.fail(now));
            }
            (Task::Count(purse, began, it), _) => self.counted_one((purse, began, it), Err(ending)),
            (Task::Seed(purse), _) => self.seed_not_found(purse, ending == Ending::NotFound),
            (Task::Read(subject, search, page), _) => self.read_failed(subject, search, page),
            (Task::Signpost(_), _) => self.common.live.pause.fail(now),
            (Task::Adopt, _) => self.others.adopted_at = Some(now),
        }
    }

    /// Ends a job whose answer cannot be believed.
    pub(super) fn refuse(&mut self, job: Job) {
        self.end(job, Ending::Failed { reach: Reach::InDoubt, cause: Cause::Lasting });
    }

    fn note_failure(&mut self, task: &Task, cause: Cause) {
        let is_loose = task.lane().is_some_and(|key| self.lanes[key].place == Place::Loose);
        let holds_up_calls = match task {
            Task::Spend(_, spending) if spending.purpose.is_call() => return,
            // Gateways that know no room refuse it, and the money then crosses whole once its calls have ended.
            Task::Spend(_, spending) if spending.asks_for_room => false,
            Task::Spend(key, _) if self.lanes[*key].live.call.is_some() => return,
            Task::Spend(_, Spending { filing: Some(filing), .. }) => filing.paper.id.is_common(),
            _ => !is_loose,
        };
        self.fail(cause, holds_up_calls);
    }

    pub(super) fn fail(&mut self, cause: Cause, holds_up_calls: bool) {
        let (worst, held_up) = self.jobs.trouble.news.unwrap_or((cause, false));
        let worst = if cause == Cause::Lasting { cause } else { worst };
        self.jobs.trouble.news = Some((worst, held_up || holds_up_calls));
        self.jobs.trouble.since.get_or_insert(self.now);
    }

    fn leave_open(&mut self, key: Key, spending: Spending, ending: Ending) {
        let (now, purpose, salt) = (self.now, spending.purpose, spending.salt);
        // A spend that met a running one may have been that one's rival, and a relay may still have it.
        let (reach, cause) = match ending {
            Ending::Failed { reach, cause } => (reach, cause),
            Ending::NotFound | Ending::Running => (Reach::InDoubt, Cause::Passing),
        };
        let reach = if salt.is_some() { reach } else { Reach::NeverLeft };
        self.lanes.edit(key, |lane| {
            match reach {
                Reach::NeverLeft => lane.attempts.retain(|attempt| Some(attempt.salt) != salt),
                Reach::Refused => {
                    lane.attempts.iter_mut().for_each(|it| it.is_refused |= Some(it.salt) == salt);
                }
                Reach::InDoubt => {}
            }
            lane.is_shown |= cause == Cause::Barred;
            if cause == Cause::Rushed && reach == Reach::InDoubt && purpose == Purpose::Call {
                // Its look-up and its cancel would be a second rush. Whoever waits for the lane cuts this short.
                let percent = salt.unwrap_or(0) % 90 + 11;
                lane.live.pause.begin(super::limits::AFTER_A_RUSH * percent as u32 / 100, now);
            } else if ending != Ending::Running
                && (cause == Cause::Unreachable || !purpose.is_call())
            {
                lane.live.pause.fail(now);
            }
        });
        if matches!(cause, Cause::Unreachable | Cause::Barred) {
            self.set_aside(self.lanes[key].home());
        }
        if ending == Ending::Running {
            self.is_running(key);
        } else if reach == Reach::InDoubt && purpose != Purpose::Signed {
            self.doubt(key);
        }
        if let Some(filing) = spending.filing.filter(|_| reach == Reach::InDoubt) {
            self.end_filing(*filing, spending.epoch);
        }
    }

    /// Look-ups of one spend thin out as it ages, since a run of them shows whose spend it is.
    pub(super) fn is_running(&mut self, key: Key) {
        let now = self.now;
        self.lanes.edit(key, |lane| {
            (lane.is_unchecked, lane.live.is_running) = (true, true);
            lane.live.pause.begin(limits::LOOK_AGAIN, now);
        });
    }

    fn not_spent(&mut self, key: Key, began: Tick, epoch: Epoch) {
        if self.lanes[key].live.doubted > began {
            return;
        }
        self.lanes.edit(key, |lane| {
            (lane.is_unchecked, lane.live.is_running, lane.live.followed) = (false, false, began);
            // Gateways take no proof of an earlier epoch than the last, so these have not arrived and never will.
            let is_late =
                |it: &&mut Attempt| !it.purpose.is_call() && epoch > it.epoch.saturating_add(1);
            lane.attempts.iter_mut().filter(is_late).for_each(|it| it.is_refused = true);
            // An own spend that fails again must find its pause longer.
            if lane.attempts.is_empty() {
                lane.live.pause = Backoff::default();
            }
        });
        if self.lanes[key].place == Place::Payout {
            return self.payout_not_found(self.lanes[key].ticket(), epoch);
        }
        let last_chance = self.lanes[key].born().saturating_add(self.scene.lifetime + 1);
        if epoch > last_chance {
            self.expire(key);
        }
    }
}
