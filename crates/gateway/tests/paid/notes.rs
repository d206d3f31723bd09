//! Generations of notes, with real proofs. Generation 0 has the first scheme, and each switch takes an epoch.

use std::sync::Arc;

use quietmeter_credit::tree::{Leaf, MemoryTree, Path};
use quietmeter_credit::{Form, State, TicketId, WalletSecret};
use quietmeter_gateway::Generations;
use quietmeter_ledger_client::{Deposit, IfExpired, LedgerClient, PayoutSetting};
use quietmeter_notes::{
    Account, Address, Crossing, Entry, Funds, Homes, Lead, Note, Plan, Prover, Scene, Send,
    Settled, Standing, TreeProof, Use,
};
use quietmeter_protocol::api::{BRIDGE_PATH, BUILT_IN_PATH, PAYOUT_PATH, REFUNDS_PATH};
use quietmeter_protocol::*;
use quietmeter_scheme::{Design, PublicKeys, Recipe, Trapdoor, refund_key};
use quietmeter_store_client::{LookUp, StoreClient};
use quietmeter_testkit::{eventually, until};
use quietmeter_transport::Role;

use crate::client::{Call, Reply};
use crate::pages;
use crate::rig::{BASE_FEE, Node, RESERVE, Rig, SEED};

const SEEDS: [[u8; 32]; 3] = [SEED, [8; 32], [9; 32]];
const LANE_FEE: u64 = BASE_FEE / 4;
const DEPOSIT: u64 = 1000 * RESERVE;
const EACH: u64 = 2 * RESERVE;
const LEAD: Lead = Lead::Mark { purpose: Use::SamePurse, label: [0; 15] };

fn money(nanos: u64) -> Money {
    nanos.try_into().unwrap()
}

fn noop() -> Call {
    Call::post(BUILT_IN_PATH, "")
}

fn split(count: u8, opened: Epoch) -> Option<Send> {
    let first = TicketId::random_lane(opened);
    Some(Send::Split { count, each: money(EACH), first, home: Home::NONE, lead: LEAD })
}

/// One wallet's secrets, and the cluster that it pays.
struct World {
    rig: Rig,
    gateway: Node,
    notices: Notices,
    /// Of generation 1 on: the keys of spends and of the crossing.
    files: Vec<[Vec<u8>; 2]>,
    secret: WalletSecret,
    tree: MemoryTree,
    /// Of each deposit.
    tickets: Vec<TicketId>,
}

/// What the wallet needs to spend in one generation.
struct Purse {
    keys: PublicKeys,
    prover: Prover,
    member: Option<TreeProof>,
    scene: Scene,
}

impl World {
    /// In generation 1, with so many of notes announced.
    async fn start(generations: usize, design: Design) -> Self {
        let mut rig = Rig::before_notes().await;
        let (deployment, key) = (&rig.deployment, HeadKey::from_seed(&[9; 32]));
        let vouchers = |seed| HeadKey::from_seed(&voucher_seed(seed)).public();
        let first = Notices::begin(deployment, &HeadKey::from_seed(&SEED), key.public(), [0; 32]);
        let (mut notices, mut files) = (first.unwrap(), Vec::new());
        let recipe =
            Recipe { scheme: Scheme::Notes, design, lookbacks: deployment.lookbacks.clone() };
        for seed in &SEEDS[1..=generations] {
            let before = PublicKeys::of(deployment, &notices, notices.announced()).unwrap();
            let (spend_file, spend) = recipe.set_up(seed, &Trapdoor::random()).unwrap();
            let crossing =
                recipe.set_up_bridge(&Trapdoor::random(), (before.scheme, before.refund_key));
            let (bridge_file, bridge) = crossing.unwrap();
            let (refund_key, voucher_key) =
                (refund_key(Scheme::Notes, seed).unwrap(), vouchers(seed));
            let keys = Keys { scheme: Scheme::Notes, refund_key, voucher_key, spend, bridge };
            notices = notices.announce(deployment, &key, keys).unwrap();
            files.push([spend_file, bridge_file]);
        }
        let read_key = rig.generations.borrow().read_key.clone();
        rig.generations.send_replace(Arc::new(Generations {
            notices: notices.clone(),
            seeds: SEEDS[..=generations].iter().map(|seed| (*seed).into()).collect(),
            proving_keys: Default::default(),
            read_key,
        }));
        rig.ledger.offer_notices(notices.chain()).await.unwrap();
        rig.ledger.switch(1, true).await.unwrap();
        rig.head = rig.ledger.head().await.unwrap();
        let (secret, tree, tickets) = (WalletSecret::random(), MemoryTree::default(), Vec::new());
        let gateway = rig.gateway().await;
        let mut world = Self { rig, gateway, notices, files, secret, tree, tickets };
        world.deposit(Form::Direct, 1).await;
        world
    }

    async fn deposit(&mut self, form: Form, epoch: Epoch) -> TicketId {
        let id = self.rig.deployment.id();
        let ticket = self.secret.deposit_ticket(epoch, 0);
        let leaf =
            Leaf { commitment: self.secret.commitment_in(form, ticket), amount: money(DEPOSIT) };
        let code = DepositCode::new(&id, leaf.commitment, epoch);
        self.rig.ledger.deposit(Deposit { code, amount: leaf.amount }).await.unwrap();
        self.tree.append(&leaf).unwrap();
        self.tickets.push(ticket);
        self.rig.head = self.rig.ledger.head().await.unwrap();
        ticket
    }

    async fn switch(&mut self, generation: Generation) {
        self.rig.ledger.switch(generation, true).await.unwrap();
        self.rig.head = self.rig.ledger.head().await.unwrap();
        let query = format!("epoch={}&generation={generation}", self.rig.head.epoch);
        let unspent = self.rig.claim().nullifier;
        until("the gateway has heard", async || self.look_up(unspent, &query).await.status == 404)
            .await;
    }

    fn path(&self, deposit: usize) -> Path {
        self.tree.path(deposit as u64).unwrap()
    }

    /// For the present generation.
    fn purse(&self) -> Purse {
        let Head { epoch, height, .. } = self.rig.head;
        let keys = PublicKeys::of(&self.rig.deployment, &self.notices, epoch - 1).unwrap();
        let prover = keys.note_prover(&self.files[epoch as usize - 2][0]).unwrap();
        let standing = Standing::Member {
            secret: self.secret.clone(),
            ticket: self.tickets[0],
            path: self.path(0),
        };
        let member = prover.needs_tree_proof().then(|| prover.prove_tree(&standing).unwrap());
        Purse { keys, prover, member, scene: Scene { epoch, named: epoch, floor: epoch, height } }
    }

    /// The tree proof for the first deposit's gate.
    fn crossing(
        &self,
        purse: &Purse,
        sent: Money,
        old: Option<(TicketId, SchnorrTicket)>,
    ) -> TreeProof {
        let (secret, epoch) = (self.secret.clone(), purse.scene.epoch);
        let (deposit_ticket, path) = (self.tickets[0], self.path(0));
        let crossing = Crossing { secret, deposit_ticket, path, switch: epoch, epoch, sent, old };
        let prover = purse.keys.crossing_prover(&self.files[epoch as usize - 2][1]).unwrap();
        prover.prove_tree(&crossing).unwrap()
    }

    fn account(&self) -> Account {
        Account::of(&self.secret, &self.rig.deployment.id())
    }

    fn pay_with(&self, purse: &Purse, plan: &Plan, tree: Option<&TreeProof>, call: Call) -> Call {
        let id = self.rig.deployment.id();
        let digest = request_digest(&id, call.method, &call.target, [b""; 3], call.body.as_bytes());
        call.spending(&purse.prover.draft(&self.account(), plan, tree).unwrap().finish(digest))
    }

    fn pay(&self, purse: &Purse, plan: &Plan, call: Call) -> Call {
        self.pay_with(purse, plan, purse.member.as_ref(), call)
    }

    /// Sends a paid call that must be served, and reads its ticket.
    async fn settle(&self, purse: &Purse, plan: &Plan, call: &Call) -> Settled {
        let reply = call.to(&self.gateway).await;
        assert_eq!(reply.status, 200, "{reply:?}");
        let (keys, nullifier) = (purse.keys.notes().unwrap(), call.spend().claim.nullifier);
        let ticket = ticket_in(&reply);
        self.account()
            .settle(&keys, plan.funds.ticket(), nullifier, &ticket, &Homes::default())
            .unwrap()
    }

    /// Takes the first deposit across from generation 0, into so many lanes.
    async fn bridge(&self, purse: &Purse, lanes: u8) -> (Call, Settled) {
        let (ticket, sent) = (self.tickets[0], money(DEPOSIT - RESERVE));
        let (gate, claim) = (ticket.gate(2).unwrap(), self.rig.claim());
        let state = self.secret.seal(
            ticket,
            claim.salt,
            &State { left: Money::ZERO, sent, to: Some(gate) },
        );
        let claim =
            Claim { nullifier: self.secret.nullifier(ticket), state, epoch: 1, floor: 0, ..claim };
        let old = noop().spending(&self.rig.prove(&noop(), claim)).to(&self.gateway).await;
        let tree =
            self.crossing(purse, sent, Some((ticket, old.ticket().unwrap().schnorr().unwrap())));
        let funds = Funds::Entry(Entry::bridge(&self.secret, gate, sent));
        let plan = Plan { send: split(lanes, 2), ..purse.plan_of(funds) };
        let astray = self.pay_with(purse, &plan, Some(&tree), noop());
        assert_eq!(astray.to(&self.gateway).await.refusal(), "400 invalid_spend");
        let call = self.pay_with(purse, &plan, Some(&tree), Call::post(BRIDGE_PATH, ""));
        let settled = self.settle(purse, &plan, &call).await;
        let fees = BASE_FEE + u64::from(lanes) * LANE_FEE;
        assert_eq!(settled.next.amount(), money(sent.nanos() - u64::from(lanes) * EACH - fees));
        (call, settled)
    }

    async fn look_up(&self, nullifier: Nullifier, query: &str) -> Reply {
        Call::get(&format!("{REFUNDS_PATH}{}?{query}", nullifier.0)).to(&self.gateway).await
    }
}

impl Purse {
    fn plan_of(&self, funds: Funds) -> Plan {
        let (reserve, scene) = (money(RESERVE), self.scene);
        Plan {
            funds,
            incoming: None,
            send: None,
            next_home: Home::NONE,
            reserve,
            payout: None,
            scene,
        }
    }

    fn plan(&self, note: &Note) -> Plan {
        self.plan_of(Funds::Note(note.clone()))
    }

    fn payout(&self, note: &Note) -> Plan {
        Plan { reserve: note.amount(), payout: Some([1; 7]), ..self.plan(note) }
    }
}

/// It is in the body if, and only if, it sends.
fn ticket_in(reply: &Reply) -> RefundTicket {
    let in_body = || serde_json::from_str::<RefundReply>(&reply.body).unwrap().refund_ticket;
    let ticket = reply.ticket().unwrap_or_else(in_body);
    assert_eq!(reply.ticket().is_none(), ticket.annex().sending().is_some());
    ticket
}

fn payout() -> Call {
    Call::post(PAYOUT_PATH, r#"{"payee":"a"}"#)
}

#[tokio::test(flavor = "multi_thread")]
async fn only_built_in_calls_enter_send_and_take_transfers_and_they_pay_for_each_lane() {
    let mut world = World::start(1, Design::EverySpend).await;
    let entering = world.deposit(Form::Stubbed, 2).await;
    let (purse, gateway) = (&world.purse(), &world.gateway);
    let (crossing, Settled { next, lanes, .. }) = world.bridge(purse, 64).await;
    world.rig.ledger.set_payouts(PayoutSetting::On { daily_limit: Money::MAX }).await.unwrap();

    let send =
        Some(Send::Transfer { amount: money(7), to: lanes[1].address().clone(), lead: LEAD });
    let sending = Plan { send, ..purse.plan(&lanes[0]) };
    let cheap = Plan { reserve: money(BASE_FEE + LANE_FEE - 1), ..sending.clone() };
    let refusal = world.pay(purse, &cheap, noop()).to(gateway).await;
    assert_eq!(refusal.json()["error"]["price"], BASE_FEE + LANE_FEE, "{refusal:?}");
    let sent = world.settle(purse, &sending, &world.pay(purse, &sending, noop())).await;
    assert_eq!(sent.next.amount(), money(EACH - 7 - BASE_FEE - LANE_FEE));

    let (secret, path) = (world.secret.clone(), world.path(1));
    let standing = Standing::Deposit { secret, ticket: entering, path, epoch: 2, floor: 2 };
    let entry = purse.prover.prove_tree(&standing).unwrap();
    let funds = Funds::Entry(Entry::deposit(&world.secret, entering, money(DEPOSIT)));
    let member = purse.member.as_ref();
    let shapes = [
        (purse.plan_of(funds), Some(&entry), DEPOSIT),
        (Plan { incoming: sent.transfer, ..purse.plan(&lanes[1]) }, member, EACH + 7),
        (
            Plan { send: split(2, 2), ..purse.plan(&next) },
            member,
            next.amount().nanos() - 2 * (EACH + LANE_FEE),
        ),
    ];
    for (name, (plan, tree, credit)) in (1..).zip(shapes) {
        for call in [Call::chat("hello"), payout()] {
            let reply = world.pay_with(purse, &plan, tree, call).to(gateway).await;
            assert_eq!(reply.refusal(), "400 invalid_spend");
        }
        let filing = world.pay_with(purse, &plan, tree, pages::filing(name, b'a', 512));
        assert_eq!(
            world.settle(purse, &plan, &filing).await.next.amount(),
            money(credit - 10 * BASE_FEE)
        );
        assert_eq!(pages::page_in(&pages::read(name).to(gateway).await), (2, b'a', 512));
    }
    assert_eq!(world.rig.backend_count("calls").await, 0);

    let homed = Plan { next_home: Home::from_bytes([1; 7]), ..purse.plan(&lanes[2]) };
    let (call, keys) = (world.pay(purse, &homed, noop()), purse.keys.notes().unwrap());
    let (ticket, homes) = (ticket_in(&call.to(gateway).await), Homes::new([homed.next_home]));
    let nullifier = lanes[2].nullifier();
    let away =
        world.account().settle(&keys, lanes[2].ticket(), nullifier, &ticket, &homes).unwrap().next;
    for (call, refusal) in [(noop(), "503 root_unknown"), (payout(), "400 invalid_spend")] {
        assert_eq!(world.pay(purse, &purse.plan(&away), call).to(gateway).await.refusal(), refusal);
    }

    // Every gateway gives the whole ticket again, though not without end.
    let (other, nullifier) = (world.rig.gateway().await, crossing.spend().claim.nullifier);
    let again = crossing.to(&other).await;
    assert_eq!(again.refusal(), "409 already_spent");
    assert_eq!(ticket_in(&again), ticket_in(&world.look_up(nullifier, "epoch=2").await));
    let flood =
        || futures_util::future::join_all((0..100).map(|_| world.look_up(nullifier, "epoch=2")));
    until("splits are limited", async || flood().await.iter().any(|it| it.status == 429)).await;
    let plain = world.look_up(lanes[2].nullifier(), "epoch=2").await;
    assert_eq!(plain.ticket(), Some(ticket));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_runs_once_and_the_store_never_sees_its_refund() {
    let world = World::start(1, Design::EntriesOnly).await;
    let (purse, gateway) = (&world.purse(), &world.gateway);
    let note = world.bridge(purse, 1).await.1.lanes.remove(0);
    let plan = purse.plan(&note);
    let call = world.pay(purse, &plan, Call::chat("hello"));
    assert!(!call.spend().names_root());
    let stolen = Call::chat("another").spending(&call.spend());
    assert_eq!(stolen.to(gateway).await.refusal(), "400 invalid_spend");
    let charge = EACH - world.settle(purse, &plan, &call).await.next.amount().nanos();
    let again = world.pay(purse, &plan, Call::chat("again")).to(gateway).await;
    assert_eq!(again.refusal(), "409 already_spent");
    assert_eq!(ticket_in(&again).refund.amount, money(RESERVE - charge));
    assert_eq!(world.rig.backend_count("calls").await, 1);

    let credentials = world.rig.authority.credentials("reader", Role::Gateway).unwrap();
    let maps = LedgerClient::new(credentials.clone(), world.rig.peers.clone()).watch_map().await;
    let config =
        quietmeter_store_client::Config { credentials, maps, store_key: store_key(&SEEDS[1]) };
    let store = StoreClient::start(config).unwrap();
    let found =
        eventually("it is read", async || store.look_up(note.nullifier(), 2..=2).await.ok());
    let LookUp::Settled(stored) = found.await else { panic!("it is settled") };
    assert!(stored.refund.amount > Money::LARGEST_DEPOSIT);
}

#[tokio::test(flavor = "multi_thread")]
async fn notes_and_returned_payouts_cross_a_switch_once_through_their_gate() {
    let mut world = World::start(2, Design::EverySpend).await;
    let mut old = world.purse();
    let lanes = world.bridge(&old, 4).await.1.lanes;
    world.rig.ledger.set_payouts(PayoutSetting::On { daily_limit: Money::MAX }).await.unwrap();
    let mut vouchers = Vec::new();
    for lane in &lanes[..3] {
        let reply = world.pay(&old, &old.payout(lane), payout()).to(&world.gateway).await;
        vouchers.push(serde_json::from_str::<PayoutReply>(&reply.body).expect(&reply.body).voucher);
        assert_eq!(world.look_up(lane.nullifier(), "epoch=2").await.refusal(), "409 paid_out");
    }
    world.rig.ledger.redeem(vouchers[0].clone()).await.unwrap().unwrap();
    world.rig.ledger.void(vouchers[1].clone(), IfExpired::Refuse).await.unwrap().unwrap();
    let voided = world.look_up(lanes[1].nullifier(), "epoch=2").await;

    world.switch(2).await;
    old.scene.epoch = 3;
    let late = world.pay(&old, &old.plan(&lanes[3]), Call::chat("late")).to(&world.gateway).await;
    assert_eq!(late.refusal(), "410 generation_ended");
    let (keys, mut returned) = (old.keys.notes().unwrap(), Vec::new());
    for (lane, amount) in lanes.iter().zip([0, EACH, EACH]) {
        let reply = world.look_up(lane.nullifier(), "epoch=2").await;
        let RefundReply { refund_ticket, proved_in, .. } =
            serde_json::from_str(&reply.body).unwrap();
        let (ticket, homes) = (lane.ticket(), Homes::default());
        let read = world.account().settle_returned(
            &keys,
            ticket,
            lane.nullifier(),
            &refund_ticket,
            &homes,
            proved_in.unwrap(),
        );
        returned.push(read.unwrap().next);
        assert_eq!(returned.last().unwrap().amount(), money(amount));
    }
    assert_eq!(world.look_up(lanes[1].nullifier(), "epoch=2").await.ticket(), voided.ticket());

    let (gate, sent) = (world.tickets[0].gate(3).unwrap(), money(RESERVE));
    let to = Address::of_entry(&world.secret, gate);
    let plan = Plan {
        send: Some(Send::Transfer { amount: sent, to, lead: LEAD }),
        ..old.plan(&returned[2])
    };
    let Settled { next, transfer, .. } =
        world.settle(&old, &plan, &world.pay(&old, &plan, noop())).await;
    assert_eq!(next.born(), 2);

    let new = world.purse();
    let (tree, funds) = (world.crossing(&new, sent, None), Entry::gate(&world.secret, gate, sent));
    let plan =
        Plan { incoming: transfer, reserve: money(BASE_FEE), ..new.plan_of(Funds::Entry(funds)) };
    let cross = || world.pay_with(&new, &plan, Some(&tree), Call::post(BRIDGE_PATH, ""));
    let note = world.settle(&new, &plan, &cross()).await.next;
    assert_eq!(note.amount(), money(RESERVE - BASE_FEE));
    assert_eq!(cross().to(&world.gateway).await.refusal(), "409 already_spent");
    let plan = Plan { reserve: note.amount(), ..new.plan(&note) };
    world.settle(&new, &plan, &world.pay(&new, &plan, Call::chat("hello"))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_room_is_spent_once_and_only_on_the_bridge() {
    let mut world = World::start(2, Design::EverySpend).await;
    let mut old = world.purse();
    let lanes = world.bridge(&old, 2).await.1.lanes;
    world.switch(2).await;
    old.scene.epoch = 3;
    let new = world.purse();
    let part = async |funds, lane: &Note, to: &Address, left: u64| {
        let send = Send::Transfer { amount: money(RESERVE), to: to.clone(), lead: Lead::ROOM };
        let plan = Plan { send: Some(send), ..old.plan(lane) };
        let incoming = world.settle(&old, &plan, &world.pay(&old, &plan, noop())).await.transfer;
        let send = Send::Room { left: money(left), ticket: TicketId::first(3, 64) };
        Plan { incoming, send: Some(send), ..new.plan_of(funds) }
    };
    let gate = Entry::gate(&world.secret, world.tickets[0].gate(3).unwrap(), money(DEPOSIT));
    let plan =
        part(Funds::Entry(gate.clone()), &lanes[0], &gate.address(), DEPOSIT - RESERVE).await;
    let (tree, bridge) =
        (world.crossing(&new, money(DEPOSIT), None), || Call::post(BRIDGE_PATH, ""));
    let room = world
        .settle(&new, &plan, &world.pay_with(&new, &plan, Some(&tree), bridge()))
        .await
        .room
        .unwrap();

    let as_credit = world.pay(&new, &new.plan(&room), Call::chat("for nothing"));
    assert_eq!(as_credit.to(&world.gateway).await.refusal(), "400 invalid_spend");
    let plan =
        part(Funds::Note(room.clone()), &lanes[1], room.address(), DEPOSIT - 2 * RESERVE).await;
    for astray in [noop(), pages::filing(1, b'a', 512), Call::chat("hello")] {
        let reply = world.pay(&new, &plan, astray).to(&world.gateway).await;
        assert_eq!(reply.refusal(), "400 invalid_spend");
    }
    let Settled { next, room, .. } =
        world.settle(&new, &plan, &world.pay(&new, &plan, bridge())).await;
    let expected = [RESERVE - BASE_FEE - LANE_FEE, DEPOSIT - 2 * RESERVE].map(money);
    assert_eq!([next.amount(), room.unwrap().amount()], expected);
    let again = world.pay(&new, &plan, bridge()).to(&world.gateway).await;
    assert_eq!(again.refusal(), "409 already_spent");
}
