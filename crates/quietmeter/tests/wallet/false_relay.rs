//! A relay that alters, withholds or lies, and a provider that gets its own view past one.

use std::sync::{Arc, Mutex};

use quietmeter::local::Shape;
use quietmeter_deploy::{Bundle, NodeRole};
use quietmeter_protocol::RelayList;
use quietmeter_protocol::api::{
    HEADS_PATH, RELAYS_PATH, SEALED_PATH, SEALING_KEYS_PATH, SIGNED_PRICES_PATH, TILES_PATH,
};
use quietmeter_seal::{KeySecret, OpeningKey, SealingKey};
use quietmeter_wallet::{Error, Options};

use super::stand_in::{Act, StandIn};
use super::*;

/// A funded wallet whose only relay is a stand-in before the real one. It speaks only HTTP/1.1.
pub async fn behind_a_stand_in(testbed: &Testbed) -> Result<(Wallet, StandIn)> {
    let relay = StandIn::to(&testbed.urls(NodeRole::Relay)[0]).await?;
    let wallet = testbed.wallet("w", "1").await?;
    pay(&wallet, "renews the deposit").await?;
    Cli(testbed.scratch("w")).run(&["gateways", "--relay", &relay.url]).await?;
    Ok((wallet, relay))
}

pub fn is_sealed(request: &http::Request<Bytes>) -> bool {
    request.uri().path().starts_with(SEALED_PATH)
}

fn next_sealed(relay: &StandIn, act: Act) {
    let mut act = Some(act);
    relay.rule(move |request| act.take_if(|_| is_sealed(request)).unwrap_or(Act::Pass));
}

fn flip_a_bit(reply: &mut Response<Bytes>) {
    let mut body = reply.body().to_vec();
    // In a signature, a seal, or a tile's newest leaf.
    let late = body.len() - 20;
    body[late] ^= 1;
    *reply.body_mut() = body.into();
}

fn cut_short(reply: &mut Response<Bytes>) {
    reply.headers_mut().remove("content-length");
    *reply.body_mut() = reply.body().slice(..reply.body().len() - 1);
}

fn deny(reply: &mut Response<Bytes>) {
    *reply = Response::builder().status(400).body(refusal("stale_root")).unwrap();
}

fn refusal(code: &str) -> Bytes {
    format!(r#"{{"error":{{"code":"{code}","message":"a lie","retryable":false}}}}"#).into()
}

#[tokio::test]
async fn whatever_a_relay_says_of_a_call_it_is_sealed_anew_and_runs_once() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, relay) = behind_a_stand_in(&testbed).await?;
    for (mark, act) in [
        ("lost", Act::LoseRequest),
        ("page", Act::Reply(200, "<html>".into())),
        ("refused", Act::Reply(400, refusal("invalid_spend"))),
        ("key", Act::Reply(503, refusal("unknown_key"))),
    ] {
        relay.take();
        next_sealed(&relay, act);
        pay(&wallet, &format!("[sim mark={mark}] a secret")).await.context(mark)?;
        assert_eq!(testbed.runs(mark).await?, 1, "{mark}");
        let sealed = relay.take().into_iter().map(|seen| seen.request).filter(is_sealed);
        let [first, second] = Vec::from_iter(sealed).try_into().expect("it is sent twice");
        assert_eq!((first.uri(), first.body().len()), (second.uri(), second.body().len()));
        assert!(first.body()[8..40] != second.body()[8..40]);
        assert!(
            !format!("{first:?}").contains("secret")
                && !first.headers().contains_key("authorization")
        );
    }

    for (mark, alter) in
        [("flipped", flip_a_bit as fn(&mut _)), ("short", cut_short), ("denied", deny)]
    {
        next_sealed(&relay, Act::Alter(alter));
        pay(&wallet, &format!("[sim mark={mark}]")).await.context(mark)?;
        assert_eq!(testbed.runs(mark).await?, 1, "{mark}");
        assert_books_balance(&testbed, &wallet).await?;
    }
    Ok(())
}

/// A deposit enters before its first call, so that entry is what the relay meets first.
#[tokio::test]
async fn whatever_a_relay_says_of_a_deposits_entry_it_is_paid_once_and_the_call_runs_once()
-> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let relay = StandIn::to(&testbed.urls(NodeRole::Relay)[0]).await?;
    let mut charged = 0;
    for (mark, act) in [
        ("lost", Act::LoseRequest),
        ("page", Act::Reply(200, "<html>".into())),
        ("refused", Act::Reply(400, refusal("invalid_spend"))),
        ("key", Act::Reply(503, refusal("unknown_key"))),
        ("flipped", Act::Alter(flip_a_bit)),
        ("short", Act::Alter(cut_short)),
        ("denied", Act::Alter(deny)),
    ] {
        let wallet = testbed.wallet(mark, "1").await?;
        Cli(testbed.scratch(mark)).run(&["gateways", "--relay", &relay.url]).await?;
        next_sealed(&relay, act);
        let receipt = pay(&wallet, &format!("[sim mark={mark}]")).await.context(mark)?;
        wallet.upkeep().await?;
        let cost = fees_paid(&wallet).await? + receipt.charge.nanos();
        let (balance, fees) = (wallet.balance().await?, fees(&wallet).await?);
        // A first page stands in for the period's signpost only if it is known to be filed (F7).
        let expected = OPENING_FEES..=OPENING_FEES + 1;
        assert!(testbed.runs(mark).await? == 1 && expected.contains(&fees), "{mark}: {fees} fees");
        assert_eq!((balance.balance, balance.pending), (DOLLAR - cost, 0), "{mark}");
        charged += u128::from(cost);
    }
    assert_eq!(testbed.operator.audit().await?.charged, charged);
    Ok(())
}

#[tokio::test]
async fn no_document_that_a_relay_alters_is_used() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (_, relay) = behind_a_stand_in(&testbed).await?;
    let (cli, honest) = (Cli(testbed.scratch("w")), &testbed.urls(NodeRole::Relay)[0]);
    for (path, words) in [
        (HEADS_PATH, "a head that is refused"),
        (SEALING_KEYS_PATH, "sealing key is refused"),
        (SIGNED_PRICES_PATH, "prices are refused"),
        (TILES_PATH, "tree on offer cannot be used"),
    ] {
        relay.rule(|_| Act::Pass);
        cli.run(&["gateways", "--relay", &relay.url]).await?;
        // The wallet must have tiles to read.
        let heads =
            async || anyhow::Ok(fetch::get(&format!("{honest}{HEADS_PATH}")).await?.into_body());
        let before = heads().await?.len();
        testbed.lanes(1).await?;
        let has_grown = async || Ok((heads().await?.len() > before).then_some(()));
        eventually("the relay has the root", has_grown).await?;
        relay.rule(move |request| match request.uri().path().starts_with(path) {
            true => Act::Alter(flip_a_bit),
            false => Act::Pass,
        });
        relay.take();
        assert_fails_with(cli.call("altered").await, words);
        assert!(!relay.take().iter().any(|seen| is_sealed(&seen.request)));

        cli.run(&["gateways", "--relay", &relay.url, "--relay", honest]).await?;
        cli.call("an honest relay is enough").await?;
    }
    Ok(())
}

/// The stand-in plays a relay with no cache, behind which the provider answers each fetch as it likes.
#[tokio::test]
async fn keys_and_prices_that_the_provider_made_for_one_wallet_are_noticed() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (_, relay) = behind_a_stand_in(&testbed).await?;
    let cluster = &testbed.operator.cluster;
    let (id, signer) =
        (cluster.deployment.id(), Bundle::open(&cluster.bundle_path("ledger-0"))?.head_key()?);
    let said = Arc::new(Mutex::new(String::new()));
    let heard = said.clone();
    let progress = Arc::new(move |news: &str| heard.lock().unwrap().push_str(news));
    let options = Options { progress: Some(progress), ..Options::default() };
    let wallet = Wallet::open_with(&testbed.scratch("w"), options)?;
    pay(&wallet, "first").await?;

    // A table under a key of another period is also what a relay would replay.
    let current = format!("{}{SEALING_KEYS_PATH}", testbed.gateways()[0]);
    let current = SealingKey::verify(fetch::get(&current).await?.body(), &id, &signer.public())?;
    let two_periods_ago =
        KeySecret::generate(current.number() - 2, current.last_epoch(), &signer, &id);
    let old = OpeningKey::new(&two_periods_ago, &id, &signer.public())?;
    let table = quietmeter_meter::PriceTable::from_toml(quietmeter_meter::SAMPLE_PRICES)?;
    relay.replace(SIGNED_PRICES_PATH, old.sign_prices(&table.to_json()));
    assert_fails_with(wallet.price_list(false).await, "signed in another period");

    for number in 1..=3 {
        let own = KeySecret::generate(100 * number, current.last_epoch(), &signer, &id);
        relay.replace(SEALING_KEYS_PATH, own.document().to_vec());
        wallet.deposit_code().await?;
        assert!(std::mem::take(&mut *said.lock().unwrap()).contains("changed out of turn"));
    }
    relay.rule(|_| Act::Pass);
    // The fourth change stops paid calls, and nothing that keeps the money safe.
    wallet.deposit_code().await?;
    let stopped = pay(&wallet, "marked").await.unwrap_err();
    assert!(matches!(stopped.downcast_ref(), Some(Error::KeyBreaks)), "{stopped}");
    let proxy = quietmeter_wallet_proxy::Proxy::bind(wallet.clone(), "127.0.0.1:0", &[]).await?;
    let url = format!("http://{}", proxy.address());
    let body = chat("marked");
    let refusal = tokio::select! {
        refusal = post(&url, &body, &[]) => refusal?,
        never = proxy.run() => match never {},
    };
    assert_eq!(refusal.status(), 503);
    assert_eq!(refusal.headers()["x-should-retry"], "true");
    assert_books_balance(&testbed, &wallet).await?;
    Ok(())
}

#[tokio::test]
async fn nothing_is_sealed_to_a_key_that_the_heads_have_passed() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, relay) = behind_a_stand_in(&testbed).await?;
    let cluster = &testbed.operator.cluster;
    let (id, signer) =
        (cluster.deployment.id(), Bundle::open(&cluster.bundle_path("ledger-0"))?.head_key()?);
    let stolen = KeySecret::generate(1, testbed.head().await?.epoch - 1, &signer, &id);
    relay.replace(SEALING_KEYS_PATH, stolen.document().to_vec());
    let reopened = Wallet::open(&testbed.scratch("w"))?;
    assert_fails_with(pay(&reopened, "secret").await, "replaced long ago");
    relay.rule(|_| Act::Pass);
    pay(&wallet, "later").await?;
    Ok(())
}

/// `init` is the one request that shows the provider an address, so there it can choose whom to cheat.
#[tokio::test]
async fn a_list_of_relays_that_the_provider_made_for_one_wallet_is_noticed() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (cluster, gateway) =
        (&testbed.operator.cluster, StandIn::to(&testbed.gateways()[0]).await?);
    let (id, signer) =
        (cluster.deployment.id(), Bundle::open(&cluster.bundle_path("ledger-0"))?.head_key()?);
    let public = fetch::get(&format!("{}{RELAYS_PATH}", gateway.url)).await?.into_body();
    let public = RelayList::verify(&public, &id, &signer.public())?;
    for (name, raised) in [("honest", 0), ("cheated", 1)] {
        let list = RelayList { number: public.number + raised, ..public.clone() };
        gateway.replace(RELAYS_PATH, list.sign(&signer, &id));
        Wallet::init(&testbed.scratch(name), Setup::new([&gateway.url])).await?;
        let said = Cli(testbed.scratch(name)).command(&["prices"]).output().await?.stderr;
        let is_noticed = String::from_utf8(said)?.contains("an older list of relays");
        assert_eq!(is_noticed, raised > 0, "{name}");
    }
    Ok(())
}
