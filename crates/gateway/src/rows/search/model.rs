//! Gateways park one answer and search for it by the real rules, while they crash, stop and are replaced.
//!
//! Each step is one message or one write, so a search overlaps every move of the answer.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::rows::places::{COPIES, Region};

/// What the model does wrong on purpose. The first four are what 0.5.0 did.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    AsksOnlyTheLikely,
    OverlooksTheAbsent,
    KeepsItsShelf,
    IgnoresRegions,
    TrustsEarlierAnswers,
    AnswersUnread,
    CountsThoseThatStop,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// It has yet to read its shelf.
    Starting,
    Serving,
    Stopping,
    Down,
    /// It is on no list, and its disk is gone.
    Retired,
}

struct Gateway {
    host: Host,
    state: State,
    process: u32,
    has_a_copy: bool,
    is_full: bool,
}

struct Asking {
    search: Search,
    /// The open questions, each with the process that it went to.
    open: Vec<(usize, u32)>,
    rounds: usize,
    asked: Vec<usize>,
}

struct World {
    random: StdRng,
    mistake: Option<Mistake>,
    answer: Name,
    regions: usize,
    /// The first has run the call.
    gateways: Vec<Gateway>,
    is_in_memory: bool,
    searches: Vec<Asking>,
}

impl World {
    fn new(seed: u64, mistake: Option<Mistake>) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let (answer, regions) = (Name(random.random()), random.random_range(1..4));
        let (gateways, searches) = Default::default();
        let mut world =
            Self { random, mistake, answer, regions, gateways, is_in_memory: true, searches };
        (0..world.random.random_range(3..10)).for_each(|_| world.add(State::Serving));
        world
    }

    fn add(&mut self, state: State) {
        let at = self.gateways.len();
        let region = Some(Region::of(&format!("region-{}", at % self.regions)));
        let host = Host { name: GatewayName::of(&format!("gateway-{at}")), region };
        self.gateways.push(Gateway { host, state, process: 0, has_a_copy: false, is_full: false });
    }

    fn those(&self, is_one: impl Fn(&Gateway) -> bool) -> Vec<usize> {
        (0..self.gateways.len()).filter(|at| is_one(&self.gateways[*at])).collect()
    }

    fn hosts(&self, places: &[usize]) -> Vec<Host> {
        places.iter().map(|at| self.gateways[*at].host).collect()
    }

    fn is_kept(&self) -> bool {
        self.is_in_memory || self.gateways.iter().any(|it| it.has_a_copy)
    }

    /// Gives one more gateway a copy, unless enough have one or none will take it. Returns whether it has.
    fn copy_from(&mut self, from: usize) -> bool {
        let counts = |it: &Gateway| match it.state {
            State::Stopping if self.mistake == Some(Mistake::CountsThoseThatStop) => true,
            state => state == State::Serving,
        };
        let own = self.gateways[from].host;
        let holders = self.those(|it| {
            it.has_a_copy && counts(it) && (it.host != own || it.state == State::Serving)
        });
        let willing = self.those(|it| it.state == State::Serving && !it.is_full && !it.has_a_copy);
        let mut known = self.hosts(&holders);
        (self.mistake == Some(Mistake::IgnoresRegions)).then(|| known.clear());
        let next = places::next(self.answer, own.name, &known, &self.hosts(&willing));
        let Some(to) = next.filter(|_| holders.len() < COPIES).map(|at| willing[at]) else {
            return false;
        };
        let is_abroad = |at: &usize| {
            holders
                .iter()
                .all(|it| self.gateways[*it].host.region != self.gateways[*at].host.region)
        };
        assert!(is_abroad(&to) || !willing.iter().any(is_abroad), "one region has every copy");
        self.gateways[to].has_a_copy = true;
        true
    }

    /// One step of the first gateway's parking. Returns whether more are to come.
    fn park(&mut self) -> bool {
        let owner = &mut self.gateways[0];
        let takes_it = !owner.is_full && !std::mem::replace(&mut owner.has_a_copy, true);
        takes_it || self.copy_from(0)
    }

    /// One step of a stop. It ends once the gateway has nothing more to hand on, and it may then be retired.
    fn stop(&mut self, at: usize) {
        let hands_on = self.gateways[at].has_a_copy && self.mistake != Some(Mistake::KeepsItsShelf);
        if (at == 0 && self.is_in_memory && self.park()) || (hands_on && self.copy_from(at)) {
            return;
        }
        let had_it = self.gateways[at].has_a_copy || (at == 0 && self.is_in_memory);
        let could = self.those(|it| it.state == State::Serving && (it.has_a_copy || !it.is_full));
        let have = self.those(|it| it.state == State::Serving && it.has_a_copy);
        assert!(!had_it || have.len() >= could.len().min(COPIES), "a stop has left too few copies");
        self.crash(at);
        match self.random.random_range(0..3) {
            0 => self.gateways[at].has_a_copy = false,
            1 => {
                (self.gateways[at].state, self.gateways[at].has_a_copy) = (State::Retired, false);
                self.add(State::Starting);
            }
            _ => {}
        }
    }

    fn crash(&mut self, at: usize) {
        let gateway = &mut self.gateways[at];
        (gateway.state, gateway.process) = (State::Down, gateway.process + 1);
        self.is_in_memory &= at != 0;
    }

    /// One step of a search. `Ok` once it has found the answer.
    fn seek(&mut self, asking: &mut Asking) -> Option<Result<(), Step>> {
        if !asking.open.is_empty() {
            let (at, process) =
                asking.open.swap_remove(self.random.random_range(0..asking.open.len()));
            let gateway = &self.gateways[at];
            let is_unread = gateway.state == State::Starting;
            if gateway.process != process
                || (is_unread && self.mistake != Some(Mistake::AnswersUnread))
            {
                asking.search.doubt(gateway.host.name);
            } else if (gateway.has_a_copy && !is_unread) || (at == 0 && self.is_in_memory) {
                return Some(Ok(()));
            }
            return None;
        }
        let linked = self.those(|it| !matches!(it.state, State::Down | State::Retired));
        let absent = self.hosts(&self.those(|it| it.state == State::Down)).pop();
        let absent = absent.filter(|_| self.mistake != Some(Mistake::OverlooksTheAbsent));
        let step = asking.search.next(&self.hosts(&linked), || Some(absent.map(|it| it.name)));
        let Step::Ask(names) = step else { return Some(Err(step)) };
        asking.rounds += 1;
        for at in self.those(|it| names.contains(&it.host.name)) {
            let is_left_out = match self.mistake {
                Some(Mistake::AsksOnlyTheLikely) => asking.rounds == 3,
                Some(Mistake::TrustsEarlierAnswers) => asking.asked.contains(&at),
                _ => false,
            };
            if !linked.contains(&at) {
                asking.search.doubt(self.gateways[at].host.name);
            } else if !is_left_out {
                asking.open.push((at, self.gateways[at].process));
                asking.asked.push(at);
            }
        }
        None
    }

    fn search(&self, from: usize, is_named: bool) -> Asking {
        let named = is_named.then_some(self.gateways[0].host.name);
        let search = Search::new(self.answer, named, self.gateways[from].host.name);
        Asking { search, open: Vec::new(), rounds: 0, asked: Vec::new() }
    }

    fn step(&mut self) {
        let at = self.random.random_range(0..self.gateways.len());
        match (self.random.random_range(0..40), self.gateways[at].state) {
            (0..2, _) if self.is_in_memory => _ = self.park(),
            // A busy gateway forgets a row that a disk has.
            (2, _) => self.is_in_memory &= self.those(|it| it.has_a_copy).is_empty(),
            (3, State::Starting | State::Serving | State::Stopping) => self.crash(at),
            (4..7, State::Serving) => self.gateways[at].state = State::Stopping,
            (7..10, _) => self.gateways[at].is_full = self.random.random_ratio(1, 3),
            (10..13, State::Serving) if self.searches.len() < 3 => {
                let is_named = self.random.random_ratio(3, 4);
                self.searches.push(self.search(at, is_named));
            }
            (_, State::Stopping) => self.stop(at),
            (_, State::Down) => self.gateways[at].state = State::Starting,
            (_, State::Starting) => self.gateways[at].state = State::Serving,
            _ if !self.searches.is_empty() => {
                let at = self.random.random_range(0..self.searches.len());
                let mut asking = self.searches.swap_remove(at);
                match self.seek(&mut asking) {
                    None => self.searches.push(asking),
                    Some(Err(Step::Gone | Step::Nowhere)) => {
                        assert!(!self.is_kept(), "an answer that is kept was called gone")
                    }
                    Some(_) => {}
                }
            }
            _ => {}
        }
    }

    /// With every gateway back, one search must tell the truth. Returns whether the answer is kept.
    fn heal(mut self) -> bool {
        let listed = self.those(|it| it.state != State::Retired);
        listed.iter().for_each(|at| self.gateways[*at].state = State::Serving);
        let from = *listed.choose(&mut self.random).expect("each has been replaced");
        let mut asking = self.search(from, true);
        let outcome = std::iter::repeat_with(|| self.seek(&mut asking)).flatten().next();
        let expected = match self.gateways[0].state {
            _ if self.is_kept() => Ok(()),
            State::Retired => Err(Step::OutOfReach(self.gateways[0].host.name)),
            _ => Err(Step::Gone),
        };
        assert!(outcome == Some(expected), "a healthy cluster has answered wrongly");
        self.is_kept()
    }
}

fn run(seed: u64, mistake: Option<Mistake>) -> bool {
    let mut world = World::new(seed, mistake);
    (0..400).for_each(|_| world.step());
    world.heal()
}

#[test]
fn an_answer_that_any_gateway_keeps_is_found_and_never_called_gone() {
    let seeds = std::env::var("QUIETMETER_SEEDS").map_or(100_000, |it| it.parse().unwrap());
    let kept = (0..seeds).filter(|seed| run(*seed, None)).count() as u64;
    // The others are lost to a crash before any disk had them, or to several faults.
    assert!((seeds / 2..seeds).contains(&kept), "{kept}");
}

#[test]
fn the_model_catches_planted_mistakes() {
    use Mistake::*;
    for mistake in [
        AsksOnlyTheLikely,
        OverlooksTheAbsent,
        KeepsItsShelf,
        IgnoresRegions,
        TrustsEarlierAnswers,
        AnswersUnread,
        CountsThoseThatStop,
    ] {
        let holds = || (0..30_000).for_each(|seed| _ = run(seed, Some(mistake)));
        assert!(std::panic::catch_unwind(holds).is_err(), "{mistake:?}");
    }
}
