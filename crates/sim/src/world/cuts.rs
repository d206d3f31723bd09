//! Cuts that must cost no running call its charge (S5).

use quietmeter_shardmap::NodeId;
use quietmeter_store_core::Tick;
use quietmeter_store_core::limits::BORNE_CUT;

use super::process::Pid;
use super::{Event, World};

/// After which a silent link is given up.
const SILENCE: Tick = 2_500;
/// Between two cuts that count as separate faults.
const RESPITE: Tick = 1_000;

impl World {
    pub(super) fn was_just_cut(&self) -> bool {
        self.network.cuts.values().any(|until| self.now < until + RESPITE)
    }

    pub(super) fn cut_link(&mut self, pid: Pid, node: NodeId, outage: Tick) {
        let Ok(store) = self.machine(node).running else { return };
        if store != pid {
            self.sever(pid, store, outage);
        }
    }

    pub(super) fn cut_gateway_off(&mut self, outage: Tick) {
        let gateway = self.dice.pick(&self.gateways);
        for node in self.nodes() {
            self.cut_link(gateway, node, outage.min(BORNE_CUT));
        }
    }

    fn sever(&mut self, a: Pid, b: Pid, outage: Tick) {
        for (from, to) in [(a, b), (b, a)] {
            self.network.cuts.insert((from, to), self.now + outage);
            self.schedule(outage.min(SILENCE), Event::Redial(from));
            self.schedule(outage, Event::Redial(from));
        }
    }
}
