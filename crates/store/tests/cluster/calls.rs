//! Claims, settlements, rights and outages.

use std::time::Duration;

use quietmeter_protocol::{Money, Refund};
use quietmeter_shardmap::{Layout, ShardId};
use quietmeter_store_client::{ClaimOutcome, LookUp, Unavailable};
use quietmeter_store_core::{
    Accepted, Ballot, Locator, Question, ReplicaAnswer, Reply, Request, Terms,
};
use quietmeter_store_link::wire::{Frame, PROTOCOL};
use quietmeter_testkit::{eventually, until};
use quietmeter_transport::{Endpoint, Role, connect};

use crate::support::calls::{Load, fresh_claim, money, pay_many, win};
use crate::support::{Cluster, Plan};

#[tokio::test]
async fn calls_to_near_and_far_replicas_are_each_settled_once() {
    let round_trips = [0, 70, 120].map(Duration::from_millis).to_vec();
    let cluster = Cluster::start(Plan { round_trips, ..Plan::default() }).await;
    pay_many(&cluster.gateway().await, 200, 1).await.check(&cluster).await;
}

#[tokio::test]
async fn a_spend_runs_once_and_any_gateway_returns_its_refund() {
    let cluster = Cluster::start(Plan::default()).await;
    let (first, second) = (cluster.gateway().await, cluster.gateway().await);
    let claim = fresh_claim(1);
    assert_eq!(second.look_up(claim.nullifier, 0..=1).await, Ok(LookUp::NotFound));

    let claimed = win(&first, claim).await;
    assert!(matches!(second.claim(claim).await, Ok(ClaimOutcome::InProgress)));
    assert_eq!(second.look_up(claim.nullifier, 0..=1).await, Ok(LookUp::InProgress));
    assert_eq!(cluster.audit().await.open_claims, 1);

    let refund = claimed.settle(money(300)).await.unwrap();
    assert_eq!(Some(refund.refund), Refund::after(&claim, money(300)));
    assert!(matches!(second.claim(claim).await, Ok(ClaimOutcome::Settled(same)) if same == refund));
    let audit = cluster.audit().await;
    assert_eq!((audit.charged(), audit.open_claims), (300, 0));
}

#[tokio::test]
async fn of_two_gateways_that_race_exactly_one_wins() {
    let cluster = Cluster::start(Plan::default()).await;
    let gateways = [cluster.gateway().await, cluster.gateway().await];
    for _ in 0..20 {
        let claims: Vec<_> = (0..50).map(|_| fresh_claim(1)).collect();
        let [left, right] = gateways.each_ref().map(|gateway| gateway.claim_all(claims.clone()));
        for (left, right) in left.into_iter().zip(right) {
            match (left.await.unwrap(), right.await.unwrap()) {
                (ClaimOutcome::Won(claimed), ClaimOutcome::InProgress)
                | (ClaimOutcome::InProgress, ClaimOutcome::Won(claimed)) => {
                    drop(claimed.settle(money(1)));
                }
                other => panic!("a race ended in {other:?}"),
            }
        }
    }
    for gateway in gateways {
        gateway.drain().await;
    }
    assert_eq!(cluster.audit().await.charged(), 1000);
}

#[tokio::test]
async fn one_node_down_refuses_nothing_and_two_refuse_everything() {
    let mut cluster = Cluster::start(Plan::default()).await;
    let gateway = cluster.gateway().await;
    let load = Load::start(&gateway);
    let mut history = pay_many(&gateway, 300, 1).await;
    cluster.stop_store(0).await;
    history.absorb(pay_many(&gateway, 300, 1).await);
    history.absorb(load.finish().await);
    assert_eq!(history.refusals, 0);
    history.check(&cluster).await;

    cluster.stop_store(1).await;
    let refused = fresh_claim(1);
    assert!(matches!(gateway.claim(refused).await, Err(Unavailable::NoMajority)));
    assert_eq!(gateway.look_up(refused.nullifier, 0..=1).await, Err(Unavailable::NoMajority));

    (0..2).for_each(|index| cluster.start_store(index));
    cluster.until_caught_up().await;
    history.pay(&gateway, refused).await;
    history.check(&cluster).await;
}

#[tokio::test]
async fn calls_go_on_while_the_ledger_is_down() {
    let mut cluster = Cluster::start(Plan::default()).await;
    let gateway = cluster.gateway().await;
    cluster.stop_ledger().await;
    let load = Load::start(&gateway);
    // An orphan is refunded only after its lease, by when every wait for the ledger has run out.
    let orphan = fresh_claim(1);
    drop(win(&gateway, orphan).await);
    let look_up = async || gateway.look_up(orphan.nullifier, 0..=1).await;
    let refund = eventually("the orphan is refunded", async || match look_up().await {
        Ok(LookUp::Settled(refund)) => Some(refund),
        _ => None,
    });
    let refund = refund.await;
    let mut history = load.finish().await;
    history.settled.push((orphan, refund));
    assert_eq!(history.refusals, 0);
    assert!((0..3).all(|index| cluster.is_ready(index)));
    history.check(&cluster).await;
}

#[tokio::test]
async fn the_sweep_refunds_an_orphan_and_spares_a_running_call() {
    let mut cluster = Cluster::start(Plan::default()).await;
    let gateway = cluster.gateway().await;
    let (orphan, long) = (fresh_claim(1), fresh_claim(1));
    let running = win(&gateway, long).await;
    // A restarted replica knows of running calls only from their gateway.
    for index in 0..3 {
        cluster.stop_store(index).await;
        cluster.start_store(index);
        cluster.until_caught_up().await;
    }
    drop(win(&cluster.gateway().await, orphan).await);

    until("the orphan is settled unasked", async || !cluster.audit().await.epochs.is_empty()).await;
    assert_eq!(cluster.audit().await.open_claims, 1);
    let full = Refund::after(&orphan, Money::ZERO).unwrap().into();
    assert_eq!(gateway.look_up(orphan.nullifier, 1..=1).await, Ok(LookUp::Settled(full)));
    assert_eq!(
        running.settle(money(7)).await.ok().map(|it| it.refund),
        Refund::after(&long, money(7))
    );
}

#[tokio::test]
async fn a_flood_is_refused_as_overload_and_settling_goes_on() {
    let cluster = Cluster::start(Plan::default()).await;
    let gateway = cluster.gateway().await;
    let running = win(&gateway, fresh_claim(1)).await;
    let flood = gateway.claim_all((0..20_000).map(|_| fresh_claim(1)));
    assert_eq!(running.settle(money(5)).await.unwrap().refund.amount, money(999_995));
    let last = flood.into_iter().next_back().unwrap();
    assert!(matches!(last.await, Err(Unavailable::Overloaded)));
}

#[tokio::test]
async fn a_certificate_gives_only_its_roles_rights() {
    let cluster = Cluster::start(Plan::default()).await;
    let claim = fresh_claim(1);
    let slot = Locator::new(&[0; 32]).slot(&claim.nullifier, Layout::of(1));
    let write = Request::Ask { tag: 1, slot, question: Question::Claim((&claim).into()) };
    let audit = Request::Audit { tag: 2, shard: ShardId(0) };
    let address = cluster.stores[0].spec.address.clone();
    let endpoint = Endpoint { name: "store-0".into(), role: Role::Store, address };

    for (role, request, allowed) in [
        (Role::Operator, &audit, true),
        (Role::Operator, &write, false),
        (Role::Gateway, &write, true),
        (Role::Gateway, &audit, false),
        (Role::Billing, &write, false),
        (Role::Billing, &audit, false),
        (Role::Ledger, &write, false),
        (Role::Store, &write, false),
    ] {
        // A store's name must not make a store of another role.
        let credentials = cluster.credentials("store-1", role);
        let mut link = connect(&credentials, &endpoint, PROTOCOL).await.unwrap();
        link.sender.send(&Frame::Message(request)).unwrap();
        let answer = link.receiver.receive::<Frame<Reply>>().await;
        assert_eq!(answer.is_ok(), allowed, "{role} sent {request:?}");
    }
}

#[tokio::test]
async fn a_replica_takes_nothing_from_more_than_one_epoch_past_the_ledger_s() {
    let cluster = Cluster::start(Plan::default()).await;
    let (gateway, epoch) = (cluster.gateway().await, cluster.ledger.head().await.unwrap().epoch);
    win(&gateway, fresh_claim(epoch + 1)).await;
    let address = cluster.stores[0].spec.address.clone();
    let endpoint = Endpoint { name: "store-0".into(), role: Role::Store, address };
    let thief = cluster.credentials("thief", Role::Gateway);
    let mut link = connect(&thief, &endpoint, PROTOCOL).await.unwrap();

    let claim = fresh_claim(epoch);
    let slot = Locator::new(&[0; 32]).slot(&claim.nullifier, Layout::of(1));
    let (terms, ballot) = (Terms::from(&claim), Ballot { round: 1, draw: 1 });
    let ahead = Terms { epoch: epoch + 2, ..terms.clone() };
    let settlement = ahead.charged(money(1));
    link.sender
        .send(&Frame::Message(Request::Decided { slot, settlement: settlement.clone() }))
        .unwrap();
    for (question, expected) in [
        (Question::Claim(ahead.clone()), ReplicaAnswer::NotVoting),
        (Question::Claim(Terms { floor: epoch + 2, ..terms.clone() }), ReplicaAnswer::NotVoting),
        (Question::Prepare { ballot, terms: ahead, finishing: true }, ReplicaAnswer::NotVoting),
        (
            Question::Accept { terms: terms.clone(), accepted: Accepted { ballot, settlement } },
            ReplicaAnswer::NotVoting,
        ),
        (Question::LookUp(epoch..=epoch + 2), ReplicaAnswer::Nothing),
        (Question::Claim(terms), ReplicaAnswer::Yes),
    ] {
        link.sender.send(&Frame::Message(Request::Ask { tag: 1, slot, question })).unwrap();
        let answer = loop {
            if let Frame::Message(Reply { answer, .. }) = link.receiver.receive().await.unwrap() {
                break answer;
            }
        };
        assert_eq!(answer, expected);
    }
}
