//! S29: what a gateway has run or signed reaches every seat, and it knows when it has not.

use quietmeter_protocol::Money;
use quietmeter_shardmap::{Command, NodeId, Restoration, ShardId, ShardMap, Topology};
use quietmeter_store_core::limits::{
    BATCH_GAP, MAX_BACKLOG_BYTES, NOTICE_BYTES, PULL_IDLE, SWEPT_WITHIN,
};
use quietmeter_store_core::reopening::{Prospect, prospect};
use quietmeter_store_core::{
    Coordinator, Effect, Noted, Notice, Outcome, Permit, ReplicaAnswer, Reply, Request, Tick,
};

use crate::stage::{A, B, Pid, SHARD, Stage, charged, posted, proof, slot};

const X: Pid = 0;
const Y: Pid = 1;
const Z: Pid = 2;
const ALL: [Pid; 3] = [X, Y, Z];
/// Z has then copied all that ended before its start.
const WINDOW: Tick = SWEPT_WITHIN + 2 * PULL_IDLE;

impl Stage {
    /// Z is too far away to be asked.
    fn gateway(&mut self) -> Coordinator {
        let mut gateway = self.coordinator();
        gateway.seek_assurance();
        for (node, round_trip) in (0..).zip([1, 1, 200]) {
            gateway.on_link(self.now, NodeId(node), Some(round_trip));
        }
        gateway
    }

    fn win(&mut self, gateway: &mut Coordinator, number: u64) -> Permit {
        gateway.claim(self.now, 0, slot(number), proof(A));
        let Outcome::Won(permit) = self.serve(gateway, &[X, Y]) else { panic!("it is fresh") };
        permit
    }

    fn sign(&mut self, gateway: &mut Coordinator, number: u64) {
        let permit = self.win(gateway, number);
        gateway.settle(self.now, 0, permit, Money::from_nanos(7).unwrap(), 0);
        assert!(matches!(self.serve(gateway, &[X, Y]), Outcome::Settled(_)));
    }

    /// Carries what is due to `pids`. Returns the gateway's answer to a roll call, if it gave one.
    fn carry_backlog(&mut self, gateway: &mut Coordinator, pids: &[Pid]) -> Option<bool> {
        let mut said = None;
        for _ in 0..3 {
            gateway.tick(self.now);
            for effect in Vec::from_iter(gateway.effects()) {
                let Effect::Send { to, request, .. } = effect else { continue };
                let Some(&pid) = pids.iter().find(|it| self.processes[**it].0 == to) else {
                    continue;
                };
                if let Request::Present { is_sure, .. } = request {
                    said = Some(is_sure);
                } else if let Some(reply) = self.tell(pid, request) {
                    gateway.on_reply(self.now, to, reply);
                }
            }
        }
        said
    }

    fn call_roll(&mut self, gateway: &mut Coordinator, survivor: Pid) -> bool {
        let call = Reply { tag: 1, view: 0, answer: ReplicaAnswer::RollCall };
        gateway.on_map(self.map.clone().into());
        gateway.on_reply(self.now, NodeId(2), call);
        let mut tries = (0..1_000).map(|_| {
            self.now += BATCH_GAP;
            self.carry_backlog(gateway, &[survivor])
        });
        tries.find_map(|said| said).expect("the gateway answers")
    }

    fn run_with(&mut self, gateway: &mut Coordinator, pids: &[Pid], time: Tick) {
        for _ in 0..time / 1_000 {
            self.talk(pids, 1_000);
            self.carry_backlog(gateway, pids);
        }
    }

    fn reopen_from(&mut self, pids: [Pid; 3]) {
        let now = self.now;
        let said = pids.map(|pid| self.node(pid).inspect(now, SHARD).unwrap());
        let found = prospect(SHARD, self.map.shard(SHARD).unwrap(), |it| said.get(it.0 as usize));
        let Prospect::Reopens { command, survivors, .. } = found else { panic!("{found:?}") };
        assert_eq!(survivors, [NodeId(2)]);
        self.map.apply(&command).unwrap();
        self.talk(&pids, 3_000);
    }
}

#[test]
fn two_copies_that_nobody_notices_learn_a_running_call_from_the_third() {
    let mut stage = Stage::new(3, 0);
    let (copies, marks) = ([X, Y].map(|pid| stage.backup(pid)), stage.marks.clone());
    let mut gateway = stage.gateway();
    let _running = stage.win(&mut gateway, 0);
    stage.now += BATCH_GAP;
    stage.carry_backlog(&mut gateway, &[Z]);
    drop(gateway);
    stage.marks = marks;
    let [x, y] = [X, Y].map(|pid| stage.restore(pid, &copies[pid]));
    stage.talk(&[x, y, Z], 1_000);
    assert!([x, y].iter().all(|it| stage.votes(*it) && !stage.grants(*it, B)));
}

#[test]
fn a_survivor_that_was_down_gets_every_ticket_with_its_charge_before_its_shard_reopens() {
    let mut stage = Stage::new(3, 0);
    let mut gateway = stage.gateway();
    stage.run_with(&mut gateway, &ALL, WINDOW);
    (1..=2_000).for_each(|number| stage.sign(&mut gateway, number));
    let _running = stage.win(&mut gateway, 0);
    let pids = [stage.wipe(X), stage.wipe(Y), stage.restart(Z)];
    stage.talk(&pids, 1_000);
    assert!(stage.call_roll(&mut gateway, pids[Z]));
    assert_eq!(gateway.backlog_bytes(), 0);

    stage.reopen_from(pids);
    for pid in pids {
        assert!((1..=2_000).all(|number| stage.holds(pid, slot(number)) == Some(posted(proof(A)))));
        assert!(stage.votes(pid) && !stage.grants(pid, B));
    }
    assert_eq!(stage.audit(&pids).1, 2_000 * 7);
}

#[test]
fn a_ticket_that_is_signed_on_one_replicas_word_reaches_the_others() {
    let mut stage = Stage::new(3, 0);
    stage.tell(X, Request::Decided { slot: slot(0), settlement: charged(proof(A)) });
    let mut gateway = stage.gateway();
    gateway.look_up(stage.now, 0, slot(0), 4..=5);
    assert!(matches!(stage.serve(&mut gateway, &[X]), Outcome::Settled(_)));
    stage.now += 1_000;
    stage.carry_backlog(&mut gateway, &[Z]);
    assert_eq!(stage.holds(Z, slot(0)), Some(charged(proof(A))));
}

#[test]
fn a_gateway_is_sure_of_a_node_only_once_that_has_copied_what_an_earlier_process_signed() {
    for (has_copied, time) in [(false, SWEPT_WITHIN), (true, WINDOW)] {
        let mut stage = Stage::new(3, 0);
        stage.talk(&ALL, WINDOW);
        let mut dead = stage.gateway();
        stage.sign(&mut dead, 0);
        let mut gateway = stage.gateway();
        stage.run_with(&mut gateway, if has_copied { &ALL } else { &[X, Y] }, time);
        assert_eq!(stage.call_roll(&mut gateway, Z), has_copied);
        assert_eq!(stage.holds(Z, slot(0)).is_some(), has_copied);
    }
}

#[test]
fn a_backlog_is_bounded_and_its_gateway_owns_up_to_what_it_has_dropped() {
    let mut stage = Stage::new(3, 0);
    let mut gateway = stage.gateway();
    stage.run_with(&mut gateway, &ALL, WINDOW);
    gateway.on_link(stage.now, NodeId(2), None);
    for number in 0..(MAX_BACKLOG_BYTES / NOTICE_BYTES) as u64 + 1 {
        gateway.look_up(stage.now, 0, slot(number), 4..=5);
        let tag = gateway.effects().find_map(|effect| match effect {
            Effect::Send { request: Request::Ask { tag, .. }, .. } => Some(tag),
            _ => None,
        });
        let answer = ReplicaAnswer::Decided(charged(proof(A)));
        gateway.on_reply(stage.now, NodeId(0), Reply { tag: tag.unwrap(), view: 0, answer });
        gateway.effects();
        assert!(gateway.backlog_bytes() <= MAX_BACKLOG_BYTES);
    }
    gateway.on_link(stage.now, NodeId(2), Some(200));
    assert!(!stage.call_roll(&mut gateway, Z));
}

#[test]
fn an_empty_disk_takes_no_notice_and_its_gateway_is_then_not_sure_of_it() {
    let mut stage = Stage::new(3, 0);
    let mut gateway = stage.gateway();
    stage.run_with(&mut gateway, &ALL, WINDOW);
    stage.sign(&mut gateway, 0);
    let z = stage.wipe(Z);
    assert!(!stage.call_roll(&mut gateway, z));
    assert_eq!(stage.holds(z, slot(0)), None);
}

#[test]
fn a_batch_is_confirmed_only_once_a_power_cut_would_keep_it() {
    let mut stage = Stage::new(3, 0);
    let (now, notices) = (stage.now, vec![(slot(0), Notice::Decided(charged(proof(A))))]);
    stage.node(Z).on_request(now, 0, Request::Notices { tag: 1, notices });
    assert_eq!(stage.node(Z).outputs().count(), 0);
    assert_eq!(stage.outputs(Z).len(), 1);
}

#[test]
fn a_backlog_outlasts_a_restore_that_lacks_its_node_and_renumbers_it() {
    let mut stage = Stage::new(3, 0);
    let mut gateway = stage.gateway();
    gateway.on_link(stage.now, NodeId(2), None);
    stage.sign(&mut gateway, 1);

    // The backup is from before Z took another node's place.
    let mut nodes = Vec::from_iter(stage.map.nodes().map(|(_, node)| node.spec.clone()));
    let z = nodes[2].clone();
    (nodes[2].name, nodes[2].address) = ("former".into(), "former".into());
    let backup =
        ShardMap::found(&Topology { nodes, replicas: 3, shards: Some(1), round_trips: vec![] });
    let restoration = Restoration { version: stage.map.version() + 1000, topology: None };
    let mut restored = backup.unwrap().restored(&restoration).unwrap();
    gateway.on_map(restored.clone().into());
    restored.apply(&Command::Add(z)).unwrap();
    gateway.on_map(restored.into());

    (2..4).for_each(|node| gateway.on_link(stage.now, NodeId(node), Some(1)));
    gateway.tick(stage.now + BATCH_GAP);
    let told = gateway.effects().filter_map(|effect| match effect {
        Effect::Send { to, request: Request::Notices { notices, .. }, .. } => {
            notices.iter().any(|it| it.0 == slot(1)).then_some(to)
        }
        _ => None,
    });
    assert_eq!(Vec::from_iter(told), [NodeId(3)]);
}

#[test]
fn notices_that_were_passed_over_cast_doubt_only_on_their_own_shards() {
    for (healthy, is_sure) in [(SHARD, true), (ShardId(1), false)] {
        let mut stage = Stage::with_shards(3, 0, 2);
        let mut gateway = stage.gateway();
        stage.run_with(&mut gateway, &ALL, WINDOW);
        stage.sign(&mut gateway, 1);
        stage.now += BATCH_GAP;
        gateway.tick(stage.now);
        for effect in Vec::from_iter(gateway.effects()) {
            if let Effect::Send { to, request: Request::Notices { tag, .. }, .. } = effect {
                let answer = ReplicaAnswer::Noted(Noted::PassedOver);
                gateway.on_reply(stage.now, to, Reply { tag, view: 0, answer });
            }
        }
        let pids = [stage.wipe(X), stage.wipe(Y), Z];
        stage.talk(&pids, 1_000);
        let shard = stage.map.shard(healthy).unwrap();
        let (member, shards) =
            (shard.seat_of(NodeId(0)).unwrap().member, vec![(healthy, shard.view_number)]);
        stage.map.apply(&Command::CaughtUp { member, shards }).unwrap();
        assert_eq!(stage.call_roll(&mut gateway, Z), is_sure);
    }
}
