//! The shares of the [budget](super::budget), under the gateway's own kind of source.

use super::source::Source;

pub type Holder = quietmeter_budget::Holder<Source>;
pub type Memory = quietmeter_budget::Memory<Source>;
pub type Sheltered = quietmeter_budget::Sheltered<Source>;
pub type Paying = quietmeter_budget::Paying<Source>;
