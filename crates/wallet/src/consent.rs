//! Keeps what the owner has accepted, and asks the core's rules before each call and fee.

use std::collections::BTreeSet;
use std::sync::Arc;

use http::HeaderMap;
use parking_lot::Mutex;
use quietmeter_meter::dialect::headers::is_judged_by_value;
use quietmeter_meter::{PriceTable, Quote};
use quietmeter_protocol::{Money, quoted};
use quietmeter_wallet_core::consent::{
    Accepted, Passed, Price, SentOn, Stored, compared, needs_no_consent,
};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::request::Request;

use crate::disk::files::{Files, Name};
use crate::home::{Home, saving};
use crate::limits;

/// Keeps the file `prices`, and holds calls and fees against it.
pub(crate) struct Consent {
    home: Home,
    /// What the file held when it was last read.
    accepted: Mutex<Option<Arc<Accepted>>>,
    pub sent_on: SentOn,
}

impl Consent {
    pub fn new(home: Home) -> Self {
        Self { home, accepted: Mutex::default(), sent_on: SentOn::default() }
    }

    /// Has the next use read the file again.
    pub fn forget(&self) {
        *self.accepted.lock() = None;
    }

    /// The lines of `table`, each with what the owner had accepted. With `accept`, it takes the
    /// place of that.
    pub async fn review(&self, table: Arc<PriceTable>, accept: bool) -> Result<Vec<Price>> {
        let before = self.accepted(&table).await;
        let lines = compared(&table, before.as_deref().ok());
        let replace = move |stored: Result<Option<Accepted>>| {
            let handed = stored.ok().flatten().map(|it| it.handed).unwrap_or_default();
            let mut accepted = Accepted::whole(&table);
            accepted.handed = handed;
            Ok(Some(accepted))
        };
        match accept {
            true => self.update_accepted(replace).await,
            false => before,
        }
        .map(|_| lines)
    }

    /// A wallet that has accepted nothing yet takes the `current` table.
    pub async fn accepted(&self, current: &Arc<PriceTable>) -> Result<Arc<Accepted>> {
        if let Some(accepted) = self.accepted.lock().clone() {
            return Ok(accepted);
        }
        let current = current.clone();
        self.update_accepted(move |stored| Ok(stored?.is_none().then(|| Accepted::whole(&current))))
            .await
    }

    /// Reads the file, and replaces it with whatever `change` gives, if anything.
    async fn update_accepted(
        &self,
        change: impl FnOnce(Result<Option<Accepted>>) -> Result<Option<Accepted>> + Send + 'static,
    ) -> Result<Arc<Accepted>> {
        let files = self.home.files.clone();
        let update = move || {
            let stored = stored(&files);
            let unchanged = stored.as_ref().ok().cloned().flatten();
            let Some(changed) = change(stored)? else {
                return Ok(unchanged.expect("a wallet without the file is given one"));
            };
            files.write(Name::Prices, |_| changed.to_json()).map(|_| changed)
        };
        let state = self.home.state.clone();
        let accepted = Arc::new(saving(move || state.locked(update)).await?);
        *self.accepted.lock() = Some(accepted.clone());
        Ok(accepted)
    }

    /// Refuses a call if any rate that it can be charged at has more than doubled.
    pub async fn check_call(
        &self,
        table: &Arc<PriceTable>,
        request: &Request,
        quote: &Quote,
    ) -> Result<()> {
        self.judge(table, |accepted| async move {
            let Passed { new, rise } = accepted.check_call(table, request, quote, &self.sent_on)?;
            let price = quote.price;
            if self.accept_what_is_new(table, new, price).await? {
                let path = request.path();
                self.home.mention(format!(
                    "accepting the prices of a new kind of call to {path}. This one costs up to {price}"
                ));
            }
            if let Some((what, was, now)) = rise {
                self.home.mention(format!(
                    "paying more than you accepted: {what} has risen from {was} to {now}"
                ));
            }
            Ok(())
        })
        .await
    }

    /// Whether a call that has passed that check may be charged at the rates which a gateway has `asked`. If so, the
    /// owner hears of them now, since the signed prices may follow only a minute later.
    pub async fn allows(
        &self,
        table: &Arc<PriceTable>,
        request: &Request,
        asked: &quoted::Rates<'_>,
    ) -> Result<bool> {
        let is_allowed = self.accepted(table).await?.allows(table, request, asked)?;
        let known = request.quote(table)?.rates();
        let rises = asked.iter().filter_map(|(name, now)| {
            let (_, was) = known.iter().find(|it| it.0 == *name && it.1 < *now)?;
            Some(format!("`{name}` from {was} to {now}"))
        });
        let rises = Vec::from_iter(rises).join(", ");
        if is_allowed && !rises.is_empty() {
            self.home
                .mention(format!("prices have risen for a call to {}: {rises}", request.path()));
        }
        Ok(is_allowed)
    }

    /// A new route's first call sets its accepted price even if that is nothing.
    pub async fn accept_as_free(
        &self,
        table: &Arc<PriceTable>,
        request: &Request,
        quote: &Quote,
    ) -> Result<bool> {
        let new = self.accepted(table).await?.new_items(table, request, quote);
        self.accept_what_is_new(table, new, quote.price).await
    }

    /// Returns whether a call had any new `items`.
    async fn accept_what_is_new(
        &self,
        table: &Arc<PriceTable>,
        items: BTreeSet<String>,
        price: Money,
    ) -> Result<bool> {
        let table = table.clone();
        if items.is_empty() {
            return Ok(false);
        }
        let add = move |stored: Result<Option<Accepted>>| {
            let accepted = stored?.unwrap_or_else(|| Accepted::whole(&table));
            accepted.with(&table, items).map(Some).ok_or_else(|| {
                let what = "the price of this new kind of call".into();
                Error::PriceRise { what, was: Money::ZERO, now: price }
            })
        };
        self.update_accepted(add).await.map(|_| true)
    }

    /// Refuses a built-in call whose fee has more than doubled.
    pub async fn check_fee(
        &self,
        table: &Arc<PriceTable>,
        fee: Money,
        keeps_credit_alive: bool,
    ) -> Result<()> {
        if needs_no_consent(fee, keeps_credit_alive) {
            return Ok(());
        }
        self.judge(table, |accepted| async move { accepted.check_fee(fee) }).await
    }

    /// Whether the base fee is over twice what was accepted, as the file was last read.
    pub async fn refuses_the_fee_of(&self, table: &PriceTable) -> bool {
        let known = self.accepted.lock().clone();
        let accepted = match known {
            Some(accepted) => Ok(accepted),
            None => self.accepted(&Arc::new(table.clone())).await,
        };
        accepted.is_ok_and(|it| it.check_fee(table.base_fee()).is_err())
    }

    /// Before refusing, reads the file again: another process may have just accepted the prices.
    async fn judge<F: Future<Output = Result<()>>>(
        &self,
        table: &Arc<PriceTable>,
        check: impl Fn(Arc<Accepted>) -> F,
    ) -> Result<()> {
        if check(self.accepted(table).await?).await.is_ok() {
            return Ok(());
        }
        self.forget();
        check(self.accepted(table).await?).await
    }
}

fn stored(files: &Files) -> Result<Option<Accepted>> {
    let name = Name::Prices;
    let contents = match files.has(name).then(|| files.load(name)) {
        // Another wallet's consent is none.
        None | Some(Err(Error::Foreign(_))) => return Ok(None),
        Some(contents) => contents?,
    };
    files.parse::<Stored>(name, &contents)?.open().map_err(|cause| files.damaged(name, cause))
}

/// The reply headers that apps have been handed. An app may repeat one for ever after, and a provider
/// can list it for requests once its tags are out. So the wallet never sends these back by itself.
impl Consent {
    /// `request` without the headers of those names, unless the owner allows them.
    pub async fn without_handed(&self, table: &Arc<PriceTable>, request: Request) -> Request {
        let listed = table.request_headers(request.method.as_str(), &request.target);
        // A damaged file stops paid calls, and need not stop a free one.
        let Ok(accepted) = self.accepted(table).await else { return request };
        let is_a_tag = |name: &&String| {
            accepted.handed.contains(*name) && !self.home.options.allows_header(name)
        };
        listed.iter().filter(is_a_tag).fold(request, |mut request, name| {
            if request.remove_header(name) {
                self.home.mention(format!(
                    "not sending the header `{name}`, which a reply once had and which could mark \
                     your calls (--allow-header sends it)"
                ));
            }
            request
        })
    }

    /// Remembers those of a reply's `headers` that its route has `listed`, or else withholds them.
    pub async fn hand_over(
        &self,
        table: &Arc<PriceTable>,
        listed: &[String],
        headers: &mut HeaderMap,
    ) {
        let may_return = |name: &&String| headers.contains_key(*name) && is_judged_by_value(name);
        for name in Vec::from_iter(listed.iter().filter(may_return)) {
            let is_remembered = self.remember(table, name).await.unwrap_or(false);
            if !is_remembered && !self.home.options.allows_header(name) {
                headers.remove(name);
                self.home.mention(format!(
                    "not passing on the reply's header `{name}`, since the file `prices` cannot take \
                     note of it (--allow-header passes it on)"
                ));
            }
        }
    }

    async fn remember(&self, table: &Arc<PriceTable>, name: &str) -> Result<bool> {
        let mut accepted = self.accepted(table).await?;
        if !accepted.handed.contains(name) && accepted.handed.len() < limits::HANDED_HEADERS {
            let (table, name) = (table.clone(), name.to_owned());
            let add = move |stored: Result<Option<Accepted>>| {
                let mut accepted = stored?.unwrap_or_else(|| Accepted::whole(&table));
                accepted.handed.insert(name);
                Ok(Some(accepted))
            };
            accepted = self.update_accepted(add).await?;
        }
        Ok(accepted.handed.contains(name))
    }
}
