//! Following the deployment's signed list of relays, and saying how calls travel (R3).

use quietmeter_client::address::Address;
use quietmeter_protocol::api::RELAYS_PATH;
use quietmeter_protocol::{Deployment, DeploymentId, Provider, Relay, RelayList};
use quietmeter_wallet_core::error::{Error, Result};
use serde::Serialize;
use sha2::{Digest, Sha256};

use crate::disk::identity::Identity;
use crate::home::{Home, saving};
use crate::net::gateways::Gateways;
use crate::net::route::{Route, Via, is_at, is_usable};
use crate::platform::{Instant, timeout};
use crate::{clock, limits};

/// The lists that two hops show, oldest first. A deployment from before relays has none.
pub(crate) async fn lists(gateways: &Gateways, deployment: &Deployment) -> Result<Vec<RelayList>> {
    let one = |hop| async move {
        let signed = gateways.fetch_if_known(&hop, RELAYS_PATH, RelayList::MAX_BYTES).await?;
        let verify = |signed: bytes::Bytes| {
            RelayList::verify(&signed, &deployment.id(), &deployment.head_key)
                .map_err(|cause| format!("its list of relays is refused: {cause}"))
        };
        Ok(signed.map(verify).transpose()?)
    };
    let mut lists: Vec<_> = gateways.ask(2, one).await?.into_iter().flatten().collect();
    lists.sort_by_key(|list| list.number);
    Ok(lists)
}

pub(crate) fn names_a_relay(list: &RelayList) -> bool {
    list.relays.iter().any(is_usable)
}

/// How a wallet's calls travel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Status {
    /// The id to compare with other users'.
    pub deployment: DeploymentId,
    /// Its name and checkout link, as it signed them.
    pub provider: Provider,
    /// The gateways that the wallet was given. It connects to them only if it has no relay.
    pub gateways: Vec<String>,
    /// The relays that all requests go through. There are none if calls are direct.
    pub relays: Vec<RelayInUse>,
    /// The relays that the provider has listed since, which are not used until they are accepted.
    pub offered_relays: Vec<Relay>,
    /// The relays, or gateways, that are tried first since the owner has chosen to stay near.
    pub near: Vec<String>,
    /// The number of the deployment's list of relays and a hash of it, to compare with other users'.
    pub relay_list: Option<String>,
    /// The wallet's own SOCKS5 proxy.
    pub socks5: Option<String>,
    /// The variable of the environment whose proxy is used, if there is no SOCKS5 proxy.
    pub proxy_variable: Option<&'static str>,
    /// Calls are direct only until the deployment names a relay.
    pub awaits_a_relay: bool,
    /// Whether the provider is known to see this machine's address, at a gateway or its own relay.
    pub provider_sees_address: bool,
}

/// A relay, with what the deployment's list says of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RelayInUse {
    /// Its scheme, host and port.
    pub url: String,
    /// Who runs it. `None` if it is not on the list.
    pub operator: Option<String>,
    /// The provider then sees addresses as well as calls.
    pub run_by_provider: bool,
}

fn fingerprint(list: &RelayList) -> String {
    let hash = Sha256::digest(serde_json::to_vec(list).expect("a list is plain data"));
    format!("{}-{}", list.number, hex::encode(&hash[..16]))
}

impl Home {
    /// How calls travel now. It sends nothing.
    pub fn status(&self) -> Result<Status> {
        let way = self.gateways.way()?;
        let (route, hops) = (&way.route, way.urls.iter().map(|names| &*names[0].address));
        let in_use = |address: &Address| {
            let listed =
                route.relays.iter().flat_map(|it| &it.relays).find(|it| is_at(it, address));
            RelayInUse {
                url: address.url.clone(),
                operator: listed.map(|relay| relay.operator.clone()),
                run_by_provider: listed.is_some_and(|relay| relay.run_by_provider),
            }
        };
        let (mut relays, mut proxy_variable, mut provider_sees_address) = (Vec::new(), None, false);
        for address in hops {
            let (relay, mut variable) = (route.is_relayed().then(|| in_use(address)), None);
            if route.socks5.is_none() {
                variable = way.connector.proxy_variable(address).map_err(Error::Input)?;
                let is_the_providers = relay.as_ref().is_none_or(|relay| relay.run_by_provider);
                provider_sees_address |= variable.is_none() && is_the_providers;
            }
            proxy_variable = proxy_variable.or(variable);
            relays.extend(relay);
        }
        Ok(Status {
            deployment: self.identity.id,
            provider: self.provider()?,
            gateways: route.gateways.clone(),
            relays,
            offered_relays: route.offered().cloned().collect(),
            near: Vec::from_iter(route.near.iter().flat_map(|it| it.nearest(&route.urls()))),
            relay_list: route.relays.as_ref().map(fingerprint),
            socks5: route.socks5.clone(),
            proxy_variable,
            awaits_a_relay: route.awaits_a_relay(),
            provider_sees_address,
        })
    }

    /// Puts listed relays into use, also for processes that are running. It sends nothing, so the owner
    /// consents to the very entries that were shown.
    pub async fn accept_relays(&self, urls: Vec<String>) -> Result<()> {
        let home = self.clone();
        saving(move || {
            home.state.locked(|| {
                let mut stored = Identity::load(&home.files)?;
                urls.iter().try_for_each(|url| stored.route.accept(url))?;
                stored.route.chosen_at = clock::wall().max(stored.route.chosen_at + 1);
                stored.save(&home.files)
            })
        })
        .await
    }

    /// The provider's name and checkout link, as last fetched. It sends nothing.
    pub fn provider(&self) -> Result<Provider> {
        Ok(self.gateways.way()?.route.provider.clone().unwrap_or_default().1)
    }

    /// The same, fetched anew. A wallet with a relay also does so with the prices.
    pub async fn current_provider(&self) -> Result<Provider> {
        self.move_to_a_relay().await?;
        self.adopt_provider(lists(&self.gateways, &self.identity.deployment).await?.pop()).await?;
        self.provider()
    }

    /// A sentence to follow news of low funds. It holds no code, since agents paste errors into prompts.
    pub(crate) fn where_to_pay(&self) -> Option<String> {
        let Provider { name, checkout } = self.provider().ok()?;
        let from = name.map_or(String::new(), |name| format!(" from {name}"));
        Some(format!("Buy credit{from} at {}", checkout?.without_code()))
    }

    /// The error's message, and where to pay if it is for lack of funds.
    pub fn explain(&self, error: &Error) -> String {
        self.options.about_its_provider(match (error, self.where_to_pay()) {
            (Error::InsufficientFunds(_), Some(advice)) => format!("{error}. {advice}"),
            _ => error.to_string(),
        })
    }

    async fn adopt_provider(&self, list: Option<RelayList>) -> Result<()> {
        let mut route = self.gateways.way()?.route.clone();
        let Some(list) = list.filter(|list| route.learn_provider(list)) else { return Ok(()) };
        let wallet = self.clone();
        saving(move || {
            wallet.state.locked(|| {
                let mut stored = Identity::load(&wallet.files)?;
                stored.route.learn_provider(&list);
                stored.save(&wallet.files)
            })
        })
        .await
    }

    /// Comes before any other request of a wallet from before relays, since it may change their way.
    pub(crate) async fn move_to_a_relay(&self) -> Result<()> {
        match self.gateways.way()?.route.awaits_a_relay() {
            true => self.follow_relay_list().await,
            false => Ok(()),
        }
    }

    /// Stores a newer list, if there is one. A list that cannot be had changes nothing.
    pub(crate) async fn follow_relay_list(&self) -> Result<()> {
        let mut fetched = self.gateways.list_fetched.lock().await;
        let route = self.gateways.way()?.route.clone();
        // Prices bring this on, and two fetches of those can be a little under their period apart.
        let is_due = fetched.is_none_or(|at| at.elapsed() >= limits::PRICE_AGE / 2);
        if !is_due || !route.is_relayed() && !route.awaits_a_relay() {
            return Ok(());
        }
        let asked = Instant::now();
        let mut shown = lists(&self.gateways, &self.identity.deployment).await.unwrap_or_default();
        *fetched = Some(asked);
        let all = || shown.iter().chain(&route.relays);
        if all().any(|one| all().any(|other| one.number == other.number && one != other)) {
            self.mention(
                "the provider has signed two different lists of relays under one number, which \
                 tells their users apart. Compare `quietmeter wallet status` with other users'"
                    .into(),
            );
        }
        if shown
            .first()
            .zip(route.relays.as_ref())
            .is_some_and(|(it, ours)| it.number < ours.number)
        {
            self.mention(
                "a relay shows an older list of relays than this wallet's. Unless the list has just \
                 changed, the relay withholds it or the provider made it for this wallet alone. \
                 Compare `quietmeter wallet status` with other users'"
                    .into(),
            );
        }
        let is_newer =
            |list: &RelayList| route.relays.as_ref().is_none_or(|it| it.number < list.number);
        let newest = shown.pop();
        match newest.clone().filter(is_newer) {
            Some(list) if names_a_relay(&list) => self.adopt_list(route, list).await?,
            Some(_) if route.via == Via::Listed => {
                let note = "the deployment no longer names a relay, so the wallet keeps to its last \
                    ones. `quietmeter wallet gateways --direct` goes without";
                self.mention(note.into());
            }
            _ => {}
        }
        self.adopt_provider(newest).await
    }

    async fn adopt_list(&self, former: Route, list: RelayList) -> Result<()> {
        let via = if former.awaits_a_relay() { Via::Listed } else { former.via.clone() };
        let mut route = former.clone();
        route.learn_relays(list);
        route.via = via;
        // There is no way back, so a wallet that works leaves only for a relay that does.
        if former.awaits_a_relay() {
            let trial = Gateways::new(&route, Some(&self.identity.deployment), &self.options)?;
            if !matches!(timeout(limits::TRIAL_TIME, trial.renew_key()).await, Ok(Ok(()))) {
                let note = "the deployment now names a relay, but none answers: calls stay direct";
                self.mention(note.into());
                return Ok(());
            }
        }
        let is_news = route.urls() != former.urls() || !route.offered().eq(former.offered());
        let home = self.clone();
        saving(move || {
            home.state.locked(|| match Identity::load(&home.files)? {
                // The owner's own change of route wins.
                stored if stored.route != former => Ok(()),
                stored => Identity { route, ..stored }.save(&home.files),
            })
        })
        .await?;
        if is_news {
            self.options
                .say(format_args!("the list of relays has changed. {}", self.status()?.summary()));
        }
        Ok(())
    }
}

impl Status {
    /// Who can see this machine's address, in a sentence or two.
    pub fn summary(&self) -> String {
        let name = |relay: &RelayInUse| match (&relay.operator, relay.run_by_provider) {
            (_, true) => format!("{} (run by the provider itself)", relay.url),
            (Some(operator), _) => format!("{} (run by {operator})", relay.url),
            (None, _) => format!("{} (not on the deployment's list)", relay.url),
        };
        let relays = self.relays.iter().map(name).collect::<Vec<_>>().join(" or ");
        let way = match self.relays.is_empty() {
            true => "Calls go direct to the gateways".to_owned(),
            false => format!("Calls go sealed through the relay {relays}"),
        };
        let proxy = match (&self.socks5, self.proxy_variable) {
            (Some(proxy), _) => format!(", by way of the SOCKS5 proxy {proxy}"),
            (None, Some(variable)) => format!(", by way of the proxy in {variable}"),
            (None, None) => String::new(),
        };
        let seen = match (self.provider_sees_address, proxy.is_empty()) {
            (true, _) => "The provider can see this machine's address, and link calls by it",
            (false, true) => {
                "The relay sees this machine's address, and the provider only the calls"
            }
            (false, false) => "The proxy sees this machine's address, and others see the proxy's",
        };
        let until = if self.awaits_a_relay { " until the deployment names a relay" } else { "" };
        let offer = |Relay { url, operator, run_by_provider, .. }: Relay| {
            name(&RelayInUse { url, operator: Some(operator), run_by_provider })
        };
        let offered = Vec::from_iter(self.offered_relays.iter().cloned().map(offer)).join(" and ");
        let advice = match offered.is_empty() {
            true => String::new(),
            false => format!(
                ". The provider has since listed {offered}. A relay sees this machine's address, so none \
                 is used until you run `quietmeter wallet relays --accept URL`"
            ),
        };
        let near = match self.near.is_empty() {
            true => String::new(),
            false => format!(
                ". They stay near, by {} while that works, which shows the provider your region",
                self.near.join(" or ")
            ),
        };
        format!("{way}{proxy}{until}{near}. {seen}{advice}")
    }
}
