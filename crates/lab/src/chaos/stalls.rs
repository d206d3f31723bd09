//! Measures when the machine itself stands still, so that the checks do not blame the cluster for it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;

use super::history::{Event, Recorder, micros};

const EVERY: Duration = Duration::from_millis(100);
/// Well under the shortest wait after which a node gives up on another, which is over a second.
const LATE: Duration = Duration::from_millis(300);

/// Sleeps on the threads that carry the proxies' bytes, and syncs a file beside the nodes' own.
pub fn watch(history: Arc<Recorder>, file: &Path) -> Result<impl Future<Output = ()> + use<>> {
    let file = Arc::new(File::create(file)?);
    Ok(async move {
        loop {
            let (from, file) = (history.now(), file.clone());
            tokio::time::sleep(EVERY).await;
            let sync = move || file.write_all_at(&from.to_le_bytes(), 0).and(file.sync_data());
            if let Ok(Err(cause)) = tokio::task::spawn_blocking(sync).await {
                return history.record(Event::Trouble(format!("the lab cannot sync: {cause}")));
            }
            let span = history.since(from);
            if span.to - span.from > micros(EVERY + LATE) {
                history.record(Event::Stall(span));
            }
        }
    })
}
