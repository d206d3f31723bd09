//! Reads what format 3 knew of calls whose repeats may come: the doubts in its state, and a file for
//! each call whose app was waiting at a proxy.

use std::fs;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Element, Money, Salt};
use serde::Deserialize;

use super::files::Files;
use crate::clock::now;
use crate::core::lanes::Lanes;
use crate::core::once::{Asker, Input, Once, Roll, Spends, Visit};

const PREFIX: &str = "call-";

/// The part of a state file that later formats lack.
#[derive(Deserialize)]
pub(super) struct Saved {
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

impl Saved {
    /// Format 3 named no salts, so a call is taken to have made every spend with its digest.
    pub fn upgrade(self, files: &Files, lanes: &Lanes) -> Once {
        let (mut once, mut roll, mut doubts) =
            (Once::default(), Roll::default(), self.state.doubts);
        let mut tell = |input| once.handle(now(), input);
        // A spend that is decided has left the lanes, so any salt will do for it.
        let spends_of = |&Doubt { digest, ticket, charge, .. }: &Doubt, may_repeat| {
            let salts = charge.map_or_else(|| lanes.salts_for(ticket, digest), |_| vec![Salt::MIN]);
            let decided = charge.map(|charge| Input::Decided(ticket, Some((Salt::MIN, charge))));
            (Spends { ticket, salts, may_repeat }, decided.unwrap_or(Input::Tick))
        };
        let mut taken = Vec::from_iter(doubts.iter().map(|doubt| doubt.ticket));
        for doubt @ Doubt { digest, .. } in doubts.extract_if(.., |it| !it.needs_a_note) {
            let asker = Asker { likeness: digest, digest, visit: None, inherits: false };
            let (spends, decided) = spends_of(&doubt, true);
            tell(Input::Refused(asker, spends));
            tell(decided);
        }
        for (likeness, digest, is_answered) in notes(files) {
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
            tell(Input::Spends { visit, likeness, spends });
            tell(decided);
        }
        once
    }
}

/// Each file's likeness and digest, and whether that call's answer had begun.
fn notes(files: &Files) -> impl Iterator<Item = (Element, Element, bool)> {
    files.beside_the_locks(PREFIX).filter_map(|(_, path)| {
        let text = fs::read_to_string(path).ok()?;
        let mut words = text.split(' ');
        Some((words.next()?.parse().ok()?, words.next()?.parse().ok()?, words.next().is_some()))
    })
}

/// Call once all that the files say is in a saved state.
pub(crate) fn sweep(files: &Files) {
    files.beside_the_locks(PREFIX).for_each(|(_, path)| _ = fs::remove_file(path));
}

#[cfg(test)]
mod tests {
    use quietmeter_meter::{Kind, PriceTable, SAMPLE_PRICES};

    use super::*;
    use crate::disk::old_formats::copy_of;
    use crate::pay::once::{Caller, Host};
    use crate::{Error, Request, Wallet};

    #[tokio::test]
    async fn the_repeats_that_0_3_1_expected_are_still_known() -> Result<(), Error> {
        let dir = copy_of("calls-of-0.3.1");
        let files = Files::at(dir.path());
        files.prepare()?;
        for name in ["call-open", "call-answered"] {
            fs::rename(dir.path().join(name), files.lock_path(name)).unwrap();
        }
        Host::new(&Wallet::open(dir.path())?.home, true, true).take_over().await?;
        assert_eq!(notes(&files).count(), 0);

        let wallet = Wallet::open(dir.path())?;
        let (host, id) = (Host::new(&wallet.home, true, true), wallet.deployment_id());
        let table = PriceTable::from_toml(SAMPLE_PRICES).unwrap();
        let ask = async |job: &str| {
            let request = Request::post("/job", format!(r#"{{"job": "{job}"}}"#))?;
            let stay = host.receive(request.likeness(&table, Kind::Free, &id), false);
            Caller { guest: Some(stay.0.clone()), digest: request.digest(&id) }.ask(&wallet).await
        };
        assert!(matches!(ask("answered").await, Err(Error::Repeated)));
        assert_eq!((ask("answered").await?, ask("new").await?), (None, None));
        let (open, refused) = (ask("open").await?.unwrap(), ask("refused").await?.unwrap());
        let lanes = &wallet.home.state.snapshot().await?.lanes;
        assert!(open != refused && lanes.is_next(open) && lanes.is_next(refused));
        Ok(())
    }
}
