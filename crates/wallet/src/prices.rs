//! The price table that the wallet pays by.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quietmeter_meter::{PriceTable, Scarcity, socket};
use quietmeter_protocol::api::{PRICES_PATH, SIGNED_PRICES_PATH};
use quietmeter_seal::verify_prices;
use quietmeter_wallet_core::consent::{Accepted, Price, compared};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::request::Request;
use quietmeter_wallet_core::{Millis, elapsed};

use crate::clock::now;
use crate::consent::Consent;
use crate::home::Home;
use crate::limits;
use crate::net::round::Miss;
use crate::net::turns::{Lines, Turn};
use crate::net::way::Hop;
use crate::platform::timeout;
use crate::turns::Turns;

/// The table that was fetched last.
pub(crate) struct Prices {
    home: Home,
    known: Mutex<Option<(Millis, Arc<PriceTable>)>>,
    fetching: Turns,
    /// The last table, forgotten or not, to tell what has risen.
    last: Mutex<Option<Arc<PriceTable>>>,
    pub consent: Consent,
    /// What came with the last table that a relay showed.
    scarcity: Mutex<Arc<Scarcity>>,
    lines: Lines,
}

impl Prices {
    pub fn new(home: Home) -> Self {
        let (known, fetching, last, scarcity, lines) = Default::default();
        Self { consent: Consent::new(home.clone()), home, known, fetching, last, scarcity, lines }
    }

    /// Waits for a turn at a relay, if the prices say that a paid `request` needs one. A session's instalments never do.
    pub async fn turn_for(&self, request: &Request) -> Result<Option<Turn>> {
        let scarcity = self.scarcity.lock().clone();
        if scarcity.is_empty() || socket::split(&request.target).is_some() {
            return Ok(None);
        }
        let Some(line) = scarcity.line(request.model().as_deref(), request.path()) else {
            return Ok(None);
        };
        let turn = Box::pin(self.lines.turn(line, &self.home.gateways));
        timeout(limits::QUEUE_TIME, turn).await.map_err(|_| Error::Busy)
    }

    /// Has the next use fetch them again.
    pub fn forget(&self) {
        *self.known.lock() = None;
    }

    /// The same, unless they have just been fetched. Gateways may differ for long.
    pub fn doubt(&self) {
        self.known.lock().take_if(|(at, _)| elapsed(*at, now()) > limits::HEAD_PERIOD);
    }

    /// The lines of today's table, which is accepted from now on with `accept`.
    pub async fn list(&self, accept: bool) -> Result<Vec<Price>> {
        self.consent.review(self.get(Duration::ZERO).await?, accept).await
    }

    /// A table that is at most `max_age` old.
    pub async fn get(&self, max_age: Duration) -> Result<Arc<PriceTable>> {
        let fresh = || {
            let known = self.known.lock().clone();
            known.filter(|(at, _)| elapsed(*at, now()) <= max_age).map(|(_, prices)| prices)
        };
        self.fetching.take(fresh, self.fetch()).await
    }

    async fn fetch(&self) -> Result<Arc<PriceTable>> {
        let Self { known, last, consent, .. } = self;
        self.home.move_to_a_relay().await?;
        let lists =
            async { tokio::join!(self.home.follow_relay_list(), self.home.follow_homes()).0 };
        let (prices, ()) = tokio::try_join!(self.agreed_prices(), lists)?;
        let prices = Arc::new(prices);
        consent.forget();
        // A damaged file stops paid calls, and need not stop a balance or a renewal.
        let consent = consent.accepted(&prices).await.ok();
        let before = last.lock().replace(prices.clone());
        match before {
            Some(before) => self.report_rises(&prices, Some(&Accepted::whole(&before))),
            None => self.report_rises(&prices, consent.as_deref()),
        }
        *known.lock() = Some((now(), prices.clone()));
        Ok(prices)
    }

    fn report_rises(&self, table: &PriceTable, earlier: Option<&Accepted>) {
        let mut rises = compared(table, earlier).into_iter().filter_map(|line| {
            let was = line.accepted.filter(|was| *was < line.amount)?;
            Some(format!("{} from {was} to {}", line.name, line.amount))
        });
        let named: Vec<_> = rises.by_ref().take(limits::NAMED_RISES).collect();
        if !named.is_empty() {
            let more = if rises.next().is_some() { ", and more" } else { "" };
            // The package has no such command.
            let advice = if cfg!(unix) {
                ". `quietmeter wallet prices` shows them, and `--accept` agrees"
            } else {
                ""
            };
            self.home
                .options
                .say(format_args!("prices have risen: {}{more}{advice}", named.join("; ")));
        }
    }

    async fn prices_at(&self, hop: &Hop) -> Result<PriceTable, Miss> {
        let (gateways, limit) = (&self.home.gateways, limits::DOCUMENT_BYTES);
        let read = |json: &[u8]| {
            PriceTable::from_json(json)
                .map_err(|cause| format!("its prices cannot be read: {cause}"))
        };
        if hop.relay.is_none() {
            return Ok(read(&gateways.fetch(hop, PRICES_PATH, limit).await?)?);
        }
        let (id, head_key) = (&self.home.identity.id, &self.home.identity.deployment.head_key);
        let (signed, _) =
            tokio::try_join!(gateways.fetch(hop, SIGNED_PRICES_PATH, limit), gateways.key(hop))?;
        let (period, json) = verify_prices(&signed, id, head_key)
            .map_err(|cause| format!("its prices are refused: {cause}"))?;
        match gateways.is_recent(&period) {
            true => {
                *self.scarcity.lock() = Scarcity::in_prices(json).into();
                Ok(read(json)?)
            }
            false => Err("its prices were signed in another period than its sealing key".into()),
        }
    }

    /// Prices decide reserves, so a table that one gateway made for this wallet would mark its spends.
    async fn agreed_prices(&self) -> Result<PriceTable> {
        let shown_by =
            |hops| self.home.gateways.ask(hops, |hop| async move { self.prices_at(&hop).await });
        let mut tables = shown_by(2).await?;
        if tables.first() != tables.last() {
            self.home.options.say(
                "the provider shows different prices: either they are being changed, or it is \
                 trying to mark this wallet's calls",
            );
            let more = shown_by(limits::PRICE_VOTERS).await.unwrap_or_default();
            if more.len() >= tables.len() {
                tables = more;
            }
        }
        let votes = |table: &PriceTable| tables.iter().filter(|other| *other == table).count();
        let chosen = tables.iter().max_by_key(|table| (votes(table), Reverse(table.base_fee())));
        Ok(chosen.expect("at least one gateway answered").clone())
    }
}
