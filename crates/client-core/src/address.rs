//! URLs as people type them, each read into the one form that every wallet uses (P2).

use std::net::IpAddr;

use http::{HeaderValue, Uri};
use quietmeter_protocol::{BadPort, Sector, port_in};

use crate::error::{Error, Result};

const SECTOR: &str = "{sector}";

/// The URL of a gateway or a relay, checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    pub url: String,
    pub tls: bool,
    pub host: String,
    pub port: u16,
    pub authority: HeaderValue,
}

impl Address {
    /// One address, or for a URL that holds `{sector}`, that of each sector in order.
    pub fn all_of(url: &str) -> Result<Vec<Self>> {
        let names = if url.contains(SECTOR) { Sector::COUNT } else { 1 };
        let name = |sector| Self::parse(&url.replace(SECTOR, &format!("{sector:02}")));
        (0..names).map(name).collect::<Result<_, _>>().map_err(|cause| {
            Error::Input(format!("`{url}` is not a URL such as https://host: {cause}"))
        })
    }

    pub fn is_on_this_machine(&self) -> bool {
        self.host == "localhost" || self.host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    }

    pub fn parse(url: &str) -> Result<Self, &'static str> {
        if url.contains(['{', '}']) {
            return Err("the only placeholder is {sector}");
        }
        let uri: Uri = url.trim().parse().map_err(|_| "it cannot be parsed")?;
        let (scheme, tls) = match uri.scheme_str() {
            Some(scheme @ ("http" | "https")) => (scheme, scheme == "https"),
            _ => return Err("it must start with https:// or http://"),
        };
        let authority = uri.authority().ok_or("it has no host")?;
        if authority.as_str().contains('@') {
            return Err("a user name would single out this wallet");
        }
        if !matches!(uri.path(), "/" | "/v1" | "/v1/") || uri.query().is_some() {
            return Err("it must have no path, which could single out this wallet");
        }
        let port = port_in(authority.as_str()).map_err(|_| BadPort::CAUSE)?;
        // The gateway sees its name in TLS and in `Host`, so every way to type it must give one form.
        let (host, usual) = (authority.host().to_ascii_lowercase(), if tls { 443 } else { 80 });
        let port = port.unwrap_or(usual);
        let authority = if port == usual { host.clone() } else { format!("{host}:{port}") };
        Ok(Self {
            url: format!("{scheme}://{authority}"),
            tls,
            host: host.trim_matches(['[', ']']).to_owned(),
            port,
            authority: authority.parse().map_err(|_| "its host is malformed")?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_are_read_as_people_write_them() {
        let parts = |url| Address::parse(url).map(|to| (to.tls, to.host, to.port)).unwrap();
        assert_eq!(parts(" https://pay.example/v1 "), (true, "pay.example".into(), 443));
        assert_eq!(parts("http://[::1]:7401/"), (false, "::1".into(), 7401));
        assert_eq!(
            Address::parse("https://Pay.Example:443").ok(),
            Address::parse("https://pay.example").ok()
        );
        for url in
            ["pay.example", "ftp://a", "https://me@a", "https://a/u/17", "http://a:70000", ""]
        {
            assert!(matches!(Address::all_of(url), Err(Error::Input(_))), "{url}");
        }
    }

    #[test]
    fn a_sector_is_two_digits_of_the_host_or_port() {
        let names = Address::all_of("https://G{sector}.example/").unwrap();
        assert_eq!((names.len(), &*names[7].url), (64, "https://g07.example"));
        assert_eq!(Address::all_of("http://a:74{sector}").unwrap()[63].port, 7463);
        for url in ["https://a/{sector}", "https://g{Sector}.a", "http://a:655{sector}"] {
            assert!(Address::all_of(url).unwrap_err().to_string().contains(url));
        }
    }
}
