//! A wallet's proxy, with one try for each app that waits. It holds each answer until that is whole.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quietmeter_client_core::Millis;
use quietmeter_client_core::limits::{HEDGE, RETRY_TIME};
use quietmeter_client_core::resume::{self, Action, Ask, Fate, Kind, Resumption, Whereabouts};
use quietmeter_credit::TicketId;
use quietmeter_protocol::{Element, Money, Resume};
use quietmeter_wallet_core::once::repeat::Search;
use quietmeter_wallet_core::once::{
    Asker, Effect, Input, LostCall, Once, Roll, Spends, Stub, Visit,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::provider::{Found, Provider};
use super::truth::{Excuse, Record, Request};
use super::{Line, Mistake, TICK, World};
use crate::rows::Wish;
use crate::rows::row::Part;
use crate::rows::waybills::Word;

const PATIENCE: Millis = RETRY_TIME.as_millis() as Millis;

/// What an app is told.
#[derive(Clone, Copy, Debug)]
pub enum Reply {
    Answer,
    /// An error which says that the call may have run, and that the same request is from now on a new one.
    MayHaveRun,
    /// Any other error, or a broken connection.
    TryAgain,
}

#[derive(Default)]
pub struct Proxy {
    /// The saved state, with the spends whose tickets it has yet to see decided.
    once: Once,
    open: BTreeSet<usize>,
    /// The rest goes with the process.
    process: u64,
    roll: Roll,
    /// The apps whose requests have yet to be judged, and since when.
    asking: BTreeMap<usize, (Request, Asker, Millis)>,
    tries: Vec<Try>,
    replies: Vec<(usize, Reply)>,
    /// The links that it has closed, of which the relay has yet to hear.
    orphaned: Vec<usize>,
}

/// A call's own try, or a repeat that collects its answer.
struct Try {
    /// `None` once that has hung up, and the call is being stopped.
    app: Option<usize>,
    asker: Asker,
    spend: usize,
    block: u16,
    machine: Resumption,
    /// Until it has been sent.
    offer: Option<Resume>,
    has_left: bool,
    /// The open ones, and the one that is read.
    links: Vec<usize>,
    read: Option<usize>,
    body: Vec<u8>,
    /// Whether the store had decided the ticket when this search began.
    was_decided: bool,
    /// Its app has left, and the state has yet to hear that its stop was in vain.
    may_be_unstopped: bool,
}

fn ticket(spend: usize) -> TicketId {
    TicketId::first(0, spend as u64)
}

fn spends(spend: usize, request: Request) -> Spends {
    Spends { ticket: ticket(spend), salts: vec![spend as u64], may_repeat: request.may_repeat() }
}

impl Proxy {
    fn tell(&mut self, world: &World, input: Input) -> Option<Effect> {
        let (proxy, roll) = (self.process, self.roll.clone());
        self.once.handle(world.now, Input::Roll { proxy, roll, is_running: true });
        self.once.handle(world.now, input)
    }

    pub fn receive(&mut self, world: &World, app: usize, request: Request) {
        let visit = Visit { proxy: self.process, number: self.roll.arrive(), has_heirs: true };
        let digest = Element::truncating([request.0; 32]);
        let asker = Asker { visit: Some(visit), inherits: true, ..Asker::of(digest, None) };
        self.asking.insert(app, (request, asker, world.now));
        world.trace(format_args!("app {app} sends {request:?}"));
    }

    fn reply(&mut self, world: &World, app: usize, asker: Asker, reply: Reply) {
        self.roll.leave(asker.visit.unwrap().number, world.now);
        self.replies.push((app, reply));
    }

    pub fn hang_up(&mut self, world: &mut World, app: usize) {
        world.trace(format_args!("app {app} hangs up"));
        if let Some((_, asker, _)) = self.asking.remove(&app) {
            return self.roll.leave(asker.visit.unwrap().number, world.now);
        }
        let at = self.tries.iter().position(|it| it.app == Some(app)).expect("it is waiting");
        let mut it = self.tries.remove(at);
        if it.machine.is_collecting() && world.errs(Mistake::ImpatientRepeatStops) {
            it.machine = Resumption::new(Kind::Free, StdRng::seed_from_u64(0), world.now);
            let token = world.truth.spends[it.spend].token;
            it.machine
                .inherit(Resume { token, turn: u32::MAX / 2, offset: 0, gateway: None }, world.now);
        } else if it.machine.is_collecting() {
            self.lose(world, &it, false);
        } else {
            world.truth.excuse(it.spend, Excuse::AppLeft);
            world.truth.allow_another_run(world.truth.spends[it.spend].request);
            it.may_be_unstopped = true;
        }
        self.roll.leave(it.asker.visit.unwrap().number, world.now);
        self.orphaned.append(&mut it.links);
        (it.app, it.offer) = (None, None);
        if it.machine.stop(world.now) {
            self.tries.push(it);
        }
    }

    pub fn kill(&mut self, world: &mut World) {
        world.trace(format_args!("the proxy is killed"));
        for it in std::mem::take(&mut self.tries) {
            if it.block == 0 {
                world.truth.excuse(it.spend, Excuse::ProxyKilled);
            } else if world.errs(Mistake::ForgetsAKilledRepeat) {
                self.roll.leave(it.asker.visit.unwrap().number, world.now);
            }
            self.orphaned.extend(it.links);
            self.replies.extend(it.app.map(|app| (app, Reply::TryAgain)));
        }
        self.replies
            .extend(std::mem::take(&mut self.asking).into_keys().map(|it| (it, Reply::TryAgain)));
        let (proxy, roll) = (self.process, std::mem::take(&mut self.roll));
        self.once.handle(world.now, Input::Roll { proxy, roll, is_running: false });
        self.process += 1;
    }

    /// Returns what apps are told.
    pub fn tick(&mut self, world: &mut World, provider: &mut Provider) -> Vec<(usize, Reply)> {
        while let Some(link) = self.orphaned.pop_if(|_| world.is_up()) {
            provider.close(world, link);
        }
        self.decide_tickets(world, provider);
        for (app, (request, asker, since)) in std::mem::take(&mut self.asking) {
            self.judge(world, app, request, asker, since);
        }
        for mut it in std::mem::take(&mut self.tries) {
            if self.pursue(world, provider, &mut it) {
                self.tries.push(it);
            } else {
                self.orphaned.append(&mut it.links);
            }
        }
        std::mem::take(&mut self.replies)
    }

    /// Looks each open ticket up, and cancels one that no spend has reached.
    fn decide_tickets(&mut self, world: &mut World, provider: &Provider) {
        if !world.is_up() || !provider.is_serving() || !world.random.random_ratio(1, 4) {
            return;
        }
        for spend in self.open.clone() {
            if !self.tries.iter().any(|it| it.spend == spend && it.block == 0 && it.app.is_some()) {
                self.decide(world, spend);
            }
        }
    }

    fn decide(&mut self, world: &mut World, spend: usize) {
        let record = &mut world.truth.spends[spend].record;
        let input = match *record {
            Record::Running | Record::Abandoned(_) => return,
            Record::Settled(charge) => Input::Decided(ticket(spend), Some((spend as u64, charge))),
            Record::Unspent | Record::Cancelled => {
                (*record = Record::Cancelled, Input::NeverRan(ticket(spend))).1
            }
        };
        if self.open.remove(&spend) {
            world.trace(format_args!("the wallet learns {input:?}"));
            self.tell(world, input);
        }
    }

    fn judge(
        &mut self,
        world: &mut World,
        app: usize,
        request: Request,
        asker: Asker,
        since: Millis,
    ) {
        let effect = self.tell(world, Input::Asks(asker)).unwrap();
        if matches!(effect, Effect::Decide(_)) && world.now < since + PATIENCE {
            self.asking.insert(app, (request, asker, since));
        } else {
            self.act(world, app, request, asker, effect, 0);
        }
    }

    fn act(
        &mut self,
        world: &mut World,
        app: usize,
        request: Request,
        asker: Asker,
        effect: Effect,
        used_turn: u32,
    ) {
        world.trace(format_args!("app {app}: {effect:?}"));
        let chance = StdRng::from_rng(&mut world.random);
        let kind = if effect == Effect::Pay { Kind::Paid } else { Kind::Free };
        let mut machine = Resumption::new(kind, chance, world.now);
        machine.allow_putting_off();
        let (spend, block, offer) = match effect {
            Effect::Pay => {
                let offer = machine.offer(HEDGE, Duration::ZERO, world.now);
                let spend = world.truth.spend(request, offer.token);
                let stub = Stub { token: offer.token, bill: None };
                self.open.insert(spend);
                self.tell(world, Input::Spends(asker, spends(spend, request), Some(stub)));
                (spend, 0, Some(offer))
            }
            Effect::Collect => {
                let taken = self.once.taken(asker.visit.unwrap()).expect("it has taken a call");
                let turn = taken.resume.turn.max(used_turn);
                machine.inherit(Resume { turn, ..taken.resume }, world.now);
                (world.truth.named(taken.stub.token), taken.block, None)
            }
            Effect::Refuse(_) => return self.reply(world, app, asker, Reply::MayHaveRun),
            Effect::Decide(_) | Effect::Defer => {
                return self.reply(world, app, asker, Reply::TryAgain);
            }
        };
        assert_eq!(
            world.truth.spends[spend].request, request,
            "an app gets another request's answer"
        );
        let (links, read, body, has_left, may_be_unstopped) = Default::default();
        let (app, was_decided) = (Some(app), !self.open.contains(&spend));
        self.tries.push(Try {
            app,
            asker,
            spend,
            block,
            machine,
            offer,
            has_left,
            links,
            read,
            body,
            was_decided,
            may_be_unstopped,
        });
    }

    /// Leaves a try's answer to its repeat.
    fn lose(&mut self, world: &World, it: &Try, was_left: bool) {
        let truth = &world.truth.spends[it.spend];
        let spends = self.open.contains(&it.spend).then(|| spends(it.spend, truth.request));
        let (stubs, gateway) =
            (vec![Stub { token: truth.token, bill: None }], it.machine.left().gateway);
        self.tell(
            world,
            Input::Lost(it.asker, LostCall { spends, stubs, gateway, block: it.block, was_left }),
        );
    }

    /// Returns whether the try goes on.
    fn pursue(&mut self, world: &mut World, provider: &mut Provider, it: &mut Try) -> bool {
        if let Some(offer) = it.offer.take() {
            // One that leaves just before an outage arrives, though its line seems to have been down.
            let has_slipped_by =
                world.line.0 == Line::Silent && world.now <= world.line.1 + 4 * TICK;
            let link =
                (world.is_up() || has_slipped_by).then(|| provider.offer(world, it.spend, offer));
            it.links.extend(link.flatten());
            it.has_left = world.is_up() && !it.links.is_empty();
            it.machine.set_left(offer.turn, it.has_left);
            it.machine.doubt(offer.turn, world.now);
            if it.links.is_empty() {
                it.machine.closed(offer.turn, world.now);
                it.machine.unanswered(world.now);
            }
        }
        if self.read(world, provider, it) {
            return false;
        }
        let mut has_given_up = false;
        while !has_given_up && let Some(action) = it.machine.poll(world.now) {
            match action {
                Action::Send(attempt) => send(world, provider, it, attempt),
                Action::LookUp => it.machine.looked_up(fate(world, provider, it.spend), world.now),
                Action::GiveUp(cause) => {
                    world.trace(format_args!("the try for {} gives up: {cause}", it.spend));
                    has_given_up = true;
                }
            }
        }
        let Some(app) = it.app else { return self.goes_on_stopping(world, it, has_given_up) };
        let is_newly_decided =
            it.machine.is_collecting() && !it.was_decided && !self.open.contains(&it.spend);
        if is_newly_decided {
            self.searched(world, app, it, Search::NotMade);
        } else if has_given_up || !it.machine.is_hopeful() {
            self.fail(world, provider, app, it);
        } else {
            return true;
        }
        false
    }

    fn goes_on_stopping(&mut self, world: &World, it: &mut Try, has_given_up: bool) -> bool {
        if it.machine.is_unheard() && std::mem::take(&mut it.may_be_unstopped) {
            self.lose(world, it, true);
        }
        let token = world.truth.spends[it.spend].token;
        let is_taken = it.machine.is_unheard() && self.once.is_taken_after(token, it.block);
        !is_taken && !it.machine.is_over() && (!has_given_up || it.machine.stop(world.now))
    }

    /// Reads what the line brings. Returns whether the app has its answer.
    fn read(&mut self, world: &mut World, provider: &mut Provider, it: &mut Try) -> bool {
        for number in it.links.clone() {
            let (link, now) = (&mut provider.links[number], world.now);
            let (asked, is_silent) = (link.asked, world.line.0 == Line::Silent);
            if it.machine.is_open(asked.turn) && it.machine.is_mute(asked.turn) != is_silent {
                it.machine.set_mute(asked.turn, is_silent, now);
            }
            while !is_silent && let Some(part) = provider.links[number].parts.pop_front() {
                match part {
                    Part::Head(_) => {
                        if it.machine.begun(asked, Some(provider.links[number].owner), now) {
                            it.read = Some(number);
                        }
                    }
                    Part::Body(piece) if it.read == Some(number) => {
                        let known = it.machine.received(piece.len(), now);
                        it.body.extend_from_slice(&piece[known..]);
                    }
                    Part::End(_) if it.read == Some(number) => {
                        provider.hear(number, Word::Arrived);
                        it.links.retain(|it| *it != number);
                        self.deliver(world, it);
                        return true;
                    }
                    Part::Body(_) => {}
                    _ => {
                        it.machine.closed(asked.turn, now);
                        it.links.retain(|it| *it != number);
                        if it.block == 0 && it.read.is_none() && asked.turn == 1 {
                            it.machine.unanswered(now);
                        }
                    }
                }
            }
        }
        false
    }

    fn deliver(&mut self, world: &mut World, it: &Try) {
        assert!(it.body == world.truth.answer(it.spend), "an answer is wrong");
        let earlier = world.truth.spends[it.spend].delivered_by.replace(it.block);
        assert!(earlier.is_none(), "two apps get one answer");
        self.decide(world, it.spend);
        self.reply(world, it.app.expect("only it has links"), it.asker, Reply::Answer);
    }

    /// For a try that has ended without the whole answer.
    fn fail(&mut self, world: &mut World, provider: &Provider, app: usize, it: &Try) {
        let whereabouts = it.machine.whereabouts();
        if it.block > 0 && it.read.is_none() {
            let search = match whereabouts {
                _ if world.errs(Mistake::PaysAfterVainSearch) => {
                    return self.act(
                        world,
                        app,
                        world.truth.spends[it.spend].request,
                        it.asker,
                        Effect::Pay,
                        0,
                    );
                }
                Whereabouts::Unheard => Search::Unheard,
                Whereabouts::Gone | Whereabouts::Nowhere if it.was_decided => Search::Gone,
                _ => Search::OutOfReach,
            };
            return self.searched(world, app, it, search);
        }
        let has_begun = it.read.is_some();
        if !has_begun && world.is_up() && provider.is_serving() {
            self.decide(world, it.spend);
        }
        let truth = &world.truth.spends[it.spend];
        let may_be_kept = match truth.record {
            _ if it.machine.is_put_off() => true,
            _ if has_begun => false,
            _ if self.open.contains(&it.spend) => true,
            Record::Settled(Money::ZERO) if !truth.request.may_repeat() => false,
            Record::Cancelled | Record::Settled(Money::ZERO) => {
                return self.reply(world, app, it.asker, Reply::TryAgain);
            }
            _ => !matches!(whereabouts, Whereabouts::Gone | Whereabouts::Nowhere),
        };
        let is_overlooked =
            it.block == 0 && !it.has_left && world.errs(Mistake::KeepsOnlyCallsThatLeft);
        if may_be_kept && !is_overlooked {
            self.lose(world, it, false);
        } else {
            self.roll.cut(it.asker.visit.unwrap().number, world.now);
        }
        self.reply(
            world,
            app,
            it.asker,
            if may_be_kept { Reply::TryAgain } else { Reply::MayHaveRun },
        );
    }

    fn searched(&mut self, world: &mut World, app: usize, it: &Try, search: Search) {
        let effect = self.tell(world, Input::Searched(it.asker.visit.unwrap(), search)).unwrap();
        let request = world.truth.spends[it.spend].request;
        match effect {
            // It may repeat another call too.
            Effect::Pay => self.judge(world, app, request, it.asker, world.now),
            _ => self.act(world, app, request, it.asker, effect, it.machine.left().turn),
        }
    }
}

fn send(world: &mut World, provider: &mut Provider, it: &mut Try, attempt: resume::Try) {
    let wish = match attempt.ask {
        Ask::Resume => Wish::Resume,
        Ask::Await => Wish::Await,
        Ask::Stop => Wish::Stop,
    };
    let found = match world.line.0 {
        Line::Up => provider.find(world, wish, attempt.resume),
        Line::Closed => Found::Nothing,
        Line::Silent if wish == Wish::Await => Found::Nothing,
        Line::Silent => return,
    };
    let word = match found {
        Found::Link(link) => return it.links.push(link),
        Found::Stopped => return it.machine.end(),
        Found::Running(owner) => resume::Word::Running(Some(owner)),
        Found::Gone => resume::Word::Gone,
        Found::Missing(is_out_of_reach) => {
            (it.machine.set_out_of_reach(is_out_of_reach), resume::Word::Missing).1
        }
        Found::Nothing => resume::Word::Nothing,
    };
    it.machine.heard(attempt, word, world.now);
}

fn fate(world: &World, provider: &Provider, spend: usize) -> Fate {
    match world.truth.spends[spend].record {
        _ if !world.is_up() || !provider.is_serving() => Fate::Unknown,
        Record::Unspent => Fate::NotSpent,
        Record::Running | Record::Abandoned(_) => Fate::Running,
        Record::Cancelled | Record::Settled(Money::ZERO) => Fate::Unpaid,
        Record::Settled(_) => Fate::Paid,
    }
}
