//! Filing and reading pages.

use quietmeter_protocol::api::PAGES_PATH;
use quietmeter_protocol::{Claim, FiledPage, Filing, Money, Page, PageName, request_digest};
use tokio::io::AsyncWriteExt;

use crate::client::{Call, Reply, read_until, send_raw};
use crate::rig::{BASE_FEE, Rig};

/// All its bytes are text, as this client needs.
pub fn filing(name: u8, fill: u8, bytes: usize) -> Call {
    let page = Page::new(vec![fill; bytes]).unwrap();
    let filing = Filing { name: PageName([name; 32]), floor: 0, page };
    Call::post(PAGES_PATH, String::from_utf8(filing.to_bytes()).unwrap())
}

pub fn read(name: u8) -> Call {
    Call::get(&PageName([name; 32]).path(0))
}

/// The epoch, the first byte and the length of the page in a reply.
pub fn page_in(reply: &Reply) -> (u32, u8, usize) {
    let FiledPage { epoch, page } = FiledPage::from_bytes(reply.body.as_bytes()).unwrap();
    (epoch, page.as_bytes()[0], page.as_bytes().len())
}

#[tokio::test]
async fn a_page_is_filed_once_at_its_price_and_any_gateway_reads_it() {
    let (rig, gateway) = Rig::start().await;
    let other = rig.gateway().await;
    assert_eq!(read(1).to(&other).await.refusal(), "404 no_page");
    let cases = [(b'a', 512, "filed", 10), (b'b', 65_536, "taken", 1059), (b'a', 512, "filed", 10)];
    for (fill, bytes, outcome, fees) in cases {
        let call = rig.pay(filing(1, fill, bytes));
        let reply = call.to(&gateway).await;
        assert_eq!(reply.json()["outcome"], outcome);
        assert_eq!(rig.charge(&reply), fees * BASE_FEE);
        assert_eq!(page_in(&read(1).to(&other).await), (1, b'a', 512));
        let again = call.to(&other).await;
        assert_eq!((&*again.refusal(), again.ticket()), ("409 already_spent", reply.ticket()));
    }
    assert_eq!(rig.backend_count("calls").await, 0);
}

#[tokio::test]
async fn only_the_winner_of_a_spend_that_covers_that_very_page_files_it() {
    let (rig, gateway) = Rig::start().await;
    let page = filing(1, b'a', 512);
    let spent = rig.pay(Call::chat("first"));
    spent.to(&gateway).await;
    let small = Claim { reserve: Money::from_nanos(10 * BASE_FEE - 1).unwrap(), ..rig.claim() };
    let cases = [
        (page.clone(), "402 payment_required"),
        (page.clone().spending(&rig.prove(&page, small)), "402 payment_required"),
        (page.clone().spending(&rig.pay(filing(1, b'b', 512)).spend()), "400 invalid_spend"),
        (page.clone().spending(&rig.prove(&page, spent.spend().claim)), "409 already_spent"),
        (rig.pay(Call { body: page.body.clone() + "a", ..page.clone() }), "400 invalid_request"),
        (rig.pay(Call { method: "PUT", ..page.clone() }), "400 invalid_request"),
        (Call::get(&format!("{PAGES_PATH}/01?from=0")), "400 invalid_request"),
    ];
    for (call, refusal) in cases {
        assert_eq!(call.to(&gateway).await.refusal(), refusal);
        assert_eq!(read(1).to(&gateway).await.refusal(), "404 no_page");
    }
}

#[tokio::test]
async fn a_page_under_the_bytes_of_a_nullifier_is_no_spend_of_it() {
    let (rig, gateway) = Rig::start().await;
    let call = rig.pay(Call::chat("unspent"));
    // A note's nullifier cannot be chosen to be text, so the filing is sent by hand.
    let name = PageName(*call.spend().claim.nullifier.0.as_bytes());
    let body = Filing { name, floor: 0, page: Page::new(vec![0; 512]).unwrap() }.to_bytes();
    let digest = request_digest(&rig.deployment.id(), "POST", PAGES_PATH, [b""; 3], &body);
    let head = Call::post(PAGES_PATH, "").spending(&rig.prove_digest(digest, rig.claim())).head();
    let head = format!("{head}content-length: {}\r\n\r\n", body.len());
    let mut socket = send_raw(&gateway, &head).await;
    socket.write_all(&body).await.unwrap();
    read_until(&mut socket, r#""outcome":"filed""#).await;

    assert_eq!(rig.refund(&gateway, &call).await.refusal(), "404 not_spent");
    assert_eq!(call.to(&gateway).await.status, 200);
    assert_eq!(page_in(&Call::get(&name.path(0)).to(&gateway).await), (1, 0, 512));
}

#[tokio::test]
async fn without_a_majority_no_name_is_said_to_be_free() {
    let (mut rig, gateway) = Rig::start().await;
    for store in rig.stores.split_off(1) {
        store.stop().await;
    }
    for call in [read(1), rig.pay(filing(1, 0, 512))] {
        let reply = call.to(&gateway).await;
        assert_eq!((&*reply.refusal(), reply.ticket()), ("503 shard_unavailable", None));
    }
}
