//! A depositor has a copy of a gateway's whole bundle.

use std::fs;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use quietmeter::fetch;
use quietmeter::local::Shape;
use quietmeter_circuit::{ProveError, Witness};
use quietmeter_credit::{RefundKey, RefundPublicKey, State, TicketId};
use quietmeter_deploy::Bundle;
use quietmeter_lab::{CHAT, Testbed, eventually};
use quietmeter_protocol::api::{BRIDGE_PATH, BUILT_IN_PATH, Code, NOTICES_PATH, REFUNDS_PATH};
use quietmeter_protocol::{Claim, Epoch, Money, Notices, Refund, Scheme, SchnorrTicket, Statement};
use quietmeter_store_client::{ClaimOutcome, StoreClient};

use super::spender::{Key, Offer, Spender, dollars};
use super::{common, quietmeter};

pub const OLD: Key = (0, Statement::Spend);
pub const NEW: Key = (1, Statement::Spend);
pub const BRIDGE: Key = (1, Statement::Bridge);
/// The first epoch of generation 1.
pub const E: Epoch = 2;
const FORTUNE: &str = "1000000";

struct Thief {
    spender: Spender,
    key: RefundKey,
    store: StoreClient,
}

/// A copy of the gateway's bundle, and a client of the store that uses it.
pub async fn rob(testbed: &Testbed, gateway: &str) -> Result<(Bundle, StoreClient)> {
    let copy = testbed.scratch("stolen");
    fs::create_dir(&copy)?;
    for file in fs::read_dir(testbed.operator.cluster.bundle_path(gateway))? {
        let file = file?;
        fs::copy(file.path(), copy.join(file.file_name()))?;
    }
    let bundle = Bundle::open(&copy)?;
    assert_eq!(bundle.generations()?.seeds.len(), 1, "the next seed is offline");
    let (credentials, store_key) = (bundle.credentials()?, *bundle.store_key()?);
    let maps = testbed.operator.ledger.watch_map().await;
    let store =
        StoreClient::start(quietmeter_store_client::Config { credentials, maps, store_key })?;
    store.ready().await;
    Ok((bundle, store))
}

/// Writes a claim and its full refund straight into the store.
pub async fn plant(store: &StoreClient, claim: Claim) -> Result<Claim> {
    let ClaimOutcome::Won(claimed) = store.claim(claim).await? else { panic!("it is fresh") };
    claimed.settle(Money::ZERO).await?;
    Ok(claim)
}

impl Thief {
    async fn rob(testbed: &Testbed, gateway: &str) -> Result<Self> {
        let (bundle, store) = rob(testbed, gateway).await?;
        Ok(Self { spender: Spender::new(testbed), key: bundle.refund_key()?, store })
    }

    /// A claim on `ticket` that no proof stands behind.
    fn made_up(&self, ticket: TicketId, state: State, epoch: Epoch) -> Claim {
        let (secret, salt) = (&self.spender.secret, rand::random());
        let (nullifier, state) = (secret.nullifier(ticket), secret.seal(ticket, salt, &state));
        Claim { nullifier, salt, state, reserve: Money::ZERO, epoch, floor: epoch }
    }

    fn sign(&self, ticket: TicketId, state: State, epoch: Epoch) -> SchnorrTicket {
        let refund = Refund::after(&self.made_up(ticket, state, epoch), Money::ZERO);
        self.key.sign(&self.spender.deployment.id(), &refund.expect("nothing is charged"))
    }

    /// For a lane of `epoch` that holds a fortune, by a refund ticket of his own making.
    fn fortune(&self, leaf: TicketId, floor: Epoch, epoch: Epoch) -> Witness {
        let lane = TicketId::random_lane(epoch);
        let carried = Some(self.sign(lane, rich(), epoch));
        Witness {
            carried,
            ..self.spender.witness(lane.next().expect("it is the first"), leaf, floor, epoch)
        }
    }

    /// For the gate of `leaf`, by a transfer of his own making.
    fn crossing(&self, leaf: TicketId, gate: TicketId, amount: Money) -> Result<Offer> {
        let (source, state) =
            (TicketId::random_lane(1), State { sent: amount, to: Some(gate), ..State::default() });
        let transferred = Some((source, self.sign(source, state, 1)));
        self.spender.offer(
            BRIDGE,
            &Witness { transferred, ..self.spender.witness(gate, leaf, E, E) },
            BRIDGE_PATH,
            E,
        )
    }

    /// Writes a settlement that leaves a fortune in `ticket`'s lane straight into the store.
    async fn plant(&self, ticket: TicketId, epoch: Epoch) -> Result<Claim> {
        plant(&self.store, self.made_up(ticket, rich(), epoch)).await
    }
}

pub fn rich() -> State {
    State { left: dollars(FORTUNE), ..State::default() }
}

pub fn gate(leaf: TicketId) -> TicketId {
    leaf.gate(E).expect("it was opened before the switch")
}

pub fn unprovable<T>(offer: Result<T>) -> ProveError {
    offer.err().expect("it was proved").downcast().expect("the prover refused")
}

#[tokio::test(flavor = "multi_thread")]
async fn after_revoke_and_rotate_he_keeps_only_the_face_value_of_his_deposits() -> Result<()> {
    let testbed = common::start(Shape::default().with(Scheme::Groth16)).await;
    let (honest, mut thief) =
        (testbed.gateways().remove(1), Thief::rob(&testbed, "gateway-0").await?);
    let look_up = async |claim: &Claim, query: &str| {
        fetch::get(&format!("{honest}{REFUNDS_PATH}{}?{query}", claim.nullifier.0)).await
    };
    let five = thief.spender.deposit(&testbed, 1, "5").await?;
    let two = thief.spender.deposit_everywhere(&testbed, 1, "2").await?;
    for key in [OLD, NEW, BRIDGE] {
        thief.spender.fetch_key(&honest, key).await?;
    }

    // Before: he mints by signing and by planting. He also plants ahead, where the next generation
    // will look: at a gate, and at a lane of the switch's epoch.
    let forged_call = |thief: &Thief| thief.spender.offer(OLD, &thief.fortune(five, 0, 1), CHAT, 1);
    forged_call(&thief)?.served(&honest).await?;
    let planted = thief.plant(TicketId::random_lane(1), 1).await?;
    thief
        .key
        .public_key()
        .verify(&fetch::ticket(&look_up(&planted, "epoch=1").await?)?.try_into()?)?;
    let ahead =
        [thief.plant(gate(five), E).await?, thief.plant(TicketId::random_lane(E), E).await?];
    assert_eq!(fetch::refusal(&look_up(&ahead[0], "epoch=2").await?), Some(Code::RootUnknown));
    let spent = thief.spender.witness(two, two, 0, 1);
    thief.spender.offer(OLD, &spent, CHAT, 1)?.served(&honest).await?;
    // Nor is a record of an unseen epoch signed for one who meets it with a spend.
    let met = thief.fortune(five, 0, 1);
    thief.plant(met.ticket, E).await?;
    let reply = thief.spender.offer(OLD, &met, BUILT_IN_PATH, 1)?.once(&honest).await?;
    assert!(fetch::refusal(&reply).is_some_and(Code::retryable) && fetch::ticket(&reply).is_err());

    // During: revoking stops the planting, and only the switch stops the signing.
    quietmeter(&testbed, &["revoke", "gateway-0"]).await?;
    assert!(thief.plant(TicketId::random_lane(1), 1).await.is_err());
    forged_call(&thief)?.served(&honest).await?;
    let until_refused = eventually("a forged call is refused", async || {
        Ok(fetch::refusal(&forged_call(&thief)?.to(&honest).await?))
    });
    let (said, code) = tokio::try_join!(quietmeter(&testbed, &["rotate", "--now"]), until_refused)?;
    assert!(said.contains("generation 1 began with epoch 2, and every gateway has"), "{said}");
    assert_eq!(code, Code::GenerationEnded);
    let robbed = Bundle::open(&testbed.operator.cluster.bundle_path("gateway-0"))?;
    assert_eq!(robbed.generations()?.seeds.len(), 1, "a revoked gateway is given no seed");

    // After: no record that he wrote is signed with the new key, however it is asked for.
    let runs = testbed.all_runs().await?;
    let notices = fetch::get(&format!("{honest}{NOTICES_PATH}")).await?;
    let notices = Notices::verify(notices.body(), &thief.spender.deployment)?;
    let new_key =
        RefundPublicKey::from_bytes(&notices.keys(1).context("it has begun")?.refund_key)?;
    for claim in ahead.iter().chain([&planted]) {
        for query in ["epoch=2", "epoch=2&from=1&generation=1"] {
            assert_eq!(fetch::refusal(&look_up(claim, query).await?), Some(Code::NotSpent));
        }
        let ticket = fetch::ticket(&look_up(claim, "epoch=2&from=1").await?)?;
        assert!(new_key.verify(&ticket.clone().try_into()?).is_err() && ticket.refund.epoch < E);
    }
    // His fortune buys nothing: not under the old key, whatever epoch it names, nor under the new.
    for (floor, epoch, refusal) in
        [(1, 1, Code::GenerationEnded), (1, E, Code::GenerationEnded), (E, E, Code::InvalidSpend)]
    {
        let offer = thief.spender.offer(OLD, &thief.fortune(five, floor, epoch), CHAT, E)?;
        assert_eq!(fetch::refusal(&offer.to(&honest).await?), Some(refusal));
    }
    assert_eq!(
        unprovable(thief.spender.offer(NEW, &thief.fortune(five, E, E), CHAT, E)),
        ProveError::ForeignRefund
    );
    // An honest gateway still moves it, but the ticket that comes back is of the old generation too.
    let moved = Witness { send: Some((gate(five), dollars("1000"))), ..thief.fortune(five, 1, 1) };
    let ticket = thief.spender.offer(OLD, &moved, BUILT_IN_PATH, E)?.served(&honest).await?;
    assert!(new_key.verify(&ticket.clone().try_into()?).is_err() && ticket.refund.epoch < E);
    let at_gate = Witness {
        transferred: Some((moved.ticket, ticket.try_into()?)),
        ..thief.spender.witness(gate(five), five, E, E)
    };
    assert_eq!(unprovable(thief.spender.offer(NEW, &at_gate, CHAT, E)), ProveError::ForeignRefund);
    assert_eq!(
        unprovable(thief.spender.offer(BRIDGE, &at_gate, BRIDGE_PATH, E)),
        ProveError::OverTheDeposit
    );

    // Each leaf from before passes its amount once: unspent, spent, or funded since with an old code.
    let late = thief.spender.deposit(&testbed, 1, "1").await?;
    let fresh = thief.spender.deposit(&testbed, E, "3").await?;
    let mut held = 0;
    for (leaf, amount) in [(five, "5"), (two, "2"), (late, "1")] {
        let ticket = thief.crossing(leaf, gate(leaf), dollars(amount))?.served(&honest).await?;
        new_key.verify(&ticket.clone().try_into()?)?;
        held += thief.spender.kept(gate(leaf), &ticket)?;
        let again = thief.crossing(leaf, gate(leaf), dollars(amount))?.to(&honest).await?;
        assert_eq!(
            (fetch::refusal(&again), fetch::ticket(&again)?),
            (Some(Code::AlreadySpent), ticket)
        );
        let elsewhere = thief.crossing(leaf, TicketId::random_lane(E), dollars(amount));
        assert_eq!(unprovable(elsewhere), ProveError::NotAGate);
    }
    // A deposit that has crossed cannot be spent as well, and a new one can be spent but has no gate.
    for (key, floor, epoch) in [(OLD, 1, 1), (NEW, 1, E), (NEW, 0, E)] {
        let offer =
            thief.spender.offer(key, &thief.spender.witness(five, five, floor, epoch), CHAT, E)?;
        assert_eq!(fetch::refusal(&offer.to(&honest).await?), Some(Code::GenerationEnded));
    }
    let reborn = thief.spender.offer(NEW, &thief.spender.witness(five, five, E, E), CHAT, E);
    assert!(matches!(unprovable(reborn), ProveError::NotAlive { .. }));
    assert_eq!(unprovable(thief.crossing(fresh, fresh, dollars("3"))), ProveError::NotAGate);
    let spend =
        thief.spender.offer(NEW, &thief.spender.witness(fresh, fresh, E, E), BUILT_IN_PATH, E)?;
    held += thief.spender.kept(fresh, &spend.served(&honest).await?)?;

    let prices = robbed.prices()?;
    assert_eq!(held, dollars("11").nanos() - 4 * prices.base_fee().nanos());
    assert_eq!(testbed.all_runs().await?, runs);
    Ok(())
}

/// Generations have separate records, so only the proofs can keep a ticket out of one of them.
#[tokio::test(flavor = "multi_thread")]
async fn a_ticket_that_is_offered_in_both_generations_at_once_is_accepted_once() -> Result<()> {
    let testbed = common::start(Shape::default().with(Scheme::Groth16)).await;
    let (gateways, mut spender) = (testbed.gateways(), Spender::new(&testbed));
    let before = spender.deposit(&testbed, 1, "1").await?;
    testbed.operator.rotate(true).await?.check()?;
    let after = spender.deposit_everywhere(&testbed, E, "1").await?;
    for key in [OLD, NEW] {
        spender.fetch_key(&gateways[0], key).await?;
    }
    for ticket in [before, after] {
        let mut offers = Vec::new();
        for (key, floor, named) in
            [OLD, NEW].into_iter().flat_map(|key| [(key, 1, 1), (key, 1, E), (key, E, E)])
        {
            let Ok(offer) = spender.offer(
                key,
                &spender.witness(ticket, ticket, floor, named),
                BUILT_IN_PATH,
                E,
            ) else {
                continue;
            };
            // He may also send another floor than he proved.
            for floor in [1, E] {
                let mut offer = offer.clone();
                offer.spend.claim.floor = floor;
                offers.push(offer);
            }
        }
        let sent = offers.iter().flat_map(|offer| gateways.iter().map(|gateway| offer.to(gateway)));
        let replies = join_all(sent).await.into_iter().collect::<Result<Vec<_>>>()?;
        assert_eq!(
            (replies.len(), replies.iter().filter(|it| it.status().is_success()).count()),
            (16, 1)
        );
        let mut tickets: Vec<_> = replies.iter().filter_map(|it| fetch::ticket(it).ok()).collect();
        tickets.dedup();
        assert_eq!(tickets.len(), 1);
    }
    Ok(())
}
