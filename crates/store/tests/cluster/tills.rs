//! S27 beside the last release, which knows no tills.

use quietmeter_protocol::{Claim, Money};
use quietmeter_store_core::{
    Accepted, Ballot, Locator, Question, ReplicaAnswer, Reply, Request, TILLS_SINCE, Terms, Till,
};
use quietmeter_store_link::wire::{Frame, PROTOCOL};
use quietmeter_testkit::until;
use quietmeter_transport::{Endpoint, Protocol, Role, connect, serve};
use tokio::net::TcpListener;

use crate::support::calls::{History, fresh_claim, money};
use crate::support::{Cluster, Plan};

const OLD: Protocol = Protocol { version: TILLS_SINCE - 1, ..PROTOCOL };

/// What the first node answers a gateway that speaks `protocol`.
async fn ask(
    cluster: &Cluster,
    protocol: Protocol,
    claim: &Claim,
    question: Question,
) -> ReplicaAnswer {
    let spec = cluster.stores[0].spec.clone();
    let endpoint = Endpoint { name: spec.name, role: Role::Store, address: spec.address };
    let credentials = cluster.credentials("gateway", Role::Gateway);
    let mut link = connect(&credentials, &endpoint, protocol).await.unwrap();
    let slot = Locator::new(&[2; 32]).slot(&claim.nullifier, cluster.maps.borrow().layout());
    link.sender.send(&Frame::Message(Request::Ask { tag: 1, slot, question })).unwrap();
    loop {
        match link.receiver.receive().await.unwrap() {
            Frame::Message(Reply { answer, .. }) => return answer,
            frame => assert!(link.version >= TILLS_SINCE, "it cannot read {frame:?}"),
        }
    }
}

#[tokio::test]
async fn records_keep_their_charges_only_beside_a_node_of_the_last_release() {
    charges_wait_for_the_last_of(3).await;
}

#[tokio::test]
async fn so_do_those_of_other_shards_where_it_could_be_given_a_seat() {
    charges_wait_for_the_last_of(4).await;
}

/// It pays only in shards of the first three nodes.
async fn charges_wait_for_the_last_of(stores: usize) {
    let (mut cluster, last) =
        (Cluster::start(Plan { stores, ..Plan::default() }).await, stores - 1);
    cluster.stop_store(last).await;
    let listener = TcpListener::bind(&cluster.stores[last].spec.address).await.unwrap();
    let credentials = cluster.credentials(&cluster.stores[last].spec.name, Role::Store);
    let stand_in = tokio::spawn(serve(listener, credentials, OLD, |mut link| async move {
        _ = link.receiver.receive::<()>().await;
    }));
    let (gateway, mut history) = (cluster.gateway().await, History::default());
    let mut keeps_charge = async |cluster: &Cluster| {
        let map = cluster.maps.borrow().clone();
        let is_on_first_three = |claim: &Claim| {
            let slot = Locator::new(&[2; 32]).slot(&claim.nullifier, map.layout());
            map.shard(slot.shard).unwrap().nodes().all(|node| node.0 < 3)
        };
        let claim = (0..1000).map(|_| fresh_claim(1)).find(is_on_first_three).unwrap();
        history.pay(&gateway, claim).await;
        let mut kept = None;
        until("the node has filed it", async || {
            let answer = ask(cluster, OLD, &claim, Question::LookUp(1..=1)).await;
            if let ReplicaAnswer::Decided(filed) = answer {
                kept = Some(filed.charge);
            }
            kept.is_some()
        })
        .await;
        kept > Some(Money::ZERO)
    };
    until("a record keeps its charge", async || keeps_charge(&cluster).await).await;

    stand_in.abort();
    _ = stand_in.await;
    cluster.start_store(last);
    until("a charge goes to a till", async || !keeps_charge(&cluster).await).await;
    history.check_audit(&cluster).await;
}

#[tokio::test]
async fn a_gateway_of_the_last_release_cannot_decide_a_spend_without_its_posting() {
    let (cluster, claim) = (Cluster::start(Plan::default()).await, fresh_claim(1));
    let terms = Terms::from(&claim);
    let settlement = terms.charged(money(7)).posted(Till::default(), 0);
    let accepted = Accepted { ballot: Ballot::default(), settlement: settlement.clone() };
    let accept = Question::Accept { terms: terms.clone(), accepted };
    assert_eq!(ask(&cluster, PROTOCOL, &claim, accept).await, ReplicaAnswer::Yes);
    let prepare =
        Question::Prepare { ballot: Ballot { round: 99, draw: 0 }, terms, finishing: true };
    // A sweep may have come between.
    let allowed = [ReplicaAnswer::NotVoting, ReplicaAnswer::Decided(settlement.filed())];
    assert!(allowed.contains(&ask(&cluster, OLD, &claim, prepare).await));
}
