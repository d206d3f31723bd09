//! Cluster directories that releases wrote must open whole. Those of 0.3.0 are in the formats of 0.3.1.
//!
//! Each is from a throwaway `dev` cluster, and those from 0.3.1 on had one rotation and the revocation of billing. The
//! proving keys are left out for their size, and the holders' certificates because they expire. Never write them again.

use std::fs;
use std::path::Path;

use quietmeter_deploy::{Bundle, Cluster};
use quietmeter_protocol::Notices;
use quietmeter_transport::{Authority, Role};

use crate::cause;

fn of_release(release: &str) -> Cluster {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures");
    Cluster::open(&fixtures.join(release)).unwrap()
}

fn released() -> [Cluster; 2] {
    ["0.3.1", "0.4.0"].map(of_release)
}

/// It has no owner's record, no list of certificates and no signed documents.
#[test]
fn the_first_releases_bundles_keep_their_settings_keys_and_prices() {
    let cluster = of_release("0.1.0");
    let [gateway, ledger, _] = ["gateway-0", "ledger-0", "store-0"].map(|name| {
        let bundle = Bundle::open(&cluster.bundle_path(name)).unwrap();
        assert_eq!(bundle.deployment().unwrap(), cluster.deployment);
        assert_eq!(bundle.settings.node.address, cluster.topology.node(name).unwrap().address);
        bundle
    });
    assert_eq!(ledger.head_key().unwrap().public(), cluster.deployment.head_key);
    assert_eq!(gateway.prices().unwrap().base_fee().nanos(), 1000);
    assert!(gateway.store_key().is_ok() && gateway.relays().unwrap().is_none());
}

#[test]
fn the_bundles_keep_their_settings_keys_prices_and_signed_documents() {
    for cluster in released() {
        let [gateway, ledger, ..] = ["gateway-0", "ledger-0", "store-0", "relay-0"].map(|name| {
            let bundle = Bundle::open(&cluster.bundle_path(name)).unwrap();
            assert_eq!(bundle.deployment().unwrap(), cluster.deployment);
            assert_eq!(bundle.settings.node.address, cluster.topology.node(name).unwrap().address);
            bundle
        });
        assert_eq!(ledger.head_key().unwrap().public(), cluster.deployment.head_key);
        assert_eq!(*ledger.deposits().unwrap().start(), gateway.prices().unwrap().base_fee());
        assert!(gateway.store_key().is_ok() && gateway.relays().unwrap().is_some());
        let notices = fs::read(&gateway.generation_paths()[0]).unwrap();
        let notices = Notices::verify(&notices, &cluster.deployment).unwrap();
        assert_eq!((notices.schedule().newest(), notices.announced()), (1, 2));
    }
}

#[test]
fn the_certificates_are_remembered_and_the_revoked_one_is_still_refused() {
    for cluster in released() {
        let read = |name| fs::read_to_string(cluster.directory.join("secrets").join(name)).unwrap();
        let authority = Authority::from_pem(&read("authority.pem"), &read("authority.key"));
        let reader = authority.unwrap().credentials("operator", Role::Operator).unwrap();
        reader.revoked().read(&cluster.directory.join("operator/revoked")).unwrap();
        let mut issued = cluster.certificates().unwrap();
        assert!(issued.iter().any(|it| it.identity.name == "store-2"));
        issued.retain(|it| reader.revoked().refuses(it));
        assert_eq!(Vec::from_iter(issued.iter().map(|it| it.identity.role)), [Role::Billing]);
    }
}

/// A record that cannot be read is passed over, so only a refusal shows that it was.
#[test]
fn the_records_still_say_whose_the_directory_is() {
    let [old, new] = released().map(|it| it.directory);
    for (own, other) in [(&old, &new), (&new, &old)] {
        for record in ["owner.toml", "founded"] {
            let mixed = tempfile::tempdir().unwrap();
            for (from, name) in [(own, record), (other, "deployment.json")] {
                fs::copy(from.join(name), mixed.path().join(name)).unwrap();
            }
            let refusal = cause(Cluster::open(mixed.path()));
            assert!(refusal.contains(&format!("{record} are not of one deployment")), "{refusal}");
        }
    }
}
