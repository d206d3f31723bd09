//! A real wallet among three regions that have homes.

use quietmeter::fetch;
use quietmeter::local::Shape;
use quietmeter_deploy::NodeRole;
use quietmeter_protocol::HomeList;
use quietmeter_protocol::api::HOMES_PATH;

use super::payouts::operator;
use super::*;

/// The list, once every relay shows so many open homes.
pub async fn until_open(testbed: &Testbed, count: usize) -> Result<HomeList> {
    let (deployment, mut newest) = (&testbed.operator.cluster.deployment, HomeList::default());
    for relay in testbed.urls(NodeRole::Relay) {
        newest = eventually("a relay lists the homes", async || {
            let Ok(reply) = fetch::get(&format!("{relay}{HOMES_PATH}")).await else {
                return Ok(None);
            };
            let list = HomeList::verify(reply.body(), &deployment.id(), &deployment.head_key);
            Ok(list.ok().filter(|list| list.open().count() == count))
        })
        .await?;
    }
    Ok(newest)
}

/// The spends with homes that took one of these `turns` at a gateway.
pub async fn spends_at(testbed: &Testbed, gateway: usize, turns: &[&str]) -> Result<f64> {
    let mut sum = 0.0;
    for turn in turns {
        let name = format!("quietmeter_gateway_home_spends_total{{turn=\"{turn}\"}}");
        sum += testbed.metric(&format!("gateway-{gateway}"), &name).await?;
    }
    Ok(sum)
}

/// Pays until `is_over`, and returns how often.
async fn pay_until(wallet: &Wallet, is_over: impl AsyncFn() -> Result<bool>) -> Result<u64> {
    for calls in 1..1000 {
        pay(wallet, &format!("[sim mark=homes] {}", rand::random::<u64>())).await?;
        if is_over().await? {
            return Ok(calls);
        }
    }
    anyhow::bail!("a thousand calls were not enough")
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_start_at_every_home_and_go_on_when_one_is_closed_or_its_relay_dies() -> Result<()> {
    let mut testbed = common::start(Shape::default().with_homes()).await;
    let list = until_open(&testbed, 3).await?;
    let wallet = testbed.wallet("w", "20").await?;
    let mut calls = 0;
    for gateway in 0..3 {
        let is_used = async || Ok(spends_at(&testbed, gateway, &["early", "waited"]).await? > 0.0);
        calls += pay_until(&wallet, is_used).await?;
    }

    // A ticket that has that home is either refused as barred, or renewed by the gathering.
    let closed = list.homes[0].name;
    operator(&testbed, &["home", "close", &u64::from(closed).to_string()]).await?;
    until_open(&testbed, 2).await?;
    for _ in 0..20 {
        calls += pay_until(&wallet, async || Ok(true)).await?;
    }
    let relay = list.homes[1].region.replace('r', "relay-");
    testbed.process(&relay).kill();
    for _ in 0..20 {
        calls += pay_until(&wallet, async || Ok(true)).await?;
    }
    assert_eq!(testbed.runs("homes").await?, calls);
    assert_books_balance(&testbed, &wallet).await?;

    // This copy goes direct, so only a note that it cannot read has it fetch the list (N11).
    drop(wallet);
    let found = Cli(testbed.scratch("found"));
    std::fs::create_dir(&found.0)?;
    Cli(testbed.scratch("w")).run(&["gateways", "--direct"]).await?;
    std::fs::copy(testbed.scratch("w").join("wallet"), found.0.join("wallet"))?;
    found.run(&["repair"]).await?;
    let copy = Wallet::open(&found.0)?;
    copy.gather().await?;
    assert_books_balance(&testbed, &copy).await
}
