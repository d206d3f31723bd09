//! Whether a request may be paid for again, or has an answer to collect (C13, and U1 to U9).
//!
//! Apps repeat a request by themselves after a broken connection, a 502 or a 503, and nothing in the
//! repeat says that it is one. So [`Once`] has an entry for each call whose repeat may come.
//!
//! It is part of the wallet's state. An entry is saved in the write that saves its spend, and its fate
//! in the write that saves the refund ticket, so no kill or crash comes between them. That an app has
//! had its reply is not worth a sync: a proxy says so in its [`Roll`].
//!
//! ```text
//! spend ─▶ waiting ─┬─ its app has the reply, or has hung up ──▶ gone
//!            ▲      ├─ the answer is gone, or its proxy is ────▶ one refusal
//!            │      └─ the answer is out of reach ─▶ away, for a day
//!            └────────── a repeat takes it, to collect ──┘
//! ```

mod entry;
pub mod repeat;
mod roll;
mod stub;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use quietmeter_client_core::resume::TURNS;
use quietmeter_credit::TicketId;
use quietmeter_protocol::{Element, GatewayName, Money, Resume, Salt, Token};
use serde::{Deserialize, Serialize};

pub(crate) use self::entry::Entry;
use self::entry::{App, Fate, Pursuit};
use self::repeat::Search;
pub use self::roll::{ProxyId, Roll, Visit};
pub use self::stub::{Bill, Stub};
use super::Millis;
use crate::limits;

/// The calls whose repeats may come, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Once(pub(crate) Vec<Entry>);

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
    /// Also the same for tries that are alike to the byte, when the provider has changed its price table between them.
    pub whole_likeness: Element,
    /// What releases up to 0.5.0 took for that. It tells fewer requests apart, so only their entries go by it.
    pub old_likeness: Element,
    /// If a redirect led to it, which may name another URL each time: the same for that step of each of the app's tries.
    pub step: Option<Element>,
    /// Of the request as the wallet sends it, without what it draws anew each time.
    pub digest: Element,
    /// `None` if it is on no roll.
    pub visit: Option<Visit>,
    /// The apps of other proxies may come to this one.
    pub inherits: bool,
    /// Its app has given it an `Idempotency-Key`.
    pub is_named: bool,
}

impl Asker {
    /// One that is known by its digest alone.
    pub fn of(digest: Element, visit: Option<Visit>) -> Self {
        let [likeness, whole_likeness, old_likeness] = [digest; 3];
        Self {
            likeness,
            whole_likeness,
            old_likeness,
            step: None,
            digest,
            visit,
            inherits: false,
            is_named: false,
        }
    }
}

/// A call whose answer a repeat may collect. It has all that makes an entry, since a call with no proxy has none so
/// far, and a model's stream loses its own once it has begun.
#[derive(Clone, Debug)]
pub struct LostCall {
    /// `None` if its ticket has been decided.
    pub spends: Option<Spends>,
    /// At least one, the newest last.
    pub stubs: Vec<Stub>,
    /// The one that was heard to have the answer.
    pub gateway: Option<GatewayName>,
    /// The block of turns that this try had: 0, or else that of its [`Taken`].
    pub block: u16,
    /// See [`repeat::Facts`].
    pub was_left: bool,
}

/// A lost call that a repeat has taken.
#[derive(Clone, Copy)]
pub struct Taken {
    /// That of the spend which has run, or else of the newest.
    pub stub: Stub,
    /// No earlier try has used a turn above this one.
    pub resume: Resume,
    pub block: u16,
    /// Its ticket, until the store has decided that.
    pub open: Option<TicketId>,
}

#[derive(Clone, Debug)]
pub enum Input {
    /// A request is about to be paid for. This has an [`Effect`].
    Asks(Asker),
    /// A spend is being saved for an asker that has a visit. With a stub, its repeat could collect the answer.
    Spends(Asker, Spends, Option<Stub>),
    /// The asker is about to be told to try again, with these spends still in doubt.
    Refused(Asker, Spends, Vec<Stub>),
    /// The asker will not get its answer, and no stop of the call has been heard.
    Lost(Asker, LostCall),
    /// A repeat that was to collect has no answer, or the first try's ticket has been decided meanwhile. This has an
    /// [`Effect`] too.
    Searched(Visit, Search),
    /// A ticket can be spent no more. If a spend of this wallet's may have reached a backend with it,
    /// this has its salt and its charge.
    Decided(TicketId, Option<(Salt, Money)>),
    /// The same, if its charge says that no backend was called.
    NeverRan(TicketId),
    /// The store shows a ticket's spend as running, well after any try has waited for it. So no app has had its answer.
    StillRunning(TicketId),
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
    /// Save the state, and then ask gateways for the answer that the visit has [taken](Once::taken). Have its ticket
    /// decided meanwhile. An asker with no visit has taken nothing, and must ask again with one.
    Collect,
    /// Save the state, and then tell the app to send the same request again later.
    Defer,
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

    /// The open ticket of a call that was cut, and that the asker repeats. That call may never have run (U7).
    pub fn undecided_loss(&self, asker: &Asker) -> Option<TicketId> {
        self.0
            .iter()
            .filter(|it| it.is_cut() && it.is_repeated_by(asker))
            .find_map(Entry::open_ticket)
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

    /// The lost call that `visit` is collecting.
    pub fn taken(&self, visit: Visit) -> Option<Taken> {
        let entry = self.0.iter().find(|entry| entry.app == App::Waiting(visit))?;
        let (Pursuit { block, gateway, .. }, stub) = (entry.pursuit?, *entry.stubs.last()?);
        let turn = u32::from(block) * TURNS;
        let resume = Resume { token: stub.token, turn, offset: 0, gateway };
        Some(Taken { stub, resume, block, open: entry.open_ticket() })
    }

    /// That of a call with this open `ticket`, whose answer a repeat could collect if it is [running](Input::StillRunning).
    pub fn bill_of(&self, ticket: TicketId) -> Option<Bill> {
        let is_its = |it: &&Entry| it.may_be_collected() && it.open_ticket() == Some(ticket);
        self.0.iter().find(is_its)?.stubs.last()?.bill
    }

    pub fn has(&self, token: Token) -> bool {
        self.0.iter().any(|entry| entry.has(token))
    }

    /// Whether a later try than that of `block` has taken the call with this `token`, or none is expected any more.
    pub fn is_taken_after(&self, token: Token, block: u16) -> bool {
        !self.0.iter().any(|it| it.has(token) && it.pursuit.is_some_and(|it| it.block == block))
    }

    /// Call once for a state of 0.5.0 or earlier. That kept each lost answer apart from its entry, under its likeness.
    pub fn upgrade(&mut self, lost: impl IntoIterator<Item = (Element, Resume)>, now: Millis) {
        for (likeness, Resume { token, turn, gateway, .. }) in lost {
            let asker = Asker::of(likeness, None);
            let is_its = |it: &Entry| it.likeness == likeness && it.is_cut();
            let fate = self.0.iter().position(is_its).map(|at| self.0.remove(at).fate);
            let fate = fate.filter(|it| *it != Fate::Void).unwrap_or(Fate::Unknown);
            let mut entry = Entry::new(&asker, App::Away, fate);
            entry.stubs.push(Stub { token, bill: None });
            let pursuit = entry.lose(now);
            (pursuit.block, pursuit.gateway) = ((turn / TURNS) as u16, gateway);
            self.0.push(entry);
        }
        self.0.iter_mut().for_each(|entry| entry.is_old = true);
    }

    pub fn handle(&mut self, now: Millis, input: Input) -> Option<Effect> {
        self.0.retain_mut(|entry| entry.is_recent(now));
        match input {
            Input::Asks(asker) => return Some(self.judge(asker, now)),
            Input::Searched(visit, search) => return Some(self.judge_again(visit, search, now)),
            Input::Spends(asker, mut spends, stub) => {
                let (visit, mut stubs) = (asker.visit.expect("it is on a roll"), Vec::new());
                if let Some(Entry { fate: Fate::Open(earlier), stubs: theirs, .. }) =
                    self.remove(visit)
                    && earlier.ticket == spends.ticket
                {
                    spends.salts.extend(earlier.salts);
                    stubs = theirs;
                }
                stubs.extend(stub);
                self.0.push(Entry {
                    stubs,
                    ..Entry::new(&asker, App::Waiting(visit), Fate::Open(spends))
                });
            }
            Input::Refused(asker, spends, stubs) => {
                asker.visit.and_then(|visit| self.remove(visit));
                let app = App::Refused { since: now, digest: asker.digest };
                self.0.push(Entry { stubs, ..Entry::new(&asker, app, Fate::Open(spends)) });
            }
            Input::Lost(asker, call) => self.lose(&asker, call, now),
            Input::Decided(ticket, spend) => {
                self.0.retain_mut(|it| it.decide((ticket, spend), false, now))
            }
            Input::NeverRan(ticket) => self.0.retain_mut(|it| it.decide((ticket, None), true, now)),
            Input::StillRunning(ticket) => {
                let is_its =
                    |it: &&mut Entry| it.may_be_collected() && it.open_ticket() == Some(ticket);
                self.0.iter_mut().filter(is_its).for_each(|entry| _ = entry.lose(now));
            }
            Input::MayHaveRun(ticket) => {
                self.0.iter_mut().for_each(|it| it.may_have_run(ticket, now))
            }
            Input::Roll { proxy, roll, is_running } => {
                let mark_of = roll.marks();
                self.0.retain_mut(|entry| match entry.visit().filter(|it| it.proxy == proxy) {
                    Some(visit) => entry.follow(visit, mark_of(visit.number), is_running, now),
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

    fn lose(&mut self, asker: &Asker, call: LostCall, now: Millis) {
        let LostCall { spends, stubs, gateway, block, was_left } = call;
        let newest = stubs.last().expect("a lost call has a spend").token;
        let is_its = |entry: &Entry| {
            asker.visit.is_some() && entry.visit() == asker.visit
                || stubs.iter().any(|stub| entry.has(stub.token))
        };
        let at = self.0.iter().position(is_its).unwrap_or_else(|| {
            self.0.push(Entry::new(asker, App::Away, spends.map_or(Fate::Unknown, Fate::Open)));
            self.0.len() - 1
        });
        let entry = &mut self.0[at];
        // A roll has told of this loss sooner, and a repeat has come since.
        if entry.pursuit.is_some_and(|it| it.block > block) {
            return;
        }
        if entry.stubs.is_empty() {
            entry.stubs = stubs;
        }
        let gateway = gateway.filter(|_| entry.has(newest));
        let pursuit = entry.lose(now);
        (pursuit.block, pursuit.gateway) = (block, gateway.or(pursuit.gateway));
        pursuit.was_left |= was_left;
        self.0.retain(|entry| entry.matters(now));
        // The oldest is the least likely to be asked for.
        let is_away = |entry: &&Entry| entry.app == App::Away;
        if self.0.iter().filter(is_away).count() > limits::LOST_CALLS {
            self.0.iter().position(|it| is_away(&it)).map(|at| self.0.remove(at));
        }
    }

    /// An entry answers one repeat. It then passes to that repeat's visit, since a refusal can be lost as any reply can.
    fn judge(&mut self, asker: Asker, now: Millis) -> Effect {
        let entries = self.0.iter().enumerate().filter(|(_, it)| it.is_repeated_by(&asker));
        let effects = entries.map(|(at, entry)| (at, entry.effect_on(&asker, now)));
        let rank = |effect: &Effect| match effect {
            Effect::Pay => 3,
            Effect::Collect => 0,
            Effect::Refuse(_) => 1,
            _ => 2,
        };
        let Some((at, effect)) = effects.min_by_key(|(_, effect)| rank(effect)) else {
            return Effect::Pay;
        };
        match (effect, asker.visit, &mut self.0[at]) {
            (Effect::Collect, Some(visit), entry) => {
                let pursuit = entry.lose(now);
                // The last block would overflow. By then an app has repeated for hours.
                pursuit.block = (pursuit.block + 1).min(u16::MAX - 1);
                entry.app = App::Waiting(visit);
            }
            (Effect::Refuse(_), visit, _) => {
                let fate = self.0.remove(at).fate;
                self.0.extend(visit.map(|visit| Entry::new(&asker, App::Waiting(visit), fate)));
            }
            _ => {}
        }
        effect
    }

    fn judge_again(&mut self, visit: Visit, search: Search, now: Millis) -> Effect {
        let is_taken = |it: &Entry| it.app == App::Waiting(visit) && it.pursuit.is_some();
        // Its proxy has closed its roll, and the entry is another's to take.
        let Some(at) = self.0.iter().position(is_taken) else { return Effect::Defer };
        let entry = &mut self.0[at];
        let effect = entry.after(search, now);
        match effect {
            Effect::Pay => drop(self.0.remove(at)),
            Effect::Refuse(_) => entry.give_up(),
            Effect::Defer if search == Search::Unheard => _ = entry.lose(now),
            Effect::Defer => _ = entry.lose(now).vain_since.get_or_insert(now),
            Effect::Collect | Effect::Decide(_) => {}
        }
        effect
    }
}
