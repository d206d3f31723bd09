//! Ways to mint, reuse or revive credit, each with the one group of constraints that stops it.

use ff::Field;
use quietmeter_credit::poseidon::Native;
use quietmeter_credit::{power_of_two, schnorr, to_element, to_scalar};
use quietmeter_protocol::{DeploymentId, Nullifier, Refund};

use super::tests::{Lie, last_variable_of, violated};
use super::*;
use crate::Witness;
use crate::fixture::*;

// Places in the public inputs, in a state, and in a refund's terms.
pub const ROOT: usize = 0;
pub const EPOCH: usize = 1;
pub const FLOOR: usize = 2;
pub const NULLIFIER: usize = 3;
pub const PUBLIC_SALT: usize = 4;
pub const STATE: usize = 5;
pub const RESERVE: usize = 6;
pub const LEFT: usize = 0;
pub const SENT: usize = 1;
pub const TO: usize = 2;
pub const SIGNED_SALT: usize = 0;
pub const REFUND: usize = 1;
pub const SIGNED_EPOCH: usize = 2;

pub const ONE: Scalar = Scalar::ONE;

pub struct Cheat {
    pub kind: Kind,
    pub aim: &'static str,
    pub group: String,
    pub values: Values,
    pub lie: Option<Lie>,
}

impl Cheat {
    /// Edits [`later_spend`], and then makes the public nullifier and state fit the edit.
    fn new(group: impl Into<String>, aim: &'static str, edit: impl FnOnce(&mut Values)) -> Self {
        Self::on(Kind::Spend, group, aim, edit)
    }

    /// The same for either statement. A bridge starts from [`crossing`].
    pub fn on(
        kind: Kind,
        group: impl Into<String>,
        aim: &'static str,
        edit: impl FnOnce(&mut Values),
    ) -> Self {
        let mut values = example(kind);
        edit(&mut values);
        let ticket = if kind == Kind::Spend { ticket(&values) } else { gate(&values) };
        let secret = values.secret;
        let pad = hash::pad(&mut Native, secret, ticket, values.public[PUBLIC_SALT]);
        values.public[NULLIFIER] = hash::nullifier(&mut Native, secret, ticket);
        values.public[STATE] = pad + pack(values.state, State::WIDTHS);
        Self { kind, aim, group: group.into(), values, lie: None }
    }

    /// Also changes the last variable of the group.
    pub fn lying(mut self, change: impl Fn(Scalar) -> Scalar + Send + Sync + 'static) -> Self {
        self.lie = Some(Lie {
            variable: last_variable_of(self.kind, &self.group),
            change: Box::new(change),
        });
        self
    }

    /// Also moves the value of the width-3 hash with which the group ends.
    pub fn moving_hash(self, by: Scalar) -> Self {
        let mut cs = Recorder::default();
        let input = cs.variable(ONE);
        let hash = hash::leaf(&mut cs.sbox(), input.clone(), input);
        let step = by * hash.0.last().unwrap().1.invert().unwrap();
        self.lying(move |value| value + step)
    }

    pub fn publishing(mut self, input: usize) -> Self {
        self.values.public[input] += ONE;
        self
    }
}

fn honest(witness: &Witness) -> Values {
    super::tests::honest(Kind::Spend, witness)
}

fn example(kind: Kind) -> Values {
    super::tests::honest(kind, &if kind == Kind::Spend { later_spend() } else { crossing() })
}

pub fn gate(values: &Values) -> Scalar {
    pack([n(0), values.ticket[1], values.public[FLOOR]], TicketId::WIDTHS)
}

pub fn n(number: u64) -> Scalar {
    number.into()
}

pub fn ticket(values: &Values) -> Scalar {
    pack(values.ticket, TicketId::WIDTHS)
}

/// Adds 2^56 to what the spend writes, spread so that each field stays in range.
fn keep_a_fortune(values: &mut Values) {
    values.state[SENT] += values.state[LEFT] + ONE;
    values.state[LEFT] = power_of_two(56) - ONE;
}

/// Has the gateway sign the terms that `read` packs to, with `nullifier` and a state that happens to
/// open as `read` says. A cheat could find such an accident in some 2^31 tries.
pub fn sign_lucky(read: &mut RefundValues, opener: Scalar, nullifier: Scalar) {
    let pad = hash::pad(&mut Native, secret().expose_scalar(), opener, read.terms[SIGNED_SALT]);
    let terms = pack(read.terms, hash::TERMS_WIDTHS).to_bytes_le();
    let field = |at: usize, bytes: usize| {
        u64::from_le_bytes(from_fn(|i| if i < bytes { terms[at + i] } else { 0 }))
    };
    let refund = Refund {
        nullifier: Nullifier(to_element(nullifier)),
        salt: field(0, 8),
        state: to_element(pad + pack(read.state, State::WIDTHS)),
        amount: money(field(8, 7)),
        epoch: field(15, 4) as u32,
    };
    let signed = REFUND_KEY.sign(&DeploymentId([1; 32]), &refund);
    let signature = REFUND_KEY.public_key().signature(&signed).unwrap();
    (read.challenge, read.response) = (signature.challenge, signature.response);
}

pub fn nullifier(ticket: Scalar) -> Scalar {
    hash::nullifier(&mut Native, secret().expose_scalar(), ticket)
}

pub fn cheats() -> Vec<Cheat> {
    let kind = Kind::Spend;
    let lists = [funded(), carried(), transferred(), solvent(kind), alive(), outputs(kind)];
    lists.into_iter().chain(["C2", "C3"].map(|rule| forged(kind, rule))).flatten().collect()
}

fn funded() -> Vec<Cheat> {
    let inflate = |v: &mut Values| {
        *v = honest(&first_spend());
        v.deposit.amount += ONE;
        v.state[LEFT] += ONE;
    };
    let leaf = first_spend().path.leaf();
    let inflated = hash::leaf(&mut Native, to_scalar(leaf.commitment.0), n(1001));
    vec![
        Cheat::new("C1 leaf", "read a leaf as a larger one", inflate)
            .moving_hash(leaf.hash() - inflated),
        Cheat::new("C1 path", "use a leaf that is not in the tree", inflate),
        Cheat::new("C1 path", "spend another wallet's deposit", |v| {
            *v = honest(&first_spend());
            v.secret += ONE;
        }),
        Cheat::new("C1 root", "use a tree of one's own", |_| {}).publishing(ROOT),
        Cheat::new("C1 funds this ticket", "count a deposit again", |v| v.state[LEFT] += n(1000))
            .lying(|_| n(0)),
        Cheat::new("C4 balance", "count a deposit again, with no lie", |v| {
            v.state[LEFT] += n(1000)
        }),
        Cheat::new("C1 amount", "count more than the leaf", |v| v.state[LEFT] += ONE)
            .lying(|amount| amount + ONE),
    ]
}

fn carried() -> Vec<Cheat> {
    vec![
        Cheat::new("C2 required after ticket 0", "give a later ticket its lane's birth", |v| {
            v.carried = RefundValues::default();
            v.state[LEFT] -= n(940);
            (v.public[FLOOR], v.public[EPOCH]) = (n(9), n(10));
        })
        .lying(|_| n(0)),
        Cheat::new("C2 signature's challenge", "carry one refund into two tickets", |v| {
            v.ticket[0] += ONE;
            v.has_transfer = n(0);
            v.state[LEFT] -= n(300);
        }),
        Cheat::new("C4 balance", "carry unsigned money into ticket 0", |v| {
            *v = honest(&first_spend());
            v.carried.state[LEFT] = n(50);
            v.state[LEFT] += n(50);
        }),
        Cheat::new("C2 amount", "count more than was carried", |v| v.state[LEFT] += ONE)
            .lying(|amount| amount + ONE),
        Cheat::new("C2 state in range", "read a unit of `sent` as 2^56 of `left`", |v| {
            v.carried.state[LEFT] += power_of_two(56);
            v.carried.state[SENT] -= ONE;
            keep_a_fortune(v);
        }),
        Cheat::new("C2 state in range", "take more `left` out of a fraction of `sent`", |v| {
            v.carried.state[LEFT] += ONE;
            v.carried.state[SENT] -= ONE.shr(56);
            v.state[LEFT] += ONE;
        }),
        Cheat::new("C2 state in range", "take more `left` out of a fraction of `to`", |v| {
            v.carried.state[LEFT] += ONE;
            v.carried.state[TO] -= ONE.shr(112);
            v.state[LEFT] += ONE;
        }),
        Cheat::new("C2 terms in range", "read an epoch as 2^56 of refund", |v| {
            v.carried.terms[REFUND] += power_of_two(56);
            v.carried.terms[SIGNED_EPOCH] -= ONE;
            v.public[FLOOR] -= ONE;
            keep_a_fortune(v);
        }),
        Cheat::new("C2 terms in range", "take more refund out of the salt", |v| {
            v.carried.terms[REFUND] += ONE;
            v.carried.terms[SIGNED_SALT] -= power_of_two(64);
            let previous = ticket(v) - ONE;
            sign_lucky(&mut v.carried, previous, nullifier(previous));
            v.state[LEFT] += ONE;
        }),
    ]
}

fn transferred() -> Vec<Cheat> {
    let readdress = |v: &mut Values| {
        v.transferred.state[TO] += ONE;
        sign_lucky(&mut v.transferred, v.source, nullifier(v.source));
    };
    let other_salt = |field: usize, unit: Scalar| {
        Cheat::new("C3 terms in range", "try salts until the state opens to more", move |v| {
            v.transferred.terms[SIGNED_SALT] += ONE;
            v.transferred.terms[field] -= unit;
            sign_lucky(&mut v.transferred, v.source, nullifier(v.source));
        })
    };
    vec![
        // The flag also scales the hash's high bits, so the cheat waits for a hash with room.
        (0..)
            .map(|salt| {
                Cheat::new("C3 counts once or not at all", "count a transfer twice", |v| {
                    v.transferred.terms[SIGNED_SALT] = n(salt);
                    sign_lucky(&mut v.transferred, v.source, nullifier(v.source));
                    v.has_transfer = n(2);
                    v.state[LEFT] += n(300);
                })
            })
            .find(|cheat| violated(Kind::Spend, &cheat.values, None).len() <= 1)
            .unwrap(),
        Cheat::new("C4 balance", "count a transfer said to be absent", |v| v.has_transfer = n(0)),
        Cheat::new("C3 addressed to this ticket", "take another ticket's transfer", readdress),
        Cheat::new("C3 addressed to this ticket", "count what the last ticket sent away", |v| {
            (v.source, v.transferred) = (ticket(v) - ONE, v.carried.clone());
            v.state[LEFT] -= n(300 - 25);
        }),
        Cheat::new("C3 amount", "count more than was sent", |v| v.state[LEFT] += ONE)
            .lying(|amount| amount + ONE),
        Cheat::new("C3 state in range", "take more `sent` out of a negative `left`", |v| {
            v.transferred.state[SENT] += ONE;
            v.transferred.state[LEFT] -= power_of_two(56);
            v.state[LEFT] += ONE;
        }),
        Cheat::new("C3 state in range", "read part of `to` as 2^56 of `sent`", |v| {
            readdress(v);
            v.transferred.state[TO] -= ONE;
            v.transferred.state[SENT] += power_of_two(56);
            keep_a_fortune(v);
        }),
        other_salt(REFUND, ONE.shr(64)),
        other_salt(SIGNED_EPOCH, ONE.shr(120)),
    ]
}

/// The refund ticket that `rule` reads, after the number of the ticket that it is for.
fn read_by<'a>(rule: &str, v: &'a mut Values) -> (Scalar, &'a mut RefundValues) {
    if rule == "C2" { (ticket(v) - ONE, &mut v.carried) } else { (v.source, &mut v.transferred) }
}

/// Attacks on the signature of the refund ticket that `rule` reads.
pub fn forged(kind: Kind, rule: &'static str) -> Vec<Cheat> {
    let group = |purpose: &str| format!("{rule} {purpose}");
    let counted = if rule == "C2" { LEFT } else { SENT };
    let inflate = |v: &mut Values| {
        read_by(rule, v).1.state[counted] += ONE;
        v.state[LEFT] += ONE;
    };
    let own = read_by(rule, &mut example(kind)).0;
    let other = nullifier(n(12345));
    vec![
        Cheat::on(kind, group("signature's challenge"), "change a signed state", inflate),
        Cheat::on(kind, group("signature's challenge"), "change a signed refund", |v| {
            read_by(rule, v).1.terms[REFUND] += ONE;
            v.state[LEFT] += n((rule == "C2").into());
        }),
        Cheat::on(kind, group("signature's challenge"), "change a signed epoch", |v| {
            read_by(rule, v).1.terms[SIGNED_EPOCH] += ONE;
        }),
        Cheat::on(kind, group("ticket's pad"), "open a state with another pad", inflate)
            .moving_hash(-power_of_two(56 * counted)),
        Cheat::on(
            kind,
            group("ticket's nullifier"),
            "open another spend's ticket as one's own",
            |v| {
                sign_lucky(read_by(rule, v).1, own, other);
            },
        )
        .moving_hash(other - nullifier(own)),
        Cheat::on(kind, group("signature's nonce"), "choose the nonce point freely", |v| {
            inflate(v);
            let (secret, read) = (v.secret, read_by(rule, v).1);
            let pad = hash::pad(&mut Native, secret, own, read.terms[SIGNED_SALT]);
            let state = pad + pack(read.state, State::WIDTHS);
            let message = [nullifier(own), state, pack(read.terms, hash::TERMS_WIDTHS)];
            let hash = hash::challenge(&mut Native, REFUND_KEY.public_key().tag(), n(0), message);
            let mut bytes = hash.to_bytes_le();
            bytes[schnorr::CHALLENGE_BITS / 8..].fill(0);
            read.challenge = Scalar::from_bytes_le(&bytes).unwrap();
        })
        .lying(|_| n(0)),
    ]
}

pub fn solvent(kind: Kind) -> Vec<Cheat> {
    vec![
        Cheat::on(kind, "C4 balance", "keep one unit too many", |v| v.state[LEFT] += ONE),
        Cheat::on(kind, "C4 balance", "send one unit too many", |v| v.state[SENT] += ONE),
        Cheat::on(kind, "C4 balance", "reserve one unit too many", |_| {}).publishing(RESERVE),
        Cheat::on(kind, "C4 state in range", "overdraw into a negative `left`", |v| {
            v.public[RESERVE] += v.state[LEFT] + ONE;
            v.state[LEFT] = -ONE;
        }),
        Cheat::on(kind, "C4 state in range", "overdraw into a negative `sent`", |v| {
            v.public[RESERVE] += n(201);
            v.state[SENT] = -ONE;
        }),
        Cheat::on(kind, "C4 state in range", "hide more `left` in a fraction of `to`", |v| {
            v.state[TO] += n(5000).shr(112);
        }),
    ]
}

fn alive() -> Vec<Cheat> {
    // Ticket 0 of a lane opened in epoch 10, read as the successor of a ticket settled in epoch 20.
    let reborn = |index: Scalar, lane: Scalar, opened: Scalar| {
        Cheat::new("C5 ticket in range", "give a spent ticket 0 a later birth", move |v| {
            *v = honest(&Witness { transferred: None, ..later_spend() });
            v.ticket = [index, lane, opened];
            assert_eq!(ticket(v), TicketId::first(10, 5).to_scalar());
            let previous = ticket(v) - ONE;
            sign_lucky(&mut v.carried, previous, nullifier(previous));
        })
    };
    vec![
        Cheat::new("C5 not born before the floor", "hide an old use", |_| {}).publishing(FLOOR),
        Cheat::new("C5 not born before the floor", "hide an old use of ticket 0", |v| {
            *v = honest(&first_spend());
            (v.public[FLOOR], v.public[EPOCH]) = (n(11), n(12));
        }),
        Cheat::new("C5 not born after the epoch", "be filed below later floors", |v| {
            (v.public[FLOOR], v.public[EPOCH]) = (n(18), n(19));
        }),
        Cheat::new("C5 birth", "claim a later birth", |v| v.public[FLOOR] += ONE)
            .lying(|born| born + ONE),
        Cheat::new("C5 ticket in range", "read a later ticket as a new lane's first", |v| {
            let number = ticket(v);
            v.ticket = [n(0), (number - n(21).shl(80)).shr(32), n(21)];
            v.state[LEFT] -= n(940);
        }),
        reborn(power_of_two(32), n(4), n(10)),
        reborn(ONE, n(5), n(10) - ONE.shr(80)),
    ]
}

pub fn outputs(kind: Kind) -> Vec<Cheat> {
    vec![
        Cheat::on(kind, "C6 nullifier", "spend under a second nullifier", |_| {})
            .publishing(NULLIFIER),
        Cheat::on(kind, "C6 state", "publish a state with more left", |_| {}).publishing(STATE),
        Cheat::on(kind, "C6 state", "have another salt signed", |_| {}).publishing(PUBLIC_SALT),
    ]
}
