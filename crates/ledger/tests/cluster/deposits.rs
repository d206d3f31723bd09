//! C8, C10 and S11.

use std::time::{Duration, Instant};

use quietmeter_ledger_client::{CodeState, Deposit, DepositRefusal, Error, Receipt};
use quietmeter_protocol::{DeploymentId, DepositCode, Money};
use quietmeter_testkit::eventually;
use quietmeter_transport::Role;

use crate::harness::{Cluster, DAY_MS};

#[tokio::test]
async fn a_code_is_funded_once() {
    let cluster = Cluster::founded(3).await;
    let billing = cluster.client("billing", Role::Billing);
    let first = cluster.deposit(0);
    assert_eq!(billing.check_code(first.code).await.unwrap(), CodeState::Usable { last_epoch: 3 });

    let more = Deposit { amount: Money::LARGEST_DEPOSIT, ..first };
    let free = Deposit { amount: Money::ZERO, ..cluster.deposit(1) };
    let foreign = DepositCode::new(&DeploymentId([9; 32]), free.code.commitment, 1);
    let foreign = Deposit { code: foreign, ..first };
    let early = Deposit { code: cluster.code(1, 2), ..first };
    let (amount, max) = (Money::from_nanos(1 << 54).unwrap(), Money::LARGEST_DEPOSIT);
    let huge = Deposit { amount, ..free };
    assert_eq!(
        billing.deposit_all(&[first, foreign, first, more, free, early, huge]).await.unwrap(),
        [
            Ok(Receipt { index: 0, repeated: false }),
            Err(DepositRefusal::OtherDeployment),
            Ok(Receipt { index: 0, repeated: true }),
            Err(DepositRefusal::OtherAmount(first.amount)),
            Err(DepositRefusal::Zero),
            Err(DepositRefusal::FromTheFuture { opened: 2 }),
            Err(DepositRefusal::TooLarge { amount, max }),
        ]
    );
    let funded = CodeState::Funded { index: 0, amount: first.amount };
    assert_eq!(billing.check_code(first.code).await.unwrap(), funded);
    for node in 0..3 {
        cluster.check(node, 1).await;
    }
}

#[tokio::test]
async fn rival_amounts_at_different_nodes_have_one_winner() {
    let cluster = Cluster::founded(3).await;
    let race = async |node: usize| {
        let amount = Money::from_nanos(node as u64 + 1).unwrap();
        let deposits: Vec<_> = (0..200).map(|n| Deposit { amount, ..cluster.deposit(n) }).collect();
        cluster.operator_at(node).deposit_all(&deposits).await.unwrap()
    };
    let (a, b, c) = tokio::join!(race(0), race(1), race(2));
    for n in 0..200 {
        assert_eq!([a[n], b[n], c[n]].iter().flatten().count(), 1);
    }
    assert_eq!(cluster.operator().totals().await.unwrap().deposits, 200);
}

#[tokio::test]
async fn only_the_operator_and_billing_deposit() {
    let cluster = Cluster::founded(1).await;
    for role in [Role::Gateway, Role::Store] {
        let refusal = cluster.client("intruder", role).deposit(cluster.deposit(0)).await;
        assert!(matches!(refusal, Err(Error::Refused(cause)) if cause.contains("no right")));
    }
    cluster.check(0, 0).await;
}

#[tokio::test]
async fn the_window_holds_the_last_64_distinct_roots() {
    let cluster = Cluster::founded(3).await;
    let gateway = cluster.client("gateway-0", Role::Gateway);
    let mut running = gateway.watch_heads(&cluster.deployment).await;
    for number in 0..70 {
        cluster.fund(number..number + 1).await;
    }
    let followed = running.wait_for(|window| window.newest().size == 70).await.unwrap().clone();
    let fresh = gateway.watch_heads(&cluster.deployment).await.borrow().clone();
    for window in [followed, fresh] {
        let heads: Vec<_> = window.heads().iter().map(|signed| *signed.head()).collect();
        assert!(heads.iter().map(|head| head.height).eq(7..=70));
        assert!(heads.is_sorted_by(|earlier, later| later.may_follow(earlier)));
        assert!(heads.iter().all(|head| head.height - head.checkpoint < 16));
        assert_eq!((window.root_at(6), window.root_at(71)), (None, None));
        assert_eq!(window.root_at(7), Some(heads[0].root));
    }
    for name in ["0/0.71", "0/0", "9/9", "../ledger.redb"] {
        assert_eq!(gateway.tile(name).await.unwrap(), None);
    }
}

#[tokio::test]
async fn a_rush_of_deposits_makes_one_root_in_each_interval() {
    let mut cluster = Cluster::new(3, DAY_MS);
    cluster.root_interval = Duration::from_millis(400);
    let started = Instant::now();
    cluster.found(3).await;
    for number in 0..5 {
        cluster.fund(number..number + 1).await;
    }
    assert_eq!(cluster.operator().head().await.unwrap().height, 5);
    assert!(started.elapsed() >= 5 * cluster.root_interval);
}

#[tokio::test]
async fn epochs_turn_expire_codes_and_announce_the_horizon() {
    let mut cluster = Cluster::new(3, 200);
    let started = Instant::now();
    cluster.found(3).await;
    let operator = cluster.operator();
    let funded = eventually("a deposit within its code's lifetime", async || {
        let code = cluster.code(0, operator.head().await.unwrap().epoch);
        let deposit = Deposit { code, ..cluster.deposit(0) };
        operator.deposit(deposit).await.ok().map(|_| deposit)
    })
    .await;

    let mut heads = operator.watch_heads(&cluster.deployment).await;
    let window =
        heads.wait_for(|w| w.newest().epoch > funded.code.opened + 7).await.unwrap().clone();
    assert!(started.elapsed() >= (window.newest().epoch - 1) * Duration::from_millis(200));
    assert_eq!(window.heads().len(), 2, "an epoch's turn makes no root");

    let late = operator.deposit(cluster.deposit(1)).await;
    assert!(matches!(late, Err(Error::Deposit(DepositRefusal::Expired { opened: 1 }))));
    assert!(operator.deposit(funded).await.unwrap().repeated);
    let status = operator.status().await.unwrap();
    let lowest_floor = status.head.epoch - 1 - cluster.deployment.lifetime();
    assert_eq!(status.map.announced_horizon(), lowest_floor - 1);
}

#[tokio::test]
async fn new_limits_on_amounts_leave_repeats_alone() {
    let mut cluster = Cluster::founded(1).await;
    cluster.fund(0..5).await;
    cluster.stop(0).await;
    let (min, max) = (cluster.deposit(6).amount, cluster.deposit(7).amount);
    cluster.deposits = min..=max;
    cluster.start(0);
    let deposits = [4, 5, 6, 7, 8].map(|number| cluster.deposit(number));
    assert_eq!(
        cluster.operator().deposit_all(&deposits).await.unwrap(),
        [
            Ok(Receipt { index: 4, repeated: true }),
            Err(DepositRefusal::TooSmall { amount: deposits[1].amount, min }),
            Ok(Receipt { index: 5, repeated: false }),
            Ok(Receipt { index: 6, repeated: false }),
            Err(DepositRefusal::TooLarge { amount: deposits[4].amount, max }),
        ]
    );
}
