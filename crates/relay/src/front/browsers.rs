//! What lets a page of any origin use the relay. That gives nothing away, since the relay takes no
//! credentials and shows every caller the same.

use super::Header;

/// On every reply.
pub const ANY_ORIGIN: Header = ("access-control-allow-origin", b"*");

/// With Unix seconds, on the relay's own replies. A page has no other clock that its user cannot set.
pub const DATE: &str = "quietmeter-date";
pub const SHOW_THE_DATE: Header = ("access-control-expose-headers", DATE.as_bytes());

/// The answer to a preflight, which only other clients of Oblivious HTTP and relays on a private network cause.
pub const PERMISSION: [Header; 4] = [
    ANY_ORIGIN,
    ("access-control-allow-headers", b"*"),
    ("access-control-allow-private-network", b"true"),
    ("access-control-max-age", b"86400"),
];

/// The value that `query` gives in place of one of our headers, as `detour=1` does for `Quietmeter-Detour`.
/// The header would cost a page a preflight, and so a round trip.
pub fn in_query<'a>(query: &'a str, header: &str) -> Option<&'a str> {
    let name = header.strip_prefix("quietmeter-")?;
    query.split('&').find_map(|pair| pair.strip_prefix(name)?.strip_prefix('='))
}
