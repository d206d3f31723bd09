//! The machine against a model owner and network, with faults that a seed decides.

use std::collections::VecDeque;

use rand::SeedableRng;

use super::*;

const STEP: Millis = 100;
const KEPT: Millis = RESUME_TIME.as_millis() as Millis;

/// Ways to get the rules wrong.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    NeverTouches,
    DropsLaterTries,
    KeepsASilentOffer,
    RepeatsBytes,
    CountsSuspension,
    TakesGoneForTheEnd,
    WaitsForEachTry,
}

#[derive(Clone, Copy, PartialEq)]
enum Message {
    Head,
    /// Each byte is its own offset.
    Byte(u64),
    End,
    Word(Word),
    Break,
}

/// One request and its reply.
struct Wire {
    /// `None` for the offer.
    attempt: Option<Try>,
    asked: Resume,
    arrives: Option<Millis>,
    delay: Millis,
    /// The time that each message takes of it.
    pace: Millis,
    sent: Option<u64>,
    replies: VecDeque<(Millis, Message)>,
    /// Since when it has carried nothing.
    dead: Option<Millis>,
}

impl Wire {
    fn send(&mut self, message: Message, now: Millis) {
        let behind = self.replies.back().map_or(0, |(at, _)| at + self.pace);
        self.replies.push_back((behind.max(now + self.delay), message));
    }
}

fn name() -> Option<GatewayName> {
    Some(GatewayName::of("owner"))
}

fn machine(kind: Kind, seed: u64) -> (Resumption, Resume) {
    let mut machine = Resumption::new(kind, StdRng::seed_from_u64(seed), 0);
    let offer = machine.offer(limits::HEDGE, Duration::ZERO, 0);
    (machine, offer)
}

struct World {
    dice: StdRng,
    mistake: Option<Mistake>,
    now: Millis,
    machine: Resumption,
    wires: Vec<Wire>,
    has_pings: bool,
    /// The backend begins then, and makes a byte in each step.
    head_at: Millis,
    length: u64,
    /// The turn that has the answer, and until when the owner keeps that.
    holder: Turn,
    kept_until: Millis,
    /// Until then new requests are lost, or turned away.
    outage: (Millis, bool),
    asleep_until: Millis,
    calm_until: Millis,
    got: Vec<u64>,
}

impl World {
    fn open(&mut self, attempt: Option<Try>, asked: Resume) {
        let delay = STEP * [1, 1, 3, 15][self.dice.random_range(0..4)];
        let (pace, sent, replies, dead) = Default::default();
        let arrives = Some(self.now + delay * u64::from(attempt.is_some()));
        let mut wire = Wire { attempt, asked, arrives, delay, pace, sent, replies, dead };
        if self.now < self.outage.0 {
            wire.arrives = None;
            self.outage.1.then(|| wire.send(Message::Word(Word::Nothing), self.now));
        }
        self.wires.push(wire);
    }

    fn strike(&mut self) {
        let (now, holder) = (self.now, self.holder);
        if now < self.calm_until || !self.dice.random_ratio(1, 100) {
            return;
        }
        let mut lasts = self.dice.random_range(0..9_000);
        let link = self.wires.iter_mut().find(|it| it.asked.turn == holder && it.sent.is_some());
        match (self.dice.random_range(0..5), link) {
            (0, Some(link)) => {
                // It falls ever further behind, and then dies.
                lasts += 60_000;
                (link.pace, link.dead) = (4_000, Some(now + lasts));
            }
            (1, _) => {
                lasts += 200_000;
                self.asleep_until = now + lasts;
            }
            (2, Some(link)) if link.sent > Some(self.length - 20) => {
                // The line is out for longer than the owner waits, and then the link brings the end.
                (link.delay, lasts) = (38_000, 40_000);
                self.outage = (now + 33_000, true);
            }
            (kind, _) => {
                self.outage = (now + lasts, self.dice.random());
                for wire in &mut self.wires {
                    (wire.dead, wire.arrives) = (Some(now), None);
                    wire.replies =
                        (kind == 3).then_some((now, Message::Break)).into_iter().collect();
                }
            }
        }
        self.calm_until = now + lasts + 25_000;
    }

    fn run_owner(&mut self) {
        let now = self.now;
        let (has_begun, is_gone) = (now >= self.head_at, now > self.kept_until);
        for at in 0..self.wires.len() {
            let wire = &mut self.wires[at];
            if wire.arrives.take_if(|at| *at <= now).is_none() {
                continue;
            } else if is_gone {
                wire.send(Message::Word(Word::Gone), now);
                continue;
            }
            self.kept_until = now + KEPT;
            let waits = wire.attempt.is_none_or(|it| it.ask == Ask::Await);
            if wire.asked.turn <= self.holder || !has_begun && !waits {
                wire.send(Message::Word(Word::Running(name())), now);
            } else {
                let former = std::mem::replace(&mut self.holder, wire.asked.turn);
                let former =
                    self.wires.iter_mut().find(|it| it.asked.turn == former && former != TOUCH);
                former.into_iter().for_each(|it| it.send(Message::Break, now));
            }
        }
        let is_holder =
            |it: &&mut Wire| it.asked.turn == self.holder && it.dead.is_none_or(|at| at > now);
        let Some(wire) = self.wires.iter_mut().find(is_holder) else { return };
        if is_gone || wire.sent > Some(self.length) {
            return;
        }
        self.kept_until = now + KEPT;
        if has_begun {
            wire.sent.is_none().then(|| wire.send(Message::Head, now));
            let made = ((now - self.head_at) / STEP).min(self.length + 1);
            for at in wire.sent.replace(made).unwrap_or(wire.asked.offset)..made {
                wire.send(if at < self.length { Message::Byte(at) } else { Message::End }, now);
            }
        }
    }

    /// Whether the answer has ended.
    fn run_wallet(&mut self) -> Result<bool, &'static str> {
        let now = self.now;
        if now == 10_000 {
            self.machine.doubt(1, now);
        }
        for wire in self
            .wires
            .iter()
            .filter(|it| self.has_pings && it.dead.is_some_and(|at| at + 2_000 == now))
        {
            self.machine.set_mute(wire.asked.turn, true, now);
        }
        // A pong may be late on a sound connection.
        if self.has_pings && now > self.calm_until && self.dice.random_ratio(1, 300) {
            self.machine.set_mute(self.holder, true, now);
            self.wires
                .iter_mut()
                .for_each(|wire| wire.replies.iter_mut().for_each(|it| it.0 += 1_000));
            self.calm_until = now + 10_000;
        }
        let is_due = |wire: &Wire| {
            let passes = |at, message| {
                message == Message::Break && wire.pace == 0 || wire.dead.is_none_or(|end| at < end)
            };
            wire.replies.front().is_some_and(|&(at, message)| at <= now && passes(at, message))
        };
        while let Some(at) = self.wires.iter().position(is_due) {
            let Wire { attempt, asked, .. } = self.wires[at];
            match self.wires[at].replies.pop_front().unwrap().1 {
                Message::End => return Ok(true),
                Message::Byte(byte) => {
                    if self.machine.received(1, now) == 0
                        || self.mistake == Some(Mistake::RepeatsBytes)
                    {
                        self.got.push(byte);
                    }
                }
                Message::Head => {
                    let former = self.machine.read.map(|(turn, _)| turn);
                    let is_newest = self.machine.begun(asked, name(), now);
                    self.wires.retain(|it| match (is_newest, former) {
                        (false, _) => it.asked.turn != asked.turn,
                        (true, Some(former)) => it.asked.turn != former,
                        (true, None) if self.mistake == Some(Mistake::DropsLaterTries) => {
                            it.asked.turn == asked.turn
                        }
                        (true, None) => it.asked.turn >= asked.turn,
                    });
                }
                Message::Word(Word::Gone) if self.mistake == Some(Mistake::TakesGoneForTheEnd) => {
                    return Err(GONE);
                }
                message => {
                    self.wires.remove(at);
                    let is_read = self.machine.read.is_some_and(|(turn, _)| turn == asked.turn);
                    match (attempt, message) {
                        _ if is_read => self.machine.closed(asked.turn, now),
                        (Some(attempt), Message::Word(word)) => {
                            self.machine.heard(attempt, word, now)
                        }
                        (Some(attempt), _) => self.machine.heard(attempt, Word::Nothing, now),
                        (None, _) => {
                            self.machine.closed(asked.turn, now);
                            self.machine.unanswered(now);
                        }
                    }
                }
            }
        }
        while let Some(action) = self.machine.poll(now) {
            let is_trying = self.wires.iter().any(|it| it.attempt.is_some() && it.sent.is_none());
            match (action, self.mistake) {
                (Action::Send(it), Some(Mistake::NeverTouches)) if it.resume.turn == TOUCH => {}
                (Action::Send(it), Some(Mistake::KeepsASilentOffer))
                    if it.ask == Ask::Await && self.machine.is_open(1) => {}
                (Action::Send(_), Some(Mistake::WaitsForEachTry)) if is_trying => {}
                (Action::Send(attempt), _) => self.open(Some(attempt), attempt.resume),
                (Action::LookUp, _) => self.machine.looked_up(Fate::Unknown, now),
                (Action::GiveUp(cause), _) => return Err(cause),
            }
        }
        assert!(!self.machine.pause().is_zero(), "the driver would spin");
        Ok(false)
    }
}

fn arrives_whole(seed: u64, mistake: Option<Mistake>) -> Result<(), &'static str> {
    let (mut dice, (mut machine, offer)) =
        (StdRng::seed_from_u64(!seed), machine(Kind::Paid, seed));
    machine.allow_putting_off();
    let (now, wires, holder, outage, asleep_until, got) = Default::default();
    let (has_pings, head_at, length) =
        (dice.random(), dice.random_range(0..50_000), dice.random_range(30..500));
    let (kept_until, calm_until) = (KEPT, 2 * STEP);
    let mut world = World {
        dice,
        mistake,
        now,
        machine,
        wires,
        has_pings,
        head_at,
        length,
        holder,
        kept_until,
        outage,
        asleep_until,
        calm_until,
        got,
    };
    world.open(None, offer);
    while world.now < 1_000_000 {
        world.now += STEP;
        world.strike();
        world.run_owner();
        if world.now < world.asleep_until {
            if mistake == Some(Mistake::CountsSuspension)
                && let Some(Action::GiveUp(cause)) = world.machine.poll(world.now)
            {
                return Err(cause);
            }
        } else if world.run_wallet()? {
            return world.got.into_iter().eq(0..length).then_some(()).ok_or("the bytes differ");
        }
    }
    Err("it hangs")
}

#[test]
fn an_answer_arrives_whole_through_breaks_stalls_outages_and_suspensions() {
    let seeds = std::env::var("WALLET_SEEDS").map_or(3000, |seeds| seeds.parse().unwrap());
    (0..seeds).for_each(|seed| assert_eq!(arrives_whole(seed, None), Ok(()), "seed {seed}"));
}

#[test]
fn each_planted_mistake_loses_an_answer() {
    use Mistake::*;
    for mistake in [
        NeverTouches,
        DropsLaterTries,
        KeepsASilentOffer,
        RepeatsBytes,
        CountsSuspension,
        TakesGoneForTheEnd,
        WaitsForEachTry,
    ] {
        let lost = (0..3000).filter(|seed| arrives_whole(*seed, Some(mistake)).is_err()).count();
        println!("{mistake:?} loses {lost} of 3000");
        assert!(lost > 0, "{mistake:?}");
    }
}

/// The second at which a silent call is given up, if each try hears `word` and each look-up `fate`.
fn given_up(mut machine: Resumption, word: Option<Word>, fate: Fate) -> Option<u64> {
    for now in (0..2_000_000).step_by(STEP as usize) {
        while let Some(action) = machine.poll(now) {
            match action {
                Action::Send(it) => word.into_iter().for_each(|word| machine.heard(it, word, now)),
                Action::LookUp => machine.looked_up(fate, now),
                Action::GiveUp(_) => return Some(now / 1000),
            }
        }
        if machine.is_over() {
            return Some(now / 1000);
        }
    }
    None
}

fn begun(kind: Kind, seed: u64) -> Resumption {
    let (mut machine, offer) = machine(kind, seed);
    assert!(machine.begun(offer, name(), 0));
    machine
}

#[test]
fn a_silent_link_is_given_up_only_on_evidence() {
    for (word, fate, second) in [
        // Its owner is frozen or cut off, or has died.
        (None, Fate::Paid, Some(600)),
        (Some(Word::Missing), Fate::Paid, Some(600)),
        (Some(Word::Gone), Fate::Paid, Some(40)),
        (Some(Word::Missing), Fate::Unpaid, Some(10)),
        // It is being stopped, or only other gateways cannot reach it.
        (Some(Word::Nothing), Fate::Unknown, Some(680)),
        (Some(Word::Missing), Fate::Running, None),
    ] {
        let tens = given_up(begun(Kind::Paid, 1), word, fate).map(|second| second / 10 * 10);
        assert_eq!(tens, second, "{word:?}, {fate:?}");
    }
}

#[test]
fn a_stream_that_its_gateway_took_with_it_leaves_time_to_tell_the_app_within_ten_seconds() {
    let mut flowing = begun(Kind::Paid, 1);
    flowing.received(1, 0);
    // Another gateway takes 1.5 s to find the owner missing.
    assert!(given_up(flowing, Some(Word::Missing), Fate::Unpaid).is_some_and(|it| it <= 7));
}

#[test]
fn a_hedged_offer_whose_gateway_froze_after_its_claim_is_given_up_with_its_refund() {
    let (mut machine, offer) = machine(Kind::Paid, 1);
    machine.claimed(Fate::Unpaid, 200);
    assert!(matches!(machine.poll(200), Some(Action::GiveUp(REFUNDED))));
    assert!(!machine.is_open(offer.turn) && !machine.is_hopeful());
}

#[test]
fn an_outage_is_reported_soon_and_its_last_offer_gets_the_whole_wait() {
    for word in [Some(Word::Nothing), None] {
        let (last_offer, end) = outage(word, Millis::MAX);
        assert!(end >= last_offer + 30_000 && end < 38_000, "{word:?}: {last_offer}, {end}");
    }
}

#[test]
fn a_paid_call_that_may_have_run_waits_ten_minutes_for_an_outage_to_end() {
    for word in [Some(Word::Nothing), None] {
        let (mut headless, offer) = machine(Kind::Paid, 1);
        headless.set_left(offer.turn, true);
        headless.closed(offer.turn, 0);
        headless.unanswered(0);
        assert_eq!(given_up(headless, word, Fate::Unknown), Some(600), "{word:?}");
        let (mut waiting, offer) = machine(Kind::Paid, 1);
        waiting.set_left(offer.turn, true);
        for mut on_a_dead_line in [waiting, begun(Kind::Paid, 1)] {
            on_a_dead_line.set_mute(1, true, 0);
            assert_eq!(given_up(on_a_dead_line, word, Fate::Unknown), Some(600), "{word:?}");
        }
        for (kind, second) in [(Kind::Paid, 600), (Kind::Free, 30)] {
            let mut broken = begun(kind, 1);
            broken.closed(1, 0);
            assert_eq!(given_up(broken, word, Fate::Unknown), Some(second), "{word:?}");
        }
    }
}

#[test]
fn a_call_whose_only_relay_is_silent_fails_within_two_minutes_if_its_repeat_can_collect_it() {
    for (bytes, second) in [(0, 90), (limits::COLLECTED_BYTES as usize, 90), (1 << 20, 600)] {
        let mut silent = begun(Kind::Paid, 1);
        silent.allow_putting_off();
        silent.received(bytes, 0);
        silent.set_mute(1, true, 0);
        assert_eq!(given_up(silent, None, Fate::Unknown), Some(second));
    }
    // A link that is open may yet bring it.
    let mut open = begun(Kind::Paid, 1);
    open.allow_putting_off();
    assert!(given_up(open, Some(Word::Nothing), Fate::Unknown) > Some(600));
}

/// The second at which a call is put off, if no gateway is heard from the second `outage` on. Until then, tries
/// bring `word` and the store shows it running. `None` if it is given up instead.
fn put_off_at(mut machine: Resumption, outage: u64, word: Word, has_pings: bool) -> Option<u64> {
    machine.allow_putting_off();
    for now in (0..2_000_000).step_by(STEP as usize) {
        let is_out = now >= 1000 * outage;
        // Heads come by the same connection.
        (!is_out && now % 10_000 == 4_000).then(|| machine.crowded(now));
        (now == 10_000).then(|| machine.doubt(1, now));
        for turn in (1..=machine.turn).filter(|_| has_pings && now == 1000 * (outage + 2)) {
            machine.set_mute(turn, true, now);
        }
        while let Some(action) = machine.poll(now) {
            match action {
                Action::Send(it) if !is_out && it.ask != Ask::Await => machine.heard(it, word, now),
                Action::Send(_) => {}
                Action::LookUp if is_out => machine.looked_up(Fate::Unknown, now),
                Action::LookUp => machine.looked_up(Fate::Running, now),
                Action::GiveUp(_) if machine.is_put_off() => return Some(now / 1000),
                Action::GiveUp(_) => return None,
            }
        }
    }
    None
}

#[test]
fn a_call_is_left_to_its_repeat_whenever_its_only_relay_falls_silent() {
    for (outage, word) in (0..50).flat_map(|it| [(it, Word::Running(name())), (it, Word::Missing)])
    {
        for (has_pings, patience) in [(true, 95), (false, 700)] {
            let (mut headless, offer) = machine(Kind::Paid, outage);
            headless.set_left(offer.turn, true);
            for (has_begun, call) in [(false, headless), (true, begun(Kind::Paid, outage))] {
                let second = put_off_at(call, outage, word, has_pings);
                let is_in_time = second.is_some_and(|it| it <= outage + patience);
                assert!(is_in_time, "{second:?}: {outage} s, {word:?}, {has_pings}, {has_begun}");
            }
        }
    }
}

/// A known issue, which is the price of not losing its answer.
#[test]
#[should_panic(expected = "it waits on")]
fn a_call_whose_repeat_cannot_collect_it_fails_within_two_minutes() {
    let mut silent = begun(Kind::Paid, 1);
    silent.set_mute(1, true, 0);
    assert!(given_up(silent, None, Fate::Unknown).is_some_and(|it| it <= 120), "it waits on");
}

#[test]
fn a_call_that_is_put_off_is_neither_stopped_nor_offered_again() {
    let mut machine = begun(Kind::Paid, 1);
    machine.put_off();
    assert!(machine.is_cut_off() && !machine.stop(0) && machine.poll(0).is_none());
}

#[test]
fn an_inherited_answer_waits_as_long_and_so_does_a_paid_one_whose_gateway_no_other_reaches() {
    let mut inherited = Resumption::new(Kind::Free, StdRng::seed_from_u64(1), 0);
    inherited.inherit(machine(Kind::Paid, 1).1, 0);
    assert_eq!(given_up(inherited, Some(Word::Nothing), Fate::Unknown), Some(600));
    for is_out_of_reach in [true, false] {
        let mut broken = begun(Kind::Paid, 1);
        broken.closed(1, 0);
        broken.set_out_of_reach(is_out_of_reach);
        assert_eq!(given_up(broken, Some(Word::Missing), Fate::Paid), Some(600));
    }
}

#[test]
fn an_answer_that_was_paid_for_first_waits_for_its_gateway_only_while_more_is_owed() {
    for (is_owed, second) in [(false, 30), (true, 600)] {
        let mut broken = begun(Kind::Paid, 1);
        broken.paid();
        broken.set_owed(is_owed);
        broken.closed(1, 0);
        assert_eq!(given_up(broken, Some(Word::Missing), Fate::Paid), Some(second));
    }
}

#[test]
fn a_stop_that_no_gateway_hears_is_made_again_for_ten_minutes() {
    let mut machine = begun(Kind::Paid, 1);
    let end = (0..2_000_000).step_by(STEP as usize).find(|&now| {
        while let Some(action) = machine.poll(now) {
            matches!(action, Action::LookUp).then(|| machine.looked_up(Fate::Unknown, now));
        }
        !machine.is_stopping() && !machine.stop(now)
    });
    assert_eq!(end, Some(600_000));
}

#[test]
fn a_silent_offer_is_waited_for_only_once() {
    let (mut machine, offer) = machine(Kind::Paid, 1);
    machine.set_left(offer.turn, true);
    machine.doubt(offer.turn, 0);
    let mut is_reported = false;
    let end = (0..2_000_000).step_by(STEP as usize).find(|&now| {
        while let Some(action) = machine.poll(now) {
            matches!(action, Action::LookUp).then(|| machine.looked_up(Fate::Unknown, now));
        }
        if !machine.is_open(offer.turn) && !std::mem::replace(&mut is_reported, true) {
            machine.offer(limits::HEDGE, Duration::ZERO, now);
            machine.closed(machine.turn, now);
            machine.unanswered(now);
        }
        !machine.is_hopeful()
    });
    assert!(matches!(end, Some(600_000..640_000)), "{end:?}");
}

#[test]
fn a_paid_answer_in_line_at_its_relay_outlives_its_gateway() {
    for (word, is_mute) in [(Word::Missing, false), (Word::Missing, true), (Word::Gone, true)] {
        let mut machine = begun(Kind::Paid, 1);
        machine.set_mute(1, is_mute, 0);
        for now in (0..300_000).step_by(STEP as usize) {
            machine.crowded(now);
            while let Some(action) = machine.poll(now) {
                match action {
                    Action::Send(attempt) => machine.heard(attempt, word, now),
                    Action::LookUp => machine.looked_up(Fate::Paid, now),
                    Action::GiveUp(cause) => panic!("{word:?} at {now}: {cause}"),
                }
            }
        }
    }
}

#[test]
fn it_also_outlives_a_stall_of_that_line() {
    for word in [Word::Missing, Word::Gone] {
        let mut stalled = begun(Kind::Paid, 1);
        stalled.crowded(0);
        stalled.set_mute(1, true, 0);
        assert_eq!(given_up(stalled, Some(word), Fate::Paid), Some(600), "{word:?}");
    }
}

#[test]
fn offers_go_on_once_a_try_has_reached_a_gateway() {
    let (last_offer, _) = outage(Some(Word::Nothing), 20_000);
    assert!((20_000..23_000).contains(&last_offer), "{last_offer}");
}

/// When the last offer leaves and when the call is given up, if offers fail and tries get this `word`
/// until gateways are `back`. Offers are made for 31 s, whenever the machine lets them.
fn outage(word: Option<Word>, back: Millis) -> (Millis, Millis) {
    let ((mut machine, offer), mut last_offer) = (machine(Kind::Paid, 1), 0);
    machine.closed(offer.turn, 0);
    machine.unanswered(0);
    let end = (0..100_000).step_by(STEP as usize).find(|&now| {
        let is_held = machine.awaits_a_word() || machine.is_cut_off();
        if now <= 31_000 && now % 500 == 0 && last_offer < back && !is_held {
            let offer = machine.offer(limits::HEDGE, Duration::ZERO, now);
            machine.closed(offer.turn, now);
            machine.unanswered(now);
            last_offer = now;
        }
        let word = if now < back { word } else { Some(Word::Missing) };
        while let Some(action) = machine.poll(now) {
            match action {
                Action::Send(it) => word.into_iter().for_each(|word| machine.heard(it, word, now)),
                Action::LookUp => machine.looked_up(Fate::Unknown, now),
                Action::GiveUp(_) => {}
            }
        }
        now > 31_000 && !machine.is_hopeful()
    });
    (last_offer, end.expect("every call ends"))
}

#[test]
fn an_answer_on_a_crowded_connection_is_left_there_for_two_minutes() {
    let mut machine = begun(Kind::Paid, 1);
    let taken = (0..200_000).step_by(STEP as usize).find(|&now| {
        machine.crowded(now);
        let Some(Action::Send(attempt)) = machine.poll(now) else { return false };
        machine.heard(attempt, Word::Running(name()), now);
        attempt.resume.turn != TOUCH
    });
    assert!(matches!(taken, Some(120_000..132_000)), "{taken:?}");
}

#[test]
fn a_stop_is_repeated_until_nothing_is_left_to_stop_or_to_fetch() {
    for (kind, word, fate, second) in [
        (Kind::Free, Some(Word::Gone), Fate::Unknown, 0),
        (Kind::Paid, Some(Word::Gone), Fate::Paid, 0),
        (Kind::Paid, Some(Word::Missing), Fate::Running, 30),
        (Kind::Paid, Some(Word::Running(name())), Fate::Running, 30),
        (Kind::Paid, None, Fate::Unknown, 30),
    ] {
        let mut machine = begun(kind, 1);
        assert!(machine.stop(0));
        assert_eq!(given_up(machine, word, fate), Some(second), "{word:?}, {fate:?}");
    }
    let mut ended = begun(Kind::Paid, 1);
    ended.end();
    assert!(!ended.stop(0) && !begun(Kind::BuiltIn, 1).stop(0));
}

#[test]
fn answers_that_break_together_come_back_evenly_over_a_second() {
    let mut tenths = [0; 10];
    for seed in 0..1000 {
        let mut machine = begun(Kind::Paid, seed);
        machine.closed(1, 1_500);
        tenths[machine.pause().as_millis() as usize / 100] += 1;
    }
    assert!(tenths.iter().all(|count| (60..140).contains(count)), "{tenths:?}");
}

#[test]
fn the_links_that_its_own_resumes_break_do_not_count_against_an_answer_that_pauses() {
    let (mut machine, mut link) = (begun(Kind::Paid, 1), 1);
    for now in (0..560_000).step_by(STEP as usize) {
        while let Some(action) = machine.poll(now) {
            match action {
                Action::Send(it) if it.resume.turn > link => {
                    machine.closed(link, now);
                    assert!(machine.begun(it.resume, name(), now));
                    link = it.resume.turn;
                }
                Action::GiveUp(cause) => panic!("at {now}: {cause}"),
                _ => {}
            }
        }
    }
    assert!(link > limits::VAIN_BREAKS + 1);
}

#[test]
fn a_repeat_sends_no_stop_unless_its_answer_has_begun_or_is_gone() {
    for (word, stops) in [
        (None, false),
        (Some(Word::Nothing), false),
        (Some(Word::Missing), false),
        (Some(Word::Gone), true),
    ] {
        let mut repeat = Resumption::new(Kind::Free, StdRng::seed_from_u64(1), 0);
        repeat.allow_putting_off();
        repeat.inherit(Resume { turn: TURNS, ..machine(Kind::Paid, 1).1 }, 0);
        let Some(Action::Send(first)) = repeat.poll(0) else { panic!("it does not ask") };
        assert!(first.resume.turn > TURNS);
        word.into_iter().for_each(|word| repeat.heard(first, word, 0));
        assert_eq!(repeat.stop(0), stops, "{word:?}");
    }
}
