//! Two wallets that go through SOCKS5 with no relay must send the same (P2, P4).

use anyhow::Result;
use quietmeter_lab::CHAT;
use quietmeter_protocol::api::{BUILT_IN_PATH, HEADS_PATH, PRICES_PATH, REFUNDS_PATH, TILES_PATH};
use quietmeter_protocol::{Epoch, Money, Spend};

use crate::fields::{Fields, SAMPLES, assert_alike};
use crate::tap::{Connection, Tap};
use crate::users::{MESSAGES, NODE, PYTHON, old_and_young};
use crate::{common, short_epochs, stop_time};

/// A built-in call shows its shape, and a root whether a deposit is under a minute old (N14, N16).
#[tokio::test(flavor = "multi_thread")]
async fn no_field_of_a_call_tells_two_wallets_apart() -> Result<()> {
    let mut testbed = common::start(short_epochs()).await;
    let tap = Tap::new(&testbed)?;
    let [(first, ours), (second, theirs)] =
        [tap.line(PYTHON.urls).await?, tap.line(NODE.urls).await?];
    let [old, young] = old_and_young(&testbed, [first, second]).await?;
    let follow_tree = async || {
        testbed.lanes(1).await?;
        common::until_gateways_are_current(&testbed).await?;
        let take = || [&ours, &theirs].map(|line| line.take());
        take();
        for user in [&old, &young] {
            user.run(&["balance"]).await?;
        }
        anyhow::Ok(take().map(|sent| Fields::of(&sent).only(|name| name.contains(TILES_PATH))))
    };
    // A known limit, which also shows that tiles are compared: a wallet shows how long it was away.
    let [returning, present] = follow_tree().await?;
    assert!(returning.has(&format!("GET {TILES_PATH}0/0:")));
    assert!(!returning.telling_apart(&present).is_empty());
    let [returned, present] = follow_tree().await?;
    assert_alike(&returned, &present);

    stop_time(&mut testbed);
    let mut upkeep = [Vec::new(), Vec::new()];
    _ = [&ours, &theirs].map(|line| line.take());
    let mut take = || {
        [(&ours, 0), (&theirs, 1)].map(|(line, whose)| {
            let public = [HEADS_PATH, PRICES_PATH].map(|path| format!("GET {path}"));
            let starts = ["POST /v1/", "GET /v1/", &public[0], &public[1]].map(str::as_bytes);
            let is_compared = |it: &Connection| starts.iter().any(|at| it.request.starts_with(at));
            let (calls, rest): (Vec<_>, Vec<_>) = line.take().into_iter().partition(is_compared);
            upkeep[whose].extend(rest);
            calls
        })
    };
    tokio::try_join!(old.use_commands(), young.use_commands())?;
    let commands: (_, _) = take().into();
    tokio::try_join!(old.use_proxy(), young.use_proxy())?;
    let proxied: (_, _) = take().into();
    assert_upkeep_is_alike(upkeep, &testbed.operator.cluster.deployment.lookbacks);
    let fields = |sent: &[Connection]| Fields::of(sent).only(|name| !name.ends_with("root"));
    let chat_only = |sent: &[Connection]| fields(sent).only(|name| name.contains(CHAT));
    assert_alike(&chat_only(&commands.0), &chat_only(&proxied.1));
    let sent = [[commands.0, proxied.0].concat(), [commands.1, proxied.1].concat()];

    let alike = sent.each_ref().map(|sent| fields(sent));
    assert_alike(&alike[0], &alike[1]);
    assert!(
        [HEADS_PATH, PRICES_PATH, "/v1/models"]
            .iter()
            .all(|path| alike[0].has(&format!("GET {path}")))
    );
    assert!([CHAT, MESSAGES].iter().all(|path| alike[0].has(&format!("POST {path}"))));
    assert!(alike.iter().all(|fields| fields.samples("proof") >= SAMPLES));
    let applies = |it: &(&str, Plant)| !["refunds/: query", "root"].contains(&it.0);
    for (field, plant) in PLANTS.into_iter().filter(applies).chain([FAVOURITE_SECTOR]) {
        let mut leaky = sent[0].clone();
        leaky.iter_mut().for_each(plant);
        let found = fields(&leaky).telling_apart(&alike[1]);
        assert!(found.keys().any(|name| name.ends_with(field)), "a leak in `{field}` was missed");
    }
    let mut offered_again = sent[0].clone();
    offered_again.extend(sent[0].iter().cloned().filter_map(second_offer_with_a_fixed_salt));
    let found = fields(&offered_again).telling_apart(&alike[1]);
    assert!(found.keys().any(|name| name.ends_with("cache")), "a later offer's salt was missed");
    let (_child, proxy) = old.serve(&["--allow-field", "user"]).await?;
    old.ask(&proxy, CHAT, PYTHON.chat).await?;
    let found = chat_only(&ours.take()).telling_apart(&chat_only(&sent[1]));
    assert!(found[&format!("POST {CHAT}: body")].contains("ann"));
    Ok(())
}

/// Look-ups and built-in calls show their shapes and floors, and nothing else.
fn assert_upkeep_is_alike(mut sent: [Vec<Connection>; 2], lookbacks: &[Epoch]) {
    let kinds = [format!("GET {REFUNDS_PATH}"), format!("POST {BUILT_IN_PATH}")];
    let fields = |sent: &[Connection]| {
        Fields::of(sent).only(|name| {
            kinds.iter().any(|kind| name.starts_with(kind))
                && !["root", "floor", "reserve", "spend"].iter().any(|it| name.ends_with(it))
        })
    };
    let epoch = sent[0].iter().find_map(Connection::spend).expect("it has cancelled").claim.epoch;
    for floor in lookbacks.iter().chain(&[0]).map(|back| epoch.saturating_sub(*back)) {
        let floor = format!("&from={floor} ");
        sent.iter_mut().flatten().for_each(|it| replace(it, &floor, "&from=0 "));
    }
    let [ours, theirs] = sent.each_ref().map(|sent| fields(sent));
    assert_alike(&ours, &theirs);
    assert!(kinds.iter().all(|kind| ours.has(kind)));
    let applies = |it: &(&str, Plant)| ["user-agent", "headers", "refunds/: query"].contains(&it.0);
    for (field, plant) in PLANTS.into_iter().filter(applies) {
        let mut leaky = sent[0].clone();
        leaky.iter_mut().for_each(plant);
        let found = fields(&leaky).telling_apart(&theirs);
        assert!(found.keys().any(|name| name.ends_with(field)), "a leak in `{field}` was missed");
    }
}

pub type Plant = fn(&mut Connection);

/// Ways for a wallet to give itself away, each with the field that should then be named.
pub const PLANTS: [(&str, Plant); 18] = [
    ("user-agent", |it| replace(it, "\r\nhost:", "\r\nuser-agent: ann\r\nhost:")),
    ("headers", |it| {
        replace(it, "te: trailers\r\nconnection: te", "connection: te\r\nte: trailers")
    }),
    ("body", |it| replace(it, r#""temperature":1"#, r#""temperature":1.0"#)),
    ("query", |it| replace(it, "/heads ", "/heads?since=7 ")),
    ("refunds/: query", |it| replace(it, "&from=0 ", "&from=2 ")),
    ("refunds/: query", |it| replace(it, "&from=0 ", " ")),
    ("tiles/0/0: headers", |it| replace(it, "/v2/prices ", "/v1/tiles/0/0 ")),
    ("root", |it| alter(it, |spend| spend.height = 1)),
    ("floor", |it| alter(it, |spend| spend.claim.floor = 1)),
    ("reserve", |it| {
        alter(it, |spend| spend.claim.reserve = Money::from_nanos(1_234_567).unwrap())
    }),
    ("salt", |it| alter(it, |spend| spend.claim.salt |= 1 << 17)),
    ("state", |it| alter(it, |spend| spend.claim.state = spend.claim.salt.into())),
    ("proof", |it| alter(it, |it| crate::fields::alter_proof(it, |bytes| bytes[40..48].fill(7)))),
    ("token", |it| {
        let at = it.request.windows(8).position(|it| it == b"resume: ");
        at.into_iter().for_each(|at| it.request[at + 8] = b'7')
    }),
    ("cache", fix_cache_salt),
    ("socks credentials", |it| it.socks_credentials[..16].fill(b'a')),
    // After the 43 bytes up to the random come the session id and the cipher suites.
    ("tls session id", |it| it.client_hello[44..76].fill(7)),
    ("tls suites", |it| it.client_hello[78..82].rotate_left(2)),
];

/// Only a direct wallet names the sector of a free call in a header.
const FAVOURITE_SECTOR: (&str, Plant) = ("free call's sector", |it| {
    (0..64).for_each(|own| replace(it, &format!("sector: {own}\r"), "sector: 7\r"))
});

fn fix_cache_salt(connection: &mut Connection) {
    let at = connection.request.windows(8).position(|it| it == br#"_salt":""#);
    at.into_iter().for_each(|at| connection.request[at + 8..at + 24].fill(b'7'))
}

fn second_offer_with_a_fixed_salt(mut offer: Connection) -> Option<Connection> {
    let token = offer.request.windows(8).position(|it| it == b"resume: ")? + 8;
    offer.request[token + 33] = b'2';
    fix_cache_salt(&mut offer);
    Some(offer)
}

fn replace(connection: &mut Connection, from: &str, to: &str) {
    let at = connection.request.windows(from.len()).position(|it| it == from.as_bytes());
    at.into_iter().for_each(|at| _ = connection.request.splice(at..at + from.len(), to.bytes()))
}

fn alter(connection: &mut Connection, change: fn(&mut Spend)) {
    if let Some(mut spend) = connection.spend() {
        let before = spend.to_authorization();
        change(&mut spend);
        replace(connection, &before, &spend.to_authorization());
    }
}
