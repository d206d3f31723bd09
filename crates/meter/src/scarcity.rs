//! Which calls go to a scarce pool, and so must take turns. Gateways publish this with the prices, under
//! the same signature, since a relay could otherwise have wallets tell it each call's model.

use serde::{Deserialize, Serialize};

use crate::matches;

/// The calls that a pool takes. An empty list stands for any, and so does a final `*` for any ending.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Scope {
    pub models: Vec<String>,
    pub routes: Vec<String>,
    /// Where they take turns, if the pool is scarce.
    pub line: Option<u16>,
}

impl Scope {
    pub fn takes(&self, model: Option<&str>, path: &str) -> bool {
        let names = |patterns: &[String], name: Option<&str>| {
            patterns.is_empty() || name.is_some_and(|it| patterns.iter().any(|p| matches(p, it)))
        };
        names(&self.models, model) && names(&self.routes, Some(path))
    }
}

/// It is no part of the [`PriceTable`](crate::PriceTable), which is the same in every region.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Scarcity {
    /// In the order in which pools are offered a call, up to the last that is scarce.
    turns: Vec<Scope>,
}

impl Scarcity {
    pub fn of(mut turns: Vec<Scope>) -> Self {
        while turns.pop_if(|it| it.line.is_none()).is_some() {}
        Self { turns }
    }

    /// Nothing is scarce in prices that do not say so.
    pub fn in_prices(json: &[u8]) -> Self {
        serde_json::from_slice(json).unwrap_or_default()
    }

    /// Adds a field to a price table's `json`, unless nothing is scarce. Earlier wallets skip it.
    pub fn add_to(&self, mut json: Vec<u8>) -> Vec<u8> {
        if !self.is_empty() {
            assert_eq!(json.pop(), Some(b'}'), "a table is an object");
            json.push(b',');
            json.extend(&serde_json::to_vec(self).expect("it is plain data")[1..]);
        }
        json
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn line(&self, model: Option<&str>, path: &str) -> Option<u16> {
        self.turns.iter().find(|it| it.takes(model, path))?.line
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{PriceTable, SAMPLE_PRICES};

    #[test]
    fn it_travels_with_the_prices_and_changes_none() {
        let scope =
            |model: &str, line| Scope { models: vec![model.into()], line, ..Scope::default() };
        let table = PriceTable::from_toml(SAMPLE_PRICES).unwrap();
        let scopes = vec![scope("big-cloud", None), scope("big*", Some(0)), scope("*", None)];
        let json = Scarcity::of(scopes).add_to(table.to_json());
        assert_eq!(PriceTable::from_json(&json).unwrap(), table);
        let lines =
            ["big-cloud", "big-1", "sim"].map(|it| Scarcity::in_prices(&json).line(Some(it), "/"));
        assert_eq!(lines, [None, Some(0), None]);
        assert_eq!(Scarcity::of(vec![scope("*", None)]).add_to(table.to_json()), table.to_json());
    }
}
