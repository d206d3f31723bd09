//! What the operator's directory remembers for a restored ledger, whose backup may be older than the last
//! setting of payouts or a failed audit, and for a rotation that never reached the ledger.
//!
//! Another copy of the directory may have been used since. So these notes only ever make things stricter.

use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result};
use quietmeter_deploy::files;
use quietmeter_ledger_client::{Pause, PayoutSetting, Routine};
use quietmeter_protocol::{Generation, Money};
use quietmeter_transport::Role;

use super::Operator;
use crate::output::note;

/// JSON: nano-dollars, or `null` while payouts are off.
const DAILY_LIMIT: &str = "daily-limit";
/// Empty. It is there from a failed audit until one passes.
const AUDIT_FAILED: &str = "audit-failed";
/// JSON: the last generation whose seed was out when `rotate --now` began.
const STOLEN_KEY: &str = "stolen-key";

impl Operator {
    /// Before anything slow, so that `status` can tell of a rotation that was interrupted at any moment.
    pub(super) fn remember_stolen_key(&self) -> Result<()> {
        let generation = self.cluster.may_be_out(&Default::default())?;
        files::write(&self.precaution(STOLEN_KEY), generation.to_string())
    }

    pub(super) fn stolen_key(&self) -> Option<Generation> {
        files::read_json(&self.precaution(STOLEN_KEY)).ok()
    }

    /// `None` if payouts were turned off. The ledger has the setting even if this fails.
    pub(super) fn remember_daily_limit(&self, limit: Option<Money>) {
        let json = serde_json::to_vec(&limit).expect("it is plain data");
        if let Err(error) = files::write(&self.precaution(DAILY_LIMIT), json) {
            note(format_args!("back up now, or a restore would undo this setting: {error:#}"));
        }
    }

    /// A rebuilt directory learns the setting from the ledger, unless that is a backup's.
    pub(super) async fn relearn_daily_limit(&self) {
        if self.has_lost_daily_limit()
            && let Ok(status) = self.ledger.payouts().await
            && status.pause != Some(Pause::Restored)
        {
            self.remember_daily_limit(status.daily_limit);
        }
    }

    fn has_lost_daily_limit(&self) -> bool {
        self.cluster.is_rebuilt() && !self.precaution(DAILY_LIMIT).exists()
    }

    pub(super) fn remember_audit(&self, passed: bool) {
        let path = self.precaution(AUDIT_FAILED);
        let saved = match passed {
            _ if self.only_observes() => Ok(()),
            true if !self.has_seen_audit_fail() => Ok(()),
            true => std::fs::remove_file(&path).context("cannot remove it"),
            false => files::write(&path, ""),
        };
        if let Err(error) = saved {
            note(format_args!("{} is out of date: {error:#}", path.display()));
        }
    }

    /// Whether the last audit that was run with this directory failed.
    pub(super) fn has_seen_audit_fail(&self) -> bool {
        self.precaution(AUDIT_FAILED).exists()
    }

    /// For a restored ledger that is still paused, and has the daily limit `restored`.
    pub(super) async fn take_precautions_again(&self, restored: Option<Money>) -> Result<()> {
        if self.has_seen_audit_fail() {
            self.ledger.record(Routine::Audit { passed: false }).await?;
        }
        if self.has_lost_daily_limit() && restored.is_some() {
            self.ledger.set_payouts(PayoutSetting::Off).await?;
            note(
                "this directory was rebuilt, and cannot tell whether payouts were turned off or \
                 limited after the backup. They stay off until you run `quietmeter payouts on`",
            );
        }
        let path = self.precaution(DAILY_LIMIT);
        let last: Result<Option<Money>> = match std::fs::metadata(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            _ => files::read_json(&path),
        };
        let last = last.context("run `quietmeter payouts on` or `off` before you resume")?;
        if last < restored {
            let on = |daily_limit| PayoutSetting::On { daily_limit };
            self.ledger.set_payouts(last.map_or(PayoutSetting::Off, on)).await?;
            note("your last setting of payouts is stricter than the backup's, and takes its place");
        }
        Ok(())
    }

    fn precaution(&self, name: &str) -> PathBuf {
        self.cluster.directory.join(Role::Operator.as_str()).join(name)
    }
}
