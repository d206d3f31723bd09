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

/// What mail, chat programs and editors add to a text.
pub(crate) fn is_blank(letter: char) -> bool {
    letter.is_whitespace() || letter == '\u{feff}'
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
