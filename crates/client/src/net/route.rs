//! The way to a deployment: what the owner chose, and what is kept of that in the `wallet` file (R3).

use std::path::{Path, PathBuf};

use quietmeter_client_core::address::Address;
use quietmeter_client_core::error::{Error, Result};
use quietmeter_protocol::{DeploymentId, Provider, Relay, RelayList};
use serde::{Deserialize, Serialize};

use crate::net::near::RoundTrips;

/// How a wallet reaches its deployment. By default that is through the relays which it names.
#[derive(Clone, Debug, Default)]
pub struct Setup {
    /// URLs of gateways of one deployment. With `deployment`, a listed relay's will do, and then no
    /// gateway ever sees this machine's address.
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
    /// Times each relay, and uses the nearest while they work. That shows the provider the owner's region.
    pub near: bool,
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
pub enum Via {
    /// The wallet is from before relays. It goes direct until its deployment names one.
    #[default]
    Undecided,
    Direct,
    /// The relays that the deployment names, and the owner has accepted.
    Listed,
    /// The relays that the owner named.
    Chosen(Vec<String>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Route {
    pub gateways: Vec<String>,
    pub socks5: Option<String>,
    pub ca_pem: Option<String>,
    #[serde(default)]
    pub via: Via,
    /// The deployment's newest list that named a relay. Its signature has been checked.
    #[serde(default)]
    pub relays: Option<RelayList>,
    /// The listed relays that are in use, as they were accepted. `None` stands for all of `relays`,
    /// until that list changes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub accepted: Option<Vec<Relay>>,
    /// What the newest list that was seen says of the provider, with that list's number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub provider: Option<(u64, Provider)>,
    /// When the owner last changed it, in Unix milliseconds. It only ever rises, and is 0 for a route
    /// from `init` or from a release before format 3.
    #[serde(default)]
    pub chosen_at: u64,
    /// If the owner has chosen to stay near: the round trip by each URL that answered, as it was timed then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub near: Option<RoundTrips>,
}

impl Route {
    /// What `setup` asks for. Whatever it leaves open is as in `kept`.
    pub fn new(setup: &Setup, kept: Option<Self>) -> Result<Self> {
        let read =
            |path: &Path| std::fs::read(path).map_err(|it| Error::Unreadable(path.into(), it));
        let ca = setup.ca_file.as_deref().map(read).transpose()?;
        let ca_pem = ca.map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
        let fresh = Self {
            gateways: Vec::new(),
            socks5: None,
            ca_pem: None,
            via: Via::Listed,
            relays: None,
            accepted: None,
            provider: None,
            chosen_at: 0,
            near: None,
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
        let socks5 = setup.socks5.clone().or(kept.socks5);
        if setup.near && socks5.is_some() {
            let cause =
                "behind a SOCKS5 proxy nothing is near. `wallet gateways --afresh` drops the proxy";
            return Err(Error::Input(cause.into()));
        }
        let near = kept.near.or(setup.near.then(RoundTrips::default)).filter(|_| socks5.is_none());
        setup.gateways.iter().try_for_each(|url| Address::all_of(url).map(drop))?;
        Ok(Self {
            gateways: if setup.gateways.is_empty() {
                kept.gateways
            } else {
                setup.gateways.clone()
            },
            socks5,
            ca_pem: ca_pem.or(kept.ca_pem),
            via,
            relays: kept.relays,
            accepted: kept.accepted,
            provider: kept.provider,
            chosen_at: kept.chosen_at,
            near,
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

    /// Takes in a list that names a relay, unless it is an old one. Whoever runs a relay sees the owner's
    /// address, so a list can take relays out of use and never adds one. It cannot take the last either,
    /// or the provider could leave the owner no choice but its own.
    pub fn learn_relays(&mut self, list: RelayList) {
        if self.relays.as_ref().is_some_and(|known| known.number >= list.number) {
            return;
        }
        if self.via == Via::Listed && self.relays.is_some() {
            let former = Vec::from_iter(self.accepted().cloned());
            let mut kept = former.clone();
            kept.retain(|accepted| list.relays.iter().any(|listed| covers(accepted, listed)));
            self.accepted = Some(if kept.is_empty() { former } else { kept });
        }
        self.relays = Some(list);
    }

    fn accepted(&self) -> impl Iterator<Item = &Relay> {
        let listed = self.relays.as_ref().map(|list| &list.relays);
        self.accepted.as_ref().or(listed).into_iter().flatten().filter(|relay| is_usable(relay))
    }

    /// The listed relays that wait for the owner's consent.
    pub fn offered(&self) -> impl Iterator<Item = &Relay> {
        let list = self.relays.iter().filter(|_| self.via == Via::Listed);
        let is_new = |listed| !self.accepted().any(|accepted| covers(accepted, listed));
        list.flat_map(|list| &list.relays).filter(move |relay| is_usable(relay) && is_new(relay))
    }

    /// Puts the listed relay at `url` into use, in place of any that are no longer listed.
    pub fn accept(&mut self, url: &str) -> Result<()> {
        let Some(list) = self.relays.as_ref().filter(|_| self.via == Via::Listed) else {
            let advice = "this wallet does not use the deployment's list of relays. `quietmeter wallet \
                gateways --afresh` has it do so";
            return Err(Error::Input(advice.into()));
        };
        let address = Address::all_of(url)?.remove(0);
        let relay = list.relays.iter().find(|it| is_at(it, &address)).ok_or_else(|| {
            Error::Input(format!("{url} is no listed relay. `quietmeter wallet relays` shows them"))
        })?;
        let is_listed = |accepted: &&Relay| list.relays.iter().any(|it| covers(accepted, it));
        let others = self.accepted().filter(is_listed).filter(|it| !is_at(it, &address));
        self.accepted = Some(others.chain([relay]).cloned().collect());
        Ok(())
    }

    /// The region in which the deployment lists the relay at `address`.
    pub fn region_of(&self, address: &Address) -> Option<&str> {
        let list = self.relays.as_ref().filter(|_| self.is_relayed())?;
        list.relays.iter().find(|relay| is_at(relay, address))?.region.as_deref()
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
        let age = |route: &Self| (route.relays.as_ref().map(|list| list.number), route.chosen_at);
        if (&self.socks5, &self.via) == (&other.socks5, &other.via) {
            let has_left_near = self.near.is_none() && other.near.is_some();
            return self.via == Via::Listed && age(self) > age(other)
                || has_left_near && self.chosen_at > other.chosen_at;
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
            Via::Listed => self.accepted().map(|relay| relay.url.as_str()).collect(),
        }
    }
}

/// A later release may list relays in forms that this one cannot use.
pub fn is_usable(relay: &Relay) -> bool {
    Address::all_of(&relay.url).is_ok_and(|names| names.len() == 1)
}

pub fn is_at(relay: &Relay, address: &Address) -> bool {
    Address::all_of(&relay.url).is_ok_and(|names| names == std::slice::from_ref(address))
}

/// Consent to a relay ends when the provider takes it over.
fn covers(accepted: &Relay, listed: &Relay) -> bool {
    accepted.url == listed.url && (accepted.run_by_provider || !listed.run_by_provider)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_takes_relays_away_but_for_the_last_and_adds_none() {
        let mut route = Route::new(&Setup::default(), None).unwrap();
        let mut number = 0;
        // A capital is the provider's own.
        let mut after = |route: &mut Route, hosts: &str| {
            let relay = |host: char| Relay {
                url: format!("http://{}", host.to_ascii_lowercase()),
                operator: "someone".into(),
                run_by_provider: host.is_uppercase(),
                region: None,
            };
            number += 1;
            let relays = hosts.chars().map(relay).collect();
            route.learn_relays(RelayList { number, relays, ..RelayList::default() });
            let offered = String::from_iter(route.offered().map(|it| it.url.as_str()));
            [route.urls().concat(), offered].map(|urls| urls.replace("http://", ""))
        };
        assert_eq!(after(&mut route, "abc"), ["abc", ""]);
        assert_eq!(after(&mut route, "abcd"), ["abc", "d"]);
        assert_eq!(after(&mut route, "abCd"), ["ab", "cd"]);
        assert_eq!(after(&mut route, "bd"), ["b", "d"]);
        assert_eq!(after(&mut route, "abd"), ["b", "ad"]);
        assert_eq!(after(&mut route, "de"), ["b", "de"]);
        assert!(route.accept("http://a").is_err());
        route.accept("http://E:80/").unwrap();
        assert_eq!(after(&mut route, "def"), ["e", "df"]);
    }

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
