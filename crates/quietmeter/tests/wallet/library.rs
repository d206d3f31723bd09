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

#[tokio::test]
async fn a_quote_needs_no_funds_and_is_what_a_call_then_reserves() -> Result<()> {
    use quietmeter_wallet::http::{HeaderMap, Method};
    use quietmeter_wallet::{Bytes, Error, Money};

    let testbed = common::start(Shape::default()).await;
    let wallet = Wallet::init(&testbed.scratch("w"), Setup::new(testbed.gateways())).await?;
    let padded = chat("hello").replacen('{', &format!(r#"{{"user": "{}", "#, "a".repeat(9000)), 1);
    let request = Request::post(CHAT, padded)?;
    let quote = wallet.quote(&request).await?;
    let Err(Error::InsufficientFunds(shortfall)) = wallet.call(&request).await else {
        panic!("the wallet is empty")
    };
    assert_eq!(quote.price, shortfall.price);
    fund(&testbed, &wallet, "1").await?;
    let mut answer = wallet.call(&request).await?;
    answer.bytes().await?;
    let receipt = answer.receipt().await?;
    assert!(receipt.reserve == quote.reserve && receipt.charge <= quote.price);

    let free = Request::new(Method::GET, "/v1/models", &HeaderMap::new(), Bytes::new())?;
    assert_eq!(wallet.quote(&free).await?.reserve, Money::ZERO);
    assert!(matches!(
        wallet.quote(&Request::post("/nothing", "{}")?).await,
        Err(Error::Unpriced(_))
    ));
    Ok(())
}
