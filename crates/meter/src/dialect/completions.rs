//! OpenAI's older completions API. Its usage and chunks are those of chat.

use super::{Cap, Dialect, chat};

pub(super) const DIALECT: Dialect = Dialect {
    batch: Some("prompt"),
    // A cap of zero, with `echo`, is how a caller scores a prompt.
    cap: Some(Cap {
        field: "max_tokens",
        default: Some(16),
        may_be_zero: true,
        is_required: false,
    }),
    ..chat::DIALECT
};
