//! Credit from before notes, on deployments that had Groth16 in epochs 1 and 2.
//!
//! Here it begins as deposits to old codes. `stored.rs` has the wallets that paid with it.

use std::fs;
use std::time::Duration;

use quietmeter::local::Shape;
use quietmeter_deploy::{Bundle, Credit};
use quietmeter_protocol::api::{BUILT_IN_PATH, REFUND_HEADER, REFUNDS_PATH};
use quietmeter_protocol::{Element, Epoch, Refund, RefundTicket};
use quietmeter_wallet::{Error, Options};

use super::accidents::{old_code, secret_in};
use super::notes::assert_has_crossed;
use super::stand_in::{Act, StandIn, spend_in};
use super::*;

/// One owner's secret, whose wallets call through the stand-in.
struct Owner {
    testbed: Testbed,
    stand_in: StandIn,
    first: Wallet,
}

impl Owner {
    async fn with(deposits: &[(Epoch, &str)], shape: Shape) -> Result<Self> {
        let testbed = common::start_after_groth16(shape).await?;
        let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
        let first = Wallet::init(&testbed.scratch("first"), Setup::direct([&stand_in.url])).await?;
        let owner = Self { testbed, stand_in, first };
        for (number, (epoch, amount)) in (0..).zip(deposits) {
            owner.fund((*epoch, number), amount).await?;
        }
        Ok(owner)
    }

    async fn fund(&self, (epoch, number): (Epoch, u32), amount: &str) -> Result<()> {
        let code =
            old_code(&self.first, &secret_in(&self.testbed.scratch("first"))?, epoch, number);
        self.testbed.operator.deposit(code, amount.parse()?).await?;
        until_gateways_are_current(&self.testbed).await
    }

    /// A wallet that has found the old deposits.
    async fn wallet(&self, name: &str) -> Result<Cli> {
        let (cli, setup) = (Cli(self.testbed.scratch(name)), Setup::direct([&self.stand_in.url]));
        Wallet::recover(&cli.0, &self.first.words()?, setup).await?.balance().await?;
        Ok(cli)
    }

    fn copy_of(&self, cli: &Cli, name: &str) -> Result<Cli> {
        damage::copy_all(&cli.0, &self.testbed.scratch(name))?;
        Ok(Cli(self.testbed.scratch(name)))
    }

    /// The spends of the old scheme that have left since the last call.
    fn old_spends(&self) -> Vec<quietmeter_protocol::Spend> {
        let spends = self.stand_in.take().into_iter().filter_map(|it| spend_in(&it.request));
        spends.filter(|it| it.proof.of_notes().is_none()).collect()
    }

    /// How many tickets those were of.
    fn old_tickets_spent(&self) -> usize {
        let tickets = self.old_spends().into_iter().map(|it| *it.claim.nullifier.0.as_bytes());
        std::collections::BTreeSet::from_iter(tickets).len()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_call_imports_and_so_do_late_deposits_and_backups() -> Result<()> {
    let mut owner = Owner::with(&[(1, "2"), (1, "1"), (2, "4")], Shape::default()).await?;
    let cli = owner.wallet("w").await?;
    let early = owner.copy_of(&cli, "early")?;
    assert_eq!(cli.balance().await?, (7 * DOLLAR, 0));
    assert_eq!(owner.testbed.operator.audit().await?.charged, 0, "a balance spends nothing");

    cli.call("with old credit").await?;
    // Two merge generation 0, and four take it through two gates. Four merge generation 1, and three send that on.
    assert_eq!(owner.old_tickets_spent(), 13);
    assert_has_crossed(&cli.0, 7 * DOLLAR).await?;

    owner.fund((1, 9), "8").await?;
    assert_has_crossed(&early.0, 15 * DOLLAR).await?;
    notes::rotate(&mut owner.testbed).await?;
    let words = owner.wallet("words").await?;
    assert_has_crossed(&words.0, 15 * DOLLAR).await?;
    assert_books_balance(&owner.testbed, &Wallet::open(&words.0)?).await
}

#[tokio::test(flavor = "multi_thread")]
async fn all_arrives_although_the_wallet_is_killed_again_and_again() -> Result<()> {
    let deposits = [(1, "1"), (1, "20"), (1, "5"), (2, "2")];
    let owner = Owner::with(&deposits, Shape::default()).await?;
    let cli = owner.wallet("w").await?;
    crossing::renew_amid_kills(&cli, &owner.stand_in, 2, 3).await?;
    payouts::assert_withdraws_all(&owner.testbed, &cli.0, "27.99").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_finds_the_deposits_of_its_original_before_it_picks_a_gate() -> Result<()> {
    let owner = Owner::with(&[(2, "1")], Shape::default()).await?;
    let cli = owner.wallet("w").await?;
    let put_back = snapshot(&cli.0)?;
    owner.fund((2, 1), "4").await?;
    // After so many deposits, a wallet no longer looks for other copies' codes as a routine.
    owner.testbed.lanes(quietmeter_wallet::limits::ROUTINE_LEAVES as usize + 1).await?;
    until_gateways_are_current(&owner.testbed).await?;
    cli.run(&["balance", "--catch-up"]).await?;
    cli.run(&["renew"]).await?;
    put_back()?;
    owner.fund((2, 2), "2").await?;
    assert_has_crossed(&cli.0, 7 * DOLLAR).await
}

#[tokio::test(flavor = "multi_thread")]
async fn paths_that_an_earlier_release_dropped_are_found_by_a_scan() -> Result<()> {
    let owner = Owner::with(&[(2, "1"), (2, "3"), (2, "2")], Shape::default()).await?;
    let Cli(dir) = owner.wallet("w").await?;
    // Release 0.2.0 kept the oldest path, and had no name for a lane but its 48 bits.
    let mut saved = crossing::state(&dir)?;
    let deposits = &mut saved["state"]["deposits"];
    deposits["paths"].as_array_mut().unwrap().truncate(1);
    deposits["tracker"]["deposits"].as_array_mut().unwrap().truncate(1);
    let lanes = saved["state"]["lanes"]["lanes"].as_object_mut().unwrap();
    *lanes =
        lanes.values().map(|lane| (lane["ticket"]["lane"].to_string(), lane.clone())).collect();
    crossing::put_state(&dir, &saved)?;
    assert_has_crossed(&dir, 6 * DOLLAR).await
}

/// A sealed state is a sum, so whoever holds the refund key can take from it without reading it.
#[tokio::test(flavor = "multi_thread")]
async fn a_state_that_the_provider_has_altered_is_refused_in_another_copys_spend_too() -> Result<()>
{
    let owner = Owner::with(&[(1, "1"), (1, "1")], Shape::default()).await?;
    let (gateway, cluster) = (&owner.testbed.gateways()[0], &owner.testbed.operator.cluster);
    let original = owner.wallet("w").await?;
    let backup = owner.copy_of(&original, "backup")?;
    original.run(&["renew"]).await?;

    // The first half of a merge leaves all of its lane's money there.
    let claim = owner.old_spends()[0].claim;
    let path = format!("{REFUNDS_PATH}{}", claim.nullifier.0);
    let found = fetch::get(&format!("{gateway}{path}?epoch={}&generation=0", claim.epoch)).await?;
    let refund = found.headers()[REFUND_HEADER].to_str()?.parse::<RefundTicket>()?.refund;
    let mut state = *refund.state.as_bytes();
    let low = state.first_chunk_mut().unwrap();
    *low = (u128::from_le_bytes(*low) - u128::from(DOLLAR / 2)).to_le_bytes();
    let refund = Refund { state: Element::from_bytes(state).unwrap(), ..refund };
    let key = Bundle::open(&cluster.bundle_path("gateway-0"))?.refund_key()?;
    let altered = key.sign(&cluster.deployment.id(), &refund);
    owner.stand_in.rule(move |request| match request.uri().path() == path {
        true => Act::Ticket(altered.into()),
        false => Act::Pass,
    });
    assert_fails_with(backup.run(&["balance"]).await, "has been altered");

    owner.stand_in.rule(|_| Act::Pass);
    assert_has_crossed(&backup.0, 2 * DOLLAR).await
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_a_fee_above_the_owners_cap_nor_a_spend_that_is_not_saved_leaves() -> Result<()> {
    let owner = Owner::with(&[(2, "1")], Shape::default()).await?;
    let cli = owner.wallet("w").await?;
    let options = Options { max_call: Some("0.0000009".parse()?), ..Options::default() };
    let refusal = Wallet::open_with(&cli.0, options)?.upkeep().await;
    assert!(matches!(refusal, Err(Error::CallCap { .. })), "{refusal:?}");
    assert_eq!(owner.old_tickets_spent(), 0);

    let (state, (report, saved)) = (cli.0.join("state"), std::sync::mpsc::channel());
    owner.stand_in.rule(move |request| {
        if let Some(spend) = spend_in(request).filter(|it| it.proof.of_notes().is_none()) {
            let file = String::from_utf8_lossy(&fs::read(&state).unwrap()).into_owned();
            report.send(file.contains(&serde_json::to_string(&spend.claim).unwrap())).unwrap();
        }
        Act::Pass
    });
    cli.run(&["renew"]).await?;
    let saved = Vec::from_iter(saved.try_iter());
    assert!(!saved.is_empty() && !saved.contains(&false), "{saved:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn processes_import_once_between_them_and_none_waits_for_one_that_is_suspended() -> Result<()>
{
    let owner = Owner::with(&[(2, "1"), (2, "2"), (2, "4")], Shape::default()).await?;
    let cli = owner.wallet("w").await?;
    let (sent, mut is_sent) = tokio::sync::watch::channel(false);
    owner.stand_in.rule(move |it| match it.uri() == BUILT_IN_PATH && !sent.send_replace(true) {
        true => Act::Freeze,
        false => Act::Pass,
    });
    let suspended = cli.command(&["renew"]).spawn()?;
    is_sent.wait_for(|it| *it).await?;
    cli.suspend(&suspended)?;

    tokio::try_join!(cli.call("one"), cli.call("two"), cli.call("three"))?;
    // Four merge, and three send to gates. A merge that was undone would add two.
    assert_eq!(owner.old_tickets_spent(), 7);
    drop(suspended);
    assert_has_crossed(&cli.0, 7 * DOLLAR).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_past_the_lifetime_reports_what_it_cannot_reach_unless_that_has_crossed()
-> Result<()> {
    const LIFETIME: Epoch = 10;
    let credit = Credit { epoch: Duration::from_secs(3), lifetime: LIFETIME, ..Credit::default() };
    let owner = Owner::with(&[(2, "1")], Shape { credit, ..Shape::default() }).await?;
    let cli = owner.wallet("w").await?;
    let backup = owner.copy_of(&cli, "backup")?;
    // Nobody imports this one's.
    let sleeper = Owner {
        first: Wallet::init(&owner.testbed.scratch("other"), Setup::direct([&owner.stand_in.url]))
            .await?,
        ..owner
    };
    let code = old_code(&sleeper.first, &secret_in(&sleeper.testbed.scratch("other"))?, 2, 0);
    sleeper.testbed.operator.deposit(code, "3".parse()?).await?;
    until_gateways_are_current(&sleeper.testbed).await?;
    let asleep = sleeper.wallet("asleep").await?;
    let (testbed, its_backup) = (&sleeper.testbed, sleeper.copy_of(&asleep, "its backup")?);

    let began = testbed.head().await?.epoch;
    for epoch in (began..began + LIFETIME + 7).step_by(4) {
        common::step_to(testbed, epoch).await?;
        cli.run(&["renew"]).await?;
    }
    let right = cli.balance().await?;
    backup.run(&["balance", "--catch-up"]).await?;
    assert_eq!(backup.balance().await?, right);

    let json: Value = serde_json::from_str(&asleep.run(&["balance", "--json"]).await?)?;
    assert_eq!((&json["expired"], &json["out_of_reach"]), (&(3 * DOLLAR).into(), &0.into()));
    for command in [&["balance"][..], &["repair"], &["call", CHAT, "--data", &chat("hello")]] {
        assert_fails_with(its_backup.run(command).await, "$3.00 may be out of reach");
    }
    its_backup.run(&["repair", "--accept-loss"]).await?;
    assert_eq!(its_backup.balance().await?, (0, 0));
    Ok(())
}
