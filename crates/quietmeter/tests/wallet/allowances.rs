//! Allowances, from the owner's first command to the last.

use futures_util::future::try_join_all;
use quietmeter_wallet::{Allowance, Error};

use super::words::{rotate, start};
use super::*;

const CENT: u64 = DOLLAR / 100;

/// A call that costs just over $0.004.
fn dear(prompt: &str) -> String {
    quietmeter::local::chat(&format!("[sim tokens=1000] {prompt}"), 1000)
}

/// The owner has all that was not charged, but for dust, and its history adds up to that.
async fn assert_has_the_rest(testbed: &Testbed, owner: &Wallet) -> Result<()> {
    owner.gather().await?;
    let (balance, audit) = (owner.balance().await?, testbed.operator.audit().await?);
    let missing = audit.deposited - audit.charged - u128::from(balance.balance);
    assert!(missing < u128::from(20 * FEE) && balance.allowed == 0, "{missing}: {balance:?}");
    let sign = |event: &Event| if event.is_credit() { 1 } else { -1 };
    let sum: i64 = owner.history().await?.iter().map(|it| sign(&it.event) * it.amount as i64).sum();
    assert_eq!(sum, balance.balance as i64);
    Ok(())
}

#[tokio::test]
async fn an_agent_spends_its_allowance_and_no_more_and_the_rest_comes_back() -> Result<()> {
    let testbed = start().await;
    drop(testbed.wallet("w", "20").await?);
    let (owner, agent, file) =
        (Cli(testbed.scratch("w")), Cli(testbed.scratch("agent")), testbed.scratch("file"));
    let name = file.to_str().unwrap();
    assert_fails_with(owner.run(&["allow", "21", "--out", name]).await, "balance is too small");
    owner.run(&["allow", "0.01", "--out", name]).await?;
    assert_fails_with(owner.run(&["allow", "1", "--out", name]).await, "exists");
    let (text, secret) = (std::fs::read_to_string(&file)?, Wallet::open(&owner.0)?.words()?);
    assert!(!text.contains(&hex::encode(*secret.secret().to_bytes())));
    assert_fails_with(
        Allowance::from_bytes(&text.as_bytes()[..text.len() - 9]),
        "not a whole file",
    );

    assert!(agent.run(&["accept", name]).await?.contains("balance $0.0099"));
    let call = async |prompt| agent.run(&["call", CHAT, "--data", &dear(prompt)]).await;
    call("one").await?;
    call("two").await?;
    assert_fails_with(call("three").await, "Its owner can top it up");
    for command in [
        "words",
        "deposit-code",
        "topup 5 --below 2 --monthly 20",
        "allow 1",
        "withdraw all --payee me",
    ] {
        assert_fails_with(
            agent.run(&Vec::from_iter(command.split(' '))).await,
            "holds an allowance",
        );
    }
    owner.run(&["allow", "1", "--to", "1"]).await?;
    call("four").await?;
    let listed: Value = serde_json::from_str(&owner.run(&["allowances", "--json"]).await?)?;
    assert_eq!((&listed[0]["number"], &listed[0]["allowed"]), (&1.into(), &(DOLLAR + CENT).into()));

    assert!(owner.run(&["take-back", "1"]).await?.contains("took back $0.997"));
    assert_fails_with(call("five").await, "has taken this allowance back");
    assert_fails_with(owner.run(&["take-back", "1"]).await, "there is no allowance 1");
    assert_has_the_rest(&testbed, &Wallet::open(&owner.0)?).await
}

#[tokio::test]
async fn a_fleet_goes_on_after_a_rotation_until_the_words_alone_stop_it() -> Result<()> {
    let mut testbed = start().await;
    let gateway = &testbed.gateways()[0];
    let owner = wallet_via(&testbed, "w", &[gateway]).await?;
    until_gateways_are_current(&testbed).await?;
    let allowance = owner.allow("0.5".parse()?).await?;
    let dirs = ["a", "b", "c"].map(|name| testbed.scratch(name));
    let fleet = try_join_all(dirs.iter().map(|dir| Wallet::accept(dir, &allowance))).await?;
    try_join_all(fleet.iter().map(|worker| pay(worker, "before"))).await?;

    rotate(&mut testbed).await?;
    owner.renew().await?;
    try_join_all(fleet.iter().map(|worker| pay(worker, "after"))).await?;
    assert!((49 * CENT..50 * CENT).contains(&owner.allowances().await?[0].left));

    let found =
        Wallet::recover(&testbed.scratch("found"), &owner.words()?, Setup::direct([gateway]))
            .await?;
    let work = async |worker| loop {
        if let Err(cause) = pay(worker, "[sim delay=100ms]").await {
            ensure!(matches!(cause.downcast_ref(), Some(Error::AllowanceEnded)), cause);
            return Ok(());
        }
    };
    let take_back = async { Ok(found.take_back(allowance.number).await?) };
    assert!(tokio::try_join!(take_back, try_join_all(fleet.iter().map(work)))?.0 > 0);
    assert_has_the_rest(&testbed, &found).await
}

#[tokio::test]
async fn an_order_with_a_name_is_granted_once() -> Result<()> {
    let testbed = start().await;
    drop(testbed.wallet("w", "20").await?);
    let (owner, file) = (Cli(testbed.scratch("w")), testbed.scratch("file"));
    for _ in 0..2 {
        owner.run(&["allow", "1", "--order", "crawler", "--out", file.to_str().unwrap()]).await?;
        owner.run(&["allow", "2", "--order", "march", "--to", "1"]).await?;
    }
    owner.run(&["allow", "2", "--order", "april", "--to", "1"]).await?;
    assert_fails_with(owner.run(&["allow", "3", "--order", "march"]).await, "another name");
    assert_fails_with(owner.run(&["allow", "3", "--order", " "]).await, "is empty");
    let listed = Wallet::open(&owner.0)?.allowances().await?;
    assert_eq!(Vec::from_iter(listed.iter().map(|it| it.allowed)), [5 * DOLLAR]);
    Ok(())
}
