//! Redeeming vouchers: once, by billing alone, on every node, and through a restore (W3).

use quietmeter_ledger::{backup, restore};
use quietmeter_ledger_client::{Error, Fate, PayoutSetting, Redemption, Vouch, VoucherRefusal};
use quietmeter_protocol::{
    Generation, HeadKey, Keys, Money, Notices, Nullifier, PAYOUT_UNIT, Scheme, Setup, Voucher,
    VoucherKey,
};
use quietmeter_shardmap::Showing;
use quietmeter_transport::Role;

use crate::harness::{Cluster, head_key};

fn key(generation: Generation) -> VoucherKey {
    VoucherKey::new(generation, [generation as u8; 32])
}

pub fn voucher(cluster: &Cluster, generation: Generation, number: u64, payee: &str) -> Voucher {
    let (id, nullifier) = (cluster.deployment.id(), Nullifier(number.into()));
    key(generation).sign(&id, nullifier, PAYOUT_UNIT, payee.parse().unwrap())
}

/// With payouts on, and generation 1 announced.
pub async fn paying() -> Cluster {
    paying_beside(3).await
}

pub async fn paying_beside(stores: usize) -> Cluster {
    let mut cluster = Cluster::new(3, crate::harness::DAY_MS);
    cluster.found(stores).await;
    let (deployment, offline) = (&cluster.deployment, HeadKey::from_seed(&[8; 32]));
    let first = Notices::begin(deployment, &head_key(), offline.public(), key(0).public()).unwrap();
    let spend = Setup { verifying_key: vec![2], proving_key_sha256: [2; 32] };
    let (refund_key, voucher_key) = ([2; 32], key(1).public());
    let keys =
        Keys { scheme: Scheme::Groth16, refund_key, voucher_key, bridge: spend.clone(), spend };
    let notices = first.announce(deployment, &offline, keys).unwrap();
    let operator = cluster.operator();
    operator.offer_notices(notices.chain()).await.unwrap();
    assert_eq!(
        operator.redeem(voucher(&cluster, 0, 0, "a")).await.unwrap(),
        Err(VoucherRefusal::Off)
    );
    operator.set_payouts(PayoutSetting::On { daily_limit: Money::MAX }).await.unwrap();
    cluster
}

#[tokio::test]
async fn of_rival_redemptions_at_different_nodes_one_wins() {
    let cluster = paying().await;
    let nodes = [0, 1, 2].map(|node| cluster.operator_at(node));
    for number in 0..20 {
        let redeem = async |node: usize, payee| {
            nodes[node].redeem(voucher(&cluster, 0, number, payee)).await.unwrap()
        };
        let verdicts = tokio::join!(redeem(0, "a"), redeem(1, "a"), redeem(2, "b"));
        let (won, again, other) = (
            Ok(Redemption::Redeemed),
            Ok(Redemption::AlreadyRedeemed),
            Err(VoucherRefusal::OtherPayee),
        );
        let sound = [(won, again, other), (again, won, other), (other, other, won)];
        assert!(sound.contains(&verdicts), "{verdicts:?}");
    }
    let status = cluster.operator().payouts().await.unwrap();
    assert_eq!((status.redemptions, status.redeemed[&0]), (20, 200_000_000));
}

#[tokio::test]
async fn a_gateway_can_neither_redeem_nor_set_and_another_key_signs_nothing() {
    let cluster = paying().await;
    let (gateway, good) = (cluster.client("gateway", Role::Gateway), voucher(&cluster, 0, 1, "a"));
    let is_forbidden = |error| matches!(error, Error::Refused(cause) if cause.contains("no right"));
    assert!(is_forbidden(gateway.redeem(good.clone()).await.unwrap_err()));
    assert!(is_forbidden(gateway.replay(std::slice::from_ref(&good)).await.unwrap_err()));
    let billing = cluster.client("billing", Role::Billing);
    for client in [&gateway, &billing] {
        assert!(is_forbidden(client.set_payouts(PayoutSetting::Off).await.unwrap_err()));
    }
    for generation in [0, 1, 2] {
        let (id, payee) = (cluster.deployment.id(), "a".parse().unwrap());
        let stranger = VoucherKey::new(generation, [9; 32]);
        let forged = stranger.sign(&id, Nullifier(1.into()), PAYOUT_UNIT, payee);
        assert_eq!(billing.redeem(forged).await.unwrap(), Err(VoucherRefusal::InvalidVoucher));
    }
    assert_eq!(billing.check_voucher(good.clone()).await.unwrap(), Ok(Redemption::Redeemable));
    assert_eq!(billing.redeem(good).await.unwrap(), Ok(Redemption::Redeemed));
}

#[tokio::test]
async fn nodes_that_start_empty_one_after_another_forget_no_redemption() {
    let mut cluster = paying().await;
    let paid: Vec<_> = (0..5).map(|number| voucher(&cluster, 0, number, "a")).collect();
    for voucher in &paid {
        cluster.operator().redeem(voucher.clone()).await.unwrap().unwrap();
    }
    for node in 0..3 {
        cluster.stop(node).await;
        cluster.wipe(node);
        cluster.start(node);
        cluster.all_ready().await;
    }
    for (voucher, node) in paid.into_iter().zip((0..3).cycle()) {
        let verdict = cluster.operator_at(node).check_voucher(voucher).await.unwrap();
        assert_eq!(verdict, Ok(Redemption::AlreadyRedeemed));
    }
}

#[tokio::test]
async fn a_restored_ledger_without_lists_pays_nothing_twice_and_lapses_only_what_was_never_redeemed()
 {
    let mut cluster = paying().await;
    let (operator, gateway) = (cluster.operator(), cluster.client("gateway", Role::Gateway));
    let [backed_up, later, unpaid] = [1, 2, 3].map(|number| voucher(&cluster, 0, number, "a"));
    let (current, file) = (voucher(&cluster, 1, 4, "a"), cluster.directory.path().join("backup"));
    operator.redeem(backed_up.clone()).await.unwrap().unwrap();
    backup(&operator, &file).await.unwrap();
    operator.redeem(later.clone()).await.unwrap().unwrap();
    operator.switch(1, true).await.unwrap();
    operator.redeem(current.clone()).await.unwrap().unwrap();
    let window = operator.watch_heads(&cluster.deployment).await.borrow().clone();
    cluster.stop_all().await;
    (0..3).for_each(|node| cluster.wipe(node));
    cluster.keepers.fill_with(Default::default);
    restore(&cluster.config(0), &file, None).await.unwrap();
    cluster.start_all();
    let refusal = async |vouch| operator.vouch_for_keepers(vouch).await.unwrap_err().to_string();
    assert!(refusal(Vouch::Loss).await.contains("Restart every store node"));
    gateway.offer_notices(window.notices().chain()).await.unwrap();
    for number in 0..3 {
        let showing = Showing { epoch: window.newest().epoch, ..Default::default() };
        crate::showing::show(&cluster, number, showing).await.unwrap();
    }
    assert!(refusal(Vouch::Disks).await.contains("--accept-loss"));
    operator.vouch_for_keepers(Vouch::Loss).await.unwrap();

    let fate = async |it: &Voucher| gateway.fate(it.generation(), it.id()).await.unwrap();
    let resume = |count| operator.set_payouts(PayoutSetting::Resume { redemptions: Some(count) });
    assert_eq!((fate(&backed_up).await, fate(&later).await), (Fate::Redeemed, Fate::Open));
    assert_eq!(operator.redeem(current.clone()).await.unwrap(), Err(VoucherRefusal::Paused));
    assert!(resume(3).await.unwrap_err().to_string().contains("only 1 of billing's 3"));
    let replayed = operator.replay(&[backed_up, later.clone(), current.clone()]).await.unwrap();
    let [old, new] = [Redemption::AlreadyRedeemed, Redemption::Redeemed].map(Ok);
    assert_eq!(replayed, [old, Err(VoucherRefusal::InDoubt), new]);
    assert_eq!(operator.replay_confirmed(std::slice::from_ref(&later)).await.unwrap(), [new]);
    resume(3).await.unwrap();
    assert_eq!((fate(&later).await, fate(&unpaid).await), (Fate::Redeemed, Fate::Lapsed));
    assert_eq!(operator.redeem(current).await.unwrap(), old);
    assert_eq!(operator.redeem(unpaid).await.unwrap(), Err(VoucherRefusal::Lapsed));
}
