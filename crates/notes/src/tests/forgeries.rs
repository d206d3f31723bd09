//! Showings made from whatever a stranger holds. `tests/algebra` searches all such sums in a small model.

use quietmeter_protocol::NoteProof;

use super::cheats::{TOP, TOP_FACTOR};
use super::world::Generator::*;
use super::world::*;
use crate::group::decode;
use crate::wallet::draft::signed;

/// In a paid call: the places of `A'`, and of `e`.
const SHOWN: usize = 3;
const EXPONENT: usize = 6;

fn start() -> (World, User, [Note; 2]) {
    let (mut world, user, first) = World::start(&LEAN);
    let second = world.pay(&user, &world.plan(&first, FEE), None, 0).unwrap().next;
    (world, user, [second, first])
}

/// What the note would sign, if it were true.
fn message(world: &World, user: &User, note: &Note) -> Point {
    let draft = world.draft(user, &world.plan(note, FEE), None);
    draft.points[SHOWN + 2] * draft.secrets[EXPONENT + 2]
}

/// Each point whose product with some key a stranger knows, and that product.
fn pairs(world: &World, user: &User, notes: &[Note; 2]) -> Vec<[Point; 2]> {
    let [a, b] = notes.each_ref().map(|note| {
        let point = decode(&note.signed.point).unwrap();
        [point, message(world, user, note) - point * note.signed.exponent]
    });
    let (keys, base) = (LEAN.public(), Base.point());
    let mut all =
        vec![a, [a[0] + b[0], a[1] + b[1]], [a[0] - b[0], a[1] - b[1]], [base, *keys.notes()]];
    for (table, key) in LEAN.prover.file().tables.iter().zip(&keys.pinned().tables).take(2) {
        let [zero, one] = [0, 1].map(|d| decode(&table.entries()[d]).unwrap());
        all.extend([[base, decode(key).unwrap()], [zero, base], [one, base - one]]);
    }
    all
}

#[test]
fn no_known_pair_and_no_degenerate_secret_shows_an_unsigned_note() {
    let (world, user, notes) = start();
    let (note, pairs) = (&notes[0], pairs(&world, &user, &notes));
    let rich = Note { amount: money(2 * DOLLAR), ..note.clone() };
    let with = |note: &Note, [shown, product]: [Point; 2], secrets: [Scalar; 3]| {
        let mut draft = world.draft(&user, &world.plan(note, FEE), None);
        let message = draft.points[SHOWN + 2] * draft.secrets[EXPONENT + 2];
        draft.points[SHOWN..][..3].copy_from_slice(&[shown, product, message]);
        draft.secrets[EXPONENT..][..3].copy_from_slice(&secrets);
        world.refusal(&draft)
    };
    let ([zero, one], exponent) = ([Scalar::ZERO, Scalar::ONE], note.signed.exponent);
    assert_eq!(with(note, pairs[0], [exponent, one, one]), None);
    // With the last two, both equations can hold and only the product is wrong.
    let message = message(&world, &user, &rich);
    for pair in pairs.into_iter().chain([[-message, message], [message, message]]) {
        for e in [zero, one, -one, exponent] {
            for [r2, r3] in [[zero, zero], [zero, one], [one, zero], [one, one]] {
                assert_eq!(with(&rich, pair, [e, r2, r3]), Some(Rejection::False));
            }
        }
    }
    // Here the product is right too.
    assert_eq!(with(&rich, <_>::default(), [one, zero, one]), Some(Rejection::Malformed));
}

#[test]
fn no_known_pair_shows_a_negative_digit() {
    let (world, user, notes) = start();
    let with = |reserve, pair: [Point; 2], u| {
        let mut draft = world.draft(&user, &world.plan(&notes[0], reserve), None);
        draft.points[TOP..][..2].copy_from_slice(&pair);
        draft.secrets[TOP_FACTOR] = signed(u);
        world.refusal(&draft)
    };
    let pairs = pairs(&world, &user, &notes);
    assert_eq!(with(FEE, pairs[5], 1), None);
    for pair in pairs {
        (-1..2).for_each(|u| assert_eq!(with(2 * DOLLAR, pair, u), Some(Rejection::False)));
    }
}

#[test]
fn a_response_that_is_zero_has_two_spellings_or_is_shared_and_out_of_range() {
    let (world, user, note) = World::start(&FULL);
    let bytes = world
        .draft(&user, &world.plan(&note, FEE), Some(&world.member(&user)))
        .prove(digest(), &mut fresh());
    let with = |place: usize, word: [u8; 32]| {
        let mut changed = bytes.clone();
        changed[bytes.len() - 32 * (18 - place)..][..32].copy_from_slice(&word);
        world.verify(&changed).err().unwrap()
    };
    let [low, high] = [120, 126].map(|bits| Scalar::from(1u128 << bits)).map(|it| it * it);
    for (response, is_read) in
        [(low - Scalar::ONE, false), (low, true), (high - Scalar::ONE, true), (high, false)]
    {
        assert_eq!(
            with(0, response.to_bytes()),
            if is_read { Rejection::False } else { Rejection::Malformed }
        );
    }
    assert_eq!(with(5, [0; 32]), Rejection::Malformed);

    let (own, most) =
        (NoteProof::from_bytes(&bytes).unwrap().responses()[5], (-Scalar::ONE).to_bytes());
    let mut carry = 1;
    let plus_order = std::array::from_fn(|i| {
        let sum = u16::from(own[i]) + u16::from(most[i]) + carry;
        carry = sum >> 8;
        sum as u8
    });
    assert_eq!(Scalar::from_bytes_mod_order(plus_order).to_bytes(), own);
    assert_eq!(with(5, plus_order), Rejection::Malformed);
}
