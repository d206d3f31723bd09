//! The tree statements under a prover who may give any value, and their keys under a hostile provider.

use std::collections::BTreeSet;

use blstrs::{G1Affine, G1Projective, Scalar};
use ff::{Field, PrimeField};
use group::CurveAffine;
use quietmeter_credit::poseidon::Native;
use quietmeter_credit::tree::{Leaf, MemoryTree, Path};
use quietmeter_credit::{
    Form, OWNER_BITS, State, TicketId, WalletSecret, hash, pack, power_of_two,
};

use super::statement::Values;
use super::*;
use crate::fixture::*;
use crate::system::Evaluator;
use crate::{KeyError, ProveError};

const ROOT: usize = 0;
const EPOCH: usize = 1;
const FLOOR: usize = 2;
const NAME: usize = 3;
const OWNER: usize = 4;
const CREDIT: usize = 5;
const ONE: Scalar = Scalar::ONE;
const FORMS: [Form; 2] = [Form::Direct, Form::Stubbed];

type Cheat = (&'static [&'static str], fn(&mut Values));

fn statements() -> [TreeStatement; 4] {
    let bridge = TreeStatement::Bridge(*REFUND_KEY.public_key());
    [TreeStatement::Member, TreeStatement::Deposit, TreeStatement::Gate, bridge]
}

/// Of a deposit of 1,000 in epoch 10.
fn leaf(secret: &WalletSecret, form: Form) -> (TicketId, Path) {
    let (ticket, mut tree) = (secret.deposit_ticket(10, 0), MemoryTree::default());
    let commitment = secret.commitment_in(form, ticket);
    let index = tree.append(&Leaf { commitment, amount: money(1000) }).unwrap();
    (ticket, tree.path(index).unwrap())
}

/// A deposit enters in epoch 11, and a gate passes 700 in epoch 21, after a switch in epoch 20.
fn honest(statement: TreeStatement, form: Form) -> Values {
    let (secret, (ticket, path)) = (secret(), leaf(&secret(), form));
    let (source, state) =
        (TicketId::first(19, 77), State { left: money(5), sent: money(700), to: ticket.gate(20) });
    let old = Some((source, settled(source, state, 8, 19)));
    let crossing = |secret, path| Crossing {
        secret,
        deposit_ticket: ticket,
        path,
        switch: 20,
        epoch: 21,
        sent: state.sent,
        old,
    };
    let values = match &statement {
        TreeStatement::Member => Standing::Member { secret, ticket, path }.values(),
        TreeStatement::Deposit => {
            Standing::Deposit { secret, ticket, path, epoch: 11, floor: 10 }.values()
        }
        TreeStatement::Gate => crossing(secret, path).values(None),
        TreeStatement::Bridge(key) => crossing(secret, path).values(Some(key)),
    };
    values.unwrap().1
}

fn violated(statement: TreeStatement, values: &Values) -> Vec<String> {
    let mut evaluated = Evaluator::default();
    statement.run(&mut evaluated, values);
    evaluated.violated.iter().map(ToString::to_string).collect()
}

fn rename(values: &mut Values, ticket: [Scalar; 3]) {
    values.inputs[NAME] =
        hash::nullifier(&mut Native, values.secret, pack(ticket, TicketId::WIDTHS));
}

/// Each with the groups of constraints that stop it.
fn cheats(statement: TreeStatement, form: Form) -> Vec<Cheat> {
    let mut all: Vec<Cheat> = vec![
        (&["C1 root"], |it| it.inputs[ROOT] += ONE),
        (&["C1 path"], |it| it.is_stubbed = ONE - it.is_stubbed),
        (&["N17 one of two forms", "C1 path"], |it| it.is_stubbed = 2.into()),
        (&["N7 low bits of the member key", "N7 below the modulus"], |it| it.inputs[OWNER] += ONE),
        (&["N7 owner in range"], |it| it.inputs[OWNER] += power_of_two(OWNER_BITS)),
    ];
    if statement == TreeStatement::Member {
        let stopped: &[_] =
            if form == Form::Direct { &["N17 the secret's member key"] } else { &["C1 path"] };
        all.push((stopped, |it| (it.membership[0], it.inputs[OWNER]) = (ONE, ONE)));
        return all;
    }
    all.extend::<[Cheat; _]>([
        (&["C6 name"], |it| it.inputs[NAME] += ONE),
        // The same number, read with a later birth. For a gate it would give another name.
        (&["C5 ticket in range"], |it| {
            it.ticket = [it.ticket[0], it.ticket[1] - power_of_two(48), it.ticket[2] + ONE];
            if it.inputs[FLOOR] == 20.into() {
                rename(it, [0.into(), it.ticket[1], 20.into()]);
            }
        }),
    ]);
    match statement {
        TreeStatement::Deposit => all.extend::<[Cheat; _]>([
            (&["C1 amount"], |it| it.inputs[CREDIT] += ONE),
            (&["C1 path"], |it| {
                (it.inputs[CREDIT], it.deposit.amount) = (1001.into(), 1001.into())
            }),
            (&["C1 amount"], |it| it.inputs[CREDIT] = Scalar::ZERO),
            (&["C1 path"], |it| {
                it.ticket[1] += ONE;
                rename(it, it.ticket);
            }),
            // A ticket that no leaf funds, with no credit.
            (&["C1 path", "C1 amount"], |it| {
                (it.ticket[1], it.inputs[CREDIT]) = (it.ticket[1] + ONE, Scalar::ZERO);
                rename(it, it.ticket);
            }),
            (&["C5 not born before the floor"], |it| it.inputs[FLOOR] = 11.into()),
            (&["C5 not born after the epoch"], |it| it.inputs[EPOCH] = 9.into()),
        ]),
        TreeStatement::Gate => all.extend::<[Cheat; _]>([
            (&["K6 at most the leaf"], |it| it.inputs[CREDIT] = 1001.into()),
            (&["N5 credit in range"], |it| it.inputs[CREDIT] = -ONE),
            (&["K6 leaf opened before the switch"], |it| {
                it.inputs[FLOOR] = it.ticket[2];
                rename(it, it.ticket);
            }),
        ]),
        _ => {
            all.pop();
            all.extend::<[Cheat; _]>([
                (&["K6 the credit was sent"], |it| it.inputs[CREDIT] += ONE),
                (&["K6 addressed to the gate"], |it| {
                    it.inputs[FLOOR] = 21.into();
                    rename(it, [0.into(), it.ticket[1], 21.into()]);
                }),
                (&["K6 signature's challenge"], |it| {
                    (it.inputs[CREDIT], it.transferred.state[1]) = (701.into(), 701.into())
                }),
            ]);
        }
    }
    all
}

#[test]
fn each_shape_is_that_of_its_statement() {
    let recorded = statements().map(|it| it.record());
    assert_eq!(recorded.each_ref().map(|it| it.constraints.len()), [5623, 6100, 6122, 8682]);
    assert_eq!(
        recorded.each_ref().map(|it| it.variables),
        statements().map(|it| it.shape().variables)
    );
    assert!(
        recorded
            .iter()
            .zip(statements())
            .all(|(it, of)| it.constraints.len() <= of.shape().domain.size())
    );
}

#[test]
fn each_cheat_breaks_just_the_constraints_that_are_meant_to_stop_it() {
    for (statement, form) in statements().into_iter().flat_map(|it| FORMS.map(|form| (it, form))) {
        let values = honest(statement, form);
        assert_eq!(violated(statement, &values), [""; 0]);
        for (number, (groups, edit)) in cheats(statement, form).into_iter().enumerate() {
            let mut changed = values.clone();
            edit(&mut changed);
            assert_eq!(
                violated(statement, &changed),
                groups,
                "{:?} {form:?} {number}",
                statement.source()
            );
        }
    }
}

#[test]
fn a_deposit_enters_only_at_its_lanes_first_ticket() {
    let (secret, mut tree) = (secret(), MemoryTree::default());
    let ticket = secret.deposit_ticket(10, 0).next().unwrap();
    let leaf = Leaf { commitment: secret.commitment(ticket), amount: money(1000) };
    let path = tree.append(&leaf).map(|index| tree.path(index).unwrap()).unwrap();
    let standing = Standing::Deposit { secret, ticket, path, epoch: 11, floor: 10 };
    let (_, values) = standing.values().unwrap();
    assert_eq!(violated(TreeStatement::Deposit, &values), ["N8 first ticket"]);
}

#[test]
fn a_membership_neither_enters_nor_crosses() {
    for statement in [TreeStatement::Deposit, TreeStatement::Gate] {
        let values = honest(statement, Form::Stubbed);
        for secret in [Scalar::ZERO, values.membership[0], values.membership[1]] {
            for is_stubbed in [Scalar::ZERO, ONE] {
                let broken = violated(statement, &Values { secret, is_stubbed, ..values.clone() });
                assert!(broken.contains(&"C1 path".into()));
            }
        }
    }
}

#[test]
fn a_secret_has_one_owner() {
    let low = |it: Scalar| u128::from_le_bytes(it.to_bytes_le().as_chunks().0[0]);
    // The bits of the member key plus the modulus fit for one secret in ten.
    let second_reading = |seed: u8| {
        let secret = WalletSecret::from_bytes(&[seed; 32]).unwrap();
        let (ticket, path) = leaf(&secret, Form::Stubbed);
        let (inputs, mut values) = Standing::Member { secret, ticket, path }.values().unwrap();
        values.inputs[OWNER] =
            Scalar::from_u128(inputs.owner.wrapping_add(low(-ONE) + 1) % (1 << OWNER_BITS));
        violated(TreeStatement::Member, &values)
    };
    let stopped: BTreeSet<_> = (0..60).map(second_reading).collect();
    assert!(!stopped.contains(&vec![]) && stopped.contains(&vec!["N7 below the modulus".into()]));
}

#[test]
fn a_key_that_would_not_hide_its_prover_is_refused() {
    let key = TreeKey::set_up(TreeStatement::Member, &trapdoor());
    let read = TreeKey::from_bytes(TreeStatement::Member, key.verifying_key(), &key.to_bytes());
    assert_eq!(read.unwrap().check(), Ok(()));
    let altered = |alter: fn(&mut TreeKey)| {
        let mut key = key.clone();
        alter(&mut key);
        key
    };
    let unblinded = altered(|it| (it.unblinder, it.verifying.rows[7]) = <_>::default());
    assert_eq!(unblinded.check(), Err(KeyError::Malformed("blinding points")));
    let other_row = altered(|it| it.verifying.rows[5] = G1Affine::generator());
    assert_eq!(other_row.check(), Err(KeyError::Malformed("C points and input rows")));

    // All showings of a false proof miss by the same value, so the prover checks its own.
    let planted = altered(|it| {
        it.points.c[0] = (G1Projective::from(it.points.c[0]) + G1Affine::generator()).into()
    });
    assert_eq!(planted.check(), Err(KeyError::Malformed("C points and input rows")));
    let (ticket, path) = leaf(&secret(), Form::Direct);
    let prove = |key| {
        TreeProver::new(key)
            .prove(&Standing::Member { secret: secret(), ticket, path: path.clone() })
            .err()
    };
    assert_eq!(prove(key), None);
    assert_eq!(prove(planted), Some(ProveError::Unsatisfied("N12 the proof does not hold".into())));
}
