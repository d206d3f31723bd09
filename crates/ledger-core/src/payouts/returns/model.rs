//! Every order of events for one returned payout, on the ledger's own rules: a void, a switch, a backup, a
//! loss of the lists, questions whose entries commit late, and a gateway's copy for outages.

use std::collections::{BTreeMap, HashSet};

use super::*;
use crate::payouts::{Entry, PayoutSetting};

const OWN: Epoch = 1;
const LIFETIME: Epoch = 3;
const END: Epoch = 6;
const PAYOUT: Unpaid = Unpaid { id: VoucherId([1; 32]), generation: 0, amount: Money::MAX };

#[derive(Clone, Debug, Default, Serialize)]
struct World {
    epoch: Epoch,
    last: Option<Epoch>,
    ledger: (Payouts, Vec<Stub>),
    backup: Option<((Payouts, Vec<Stub>), Generation)>,
    has_lost_lists: bool,
    /// An entry that was proposed, and has yet to commit.
    proposed: Option<IfOpen>,
    /// What a gateway's copy says.
    copied: Option<Epoch>,
    /// The epoch of each ticket, and the one in which it was first signed.
    signed: BTreeMap<Epoch, Epoch>,
}

impl World {
    fn now(&self) -> Now {
        let began = self.last.map_or(1, |last| last + 1);
        let (generation, has_old_payouts) =
            (self.last.is_some().into(), self.epoch - began >= LIFETIME / 2);
        Now { generation, epoch: self.epoch, has_old_payouts, has_notes: true, ..Now::default() }
    }

    fn apply(&mut self, entry: Entry) {
        let now = self.now();
        _ = self.ledger.0.apply(&entry, now, &mut self.ledger.1).unwrap();
    }

    fn sign(&mut self, epoch: Option<Epoch>) {
        self.signed.entry(epoch.unwrap_or(OWN).max(OWN)).or_insert(self.epoch);
    }

    fn ask(&mut self) {
        let how = match self.epoch - OWN {
            LIFETIME.. => IfOpen::Renew,
            age if age >= LIFETIME / 2 => IfOpen::Void,
            _ => IfOpen::Leave,
        };
        let (payouts, stubs) = &self.ledger;
        match payouts.returned(&PAYOUT, self.last, self.now(), stubs).unwrap() {
            Return::In(epoch) => self.sign(epoch),
            found if payouts.would_give_back(found, &PAYOUT, how, self.now()) => {
                self.proposed = Some(how)
            }
            _ => {}
        }
    }

    fn copy(&mut self) {
        let (payouts, stubs) = &self.ledger;
        if let (Some(last), None) = (self.last, payouts.pause) {
            self.copied = payouts.tellings(stubs).epoch(&PAYOUT, last);
        }
    }

    fn lose_lists(&mut self) {
        let Some((ledger, generation)) = self.backup.clone() else { return };
        let then = Now { generation, ..self.now() };
        (self.ledger, self.has_lost_lists, self.proposed) = (ledger, true, None);
        self.ledger.0.note_whole_generations(then);
        self.ledger.0.pause(Pause::Restored);
    }

    fn check(&self) {
        // The earliest epoch in which each ticket can be filed, by a gateway that knows the present one.
        let filed = self.signed.iter().map(|(&born, signed)| (born, born.max(signed - 1)));
        let alive: Vec<_> = filed.filter(|(born, filed)| *filed <= born + LIFETIME).collect();
        for (older, (_, filed)) in alive.iter().enumerate() {
            assert!(alive[older + 1..].iter().all(|(born, _)| filed >= born), "mints: {self:?}");
        }
        assert!(self.has_lost_lists || self.signed.len() < 2, "two tickets: {self:?}");
    }
}

const STEPS: [fn(&mut World); 10] = [
    |it| it.epoch = END.min(it.epoch + 1),
    |it| {
        if it.last.is_none() && it.epoch < END {
            (it.last, it.epoch) = (Some(it.epoch), it.epoch + 1);
        }
    },
    |it| it.apply(Entry::Void(Voider::Billing, PAYOUT)),
    World::ask,
    |it| it.proposed.take().into_iter().for_each(|how| it.apply(Entry::Return(PAYOUT, how))),
    World::copy,
    |it| it.copied.into_iter().for_each(|epoch| it.sign(Some(epoch))),
    |it| _ = it.backup.get_or_insert((it.ledger.clone(), it.last.is_some().into())),
    World::lose_lists,
    |it| it.apply(Entry::Set(PayoutSetting::Resume { redemptions: Some(0) })),
];

#[test]
fn a_returned_payout_has_one_ticket_and_even_lost_lists_mint_nothing() {
    let (mut seen, mut open) = (HashSet::new(), vec![World { epoch: OWN, ..World::default() }]);
    let mut outcomes = HashSet::new();
    while let Some(world) = open.pop() {
        for step in STEPS {
            let mut next = world.clone();
            step(&mut next);
            if seen.insert(postcard::to_stdvec(&next).unwrap()) {
                next.check();
                outcomes.insert((next.has_lost_lists, Vec::from_iter(next.signed.keys().copied())));
                open.push(next);
            }
        }
    }
    // The search has reached a late wallet's new credit, and a second ticket after a loss.
    assert!(outcomes.contains(&(false, vec![END - 1])) && outcomes.contains(&(true, vec![1, 3])));
}
