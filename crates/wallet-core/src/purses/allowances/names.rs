//! The names of orders to allow, by which a repeat on any device is known for one (L9).
//!
//! The common pages keep each among their references, which every release copies. Its key is a tag, a hash of the name
//! and the allowance's number, and its ticket is no payout's, but counts the orders. The ticket's epoch is [`MAKER`] if the
//! order made the allowance, and otherwise [`TOP_UP`]. Release 0.5.0 ignores that, and writes 0 for every order.

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, Money};

use super::granting::{Grant, Ground};
use super::{AllowanceId, NotAllowed};
use crate::purses::Purses;
use crate::purses::pages::{Listing, Reference};

/// The names that the pages keep, each for a lifetime at most.
const NAMES: usize = 64;
const TAG: [u8; 4] = *b"ordr";
const MAKER: Epoch = 1;
const TOP_UP: Epoch = 2;

/// A hash of what an order is called.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OrderName([u8; 8]);

impl OrderName {
    pub fn of(text: &str) -> Self {
        let hash = blake3::derive_key("quietmeter order 1", text.as_bytes());
        Self(*hash.first_chunk().expect("it is longer"))
    }

    /// What an order is called that its owner has not named, by the ticket of its grant.
    pub fn text_for(grant: TicketId) -> String {
        blake3::hash(&crate::purses::encoding::encode(&grant)).to_hex()[..12].into()
    }

    fn key(self, number: AllowanceId) -> [u8; 16] {
        [&TAG[..], &self.0, &number.to_be_bytes()].concat().try_into().expect("they add up")
    }
}

/// Whether a grant of `amount` is all that this allowance was ever given, and so is the one that made it.
fn is_only_grant(listing: &Listing, number: AllowanceId, amount: Money) -> bool {
    listing.allowances.open.get(&number).is_some_and(|it| it.allowed == amount.nanos())
}

/// Whether the order that is kept as `name` made the allowance of this number.
fn is_maker(listing: &Listing, number: AllowanceId, name: &Reference) -> bool {
    let is_its = |key: &[u8; 16]| key.starts_with(&TAG) && key.ends_with(&number.to_be_bytes());
    let names = listing.references.iter().filter(|it| is_its(it.0)).map(|it| it.1);
    let allowed = listing.allowances.open.get(&number).map(|it| it.allowed);
    is_maker_among(&Vec::from_iter(names), allowed, name)
}

/// Of names that release 0.5.0 wrote, the oldest made the allowance, provided that no grant is missing from them.
fn is_maker_among(names: &[&Reference], allowed: Option<u64>, name: &Reference) -> bool {
    match name.payout.opened() {
        MAKER => true,
        TOP_UP => false,
        _ => {
            allowed == Some(names.iter().map(|it| it.amount.nanos()).sum())
                && names.iter().all(|it| it.payout.lane() >= name.payout.lane())
        }
    }
}

impl Purses {
    /// How the order with this grant's name has ended, if a page has bound one.
    pub(super) fn named_like(&self, grant: &Grant) -> Option<Result<AllowanceId, NotAllowed>> {
        let Ground::Ordered { to, name: Some(name), .. } = grant.ground else { return None };
        let listing = &self.common.listing;
        let kept = listing.references.range(name.key(0)..=name.key(AllowanceId::MAX));
        let kept = kept.map(|(key, it)| {
            let number = AllowanceId::from_be_bytes(*key.last_chunk().expect("it is longer"));
            (number, it.amount, is_maker(listing, number, it))
        });
        let untold =
            self.untold().filter(|it| OrderName::of(&OrderName::text_for(it.1.payout)) == name);
        let (number, amount, is_first) =
            kept.chain(untold.map(|it| (it.0, it.1.amount, false))).next()?;
        // Taking a top-up for the order that made its allowance would hand out a file that is worth more.
        let made_it = is_first || is_only_grant(listing, number, amount);
        let is_it = amount.nanos() == grant.amount && to == (!made_it).then_some(number);
        Some(if is_it { Ok(number) } else { Err(NotAllowed::NameTaken(amount, number)) })
    }

    /// The key of the allowance that the order of this name has made with `amount`.
    pub fn key_ordered_as(&self, name: OrderName, amount: Money) -> Option<u64> {
        let grant =
            Grant::new(Ground::Ordered { since: 0, to: None, name: Some(name) }, amount.nanos());
        self.book().open.get(&self.named_like(&grant)?.ok()?).map(|it| it.key)
    }

    /// Has a page keep the name of an order that has granted `amount` to an allowance.
    pub(super) fn keep_name(
        &self,
        listing: &mut Listing,
        name: OrderName,
        number: AllowanceId,
        amount: Money,
    ) {
        let names = listing.references.iter().filter(|it| it.0.starts_with(&TAG));
        let mut names = Vec::from_iter(names.map(|(key, it)| (it.payout.lane(), *key)));
        names.sort();
        let kind = if is_only_grant(listing, number, amount) { MAKER } else { TOP_UP };
        let (payout, closed_in) =
            (TicketId::first(kind, names.last().map_or(0, |it| it.0 + 1)), Some(self.scene.epoch));
        names.iter().rev().skip(NAMES - 1).for_each(|it| _ = listing.references.remove(&it.1));
        listing.references.insert(name.key(number), Reference { payout, amount, closed_in });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_unmarked_name_made_an_allowance_whose_grants_all_have_names() {
        let amount: Money = "2".parse().unwrap();
        let name = |kind, count| Reference {
            payout: TicketId::first(kind, count),
            amount,
            closed_in: None,
        };
        let makers = |names: [Reference; 2], grants: u64| {
            names.map(|it| is_maker_among(&names.each_ref(), Some(grants * amount.nanos()), &it))
        };
        assert_eq!(makers([name(0, 3), name(0, 5)], 2), [true, false]);
        assert_eq!(makers([name(0, 3), name(TOP_UP, 5)], 2), [true, false]);
        assert_eq!(makers([name(0, 3), name(0, 5)], 3), [false, false]);
        assert_eq!(makers([name(TOP_UP, 3), name(TOP_UP, 5)], 2), [false, false]);
    }
}
