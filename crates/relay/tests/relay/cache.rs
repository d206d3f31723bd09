//! One view for all (R5).

use quietmeter_protocol::{SignedHead, api};
use quietmeter_testkit::until;
use tokio::sync::mpsc;

use crate::rig::{Gateway, Provider, Rig};

#[tokio::test]
async fn it_serves_what_gateways_publish_and_follows_new_roots() {
    let rig = Rig::start(2).await;
    let wallet = rig.wallet(1).await;
    let tiles =
        ["0/0", "0/1.44", "0/1.7", "1/0.1"].map(|name| format!("{}{name}", api::TILES_PATH));
    let documents = [
        api::DEPLOYMENT_PATH,
        api::PROVING_KEY_PATH,
        api::HEADS_PATH,
        api::RELAYS_PATH,
        api::SEALING_KEYS_PATH,
        api::SIGNED_PRICES_PATH,
        api::OHTTP_KEYS_PATH,
    ];
    for path in documents.into_iter().chain(tiles.iter().map(String::as_str)) {
        let published = rig.provider.lock().page(path).unwrap();
        assert_eq!(wallet.get(path).await, Ok(published), "{path}");
    }
    rig.provider.lock().deposit(1);
    let heads = rig.provider.lock().heads.clone();
    until("the new head", async || wallet.get(api::HEADS_PATH).await.unwrap() == heads).await;
    assert!(wallet.get(&format!("{}0/1.45", api::TILES_PATH)).await.is_ok());
}

/// Waits until the relay has been through several more rounds of fetches.
async fn more_rounds(rig: &Rig) {
    let rounds =
        || rig.provider.lock().asked.iter().filter(|it| *it == api::SIGNED_PRICES_PATH).count();
    let before = rounds();
    until("more fetches", async || rounds() >= before + 3).await;
}

#[tokio::test]
async fn nothing_that_a_wallet_asks_for_reaches_a_gateway() {
    let rig = Rig::start(1).await;
    let wallet = rig.wallet(1).await;
    rig.provider.lock().asked.clear();
    for (path, outcome) in [
        ("/quietmeter/v1/tiles/0/0.9", Ok(())),
        ("/quietmeter/v1/tiles/0/77", Err(503)),
        ("/quietmeter/v1/tiles/me", Err(404)),
        ("/quietmeter/v1/refunds/00?epoch=1", Err(404)),
        ("/v1/models", Err(404)),
        (api::PRICES_PATH, Err(404)),
        (api::PROVING_KEY_PATH, Ok(())),
    ] {
        assert_eq!(wallet.get(path).await.map(drop), outcome, "{path}");
    }
    more_rounds(&rig).await;
    let scheduled =
        [api::HEADS_PATH, api::SIGNED_PRICES_PATH, api::RELAYS_PATH, api::DEPLOYMENT_PATH];
    let asked = rig.provider.lock().asked.clone();
    assert!(asked.iter().all(|path| scheduled.contains(&path.as_str())), "{asked:?}");
}

#[tokio::test]
async fn what_is_not_signed_or_goes_back_is_not_passed_on() {
    let rig = Rig::start(1).await;
    let wallet = rig.wallet(1).await;
    rig.provider.lock().deposit(1);
    let (heads, prices) = {
        let provider = rig.provider.lock();
        (provider.heads.clone(), provider.prices.clone())
    };
    until("the new head", async || wallet.get(api::HEADS_PATH).await.unwrap() == heads).await;

    rig.provider.lock().deposit(1);
    let mut forged = rig.provider.lock().heads.clone();
    *forged.last_mut().unwrap() ^= 1;
    *rig.provider.lock().prices.last_mut().unwrap() ^= 1;
    for offered in [forged, heads[..SignedHead::BYTES].to_vec()] {
        rig.provider.lock().heads = offered;
        more_rounds(&rig).await;
        assert_eq!(wallet.get(api::HEADS_PATH).await.unwrap(), heads);
        assert_eq!(wallet.get(api::SIGNED_PRICES_PATH).await.unwrap(), prices);
    }
}

#[tokio::test]
async fn a_gateway_of_another_deployment_gets_no_call() {
    let (stranger, (arrive, mut arrivals)) = (Provider::new(2), mpsc::unbounded_channel());
    let other = Gateway::start(9, stranger.clone(), arrive).await;
    let ours = Provider::new(1).lock().deployment.id();
    let mut rig = Rig::with(1, |config| {
        config.gateways.insert(0, other.url.clone());
        config.deployment = Some(ours);
    })
    .await;
    until("the stranger is asked", async || !stranger.lock().asked.is_empty()).await;
    let wallet = rig.wallet(1).await;
    assert_eq!(rig.way(&wallet, "/00", false).await.0, 0);
    assert!(arrivals.try_recv().is_err());
}

#[tokio::test]
async fn gateways_that_lag_do_not_hold_back_a_rush_of_deposits() {
    let (arrive, mut lagging) = (mpsc::unbounded_channel().0, Vec::new());
    for number in 1..4 {
        lagging.push(Gateway::start(number, Provider::new(1), arrive.clone()).await);
    }
    let urls = lagging.iter().map(|gateway| gateway.url.clone());
    let rig = Rig::with(1, |config| config.gateways.extend(urls)).await;
    let wallet = rig.wallet(1).await;
    rig.provider.lock().deposit(5000);
    let heads = rig.provider.lock().heads.clone();
    until("the new head", async || wallet.get(api::HEADS_PATH).await.unwrap() == heads).await;
}
