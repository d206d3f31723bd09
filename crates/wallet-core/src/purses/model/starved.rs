//! A busy proxy on a slow machine, with epochs of 4 s and short outages. It must let no credit expire.

use rayon::prelude::*;

use super::scenarios::{CENT, DOLLAR, FEE};
use super::seeds;
use super::store::EVERY_SHARD;
use super::storm::demand;
use super::world::World;
use crate::purses::Totals;

const LIFETIME: u32 = 16;
/// The tenths of a second in an epoch.
const EPOCH: u64 = 40;

struct Proxy {
    world: World,
    tenths: u64,
    /// The legs of jobs that it gets through in a tenth of a second. A spend has three or four.
    pace: usize,
}

impl Proxy {
    fn call(&mut self) {
        let digest = self.world.number() << 32;
        self.world.call(0, demand(CENT, CENT, digest), 7777);
        self.world.poll(0);
    }

    fn run(&mut self, tenths: u64) {
        for _ in 0..tenths {
            self.tenths += 1;
            if self.tenths.is_multiple_of(EPOCH) {
                self.world.store.next_epoch();
                self.world.refresh(0);
                self.world.poll(0);
            }
            (0..self.pace).for_each(|_| self.world.step());
            self.world.pass(100);
        }
    }
}

fn storm(seed: u64) -> Option<String> {
    let mut world = World::new(seed, LIFETIME, FEE, None);
    world.deposit(100 * DOLLAR, 0);
    world.start(0, Default::default(), None, (false, true));
    world.fund(0);
    world.pay(0, CENT);
    let mut proxy = Proxy { world, tenths: 0, pace: 40 };
    for burst in [60, 180] {
        (0..burst).for_each(|_| proxy.call());
        proxy.run(1 + seed % 7);
        proxy.world.store.down = Some(EVERY_SHARD);
        for _ in 0..70 {
            (0..2).for_each(|_| proxy.call());
            proxy.run(1);
        }
        proxy.world.store.down = None;
        proxy.run(80);
    }
    // Some 130 spends in a period, for two or three times as many lanes.
    proxy.pace = 5;
    for _ in 0..8 * LIFETIME {
        proxy.call();
        proxy.run(10);
    }
    let mut world = proxy.world;
    let Totals { lapsed, written_off, lanes, .. } = world.devices[0].purses.totals();
    if lapsed + written_off > 0 {
        world.store.blame(format!("credit has expired, and {lanes} lanes are left"));
    }
    world.store.fault.map(|fault| format!("{seed}: {fault}"))
}

#[test]
fn a_busy_proxy_on_a_slow_machine_lets_no_credit_expire() {
    let faults: Vec<_> = seeds(4).into_par_iter().filter_map(storm).collect();
    assert!(faults.is_empty(), "{} seeds: {:#?}", faults.len(), &faults[..faults.len().min(20)]);
}
