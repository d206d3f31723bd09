//! A route that is ready for use: its hops, and the order in which a request tries them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quietmeter_client_core::address::Address;
use quietmeter_client_core::error::{Error, Result};
use quietmeter_client_core::lookout::POSTS;
use quietmeter_client_core::options::Options;
use quietmeter_client_core::trips::Trips;
use quietmeter_protocol::Sector;
use rand::seq::SliceRandom;

use crate::limits;
use crate::net::known::Known;
use crate::net::pulse::Peer;
use crate::net::route::Route;
use crate::net::sealed::any_sector;
use crate::net::{Connector, Pool};
use crate::platform::Instant;

/// What the wallet connects to: a gateway, or a relay that stands for all of them.
#[derive(Clone)]
pub struct Hop {
    pub address: Arc<Address>,
    pub connector: Arc<Connector>,
    /// The connections that are kept to it, if it is a relay.
    pub relay: Option<Arc<Pool>>,
    /// How long to wait for it before asking another as well.
    pub hedge: Duration,
    /// It is given up on early, since a more patient try follows.
    pub is_hurried: bool,
    /// See [`RoundTrips::rank`](super::near::RoundTrips::rank). All have 0 unless the owner stays near.
    pub rank: u32,
    /// Where the deployment lists it, if it is a relay.
    pub region: Option<Arc<str>>,
    /// Shared by all of a wallet's relays. A gateway, or anyone behind a SOCKS5 proxy, is not shown what
    /// the wallet fetched last.
    pub known: Option<Arc<Known>>,
    pub peer: Arc<Peer>,
    /// Drawn once. The lowest two are those that an idle wallet polls.
    lot: u32,
    /// Shared by all the names of one URL.
    failed_at: Arc<Mutex<Option<Instant>>>,
}

impl Hop {
    /// Puts it last for a while.
    pub fn failed(&self) {
        *self.failed_at.lock() = Some(Instant::now());
        self.known.iter().for_each(|known| known.forget());
    }

    pub fn is_shunned(&self) -> bool {
        self.failed_at.lock().is_some_and(|at| at.elapsed() < limits::SHUNNED)
    }

    pub fn is_in(&self, region: &str) -> bool {
        self.region.as_deref() == Some(region)
    }

    pub fn answered(&self) {
        *self.failed_at.lock() = None;
    }

    pub fn trips(&self) -> Trips {
        self.peer.trips()
    }

    /// The silence after a ping that has another relay asked.
    pub fn patience(&self) -> Duration {
        self.trips().patience().unwrap_or(self.hedge)
    }

    pub fn connect_time(&self) -> Duration {
        match self.is_hurried {
            true => limits::CONNECT_TIME.min(limits::HURRIED_HEDGES * self.hedge),
            false => limits::CONNECT_TIME,
        }
    }

    /// The same without the connections that are kept to it.
    pub fn afresh(&self) -> Self {
        let pool = |_| Pool::new(self.connector.clone(), self.address.clone());
        Self { relay: self.relay.as_ref().map(pool), is_hurried: false, ..self.clone() }
    }

    fn hurried(&self) -> Self {
        Self { is_hurried: true, ..self.clone() }
    }
}

pub struct Way {
    pub route: Route,
    pub connector: Arc<Connector>,
    /// For each URL its one hop, or one for each sector.
    pub urls: Vec<Vec<Hop>>,
}

impl Way {
    /// The hops of a `former` way stay good if `route` differs from it only in what the provider lists.
    pub fn new(route: &Route, former: Option<&Way>, options: &Options) -> Result<Self> {
        let same = |way: &&Way| {
            Route {
                relays: route.relays.clone(),
                accepted: route.accepted.clone(),
                provider: route.provider.clone(),
                chosen_at: route.chosen_at,
                ..way.route.clone()
            } == *route
        };
        let connector = match former.filter(same) {
            Some(former) => former.connector.clone(),
            None => Arc::new(Connector::new(route, options)?),
        };
        let hedge = if route.socks5.is_some() { limits::PROXIED_HEDGE } else { limits::HEDGE };
        let known = (route.is_relayed() && route.socks5.is_none()).then(Arc::default);
        let names = |url: &str| {
            let failed_at = Arc::default();
            let rank = route.near.as_ref().map_or(0, |near| near.rank(url, &route.urls()));
            let hop = |address| {
                let region = route.region_of(&address).map(Into::into);
                let (address, connector) = (Arc::new(address), connector.clone());
                let pool = || Pool::new(connector.clone(), Arc::clone(&address));
                let (relay, failed_at) = (route.is_relayed().then(pool), Arc::clone(&failed_at));
                Hop {
                    lot: rand::random(),
                    peer: connector.peers.at(&address),
                    address,
                    connector,
                    relay,
                    hedge,
                    is_hurried: false,
                    rank,
                    region,
                    known: known.clone(),
                    failed_at,
                }
            };
            let addresses = Address::all_of(url)?;
            if route.is_relayed() && addresses.len() > 1 {
                return Err(Error::Input(format!("`{url}` is a relay's, so it has no sector")));
            }
            Ok(addresses.into_iter().map(hop).collect())
        };
        let urls: Vec<_> = route.urls().into_iter().map(names).collect::<Result<_>>()?;
        if urls.is_empty() {
            return Err(Error::Input("name at least one gateway's URL".into()));
        }
        Ok(Self { route: route.clone(), connector, urls })
    }

    pub fn hops_in(&self, region: &str) -> impl Iterator<Item = &Hop> {
        self.urls.iter().map(|names| &names[0]).filter(move |hop| hop.is_in(region))
    }

    /// The same order each time, while its relays work. A call must never take it, or it would mark the wallet.
    /// If they lie `apart`, the second is the best of those in another region than the first.
    pub fn for_polling(&self, apart: bool) -> Vec<Hop> {
        let mut hops = self.in_order(None);
        if self.route.is_relayed() {
            hops.sort_by_key(|it| {
                (!it.is_hurried, if it.is_shunned() { Err(()) } else { Ok((it.rank, it.lot)) })
            });
            let is_elsewhere = |it: &Hop| it.region != hops[0].region && !it.is_shunned();
            if let Some(at) = hops.iter().position(is_elsewhere).filter(|_| apart) {
                hops[1..=at].rotate_right(1);
            }
        }
        hops
    }

    /// The relays at which a running wallet listens for silent homes. They are those that it polls when it is idle.
    pub fn posts(&self) -> Vec<Hop> {
        let hops = self.for_polling(true).into_iter().take(POSTS);
        hops.filter(|it| it.relay.is_some() && it.is_hurried).collect()
    }

    /// The relays that the next spends are likely to take, if those lie in many regions. A proxy's owner may pay for
    /// each connection with a circuit.
    pub fn to_greet(&self) -> Vec<Hop> {
        let mut hops = self.relays(None, any_sector());
        hops.retain(|it| it.rank == 0 && !it.connector.has_a_proxy_for(&it.address));
        let regions = BTreeSet::from_iter(hops.iter().filter_map(|it| it.region.clone()));
        hops.truncate(if regions.len() < limits::GREETED_REGIONS {
            0
        } else {
            limits::GREETED_RELAYS
        });
        hops
    }

    /// Each relay once, in the order in which a request tries them. With a `region`, only those in it.
    pub fn relays(&self, region: Option<&str>, sector: Sector) -> Vec<Hop> {
        let mut hops = self.in_order(Some(sector));
        hops.retain(|it| {
            it.relay.is_some() && it.is_hurried && region.is_none_or(|own| it.is_in(own))
        });
        hops
    }

    /// The relays in the `region` of a ticket's home come first (F17). While others work, those that have failed are
    /// left out: the ticket is free once its home is closed, and no round should be waiting for a lost region then.
    pub fn for_spend(&self, sector: Sector, region: Option<&str>) -> Vec<Hop> {
        let mut hops = self.in_order(Some(sector));
        let Some(region) = region else { return hops };
        let working =
            Vec::from_iter(hops.extract_if(.., |it| !(it.is_in(region) && it.is_shunned())));
        let failed = if working.iter().all(Hop::is_shunned) { hops } else { Vec::new() };
        let mut hops = working;
        hops.sort_by_key(|it| !(it.is_in(region) && it.is_hurried));
        hops.extend(failed);
        hops
    }

    /// In random order within a rank, since a favourite would mark this wallet's calls. Failed ones come last.
    ///
    /// The sector picks a name within a URL, and never the URL: which sectors a gateway got would
    /// show the length and order of this wallet's list (P2). Its own name is tried even if it has
    /// just failed, or a provider could mark a wallet's next spends by failing one request.
    pub fn in_order(&self, sector: Option<Sector>) -> Vec<Hop> {
        let mut urls: Vec<_> = self.urls.iter().collect();
        urls.shuffle(&mut rand::rng());
        urls.sort_by_cached_key(|names| {
            (names[0].failed_at.lock().filter(|at| at.elapsed() < limits::SHUNNED), names[0].rank)
        });
        let mut order = Vec::new();
        for names in urls {
            let own = sector.map(Sector::number).filter(|_| names.len() > 1);
            // A relay's second try has a new connection if the first was dead, or another gateway.
            let first = own.or(names[0].relay.as_ref().map(|_| 0)).map(|at| names[at].hurried());
            let start = rand::random_range(0..names.len());
            let spread = limits::SECTOR_OFFSETS.iter().take(names.len());
            let others = spread.map(|by| (start + by) % names.len()).filter(|at| Some(*at) != own);
            order.extend(first.into_iter().chain(others.map(|at| names[at].clone())).enumerate());
        }
        // Every URL's first try comes before any second one, since a whole region may be down.
        order.sort_by_key(|(round, _)| *round);
        order.into_iter().map(|(_, next)| next).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::round::{Miss, Round};
    use crate::net::route::Via;

    fn way(urls: &[&str], via: Via) -> Way {
        let gateways = urls.iter().map(|url| url.to_string()).collect();
        let route = Route {
            gateways,
            socks5: None,
            ca_pem: None,
            via,
            relays: None,
            accepted: None,
            provider: None,
            chosen_at: 0,
            near: None,
        };
        Way::new(&route, None, &Options::default()).unwrap()
    }

    fn tried(way: &Way, sector: Option<usize>) -> Vec<String> {
        let order = way.in_order(sector.and_then(|number| Sector::all().nth(number)));
        order.into_iter().map(|hop| hop.address.url.clone()).collect()
    }

    #[test]
    fn a_spend_tries_its_own_sector_and_then_both_halves_whatever_has_failed() {
        let way = way(&["http://g{sector}"], Via::Direct);
        way.urls[0][9].failed();
        let mut seconds = BTreeSet::new();
        for _ in 0..5000 {
            let order = tried(&way, Some(9));
            assert_eq!(order[0], "http://g09");
            assert!(!order[1..].contains(&order[0]));
            assert!(order[1..].iter().any(|url| url.as_str() < "http://g32"));
            assert!(order[1..].iter().any(|url| url.as_str() >= "http://g32"));
            seconds.insert(order[1].clone());
        }
        assert_eq!(seconds.len(), 63);
        let unpaid = (0..5000).map(|_| tried(&way, None).remove(0));
        assert_eq!(unpaid.collect::<BTreeSet<_>>().len(), 64);
    }

    #[test]
    fn a_spend_goes_first_by_its_homes_relay_and_leaves_that_out_once_it_has_failed() {
        let mut way =
            way(&["http://gateway"], Via::Chosen(vec!["http://a".into(), "http://b".into()]));
        way.urls[1][0].region = Some("west".into());
        let orders = || {
            let order = |_| way.for_spend(Sector::all().next().unwrap(), Some("west"));
            let hosts =
                |hops: Vec<Hop>| String::from_iter(hops.iter().map(|it| &it.address.url[7..]));
            Vec::from_iter(BTreeSet::from_iter((0..100).map(order).map(hosts)))
        };
        assert_eq!(orders(), ["baab", "baba"]);
        way.urls[1][0].failed();
        assert_eq!(orders(), ["aa"]);
        way.urls[0][0].failed();
        assert_eq!(orders(), ["aabb"]);
    }

    #[test]
    fn a_homes_relay_that_fails_amid_a_round_gets_its_patient_try_only_if_no_gateway_has_answered()
    {
        for (is_answered, expected) in [(true, "baa"), (false, "baab")] {
            let mut way =
                way(&["http://gateway"], Via::Chosen(vec!["http://a".into(), "http://b".into()]));
            (way.urls[1][0].region, way.urls[1][0].rank) = (Some("west".into()), 1);
            let hops = way.for_spend(Sector::all().next().unwrap(), Some("west"));
            let (mut round, mut tried) =
                (Round::new(hops).for_a_home_in(Some("west")), String::new());
            while let Some(hop) = round.next() {
                tried += &hop.address.url[7..];
                let refusal = r#"{"code": "shard_unavailable", "message": "", "retryable": true}"#;
                let miss = match is_answered && !hop.is_in("west") {
                    true => Miss::Refused(serde_json::from_str(refusal).unwrap(), None),
                    false => "silence".into(),
                };
                round.missed(&hop, miss);
            }
            assert_eq!(tried, expected);
        }
    }

    #[test]
    fn polls_keep_to_two_relays_while_those_work_and_calls_do_not() {
        let urls = Vec::from_iter((0..9).map(|number| format!("http://r{number}")));
        let way = way(&["http://gateway"], Via::Chosen(urls));
        let pair =
            |_| Vec::from_iter(way.for_polling(true)[..2].iter().map(|it| it.address.url.clone()));
        assert_eq!(BTreeSet::from_iter((0..100).map(pair)).len(), 1);
        assert_eq!(BTreeSet::from_iter((0..1000).map(|_| tried(&way, Some(1)).remove(0))).len(), 9);
        let before = pair(0);
        way.for_polling(true)[0].failed();
        assert!(pair(0)[0] == before[1] && pair(0)[1] != before[0]);
    }

    #[test]
    fn a_near_wallet_listens_in_its_own_region_and_the_next() {
        let urls = Vec::from_iter((0..6).map(|number| format!("http://r{number}")));
        let mut way = way(&["http://gateway"], Via::Chosen(urls));
        for (number, hops) in way.urls.iter_mut().enumerate() {
            let region = number as u32 / 2;
            (hops[0].region, hops[0].rank) = (Some(region.to_string().into()), region);
        }
        assert!(way.to_greet().is_empty());
        let ranks = |hops: &[Hop]| Vec::from_iter(hops.iter().map(|it| it.rank));
        assert_eq!([ranks(&way.posts()), ranks(&way.for_polling(false)[..2])], [[0, 1], [0, 0]]);
    }

    #[test]
    fn a_wallet_among_many_regions_greets_some_relays_and_each_alike() {
        let urls = Vec::from_iter((0..42).map(|number| format!("http://127.0.0.1:{}", 1 + number)));
        let mut way = way(&["http://gateway"], Via::Chosen(urls));
        assert!(way.to_greet().is_empty());
        for (number, hops) in way.urls.iter_mut().enumerate() {
            hops[0].region = Some((number % 6).to_string().into());
        }
        assert_eq!(way.to_greet().len(), limits::GREETED_RELAYS);
        let greeted = (0..100).flat_map(|_| way.to_greet()).map(|it| it.address.url.clone());
        assert_eq!(BTreeSet::from_iter(greeted).len(), 42);
    }

    #[test]
    fn the_sector_never_chooses_among_urls() {
        let way = way(&["http://a", "http://b", "http://c{sector}"], Via::Direct);
        for sector in 0..64 {
            let firsts: BTreeSet<_> =
                (0..200).map(|_| tried(&way, Some(sector)).remove(0)).collect();
            assert!(firsts.iter().eq(["http://a", "http://b", &format!("http://c{sector:02}")]));
        }
    }

    #[test]
    fn a_relayed_wallet_has_no_favourite_and_never_tries_a_gateway() {
        let way = way(&["http://gateway"], Via::Chosen(vec!["http://a".into(), "http://b".into()]));
        let orders = || BTreeSet::from_iter((0..200).map(|_| tried(&way, Some(9)).concat()));
        let [a_first, b_first] = ["http://ahttp://b".repeat(2), "http://bhttp://a".repeat(2)];
        assert_eq!(orders(), [a_first, b_first.clone()].into());
        way.urls[0][0].failed();
        assert_eq!(orders(), [b_first].into());
    }
}
