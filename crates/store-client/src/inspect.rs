//! Asks a store node about its own disk, which needs no majority.

use std::collections::BTreeMap;

use quietmeter_shardmap::{NodeSpec, ShardId};
use quietmeter_store_core::reopening::Inspection;
use quietmeter_store_core::{Reply, Request};
use quietmeter_store_link::wire::{Frame, PROTOCOL};
use quietmeter_transport::{Credentials, Endpoint, Error, Role, connect};

use crate::limits::FIRST_CONTACT;

/// Needs an operator's credentials. A shard is left out unless the node answers in time from a seat.
pub async fn inspect(
    credentials: &Credentials,
    node: &NodeSpec,
    shards: &[ShardId],
) -> BTreeMap<ShardId, Inspection> {
    let mut found = BTreeMap::new();
    let (name, address) = (node.name.clone(), node.address.clone());
    let exchange = async {
        let endpoint = Endpoint { name, role: Role::Store, address };
        let mut link = connect(credentials, &endpoint, PROTOCOL).await?;
        for &shard in shards {
            link.sender.send(&Frame::Message(Request::Inspect { tag: shard.0, shard }))?;
        }
        for _ in shards {
            if let Frame::Message(Reply { tag, answer, .. }) = link.receiver.receive().await?
                && let Some(said) = Inspection::from_answer(answer)
            {
                found.insert(ShardId(tag), said);
            }
        }
        Ok::<(), Error>(())
    };
    let _ = tokio::time::timeout(FIRST_CONTACT, exchange).await;
    found
}
