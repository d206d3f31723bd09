//! What caches keep of a lost ledger must not stop a wallet after the restore.

use quietmeter::local::Shape;
use quietmeter_deploy::NodeRole;
use quietmeter_protocol::api::TILES_PATH;

use super::stand_in::{Act, StandIn};
use super::*;

#[tokio::test]
async fn a_wallet_gets_past_a_cache_that_holds_the_tiles_of_a_lost_tree() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let cache = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&cache.url]).await?;
    cache.rule(|request| {
        match (request.uri().path().starts_with(TILES_PATH), request.uri().query()) {
            (true, None) => Act::Alter(|reply| {
                let mut tile = reply.body().to_vec();
                tile[0] ^= 1;
                *reply.body_mut() = tile.into();
            }),
            _ => Act::Pass,
        }
    });
    pay(&wallet, "behind a cache").await?;

    let relay = &testbed.urls(NodeRole::Relay)[0];
    let tile = async || {
        Ok(Some(fetch::get(&format!("{relay}{TILES_PATH}0/0.1?root=00")).await?)
            .filter(|it| it.status() == 200))
    };
    eventually("a relay ignores the query too", tile).await.map(drop)
}
