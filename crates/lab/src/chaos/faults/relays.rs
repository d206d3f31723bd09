//! Faults of relays. They have no disks and no votes, so no budget limits them.

use anyhow::Result;
use quietmeter::local::Signal;
use quietmeter_deploy::NodeRole::{Gateway, Relay};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

use super::super::history::{Event, Micros, Recorder};
use super::super::kinds::{Deck, Kind};
use super::super::until_at_rest;
use super::{Faults, record};

/// What the network calls the lab, and so every wallet.
const CALLERS: &str = "";

/// They are drawn apart from other faults, which a seed therefore fixes with or without them.
pub(super) struct RelayFaults {
    random: StdRng,
    deck: Deck,
}

impl RelayFaults {
    pub fn new(seed: u64) -> Self {
        Self { random: StdRng::seed_from_u64(!seed), deck: Deck::for_relays() }
    }
}

impl Faults {
    /// Strikes one relay at a time and nothing else, so the rest must serve as if all were well.
    pub async fn run_on_relays(&mut self, history: &Recorder, end: Instant) -> Result<()> {
        until_at_rest(&self.cluster.operator).await?;
        let calm = history.now();
        while Instant::now() < end {
            self.wait(3.0, 5.0).await;
            let (relay, from) = self.strike_relay(history);
            self.wait(2.0, 7.0).await;
            self.note_crashes(history);
            self.undo().await?;
            until_at_rest(&self.cluster.operator).await?;
            history.record(Event::Down { span: history.since(from), relay });
        }
        history.record(Event::Calm(history.since(calm)));
        Ok(())
    }

    /// Beside each other fault, half of the time. So now and then every relay is down.
    pub(super) fn perhaps_strike_relay(&mut self, history: &Recorder) {
        if self.relays.random.random() {
            self.strike_relay(history);
        }
    }

    /// Returns the relay, and a time just before.
    fn strike_relay(&mut self, history: &Recorder) -> (String, Micros) {
        let (names, from) = (self.names(&[Relay]), history.now());
        let RelayFaults { random, deck } = &mut self.relays;
        let (kind, relay) =
            (deck.deal(random), names.choose(random).expect("there are two").clone());
        record(history, kind, std::slice::from_ref(&relay));
        let others = match kind {
            Kind::CutRelayFromGateways => self.names(&[Gateway]),
            Kind::CutRelayFromCallers => vec![CALLERS.to_owned()],
            _ => Vec::new(),
        };
        others.iter().for_each(|other| self.network.cut(&relay, other));
        match kind {
            Kind::KillRelay => self.kill(&relay),
            Kind::PauseRelay => self.cluster.process(&relay).signal(Signal::STOP),
            Kind::TerminateRelay => self.terminate(&relay),
            _ => {}
        }
        (relay, from)
    }

    pub(super) fn revive_relays(&mut self) -> Result<()> {
        self.names(&[Relay]).iter().try_for_each(|name| self.revive(name))
    }
}
