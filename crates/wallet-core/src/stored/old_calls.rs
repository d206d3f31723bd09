//! Reads what format 3 knew of calls whose repeats may come: the doubts in its state, and a file for
//! each call whose app was waiting at a proxy.

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Element, Money, Salt};
use quietmeter_wallet_import::Lanes;
use serde::Deserialize;

use crate::Millis;
use crate::once::{Asker, Input, Once, Roll, Spends, Visit};

/// All that format 3 kept of such calls.
pub struct OldCalls {
    pub saved: Saved,
    /// The text of each call's file.
    pub notes: Vec<String>,
}

/// The part of a state file that later formats lack.
#[derive(Deserialize)]
pub struct Saved {
    state: State,
}

#[derive(Deserialize)]
struct State {
    #[serde(default)]
    doubts: Vec<Doubt>,
}

#[derive(Deserialize)]
struct Doubt {
    digest: Element,
    ticket: TicketId,
    charge: Option<Money>,
    /// It stands for one of the files, and is void without that.
    #[serde(default)]
    needs_a_note: bool,
}

impl OldCalls {
    /// Format 3 named no salts, so a call is taken to have made every spend with its digest.
    pub fn upgrade(self, lanes: &Lanes, now: Millis) -> Once {
        let (mut once, mut roll, mut doubts) =
            (Once::default(), Roll::default(), self.saved.state.doubts);
        let mut tell = |input| once.handle(now, input);
        // A spend that is decided has left the lanes, so any salt will do for it.
        let spends_of = |&Doubt { digest, ticket, charge, .. }: &Doubt, may_repeat| {
            let salts = charge.map_or_else(|| lanes.salts_for(ticket, digest), |_| vec![Salt::MIN]);
            let decided = charge.map(|charge| Input::Decided(ticket, Some((Salt::MIN, charge))));
            (Spends { ticket, salts, may_repeat }, decided.unwrap_or(Input::Tick))
        };
        let mut taken = Vec::from_iter(doubts.iter().map(|doubt| doubt.ticket));
        for doubt @ Doubt { digest, .. } in doubts.extract_if(.., |it| !it.needs_a_note) {
            let (spends, decided) = spends_of(&doubt, true);
            tell(Input::Refused(Asker::of(digest, None), spends, Vec::new()));
            tell(decided);
        }
        for (likeness, digest, is_answered) in self.notes.iter().filter_map(|text| note(text)) {
            let doubt = |ticket, charge| Doubt { digest, ticket, charge, needs_a_note: true };
            let is_its =
                |it: &TicketId| !taken.contains(it) && !lanes.salts_for(*it, digest).is_empty();
            let doubt = match doubts.iter().position(|it| it.digest == digest) {
                // Neither its ticket nor its charge was kept.
                _ if is_answered => Some(doubt(TicketId::first(0, 0), Some(Money::ZERO))),
                Some(at) => Some(doubts.remove(at)),
                None => lanes.tickets().find(is_its).map(|ticket| doubt(ticket, None)),
            };
            let Some(doubt) = doubt else { continue };
            taken.push(doubt.ticket);
            // No roll has this name, so the proxy counts as gone.
            let visit = Visit { proxy: 0, number: roll.arrive(), has_heirs: true };
            let (spends, decided) = spends_of(&doubt, false);
            tell(Input::Spends(Asker::of(likeness, Some(visit)), spends, None));
            tell(decided);
        }
        once
    }
}

/// A file's likeness and digest, and whether that call's answer had begun.
fn note(text: &str) -> Option<(Element, Element, bool)> {
    let mut words = text.split(' ');
    Some((words.next()?.parse().ok()?, words.next()?.parse().ok()?, words.next().is_some()))
}
