//! The prices that the owner has accepted, and the refusal to pay much more than those.

mod sent_on;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use quietmeter_meter::{Line, PriceTable, Quote};
use quietmeter_protocol::{Money, quoted};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

pub use self::sent_on::SentOn;
use crate::error::{Error, Result};
use crate::limits;
use crate::request::Request;

/// The table that the owner accepted, and then each later one under which something new was first
/// called. Each rate is measured against the first of them in which it is accepted, so no rise hides
/// behind something new in the request or in the table. No rate of a later table is accepted above the
/// dearest of its kind in the owner's own, so new things cannot raise each other's limits.
#[derive(Clone, Debug)]
pub struct Accepted {
    tables: Vec<PriceTable>,
    /// By a table's place, the only items of it that are accepted. The others are accepted whole.
    called: BTreeMap<usize, BTreeSet<String>>,
    /// The names of the reply headers that apps have been handed. No consent to prices changes it.
    pub handed: BTreeSet<String>,
}

/// The contents of the file `prices`.
#[derive(Serialize, Deserialize)]
pub struct Stored {
    tables: Vec<Box<RawValue>>,
    /// Formats 1 and 2 lack it.
    #[serde(default)]
    called: BTreeMap<usize, BTreeSet<String>>,
    #[serde(default)]
    handed: BTreeSet<String>,
}

impl Stored {
    /// `None` if nothing has been accepted.
    pub fn open(self) -> Result<Option<Accepted>, impl std::error::Error> {
        let Self { tables, called, handed } = self;
        let tables = tables.iter().map(|json| PriceTable::from_json(json.get().as_bytes()));
        let tables = tables.collect::<Result<Vec<_>, _>>();
        tables.map(|tables| (!tables.is_empty()).then_some(Accepted { tables, called, handed }))
    }
}

/// What is left to do for a call whose prices pass.
#[derive(Default)]
pub struct Passed {
    /// The items that it is the first to call, which must be accepted before it is paid for.
    pub new: BTreeSet<String>,
    /// The first of its rates that has risen, with the accepted amount and today's.
    pub rise: Option<(String, Money, Money)>,
}

/// Where these are among a call's rates.
const BASE_FEE: usize = 0;
const ROUTE: usize = 1;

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

/// The lines of `table`, each beside the first accepted one of its name.
pub fn compared(table: &PriceTable, accepted: Option<&Accepted>) -> Vec<Price> {
    let earlier = accepted.map(Accepted::lines).unwrap_or_default();
    let line = |(name, amount): (String, Money)| Price {
        accepted: earlier.get(&name).copied(),
        name: name.escape_debug().to_string(),
        amount,
    };
    table.rates().into_iter().map(line).collect()
}

fn is_too_dear(was: Money, now: Money) -> bool {
    now > most_for(was)
}

/// The most that is paid where `accepted` was agreed to.
fn most_for(accepted: Money) -> Money {
    Money::from_nanos(limits::PRICE_RISE * accepted.nanos()).unwrap_or(Money::MAX)
}

impl Accepted {
    pub fn whole(table: &PriceTable) -> Self {
        Self { tables: vec![table.clone()], called: BTreeMap::new(), handed: BTreeSet::new() }
    }

    /// As [`Stored`] reads it.
    pub fn to_json(&self) -> Vec<u8> {
        let json = |table: &PriceTable| serde_json::from_slice(&table.to_json());
        let tables = self.tables.iter().map(json).collect::<Result<_, _>>().expect("it is JSON");
        let (called, handed) = (self.called.clone(), self.handed.clone());
        serde_json::to_vec(&Stored { tables, called, handed }).expect("its keys are numbers")
    }

    /// Refuses a call if any rate that it can be charged at has more than doubled.
    pub fn check_call(
        &self,
        table: &PriceTable,
        request: &Request,
        quote: &Quote,
        sent_on: &SentOn,
    ) -> Result<Passed> {
        if self.tables[0] == *table {
            return Ok(Passed::default());
        }
        let rates = self.rates(table, request, quote);
        let mut rises = rates.iter().filter_map(|Rate { what, was, now, .. }| {
            was.filter(|was| was < now).map(|was| (what.clone(), was, *now))
        });
        if let Some((what, was, now)) = rises.clone().find(|it| is_too_dear(it.1, it.2)) {
            return Err(Error::PriceRise { what, was, now });
        }
        if rates[ROUTE].was.is_none() {
            check_if_sent_on(sent_on, request, quote.price)?;
        }
        if let Some(new) =
            rates.iter().find(|it| it.was.is_none() && is_too_dear(it.dearest, it.now))
        {
            let what = format!("{} is new, and with it the dearest of its kind", new.what);
            return Err(Error::PriceRise { what, was: new.dearest, now: new.now });
        }
        Ok(Passed { new: new_among(&rates), rise: rises.next() })
    }

    /// Whether a call that has passed that check may be charged at the rates which a gateway has `asked`.
    pub fn allows(
        &self,
        table: &PriceTable,
        request: &Request,
        asked: &quoted::Rates<'_>,
    ) -> Result<bool> {
        let quote = request.quote(table)?;
        let rates = self
            .rates_or_gaps(table, request, &quote)
            .into_iter()
            .map(|rate| rate.map(|it| (it.was.unwrap_or_default(), it.now)).unwrap_or_default());
        let rates = Vec::from_iter(rates);
        let fits = |amount: &dyn Fn(usize, Money, Money) -> Money| {
            let amounts = rates.iter().enumerate().map(|(at, (was, now))| amount(at, *was, *now));
            quoted::are_within(asked, &quote.rates_at(&request.body, amounts))
        };
        // A gateway names only the sum of a batch's methods, so all of a rise may be any one method's.
        let first_method = quote.rates().len();
        let fits_one_method = |method| {
            fits(&|at, was, now| {
                if at < first_method || at == method { most_for(was) } else { now }
            })
        };
        Ok(match rates.len() > first_method {
            true => fits(&|_, was, _| was) || (first_method..rates.len()).all(fits_one_method),
            false => fits(&|_, was, _| most_for(was)),
        })
    }

    /// Refuses a base fee that has more than doubled.
    pub fn check_fee(&self, fee: Money) -> Result<()> {
        match self.tables[0].base_fee() {
            was if is_too_dear(was, fee) => {
                Err(Error::PriceRise { what: "the base fee".into(), was, now: fee })
            }
            _ => Ok(()),
        }
    }

    /// The items of `table` that `request` is the first to call.
    pub fn new_items(
        &self,
        table: &PriceTable,
        request: &Request,
        quote: &Quote,
    ) -> BTreeSet<String> {
        new_among(&self.rates(table, request, quote))
    }

    fn covers(&self, place: usize, line: &Line) -> bool {
        self.called.get(&place).is_none_or(|items| items.contains(&line.item))
    }

    fn lines(&self) -> HashMap<String, Money> {
        let tables = self.tables.iter().enumerate().rev();
        let lines = tables.flat_map(|(place, table)| {
            table.lines().into_iter().filter(move |(_, line)| self.covers(place, line))
        });
        lines.map(|(name, line)| (name, line.amount)).collect()
    }

    /// Each rate that `table` can charge `request` at.
    fn rates(&self, table: &PriceTable, request: &Request, quote: &Quote) -> Vec<Rate> {
        self.rates_or_gaps(table, request, quote).into_iter().flatten().collect()
    }

    /// The same, in the places that they have in [`PriceTable::rates_for`], with the finer ones after those.
    fn rates_or_gaps(
        &self,
        table: &PriceTable,
        request: &Request,
        quote: &Quote,
    ) -> Vec<Option<Rate>> {
        let (method, body) = (request.method.as_str(), &request.body);
        let rates_in = |table: &PriceTable, target: &str| {
            let finer = table.finer_rates_for(quote, method, target, body);
            (finer.len(), [table.rates_for(quote, method, target, body), finer].concat())
        };
        let (finer, now) = rates_in(table, &request.target);
        // The others already hold a new thing to the dearest of its kind.
        let dearest = self.tables[0].dearest_for(quote).take(now.len() - finer);
        let dearest = Vec::from_iter(dearest.chain(std::iter::repeat_n(Money::MAX, finer)));
        let mut accepted = vec![None; now.len()];
        for (place, earlier) in self.tables.iter().enumerate() {
            if now.iter().zip(&accepted).all(|((_, now), was)| now.is_none() || was.is_some()) {
                break;
            }
            let targets = former_targets(request, earlier, table);
            let asked = Vec::from_iter(targets.iter().map(|target| rates_in(earlier, target).1));
            let lowest = |at: usize| {
                let lines = asked.iter().filter_map(|rates| rates[at].1.as_ref());
                lines.filter(|line| self.covers(place, line)).map(|line| line.amount).min()
            };
            // Only the table in which a route was accepted knows that it was free.
            let is_its_first = accepted[ROUTE].is_none() && lowest(ROUTE).is_some();
            if is_its_first && lowest(BASE_FEE) == Some(Money::ZERO) {
                accepted[BASE_FEE] = Some(Money::ZERO);
            }
            for ((at, was), dearest) in accepted.iter_mut().enumerate().zip(dearest.iter().copied())
            {
                *was = was.or(lowest(at).map(|it| if place == 0 { it } else { it.min(dearest) }));
            }
        }
        let rate = |(((name, now), was), dearest): (((String, Option<Line>), _), _)| {
            let (what, Line { item, amount }) =
                (format!("the rate `{name}` of {}", request.path()), now?);
            Some(Rate { what, item, now: amount, was, dearest })
        };
        now.into_iter().zip(accepted).zip(dearest).map(rate).collect()
    }

    /// Accepts these items of `table` too, unless there is no room for it.
    pub fn with(mut self, table: &PriceTable, items: BTreeSet<String>) -> Option<Self> {
        let known = self.tables.iter().position(|known| known == table);
        if known.is_none() {
            self.called.insert(self.tables.len(), BTreeSet::new());
            self.tables.push(table.clone());
        }
        let place = known.unwrap_or(self.tables.len() - 1);
        self.called.entry(place).and_modify(|called| called.extend(items));
        (place <= limits::LATER_TABLES).then_some(self)
    }
}

struct Rate {
    what: String,
    /// Its [`Line::item`] in today's table.
    item: String,
    now: Money,
    /// `None` if it is new.
    was: Option<Money>,
    /// The most that the owner has accepted for anything of its kind.
    dearest: Money,
}

fn new_among(rates: &[Rate]) -> BTreeSet<String> {
    rates.iter().filter(|rate| rate.was.is_none()).map(|rate| rate.item.clone()).collect()
}

/// A new route counts as accepted because the owner chose to call it, and a redirect is no choice.
fn check_if_sent_on(sent_on: &SentOn, request: &Request, now: Money) -> Result<()> {
    match sent_on.price_before(request) {
        Some(was) if is_too_dear(was, now) => {
            let what = "the price of a call that the provider may have sent to a new route";
            Err(Error::PriceRise { what: what.into(), was, now })
        }
        _ => Ok(()),
    }
}

/// Whether a built-in call is paid for whatever was accepted.
pub fn needs_no_consent(fee: Money, keeps_credit_alive: bool) -> bool {
    keeps_credit_alive && fee.nanos() <= limits::RENEWAL_FEE
}

/// Where the same call of an app may have gone under `earlier`. The proxy adds or drops a `/v1` to
/// suit the table, so the provider chooses among these.
fn former_targets(request: &Request, earlier: &PriceTable, table: &PriceTable) -> Vec<String> {
    let (method, own) = (request.method.as_str(), &request.target);
    let (path, query) = own.split_at(request.path().len());
    let others = match path {
        "/" => vec!["/v1".into(), "/v1/".into()],
        "/v1" => vec!["/".into()],
        _ => [format!("/v1{path}")]
            .into_iter()
            .chain(path.strip_prefix("/v1").map(Into::into))
            .collect(),
    };
    // Where both were sold and both still are, the app has chosen.
    let may_have_moved = |other: &String| {
        earlier.has_route(method, other)
            && !(earlier.has_route(method, own) && table.has_route(method, other))
    };
    let others = others.into_iter().map(|path: String| path + query).filter(may_have_moved);
    others.chain([own.clone()]).collect()
}
