//! From a shared secret to the keys of one request and its reply (RFC 9180, and RFC 9458 section 4).

use hkdf::{Hkdf, HkdfExtract};
use sha2::Sha256;
use zeroize::Zeroizing;

use crate::Error;
use crate::library::AesGcm;
use crate::xwing::Shared;

pub const KEM: [u8; 2] = [0x64, 0x7a];
/// HKDF-SHA256 and AES-128-GCM.
pub const SYMMETRIC: [u8; 4] = [0, 1, 0, 1];
pub const TAG_BYTES: usize = 16;
/// A reply begins with so many random bytes, so that a replayed request gets a fresh key.
pub const REPLY_NONCE_BYTES: usize = 16;

/// Seals or opens the chunks of one message, in order.
pub struct Cipher {
    /// It is expanded for each chunk. A stream's next comes when a dozen lines of tables have left the cache.
    key: Zeroizing<[u8; 16]>,
    nonce: [u8; 12],
    count: u64,
}

impl Cipher {
    pub fn new(key: [u8; 16], nonce: [u8; 12]) -> Self {
        Self { key: key.into(), nonce, count: 0 }
    }

    fn next_nonce(&mut self) -> [u8; 12] {
        let mut nonce = self.nonce;
        nonce[4..].iter_mut().zip(self.count.to_be_bytes()).for_each(|(byte, by)| *byte ^= by);
        self.count += 1;
        nonce
    }

    /// Appends `text`, encrypted, and its tag.
    pub fn seal(&mut self, label: &[u8], text: &[u8], out: &mut Vec<u8>) {
        let (nonce, start) = (self.next_nonce(), out.len());
        out.extend_from_slice(text);
        let tag = AesGcm::new(&self.key).seal(nonce, label, &mut out[start..]);
        out.extend_from_slice(&tag);
    }

    /// Decrypts `chunk` where it lies, and returns how many of its first bytes are the text.
    pub fn open(&mut self, label: &[u8], chunk: &mut [u8]) -> Result<usize, Error> {
        let nonce = self.next_nonce();
        AesGcm::new(&self.key).open(nonce, label, chunk).ok_or(Error::Altered)
    }
}

/// What all requests to one key have in common.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Schedule {
    /// The first bytes of each request: the key's id and the algorithms.
    pub header: Vec<u8>,
    context: Vec<u8>,
}

/// What the reply's key comes from.
pub struct ReplySecret {
    secret: Zeroizing<[u8; 16]>,
    encapsulated: Vec<u8>,
}

impl Schedule {
    pub fn new(key_id: u8) -> Self {
        let header = [&[key_id][..], &KEM, &SYMMETRIC].concat();
        let info = [b"message/bhttp chunked request\0", &header[..]].concat();
        let hash = |label, input| extract(&[], label, input).finalize().0;
        let context = [&[0][..], &hash(b"psk_id_hash", &[]), &hash(b"info_hash", &info)].concat();
        Self { header, context }
    }

    /// The request's cipher, and the secret for its reply.
    pub fn derive(&self, shared: &Shared, encapsulated: &[u8]) -> (Cipher, ReplySecret) {
        let (_, secret) = extract(&shared[..], b"secret", &[]).finalize();
        let (key, nonce) =
            (expand(&secret, b"key", &self.context), expand(&secret, b"base_nonce", &self.context));
        let exporter = Zeroizing::new(expand::<32>(&secret, b"exp", &self.context));
        let exporter = Hkdf::from_prk(&exporter[..]).expect("it is as long as a hash");
        let secret = Zeroizing::new(expand(&exporter, b"sec", b"message/bhttp chunked response"));
        (Cipher::new(key, nonce), ReplySecret { secret, encapsulated: encapsulated.into() })
    }
}

impl ReplySecret {
    pub fn cipher(&self, nonce: &[u8; REPLY_NONCE_BYTES]) -> Cipher {
        let salt = [&self.encapsulated[..], nonce].concat();
        let secret = Hkdf::new(Some(&salt), &self.secret[..]);
        Cipher::new(output(&secret, &[b"key"]), output(&secret, &[b"nonce"]))
    }
}

fn extract(salt: &[u8], label: &[u8], input: &[u8]) -> HkdfExtract<Sha256> {
    let mut extract = HkdfExtract::new(Some(salt));
    for part in [b"HPKE-v1HPKE", &KEM[..], &SYMMETRIC, label, input] {
        extract.input_ikm(part);
    }
    extract
}

fn expand<const N: usize>(secret: &Hkdf<Sha256>, label: &[u8], info: &[u8]) -> [u8; N] {
    output(secret, &[&[0, N as u8], b"HPKE-v1HPKE", &KEM, &SYMMETRIC, label, info])
}

fn output<const N: usize>(secret: &Hkdf<Sha256>, info: &[&[u8]]) -> [u8; N] {
    let mut bytes = [0; N];
    secret.expand_multi_info(info, &mut bytes).expect("it is no longer than a hash");
    bytes
}
