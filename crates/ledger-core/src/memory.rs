//! A ledger's lists in memory, for tests and the simulator.

use std::io;

use quietmeter_credit::tree::{Frontier, Leaf};
use quietmeter_protocol::{Commitment, Deployment, HeadKey, Money, Root, VoucherId};
use quietmeter_shardmap::{NodeSpec, ShardMap, Topology};

use crate::deposit::{Payment, PaymentsHash};
use crate::keeping::Cipher;
use crate::payouts::{AppendStubs, Stub, Stubs, Tally};
use crate::state::{AppendLeaves, Leaves, State};

/// A deployment whose heads are signed by the key of the seed `[7; 32]`, with epochs of a second.
pub fn deployment() -> Deployment {
    Deployment {
        version: Deployment::VERSION,
        refund_key: [1; 32],
        head_key: HeadKey::from_seed(&[7; 32]).public(),
        verifying_key: vec![2],
        proving_key_sha256: [3; 32],
        reserve_tiers: vec![Money::MAX],
        lookbacks: vec![1],
        epoch_ms: 1000,
    }
}

/// That of the same deployment.
pub fn cipher() -> Cipher {
    Cipher::new(&HeadKey::from_seed(&[7; 32]))
}

/// A new ledger of that deployment, with one shard of three seats. Its store nodes are named `a`, `b` and so on.
pub fn founded(stores: usize) -> State {
    let node =
        |name: char| NodeSpec { name: name.into(), region: name.into(), address: name.into() };
    let nodes = ('a'..).take(stores).map(node).collect();
    let map =
        ShardMap::found(&Topology { nodes, replicas: 3, shards: Some(1), round_trips: vec![] });
    State::found(&deployment(), map.expect("there are enough nodes"), 1)
}

impl Leaves for Vec<(Leaf, Option<Payment>)> {
    fn find(&self, commitment: &Commitment, size: u64) -> io::Result<Option<(u64, Money)>> {
        let found = (0..size).zip(self).find(|(_, (leaf, _))| leaf.commitment == *commitment);
        Ok(found.map(|(index, (leaf, _))| (index, leaf.amount)))
    }

    fn root_at(&self, size: u64) -> io::Result<Root> {
        let mut frontier = Frontier::default();
        for (leaf, _) in &self[..size as usize] {
            frontier.append(leaf, |_, _| ()).map_err(io::Error::other)?;
        }
        Ok(frontier.root())
    }

    fn payment(&self, index: u64) -> io::Result<Option<Payment>> {
        Ok(self[index as usize].1)
    }

    fn funded_by(&self, payment: &Payment, size: u64) -> io::Result<Option<u64>> {
        Ok((0..size).zip(self).find(|(_, it)| it.1 == Some(*payment)).map(|it| it.0))
    }
}

impl AppendLeaves for Vec<(Leaf, Option<Payment>)> {
    fn append(
        &mut self,
        frontier: &mut Frontier,
        payments: &mut PaymentsHash,
        leaf: &Leaf,
        payment: Option<Payment>,
    ) -> io::Result<u64> {
        let index = frontier.append(leaf, |_, _| ()).map_err(io::Error::other)?;
        payment.inspect(|payment| payments.add(index, payment));
        self.truncate(index as usize);
        self.push((*leaf, payment));
        Ok(index)
    }
}

impl Stubs for Vec<Stub> {
    fn stub(&self, id: &VoucherId, count: u64) -> io::Result<Option<Stub>> {
        Ok(self[..count as usize].iter().find(|stub| stub.id == *id).copied())
    }

    fn stub_at(&self, position: u64) -> io::Result<Stub> {
        Ok(self[position as usize])
    }
}

impl AppendStubs for Vec<Stub> {
    fn append_stub(&mut self, tally: &mut Tally, stub: &Stub) -> io::Result<()> {
        self.truncate(tally.count as usize);
        self.push(*stub);
        tally.add(stub);
        Ok(())
    }
}

impl<T: Stubs> Stubs for &mut T {
    fn stub(&self, id: &VoucherId, count: u64) -> io::Result<Option<Stub>> {
        T::stub(self, id, count)
    }

    fn stub_at(&self, position: u64) -> io::Result<Stub> {
        T::stub_at(self, position)
    }
}

impl<T: AppendStubs> AppendStubs for &mut T {
    fn append_stub(&mut self, tally: &mut Tally, stub: &Stub) -> io::Result<()> {
        T::append_stub(self, tally, stub)
    }
}
