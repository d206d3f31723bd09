//! Spends with a home, on real processes (H3 to H6).

use anyhow::Result;
use bytes::Bytes;
use futures_util::future::try_join_all;
use http::Response;
use quietmeter::fetch;
use quietmeter::local::Shape;
use quietmeter_lab::{CHAT, Homes, Terms, chat, eventually};
use quietmeter_protocol::api::{BUILT_IN_PATH, Code, PAGES_PATH};
use quietmeter_protocol::{Filing, Home, Money, Page, PageName, Spend};
use quietmeter_shardmap::Command;

use crate::common;

const EARLY: &str = r#"quietmeter_gateway_home_spends_total{turn="early"}"#;

/// The first answer that is no retryable refusal.
async fn insist(gateway: &str, path: &str, spend: &Spend, body: &str) -> Result<Response<Bytes>> {
    eventually("a final answer", async || {
        let reply = fetch::pay(&format!("{gateway}{path}"), spend, body).await?;
        Ok((!fetch::refusal(&reply).is_some_and(Code::retryable)).then_some(reply))
    })
    .await
}

#[tokio::test]
async fn a_ticket_runs_once_by_its_home_and_only_a_built_in_call_takes_it_from_a_closed_one()
-> Result<()> {
    let testbed = common::start(Shape::default().with_homes()).await;
    let (homes, gateways) = (Homes::follow(&testbed.operator).await, testbed.gateways());
    let (home, spend, body, ticket) = eventually("a call starts early", async || {
        let (mut lane, home) = (testbed.lanes(1).await?.remove(0), homes.any(None));
        lane.move_to(home);
        let mark = lane.nullifier().0.to_string()[..16].to_owned();
        let body = chat(&format!("[sim mark={mark}]"));
        let spend = testbed.spend(&mut lane, &body).await?;
        let replies =
            try_join_all(gateways.iter().map(|to| insist(to, CHAT, &spend, &body))).await?;
        let tickets = Vec::from_iter(replies.iter().filter_map(|reply| fetch::ticket(reply).ok()));
        assert!(tickets.iter().all(|ticket| *ticket == tickets[0]));
        assert!(testbed.runs(&mark).await? <= 1);
        let Some(ticket) = tickets.into_iter().next() else { return Ok(None) };
        let is_paid =
            home != Home::NONE && lane.redeem(&testbed.mint, &ticket)?.charge > Money::ZERO;
        Ok((is_paid && testbed.metric("gateway-0", EARLY).await? > 0.0)
            .then_some((home, spend, body, ticket)))
    })
    .await?;

    testbed.operator.ledger.change_map(Command::CloseHome(home)).await?;
    let gateway = &gateways[0];
    let mut lane = eventually("the gateway hears of the closing", async || {
        let mut lane = testbed.lanes(1).await?.remove(0);
        lane.move_to(home);
        let (body, before) = (chat("hello"), testbed.all_runs().await?);
        let reply = insist(gateway, CHAT, &testbed.spend(&mut lane, &body).await?, &body).await?;
        let is_barred = fetch::refusal(&reply) == Some(Code::TicketBarred);
        assert!(!is_barred || testbed.all_runs().await? == before);
        Ok(is_barred.then_some(lane))
    })
    .await?;
    assert_eq!(fetch::ticket(&insist(gateway, CHAT, &spend, &body).await?)?, ticket);

    let filing = Filing { name: PageName([1; 32]), floor: 0, page: Page::new(vec![2; 512])? };
    let mut fees = Vec::new();
    for (path, body) in [(BUILT_IN_PATH, Vec::new()), (PAGES_PATH, filing.to_bytes())] {
        let terms = Terms { head: testbed.head().await?, reserve: "1".parse()?, split: false };
        let spend = lane.spend(&testbed.mint, terms, path, &body);
        let reply = insist(gateway, path, &spend, str::from_utf8(&body)?).await?;
        assert_eq!(fetch::refusal(&reply), Some(Code::AlreadySpent), "{path}");
        fees.push(lane.redeem(&testbed.mint, &fetch::ticket(&reply)?)?.charge);
    }
    // A stall can refund either in full, but a page that is not filed costs no more than a renewal.
    assert!(fees[0] == fees[1] || fees.contains(&Money::ZERO), "{fees:?}");
    let url = format!("{gateway}{}", filing.name.path(0));
    let is_free =
        async || Ok((fetch::refusal(&fetch::get(&url).await?) == Some(Code::NoPage)).then_some(()));
    eventually("the page's name is found free", is_free).await
}
