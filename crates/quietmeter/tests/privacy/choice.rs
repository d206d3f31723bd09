//! The connection and the stream on which a call reaches a gateway say nothing of its caller (R2).
//!
//! A coin picks the caller of each call. A guesser sees how the call arrives, and is told the truth
//! about all earlier ones. Unless there is a leak, each guess is then a coin's toss too.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use quietmeter::local::Shape;
use quietmeter_protocol::api::{SEALED_PATH, SEALED_REQUEST_TYPE};
use tokio::net::TcpStream;

use crate::common;
use crate::spy::{Exchange, Manner, Spy, connect, relay_to};

const CALLS: usize = 1000;
/// Chance gets this many right once in 10^10 times.
const TOO_MANY: usize = 600;

#[derive(Clone, Copy, Default)]
struct Call {
    caller: usize,
    connection: usize,
    /// How many streams its connection had carried before.
    stream: usize,
}

/// What a guesser notes of a call, if that came from the caller whose last call was the second.
type Clue = fn(&Call, &Call) -> (usize, usize);

const CLUES: [(&str, Clue); 4] = [
    ("connection", |call, _| (call.connection, 0)),
    ("next connection", |call, last| (call.connection, last.connection)),
    ("stream", |call, _| (call.stream % 12, 0)),
    ("next stream", |call, last| (call.stream.wrapping_sub(last.stream) % 12, 0)),
];

/// Each guess names the caller who has given that clue more often.
fn right_guesses(calls: &[Call], clue: Clue) -> usize {
    let (mut given, mut last) = (BTreeMap::<_, usize>::new(), [Call::default(); 2]);
    let guess = |call: &&Call| {
        let clues = [0, 1].map(|caller| (caller, clue(call, &last[caller])));
        let guessed = usize::from(given.get(&clues[1]) > given.get(&clues[0]));
        *given.entry(clues[call.caller]).or_default() += 1;
        last[call.caller] = **call;
        guessed == call.caller
    };
    calls.iter().filter(guess).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn no_guesser_finds_the_caller_from_the_connection_or_the_stream() -> Result<()> {
    let testbed = common::start(Shape { gateways: 1, relays: 0, ..Shape::default() }).await;
    let gateway = Spy::before(&testbed.gateways()[0], Manner::Swallowing).await?;
    let (_relay, relay) = relay_to(&gateway.url).await?;
    let mut callers = Vec::new();
    for manner in [Manner::Odd, Manner::Unchanged] {
        let way = Spy::before(&relay, manner).await?.url.replace("http://", "");
        callers.push(connect(TcpStream::connect(way).await?).await?);
    }
    for _ in 0..CALLS {
        let caller = rand::random_range(0..2);
        let request = http::Request::post(format!("{relay}{SEALED_PATH}/07"))
            .header("content-type", SEALED_REQUEST_TYPE);
        let mut sender = callers[caller].clone().ready().await?;
        let (reply, mut upload) = sender.send_request(request.body(())?, false)?;
        upload.send_data(vec![caller as u8; 3000].into(), true)?;
        assert_eq!(reply.await?.status(), 200);
    }
    let call = |it: Exchange| Call {
        caller: it.body[0][0].into(),
        connection: it.connection,
        stream: it.stream as usize / 2,
    };
    let calls: Vec<_> = gateway.take().into_iter().filter(Exchange::is_sealed).map(call).collect();
    let connections: BTreeSet<_> = calls.iter().map(|call| call.connection).collect();
    assert!(calls.len() == CALLS && connections.len() > 1);

    let right = CLUES.map(|(name, clue)| (name, right_guesses(&calls, clue)));
    println!("right guesses of {CALLS}, on {} connections: {right:?}", connections.len());
    assert!(right.iter().all(|(_, right)| *right < TOO_MANY));

    // Each plant is told how many calls its caller has made.
    let plants: [fn(&mut Call, usize); 4] = [
        |call, made| call.connection = if made % 2 == 0 { call.caller } else { call.connection },
        |call, made| call.connection = made % 4,
        |call, _| call.stream = 2 * call.stream + call.caller,
        |call, made| call.stream = made,
    ];
    for (plant, (name, clue)) in plants.into_iter().zip(CLUES) {
        let (mut leaky, mut made) = (calls.clone(), [0; 2]);
        for call in &mut leaky {
            made[call.caller] += 1;
            plant(call, made[call.caller]);
        }
        assert!(right_guesses(&leaky, clue) >= TOO_MANY, "a leak in the {name} was missed");
    }
    Ok(())
}
