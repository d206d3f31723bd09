//! A depositor has one store node's certificate. It comes with neither the refund key nor the store key.

use anyhow::{Context, Result};
use quietmeter::fetch;
use quietmeter::local::Shape;
use quietmeter_circuit::ProveError;
use quietmeter_credit::TicketId;
use quietmeter_deploy::Bundle;
use quietmeter_lab::{CHAT, Testbed, chat, eventually};
use quietmeter_notes::Note;
use quietmeter_protocol::api::{BUILT_IN_PATH, Code, REFUNDS_PATH};
use quietmeter_protocol::{Element, Money, RefundTicket, Salt};
use quietmeter_store_core::{Fetch, Fetched, PeerMessage, Request, Settlement, Slot, Terms};
use quietmeter_store_link::wire::{Frame, PROTOCOL};
use quietmeter_transport::{Credentials, Endpoint, Link, Role, connect};

use super::note_spender::Keys;
use super::note_thief::{BEFORE, LATE, refusal};
use super::spender::{Offer, Spender, dollars};
use super::thief::{E, gate, unprovable};
use super::{common, quietmeter};

const ROBBED: &str = "store-2";
const DEPOSIT: &str = "5";

async fn links(testbed: &Testbed, stolen: &Credentials) -> Result<Vec<Link>> {
    let (map, mut links) = (testbed.operator.ledger.status().await?.map, Vec::new());
    for (_, node) in map.nodes().filter(|(_, node)| node.spec.name != ROBBED) {
        let (name, address) = (node.spec.name.clone(), node.spec.address.clone());
        links
            .push(connect(stolen, &Endpoint { name, role: Role::Store, address }, PROTOCOL).await?);
    }
    Ok(links)
}

/// Reads a replica's undecided records, as a peer that rejoins would.
async fn find(testbed: &Testbed, link: &mut Link, salt: Salt) -> Result<Option<(Slot, Terms)>> {
    for (shard, view) in testbed.operator.ledger.status().await?.map.shards() {
        let fetch = Fetch::Open { view: view.clone(), after: None };
        link.sender.send(&Frame::Message(PeerMessage::Fetch { tag: 1, shard, fetch }))?;
        let fetched = loop {
            if let Frame::Message(PeerMessage::Fetched { fetched, .. }) =
                link.receiver.receive().await?
            {
                break fetched;
            }
        };
        if let Fetched::Open { records, .. } = fetched
            && let Some((key, record)) = records.iter().find(|(_, it)| it.terms.salt == salt)
        {
            return Ok(Some((Slot { shard, key: *key }, record.terms.clone())));
        }
    }
    Ok(None)
}

/// A cluster whose robbed node is down, and that node's certificate.
async fn robbed() -> Result<(Testbed, Credentials)> {
    let mut testbed = common::start(Shape::default()).await;
    let stolen = Bundle::open(&testbed.operator.cluster.bundle_path(ROBBED))?.credentials()?;
    testbed.process(ROBBED).kill();
    Ok((testbed, stolen))
}

fn slow_chat() -> String {
    chat("[sim tokens=8 pace=60s]")
}

/// He makes a `slow` call of his own, finds its record by its salt, and marks it decided with another salt and state.
/// The refund is no more than the reserve, so no bound on amounts would stop this.
async fn mint(
    testbed: &Testbed,
    stolen: &Credentials,
    slow: &Offer,
    (salt, state): (Salt, Element),
) -> Result<RefundTicket> {
    let (gateway, claim) = (testbed.gateways().remove(0), slow.spend.claim);
    let minting = async {
        let mut links = links(testbed, stolen).await?;
        let (slot, terms) = eventually("his claim is found", async || {
            find(testbed, &mut links[0], claim.salt).await
        })
        .await?;
        let settlement = Settlement { salt, state: state.into(), ..terms.charged(Money::ZERO) };
        for link in &links {
            link.sender.send(&Frame::Message(PeerMessage::Request(Request::Decided {
                slot,
                settlement: settlement.clone(),
            })))?;
        }
        let look_up = format!("{gateway}{REFUNDS_PATH}{}?epoch=1", claim.nullifier.0);
        eventually("his ticket is signed", async || {
            Ok(fetch::ticket(&fetch::get(&look_up).await?).ok())
        })
        .await
    };
    let calling = async {
        slow.to(&gateway).await?;
        std::future::pending().await
    };
    tokio::select! { ticket = minting => ticket, failed = calling => failed }
}

async fn revoke_and_rotate(testbed: &Testbed, stolen: &Credentials) -> Result<()> {
    quietmeter(testbed, &["revoke", ROBBED]).await?;
    eventually("his certificate is refused", async || {
        let Ok(mut links) = links(testbed, stolen).await else { return Ok(Some(())) };
        Ok(find(testbed, &mut links[0], 0).await.err().map(drop))
    })
    .await?;
    quietmeter(testbed, &["rotate", "--now"]).await.map(drop)
}

/// He makes a deposit, and then a note of his own choosing. Returns the deposit's ticket and that note.
async fn mint_a_note(
    testbed: &Testbed,
    stolen: &Credentials,
    spender: &mut Spender,
) -> Result<(TicketId, Note)> {
    let (gateway, leaf) =
        (&testbed.gateways()[0], spender.deposit_everywhere(testbed, 1, DEPOSIT).await?);
    let old = &Keys::fetch(spender, gateway, 0).await?;
    let note = spender.enter(old, leaf, BEFORE)?.served(BUILT_IN_PATH, gateway).await?.next;
    // He joins the state of a spend that reserves little to the refund of one that reserves much.
    let mut call = spender.show(old, &note, leaf, BEFORE)?;
    let thrifty = call.draft()?.claim();
    call.plan.reserve = dollars("1");
    let slow = call.offer_body(CHAT, slow_chat())?;
    let ticket = mint(testbed, stolen, &slow, (thrifty.salt, thrifty.state)).await?;
    Ok((leaf, call.read(&ticket)?.next))
}

/// Still open: see `journal/bugs/stolen-store-certificate.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "one store node's certificate has minted credit")]
async fn one_store_nodes_certificate_mints_nothing() {
    let (testbed, stolen) = robbed().await.unwrap();
    let (_, note) = mint_a_note(&testbed, &stolen, &mut Spender::new(&testbed)).await.unwrap();
    assert!(note.amount() <= dollars(DEPOSIT), "one store node's certificate has minted credit");
}

#[tokio::test(flavor = "multi_thread")]
async fn after_revoke_and_rotate_he_keeps_no_more_than_he_deposited() -> Result<()> {
    let (testbed, stolen) = robbed().await?;
    let (gateway, mut spender) = (&testbed.gateways()[0], Spender::new(&testbed));
    let (leaf, minted) = mint_a_note(&testbed, &stolen, &mut spender).await?;
    let (old, new) =
        (&Keys::fetch(&spender, gateway, 0).await?, &Keys::fetch(&spender, gateway, 1).await?);
    assert!(minted.amount() > dollars("5.9"));
    revoke_and_rotate(&testbed, &stolen).await?;

    let late = spender.show(old, &minted, leaf, LATE)?;
    assert_eq!(refusal(late, CHAT, gateway).await?, Code::GenerationEnded);
    let mut moving = spender.show(old, &minted, leaf, LATE)?;
    let moved = moving.sending("5.5", gate(leaf)).served(BUILT_IN_PATH, gateway).await?;
    let at_gate = moved.transfer.context("it sent nothing")?;
    assert_eq!(unprovable(spender.cross(new, leaf, &at_gate, E)), ProveError::OverTheDeposit);
    Ok(())
}
