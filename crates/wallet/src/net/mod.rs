//! The wallet's route: meeting a deployment, storing the way there, and following its list of relays.

pub mod introduce;
pub mod relays;
pub mod stored;

pub(crate) use quietmeter_client::net::*;
