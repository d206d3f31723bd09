//! S27: the tills that a gateway posts its charges to.

use std::collections::BTreeMap;

use quietmeter_protocol::{Epoch, Money};
use quietmeter_shardmap::{ShardId, ShardMap, ViewNumber};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;

use crate::limits::TILL_CLOSING_INTERVAL;
use crate::{Request, Settlement, Slot, Tick, Till};

type Name = (Epoch, ShardId, Till);

#[derive(Default)]
struct Takings {
    /// The postings that have been proposed, and their sum.
    count: u64,
    proposed: Money,
    /// How many of them have an outcome, and the sum of those that were decided.
    ended: u64,
    decided: Money,
}

pub(super) struct Tills {
    /// Those that take new postings.
    current: BTreeMap<(Epoch, ShardId), Till>,
    takings: BTreeMap<Name, Takings>,
    /// The last view of each shard that replicas have shown, and no map has yet.
    unlisted: BTreeMap<ShardId, ViewNumber>,
    /// When tills of earlier epochs are next retired.
    due: Tick,
    /// Closed tills' records, for every replica of their shards.
    pub closed: Vec<(ShardId, Request)>,
    random: ChaCha12Rng,
}

impl Tills {
    pub fn new(seed: [u8; 32]) -> Self {
        let random = ChaCha12Rng::from_seed(blake3::derive_key("quietmeter tills", &seed));
        let (current, takings, unlisted, closed) = Default::default();
        Self { current, takings, unlisted, due: 0, closed, random }
    }

    /// Gives the charge the next number of a till. [`end`](Self::end) must follow.
    pub fn post(&mut self, now: Tick, shard: ShardId, settlement: Settlement) -> Settlement {
        let Settlement { epoch, charge, .. } = settlement;
        // Soon after the epoch has turned, since a record that came after the sealing would repeat it.
        if now >= self.due {
            self.due = now + TILL_CLOSING_INTERVAL;
            self.retire(|of, _| of < epoch);
        }
        loop {
            let till = *self.current.entry((epoch, shard)).or_insert_with(|| {
                let mut till = Till::default();
                self.random.fill_bytes(&mut till.0);
                till
            });
            let takings = self.takings.entry((epoch, shard, till)).or_default();
            if let Some(proposed) = takings.proposed.checked_add(charge) {
                (takings.count, takings.proposed) = (takings.count + 1, proposed);
                return settlement.posted(till, takings.count - 1);
            }
            self.retire(|of, at| (of, at) == (epoch, shard));
        }
    }

    /// Takes the outcome of proposing `own`, which is `None` if the gateway has given up finding out.
    pub fn end(&mut self, shard: ShardId, own: &Settlement, filed: Option<&Settlement>) {
        let Some(posting) = &own.posting else { return };
        let name = (own.epoch, shard, posting.till);
        let Some(takings) = self.takings.get_mut(&name) else { return };
        takings.ended += 1;
        if filed == Some(&own.filed()) {
            takings.decided = takings
                .decided
                .checked_add(posting.charge)
                .expect("it is within what was proposed");
        } else {
            // Behind a number that is never decided, replicas would have to keep each charge singly.
            self.current.retain(|&(epoch, shard), till| (epoch, shard, *till) != name);
        }
        if filed.is_none() {
            // A recovery may yet decide it, so only the replicas can know this till's sum.
            self.takings.remove(&name);
        }
        self.close_if_ended(name);
    }

    /// A reopened shard may have lost postings (S16). Later ones would lie behind that gap, and a closing
    /// would count the lost ones beside their second runs. So where a majority is seated anew, tills are
    /// left as a dead gateway's are.
    pub fn on_map(&mut self, old: &ShardMap, new: &ShardMap) {
        let is_intact = |id: ShardId| {
            old.shard(id).zip(new.shard(id)).is_some_and(|(old, new)| {
                let seats = old.seats.iter().zip(&new.seats);
                seats.filter(|(old, new)| old.seated != new.seated).count() < new.majority()
            })
        };
        self.current.retain(|(_, shard), _| is_intact(*shard));
        self.takings.retain(|(_, shard, _), _| is_intact(*shard));
        if self.unlisted.extract_if(.., |shard, view| !lacks(new, *shard, *view)).count() > 0 {
            for name in Vec::from_iter(self.takings.keys().copied()) {
                self.close_if_ended(name);
            }
        }
    }

    /// A view that the map lacks may be a reopening's. So the shard's tills take no more postings, and
    /// close only once a map has shown that it was not.
    pub fn on_view(&mut self, map: &ShardMap, shard: ShardId, view: ViewNumber) {
        if lacks(map, shard, view) && self.unlisted.get(&shard) < Some(&view) {
            self.unlisted.insert(shard, view);
            self.retire(|_, at| at == shard);
        }
    }

    /// These take no more postings, and close once the last has its outcome.
    pub fn retire(&mut self, is_retired: impl Fn(Epoch, ShardId) -> bool) {
        let retired = self.current.extract_if(.., |&(epoch, shard), _| is_retired(epoch, shard));
        for ((epoch, shard), till) in Vec::from_iter(retired) {
            self.close_if_ended((epoch, shard, till));
        }
    }

    fn close_if_ended(&mut self, name @ (epoch, shard, till): Name) {
        if self.current.get(&(epoch, shard)) != Some(&till)
            && !self.unlisted.contains_key(&shard)
            && self.takings.get(&name).is_some_and(|it| it.ended == it.count)
            && let Some(Takings { decided, .. }) = self.takings.remove(&name)
            && decided > Money::ZERO
        {
            let (slot, settlement) =
                (Slot { shard, key: till.key() }, Till::closed(epoch, decided));
            self.closed.push((shard, Request::Decided { slot, settlement }));
        }
    }
}

fn lacks(map: &ShardMap, shard: ShardId, view: ViewNumber) -> bool {
    map.shard(shard).is_some_and(|listed| listed.view_number < view)
}
