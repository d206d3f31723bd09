//! Asks a store node about its own disk and its gateways, which needs no majority.

use std::collections::BTreeMap;

use quietmeter_shardmap::{NodeSpec, ShardId};
use quietmeter_store_core::reopening::Inspection;
use quietmeter_store_core::{BACKLOGS_SINCE, ReplicaAnswer, Reply, Request};
use quietmeter_store_link::wire::{Frame, PROTOCOL};
use quietmeter_transport::{Credentials, Endpoint, Error, Link, Role, connect};
use tokio::time::{Instant, timeout, timeout_at};

use crate::limits::{FIRST_CONTACT, ROLL_CALL_GAP, ROLL_CALL_TIME};

async fn dial(credentials: &Credentials, node: &NodeSpec) -> Result<Link, Error> {
    let (name, address) = (node.name.clone(), node.address.clone());
    connect(credentials, &Endpoint { name, role: Role::Store, address }, PROTOCOL).await
}

/// Needs an operator's credentials. A shard is left out unless the node answers in time from a seat.
pub async fn inspect(
    credentials: &Credentials,
    node: &NodeSpec,
    shards: &[ShardId],
) -> BTreeMap<ShardId, Inspection> {
    let mut found = BTreeMap::new();
    let exchange = async {
        let mut link = dial(credentials, node).await?;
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
    let _ = timeout(FIRST_CONTACT, exchange).await;
    found
}

/// S29: has these gateways hand their backlogs to `node`. Each that did so in time says whether the node
/// now holds all that it has ever run or signed.
pub async fn call_roll(
    credentials: &Credentials,
    node: &NodeSpec,
    gateways: &[&str],
) -> BTreeMap<String, bool> {
    let mut present = BTreeMap::<String, bool>::new();
    let exchange = async {
        let mut link = dial(credentials, node).await?;
        // The last round is heard to its end, since several processes may run under one name.
        while link.version >= BACKLOGS_SINCE && !gateways.iter().all(|it| present.contains_key(*it))
        {
            link.sender.send(&Frame::Message(Request::RollCall))?;
            let ends = Instant::now() + ROLL_CALL_GAP;
            while let Ok(frame) = timeout_at(ends, link.receiver.receive()).await {
                if let Frame::Message(Reply { answer, .. }) = frame?
                    && let ReplicaAnswer::Present { gateway, is_sure } = answer
                {
                    *present.entry(gateway).or_insert(true) &= is_sure;
                }
            }
        }
        Ok::<(), Error>(())
    };
    let _ = timeout(ROLL_CALL_TIME, exchange).await;
    present
}
