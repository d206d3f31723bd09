//! Marked callers go down every path, and no server keeps a trace of them (P1).

mod relayed;
mod traffic;

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use base64::Engine;
use base64::engine::general_purpose::{STANDARD, URL_SAFE};
use quietmeter::local::Shape;
use quietmeter_deploy::{NodeRole, Tls};
use quietmeter_lab::{Lane, Testbed};
use quietmeter_ledger_client::LedgerClient;
use quietmeter_ledger_core::milestone::Milestone;
use quietmeter_protocol::Document;
use quietmeter_wallet::Setup;
use rustls::ClientConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use serde_json::json;
use sha2::{Digest, Sha256};

use crate::marks::{Kind, Marks};
use crate::{as_a_gateway, common, metrics, read_files, short_epochs, until_sealed};

const HOST: &str = "127.0.0.1";

/// A cluster, and a caller whose every value is marked.
struct Run {
    testbed: Testbed,
    ledger: LedgerClient,
    marks: Marks,
    source: Ipv4Addr,
    tls: Arc<ClientConfig>,
    headers: String,
    lanes: Vec<Lane>,
    /// Keys and settings as they were before any call. Their megabytes of random bytes would now and
    /// then hold the four of an address.
    provisioned: BTreeMap<PathBuf, Vec<u8>>,
    /// What the servers have held at any time, by place.
    evidence: BTreeSet<(String, Vec<u8>)>,
}

#[tokio::test(flavor = "multi_thread")]
async fn no_server_keeps_a_trace_of_a_caller() -> Result<()> {
    let keys = tempfile::tempdir()?;
    let made = rcgen::generate_simple_self_signed([HOST.to_owned()])?;
    let tls = Tls { chain: keys.path().join("chain.pem"), key: keys.path().join("key.pem") };
    std::fs::write(&tls.chain, made.cert.pem())?;
    std::fs::write(&tls.key, made.signing_key.serialize_pem())?;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(made.cert.der().clone())?;
    let ca_file = Some(tls.chain.clone());
    let testbed = common::start(Shape { tls: Some(tls), ..short_epochs() }).await;
    let mut run = Run::new(testbed, roots).await?;

    run.deposits(Setup { ca_file, ..Setup::new(run.testbed.gateways()) }).await?;
    run.paid_calls().await?;
    run.refused_calls().await?;
    run.broken_connections().await?;
    run.sealed_calls().await?;
    run.collect().await?;
    run.outages().await?;
    until_sealed(&run.testbed, 20).await?;
    run.collect().await?;

    assert_eq!(run.leaks(), BTreeSet::new());
    let search = run.marks.search();
    let held = |place: &str, kind| {
        let mut there = run.evidence.iter().filter(|(name, _)| name.starts_with(place));
        there.any(|(_, bytes)| search.kinds_in(bytes).contains(&kind))
    };
    assert!(held("data/ledger", Kind::Commitment), "the scan cannot read the ledger's disk");
    assert!(run.evidence.iter().any(|(place, _)| place.ends_with(".sealed")));
    for place in ["logs/relay-0.log", "metrics/relay-0"] {
        assert!(run.evidence.iter().any(|(name, bytes)| name == place && !bytes.is_empty()));
    }
    let bytes: usize = run.evidence.iter().map(|(_, bytes)| bytes.len()).sum();
    println!(
        "{} patterns, {} files and pages, {bytes} bytes",
        search.patterns(),
        run.evidence.len()
    );
    run.plant_leaks().await
}

fn is_a_stores_milestone(place: &str) -> bool {
    place.starts_with("data/store")
        && (place.ends_with("/milestone") || place.contains("/keeper-record-"))
}

impl Run {
    async fn new(mut testbed: Testbed, roots: rustls::RootCertStore) -> Result<Self> {
        // The most talkative level shows all that the others would.
        for process in &mut testbed.processes {
            process.kill();
            process.argv.splice(..0, ["env".into(), "QUIETMETER_LOG=quietmeter=trace".into()]);
            process.start()?;
        }
        testbed.until_healthy().await?;
        let gateway = testbed.process("gateway-0").pid().context("it is not running")?;
        let limits = std::fs::read_to_string(format!("/proc/{gateway}/limits"))?;
        let words = limits.split_whitespace().collect::<Vec<_>>().join(" ");
        assert!(words.contains("Max core file size 0 0 "), "a crash could write requests to disk");
        let [x, y, z] = [(); 3].map(|()| rand::random_range(128..250));
        let (source, mut marks) = (Ipv4Addr::new(127, x, y, z), Marks::default());
        marks.add(Kind::Address, source.to_string());
        marks.add(Kind::Address, source.octets());
        let names =
            ["user-agent", "cookie", "x-api-key", "x-forwarded-for", "referer", "x-request-id"];
        let own_name = marks.word(Kind::Header);
        let line = |name| format!("{name}: {}\r\n", marks.word(Kind::Header));
        let headers = names.into_iter().chain([&*own_name]).map(line).collect();
        for gateway in testbed.operator.cluster.topology.with_role(NodeRole::Gateway) {
            marks.add(Kind::Gateway, gateway.name.as_bytes());
        }
        let tls = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth()
            .into();
        let provisioned = read_files(testbed.directory())?.into_iter();
        let provisioned =
            provisioned.filter(|(path, _)| !path.starts_with(testbed.directory().join("data")));
        let (provisioned, lanes) = (provisioned.collect(), testbed.lanes(64).await?);
        Ok(Self {
            ledger: as_a_gateway(&testbed)?,
            testbed,
            marks,
            source,
            tls,
            headers,
            lanes,
            provisioned,
            evidence: BTreeSet::new(),
        })
    }

    /// Takes down every node's files, with their names, and its logs and metrics.
    async fn collect(&mut self) -> Result<()> {
        self.mark_sealing_keys().await?;
        for (path, bytes) in read_files(self.testbed.directory())? {
            if self.provisioned.get(&path) != Some(&bytes) {
                let place = path.strip_prefix(self.testbed.directory())?.display().to_string();
                self.evidence.insert((place, bytes));
            }
        }
        for node in &self.testbed.operator.cluster.topology.nodes {
            self.evidence.insert((format!("metrics/{}", node.name), metrics(node).await?.into()));
        }
        Ok(())
    }

    fn leaks(&self) -> BTreeSet<(Kind, String)> {
        let (search, mut leaks) = (self.marks.search(), BTreeSet::new());
        for (place, bytes) in &self.evidence {
            for kind in
                [search.kinds_in(bytes), search.kinds_in(place.as_bytes())].into_iter().flatten()
            {
                let belongs = match kind {
                    // The ledger's newest root, which no spend has a say in.
                    Kind::Root if is_a_stores_milestone(place) => self
                        .after_milestone(place, bytes)
                        .is_some_and(|rest| !search.kinds_in(&rest).contains(&kind)),
                    Kind::Commitment | Kind::Root => place.starts_with("data/ledger"),
                    // A node may name itself and its peers, but not beside a record.
                    Kind::Gateway => !place.starts_with("data/store"),
                    _ => false,
                };
                leaks.extend((!belongs).then(|| (kind, place.clone())));
            }
        }
        leaks
    }

    /// The rest of a file that begins with a milestone which the ledger has signed. That includes the
    /// rest of a keeper's record, though it is signed too.
    fn after_milestone(&self, place: &str, file: &[u8]) -> Option<Vec<u8>> {
        let deployment = &self.testbed.operator.cluster.deployment;
        let (document, file) = match place.ends_with("/milestone") {
            true => (Document::Milestone, file),
            // A keeper's slot begins with two numbers.
            false => (Document::Record, postcard::take_from_bytes::<(u64, u64)>(file).ok()?.1),
        };
        let (signed, rest) = postcard::take_from_bytes(file).ok()?;
        let text = document.verify(signed, &deployment.id(), &deployment.head_key).ok()?;
        Some([postcard::take_from_bytes::<Milestone>(text).ok()?.1, rest].concat())
    }

    async fn plant_leaks(&mut self) -> Result<()> {
        let around = |value: &[u8], before: usize| [&b"{[("[..before], value, b")]}"].concat();
        let (store, mut planted) =
            (self.testbed.process("store-0").data_dir.clone(), BTreeSet::new());
        for (kind, value) in self.marks.examples() {
            let backwards: Vec<_> = value.iter().rev().copied().collect();
            let copies: [Vec<u8>; 10] = [
                around(&value, 3),
                format!("0x{}", hex::encode(backwards)).into(),
                hex::encode_upper(&value[..value.len().min(15)]).into(),
                format!("{value:?}").into(),
                json!(value).to_string().into(),
                STANDARD.encode(around(&value, 0)).into(),
                STANDARD.encode(around(&value, 1)).into(),
                URL_SAFE.encode(around(&value, 2)).into(),
                hex::encode(Sha256::digest(&value)).into(),
                blake3::hash(&value).as_bytes()[..8].into(),
            ];
            for (number, copy) in copies.iter().enumerate() {
                std::fs::write(store.join(format!("{kind:?}-{number}")), copy)?;
                planted.insert((kind, format!("data/store-0/{kind:?}-{number}")));
            }
        }
        let (source, examples) = (self.source, BTreeMap::from_iter(self.marks.examples()));
        for (file, kind, bytes) in [
            (format!("data/gateway-0/{source}.seen"), Kind::Address, Vec::new()),
            ("data/ledger-1/payers".into(), Kind::Address, source.to_bits().to_le_bytes().into()),
            ("logs/relay-0.log".into(), Kind::Address, format!("{source}:4711").into()),
            ("data/ledger-2/ring".into(), Kind::SealingKey, examples[&Kind::SealingKey].clone()),
            ("nodes/gateway-1/cache".into(), Kind::Prompt, examples[&Kind::Prompt].clone()),
            (
                "logs/ledger-0.log".into(),
                Kind::Commitment,
                hex::encode(&examples[&Kind::Commitment]).into(),
            ),
        ] {
            let mut options = std::fs::File::options();
            let mut doctored =
                options.create(true).append(true).open(self.testbed.directory().join(&file))?;
            std::io::Write::write_all(&mut doctored, &bytes)?;
            planted.insert((kind, file));
        }
        self.evidence.clear();
        self.collect().await?;
        let label = format!("calls_total{{peer=\"{source}\"}} 1\n");
        self.evidence.insert(("metrics/gateway-0".into(), label.into()));
        planted.insert((Kind::Address, "metrics/gateway-0".into()));
        for name in ["store-0/milestone", "store-0/keeper-record-0"] {
            let kept = self.evidence.iter().find(|(place, _)| place.ends_with(name));
            let (place, file) = kept.cloned().with_context(|| format!("there is no {name}"))?;
            self.evidence.insert((place.clone(), [&*file, &examples[&Kind::Root]].concat()));
            planted.insert((Kind::Root, place));
        }
        assert_eq!(self.leaks(), planted);
        println!("found all {} planted leaks", planted.len());
        Ok(())
    }
}
