//! Which seeds leave `secrets/` and when, and what can be changed without it.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use quietmeter_deploy::{Bundle, Cluster, Offline, files};
use quietmeter_protocol::{Notices, Scheme, Statement};
use quietmeter_scheme::{Design, PublicKeys, Trapdoor};
use quietmeter_transport::{Authority, Role};

use crate::{cause, directory, sample};

/// Each file of each bundle.
fn bundles(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let list = |path: PathBuf| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let paths = list(directory.join("nodes")).flat_map(list);
    paths
        .map(|path| (path.strip_prefix(directory).unwrap().into(), fs::read(path).unwrap()))
        .collect()
}

fn changed(before: &BTreeMap<PathBuf, Vec<u8>>, directory: &Path) -> Vec<String> {
    let now =
        bundles(directory).into_iter().filter(|(path, bytes)| before.get(path) != Some(bytes));
    now.map(|(path, _)| path.display().to_string()).collect()
}

#[test]
fn a_seed_reaches_only_unrevoked_gateways_and_only_when_released_and_a_backup_makes_it_again() {
    let directory = directory(&sample());
    let cluster = Cluster::provision(directory.path(), None).unwrap();
    let offline = Offline::open(directory.path()).unwrap();
    let holders = |generation| {
        let seed = hex::encode(offline.seed(generation));
        let has_it =
            |bytes: &[u8]| bytes.len() < 1 << 20 && String::from_utf8_lossy(bytes).contains(&seed);
        let all = bundles(directory.path()).into_iter().filter(|(_, bytes)| has_it(bytes));
        all.map(|(path, _)| path.display().to_string()).collect::<Vec<_>>()
    };
    let held = |name| Bundle::open(&cluster.bundle_path(name)).unwrap().generations();
    assert_eq!(held("gateway-east").unwrap().notices.announced(), 1);
    assert_eq!(
        (holders(0).len(), holders(1).len(), cluster.may_be_out(&Default::default()).unwrap()),
        (2, 0, 0)
    );

    let operator = cluster.credentials(Role::Operator).unwrap();
    operator.revoke("gateway-west", operator.certificate().issued + 60).unwrap();
    let notices = cluster.release(&offline, 1, &Notices::default(), operator.revoked()).unwrap();
    assert_eq!(holders(1), ["nodes/gateway-east/generations.key"]);
    assert_eq!(
        (holders(2).len(), notices.announced(), cluster.may_be_out(&Default::default()).unwrap()),
        (0, 2, 1)
    );
    let taus = [(1, Statement::Spend), (1, Statement::Bridge), (2, Statement::Spend)];
    let [a, b, c] = taus.map(|(generation, of)| offline.trapdoor(generation, of).tau);
    assert!(a != b && a != c && b != c);

    // With the chain alone, as a gateway serves it, the bundles come out as they were.
    let head_key = Bundle::open(&cluster.bundle_path("ledger-east")).unwrap().head_key().unwrap();
    let switched = notices.switch(&cluster.deployment, &head_key, 7).unwrap();
    let keys = held("gateway-east").unwrap().proving_keys;
    fs::remove_dir_all(directory.path().join("nodes")).unwrap();
    fs::remove_file(directory.path().join("secrets/notices.signed")).unwrap();
    fs::write(directory.path().join("notices.signed"), switched.to_bytes()).unwrap();
    Cluster::provision(directory.path(), None).unwrap();
    let again = held("gateway-west").unwrap();
    assert!(again.notices == switched && again.proving_keys == keys);
    assert_eq!(again.seeds, [offline.seed(0), offline.seed(1)]);

    let seeds = cluster.bundle_path("gateway-west").join("generations.key");
    fs::write(seeds, hex::encode(offline.seed(2))).unwrap();
    assert!(cause(held("gateway-west")).contains("generations.key is not this deployment's"));
}

#[test]
fn prices_change_nothing_but_the_price_files_whether_or_not_the_secrets_are_at_hand() {
    let directory = directory(&sample());
    let (root, prices) = (directory.path(), directory.path().join("prices.toml"));
    Cluster::provision(root, None).unwrap();
    let edit =
        |line| fs::write(&prices, format!("{line}\n{}", quietmeter_meter::SAMPLE_PRICES)).unwrap();
    let expected = ["nodes/gateway-east/prices.toml", "nodes/gateway-west/prices.toml"];

    let before = bundles(root);
    edit("# one");
    assert!(Cluster::reprice_without_secrets(root).unwrap().is_none());
    Cluster::provision(root, None).unwrap();
    assert_eq!(changed(&before, root), expected);

    let before = bundles(root);
    fs::rename(root.join("secrets"), root.join("away")).unwrap();
    edit("nonsense = 1");
    assert!(cause(Cluster::reprice_without_secrets(root)).contains("wrong setting"));
    assert!(changed(&before, root).is_empty());
    edit("# two");
    assert_eq!(Cluster::reprice_without_secrets(root).unwrap().unwrap().len(), 2);
    assert_eq!(changed(&before, root), expected);
    assert!(!root.join("secrets").exists());

    fs::write(Cluster::topology_path(root), sample().replace("models.internal", "new")).unwrap();
    assert!(cause(Cluster::reprice_without_secrets(root)).contains("backends or pools"));
}

#[test]
fn a_certificate_is_replaced_once_it_is_old_or_revoked_or_its_billing_address_moves() {
    let directory = directory(&sample());
    let root = directory.path();
    let cluster = Cluster::provision(root, None).unwrap();
    let text = |name| files::read_text(&root.join("secrets").join(name)).unwrap();
    let authority = Authority::from_pem(&text("authority.pem"), &text("authority.key")).unwrap();
    let old =
        authority.issue_for("store-east", Role::Store, Duration::from_hours(300 * 24)).unwrap();
    fs::write(root.join("nodes/store-east/identity.pem"), old.certificate_pem + &old.key_pem)
        .unwrap();
    let operator = cluster.credentials(Role::Operator).unwrap();
    operator.revoked().keep_in(&root.join("operator"));
    operator.revoke("gateway-west", operator.certificate().issued + 60).unwrap();
    operator.revoked().save().unwrap();
    let moved = sample().replacen("billing = \"ledger-east", "billing = \"moved", 1);
    fs::write(Cluster::topology_path(root), moved).unwrap();

    let before = bundles(root);
    Cluster::provision(root, None).unwrap();
    let mut renewed = changed(&before, root);
    renewed.retain(|path| path.ends_with("identity.pem"));
    let expected = ["gateway-west", "ledger-east", "store-east"];
    assert_eq!(renewed, expected.map(|name| format!("nodes/{name}/identity.pem")));
}

#[test]
fn only_a_rotation_announces_another_scheme_and_none_leads_back() {
    let directory = directory(&sample());
    let set = |credit: &str| {
        let topology = format!("{}\n[credit]\n{credit}", sample());
        fs::write(Cluster::topology_path(directory.path()), topology).unwrap();
        Cluster::provision(directory.path(), None)
    };
    let held = || {
        Bundle::open(&directory.path().join("nodes/gateway-east")).unwrap().generations().unwrap()
    };
    assert!(cause(set("scheme = 'note'")).contains("the scheme is `notes`"));
    assert!(cause(set("scheme = 'groth16'")).contains("Groth16 is retired"));
    Cluster::provision_before_notes(directory.path(), &Trapdoor::random()).unwrap();
    let first = held().notices;
    // A copy of the directory that has lost the notices must sign the same ones.
    for home in ["", "secrets", "nodes/gateway-east", "nodes/gateway-west"] {
        fs::remove_file(directory.path().join(home).join("notices.signed")).unwrap();
    }
    let cluster = set("scheme = 'notes'\nproves_entries_only = true").unwrap();
    assert!(held().notices == first);

    let (offline, operator) =
        (Offline::open(directory.path()).unwrap(), cluster.credentials(Role::Operator).unwrap());
    let notices = cluster.release(&offline, 1, &first, operator.revoked()).unwrap();
    let keys = PublicKeys::of(&cluster.deployment, &notices, 2).unwrap();
    assert_eq!((keys.scheme, keys.design()), (Scheme::Notes, Design::EntriesOnly));
    let before = held().proving_keys;
    fs::remove_dir_all(directory.path().join("nodes")).unwrap();
    let back = set("scheme = 'groth16'").unwrap();
    assert!(held().proving_keys == before);
    assert!(
        cause(back.release(&offline, 2, &notices, operator.revoked()))
            .contains("Groth16 is retired")
    );
}

#[test]
fn a_topology_that_names_no_scheme_moves_a_deployment_to_notes() {
    let directory = directory(&sample());
    let cluster = Cluster::provision_before_notes(directory.path(), &Trapdoor::random()).unwrap();
    let offline = Offline::open(directory.path()).unwrap();
    let operator = cluster.credentials(Role::Operator).unwrap();
    let notices = cluster.release(&offline, 1, &<_>::default(), operator.revoked()).unwrap();
    let schemes = [0, 1, 2].map(|it| notices.scheme(&cluster.deployment, it).unwrap());
    assert_eq!(schemes, [Scheme::Groth16, Scheme::Groth16, Scheme::Notes]);
}
