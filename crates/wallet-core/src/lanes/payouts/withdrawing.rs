//! One run of `withdraw`: which payout it means, and the next step towards that payout's voucher (W10).
//!
//! Each step follows afresh from the lanes and from what the run has heard. So a switch, a call or another
//! copy can change anything in between, and a run that is killed leaves nothing to undo.

use std::collections::BTreeMap;
use std::sync::Arc;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Generation, Money, PAYOUT_UNIT, Payee, SLIPS_PER_TICKET, Voucher};

use super::before_slips::FoundPayout;
use super::slips::{Places, Reading, Slip};
use super::{EmptyClaim, Withdrawal};
use crate::lanes::{Filed, Job, Lane, Lanes, Millis, Plan, Scene, Status};

/// What the owner has asked for.
#[derive(Clone, Debug)]
pub struct Order {
    /// `None` for all.
    pub amount: Option<Money>,
    pub payee: Payee,
    /// The reference whose payout is to get `payee` as a further one.
    pub instead_of: Option<Payee>,
    pub since: Millis,
}

/// What a withdrawal does next.
#[derive(Clone, Debug)]
pub enum Action {
    /// Jobs or a wait.
    Work(Plan),
    /// Read every place of this reference, for [`Withdrawing::read`]. An error is never a free place.
    Read(Payee),
    /// Search for all deposits, and call [`Lanes::catch_up_with`].
    CatchUpWith(Slip),
    /// Search for all deposits, and call [`Lanes::catch_up_with_old_payouts`] and [`Withdrawing::sought_old_payouts`].
    CatchUpWithOldPayouts,
    /// Look up the slip's ticket, for [`Withdrawing::heard`].
    Ask(Slip, Generation, Filed),
    /// Look up the note that would give this payout the order's reference, for [`Withdrawing::noted`].
    AskForNote(TicketId, Generation, Filed),
    /// Ask how large a payout may be, for [`Withdrawing::offered`].
    AskForOffer,
    /// Call [`Lanes::assign`], and prove a payout of the ticket.
    Prove(Payout, Proof),
    Done(Voucher),
    Refuse(Refusal),
}

/// A ticket that is a payout, or is to be one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Payout {
    pub ticket: TicketId,
    pub amount: Money,
}

/// What the proof of a payout is sent for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// To file this slip in that place, for [`Withdrawing::filed`]. It spends nothing.
    ForSlip(Slip, usize),
    ForVoucher,
}

/// Why an order ends without a voucher. It has then made no payout.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// That reference's payout is of another amount.
    OtherAmount(Payee, Money),
    /// That reference's payout was redeemed, or is too old to prove.
    Closed(Payee),
    /// The reference of `instead_of` has no payout.
    NoPayout(Payee),
    /// The reference has another payout than that of `instead_of`.
    HasAnother,
    /// That reference has no place left, or names a payout that this copy cannot take for its own.
    UsedUp(Payee),
    /// One of the payouts of these amounts, which have no slips, may have the reference.
    Unclear(Vec<Money>),
    /// The provider pays out no more than this at a time.
    TooLarge(Money),
    /// The lanes that can be moved hold less than this.
    Short(Money),
    /// Some of the money cannot be moved just now.
    HeldUp,
}

/// What a look-up says of a ticket that a slip names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Unspent,
    PaidOut,
    Redeemed,
    /// It is no payout, and never will be one that is paid.
    Dead,
}

/// Whether a payout's claim on a ticket was made for a reference. Only the secret tells.
pub type IsFor = Arc<dyn Fn(TicketId, &EmptyClaim, &Payee) -> bool + Send + Sync>;

/// An order, and all that has been heard for it. None of this is saved.
#[derive(Clone)]
pub struct Withdrawing {
    pub order: Order,
    is_for: IsFor,
    own: Places,
    former: Option<Places>,
    fates: BTreeMap<TicketId, Fate>,
    notes: BTreeMap<TicketId, bool>,
    largest: Option<Money>,
    /// The ticket for which this run has last sent a slip.
    chosen: Option<TicketId>,
    has_sought_old_payouts: bool,
}

impl Withdrawing {
    pub fn new(order: Order, is_for: IsFor) -> Self {
        Self {
            own: Places::new(&order.payee),
            former: order.instead_of.as_ref().map(Places::new),
            order,
            is_for,
            fates: BTreeMap::new(),
            notes: BTreeMap::new(),
            largest: None,
            chosen: None,
            has_sought_old_payouts: false,
        }
    }

    pub fn next(&self, lanes: &Lanes, scene: &Scene) -> Action {
        Decision { run: self, lanes, scene }.make().unwrap_or_else(|first| *first)
    }

    /// The voucher that the order has already.
    pub fn saved(&self, lanes: &Lanes) -> Result<Option<Voucher>, Refusal> {
        let Order { payee, instead_of, .. } = &self.order;
        let Some(begun) = lanes.binding_withdrawal(payee) else { return Ok(None) };
        let former = instead_of.as_ref().and_then(|former| lanes.binding_withdrawal(former));
        if former.is_some_and(|former| former.ticket != begun.ticket) {
            return Err(Refusal::HasAnother);
        }
        self.check_amount(payee, begun.amount).map(|()| begun.voucher.clone())
    }

    /// Takes in a reading that began after the last thing that this run heard.
    pub fn read(&mut self, payee: &Payee, reading: Reading) {
        let all = [&mut self.own].into_iter().chain(&mut self.former);
        all.filter(|places| places.payee == *payee).for_each(|places| places.read(reading));
    }

    /// Takes in that `slip` was sent, and whether a gateway has said that it is filed.
    pub fn filed(&mut self, slip: Slip, is_filed: bool) {
        self.chosen = Some(slip.ticket);
        self.own.filed(is_filed.then_some(slip));
    }

    /// `scene` is from before the look-up, since the ticket may have been spent between that and any later one.
    pub fn heard(&mut self, slip: &Slip, fate: Fate, scene: &Scene) {
        let is_too_late = fate == Fate::Unspent && !slip.may_yet_pay(scene);
        self.fates.insert(slip.ticket, if is_too_late { Fate::Dead } else { fate });
    }

    pub fn noted(&mut self, ticket: TicketId, is_there: bool) {
        self.notes.insert(ticket, is_there);
    }

    pub fn sought_old_payouts(&mut self) {
        self.has_sought_old_payouts = true;
    }

    pub fn offered(&mut self, largest: Money) {
        self.largest = Some(largest);
    }

    fn check_amount(&self, payee: &Payee, amount: Money) -> Result<(), Refusal> {
        match self.order.amount.is_none_or(|asked| asked == amount) {
            true => Ok(()),
            false => Err(Refusal::OtherAmount(payee.clone(), amount)),
        }
    }
}

/// An answer, or what must be done before there is one.
type Flow<T> = Result<T, Box<Action>>;

impl From<Refusal> for Box<Action> {
    fn from(refusal: Refusal) -> Self {
        Action::Refuse(refusal).into()
    }
}

fn after(plan: impl Into<Plan>) -> Flow<()> {
    match plan.into() {
        Plan::Nothing => Ok(()),
        plan => Err(Action::Work(plan).into()),
    }
}

impl From<&Slip> for Payout {
    fn from(&Slip { ticket, amount, .. }: &Slip) -> Self {
        Self { ticket, amount }
    }
}

impl From<&Withdrawal> for Payout {
    fn from(&Withdrawal { ticket, amount, .. }: &Withdrawal) -> Self {
        Self { ticket, amount }
    }
}

impl From<FoundPayout> for Payout {
    fn from(FoundPayout { ticket, amount, .. }: FoundPayout) -> Self {
        Self { ticket, amount }
    }
}

/// The slips of a reference whose tickets are not dead, in the order of their places.
#[derive(Default)]
struct Survey {
    /// Those that this copy can spend.
    unspent: Vec<Slip>,
    /// Payouts, and tickets that only another copy can keep from becoming one.
    live: Vec<Slip>,
}

struct Decision<'a> {
    run: &'a Withdrawing,
    lanes: &'a Lanes,
    scene: &'a Scene,
}

impl<'a> Decision<'a> {
    fn make(&self) -> Flow<Action> {
        let Self { run, lanes, scene } = *self;
        let Order { payee, instead_of, .. } = &run.order;
        after(lanes.before_payout(scene))?;
        for known in [payee].into_iter().chain(instead_of).filter_map(|it| lanes.withdrawal(it)) {
            self.check(known.ticket)?;
        }
        if let Some(voucher) = run.saved(lanes)? {
            return Ok(Action::Done(voucher));
        }

        let survey = self.survey(&run.own)?;
        let former = run.former.as_ref().map(|former| self.former(former)).transpose()?;
        // Whoever made it had decided every earlier slip, and whoever filed later has seen its own.
        if let Some(first) = self.made_for(payee)? {
            if former.is_some_and(|former| former.ticket != first.ticket) {
                Err(Refusal::HasAnother)?;
            }
            return self.lane_of(first, payee).map(|_| Action::Prove(first, Proof::ForVoucher));
        }
        let payout = match former {
            Some(former) if survey.live.iter().all(|it| it.ticket == former.ticket) => former,
            Some(_) => Err(Refusal::HasAnother)?,
            None => match self.named_by(&survey, payee)? {
                Some(named) => named,
                None => self.unnamed(&survey)?,
            },
        };
        self.secure(payout, &survey).map(|proof| Action::Prove(payout, proof))
    }

    /// Makes `payout` the only one that the reference can have a voucher for.
    fn secure(&self, payout: Payout, survey: &Survey) -> Flow<Proof> {
        let (places, scene) = (&self.run.own, self.scene);
        let lane = self.lane_of(payout, &places.payee)?;
        let used_up = || Refusal::UsedUp(places.payee.clone());
        assert!(survey.live.iter().all(|it| it.ticket == payout.ticket), "a rival may be paid");
        if let Some(rival) = survey.unspent.iter().find(|it| it.ticket != payout.ticket) {
            let rival = self.lanes.holding(rival.ticket).expect("the survey has found it");
            let plan = match self.lanes.status(rival, scene) {
                Status::Idle | Status::Promised => rival.cancel(scene).ok_or_else(used_up)?.into(),
                Status::Open if rival.is_due_a_look(scene) => Job::Look { lane: rival.id() }.into(),
                _ => Plan::Wait,
            };
            return Err(Action::Work(plan).into());
        }
        let mut own =
            survey.live.iter().chain(survey.unspent.iter().filter(|it| it.is_fresh(scene)));
        match own.next() {
            Some(slip) if places.was_read_after(slip) => Ok(Proof::ForVoucher),
            Some(_) => Err(Action::Read(places.payee.clone()).into()),
            None => {
                let place = places.first_free().ok_or_else(used_up)?;
                Ok(Proof::ForSlip(Slip::of(lane, payout.amount, scene), place))
            }
        }
    }

    /// Reads a reference's slips, and finds out what became of each one's ticket.
    fn survey(&self, places: &Places) -> Flow<Survey> {
        let Self { run, lanes, scene } = *self;
        let slips = places.slips().ok_or_else(|| Action::Read(places.payee.clone()))?;
        if lanes.payouts.is_inherited && !run.has_sought_old_payouts {
            Err(Action::CatchUpWithOldPayouts)?;
        }
        if let Some(news) = slips.iter().find(|slip| !lanes.knows_of(slip)) {
            Err(Action::CatchUpWith(*news))?;
        }
        // Catching up passes over a lane with a call out, which may be the one that leads to a payout.
        after(if lanes.is_behind() { Plan::Wait } else { Plan::Nothing })?;
        let mut survey = Survey::default();
        for slip in slips {
            self.check(slip.ticket)?;
            match (lanes.holding(slip.ticket), run.fates.get(&slip.ticket)) {
                (Some(lane), _) if lane.is_paid_out() => survey.live.push(slip),
                (Some(lane), _) if lane.is_provable(scene) => survey.unspent.push(slip),
                (_, Some(Fate::Dead)) => {}
                (_, Some(_)) => survey.live.push(slip),
                (_, None) => {
                    Err(Action::Ask(slip, scene.schedule.of(slip.born), Filed::Since(slip.born)))?;
                }
            }
        }
        Ok(survey)
    }

    /// The payout whose own record names `payee`.
    fn made_for(&self, payee: &Payee) -> Flow<Option<Payout>> {
        let is_it = |found: &FoundPayout| {
            let is_first =
                |it: EmptyClaim| it.is_marked && (self.run.is_for)(found.ticket, &it, payee);
            found.claim.is_some_and(is_first) || found.paid_to.is_some_and(|paid| paid.is(payee))
        };
        let found = self.lanes.found_payouts().find(is_it);
        found.map(|found| self.check(found.ticket).map(|()| found.into())).transpose()
    }

    /// The payout that slips name for `payee`, though it was made for another reference.
    fn named_by(&self, survey: &Survey, payee: &Payee) -> Flow<Option<Payout>> {
        let Some(first) = survey.live.first() else { return Ok(None) };
        // A copy that has not seen a slip can pay out its ticket for another reference. A voucher for this
        // one would then compete with that one's.
        let is_meant = survey.live.iter().any(|slip| slip.is_further)
            || self.lanes.withdrawal(payee).is_some_and(|it| it.ticket == first.ticket);
        let is_alone = survey.live.iter().all(|slip| slip.ticket == first.ticket);
        let is_in_reach = self.lanes.is_paid_out(first.ticket)
            || self.run.fates.get(&first.ticket) == Some(&Fate::Redeemed);
        match is_meant && is_alone && is_in_reach {
            true => Ok(Some(first.into())),
            false => Err(Refusal::UsedUp(payee.clone()).into()),
        }
    }

    /// The payout that `instead_of` names.
    fn former(&self, places: &Places) -> Flow<Payout> {
        let payee = &places.payee;
        let payout = match self.lanes.binding_withdrawal(payee) {
            Some(known) => Some(known.into()),
            None => {
                let survey = self.survey(places)?;
                self.made_for(payee)?
                    .map_or_else(|| self.named_by(&survey, payee), |it| Ok(Some(it)))?
            }
        };
        let none = || Refusal::NoPayout(payee.clone());
        let payout = payout.ok_or_else(none)?;
        let lane = self.lane_of(payout, payee)?;
        if !lane.is_paid_out() {
            // Its spend has left, and a proof for the new reference must not be what makes the payout.
            let is_asked = lane.look.is_some_and(|look| look.at >= self.run.order.since);
            after(match is_asked {
                true if !lane.may_be_claimed() => Plan::Nothing,
                true if !lane.is_due_a_look(self.scene) => Plan::Wait,
                _ => Job::Look { lane: lane.id() }.into(),
            })?;
            Err(none())?;
        }
        Ok(payout)
    }

    /// The payout to go on with when no slip names one.
    fn unnamed(&self, survey: &Survey) -> Flow<Payout> {
        let Self { run, lanes, scene } = *self;
        let begun = lanes.binding_withdrawal(&run.order.payee);
        let is_spent = |it: &&Withdrawal| lanes.holding(it.ticket).is_none_or(Lane::is_paid_out);
        if let Some(made) = begun.filter(is_spent) {
            return Ok(made.into());
        }
        // Every copy takes the first, so that two do not cancel each other's tickets in turn.
        let has_a_slip_left = |slip: &&Slip| {
            let its = || survey.unspent.iter().filter(|it| it.ticket == slip.ticket);
            its().any(|it| it.is_fresh(scene)) || its().count() < SLIPS_PER_TICKET.into()
        };
        let slipped = survey.unspent.iter().filter(has_a_slip_left).map(Payout::from);
        let unslipped = lanes.withdrawal(&run.order.payee).map(Payout::from);
        let unslipped =
            unslipped.filter(|own| survey.unspent.iter().all(|it| it.ticket != own.ticket));
        if let Some(ready) = slipped.chain(unslipped).find(|it| self.can_go_on_with(*it)) {
            return Ok(ready);
        }
        self.without_a_slip()?.map_or_else(|| self.gathered(), Ok)
    }

    /// Whether an unspent ticket that was chosen for this reference is what the order asks for.
    fn can_go_on_with(&self, Payout { ticket, amount }: Payout) -> bool {
        let Self { run, lanes, scene } = *self;
        let is_begun =
            lanes.binding_withdrawal(&run.order.payee).is_some_and(|it| it.ticket == ticket);
        let is_all = || lanes.tied_up(scene) == 0 && amount >= lanes.most_payable(scene);
        let fits = match run.order.amount {
            Some(asked) => asked == amount,
            None => is_begun || run.chosen == Some(ticket) || is_all(),
        };
        let is_fit = |lane: &Lane| {
            lane.funds() == amount.nanos() && lane.is_provable(scene) && lane.hides_its_calls()
        };
        fits && lanes.holding(ticket).is_some_and(is_fit)
            && !lanes.is_bound_to_another(ticket, &run.order.payee)
    }

    /// The payout from before slips that is meant, if any is. It refuses where that is unclear.
    fn without_a_slip(&self) -> Flow<Option<Payout>> {
        let Self { run, lanes, scene } = *self;
        let old = Vec::from_iter(lanes.payouts_without_slips(scene));
        // One that has been redeemed since then says whom it paid.
        old.iter().try_for_each(|it| self.check(it.ticket))?;
        let fits = |it: &FoundPayout| run.order.amount.is_none_or(|asked| asked == it.amount);
        let (named, unnamed): (Vec<FoundPayout>, Vec<_>) = (old.iter())
            .filter(|it| it.is_unmarked() && fits(it))
            .partition(|it| lanes.payee_of(it.ticket).is_some());
        // A salt of 0.3.0 shows no reference, so the only such payout that lacks one is taken to be meant.
        if let [only] = unnamed[..] {
            return Ok(Some(only.into()));
        }
        // That release left no trace of a further reference either, and no state can know that it is no snapshot.
        let mut unclear = [unnamed, named].concat();
        for found @ FoundPayout { ticket, made_in, .. } in old {
            let ask =
                || Action::AskForNote(ticket, scene.schedule.of(made_in), Filed::Since(made_in));
            if unclear.is_empty() && *run.notes.get(&ticket).ok_or_else(ask)? {
                unclear.push(found);
            }
        }
        match unclear.is_empty() {
            true => Ok(None),
            false => Err(Refusal::Unclear(unclear.iter().map(|it| it.amount).collect()).into()),
        }
    }

    /// A lane that holds just the order's amount. No fee is paid for a payout that cannot be made.
    fn gathered(&self) -> Flow<Payout> {
        let Self { run, lanes, scene } = *self;
        let Order { amount, since, ref payee, .. } = run.order;
        run.own.first_free().ok_or_else(|| Refusal::UsedUp(payee.clone()))?;
        let largest = run.largest.ok_or(Action::AskForOffer)?;
        if amount.is_none() {
            after(lanes.gather_all(since, scene))?;
            if lanes.tied_up(scene) > 0 {
                Err(Refusal::HeldUp)?;
            }
        }
        let amount = amount.unwrap_or_else(|| lanes.most_payable(scene).max(PAYOUT_UNIT));
        if amount > largest {
            Err(Refusal::TooLarge(largest))?;
        }
        match lanes.plan_payout(amount, since, scene) {
            Plan::Pay { lane, .. } => Ok(Payout { ticket: lanes.lanes[&lane].ticket, amount }),
            Plan::Nothing => Err(Refusal::Short(amount).into()),
            plan => Err(Action::Work(plan).into()),
        }
    }

    /// The lane from which the `payout` of `payee` can be proved, once nobody else has it.
    fn lane_of(&self, payout: Payout, payee: &Payee) -> Flow<&'a Lane> {
        let lane = self.lanes.holding(payout.ticket).filter(|lane| lane.is_provable(self.scene));
        let lane = lane.ok_or_else(|| Refusal::Closed(payee.clone()))?;
        // A backup can reach a payout without the transfer that funded it.
        if lane.funds() != payout.amount.nanos() {
            Err(Refusal::UsedUp(payee.clone()))?;
        }
        self.run.check_amount(payee, payout.amount)?;
        let is_free =
            !self.scene.busy.contains_key(&lane.id()) && !self.lanes.is_held(lane, self.scene);
        after(if is_free { Plan::Nothing } else { Plan::Wait }).map(|()| lane)
    }

    /// Asks once in each run whether a payout has ended. Its voucher may be void.
    fn check(&self, ticket: TicketId) -> Flow<()> {
        after(self.lanes.check_payout(ticket, self.run.order.since, self.scene))
    }
}
