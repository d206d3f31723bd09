use quietmeter_protocol::Money;

use super::*;
use crate::tests::world::{LEAN, World};

impl Issuer {
    /// What a provider could sign, with any keys.
    pub(crate) fn unchecked(keys: &SecretKeys, record: &Record) -> RefundTicket {
        let issuer = Self::new(keys, Engine::detect());
        let (_, notes) = issuer.sign_by(&messages(record), |jobs| issuer.arithmetic.sign(jobs));
        let signature =
            Signature::Notes(record.annex.clone(), notes.into_iter().flatten().collect());
        RefundTicket { refund: record.refund, signature }
    }
}

#[test]
fn no_miscomputed_note_passes_the_check() {
    let (world, ..) = World::start(&LEAN);
    let messages = messages(world.store.values().next().unwrap()).repeat(3);
    let faults: [fn(&mut Job); 7] = [
        |_| (),
        |job| job.factors[0] += Scalar::ONE,
        |job| job.factors[1] += Scalar::ONE,
        |job| job.factors[2] += Scalar::ONE,
        // Another nonce in both points.
        |job| {
            *job.factors =
                [job.factors[0], job.factors[1] + job.factors[0], job.factors[2] + Scalar::ONE]
        },
        |job| job.message.refund = Money::MAX,
        |job| job.message.offset += Scalar::ONE,
    ];
    for issuer in Engine::available().map(|engine| Issuer::new(&LEAN.keys, engine)) {
        let passes = |fault: fn(&mut Job)| {
            let (points, notes) = issuer.sign_by(&messages, |jobs| {
                fault(&mut jobs[1]);
                issuer.arithmetic.sign(jobs)
            });
            issuer.are_right(&messages, &points, &notes)
        };
        assert_eq!(faults.map(passes), [true, false, false, false, false, false, false]);

        // With that nonce in the response too, the receipt holds, and beside the right one shows the key.
        let (points, mut notes) = issuer.sign_by(&messages, |jobs| {
            faults[4](&mut jobs[1]);
            issuer.arithmetic.sign(jobs)
        });
        let note = notes[1].as_mut().unwrap();
        note[3] = (decode_scalar(&note[3]).unwrap() + Scalar::ONE).to_bytes();
        assert!(messages[1].is_signed(LEAN.public(), note).is_some());
        assert!(!issuer.are_right(&messages, &points, &notes));
    }
}
