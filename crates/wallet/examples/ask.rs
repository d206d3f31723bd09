//! Asks a model several questions at once, paying from a funded wallet.
//!
//! `cargo run -p quietmeter-wallet --example ask -- WALLET_DIR MODEL QUESTION...`

use std::path::Path;

use anyhow::{Result, bail};
use futures_util::future::try_join_all;
use quietmeter_wallet::{Dollars, Options, Request, Wallet};
use serde_json::{Value, json};

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [dir, model, questions @ ..] = &arguments[..] else {
        bail!("usage: ask WALLET_DIR MODEL QUESTION...");
    };
    println!("{}", ask_all(dir.as_ref(), model, questions).await?.join("\n"));
    Ok(())
}

/// A line for each answer, and one for the balance.
pub async fn ask_all(dir: &Path, model: &str, questions: &[String]) -> Result<Vec<String>> {
    let wallet = Wallet::open_with(dir, Options { parallel: true, ..Options::default() })?;
    let answers = questions.iter().map(|question| ask(&wallet, model, question));
    let mut lines = try_join_all(answers).await?;
    // A program that stays running would spawn `keep_warm` instead.
    wallet.upkeep().await?;
    lines.push(format!("balance {}", Dollars(wallet.balance().await?.balance.into())));
    Ok(lines)
}

async fn ask(wallet: &Wallet, model: &str, question: &str) -> Result<String> {
    let messages = [json!({"role": "user", "content": question})];
    let body = json!({"model": model, "max_tokens": 200, "messages": messages});
    let mut answer = wallet.call(&Request::post("/v1/chat/completions", body.to_string())?).await?;
    let reply: Value = serde_json::from_slice(&answer.bytes().await?)?;
    let text = reply.pointer("/choices/0/message/content").unwrap_or(&reply);
    Ok(format!("{question}: {text} ({})", answer.receipt().await?.charge))
}
