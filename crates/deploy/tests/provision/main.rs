//! The sample topology, provisioned as an operator would, and then got wrong in ordinary ways.

mod generations;
mod homes;
mod kubernetes;
mod mishaps;
mod offline;
mod released;

use std::fs;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use quietmeter_deploy::{Bundle, Cluster, Topology};
use quietmeter_protocol::RelayList;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

fn sample() -> String {
    fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../ops/topology.toml")).unwrap()
}

fn directory(topology: &str) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::write(Cluster::topology_path(directory.path()), topology).unwrap();
    fs::write(directory.path().join("prices.toml"), quietmeter_meter::SAMPLE_PRICES).unwrap();
    fs::write(directory.path().join("backend.key"), "\u{feff}sk-secret\r\n").unwrap();
    directory
}

fn listing(directory: &Path) -> String {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    let mut names = Vec::new();
    for entry in entries {
        assert_eq!(entry.metadata().unwrap().permissions().mode() & 0o077, 0);
        names.push(entry.file_name().into_string().unwrap());
    }
    names.sort();
    names.join(" ")
}

fn cause<T>(outcome: anyhow::Result<T>) -> String {
    format!("{:#}", outcome.map(drop).unwrap_err())
}

/// The manual leaves each setting's meaning to these two files.
#[test]
fn the_files_that_show_every_setting_are_accepted() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    Topology::read(&root.join("ops/settings.toml")).unwrap();
    let prices = fs::read_to_string(root.join("examples/prices.toml")).unwrap();
    let table = quietmeter_meter::PriceTable::from_toml(&prices).unwrap();
    table.check_declarations().unwrap();
    assert_eq!(table.open_questions(), [""; 0]);
}

#[test]
fn a_slip_in_the_price_file_is_named_once() {
    let directory = directory(&sample());
    fs::write(directory.path().join("prices.toml"), "base_fee = \"cheap\"").unwrap();
    let cause = cause(Cluster::provision(directory.path(), None));
    assert_eq!(cause.matches("an amount is dollars").count(), 1, "{cause}");
}

#[test]
fn bundles_hold_only_their_roles_secrets_and_keys_are_made_once() {
    let directory = directory(&sample());
    let provision = || Cluster::provision(directory.path(), None);
    let cluster = provision().unwrap();
    let common = "deployment.json identity.pem node.toml";
    assert_eq!(listing(&cluster.bundle_path("store-east")), format!("authority.pem {common}"));
    assert_eq!(
        listing(&cluster.bundle_path("ledger-east")),
        "authority.pem deployment.json deposits.toml head.key identity.pem node.toml"
    );
    let gateway = cluster.bundle_path("gateway-east");
    assert_eq!(
        listing(&gateway),
        "authority.pem backend.key bridge-1.key deployment.json gateways.toml identity.pem node.toml \
         notices.signed prices.toml proving-1.key proving.key refund.key relays.signed"
    );
    let bundle = Bundle::open(&gateway).unwrap();
    assert_eq!(bundle.backend_key().unwrap().as_deref(), Some("sk-secret"));
    assert_eq!(bundle.settings.node.admin.listen_privately(None), "gateway-east.internal:9100");

    let certificate = fs::read(gateway.join("identity.pem")).unwrap();
    assert_eq!(provision().unwrap().deployment, cluster.deployment);
    assert_eq!(fs::read(gateway.join("identity.pem")).unwrap(), certificate);
    Cluster::renew(directory.path()).unwrap();
    assert_ne!(fs::read(gateway.join("identity.pem")).unwrap(), certificate);

    fs::write(gateway.join("refund.key"), "00".repeat(32)).unwrap();
    assert!(cause(bundle.store_key()).contains("refund.key is not this deployment's"));
    fs::remove_file(gateway.join("refund.key")).unwrap();

    let topology = Cluster::topology_path(directory.path());
    fs::write(&topology, sample() + "[credit]\nlifetime = 30\n").unwrap();
    assert!(cause(provision()).contains("`credit.lifetime` is part of the deployment id"));
}

#[test]
fn secrets_go_when_their_node_or_its_role_does() {
    let directory = directory(&sample());
    let cluster = Cluster::provision(directory.path(), None).unwrap();
    let provision = |topology: &str| {
        fs::write(Cluster::topology_path(directory.path()), topology).unwrap();
        Cluster::provision(directory.path(), None).unwrap();
    };
    let west = cluster.bundle_path("gateway-west");
    provision(&sample().replace("west\"\nrole = \"gateway", "west\"\nrole = \"store"));
    assert_eq!(listing(&west), "authority.pem deployment.json identity.pem node.toml");
    assert_eq!(listing(&cluster.routing_path("")), "east");

    provision(&sample());
    let (data, alias) = (cluster.bundle_path("store-west").join("data"), cluster.bundle_path("a"));
    quietmeter_deploy::files::write(&data, "not provision's").unwrap();
    std::os::unix::fs::symlink("gateway-east", &alias).unwrap();
    provision(&sample().replace("gateway-west", "gateway-w").replace("store-west", "store-w"));
    assert!(!west.exists() && cluster.bundle_path("gateway-w").join("refund.key").exists());
    assert_eq!(listing(&cluster.bundle_path("store-west")), "data");
    assert!(alias.join("refund.key").exists());
}

#[test]
fn dns_records_give_each_gateway_of_a_region_one_run_of_sectors() {
    let gateway = |name: &str, host: &str| {
        format!(
            "[[nodes]]\nname = '{name}'\nrole = 'gateway'\nregion = 'east'\n\
             address = '{host}:8080'\nadmin = '{host}:9100'\n"
        )
    };
    let directory = directory(&(sample() + &gateway("b", "192.0.2.1") + &gateway("a", "[::2]")));
    let cluster = Cluster::provision(directory.path(), None).unwrap();
    let zone = fs::read_to_string(cluster.routing_path("east").join("sectors.zone")).unwrap();
    let runs =
        [(0..22, "CNAME gateway-east.internal."), (22..43, "A 192.0.2.1"), (43..64, "AAAA ::2")];
    let expected = runs.into_iter().flat_map(|(sectors, record)| {
        sectors.map(move |sector| format!("g{sector:02} 60 IN {record} ; port 8080"))
    });
    assert!(zone.lines().filter(|line| !line.starts_with(';')).eq(expected), "{zone}");
}

#[test]
fn an_empty_key_file_is_refused() {
    let directory = directory(&sample());
    fs::write(directory.path().join("backend.key"), "\u{feff}\r\n").unwrap();
    assert!(cause(Cluster::provision(directory.path(), None)).ends_with("backend.key is empty"));
}

#[test]
fn a_key_file_with_more_than_the_key_is_refused_without_quoting_it() {
    let directory = directory(&sample());
    for (typed, why) in [
        ("Bearer sk-secret", "`Bearer`"),
        ("# production\nsk-secret", "a comment"),
        ("sk-secret # production", "a comment"),
        ("sk-old\nsk-secret", "more than one line"),
        ("\"sk-secret\"", "quotes"),
        ("'sk-secret'", "quotes"),
        ("OPENAI_API_KEY=sk-secret", "a name and `=`"),
        ("sk-secret\u{200b}", "not plain ASCII"),
    ] {
        fs::write(directory.path().join("backend.key"), typed).unwrap();
        let cause = cause(Cluster::provision(directory.path(), None));
        assert!(cause.contains(why) && !cause.contains("sk-secret"), "{typed}: {cause}");
    }
    fs::write(directory.path().join("backend.key"), "c2stc2VjcmV0cw==\n").unwrap();
    Cluster::provision(directory.path(), None).unwrap();
}

#[test]
fn the_list_of_relays_gets_a_higher_number_when_it_changes_and_only_then() {
    let directory = directory(&sample());
    let list = |relays: &str| {
        fs::write(Cluster::topology_path(directory.path()), sample() + relays).unwrap();
        let cluster = Cluster::provision(directory.path(), None).unwrap();
        let bundle = Bundle::open(&cluster.bundle_path("gateway-west")).unwrap();
        let (signed, deployment) = (bundle.relays().unwrap().unwrap(), cluster.deployment);
        RelayList::verify(&signed, &deployment.id(), &deployment.head_key).unwrap()
    };
    let added = "[[relays]]\nurl = 'https://b.example/'\noperator = 'B'";
    let (first, second) = (list(""), list(added));
    let relay = second.relays.last().unwrap();
    assert_eq!((&*relay.url, &*relay.operator), ("https://b.example", "B"));
    assert!(second.number > first.number && list(added) == second);
    assert!(list("").number > second.number);
}

#[test]
fn a_relays_bundle_has_its_nearest_gateways_and_no_secret_of_theirs() {
    let relay = |region: &str| {
        format!(
            "[[nodes]]\nname = 'relay-{region}'\nrole = 'relay'\nregion = '{region}'\n\
             address = '{region}:443'\nadmin = '{region}:9100'\n"
        )
    };
    let tls = "east.internal:8080\"\ntls = { chain = 'both.pem', key = 'both.pem' }";
    let directory = directory(
        &(sample().replace("east.internal:8080\"", tls) + &relay("east") + &relay("west")),
    );
    let pair = rcgen::generate_simple_self_signed(["a".into()]).unwrap();
    let both = pair.signing_key.serialize_pem() + &pair.cert.pem();
    fs::write(directory.path().join("both.pem"), both).unwrap();
    let path = Cluster::provision(directory.path(), None).unwrap().bundle_path("relay-west");
    assert_eq!(listing(&path), "deployment.json gateways.pem node.toml");
    assert_eq!(fs::read_to_string(path.join("gateways.pem")).unwrap(), pair.cert.pem());
    let upstream = Bundle::open(&path).unwrap().settings.upstream.unwrap();
    assert_eq!(upstream.gateways, ["http://gateway-west.internal:8080"]);
    assert_eq!(upstream.spares, ["https://gateway-east.internal:8080"]);
}

#[test]
fn what_founding_fixed_cannot_change() {
    let directory = directory(&sample());
    let provision = |store: &str| {
        let topology = format!("{}[store]\n{store}", sample());
        fs::write(Cluster::topology_path(directory.path()), topology).unwrap();
        Cluster::provision(directory.path(), None)
    };
    provision("shards = 7").unwrap();
    provision("").unwrap().mark_founded().unwrap();
    assert!(cause(provision("shards = 64")).contains("`store.shards` was fixed at 1024"));
    let cluster = provision("shards = 1024").unwrap();

    // 0.2.0 recorded the id alone.
    for copy in ["operator/founded", "secrets/founded"] {
        fs::remove_file(directory.path().join(copy)).unwrap();
    }
    fs::write(directory.path().join("founded"), format!("{}\n", cluster.deployment.id())).unwrap();
    assert!(cause(provision("").and_then(|_| provision("shards = 64"))).contains("was fixed when"));
}

#[test]
fn a_topology_with_one_character_changed_is_read_or_refused_by_name() {
    let directory = directory("");
    let (path, mut random) =
        (Cluster::topology_path(directory.path()), ChaCha8Rng::seed_from_u64(1));
    for _ in 0..500 {
        let mut bytes = sample().into_bytes();
        let at = random.random_range(0..bytes.len());
        bytes[at] = *b"\"#[]=:.-0a \n\xff".choose(&mut random).unwrap();
        fs::write(&path, bytes).unwrap();
        match Topology::read(&path) {
            Ok(topology) => assert!(topology.ledger_peers().len() >= 3),
            Err(error) => assert!(error.to_string().contains("topology.toml"), "{error}"),
        }
    }
}

#[test]
fn a_file_saved_on_windows_reads_the_same() {
    let read = |text: &str| {
        let topology = Topology::read(&Cluster::topology_path(directory(text).path())).unwrap();
        (topology.nodes, topology.round_trips)
    };
    assert_eq!(read(&format!("\u{feff}{}", sample().replace('\n', "\r\n"))), read(&sample()));
}

#[test]
fn a_wrong_setting_is_refused_with_its_line() {
    for (right, wrong, line, why) in [
        ("version = 1", "version = 2", 2, "only version 1"),
        ("http://models", "models", 6, "starts with http"),
        ("internal:8000", "internal:80000", 6, "port is not a number"),
        ("internal:8000", "internal:8O00", 6, "port is not a number"),
        ("internal:8000", "internal:", 6, "port is not a number"),
        ("internal:8000", "internal:8000/v1?key=1", 6, "no user name or query"),
        ("http://models", "http://me@models", 6, "no user name or query"),
        ("models.internal:8000", "", 6, "a host"),
        ("key_file", "keyfile", 7, "unknown field"),
        ("\"gateway-east\"", "\"../etc\"", 10, "lower-case letters"),
        ("role = \"gateway\"", "role = \"proxy\"", 11, "unknown variant"),
        ("east.internal:8080", "east.internal", 13, "host:port"),
        ("\"gateway-west\"", "\"gateway-east\"", 16, "name of an earlier node"),
        ("gateway-west.internal:9100", "gateway-east.internal:9100", 16, "already taken"),
        ("role = \"ledger\"", "role = \"store\"", 44, "takes no `billing`"),
        ("[\"east\", \"central\"]", "[\"east\", \"centre\"]", 68, "no node is in region centre"),
        ("\"25ms\"", "\"25\"", 70, "duration"),
        ("\"25ms\"", "\"25m\"", 70, "milliseconds are written `ms`"),
        ("[backend]", "[store]\nreplace_after = '5M'\n[backend]", 6, "minutes or months"),
        ("[backend]", "[credit]\nroot_interval = '500m'\n[backend]", 6, "written `ms`"),
        ("[backend]", "[[relays]]\nurl = 'https://a/u/7'\n[backend]", 6, "with no path"),
        ("key_file", "key_header = 'Authorization: Bearer'\nkey_file", 7, "name alone"),
    ] {
        let directory = directory(&sample().replacen(right, wrong, 1));
        let cause = cause(Cluster::provision(directory.path(), None));
        assert!(cause.contains(&format!("line {line}")) && cause.contains(why), "{wrong}: {cause}");
        assert!(!directory.path().join("secrets").exists());
    }
}

#[test]
fn a_pool_reaches_only_its_gateways_and_leaves_no_key_behind() {
    let pool = "[[pools]]\nname = 'big'\nurl = ['http://a:1', 'http://b:1']\nmodels = ['sim']\n\
        regions = ['east']\nkey_file = 'big.key'\nhealth = '/health'\n";
    let directory = directory(&(sample() + pool));
    fs::write(directory.path().join("big.key"), "sk-big\n").unwrap();
    Cluster::provision(directory.path(), None).unwrap();
    let path = |node: &str| directory.path().join("nodes").join(node);
    let bundle = Bundle::open(&path("gateway-east")).unwrap();
    let key = |pool: &quietmeter_deploy::Pool| bundle.key_in(pool.key_file.as_deref()).unwrap();
    let pools = bundle.pools().unwrap();
    let described: Vec<_> = pools.iter().map(|it| (it.url.0.len(), key(it).unwrap())).collect();
    assert_eq!(described, [(2, "sk-big".into()), (1, "sk-secret".into())]);
    assert!(!["gateway-west", "store-east"].iter().any(|it| listing(&path(it)).contains("big")));

    for (right, wrong, why) in [
        ("'sim'", "'simm'", "does not price"),
        ("'sim'", "'s*m'", "its start and then `*`"),
        ("'east'", "'central'", "has no gateway"),
        ("'big'", "'default'", "is taken"),
        ("'http://b:1'", "'http://a:1'", "listed twice"),
        ("['http://a:1', 'http://b:1']", "'http://a:1, http://b:1'", "are a list"),
        ("'/health'", "'health'", "starts with `/`"),
    ] {
        let topology = sample() + &pool.replace(right, wrong);
        fs::write(Cluster::topology_path(directory.path()), topology).unwrap();
        let cause = cause(Cluster::provision(directory.path(), None));
        assert!(cause.contains(why), "{wrong}: {cause}");
    }
    fs::write(Cluster::topology_path(directory.path()), sample()).unwrap();
    Cluster::provision(directory.path(), None).unwrap();
    assert!(!listing(&path("gateway-east")).contains("big"));
}

#[test]
fn a_pem_file_that_a_gateway_could_not_read_is_refused() {
    let topology = sample().replacen("key_file", "ca_file = 'ca.pem'\nkey_file", 1);
    let plain = Cluster::provision(directory(&topology).path(), None);
    assert!(cause(plain).contains("write https://"));
    let directory = directory(&topology.replacen("http://models", "https://models", 1));
    let pem = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n";
    let indented: String = pem.lines().map(|line| format!("    {line}\n")).collect();
    for (text, why) in [
        (indented.clone(), "is indented"),
        (format!("{pem}{indented}"), "is indented"),
        (pem.replace("AAAA", "A?AA"), "holds no certificate"),
        (pem.replace("-----END CERTIFICATE-----", ""), "holds no certificate"),
    ] {
        fs::write(directory.path().join("ca.pem"), &text).unwrap();
        assert!(cause(Cluster::provision(directory.path(), None)).contains(why), "{text}");
    }
}

#[test]
fn a_tls_key_of_another_certificate_is_refused() {
    let tls = "role = \"gateway\"\ntls = { chain = 'tls.pem', key = 'tls.key' }";
    let directory = directory(&sample().replacen("role = \"gateway\"", tls, 1));
    let [old, new] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["a".into()]).unwrap());
    fs::write(directory.path().join("tls.pem"), new.cert.pem()).unwrap();
    fs::write(directory.path().join("tls.key"), old.signing_key.serialize_pem()).unwrap();
    assert!(cause(Cluster::provision(directory.path(), None)).contains("is not the key of"));
    fs::write(directory.path().join("tls.key"), new.signing_key.serialize_pem()).unwrap();
    Cluster::provision(directory.path(), None).unwrap();
}

#[test]
fn a_node_with_a_name_is_reached_by_every_family_that_the_machine_has() {
    let address = quietmeter_deploy::Address::try_from("store.example:1".to_owned()).unwrap();
    let mut listen: SocketAddr = address.listen(None).parse().unwrap();
    assert!(listen.ip().is_unspecified() && listen.port() == 1);
    listen.set_port(0);
    let listener = TcpListener::bind(listen).unwrap();
    for host in ["127.0.0.1", "::1"] {
        let is_reached = TcpStream::connect((host, listener.local_addr().unwrap().port())).is_ok();
        assert_eq!(is_reached, TcpListener::bind((host, 0)).is_ok(), "{host}");
    }
}
