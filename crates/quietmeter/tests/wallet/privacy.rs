//! What a wallet shows a provider, and what it does when a provider tries to single it out.

use std::collections::BTreeSet;

use quietmeter::local::Shape;
use quietmeter_deploy::Bundle;
use quietmeter_protocol::api::{
    DEPLOYMENT_PATH, HEADS_PATH, PRICES_PATH, PROVING_KEY_PATH, REFUNDS_PATH, TILES_PATH,
};
use quietmeter_protocol::{Deployment, Head, Root};
use quietmeter_wallet::Error;
use sha2::{Digest, Sha256};

use super::stand_in::{Act, StandIn, spend_in};
use super::*;

#[tokio::test]
async fn a_proving_key_or_a_deployment_of_its_own_is_refused() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (gateway, honest) = (&testbed.gateways()[0], &testbed.operator.cluster.deployment);
    let (stand_in, dir) = (StandIn::to(gateway).await?, testbed.scratch("w"));
    // With the identity for delta, a proof's first point is not blinded, and so is a fingerprint.
    let mut key = fetch::get(&format!("{gateway}{PROVING_KEY_PATH}")).await?.into_body().to_vec();
    // After a short header come alpha, beta and delta, of 96 bytes each.
    let delta = key.len() % 96 + 2 * 96;
    key[delta..delta + 96].fill(0);
    key[delta] = 0x40;
    let leaky = Deployment { proving_key_sha256: Sha256::digest(&key).into(), ..honest.clone() };

    stand_in.replace(PROVING_KEY_PATH, key.clone());
    assert_fails_with(
        Wallet::init(&dir, Setup::direct([&stand_in.url])).await,
        "the deployment does not name",
    );
    let (key, json) = (Bytes::from(key), Bytes::from(serde_json::to_vec(&leaky)?));
    stand_in.rule(move |request| match request.uri().path() {
        PROVING_KEY_PATH => Act::Reply(200, key.clone()),
        DEPLOYMENT_PATH => Act::Reply(200, json.clone()),
        _ => Act::Pass,
    });
    let alone = Wallet::init(&dir, Setup::direct([&stand_in.url])).await;
    assert!(
        matches!(&alone, Err(Error::ProvingKey(cause)) if !cause.contains("curve")),
        "{:?}",
        alone.err()
    );
    let pinned = Setup { deployment: Some(honest.id()), ..Setup::direct([&stand_in.url]) };
    for setup in [pinned, Setup::direct([&stand_in.url, gateway])] {
        assert!(matches!(Wallet::init(&dir, setup).await, Err(Error::WrongDeployment { .. })));
    }
    assert!(!dir.exists());
    Ok(())
}

#[tokio::test]
async fn a_root_of_its_own_halts_the_wallet_before_any_spend() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (gateways, cluster) = (testbed.gateways(), &testbed.operator.cluster);
    let stand_in = StandIn::to(&gateways[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    pay(&wallet, "before").await?;
    let (cli, head) = (Cli(testbed.scratch("w")), testbed.head().await?);
    let key = Bundle::open(&cluster.bundle_path("ledger-0"))?.head_key()?;
    let show = |head| {
        stand_in.replace(HEADS_PATH, key.sign(&cluster.deployment.id(), head).to_bytes().into())
    };
    let root = Root(7.into());
    testbed.lanes(1).await?;
    stand_in.take();

    let stranger =
        quietmeter_protocol::HeadKey::from_seed(&[1; 32]).sign(&cluster.deployment.id(), head);
    stand_in.replace(HEADS_PATH, stranger.to_bytes().into());
    assert_fails_with(cli.call("other keys").await, "signature is not this deployment's");
    show(Head { root, height: head.height + 1, size: head.size + 1, ..head });
    assert_fails_with(cli.call("no extension").await, "extends the tree seen before");
    show(Head { root, ..head });
    assert_fails_with(cli.call("another root").await, "contradict each other");
    stand_in.rule(|_| Act::Pass);
    assert_fails_with(cli.call("still halted").await, "contradict each other");
    assert!(stand_in.take().iter().all(|seen| spend_in(&seen.request).is_none()));
    cli.run(&["repair"]).await?;
    cli.call("after").await?;

    // A wallet with no memory of the true root hears it from a second gateway.
    show(Head { root, ..head });
    let two = Setup::direct([&stand_in.url, &gateways[1]]);
    eventually("both gateways answer in time", async || {
        let dir = tempfile::tempdir()?;
        Ok(matches!(Wallet::init(dir.path(), two.clone()).await, Err(Error::Fork(..)))
            .then_some(()))
    })
    .await
}

#[tokio::test]
async fn requests_carry_nothing_of_the_app_and_the_tree_costs_under_a_megabyte() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.lanes(3000).await?;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = Wallet::init(&testbed.scratch("w"), Setup::direct([&stand_in.url])).await?;
    let code = wallet.deposit_code().await?;
    testbed.lanes(5000).await?;
    testbed.operator.deposit(code, "1".parse()?).await?;
    testbed.lanes(5000).await?;
    until_gateways_are_current(&testbed).await?;
    let (_proxy, url) = Cli(testbed.scratch("w")).serve("127.0.0.1:0", &[]).await?;
    let body = chat("hello").replacen(
        '{',
        r#"{"user":"MARK","metadata":{"id":"MARK"},"session_id":"MARK","#,
        1,
    );
    let names =
        ["user-agent", "x-api-key", "openai-project", "x-stainless-os", "cookie", "authorization"];
    for _ in 0..3 {
        assert_eq!(post(&url, &body, &names.map(|name| (name, "MARK"))).await?.status(), 200);
    }
    let seen = stand_in.take();
    let tiles = seen.iter().filter(|seen| seen.request.uri().path().starts_with(TILES_PATH));
    let tree_bytes: usize = tiles.map(|seen| seen.reply_bytes).sum();
    println!("{tree_bytes} bytes of tree for a first call, with 10,000 deposits since the code");
    assert!((400_000..1_000_000).contains(&tree_bytes));
    // Only the last request, which every wallet sends alike (A9), shares a connection with another.
    let own = seen.iter().filter(|it| {
        (it.request.method().as_str(), it.request.uri().path()) != ("HEAD", DEPLOYMENT_PATH)
    });
    assert_eq!(own.clone().map(|it| it.connection).collect::<BTreeSet<_>>().len(), own.count());
    for request in seen.iter().map(|seen| &seen.request) {
        assert!(
            !format!("{request:?}").contains("MARK")
                && !request.uri().path().starts_with(REFUNDS_PATH)
        );
        if request.uri() == CHAT {
            let headers: Vec<_> = request.headers().keys().collect();
            assert_eq!(
                headers,
                [
                    "content-type",
                    "quietmeter-rates",
                    "authorization",
                    "quietmeter-ticket",
                    "te",
                    "connection",
                    "quietmeter-resume",
                    "host",
                    "content-length"
                ]
            );
            let tiers = &testbed.operator.cluster.deployment.reserve_tiers;
            assert!(tiers.contains(&spend_in(request).unwrap().claim.reserve));
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_price_table_cannot_switch_off_the_removal_of_fields() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let gateway = &testbed.gateways()[0];
    let stand_in = StandIn::to(gateway).await?;
    let prices = fetch::get(&format!("{gateway}{PRICES_PATH}")).await?.into_body();
    // The wallet is told that chat has the fixed price of `/echo`.
    let prices = String::from_utf8(prices.into())?.replace(CHAT, "/moved").replace("/echo", CHAT);
    stand_in.replace(PRICES_PATH, prices.into());
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let plain = chat("hello").replace("1000", "10");
    let body = plain.replacen('{', r#"{"user":"ann","#, 1);
    assert_eq!(wallet.call(&Request::post(CHAT, body)?).await?.status, 200);
    let sent = stand_in.take().into_iter().find(|seen| seen.request.uri() == CHAT).unwrap().request;
    assert_eq!(serde_json::from_slice::<Value>(sent.body())?, plain.parse::<Value>()?);
    Ok(())
}

#[tokio::test]
async fn each_connection_has_its_own_circuit_and_its_own_handshake() -> Result<()> {
    let (files, name) = (tempfile::tempdir()?, "gateway.invalid");
    let made = rcgen::generate_simple_self_signed([name.to_owned()])?;
    let (chain, key) = (files.path().join("chain.pem"), files.path().join("key.pem"));
    std::fs::write(&chain, made.cert.pem().replace('\n', "\r\n"))?;
    std::fs::write(&key, made.signing_key.serialize_pem())?;
    let tls = Some(quietmeter_deploy::Tls { chain: chain.clone(), key });
    let testbed = common::start(Shape { tls, relays: 0, ..Shape::default() }).await;
    let port = testbed.gateways()[0].rsplit(':').next().unwrap().parse()?;

    let (socks5, seen) = socks::start(move |_| port).await?;
    let socks5 = Some(socks5);
    let setup = Setup { socks5, ..Setup::new([format!("https://{name}")]) };
    assert_fails_with(Wallet::init(&testbed.scratch("w"), setup.clone()).await, "certificate");
    let wallet =
        Wallet::init(&testbed.scratch("w"), Setup { ca_file: Some(chain), ..setup }).await?;
    fund(&testbed, &wallet, "1").await?;
    for _ in 0..3 {
        pay(&wallet, "through the tunnel").await?;
    }
    let seen = seen.lock().unwrap();
    assert!(seen.len() > 8 && seen.iter().all(|tunnel| tunnel.host == name));
    assert_eq!(
        seen.iter().map(|tunnel| &tunnel.credentials).collect::<BTreeSet<_>>().len(),
        seen.len()
    );
    // Offering a session ticket would lengthen every hello after the first.
    assert!(seen.iter().all(|tunnel| tunnel.client_hello.len() == seen[0].client_hello.len()));
    Ok(())
}

#[tokio::test]
async fn no_request_marks_the_end_of_a_slow_call() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    Cli(testbed.scratch("w")).call("[sim delay=1500ms]").await?;
    assert_eq!(stand_in.take().last().unwrap().request.uri(), CHAT);
    Ok(())
}
