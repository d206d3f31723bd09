//! The operator's price file, and the slips that people make in it.

use quietmeter_protocol::Money;
use serde::{Deserialize, Deserializer, Serialize, de};

use super::{ANY, PriceTable, Route, Table, TableError, UnreportedStream};
use crate::Api;

/// No vendor sells a million tokens for under $0.001, or one token for as much.
const LEAST_RATE_NANOS: u64 = 1_000_000;

/// An amount in the price file, where a bare `1` means a dollar and never a nano-dollar.
#[derive(Serialize)]
struct Typed(Money);

impl<'de> Deserialize<'de> for Typed {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let text = match toml::Value::deserialize(from)? {
            toml::Value::String(text) => text,
            toml::Value::Float(dollars) => dollars.to_string(),
            other => other.to_string(),
        };
        text.parse().map(Self).map_err(de::Error::custom)
    }
}

impl PriceTable {
    /// Reads the operator's price file.
    pub fn from_toml(text: &str) -> Result<Self, TableError> {
        let text = text.trim_start_matches('\u{feff}');
        check_outline(&text.parse()?)?;
        let mut unknown = None;
        let typed: Table<Typed> =
            serde_ignored::deserialize(toml::Deserializer::parse(text)?, |path| {
                unknown.get_or_insert(path.to_string());
            })?;
        if let Some(path) = unknown {
            return Err(TableError::Unknown(path));
        }
        let table = Self::checked(serde_json::from_value(serde_json::to_value(typed)?)?)?;
        table.check_slips()?;
        Ok(table)
    }

    /// Names the first thing that no meter can find out, and that the file does not say. Such a table
    /// still works, and takes the cheaper reading.
    pub fn check_declarations(&self) -> Result<(), TableError> {
        let mut routes = self.table.routes.iter();
        if let Some(route) =
            routes.find(|it| it.sells_open_streams() && it.unreported_stream.is_none())
        {
            let problem = "say what a stream costs that ends with no report of its units, with \
                           `unreported_stream = \"base-fee\"` or `\"reserve\"` (docs/sell/other-apis.md)";
            return Err(TableError::Route { path: route.path.clone(), problem });
        }
        let mut models = self.table.models.iter();
        if let Some((name, _)) =
            models.find(|(_, it)| it.max_choices > 1 && it.choice_counts.is_none())
        {
            let problem = "`max_choices` is above 1, so say whose tokens the backend counts beside \
                           a choice, with `choice_counts = \"each\"` or `\"total\"` (docs/sell/pricing.md)";
            return Err(TableError::Model { name: name.clone(), problem });
        }
        Ok(())
    }

    /// What its operator has yet to choose. Until then each takes the way that harms no caller.
    pub fn open_questions(&self) -> Vec<String> {
        let meets_a_cache = |it: &Route| it.api.dialect().is_some_and(|it| it.cap.is_some());
        let has_prompts = self.table.routes.iter().any(meets_a_cache);
        let models = self.table.models.iter();
        let models = models.filter(|(_, it)| has_prompts && it.prompt_cache.is_none());
        let of_model = |(name, _)| {
            format!(
                "model {name}: how are callers kept apart in its prompt cache? Name its `server`, or choose \
                 its `prompt_cache` (docs/sell/pricing.md). Until then a line is put before each prompt"
            )
        };
        let of_route = |route: &Route| {
            let question = match (route.unreported_stream, route.unreported_file) {
                (Some(UnreportedStream::Reserve), _) if route.success.is_none() => {
                    "what does only a finished job send? Name that as `success`"
                }
                (_, None) if route.api == Api::PerUnit => {
                    "what does a file cost that has passed with no report of its units? Say so with `unreported_file`"
                }
                _ => return None,
            };
            let rest = "(docs/sell/other-apis.md). Until then such a job costs the base fee";
            Some(format!("route {}: {question} {rest}", route.path))
        };
        models.map(of_model).chain(self.table.routes.iter().filter_map(of_route)).collect()
    }

    /// What would be a sound table, but is not what its author meant.
    fn check_slips(&self) -> Result<(), TableError> {
        let routes = self.table.routes.iter().flat_map(Route::names);
        let mut names = routes.chain(self.table.models.keys().map(String::as_str));
        if let Some(name) = names.find(|name| name.trim_matches(is_unseen) != *name) {
            return Err(TableError::Padded(name.into()));
        }
        let is_pattern = |name: &String| name.contains('*') && name != ANY;
        if let Some(route) = self
            .table
            .routes
            .iter()
            .find(|route| route.methods.keys().chain(route.tools.keys()).any(is_pattern))
        {
            let problem = "`methods` and `tools` take no patterns: list each one, or use \"*\" for all others";
            return Err(TableError::Route { path: route.path.clone(), problem });
        }
        for (name, model) in &self.table.models {
            let is_tiny =
                |(_, rate): (String, Money)| (1..LEAST_RATE_NANOS).contains(&rate.nanos());
            let problem = if is_pattern(name) {
                "names take no patterns: list each model, or use \"*\" for all others"
            } else if model.stated().any(is_tiny) {
                "a rate below $0.001 looks like the price of one token, but rates are for a million"
            } else {
                continue;
            };
            return Err(TableError::Model { name: name.clone(), problem });
        }
        Ok(())
    }
}

/// Whether a character leaves no mark, as those do that come along when a name is pasted.
fn is_unseen(character: char) -> bool {
    quietmeter_protocol::is_blank(character) || character.is_control()
}

/// What has to be right before the settings can be read.
fn check_outline(file: &toml::Table) -> Result<(), TableError> {
    match file.get("version").and_then(toml::Value::as_integer) {
        None | Some(1 | 2) => {}
        Some(version) => return Err(TableError::Version(version)),
    }
    // TOML reads `[models.gpt-4.1]` as a table `1` inside the model `gpt-4`.
    for (name, model) in file.get("models").and_then(toml::Value::as_table).into_iter().flatten() {
        let (mut full, mut inside) = (name.clone(), model);
        while let Some((key, table)) =
            inside.as_table().into_iter().flatten().find(|(_, value)| value.is_table())
        {
            if key == "long_context" {
                let problem = "write [[models.NAME.long_context]], with two brackets";
                return Err(TableError::Model { name: full, problem });
            }
            (full, inside) = (format!("{full}.{key}"), table);
        }
        if full != *name {
            return Err(TableError::Dotted(full));
        }
    }
    Ok(())
}
