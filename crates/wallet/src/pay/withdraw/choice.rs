//! Which payout a `withdraw` means. Where that is not clear, it stops before any money moves.

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Dollars, Money, Payee, Voucher};

use crate::core::Millis;
use crate::core::lanes::{FoundPayout, Lanes, Scene, Withdrawal};
use crate::error::{Error, Result};

/// The payout to get a voucher for, if the payee has none yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WhichPayout {
    /// A new one, unless another copy of the wallet has made one that may be for this payee.
    Any,
    /// A new one, whatever another copy has made for other or unknown payees.
    New,
    /// The one for that payee, and never a new one. Of the two vouchers, billing can redeem only one.
    InsteadOf(Payee),
}

/// What the owner has asked for.
#[derive(Clone)]
pub(super) struct Order {
    /// `None` for all.
    pub amount: Option<Money>,
    pub payee: Payee,
    pub which: WhichPayout,
    pub since: Millis,
}

pub(super) enum Choice {
    /// The payee's own.
    Begun(Money),
    /// One that is to get the payee as a reference.
    Existing(TicketId, Money),
    New(Money),
}

impl Order {
    pub fn payees(&self) -> impl Iterator<Item = &Payee> {
        [Some(&self.payee), self.former()].into_iter().flatten()
    }

    pub fn may_be_new(&self, lanes: &Lanes) -> bool {
        self.former().is_none() && lanes.withdrawal(&self.payee).is_none()
    }

    /// What a choice rests on. Once this has changed, no step may be taken for that choice.
    pub fn grounds(&self, lanes: &Lanes) -> (Option<TicketId>, usize) {
        (lanes.withdrawal(&self.payee).map(|it| it.ticket), lanes.found_payouts().count())
    }

    /// The voucher that the payee has already.
    pub fn saved(&self, lanes: &Lanes) -> Result<Option<Voucher>> {
        let Some(begun) = lanes.withdrawal(&self.payee) else { return Ok(None) };
        let former = self.former().and_then(|former| lanes.withdrawal(former));
        if former.is_some_and(|former| former.ticket != begun.ticket) {
            return Err(Error::Input(format!("there is a payout for {} already", self.payee)));
        }
        self.check_amount(begun).map(|()| begun.voucher.clone())
    }

    /// For a payee that has no voucher.
    pub fn choose(&self, lanes: &Lanes, scene: &Scene) -> Result<Choice> {
        let provable = |it: &Withdrawal| match lanes.can_prove(it, scene) {
            true => self.check_amount(it),
            false => Err(Error::Input(format!(
                "the payout for {} was redeemed already, or its credit is past its lifetime, so no \
                 gateway gives a voucher for it again",
                it.payee
            ))),
        };
        if let Some(begun) = lanes.withdrawal(&self.payee) {
            return provable(begun).map(|()| Choice::Begun(begun.amount));
        }
        if let Some(former) = self.former() {
            let it = lanes.withdrawal(former).ok_or_else(|| {
                Error::Input(format!(
                    "there is no payout for {former}, so nothing was withdrawn. If it has lapsed, its \
                     money is back in the balance, and can be withdrawn without --instead-of"
                ))
            })?;
            return provable(it).map(|()| Choice::Existing(it.ticket, it.amount));
        }
        // A payout of 0.3.0 does not show its reference, so the only one that lacks any is taken to be
        // meant. One that has a reference can be had with `--instead-of`, and is never guessed.
        let candidates = self.candidates(lanes);
        let rivals = candidates.iter().filter(|it| it.marked.is_some() || !it.is_named);
        match Vec::from_iter(rivals)[..] {
            [&FoundPayout { ticket, amount, marked: None, .. }] => {
                return Ok(Choice::Existing(ticket, amount));
            }
            _ if !candidates.is_empty() => return Err(self.unclear(&candidates)),
            _ => {}
        }
        match self.amount {
            None if lanes.tied_up(scene) > 0 => Err(self.held_up(lanes, scene)),
            asked => Ok(Choice::New(asked.unwrap_or(lanes.most_payable(scene)))),
        }
    }

    /// The payouts of other copies that this order may be a repeat of.
    pub fn candidates(&self, lanes: &Lanes) -> Vec<FoundPayout> {
        let is_in_doubt = self.which == WhichPayout::Any && self.may_be_new(lanes);
        lanes.found_payouts().filter(|it| is_in_doubt && it.may_be_meant_by(self.amount)).collect()
    }

    /// Why money that the wallet has cannot be withdrawn just now.
    pub fn held_up(&self, lanes: &Lanes, scene: &Scene) -> Error {
        if let Some(out_of_reach) = lanes.awaited_from_a_newer_state(scene) {
            return Error::OutOfReach(out_of_reach);
        }
        let tied_up = Dollars(lanes.tied_up(scene).into());
        Error::NoVoucher(match lanes.failed_since(self.since) {
            true => format!("the provider's store cannot be reached, which holds up {tied_up}"),
            false => format!(
                "{tied_up} is held up by spends that have not ended: let the calls finish, or take \
                 back signed spends with `quietmeter wallet cancel`"
            ),
        })
    }

    fn former(&self) -> Option<&Payee> {
        match &self.which {
            WhichPayout::InsteadOf(former) => Some(former),
            WhichPayout::Any | WhichPayout::New => None,
        }
    }

    fn check_amount(&self, Withdrawal { payee, amount, .. }: &Withdrawal) -> Result<()> {
        match self.amount.is_none_or(|asked| asked == *amount) {
            true => Ok(()),
            false => Err(Error::Input(format!(
                "the payout for {payee} is of {amount}. Give that amount for its voucher, or ask the \
                 provider for another reference"
            ))),
        }
    }

    pub fn unclear(&self, found: &[FoundPayout]) -> Error {
        let describe = |it: &FoundPayout| match it.marked.is_some() || it.is_named {
            true => format!("{} for another reference", it.amount),
            false => format!("{} for an unknown reference", it.amount),
        };
        Error::Input(format!(
            "nothing was withdrawn, since {} may be meant for a payout that another copy of this \
             wallet has made: {}. For the voucher of one of those, give its amount, and its first \
             reference as --instead-of if that was another. For a new payout, add --new",
            self.payee,
            found.iter().map(describe).collect::<Vec<_>>().join(", ")
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::core::model::{Gateways, Goal, World, money, payee};

    const AMOUNT: u64 = 80_000_000;

    fn run(world: &mut World, goal: Goal) {
        world.start(goal);
        world.finish();
    }

    /// A wallet of 0.3.0 after a payout to the first payee, which billing has redeemed or never will.
    fn with_an_unmarked_payout(is_redeemed: bool) -> World {
        let attempt = |seed| {
            let mut world = World::new(seed, 365);
            world.gateways = Gateways::OfAnOldWallet;
            world.deposit(10 * AMOUNT);
            let withdraw = Goal::Withdraw(1, money(AMOUNT), world.now);
            run(&mut world, withdraw);
            let ticket = *world.store.payouts.keys().next().unwrap();
            (world.store.ticket(ticket).is_some() == is_redeemed).then_some(world)
        };
        (0..).find_map(attempt).unwrap()
    }

    fn catch_up(world: &mut World) {
        world.lanes.fall_behind();
        run(world, Goal::Check(world.now));
    }

    fn choose(world: &World, to: u64, amount: u64, which: WhichPayout) -> Result<Choice> {
        let order = Order { amount: Some(money(amount)), payee: payee(to), which, since: 0 };
        order.choose(&world.lanes, &world.scene())
    }

    #[test]
    fn a_backup_asks_before_it_repeats_the_amount_of_its_unmarked_payout() {
        for is_redeemed in [false, true] {
            let mut world = with_an_unmarked_payout(is_redeemed);
            let is_new = |choice| matches!(choice, Ok(Choice::New(_)));
            assert!(is_new(choose(&world, 2, AMOUNT, WhichPayout::Any)), "it is the original");
            world.lanes.doubt_references();
            catch_up(&mut world);
            let refusal = choose(&world, 2, AMOUNT, WhichPayout::Any).err();
            assert!(refusal.is_some_and(|it| it.to_string().contains("--new")), "{is_redeemed}");
            assert!(is_new(choose(&world, 2, AMOUNT, WhichPayout::New)));
            assert!(is_new(choose(&world, 2, 2 * AMOUNT, WhichPayout::Any)));
            let again = choose(&world, 2, AMOUNT, WhichPayout::InsteadOf(payee(1)));
            assert_eq!(matches!(again, Ok(Choice::Existing(..))), !is_redeemed);
        }
    }

    #[test]
    fn a_backup_still_takes_the_one_unmarked_payout_that_it_has_missed() {
        let attempt = |seed| {
            let mut world = with_an_unmarked_payout(false);
            let backup = world.backup();
            let withdraw = Goal::Withdraw(seed, money(AMOUNT), world.now);
            run(&mut world, withdraw);
            let missed = world.lanes.withdrawal(&payee(seed)).unwrap().ticket;
            world.restore(&backup);
            world.store.ticket(missed).is_none().then_some((world, missed))
        };
        let (mut world, missed) = (2..100).find_map(attempt).unwrap();
        catch_up(&mut world);
        let choice = choose(&world, 100, AMOUNT, WhichPayout::Any);
        assert!(matches!(choice, Ok(Choice::Existing(ticket, _)) if ticket == missed));
    }
}
