//! Manifests that run a provisioned cluster on Kubernetes: a Secret, a Service and a StatefulSet for each node.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use quietmeter_protocol::Statement;
use serde_json::{Map, Value, json};

use crate::bundle::piece_file;
use crate::generations::{key_file, later_keys};
use crate::{Address, Bundle, Cluster, Node, NodeRole, files};

pub(crate) const MANIFESTS: &str = "kubernetes.json";
/// A Secret or a ConfigMap holds 1 MiB.
const OBJECT_BYTES: usize = 1_000_000;
/// A running pod can gain no volume. So it names ConfigMaps that do not exist yet, enough for four rotations.
const SPARE_PIECES: usize = 64;
/// That of `ops/Containerfile`.
const USER: u32 = 10001;
/// A gateway lets its calls finish for up to ten minutes.
const STOP_SECONDS: u32 = 630;
const APP: &str = "app.kubernetes.io/name";
const ROLE: &str = "app.kubernetes.io/component";
const NODE: &str = "app.kubernetes.io/instance";

/// What the topology does not say.
pub struct Kubernetes<'a> {
    pub image: &'a str,
    /// Of each node's volume, in GiB.
    pub volume: u32,
}

fn object(version: &str, kind: &str, name: &str, field: &str, content: Value) -> Value {
    let metadata = json!({"name": name, "labels": {APP: "quietmeter"}});
    json!({"apiVersion": version, "kind": kind, "metadata": metadata, field: content})
}

fn piece_map(number: usize) -> String {
    format!("quietmeter-keys-{number}")
}

fn of_role(role: NodeRole) -> Value {
    json!({"matchLabels": {APP: "quietmeter", ROLE: role}})
}

impl Kubernetes<'_> {
    /// Returns the file, which holds every node's secrets. A revoked node gets none, and its pod is stopped.
    pub fn write(&self, cluster: &Cluster) -> Result<PathBuf> {
        let topology = &cluster.topology;
        ensure!(
            !self.image.is_empty() && !self.image.contains(char::is_whitespace),
            "{:?} is no image's name",
            self.image
        );
        topology.nodes.iter().try_for_each(check_addresses)?;
        let shut_out = cluster.shut_out()?;
        let gateways = topology.with_role(NodeRole::Gateway);
        let gateway = gateways.min_by_key(|it| shut_out.contains(&&*it.name));
        let gateway = gateway.expect("a topology has a gateway");
        let (mut items, keys) = key_pieces(&Bundle::open(&cluster.bundle_path(&gateway.name))?)?;
        let pieces = items.len() + SPARE_PIECES;
        for node in &topology.nodes {
            let selector = json!({APP: "quietmeter", NODE: node.name});
            let ports = node.addresses().map(Address::port).collect::<BTreeSet<_>>();
            let ports = Vec::from_iter(
                ports.iter().map(|port| json!({"name": format!("port-{port}"), "port": port})),
            );
            // Nodes must reach each other in order to become ready.
            let service =
                json!({"selector": selector, "ports": ports, "publishNotReadyAddresses": true});
            let mut set = object(
                "apps/v1",
                "StatefulSet",
                &node.name,
                "spec",
                self.set(node, selector, pieces),
            );
            // So that a patch can choose sets by region or role.
            set["metadata"]["labels"] = set["spec"]["template"]["metadata"]["labels"].clone();
            let data = if shut_out.contains(&&*node.name) {
                set["spec"]["replicas"] = 0.into();
                json!({})
            } else {
                secret(&cluster.bundle_path(&node.name), &keys)?
            };
            items.extend([
                object("v1", "Secret", &node.name, "data", data),
                object("v1", "Service", &node.name, "spec", service),
                set,
            ]);
        }
        for role in BTreeSet::from_iter(topology.nodes.iter().map(|node| node.role)) {
            let budget = json!({"maxUnavailable": 1, "selector": of_role(role)});
            items.push(object(
                "policy/v1",
                "PodDisruptionBudget",
                &format!("quietmeter-{role}"),
                "spec",
                budget,
            ));
        }
        let (list, path) = (
            json!({"apiVersion": "v1", "kind": "List", "items": items}),
            cluster.bundle_path(MANIFESTS),
        );
        files::write(&path, format!("{list:#}\n")).map(|()| path)
    }

    fn set(&self, node: &Node, selector: Value, pieces: usize) -> Value {
        let mut mounts = vec![json!({"name": "bundle", "mountPath": "/bundle", "readOnly": true})];
        let mut sources = vec![json!({"secret": {"name": node.name}})];
        if node.role == NodeRole::Gateway {
            sources.extend(
                (0..pieces)
                    .map(|it| json!({"configMap": {"name": piece_map(it), "optional": true}})),
            );
        }
        let mut claims = Vec::new();
        if !matches!(node.role, NodeRole::Relay | NodeRole::Backend) {
            mounts.push(json!({"name": "data", "mountPath": "/data"}));
            let size = json!({"requests": {"storage": format!("{}Gi", self.volume)}});
            claims.push(json!({"metadata": {"name": "data"}, "spec": {"accessModes": ["ReadWriteOnce"], "resources": size}}));
        }
        let container = json!({
            "name": "node", "image": self.image, "volumeMounts": mounts,
            // A volume's root is not the user's, and may hold `lost+found`.
            "command": ["quietmeter", "run", "--bundle", "/bundle", "--data", "/data/node"],
            // There is no probe of liveness. A node that is slow is not helped by a kill.
            "readinessProbe": {"httpGet": {"path": "/readyz", "port": node.admin.port()}, "timeoutSeconds": 5},
            "terminationMessagePolicy": "FallbackToLogsOnError",
            "securityContext": {
                "allowPrivilegeEscalation": false, "readOnlyRootFilesystem": true, "capabilities": {"drop": ["ALL"]},
            },
        });
        let spread = |key: &str, otherwise: &str| json!({"maxSkew": 1, "topologyKey": key, "whenUnsatisfiable": otherwise, "labelSelector": of_role(node.role)});
        let pod = json!({
            "containers": [container], "terminationGracePeriodSeconds": STOP_SECONDS,
            "volumes": [{"name": "bundle", "projected": {"sources": sources, "defaultMode": 0o440}}],
            "automountServiceAccountToken": false, "enableServiceLinks": false,
            "securityContext": {
                "runAsNonRoot": true, "runAsUser": USER, "runAsGroup": USER, "fsGroup": USER,
                "fsGroupChangePolicy": "OnRootMismatch", "seccompProfile": {"type": "RuntimeDefault"},
                "sysctls": [{"name": "net.ipv4.ip_unprivileged_port_start", "value": "0"}],
            },
            "topologySpreadConstraints": [
                spread("kubernetes.io/hostname", "DoNotSchedule"), spread("topology.kubernetes.io/zone", "ScheduleAnyway"),
            ],
        });
        let labels = json!({APP: "quietmeter", ROLE: node.role, NODE: node.name, "quietmeter/region": node.region});
        json!({
            "replicas": 1, "serviceName": node.name, "selector": {"matchLabels": selector}, "volumeClaimTemplates": claims,
            // Or else a new image would restart every node at once, since each has a set of its own.
            "updateStrategy": {"type": "OnDelete"},
            "template": {"metadata": {"labels": labels}, "spec": pod},
        })
    }
}

/// Callers may know a gateway, a relay or billing by a name from outside.
fn check_addresses(node: &Node) -> Result<()> {
    let (name, is_public) =
        (&node.name, matches!(node.role, NodeRole::Gateway | NodeRole::Relay | NodeRole::Billing));
    let is_its_service = |it: &Address| it.host().split('.').next() == Some(name);
    ensure!(
        node.addresses().skip(is_public.into()).all(is_its_service)
            && node.private_bind.is_some_and(|it| it.is_unspecified())
            && node.bind.is_none(),
        "on Kubernetes, {name} needs addresses such as \"{name}:7000\", private_bind = \"0.0.0.0\" and no `bind`"
    );
    // Kubernetes adds a hash to it, in a label of 63 letters.
    ensure!(name.len() <= 52, "on Kubernetes, {name} is too long a name");
    Ok(())
}

/// The proving keys, which are public and too large for one object, and their names. Later keys only add pieces.
fn key_pieces(gateway: &Bundle) -> Result<(Vec<Value>, Vec<String>)> {
    let (notices, mut maps, mut names) = (gateway.generations()?.notices, Vec::new(), Vec::new());
    for of in [(0, Statement::Spend)].into_iter().chain(later_keys(notices.announced())) {
        let name = key_file(of.0, of.1);
        for (number, piece) in gateway.proving_key(&notices, of)?.chunks(OBJECT_BYTES).enumerate() {
            let data = json!({piece_file(&name, number): BASE64_STANDARD.encode(piece)});
            maps.push(object("v1", "ConfigMap", &piece_map(maps.len()), "binaryData", data));
        }
        names.push(name);
    }
    Ok((maps, names))
}

fn secret(bundle: &Path, keys: &[String]) -> Result<Value> {
    let (mut data, mut size) = (Map::new(), 0);
    for entry in
        fs::read_dir(bundle).with_context(|| format!("cannot list {}", bundle.display()))?
    {
        let (path, name) = entry.map(|it| (it.path(), it.file_name().display().to_string()))?;
        if path.is_file() && !name.starts_with('.') && !keys.contains(&name) {
            let bytes = files::read(&path)?;
            size += bytes.len();
            data.insert(name, BASE64_STANDARD.encode(bytes).into());
        }
    }
    ensure!(size <= OBJECT_BYTES, "{} is too large for a Secret", bundle.display());
    Ok(data.into())
}
