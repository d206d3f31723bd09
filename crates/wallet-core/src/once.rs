//! Whether a request may be paid for again (C13, and U1 to U7).
//!
//! Apps repeat a request by themselves after a broken connection, a 502 or a 503, and nothing in the
//! repeat says that it is one. So [`Once`] has an entry for each call whose repeat may come.
//!
//! It is part of the wallet's state. An entry is saved in the write that saves its spend, and its fate
//! in the write that saves the refund ticket, so no kill or crash comes between them. That an app has
//! had its reply is not worth a sync: a proxy says so in its [`Roll`]. A roll that has gone back in
//! time only keeps entries for longer.

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Element, Money, Salt};
use serde::{Deserialize, Serialize};

use super::{Millis, elapsed};
use crate::limits;

/// Names one run of a proxy. It is random.
pub type ProxyId = u64;

/// One request of an app to a proxy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Visit {
    pub proxy: ProxyId,
    pub number: u64,
    /// The app may outlive that proxy, and repeat at another what this one has told it is lost. Any app
    /// may repeat a call that was still open when its proxy went.
    pub has_heirs: bool,
}

/// What a proxy knows of its apps.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roll {
    /// The number of the next visit.
    next: u64,
    /// The visits whose apps have neither had their replies nor left.
    waiting: BTreeSet<u64>,
    /// Those whose answers were lost, and when. The oldest comes first.
    cut: Vec<(u64, Millis)>,
}

impl Roll {
    /// Numbers a new visit.
    pub fn arrive(&mut self) -> u64 {
        self.waiting.insert(self.next);
        self.next += 1;
        self.next - 1
    }

    /// Call before the app hears that its answer is lost.
    pub fn cut(&mut self, number: u64, now: Millis) {
        if self.waiting.remove(&number) {
            self.cut.push((number, now));
        }
    }

    /// Call before every app that still waits hears that its answer is lost.
    pub fn cut_all(&mut self, now: Millis) {
        self.cut.extend(std::mem::take(&mut self.waiting).into_iter().map(|number| (number, now)));
    }

    /// Call once the app has hung up, or the end of its reply has left.
    pub fn leave(&mut self, number: u64, now: Millis) {
        self.waiting.remove(&number);
        self.cut.retain(|(_, at)| elapsed(*at, now) < limits::CUT_MEMORY);
    }

    pub fn has_cuts(&self) -> bool {
        !self.cut.is_empty()
    }
}

/// The calls whose repeats may come, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Once(pub(crate) Vec<Entry>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    likeness: Element,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    step: Option<Element>,
    app: App,
    fate: Fate,
}

/// Where a call's app is. A `since` is on the steady clock, which begins again with the machine. So it
/// never makes an entry older than it is, and no date has a say.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum App {
    /// At a running proxy. The same request is meanwhile another app's, and a new call.
    Waiting(Visit),
    /// A running proxy has lost its answer.
    Cut(Visit),
    /// Its proxy has gone. It `is_lost` if the call had ended by then.
    Orphan { since: Millis, is_lost: bool },
    /// It was told to try again, while a relay could still deliver its spend.
    Refused { since: Millis, digest: Element },
}

/// What became of a call's last spend.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Fate {
    Open(Spends),
    Charged(Money),
    /// It was refunded in full, as when its gateway has died, and a second run could do harm.
    MayHaveRun,
    /// Paying again runs no job twice, and buys nothing twice.
    Void,
}

/// The proofs of one ticket that have left for one call. Twins share a digest, and never a salt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spends {
    pub ticket: TicketId,
    pub salts: Vec<Salt>,
    /// The call may be made again after a full refund.
    pub may_repeat: bool,
}

/// A request, and who makes it.
#[derive(Clone, Copy, Debug)]
pub struct Asker {
    /// The same for each of an app's tries.
    pub likeness: Element,
    /// If a redirect led to it, which may name another URL each time: the same for that step of each of the app's tries.
    pub step: Option<Element>,
    /// Of the request as the wallet sends it, without what it draws anew each time.
    pub digest: Element,
    /// `None` if it came through no proxy.
    pub visit: Option<Visit>,
    /// The apps of other proxies may come to this one.
    pub inherits: bool,
}

#[derive(Clone, Debug)]
pub enum Input {
    /// A request is about to be paid for. Only this has an [`Effect`].
    Asks(Asker),
    /// Spends are being saved for an app that waits at a proxy.
    Spends { visit: Visit, likeness: Element, step: Option<Element>, spends: Spends },
    /// The asker is about to be told to try again, with these spends still in doubt.
    Refused(Asker, Spends),
    /// A ticket can be spent no more. If a spend of this wallet's may have reached a backend with it,
    /// this has its salt and its charge.
    Decided(TicketId, Option<(Salt, Money)>),
    /// The spend that has a ticket does not show that its calls have not run (H10). This comes before its `Decided`.
    MayHaveRun(TicketId),
    /// What a proxy has last said of its apps, and whether it is still running.
    Roll { proxy: ProxyId, roll: Roll, is_running: bool },
    /// Time has passed.
    Tick,
}

/// What to do with a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    Pay,
    /// Have the store decide this ticket, and then ask again.
    Decide(TicketId),
    /// Save the state, and then tell the app.
    Refuse(Loss),
}

/// What became of the call that a request repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// The app has seen it fail. No client repeats the refusal for this.
    Known,
    /// This is news to the app, and is told as any lost answer is: its visit is then cut.
    Charged(Money),
    /// Likewise.
    MayHaveRun,
}

impl Once {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it has a call like the asker's. If not, no roll can keep that from being paid for.
    pub fn knows(&self, asker: &Asker) -> bool {
        self.0.iter().any(|entry| entry.is_like(asker) || entry.is_repeated_by(asker))
    }

    /// The open ticket of a lost call that the asker repeats. That call may never have run (U7).
    pub fn undecided_loss(&self, asker: &Asker) -> Option<TicketId> {
        let mut lost = self.0.iter().filter(|it| it.is_lost() && it.is_repeated_by(asker));
        lost.find_map(|it| if let Fate::Open(open) = &it.fate { Some(open.ticket) } else { None })
    }

    /// Whether another app may be [told to try again](Input::Refused). All other entries end by themselves, and none
    /// may be dropped sooner, or its repeat would be paid for.
    pub fn has_room_for_a_refusal(&self) -> bool {
        self.0.iter().filter(|entry| entry.may_yet_run()).count() < limits::REFUSED_CALLS
    }

    /// The proxies whose rolls it needs before a request is judged.
    pub fn proxies(&self) -> BTreeSet<ProxyId> {
        self.0.iter().filter_map(|entry| Some(entry.visit()?.proxy)).collect()
    }

    pub fn handle(&mut self, now: Millis, input: Input) -> Option<Effect> {
        self.0.retain_mut(|entry| entry.is_recent(now));
        match input {
            Input::Asks(asker) => return Some(self.judge(asker)),
            Input::Spends { visit, likeness, step, mut spends } => {
                if let Some(Entry { fate: Fate::Open(earlier), .. }) = self.remove(visit)
                    && earlier.ticket == spends.ticket
                {
                    spends.salts.extend(earlier.salts);
                }
                self.0.push(Entry {
                    likeness,
                    step,
                    app: App::Waiting(visit),
                    fate: Fate::Open(spends),
                });
            }
            Input::Refused(Asker { likeness, step, digest, visit, .. }, spends) => {
                visit.and_then(|visit| self.remove(visit));
                let app = App::Refused { since: now, digest };
                self.0.push(Entry { likeness, step, app, fate: Fate::Open(spends) });
            }
            Input::Decided(ticket, spend) => self.0.retain_mut(|it| it.decide(ticket, spend, now)),
            Input::MayHaveRun(ticket) => {
                for Entry { fate, .. } in &mut self.0 {
                    if matches!(fate, Fate::Open(it) if it.ticket == ticket && !it.may_repeat) {
                        *fate = Fate::MayHaveRun;
                    }
                }
            }
            Input::Roll { proxy, roll, is_running } => {
                let cuts = BTreeMap::from_iter(roll.cut.iter().copied());
                self.0.retain_mut(|entry| match entry.visit().filter(|it| it.proxy == proxy) {
                    Some(visit) => {
                        entry.follow(visit, (&roll, cuts.get(&visit.number)), is_running, now)
                    }
                    None => true,
                })
            }
            Input::Tick => {}
        }
        None
    }

    fn remove(&mut self, visit: Visit) -> Option<Entry> {
        let at = self.0.iter().position(|entry| entry.visit() == Some(visit))?;
        Some(self.0.remove(at))
    }

    /// An entry answers one repeat. It then passes to that repeat's visit, since the refusal can be
    /// lost as any reply can.
    fn judge(&mut self, asker: Asker) -> Effect {
        let entries = self.0.iter().enumerate().filter(|(_, it)| it.is_repeated_by(&asker));
        let effects = entries.map(|(at, entry)| (at, entry.effect()));
        match effects.min_by_key(|(_, effect)| matches!(effect, Effect::Decide(_))) {
            None => Effect::Pay,
            Some((at, effect @ Effect::Refuse(_))) => {
                let (likeness, fate) = (asker.likeness, self.0.remove(at).fate);
                self.0.extend(asker.visit.map(|it| Entry {
                    likeness,
                    step: asker.step,
                    app: App::Waiting(it),
                    fate,
                }));
                effect
            }
            Some((_, effect)) => effect,
        }
    }
}

/// Each method that changes an entry returns whether to keep it.
impl Entry {
    fn visit(&self) -> Option<Visit> {
        match self.app {
            App::Waiting(visit) | App::Cut(visit) => Some(visit),
            App::Orphan { .. } | App::Refused { .. } => None,
        }
    }

    /// Whether its app was told to try again, and a relay could still have the first try run.
    fn may_yet_run(&self) -> bool {
        matches!((self.app, &self.fate), (App::Refused { .. }, Fate::Open(_)))
    }

    fn is_recent(&mut self, now: Millis) -> bool {
        if self.may_yet_run() {
            return true;
        }
        let (App::Orphan { since, .. } | App::Refused { since, .. }) = &mut self.app else {
            return true;
        };
        *since = now.min(*since);
        elapsed(*since, now) < limits::DOUBT_MEMORY
    }

    fn is_like(&self, asker: &Asker) -> bool {
        self.likeness == asker.likeness || self.step.is_some() && self.step == asker.step
    }

    /// Whether its app has been told that the answer is lost.
    fn is_lost(&self) -> bool {
        matches!(self.app, App::Cut(_) | App::Orphan { is_lost: true, .. })
    }

    fn is_repeated_by(&self, asker: &Asker) -> bool {
        let is_like = self.is_like(asker);
        match self.app {
            App::Waiting(_) => false,
            App::Cut(cut) if asker.visit.is_some_and(|it| it.proxy == cut.proxy) => is_like,
            App::Cut(cut) => is_like && cut.has_heirs && asker.inherits,
            App::Orphan { .. } => is_like && asker.inherits,
            App::Refused { digest, .. } => is_like || digest == asker.digest,
        }
    }

    /// What its repeat would get.
    fn effect(&self) -> Effect {
        match &self.fate {
            _ if self.is_lost() => Effect::Refuse(Loss::Known),
            Fate::Open(spends) => Effect::Decide(spends.ticket),
            Fate::Charged(charge) => Effect::Refuse(Loss::Charged(*charge)),
            Fate::MayHaveRun => Effect::Refuse(Loss::MayHaveRun),
            Fate::Void => Effect::Pay,
        }
    }

    /// A waiting app may yet be told that its answer is lost, as when a twin's spend took its ticket.
    fn matters(&self) -> bool {
        matches!(self.app, App::Waiting(_)) || self.effect() != Effect::Pay
    }

    fn decide(&mut self, ticket: TicketId, spend: Option<(Salt, Money)>, now: Millis) -> bool {
        // With no known spend, another copy may have collected this one's refund.
        let is_shut_out = spend.is_some();
        if let Fate::Open(own) = &self.fate
            && own.ticket == ticket
        {
            self.fate = match spend.filter(|(salt, _)| own.salts.contains(salt)) {
                Some((_, Money::ZERO)) if own.may_repeat => Fate::Void,
                Some((_, Money::ZERO)) => Fate::MayHaveRun,
                Some((_, charge)) => Fate::Charged(charge),
                // The app was told of a loss while the call was in doubt, and it has never run.
                None if self.is_lost() && is_shut_out => return false,
                None => Fate::Void,
            };
            if let App::Refused { since, .. } = &mut self.app {
                *since = now;
            }
        }
        self.matters()
    }

    fn follow(
        &mut self,
        visit: Visit,
        (roll, cut_at): (&Roll, Option<&Millis>),
        is_running: bool,
        now: Millis,
    ) -> bool {
        match cut_at {
            // The app of a proxy that has gone may have had nowhere to send its repeat.
            Some(at) if is_running && elapsed(*at, now) >= limits::CUT_MEMORY => return false,
            Some(_) => self.app = App::Cut(visit),
            None if visit.number < roll.next && !roll.waiting.contains(&visit.number) => {
                return false;
            }
            None => {}
        }
        let may_return = is_running || visit.has_heirs || self.app == App::Waiting(visit);
        if !is_running {
            let is_lost = matches!(self.effect(), Effect::Refuse(_));
            self.app = App::Orphan { since: now, is_lost };
        }
        may_return && self.matters()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEN_MINUTES: Millis = 600_000;

    fn asker(request: u64, proxy: ProxyId, inherits: bool) -> Input {
        let visit = Some(Visit { proxy, number: 1 << 20, has_heirs: true });
        Input::Asks(Asker {
            likeness: request.into(),
            step: None,
            digest: request.into(),
            visit,
            inherits,
        })
    }

    /// Requests from 0 on wait at proxy 1.
    fn paying(requests: u64, has_heirs: bool) -> (Once, Roll) {
        let (mut once, mut roll) = (Once::default(), Roll::default());
        for request in 0..requests {
            let visit = Visit { proxy: 1, number: roll.arrive(), has_heirs };
            let ticket = TicketId::first(1, request);
            let spends = Spends { ticket, salts: vec![7], may_repeat: false };
            once.handle(0, Input::Spends { visit, likeness: request.into(), step: None, spends });
        }
        (once, roll)
    }

    fn pays(once: &Once, now: Millis, asks: Input) -> bool {
        once.clone().handle(now, asks) == Some(Effect::Pay)
    }

    #[test]
    fn an_orphan_lasts_ten_minutes_from_when_it_is_seen_or_the_machine_starts_again() {
        let ((mut once, roll), seen) = (paying(1, true), 1000 * TEN_MINUTES);
        once.handle(seen, Input::Roll { proxy: 1, roll, is_running: false });
        assert!(pays(&once, seen, asker(0, 2, false)), "no app comes back to a random port");
        for start in [seen, 5] {
            once.handle(start, Input::Tick);
            assert!(!pays(&once, start + TEN_MINUTES - 1, asker(0, 2, true)));
            assert!(pays(&once, start + TEN_MINUTES, asker(0, 2, true)));
        }
    }

    #[test]
    fn a_cut_lasts_a_minute_and_stays_with_a_proxy_that_has_no_heirs() {
        let (once, mut roll) = paying(1, false);
        roll.cut(0, 0);
        let is_paid = |now, is_running, at| {
            let mut once = once.clone();
            once.handle(now, Input::Roll { proxy: 1, roll: roll.clone(), is_running });
            pays(&once, now, asker(0, at, true))
        };
        assert!(!is_paid(59_999, true, 1) && is_paid(60_000, true, 1));
        assert!(is_paid(0, true, 2) && is_paid(0, false, 2));
    }

    #[test]
    fn an_orphaned_job_is_not_paid_again_after_a_cancel_that_may_hide_its_run() {
        for may_hide_it in [false, true] {
            let ((mut once, roll), ticket) = (paying(1, true), TicketId::first(1, 0));
            once.handle(0, Input::Roll { proxy: 1, roll, is_running: false });
            may_hide_it.then(|| once.handle(0, Input::MayHaveRun(ticket)));
            once.handle(0, Input::Decided(ticket, Some((8, Money::ZERO))));
            assert_eq!(pays(&once, 0, asker(0, 2, true)), !may_hide_it);
        }
    }

    #[test]
    fn a_refused_spend_guards_its_repeat_until_ten_minutes_after_it_is_decided() {
        let (mut once, ticket, late) = (Once::default(), TicketId::first(1, 0), 9 * TEN_MINUTES);
        let Input::Asks(first) = asker(0, 1, true) else { unreachable!() };
        once.handle(0, Input::Refused(first, Spends { ticket, salts: vec![7], may_repeat: true }));
        assert_eq!(once.handle(late, asker(0, 1, true)), Some(Effect::Decide(ticket)));
        once.handle(late, Input::Decided(ticket, Some((7, Money::MAX))));
        assert!(!pays(&once, late + TEN_MINUTES - 1, asker(0, 1, true)));
        assert!(pays(&once, late + TEN_MINUTES, asker(0, 1, true)));
    }

    #[test]
    fn a_call_that_was_given_up_in_doubt_and_never_ran_is_not_refused() {
        for (winner, has_run) in [(7, true), (8, false)] {
            let ((mut once, mut roll), ticket) = (paying(1, true), TicketId::first(1, 0));
            roll.cut(0, 0);
            once.handle(0, Input::Roll { proxy: 1, roll, is_running: true });
            let Input::Asks(repeat) = asker(0, 1, true) else { unreachable!() };
            assert_eq!(once.undecided_loss(&repeat), Some(ticket));
            once.handle(0, Input::Decided(ticket, Some((winner, Money::MAX))));
            assert_eq!(pays(&once, 0, asker(0, 1, true)), !has_run);
        }
    }

    /// A known issue: the roll is not synced.
    #[test]
    #[should_panic(expected = "a new call is refused")]
    fn a_call_like_one_that_was_answered_before_a_crash_is_paid_for() {
        let (mut once, on_disk) = paying(1, true);
        on_disk.clone().leave(0, 0);
        once.handle(0, Input::Roll { proxy: 1, roll: on_disk, is_running: false });
        once.handle(0, Input::Decided(TicketId::first(1, 0), Some((7, Money::MAX))));
        assert!(pays(&once, 0, asker(0, 2, true)), "a new call is refused");
    }

    #[test]
    fn a_repeat_of_a_call_whose_run_was_killed_is_not_paid_for() {
        let (mut once, roll) = paying(1, false);
        once.handle(0, Input::Roll { proxy: 1, roll, is_running: false });
        assert!(!pays(&once, 0, asker(0, 2, true)), "it is paid for twice");
    }

    #[test]
    fn a_repeat_of_the_oldest_of_too_many_lost_calls_is_not_paid_for() {
        let count = 2 * limits::CONNECTIONS as u64;
        for is_running in [false, true] {
            let (mut once, mut roll) = paying(count, true);
            (0..count).filter(|_| is_running).for_each(|number| roll.cut(number, 0));
            once.handle(0, Input::Roll { proxy: 1, roll: roll.clone(), is_running });
            assert!(!pays(&once, 0, asker(0, 2, true)), "it is paid for twice");
            once.handle(TEN_MINUTES, Input::Roll { proxy: 1, roll, is_running });
            assert!(once.is_empty());
        }
    }

    #[test]
    fn undecided_refusals_have_a_limit() {
        let (mut once, ticket) = (Once::default(), TicketId::first(1, 0));
        for request in 0..limits::REFUSED_CALLS as u64 {
            assert!(once.has_room_for_a_refusal());
            let Input::Asks(it) = asker(request, request, true) else { unreachable!() };
            once.handle(0, Input::Refused(it, Spends { ticket, salts: vec![7], may_repeat: true }));
        }
        assert!(!once.has_room_for_a_refusal());
        once.handle(0, Input::Decided(ticket, None));
        assert!(once.has_room_for_a_refusal());
    }
}
