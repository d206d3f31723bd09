//! How a wallet knows an MCP client's calls again with no memory of them, after a restart or any number of others.
//!
//! A client keeps two names of the server's, and repeats them: its session's, and its stream's last event's.
//! The wallet puts a *mark* behind each on its way to the app, and takes that off on the way back.

use std::ops::Range;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;

/// What stands between a name and its mark. Base64 has no tilde.
const MARK: &[u8] = b"~qm";
const CHECK_BYTES: usize = 12;
/// The ids that a server gets. All have ten digits, and any server can hold them: in 32 bits, or as a
/// float printed to 14 places.
pub(super) const SENT: Range<u32> = 1_000_000_000..1 << 31;
/// An app's ids below this are sent as such numbers. The ten bits that are left over show a stranger's.
const COUNTED: u32 = 1 << 20;
const HALF_BITS: u32 = 15;
const ROUNDS: u8 = 10;
/// Any other id is sent as a string, which shows its length only in steps of this.
const PADDED_BYTES: usize = 48;

/// A wallet's key for marks, or a session's for its ids.
#[derive(Clone, Copy)]
pub(super) struct Key([u8; 32]);

/// The name, and what may be a mark behind it.
pub(super) fn split(marked: &[u8]) -> Option<(&[u8], &[u8])> {
    let (name, mark) = marked.split_at(marked.iter().rposition(|byte| *byte == MARK[0])?);
    Some((name, mark.strip_prefix(MARK)?))
}

impl Key {
    pub fn of_wallet(secret: &[u8; 32]) -> Self {
        Self(blake3::derive_key("quietmeter marks for MCP 1", secret))
    }

    /// `marked` is the session's name as the app has it. A server that gave all clients one name would
    /// know a wallet by its ids, but for the random mark that it never sees.
    pub fn of_session(&self, marked: &[u8]) -> Self {
        Self(self.hash(&[b"session", marked]).finalize().into())
    }

    fn hash(&self, parts: &[&[u8]]) -> blake3::Hasher {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        for part in parts {
            hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
        }
        hasher
    }

    fn check(&self, parts: &[&[u8]]) -> [u8; CHECK_BYTES] {
        *self.hash(parts).finalize().as_bytes().first_chunk().expect("a hash is longer")
    }

    /// What goes behind `name`, so that the app keeps `note` with it.
    pub fn mark(&self, name: &[u8], note: &[u8]) -> Vec<u8> {
        let mark = BASE64.encode([&self.check(&[b"mark", name, note]), note].concat());
        [MARK, mark.as_bytes()].concat()
    }

    /// The name and the note, if this wallet marked it.
    pub fn unmark<'a>(&self, marked: &'a [u8]) -> Option<(&'a [u8], Vec<u8>)> {
        let (name, mark) = split(marked)?;
        let mark = BASE64.decode(mark).ok()?;
        let (check, note) = mark.split_first_chunk()?;
        (*check == self.check(&[b"mark", name, note])).then(|| (name, note.into()))
    }

    /// What a server gets for an app's `id`. Both are JSON.
    pub fn hide(&self, id: &[u8]) -> String {
        let number = serde_json::from_slice::<u32>(id).ok();
        if let Some(number) = number.filter(|it| *it < COUNTED) {
            return (SENT.start + self.permuted(number, 0..ROUNDS)).to_string();
        }
        let mut padded = id.to_vec();
        padded.resize(id.len().next_multiple_of(PADDED_BYTES), b' ');
        let check = self.check(&[b"id", &padded]);
        format!("\"{}\"", BASE64.encode([&check[..], &self.veiled(&check, &padded)].concat()))
    }

    /// The way back.
    pub fn reveal(&self, sent: &[u8]) -> Option<Vec<u8>> {
        if let Some(sent) = number_in(sent) {
            let number = sent.checked_sub(SENT.start).filter(|it| it >> (2 * HALF_BITS) == 0)?;
            let id = self.permuted(number, (0..ROUNDS).rev());
            return (id < COUNTED).then(|| id.to_string().into());
        }
        let sent = BASE64.decode(serde_json::from_slice::<String>(sent).ok()?).ok()?;
        let (check, veiled) = sent.split_first_chunk()?;
        let padded = self.veiled(check, veiled);
        (*check == self.check(&[b"id", &padded])).then(|| padded.trim_ascii_end().into())
    }

    /// A Feistel network, which the same rounds undo in the opposite order.
    fn permuted(&self, number: u32, rounds: impl Iterator<Item = u8>) -> u32 {
        let mask = (1 << HALF_BITS) - 1;
        let (left, right) =
            rounds.fold((number >> HALF_BITS, number & mask), |(left, right), round| {
                let [low, high, ..] = self.check(&[b"round", &[round], &right.to_le_bytes()]);
                (right, left ^ (u32::from(u16::from_le_bytes([low, high])) & mask))
            });
        right << HALF_BITS | left
    }

    /// Encrypts or decrypts.
    fn veiled(&self, check: &[u8; CHECK_BYTES], bytes: &[u8]) -> Vec<u8> {
        let mut veil = vec![0; bytes.len()];
        self.hash(&[b"veil", check]).finalize_xof().fill(&mut veil);
        veil.iter().zip(bytes).map(|(veil, byte)| veil ^ byte).collect()
    }
}

/// Some servers send a number back as a string or a float.
pub(super) fn number_in(sent: &[u8]) -> Option<u32> {
    let number: f64 = str::from_utf8(sent).ok()?.trim_matches('"').parse().ok()?;
    Some(number as u32).filter(|it| f64::from(*it) == number)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_id_comes_back_in_its_own_session() {
        let [own, other] = [b"a", b"b"].map(|name| Key::of_wallet(&[1; 32]).of_session(name));
        let odd = ["1048576", "-1", "1.5", r#""7""#, r#""a ""#, "90071992547409931"];
        let long = format!("\"{}\"", "x".repeat(2000));
        for id in (0..2000).map(|it| it.to_string()).chain(odd.map(Into::into)).chain([long]) {
            let sent = own.hide(id.as_bytes());
            assert_eq!(own.reveal(sent.as_bytes()), Some(id.clone().into()));
            assert_ne!(other.reveal(sent.as_bytes()), Some(id.clone().into()));
            let is_counted = id.parse().is_ok_and(|it: u32| it < COUNTED);
            assert_eq!(sent.parse().is_ok_and(|it| SENT.contains(&it)), is_counted);
        }
    }

    #[test]
    fn a_mark_opens_only_on_its_own_name_and_for_its_own_wallet() {
        let [own, other] = [1, 2].map(|it| Key::of_wallet(&[it; 32]));
        let on = |name: &[u8]| [name, &own.mark(b"a~qm", b"note")].concat();
        assert_eq!(own.unmark(&on(b"a~qm")), Some((&b"a~qm"[..], b"note".into())));
        assert_eq!((own.unmark(&on(b"b")), other.unmark(&on(b"a~qm"))), (None, None));
    }
}
