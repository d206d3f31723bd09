//! A cap for each of a proxy's tokens.

use futures_util::future::try_join_all;

use super::words::start;
use super::*;

const TOKENS: [&str; 3] = [
    "the-first-token-of-this-test",
    "the-second-token-of-this-test",
    "the-third-token-of-this-test",
];

/// Whether a call that costs just over $0.004 was served. If not, its token's cap was reached.
async fn is_served(url: &str, token: &str, prompt: String) -> Result<bool> {
    let body = quietmeter::local::chat(&format!("[sim tokens=1000 mark=capped] {prompt}"), 1000);
    let reply = post(url, &body, &[("x-api-key", token)]).await?;
    let is_capped =
        reply.status() == 402 && String::from_utf8_lossy(reply.body()).contains("cap_reached");
    ensure!(reply.status() == 200 || is_capped, "{reply:?}");
    Ok(!is_capped)
}

/// How many of eight calls at once are served.
async fn burst(url: &str, token: &str) -> Result<usize> {
    let calls = (0..8).map(|it| is_served(url, token, format!("{it} {token} {url}")));
    Ok(try_join_all(calls).await?.into_iter().filter(|it| *it).count())
}

#[tokio::test]
async fn each_token_keeps_to_its_own_cap_also_after_a_kill() -> Result<()> {
    let testbed = start().await;
    drop(testbed.wallet("w", "20").await?);
    let (cli, file, [one, two, free]) =
        (Cli(testbed.scratch("w")), testbed.scratch("tokens"), TOKENS);
    let serve = async |cap: &str| {
        std::fs::write(&file, format!("{one} {cap}\n{two} $0.006\n{free}\n"))?;
        cli.serve("127.0.0.1:0", &["--token-file", file.to_str().unwrap()]).await
    };
    let (mut proxy, url) = serve("0.014").await?;
    assert_eq!(tokio::try_join!(burst(&url, one), burst(&url, two))?, (3, 1));
    assert!(is_served(&url, free, "free".into()).await?);
    proxy.kill().await?;

    let (_proxy, url) = serve("0.018").await?;
    assert_eq!(tokio::try_join!(burst(&url, one), burst(&url, two))?, (1, 0));
    assert_eq!(testbed.runs("capped").await?, 6);
    Ok(())
}
