//! The rules C1 to C6 as constraints, and the parts that the [bridge](bridge) shares with them.
//!
//! The gateway checks the widths of the public `epoch`, `floor`, `salt` and `reserve` (C7), and the
//! ledger that of a deposit's amount. Every other number is range-checked here, so no sum wraps.

mod bridge;
#[cfg(test)]
mod bridge_cheats;
#[cfg(test)]
mod cheats;
#[cfg(test)]
mod tests;
mod values;

use std::array::from_fn;

use blstrs::Scalar;
use quietmeter_credit::schnorr::CHALLENGE_BITS;
use quietmeter_credit::{PUBLIC_INPUTS, RefundPublicKey, State, TicketId, hash, pack};
use quietmeter_protocol::Epoch;

pub use self::values::{DepositValues, RefundValues, Values};
use crate::gadgets::jubjub::NonceGadget;
use crate::gadgets::{Gadgets, one, shifted_down, zero};
use crate::system::{Recorder, System};

/// The variables that the verifier knows: the constant 1, then the public inputs.
pub const PUBLIC_VARIABLES: usize = 1 + PUBLIC_INPUTS;
/// The request digest's variable. It appears in one constraint, and nothing is computed from it.
pub const DIGEST: usize = PUBLIC_VARIABLES - 1;

/// What a proof is about. Both kinds have the same public inputs, so one verifier serves both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A ticket pays from credit of its own generation (C1 to C6).
    Spend,
    /// A gate pays from credit of the generation before (K6).
    Bridge,
}

impl Kind {
    /// The statement's variables, the constant 1 included. A test keeps this true.
    pub const fn variables(self) -> usize {
        match self {
            Self::Spend => 10790,
            Self::Bridge => 8278,
        }
    }
}

/// A statement that reads the refund tickets of one key, which is a constant in it.
pub struct Statement {
    kind: Kind,
    key_tag: Scalar,
    nonce: NonceGadget,
}

/// The contents of a refund ticket. They mean nothing unless the ticket was required.
pub struct Opened<W> {
    left: W,
    pub sent: W,
    pub to: W,
    refund: W,
    epoch: W,
}

impl Statement {
    pub fn new(kind: Kind, refund_key: &RefundPublicKey) -> Self {
        Self { kind, key_tag: refund_key.tag(), nonce: NonceGadget::new(refund_key) }
    }

    pub fn record(&self) -> Recorder {
        let mut recorder = Recorder::default();
        self.run(&mut recorder, &Values::default());
        recorder
    }

    pub fn run<S: System>(&self, cs: &mut S, values: &Values) {
        match self.kind {
            Kind::Spend => self.spend(cs, values),
            Kind::Bridge => self.bridge(cs, values),
        }
    }

    fn spend<S: System>(&self, cs: &mut S, values: &Values) {
        let [root, epoch, floor, nullifier, salt, state, reserve, _digest] =
            public_inputs(cs, values.public);
        let secret = cs.variable(values.secret);

        // One reading of the ticket's number, or a spent ticket could claim another birth.
        cs.begin("C5", "ticket in range");
        let fields = ranged(cs, values.ticket, TicketId::WIDTHS);
        let ticket = pack(fields.clone(), TicketId::WIDTHS);
        let [index, _lane, opened] = fields;

        let deposited = funded(cs, &secret, &ticket, &root, &values.deposit);

        cs.begin("C2", "required after ticket 0");
        let is_first = cs.is_zero(&index);
        let is_later = one::<S::Wire>() - is_first.clone();
        let previous = ticket.clone() - one();
        let last = self.open(cs, "C2", &secret, &previous, &is_later, &values.carried);
        cs.begin("C2", "amount");
        let carried = cs.product(&(last.left + last.refund), &is_later);

        let transferred = self.transferred(cs, &secret, &ticket, values);

        let written = solvent(cs, deposited + carried + transferred, reserve, values);

        cs.begin("C5", "birth");
        let born = cs.product(&(opened - last.epoch.clone()), &is_first) + last.epoch;
        cs.begin("C5", "not born before the floor");
        cs.bits(&(born.clone() - floor), Epoch::BITS as usize);
        cs.begin("C5", "not born after the epoch");
        cs.bits(&(epoch - born), Epoch::BITS as usize);

        bound(cs, secret, ticket, written, [nullifier, salt, state]);
    }

    /// C3: what another ticket of this secret sent to `ticket`.
    ///
    /// The source may be the previous ticket too. C2 counts its `left` and refund and this counts
    /// its `sent`, so nothing counts twice.
    fn transferred<S: System>(
        &self,
        cs: &mut S,
        secret: &S::Wire,
        ticket: &S::Wire,
        values: &Values,
    ) -> S::Wire {
        cs.begin("C3", "counts once or not at all");
        let present = cs.variable(values.has_transfer);
        cs.boolean(&present);
        let source = cs.variable(values.source);
        let Opened { sent, to, .. } =
            self.open(cs, "C3", secret, &source, &present, &values.transferred);
        cs.begin("C3", "addressed to this ticket");
        cs.enforce(&(to - ticket.clone()), &present, &zero());
        cs.begin("C3", "amount");
        cs.product(&sent, &present)
    }

    /// If `required` is 1, shows that the gateway signed these contents for `ticket` of `secret`.
    pub fn open<S: System>(
        &self,
        cs: &mut S,
        rule: &'static str,
        secret: &S::Wire,
        ticket: &S::Wire,
        required: &S::Wire,
        values: &RefundValues,
    ) -> Opened<S::Wire> {
        cs.begin(rule, "state in range");
        let contents = ranged(cs, values.state, State::WIDTHS);
        cs.begin(rule, "terms in range");
        let terms = ranged(cs, values.terms, hash::TERMS_WIDTHS);
        let ([left, sent, to], [salt, refund, epoch]) = (contents.clone(), terms.clone());

        // The signed nullifier fixes the secret and the ticket, and with the salt they fix the pad.
        // Without it a prover could try pads until the state opened to more money.
        cs.begin(rule, "ticket's nullifier");
        let nullifier = hash::nullifier(&mut cs.sbox(), secret.clone(), ticket.clone());
        cs.begin(rule, "ticket's pad");
        let pad = hash::pad(&mut cs.sbox(), secret.clone(), ticket.clone(), salt);
        let state = pad + pack(contents, State::WIDTHS);
        let message = [nullifier, state, pack(terms, hash::TERMS_WIDTHS)];

        cs.begin(rule, "signature's nonce");
        let [challenge, response] = [values.challenge, values.response].map(|v| cs.variable(v));
        let nonce_u = self.nonce.nonce_u(cs, &response, &challenge);
        cs.begin(rule, "signature's challenge");
        let hash = hash::challenge(&mut cs.sbox(), self.key_tag, nonce_u, message);
        // The hash is the challenge plus 127 higher bits. About one hash in ten has a second such
        // reading, past the modulus, which makes guessing a challenge 1.1 times as easy.
        let high = cs.product(&shifted_down(hash - challenge, CHALLENGE_BITS), required);
        cs.bits(&high, 255 - CHALLENGE_BITS);

        Opened { left, sent, to, refund, epoch }
    }
}

/// Gives each public variable a constraint of its own, `x * 0 = 0`. That makes their polynomials
/// independent, so that a proof cannot be moved to other inputs. Nothing else binds the digest.
pub fn public_inputs<S: System, const N: usize>(cs: &mut S, values: [Scalar; N]) -> [S::Wire; N] {
    cs.begin("C7", "public inputs");
    let inputs = values.map(|value| cs.variable(value));
    for input in [one()].iter().chain(&inputs) {
        cs.enforce(input, &zero(), &zero());
    }
    inputs
}

/// Variables that fit their widths, so that packing them has one reading.
pub fn ranged<S: System>(cs: &mut S, values: [Scalar; 3], widths: [u32; 3]) -> [S::Wire; 3] {
    from_fn(|field| {
        let variable = cs.variable(values[field]);
        cs.bits(&variable, widths[field] as usize);
        variable
    })
}

/// C1: a leaf of `secret` is under `root`. Returns its amount if it funds `ticket`, and otherwise 0.
fn funded<S: System>(
    cs: &mut S,
    secret: &S::Wire,
    ticket: &S::Wire,
    root: &S::Wire,
    values: &DepositValues,
) -> S::Wire {
    cs.begin("C1", "leaf");
    let funds = cs.variable(values.ticket);
    let amount = leaf_under(cs, root, secret, &funds, values);

    cs.begin("C1", "funds this ticket");
    let counts = cs.is_zero(&(funds - ticket.clone()));
    cs.begin("C1", "amount");
    cs.product(&amount, &counts)
}

/// Shows that a leaf under `root` funds the ticket `funds` of `secret`, and returns its amount.
fn leaf_under<S: System>(
    cs: &mut S,
    root: &S::Wire,
    secret: &S::Wire,
    funds: &S::Wire,
    values: &DepositValues,
) -> S::Wire {
    cs.begin("C1", "leaf");
    let amount = cs.variable(values.amount);
    let commitment = hash::commitment(&mut cs.sbox(), secret.clone(), funds.clone());
    in_tree(cs, root, [commitment, amount.clone()], values);
    amount
}

/// Shows that a leaf under `root` has this commitment, and returns its amount.
pub fn path_under<S: System>(
    cs: &mut S,
    root: &S::Wire,
    commitment: S::Wire,
    values: &DepositValues,
) -> S::Wire {
    cs.begin("C1", "leaf");
    let amount = cs.variable(values.amount);
    in_tree(cs, root, [commitment, amount.clone()], values);
    amount
}

fn in_tree<S: System>(
    cs: &mut S,
    root: &S::Wire,
    [commitment, amount]: [S::Wire; 2],
    values: &DepositValues,
) {
    let mut node = hash::leaf(&mut cs.sbox(), commitment, amount);
    cs.begin("C1", "path");
    for family in values.families {
        let family = family.map(|member| cs.variable(member));
        cs.one_of(&node, &family);
        node = hash::node(&mut cs.sbox(), family);
    }
    cs.begin("C1", "root");
    cs.equal(&node, root);
}

/// C4: `credit` is the reserve and what the new state holds. Returns that state, packed.
fn solvent<S: System>(cs: &mut S, credit: S::Wire, reserve: S::Wire, values: &Values) -> S::Wire {
    cs.begin("C4", "state in range");
    let written = ranged(cs, values.state, State::WIDTHS);
    let [left, sent, _to] = written.clone();
    cs.begin("C4", "balance");
    cs.equal(&credit, &(reserve + left + sent));
    pack(written, State::WIDTHS)
}

/// C6: the public nullifier is that of `ticket`, and the public state seals `written`.
fn bound<S: System>(
    cs: &mut S,
    secret: S::Wire,
    ticket: S::Wire,
    written: S::Wire,
    [nullifier, salt, state]: [S::Wire; 3],
) {
    cs.begin("C6", "nullifier");
    let expected = hash::nullifier(&mut cs.sbox(), secret.clone(), ticket.clone());
    cs.equal(&expected, &nullifier);
    cs.begin("C6", "state");
    let pad = hash::pad(&mut cs.sbox(), secret, ticket, salt);
    cs.equal(&(pad + written), &state);
}
