//! The prices that the owner has accepted, and the refusal to pay much more than those.

use std::sync::Arc;

use parking_lot::Mutex;
use quietmeter_meter::{PriceTable, Quote};
use quietmeter_protocol::Money;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::core::lanes::{Draft, Purpose, Step};
use crate::disk::files::{Files, Name};
use crate::error::{Error, Result};
use crate::home::{Home, blocking};
use crate::limits;
use crate::request::Request;

/// The table that the owner accepted, and then each later one that was the first to price some
/// request. A request is measured against the first of them that prices it, so renaming a route or
/// a model hides no rise.
#[derive(Clone, Debug)]
pub(crate) struct Accepted(Vec<PriceTable>);

#[derive(Serialize, Deserialize)]
struct Stored {
    tables: Vec<Box<RawValue>>,
}

/// One line of the price table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Price {
    /// What it pays for, for a person to read.
    pub name: String,
    /// What the provider asks now.
    pub amount: Money,
    /// What the owner had accepted, unless the line is new.
    pub accepted: Option<Money>,
}

/// The lines of `table`, each beside the same line of the first of `earlier` that has it.
pub(crate) fn compared(table: &PriceTable, earlier: &[PriceTable]) -> Vec<Price> {
    let earlier: std::collections::HashMap<_, _> =
        earlier.iter().rev().flat_map(PriceTable::rates).collect();
    let line = |(name, amount): (String, Money)| Price {
        accepted: earlier.get(&name).copied(),
        name: name.escape_debug().to_string(),
        amount,
    };
    table.rates().into_iter().map(line).collect()
}

fn is_too_dear(was: Money, now: Money) -> bool {
    now.nanos() > limits::PRICE_RISE * was.nanos()
}

impl Accepted {
    pub fn tables(&self) -> &[PriceTable] {
        &self.0
    }

    /// Each rate of `quote` that has risen, with what it was. `None` if no table prices the request.
    fn rises(&self, request: &Request, quote: &Quote) -> Option<Vec<(String, Money, Money)>> {
        let was = self.0.iter().find_map(|table| request.quote(table).ok())?;
        let pairs = was.rates().into_iter().zip(quote.rates());
        let risen = pairs.filter(|((_, was), (_, now))| now > was);
        let name = |rate| format!("the rate `{rate}` of {}", request.path());
        Some(risen.map(|((rate, was), (_, now))| (name(rate), was, now)).collect())
    }
}

/// Keeps the file `prices`, and holds calls and fees against it.
pub(crate) struct Consent {
    home: Home,
    /// What the file held when it was last read.
    accepted: Mutex<Option<Arc<Accepted>>>,
}

impl Consent {
    pub fn new(home: Home) -> Self {
        Self { home, accepted: Mutex::default() }
    }

    /// Has the next use read the file again.
    pub fn forget(&self) {
        *self.accepted.lock() = None;
    }

    /// The lines of `table`, each with what the owner had accepted. With `accept`, it takes the
    /// place of that.
    pub async fn review(&self, table: Arc<PriceTable>, accept: bool) -> Result<Vec<Price>> {
        let before = self.accepted(&table).await;
        let lines = compared(&table, before.as_ref().map_or(&[], |before| before.tables()));
        match accept {
            true => self.update_accepted(move |_| Ok(Some(Accepted(vec![(*table).clone()])))).await,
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
        self.update_accepted(move |stored| {
            Ok(stored?.is_none().then(|| Accepted(vec![(*current).clone()])))
        })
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
            let json = |table: &PriceTable| serde_json::from_slice(&table.to_json_v2());
            let tables = changed.0.iter().map(json).collect::<Result<_, _>>().expect("it is JSON");
            let json = serde_json::to_vec(&Stored { tables }).expect("it has no maps");
            files.write(Name::Prices, |_| json).map(|_| changed)
        };
        let state = self.home.state.clone();
        let accepted = Arc::new(blocking(move || state.locked(update)).await?);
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
            if accepted.0[0] == **table {
                return Ok(());
            }
            let Some(rises) = accepted.rises(request, quote) else {
                return self.accept_for_new_requests(table.clone(), quote.price).await;
            };
            if let Some((what, was, now)) = rises.iter().find(|it| is_too_dear(it.1, it.2)).cloned()
            {
                return Err(Error::PriceRise { what, was, now });
            }
            if let Some((what, was, now)) = rises.first() {
                self.home.mention(format!(
                    "paying more than you accepted: {what} has risen from {was} to {now}"
                ));
            }
            Ok(())
        })
        .await
    }

    async fn accept_for_new_requests(&self, table: Arc<PriceTable>, price: Money) -> Result<()> {
        let add = move |stored: Result<Option<Accepted>>| {
            let mut tables = stored?.map_or(Vec::new(), |accepted| accepted.0);
            if tables.len() > limits::LATER_TABLES {
                let what = "the price of this new kind of call".into();
                return Err(Error::PriceRise { what, was: Money::ZERO, now: price });
            }
            let is_new = !tables.contains(&table);
            tables.push((*table).clone());
            Ok(is_new.then_some(Accepted(tables)))
        };
        self.update_accepted(add).await.map(drop)
    }

    /// The same for a built-in call. Credit would expire without a renewal, and cannot be renewed
    /// under an abandoned spend or in half a merge, or in a generation that has ended. So those go on for longer.
    pub async fn check_fee(
        &self,
        table: &Arc<PriceTable>,
        fee: Money,
        step: Step,
        draft: &Draft,
    ) -> Result<()> {
        let keeps_credit_alive =
            matches!(draft.purpose, Purpose::Renew | Purpose::Cancel | Purpose::Cross)
                || matches!(step, Step::Merge(_))
                || draft.named < draft.epoch;
        if keeps_credit_alive && fee.nanos() <= limits::RENEWAL_FEE {
            return Ok(());
        }
        self.judge(table, |accepted| async move {
            match accepted.0[0].base_fee() {
                was if is_too_dear(was, fee) => {
                    Err(Error::PriceRise { what: "the base fee".into(), was, now: fee })
                }
                _ => Ok(()),
            }
        })
        .await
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
    let Stored { tables } = files.parse(name, &contents)?;
    let tables = tables.iter().map(|json| PriceTable::from_json(json.get().as_bytes()));
    let tables: Vec<_> = tables.collect::<Result<_, _>>().map_err(|it| files.damaged(name, it))?;
    Ok((!tables.is_empty()).then_some(Accepted(tables)))
}
