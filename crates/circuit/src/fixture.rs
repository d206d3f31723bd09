//! Keys and honest witnesses for this crate's tests.

use std::sync::LazyLock;

use quietmeter_credit::tree::{Leaf, MemoryTree};
use quietmeter_credit::{RefundKey, State, TicketId, WalletSecret};
use quietmeter_protocol::{Commitment, DeploymentId, Epoch, Money, Refund, SchnorrTicket};
use quietmeter_verifier::VerifyingKey;

use crate::{ProvingKey, Trapdoor, Witness, setup, setup_bridge};

pub static REFUND_KEY: LazyLock<RefundKey> = LazyLock::new(|| RefundKey::from_seed(&[7; 32]));
pub static KEYS: LazyLock<(ProvingKey, VerifyingKey)> =
    LazyLock::new(|| setup(&trapdoor(), REFUND_KEY.public_key()));
/// The bridge out of the generation of [`REFUND_KEY`].
pub static BRIDGE_KEYS: LazyLock<(ProvingKey, VerifyingKey)> =
    LazyLock::new(|| setup_bridge(&bridge_trapdoor(), REFUND_KEY.public_key()));

pub fn trapdoor() -> Trapdoor {
    trapdoor_from(1001)
}

pub fn bridge_trapdoor() -> Trapdoor {
    trapdoor_from(2001)
}

fn trapdoor_from(first: u64) -> Trapdoor {
    let [tau, alpha, beta, gamma, delta] = std::array::from_fn(|at| (first + at as u64).into());
    Trapdoor { tau, alpha, beta, gamma, delta }
}

pub const SALT: u64 = 0x5a17_0000_0000_0001;

pub fn money(nanos: u64) -> Money {
    Money::from_nanos(nanos).unwrap()
}

pub fn secret() -> WalletSecret {
    WalletSecret::from_bytes(&[3; 32]).unwrap()
}

/// The refund ticket that a gateway would give for a spend of `ticket`.
pub fn settled(ticket: TicketId, state: State, refund: u64, epoch: Epoch) -> SchnorrTicket {
    let (nullifier, state) = (secret().nullifier(ticket), secret().seal(ticket, SALT, &state));
    let refund = Refund { nullifier, salt: SALT, state, amount: money(refund), epoch };
    REFUND_KEY.sign(&DeploymentId([1; 32]), &refund)
}

/// Spends a deposit of 1,000, made in epoch 10, and reserves 100.
pub fn first_spend() -> Witness {
    let ticket = secret().deposit_ticket(10, 0);
    let mut tree = MemoryTree::default();
    for index in 0..21 {
        let commitment =
            if index == 6 { secret().commitment(ticket) } else { Commitment(index.into()) };
        tree.append(&Leaf { commitment, amount: money(1000) }).unwrap();
    }
    Witness {
        secret: secret(),
        ticket,
        deposit_ticket: ticket,
        path: tree.path(6).unwrap(),
        carried: None,
        transferred: None,
        send: None,
        reserve: money(100),
        epoch: 10,
        floor: 9,
    }
}

/// Uses every part of the statement in epoch 21: it carries 900 + 40 from epoch 20, receives 300,
/// reserves 100 and sends 200, which leaves 940.
pub fn later_spend() -> Witness {
    let first = first_spend();
    let ticket = first.ticket.next().unwrap();
    let source = TicketId::first(19, 77);
    let kept = State { left: money(900), sent: money(25), to: Some(source) };
    let sent = State { left: money(5), sent: money(300), to: Some(ticket) };
    Witness {
        ticket,
        carried: Some(settled(first.ticket, kept, 40, 20)),
        transferred: Some((source, settled(source, sent, 8, 19))),
        send: Some((TicketId::first(21, 78), money(200))),
        epoch: 21,
        floor: 20,
        ..first
    }
}

/// Spends, in epoch 21, the gate that the deposit of 1,000 has at a switch in epoch 20. It was sent
/// 700, reserves 10 and sends 200, which leaves 490.
pub fn crossing() -> Witness {
    crossing_with(700)
}

pub fn crossing_with(sent: u64) -> Witness {
    let (first, source) = (first_spend(), TicketId::first(19, 77));
    let gate = first.ticket.gate(20).unwrap();
    let sent = State { left: money(5), sent: money(sent), to: Some(gate) };
    Witness {
        ticket: gate,
        transferred: Some((source, settled(source, sent, 8, 19))),
        send: Some((TicketId::first(21, 78), money(200))),
        reserve: money(10),
        epoch: 21,
        floor: 20,
        ..first
    }
}
