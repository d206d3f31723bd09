//! Wallets go on paying while the whole ledger is down, whatever they last saw of the tree.

mod common;

use anyhow::Result;
use quietmeter::fetch;
use quietmeter::local::Shape;
use quietmeter_lab::{CHAT, chat};
use quietmeter_protocol::api::TILES_PATH;
use quietmeter_wallet::{Request, Setup, Wallet};

#[tokio::test]
async fn an_old_wallet_and_a_deposit_made_just_before_pay_with_no_ledger() -> Result<()> {
    let mut testbed = common::start(Shape { relays: 0, ..Shape::default() }).await;
    for name in ["old", "new"] {
        let wallet =
            Wallet::init(&testbed.scratch(name), Setup::direct(testbed.gateways())).await?;
        let code = wallet.deposit_code().await?;
        testbed.operator.deposit(code, "1".parse()?).await?;
        if name == "old" {
            wallet.call(&Request::post(CHAT, chat("before"))?).await?.bytes().await?;
            // It sleeps through these, so nobody asks a gateway for their tiles.
            testbed.lanes(1000).await?;
        }
    }
    common::until_gateways_are_current(&testbed).await?;
    for node in ["ledger-0", "ledger-1", "ledger-2"] {
        testbed.process(node).kill();
    }
    for name in ["old", "new"] {
        let wallet = Wallet::open(&testbed.scratch(name))?;
        let mut answer = wallet.call(&Request::post(CHAT, chat("during"))?).await?;
        answer.bytes().await?;
        assert!(answer.status == 200 && answer.receipt().await?.charge.nanos() > 0);
    }
    for gateway in testbed.gateways() {
        for tile in ["0/0.1", "0/0", "0/2", "0/3.234", "1/0.2", "1/0.3"] {
            assert_eq!(fetch::get(&format!("{gateway}{TILES_PATH}{tile}")).await?.status(), 200);
        }
    }
    Ok(())
}
