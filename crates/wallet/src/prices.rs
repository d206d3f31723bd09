//! The price table that the wallet pays by.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quietmeter_meter::PriceTable;
use quietmeter_protocol::api::PRICES_PATH;

use crate::error::Result;
use crate::limits;
use crate::wallet::Wallet;

/// The table that was fetched last.
#[derive(Default)]
pub(crate) struct Prices {
    known: Mutex<Option<(Instant, Arc<PriceTable>)>>,
    fetching: tokio::sync::Mutex<()>,
}

impl Prices {
    pub fn forget(&self) {
        *self.known.lock() = None;
    }
}

impl Wallet {
    pub(crate) async fn prices(&self, max_age: Duration) -> Result<Arc<PriceTable>> {
        let Prices { known, fetching } = &self.freshness.prices;
        let fresh = || known.lock().clone().filter(|(at, _)| at.elapsed() <= max_age);
        if let Some((_, prices)) = fresh() {
            return Ok(prices);
        }
        let _turn = fetching.lock().await;
        if let Some((_, prices)) = fresh() {
            return Ok(prices);
        }
        let prices = Arc::new(self.agreed_prices().await?);
        *known.lock() = Some((Instant::now(), prices.clone()));
        Ok(prices)
    }

    /// Prices decide reserves, so a table that one gateway made for this wallet would mark its spends.
    async fn agreed_prices(&self) -> Result<PriceTable> {
        let one = |gateway| async move {
            let json = self.gateways.fetch(&gateway, PRICES_PATH, limits::DOCUMENT_BYTES).await?;
            PriceTable::from_json(&json)
                .map_err(|cause| format!("its prices cannot be read: {cause}").into())
        };
        let mut tables = self.gateways.ask(2, one).await?;
        if tables.first() != tables.last() {
            self.options.say(
                "gateways show different prices: either they are being changed, or one gateway is \
                 trying to mark this wallet's calls",
            );
            let more = self.gateways.ask(limits::PRICE_VOTERS, one).await.unwrap_or_default();
            if more.len() >= tables.len() {
                tables = more;
            }
        }
        let votes = |table: &PriceTable| tables.iter().filter(|other| *other == table).count();
        let chosen = tables.iter().max_by_key(|table| (votes(table), Reverse(table.base_fee())));
        Ok(chosen.expect("at least one gateway answered").clone())
    }
}
