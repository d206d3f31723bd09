//! What a node takes from the holder of a peer's certificate.

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::ShardId;
use quietmeter_store_core::{PeerMessage, Question, ReplicaAnswer, Request, Slot, Terms};
use quietmeter_store_link::wire::{Frame, PROTOCOL};
use quietmeter_testkit::until;
use quietmeter_transport::{Endpoint, Link, Role, connect};

use crate::support::calls::{fresh_claim, money};
use crate::support::{Cluster, Plan};

#[tokio::test]
async fn a_peer_can_file_no_record_further_ahead_than_a_gateway_can() {
    let mut cluster = Cluster::start(Plan::default()).await;
    cluster.stop_store(2).await;
    let spec = cluster.stores[0].spec.clone();
    let endpoint = Endpoint { name: spec.name, role: Role::Store, address: spec.address };
    let stolen = cluster.credentials("store-2", Role::Store);
    let mut link = connect(&stolen, &endpoint, PROTOCOL).await.unwrap();
    let mut files = async |epoch: Epoch| {
        let slot = Slot { shard: ShardId(0), key: [epoch as u8; _].into() };
        let settlement = Terms::from(&fresh_claim(epoch)).charged(money(0));
        let asking = Request::Ask { tag: 1, slot, question: Question::LookUp(epoch..=epoch) };
        for request in [Request::Decided { slot, settlement }, asking] {
            link.sender.send(&Frame::Message(PeerMessage::Request(request))).unwrap();
        }
        loop {
            if let Frame::Message(PeerMessage::Reply(reply)) =
                link.receiver.receive().await.unwrap()
            {
                break matches!(reply.answer, ReplicaAnswer::Decided(_));
            }
        }
    };
    until("a record of the next epoch is filed", async || files(2).await).await;
    assert!(!files(3).await);
}

/// A node that has left a shard is answered only over its own link, and its dials overlap after a cut.
#[tokio::test]
async fn a_peer_is_answered_on_its_older_link_once_a_newer_one_has_closed() {
    let mut cluster = Cluster::start(Plan::default()).await;
    cluster.stop_store(2).await;
    let spec = cluster.stores[0].spec.clone();
    let endpoint = Endpoint { name: spec.name, role: Role::Store, address: spec.address };
    let peer = cluster.credentials("store-2", Role::Store);
    let is_answered = async |link: &mut Link, tag| {
        let request = Request::Inspect { tag, shard: ShardId(0) };
        link.sender.send(&Frame::Message(PeerMessage::Request(request))).unwrap();
        link.sender.send(&Frame::<()>::Ping).unwrap();
        let frame = link.receiver.receive().await.unwrap();
        matches!(frame, Frame::Message(PeerMessage::Reply(reply)) if reply.tag == tag)
    };
    let mut links = Vec::new();
    for _ in 0..2 {
        let mut link = connect(&peer, &endpoint, PROTOCOL).await.unwrap();
        until("a new link is answered", async || is_answered(&mut link, 1).await).await;
        links.push(link);
    }
    links.truncate(1);
    until("the older link is answered", async || is_answered(&mut links[0], 2).await).await;
}
