//! Filing the next common page: what it takes in, who pays for it, and what follows (F2).

use std::cmp::Reverse;
use std::collections::BTreeSet;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, FilingOutcome, Money};
use rand::RngExt;

use super::allowances::Changes;
use super::closure::Pace;
use super::jobs::Cause;
use super::lanes::{Lane, Place, keys};
use super::note::{MOST, Tip, lane_of};
use super::pace::{Backoff, Progress};
use super::pages::{Gate, Listed, Listing, Reference, Sheet, TEXT_BYTES, leaf_bytes};
use super::repair::Sign;
use super::search::Subject;
use super::spend::Filing;
use super::{Key, Mark, PageId, Paper, Purpose, PurseId, Purses, Totals, limits};

/// What a common page changes.
#[derive(Clone, Debug, Default)]
pub(super) struct Amendment {
    /// 0 for a page that amends nothing, such as a signpost.
    lineage: u64,
    /// The spends that had been followed by then.
    spends: u32,
    /// A lane that it takes in pays for it.
    is_paid_by_a_new_lane: bool,
    deposits: Vec<(TicketId, Money)>,
    /// Each purse that it strikes out, with the rest that takes its place.
    closed: Vec<(PurseId, Option<Listed>)>,
    /// The keys of the closings that go on with their rests.
    going_on: Vec<Key>,
    /// What is left in the purses that have no rest.
    dust: u64,
    /// The lanes that those bring, with where they are.
    lanes: Vec<(Place, Tip)>,
    /// Gates, each with the lane that gets it.
    gifts: Vec<(TicketId, TicketId)>,
    /// The one of them that is to leave room.
    ajar: Option<TicketId>,
    spare_rooms: Vec<TicketId>,
    binding: Option<([u8; 16], Reference)>,
    allowances: Changes,
    /// The most money that may have to pass the gates of its deposits.
    needs_gates: u64,
    /// It is filed even if it changes nothing, since the last page is old.
    is_a_renewal: bool,
}

impl Amendment {
    pub fn renewal() -> Self {
        Self { is_a_renewal: true, ..Self::default() }
    }

    pub fn giving(gifts: Vec<(TicketId, TicketId)>, ajar: Option<TicketId>) -> Self {
        Self { gifts, ajar, ..Self::default() }
    }

    pub fn binding(name: [u8; 16], reference: Reference) -> Self {
        Self { binding: Some((name, reference)), ..Self::default() }
    }

    fn is_empty(&self) -> bool {
        self.closed.is_empty()
            && self.deposits.is_empty()
            && self.gifts.is_empty()
            && self.binding.is_none()
            && self.allowances.is_empty()
    }
}

impl Purses {
    /// About what the next common page costs.
    pub(super) fn common_page_cost(&self) -> u64 {
        let (listing, lanes) = (&self.common.listing, self.lanes.sum(Place::Common).lanes + 2);
        self.scene.page_cost(
            lanes * limits::TIP_BYTES
                + 80 * listing.purses.len()
                + 12 * listing.gates.len()
                + self.common.repair.bytes()
                + listing.bytes(),
        ) + self.overflow_cost()
    }

    pub(super) fn kept_in_common(&self) -> u64 {
        limits::PAGES_KEPT * self.common_page_cost()
    }

    /// Moves on all the money that is on its way to the common purse, or to this generation.
    pub(super) fn tend_common(&mut self) -> Progress {
        let moving = Progress::of([self.advance_closings(), self.reclaim()]);
        let turning = match self.make_up() {
            Progress::Done => Progress::of([self.enter(), self.tidy_common(), self.cross(moving)]),
            making_up => making_up,
        };
        let moving = moving.max(turning);
        let moving = moving.max(self.tend_allowances(moving));
        // Closings that end together share a page.
        let has_closed = self.closings.values().any(|it| it.is_finished())
            && !self.closings.values().any(|it| it.pace == Pace::UnderWay);
        // A page would be out of date at once, so it waits until the spends have cost as much as it does.
        let is_early = turning == Progress::Working
            && u64::from(self.common.spends) * self.scene.cost(0) < self.common_page_cost();
        let is_due = self.common.spends >= limits::COMMON_SPENDS
            && !is_early
            && self.calls.waiting() == 0
            && self.is_caught_up();
        match has_closed || is_due || self.are_arrivals_worth_a_page(turning) {
            true => moving.max(self.file_common(Amendment::default()).unwrap_or(Progress::Done)),
            false => moving.max(Progress::working_if(self.is_filing_common())),
        }
    }

    /// Those that do not fit wait while the common lanes are `turning`, which makes room for many at once.
    fn are_arrivals_worth_a_page(&self, turning: Progress) -> bool {
        let (fitting, are_all) = self.fitting_arrivals(self.sheet_bytes());
        let sum: u64 =
            fitting.iter().map(|it| self.lanes.sum(Place::Arriving(it.0, it.1)).value).sum();
        let least = match self.renewing_since() {
            Some(_) => self.scene.merge_cost(),
            None => self.common_page_cost(),
        };
        sum > least && (are_all || turning != Progress::Working)
    }

    /// The most that the next page takes before it is amended, but for drawn purses.
    pub(super) fn sheet_bytes(&self) -> usize {
        self.lanes.sum(Place::Common).lanes * limits::TIP_BYTES + self.common.listing.bytes()
    }

    /// The arrivals that a page of so many `bytes` has room for, and whether those are all.
    fn fitting_arrivals(&self, mut bytes: usize) -> (Vec<(TicketId, Money)>, bool) {
        let lanes = |it: &(TicketId, Money)| self.lanes.at(Place::Arriving(it.0, it.1));
        let mut arrivals = self.arrivals();
        arrivals.retain(|it| lanes(it).all(|it| self.may_be_listed(it)));
        // A crossing waits for what comes from an allowance.
        arrivals.sort_by_key(|it| (it.0.index() == 0, Reverse(it.1)));
        let (all, listed) = (arrivals.len(), self.common.listing.leaves.len());
        let payers = arrivals.iter().flat_map(lanes).chain(self.lanes.at(Place::Common));
        let (richest, mut leaves) = (payers.map(Lane::value).max().unwrap_or(0), listed);
        arrivals.retain(|it| {
            let more = lanes(it).count() * limits::TIP_BYTES + leaf_bytes(it.0, it.1);
            let fits = match it.0.index() {
                0 => bytes + more <= limits::DEPOSIT_BYTES,
                _ => bytes + more <= limits::SHEET_BYTES,
            };
            // One lane pays for the page, so small deposits enter a few at a time.
            let fits = fits && (leaves == listed || self.scene.page_cost(bytes + more) <= richest);
            if fits {
                (bytes, leaves) = (bytes + more, leaves + 1);
            }
            fits
        });
        let are_all = arrivals.len() == all;
        (arrivals, are_all)
    }

    /// Merges the common lanes, each of which makes every page larger. Waiting calls put that off.
    fn tidy_common(&mut self) -> Progress {
        let most = if self.calls.waiting() == 0 { limits::COMMON_LANES } else { limits::CROWD };
        if self.lanes.sum(Place::Common).lanes <= most {
            return Progress::Done;
        }
        let schedule = self.scene.schedule.clone();
        let generation = |lane: &Lane| schedule.of(lane.born());
        for it in BTreeSet::from_iter(self.lanes.at(Place::Common).map(generation)) {
            self.merge_all(Place::Common, |lane| generation(lane) == it);
        }
        let mut merges = self.jobs.built_ins().filter(|it| it.1.purpose == Purpose::Merge);
        Progress::working_if(merges.any(|it| self.lanes[it.0].place == Place::Common))
    }

    fn may_be_listed(&self, lane: &Lane) -> bool {
        self.scene.is_alive(lane.born()) && !lane.needs_entering() && !self.is_unfunded(lane)
    }

    /// Spends the entries that pay for no page. They take nothing else with them.
    fn enter(&mut self) -> Progress {
        let arriving =
            self.arrivals().into_iter().map(|(deposit, leaf)| Place::Arriving(deposit, leaf));
        let lanes = arriving.chain([Place::Common]).flat_map(|place| self.lanes.at(place));
        let entries = lanes.filter(|it| {
            (it.needs_entering() || it.place == Place::Common && it.tip.is_entry())
                && self.scene.is_worth_moving(&it.tip)
                && !self.is_unfunded(it)
        });
        let mut progress = Progress::Done;
        for key in keys(entries) {
            let value = self.lanes[key].value();
            if self.lanes[key].is_free(&self.scene) {
                match (value.div_ceil(MOST) as usize).next_power_of_two() {
                    1 => {
                        let room = self.room_to_leave(key);
                        self.built_in(key, Purpose::Enter, room)
                    }
                    count => {
                        let count = count.min(limits::SPLIT_LANES);
                        let each = ((value - self.scene.cost(count)) / count as u64).min(MOST);
                        self.split(key, Purpose::Enter, (count, each), Mark::SamePurse)
                    }
                };
            }
            progress = progress.max(self.progress_of(&self.lanes[key]));
        }
        progress
    }

    fn amend(&self, listing: &mut Listing, amendment: &Amendment) {
        listing.dust += amendment.dust;
        self.amend_allowances(listing, &amendment.allowances);
        listing.leaves.extend(amendment.deposits.iter().copied());
        for (purse, rest) in &amendment.closed {
            match rest {
                Some(rest) => listing.purses.insert(*purse, rest.clone()),
                None => listing.purses.remove(purse),
            };
        }
        for (gate, lane) in &amendment.gifts {
            listing.gates.entry(*gate).or_insert(Gate::GivenTo(*lane));
        }
        amendment.ajar.iter().for_each(|gate| _ = listing.rooms.entry(*gate).or_default());
        amendment.spare_rooms.iter().for_each(|it| listing.forget_room(*it));
        // Its payout may have ended while the page was on its way, and then so has the binding.
        let binding = amendment.binding.filter(|it| {
            listing.payouts.contains_key(&it.1.payout)
                || listing.references.values().any(|other| other.payout == it.1.payout)
        });
        if let Some((name, reference)) = binding {
            let closed_in =
                (!listing.payouts.contains_key(&reference.payout)).then_some(self.scene.epoch);
            listing.references.entry(name).or_insert(Reference { closed_in, ..reference });
        }
        listing.references.retain(|_, it| it.closed_in.is_none_or(|it| self.scene.is_alive(it)));
        let closed =
            listing.references.iter().filter_map(|(name, it)| Some((it.closed_in?, *name)));
        if let Some((_, oldest)) =
            closed.min().filter(|_| listing.references.len() > limits::REFERENCES)
        {
            listing.references.remove(&oldest);
        }
        listing.gates.retain(|gate, _| !self.scene.is_beyond_recall(gate.opened()));
        self.drop_leaves(listing, amendment.needs_gates);
    }

    /// An expired deposit matters only for its gates, of which the largest do most. Enough stay to pass `needed`.
    fn drop_leaves(&self, listing: &mut Listing, needed: u64) {
        let width =
            |it: TicketId, leaf: Money| if it.index() == 0 { leaf.nanos().min(MOST) } else { 0 };
        let all = listing.leaves.iter().map(|(it, leaf)| (width(*it, *leaf), *it));
        let mut spare = all.clone().map(|it| it.0).sum::<u64>().saturating_sub(needed);
        let mut expired =
            Vec::from_iter(all.filter(|it| self.scene.is_beyond_recall(it.1.opened())));
        expired.sort();
        for (width, leaf) in expired {
            if listing.leaves.len() <= limits::LEAVES || width > spare {
                break;
            }
            spare -= width;
            listing.leaves.remove(&leaf);
            listing.gates.retain(|gate, _| leaf.index() > 0 || gate.lane() != leaf.lane());
            listing.whole_from = listing.whole_from.max(leaf.opened() + 1);
        }
    }

    /// All that the next page could take in. It leaves out what would overfill it.
    fn amendment(&mut self, number: u64) -> Amendment {
        let lineage =
            self.common.last.map_or_else(|| self.random.random::<u64>().max(1), |it| it.0);
        let Totals { balance, pending, allowed, .. } = self.totals();
        let payouts = self.common.listing.payouts.values().map(|it| it.note.amount.nanos());
        let needs_gates = match self.remainder() {
            Some(_) => u64::MAX,
            None => balance + pending + allowed + payouts.sum::<u64>(),
        };
        let mut amendment =
            Amendment { lineage, spends: self.common.spends, needs_gates, ..Amendment::default() };
        let purses = &self.common.listing.purses;
        let (mut bytes, mut closed) = (self.sheet_bytes(), Vec::new());
        for (purse, _) in self.closings.iter().filter(|(_, it)| it.is_finished()) {
            let rest = self.rest_of(*purse, number);
            let lanes = self.lanes.sum(Place::Returning(*purse)).lanes
                + rest.as_ref().map_or(0, Listed::lanes);
            let freed = purses.get(purse).map_or(0, Listed::lanes);
            // An earlier build may have moved each lane of a full purse by itself. Those are merged once they are listed.
            let most = match rest {
                None if closed.is_empty() => {
                    TEXT_BYTES.saturating_sub(80 * purses.len() + self.common.repair.bytes())
                }
                _ => 0,
            };
            if bytes + lanes * limits::TIP_BYTES
                <= most.max(limits::SHEET_BYTES) + freed * limits::TIP_BYTES
            {
                bytes += lanes * limits::TIP_BYTES;
                closed.push((*purse, rest));
            }
        }
        let deposits = self.fitting_arrivals(bytes).0;
        let returning = closed.iter().map(|it| Place::Returning(it.0));
        for place in returning.chain(deposits.iter().map(|it| Place::Arriving(it.0, it.1))) {
            amendment.lanes.extend(self.lanes.at(place).map(|it| (place, it.tip.clone())));
        }
        let kept = closed.iter().filter(|it| it.1.is_some() && self.keeps_its_rest(it.0));
        let going_on = kept.map(|it| self.closings[&it.0].key).collect();
        let whole = closed.iter().filter(|it| it.1.is_none());
        let dust = whole.map(|it| self.lanes.sum(Place::Closing(it.0)).value).sum();
        let allowances = self.changes_to_allowances(&deposits);
        amendment.lanes.extend(allowances.freed.iter().map(|it| (Place::Loose, it.clone().into())));
        let spare_rooms = self.spare_rooms();
        Amendment { deposits, closed, going_on, dust, allowances, spare_rooms, ..amendment }
    }

    /// Files the next page, with these gifts of gates or this binding. `None` if no lane can pay for it, or it would
    /// change nothing that it was wanted for.
    pub(super) fn file_common(
        &mut self,
        Amendment { gifts, ajar, binding, is_a_renewal, .. }: Amendment,
    ) -> Option<Progress> {
        if !self.can_go_on() && !self.common.is_behind && !planted!(self, FilesWithoutAFloor) {
            self.fall_behind();
        }
        let is_reading = self.common.is_behind || self.searches.contains_key(&Subject::Common);
        if is_reading || self.is_filing_common() || !self.is_over(self.common.live.pause) {
            return Some(Progress::Working);
        }
        let (floor, epoch) = (self.common.floor?, self.scene.epoch);
        if epoch < floor {
            return Some(Progress::Blocked);
        }
        let number = self.common.last.map_or(0, |(_, number)| number + 1);
        let amendment = Amendment { gifts, ajar, binding, ..self.amendment(number) };
        if amendment.is_empty()
            && self.common.spends < limits::COMMON_SPENDS
            && !is_a_renewal
            && !self.has_to_end()
        {
            return None;
        }
        let (lineage, mut listing) = (amendment.lineage, self.common.listing.clone());
        self.amend(&mut listing, &amendment);
        let mut tips = self.lanes.tips_at(Place::Common);
        tips.extend(amendment.lanes.iter().map(|(_, tip)| tip.clone()));
        let oldest = self.oldest_of(&tips);
        let annex = self.annex_for(&listing);
        let sheet = Sheet { lineage, number, epoch, tips, listing, annex, overflow: Vec::new() };
        let text = match self.after_overflow(sheet.into_pages(epoch)) {
            Ok(text) => text,
            Err(progress) => return progress,
        };
        if text.len() > TEXT_BYTES {
            self.fail(Cause::Lasting, true);
            return None;
        }
        let id = if number == 0 { PageId::FIRST } else { PageId::Common { lineage, number } };
        let payer = match self.payer(self.scene.page_cost(text.len())) {
            Ok(payer) => payer,
            Err(progress) => return progress,
        };
        let is_paid_by_a_new_lane =
            !matches!(self.lanes[payer].place, Place::Common | Place::Held(_));
        let amendment = Amendment { is_paid_by_a_new_lane, ..amendment };
        self.file(payer, Paper { id, floor, text }, oldest, amendment);
        Some(Progress::Working)
    }

    /// The lane to pay for a common page or a signpost, or else how soon there will be one. A deposit comes
    /// first, which saves a spend. A head comes last.
    pub(super) fn payer(&self, cost: u64) -> Result<Key, Option<Progress>> {
        let rank = |lane: &Lane| match lane.place {
            Place::Arriving(..) => Some(3),
            Place::Returning(_) => Some(2),
            Place::Common => Some(1),
            Place::Held(_) => lane.is_head().then_some(0),
            Place::Closing(_) | Place::Payout | Place::Loose | Place::Stray => None,
        };
        let able = self.lanes.iter().filter(|it| it.value() >= cost && self.may_be_listed(it));
        let able = able.filter(|it| !self.would_waste_a_gate(it, cost));
        let able = Vec::from_iter(able.filter_map(|it| Some((rank(it)?, it.value(), it.key))));
        let free = able.iter().filter(|it| self.lanes[it.2].is_free(&self.scene)).max();
        free.map(|it| it.2)
            .ok_or_else(|| able.iter().map(|it| self.progress_of(&self.lanes[it.2])).max())
    }

    /// For when the spend of a filing was accepted under `epoch`, or may have been.
    pub(super) fn end_filing(&mut self, filing: Filing, epoch: Epoch) {
        let (now, outcome) = (self.now, filing.outcome.unwrap_or(FilingOutcome::Unknown));
        if let PageId::Purse { purse, period, count } = filing.paper.id {
            return self.purse_page_ended(purse, (period, count), filing.oldest, outcome);
        }
        match outcome {
            FilingOutcome::Unknown => self.common.live.pause.fail(now),
            _ => self.common.live.pause = Backoff::default(),
        }
        if filing.outcome == Some(FilingOutcome::Unknown) {
            self.fail(Cause::Passing, filing.paper.id.is_common());
        }
        if outcome != FilingOutcome::Taken {
            self.may_have_filed(&filing.amendment.allowances, &filing.amendment.deposits);
        }
        match (filing.paper.id, outcome) {
            (PageId::Signpost { period }, FilingOutcome::Filed | FilingOutcome::Taken) => {
                self.saw_signpost(period);
            }
            (id @ PageId::Overflow { .. }, FilingOutcome::Filed | FilingOutcome::Taken) => {
                self.common.live.overflow.insert(id);
            }
            // It is a copy, in a forgotten page's place.
            (PageId::Common { .. }, _) if filing.amendment.lineage == 0 => {}
            (PageId::Common { number, .. }, FilingOutcome::Filed) => {
                self.page_filed(number, epoch, filing);
            }
            (PageId::Common { number, .. }, _) if planted!(self, TakesAnyPageForFiled) => {
                self.page_filed(number, epoch, filing);
            }
            (PageId::Common { .. }, _) => self.fall_behind(),
            _ => {}
        }
    }

    pub(super) fn saw_signpost(&mut self, period: u32) {
        self.edit_common().signposted = self.common.signposted.max(Some(period));
    }

    /// A search reads it beside the signposts, so it is one if its `oldest` note is of its own period.
    pub(super) fn saw_page_0(&mut self, epoch: Epoch, oldest: Epoch) {
        let period = self.scene.period_of(epoch);
        if oldest >= period * self.scene.period_length() {
            self.saw_signpost(period);
        }
    }

    fn page_filed(&mut self, number: u64, epoch: Epoch, Filing { amendment, oldest, .. }: Filing) {
        let mut listing = std::mem::take(&mut self.common.listing);
        self.amend(&mut listing, &amendment);
        let common = self.edit_common();
        (common.last, common.floor) = (Some((amendment.lineage, number)), Some(epoch));
        // As those count who read the page, so that the counts of two slots say which is further on.
        let spends = common.spends.saturating_sub(amendment.spends)
            + u32::from(amendment.is_paid_by_a_new_lane);
        (common.listing, common.spends, common.paged_oldest) = (listing, spends, oldest);
        self.mind(Sign::Paged(Place::Common));
        if number == 0 {
            self.saw_page_0(epoch, oldest);
        }
        for (place, tip) in amendment.lanes {
            let is_it = |lane: &&Lane| {
                matches!(place, Place::Arriving(..))
                    || lane_of(lane.ticket()) == lane_of(tip.ticket())
            };
            for key in keys(self.lanes.at(place).filter(is_it)) {
                self.lanes.move_to(key, Place::Common);
            }
            // Another closer of its purse may have paid for a page from it.
            let is_shared = matches!(place, Place::Returning(it) if self.closings.get(&it).is_some_and(|it| !it.is_own()));
            self.lanes.find(tip.ticket()).filter(|_| is_shared).inspect(|key| self.doubt(*key));
            // Its closing may have been given up meanwhile.
            if self.lanes.head_of(lane_of(tip.ticket()), Place::Common).is_none()
                && !matches!(place, Place::Arriving(..))
            {
                self.put(Place::Common, tip, false);
            }
        }
        amendment.closed.iter().for_each(|it| self.struck_out(it.0, &amendment.going_on));
    }
}

impl Lane {
    /// Whether its ticket cannot pay for a page: a gate takes another route, and a lane holds only so much.
    fn needs_entering(&self) -> bool {
        self.tip.funds.crosses() || self.value() > MOST
    }
}
