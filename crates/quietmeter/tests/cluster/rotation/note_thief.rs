//! The cases of [`thief`](super::thief), in a deployment that begins with notes.

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use quietmeter::fetch;
use quietmeter::local::Shape;
use quietmeter_credit::TicketId;
use quietmeter_deploy::Bundle;
use quietmeter_lab::{CHAT, eventually};
use quietmeter_notes::{Entry, Homes, Note, ProveError};
use quietmeter_protocol::api::{BRIDGE_PATH, BUILT_IN_PATH, Code, REFUNDS_PATH};
use quietmeter_protocol::{Claim, Epoch, Money, Refund, Spend};
use quietmeter_scheme::{Issue, SecretKeys};

use super::note_spender::{Intent, Keys, When};
use super::spender::{Offer, Spender, dollars, final_answer};
use super::thief::{E, gate, plant, rob, unprovable};
use super::{common, quietmeter};

pub const BEFORE: When = [0, 1, 1];
/// A spend of generation 0 after its end.
pub const LATE: When = [1, 1, E];
pub const AFTER: When = [E; 3];

pub async fn refusal(intent: Intent<'_>, target: &'static str, gateway: &str) -> Result<Code> {
    fetch::refusal(&intent.offer(target)?.to(gateway).await?).context("it was served")
}

/// A note of $100,000 that he signs himself, as if for a returned payout, whose ticket may name any later epoch.
fn fortune(
    spender: &Spender,
    (keys, issuer): (&Keys, &dyn Issue),
    leaf: TicketId,
    born: Epoch,
) -> Result<Note> {
    let mut payout = spender.enter(keys, leaf, BEFORE)?;
    (payout.plan.reserve, payout.plan.payout) =
        (spender.path(leaf).leaf().amount, Some(rand::random()));
    let real = Refund::after(&payout.draft()?.claim(), Money::ZERO).context("it is free")?;
    let signed = issuer.issue(&Refund { amount: dollars("100000"), epoch: born, ..real });
    let (keys, signed) = (keys.public.notes()?, signed.context("it has a state")?);
    let (account, homes) = (spender.account(), Homes::default());
    Ok(account.settle_returned(&keys, leaf, real.nullifier, &signed, &homes, real.epoch)?.next)
}

#[tokio::test(flavor = "multi_thread")]
async fn after_revoke_and_rotate_he_keeps_only_the_face_value_of_his_deposits() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (honest, mut spender) = (&testbed.gateways()[1], Spender::new(&testbed));
    let (bundle, store) = rob(&testbed, "gateway-0").await?;
    let store = store.masked_under(&*bundle.store_key()?);
    let look_up = async |claim: &Claim, query: &str| {
        let url = format!("{honest}{REFUNDS_PATH}{}?{query}", claim.nullifier.0);
        final_answer(async || fetch::get(&url).await).await
    };
    let five = spender.deposit(&testbed, 1, "5").await?;
    let two = spender.deposit_everywhere(&testbed, 1, "2").await?;
    let (old, new) =
        (&Keys::fetch(&spender, honest, 0).await?, &Keys::fetch(&spender, honest, 1).await?);
    let issuer = SecretKeys::new(old.public.clone(), &bundle.generations()?.seeds[0])?.issuer();
    let forge = |spender: &Spender, born| fortune(spender, (old, &*issuer), five, born);

    // Before: he mints by signing. He also plants a record where the next generation will look, at a gate.
    spender.show(old, &forge(&spender, 1)?, five, BEFORE)?.served(CHAT, honest).await?;
    spender.enter(old, two, BEFORE)?.served(BUILT_IN_PATH, honest).await?;
    let made_up = |ticket, epoch| {
        let nullifier = Entry::deposit(&spender.secret, ticket, Money::ZERO).nullifier();
        let (real, reserve) =
            (spender.enter(old, five, BEFORE)?.draft()?.claim(), dollars("100000"));
        anyhow::Ok(Claim { nullifier, reserve, epoch, floor: epoch, ..real })
    };
    let planted = [made_up(TicketId::random_lane(1), 1)?, made_up(gate(five), E)?];
    try_join_all(planted.map(|claim| plant(&store, claim))).await?;
    old.public.checker()?.check(&fetch::ticket(&look_up(&planted[0], "epoch=1").await?)?)?;
    let ahead = format!("{honest}{REFUNDS_PATH}{}?epoch=2", planted[1].nullifier.0);
    assert_eq!(fetch::refusal(&fetch::get(&ahead).await?), Some(Code::RootUnknown));
    // Nor is a record of an unseen epoch signed for one who meets it with a spend.
    let met = spender.show(old, &forge(&spender, 1)?, five, BEFORE)?.offer(BUILT_IN_PATH)?;
    plant(&store, Claim { nullifier: met.spend.claim.nullifier, ..planted[1] }).await?;
    let reply = met.once(honest).await?;
    assert!(fetch::refusal(&reply).is_some_and(Code::retryable) && fetch::ticket(&reply).is_err());

    // During: revoking stops the planting, and only the switch stops the signing.
    quietmeter(&testbed, &["revoke", "gateway-0"]).await?;
    assert!(plant(&store, made_up(TicketId::random_lane(1), 1)?).await.is_err());
    spender.show(old, &forge(&spender, 1)?, five, BEFORE)?.served(CHAT, honest).await?;
    let until_refused = eventually("a forged call is refused", async || {
        let forged = spender.show(old, &forge(&spender, 1)?, five, BEFORE)?.offer(CHAT)?;
        Ok(fetch::refusal(&forged.to(honest).await?))
    });
    let (said, code) = tokio::try_join!(quietmeter(&testbed, &["rotate", "--now"]), until_refused)?;
    assert!(said.contains("generation 1 began with epoch 2, and every gateway has"), "{said}");
    assert_eq!(code, Code::GenerationEnded);
    let robbed = Bundle::open(&testbed.operator.cluster.bundle_path("gateway-0"))?;
    assert_eq!(robbed.generations()?.seeds.len(), 1, "a revoked gateway is given no seed");
    let late = spender.deposit(&testbed, 1, "1").await?;
    let fresh = spender.deposit(&testbed, E, "3").await?;

    // After: no record that he wrote is signed with the new key, however it is asked for.
    let runs = testbed.all_runs().await?;
    for claim in &planted {
        for query in ["epoch=2", "epoch=2&from=1&generation=1"] {
            assert_eq!(fetch::refusal(&look_up(claim, query).await?), Some(Code::NotSpent));
        }
        let ticket = fetch::ticket(&look_up(claim, "epoch=2&from=1").await?)?;
        assert!(new.public.checker()?.check(&ticket).is_err() && ticket.refund.epoch < E);
    }
    // His fortune buys nothing, whatever epochs it names and whichever generation's tables it uses.
    for (keys, born, when, code) in [
        (old, 1, LATE, Code::GenerationEnded),
        (old, E, [1, E, E], Code::GenerationEnded),
        (old, E, AFTER, Code::InvalidSpend),
        (new, E, AFTER, Code::InvalidSpend),
    ] {
        let intent = spender.show(keys, &forge(&spender, born)?, five, when)?;
        assert_eq!(refusal(intent, CHAT, honest).await?, code);
    }
    // An honest gateway still moves it. But only a gate takes an old transfer, and only up to its leaf.
    let send = async |amount, to| {
        let mut intent = spender.show(old, &forge(&spender, 1)?, five, LATE)?;
        let settled = intent.sending(amount, to).served(BUILT_IN_PATH, honest).await?;
        assert!(settled.next.born() < E);
        settled.transfer.context("it sent nothing")
    };
    let (too_much, astray) = (send("1000", gate(five)).await?, send("3", fresh).await?);
    assert_eq!(unprovable(spender.cross(new, five, &too_much, E)), ProveError::OverTheDeposit);
    assert_eq!(unprovable(spender.cross(new, fresh, &astray, E)), ProveError::NotAGate);
    let beside_a_deposit = spender.enter(new, fresh, AFTER)?.taking(&astray);
    assert_eq!(refusal(beside_a_deposit, BUILT_IN_PATH, honest).await?, Code::InvalidSpend);

    // Each leaf from before passes its amount once: unspent, spent, or funded since with an old code.
    let mut held = 0;
    for (leaf, amount) in [(five, "5"), (two, "2"), (late, "1")] {
        let crossing = spender.cross(new, leaf, &send(amount, gate(leaf)).await?, E)?;
        let ticket = crossing.offer(BRIDGE_PATH)?.served(honest).await?;
        held += crossing.read(&ticket)?.next.amount().nanos();
        let again = crossing.taking(&send(amount, gate(leaf)).await?);
        let again = again.offer(BRIDGE_PATH)?.to(honest).await?;
        assert_eq!(
            (fetch::refusal(&again), fetch::ticket(&again)?),
            (Some(Code::AlreadySpent), ticket)
        );
    }
    // A deposit that has crossed cannot enter the new generation as well, and a new one can.
    let twice = spender.enter(new, five, [1, E, E])?;
    assert_eq!(refusal(twice, BUILT_IN_PATH, honest).await?, Code::InvalidSpend);
    assert!(matches!(unprovable(spender.enter(new, five, AFTER)), ProveError::NotAlive { .. }));
    let entered = spender.enter(new, fresh, AFTER)?.served(BUILT_IN_PATH, honest).await?;
    held += entered.next.amount().nanos();

    assert_eq!(held, dollars("11").nanos() - 4 * bundle.prices()?.base_fee().nanos());
    assert_eq!(testbed.all_runs().await?, runs);
    Ok(())
}

/// He may send another floor than he proved.
fn with_floor(offer: &Offer, floor: Epoch) -> Result<Offer> {
    /// After the version, the salt and the epoch.
    const FLOOR: std::ops::Range<usize> = 13..17;
    let mut bytes = offer.spend.to_bytes();
    bytes[FLOOR].copy_from_slice(&floor.to_le_bytes());
    let spend = Spend::from_bytes(&bytes)?;
    assert_eq!(spend.claim, Claim { floor, ..offer.spend.claim });
    Ok(Offer { spend, ..offer.clone() })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_that_is_offered_in_both_generations_at_once_enters_its_own() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (gateways, mut spender) = (testbed.gateways(), Spender::new(&testbed));
    let before = spender.deposit(&testbed, 1, "1").await?;
    testbed.operator.rotate(true).await?.check()?;
    let after = spender.deposit_everywhere(&testbed, E, "1").await?;
    let both = try_join_all([0, 1].map(|it| Keys::fetch(&spender, &gateways[0], it))).await?;
    for (ticket, own) in [before, after].into_iter().zip(&both) {
        let mut offers = Vec::new();
        for (keys, when) in both.iter().flat_map(|it| [LATE, [1, E, E], AFTER].map(|at| (it, at))) {
            let Ok(intent) = spender.enter(keys, ticket, when) else { continue };
            let offer = intent.offer(BUILT_IN_PATH)?;
            offers.extend([with_floor(&offer, 1)?, with_floor(&offer, E)?]);
        }
        let sent = offers.iter().flat_map(|offer| gateways.iter().map(|gateway| offer.to(gateway)));
        let replies = try_join_all(sent).await?;
        let mut tickets = Vec::from_iter(replies.iter().filter_map(|it| fetch::ticket(it).ok()));
        tickets.dedup();
        assert_eq!((replies.len(), tickets.len()), (16, 1));
        assert!(replies.iter().filter(|it| it.status().is_success()).count() <= 1);
        own.public.checker()?.check(&tickets[0])?;
    }
    Ok(())
}
