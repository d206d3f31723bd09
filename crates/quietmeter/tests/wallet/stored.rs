//! Whole deployments that earlier builds stored, whose wallets must still have all their credit, as notes.
//!
//! `tests/stored/README.md` says what each wallet has been through.

use std::collections::BTreeMap;
use std::fs::{self, File};

use futures_util::{StreamExt, TryStreamExt, stream};
use quietmeter::local::{LocalCluster, Program};
use quietmeter_circuit::Trapdoor;
use quietmeter_credit::to_scalar;
use quietmeter_deploy::{Cluster, NodeRole, files};
use quietmeter_ledger_client::Redemption;
use quietmeter_protocol::{Element, Money, Voucher};
use quietmeter_scheme::{PublicKeys, Recipe};
use quietmeter_wallet::Words;
use serde::Deserialize;
use sha2::{Digest, Sha256};
use tempfile::TempDir;

use super::*;

/// What a wallet may pay to settle, cross and withdraw. The least that any fixture could lose is larger.
const MOST_FEES: u64 = 500 * FEE;

#[derive(Deserialize)]
struct Recording {
    audit: BTreeMap<String, u128>,
    wallets: Wallets,
}

type Wallets = BTreeMap<String, Facts>;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Facts {
    /// By the provider's books, once `to_fund` is funded and its unredeemed payouts are back.
    holds: u64,
    /// The files that have only their header, each with the SHA-256 of the public key that follows it.
    keys: BTreeMap<String, String>,
    /// All that is left of a wallet with no files.
    words: Option<String>,
    to_fund: BTreeMap<String, u64>,
    to_void: Vec<String>,
    /// The amount that each payee was paid.
    redeemed: BTreeMap<String, u64>,
    repeat: Option<Repeat>,
    /// One that it has claimed, and one that nobody has.
    gifts: Vec<String>,
}

/// A call that ran and was charged, and whose proxy was killed before it could answer.
#[derive(Deserialize)]
struct Repeat {
    proxy: String,
    body: String,
}

/// A recorded deployment that runs again on this build.
struct Revived {
    // Declared first, so that nodes die before their files go and their addresses are given up.
    cluster: LocalCluster,
    fixture: PathBuf,
    scratch: TempDir,
    /// Ledger nodes and wallets have stored the nodes' addresses, so two runs must take turns.
    _addresses: File,
}

impl Revived {
    async fn start(name: &str) -> Result<(Self, Recording)> {
        let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/stored").join(name);
        let addresses =
            File::create(std::env::temp_dir().join(format!("quietmeter-stored-{name}")))?;
        addresses.lock()?;
        let scratch = TempDir::with_prefix("quietmeter-")?;
        let mut tar = Command::new("tar");
        tar.args(["--no-same-owner", "-xzf"]).arg(fixture.join("cluster.tar.gz"));
        ensure!(tar.current_dir(&scratch).status().await?.success(), "tar failed");
        let directory = scratch.path().join("cluster");
        make_the_first_key_again(&directory)?;
        // The recorded certificates last two years.
        Cluster::renew(&directory)?;
        let program = Program::at(env!("CARGO_BIN_EXE_quietmeter"));
        let mut cluster = LocalCluster::launch(&directory, program)?;
        cluster.until_serving().await?;
        let recording = files::read_json(&fixture.join("facts.json"))?;
        Ok((Self { cluster, fixture, scratch, _addresses: addresses }, recording))
    }

    fn cli(&self, name: &str) -> Cli {
        Cli(self.scratch.path().join(name))
    }

    async fn put_back(&self, name: &str, facts: &Facts) -> Result<()> {
        let Cli(dir) = self.cli(name);
        if let Some(words) = &facts.words {
            let setup = Setup::direct(self.cluster.urls(NodeRole::Gateway));
            Wallet::recover(&dir, &Words::parse(words)?, setup).await?;
            return Ok(());
        }
        let mut copy = Command::new("cp");
        ensure!(copy.arg("-R").arg(self.fixture.join(name)).arg(&dir).status().await?.success());
        let bundle = self.cluster.operator.cluster.bundle_path("gateway-0");
        let keys = fs::read_dir(bundle)?.map(|it| fs::read(it?.path()));
        let keys = Vec::from_iter(keys.flatten().map(|it| (hex::encode(Sha256::digest(&it)), it)));
        for (file, hash) in &facts.keys {
            let (_, key) =
                keys.iter().find(|it| it.0 == *hash).context("no gateway has its key")?;
            fs::write(dir.join(file), [&fs::read(dir.join(file))?, &key[..]].concat())?;
        }
        Ok(())
    }

    /// Has billing finish what it had left open.
    async fn settle_with(&self, facts: &Facts) -> Result<()> {
        let operator = &self.cluster.operator;
        for (code, amount) in &facts.to_fund {
            operator
                .deposit(code.parse()?, Money::from_nanos(*amount).context("too much")?)
                .await?;
        }
        for voucher in &facts.to_void {
            let mut void = Command::new(env!("CARGO_BIN_EXE_quietmeter"));
            void.args(["payouts", "void", voucher, "--cluster"]).arg(&operator.cluster.directory);
            ensure!(void.output().await?.status.success(), "{voucher} cannot be voided");
        }
        Ok(())
    }

    /// Takes a wallet through an owner's usual commands, and returns what that has cost.
    async fn empty(&self, name: &str, facts: &Facts) -> Result<u64> {
        let (cli, ledger) = (self.cli(name), &self.cluster.operator.ledger);
        for command in [&["balance", "--catch-up"][..], &["cancel"], &["renew"], &["gather"]] {
            cli.run(command).await?;
        }
        for (payee, amount) in &facts.redeemed {
            let dollars = format!("0.{amount:09}");
            match withdraw(&cli, &dollars, payee).await {
                Ok(voucher) => {
                    let verdict = ledger.check_voucher(voucher).await?;
                    ensure!(verdict == Ok(Redemption::AlreadyRedeemed), "it withdrew again");
                }
                Err(said) => ensure!(said.to_string().contains("was redeemed already"), said),
            }
        }

        // Only the current generation, which has notes, makes payouts.
        let voucher = withdraw(&cli, "all", "all").await?;
        let paid = voucher.amount().nanos();
        let verdict = ledger.redeem(voucher).await?;
        ensure!(verdict == Ok(Redemption::Redeemed), "{verdict:?}");
        let shown = balance(&cli).await?;
        for figure in ["pending", "elsewhere", "allowed", "expired", "unresolved", "out_of_reach"] {
            ensure!(shown[figure].as_u64().unwrap_or(0) == 0, "it has some {figure}: {shown}");
        }
        let left = shown["balance"].as_u64().context("no balance")?;
        ensure!(left < DOLLAR / 100 + MOST_FEES, "it could not withdraw all: {shown}");
        let old_lanes = &crossing::state(&cli.0)?["state"]["lanes"]["lanes"];
        ensure!(old_lanes.as_object().is_none_or(|it| it.is_empty()), "it still has {old_lanes}");
        let cost = facts.holds.checked_sub(paid + left).filter(|cost| *cost <= MOST_FEES);
        cost.with_context(|| format!("it held {}, and got {paid} and {left}", facts.holds))
    }
}

/// Generation 0's proving key is the only one that `provision` cannot make again. Its trapdoor was kept.
fn make_the_first_key_again(directory: &Path) -> Result<()> {
    let elements: [Element; 5] = files::read_json(&directory.join("trapdoor.json"))?;
    let [tau, alpha, beta, gamma, delta] = elements.map(to_scalar);
    let mut seed = [0; 32];
    hex::decode_to_slice(
        files::read_text(&directory.join("secrets/refund.key"))?.trim(),
        &mut seed,
    )?;
    let deployment = Cluster::open(directory)?.deployment;
    let keys = PublicKeys::first(&deployment);
    let recipe =
        Recipe { scheme: keys.scheme, design: keys.design(), lookbacks: deployment.lookbacks };
    let (key, _) = recipe.set_up(&seed, &Trapdoor { tau, alpha, beta, gamma, delta })?;
    files::write(&directory.join("secrets/proving.key"), key)
}

async fn balance(cli: &Cli) -> Result<Value> {
    Ok(serde_json::from_str(&cli.run(&["balance", "--json", "--catch-up"]).await?)?)
}

async fn withdraw(cli: &Cli, amount: &str, payee: &str) -> Result<Voucher> {
    Ok(cli.run(&["withdraw", amount, "--payee", payee]).await?.trim().parse()?)
}

async fn assert_is_not_paid_twice(cli: &Cli, Repeat { proxy, body }: &Repeat) -> Result<()> {
    let (mut proxy, url) = cli.serve(proxy, &[]).await?;
    let reply = eventually("the first call is decided", async || {
        let request = http::Request::post(format!("{url}/echo"));
        let request = request.header("content-type", "application/json");
        let reply = fetch::send(request.body(body.clone().into())?).await?;
        Ok(Some(reply).filter(|it| it.status() != 503))
    })
    .await?;
    assert!(String::from_utf8_lossy(reply.body()).contains("answer_lost"), "{reply:?}");
    Ok(proxy.kill().await?)
}

/// Every nano-dollar that the wallets held ends in a payout, in a note, or in a fee that the audit counts.
async fn assert_all_credit_reaches_notes(
    name: &str,
    first: impl AsyncFnOnce(&Revived, &Wallets) -> Result<()>,
) -> Result<()> {
    let (site, Recording { audit: recorded, wallets }) = Revived::start(name).await?;
    let (site, operator) = (&site, &site.cluster.operator);
    let opened = serde_json::to_value(operator.audit().await?)?;
    for (total, amount) in &recorded {
        assert_eq!(opened[total].as_u64().map(u128::from), Some(*amount), "{total}");
    }
    for (name, facts) in &wallets {
        site.settle_with(facts).await?;
        site.put_back(name, facts).await.with_context(|| name.clone())?;
    }
    let funded = operator.audit().await?;
    let held = wallets.values().map(|it| u128::from(it.holds)).sum::<u128>();
    assert_eq!(held + recorded["charged"] + recorded["redeemed"], funded.deposited);

    // A holder's credit counts as its owner's.
    let owners = || stream::iter(wallets.iter().filter(|(_, facts)| facts.holds > 0));
    let counts = async |(name, facts): (&String, &Facts)| {
        let shown = balance(&site.cli(name)).await.with_context(|| name.clone())?;
        // What is pending or allowed counts with the most that can be left of it.
        let figures = ["balance", "pending", "allowed", "withdrawn"];
        let counted: u64 = figures.iter().filter_map(|it| shown[it].as_u64()).sum();
        let due = facts.holds + facts.redeemed.values().sum::<u64>();
        ensure!(counted.abs_diff(due) <= MOST_FEES, "{name} holds {due}, and shows {shown}");
        anyhow::Ok(())
    };
    owners().map(counts).buffer_unordered(4).try_collect::<()>().await?;
    assert_eq!(operator.audit().await?.charged, recorded["charged"], "a balance spends nothing");

    for (name, facts) in &wallets {
        if let Some(repeat) = &facts.repeat {
            assert_is_not_paid_twice(&site.cli(name), repeat).await?;
        }
    }
    first(site, &wallets).await?;
    let empties = async |(name, facts): (&String, &Facts)| {
        site.empty(name, facts).await.with_context(|| name.clone())
    };
    let costs: Vec<u64> = owners().map(empties).buffer_unordered(4).try_collect().await?;
    let audit = operator.audit().await?;
    assert_eq!(u128::from(costs.iter().sum::<u64>()), audit.charged - recorded["charged"]);
    assert_eq!((audit.paid_out, audit.open_claims), (audit.redeemed, 0));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn all_credit_of_the_old_scheme_reaches_notes() -> Result<()> {
    // As when the store has forgotten the lane that led to a payout.
    let only_its_slip_knows_a_reference = async |site: &Revived, _: &Wallets| {
        let (cli, forgetful) = (site.cli("stale-backup"), site.cli("forgetful"));
        cli.run(&["renew"]).await?;
        damage::copy_all(&cli.0, &forgetful.0)?;
        let mut saved = crossing::state(&cli.0)?;
        let lanes = saved["state"]["lanes"].as_object_mut().context("it has no lanes")?;
        lanes.remove("redeemed_elsewhere").context("it has not found the payout")?;
        crossing::put_state(&forgetful.0, &saved)?;
        let said = forgetful.run(&["withdraw", "all", "--payee", "paid"]).await;
        assert_fails_with(said, "was redeemed already");
        Ok(())
    };
    assert_all_credit_reaches_notes("groth16", only_its_slip_knows_a_reference).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deployment_of_notes_opens_whole_with_its_homes_wallets_and_allowances() -> Result<()> {
    let use_the_allowance = async |site: &Revived, _: &Wallets| {
        let (holder, second) = (site.cli("holder"), site.cli("second holder"));
        let file = holder.0.join("allowance-as-given");
        second.run(&["accept", file.to_str().context("an odd path")?]).await?;
        for cli in [&holder, &second] {
            cli.run(&["call", "/rpc", "--data", r#"{"jsonrpc":"2.0","id":1,"method":"sim_ping"}"#])
                .await?;
        }
        site.cli("owner").run(&["take-back", "1"]).await.map(drop)
    };
    assert_all_credit_reaches_notes("notes", use_the_allowance).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deployment_that_is_crossing_in_parts_opens_whole_with_its_gifts_and_orders() -> Result<()>
{
    let repeat_each = async |site: &Revived, wallets: &Wallets| {
        let (gifts, newcomer) = (&wallets["gifted"].gifts, site.cli("newcomer"));
        newcomer.run(&["init", &site.cluster.urls(NodeRole::Gateway)[0], "--direct"]).await?;
        assert_fails_with(newcomer.run(&["claim", &gifts[0]]).await, "has been claimed");
        newcomer.run(&["claim", &gifts[1]]).await?;

        let (owner, file) = (site.cli("merged"), site.scratch.path().join("allowance"));
        let file = file.to_str().context("an odd path")?;
        owner.run(&["allow", "1", "--order", "once", "--out", file]).await?;
        ensure!(balance(&owner).await?["allowed"].as_u64() < Some(2 * DOLLAR), "it granted again");
        owner.run(&["take-back", "1"]).await.map(drop)
    };
    assert_all_credit_reaches_notes("parts", repeat_each).await
}
