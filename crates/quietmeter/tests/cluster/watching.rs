//! What `status` and the metrics say of troubles that refuse no call yet.

use crate::common;

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use quietmeter::fetch;
use quietmeter::local::Shape;
use quietmeter_deploy::{Tls, files};
use quietmeter_lab::{Billing, Testbed, chat, eventually};
use quietmeter_transport::{Authority, Role};

const DAY: Duration = Duration::from_hours(24);

async fn until_status_says(testbed: &Testbed, words: &str) -> Result<bool> {
    eventually(words, async || {
        let status = testbed.operator.status().await;
        Ok(status.to_string().contains(words).then_some(status.healthy))
    })
    .await
}

fn succeeds(testbed: &Testbed, words: &[&str]) -> Result<bool> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quietmeter"));
    Ok(command.args(words).arg("--cluster").arg(testbed.directory()).output()?.status.success())
}

#[tokio::test]
async fn every_certificate_that_is_about_to_expire_is_named() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let (key, mut public) =
        (rcgen::KeyPair::generate()?, rcgen::CertificateParams::new(["127.0.0.1".into()])?);
    public.not_after = (SystemTime::now() + 5 * DAY).into();
    let tls = Tls { chain: scratch.path().join("chain"), key: scratch.path().join("key") };
    fs::write(&tls.chain, public.self_signed(&key)?.pem())?;
    fs::write(&tls.key, key.serialize_pem())?;
    let testbed = common::start(Shape { tls: Some(tls), relays: 0, ..Shape::default() }).await;
    let public = "the public certificate of gateway-0, gateway-1 expires within 5 days";
    assert!(until_status_says(&testbed, public).await?, "it holds up no rolling restart");
    assert_eq!(testbed.operator.status().await.attention.len(), 1);

    let secret = |file| files::read_text(&testbed.directory().join("secrets").join(file));
    let authority = Authority::from_pem(&secret("authority.pem")?, &secret("authority.key")?)?;
    for (holder, name, role, days) in
        [("nodes/store-1", "store-1", Role::Store, 20), ("billing", "billing", Role::Billing, 9)]
    {
        let issued = authority.issue_for(name, role, days * DAY)?;
        let path = testbed.directory().join(holder).join("identity.pem");
        files::write(&path, issued.certificate_pem + &issued.key_pem)?;
    }
    Billing::at(&testbed.operator.cluster, "ledger-0")?
        .post("/v1/deposits", Billing::body(&[]))
        .await?;
    until_status_says(&testbed, "the certificate of store-1 expires within 20 days").await?;
    until_status_says(&testbed, "the certificate of billing expires within 9 days").await?;

    // Billing's renewal counts, whichever ledger node sees it.
    assert!(succeeds(&testbed, &["provision"])?);
    Billing::at(&testbed.operator.cluster, "ledger-1")?
        .post("/v1/deposits", Billing::body(&[]))
        .await?;
    let renewed = async || Ok((testbed.operator.status().await.attention.len() == 1).then_some(()));
    eventually("only the public certificate is left", renewed).await
}

#[tokio::test]
async fn a_failed_audit_shows_until_one_passes_and_a_backup_is_noted() -> Result<()> {
    let credit = quietmeter_deploy::Credit { epoch: Duration::from_secs(2), ..Default::default() };
    let mut testbed = common::start(Shape { credit, ..Shape::default() }).await;
    assert!(succeeds(&testbed, &["audit"])?);

    common::mint(&testbed).await?;
    assert!(!succeeds(&testbed, &["audit"])?);
    let failed = "the last audit found that more has gone out than came in";
    assert!(!until_status_says(&testbed, failed).await?);
    let ledger = ["ledger-0", "ledger-1", "ledger-2"];
    ledger.iter().for_each(|name| testbed.process(name).kill());
    ledger.iter().try_for_each(|name| testbed.process(name).start())?;
    until_status_says(&testbed, failed).await?;
    testbed.lanes(1).await?;
    assert!(succeeds(&testbed, &["audit"])?);
    testbed.until_healthy().await?;

    // Until there is a backup, its age is the ledger's own.
    let shown =
        async |gauge| testbed.metric("ledger-0", &format!("quietmeter_ledger_{gauge}")).await;
    let ledger_time = async || anyhow::Ok(2.0 * (shown("epoch").await? - 1.0));
    let then =
        eventually("time passes", async || Ok(Some(ledger_time().await?).filter(|it| *it > 0.0)))
            .await?;
    assert!(shown("backup_age_seconds").await? >= then - 2.0);
    let backup = testbed.scratch("backup");
    assert!(succeeds(&testbed, &["backup", backup.to_str().context("a plain path")?])?);
    eventually("the backup is noted", async || {
        Ok((shown("backup_age_seconds").await? <= ledger_time().await? - then).then_some(()))
    })
    .await
}

/// Every node's `/metrics`, after a paid call through the relay.
async fn pages() -> Result<Vec<String>> {
    let testbed = common::start(Shape::default()).await;
    let wallet = testbed.wallet("wallet", "1").await?;
    wallet.call(&quietmeter_wallet::Request::post(quietmeter_lab::CHAT, chat("hello"))?).await?;
    let mut pages = Vec::new();
    for node in &testbed.operator.cluster.topology.nodes {
        let page = fetch::get(&format!("http://{}/metrics", node.admin)).await?;
        pages.push(String::from_utf8(page.into_body().into())?);
    }
    Ok(pages)
}

#[tokio::test]
async fn every_metric_has_a_line_in_help_txt() -> Result<()> {
    let text = pages().await?.concat();
    let named = |mark| {
        BTreeSet::from_iter(
            text.lines().filter_map(|line| line.strip_prefix(mark)?.split(' ').next()),
        )
    };
    assert!(named("# TYPE ").len() > 50);
    assert_eq!(&named("# TYPE ") - &named("# HELP "), BTreeSet::new());
    Ok(())
}

#[tokio::test]
#[ignore = "it needs promtool, which tests/outside/prometheus/run fetches"]
async fn promtool_finds_no_fault_with_any_node_s_metrics() -> Result<()> {
    for page in pages().await? {
        let mut promtool =
            Command::new("promtool").args(["check", "metrics"]).stdin(Stdio::piped()).spawn()?;
        promtool.stdin.take().context("it is piped")?.write_all(page.as_bytes())?;
        ensure!(promtool.wait()?.success(), "promtool has said why");
    }
    Ok(())
}
