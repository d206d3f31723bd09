//! Two wallets pay through one relay. The gateway must find them alike (P2), and the relay must find
//! nothing of their calls (R2).

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use quietmeter::fetch;
use quietmeter::local::Shape;
use quietmeter_lab::{CHAT, chat, eventually};
use quietmeter_protocol::Resume;
use quietmeter_protocol::api::{
    HEADS_PATH, RESUME_PATH, SEALING_KEYS_PATH, SIGNED_PRICES_PATH, STOP_PATH, TILES_PATH,
};
use quietmeter_seal::{OpeningKey, Request};
use quietmeter_wallet::{Setup, Wallet};

use crate::fields::{Fields, SAMPLES, assert_alike};
use crate::likeness::PLANTS;
use crate::marks::{Kind, Marks};
use crate::spy::{Exchange, Manner, Spy, relay_to};
use crate::tap::Connection;
use crate::users::{MESSAGES, old_and_young};
use crate::{as_a_gateway, common, fund, sealing_keys, short_epochs, stop_time};

/// A sealed request as a gateway gets it, and what it finds inside, written out as HTTP/1.1.
#[derive(Clone)]
pub struct Arrival {
    pub outer: Exchange,
    pub inner: Connection,
}

impl Arrival {
    fn open(outer: Exchange, keys: &[OpeningKey]) -> Result<Self> {
        let opened = keys.iter().find_map(|key| key.open(outer.body.concat()).ok());
        let (Request { method, target, headers, body }, _) = opened.context("no key opens it")?;
        let mut request = format!("{method} {target} HTTP/1.1\r\n").into_bytes();
        for (name, value) in headers {
            request.extend([name.as_bytes(), b": ", &value, b"\r\n"].concat());
        }
        request.extend([&b"\r\n"[..], &body].concat());
        Ok(Self { outer, inner: Connection { request, ..Connection::default() } })
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_cannot_tell_two_wallets_apart_and_a_relay_cannot_read_them() -> Result<()> {
    let mut testbed = common::start(Shape { gateways: 1, relays: 0, ..short_epochs() }).await;
    let (gateway, deployment) =
        (&testbed.gateways()[0], testbed.operator.cluster.deployment.clone());
    let at_gateway = Spy::before(gateway, Manner::Unchanged).await?;
    let (_relay, relay) = relay_to(&at_gateway.url).await?;
    let at_relay =
        [Spy::before(&relay, Manner::Odd).await?, Spy::before(&relay, Manner::Unchanged).await?];
    let setups = at_relay.each_ref().map(|spy| Setup {
        relays: vec![spy.url.clone()],
        deployment: Some(deployment.id()),
        ..Setup::new([gateway])
    });
    let [old, young] = old_and_young(&testbed, setups).await?;

    let ring = sealing_keys(&as_a_gateway(&testbed)?).await?;
    stop_time(&mut testbed);
    let keys = ring.keys().map(|key| OpeningKey::new(key, &deployment.id(), &deployment.head_key));
    let keys = keys.collect::<Result<Vec<_>, _>>()?;
    for path in [HEADS_PATH, SEALING_KEYS_PATH] {
        let at = async |url| anyhow::Ok(fetch::get(&format!("{url}{path}")).await?.into_body());
        let is_same = async || Ok((at(gateway).await? == at(&relay).await?).then_some(()));
        eventually("the relay has caught up", is_same).await?;
    }
    at_relay.iter().chain([&at_gateway]).for_each(|spy| drop(spy.take()));
    tokio::try_join!(old.use_commands(), young.use_commands())?;
    tokio::try_join!(old.use_proxy(), young.use_proxy())?;
    let sent = at_relay.each_ref().map(Spy::take);
    let (sealed, fetches): (Vec<_>, Vec<_>) =
        at_gateway.take().into_iter().partition(Exchange::is_sealed);

    // The wallet that was away reads many tiles, and the provider hears of none (R5).
    assert!(sent[0].iter().any(|it| it.path == format!("{TILES_PATH}0/0")));
    assert!(!fetches.is_empty() && !fetches.iter().any(|it| it.path.starts_with(TILES_PATH)));

    let arrivals = sealed.into_iter().map(|outer| Arrival::open(outer, &keys));
    let olds: BTreeSet<_> = sent[0].iter().map(|it| it.body.concat()).collect();
    let (ours, theirs): (Vec<_>, Vec<_>) = (arrivals.collect::<Result<Vec<_>>>()?.into_iter())
        .partition(|it| olds.contains(&it.outer.body.concat()));
    the_gateway_finds_them_alike([&ours, &theirs]);
    the_relay_finds_nothing(&sent, &[ours, theirs].concat());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resume_or_a_stop_names_its_own_call_and_nothing_else() -> Result<()> {
    // Now and then a try leaves on a connection that is just being broken, and its turn is never seen.
    // Calls that shared a count would skip turns every time.
    for _ in 0..5 {
        if resume_and_stop().await? == Turns::AllSeen {
            return Ok(());
        }
    }
    bail!("calls do not count their turns by themselves")
}

#[derive(Debug, PartialEq)]
enum Turns {
    AllSeen,
    SomeSkipped,
}

async fn resume_and_stop() -> Result<Turns> {
    const CALLS: usize = 6;
    let testbed = common::start(Shape { gateways: 1, relays: 0, ..Shape::default() }).await;
    let (gateway, deployment) = (&testbed.gateways()[0], &testbed.operator.cluster.deployment);
    let (_relay, relay) = relay_to(gateway).await?;
    let at_relay = Spy::before(&relay, Manner::Unchanged).await?;
    let setup = Setup { relays: vec![at_relay.url.clone()], ..Setup::new([gateway]) };
    let wallet = Wallet::init(&testbed.scratch("w"), setup).await?;
    fund(&testbed, &wallet, "20").await?;
    let parallel = quietmeter_wallet::Options { parallel: true, ..Default::default() };
    let wallet = Wallet::open_with(&testbed.scratch("w"), parallel)?;
    let ring = sealing_keys(&as_a_gateway(&testbed)?).await?;
    let keys = ring.keys().map(|key| OpeningKey::new(key, &deployment.id(), &deployment.head_key));
    let keys = keys.collect::<Result<Vec<_>, _>>()?;

    let endless = chat("[sim tokens=900 pace=200ms]").replacen('{', r#"{"stream":true,"#, 1);
    let endless = quietmeter_wallet::Request::post(CHAT, endless)?;
    let answers = try_join_all((0..CALLS).map(|_| wallet.call(&endless))).await?;
    let mut sent = at_relay.take();
    at_relay.break_connections();
    let resumed = |outer: &Exchange| {
        let request =
            String::from_utf8(Arrival::open(outer.clone(), &keys).ok()?.inner.request).ok()?;
        let value = request.split_once(RESUME_PATH)?.1.split_once(": ")?.1.split_once('\r')?.0;
        Resume::parse(value.as_bytes()).filter(|it| it.turn > 0).map(|it| it.token.0)
    };
    eventually("every answer is resumed", async || {
        sent.extend(at_relay.take());
        Ok((BTreeSet::from_iter(sent.iter().filter_map(resumed)).len() == CALLS).then_some(()))
    })
    .await?;
    try_join_all(answers.into_iter().map(|answer| answer.receipt())).await?;
    sent.extend(at_relay.take());
    sent.retain(Exchange::is_sealed);
    let arrivals = sent.iter().map(|outer| Arrival::open(outer.clone(), &keys));
    let arrivals = arrivals.collect::<Result<Vec<_>>>()?;

    // To the relay they look like any short call, and each is sealed anew.
    let shape = |it: &Exchange| (it.head_and_sector().0, it.body.concat().len());
    let is_a_split = |it: &&Arrival| it.inner.spend().is_some_and(|spend| spend.lanes() > 1);
    let others = arrivals.iter().filter(|it| !is_a_split(it));
    assert_eq!(BTreeSet::from_iter(others.map(|it| shape(&it.outer))).len(), 1);
    let exchanges = sent.iter().map(|it| it.body.concat()[8..40].to_vec());
    assert_eq!(BTreeSet::from_iter(exchanges).len(), sent.len());

    let inside = arrivals.iter().map(|it| String::from_utf8_lossy(&it.inner.request).into_owned());
    let inside = Vec::from_iter(inside);
    let (calls, turns) = calls_kept_apart(&inside).with_context(|| format!("{inside:#?}"))?;
    assert_eq!(calls, CALLS);
    let token = |it: &str| Some(it.split_once("resume: ")?.1[..32].to_owned());
    let first = inside.iter().find_map(|it| token(it)).context("no token")?;
    let one_token = |it: &String| token(it).map_or(it.clone(), |own| it.replace(&own, &first));
    assert_eq!(calls_kept_apart(&Vec::from_iter(inside.iter().map(one_token))), None);
    let names_another = |it: &String| it.replace("\r\nte:", &format!("\r\nalso: {first}\r\nte:"));
    assert_eq!(calls_kept_apart(&Vec::from_iter(inside.iter().map(names_another))), None);
    Ok(turns)
}

/// How many calls were resumed and stopped, if each has a token of its own, counts its turns from 1,
/// and says nothing more in those requests.
fn calls_kept_apart(requests: &[String]) -> Option<(usize, Turns)> {
    let mut calls = BTreeMap::<_, Vec<_>>::new();
    for request in requests {
        let Some((_, rest)) = request.split_once("quietmeter-resume: ") else { continue };
        let (value, path) = (rest.split_once('\r')?.0, request.split(' ').nth(1)?);
        let bare =
            format!("POST {path} HTTP/1.1\r\nquietmeter-resume: {value}\r\nte: trailers\r\n\r\n");
        let resume =
            Resume::parse(value.as_bytes()).filter(|_| path == CHAT || *request == bare)?;
        calls
            .entry(resume.token.0)
            .or_default()
            .extend((resume.turn > 0).then_some((resume.turn, path)));
    }
    let is_apart = |turns: &mut Vec<(u32, &str)>| {
        turns.sort();
        turns.first() == Some(&(1, CHAT))
            && turns.is_sorted_by(|one, next| one.0 < next.0)
            && [CHAT, RESUME_PATH, STOP_PATH]
                .iter()
                .all(|path| turns.iter().any(|it| it.1 == *path))
    };
    calls.values_mut().all(is_apart).then_some(())?;
    let skips = calls.values().any(|turns| turns.iter().any(|it| it.0 as usize > turns.len()));
    Some((calls.len(), if skips { Turns::SomeSkipped } else { Turns::AllSeen }))
}

fn the_gateway_finds_them_alike(arrivals: [&[Arrival]; 2]) {
    // Upkeep shows its shapes and its pages' names (N14), so only the apps' calls are compared.
    let is_hidden = |path: &str| !path.contains("/quietmeter/");
    let is_compared = |it: &&Arrival| {
        String::from_utf8_lossy(&it.inner.request).lines().next().is_none_or(is_hidden)
    };
    let [arrivals, others] =
        arrivals.map(|all| Vec::from_iter(all.iter().filter(is_compared).cloned()));
    // And a root shows whether a deposit is under a minute old (N16).
    let fields = |all: &[Arrival]| Fields::of_sealed(all).only(|name| !name.ends_with("root"));
    let (ours, theirs) = (fields(&arrivals), fields(&others));
    assert_alike(&ours, &theirs);
    assert!(ours.has("GET /v1/models"));
    assert!([CHAT, MESSAGES].iter().all(|path| ours.has(&format!("POST {path}"))));
    let spends = [&ours, &theirs].map(|fields| fields.samples("proof"));
    assert!(spends.iter().all(|&spends| spends >= SAMPLES));

    let assert_found = |field: &str, plant: &dyn Fn(&mut Arrival)| {
        let mut leaky = arrivals.clone();
        leaky.iter_mut().for_each(plant);
        let found = fields(&leaky).telling_apart(&theirs);
        assert!(found.keys().any(|name| name.ends_with(field)), "a leak in `{field}` was missed");
    };
    let applies = |field| !["refunds/: query", "root"].contains(field);
    let inner = PLANTS.iter().filter(|(field, _)| INSIDE.contains(field) && applies(field));
    inner.clone().for_each(|(field, plant)| assert_found(field, &|it| plant(&mut it.inner)));
    OUTSIDE.iter().for_each(|(field, plant)| assert_found(field, &|it| plant(&mut it.outer)));
    let (requests, plants) = ([arrivals.len(), others.len()], inner.count() + OUTSIDE.len());
    println!("{requests:?} sealed requests with {spends:?} spends; found {plants} planted leaks");
}

/// The leaks of a direct call that a sealed one could have too.
const INSIDE: [&str; 10] = [
    "body",
    "refunds/: query",
    "root",
    "floor",
    "reserve",
    "salt",
    "state",
    "proof",
    "token",
    "cache",
];

type Plant = fn(&mut Exchange);

/// Ways for a wallet or a relay to mark a caller outside the seal.
const OUTSIDE: [(&str, Plant); 8] = [
    ("outer head", |it| it.head += "x-forwarded-for: 127.0.0.9\n"),
    ("connection", |it| it.connection &= !1),
    ("sector", |it| it.head = it.head.replace(&format!(": {}\n", it.head_and_sector().1), ": 7\n")),
    ("key and suite", |it| edit(it, |sealed| sealed[0] ^= 1)),
    ("key exchange", |it| edit(it, |sealed| sealed[1095..1127].fill(7))),
    ("key exchange", |it| edit(it, |sealed| sealed[500] |= 4)),
    ("frames", |it| edit(it, |sealed| sealed.push(0))),
    ("frames", |it| it.body = it.body.concat().chunks(500).map(|it| it.to_vec().into()).collect()),
];

fn edit(exchange: &mut Exchange, change: fn(&mut Vec<u8>)) {
    let mut first = exchange.body[0].to_vec();
    change(&mut first);
    exchange.body[0] = first.into();
}

fn the_relay_finds_nothing(sent: &[Vec<Exchange>; 2], arrivals: &[Arrival]) {
    let mut marks = Marks::default();
    for (kind, text) in [
        (Kind::Prompt, "café <b> a/b"),
        (Kind::Prompt, r#""text":"Hi""#),
        (Kind::Prompt, "output_tokens"),
        (Kind::Path, "/completions"),
        (Kind::Path, "/v1/refunds/"),
        (Kind::Ticket, "meter-refund"),
    ] {
        marks.add(kind, text);
    }
    for spend in arrivals.iter().filter_map(|it| it.inner.spend()) {
        marks.add(Kind::Nullifier, spend.claim.nullifier.0.as_bytes());
        marks.add(Kind::Proof, spend.proof.as_bytes());
    }
    let search = marks.search();
    let found_in = |it: &Exchange| {
        let (head, reply_head) = (it.head.as_bytes(), it.reply_head.as_bytes());
        search.kinds_in(&[head, &it.body.concat(), reply_head, &it.reply].concat())
    };
    // The threat model says that a split of a note shows by its size.
    let splits = arrivals.iter().filter(|it| it.inner.spend().is_some_and(|it| it.lanes() > 1));
    let splits = BTreeSet::from_iter(splits.map(|it| it.outer.body.concat()));
    for exchanges in sent {
        // The price table names every route.
        let others = exchanges.iter().filter(|it| it.path != SIGNED_PRICES_PATH);
        assert_eq!(others.flat_map(found_in).collect::<Vec<_>>(), []);
        // Nor can it tell a short call from a look-up, a split or a free route by its request.
        let sealed =
            exchanges.iter().filter(|it| it.is_sealed() && !splits.contains(&it.body.concat()));
        let shape = |it: &Exchange| (it.head_and_sector().0, it.body.concat().len());
        assert_eq!(sealed.map(shape).collect::<BTreeSet<_>>().len(), 1);
    }
    // A relay that could open them would find it all.
    let opened = |it: &Arrival| Exchange { reply: it.inner.request.clone(), ..it.outer.clone() };
    let found: BTreeSet<_> = arrivals.iter().flat_map(|it| found_in(&opened(it))).collect();
    assert_eq!(found, [Kind::Prompt, Kind::Path, Kind::Nullifier, Kind::Proof].into());
}
