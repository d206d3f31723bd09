//! What a gateway that gets no calls says of itself.

use futures_util::future::join_all;
use quietmeter_gateway::{Backend, BackendPool};
use quietmeter_protocol::api::{CURRENT_HEADER, HEADS_PATH};
use quietmeter_testkit::until;

use crate::client::Call;
use crate::rig::{Node, Rig, soon};

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_gateway_notices_that_the_store_has_gone() {
    let (mut rig, mut gateway) = Rig::start().await;
    join_all(rig.stores.drain(..).map(Node::stop)).await;
    soon(gateway.ready.wait_for(|is_ready| !is_ready)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_starts_without_the_store_answers_and_is_not_ready() {
    let (mut rig, _) = Rig::start().await;
    join_all(rig.stores.drain(..).map(Node::stop)).await;
    let backend = Backend::new(&format!("http://{}", rig.backend.address), None).unwrap();
    let gateway = rig.starting_gateway(vec![BackendPool::new("default", vec![backend])], |_| ());
    let listens = async || tokio::net::TcpStream::connect(&gateway.address).await.is_ok();
    until("it listens", listens).await;
    let refused = rig.pay(Call::chat("")).to(&gateway).await;
    assert_eq!(refused.refusal(), "503 shard_unavailable");
    assert!(!*gateway.ready.borrow() && !gateway.ready.has_changed().unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_gateway_that_reaches_its_ledger_goes_on_calling_its_heads_current() {
    let is_current = async |gateway| {
        Call::get(HEADS_PATH).to(gateway).await.headers.contains_key(CURRENT_HEADER)
    };
    let (_rig, older) = Rig::start().await;
    let (mut rig, cut_off) = Rig::start().await;
    rig.ledger_node.take().unwrap().stop().await;
    until("it doubts its heads", async || !is_current(&cut_off).await).await;
    until("the other's are confirmed", async || is_current(&older).await).await;
}
