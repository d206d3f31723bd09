//! The library's example, run on a real cluster.

use quietmeter::local::Shape;
use quietmeter_protocol::Dollars;

use super::*;

#[allow(dead_code, reason = "its `main` only reads the arguments")]
#[path = "../../../wallet/examples/ask.rs"]
mod ask;

#[tokio::test]
async fn the_example_prints_each_answer_and_the_balance() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let wallet = testbed.wallet("w", "1").await?;
    let questions = ["Why?", "Where?", "When?"].map(String::from);
    let lines = ask::ask_all(&testbed.scratch("w"), "sim", &questions).await?;

    assert_eq!((lines.len(), testbed.all_runs().await?), (4, 3));
    for (question, line) in questions.iter().zip(&lines) {
        let body = chat(question);
        let text =
            quietmeter_simulated_backend::expected(CHAT, body.as_bytes(), &Default::default());
        assert!(
            line.starts_with(&format!("{question}: {:?} ($0.0000", text.unwrap().text)),
            "{line}"
        );
    }
    let left = u128::from(DOLLAR) - testbed.operator.audit().await?.charged;
    assert_eq!(lines[3], format!("balance {}", Dollars(left)));
    assert_books_balance(&testbed, &wallet).await
}
