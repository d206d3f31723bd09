//! Admit: the checks on a spend's root, epoch, floor and generation (C8, K3), and on its shape (N14, N15), which come before any costly work.

use quietmeter_ledger_client::Window;
use quietmeter_protocol::api::{BRIDGE_PATH, BUILT_IN_PATH, Code, PAGES_PATH, PAYOUT_PATH};
use quietmeter_protocol::{
    Deployment, Element, Epoch, Generation, Head, Home, Root, Schedule, Spend, Statement,
};

use crate::exchange::Refusal;
use crate::load::unjudged::InLine;
use crate::{Gateway, limits};

/// What a spend is offered for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Anything that runs a backend.
    Call,
    Noop,
    Bridge,
    Payout,
    Page,
}

impl Purpose {
    /// That of a request to `target`.
    pub fn at(target: &str) -> Self {
        match target {
            BUILT_IN_PATH => Self::Noop,
            BRIDGE_PATH => Self::Bridge,
            PAYOUT_PATH => Self::Payout,
            PAGES_PATH => Self::Page,
            _ => Self::Call,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unfit {
    /// This part of the spend is too old. Proving the same ticket again will do.
    Stale(&'static str),
    /// This part is newer than any that the gateway has seen. The same spend may do later.
    Unseen(&'static str),
    /// The floor is not on offer for this route.
    Floor,
    /// Only a built-in call may enter, take a transfer or send, and a payout has no home.
    Shape,
    /// The spend's generation buys nothing any more.
    Ended,
}

impl From<Unfit> for Refusal {
    fn from(unfit: Unfit) -> Self {
        match unfit {
            Unfit::Stale(part) => Self::new(
                Code::StaleRoot,
                format!("the {part} is too old; prove the same ticket again"),
            ),
            Unfit::Unseen(part) => {
                Self::new(Code::RootUnknown, format!("this gateway has not seen the {part} yet"))
            }
            Unfit::Ended => Self::new(
                Code::GenerationEnded,
                "the refund key has been rotated; take this credit across the bridge, and call again",
            ),
            Unfit::Shape => Self::new(
                Code::InvalidSpend,
                "this route takes a spend of one note that sends nothing, and a payout has no home",
            ),
            Unfit::Floor => {
                Self::new(Code::InvalidSpend, "this route does not take the spend's floor")
            }
        }
    }
}

/// What the proof of an admitted spend has to be about, and under which key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Admitted {
    pub root: Root,
    /// The spend's own, or the last of its generation if that is earlier.
    pub epoch: Epoch,
    pub generation: Generation,
    pub statement: Statement,
    pub is_ended: bool,
}

/// The spend's root (C8) and generation (K3). A new head reaches the gateways a few milliseconds apart, and a wallet may
/// have it from the quickest. A short wait spares that wallet a refusal and a second's delay.
pub async fn admit(
    gateway: &Gateway,
    spend: &Spend,
    purpose: Purpose,
    in_line: &mut Option<InLine>,
) -> Result<Admitted, Unfit> {
    let check = |window: &Window| {
        let root = window.root_at(spend.height);
        let (notices, deployment) = (window.notices(), &gateway.deployment);
        let switches = (notices.schedule(), notices.notes_since(deployment));
        let admitted = check(spend, purpose, deployment, switches, window.newest(), root)?;
        gateway.refunds.era(admitted.generation).map(|_| admitted)
    };
    let admitted = check(&gateway.window.borrow());
    if !matches!(admitted, Err(Unfit::Unseen(_))) {
        return admitted;
    }
    // Anyone can cause this wait, so no relay is kept waiting for it.
    *in_line = None;
    let mut news = gateway.window.clone();
    let seen = news.wait_for(|window| !matches!(check(window), Err(Unfit::Unseen(_))));
    _ = tokio::time::timeout(limits::NEWS_TIME, seen).await;
    check(&gateway.window.borrow())
}

/// `schedule` holds every switch up to `newest`, and `root` is the window's at the spend's height.
fn check(
    spend: &Spend,
    purpose: Purpose,
    deployment: &Deployment,
    (schedule, notes_since): (&Schedule, Option<Epoch>),
    newest: &Head,
    root: Option<Root>,
) -> Result<Admitted, Unfit> {
    let Spend { height, claim, .. } = spend;
    check_shape(spend, purpose)?;
    // Before the floor, since the generation of such an epoch is not known, nor are its floors.
    if claim.epoch > newest.epoch {
        return Err(Unfit::Unseen("epoch"));
    }
    let generation = schedule.of(claim.floor);
    // No gateway starts before notes, but a ledger can be put back to before them.
    let is_of_notes = notes_since.is_some_and(|since| since <= claim.floor);
    let is_ended = generation < schedule.of(newest.epoch) || !is_of_notes;
    let mut floors = schedule.floors(deployment, generation, claim.epoch);
    let is_on_offer = match purpose {
        Purpose::Call | Purpose::Payout if is_ended => return Err(Unfit::Ended),
        // An older floor makes replicas search their sealed files, so ordinary calls may not use one.
        Purpose::Call => floors.next() == Some(claim.floor),
        Purpose::Noop | Purpose::Page | Purpose::Payout => floors.any(|floor| floor == claim.floor),
        Purpose::Bridge => {
            schedule.bridge_floor(deployment, generation, claim.epoch) == Some(claim.floor)
        }
    };
    if !is_on_offer {
        return Err(Unfit::Floor);
    }
    if newest.epoch - claim.epoch > 1 {
        return Err(Unfit::Stale("epoch"));
    }
    let missing =
        if *height > newest.height { Unfit::Unseen("root") } else { Unfit::Stale("root") };
    // A room is a note, and its tree proof is a member's.
    let statement = if purpose == Purpose::Bridge && !spend.shows_room() {
        Statement::Bridge
    } else {
        Statement::Spend
    };
    let epoch = schedule.named(generation, claim.epoch);
    // The verifier knows whether this generation lets a spend go without one.
    let root = if spend.names_root() { root.ok_or(missing)? } else { Root(Element::default()) };
    Ok(Admitted { root, epoch, generation, statement, is_ended })
}

/// All paid calls look alike, and so do all payouts. A room lasts only as long as its gate would (N20).
fn check_shape(spend: &Spend, purpose: Purpose) -> Result<(), Unfit> {
    match (purpose, spend.home() == Home::NONE) {
        (Purpose::Call | Purpose::Payout, _) if !spend.is_plain() => Err(Unfit::Shape),
        (Purpose::Noop | Purpose::Page, _) if spend.shows_room() => Err(Unfit::Floor),
        (Purpose::Payout, false) => Err(Unfit::Shape),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::{Claim, Epoch, Height, Money, Nullifier, Proof};

    use super::*;

    const ROOT: fn(Height) -> Root = |height| Root(Element::from(height));

    fn admit(height: Height, epoch: Epoch, floor: Epoch, is_built_in: bool) -> Result<Root, Unfit> {
        let purpose = if is_built_in { Purpose::Noop } else { Purpose::Call };
        after(&[], height, epoch, floor, purpose).map(|admitted| admitted.root)
    }

    /// At a gateway in epoch 100 whose newest root has height 500.
    fn after(
        switches: &[Epoch],
        height: Height,
        epoch: Epoch,
        floor: Epoch,
        purpose: Purpose,
    ) -> Result<Admitted, Unfit> {
        with_notes_since(Some(0), switches, (height, epoch, floor), purpose)
    }

    fn with_notes_since(
        since: Option<Epoch>,
        switches: &[Epoch],
        (height, epoch, floor): (Height, Epoch, Epoch),
        purpose: Purpose,
    ) -> Result<Admitted, Unfit> {
        let schedule =
            switches.iter().copied().try_fold(Schedule::default(), Schedule::then).unwrap();
        let deployment = Deployment {
            version: Deployment::VERSION,
            refund_key: [0; 32],
            head_key: [0; 32],
            verifying_key: Vec::new(),
            proving_key_sha256: [0; 32],
            reserve_tiers: vec![Money::MAX],
            lookbacks: vec![1, 7, 30],
            epoch_ms: 1000,
        };
        let newest =
            Head { height: 500, root: ROOT(500), size: 500, epoch: 100, checkpoint: 0, ahead: 0 };
        let (nullifier, state) = (Nullifier(Element::from(1)), Element::from(2));
        let claim = Claim { nullifier, salt: 0, state, reserve: Money::MAX, epoch, floor };
        let spend = Spend { height, claim, proof: Proof::Groth16([0; _]) };
        let in_window = (437..=500).contains(&height).then(|| ROOT(height));
        check(&spend, purpose, &deployment, (&schedule, since), &newest, in_window)
    }

    #[test]
    fn a_generation_before_notes_buys_nothing_even_while_it_lasts() {
        for (since, switches) in [(None, &[][..]), (Some(101), &[101])] {
            let offer = |purpose| with_notes_since(since, switches, (500, 100, 99), purpose);
            assert_eq!([Purpose::Call, Purpose::Payout].map(offer), [Err(Unfit::Ended); 2]);
            assert!(offer(Purpose::Noop).is_ok());
        }
    }

    #[test]
    fn too_old_is_told_from_not_yet_seen() {
        assert_eq!(admit(500, 100, 99, false), Ok(ROOT(500)));
        assert_eq!(admit(437, 99, 98, false), Ok(ROOT(437)));
        assert_eq!(admit(436, 100, 99, false), Err(Unfit::Stale("root")));
        assert_eq!(admit(501, 100, 99, false), Err(Unfit::Unseen("root")));
        assert_eq!(admit(500, 98, 97, false), Err(Unfit::Stale("epoch")));
        assert_eq!(admit(500, 0, 0, true), Err(Unfit::Stale("epoch")));
        assert_eq!(admit(500, 101, 100, false), Err(Unfit::Unseen("epoch")));
    }

    #[test]
    fn only_the_built_in_route_takes_an_old_floor_and_only_from_the_menu() {
        for floor in 0..=100 {
            assert_eq!(admit(500, 100, floor, false).is_ok(), floor == 99, "{floor}");
            assert_eq!(admit(500, 100, floor, true).is_ok(), [99, 93, 70].contains(&floor));
        }
    }

    /// Each floor that is taken in `epoch`, with its generation and the epoch that the proof names.
    fn menu(switches: &[Epoch], epoch: Epoch, purpose: Purpose) -> Vec<(Epoch, Generation, Epoch)> {
        let taken = |floor| Some((floor, after(switches, 500, epoch, floor, purpose).ok()?));
        (0..=epoch).filter_map(taken).map(|(floor, it)| (floor, it.generation, it.epoch)).collect()
    }

    #[test]
    fn an_ended_generation_buys_nothing_and_names_no_epoch_after_its_last() {
        let switches = [90, 100];
        assert_eq!(menu(&switches, 100, Purpose::Call), [(100, 2, 100)]);
        assert_eq!(menu(&switches, 99, Purpose::Call), []);
        assert_eq!(after(&switches, 500, 99, 98, Purpose::Call), Err(Unfit::Ended));
        let noops = [(70, 0, 89), (90, 1, 99), (93, 1, 99), (99, 1, 99), (100, 2, 100)];
        assert_eq!(menu(&switches, 100, Purpose::Noop), noops);
        assert_eq!(menu(&[70], 100, Purpose::Noop), [(70, 1, 100), (93, 1, 100), (99, 1, 100)]);
    }

    #[test]
    fn a_bridge_has_one_floor_for_a_lifetime_whatever_switches_follow() {
        assert_eq!(menu(&[69, 70, 100], 100, Purpose::Bridge), [(70, 2, 99), (100, 3, 100)]);
        assert_eq!(menu(&[], 100, Purpose::Bridge), []);
    }

    #[test]
    fn a_switch_that_is_still_to_come_changes_nothing_and_its_spends_are_told_to_wait() {
        for switches in [&[][..], &[101]] {
            assert_eq!(menu(switches, 100, Purpose::Call), [(99, 0, 100)]);
            for purpose in [Purpose::Call, Purpose::Noop, Purpose::Bridge] {
                assert_eq!(after(switches, 500, 101, 101, purpose), Err(Unfit::Unseen("epoch")));
            }
        }
    }
}
