//! Putting money into an allowance: a split sets a lane aside, and a page binds it (L2).

use quietmeter_credit::TicketId;
use quietmeter_protocol::Money;

use super::{ALLOWANCES, Allowance, AllowanceId, Begun, NotAllowed, OrderName, Tended};
use crate::purses::lanes::Place;
use crate::purses::note::{MOST, money};
use crate::purses::pace::Progress;
use crate::purses::pages::Listing;
use crate::purses::{Effect, Mark, Note, Purpose, Purses, Tick, limits};

/// The grant that this device is making.
#[derive(Clone, Copy, Debug)]
pub(super) struct Grant {
    pub ground: Ground,
    pub amount: u64,
    pub stage: Stage,
    /// What pages had bound when this device last knew that none binds its lane.
    pub granted: u64,
    closed_own: usize,
}

/// Why it is made.
#[derive(Clone, Copy, Debug)]
pub(super) enum Ground {
    /// The owner has ordered it, for a new allowance unless it is `to` one.
    Ordered { since: Tick, to: Option<AllowanceId>, name: Option<OrderName> },
    /// A recall has brought it back from this allowance (L7).
    Owed(AllowanceId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// Getting its amount into one common lane, and splitting that.
    Raising,
    /// It has this lane, until a page binds or frees that.
    SetAside(TicketId),
}

impl Grant {
    pub fn new(ground: Ground, amount: u64) -> Self {
        Self { ground, amount, stage: Stage::Raising, granted: 0, closed_own: 0 }
    }

    fn to(&self) -> Option<AllowanceId> {
        match self.ground {
            Ground::Ordered { to, .. } => to,
            Ground::Owed(number) => Some(number),
        }
    }

    /// When it was ordered, if it was.
    fn since(&self) -> Option<Tick> {
        if let Ground::Ordered { since, .. } = self.ground { Some(since) } else { None }
    }

    fn is_owed(&self) -> bool {
        self.since().is_none()
    }
}

/// Numbers begin again after a lifetime with no page, and an old holder must not have a new one's key.
fn key_of(first_grant: &Note) -> u64 {
    u64::from_le_bytes(first_grant.nullifier.0.as_bytes().as_chunks().0[0])
}

impl Allowance {
    fn has(&self, grant: TicketId) -> bool {
        self.last == grant || self.undelivered.iter().any(|it| it.ticket == grant)
    }
}

impl Purses {
    /// An allowance needs pages, a draw and a closing.
    pub(super) fn least_grant(&self) -> u64 {
        4 * limits::PAGES_KEPT * self.scene.page_cost(4 * limits::TIP_BYTES)
    }

    /// Whether holders are waiting for money that is theirs.
    pub(in crate::purses) fn has_a_grant_to_finish(&self) -> bool {
        self.book().open.values().any(|it| it.owed >= self.least_grant() || self.has_to_deliver(it))
    }

    pub(super) fn allow(
        &mut self,
        amount: Money,
        to: Option<AllowanceId>,
        since: Tick,
    ) -> Progress {
        self.go_on_from_begun(since);
        let tending = self.tend_common();
        match self.outcome_since(since) {
            // The delivery has found that an interrupted `take-back` had ended it.
            Some(Ok(number)) if !self.book().open.contains_key(&number) => {
                self.allowances.outcome = Some((since, Err(NotAllowed::Ended(number))));
                return Progress::Done;
            }
            Some(Ok(number)) => {
                let has_to_deliver = self.has_to_deliver(&self.book().open[&number]);
                // A change of key may have recalled the money, which is then granted again.
                return Progress::working_if(has_to_deliver || tending == Progress::Working);
            }
            Some(Err(_)) => return Progress::Done,
            None => {}
        }
        let ground = Ground::Ordered { since, to, name: self.allowances.repeats.name };
        let grant = self.allowances.grant.get_or_insert(Grant::new(ground, amount.nanos()));
        if grant.since() == Some(since)
            && let Some(outcome) = self.advance_grant(tending)
        {
            (self.allowances.grant, self.allowances.outcome) = (None, Some((since, outcome)));
            self.tick();
        }
        Progress::Working
    }

    pub(super) fn grant_what_is_owed(&mut self, crossing: Progress) -> Progress {
        let mut open = self.book().open.iter().filter(|it| !self.is_being_ended(*it.0));
        let owed = open.find(|it| it.1.owed >= self.least_grant());
        let owed = owed.map(|(number, it)| Grant::new(Ground::Owed(*number), it.owed));
        // What is owed is not free, so an order that has yet to split waits for it.
        let is_splitting = self.jobs.count(Purpose::Draw) > 0;
        let stays = |it: &Grant| {
            let may_go_on = owed.is_none() || it.stage != Stage::Raising || is_splitting;
            it.since().is_none_or(|since| may_go_on && self.has_a_wish_from(since))
        };
        self.allowances.grant = self.allowances.grant.filter(stays).or(owed);
        if !self.allowances.grant.is_some_and(|it| it.is_owed()) {
            return Progress::Done;
        }
        match self.advance_grant(crossing) {
            None if self.jobs.count(Purpose::Draw) > 0 && self.calls.waiting() == 0 => {
                Progress::Working
            }
            None if crossing == Progress::Blocked || self.calls.waiting() > 0 => Progress::Blocked,
            None => Progress::Working,
            Some(outcome) => {
                self.allowances.grant = None;
                // Another may be owed.
                let has_more = outcome != Err(NotAllowed::Short);
                self.is_stirred |= has_more;
                has_more.then(|| self.tick());
                Progress::Done
            }
        }
    }

    /// `None` while it goes on. The money that is on its way to the common purse is `moving`.
    fn advance_grant(&mut self, moving: Progress) -> Option<Result<AllowanceId, NotAllowed>> {
        let (mut grant, book) = (self.allowances.grant?, self.book());
        if let Stage::SetAside(ticket) = grant.stage
            && let Some((number, _)) = book.open.iter().find(|it| it.1.has(ticket))
        {
            return Some(Ok(*number));
        }
        if let Some(earlier) = self.named_like(&grant) {
            self.allowances.repeats.was_granted_before = earlier.is_ok();
            // The next page frees what it has set aside, once that split is back.
            return Some(earlier).filter(|_| self.jobs.count(Purpose::Draw) == 0);
        }
        if let Stage::SetAside(ticket) = grant.stage {
            if book.set_aside.iter().any(|it| it.ticket == ticket) {
                self.allowances.grant = Some(Grant { granted: book.granted, ..grant });
                let is_paid = self.is_filing_common() || self.payer(0) != Err(None);
                return (!is_paid).then_some(Err(NotAllowed::Short));
            }
            // Another's page has freed it, unless this device's own was filed and has been overtaken since.
            if book.granted != grant.granted && self.lanes.head_of(ticket, Place::Common).is_none()
            {
                return Some(Err(NotAllowed::InDoubt));
            }
        }
        (grant.stage, grant.granted) = (Stage::Raising, book.granted);
        if let Some((number, ticket)) =
            self.untold_like(&grant).filter(|_| self.jobs.count(Purpose::Draw) == 0)
        {
            self.allowances.grant = Some(grant);
            return self.is_left_untold(ticket).then_some(Ok(number));
        }
        match grant.to().map(|number| (number, book.open.get(&number))) {
            None if book.open.len() >= ALLOWANCES => return Some(Err(NotAllowed::TooMany)),
            Some((number, None)) => return Some(Err(NotAllowed::Unknown(number))),
            Some((number, Some(it))) if grant.is_owed() && it.owed < grant.amount => {
                return Some(Ok(number));
            }
            Some((number, Some(it))) if it.is_altered && !grant.is_owed() => {
                return Some(Err(NotAllowed::Altered(number)));
            }
            _ if grant.amount < self.least_grant().max(1) => {
                return Some(Err(NotAllowed::TooSmall(money(self.least_grant().clamp(1, MOST)))));
            }
            _ => {}
        }
        let must_wait = moving == Progress::Working
            || moving == Progress::Blocked && self.awaits_old_money(&grant)
            || self.jobs.count(Purpose::Draw) > 0
            || !book.set_aside.is_empty();
        let is_short = !must_wait && !self.split_for(&mut grant);
        self.allowances.grant = Some(grant);
        is_short.then_some(Err(NotAllowed::Short))
    }

    /// Whether a grant needs more than has crossed, or is for an allowance that has yet to be recalled.
    fn awaits_old_money(&self, grant: &Grant) -> bool {
        let born = grant.to().and_then(|number| self.book().open.get(&number)?.born);
        self.has_old_money()
            && (self.in_common() < grant.amount.saturating_add(self.kept_beside_a_grant())
                || born.is_some_and(|it| !self.scene.is_current(it)))
    }

    fn kept_beside_a_grant(&self) -> u64 {
        self.scene.cost(1) + 2 * self.kept_in_common()
    }

    /// Takes a step towards the split. False if there is too little money.
    fn split_for(&mut self, grant: &mut Grant) -> bool {
        let kept = self.kept_beside_a_grant();
        if grant.amount > MOST / 2 {
            return false;
        }
        if self.in_common() < grant.amount + kept {
            let held = self.held.len();
            // Calls would draw again whatever it closed.
            if self.calls.waiting() > 0
                || grant.closed_own <= limits::OWN_CLOSINGS
                    && self.close_for(grant.amount + kept) != Progress::Done
            {
                grant.closed_own += usize::from(self.held.len() < held);
                return true;
            }
            // The fees of a crossing may have come out of what is owed.
            let most = self.in_common().saturating_sub(kept);
            if !grant.is_owed() || most < self.least_grant().max(1) {
                return false;
            }
            grant.amount = most;
        }
        let lane = self.drawable().find(|it| it.value() >= grant.amount + kept);
        match lane.map(|it| it.key) {
            Some(key) => {
                self.split(key, Purpose::Draw, (1, grant.amount), Mark::Grant);
                true
            }
            None => self.merge_common() == Progress::Working,
        }
    }

    /// For each split with [`Mark::Grant`] that is followed. This device `has_won` it just now, or not.
    pub(in crate::purses) fn was_set_aside(&mut self, note: &Note, has_won: bool) {
        self.edit_book().set_aside.push(note.clone());
        let grant = self.allowances.grant.as_mut().filter(|it| it.amount == note.amount.nanos());
        let Some(grant) = grant.filter(|it| has_won && it.stage == Stage::Raising) else { return };
        grant.stage = Stage::SetAside(note.ticket);
        if let Ground::Ordered { to, .. } = grant.ground {
            let open = to.and_then(|number| self.book().open.get(&number));
            let (key, ticket) = (open.map_or(key_of(note), |it| it.key), note.ticket);
            let begun = Begun { amount: note.amount, to, key, ticket, is_concluding: false };
            self.effects.push(Effect::Granting(begun));
        }
    }

    /// The grant that the next page can bind, with its lane.
    pub(super) fn binding(&self) -> Option<(Grant, Note)> {
        let (grant, book) = (self.allowances.grant?, self.book());
        let note = book.set_aside.iter().find(|it| grant.stage == Stage::SetAside(it.ticket))?;
        let generation = self.scene.schedule.of(note.born);
        let fits = |it: &Allowance| {
            it.born.map_or(it.generation <= generation, |born| {
                self.scene.schedule.of(born) == generation
            }) && (!grant.is_owed() || it.owed >= grant.amount)
        };
        let may_bind = grant
            .to()
            .map_or(book.open.len() < ALLOWANCES, |it| book.open.get(&it).is_some_and(fits));
        (may_bind && self.scene.is_current(note.born) && self.named_like(&grant).is_none())
            .then(|| (grant, note.clone()))
    }

    pub(super) fn bind_grant(&self, listing: &mut Listing, grant: &Grant, note: &Note) {
        let book = &mut listing.allowances;
        assert_eq!(grant.amount, note.amount.nanos(), "a holder gets what was ordered");
        book.set_aside.retain(|it| it != note);
        book.granted += grant.amount;
        book.last += u32::from(grant.to().is_none());
        let number = grant.to().unwrap_or(book.last);
        let allowance = book.open.entry(number).or_insert(Allowance {
            key: key_of(note),
            allowed: 0,
            left: 0,
            last: note.ticket,
            undelivered: Vec::new(),
            born: None,
            generation: 0,
            owed: 0,
            tended: Tended::new(note.born, &self.scene),
            is_altered: false,
            lagging: <_>::default(),
        });
        match grant.ground {
            Ground::Ordered { .. } => allowance.allowed += grant.amount,
            // The owner's calls may have used some. That stays owed, unless it is too little to grant.
            Ground::Owed(_) if allowance.owed >= grant.amount + self.least_grant() => {
                allowance.owed -= grant.amount
            }
            Ground::Owed(_) => allowance.owed = 0,
        }
        (allowance.last, allowance.born) = (note.ticket, Some(note.born));
        allowance.left += grant.amount;
        allowance.undelivered.push(note.clone());
        match grant.ground {
            Ground::Ordered { name: Some(name), .. } => {
                self.keep_name(listing, name, number, note.amount)
            }
            Ground::Ordered { .. } => {
                listing.references.extend([self.reference_to(allowance.key, note)])
            }
            Ground::Owed(_) => {}
        }
    }
}
