//! When a call starts on its home's grant, and when it waits or is refused (H4, H5, H7).

use std::sync::Arc;

use quietmeter_protocol::{Element, Home, Money, Sector};
use quietmeter_shardmap::{Command, NodeId, NodeSpec, ShardId, ShardMap, Topology};
use quietmeter_store_core::{
    Accepted, Ballot, Coordinator, Effect, HomeKey, Homed, Job, Key, Kind, Outcome, Question,
    ReplicaAnswer, Reply, Request, Settlement, Slot, Terms, Tick, Unavailable, Work, rules,
};

/// A gateway whose home grants every claim at once.
struct Gateway {
    coordinator: Coordinator,
    map: ShardMap,
    home: Home,
    now: Tick,
    jobs: Job,
    /// What the replicas of the spread shard say to anything but an accept, if they answer.
    spread: Option<ReplicaAnswer>,
    sent: Vec<Request>,
    is_cut_off: bool,
}

impl Gateway {
    fn new() -> Self {
        let spec = |n| NodeSpec {
            name: format!("s{n}"),
            region: format!("r{}", n % 3),
            address: "-".into(),
        };
        let nodes = (0..9).map(spec).collect();
        let topology = Topology { nodes, replicas: 3, shards: Some(1), round_trips: Vec::new() };
        let mut map = ShardMap::found(&topology).unwrap();
        for node in (0..9).map(NodeId) {
            map.apply(&Command::Start { node, nonce: 1, after: 0 }).unwrap();
        }
        map.apply(&Command::FoundHome { region: "r0".into(), after: Home::NONE }).unwrap();
        let (coordinator, home) =
            (Coordinator::new([0; 32], Arc::new(map.clone())), map.home_of("r0"));
        let spread = Some(ReplicaAnswer::Yes);
        let mut it = Self {
            coordinator,
            map,
            home,
            now: 0,
            jobs: 0,
            spread,
            sent: Vec::new(),
            is_cut_off: false,
        };
        it.pass(0);
        it
    }

    /// In touch with the ledger.
    fn pass(&mut self, time: Tick) {
        self.now += time;
        self.coordinator.on_map_confirmed(self.now, self.now);
    }

    fn call(&mut self) -> Option<Outcome> {
        self.spend(Work::Call, 1)
    }

    /// What comes of a new ticket before any time has passed.
    fn spend(&mut self, work: Work, lookback: u32) -> Option<Outcome> {
        self.jobs += 1;
        self.sent.clear();
        let (key, sector) = ([self.jobs as u8; Key::BYTES].into(), Sector::all().next().unwrap());
        let (state, reserve) = (Element::from(1u64).into(), Money::MAX);
        let terms =
            Terms { salt: 0, state, reserve, epoch: 50, floor: 50 - lookback, kind: Kind::Call };
        let homed = Homed { home: self.home, key: HomeKey { key, sector, draw: 0 }, work };
        self.coordinator.claim_at_home(
            self.now,
            self.jobs,
            Slot { shard: ShardId(0), key },
            terms,
            homed,
        );
        self.outcome()
    }

    fn outcome(&mut self) -> Option<Outcome> {
        let mut told = None;
        loop {
            let effects = Vec::from_iter(self.coordinator.effects());
            if effects.is_empty() {
                return told;
            }
            for effect in effects {
                match effect {
                    Effect::Done { outcome, .. } => told = Some(outcome),
                    Effect::Send { to, request, .. } => self.answer(to, request),
                }
            }
        }
    }

    fn answer(&mut self, from: NodeId, request: Request) {
        if let Request::Ask { tag, slot, ref question } = request
            && !self.is_cut_off
        {
            let agrees =
                slot.shard.home() == self.home || matches!(question, Question::Accept { .. });
            if let Some(answer) = agrees.then_some(ReplicaAnswer::Yes).or(self.spread.clone()) {
                self.coordinator.on_reply(
                    self.now,
                    from,
                    Reply { tag, view: self.map.version(), answer },
                );
            }
        }
        self.sent.push(request);
    }
}

fn is_early(outcome: Option<Outcome>) -> bool {
    matches!(outcome, Some(Outcome::Won(permit)) if permit.is_early())
}

fn has_waited(outcome: Option<Outcome>) -> bool {
    matches!(outcome, Some(Outcome::Won(permit)) if !permit.is_early())
}

#[test]
fn a_silent_spread_shard_costs_a_gateway_one_second_of_calls_at_most() {
    let mut gateway = Gateway { spread: None, ..Gateway::new() };
    assert!(is_early(gateway.call()));
    gateway.pass(999);
    assert!(is_early(gateway.call()));
    gateway.pass(1);
    assert!(gateway.call().is_none());
}

#[test]
fn after_a_failed_second_claim_calls_are_refused_and_then_wait_for_one_that_works() {
    let mut gateway = Gateway { spread: Some(ReplicaAnswer::Busy), ..Gateway::new() };
    assert!(is_early(gateway.call()));
    let named = gateway.sent.iter().filter(|it| matches!(it, Request::Running(_)));
    assert_eq!(named.count(), 3, "or a look-up could refund the call as soon as it prepares");
    gateway.spread = Some(ReplicaAnswer::Yes);
    gateway.pass(999);
    assert!(matches!(gateway.call(), Some(Outcome::Unavailable(Unavailable::Overloaded))));
    assert_eq!(gateway.sent, [], "to win the home would bar the ticket");
    gateway.pass(1);
    assert!(has_waited(gateway.call()));
    assert!(is_early(gateway.call()));
}

#[test]
fn a_flood_of_wide_renewals_holds_up_no_call() {
    let mut gateway = Gateway { spread: Some(ReplicaAnswer::Busy), ..Gateway::new() };
    let renewal = gateway.spend(Work::BuiltIn { fee: Money::ZERO }, 30);
    assert!(matches!(renewal, Some(Outcome::Unavailable(Unavailable::Overloaded))));
    assert!(is_early(gateway.call()));
}

#[test]
fn no_home_is_asked_while_most_links_to_the_spread_shard_are_down() {
    let mut gateway = Gateway::new();
    for node in gateway.map.shard(ShardId(0)).unwrap().nodes().take(2) {
        gateway.coordinator.on_link(0, node, None);
    }
    assert!(matches!(gateway.call(), Some(Outcome::Unavailable(Unavailable::NoMajority))));
    assert_eq!(gateway.sent, []);
}

#[test]
fn without_the_ledger_calls_wait_for_both_claims() {
    let mut gateway = Gateway::new();
    gateway.now += 1_499;
    assert!(is_early(gateway.call()));
    gateway.now += 1;
    assert!(has_waited(gateway.call()));
}

#[test]
fn a_closing_is_heeded_five_seconds_after_it_was_heard_of() {
    let mut gateway = Gateway { spread: Some(ReplicaAnswer::Nothing), ..Gateway::new() };
    gateway.pass(60_000);
    gateway.map.apply(&Command::CloseHome(gateway.home)).unwrap();
    gateway.coordinator.on_map(Arc::new(gateway.map.clone()));
    gateway.pass(0);
    gateway.pass(4_999);
    assert!(matches!(gateway.call(), Some(Outcome::Unavailable(Unavailable::HomeClosing))));
    gateway.pass(1);
    assert!(matches!(gateway.call(), Some(Outcome::Barred(None))));
}

#[test]
fn a_call_that_lost_its_second_claim_is_charged_unless_a_replica_has_accepted_something_else() {
    let settle = |accepted: Option<Settlement>| {
        let mut gateway = Gateway { spread: Some(ReplicaAnswer::Busy), ..Gateway::new() };
        let Some(Outcome::Won(permit)) = gateway.call() else { panic!("it did not start") };
        let accepted =
            accepted.map(|settlement| Accepted { ballot: Ballot::default(), settlement });
        gateway.spread = Some(ReplicaAnswer::Promised(accepted));
        gateway.coordinator.settle(0, Job::MAX, permit, Money::MAX, 0);
        let Some(Outcome::Settled(decided)) = gateway.outcome() else {
            panic!("it was not settled")
        };
        decided
    };
    let own = settle(None);
    assert_eq!(own.charge, Money::MAX);
    let cancel = Settlement { salt: 1, ..own };
    assert_eq!(settle(Some(cancel.clone())), cancel);
}

#[test]
fn a_silent_home_and_a_silent_spread_shard_refuse_within_three_seconds_together() {
    let mut gateway = Gateway { is_cut_off: true, ..Gateway::new() };
    let mut told = gateway.call();
    while told.is_none() {
        gateway.now = gateway.coordinator.next_tick().unwrap();
        gateway.coordinator.tick(gateway.now);
        told = gateway.outcome();
    }
    assert!(matches!(told, Some(Outcome::Unavailable(Unavailable::NoMajority))));
    assert_eq!(gateway.now, 3_000);
}

#[test]
fn a_closed_homes_ticket_is_not_cancelled_while_its_call_is_named_as_running() {
    let mut gateway = Gateway { spread: None, ..Gateway::new() };
    gateway.map.apply(&Command::CloseHome(gateway.home)).unwrap();
    gateway.coordinator.on_map(Arc::new(gateway.map.clone()));
    gateway.pass(0);
    gateway.pass(5_000);
    let cancel = Work::BuiltIn { fee: Money::ZERO };
    gateway.spend(cancel, 1);
    let Request::Ask { tag, question, .. } = &gateway.sent[0] else { panic!("it asked nobody") };
    let named = rules::Undecided { record: None, running: true, lowest_floor: 0 };
    gateway.spread = Some(rules::vote(named, *tag, question).0);
    assert!(matches!(gateway.spend(cancel, 1), Some(Outcome::InProgress)));
}

#[test]
fn a_charge_that_the_horizon_has_passed_is_given_up_and_keeps_no_cancel_out() {
    let mut gateway = Gateway { spread: Some(ReplicaAnswer::Busy), ..Gateway::new() };
    let Some(Outcome::Won(permit)) = gateway.call() else { panic!("it did not start") };
    gateway.spread = Some(ReplicaAnswer::Expired);
    gateway.coordinator.settle(0, Job::MAX, permit, Money::MAX, 0);
    assert!(matches!(gateway.outcome(), Some(Outcome::Unavailable(Unavailable::Expired))));
    assert_eq!(gateway.coordinator.running_calls(), 0);
}

#[test]
fn both_claims_get_their_time_however_long_a_round_trip_seems() {
    for round_trip in [1_600, 2_500, 4_000, 6_000] {
        let mut gateway = Gateway { is_cut_off: true, ..Gateway::new() };
        (0..9).for_each(|node| gateway.coordinator.on_link(0, NodeId(node), Some(round_trip)));
        let mut told = gateway.spend(Work::BuiltIn { fee: Money::ZERO }, 1);
        for _claim in 0..2 {
            let Request::Ask { tag, .. } = gateway.sent[0] else { panic!("it asked nobody") };
            gateway.now += round_trip;
            gateway.coordinator.tick(gateway.now);
            assert!(told.or(gateway.outcome()).is_none(), "it gave up within {round_trip} ms");
            gateway.sent.clear();
            for node in (0..9).map(NodeId) {
                let grant = Reply { tag, view: gateway.map.version(), answer: ReplicaAnswer::Yes };
                gateway.coordinator.on_reply(gateway.now, node, grant);
            }
            told = gateway.outcome();
        }
        assert!(matches!(told, Some(Outcome::Won(_))));
    }
}

#[test]
fn the_second_claim_of_a_call_that_has_started_waits_for_no_company() {
    let mut gateway = Gateway { is_cut_off: true, ..Gateway::new() };
    for node in 0..9 {
        gateway.coordinator.on_link(0, NodeId(node), Some(Tick::from(node % 3) * 100));
    }
    gateway.call();
    let Request::Ask { tag, .. } = gateway.sent[0] else { panic!("it asked nobody") };
    for node in (0..9).map(NodeId) {
        let grant = Reply { tag, view: gateway.map.version(), answer: ReplicaAnswer::Yes };
        gateway.coordinator.on_reply(0, node, grant);
    }
    let waits = gateway.coordinator.effects().filter_map(|effect| match effect {
        Effect::Send { within, .. } => Some(within),
        Effect::Done { .. } => None,
    });
    assert_eq!(Vec::from_iter(waits), [0, 0]);
}
