//! The record of one call: where its app is, what became of its spend, and what collects its answer.

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Element, GatewayName, Money, Salt, Token};
use serde::{Deserialize, Serialize};

use super::repeat::{self, Facts, FirstTry, Repeat, Search};
use super::roll::Mark;
use super::{Asker, Effect, Loss, Spends, Stub, Visit};
use crate::stored::reading::Reading;
use crate::{Millis, elapsed, limits};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub(super) likeness: Element,
    /// 0.5.0 or an earlier release has worked that out: see [`Asker::old_likeness`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_old: bool,
    /// Unless it is the same: see [`Asker::whole_likeness`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) whole: Option<Element>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) step: Option<Element>,
    pub(super) app: App,
    pub(super) fate: Fate,
    /// Those of its spends that may have run, the newest last. None if no repeat can collect its answer.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) stubs: Vec<Stub>,
    /// From when its answer is lost until a repeat has had it, or has been told that it is gone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) pursuit: Option<Pursuit>,
}

/// Where a call's app is. A `since` is on the steady clock, which begins again with the machine. So it
/// never makes an entry older than it is, and no date has a say.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum App {
    /// At a running proxy. The same request is meanwhile another app's, and a new call.
    Waiting(Visit),
    /// A running proxy has lost its answer for good.
    Cut(Visit),
    /// Its proxy has gone. It `is_lost` if the call had ended by then.
    Orphan { since: Millis, is_lost: bool },
    /// It was told to try again, while a relay could still deliver its spend.
    Refused { since: Millis, digest: Element },
    /// It is known not to have its answer, and may come for that through any process. The entry has a pursuit.
    Away,
}

/// What became of a call's last spend.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Fate {
    Open(Spends),
    Charged(Money),
    /// It was refunded in full, as when its gateway has died, and a second run could do harm.
    MayHaveRun,
    /// Paying again runs no job twice, and buys nothing twice.
    Void,
    /// The ticket has gone, and the wallet did not see how. Only an entry with a pursuit has this.
    Unknown,
}

/// How far the collecting of a lost answer has got.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Pursuit {
    pub since: Millis,
    /// The number of the last block of turns that was handed out (A3). The first try had block 0.
    pub block: u16,
    pub gateway: Option<GatewayName>,
    /// See [`Facts`].
    pub was_left: bool,
    pub vain_since: Option<Millis>,
}

impl Pursuit {
    pub fn new(since: Millis) -> Self {
        Self { since, block: 0, gateway: None, was_left: false, vain_since: None }
    }

    fn times(&mut self) -> impl Iterator<Item = &mut Millis> {
        std::iter::once(&mut self.since).chain(&mut self.vain_since)
    }
}

impl Entry {
    /// Adds up the age of a lost answer over restarts of the machine, without the time for which that was off.
    pub(crate) fn carry_over(&mut self, saved: &Reading, now: &Reading) {
        let times = self.pursuit.iter_mut().flat_map(Pursuit::times);
        times.for_each(|time| *time = now.carry_by_uptime(saved, *time));
    }
}

/// Each method that changes an entry, and returns a `bool`, says whether to keep it.
impl Entry {
    pub(super) fn new(asker: &Asker, app: App, fate: Fate) -> Self {
        let Asker { likeness, step, .. } = *asker;
        let whole = Some(asker.whole_likeness).filter(|it| *it != likeness);
        Self { likeness, is_old: false, whole, step, app, fate, stubs: Vec::new(), pursuit: None }
    }

    pub(super) fn visit(&self) -> Option<Visit> {
        match self.app {
            App::Waiting(visit) | App::Cut(visit) => Some(visit),
            App::Orphan { .. } | App::Refused { .. } | App::Away => None,
        }
    }

    pub(super) fn has(&self, token: Token) -> bool {
        self.stubs.iter().any(|stub| stub.token == token)
    }

    pub(super) fn open_ticket(&self) -> Option<TicketId> {
        if let Fate::Open(spends) = &self.fate { Some(spends.ticket) } else { None }
    }

    /// Whether its app was told to try again, and a relay could still have the first try run.
    pub(super) fn may_yet_run(&self) -> bool {
        matches!((self.app, &self.fate), (App::Refused { .. }, Fate::Open(_)))
    }

    pub(super) fn is_recent(&mut self, now: Millis) -> bool {
        if self.may_yet_run() {
            return true;
        }
        let is_open = self.open_ticket().is_some();
        let (since, life) = match (&mut self.app, &mut self.pursuit) {
            // Its repeats are told to try again for as long as the store is out of reach.
            (App::Orphan { since, .. }, _) if is_open => (since, limits::COLLECTING_TIME),
            (App::Orphan { since, .. } | App::Refused { since, .. }, _) => {
                (since, limits::DOUBT_MEMORY)
            }
            (App::Away, Some(Pursuit { since, .. })) => (since, limits::COLLECTING_TIME),
            _ => return true,
        };
        *since = now.min(*since);
        elapsed(*since, now) < life
    }

    fn is_the_request_of(&self, asker: &Asker) -> bool {
        match self.is_old {
            // The command and the crate went by the digest.
            true => [asker.old_likeness, asker.digest].contains(&self.likeness),
            false => {
                self.likeness == asker.likeness
                    || self.whole.unwrap_or(self.likeness) == asker.whole_likeness
            }
        }
    }

    pub(super) fn is_like(&self, asker: &Asker) -> bool {
        self.is_the_request_of(asker) || self.step.is_some() && self.step == asker.step
    }

    /// Whether its app has been told that the answer is lost for good.
    pub(super) fn is_cut(&self) -> bool {
        matches!(self.app, App::Cut(_) | App::Orphan { is_lost: true, .. })
    }

    pub(super) fn is_repeated_by(&self, asker: &Asker) -> bool {
        let is_like = self.is_like(asker);
        match self.app {
            App::Waiting(_) => false,
            App::Away => is_like,
            App::Cut(cut) if asker.visit.is_some_and(|it| it.proxy == cut.proxy) => is_like,
            App::Cut(cut) => is_like && cut.has_heirs && asker.inherits,
            App::Orphan { .. } => is_like && (asker.inherits || asker.is_named),
            App::Refused { digest, .. } => is_like || digest == asker.digest,
        }
    }

    /// What the asker would get, if it repeats this call.
    pub(super) fn effect_on(&self, asker: &Asker, now: Millis) -> Effect {
        // A redirect that leads elsewhere this time may be another job's, so this answer is not for it.
        let is_its_own = self.is_the_request_of(asker);
        match self.effect(now) {
            Effect::Collect if !is_its_own => Effect::Refuse(Loss::Known),
            // Whether or not its app has had the answer, a request with the same name wants no other.
            _ if is_its_own && asker.is_named && self.may_be_collected() => {
                let mut lost = self.clone();
                lost.lose(now);
                lost.effect(now)
            }
            effect => effect,
        }
    }

    /// Whether no try waits for its answer, which is neither known to be lost nor known to be gone.
    pub(super) fn may_be_collected(&self) -> bool {
        matches!(self.app, App::Orphan { .. } | App::Refused { .. }) && !self.stubs.is_empty()
    }

    fn effect(&self, now: Millis) -> Effect {
        match &self.fate {
            _ if self.pursuit.is_some() => self.after(Search::NotMade, now),
            _ if self.is_cut() => Effect::Refuse(Loss::Known),
            Fate::Open(spends) => Effect::Decide(spends.ticket),
            Fate::Charged(charge) => Effect::Refuse(Loss::Charged(*charge)),
            Fate::MayHaveRun | Fate::Unknown => Effect::Refuse(Loss::MayHaveRun),
            Fate::Void => Effect::Pay,
        }
    }

    /// What the repeat of a lost call gets after this `search`.
    pub(super) fn after(&self, search: Search, now: Millis) -> Effect {
        let Pursuit { was_left, vain_since, .. } = self.pursuit.expect("its answer is lost");
        let first = match self.fate {
            Fate::Open(_) => FirstTry::Undecided,
            Fate::Charged(_) | Fate::Unknown => FirstTry::Charged,
            Fate::MayHaveRun => FirstTry::MayHaveRun,
            Fate::Void => FirstTry::Harmless,
        };
        let vain_for = elapsed(vain_since.unwrap_or(now), now);
        match repeat::decide(Facts { first, search, was_left, vain_for }) {
            Repeat::Pay => Effect::Pay,
            Repeat::Collect => Effect::Collect,
            Repeat::Defer => Effect::Defer,
            Repeat::Refuse => Effect::Refuse(Loss::Known),
        }
    }

    /// A waiting app may yet be told that its answer is lost, as when a twin's spend took its ticket.
    pub(super) fn matters(&self, now: Millis) -> bool {
        matches!(self.app, App::Waiting(_)) || self.effect(now) != Effect::Pay
    }

    /// Leaves the answer to a repeat.
    pub(super) fn lose(&mut self, now: Millis) -> &mut Pursuit {
        self.app = App::Away;
        self.pursuit.get_or_insert(Pursuit::new(now))
    }

    /// No repeat is to ask for its answer any more.
    pub(super) fn give_up(&mut self) {
        (self.stubs, self.pursuit) = (Vec::new(), None);
    }

    /// `winner` is the wallet's spend that has the ticket, with its charge, if that may have reached a backend.
    /// Without one, the call `never_ran`, or else another copy may have collected its refund.
    pub(super) fn decide(
        &mut self,
        (ticket, winner): (TicketId, Option<(Salt, Money)>),
        never_ran: bool,
        now: Millis,
    ) -> bool {
        if let Fate::Open(own) = &self.fate
            && own.ticket == ticket
        {
            let is_shut_out = never_ran || winner.is_some();
            let winner = winner.filter(|(salt, _)| own.salts.contains(salt));
            self.fate = match winner {
                Some((_, Money::ZERO)) if own.may_repeat => Fate::Void,
                Some((_, Money::ZERO)) => Fate::MayHaveRun,
                Some((_, charge)) => Fate::Charged(charge),
                // The app was told of a loss while the call was in doubt, and it has never run.
                None if self.is_cut() && is_shut_out => return false,
                None if self.pursuit.is_some() && !is_shut_out => Fate::Unknown,
                None => Fate::Void,
            };
            if let Some((salt, _)) = winner {
                self.keep_the_stub_of(salt);
            }
            self.begin_to_age(now);
            if matches!((self.app, &self.fate), (App::Refused { .. }, Fate::Charged(_)))
                && !self.stubs.is_empty()
            {
                self.lose(now);
            }
        }
        self.matters(now)
    }

    /// Call if the spend that has `ticket` does not show that this call has not run (H10).
    pub(super) fn may_have_run(&mut self, ticket: TicketId, now: Millis) {
        if matches!(&self.fate, Fate::Open(it) if it.ticket == ticket && !it.may_repeat) {
            self.fate = Fate::MayHaveRun;
            self.begin_to_age(now);
        }
    }

    /// For one that has just been decided.
    fn begin_to_age(&mut self, now: Millis) {
        if let App::Refused { since, .. } | App::Orphan { since, .. } = &mut self.app {
            *since = now;
        }
    }

    fn keep_the_stub_of(&mut self, winner: Salt) {
        let is_its = |stub: &Stub| stub.bill.is_some_and(|bill| bill.salt == winner);
        let Some(at) = self.stubs.iter().position(is_its) else { return };
        // The gateway that was heard of had the newest spend.
        if let Some(pursuit) = self.pursuit.as_mut().filter(|_| at + 1 < self.stubs.len()) {
            pursuit.gateway = None;
        }
        self.stubs = vec![self.stubs[at]];
    }

    pub(super) fn follow(
        &mut self,
        visit: Visit,
        mark: Mark,
        is_running: bool,
        now: Millis,
    ) -> bool {
        // A proxy that has gone may have delivered an answer unseen, unless that was known to be lost.
        let was_collecting = !is_running && self.pursuit.is_some();
        match mark {
            Mark::Left => return false,
            Mark::Waiting if !was_collecting => {}
            Mark::Waiting | Mark::Lost if !self.stubs.is_empty() => {
                self.lose(now);
                return self.matters(now);
            }
            // The app of a proxy that has gone may have had nowhere to send its repeat.
            Mark::Cut(at) if is_running && elapsed(at, now) >= limits::CUT_MEMORY => return false,
            _ => {
                self.app = App::Cut(visit);
                self.give_up();
            }
        }
        let may_return = is_running || visit.has_heirs || self.app == App::Waiting(visit);
        if !is_running {
            let is_lost = matches!(self.effect(now), Effect::Refuse(_));
            self.app = App::Orphan { since: now, is_lost };
        }
        may_return && self.matters(now)
    }
}
