//! Every order of events for one returned payout, on the ledger's own rules: a void, a switch, a backup, a
//! loss of the lists, an upgrade, questions whose entries commit late, and a gateway's copy for outages.

use std::collections::{BTreeMap, HashSet};

use super::*;
use crate::payouts::{Entry, PayoutSetting};

const LIFETIME: Epoch = 3;
const END: Epoch = 6;
const PAYOUT: Unpaid = Unpaid { id: VoucherId([1; 32]), generation: 0, amount: Money::MAX };

#[derive(Clone, Debug, Default, Serialize)]
struct World {
    epoch: Epoch,
    /// The payout's epoch, once it is made.
    own: Option<Epoch>,
    minds_gaps: bool,
    last: Option<Epoch>,
    ledger: (Payouts, Vec<Stub>),
    backup: Option<((Payouts, Vec<Stub>), Generation, Epoch)>,
    has_lost_lists: bool,
    /// An entry that was proposed, and has yet to commit.
    proposed: Option<(IfOpen, Option<Epoch>)>,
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
        let Self { epoch, minds_gaps, .. } = *self;
        let (has_notes, lifetime) = (true, LIFETIME);
        Now {
            generation,
            epoch,
            has_old_payouts,
            has_notes,
            lifetime,
            minds_gaps,
            ..Now::default()
        }
    }

    fn apply(&mut self, entry: Entry) {
        let now = self.now();
        _ = self.ledger.0.apply(&entry, now, &mut self.ledger.1).unwrap();
    }

    fn sign(&mut self, epoch: Option<Epoch>) {
        if let Some(own) = self.own {
            self.signed.entry(epoch.unwrap_or(own).max(own)).or_insert(self.epoch);
        }
    }

    fn ask(&mut self) {
        let Some(own) = self.own else { return };
        let how = match self.epoch - own {
            LIFETIME.. => IfOpen::Renew,
            age if age >= LIFETIME / 2 => IfOpen::Void,
            _ => IfOpen::Leave,
        };
        let (payouts, stubs) = &self.ledger;
        let answer = |asked: &Asked| payouts.returned(asked, self.last, self.now(), stubs).unwrap();
        let mut asked = Asked { payout: PAYOUT, how, made_in: None };
        asked.made_in = (answer(&asked) == Return::Undated).then_some(own);
        match answer(&asked) {
            Return::In(epoch) => self.sign(epoch),
            found if payouts.would_give_back(found, &asked, self.now()) => {
                self.proposed = Some((how, asked.made_in))
            }
            _ => {}
        }
    }

    fn commit(&mut self) {
        if let Some((how, made_in)) = self.proposed.take() {
            self.apply(Asked { payout: PAYOUT, how, made_in }.into());
        }
    }

    fn pay_out(&mut self) {
        if self.last.is_none() && self.ledger.0.pause.is_none() {
            self.own.get_or_insert(self.epoch);
        }
    }

    fn void(&mut self) {
        self.own.into_iter().for_each(|_| self.apply(Entry::Void(Voider::Billing, PAYOUT)));
    }

    fn back_up(&mut self) {
        self.backup.get_or_insert((self.ledger.clone(), self.last.is_some().into(), self.epoch));
    }

    fn resume(&mut self) {
        self.apply(Entry::Set(PayoutSetting::Resume { redemptions: Some(0) }));
    }

    fn copy(&mut self) {
        let (payouts, stubs) = &self.ledger;
        if let (Some(last), None) = (self.last, payouts.pause) {
            self.copied = payouts.tellings(stubs).epoch(&PAYOUT, last);
        }
    }

    fn lose_lists(&mut self) {
        let Some((ledger, generation, epoch)) = self.backup.clone() else { return };
        let then = Now { generation, epoch, ..self.now() };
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

const STEPS: [fn(&mut World); 12] = [
    |it| it.epoch = END.min(it.epoch + 1),
    |it| {
        if it.last.is_none() && it.epoch < END {
            (it.last, it.epoch) = (Some(it.epoch), it.epoch + 1);
        }
    },
    |it| it.minds_gaps = true,
    World::pay_out,
    World::void,
    World::ask,
    World::commit,
    World::copy,
    |it| it.copied.into_iter().for_each(|epoch| it.sign(Some(epoch))),
    World::back_up,
    World::lose_lists,
    World::resume,
];

#[test]
fn a_returned_payout_has_one_ticket_and_even_lost_lists_mint_nothing() {
    let (mut seen, mut open) = (HashSet::new(), vec![World { epoch: 1, ..World::default() }]);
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

/// Whether a wallet can spend what it gets in the epoch `asked`. Its payout is made in `made`, and the lists
/// are lost in `lost`, just after a backup.
fn comes_back(made: Epoch, lost: Epoch, asked: Epoch, is_voided: bool) -> bool {
    let mut world = World { minds_gaps: true, ..World::default() };
    for epoch in 1..=asked {
        world.epoch = epoch;
        if epoch == made {
            world.pay_out();
            is_voided.then(|| world.void());
        }
        if epoch == lost {
            [World::back_up, World::lose_lists, World::resume].iter().for_each(|it| it(&mut world));
        }
    }
    [World::ask, World::commit, World::ask].iter().for_each(|it| it(&mut world));
    world.signed.keys().any(|born| asked <= born + LIFETIME)
}

#[test]
fn a_late_wallet_has_until_a_lifetime_after_the_last_state_that_survived() {
    assert!(comes_back(1, 10, 10, false) && comes_back(1, 10, 8 + LIFETIME, true));
}

#[test]
fn lost_lists_cost_a_later_payout_nothing() {
    assert!(comes_back(3, 2, 100, false) && comes_back(3, 2, 100, true));
}

/// Its twin was told in the lost moment and spent that ticket, which the store has since forgotten.
#[test]
#[should_panic(expected = "its refund has expired")]
fn a_void_from_before_lost_lists_comes_back_over_a_lifetime_after_them() {
    assert!(comes_back(1, 2, 3 + LIFETIME, true), "its refund has expired");
}
