//! The file of a proxy's tokens: one on each line, and after it a cap in dollars if it has one.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use quietmeter_wallet::limits::TOKEN_BYTES;

use crate::Token;

pub(super) fn new_token() -> String {
    format!("qm-{}", hex::encode(rand::random::<[u8; 24]>()))
}

/// Makes a file that is missing, with one token.
pub(super) fn tokens_in(file: &Path) -> anyhow::Result<Vec<Token>> {
    if !file.exists() {
        quietmeter_files::create(file, new_token() + "\n")
            .with_context(|| format!("cannot make {}", file.display()))?;
    }
    let text = std::fs::read_to_string(file).map_err(anyhow::Error::from);
    text.and_then(|text| parse(&text)).with_context(|| format!("cannot read {}", file.display()))
}

/// No error quotes the text, which is secret.
fn parse(text: &str) -> anyhow::Result<Vec<Token>> {
    let (text, mut tokens) = (text.trim_start_matches('\u{feff}'), Vec::<Token>::new());
    // A file of one word is a token, whatever it begins with.
    let has_remarks = text.split_whitespace().count() > 1;
    for (number, line) in (1..).zip(text.lines()) {
        let words = line.split_whitespace().take_while(|it| !(has_remarks && it.starts_with('#')));
        let (key, cap) = match Vec::from_iter(words)[..] {
            [] => continue,
            [key] => (key, None),
            [key, cap] if let Ok(cap) = cap.parse() => (key, Some(cap)),
            _ => bail!(
                "on line {number}: a token is one word, which a cap such as 5 or $0.50 may follow"
            ),
        };
        ensure!(tokens.iter().all(|it| it.key != key), "line {number} repeats a token");
        tokens.push(Token { key: key.into(), cap });
    }
    ensure!(
        !tokens.is_empty(),
        "it has no token, which is a word of at least {TOKEN_BYTES} characters"
    );
    Ok(tokens)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_line_has_a_token_and_perhaps_a_cap() {
        let read =
            |text| parse(text).map(|it| Vec::from_iter(it.into_iter().map(|it| (it.key, it.cap))));
        let tokens = [("one".into(), None), ("two".into(), "0.5".parse().ok())];
        assert_eq!(
            read("\u{feff}# agents\r\none\r\n\r\n two\t$0.50 # the crawler").unwrap(),
            tokens
        );
        assert_eq!(read("#one\n").unwrap(), [("#one".into(), None)]);
        for bad in ["", "# none", "one five", "one -1", "one 5 6", "one 5\none"] {
            assert!(read(bad).is_err(), "{bad}");
        }
    }
}
