//! What a provider might do to know a wallet again (N12).

use quietmeter_circuit::KeyError as TreeError;
use quietmeter_protocol::notes::Sending;
use quietmeter_protocol::{Annex, Element, Record, Refund, RefundTicket};

use super::world::*;
use crate::group::{decode, encode};

#[test]
fn a_refund_ticket_cannot_be_tagged_or_shown_to_a_copy_with_other_contents() {
    let (world, user, note) = World::start(&LEAN);
    let record = world
        .record(&user, &Plan { send: split(2, 5), ..world.plan(&note, FEE) }, None, 0)
        .unwrap();
    let refusal = |it: &RefundTicket| {
        user.account.settle(LEAN.public(), note.ticket(), note.nullifier(), it, &homes()).err()
    };
    let signed = LEAN.sign(&record);
    assert_eq!(refusal(&signed), None);
    let bytes = signed.to_bytes();
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1 << (at % 8);
        assert!(
            RefundTicket::from_bytes(&changed).ok().is_none_or(|it| refusal(&it).is_some()),
            "byte {at}"
        );
        assert!(RefundTicket::from_bytes(&bytes[..at]).is_err());
    }

    // A receipt of zeros makes the identity of both points that a wallet works out.
    for kept in 0..=2 {
        let mut zeros = bytes.clone();
        zeros[bytes.len() - 32 * (4 - kept)..].fill(0);
        assert_eq!(refusal(&RefundTicket::from_bytes(&zeros).unwrap()), Some(Unreadable::Forged));
    }

    // Under another key, with every hash as it should be.
    let mut tagging = NEXT.keys.clone();
    tagging.public = LEAN.public().clone();
    assert_eq!(refusal(&Issuer::unchecked(&tagging, &record)), Some(Unreadable::Forged));

    let Record { refund, annex } = record;
    let (states, memo) = (annex.states(), annex.memo().unwrap());
    let moved = std::iter::successors(decode(refund.state.as_bytes()), |it| {
        Some(it + Generator::Amount.point())
    });
    let state = moved.skip(1).find_map(|it| Element::from_bytes(encode(&it))).unwrap();
    let refunds = [
        Refund { salt: !refund.salt, ..refund },
        Refund { epoch: 11, ..refund },
        Refund { epoch: 400, ..refund },
        Refund { state, ..refund },
    ];
    let annexes = [
        Annex::default(),
        Annex::new(Sending::Split(1), &states[..1], memo),
        Annex::new(Sending::Split(2), &[states[1], states[0]], memo),
        Annex::new(Sending::Split(2), states, &memo.map(|it| !it)),
    ];
    let others = refunds.map(|refund| Record { refund, annex: annex.clone() });
    for other in others.into_iter().chain(annexes.map(|annex| Record { refund, annex })) {
        assert_eq!(refusal(&LEAN.sign(&other)), Some(Unreadable::Foreign));
    }
}

#[test]
fn a_table_with_one_wrong_entry_or_under_another_key_is_noticed() {
    let check = |change: &dyn Fn(&mut [[u8; 32]])| {
        let mut file = LEAN.file.clone();
        change(file[5..].as_chunks_mut().0);
        let tables = LEAN.public().split(&file).unwrap().tables;
        Vec::from_iter(
            tables.iter().zip(&LEAN.public().pinned().tables).map(|(it, key)| it.holds(key)),
        )
    };
    assert_eq!(check(&|_| ()), [true; 4]);
    let (ages, others) = ((1 << 16) + 2, NEXT.prover.file().tables[1].0);
    assert_eq!(
        check(&|words| words[ages..][..4].copy_from_slice(others)),
        [true, false, true, true]
    );

    // The provider has the key, so it can prove whatever is true of such a table.
    let secret = LEAN.keys.expose(KeyName::Ages(1)).unwrap();
    for swap in [0, 7] {
        let mut logs = Vec::from_iter((0..32u8).map(|d| (secret + Scalar::from(d)).invert()));
        logs.swap(0, swap);
        let table = crate::table::vouch_for(secret, &logs);
        assert_eq!(crate::table::Table(&table).holds(&LEAN.public().pinned().tables[2]), swap == 0);
    }
}

#[test]
fn a_key_file_is_checked_whole_and_only_against_its_own_notice() {
    assert_eq!(LEAN.public().check_file(&LEAN.file), Ok(()));
    assert_eq!(LEAN.public().check_file(&NEXT.file), Err(KeyError::FalseTable));
    assert_eq!(LEAN.public().check_file(&LEAN.file[1..]), Err(KeyError::Unreadable));
    let mut file = LEAN.file.clone();
    let (last, other) = (file.len() - 192, NEXT.file.len() - TreeStatement::Deposit.key_bytes());
    file[other..][..96].copy_from_slice(&NEXT.file[other..][..96]);
    assert_eq!(
        LEAN.public().check_file(&file),
        Err(TreeError::Malformed("blinding points").into())
    );
    file[last + 100] ^= 1;
    assert_eq!(LEAN.public().check_file(&file), Err(TreeError::Point.into()));

    let keys = |lookbacks: &[u32], verifying: &[u8]| {
        PublicKeys::new(&DEPLOYMENT, lookbacks, &public_key(&[2; 32]), verifying)
    };
    assert_eq!(keys(&[1, 31], &LEAN.verifying).err(), Some(KeyError::OtherLookbacks));
    assert_eq!(keys(&LOOKBACKS, &LEAN.verifying[1..]).err(), Some(KeyError::Unreadable));
    // A wallet would fetch a table of 137 GB.
    let endless = [&LEAN.verifying[..11], &[0xff; 4], &LEAN.verifying[15..]].concat();
    assert_eq!(keys(&[1, 31, u32::MAX], &endless).err(), Some(KeyError::TooLong));
    let others = keys(&LOOKBACKS, &NEXT.verifying).unwrap();
    assert_eq!(SecretKeys::new(others, &[2; 32], None).err(), Some(KeyError::OtherSeed));
}
