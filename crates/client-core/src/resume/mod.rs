//! Keeping hold of one call's answer, whatever becomes of the connections that carry it.
//!
//! The gateway that runs a call, its *owner*, keeps the answer for [`RESUME_TIME`] after it last heard of
//! the caller, and a paid one for up to [`STALL_TIME`].
//! It gives it to whichever request has the call's token and the highest *turn*. A *link* is
//! such a request that is open. A [`Resumption`] decides when to make another, which one to read, when
//! to give up, and how to stop the call. Nothing here can pay or run anything, so asking is always safe.
//!
//! Its driver tells it what happens, and [polls](Resumption::poll) it after that and after each
//! [pause](Resumption::pause).

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quietmeter_protocol::{GatewayName, RESUME_TIME, Resume, STALL_TIME, Token};
use rand::RngExt;
use rand::rngs::StdRng;

use super::{Millis, after, elapsed};
use crate::limits;

/// Numbers the requests about one call, from 1.
pub type Turn = u32;

/// The turns that one try may use on an answer, before those of the next (A3).
pub const TURNS: Turn = 1 << 16;

/// It is never the highest, so it takes nothing, and only has the owner keep the answer.
const TOUCH: Turn = 0;

const GONE: &str = "its gateway has no more of it";
const REFUNDED: &str = "its gateway has failed, and the call was refunded";
const NOT_TAKEN: &str = "it did not act on the spend";
const KEEPS_BREAKING: &str = "each connection breaks before it brings any of the answer";
pub const SILENT: &str = "its gateway has stopped answering";
pub const PUT_OFF: &str = "no gateway can be reached";

/// Who can be asked about a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Its owner and the store.
    Paid,
    /// Only its owner.
    Free,
    /// Only the store. Offering the spend again brings the same reply.
    BuiltIn,
}

/// A request about a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ask {
    /// Takes the answer if it has begun, and is answered at once either way.
    Resume,
    /// Takes the answer, and waits for it to begin.
    Await,
    Stop,
}

#[derive(Clone, Copy)]
pub struct Try {
    pub ask: Ask,
    pub resume: Resume,
    /// How many have come before it in vain. Each takes the next hop, and all but the first a new connection.
    pub number: u32,
    /// The link's own hop has failed, and comes last. Otherwise it comes first.
    pub avoids_the_link: bool,
}

/// What the driver must do.
pub enum Action {
    /// Beside the tries that are still open.
    Send(Try),
    /// Ask the store about the spend.
    LookUp,
    /// For this cause. The links that were in doubt are closed.
    GiveUp(&'static str),
}

/// What a try brought, if not the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word {
    /// The owner has the call.
    Running(Option<GatewayName>),
    /// The owner says that it does not have the rest.
    Gone,
    /// Another gateway could not find the owner.
    Missing,
    /// Nobody was asked, as far as anyone says.
    Nothing,
}

/// What is known of an answer that has not come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Whereabouts {
    /// No gateway was heard.
    Unheard,
    /// One that may have it did not reply.
    OutOfReach,
    /// Every gateway has said that it lacks the call, as they do of one that has yet to arrive.
    Nowhere,
    Gone,
}

/// What the store knows of the spend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Unknown,
    NotSpent,
    Running,
    /// Settled as a call that was refunded in full, or never ran.
    Unpaid,
    Paid,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Health {
    /// Its request may still be leaving, so its silence means nothing.
    Uploading,
    Open,
    /// Its connection answers no ping.
    Mute,
}

/// Leaves out the time for which the driver was suspended, which is nobody else's silence.
struct Clock {
    outer: Millis,
    /// Since the call began.
    own: Millis,
}

impl Clock {
    fn read(&mut self, now: Millis) -> Millis {
        self.own = after(self.own, elapsed(self.outer, now).min(2 * limits::RESUME_TICK));
        self.outer = now;
        self.own
    }
}

/// A run of tries, which lasts until one of them succeeds.
#[derive(Clone, Copy)]
struct Search {
    since: Millis,
    tries: u32,
    next_try: Millis,
    next_look_up: Option<Millis>,
    /// A gateway has looked for the owner in vain.
    is_missed: bool,
    /// When a gateway was last heard, unless that is so long ago that the wallet may be cut off.
    reached_at: Option<Millis>,
    /// A try has gone unanswered. A gateway that is being stopped, or is overloaded, turns them away at
    /// once and still finishes its calls.
    met_silence: bool,
}

/// One call, from its first offer to the end of its answer.
pub struct Resumption {
    kind: Kind,
    token: Token,
    chance: StdRng,
    clock: Clock,
    /// How long one hop is waited for before another is asked too.
    hedge: Duration,
    turn: Turn,
    owner: Option<GatewayName>,
    links: BTreeMap<Turn, Health>,
    /// The offers that a gateway may have taken unheard.
    left: BTreeSet<Turn>,
    /// The owner has had to be searched for, so each of them may have died unnoticed.
    wants_a_link: bool,
    /// The offers up to this one should be joined by another.
    overdue: Turn,
    /// The link that brought the newest head, and where in the body its next byte belongs.
    read: Option<(Turn, u64)>,
    /// The bytes of the body so far.
    offset: u64,
    search: Option<Search>,
    /// The newest try, and when it left, until it is answered.
    awaited: Option<(Turn, Millis)>,
    /// When a search last made a try.
    tried_at: Millis,
    /// Until then an upload may be hidden in a tunnel, with every try stuck behind it.
    hidden_until: Millis,
    /// When the owner last showed that it has the call.
    lived_at: Millis,
    /// Since when offers have gone unanswered, with no sign that a gateway can be reached.
    unanswered_at: Option<Millis>,
    /// When the newest link was made, or last brought anything.
    moved_at: Millis,
    /// From when silence is counted.
    heard_at: Millis,
    /// When a backlog last crossed the link's connection. The answer may be waiting its turn there.
    crowded_at: Option<Millis>,
    /// A link that seemed mute has come back, so on this line a late pong shows little.
    is_line_slow: bool,
    touch_at: Millis,
    /// Links that were read, and links that broke, since the last new byte.
    vain_links: u32,
    breaks: u32,
    fate: Fate,
    is_looking_up: bool,
    is_gone: bool,
    /// The last gateway that looked for the owner had no link to one that may be it.
    is_out_of_reach: bool,
    /// It had, and all have said that they lack the call.
    is_nowhere: bool,
    /// The refund ticket has come before the answer's end.
    was_paid_first: bool,
    /// Other calls pay for what it brings, and some of that may have yet to come.
    is_owed: bool,
    /// An earlier process has made the call, and may have paid for it.
    is_inherited: bool,
    /// The owner has been waited for as long as it keeps an answer. Later offers do not begin that anew.
    has_waited: bool,
    /// Its repeat could collect the answer.
    may_put_off: bool,
    /// It is such a repeat, and the answer has not begun.
    is_collecting: bool,
    /// No gateway could be heard when it was stopped, or for a whole round of stops.
    is_unheard: bool,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Wanted,
    /// Until another offer is made.
    GivenUp,
    Stopping,
    /// Its repeat is to collect the answer, so it must not be stopped.
    PutOff,
    Over,
}

impl Resumption {
    /// `chance` must be unpredictable, and this call's alone.
    pub fn new(kind: Kind, mut chance: StdRng, now: Millis) -> Self {
        Self {
            kind,
            token: Token(chance.random()),
            chance,
            clock: Clock { outer: now, own: 0 },
            hedge: limits::HEDGE,
            turn: TOUCH,
            owner: None,
            links: BTreeMap::new(),
            left: BTreeSet::new(),
            wants_a_link: false,
            overdue: TOUCH,
            read: None,
            offset: 0,
            search: None,
            awaited: None,
            tried_at: 0,
            hidden_until: 0,
            lived_at: 0,
            unanswered_at: None,
            moved_at: 0,
            heard_at: 0,
            crowded_at: None,
            is_line_slow: false,
            touch_at: after(0, limits::TOUCH_PERIOD),
            vain_links: 0,
            breaks: 0,
            fate: Fate::Unknown,
            is_looking_up: false,
            is_gone: kind == Kind::BuiltIn,
            is_out_of_reach: false,
            is_nowhere: false,
            was_paid_first: false,
            is_owed: false,
            is_inherited: false,
            has_waited: false,
            may_put_off: false,
            is_collecting: false,
            is_unheard: false,
            stage: Stage::Wanted,
        }
    }

    /// In place of an offer: asks for all of an answer that an earlier process had begun to read. That process must
    /// have used no turn above the one in `left`. If [a later one can ask too](Self::allow_putting_off), no stop is sent
    /// before the answer has begun or is known to be gone.
    pub fn inherit(&mut self, left: Resume, now: Millis) {
        self.clock.read(now);
        (self.token, self.turn, self.owner) = (left.token, left.turn, left.gateway);
        (self.read, self.is_inherited) = (Some((left.turn, 0)), true);
        self.is_collecting = self.may_put_off;
        self.search_in(Duration::ZERO);
    }

    /// For a call whose repeat could collect its answer, and which so need not wait a long outage out.
    pub fn allow_putting_off(&mut self) {
        self.may_put_off = true;
    }

    /// Leaves the answer to the call's repeat. Nothing more is sent, and above all no stop.
    pub fn put_off(&mut self) {
        self.end();
        self.stage = Stage::PutOff;
    }

    /// The call's own request is about to leave, by a hop with this `hedge`. Its upload may be `hidden` for so long.
    pub fn offer(&mut self, hedge: Duration, hidden: Duration, now: Millis) -> Resume {
        self.hidden_until = after(self.clock.read(now), hidden);
        (self.hedge, self.stage) = (hedge, Stage::Wanted);
        let resume = self.next_turn();
        self.links.insert(resume.turn, Health::Uploading);
        resume
    }

    /// Whether an offer `has_left`: its line was up, and nothing has turned it away.
    pub fn set_left(&mut self, turn: Turn, has_left: bool) {
        if has_left {
            self.left.insert(turn)
        } else {
            self.left.remove(&turn)
        };
    }

    /// An offer should have been answered by now.
    pub fn doubt(&mut self, turn: Turn, now: Millis) {
        let now = self.clock.read(now);
        if let Some(health @ Health::Uploading) = self.links.get_mut(&turn) {
            (*health, self.lived_at) = (Health::Open, now);
            self.search_in(Duration::ZERO);
        }
    }

    /// A link's connection has stopped answering pings, or has come back.
    pub fn set_mute(&mut self, turn: Turn, is_mute: bool, now: Millis) {
        self.doubt(turn, now);
        if !is_mute && self.is_mute(turn) && self.is_in_line() {
            self.crowded(now);
        }
        let Some(health) = self.links.get_mut(&turn) else { return };
        self.is_line_slow |= *health == Health::Mute && !is_mute;
        *health = if is_mute { Health::Mute } else { Health::Open };
        if is_mute {
            let delay = self.spread();
            self.search_in(delay);
        }
    }

    /// The reply to a try may be waiting its turn on the line. Another would only fetch it again.
    pub fn queued(&mut self, turn: Turn, now: Millis) {
        let next_try = after(self.clock.read(now), 2 * self.pace());
        let is_awaited = self.awaited.is_some_and(|(newest, _)| newest == turn && turn != TOUCH);
        if let Some(search) =
            self.search.as_mut().filter(|_| is_awaited && self.stage == Stage::Wanted)
        {
            search.next_try = next_try;
        }
    }

    /// A backlog is crossing a link's connection.
    pub fn crowded(&mut self, now: Millis) {
        self.crowded_at = Some(self.clock.read(now));
    }

    /// A link has ended without the answer's end.
    pub fn closed(&mut self, turn: Turn, now: Millis) {
        self.clock.read(now);
        let is_running = self.owner.is_some() || self.read.is_some();
        if self.links.remove(&turn).is_some() && is_running && !self.has(Health::Open) {
            let delay = self.spread() + self.backoff(self.breaks);
            // A try that takes the answer breaks the old link, and that may be heard before its head.
            self.breaks += u32::from(self.awaited.is_none_or(|(newest, _)| newest <= turn));
            self.search_in(delay);
        }
    }

    /// An offer has ended without a gateway's word. Returns how long to wait before the next, which takes
    /// the answer too. A search begins only in case that is slow.
    pub fn unanswered(&mut self, now: Millis) -> Duration {
        // A gateway may have taken it unheard, and then keeps its answer for the whole time.
        self.lived_at = self.clock.read(now);
        self.unanswered_at.get_or_insert(self.lived_at);
        if self.stage == Stage::Wanted && !self.is_gone && !self.is_found() && self.search.is_none()
        {
            self.search_in(self.pace()).next_look_up = None;
            return self.spread();
        }
        Duration::ZERO
    }

    /// An offer was told that an earlier one has been accepted, and did not get its answer.
    pub fn claimed(&mut self, fate: Fate, now: Millis) {
        self.clock.read(now);
        (self.fate, self.unanswered_at) = (fate, None);
        // A hedged offer has arrived, then. A built-in call's reply can come only by it, so that keeps its time.
        if self.kind == Kind::Paid {
            let arrived = self.links.values_mut().filter(|it| **it == Health::Uploading);
            arrived.for_each(|health| *health = Health::Open);
        }
        if self.stage == Stage::Wanted {
            self.search_in(Duration::ZERO).is_missed = true;
            self.reached_a_gateway();
        }
    }

    /// The head of the answer has come for a request. If this returns true, read that link in place
    /// of the last. Keep every try open all the same: a later one may have taken the answer already.
    pub fn begun(&mut self, asked: Resume, owner: Option<GatewayName>, now: Millis) -> bool {
        self.clock.read(now);
        self.awaited.take_if(|(turn, _)| *turn == asked.turn);
        if self.is_stopping() || self.read.is_some_and(|(turn, _)| turn >= asked.turn) {
            return false;
        }
        assert!(asked.offset <= self.offset, "no request skips a byte");
        (self.read, self.stage) = (Some((asked.turn, asked.offset)), Stage::Wanted);
        (self.links, self.is_collecting) = ([(asked.turn, Health::Open)].into(), false);
        (self.vain_links, self.moved_at) = (self.vain_links + 1, self.clock.own);
        self.confirmed(owner);
        self.rest();
        true
    }

    /// The link has brought so many `bytes`, which are 0 for part of a sealed piece. Returns how many of
    /// the first an earlier link had brought.
    pub fn received(&mut self, bytes: usize, now: Millis) -> usize {
        self.unread(now);
        let (_, position) = self.read.as_mut().expect("a body follows its head");
        let known = (self.offset - *position).min(bytes as u64);
        *position += bytes as u64;
        if *position > self.offset {
            (self.offset, self.vain_links, self.breaks) = (*position, 0, 0);
            // What was gone may have been only these bytes.
            self.is_gone = self.kind == Kind::BuiltIn;
        }
        self.is_line_slow |= self.has(Health::Mute);
        self.links.values_mut().for_each(|health| *health = Health::Open);
        known as usize
    }

    /// The link is not being read, since the app is behind.
    pub fn unread(&mut self, now: Millis) {
        self.moved_at = self.clock.read(now);
        self.lived_at = self.moved_at;
        self.rest();
    }

    /// A try has ended without the answer.
    pub fn heard(&mut self, Try { ask, resume, .. }: Try, word: Word, now: Millis) {
        let own = self.clock.read(now);
        let is_newest = self.awaited.take_if(|(turn, _)| *turn == resume.turn).is_some();
        match word {
            Word::Running(owner) => self.confirmed(owner),
            Word::Gone => self.is_gone |= resume.offset == self.offset,
            Word::Missing if self.owner.is_none() => {
                self.touch_at = after(own, limits::TOUCH_PERIOD)
            }
            Word::Missing | Word::Nothing => {}
        }
        if ask == Ask::Await {
            self.closed(resume.turn, now);
        }
        if word == Word::Missing {
            self.reached_a_gateway();
        }
        let Some(mut search) = self.search else { return };
        if is_newest {
            // Whoever turns tries away has enough to do, and the link may well be sound.
            let is_turned_away = word == Word::Nothing && self.has(Health::Open);
            let pause = self.backoff(search.tries) * if is_turned_away { 4 } else { 1 };
            search.next_try = after(own, pause);
        }
        search.is_missed |= word == Word::Missing;
        if matches!(word, Word::Gone | Word::Missing) {
            search.next_look_up = Some(own);
        }
        self.search = Some(search);
        match (self.stage, word) {
            (Stage::Stopping, Word::Nothing) => {}
            (Stage::Stopping, Word::Missing) if self.owner.is_some() => {}
            (Stage::Stopping, _) if !self.lacks_a_ticket() => self.end(),
            (Stage::Wanted, Word::Running(_)) if self.awaits_its_turn() => self.rest(),
            (Stage::Wanted, Word::Running(_)) if self.read.is_none() => {
                self.wants_a_link = true;
                self.rest();
            }
            _ => {}
        }
    }

    /// Comes with a [`Word::Missing`]: whether its gateway is cut off from one that may be the owner.
    pub fn set_out_of_reach(&mut self, is_so: bool) {
        (self.is_out_of_reach, self.is_nowhere) = (is_so, !is_so);
    }

    /// The outcome of an [`Action::LookUp`].
    pub fn looked_up(&mut self, fate: Fate, now: Millis) {
        let now = self.clock.read(now);
        self.is_looking_up = false;
        if fate != Fate::Unknown {
            self.unanswered_at = None;
            self.reached_a_gateway();
        }
        if self.lacks_a_ticket() {
            self.fate = fate;
        }
        if self.stage == Stage::Stopping && !matches!(fate, Fate::Unknown | Fate::Running) {
            return self.end();
        }
        if let Some(search) = self.search.as_mut().filter(|_| self.is_gone) {
            search.next_look_up = Some(after(now, limits::LOOK_AGAIN));
        }
    }

    /// The refund ticket has come with the answer, so the store has no more to tell.
    pub fn paid(&mut self) {
        (self.fate, self.was_paid_first) = (Fate::Paid, true);
    }

    /// Whether something that another call is charged for, or may yet be, has still to come on this answer.
    pub fn set_owed(&mut self, is_so: bool) {
        self.is_owed = is_so;
    }

    /// Nothing is left to resume or to stop.
    pub fn end(&mut self) {
        self.stage = if self.is_put_off() { Stage::PutOff } else { Stage::Over };
        self.search = None;
        self.links.clear();
    }

    /// The app has left. Returns whether there is anything to stop: a hang-up alone looks like a broken
    /// connection, and the call would run on. The tries end with the refund ticket, or once [`Self::is_over`].
    /// If they are given up because no gateway was heard, this can be called again.
    pub fn stop(&mut self, now: Millis) -> bool {
        self.clock.read(now);
        self.is_unheard = self.is_unheard();
        if self.kind == Kind::BuiltIn || self.turn == TOUCH {
            self.end();
        } else if self.is_collecting && !self.is_gone {
            self.put_off();
        }
        if !self.is_over() {
            self.end();
            (self.stage, self.awaited) = (Stage::Stopping, None);
            (self.is_gone, self.is_looking_up) = (false, false);
            self.search_in(Duration::ZERO).next_look_up = None;
        }
        !self.is_over()
    }

    pub fn is_put_off(&self) -> bool {
        self.stage == Stage::PutOff
    }

    /// Whether a stop would not be heard now, or one has not been. The call may then run to its end, and be charged.
    pub fn is_unheard(&self) -> bool {
        let is_in_vain = |search: Search| {
            search.reached_at.is_none()
                && (search.met_silence || search.tries > 1 && !self.has(Health::Open))
        };
        self.is_unheard || self.stage == Stage::Wanted && self.search.is_some_and(is_in_vain)
    }

    /// Whether a gateway has looked for the call in vain, or none has lately said that it is running.
    pub fn is_missed(&self) -> bool {
        self.is_gone
            || self.search.is_some_and(|search| search.is_missed)
            || elapsed(self.lived_at, self.clock.own) > 2 * self.pace()
    }

    /// What a later try would ask for, but for its turn.
    pub fn left(&self) -> Resume {
        Resume { offset: 0, ..self.header(self.turn) }
    }

    /// For a call that has been given up.
    pub fn whereabouts(&self) -> Whereabouts {
        match () {
            () if self.is_gone || self.fate == Fate::Unpaid => Whereabouts::Gone,
            () if self.is_unheard => Whereabouts::Unheard,
            () if self.is_nowhere => Whereabouts::Nowhere,
            () => Whereabouts::OutOfReach,
        }
    }

    pub fn is_collecting(&self) -> bool {
        self.is_collecting
    }

    pub fn is_stopping(&self) -> bool {
        self.stage == Stage::Stopping
    }

    pub fn is_over(&self) -> bool {
        matches!(self.stage, Stage::Over | Stage::PutOff)
    }

    /// Whether a gateway has said that it has the call, so that no further offer is needed.
    pub fn is_found(&self) -> bool {
        self.owner.is_some()
    }

    /// Whether the answer may yet come without another offer.
    pub fn is_hopeful(&self) -> bool {
        self.search.is_some() || !self.links.is_empty() || self.lacks_a_link()
    }

    /// Whether the next offer should wait until a try has reached a gateway. Each offer that leaves
    /// in an outage would begin the wait for its answer anew.
    pub fn awaits_a_word(&self) -> bool {
        self.is_unheard_for(limits::BLIND_OFFER_TIME)
            && self.search.is_some_and(|search| !search.is_missed)
    }

    /// Whether no gateway has been heard for as long as one keeps an answer, so that no offer is left to make.
    pub fn is_cut_off(&self) -> bool {
        self.is_put_off() || self.stage == Stage::GivenUp && self.is_unheard_for(RESUME_TIME)
    }

    fn is_unheard_for(&self, time: Duration) -> bool {
        (self.kind == Kind::Paid && self.links.is_empty())
            && self.unanswered_at.is_some_and(|at| elapsed(at, self.clock.own) >= time)
    }

    pub fn has_a_link(&self) -> bool {
        !self.links.is_empty()
    }

    pub fn is_open(&self, turn: Turn) -> bool {
        self.links.contains_key(&turn)
    }

    pub fn is_mute(&self, turn: Turn) -> bool {
        self.links.get(&turn) == Some(&Health::Mute)
    }

    /// Whether an offer seems not to have arrived. It stays open, since it may merely have been overtaken.
    pub fn is_overdue(&self, turn: Turn) -> bool {
        turn <= self.overdue
    }

    /// The next thing to do, if any is due.
    pub fn poll(&mut self, now: Millis) -> Option<Action> {
        let now = self.clock.read(now);
        if self.search.is_none() && self.is_silent() {
            let delay = self.spread();
            self.search_in(delay);
        }
        // An outage may begin in mid-search.
        let may_lapse = self.stage == Stage::Wanted && elapsed(self.lived_at, now) < STALL_TIME;
        if let Some(search) = self.search.as_mut().filter(|_| may_lapse) {
            search.reached_at.take_if(|at| elapsed(*at, now) >= RESUME_TIME / 2);
        }
        let cause = if self.is_due_to_be_put_off() { Some(PUT_OFF) } else { self.judge() };
        if let Some(cause) = cause {
            return Some(self.give_up(cause));
        }
        let Some(mut search) = self.search else { return self.keep().map(Action::Send) };
        // Tries for an owner that has gone would take the line from the answer itself.
        if (search.is_missed || self.is_out_of_reach)
            && self.is_in_line()
            && self.is_crowded()
            && elapsed(self.tried_at, now) < limits::TOUCH_PERIOD
        {
            search.next_try = search.next_try.max(after(now, limits::RESUME_TICK));
            self.search = Some(search);
        }
        let action = if self.may_look_up() && search.next_look_up.is_some_and(|at| at <= now) {
            (search.next_look_up, self.is_looking_up) = (None, true);
            Action::LookUp
        } else if !self.is_gone && search.next_try <= now {
            if self.awaited.is_some() && search.tries > 0 {
                (search.met_silence, search.next_look_up) = (true, Some(now));
            }
            let ask = if self.stage == Stage::Stopping { Ask::Stop } else { Ask::Resume };
            let avoids_the_link = ask == Ask::Resume && !self.has(Health::Open);
            let resume = if self.awaits_its_turn() { self.header(TOUCH) } else { self.next_turn() };
            let number = search.tries;
            (search.tries, search.next_try) = (number + 1, after(now, self.pace()));
            (self.awaited, self.tried_at) = (Some((resume.turn, now)), now);
            Action::Send(Try { ask, resume, number, avoids_the_link })
        } else {
            return None;
        };
        self.search = Some(search);
        Some(action)
    }

    /// How long the driver may wait before it polls again.
    pub fn pause(&self) -> Duration {
        let next_try = self.search.filter(|_| !self.is_gone).map(|it| it.next_try);
        let next_look_up =
            self.search.filter(|_| self.may_look_up()).and_then(|it| it.next_look_up);
        let pauses = next_try.into_iter().chain(next_look_up).map(|at| elapsed(self.clock.own, at));
        pauses.fold(limits::RESUME_TICK, Duration::min)
    }

    /// What is sent while all seems well.
    fn keep(&mut self) -> Option<Try> {
        let (ask, resume) = if self.lacks_a_link() {
            let resume = self.next_turn();
            self.links.insert(resume.turn, Health::Open);
            (self.wants_a_link, self.moved_at) = (false, self.clock.own);
            (Ask::Await, resume)
        } else if self.touch_at <= self.clock.own && !self.is_gone && !self.links.is_empty() {
            // Bytes can trickle in for minutes after they have left the owner, which would forget them.
            self.touch_at = after(self.clock.own, 2 * self.pace());
            (Ask::Resume, self.header(TOUCH))
        } else {
            return None;
        };
        Some(Try { ask, resume, number: 0, avoids_the_link: false })
    }

    /// Why the search has failed, if it has. One that shows nothing against a link just ends.
    fn judge(&mut self) -> Option<&'static str> {
        let (search, now) = (self.search?, self.clock.own);
        let (age, quiet) = (elapsed(search.since, now), elapsed(self.lived_at, now));
        if self.stage == Stage::Stopping {
            return (age >= limits::SETTLE_TIME).then_some(SILENT);
        } else if self.fate == Fate::Unpaid && (search.is_missed || self.is_gone) {
            return Some(REFUNDED);
        } else if self.is_gone && self.links.is_empty()
            || self.kind == Kind::BuiltIn && self.read.is_none() && self.fate == Fate::Paid
        {
            return Some(GONE);
        } else if self.read.is_some() && self.breaks > limits::VAIN_BREAKS {
            return Some(KEEPS_BREAKING);
        } else if self.is_collecting && self.is_nowhere && age.min(quiet) >= limits::SILENCE {
            return Some(GONE);
        }
        let is_unseen = self.owner.is_none() && self.read.is_none();
        let is_open = self.has(Health::Open);
        if is_unseen && self.fate == Fate::NotSpent {
            self.fate = Fate::Unknown;
            self.set_overdue();
            self.rest();
            let patience = if is_open { limits::ARRIVAL_TIME } else { RESUME_TIME };
            return ((is_open || self.has(Health::Mute)) && quiet >= patience).then_some(NOT_TAKEN);
        }
        let may_yet_arrive = is_unseen && self.kind == Kind::Free;
        if may_yet_arrive && (search.is_missed || search.met_silence) && age >= limits::SILENCE / 2
        {
            self.set_overdue();
        }
        if age.min(quiet) < RESUME_TIME {
            return None;
        }
        let is_held_up = self.is_crowded() || self.read.is_none() && now < self.hidden_until;
        let is_excused = match search.is_missed {
            true => may_yet_arrive && quiet < limits::ARRIVAL_TIME,
            false if search.met_silence || self.is_gone => is_held_up,
            false => true,
        };
        if is_open && (self.fate == Fate::Running || is_excused && quiet < limits::LONGEST_SILENCE)
        {
            self.rest();
            return None;
        }
        // Others are heard, and yet the owner may have the answer that it has charged for.
        let may_have_it = self.is_out_of_reach || self.owner.is_some();
        // If it was paid for first, no refund will ever show that its owner has died.
        let is_worth_it = !self.was_paid_first || self.is_owed;
        let is_walled_in = may_have_it && !self.is_gone && is_worth_it && self.may_be_charged();
        self.has_waited |= quiet >= STALL_TIME;
        let waits_on =
            (self.may_be_kept() || is_walled_in || self.is_in_line()) && !self.has_waited;
        (!waits_on).then_some(if self.is_gone { GONE } else { SILENT })
    }

    /// A link that may still bring the answer is never given up for that. What has crossed its connection
    /// before it fell mute is no reason to wait: the owner has parked whatever a relay has not handed over.
    fn is_due_to_be_put_off(&self) -> bool {
        let lived_at = self.lived_at.max(self.crowded_at.unwrap_or(0));
        (self.can_be_collected() && self.may_be_kept())
            && self.search.is_some_and(|search| search.reached_at.is_none())
            && elapsed(lived_at, self.clock.own) >= limits::UNHEARD_TIME
            && self.links.values().all(|health| *health == Health::Mute)
    }

    fn can_be_collected(&self) -> bool {
        self.may_put_off && self.offset <= limits::COLLECTED_BYTES
    }

    /// Whether an owner that is out of reach may have the answer, and will charge for it.
    fn may_be_kept(&self) -> bool {
        let is_cut_off = self.search.is_some_and(|search| search.reached_at.is_none());
        let is_open = self.fate == Fate::Running
            || (matches!(self.fate, Fate::Unknown | Fate::Paid) && is_cut_off);
        (self.kind == Kind::Paid || self.is_inherited)
            && self.stage == Stage::Wanted
            && !self.is_gone
            && self.may_have_run()
            && is_open
    }

    /// A search that has waited an outage out gets its whole time from now.
    fn reached_a_gateway(&mut self) {
        let since = self.may_be_kept().then_some(self.clock.own);
        if let Some(search) = &mut self.search
            && search.reached_at.replace(self.clock.own).is_none()
        {
            search.since = since.unwrap_or(search.since);
        }
    }

    fn give_up(&mut self, cause: &'static str) -> Action {
        // However the wait has ended, an owner that comes back has parked the answer.
        let is_for_the_repeat = match cause {
            PUT_OFF => true,
            SILENT => self.read.is_some() || self.has_waited && self.may_be_kept(),
            // If that befalls its repeat too, the answer itself may be to blame.
            KEEPS_BREAKING => !self.is_inherited,
            _ => false,
        };
        if is_for_the_repeat && self.may_put_off && self.stage == Stage::Wanted {
            self.is_unheard = self.search.is_some_and(|it| it.reached_at.is_none());
            self.put_off();
            return Action::GiveUp(cause);
        }
        // The owner runs a call on through an outage, so its stop is worth making again.
        let is_unstopped = self.kind == Kind::Paid
            && self.search.is_some_and(|it| it.reached_at.is_none() && self.lived_at <= it.since)
            && elapsed(self.lived_at, self.clock.own) < STALL_TIME;
        self.is_unheard |= self.stage == Stage::Stopping && is_unstopped;
        self.links.retain(|_, health| *health == Health::Uploading);
        (self.search, self.owner) = (None, self.owner.filter(|_| self.read.is_some()));
        if self.stage == Stage::Stopping && !is_unstopped
            || self.read.is_some() && cause == REFUNDED
        {
            self.end();
        } else if self.links.is_empty() {
            self.stage = Stage::GivenUp;
        }
        Action::GiveUp(cause)
    }

    /// Has a try leave after `delay`, unless a search is making them already.
    fn search_in(&mut self, delay: Duration) -> &mut Search {
        let now = self.clock.own;
        // A try that takes the answer breaks the old link, and must not be overtaken for that.
        let earliest = self.awaited.map_or(0, |(_, at)| after(at, self.pace()));
        let next_try = after(now, delay).max(earliest);
        // An offer that has not arrived should be repeated soon, and only the store can say so.
        let next_look_up =
            (self.owner.is_none() || self.is_gone).then(|| after(next_try, self.hedge));
        if self.search.is_none() && self.lacks_a_ticket() {
            self.fate = Fate::Unknown;
        }
        let (tries, is_missed, reached_at, met_silence) = Default::default();
        let new = Search {
            since: now,
            tries,
            next_try,
            next_look_up,
            is_missed,
            reached_at,
            met_silence,
        };
        let search = self.search.get_or_insert(new);
        search.next_try = search.next_try.min(next_try);
        search.next_look_up = search.next_look_up.or(next_look_up);
        search
    }

    /// Ends the search, and counts silence anew.
    fn rest(&mut self) {
        if !self.is_stopping() {
            (self.search, self.heard_at) = (None, self.clock.own);
        }
    }

    fn confirmed(&mut self, owner: Option<GatewayName>) {
        (self.owner, self.has_waited, self.is_nowhere) = (owner.or(self.owner), false, false);
        (self.lived_at, self.unanswered_at) = (self.clock.own, None);
        self.touch_at = after(self.clock.own, limits::TOUCH_PERIOD);
    }

    fn set_overdue(&mut self) {
        let doubted = self.links.iter().filter(|(_, health)| **health != Health::Uploading);
        self.overdue = doubted.map(|(turn, _)| *turn).fold(self.overdue, Turn::max);
    }

    fn is_silent(&self) -> bool {
        let has_flowed = self.kind == Kind::Paid && self.vain_links == 0 && self.offset > 0;
        let patience = if has_flowed { limits::STOPPED_FLOW } else { limits::SILENCE };
        (self.has(Health::Open) || self.has(Health::Mute))
            && elapsed(self.heard_at, self.clock.own) >= patience
    }

    /// Whether the answer may be behind others on its connection, so that a search must leave it there.
    /// A resume begins its piece anew, so each one in vain doubles the wait for the next.
    fn awaits_its_turn(&self) -> bool {
        let patience = limits::CROWDED_SILENCE * (1 << self.vain_links.min(3));
        (self.has(Health::Open) || self.has(Health::Mute) && self.is_line_slow)
            && self.is_crowded()
            && elapsed(self.moved_at, self.clock.own) < patience
    }

    /// Whether a relay may hold the only copy of a paid answer, behind others on a slow line (A8).
    /// A line that stalls in mid-backlog shows nothing against that.
    fn is_in_line(&self) -> bool {
        let was_crowded = |then| self.crowded_at.is_some_and(|at| elapsed(at, then) < RESUME_TIME);
        self.may_be_charged()
            && (self.has(Health::Open) && was_crowded(self.clock.own)
                || self.has(Health::Mute) && was_crowded(self.moved_at))
    }

    /// On a slow line, look-ups may fail for as long as the answer takes.
    fn may_be_charged(&self) -> bool {
        let is_likely = self.fate == Fate::Unknown && self.may_have_run();
        self.kind == Kind::Paid && (self.fate == Fate::Paid || is_likely)
    }

    fn may_have_run(&self) -> bool {
        self.owner.is_some() || self.read.is_some() || !self.left.is_empty()
    }

    fn is_crowded(&self) -> bool {
        let lately = if self.is_line_slow { limits::SILENCE } else { limits::SILENCE / 2 };
        self.crowded_at.is_some_and(|at| elapsed(at, self.clock.own) < lately)
    }

    fn has(&self, wanted: Health) -> bool {
        self.links.values().any(|health| *health == wanted)
    }

    /// The owner has a call whose answer has not begun, and perhaps no way to send it.
    fn lacks_a_link(&self) -> bool {
        (self.stage, self.read, self.is_gone) == (Stage::Wanted, None, false) && self.wants_a_link
    }

    fn lacks_a_ticket(&self) -> bool {
        self.kind != Kind::Free && !matches!(self.fate, Fate::Paid | Fate::Unpaid)
    }

    fn may_look_up(&self) -> bool {
        self.lacks_a_ticket() && !self.is_looking_up
    }

    /// How long a try is waited for before another joins it.
    fn pace(&self) -> Duration {
        limits::RESUME_PACE.max(self.hedge)
    }

    /// The pause after so many `failures`.
    fn backoff(&self, failures: u32) -> Duration {
        (limits::POLL * ((1 << failures.min(8)) - 1)).min(self.pace())
    }

    /// A wallet's calls lose their connection together, and must not come back together (P2). Young ones
    /// began together anyway.
    fn spread(&mut self) -> Duration {
        elapsed(0, self.clock.own).min(limits::RESUME_SPREAD).mul_f64(self.chance.random())
    }

    fn next_turn(&mut self) -> Resume {
        self.turn += 1;
        self.header(self.turn)
    }

    fn header(&self, turn: Turn) -> Resume {
        Resume { token: self.token, turn, offset: self.offset, gateway: self.owner }
    }
}
