//! What a visitor refuses to take in. A holder writes an allowance's pages and memos, and may be hostile (L6).

use quietmeter_protocol::Epoch;

use super::errands::TAKEN;
use crate::purses::encoding::decode;
use crate::purses::note::{MOST, Tip};
use crate::purses::pages::{Listed, Sheet, Start, Text};
use crate::purses::{Lead, Mark, Notes, Purses, limits};

/// Whether an honest holder could have filed this page in `epoch`.
pub(super) fn is_a_fit_page(epoch: Epoch, text: &[u8]) -> bool {
    // Gateways take spends of the epoch before, whose wallet may have met a note of this one.
    let latest = epoch.saturating_add(1);
    match decode::<Text>(text) {
        Ok(Text::Purse(tips)) => are_fit(&tips, latest),
        Ok(Text::Common(sheet)) => is_a_fit_sheet(&sheet, latest),
        // An allowance's pages keep the version that its owner began them in.
        Err(_) => text.is_empty(),
    }
}

fn is_a_fit_sheet(Sheet { number, epoch, tips, listing, .. }: &Sheet, latest: Epoch) -> bool {
    let is_a_fit_purse = |it: &Listed| {
        it.born.max(it.fresh) <= latest
            && it.most <= MOST
            && if let Start::Rest(_, tips) = &it.start { are_fit(tips, latest) } else { true }
    };
    let book = &listing.allowances;
    *number < u32::MAX.into()
        && *epoch <= latest
        && listing.dust <= MOST
        && are_fit(tips, latest)
        && listing.purses.iter().all(|(id, it)| id.opened() == it.born && is_a_fit_purse(it))
        && listing
            .leaves
            .iter()
            .all(|(it, amount)| it.index() > 0 && it.opened() <= latest && amount.nanos() <= MOST)
        && (listing.gates.is_empty() && listing.payouts.is_empty() && listing.references.is_empty())
        && (book.open.is_empty() && book.set_aside.is_empty() && book.taken.len() <= TAKEN)
        && are_fit(&Vec::from_iter(book.taken.iter().cloned().map(Tip::from)), latest)
}

/// An entry is the owner's own money, which only its secret can spend.
fn are_fit(tips: &[Tip], latest: Epoch) -> bool {
    let is_fit = |it: &Tip| !it.is_entry() && it.born() <= latest && it.value() <= MOST;
    tips.len() <= 2 * limits::PURSE_LANES && tips.iter().all(is_fit)
}

/// Whether an honest holder could have made the spend that gave these.
pub(super) fn are_fit_notes(notes: &Notes) -> bool {
    let is_fit = |mark| matches!(mark, Mark::SamePurse | Mark::NewPurse | Mark::Common);
    notes.lead.is_none_or(|lead| if let Lead::Mark(mark) = lead { is_fit(mark) } else { true })
        && notes.lanes.iter().all(|it| it.ticket.opened() == it.born)
}

/// Whether no lane is too large, and no merges wait for each other in a ring.
pub(super) fn are_fit_lanes(purses: &Purses) -> bool {
    let lanes = &purses.lanes;
    lanes.iter().all(|lane| {
        let sources =
            std::iter::successors(Some(lane.key), |key| lanes.find(lanes[*key].tip.hold?.ticket));
        lane.value() <= MOST && sources.take(limits::PURSE_LANES).count() < limits::PURSE_LANES
    })
}
