//! Prints fresh verifying keys and real spends under them as JSON, for other verifiers to check.

use quietmeter_circuit::{Prover, Trapdoor, Witness, setup, setup_bridge};
use quietmeter_credit::tree::{Leaf, MemoryTree};
use quietmeter_credit::{RefundKey, TicketId, WalletSecret, random_scalar, to_element};
use quietmeter_protocol::{DeploymentId, Proof, Refund, Spend};
use serde_json::json;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let key = RefundKey::from_seed(&random_scalar().to_bytes_le());
    let (proving_key, verifying_key) = setup(&Trapdoor::random(), key.public_key());
    let prover = Prover::new(proving_key);

    let secret = WalletSecret::random();
    let (ticket, other_lane) = (secret.deposit_ticket(5, 0), TicketId::random_lane(5));
    let mut tree = MemoryTree::default();
    tree.append(&Leaf { commitment: secret.commitment(ticket), amount: "1".parse()? })?;
    let fresh = Witness {
        secret,
        ticket,
        deposit_ticket: ticket,
        path: tree.path(0).ok_or("the deposit has no path")?,
        carried: None,
        transferred: None,
        send: None,
        reserve: "0.01".parse()?,
        epoch: 5,
        floor: 4,
    };

    let mut spends = Vec::new();
    let mut list = |digest, (claim, proof)| {
        let authorization =
            Spend { height: 1, claim, proof: Proof::Groth16(proof) }.to_authorization();
        let root = tree.frontier().root();
        spends.push(json!({ "authorization": authorization, "root": root, "digest": digest }));
        claim
    };
    let digest = to_element(random_scalar());
    let splitting = Witness { send: Some((other_lane, "0.25".parse()?)), ..fresh.clone() };
    let claim = list(digest, prover.prove(&splitting, digest)?);
    let refund =
        Refund::after(&claim, "0.002".parse()?).ok_or("the charge is above the reserve")?;
    let refund = key.sign(&DeploymentId([0; 32]), &refund);

    let next = ticket.next().ok_or("the lane has ended")?;
    for witness in [
        Witness { ticket: next, carried: Some(refund), ..fresh.clone() },
        Witness { ticket: other_lane, transferred: Some((ticket, refund)), ..fresh.clone() },
    ] {
        let digest = to_element(random_scalar());
        list(digest, prover.prove(&witness, digest)?);
    }

    let gate = ticket.gate(6).ok_or("the deposit is from after the switch")?;
    let leaving = Witness { send: Some((gate, "0.99".parse()?)), ..fresh.clone() };
    let (claim, _) = prover.prove(&leaving, digest)?;
    let refund = Refund::after(&claim, claim.reserve).ok_or("the charge is above the reserve")?;
    let transferred = Some((ticket, key.sign(&DeploymentId([0; 32]), &refund)));
    let crossing = Witness { ticket: gate, transferred, epoch: 6, floor: 6, ..fresh };
    let (proving_key, bridge_key) = setup_bridge(&Trapdoor::random(), key.public_key());
    list(digest, Prover::new(proving_key).prove(&crossing, digest)?);

    let [spend, bridge] = [verifying_key, bridge_key].map(|key| hex::encode(key.to_bytes()));
    println!("{}", json!({ "verifying_key": spend, "bridge_key": bridge, "spends": spends }));
    Ok(())
}
