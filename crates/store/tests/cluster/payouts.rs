//! A payout's flag: who can set it, where it is counted, and who is shown it (W1, W5).

use quietmeter_protocol::Claim;
use quietmeter_store_client::{ClaimOutcome, LookUp, StoreClient};
use quietmeter_store_link::wire::PROTOCOL;
use quietmeter_transport::{Endpoint, Protocol, Role, connect};

use crate::support::calls::{fresh_claim, money, win};
use crate::support::{Cluster, Plan};

async fn pay_out(gateway: &StoreClient, claim: Claim) -> LookUp {
    gateway.pay_out(claim).await.unwrap()
}

#[tokio::test]
async fn a_ticket_is_served_or_paid_out_and_the_audit_keeps_them_apart() {
    let mut cluster = Cluster::start(Plan::default()).await;
    let (gateway, [served, cashed]) = (cluster.gateway().await, [1, 1].map(fresh_claim));
    let running = win(&gateway, served).await;
    assert_eq!(pay_out(&gateway, served).await, LookUp::InProgress);
    let refund = running.settle(served.reserve).await.unwrap();
    assert_eq!(pay_out(&gateway, served).await, LookUp::Settled(refund));

    let LookUp::PaidOut(payout) = pay_out(&gateway, cashed).await else { panic!("it is fresh") };
    assert_eq!(payout.amount(), cashed.reserve);
    cluster.stop_stores(&[0, 1, 2]).await;
    (0..3).for_each(|index| cluster.start_store(index));
    cluster.until_caught_up().await;
    let gateway = cluster.gateway().await;
    let again = pay_out(&gateway, Claim { reserve: money(1), ..cashed }).await;
    assert_eq!(again, LookUp::PaidOut(payout));
    assert!(matches!(gateway.claim(cashed).await, Ok(ClaimOutcome::PaidOut(it)) if it == payout));
    let totals = cluster.audit().await.epochs[&1];
    let [charged, paid_out] = [served, cashed].map(|claim| claim.reserve.nanos().into());
    assert_eq!((totals.calls, totals.charged, totals.paid_out), (2, charged, paid_out));
}

#[tokio::test]
async fn a_caller_from_before_the_last_release_is_told_to_upgrade() {
    let cluster = Cluster::start(Plan::default()).await;
    let address = cluster.stores[0].spec.address.clone();
    let endpoint = Endpoint { name: "store-0".into(), role: Role::Store, address };
    let credentials = cluster.credentials("gateway", Role::Gateway);
    let speaking = |version| Protocol { version, oldest_version: 1, ..PROTOCOL };
    let refusal = connect(&credentials, &endpoint, speaking(4)).await.err().unwrap().to_string();
    assert!(refusal.contains("upgrade the older one"), "{refusal}");
    assert_eq!(connect(&credentials, &endpoint, speaking(5)).await.unwrap().version, 5);
}
