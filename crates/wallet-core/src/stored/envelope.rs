//! What wraps the contents of each file of a wallet: a version, a checksum and the owner.
//!
//! ```text
//! quietmeter-wallet 4 CHECKSUM
//! owner FINGERPRINT
//! CONTENTS
//! ```
//!
//! A state's [steps](super::steps) follow its contents, and have checksums of their own.
//!
//! Format 1 has no owner. Formats 3 to 5 add fields to the state, which earlier readers would drop. No other
//! file has format 5.
//! Every format keeps the first line as it is, so that an older release tells a newer file from a
//! damaged one, and does not repair it.

use quietmeter_credit::WalletSecret;
use zeroize::Zeroizing;

use super::steps;

pub const MAGIC: &str = "quietmeter-wallet";
pub const VERSION: u32 = 4;
pub const STATE_VERSION: u32 = 5;
const OWNER: &str = "owner ";

/// Names a wallet in its files, and says nothing about its secret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Owner(pub String);

impl Owner {
    pub fn of(secret: &WalletSecret) -> Self {
        let hash = blake3::derive_key("quietmeter wallet owner", &*secret.to_bytes());
        Self(hex::encode(&hash[..16]))
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct Contents {
    /// `None` in format 1.
    pub owner: Option<Owner>,
    pub version: u32,
    pub body: Zeroizing<Vec<u8>>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Flaw {
    Version(u32),
    Damage(&'static str),
}

/// All after the first line that the checksum covers.
fn covered<'a>(kind: &str, version: u32, rest: &'a [u8]) -> &'a [u8] {
    let body = first_line(rest).map(|(_, body)| body).filter(|_| kind == "state" && version >= 4);
    &rest[..rest.len() - body.map_or(0, |body| steps::split(body).1.len())]
}

fn checksum(kind: &str, version: u32, rest: &[u8]) -> blake3::Hash {
    let rest = covered(kind, version, rest);
    blake3::Hasher::new().update(format!("{kind} {version}\n").as_bytes()).update(rest).finalize()
}

fn version_of(kind: &str) -> u32 {
    if kind == "state" { STATE_VERSION } else { VERSION }
}

/// `kind` is covered by the checksum, so that one file is not taken for another.
pub fn wrap(kind: &str, owner: &Owner, body: &[u8]) -> Zeroizing<Vec<u8>> {
    let rest = Zeroizing::new([OWNER.as_bytes(), owner.0.as_bytes(), b"\n", body].concat());
    let version = version_of(kind);
    let header = format!("{MAGIC} {version} {}\n", checksum(kind, version, &rest));
    Zeroizing::new([header.as_bytes(), &rest].concat())
}

/// The length of the file that [`wrap`] makes.
pub fn length(owner: &Owner, body: &[u8]) -> u64 {
    (wrap("", owner, b"").len() + body.len()) as u64
}

/// Checks a file. One that an editor, a mail program or a password manager has had may differ in its
/// white space and its byte order mark.
pub fn unwrap(kind: &str, bytes: &[u8]) -> Result<Contents, Flaw> {
    match unwrap_exactly(kind, bytes) {
        Err(Flaw::Damage(_)) if let Ok(text) = str::from_utf8(bytes) => {
            unwrap_exactly(kind, tidied(text).as_bytes())
        }
        Err(Flaw::Damage(_)) if matches!(bytes, [0xff, 0xfe, ..] | [0xfe, 0xff, ..]) => {
            Err(Flaw::Damage("it was saved as UTF-16, and must be saved as UTF-8"))
        }
        outcome => outcome,
    }
}

fn tidied(text: &str) -> Zeroizing<String> {
    let mut tidy = Zeroizing::new(String::with_capacity(text.len() + 2));
    for line in text.split(['\n', '\r']).map(|it| it.trim_matches(quietmeter_protocol::is_blank)) {
        if line.starts_with(&steps::MARK[1..]) {
            tidy.push('\n');
        }
        tidy.push_str(line);
        if line.starts_with(MAGIC) || line.starts_with(OWNER) {
            tidy.push('\n');
        }
    }
    tidy
}

fn first_line(bytes: &[u8]) -> Option<(&str, &[u8])> {
    let end = bytes.iter().position(|&byte| byte == b'\n')?;
    Some((str::from_utf8(&bytes[..end]).ok()?, &bytes[end + 1..]))
}

/// The same, with no allowance for white space.
pub fn unwrap_exactly(kind: &str, bytes: &[u8]) -> Result<Contents, Flaw> {
    if bytes.is_empty() {
        return Err(Flaw::Damage("it is empty"));
    }
    let header = || {
        let (line, rest) = first_line(bytes)?;
        let (version, sum) = line.strip_prefix(MAGIC)?.strip_prefix(' ')?.split_once(' ')?;
        Some((version.parse().ok()?, sum, rest))
    };
    let (version, sum, rest) =
        header().ok_or(Flaw::Damage("its first line is not a wallet's header"))?;
    // The checksum comes first, so that a flipped digit is not taken for a newer release's file.
    if sum != checksum(kind, version, rest).to_hex().as_str() {
        return Err(Flaw::Damage("its checksum does not match, so it was cut short or altered"));
    }
    let (owner, body) = match version {
        1 => (None, rest),
        2.. if version <= version_of(kind) => first_line(rest)
            .and_then(|(line, body)| Some((Some(Owner(line.strip_prefix(OWNER)?.into())), body)))
            .ok_or(Flaw::Damage("it names no owner"))?,
        _ => return Err(Flaw::Version(version)),
    };
    let body =
        if covered(kind, version, rest).len() < rest.len() { body.trim_ascii_end() } else { body };
    Ok(Contents { owner, version, body: Zeroizing::new(body.to_vec()) })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    fn sample(body: &[u8]) -> (Vec<u8>, Contents) {
        let owner = Owner("0123".into());
        let file = wrap("state", &owner, body).to_vec();
        (file, Contents { owner: Some(owner), version: STATE_VERSION, body: body.to_vec().into() })
    }

    proptest! {
        #![proptest_config(crate::seeded())]

        #[test]
        fn any_flip_or_cut_is_reported_as_damage(mut body: Vec<u8>, at: Index, bit in 0..8u8) {
            // As in JSON. What follows either would be a step.
            body.retain(|byte| !matches!(byte, b'\n' | 0));
            let (mut file, contents) = sample(&body);
            prop_assert_eq!(unwrap_exactly("state", &file), Ok(contents));
            let at = at.index(file.len());
            prop_assert!(matches!(unwrap_exactly("state", &file[..at]), Err(Flaw::Damage(_))));
            file[at] ^= 1u8 << bit;
            prop_assert!(matches!(unwrap_exactly("state", &file), Err(Flaw::Damage(_))));
        }
    }

    #[test]
    fn a_file_that_a_text_tool_has_had_is_the_same_file() {
        let (file, contents) = sample(br#"{"secret":"00ff","route":"a b"}"#);
        let text = String::from_utf8(file).unwrap();
        for saved in [
            format!("{text}\n"),
            format!("\u{feff}{}\r\n", text.replace('\n', "\r\n")),
            format!("\n  {}  \n\n", text.replace('\n', " \n\n\t")),
            text.replace('\n', "\r").replace("00ff", "00\nff"),
        ] {
            assert_eq!(unwrap("state", saved.as_bytes()).as_ref(), Ok(&contents), "{saved:?}");
        }
        let wide: Vec<_> =
            format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert!(matches!(unwrap("state", &wide), Err(Flaw::Damage(why)) if why.contains("UTF-16")));
    }

    #[test]
    fn a_newer_format_and_a_misnamed_file_are_told_apart() {
        let newer = format!("{MAGIC} 6 {}\n{{}}", checksum("state", 6, b"{}"));
        assert_eq!(unwrap("state", newer.as_bytes()), Err(Flaw::Version(6)));
        assert!(matches!(unwrap("wallet", &sample(b"{}").0), Err(Flaw::Damage(_))));
    }
}
