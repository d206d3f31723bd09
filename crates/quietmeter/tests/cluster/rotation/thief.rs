//! A depositor has the refund key of a generation of Groth16, whose built-in calls and gates are still served.
//! `note_thief.rs` has the theft itself.

use std::fs;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use quietmeter::fetch;
use quietmeter::local::Shape;
use quietmeter_circuit::{ProveError, Witness};
use quietmeter_credit::{RefundKey, RefundPublicKey, State, TicketId};
use quietmeter_deploy::Bundle;
use quietmeter_lab::{CHAT, Testbed, chat};
use quietmeter_protocol::api::{BRIDGE_PATH, BUILT_IN_PATH, Code, NOTICES_PATH, PAYOUT_PATH};
use quietmeter_protocol::{Claim, Epoch, Money, Notices, Refund, SchnorrTicket, Statement};
use quietmeter_store_client::{ClaimOutcome, StoreClient};

use super::common;
use super::spender::{Key, Offer, Spender, dollars};

pub const OLD: Key = (0, Statement::Spend);
pub const NEW: Key = (1, Statement::Spend);
pub const BRIDGE: Key = (1, Statement::Bridge);
/// The first epoch of generation 1.
pub const E: Epoch = 2;
/// The present epoch, which is the first of notes.
const NOW: Epoch = 3;
const FORTUNE: &str = "1000000";

struct Thief {
    spender: Spender,
    key: RefundKey,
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
            NOW,
        )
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
async fn an_old_key_gets_him_only_the_face_value_of_his_deposits() -> Result<()> {
    let testbed = common::start_after_groth16(Shape::default()).await?;
    let bundle = Bundle::open(&testbed.operator.cluster.bundle_path("gateway-0"))?;
    let mut thief = Thief { spender: Spender::new(&testbed), key: bundle.refund_key()? };
    let honest = testbed.gateways().remove(1);
    let five = thief.spender.deposit(&testbed, 1, "5").await?;
    let two = thief.spender.deposit(&testbed, 1, "2").await?;
    let fresh = thief.spender.deposit_everywhere(&testbed, E, "3").await?;
    for key in [OLD, NEW, BRIDGE] {
        thief.spender.fetch_key(&honest, key).await?;
    }
    let spent = thief.spender.witness(two, two, 0, 1);
    thief.spender.offer(OLD, &spent, BUILT_IN_PATH, NOW)?.served(&honest).await?;
    let notices = fetch::get(&format!("{honest}{NOTICES_PATH}")).await?;
    let notices = Notices::verify(notices.body(), &thief.spender.deployment)?;
    let new_key =
        RefundPublicKey::from_bytes(&notices.keys(1).context("it has begun")?.refund_key)?;

    // His fortune buys no call and no payout, whichever generation it names. Nor does a true deposit.
    testbed.operator.open_payouts().await?;
    let fortunes = [(0, 1), (1, E), (E, E)].map(|it| (OLD, thief.fortune(five, it.0, it.1)));
    let deposits = [(OLD, five, 0, 1), (NEW, fresh, E, E)]
        .map(|(key, leaf, floor, epoch)| (key, thief.spender.witness(leaf, leaf, floor, epoch)));
    for (key, witness) in fortunes.iter().chain(&deposits) {
        for (target, body) in [(CHAT, chat("hello")), (PAYOUT_PATH, r#"{"payee":"p"}"#.into())] {
            let offer = thief.spender.offer_body(*key, witness, target, body, NOW)?;
            assert_eq!(fetch::refusal(&offer.to(&honest).await?), Some(Code::GenerationEnded));
        }
    }
    let as_a_note = thief.spender.offer(OLD, &thief.fortune(five, NOW, NOW), CHAT, NOW)?;
    assert_eq!(fetch::refusal(&as_a_note.to(&honest).await?), Some(Code::InvalidSpend));
    assert_eq!(
        unprovable(thief.spender.offer(NEW, &thief.fortune(five, E, E), BUILT_IN_PATH, NOW)),
        ProveError::ForeignRefund
    );
    // An honest gateway still moves it, but the ticket that comes back is of the old generation too.
    let moved = Witness { send: Some((gate(five), dollars("1000"))), ..thief.fortune(five, 0, 1) };
    let ticket = thief.spender.offer(OLD, &moved, BUILT_IN_PATH, NOW)?.served(&honest).await?;
    assert!(new_key.verify(&ticket.clone().try_into()?).is_err() && ticket.refund.epoch < E);
    let at_gate = Witness {
        transferred: Some((moved.ticket, ticket.try_into()?)),
        ..thief.spender.witness(gate(five), five, E, E)
    };
    let over = |key, target| unprovable(thief.spender.offer(key, &at_gate, target, NOW));
    assert_eq!(over(NEW, BUILT_IN_PATH), ProveError::ForeignRefund);
    assert_eq!(over(BRIDGE, BRIDGE_PATH), ProveError::OverTheDeposit);

    // Each leaf from before passes its amount once, whether or not it was spent.
    let mut held = 0;
    for (leaf, amount) in [(five, "5"), (two, "2")] {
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
    // A deposit that has crossed cannot be spent as well, and a later one can be spent but has no gate.
    let spend = |leaf| {
        thief.spender.offer(NEW, &thief.spender.witness(leaf, leaf, E, E), BUILT_IN_PATH, NOW)
    };
    assert!(matches!(unprovable(spend(five)), ProveError::NotAlive { .. }));
    assert_eq!(unprovable(thief.crossing(fresh, fresh, dollars("3"))), ProveError::NotAGate);
    held += thief.spender.kept(fresh, &spend(fresh)?.served(&honest).await?)?;

    assert_eq!(held, dollars("10").nanos() - 3 * bundle.prices()?.base_fee().nanos());
    assert_eq!(testbed.all_runs().await?, 0);
    Ok(())
}

/// Generations have separate records, so only the proofs can keep a ticket out of one of them.
#[tokio::test(flavor = "multi_thread")]
async fn a_ticket_that_is_offered_in_both_generations_at_once_is_accepted_once() -> Result<()> {
    let testbed = common::start_after_groth16(Shape::default()).await?;
    let (gateways, mut spender) = (testbed.gateways(), Spender::new(&testbed));
    let before = spender.deposit(&testbed, 1, "1").await?;
    let after = spender.deposit_everywhere(&testbed, E, "1").await?;
    for key in [OLD, NEW] {
        spender.fetch_key(&gateways[0], key).await?;
    }
    for ticket in [before, after] {
        let mut offers = Vec::new();
        for (key, floor, named) in
            [OLD, NEW].into_iter().flat_map(|key| [(key, 0, 1), (key, 0, E), (key, E, E)])
        {
            let Ok(offer) = spender.offer(
                key,
                &spender.witness(ticket, ticket, floor, named),
                BUILT_IN_PATH,
                NOW,
            ) else {
                continue;
            };
            // He may also send another floor than he proved.
            for floor in [0, E] {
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
