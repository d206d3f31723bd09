//! What a Realtime app calls its own work, which could link its sessions (P2).

use std::collections::BTreeMap;

use bytes::Bytes;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};

type Object = BTreeMap<String, Box<RawValue>>;

/// The one key of the `metadata` that the provider sees.
const KEY: &str = "quietmeter_ref";
/// Responses whose `metadata` is kept. A session runs a few dozen at once.
const KEPT: usize = 4096;

#[derive(Default)]
pub(super) struct Names {
    /// The app's, by the number that went in its place. It needs that back to tell its responses apart.
    metadata: BTreeMap<u64, Box<RawValue>>,
    count: u64,
}

/// An `event` that has this `word`, after an `edit` of its object `name`.
fn edited(
    event: &[u8],
    word: &str,
    name: &str,
    edit: impl FnOnce(&mut Object) -> Option<Box<RawValue>>,
) -> Option<Bytes> {
    let text = str::from_utf8(event).ok().filter(|it| it.contains(word))?;
    let mut event: Object = serde_json::from_str(text).ok()?;
    let place = event.get_mut(name)?;
    let mut object = serde_json::from_str(place.get()).ok()?;
    edit(&mut object)?;
    *place = to_raw_value(&object).ok()?;
    serde_json::to_vec(&event).ok().map(Into::into)
}

impl Names {
    /// An app's event without its session's `tracing` or its response's `metadata`. `None` if it has neither.
    pub fn hide(&mut self, event: &[u8]) -> Option<Bytes> {
        edited(event, "tracing", "session", |it| it.remove("tracing")).or_else(|| {
            edited(event, "metadata", "response", |response| {
                let own = response.get("metadata").filter(|it| it.get() != "null")?;
                self.count += 1;
                self.metadata.insert(self.count, own.clone());
                (self.metadata.len() > KEPT).then(|| self.metadata.pop_first());
                let number = to_raw_value(&json!({KEY: self.count.to_string()})).ok()?;
                response.insert("metadata".into(), number)
            })
        })
    }

    /// A server's event with the app's own `metadata`. `None` if it has none.
    pub fn restore(&self, event: &[u8]) -> Option<Bytes> {
        edited(event, KEY, "response", |response| {
            let sent: Value = serde_json::from_str(response.get("metadata")?.get()).ok()?;
            let own = self.metadata.get(&sent[KEY].as_str()?.parse().ok()?)?;
            response.insert("metadata".into(), own.clone())
        })
    }
}
