//! Spends that try to get around C7, C8 and C9.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use futures_util::future::join_all;
use quietmeter_meter::{PriceTable, SAMPLE_PRICES};
use quietmeter_protocol::api::BUILT_IN_PATH;
use quietmeter_protocol::{Claim, Money, Spend};
use quietmeter_testkit::eventually;

use crate::client::{CHAT, Call};
use crate::generations::after_groth16;
use crate::rig::*;

const INVALID: &str = "400 invalid_spend";
const NULLIFIER_AT: usize = 17;

#[tokio::test]
async fn a_proof_pays_for_its_own_request_and_values_only() {
    let (rig, gateway) = Rig::start().await;
    let call = rig.pay(Call::model("/v1/messages", "hello", false).with("anthropic-version", "1"));
    let altered_requests = [
        Call { body: call.body.replace("hello", "hellO"), ..call.clone() },
        Call { body: call.body.replace("100", "999999"), ..call.clone() },
        Call { body: format!("{} ", call.body), ..call.clone() },
        Call { target: CHAT.into(), ..call.clone() },
        Call { target: "/v1/messages?beta=true".into(), ..call.clone() },
        Call { method: "PUT", ..call.clone() },
        call.clone().with("anthropic-version", "2"),
        call.clone().with("anthropic-beta", "1"),
        call.clone().with("content-type", "text/plain"),
    ];
    let claim = call.spend().claim;
    let altered_claims = [
        Claim { salt: claim.salt ^ 1, ..claim },
        Claim { state: rig.claim().state, ..claim },
        Claim { reserve: (2 * RESERVE).try_into().unwrap(), ..claim },
        Claim { floor: claim.epoch, ..claim },
    ];
    let altered_claims =
        altered_claims.map(|claim| call.clone().spending(&Spend { claim, ..call.spend() }));
    // With notes, these bytes are the name that the nullifier is a hash of.
    let (mut bytes, another) = (call.spend().to_bytes(), rig.pay(call.clone()).spend().to_bytes());
    bytes[NULLIFIER_AT..][..32].copy_from_slice(&another[NULLIFIER_AT..][..32]);
    let renamed = call.clone().spending(&Spend::from_bytes(&bytes).unwrap());
    for (index, cheat) in
        altered_requests.iter().chain(&altered_claims).chain([&renamed]).enumerate()
    {
        assert_eq!(cheat.to(&gateway).await.refusal(), INVALID, "cheat {index}");
    }
    assert_eq!(rig.backend_count("calls").await, 0);
    // None of that has claimed the nullifier.
    assert_eq!(call.to(&gateway).await.status, 200);
}

#[tokio::test]
async fn a_spent_nullifier_of_groth16_has_no_second_spelling() {
    const MODULUS: [u128; 2] =
        [0x53bd_a402_fffe_5bfe_ffff_ffff_0000_0001, 0x73ed_a753_299d_7d48_3339_d808_09a1_d805];
    const RESERVE_TOP_BYTE: usize = 96;
    let (rig, gateway) = after_groth16().await;
    let call = rig.pay_in_generation_0(Call::post(BUILT_IN_PATH, ""));
    let first = call.to(&gateway).await;

    let (bytes, mut carry) = (call.spend().to_bytes(), false);
    let (mut plus_modulus, mut wide_reserve) = (bytes.clone(), bytes.clone());
    for (half, addend) in plus_modulus[NULLIFIER_AT..].as_chunks_mut().0.iter_mut().zip(MODULUS) {
        let sum;
        (sum, carry) = u128::from_le_bytes(*half).carrying_add(addend, carry);
        *half = sum.to_le_bytes();
    }
    wide_reserve[RESERVE_TOP_BYTE] = 1;
    let honest = URL_SAFE_NO_PAD.encode(bytes);
    for (text, cause) in [
        (URL_SAFE_NO_PAD.encode(plus_modulus), "nullifier"),
        (URL_SAFE_NO_PAD.encode(wide_reserve), "reserve"),
        (format!("{honest}=="), "base64"),
        (format!("{honest}AA"), "bytes"),
    ] {
        let reply =
            call.clone().with("authorization", &format!("Quietmeter {text}")).to(&gateway).await;
        assert_eq!(reply.refusal(), INVALID);
        assert!(reply.body.contains(cause), "{reply:?}");
    }

    // A new proof of the ticket, for another request and a larger reserve, gets the first ticket.
    let (other, claim) = (Call::post(BUILT_IN_PATH, "other"), call.spend().claim);
    let again = rig.prove_in_generation_0(&other, Claim { reserve: Money::MAX, salt: 7, ..claim });
    let reply = other.spending(&again).to(&gateway).await;
    assert_eq!((reply.refusal(), reply.ticket()), ("409 already_spent".into(), first.ticket()));
}

#[tokio::test]
async fn the_reserve_must_cover_the_price_and_bounds_the_charge() {
    let (rig, gateway) = Rig::start().await;
    let call = Call::chat("[sim tokens=100000 cap=off]");
    let unpaid = call.clone().with("authorization", "Bearer sk-1").to(&gateway).await;
    assert_eq!(unpaid.refusal(), "402 payment_required");
    let price = unpaid.json()["error"]["price"].as_u64().unwrap();
    let reserving = |nanos: u64| {
        call.clone().spending(
            &rig.prove(&call, Claim { reserve: nanos.try_into().unwrap(), ..rig.claim() }),
        )
    };
    // Only a caller with no spend is told how to get a wallet.
    let mut refusal = unpaid.json();
    let (plain, _) = refusal["error"]["message"].as_str().unwrap().split_once(". To pay").unwrap();
    refusal["error"]["message"] = plain.into();
    assert_eq!(reserving(price - 1).to(&gateway).await.json(), refusal);
    assert_eq!(rig.backend_count("calls").await, 0);

    let reply = reserving(price).to(&gateway).await;
    assert_eq!(reply.json()["usage"]["completion_tokens"], 100_000);
    assert_eq!(reply.ticket().unwrap().refund.amount, Money::ZERO);
}

#[tokio::test]
async fn false_proofs_do_not_harm_the_true_ones_beside_them() {
    let (rig, gateway) = Rig::start().await;
    let calls: Vec<_> = (0..200)
        .map(|index| {
            let call = rig.pay(Call::chat("hello"));
            let spend = call.spend();
            match index % 10 {
                0 => call.spending(&rig.prove(&Call::chat("another"), spend.claim)),
                1 => {
                    // A proof begins with the claim's state.
                    let mut bytes = spend.to_bytes();
                    let start = bytes.len() - spend.proof.as_bytes().len() + 32;
                    bytes[start..].fill(0xff);
                    call.spending(&Spend::from_bytes(&bytes).unwrap())
                }
                _ => call,
            }
        })
        .collect();
    for (index, reply) in
        join_all(calls.iter().map(|call| call.to(&gateway))).await.iter().enumerate()
    {
        assert_eq!(reply.status, if index % 10 < 2 { 400 } else { 200 }, "{reply:?}");
    }
    assert_eq!(rig.backend_count("calls").await, 160);
}

#[tokio::test]
async fn a_root_that_has_left_the_window_still_yields_its_refunds() {
    let (mut rig, gateway) = Rig::start().await;
    let [spent, unspent] = [(); 2].map(|()| rig.pay(Call::chat("hello")));
    let first = spent.to(&gateway).await;
    let ahead = Spend { height: rig.head.height + 1, ..unspent.spend() };
    assert_eq!(unspent.clone().spending(&ahead).to(&gateway).await.refusal(), "503 root_unknown");
    for _ in 0..64 {
        rig.next_root().await;
    }
    let gateway = rig.gateway().await;
    assert_eq!(unspent.to(&gateway).await.refusal(), "400 stale_root");
    let retry = spent.to(&gateway).await;
    assert_eq!((retry.refusal(), retry.ticket()), ("409 already_spent".into(), first.ticket()));
    // Naming a root in the window does not help a proof about another.
    assert_eq!(unspent.clone().spending(&ahead).to(&gateway).await.refusal(), INVALID);
    let again = rig.prove(&unspent, unspent.spend().claim);
    assert_eq!(unspent.spending(&again).to(&gateway).await.status, 200);
}

#[tokio::test]
async fn an_epoch_is_taken_for_two_epochs_and_old_floors_only_to_renew() {
    let mut rig = Rig::with_epoch(Duration::from_secs(1)).await;
    rig.head =
        eventually("epoch 4", async || rig.ledger.head().await.ok().filter(|head| head.epoch >= 4))
            .await;
    let gateway = rig.gateway().await;
    // With the ledger stopped, the gateway stays in its epoch and goes on serving.
    rig.ledger_node.take().unwrap().stop().await;
    let attempt = async |call: Call, epoch, floor| {
        let spend = rig.prove(&call, Claim { epoch, floor, ..rig.claim() });
        let reply = call.spending(&spend).to(&gateway).await;
        if reply.status == 200 { "paid".into() } else { reply.refusal() }
    };
    let mut epoch = rig.head.epoch;
    while attempt(Call::chat(""), epoch + 1, epoch).await != "503 root_unknown" {
        epoch += 1;
    }
    assert_eq!(attempt(Call::chat(""), epoch, epoch - 1).await, "paid");
    assert_eq!(attempt(Call::chat(""), epoch - 1, epoch - 2).await, "paid");
    assert_eq!(attempt(Call::chat(""), epoch - 2, epoch - 3).await, "400 stale_root");
    assert_eq!(attempt(Call::chat(""), epoch, 0).await, INVALID);
    assert_eq!(attempt(Call::post(BUILT_IN_PATH, ""), epoch, 0).await, "paid");
    assert_eq!(attempt(Call::post(BUILT_IN_PATH, ""), epoch, 1).await, INVALID);

    // A stale proof must not be told that its ticket is unspent once a later proof has spent it.
    let (call, ticket) = (Call::chat(""), rig.claim());
    let offer = async |epoch| {
        let spend = rig.prove(&call, Claim { epoch, floor: epoch - 1, ..ticket });
        call.clone().spending(&spend).to(&gateway).await
    };
    let (spent, retry) = (offer(epoch).await, offer(epoch - 2).await);
    assert_eq!((retry.refusal(), retry.ticket()), ("409 already_spent".into(), spent.ticket()));
}

#[tokio::test]
async fn new_prices_apply_at_once_and_hide_no_earlier_refund() {
    let (rig, gateway) = Rig::start().await;
    let spent = rig.pay(Call::post("/echo", "hello"));
    let first = spent.to(&gateway).await;
    let dearer =
        PriceTable::from_toml(&SAMPLE_PRICES.replace("price = \"$0.001\"", "price = 5")).unwrap();
    let published = dearer.to_json();
    rig.prices.send_replace(dearer.into());
    assert_eq!(Call::get("/quietmeter/v2/prices").to(&gateway).await.body.as_bytes(), published);
    assert_eq!(
        rig.pay(Call::post("/echo", "")).to(&gateway).await.refusal(),
        "402 payment_required"
    );
    let retry = spent.to(&gateway).await;
    assert_eq!((retry.refusal(), retry.ticket()), ("409 already_spent".into(), first.ticket()));
}

#[tokio::test]
async fn without_the_store_nothing_is_called_unspent() {
    let (mut rig, gateway) = Rig::start().await;
    let call = rig.pay(Call::chat("hello"));
    let look_up = format!("/quietmeter/v1/refunds/{}?epoch=1", call.spend().claim.nullifier.0);
    assert_eq!(Call::get(&look_up).to(&gateway).await.refusal(), "404 not_spent");
    let widest = Call::get(&format!("{}&from=0", look_up.replace("=1", "=4294967295")));
    assert_eq!(widest.to(&gateway).await.refusal(), "503 root_unknown");
    eventually("a refusal", async || {
        (join_all([(); 60].map(|()| widest.to(&gateway))).await)
            .into_iter()
            .find(|reply| reply.status == 429)
    })
    .await;
    join_all(rig.stores.drain(1..).map(Node::stop)).await;
    for call in [call, Call::get(&look_up), rig.pay(Call::post("/unpriced", ""))] {
        assert_eq!(call.to(&gateway).await.refusal(), "503 shard_unavailable");
    }
    assert_eq!(rig.backend_count("calls").await, 0);
}
