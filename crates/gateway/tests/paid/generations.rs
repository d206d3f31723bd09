//! Gateways through a switch. Proofs are forged, so only the gateway's own rules stand in the way.

use std::sync::Arc;

use futures_util::future::join_all;
use quietmeter_gateway::Generations;
use quietmeter_meter::dialect::mcp;
use quietmeter_meter::{PriceTable, SAMPLE_PRICES};
use quietmeter_protocol::api::{BRIDGE_PATH, BUILT_IN_PATH, REFUNDS_PATH};
use quietmeter_protocol::*;
use quietmeter_scheme::{Design, Forge, PublicKeys, Recipe, Trapdoor, refund_key};
use quietmeter_testkit::{eventually, until};
use tokio::io::AsyncWriteExt;

use crate::client::{Call, Reply, read_until};
use crate::pages;
use crate::rig::{Node, PROVING_KEY, Rig, SEED, Throwaway, soon};
use crate::script::{STREAM_HEAD, scripted};

const SEEDS: [[u8; 32]; 3] = [SEED, [8; 32], [9; 32]];

/// A rig in which generation 1 is announced. Its switch is in epoch 2.
struct Switching {
    rig: Rig,
    notices: Notices,
    spend: Box<dyn Forge>,
    /// Only Groth16's can be forged. `notes.rs` has real crossings.
    bridge: Option<Box<dyn Forge>>,
}

impl Switching {
    async fn start(seeds: usize) -> (Self, Node) {
        let (rig, gateway) = Rig::start().await;
        let switching = Self::announce(rig, &[Scheme::Notes]);
        switching.give(seeds);
        let is_served = async || {
            Call::get(api::NOTICES_PATH).to(&gateway).await.body.as_bytes()
                == switching.notices.to_bytes()
        };
        until("the gateway has passed the notices to the ledger", is_served).await;
        (switching, gateway)
    }

    /// In epoch 3, which is the first of notes. Generations 0 and 1 had Groth16.
    async fn after_groth16() -> (Self, Node) {
        let mut at = Self::announce(Rig::before_notes().await, &[Scheme::Groth16, Scheme::Notes]);
        at.give(3);
        at.rig.ledger.offer_notices(at.notices.chain()).await.unwrap();
        for generation in [1, 2] {
            at.rig.ledger.switch(generation, true).await.unwrap();
        }
        at.rig.head = at.rig.ledger.head().await.unwrap();
        let gateway = at.rig.gateway().await;
        (at, gateway)
    }

    /// The `schemes` are of generation 1 on.
    fn announce(rig: Rig, schemes: &[Scheme]) -> Self {
        let (deployment, key) = (&rig.deployment, HeadKey::from_seed(&[9; 32]));
        let first = Notices::begin(deployment, &HeadKey::from_seed(&SEED), key.public(), [0; 32]);
        let (mut notices, mut setups) = (first.unwrap(), Vec::new());
        for (&scheme, &seed) in schemes.iter().zip(&SEEDS[1..]) {
            let spend = Throwaway::new(scheme, seed);
            let bridge = (scheme == Scheme::Groth16).then(|| Throwaway::new(scheme, seed));
            let real_bridge = || {
                let lookbacks = deployment.lookbacks.clone();
                let recipe = Recipe { scheme, design: Design::EverySpend, lookbacks };
                let before = PublicKeys::of(deployment, &notices, notices.announced()).unwrap();
                recipe
                    .set_up_bridge(&Trapdoor::random(), (before.scheme, before.refund_key))
                    .unwrap()
                    .1
            };
            let keys = Keys {
                scheme,
                refund_key: refund_key(scheme, &seed).unwrap(),
                voucher_key: [0; 32],
                spend: spend.setup.clone(),
                bridge: bridge.as_ref().map_or_else(real_bridge, |it| it.setup.clone()),
            };
            notices = notices.announce(deployment, &key, keys).unwrap();
            setups.push((spend, bridge));
        }
        let (spend, bridge) = setups.remove(0);
        let public = || PublicKeys::of(deployment, &notices, 1).unwrap();
        let (spend, bridge) = (spend.forger(public()), bridge.map(|it| it.forger(public())));
        Self { rig, notices, spend, bridge }
    }

    fn give(&self, seeds: usize) {
        let seeds = SEEDS[..seeds].iter().map(|seed| (*seed).into()).collect();
        let (notices, proving_keys) = (self.notices.clone(), Default::default());
        let read_key = self.rig.generations.borrow().read_key.clone();
        self.rig.generations.send_replace(Arc::new(Generations {
            notices,
            seeds,
            proving_keys,
            read_key,
        }));
    }

    async fn switch(&mut self, gateways: &[&Node]) {
        self.rig.ledger.switch(1, true).await.unwrap();
        self.rig.head = self.rig.ledger.head().await.unwrap();
        for gateway in gateways {
            let has_heard = async || {
                look_up(gateway, &self.rig.claim(), "epoch=2&generation=0").await.status == 404
            };
            until("the gateway has heard", has_heard).await;
        }
    }

    /// A fresh claim that is filed under the present epoch.
    fn claim(&self, floor: Epoch) -> Claim {
        Claim { floor, ..self.rig.claim() }
    }

    /// `call`, with a proof under the key of `forger` that names the epoch `named`.
    fn pay(&self, call: Call, claim: Claim, forger: &dyn Forge, named: Epoch) -> Call {
        let id = self.rig.deployment.id();
        let digest = request_digest(&id, call.method, &call.target, [b""; 3], call.body.as_bytes());
        call.spending(&self.rig.forge(forger, digest, claim, named))
    }

    /// The generation whose key signed the reply's ticket, and the epoch that it names.
    fn signed(&self, reply: &Reply) -> (Generation, Epoch) {
        let ticket = reply.ticket().unwrap_or_else(|| panic!("no ticket in {reply:?}"));
        let signs = |generation: &Generation| {
            let keys = PublicKeys::of(&self.rig.deployment, &self.notices, *generation).unwrap();
            keys.checker().unwrap().check(&ticket).is_ok()
        };
        ((0..2).find(signs).expect("some key signed it"), ticket.refund.epoch)
    }
}

/// A rig whose generation 0 had Groth16.
pub async fn after_groth16() -> (Rig, Node) {
    let (at, gateway) = Switching::after_groth16().await;
    (at.rig, gateway)
}

impl Rig {
    pub fn pay_in_generation_0(&self, call: Call) -> Call {
        let spend = self.prove_in_generation_0(&call, Claim { floor: 0, ..self.claim() });
        call.spending(&spend)
    }

    pub fn prove_in_generation_0(&self, call: &Call, claim: Claim) -> Spend {
        let id = self.deployment.id();
        let digest = request_digest(&id, call.method, &call.target, [b""; 3], call.body.as_bytes());
        self.forge(&*self.forger, digest, claim, 1)
    }
}

async fn look_up(gateway: &Node, claim: &Claim, query: &str) -> Reply {
    Call::get(&format!("{REFUNDS_PATH}{}?{query}", claim.nullifier.0)).to(gateway).await
}

/// Sends `call` until it is not told to try again.
async fn settled(call: &Call, gateway: &Node) -> Reply {
    let is_final = |reply: &Reply| !reply.headers.contains_key("retry-after");
    eventually("a final answer", async || Some(call.to(gateway).await).filter(is_final)).await
}

fn noop() -> Call {
    Call::post(BUILT_IN_PATH, "")
}

fn bridge() -> Call {
    Call::post(BRIDGE_PATH, "")
}

#[tokio::test]
async fn an_ended_generation_buys_nothing_and_what_it_had_bought_keeps_its_ticket() {
    let (mut at, gateway) = Switching::start(2).await;
    let (served, unsent) = (at.rig.pay(Call::chat("served")), at.rig.pay(Call::chat("unsent")));
    let ticket = served.to(&gateway).await.ticket().unwrap();
    let running = at.rig.pay(Call::model(crate::client::CHAT, "[sim tokens=30 pace=100ms]", true));
    let stream = running.begin(&gateway).await;
    at.switch(&[&gateway]).await;

    assert_eq!(unsent.to(&gateway).await.refusal(), "410 generation_ended");
    for named in [1, 2] {
        let later = at.pay(Call::chat("later"), at.claim(1), &*at.rig.forger, named);
        assert_eq!(later.to(&gateway).await.refusal(), "410 generation_ended");
    }
    assert_eq!(at.rig.backend_count("calls").await, 2);
    assert_eq!(served.to(&gateway).await.ticket(), Some(ticket));
    drop(stream);
    assert_eq!(at.signed(&at.rig.refund(&gateway, &running).await), (0, 1));
}

/// A route, a key, a floor, the epoch in the proof, and what the ticket is signed as.
type Taken = (&'static str, &'static str, Epoch, Epoch, (Generation, Epoch));

/// Offers every spend that `is_forged` by its floor and its epoch.
async fn taken(
    at: &Switching,
    gateway: &Node,
    is_forged: fn(&(Epoch, Epoch)) -> bool,
) -> Vec<Taken> {
    let mut taken = Vec::new();
    for (route, call) in [("call", Call::chat("hello")), ("noop", noop()), ("bridge", bridge())] {
        let bridge = at.bridge.as_deref().map(|it| ("bridge", it));
        for (key, forger) in
            [("old", &*at.rig.forger), ("new", &*at.spend)].into_iter().chain(bridge)
        {
            for (floor, named) in
                (0..=2).flat_map(|floor| [(floor, 1), (floor, 2)]).filter(is_forged)
            {
                let paid = at.pay(call.clone(), at.claim(floor), forger, named);
                let reply = settled(&paid, gateway).await;
                if reply.status == 200 {
                    assert_eq!(paid.to(gateway).await.ticket(), reply.ticket());
                    taken.push((route, key, floor, named, at.signed(&reply)));
                }
            }
        }
    }
    taken
}

#[tokio::test]
async fn each_floor_and_route_takes_one_key_and_one_epoch_and_is_signed_by_its_own_generation() {
    let (mut at, gateway) = Switching::start(2).await;
    at.switch(&[&gateway]).await;
    let expected = [
        ("call", "new", 2, 2, (1, 2)),
        ("noop", "old", 0, 1, (0, 1)),
        ("noop", "old", 1, 1, (0, 1)),
        ("noop", "new", 2, 2, (1, 2)),
    ];
    // A forged note has no epoch to name but its own.
    assert_eq!(taken(&at, &gateway, |(floor, named)| named == floor.max(&1)).await, expected);
}

#[tokio::test]
async fn so_do_those_of_groth16_which_buy_no_call() {
    let (at, gateway) = Switching::after_groth16().await;
    let expected = [
        ("noop", "old", 0, 1, (0, 1)),
        ("noop", "new", 2, 2, (1, 2)),
        ("bridge", "bridge", 2, 2, (1, 2)),
    ];
    assert_eq!(taken(&at, &gateway, |_| true).await, expected);
}

#[tokio::test]
async fn a_look_up_searches_one_generation_and_no_epoch_that_is_still_to_come() {
    let (mut at, gateway) = Switching::start(2).await;
    assert_eq!(look_up(&gateway, &at.claim(0), "epoch=2").await.refusal(), "503 root_unknown");
    at.switch(&[&gateway]).await;
    let [old, new] = [1, 2].map(|floor| at.claim(floor));
    settled(&at.pay(noop(), old, &*at.rig.forger, 1), &gateway).await;
    let spent = at.pay(noop(), new, &*at.spend, 2);
    settled(&spent, &gateway).await;
    for (query, finds_old) in [
        ("epoch=2", false),
        ("epoch=2&from=1", true),
        ("epoch=2&generation=0", true),
        ("epoch=2&from=1&generation=1", false),
    ] {
        let (found, missed) = if finds_old { (old, new) } else { (new, old) };
        let expected = if finds_old { (0, 1) } else { (1, 2) };
        assert_eq!(at.signed(&look_up(&gateway, &found, query).await), expected, "{query}");
        assert_eq!(look_up(&gateway, &missed, query).await.refusal(), "404 not_spent", "{query}");
    }
    assert_eq!(look_up(&gateway, &new, "epoch=2&generation=2").await.refusal(), "503 root_unknown");

    // A final refusal is given only if the spend's own generation has no record of it.
    let unpriced = at.pay(Call::post("/v1/unknown", ""), new, &*at.spend, 2);
    assert_eq!(unpriced.to(&gateway).await.refusal(), "409 already_spent");
}

#[tokio::test]
async fn a_gate_that_is_offered_under_both_statements_at_once_is_accepted_once() {
    let (at, one) = Switching::after_groth16().await;
    let other = at.rig.gateway().await;
    let race = async |_| {
        let claim = at.claim(2);
        let crossing = at.pay(bridge(), claim, at.bridge.as_deref().unwrap(), 2);
        let spending = at.pay(noop(), Claim { salt: !claim.salt, ..claim }, &*at.spend, 2);
        let offers =
            [(&crossing, &one), (&spending, &one), (&crossing, &other), (&spending, &other)];
        let replies = join_all(offers.map(|(call, gateway)| settled(call, gateway))).await;
        assert!(replies.iter().filter(|reply| reply.status == 200).count() <= 1);
        assert_eq!(at.signed(&replies[0]), (1, 2));
        assert!(replies.iter().all(|reply| reply.ticket() == replies[0].ticket()));
    };
    join_all((0..24).map(race)).await;
}

#[tokio::test]
async fn a_gateway_that_lacks_the_seed_asks_for_a_retry_until_it_is_given_it() {
    let (mut at, gateway) = Switching::start(1).await;
    at.switch(&[&gateway]).await;
    let (claim, old) = (at.claim(2), at.pay(noop(), at.claim(1), &*at.rig.forger, 1));
    let call = at.pay(Call::chat("hello"), claim, &*at.spend, 2);
    assert_eq!(call.to(&gateway).await.refusal(), "503 root_unknown");
    assert_eq!(look_up(&gateway, &claim, "epoch=2").await.refusal(), "503 root_unknown");
    assert_eq!(at.signed(&old.to(&gateway).await), (0, 1));
    at.give(2);
    assert_eq!(at.signed(&settled(&call, &gateway).await), (1, 2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proving_key_that_is_not_kept_is_read_for_whoever_asks() {
    let (_switching, gateway) = Switching::start(1).await;
    let ask =
        async |number| Call::get(&api::key_path(number, Statement::Bridge)).to(&gateway).await;
    assert_eq!(ask(1).await.body.as_bytes(), PROVING_KEY);
    assert_eq!(ask(2).await.refusal(), "503 root_unknown");
}

#[tokio::test]
async fn a_switch_frees_no_name_and_an_ended_generation_files_only_so_many_bytes() {
    let (mut at, gateway) = Switching::start(2).await;
    assert_eq!(at.rig.pay(pages::filing(1, b'a', 512)).to(&gateway).await.status, 200);
    at.switch(&[&gateway]).await;
    let rival = at.pay(pages::filing(1, b'b', 512), at.claim(2), &*at.spend, 2);
    assert_eq!(settled(&rival, &gateway).await.json()["outcome"], "taken");
    assert_eq!(pages::page_in(&pages::read(1).to(&gateway).await), (1, b'a', 512));

    let (began, mut filed) = (std::time::Instant::now(), 0);
    for name in 2..40 {
        let old = at.pay(pages::filing(name, b'c', 65_536), at.claim(1), &*at.rig.forger, 1);
        match old.to(&gateway).await {
            reply if reply.status == 200 => {
                filed += 1;
                assert_eq!(old.to(&gateway).await.ticket(), reply.ticket());
            }
            reply => assert_eq!(reply.refusal(), "429 rate_limited"),
        }
    }
    assert!(filed <= 2 + began.elapsed().as_secs() / 2, "{filed}");
    assert_eq!(pages::page_in(&pages::read(2).to(&gateway).await), (2, b'c', 65_536));
}

#[tokio::test]
async fn a_switch_settles_a_running_tool_unless_its_wallet_crosses_in_parts() {
    let (mut at, _other) = Switching::start(2).await;
    let route = "[[routes]]\npath = '/mcp'\napi = 'mcp'\ntools = { slow = '$0.001' }";
    let prices = PriceTable::from_toml(&format!("{SAMPLE_PRICES}\n{route}")).unwrap();
    at.rig.prices.send_replace(prices.into());
    let (gateway, server) = scripted(&at.rig).await;
    let (mut running, progress) = (Vec::new(), "data: {\"method\":\"notifications/progress\"}\n\n");
    for listed in [Some((mcp::IN_PARTS, &b"1"[..])), None] {
        let body = r#"{"id":1,"method":"tools/call","params":{"name":"slow"}}"#;
        let id = at.rig.deployment.id();
        let digest = request_digest_with(&id, "POST", "/mcp", [&[]; 3], body.as_bytes(), listed);
        let call = Call::post("/mcp", body).with("te", "trailers");
        let call = listed.iter().fold(call, |call, it| call.with(it.0, "1"));
        let call = call.spending(&at.rig.prove_digest(digest, at.rig.claim()));
        let open = tokio::join!(soon(call.begin(&gateway)), async {
            let mut socket = soon(server.accept()).await.unwrap().0;
            assert!(!read_until(&mut socket, "}}").await.contains(mcp::IN_PARTS));
            socket.write_all([STREAM_HEAD, progress].concat().as_bytes()).await.unwrap();
            socket
        });
        running.push((call, open));
    }
    at.switch(&[&gateway]).await;
    assert!(at.rig.charge(&at.rig.refund(&gateway, &running[1].0).await) > 1_000_000);
    let in_parts = look_up(&gateway, &running[0].0.spend().claim, "epoch=1").await;
    assert!(in_parts.refusal().ends_with("in_progress"), "{in_parts:?}");
}
