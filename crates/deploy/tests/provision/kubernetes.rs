//! The manifests, with each pod's bundle laid out as a kubelet would.

use base64::prelude::{BASE64_STANDARD, Engine};
use quietmeter_deploy::{Kubernetes, NodeRole, Offline, Provision};
use quietmeter_transport::Role;
use serde_json::Value;

use super::*;

#[test]
fn each_pod_gets_its_whole_bundle_from_objects_that_fit() {
    let directory = directory(include_str!("../../../../ops/kubernetes.toml"));
    let mut cluster = Cluster::provision(directory.path(), None).unwrap();
    let kubernetes = Kubernetes { image: "quietmeter:1", volume: 1 };
    let path = kubernetes.write(&cluster).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0);
    let list: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    let find = |kind: &str, name: &Value| {
        list["items"]
            .as_array()
            .unwrap()
            .iter()
            .find(|it| it["kind"] == kind && it["metadata"]["name"] == *name)
    };
    for node in &cluster.topology.nodes {
        let (set, volume) =
            (find("StatefulSet", &(*node.name).into()).unwrap(), tempfile::tempdir().unwrap());
        assert_eq!(set["metadata"]["labels"]["quietmeter/region"], *node.region);
        for source in set["spec"]["template"]["spec"]["volumes"][0]["projected"]["sources"]
            .as_array()
            .unwrap()
        {
            let secret = find("Secret", &source["secret"]["name"]).map(|it| &it["data"]);
            let public =
                find("ConfigMap", &source["configMap"]["name"]).map(|it| &it["binaryData"]);
            let mut size = 0;
            for (name, text) in secret.or(public).into_iter().flat_map(|it| it.as_object().unwrap())
            {
                let bytes = BASE64_STANDARD.decode(text.as_str().unwrap()).unwrap();
                size += bytes.len();
                assert!(
                    size < 1 << 20
                        && (secret.is_some()
                            || name.starts_with("proving")
                            || name.starts_with("bridge"))
                );
                fs::write(volume.path().join(name), bytes).unwrap();
            }
        }
        let (mounted, own) = (
            Bundle::open(volume.path()).unwrap(),
            Bundle::open(&cluster.bundle_path(&node.name)).unwrap(),
        );
        assert_eq!(mounted.settings, own.settings);
        if node.role == NodeRole::Gateway {
            assert!(
                mounted.generations().unwrap().proving_keys
                    == own.generations().unwrap().proving_keys
            );
            fs::remove_file(volume.path().join("proving.key.3")).unwrap();
            assert!(mounted.generations().is_err());
        }
    }
    cluster.topology.nodes[3].private_bind = None;
    assert!(cause(kubernetes.write(&cluster)).contains("store-a needs"));
}

#[test]
fn a_revoked_pod_is_stopped_and_gets_no_secret_until_it_is_readmitted() {
    let directory = directory(include_str!("../../../../ops/kubernetes.toml"));
    let root = directory.path();
    let apply = |options: Provision| {
        let cluster = Cluster::provision_with(root, &options).unwrap();
        let path = Kubernetes { image: "quietmeter:1", volume: 1 }.write(&cluster).unwrap();
        let mut list: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        // It holds secrets, so an operator may well do this.
        fs::remove_file(path).unwrap();
        list["items"].take().as_array().unwrap().clone()
    };
    let given = |items: &[Value], name: &str| {
        let find =
            |kind| items.iter().find(|it| it["kind"] == kind && it["metadata"]["name"] == name);
        let files = find("Secret").unwrap()["data"].as_object().unwrap();
        let runs = find("StatefulSet").unwrap()["spec"]["replicas"] == 1;
        (runs, !files.is_empty(), files.contains_key("generations.key"))
    };
    let on_kubernetes = || Provision { is_for_kubernetes: true, ..Provision::default() };
    apply(on_kubernetes());
    let cluster = Cluster::open(root).unwrap();
    let named = |role, at| &*cluster.topology.with_role(role).nth(at).unwrap().name;
    let (stolen, honest) = (named(NodeRole::Gateway, 0), named(NodeRole::Gateway, 1));
    let store = named(NodeRole::Store, 0);

    let operator = cluster.credentials(Role::Operator).unwrap();
    for name in [stolen, store] {
        operator.revoke(name, operator.certificate().issued + 60).unwrap();
    }
    let offline = Offline::open(root).unwrap();
    cluster.release(&offline, 1, &Default::default(), operator.revoked()).unwrap();

    // Only `secrets/` is left to know of the revocations, and of Kubernetes.
    fs::remove_dir_all(root.join("operator")).unwrap();
    Cluster::provision(root, None).unwrap();
    for is_lost in [false, true] {
        if is_lost {
            fs::remove_dir_all(cluster.bundle_path(stolen)).unwrap();
        }
        let items = apply(Provision { renews_all: true, ..on_kubernetes() });
        assert_eq!(given(&items, honest), (true, true, true));
        assert_eq!([given(&items, stolen), given(&items, store)], [(false, false, false); 2]);
    }
    let items = apply(Provision { readmitted: vec![stolen.into()], ..on_kubernetes() });
    assert_eq!(given(&items, stolen), (true, true, true));
    assert_eq!(cluster.shut_out().unwrap(), [store]);
}
