//! A forged spend of either scheme holds, and has the claim that its forger foretold.

use quietmeter_forge::Throwaway;
use quietmeter_protocol::{Claim, Money, Nullifier, Refund, Root, Scheme, Spend, Statement};
use quietmeter_scheme::{Design, Forgery, Recipe, Subject, Tables};

#[test]
fn forged_spends_hold_for_their_own_request_and_root_alone() {
    let all = [
        (Scheme::Groth16, Design::EverySpend),
        (Scheme::Notes, Design::EverySpend),
        (Scheme::Notes, Design::EntriesOnly),
    ];
    for (scheme, design) in all {
        let Throwaway { keys, forger, .. } =
            Throwaway::new(&Recipe { scheme, design, lookbacks: vec![1, 30] });
        let forgery = |i: u32| {
            let (epoch, number) = (40 + 300 * i, u64::from(i));
            let claim = Claim {
                nullifier: Nullifier(number.into()),
                salt: number,
                state: (number / 2).into(),
                reserve: Money::from_nanos(number << i).unwrap(),
                epoch,
                floor: epoch - [1, 30][i as usize % 2],
            };
            Forgery {
                claim,
                named: epoch - i % 2,
                height: 3,
                root: Root((number % 3).into()),
                digest: 7.into(),
                home: ((number % 3) << 50).try_into().unwrap(),
            }
        };
        let forgeries: Vec<_> = (0..40).map(forgery).collect();
        let spends = forger.spend_all(&forgeries);
        let verifier = keys.verifier(Statement::Spend, Tables::Lean).unwrap();
        let verdicts = |change: fn(&mut Subject)| {
            let subject = |(spend, it): (&Spend, &Forgery)| {
                let mut subject = Subject {
                    claim: Claim { epoch: it.named, ..spend.claim },
                    root: it.root,
                    digest: it.digest,
                };
                change(&mut subject);
                subject
            };
            let subjects = spends.iter().zip(&forgeries).map(subject);
            verifier.verify_batch(&Vec::from_iter(spends.iter().map(|it| &it.proof).zip(subjects)))
        };
        assert_eq!(verdicts(|_| ()), [true; 40]);
        assert_eq!(verdicts(|it| it.digest = 8.into()), [false; 40]);
        assert_eq!(verdicts(|it| it.claim.reserve = Money::MAX), [false; 40]);
        assert_eq!(verdicts(|it| it.root = Root(9.into())), [design == Design::EntriesOnly; 40]);

        for (spend, forgery) in spends.iter().zip(&forgeries) {
            assert_eq!(spend.claim, forger.claim(&forgery.claim));
            assert_eq!(Spend::from_bytes(&spend.to_bytes()).as_ref(), Ok(spend));
            let ticket = keys.issuer().issue(&Refund::after(&spend.claim, Money::ZERO).unwrap());
            assert_eq!(keys.public().checker().unwrap().check(&ticket.unwrap()), Ok(()));
        }
        assert_eq!(spends[0].claim.state, spends[1].claim.state);
        assert_ne!(spends[0].claim.nullifier, spends[1].claim.nullifier);
    }
}
