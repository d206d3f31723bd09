//! The checks on a spend's root, epoch and floor (C8), which come before any costly work.

use quietmeter_protocol::{Deployment, Head, Root, Spend};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unfit {
    /// This part of the spend is too old. Proving the same ticket again will do.
    Stale(&'static str),
    /// This part is newer than any that the gateway has seen. The same spend may do later.
    Unseen(&'static str),
    /// The floor is not on offer for this route.
    Floor,
}

/// The root that the proof has to be about. `root` is the window's at the spend's height.
pub fn root(
    spend: &Spend,
    is_built_in: bool,
    deployment: &Deployment,
    newest: &Head,
    root: Option<Root>,
) -> Result<Root, Unfit> {
    let Spend { height, claim, .. } = spend;
    // An older floor makes replicas search their sealed files, so ordinary calls may not use one.
    let on_offer = if is_built_in { usize::MAX } else { 1 };
    if !deployment.floors(claim.epoch).take(on_offer).any(|floor| floor == claim.floor) {
        return Err(Unfit::Floor);
    }
    if claim.epoch > newest.epoch {
        return Err(Unfit::Unseen("epoch"));
    }
    if newest.epoch - claim.epoch > 1 {
        return Err(Unfit::Stale("epoch"));
    }
    root.ok_or(if *height > newest.height { Unfit::Unseen("root") } else { Unfit::Stale("root") })
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::{Claim, Element, Epoch, Height, Money, Nullifier, PROOF_BYTES};

    use super::*;

    const ROOT: fn(Height) -> Root = |height| Root(Element::from(height));

    /// At a gateway in epoch 100 whose newest root has height 500.
    fn admit(height: Height, epoch: Epoch, floor: Epoch, is_built_in: bool) -> Result<Root, Unfit> {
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
        let newest = Head { height: 500, root: ROOT(500), size: 500, epoch: 100, checkpoint: 0 };
        let (nullifier, state) = (Nullifier(Element::from(1)), Element::from(2));
        let claim = Claim { nullifier, salt: 0, state, reserve: Money::MAX, epoch, floor };
        let spend = Spend { height, claim, proof: [0; PROOF_BYTES] };
        let in_window = (437..=500).contains(&height).then(|| ROOT(height));
        root(&spend, is_built_in, &deployment, &newest, in_window)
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
}
