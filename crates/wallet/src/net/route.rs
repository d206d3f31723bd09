//! The way to a deployment: what the owner chose, and what is kept of that in the `wallet` file (R3).

use std::path::{Path, PathBuf};

use quietmeter_protocol::{DeploymentId, Provider, RelayList};
use serde::{Deserialize, Serialize};

use crate::disk::files::failed;
use crate::error::{Error, Result};
use crate::net::Address;

/// How a wallet reaches its deployment. By default that is through the relays which it names.
#[derive(Clone, Debug, Default)]
pub struct Setup {
    /// URLs of gateways of one deployment.
    pub gateways: Vec<String>,
    /// The id that the deployment must have, if it is known from elsewhere (P3).
    pub deployment: Option<DeploymentId>,
    /// URLs of relays to use in place of those that the deployment names.
    pub relays: Vec<String>,
    /// Uses no relay, so that the gateways see this machine's address.
    pub direct: bool,
    /// `host:port` of a SOCKS5 proxy, such as Tor's, for every connection (P4). It takes the place
    /// of a relay, unless `relays` names one.
    pub socks5: Option<String>,
    /// PEM certificates to trust in place of the system's. A relay may have either.
    pub ca_file: Option<PathBuf>,
}

impl Setup {
    /// Through the relays that the deployment behind these gateways names.
    pub fn new(gateways: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { gateways: gateways.into_iter().map(Into::into).collect(), ..Self::default() }
    }

    /// Straight to these gateways.
    pub fn direct(gateways: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { direct: true, ..Self::new(gateways) }
    }
}

/// What requests go through.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Via {
    /// The wallet is from before relays. It goes direct until its deployment names one.
    #[default]
    Undecided,
    Direct,
    /// The relays that the deployment names.
    Listed,
    /// The relays that the owner named.
    Chosen(Vec<String>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Route {
    pub gateways: Vec<String>,
    pub socks5: Option<String>,
    pub ca_pem: Option<String>,
    #[serde(default)]
    pub via: Via,
    /// The deployment's newest list that named a relay. Its signature has been checked.
    #[serde(default)]
    pub relays: Option<RelayList>,
    /// What the newest list that was seen says of the provider, with that list's number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub provider: Option<(u64, Provider)>,
    /// When the owner last changed it, in Unix milliseconds. It only ever rises, and is 0 for a route
    /// from `init` or from a release before format 3.
    #[serde(default)]
    pub chosen_at: u64,
}

impl Route {
    /// What `setup` asks for. Whatever it leaves open is as in `kept`.
    pub fn new(setup: &Setup, kept: Option<Self>) -> Result<Self> {
        let read = |path: &Path| std::fs::read(path).map_err(failed("read", path));
        let ca = setup.ca_file.as_deref().map(read).transpose()?;
        let ca_pem = ca.map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
        let fresh = Self {
            gateways: Vec::new(),
            socks5: None,
            ca_pem: None,
            via: Via::Listed,
            relays: None,
            provider: None,
            chosen_at: 0,
        };
        let kept = kept.unwrap_or(fresh);
        let via = match (setup.direct, setup.relays.is_empty(), kept.via) {
            (true, false, _) => {
                return Err(Error::Input("choose either relays or direct calls".into()));
            }
            (true, true, _) => Via::Direct,
            (false, false, _) => Via::Chosen(setup.relays.clone()),
            (false, true, Via::Listed | Via::Undecided) if setup.socks5.is_some() => Via::Direct,
            (false, true, kept) => kept,
        };
        setup.gateways.iter().try_for_each(|url| Address::all_of(url).map(drop))?;
        Ok(Self {
            gateways: if setup.gateways.is_empty() {
                kept.gateways
            } else {
                setup.gateways.clone()
            },
            socks5: setup.socks5.clone().or(kept.socks5),
            ca_pem: ca_pem.or(kept.ca_pem),
            via,
            relays: kept.relays,
            provider: kept.provider,
            chosen_at: kept.chosen_at,
        })
    }

    /// Takes the provider's name and link from `list` if it is newer, and says whether it did.
    pub fn learn_provider(&mut self, list: &RelayList) -> bool {
        let is_news = match &self.provider {
            Some((number, _)) => *number < list.number,
            None => !list.provider.is_blank(),
        };
        if is_news {
            self.provider = Some((list.number, list.provider.clone()));
        }
        is_news
    }

    pub fn is_relayed(&self) -> bool {
        matches!(self.via, Via::Listed | Via::Chosen(_))
    }

    /// A wallet that has a SOCKS5 proxy has chosen that in place of a relay.
    pub fn awaits_a_relay(&self) -> bool {
        self.via == Via::Undecided && self.socks5.is_none()
    }

    /// Whether this route, which was saved last, stays in force beside that of a `wallet` file which
    /// differs. It does if that could show the owner's address to the provider, or to a relay or
    /// proxy that the owner has since dropped.
    pub fn outlasts(&self, other: &Self) -> bool {
        let number = |route: &Self| route.relays.as_ref().map(|list| list.number);
        if (&self.socks5, &self.via) == (&other.socks5, &other.via) {
            return self.via == Via::Listed && number(self) > number(other);
        }
        let hides = |route: &Self| route.socks5.is_some() || route.is_relayed();
        // Two that an earlier release has saved have the same time.
        let is_the_later = self.chosen_at >= other.chosen_at;
        hides(self) && (is_the_later || !hides(other))
            || self.socks5.is_some() && other.socks5.is_none()
    }

    /// The same gateways and proxy, with no relay.
    pub fn direct(&self) -> Self {
        Self { via: Via::Direct, ..self.clone() }
    }

    /// All that the wallet connects to.
    pub fn urls(&self) -> Vec<&str> {
        match &self.via {
            Via::Undecided | Via::Direct => self.gateways.iter().map(String::as_str).collect(),
            Via::Chosen(urls) => urls.iter().map(String::as_str).collect(),
            Via::Listed => self.relays.iter().flat_map(usable_urls).collect(),
        }
    }
}

/// A later release may list relays in forms that this one cannot use.
pub(crate) fn usable_urls(list: &RelayList) -> impl Iterator<Item = &str> {
    let urls = list.relays.iter().map(|relay| relay.url.as_str());
    urls.filter(|url| Address::all_of(url).is_ok_and(|names| names.len() == 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_two_routes_without_a_time_the_one_saved_last_stays_unless_it_hides_nothing() {
        let route = |relay: Option<&str>, socks5: Option<&str>| {
            let (relays, socks5) = (Vec::from_iter(relay.map(Into::into)), socks5.map(Into::into));
            Route::new(&Setup { relays, socks5, ..Setup::default() }, None).unwrap()
        };
        let hidden = [route(None, None), route(Some("http://a"), None), route(None, Some("a:1"))];
        for last in &hidden {
            for old in hidden.iter().filter(|old| *old != last) {
                assert!(last.outlasts(old), "{last:?} after {old:?}");
            }
            assert!(!hidden[0].direct().outlasts(last));
        }
    }
}
