//! OpenAI's embeddings, which have only input.

use super::{Dialect, chat, counts};
use crate::usage::Report;

pub(super) const DIALECT: Dialect =
    Dialect { batch: Some("input"), cap: None, has_stream_options: false, usage, ..chat::DIALECT };

/// Voyage and Jina give only a total.
fn usage(json: &[u8]) -> Report {
    let report = counts::usage(json);
    Report { input: report.input.filter(|n| *n > 0).or(report.total), output: None, ..report }
}
