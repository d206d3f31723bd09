//! The manifests, with each pod's bundle laid out as a kubelet would.

use base64::prelude::{BASE64_STANDARD, Engine};
use quietmeter_deploy::{Kubernetes, NodeRole};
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
