//! Files of a cluster's directory are lost, damaged and mixed up with another cluster's.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use quietmeter_deploy::{Bundle, Cluster, NodeRole};
use quietmeter_transport::Role;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::{cause, directory, sample};

/// A directory's files, by their paths inside it.
type Files = BTreeMap<PathBuf, Vec<u8>>;

static OURS: LazyLock<Files> = LazyLock::new(|| founded(&sample()));
static THEIRS: LazyLock<Files> = LazyLock::new(|| founded(&sample()));
const TYPED: [&str; 3] = ["topology.toml", "prices.toml", "backend.key"];

fn founded(topology: &str) -> Files {
    let directory = directory(topology);
    Cluster::provision(directory.path(), None).unwrap().mark_founded().unwrap();
    read(directory.path())
}

fn read(root: &Path) -> Files {
    let (mut files, mut unread) = (Files::new(), vec![root.to_owned()]);
    while let Some(path) = unread.pop() {
        if path.is_dir() {
            unread.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else if !path.ends_with(".lock") {
            files.insert(path.strip_prefix(root).unwrap().into(), fs::read(&path).unwrap());
        }
    }
    files
}

fn lay_out(files: &Files) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    for (path, bytes) in files {
        let path = directory.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    directory
}

fn only(files: &Files, kept: &[&str]) -> Files {
    let is_kept = |path: &Path| kept.iter().any(|kept| path.starts_with(kept));
    files.clone().into_iter().filter(|(path, _)| is_kept(path)).collect()
}

/// The directory as 0.2.0 left it.
fn as_released(files: &Files) -> Files {
    let mut files = files.clone();
    let id = Cluster::open(lay_out(&files).path()).unwrap().deployment.id();
    let later = ["deployment.json", "proving.key", "topology.toml", "founded", "owner.toml"];
    for name in later {
        files.remove(&Path::new("secrets").join(name));
    }
    files.retain(|path, _| {
        !["owner.toml", "founded", "issued.toml"].iter().any(|it| path.ends_with(it))
    });
    files.insert("founded".into(), format!("{id}\n").into());
    files
}

/// The directory is whole, and each file that does not change with every run is as it was.
fn assert_same_deployment(directory: &Path, case: &str) {
    let now = read(directory);
    let is_renewed = |path: &Path| {
        ["identity.pem", "relays.signed", "issued.toml"].iter().any(|it| path.ends_with(it))
    };
    for (path, bytes) in OURS.iter().filter(|(path, _)| !is_renewed(path)) {
        let text =
            |bytes: &[u8]| String::from_utf8_lossy(bytes).replace('\r', "").trim().to_owned();
        let is_same = now.get(path).is_some_and(|now| now == bytes || text(now) == text(bytes));
        // A record from 0.2.0 cannot say how many shards there are.
        assert!(is_same || path.ends_with("founded"), "{case}: {} differs", path.display());
    }
    let cluster = Cluster::open(directory).unwrap();
    cluster.credentials(Role::Operator).unwrap();
    let gateway = cluster.topology.with_role(NodeRole::Gateway).next().unwrap();
    let bundle = Bundle::open(&cluster.bundle_path(&gateway.name)).unwrap();
    bundle.credentials().and(bundle.store_key()).and(bundle.relays()).unwrap().unwrap();
}

#[test]
fn the_backup_that_the_manual_asks_for_rebuilds_the_same_deployment() {
    let directory = lay_out(&only(&OURS, &[&TYPED[..], &["secrets"]].concat()));
    assert!(Cluster::provision(directory.path(), None).unwrap().is_founded());
    assert_same_deployment(directory.path(), "from the backup");
}

#[test]
fn a_backup_made_by_the_last_manual_keeps_its_keys_and_asks_for_one_public_file() {
    let saved = only(&as_released(&OURS), &[&TYPED[..], &["secrets", "proving.key"]].concat());
    let directory = lay_out(&saved);
    let cause = cause(Cluster::provision(directory.path(), None));
    assert!(cause.contains("any gateway serves it at /quietmeter/v1/deployment"), "{cause}");
    assert!(read(directory.path()) == saved);

    let served = &OURS[Path::new("deployment.json")];
    fs::write(directory.path().join("deployment.json"), served).unwrap();
    Cluster::provision(directory.path(), None).unwrap();
    assert_same_deployment(directory.path(), "from 0.2.0's backup");
}

#[test]
fn another_clusters_secrets_change_nothing() {
    for (ours, theirs) in [(&*OURS, &*THEIRS), (&as_released(&OURS), &as_released(&THEIRS))] {
        let mut mixed = ours.clone();
        mixed.extend(only(theirs, &["secrets"]));
        let directory = lay_out(&mixed);
        let cause = cause(Cluster::provision(directory.path(), None));
        assert!(cause.contains("secrets/refund.key is damaged or another deployment's"), "{cause}");
        assert!(!cause.contains("nodes/") && read(directory.path()) == mixed, "{cause}");
    }
}

#[test]
fn any_one_trace_of_a_deployment_keeps_new_keys_from_being_made() {
    for trace in ["secrets/head.key", "proving.key", "founded", "operator", "nodes/store-east"] {
        let left = only(&OURS, &[&TYPED[..], &[trace]].concat());
        let directory = lay_out(&left);
        assert!(cause(Cluster::provision(directory.path(), None)).contains("nothing was changed"));
        assert!(read(directory.path()) == left, "{trace}");
    }
}

#[test]
fn secrets_on_a_drive_that_is_not_mounted_are_not_made_again() {
    let directory = lay_out(&only(&OURS, &TYPED));
    std::os::unix::fs::symlink("drive/secrets", directory.path().join("secrets")).unwrap();
    assert!(cause(Cluster::provision(directory.path(), None)).contains("mount that drive"));
}

#[test]
fn a_first_run_that_was_interrupted_begins_again() {
    let mut left = only(&OURS, &[&TYPED[..], &["secrets/authority.pem"]].concat());
    left.insert("secrets/unfinished".into(), Vec::new());
    let directory = lay_out(&left);
    Cluster::provision(directory.path(), None).unwrap();
    assert!(!directory.path().join("secrets/unfinished").exists());
}

#[test]
fn another_clusters_topology_deletes_no_bundle() {
    let mut mixed = OURS.clone();
    mixed.insert("topology.toml".into(), sample().replace("name = \"", "name = \"test-").into());
    let directory = lay_out(&mixed);
    let cause = cause(Cluster::provision(directory.path(), None));
    assert!(cause.contains("seems to be another cluster's") && read(directory.path()) == mixed);
}

#[test]
fn a_node_refuses_a_neighbours_certificate_and_another_clusters_deployment() {
    let mut mixed = OURS.clone();
    let at = |file: &str| Path::new("nodes/store-east").join(file);
    mixed.insert(at("identity.pem"), OURS[Path::new("nodes/store-west/identity.pem")].clone());
    mixed.insert(at("deployment.json"), THEIRS[&at("deployment.json")].clone());
    let directory = lay_out(&mixed);
    let bundle = Bundle::open(&directory.path().join(at(""))).unwrap();
    assert!(cause(bundle.credentials()).contains("is for store-west"));
    assert!(cause(bundle.deployment()).contains("not of one deployment"));
}

#[derive(Clone, Copy, Debug)]
enum Mishap {
    Removed,
    Emptied,
    CutShort,
    OneBit,
    Swapped,
}

/// Does what an error says, and returns whether that took the backup.
fn follow(advice: &str, directory: &Path, victim: &Path) -> bool {
    if let Some((_, spare)) = advice.split_once("last provisioned is ") {
        fs::copy(spare, directory.join(victim)).unwrap();
        return false;
    }
    let [fault] = advice.lines().skip(1).collect::<Vec<_>>()[..] else { panic!("{advice}") };
    let named = Path::new(fault.trim().split_once(" is ").unwrap().0);
    assert_eq!(named, directory.join(victim), "{advice}");
    let takes_backup = fault.ends_with("from the backup of secrets/");
    match takes_backup {
        true => fs::write(named, &OURS[victim]).unwrap(),
        false => fs::remove_file(named).unwrap(),
    }
    takes_backup
}

/// Every file meets every mishap, and `irreplaceable` lists those of which there is one copy.
fn each_file_in_turn(whole: &Files, theirs: &Files, irreplaceable: &[&str]) {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut cases = Vec::new();
    // Bundles of one role differ only in their names.
    let is_repeat =
        |path: &Path| ["west", "central"].iter().any(|it| path.to_str().unwrap().contains(it));
    for victim in whole.keys().filter(|path| !is_repeat(path)) {
        use Mishap::*;
        // What the operator types can change and still make sense, and is then what is meant.
        let is_typed = TYPED.iter().any(|typed| victim == Path::new(typed));
        let mishaps = [Removed, Emptied, CutShort, OneBit, Swapped];
        for mishap in &mishaps[..if is_typed { 2 } else { 5 }] {
            let mut bytes = whole[victim].clone();
            let at = random.random_range(0..bytes.len());
            match mishap {
                Removed | Emptied => bytes.clear(),
                CutShort => bytes.truncate(at),
                OneBit => bytes[at] ^= 1 << random.random_range(0..5),
                Swapped => bytes = theirs[victim].clone(),
            }
            cases.push((victim, *mishap, bytes));
        }
    }
    let try_one = |(victim, mishap, bytes): &(&PathBuf, Mishap, Vec<u8>)| {
        let case = format!("{} {mishap:?}", victim.display());
        let mut files = whole.clone();
        match mishap {
            Mishap::Removed => files.remove(*victim),
            _ => files.insert(victim.into(), bytes.clone()),
        };
        let directory = lay_out(&files);
        if let Ok(cluster) = Cluster::open(directory.path()) {
            let stated = &OURS[Path::new("deployment.json")];
            assert!(cluster.deployment == serde_json::from_slice(stated).unwrap(), "{case}");
        }
        if let Err(error) = Cluster::provision(directory.path(), None) {
            assert!(read(directory.path()) == files, "{case}: a refusal changed files");
            let took_backup = follow(&format!("{error:#}"), directory.path(), victim);
            let is_alone = irreplaceable.iter().any(|name| victim.ends_with(name));
            assert!(!took_backup || is_alone, "{case}: other files could have saved it");
            Cluster::provision(directory.path(), None).expect(&case);
        }
        assert_same_deployment(directory.path(), &case);
        let had_other_record = files.keys().any(|it| it.ends_with("founded") && it != *victim);
        assert!(
            Cluster::open(directory.path()).unwrap().is_founded() || !had_other_record,
            "{case}"
        );
    };
    std::thread::scope(|threads| {
        for cases in cases.chunks(cases.len().div_ceil(4)) {
            threads.spawn(|| cases.iter().for_each(try_one));
        }
    });
}

#[test]
fn the_printed_advice_mends_any_one_file() {
    each_file_in_turn(&OURS, &THEIRS, &["authority.key"]);
}

#[test]
fn the_printed_advice_mends_any_one_file_of_a_directory_from_the_last_release() {
    // That release kept no copy of the topology.
    let mut ours = as_released(&OURS);
    ours.insert("secrets/topology.toml".into(), sample().into());
    let mut theirs = as_released(&THEIRS);
    theirs.insert("secrets/topology.toml".into(), sample().into());
    each_file_in_turn(&ours, &theirs, &["authority.key"]);
}
