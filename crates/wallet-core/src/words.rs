//! A wallet's secret as 24 English words, for paper.
//!
//! They are BIP-39's words for the secret's 32 stored bytes, with nothing derived in between. So a wallet of any
//! release has words, and they never change.

use std::fmt;

use bip39::{Language, Mnemonic};
use quietmeter_credit::WalletSecret;
use quietmeter_protocol::is_invisible;
use zeroize::Zeroizing;

/// How many words a wallet has.
pub const COUNT: usize = 24;
/// The most text that is read as words.
pub const MAX_BYTES: usize = 4096;

/// The most words that are suggested for a mistyped one, and the most slips of the pen that they differ by.
const SUGGESTIONS: usize = 3;
const SLIPS: usize = 2;
/// A text of another length with more unknown words than this is no wallet's words at all.
const STRAYS: usize = 4;

/// Whoever has these can spend all of a wallet's credit, and link all of its calls.
#[derive(Clone)]
pub struct Words(WalletSecret);

/// Why some text is not a wallet's words.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum BadWords {
    #[error("this is over {MAX_BYTES} bytes of text. Give only the wallet's {COUNT} words")]
    TooLong,
    #[error("a wallet has {COUNT} words, and this has {0}")]
    Count(usize),
    #[error("{}", Vec::from_iter(.0.iter().map(Mistyped::to_string)).join("; "))]
    Mistyped(Vec<Mistyped>),
    #[error(
        "these {COUNT} words are not a wallet's. Some are in the wrong order, or one was taken for a \
         word like it. Compare them with your paper"
    )]
    Checksum,
}

/// A word that no wallet has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mistyped {
    /// Counted from 1.
    pub place: usize,
    pub typed: String,
    /// The likeliest comes first. There may be none.
    pub suggestions: Vec<&'static str>,
}

impl Words {
    /// Reads words in any case, with anything but letters between them. If each has a number of its own from 1
    /// to 24, as on a sheet of two columns, those give the order. All may be cut to their first four letters.
    pub fn parse(text: &str) -> Result<Self, BadWords> {
        if text.len() > MAX_BYTES {
            return Err(BadWords::TooLong);
        }
        let text = Zeroizing::new(text.to_lowercase());
        let mut as_shown = text.clone();
        as_shown.retain(|letter| !is_invisible(letter));
        // An invisible character is mostly inside a word, but may be all that parts two.
        let parted = Some(in_order(&text)).filter(|it| it.len() == COUNT);
        let typed = parted.unwrap_or_else(|| in_order(&as_shown));
        let count = typed.len();
        let are_cut = typed.iter().all(|word| word.len() <= 4);
        let (mut whole, mut mistyped) = (Zeroizing::new(String::with_capacity(256)), Vec::new());
        for (place, typed) in (1..).zip(typed) {
            let is_it = |word: &&&str| **word == typed || are_cut && word.get(..4) == Some(typed);
            match Language::English.word_list().iter().find(is_it) {
                Some(word) => whole.extend([word, " "]),
                None => mistyped.push(Mistyped::new(place, typed)),
            }
        }
        // A word that was split, or two that were joined, say more than their count does.
        if count != COUNT && !(1..=STRAYS.min(count / 2)).contains(&mistyped.len()) {
            return Err(BadWords::Count(count));
        }
        if !mistyped.is_empty() {
            return Err(BadWords::Mistyped(mistyped));
        }
        let mnemonic = Mnemonic::parse_in_normalized(Language::English, &whole);
        let bytes = Zeroizing::new(mnemonic.map_err(|_| BadWords::Checksum)?.to_entropy_array().0);
        let secret = bytes.first_chunk().and_then(WalletSecret::from_bytes);
        secret.map(Self).ok_or(BadWords::Checksum)
    }

    /// The words in lower case, with a space between each two.
    pub fn expose(&self) -> Zeroizing<String> {
        let mnemonic = Mnemonic::from_entropy_in(Language::English, &*self.0.to_bytes());
        Zeroizing::new(Vec::from_iter(mnemonic.expect("32 bytes have words").words()).join(" "))
    }

    /// The words of a secret.
    #[doc(hidden)]
    pub fn of(secret: &WalletSecret) -> Self {
        Self(secret.clone())
    }

    /// The secret that they stand for.
    #[doc(hidden)]
    pub fn secret(&self) -> &WalletSecret {
        &self.0
    }
}

impl fmt::Debug for Words {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Words(..)")
    }
}

/// The runs of letters in `text`, by the numbers before them if those count from 1 with no gap.
fn in_order(text: &str) -> Vec<&str> {
    let (mut words, mut rest) = (Vec::new(), text);
    while let Some(start) = rest.find(char::is_alphabetic) {
        let (before, from_word) = rest.split_at(start);
        let digits = before.split(|it: char| !it.is_ascii_digit()).rfind(|it| !it.is_empty());
        let end = from_word.find(|it: char| !it.is_alphabetic()).unwrap_or(from_word.len());
        words.push((digits.and_then(|it| it.parse::<usize>().ok()), &from_word[..end]));
        rest = &from_word[end..];
    }
    if (1..=words.len()).all(|place| words.iter().any(|it| it.0 == Some(place))) {
        words.sort_by_key(|it| it.0);
    }
    words.into_iter().map(|it| it.1).collect()
}

impl Mistyped {
    fn new(place: usize, typed: &str) -> Self {
        let typed = String::from_iter(typed.chars().take(20));
        // No two words of the list begin with the same four letters.
        let rank = |word: &&'static str| {
            let begins_alike = typed.get(..4).is_some_and(|start| word.starts_with(start));
            let slips = strsim::damerau_levenshtein(word, &typed);
            (if begins_alike { slips.min(SLIPS) } else { slips }, !begins_alike, *word)
        };
        let list = Language::English.word_list().iter();
        let mut near = Vec::from_iter(list.map(rank).filter(|it| it.0 <= SLIPS));
        near.sort_unstable();
        let nearest = near.iter().filter(|it| it.0 == near[0].0).take(SUGGESTIONS);
        Self { place, suggestions: nearest.map(|it| it.2).collect(), typed }
    }
}

impl fmt::Display for Mistyped {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "word {}, `{}`, is mistyped", self.place, self.typed)?;
        match self.suggestions.is_empty() {
            true => Ok(()),
            false => write!(f, ": it may be `{}`", self.suggestions.join("` or `")),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// The words of the bytes from 0 to 31.
    const TEXT: &str = "abandon amount liar amount expire adjust cage candy arch gather drum bullet absurd \
        math era live bid rhythm alien crouch range attend journey unaware";

    fn list() -> Vec<&'static str> {
        TEXT.split(' ').collect()
    }

    fn read(text: &str) -> Result<String, BadWords> {
        Words::parse(text).map(|words| words.expose().to_string())
    }

    #[test]
    fn the_words_are_those_of_the_standard() {
        let zero = Words::of(&WalletSecret::from_bytes(&[0; 32]).unwrap());
        assert_eq!(*zero.expose(), "abandon ".repeat(23) + "art");
        assert_eq!(
            *Words::parse(TEXT).unwrap().secret().to_bytes(),
            std::array::from_fn(|at| at as u8)
        );
        assert_eq!(format!("{zero:?}"), "Words(..)");
    }

    #[test]
    fn any_case_spacing_or_numbering_will_do() {
        let numbered =
            |at: usize, form: &str| form.replace('N', &(at + 1).to_string()) + list()[at];
        let columns = (0..12).map(|at| numbered(at, "\nN. ") + &numbered(at + 12, "\t(N)"));
        for text in [
            TEXT.to_uppercase(),
            format!("\u{feff}  \"{}\".\r\n", list().join(",\u{a0}")),
            list().join("\r\n- "),
            list().join("\u{200b}"),
            TEXT.replace("an", "a\u{ad}n").replace("ou", "o\u{200b}u"),
            (0..COUNT).map(|at| numbered(at, "N")).collect(),
            (0..COUNT).map(|at| numbered(at, "\n1. ")).collect(),
            columns.collect(),
            list().iter().map(|word| format!("{word:.4} ")).collect(),
        ] {
            assert_eq!(read(&text).as_deref(), Ok(TEXT), "{text}");
        }
    }

    #[test]
    fn a_mistyped_word_is_named_with_its_place_and_a_suggestion() {
        let mut words = list();
        (words[1], words[2], words[23]) = ("Amuont", "zzzzzzzz", "unawarely");
        assert_eq!(
            read(&words.join(" ")).unwrap_err().to_string(),
            "word 2, `amuont`, is mistyped: it may be `amount`; word 3, `zzzzzzzz`, is mistyped; \
             word 24, `unawarely`, is mistyped: it may be `unaware`"
        );
    }

    #[test]
    fn a_word_that_is_split_or_joined_is_named() {
        for (text, named) in [
            (TEXT.replace("rhythm", "rhy-\nthm"), "word 18, `rhy`"),
            (TEXT.replace("cage ", "cage"), "word 7, `cagecandy`"),
        ] {
            assert!(read(&text).unwrap_err().to_string().starts_with(named), "{text}");
        }
    }

    #[test]
    fn other_text_is_refused() {
        let mut swapped = list();
        swapped.swap(4, 5);
        assert_eq!(read(&swapped.join(" ")), Err(BadWords::Checksum));
        // The standard's words for bytes that are no secret.
        assert_eq!(read(&("zoo ".repeat(23) + "vote")), Err(BadWords::Checksum));
        assert_eq!(read(&list()[1..].join(" ")), Err(BadWords::Count(23)));
        assert_eq!(read(&format!("{TEXT} zoo")), Err(BadWords::Count(25)));
        assert_eq!(read(""), Err(BadWords::Count(0)));
        assert_eq!(read(&TEXT.repeat(100)), Err(BadWords::TooLong));
    }

    proptest! {
        #![proptest_config(crate::seeded())]

        #[test]
        fn every_secret_has_words_that_give_it_back(mut bytes: [u8; 32]) {
            bytes[31] %= 0x73;
            let words = Words::of(&WalletSecret::from_bytes(&bytes).unwrap()).expose();
            prop_assert_eq!(*Words::parse(&words).unwrap().secret().to_bytes(), bytes);
        }

        #[test]
        fn no_word_panics(word in "\\PC{1,30}") {
            _ = read(&format!("{} {word}", list()[1..].join(" ")));
        }
    }
}
