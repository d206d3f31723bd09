//! The hash that ties a proof to one request.

use sha2::{Digest, Sha256};

use crate::{DeploymentId, Element};

/// The request headers that reach the backend on every route. The digest covers each of them.
pub const FORWARDED_HEADERS: [&str; 3] = ["content-type", "anthropic-version", "anthropic-beta"];

/// The request digest (C7).
///
/// `target` is the path with its query. `headers` holds the value of each of
/// [`FORWARDED_HEADERS`] in that order; an absent header and an empty one are the same request.
pub fn request_digest(
    deployment: &DeploymentId,
    method: &str,
    target: &str,
    headers: [&[u8]; FORWARDED_HEADERS.len()],
    body: &[u8],
) -> Element {
    request_digest_with(deployment, method, target, headers, body, [])
}

/// The digest of a request that also has headers which its route lists. `listed` gives each one's
/// name, in lower case, and value, in the order of their names.
pub fn request_digest_with<'a>(
    deployment: &DeploymentId,
    method: &'a str,
    target: &'a str,
    headers: [&'a [u8]; FORWARDED_HEADERS.len()],
    body: &'a [u8],
    listed: impl IntoIterator<Item = (&'a str, &'a [u8])>,
) -> Element {
    let always = [method.as_bytes(), target.as_bytes()].into_iter().chain(headers).chain([body]);
    let listed = listed.into_iter().flat_map(|(name, value)| [name.as_bytes(), value]);
    let mut hash = Sha256::new_with_prefix(b"quietmeter request");
    hash.update(deployment.0);
    for part in always.chain(listed) {
        // Without the length, bytes could move from one part to the next under the same proof.
        hash.update((part.len() as u64).to_le_bytes());
        hash.update(part);
    }
    Element::truncating(hash.finalize().into())
}
