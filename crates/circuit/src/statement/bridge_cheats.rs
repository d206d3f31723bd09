//! Ways to carry too much over a bridge, each with the one group of constraints that stops it.
//!
//! The cheat has stolen the previous refund key, so he can sign whatever he likes.

use quietmeter_credit::poseidon::Native;
use quietmeter_credit::{power_of_two, to_scalar};

use super::cheats::{self, *};
use super::*;
use crate::fixture::*;

/// Edits [`crossing`], and then signs a refund ticket that says what the edit has it say.
fn thief(group: &str, aim: &'static str, edit: impl FnOnce(&mut Values)) -> Cheat {
    Cheat::on(Kind::Bridge, group, aim, |v| {
        edit(v);
        sign_lucky(&mut v.transferred, v.source, nullifier(v.source));
    })
}

/// Sends `amount` to the gate that the values now name, and keeps all that is not reserved or sent on.
fn pass(v: &mut Values, amount: Scalar) {
    v.state[LEFT] += amount - v.transferred.state[SENT];
    (v.transferred.state[SENT], v.transferred.state[TO]) = (amount, gate(v));
}

pub fn cheats() -> Vec<Cheat> {
    let kind = Kind::Bridge;
    let shared = [forged(kind, "K6"), cheats::solvent(kind), outputs(kind)];
    [leaf(), one_gate(), credit()].into_iter().chain(shared).flatten().collect()
}

fn leaf() -> Vec<Cheat> {
    let inflate = |v: &mut Values| {
        v.deposit.amount += ONE;
        pass(v, n(1001));
    };
    let leaf = first_spend().path.leaf();
    let inflated = hash::leaf(&mut Native, to_scalar(leaf.commitment.0), n(1001));
    vec![
        thief("C1 leaf", "read a leaf as a larger one", inflate)
            .moving_hash(leaf.hash() - inflated),
        thief("C1 path", "use a leaf that is not in the tree", inflate),
        thief("C1 path", "give the leaf another lane, and so another gate", |v| {
            v.ticket[1] += ONE;
            pass(v, n(1000));
        }),
        thief("C1 root", "use a tree of one's own", |_| {}).publishing(ROOT),
    ]
}

fn one_gate() -> Vec<Cheat> {
    let reread = |aim, change: [Scalar; 3]| {
        thief("K5 leaf's ticket in range", aim, move |v| {
            let number = ticket(v);
            v.ticket = from_fn(|field| v.ticket[field] + change[field]);
            assert_eq!(ticket(v), number);
            pass(v, n(1000));
        })
    };
    let switch_at = |epoch| {
        move |v: &mut Values| {
            v.public[FLOOR] = n(epoch);
            pass(v, n(1000));
        }
    };
    let late = "K6 leaf opened before the switch";
    vec![
        reread("take a second gate out of the index", [power_of_two(32), -ONE, n(0)]),
        reread("take a second gate out of a negative index", [-power_of_two(32), ONE, n(0)]),
        reread("take a second gate out of the epoch", [n(0), power_of_two(48), -ONE]),
        thief(late, "bridge a deposit of the switch's own epoch", switch_at(10)),
        thief(late, "bridge a deposit that the new generation also credits", switch_at(9)),
        thief("K6 switch not after the epoch", "be filed below the gate's floor", switch_at(22)),
    ]
}

fn credit() -> Vec<Cheat> {
    let (capped, addressed) = ("K6 at most the leaf", "K6 addressed to the gate");
    vec![
        thief(capped, "pass one unit more than the deposit", |v| pass(v, n(1001))),
        thief(capped, "pass a forged fortune", |v| pass(v, power_of_two(56) - ONE)),
        thief(addressed, "count a transfer that another ticket takes too", |v| {
            v.transferred.state[TO] += ONE;
        }),
        thief(addressed, "take one transfer through the gates of two switches", |v| {
            v.public[FLOOR] += ONE;
        }),
        thief("C4 balance", "count the leaf as well", |v| v.state[LEFT] += n(1000)),
        thief("C4 balance", "count what the source kept", |v| v.state[LEFT] += n(5 + 8)),
        thief("K6 state in range", "take more `sent` out of a negative `left`", |v| {
            v.transferred.state[LEFT] -= power_of_two(56);
            pass(v, n(701));
        }),
        thief("K6 terms in range", "try salts until the state opens to more", |v| {
            v.transferred.terms[SIGNED_SALT] += ONE;
            v.transferred.terms[REFUND] -= ONE.shr(64);
        }),
    ]
}
