//! How one server counts the tokens of several choices, for the streams that do not show it.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use quietmeter_meter::{Counting, StreamMeter};
use tokio::time::Instant;

/// Other software may take a server's place.
const TRUSTED_TIME: Duration = Duration::from_hours(1);
/// Some servers take any name for their model.
const MODELS: usize = 256;
const NAME_BYTES: usize = 256;

/// The models that have been proven to count each choice apart, and when.
#[derive(Default)]
pub(crate) struct Habits(Mutex<HashMap<Box<str>, Instant>>);

impl Habits {
    /// Learns from a stream of `model` that has ended, or settles what it has left unclear.
    pub fn compare(&self, model: Box<str>, meter: &mut StreamMeter) {
        let Some(counting) = meter.counting() else { return };
        let mut apart = self.0.lock();
        apart.retain(|_, proven| proven.elapsed() < TRUSTED_TIME);
        match counting {
            Counting::Apart if apart.len() < MODELS && model.len() <= NAME_BYTES => {
                apart.insert(model, Instant::now());
            }
            Counting::Together => _ = apart.remove(&model),
            Counting::Unclear if apart.contains_key(&model) => meter.add_up_choices(),
            Counting::Apart | Counting::Unclear => {}
        }
    }
}
