//! The word that passes from gateways through relays to wallets when a home falls silent (H11).
//!
//! Nobody signs it. It only has a wallet ask that home's own relay before a spend leaves.

use std::collections::BTreeSet;
use std::fmt;

use crate::Home;

/// Some homes. As text they are their names in rising order, with commas between them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SilentHomes(pub BTreeSet<Home>);

impl SilentHomes {
    /// On a gateway's heads, if it names any.
    pub const HEADER: &str = "quietmeter-silent-homes";
    /// `GET` at a relay. With `?unless=NAMES`, the reply waits until it would differ from those.
    pub const PATH: &str = "/quietmeter/v1/silent-homes";
    /// No more than this many names count.
    pub const MOST: usize = 128;

    /// Skips whatever is not a name, which a later release may give a meaning.
    pub fn read(text: &str) -> Self {
        let name = |word: &str| Home::try_from(word.parse::<u64>().ok()?).ok();
        Self(text.split(',').filter_map(name).take(Self::MOST).collect())
    }
}

impl fmt::Display for SilentHomes {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let names = self.0.iter().take(Self::MOST).map(|home| u64::from(*home).to_string());
        out.write_str(&Vec::from_iter(names).join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_read_back_in_one_form_and_within_their_limit() {
        let tidy = |text: &str| SilentHomes::read(text).to_string();
        assert_eq!(["", "9,7,7", "x,7,,72057594037927936"].map(tidy), ["", "7,9", "7"]);
        let longest = Vec::from_iter((1..999).map(|it| ((1u64 << 56) - it).to_string())).join(",");
        assert_eq!(SilentHomes::read(&longest).0.len(), SilentHomes::MOST);
    }
}
