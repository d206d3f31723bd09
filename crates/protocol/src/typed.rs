//! Text as people type and paste it.

/// What a URL has after its host is no port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}", Self::CAUSE)]
pub struct BadPort;

impl BadPort {
    pub const CAUSE: &str = "its port is not a number from 1 to 65535";
}

/// The port that a URL's authority names, if any. `http::Uri` takes an unreadable port for none,
/// which would send the request to the scheme's own port.
pub fn port_in(authority: &str) -> Result<Option<u16>, BadPort> {
    let after_user_and_brackets = authority.rsplit(['@', ']']).next().unwrap_or_default();
    let port = |(_, digits): (_, &str)| digits.parse().ok().filter(|it| *it != 0).ok_or(BadPort);
    after_user_and_brackets.split_once(':').map(port).transpose()
}

/// Whether it shows as nothing at all: Unicode's `Default_Ignorable_Code_Point`.
pub fn is_invisible(letter: char) -> bool {
    matches!(
        u32::from(letter),
        0xad | 0x34f
            | 0x61c
            | 0x115f..=0x1160
            | 0x17b4..=0x17b5
            | 0x180b..=0x180f
            | 0x200b..=0x200f
            | 0x202a..=0x202e
            | 0x2060..=0x206f
            | 0x3164
            | 0xfe00..=0xfe0f
            | 0xfeff
            | 0xffa0
            | 0xfff0..=0xfff8
            | 0x1bca0..=0x1bca3
            | 0x1d173..=0x1d17a
            | 0xe0000..=0xe0fff
    )
}

/// What mail, chat programs and editors add to a text.
pub fn is_blank(letter: char) -> bool {
    letter.is_whitespace() || is_invisible(letter)
}

/// Whether it shows as nothing, or just as a plain space or hyphen does.
pub(crate) fn is_disguised(letter: char) -> bool {
    is_blank(letter) && letter != ' ' || matches!(letter, '\u{2010}' | '\u{2011}')
}

/// For a text that has no blanks of its own.
pub(crate) fn without_blanks(text: &str) -> String {
    text.replace(is_blank, "")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_is_read_or_refused_and_never_dropped() {
        for (authority, port) in [
            ("a", None),
            ("[::1]", None),
            ("u:p@a", None),
            ("a:81", Some(81)),
            ("[::1]:81", Some(81)),
        ] {
            assert_eq!(port_in(authority), Ok(port), "{authority}");
        }
        for authority in ["a:", "a:0", "a:80000", "a:8O00", "[::1]:x", "u:1@a:b", "a:1:2"] {
            assert_eq!(port_in(authority), Err(BadPort), "{authority}");
        }
    }
}
