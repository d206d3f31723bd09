//! One view for all (R5).

use quietmeter_protocol::{
    Generation, Head, HeadKey, Keys, Notices, Scheme, Setup, SignedHead, Statement, api,
};
use quietmeter_testkit::until;
use sha2::{Digest, Sha256};
use tokio::sync::mpsc;

use crate::rig::{Gateway, Provider, Rig, soon};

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

#[tokio::test]
async fn it_is_not_ready_while_it_cannot_get_the_tiles_of_a_new_root() {
    let mut rig = Rig::start(1).await;
    rig.provider.lock().withholds_tiles = true;
    rig.provider.lock().deposit(1);
    soon(rig.ready.wait_for(|is_ready| !is_ready)).await.unwrap();
    rig.provider.lock().withholds_tiles = false;
    soon(rig.ready.wait_for(|is_ready| *is_ready)).await.unwrap();
}

#[tokio::test]
async fn it_follows_a_gateway_whose_answers_take_over_a_second() {
    let rig = Rig::start(1).await;
    let wallet = rig.wallet(1).await;
    let heads = {
        let mut provider = rig.provider.lock();
        provider.distance = std::time::Duration::from_millis(1200);
        provider.deposit(1);
        provider.prices = provider.key.sign_prices(b"{ }");
        provider.heads.clone()
    };
    until("the new head", async || wallet.get(api::HEADS_PATH).await.unwrap() == heads).await;
    let prices = Ok(rig.provider.lock().prices.clone());
    until("the new prices", async || wallet.get(api::SIGNED_PRICES_PATH).await == prices).await;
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
        ("/quietmeter/v1/generations/1/bridge-key", Err(503)),
    ] {
        assert_eq!(wallet.get(path).await.map(drop), outcome, "{path}");
    }
    more_rounds(&rig).await;
    let scheduled = [
        api::HEADS_PATH,
        api::SIGNED_PRICES_PATH,
        api::RELAYS_PATH,
        api::DEPLOYMENT_PATH,
        api::NOTICES_PATH,
        api::HOMES_PATH,
    ];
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

#[tokio::test]
async fn heads_and_calls_go_by_a_spare_while_the_usual_gateway_is_cut_off_from_the_ledger() {
    let (elsewhere, (arrive, mut arrivals)) = (Provider::new(1), mpsc::unbounded_channel());
    elsewhere.lock().is_current = true;
    let spare = Gateway::start(1, elsewhere.clone(), arrive).await;
    let mut rig = Rig::with(1, |config| config.spares.push(spare.url.clone())).await;
    let wallet = rig.wallet(1).await;
    elsewhere.lock().deposit(1);
    let heads = elsewhere.lock().heads.clone();
    until("the new head", async || wallet.get(api::HEADS_PATH).await.unwrap() == heads).await;
    let mut until_a_call_reaches = async |gateway| loop {
        let _reply = wallet.call("/00", "call");
        let arrival = tokio::select! { it = rig.arrivals.recv() => it, it = arrivals.recv() => it };
        let reached = arrival.as_ref().unwrap().gateway;
        arrival.unwrap().echo().await;
        if reached == gateway {
            break;
        }
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    };
    soon(until_a_call_reaches(1)).await;
    rig.provider.lock().deposit(1);
    soon(until_a_call_reaches(0)).await;
}

#[tokio::test]
async fn a_later_generations_head_is_shown_only_with_its_switch_and_its_keys_are_checked() {
    let mut rig = Rig::start(1).await;
    let wallet = rig.wallet(1).await;
    let (deployment, head_key, heads) = {
        let provider = rig.provider.lock();
        (provider.deployment.clone(), provider.head_key.clone(), provider.heads.clone())
    };
    let (id, notice_key) = (deployment.id(), HeadKey::from_seed(&[9; 32]));
    let spend =
        Setup { verifying_key: Vec::new(), proving_key_sha256: Sha256::digest("key").into() };
    let keys = Keys {
        scheme: Scheme::Groth16,
        refund_key: [9; 32],
        voucher_key: [9; 32],
        bridge: spend.clone(),
        spend,
    };
    let first = Notices::begin(&deployment, &head_key, notice_key.public(), [0; 32]).unwrap();
    let announced = first.announce(&deployment, &notice_key, keys).unwrap();
    let switch =
        |epoch| announced.clone().switch(&deployment, &head_key, epoch).unwrap().to_bytes();
    let publish =
        |path: &str, page: &[u8]| rig.provider.lock().more.insert(path.into(), page.into());
    let [spend, bridge] = [Statement::Spend, Statement::Bridge].map(|it| api::key_path(1, it));

    let last = *SignedHead::verify(&heads, &id, &deployment.head_key).unwrap().head();
    let later = head_key.sign_in(&id, Head { epoch: 2, ..last }, 1).to_bytes().to_vec();
    publish(api::NOTICES_PATH, &announced.to_bytes());
    publish(&spend, b"key");
    publish(&bridge, b"another key");
    rig.provider.lock().heads = later.clone();
    until("the first key", async || wallet.get(&spend).await == Ok(b"key".into())).await;
    more_rounds(&rig).await;
    assert_eq!(wallet.get(api::HEADS_PATH).await, Ok(heads));
    assert_eq!(wallet.get(&bridge).await, Err(503));

    publish(api::NOTICES_PATH, &switch(2));
    until("the new head", async || wallet.get(api::HEADS_PATH).await.unwrap() == later).await;
    for other in [switch(2), announced.to_bytes(), switch(3)] {
        assert_eq!(wallet.get(api::NOTICES_PATH).await, Ok(switch(2)));
        publish(api::NOTICES_PATH, &other);
        more_rounds(&rig).await;
    }
    assert_eq!(wallet.get(api::NOTICES_PATH).await, Ok(switch(2)));

    // No wallet can cross without the bridge's key.
    soon(rig.ready.wait_for(|is_ready| !is_ready)).await.unwrap();
    publish(&bridge, b"key");
    soon(rig.ready.wait_for(|is_ready| *is_ready)).await.unwrap();
}

/// It leaves room for 26,000 deposits, and the keys of three generations.
const LITTLE_MEMORY: usize = 4 << 20;

#[tokio::test]
async fn a_tile_that_it_has_no_room_for_is_fetched_and_checked_for_whoever_asks() {
    let rig = Rig::with(1, |config| config.memory = LITTLE_MEMORY).await;
    let wallet = rig.wallet(1).await;
    rig.provider.lock().deposit(27_000);
    let heads = rig.provider.lock().heads.clone();
    until("the new head", async || wallet.get(api::HEADS_PATH).await.unwrap() == heads).await;
    let [whole, part, other] =
        ["0/0", "0/0.9", "0/1"].map(|name| format!("{}{name}", api::TILES_PATH));
    for path in [&whole, &part] {
        let published = rig.provider.lock().page(path).unwrap();
        let is_served = async || wallet.get(path).await == Ok(published.clone());
        until("the old tile", is_served).await;
    }
    let false_tile = rig.provider.lock().page(&other).unwrap();
    rig.provider.lock().more.insert(whole.clone(), false_tile);
    assert_eq!(wallet.get(&part).await, Err(503));
}

#[tokio::test]
async fn only_the_newest_generations_keys_are_kept_and_older_ones_are_fetched_and_checked() {
    const NEWEST: Generation = 5;
    let rig = Rig::with(1, |config| config.memory = 400 << 20).await;
    let wallet = rig.wallet(1).await;
    let path = |number| api::key_path(number, Statement::Bridge);
    let publish = |key: &str| {
        let paths = (1..=NEWEST).flat_map(|it| [path(it), api::key_path(it, Statement::Spend)]);
        rig.provider.lock().more.extend(paths.map(|path| (path, key.into())));
    };
    publish("key");
    let (deployment, head_key) = {
        let provider = rig.provider.lock();
        (provider.deployment.clone(), provider.head_key.clone())
    };
    let notice_key = HeadKey::from_seed(&[9; 32]);
    let mut notices = Notices::begin(&deployment, &head_key, notice_key.public(), [0; 32]).unwrap();
    for number in 1..=NEWEST {
        let spend =
            Setup { verifying_key: Vec::new(), proving_key_sha256: Sha256::digest("key").into() };
        let key = [10 + number as u8; 32];
        let keys = Keys {
            scheme: Scheme::Groth16,
            refund_key: key,
            voucher_key: key,
            bridge: spend.clone(),
            spend,
        };
        notices = notices.announce(&deployment, &notice_key, keys).unwrap();
        rig.provider.lock().more.insert(api::NOTICES_PATH.into(), notices.to_bytes());
        until("its key", async || wallet.get(&path(number)).await.is_ok()).await;
    }
    assert_eq!(wallet.get(&path(1)).await, Ok(b"key".into()));
    publish("another key");
    for number in 1..=NEWEST {
        assert_eq!(wallet.get(&path(number)).await.is_ok(), number > NEWEST - 3, "{number}");
    }
}
