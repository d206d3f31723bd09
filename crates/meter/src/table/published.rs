//! The JSON that gateways publish.

use serde::de::DeserializeOwned;
use serde_json::Value;

use super::{OnHangUp, PriceTable, Server, StreamUsage, TableError};
use crate::Api;
use crate::cache::PromptCache;

pub(super) const VERSION: u32 = 2;

impl PriceTable {
    /// Reads what a gateway publishes.
    ///
    /// It skips unknown settings, unknown ways to meter a stream, and routes of an unknown `api`.
    /// That is safe because the gateway checks every reserve, and no charge exceeds its reserve.
    pub fn from_json(json: &[u8]) -> Result<Self, TableError> {
        let mut table: Value = serde_json::from_slice(json)?;
        if table["version"] != VERSION {
            return Err(TableError::Version(table["version"].as_i64().unwrap_or(0)));
        }
        if let Some(routes) = table["routes"].as_array_mut() {
            routes.retain(|route| is_known::<Api>(&route["api"]));
        }
        let models = table.get_mut("models").and_then(Value::as_object_mut);
        for model in models.into_iter().flatten().filter_map(|(_, model)| model.as_object_mut()) {
            let knows_server = model.get("server").is_none_or(is_known::<Server>);
            match model.get_mut("prompt_cache") {
                Some(method) if !is_known::<PromptCache>(method) => *method = "shared".into(),
                // Only the gateway has to know how.
                Some(method) if method == "off" && !knows_server => *method = "none".into(),
                _ => {}
            }
            model.retain(|setting, value| match setting.as_str() {
                "stream_usage" => is_known::<StreamUsage>(value),
                "server" => knows_server,
                "on_hang_up" => is_known::<OnHangUp>(value),
                _ => true,
            });
        }
        Self::checked(serde_json::from_value(table)?)
    }

    /// The table as gateways publish it.
    pub fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(&self.table).expect("every key in a table is a string")
    }
}

fn is_known<T: DeserializeOwned>(value: &Value) -> bool {
    T::deserialize(value).is_ok()
}
