//! Ties a data directory to one node of one deployment.
//!
//! A node deletes the shards that it has no seat in, and its peers copy the records of the others. On
//! the wrong directory it would destroy another node's replicas, or spread a stranger's charges.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Result, bail};
use quietmeter_protocol::DeploymentId;

const PREFIX: &str = "owner.";

#[derive(Debug, thiserror::Error)]
#[error(
    "it holds the records of {node} in deployment {deployment}: give {name} its own directory, or an empty one"
)]
pub struct Foreign {
    node: String,
    deployment: String,
    name: String,
}

/// The owner is in the file's name, so that damage to a file's contents cannot keep a node down.
pub fn take_or_confirm(data_dir: &Path, name: &str, deployment: DeploymentId) -> Result<()> {
    let ours = format!("{name}.{deployment}");
    quietmeter_files::make_private_dir(data_dir)?;
    match quietmeter_files::restrict(data_dir) {
        // A volume that another user owns, as Kubernetes mounts one. Each file in it is private.
        Err(cause) if cause.kind() == ErrorKind::PermissionDenied => {}
        restricted => restricted?,
    }
    match read(data_dir)? {
        Some((node, theirs)) if format!("{node}.{theirs}") == ours => return Ok(()),
        Some((node, deployment)) => bail!(Foreign { node, deployment, name: name.into() }),
        None => tracing::warn!(?data_dir, "the directory is new to this node: starting empty"),
    }
    let note = "This file's name says which node and deployment the directory belongs to.\n";
    Ok(quietmeter_files::create(&data_dir.join(format!("{PREFIX}{ours}")), note)?)
}

/// The store node whose data directory this is, if it is one and can be read.
pub fn owner_of(directory: &Path) -> Option<String> {
    Some(read(directory).ok()??.0)
}

/// The node's name and its deployment.
fn read(data_dir: &Path) -> Result<Option<(String, String)>> {
    for file in fs::read_dir(data_dir)? {
        let file = file?.file_name();
        if let Some(owner) = file.to_str().and_then(|file| file.strip_prefix(PREFIX)) {
            let (node, deployment) = owner.rsplit_once('.').unwrap_or((owner, "unknown"));
            return Ok(Some((node.into(), deployment.into())));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn only_its_owner_can_read_a_data_directory() {
        let parent = tempfile::tempdir().unwrap();
        let [made, found] = ["new/data", "open"].map(|name| parent.path().join(name));
        fs::create_dir(&found).unwrap();
        fs::set_permissions(&found, fs::Permissions::from_mode(0o755)).unwrap();
        for directory in [made, found] {
            take_or_confirm(&directory, "store-0", DeploymentId([1; 32])).unwrap();
            assert_eq!(directory.metadata().unwrap().permissions().mode() & 0o777, 0o700);
        }
    }
}
