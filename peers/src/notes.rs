//! Quietmeter's notes in both designs, from a spend's bytes. A wallet's tree proof is not counted, since
//! one serves all its spends under a root.

use std::sync::Arc;

use quietmeter_forge::Customer;
use quietmeter_notes::Design;
use quietmeter_protocol::Spend;
use quietmeter_verifier::Engine;

use crate::Case;

const SPENDS: usize = 32;

pub fn cases() -> Vec<Case> {
    let mut cases = Vec::new();
    for (design, name) in [(Design::EverySpend, "Notes C"), (Design::EntriesOnly, "Notes B")] {
        let customer = Arc::new(Customer::new(Customer::set_up(design)));
        let spends: Vec<_> = (0..SPENDS).map(|_| customer.draft(None).finish(1.into())).collect();
        for size in [1, SPENDS] {
            let (customer, verifier) = (customer.clone(), customer.verifier());
            let bytes: Vec<_> = spends.iter().map(Spend::to_bytes).collect();
            let name = format!("{name}, {}, with refund, {size}", Engine::detect().name());
            cases.push(Case::new(name, SPENDS, move || {
                for batch in bytes.chunks(size) {
                    let spends: Vec<_> =
                        batch.iter().map(|it| Spend::from_bytes(it).unwrap()).collect();
                    let offers: Vec<_> =
                        spends.iter().map(|it| customer.offer(it, 1.into())).collect();
                    assert!(verifier.verify_batch(&offers).iter().all(Result::is_ok));
                    let records: Vec<_> = spends.iter().map(Customer::record).collect();
                    assert!(customer.issuer.issue_batch(&records).iter().all(Option::is_some));
                }
            }));
        }
        let refunds: Vec<_> = spends.iter().map(|spend| customer.refund(spend)).collect();
        cases.push(Case::new(format!("{name}, client"), SPENDS, move || {
            for refund in &refunds {
                std::hint::black_box((
                    customer.draft(None).finish(1.into()),
                    customer.settle(refund),
                ));
            }
        }));
    }
    cases
}
