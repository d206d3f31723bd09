//! Rotates the refund key while an episode of faults is under way (K4).

use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;

use super::super::HEALS_WITHIN;
use super::super::history::Recorder;
use super::super::kinds::Kind;
use super::super::watch::Watch;
use super::{Faults, record};

impl Faults {
    /// The faults may stop the command at any step. It is then run again, as an operator would.
    pub(super) async fn rotate_amid_faults(
        &mut self,
        history: &Recorder,
        watch: &Watch,
    ) -> Result<()> {
        let (operator, at_once) = (self.cluster.operator.clone(), self.random.random());
        record(history, Kind::Rotate { at_once }, &[]);
        // On a task of its own, since it makes keys for a second or two.
        let rotating = tokio::spawn(async move {
            while operator.rotate(at_once).await.is_err() {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        });
        self.episode(history, watch).await?;
        Ok(tokio::time::timeout(HEALS_WITHIN, rotating)
            .await
            .context("`rotate` kept failing")??)
    }
}
