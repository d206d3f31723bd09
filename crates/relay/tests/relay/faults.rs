//! Gateways that die, freeze and drain, and a relay that drains.

use std::num::NonZeroUsize;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use h2::Reason;
use http::StatusCode;
use quietmeter_relay::Config;
use quietmeter_testkit::until;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use crate::rig::{Rig, State, Wallet, outcome, read, soon};

/// Two gateways and a spare, once each of the two is known to be in use.
async fn start() -> (Rig, Wallet) {
    start_with(Config::CALLS_PER_ADDRESS).await
}

async fn start_with(calls_per_address: NonZeroUsize) -> (Rig, Wallet) {
    let rig = Rig::with(3, |config| {
        config.spares.extend(config.gateways.pop());
        config.calls_per_address = calls_per_address;
    });
    let mut rig = rig.await;
    let wallet = rig.wallet(1).await;
    while rig.way(&wallet, "/00", false).await.0 != 0 {}
    while rig.way(&wallet, "/63", false).await.0 != 1 {}
    (rig, wallet)
}

/// Calls until one gets through, as a wallet does, and returns its gateway.
async fn next_served(rig: &mut Rig, wallet: &Wallet) -> usize {
    loop {
        let mut reply = wallet.call("/00", "again");
        tokio::select! {
            refused = &mut reply => assert_eq!(refused.unwrap().status(), 503),
            arrival = rig.arrival() => {
                let gateway = arrival.gateway;
                arrival.echo().await;
                assert_eq!(outcome(reply).await.0, 200);
                return gateway;
            }
        }
    }
}

#[tokio::test]
async fn a_call_that_a_dead_gateway_may_have_is_not_repeated_and_later_ones_go_elsewhere() {
    let (mut rig, wallet) = start().await;
    for (dying, heir) in [(0, 1), (1, 2)] {
        let reply = wallet.call("/00", "once");
        let held = rig.arrival().await;
        assert_eq!(held.gateway, dying);
        rig.gateways[dying].state.send_replace(State::Dead);
        let (status, refusal) = outcome(reply).await;
        assert!(status == 503 && refusal.contains("may or may not"), "{refusal}");
        assert!(rig.arrivals.is_empty());
        assert_eq!(next_served(&mut rig, &wallet).await, heir);
    }
    rig.gateways[2].state.send_replace(State::Dead);
    soon(rig.ready.wait_for(|is_ready| !is_ready)).await.unwrap();
    assert_eq!(
        (outcome(wallet.call("", "none")).await.0, wallet.get("/readyz").await),
        (503, Err(503))
    );

    rig.gateways[0].state.send_replace(State::Running);
    assert_eq!(next_served(&mut rig, &wallet).await, 0);
}

#[tokio::test]
async fn a_frozen_gateway_loses_new_calls_and_keeps_all_that_it_may_have_begun() {
    // So that the call which the gateway has not judged holds its connection's only turn.
    let (mut rig, wallet) = start_with(NonZeroUsize::new(2).unwrap()).await;
    let begun = wallet.call("/00", "long");
    let mut stream = rig.arrival().await.begin_reply();
    let mut body = soon(begun).await.unwrap().into_body();
    rig.provider.lock().behind = Some(Vec::new());
    let (running, held) = (wallet.call("/00", "running"), rig.arrival().await);
    rig.gateways[0].state.send_replace(State::Frozen);

    sleep(Duration::from_secs(5)).await;
    assert_eq!(rig.way(&wallet, "/00", false).await.0, 1);

    rig.gateways[0].state.send_replace(State::Running);
    stream.send_data("whole".into(), true).unwrap();
    assert_eq!(read(&mut body).await.unwrap(), b"whole");
    held.echo().await;
    assert_eq!(outcome(running).await, (200, "running".into()));
}

#[tokio::test]
async fn calls_that_meet_a_gateway_as_it_freezes_end_with_its_connection_and_are_not_repeated() {
    let (mut rig, wallet) = start().await;
    rig.gateways[0].state.send_replace(State::Frozen);
    let (frozen, mut caught) = (Instant::now(), Vec::new());
    // One call for each of the relay's ticks, of which it needs six.
    let (passed, arrival) = loop {
        let reply = wallet.call("/00", "once");
        match timeout(Duration::from_millis(250), rig.arrivals.recv()).await {
            Ok(arrival) => break (reply, arrival.unwrap()),
            Err(_) => caught.push(reply),
        }
        assert!(caught.len() < 16, "new calls still go to the frozen gateway");
    };
    assert_eq!(arrival.gateway, 1);
    arrival.echo().await;
    // On a slow machine, what arrived may be one of the calls before.
    caught.push(passed);
    let mut ends = FuturesUnordered::from_iter(caught.into_iter().map(|reply| async move {
        let reply = timeout(Duration::from_secs(60), reply).await.unwrap().unwrap();
        (reply.status(), frozen.elapsed(), read(&mut reply.into_body()).await.unwrap())
    }));
    let (mut arrived, mut served, mut lost) = (1, 0, 0);
    loop {
        tokio::select! {
            end = ends.next() => match end {
                None => break,
                Some((StatusCode::OK, ..)) => served += 1,
                Some((status, after, refusal)) => {
                    assert!(after > Duration::from_secs(15), "a call was given up after {after:?}");
                    assert!(status == 503 && String::from_utf8_lossy(&refusal).contains("may or may not"));
                    lost += 1;
                }
            },
            Some(arrival) = rig.arrivals.recv() => {
                arrived += 1;
                arrival.echo().await;
            }
        }
    }
    assert!(lost > 0 && arrived == served, "{lost} lost, {arrived} arrived, {served} served");
}

#[tokio::test]
async fn a_gateway_that_drains_fails_no_call() {
    let (mut rig, wallet) = start().await;
    let long = wallet.call("/00", "long");
    let held = rig.arrival().await;
    rig.gateways[0].state.send_replace(State::Draining);
    for _ in 0..200 {
        rig.way(&wallet, "/00", false).await;
    }
    assert_eq!(rig.way(&wallet, "/00", false).await.0, 1);
    held.echo().await;
    assert_eq!(outcome(long).await, (200, "long".into()));

    // This reason promises that the gateway did not look at the call.
    let refused = wallet.call("/63", "twice");
    rig.arrival().await.respond.send_reset(Reason::REFUSED_STREAM);
    rig.arrival().await.echo().await;
    assert_eq!(outcome(refused).await, (200, "twice".into()));
}

#[tokio::test]
async fn a_gateway_that_dies_while_it_drains_has_no_call_repeated() {
    let (mut rig, wallet) = start().await;
    let reply = wallet.call("/00", "once");
    let _held = rig.arrival().await;
    rig.gateways[0].state.send_replace(State::Draining);
    for _ in 0..50 {
        rig.way(&wallet, "/00", false).await;
    }
    rig.gateways[0].state.send_replace(State::Dead);
    tokio::select! {
        (status, _) = outcome(reply) => assert_eq!(status, 503),
        _ = rig.arrival() => panic!("the call was sent again"),
    }
}

#[tokio::test]
async fn a_relay_that_stops_finishes_its_calls_first() {
    let mut rig = Rig::start(1).await;
    let (wallet, _idle, _mute) = (rig.wallet(1).await, rig.wallet(2).await, rig.socket(3).await);
    let reply = wallet.call("", "long");
    let held = rig.arrival().await;
    rig.stop.cancel();
    until("it stops listening", async || TcpStream::connect(rig.address).await.is_err()).await;
    assert!(!rig.running.is_finished());
    held.echo().await;
    assert_eq!(outcome(reply).await, (200, "long".into()));
    soon(rig.running).await.unwrap().unwrap();
}

#[tokio::test]
async fn the_nearest_spare_takes_over_and_passes_on_what_it_has_no_room_for() {
    let provider = crate::rig::Provider::new(1);
    provider.lock().further =
        [(1, 2000), (3, 800)].map(|(it, ms)| (it, Duration::from_millis(ms))).into();
    let mut rig = Rig::of(provider, 4, |config| config.spares = config.gateways.split_off(1)).await;
    let wallet = rig.wallet(1).await;
    sleep(Duration::from_secs(3)).await;
    rig.gateways[0].state.send_replace(State::Dead);
    while next_served(&mut rig, &wallet).await == 0 {}
    for _ in 0..30 {
        assert_eq!(rig.way(&wallet, "/00", false).await.0, 2);
    }
    let mut offered = [0; 4];
    for _ in 0..300 {
        let reply = wallet.call("/00", "more");
        let mut arrival = rig.arrival().await;
        offered[arrival.gateway] += 1;
        if arrival.gateway == 2 {
            let refusal = http::Response::builder().status(503).body(()).unwrap();
            arrival.respond.send_response(refusal, true).unwrap();
        } else {
            arrival.echo().await;
        }
        outcome(reply).await;
    }
    assert!(offered[1] == 0 && offered[3] > 220, "{offered:?}");
}
