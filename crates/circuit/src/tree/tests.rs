use super::*;
use crate::fixture::REFUND_KEY;

#[test]
fn each_shape_is_that_of_its_statement() {
    let bridge = TreeStatement::Bridge(*REFUND_KEY.public_key());
    let all = [TreeStatement::Member, TreeStatement::Deposit, TreeStatement::Gate, bridge];
    let recorded = all.map(|it| it.record());
    assert_eq!(recorded.each_ref().map(|it| it.constraints.len()), [5623, 6102, 6122, 8682]);
    assert_eq!(recorded.each_ref().map(|it| it.variables), all.map(|it| it.shape().variables));
    assert!(
        recorded.iter().zip(all).all(|(it, of)| it.constraints.len() <= of.shape().domain.size())
    );
}
