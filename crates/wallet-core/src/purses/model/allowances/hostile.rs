//! What a holder with an altered wallet can do: file any page under its key, and spend its notes in any way.

use quietmeter_credit::TicketId;
use quietmeter_protocol::Claim;
use rand::RngExt;

use super::name_of;
use crate::purses::model::store::{Packet, nullifier};
use crate::purses::model::world::World;
use crate::purses::note::{Address, MOST, Tip, money};
use crate::purses::pages::{Listed, Start, Text};
use crate::purses::*;

fn address(ticket: TicketId) -> Address {
    Address { ticket, nullifier: nullifier(ticket) }
}

fn note(ticket: TicketId, amount: u64, born: u32) -> Note {
    Note {
        ticket,
        nullifier: nullifier(ticket),
        amount: money(amount),
        born,
        home: 0,
        opening: Opening::default(),
    }
}

impl World {
    /// Files a false page after the allowance's newest.
    pub(super) fn forge_a_page(&mut self, key: u64, trick: u32) {
        let read = |id| {
            self.store.pages.get(&name_of(id, Some(key))).map(|it| encoding::decode::<Text>(&it.1))
        };
        let Some(Ok(Text::Common(mut sheet))) = read(PageId::FIRST) else { return };
        let mut id = PageId::Common { lineage: sheet.lineage, number: 1 };
        while let Some(text) = read(id) {
            let Ok(Text::Common(next)) = text else { return };
            (sheet, id) = (next, id.plus(1));
        }
        let (epoch, deposit) = (self.store.scene.epoch, self.deposits.last().unwrap().clone());
        let [one, other] = [0; 2].map(|_| TicketId::first(epoch, self.number()));
        let held = |ticket, source| Tip {
            hold: Some(address(source)),
            ..note(ticket, 5000, epoch).into()
        };
        let purse = |start| Listed { born: epoch, most: 9000, fresh: epoch, start };
        (sheet.number, sheet.epoch) = (sheet.number.saturating_add(1), epoch);
        match trick {
            0 => sheet
                .tips
                .push(Funds::Deposit { ticket: deposit.deposit, amount: deposit.leaf }.into()),
            1 => sheet.tips.push(note(one, self.pick(&[5000, MOST, MOST + 9]), epoch).into()),
            2 => sheet
                .tips
                .push(note(one, 5000, self.pick(&[0, epoch + 1, epoch + 9, u32::MAX])).into()),
            3 => sheet.tips.extend([held(one, other), held(other, one)]),
            4 => sheet.tips.extend(sheet.tips.clone()),
            5 => sheet.tips.clear(),
            6 => _ = sheet.listing.purses.insert(one, purse(Start::Draw(address(other)))),
            7 => _ = sheet.listing.purses.insert(one, purse(Start::Rest(1, sheet.tips.clone()))),
            8 => sheet.listing.leaves.clear(),
            9 => _ = sheet.listing.leaves.insert(deposit.deposit, deposit.leaf),
            10 => sheet.number = self.pick(&[0, 77, u64::MAX]),
            11 => sheet.epoch = self.pick(&[0, epoch + 1, u32::MAX]),
            12 => sheet.listing.allowances.is_ended ^= true,
            13 => sheet.tips.iter_mut().for_each(|it| it.hold = Some(address(one))),
            14 => sheet.lineage += 1,
            15 => {
                let own = self.accounts.issued.iter().filter(|it| it.1.2 == Some(key)).take(40);
                sheet.tips.extend(own.map(|(ticket, it)| Tip::from(note(*ticket, it.0, it.1))));
            }
            _ => {}
        }
        let mut text = encoding::encode(&Text::Common(sheet));
        text.truncate(if trick > 15 { self.random.random_range(0..9) } else { usize::MAX });
        self.store.pages.insert(name_of(id, Some(key)), (epoch, text));
        self.note(&format!("forged pages {trick}"));
    }

    /// Spends one of the allowance's notes as no wallet would.
    pub(super) fn misspend(&mut self, key: u64, trick: u32) {
        self.count_notes();
        let scene = self.store.scene.clone();
        let is_own = |ticket: &TicketId| {
            self.accounts.issued.get(ticket).is_some_and(|it| it.2 == Some(key))
        };
        let own = self
            .store
            .unspent
            .iter()
            .filter(|it| is_own(it.0) && it.1.0 > 100 && scene.is_alive(it.1.1));
        let own = Vec::from_iter(own.map(|(ticket, it)| (*ticket, *it)));
        if own.is_empty() {
            return;
        }
        let ((ticket, (amount, born)), other) = (self.pick(&own), self.pick(&own).0);
        let generation = scene.schedule.of(born);
        let (epoch, named) = (scene.epoch, scene.schedule.named(generation, scene.epoch));
        let (first, half) = (
            TicketId::first(self.pick(&[named, named, 1, u32::MAX]), self.number() << 6),
            money(amount / 2),
        );
        let mark =
            self.pick(&[Mark::SamePurse, Mark::NewPurse, Mark::Grant, Mark::Payout, Mark::Common]);
        let gate = self.deposits[0].deposit.gate(epoch + 1).unwrap();
        let send = match trick {
            0 => Some(Send::Split { count: 1, each: half, first, home: 0, mark }),
            1 => Some(Send::Hold {
                source: note(self.pick(&[ticket, other]).next().unwrap(), 0, born),
            }),
            2 => Some(Send::Merge { target: note(other, 0, born), amount: half }),
            3 => Some(Send::Gate { gate, room: None, amount: half, mark: Mark::Gate }),
            _ => None,
        };
        let (salt, reserve) = (self.number(), money(scene.cost(1)));
        let draft = Draft {
            job: 0,
            purpose: Purpose::Renew,
            funds: Funds::Note(note(ticket, amount, born)),
            incoming: None,
            reserve,
            generation,
            epoch,
            named,
            born,
            next_home: 0,
            send,
            page: None,
        };
        // The last trick hides the lane under a key that nobody else has.
        self.accounts.writers.insert(salt, Some(if trick > 4 { !key } else { key }));
        let claim = Claim {
            nullifier: nullifier(ticket),
            salt,
            state: salt.into(),
            reserve,
            epoch,
            floor: born,
        };
        self.deliver(Packet { draft, claim, call: None, payee: None });
        self.note(&format!("misspent notes {trick}"));
    }
}
