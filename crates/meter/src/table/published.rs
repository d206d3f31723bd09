//! The JSON that gateways publish: the whole table as version 2, and a cut-down version 1.

use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{OnHangUp, PriceTable, StreamUsage, TableError};
use crate::Api;
use crate::request::Rule;

pub(super) const VERSION: u32 = 2;

/// All that version 1 knows. Its readers refuse a table with anything else in it.
const V1_ROUTE: [&str; 9] =
    ["method", "path", "api", "price", "query", "cap_field", "allow", "methods", "max_batch"];
const V1_MODEL: [&str; 10] = [
    "input",
    "output",
    "cached_input",
    "cache_write",
    "context_tokens",
    "template_tokens",
    "default_output_tokens",
    "max_output_tokens",
    "max_choices",
    "unreported",
];
const V1_CAPS: [&str; 5] =
    ["max_tokens", "max_completion_tokens", "max_output_tokens", "max_new_tokens", "n_predict"];

impl PriceTable {
    /// Reads what a gateway publishes, in either version.
    ///
    /// It skips unknown settings, unknown ways to meter a stream, and routes of an unknown `api`.
    /// That is safe because the gateway checks every reserve, and no charge exceeds its reserve.
    pub fn from_json(json: &[u8]) -> Result<Self, TableError> {
        let mut table: Value = serde_json::from_slice(json)?;
        let rule = match table["version"].as_i64() {
            Some(1) => Rule::V1,
            Some(2) => Rule::Current,
            other => return Err(TableError::Version(other.unwrap_or(0))),
        };
        if let Some(routes) = table["routes"].as_array_mut() {
            routes.retain(|route| is_known::<Api>(&route["api"]));
        }
        let models = table.get_mut("models").and_then(Value::as_object_mut);
        for model in models.into_iter().flatten().filter_map(|(_, model)| model.as_object_mut()) {
            model.retain(|setting, value| match setting.as_str() {
                "stream_usage" => is_known::<StreamUsage>(value),
                "on_hang_up" => is_known::<OnHangUp>(value),
                _ => true,
            });
        }
        Self::checked(serde_json::from_value(table)?, rule)
    }

    /// The whole table, for `v2/prices`.
    pub fn to_json_v2(&self) -> Vec<u8> {
        serde_json::to_vec(&self.table).expect("every key in a table is a string")
    }

    /// The table for `v1/prices`. It has no place for the dearer kinds of token, so the dearest
    /// input rate stands as `cache_write` and the dearest output rate as `output`. A reserve that
    /// is worked out from it then covers the call.
    pub fn to_json(&self) -> Vec<u8> {
        let mut table = self.table.clone();
        table.version = 1;
        table.routes.retain(|route| route.api.media().is_none());
        for model in table.models.values_mut() {
            let [input, .., output] = model.schedule().highest(u64::MAX).dearest(true, true).0;
            if Some(input) > model.cache_write.max(model.cached_input).max(Some(model.input)) {
                model.cache_write = Some(input);
            }
            model.output = output;
        }
        for route in &mut table.routes {
            route.cap_field.take_if(|field| !V1_CAPS.contains(&field.as_str()));
        }
        let mut table = json!(table);
        let keep = |entry: &mut Value, known: &[&str]| {
            let settings = entry.as_object_mut().expect("a route or a model is an object");
            settings.retain(|setting, _| known.contains(&setting.as_str()));
        };
        table["routes"]
            .as_array_mut()
            .into_iter()
            .flatten()
            .for_each(|route| keep(route, &V1_ROUTE));
        let models = table["models"].as_object_mut().into_iter().flatten();
        models.for_each(|(_, model)| keep(model, &V1_MODEL));
        table.to_string().into_bytes()
    }
}

fn is_known<T: DeserializeOwned>(value: &Value) -> bool {
    T::deserialize(value).is_ok()
}
