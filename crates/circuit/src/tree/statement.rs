//! The four statements against the tree, as constraints.

use blstrs::Scalar;
use ff::{Field, PrimeField};
use quietmeter_credit::{OWNER_BITS, RefundPublicKey, TicketId, hash, pack, to_scalar};
use quietmeter_protocol::notes::Source;
use quietmeter_protocol::{Element, Epoch, Money, Root};

use crate::gadgets::{Gadgets, one, shifted_down, zero};
use crate::groth16::{Shape, domain};
use crate::statement::{
    DepositValues, Kind, RefundValues, Statement, path_under, public_inputs, ranged,
};
use crate::system::{Recorder, System};

/// The constant, the four public inputs and the two committed ones.
pub const ROWS: usize = 7;

/// What a tree proof shows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TreeStatement {
    /// A leaf of the owner is under the root.
    Member,
    /// The credit is that of the deposit whose ticket has this name (C1, C5).
    Deposit,
    /// The name is that of a deposit's gate, and the credit is at most that deposit (K5).
    Gate,
    /// The same, and a refund ticket under this key of the generation before sent the credit there (K6).
    Bridge(RefundPublicKey),
}

/// What a tree proof is about. Those of [`TreeStatement::Member`] are zero, but for root and owner.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Inputs {
    /// Of the tree that has the leaf.
    pub root: Root,
    /// No later than its generation's last (K3).
    pub epoch: Epoch,
    /// For a gate, the switch's epoch.
    pub floor: Epoch,
    /// The entry's.
    pub name: Element,
    /// Committed to.
    pub owner: u128,
    /// Committed to.
    pub credit: Money,
}

impl Inputs {
    /// Those of [`TreeStatement::Member`].
    pub fn of_member(root: Root, owner: u128) -> Self {
        Self { root, epoch: 0, floor: 0, name: Element::default(), owner, credit: Money::ZERO }
    }

    /// In the order of the key's rows, after the constant's.
    pub fn to_scalars(&self) -> [Scalar; ROWS - 1] {
        let [epoch, floor] = [self.epoch, self.floor].map(|it| u64::from(it).into());
        let (owner, credit) = (Scalar::from_u128(self.owner), self.credit.nanos().into());
        [to_scalar(self.root.0), epoch, floor, to_scalar(self.name), owner, credit]
    }
}

/// What a prover feeds a statement: bare field elements, with nothing checked.
#[derive(Clone, Default)]
pub struct Values {
    pub inputs: [Scalar; ROWS - 1],
    pub secret: Scalar,
    /// 1 if the commitment has a stub, and 0 if not.
    pub is_stubbed: Scalar,
    /// The member key and the stub. Only a member's proof reads them, since an entry works them out.
    pub membership: [Scalar; 2],
    /// Index, lane and opening epoch: of the ticket that enters, or for a gate of the leaf's.
    pub ticket: [Scalar; 3],
    pub deposit: DepositValues,
    /// For a bridge, the ticket whose spend sent to the gate.
    pub source: Scalar,
    pub transferred: RefundValues,
}

impl TreeStatement {
    /// That of the spends which show it.
    pub fn source(&self) -> Source {
        match self {
            Self::Member => Source::Note,
            Self::Deposit => Source::Deposit,
            Self::Gate => Source::Gate,
            Self::Bridge(_) => Source::Bridge,
        }
    }

    /// A test keeps these true.
    pub(super) fn shape(&self) -> Shape {
        let (variables, domain) = match self {
            Self::Member => (5665, &domain::SMALL),
            Self::Deposit => (6134, &domain::SMALL),
            Self::Gate => (6158, &domain::SMALL),
            Self::Bridge(_) => (8716, &domain::LARGE),
        };
        Shape { variables, rows: ROWS, domain }
    }

    pub(super) fn record(&self) -> Recorder {
        let mut recorder = Recorder::default();
        self.run(&mut recorder, &Values::default());
        recorder
    }

    pub(super) fn run<S: System>(&self, cs: &mut S, values: &Values) {
        let [root, epoch, floor, name, owner, credit] = public_inputs(cs, values.inputs);
        let secret = cs.variable(values.secret);
        cs.begin("N17", "one of two forms");
        let is_stubbed = cs.variable(values.is_stubbed);
        cs.boolean(&is_stubbed);
        cs.begin("N17", "member key");
        let member = hash::member_key(&mut cs.sbox(), secret.clone());
        if *self == Self::Member {
            return member_under(cs, [root, owner, secret, member, is_stubbed], values);
        }
        owns(cs, &member, owner);

        // With a second reading of the number, a ticket could claim another birth, and a leaf a second gate.
        cs.begin("C5", "ticket in range");
        let fields = ranged(cs, values.ticket, TicketId::WIDTHS);
        let mut ticket = pack(fields.clone(), TicketId::WIDTHS);
        let [index, lane, opened] = fields;
        // The sigma proof's response for it must mean one integer in both groups.
        cs.begin("N5", "credit in range");
        cs.bits(&credit, Money::BITS as usize);

        cs.begin("N17", "commitment");
        let inner = hash::commitment_or_stub(
            &mut cs.sbox(),
            is_stubbed.clone(),
            secret.clone(),
            ticket.clone(),
        );
        let commitment = either_form(cs, &is_stubbed, inner.clone(), [member, inner]);
        let amount = path_under(cs, &root, commitment, &values.deposit);

        if *self == Self::Deposit {
            cs.begin("N8", "first ticket");
            cs.equal(&index, &zero());
            cs.begin("C1", "amount");
            cs.equal(&amount, &credit);
            cs.begin("C5", "not born before the floor");
            cs.bits(&(opened.clone() - floor), Epoch::BITS as usize);
            cs.begin("C5", "not born after the epoch");
            cs.bits(&(epoch - opened), Epoch::BITS as usize);
        } else {
            // A later leaf enters as a deposit.
            cs.begin("K6", "leaf opened before the switch");
            cs.bits(&(floor.clone() - opened - one()), Epoch::BITS as usize);
            cs.begin("K6", "at most the leaf");
            cs.bits(&(amount - credit.clone()), Money::BITS as usize);
            ticket = pack([zero(), lane, floor], TicketId::WIDTHS);
        }
        if let Self::Bridge(previous) = self {
            let (old, source) =
                (Statement::new(Kind::Bridge, previous), cs.variable(values.source));
            let opened = old.open(cs, "K6", &secret, &source, &one(), &values.transferred);
            cs.begin("K6", "addressed to the gate");
            cs.equal(&opened.to, &ticket);
            cs.begin("K6", "the credit was sent");
            cs.equal(&opened.sent, &credit);
        }
        cs.begin("C6", "name");
        let expected = hash::nullifier(&mut cs.sbox(), secret, ticket);
        cs.equal(&expected, &name);
    }
}

/// A leaf with a stub needs no secret, so that the holder of an allowance can show it (N18).
fn member_under<S: System>(
    cs: &mut S,
    [root, owner, secret, own_member, is_stubbed]: [S::Wire; 5],
    values: &Values,
) {
    let [member, stub] = values.membership.map(|value| cs.variable(value));
    cs.begin("N17", "the secret's member key");
    cs.enforce(&(one::<S::Wire>() - is_stubbed.clone()), &(member.clone() - own_member), &zero());
    owns(cs, &member, owner);
    cs.begin("N17", "commitment");
    let funds = cs.variable(values.deposit.ticket);
    let direct = hash::commitment(&mut cs.sbox(), secret, funds);
    let commitment = either_form(cs, &is_stubbed, direct, [member, stub]);
    path_under(cs, &root, commitment, &values.deposit);
}

fn either_form<S: System>(
    cs: &mut S,
    is_stubbed: &S::Wire,
    direct: S::Wire,
    [member, stub]: [S::Wire; 2],
) -> S::Wire {
    let stubbed = hash::stubbed_commitment(&mut cs.sbox(), member, stub);
    cs.product(is_stubbed, &(stubbed - direct.clone())) + direct
}

/// N7: `owner` is the low bits of `member`, read below the modulus.
fn owns<S: System>(cs: &mut S, member: &S::Wire, owner: S::Wire) {
    cs.begin("N7", "owner in range");
    cs.bits(&owner, OWNER_BITS);
    cs.begin("N7", "low bits of the member key");
    let high = shifted_down(member.clone() - owner, OWNER_BITS);
    cs.bits(&high, 255 - OWNER_BITS);
    // Otherwise the bits could be those of the key plus the modulus, and one secret in ten would have two owners.
    cs.begin("N7", "below the modulus");
    cs.bits(&(one::<S::Wire>() * highest() - high), 255 - OWNER_BITS);
}

/// The largest high part with which any owner stays below the modulus.
fn highest() -> Scalar {
    let (mut bytes, most) = ([0; 32], (-Scalar::ONE).to_bytes_le());
    bytes[..32 - OWNER_BITS / 8].copy_from_slice(&most[OWNER_BITS / 8..]);
    Scalar::from_bytes_le(&bytes).expect("it is small") - Scalar::ONE
}
