//! What the provider sees of a wallet that works ahead.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use quietmeter::local::Shape;
use quietmeter_protocol::api::{BUILT_IN_PATH, PAGES_PATH, REFUNDS_PATH};
use quietmeter_wallet::Options;

use super::stand_in::{StandIn, call_in, spend_in};
use super::*;

#[tokio::test]
async fn working_ahead_shows_no_ticket_before_its_spend_and_marks_no_spend() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let cold = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    until_gateways_are_current(&testbed).await?;
    pay(&cold, "alike").await?;
    let options = Options { parallel: true, ..Options::default() };
    let wallet = Wallet::open_with(&testbed.scratch("w"), options)?;
    let calls = async {
        for together in [1, 1, 6, 6, 1] {
            try_join_all((0..together).map(|_| pay(&wallet, "alike"))).await?;
        }
        anyhow::Ok(stand_in.take())
    };
    let seen =
        tokio::select! { seen = calls => seen?, never = wallet.keep_warm() => match never {} };

    assert!(seen.iter().all(|seen| !seen.request.uri().path().starts_with(REFUNDS_PATH)));
    let spends = Vec::from_iter(seen.iter().filter_map(|it| Some((it, spend_in(&it.request)?))));
    let random = spends.iter().flat_map(|(seen, spend)| {
        let claim = spend.claim;
        let parts =
            [claim.nullifier.0.to_string(), claim.state.to_string(), claim.salt.to_string()];
        let points = spend.proof.as_bytes().chunks(48).map(|point| format!("{point:?}"));
        parts.into_iter().chain(points).chain([seen.connection.to_string()])
    });
    let random = Vec::from_iter(random);
    assert_eq!(BTreeSet::from_iter(&random).len(), random.len(), "two spends share something");
    // All else is the same as in the call that was made with no work ahead, or is the fee.
    let head = testbed.head().await?;
    let first = seen.iter().find_map(|it| call_in(&it.request)).context("no call")?.claim;
    for (seen, spend) in &spends {
        let reserve = match seen.request.uri().path() {
            BUILT_IN_PATH => FEE + FEE / 4 * spend.lanes() as u64,
            PAGES_PATH => PAGE,
            _ => first.reserve.nanos(),
        };
        let claim = spend.claim;
        assert_eq!(
            (claim.reserve.nanos(), claim.epoch, claim.floor),
            (reserve, first.epoch, first.floor)
        );
        assert!([head.height, head.checkpoint].contains(&spend.height));
    }
    assert_books_balance(&testbed, &wallet).await
}
