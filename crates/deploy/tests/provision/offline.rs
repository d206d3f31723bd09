//! What follows from the prices, and `provision` while `secrets/` is away.

use std::fs;

use quietmeter_deploy::{Bundle, Cluster};
use quietmeter_meter::SAMPLE_PRICES;
use quietmeter_transport::Role;

use super::{directory, sample};

#[test]
fn unchanged_prices_need_no_secrets_unless_something_else_waits_for_them() {
    let directory = directory(&sample());
    let root = directory.path();
    let cluster = Cluster::provision(root, None).unwrap();
    fs::rename(root.join("secrets"), root.join("away")).unwrap();
    let is_done = || Cluster::reprice_without_secrets(root).unwrap() == Some(Vec::new());
    assert!(is_done());

    let (topology, key) = (Cluster::topology_path(root), root.join("backend.key"));
    for (file, edited) in [
        (&topology, sample().replace("store-west", "store-w")),
        (&topology, sample().replace("gateway-west.internal:9100", "gateway-west.internal:9101")),
        (&topology, sample().replace("[backend]", "provider = 'Fernhollow'\n[backend]")),
        (&key, "sk-new".into()),
    ] {
        let before = fs::read(file).unwrap();
        fs::write(file, &edited).unwrap();
        assert!(!is_done(), "{edited}");
        fs::write(file, before).unwrap();
        assert!(is_done());
    }
    let operator = cluster.credentials(Role::Operator).unwrap();
    operator.revoked().keep_in(&root.join("operator"));
    operator.revoke("billing", operator.certificate().issued + 60).unwrap();
    operator.revoked().save().unwrap();
    assert!(!is_done());
}

/// 0.2.0 refuses settings that it does not know, and 0.3.0 wrote the smallest deposit among them.
#[test]
fn the_smallest_deposit_follows_the_base_fee_from_outside_the_settings() {
    let directory = directory(&sample());
    let root = directory.path();
    let charge = |fee: &str| {
        let prices =
            SAMPLE_PRICES.replace("base_fee = \"$0.000001\"", &format!("base_fee = '{fee}'"));
        fs::write(root.join("prices.toml"), prices).unwrap();
    };
    charge("$0.01");
    let ledger = Cluster::provision(root, None).unwrap().bundle_path("ledger-east");
    let settings = || fs::read_to_string(ledger.join("node.toml")).unwrap();
    let smallest = || Bundle::open(&ledger).unwrap().deposits().unwrap().start().to_string();
    assert!(!settings().contains("deposits"));
    assert_eq!(smallest(), "$0.01");

    fs::write(ledger.join("node.toml"), settings() + "[deposits]\nmin = '$0.01'\n").unwrap();
    fs::remove_file(ledger.join("deposits.toml")).unwrap();
    assert_eq!(smallest(), "$0.01");
    fs::rename(root.join("secrets"), root.join("away")).unwrap();
    charge("$0.02");
    Cluster::reprice_without_secrets(root).unwrap();
    assert!(!settings().contains("deposits"));
    assert_eq!(smallest(), "$0.02");
}
