//! Telling the repeat of an interrupted order to allow from a new order, if its owner has given it no name (L2).
//!
//! Until its owner has been told of a grant, the common pages have a reference to it, as they have to a payout. So
//! every device knows of it, and release 0.4.0 keeps it. The wallet that made the order also saves that it has
//! [`Begun`], which covers the moment after the page that takes the reference off.

use std::time::Duration;

use quietmeter_credit::TicketId;
use quietmeter_protocol::Money;
use serde::{Deserialize, Serialize};

use super::granting::{Grant, Ground, Stage};
use super::{Allowance, AllowanceId, OrderName};
use crate::purses::amending::Amendment;
use crate::purses::pace::Progress;
use crate::purses::pages::{Listing, Reference};
use crate::purses::{Note, Purses, Tick};
use crate::{Millis, after};

/// How long another device's order has to end, before it counts as interrupted.
const ORDER_TIME: Duration = Duration::from_secs(10);

/// An order that may have been carried out, though its owner has not been told so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Begun {
    pub amount: Money,
    pub to: Option<AllowanceId>,
    /// What the allowance's key is derived from.
    pub key: u64,
    /// The lane that was set aside for it.
    pub(super) ticket: TicketId,
    /// This wallet has set out to take the reference off. If that is gone otherwise, another device has ended the order.
    #[serde(default)]
    pub is_concluding: bool,
}

#[derive(Debug, Default)]
pub(super) struct Repeats {
    /// An earlier run's grant, which the next order repeats.
    begun: Option<Begun>,
    /// What the owner calls the next order.
    pub name: Option<OrderName>,
    /// The grants that the owner has been told of. The next page takes their references off.
    pub told: Vec<TicketId>,
    /// An equal grant that this order is waiting for, since when, and when it began to read the pages again.
    awaited: Option<(TicketId, Millis, Option<Tick>)>,
    pub was_granted_before: bool,
}

/// How pages name the reference of the allowance with this key. A later order takes the place of an earlier.
pub(super) fn name_of(key: u64) -> [u8; 16] {
    let hash = blake3::derive_key("quietmeter grant 1", &key.to_le_bytes());
    *hash.first_chunk().expect("it is longer")
}

impl Purses {
    /// Call before an order to allow, with its `name`, and an equal one that was `begun`. Only an order with no name repeats that.
    pub fn repeat(&mut self, name: Option<OrderName>, begun: Option<Begun>) {
        let begun = begun.filter(|_| name.is_none());
        self.allowances.repeats = Repeats { begun, name, ..Repeats::default() };
    }

    /// The grants that the owner may not know of, with their allowances.
    pub(super) fn untold(&self) -> impl Iterator<Item = (AllowanceId, &Reference)> {
        self.book().open.iter().filter_map(|(number, it)| Some((*number, self.reference_of(it)?)))
    }

    /// What such a grant to this allowance is called. Tell the owner that before [`Self::tell_of`].
    pub fn untold_name(&self, number: AllowanceId) -> Option<String> {
        self.untold().find(|it| it.0 == number).map(|it| OrderName::text_for(it.1.payout))
    }

    /// From the page that takes their references off, the `told` grants are known by their names.
    pub(super) fn name_the_told(&self, listing: &mut Listing, told: &[TicketId]) {
        let references =
            listing.allowances.open.iter().filter_map(|(number, it)| {
                Some((*number, *listing.references.get(&name_of(it.key))?))
            });
        for (number, it) in Vec::from_iter(references.filter(|it| told.contains(&it.1.payout))) {
            self.keep_name(
                listing,
                OrderName::of(&OrderName::text_for(it.payout)),
                number,
                it.amount,
            );
        }
    }

    /// Whether the last order to allow found that an interrupted one had granted its amount.
    pub fn was_granted_before(&self) -> bool {
        self.allowances.repeats.was_granted_before
    }

    /// Whether the pages say that the owner may not know of this allowance at all.
    pub fn is_untold_of(&self, number: AllowanceId) -> bool {
        let is_new = |it: &Allowance| {
            self.reference_of(it).is_some_and(|to| to.amount.nanos() == it.allowed)
        };
        self.book().open.get(&number).is_some_and(is_new)
    }

    /// Takes in that the owner knows of this allowance's last grant. Returns that, if the pages have yet to say so.
    pub fn tell_of(&mut self, number: AllowanceId) -> Option<TicketId> {
        let ticket = self.reference_of(self.book().open.get(&number)?)?.payout;
        self.allowances.repeats.told.push(ticket);
        Some(ticket)
    }

    /// Files the page that says so.
    pub(super) fn conclude(&mut self) -> Progress {
        match self.told_in_vain().is_empty() {
            true => Progress::Done,
            false => self.file_common(Amendment::default()).unwrap_or(Progress::Done),
        }
    }

    /// The grants that the owner has been told of, and that the pages still refer to.
    pub(super) fn told_in_vain(&self) -> Vec<TicketId> {
        let all = self.common.listing.references.values().map(|it| it.payout);
        all.filter(|it| self.allowances.repeats.told.contains(it)).collect()
    }

    pub(super) fn reference_to(&self, key: u64, grant: &Note) -> ([u8; 16], Reference) {
        let closed_in = Some(self.scene.epoch);
        (name_of(key), Reference { payout: grant.ticket, amount: grant.amount, closed_in })
    }

    fn reference_of(&self, allowance: &Allowance) -> Option<&Reference> {
        self.common.listing.references.get(&name_of(allowance.key))
    }

    /// An equal grant that the owner has not been told of, with its allowance.
    pub(super) fn untold_like(&self, grant: &Grant) -> Option<(AllowanceId, TicketId)> {
        let Ground::Ordered { to: wanted, name: None, .. } = grant.ground else { return None };
        self.book().open.iter().find_map(|(&number, allowance)| {
            let &Reference { payout: ticket, amount, .. } = self.reference_of(allowance)?;
            let to = (allowance.allowed > amount.nanos()).then_some(number);
            let is_told = self.allowances.repeats.told.contains(&ticket);
            ((to, amount.nanos()) == (wanted, grant.amount) && !is_told).then_some((number, ticket))
        })
    }

    /// Whether the order of that grant has had time to end, and the pages have been read since.
    pub(super) fn is_left_untold(&mut self, ticket: TicketId) -> bool {
        let awaited = self.allowances.repeats.awaited.filter(|it| it.0 == ticket);
        let (_, since, mut reading) = awaited.unwrap_or((ticket, self.now, None));
        if reading.is_none() && self.has_come(after(since, ORDER_TIME)) {
            reading = Some(self.tick());
        }
        let is_left = reading.is_some_and(|tick| self.catch_up(tick) == Progress::Done);
        let repeats = &mut self.allowances.repeats;
        (repeats.awaited, repeats.was_granted_before) = (Some((ticket, since, reading)), is_left);
        is_left
    }

    pub(super) fn go_on_from_begun(&mut self, since: Tick) {
        let Some(Begun { amount, to, key, ticket, is_concluding }) =
            self.allowances.repeats.begun.take()
        else {
            return;
        };
        let book = self.book();
        // Its page may still be on its way. This run's has the same number, so only one of them is filed.
        if book.set_aside.iter().any(|it| it.ticket == ticket) {
            let mut grant = Grant::new(Ground::Ordered { since, to, name: None }, amount.nanos());
            (grant.stage, grant.granted) = (Stage::SetAside(ticket), book.granted);
            self.allowances.grant = Some(grant);
        } else if let Some((&number, it)) = book.open.iter().find(|it| it.1.key == key) {
            let is_untold = self.reference_of(it).is_some_and(|it| it.payout == ticket);
            if is_untold || is_concluding {
                self.allowances.outcome = Some((since, Ok(number)));
                self.allowances.repeats.was_granted_before = true;
            }
        }
    }
}
