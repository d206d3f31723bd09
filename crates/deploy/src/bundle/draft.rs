//! The part of a bundle that follows from the topology alone, with no secret of the deployment.

use std::path::{Path, PathBuf};

use anyhow::Result;

use super::{
    BACKEND_CA, BACKEND_KEY, GATEWAYS, GATEWAYS_CA, Gateways, NodeSettings, TLS_CHAIN, TLS_KEY,
    Upstream, pool_files,
};
use crate::{Deposits, Node, NodeRole, Pool, Tls, Topology, files};

pub(super) struct Draft {
    pub settings: NodeSettings,
    /// The files that the settings name, each with its contents.
    pub copies: Vec<(String, Vec<u8>)>,
}

impl Draft {
    pub fn of(topology: &Topology, node: &Node) -> Result<Self> {
        let mut copies = Vec::new();
        let mut put = |bytes: Vec<u8>, name: &str| {
            copies.push((name.to_owned(), bytes));
            PathBuf::from(name)
        };
        let mut upstream = None;
        if node.role == NodeRole::Relay {
            let mut chains = String::new();
            for tls in topology.with_role(NodeRole::Gateway).filter_map(|it| it.tls.as_ref()) {
                chains += &certificates_in(&files::read_text(&tls.chain)?);
            }
            let ca = (!chains.is_empty()).then(|| put(chains.into(), GATEWAYS_CA));
            let (usual, spares) = topology.gateways_of(node);
            let [gateways, spares] =
                [usual, spares].map(|it| it.into_iter().map(Node::url).collect());
            upstream = Some(Upstream { gateways, spares, ca });
        }
        if node.role == NodeRole::Gateway {
            // Its own address is where it finds other machines that run this bundle.
            let all = topology.with_role(NodeRole::Gateway);
            put(
                toml::to_string(&Gateways { gateways: all.map(Node::peer).collect() })?.into(),
                GATEWAYS,
            );
        }
        let mut copy = |from: &Path, name: &str| files::read(from).map(|bytes| put(bytes, name));

        let (mut node, backend) = (node.clone(), &topology.backend);
        if node.role == NodeRole::Gateway {
            node.backend_url.get_or_insert_with(|| backend.url.clone());
        }
        if let Some(tls) = &mut node.tls {
            *tls = Tls { chain: copy(&tls.chain, TLS_CHAIN)?, key: copy(&tls.key, TLS_KEY)? };
        }
        let mut pools = Self::pools_of(topology, &node);
        for Pool { name, key_file, ca_file, .. } in &mut pools {
            for (file, name) in [key_file, ca_file].into_iter().zip(pool_files(name)) {
                *file = file.as_ref().map(|file| copy(file, &name)).transpose()?;
            }
        }
        let meets_backend = matches!(node.role, NodeRole::Gateway | NodeRole::Backend);
        let key_file = backend.key_file.as_ref().filter(|_| meets_backend);
        let ca_file = backend.ca_file.as_ref().filter(|_| meets_backend);
        let settings = NodeSettings {
            version: 1,
            root_interval: topology.credit.root_interval,
            replace_after: topology.store.replace_after,
            scrub_interval: topology.store.scrub_interval,
            backend_key_header: backend.key_header.clone().filter(|_| meets_backend),
            backend_ca: ca_file.map(|file| copy(file, BACKEND_CA)).transpose()?,
            simulate: backend.simulate.clone().filter(|_| node.role == NodeRole::Backend),
            backend_key: key_file.map(|file| copy(file, BACKEND_KEY)).transpose()?,
            backend_health: backend.health.clone().filter(|_| node.role == NodeRole::Gateway),
            backend_max_calls: backend.max_calls.filter(|_| node.role == NodeRole::Gateway),
            pools,
            deposits: match node.role {
                NodeRole::Ledger | NodeRole::Billing => topology.deposits,
                _ => Deposits::default(),
            },
            upstream,
            billing: (node.role == NodeRole::Billing).then(|| topology.billing_settings()),
            node,
            ledger: topology.ledger_peers(),
        };
        Ok(Self { settings, copies })
    }

    pub fn pools_of(topology: &Topology, node: &Node) -> Vec<Pool> {
        let mut pools = topology.pools.clone();
        pools.retain(|it| it.regions.is_empty() || it.regions.contains(&node.region));
        pools.retain(|_| node.role == NodeRole::Gateway);
        pools
    }
}

/// Some tools keep the private key in the chain's file, and a relay must not get that.
fn certificates_in(pem: &str) -> String {
    const BEGIN: &str = "-----BEGIN CERTIFICATE-----";
    const END: &str = "-----END CERTIFICATE-----";
    let bodies = pem.split(BEGIN).skip(1).filter_map(|rest| Some(rest.split_once(END)?.0));
    bodies.map(|body| format!("{BEGIN}{body}{END}\n")).collect()
}
