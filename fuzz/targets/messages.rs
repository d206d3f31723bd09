//! Frames between nodes. What decodes can be sent on, and no command or topology stops a ledger.
#![no_main]

use bytes::BytesMut;
use quietmeter_fuzz::however_split;
use quietmeter_ledger_client::message as ledger;
use quietmeter_shardmap::{Command, NodeSpec, ShardMap, Topology};
use quietmeter_store_core::{PeerMessage, Reply, Request};
use quietmeter_store_link::wire::Frame;
use quietmeter_transport::{Error, Revocation};
use serde::Serialize;
use serde::de::DeserializeOwned;

// The transport does not export these, so their source is compiled here.
#[allow(dead_code)]
#[path = "../../crates/transport/src/frame.rs"]
mod frame;
#[allow(dead_code)]
#[path = "../../crates/transport/src/limits.rs"]
mod limits;

const LIMIT: usize = 1 << 16;

/// Reads `body` as one frame's contents.
fn decode<T: Serialize + DeserializeOwned>(body: &[u8]) -> Option<T> {
    let read = |wire: &[u8]| match frame::decode::<T>(&mut BytesMut::from(wire), LIMIT) {
        Ok(Some(frame::Frame::Message(message))) => Some(message),
        _ => None,
    };
    let write = |message: &T| {
        let mut wire = Vec::new();
        frame::encode(message, LIMIT, &mut wire).map(|()| wire).unwrap()
    };
    let message = read(&[&(body.len() as u32).to_le_bytes(), body].concat())?;
    let wire = write(&message);
    assert_eq!(write(&read(&wire).unwrap()), wire);
    Some(message)
}

fn four_nodes() -> ShardMap {
    let node =
        |name: &str| NodeSpec { name: name.into(), region: name.into(), address: name.into() };
    let nodes = ["a", "b", "c", "d"].map(node).into();
    ShardMap::found(&Topology { nodes, replicas: 3, shards: Some(4), round_trips: vec![] }).unwrap()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((kind, body)) = input.split_first() else { return };
    match kind % 7 {
        0 => _ = decode::<Frame<Request>>(body),
        1 => _ = decode::<Frame<Reply>>(body),
        2 => _ = decode::<Frame<PeerMessage>>(body),
        3 => _ = decode::<ledger::Response>(body),
        4 => {
            if let Some(ledger::Request::Found(topology)) = decode(body) {
                _ = ShardMap::found(&topology);
            }
        }
        5 => {
            let (mut map, mut rest) = (four_nodes(), body);
            while let Ok((command, after)) = postcard::take_from_bytes::<Command>(rest) {
                let before = map.clone();
                assert!(map.apply(&command).is_ok() || map == before, "a refusal changes nothing");
                rest = after;
            }
        }
        _ => drop(however_split(body, |pieces| {
            let (mut unread, mut messages) = (BytesMut::new(), Vec::<Vec<String>>::new());
            for piece in pieces {
                unread.extend_from_slice(piece);
                loop {
                    match frame::decode(&mut unread, 64) {
                        Ok(Some(frame::Frame::Message(message))) => messages.push(message),
                        Ok(Some(frame::Frame::Revocations(_))) => {}
                        Ok(None) => break,
                        Err(error) => return (messages, Some(error.to_string())),
                    }
                }
            }
            (messages, None)
        })),
    }
});
