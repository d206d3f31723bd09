//! The unpaid requests that a wallet makes, and the choice of gateway for every request.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use http::header::RETRY_AFTER;
use http::{HeaderMap, Response, StatusCode};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use parking_lot::Mutex;
use quietmeter_protocol::api::{Code, ErrorBody, ErrorDetail, REFUND_HEADER, REFUNDS_PATH};
use quietmeter_protocol::{Epoch, Nullifier, RefundTicket, Sector};
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use crate::error::{Error, Result};
use crate::files::{Files, Name, failed};
use crate::identity::Identity;
use crate::limits;
use crate::net::{Address, Connection, Connector, describe};
use crate::round::{Miss, Round};
use crate::route::Route;
use crate::wallet::Options;

#[derive(Clone)]
pub(crate) struct Gateway {
    pub address: Arc<Address>,
    connector: Arc<Connector>,
    connect_time: Duration,
    /// Shared by all the names of one URL.
    failed_at: Arc<Mutex<Option<Instant>>>,
}

impl Gateway {
    /// Puts this gateway last for a while.
    pub fn failed(&self) {
        *self.failed_at.lock() = Some(Instant::now());
    }
}

/// A [`Route`], ready for use.
struct Way {
    route: Route,
    /// For each URL its one gateway, or a gateway for each sector.
    urls: Vec<Vec<Gateway>>,
    connector: Arc<Connector>,
    hedge: Duration,
}

impl Way {
    fn new(route: &Route, options: &Options) -> Result<Self> {
        if route.gateways.is_empty() {
            return Err(Error::Input("name at least one gateway's URL".into()));
        }
        let connector = Arc::new(Connector::new(route, options)?);
        let names = |url: &String| {
            let failed_at = Arc::default();
            let gateway = |address| Gateway {
                address: Arc::new(address),
                connector: connector.clone(),
                connect_time: limits::CONNECT_TIME,
                failed_at: Arc::clone(&failed_at),
            };
            Ok(Address::all_of(url)?.into_iter().map(gateway).collect())
        };
        let urls = route.gateways.iter().map(names).collect::<Result<_>>()?;
        let hedge = if route.socks5.is_some() { limits::PROXIED_HEDGE } else { limits::HEDGE };
        Ok(Self { route: route.clone(), urls, connector, hedge })
    }

    /// The sector picks a name within a URL, and never the URL: which sectors a gateway got would
    /// show the length and order of this wallet's list (P2). Its own name is tried even if it has
    /// just failed, or a provider could mark a wallet's next spends by failing one request.
    fn in_order(&self, sector: Option<Sector>) -> Vec<Gateway> {
        let mut urls: Vec<_> = self.urls.iter().collect();
        urls.shuffle(&mut rand::rng());
        urls.sort_by_cached_key(|names| {
            names[0].failed_at.lock().filter(|at| at.elapsed() < limits::SHUNNED)
        });
        let connect_time = limits::CONNECT_TIME.min(limits::OWN_SECTOR_HEDGES * self.hedge);
        let mut order = Vec::new();
        for names in urls {
            let own = sector.map(Sector::number).filter(|_| names.len() > 1);
            let start = rand::random_range(0..names.len());
            let spread = limits::SECTOR_OFFSETS.iter().take(names.len());
            let others = spread.map(|by| (start + by) % names.len()).filter(|at| Some(*at) != own);
            let hurried = own.map(|at| Gateway { connect_time, ..names[at].clone() });
            order.extend(hurried.into_iter().chain(others.map(|at| names[at].clone())).enumerate());
        }
        // Every URL's first name comes before any second one, since a whole region may be down.
        order.sort_by_key(|(round, _)| *round);
        order.into_iter().map(|(_, next)| next).collect()
    }
}

/// Tells one version of the `wallet` file from the next.
type Stamp = (u64, i64, i64);

pub(crate) struct Gateways {
    /// The wallet whose stored route is followed, if it exists yet.
    files: Option<Files>,
    way: Mutex<(Option<Stamp>, Arc<Way>)>,
    options: Options,
}

/// What the store knows about a nullifier.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Found {
    NotSpent,
    InProgress,
    Settled(RefundTicket),
}

pub(crate) fn ticket_in(headers: &HeaderMap) -> Option<RefundTicket> {
    headers.get(REFUND_HEADER)?.to_str().ok()?.parse().ok()
}

pub(crate) fn refusal_in(body: &[u8]) -> Option<ErrorDetail> {
    serde_json::from_slice::<ErrorBody>(body).ok().map(|body| body.error)
}

/// The pause that a refusal asks for, within reason.
pub(crate) fn retry_after(headers: &HeaderMap) -> Duration {
    let seconds = headers.get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
    Duration::from_secs(seconds.unwrap_or(1).clamp(1, 5))
}

pub(crate) async fn read_body(body: &mut Incoming, limit: usize) -> Result<Bytes, String> {
    let mut bytes = Vec::new();
    let stalled = |_| "the reply stalled".to_owned();
    while let Some(frame) = timeout(limits::READ_TIME, body.frame()).await.map_err(stalled)? {
        bytes.extend(frame.map_err(describe)?.data_ref().map_or(&[][..], |data| data));
        if bytes.len() > limit {
            return Err(format!("the reply is over {limit} bytes"));
        }
    }
    Ok(bytes.into())
}

impl Gateways {
    pub fn new(route: &Route, options: &Options) -> Result<Self> {
        let way = Mutex::new((None, Arc::new(Way::new(route, options)?)));
        Ok(Self { files: None, way, options: options.clone() })
    }

    /// Takes `route` until another process stores a different one in `files`.
    pub fn following(files: &Files, route: &Route, options: &Options) -> Result<Self> {
        Ok(Self { files: Some(files.clone()), ..Self::new(route, options)? })
    }

    /// The route that is stored now. An owner who has just chosen a proxy must not be seen without it.
    fn way(&self) -> Result<Arc<Way>> {
        let mut known = self.way.lock();
        if let Some(files) = &self.files {
            let path = files.path(Name::Wallet);
            let found = std::fs::metadata(&path).map_err(failed("read", &path))?;
            let stamp = Some((found.ino(), found.ctime(), found.ctime_nsec()));
            if stamp != known.0 {
                let route = Identity::load(files)?.route;
                if route != known.1.route {
                    known.1 = Arc::new(Way::new(&route, &self.options)?);
                }
                known.0 = stamp;
            }
        }
        Ok(known.1.clone())
    }

    /// In random order, since a favourite would mark this wallet's calls. Failed ones come last.
    pub fn shuffled(&self) -> Result<Round> {
        Ok(Round::new(self.way()?.in_order(None)))
    }

    /// The same for a spend, which first tries the names of its sector.
    pub fn for_spend(&self, nullifier: Nullifier) -> Result<Round> {
        Ok(Round::new(self.way()?.in_order(Some(nullifier.sector()))))
    }

    pub async fn connect(&self, to: &Gateway) -> Result<Connection, Miss> {
        if !self.way().is_ok_and(|way| Arc::ptr_eq(&way.connector, &to.connector)) {
            return Err("the wallet's route has changed".into());
        }
        let in_time = timeout(to.connect_time, to.connector.connect(&to.address)).await;
        in_time.unwrap_or_else(|_| Err("connecting timed out".into()))
    }

    pub async fn exchange(
        &self,
        with: &Gateway,
        request: http::Request<Full<Bytes>>,
        limit: usize,
    ) -> Result<Response<Bytes>, Miss> {
        let connection = self.connect(with).await?;
        let replied = timeout(limits::READ_TIME, connection.send(request)).await;
        let (head, mut body) = replied.map_err(|_| "it did not reply")??.into_parts();
        Ok(Response::from_parts(head, read_body(&mut body, limit).await?))
    }

    async fn get(
        &self,
        from: &Gateway,
        target: &str,
        limit: usize,
    ) -> Result<Response<Bytes>, Miss> {
        let request = http::Request::get(target).body(Full::default()).map_err(describe)?;
        self.exchange(from, request, limit).await
    }

    /// The body of a public document.
    pub async fn fetch(&self, from: &Gateway, target: &str, limit: usize) -> Result<Bytes, Miss> {
        let found = self.fetch_if_known(from, target, limit).await?;
        found.ok_or_else(|| format!("it does not have {target}").into())
    }

    /// The same, or `None` from a gateway of a release that does not have it.
    pub async fn fetch_if_known(
        &self,
        from: &Gateway,
        target: &str,
        limit: usize,
    ) -> Result<Option<Bytes>, Miss> {
        // Behind one URL, the heads and their tiles come from different gateways, and one may lag.
        let alone = self.way.lock().1.urls.len() == 1;
        let deadline =
            Instant::now() + if alone { limits::DEPOSIT_DELAY } else { limits::DEPOSIT_MOMENT };
        loop {
            let (asked, reply) = (Instant::now(), self.get(from, target, limit).await?);
            if reply.status() == StatusCode::OK {
                return Ok(Some(reply.into_body()));
            }
            let refusal = refusal_in(reply.body()).ok_or_else(|| stranger(reply.status()))?;
            match refusal.code {
                Code::UnknownRoute => return Ok(None),
                Code::RootUnknown if asked < deadline => sleep(limits::DEPOSIT_MOMENT).await,
                _ => return Err(refusal.message.into()),
            }
        }
    }

    /// Asks until `wanted` gateways have answered, or one has and the others are slow.
    /// A gateway that hangs costs one [`limits::HEDGE`] and no more.
    pub async fn ask<T, F>(&self, wanted: usize, question: impl Fn(Gateway) -> F) -> Result<Vec<T>>
    where
        F: Future<Output = Result<T, Miss>>,
    {
        let (hedge, mut round) = (self.way()?.hedge, self.shuffled()?);
        let put = |gateway: Gateway| {
            let answer = question(gateway.clone());
            async move { (gateway, answer.await) }
        };
        let mut slow: Vec<_> = round.by_ref().take(wanted).collect();
        let mut asked: FuturesUnordered<_> = slow.iter().cloned().map(&put).collect();
        let mut answers = Vec::new();
        while answers.len() < wanted && !asked.is_empty() {
            match timeout(hedge, asked.next()).await {
                Ok(Some((gateway, answer))) => {
                    slow.retain(|other| other.address != gateway.address);
                    match answer {
                        Ok(answer) => {
                            *gateway.failed_at.lock() = None;
                            answers.push(answer);
                            continue;
                        }
                        Err(miss) => round.missed(&gateway, miss),
                    }
                }
                _ if !answers.is_empty() => break,
                _ => {}
            }
            if let Some(gateway) = round.next() {
                slow.push(gateway.clone());
                asked.push(put(gateway));
            }
        }
        slow.iter().for_each(Gateway::failed);
        if answers.is_empty() { Err(round.error()) } else { Ok(answers) }
    }

    /// Asks one gateway at a time about a spend filed in a range of epochs. An error is never "not spent".
    pub async fn look_up(&self, nullifier: Nullifier, epochs: (Epoch, Epoch)) -> Result<Found> {
        self.look_up_besides(None, nullifier, epochs).await
    }

    /// The same, but asks `suspect` only if no other gateway answers.
    pub async fn look_up_besides(
        &self,
        suspect: Option<&Gateway>,
        nullifier: Nullifier,
        (first, last): (Epoch, Epoch),
    ) -> Result<Found> {
        let target = &format!("{REFUNDS_PATH}{}?epoch={last}&from={first}", nullifier.0);
        let ask = |gateway| async move {
            let reply = self.get(&gateway, target, limits::REFUSAL_BYTES).await?;
            if let Some(ticket) = ticket_in(reply.headers()) {
                return Ok(Found::Settled(ticket));
            }
            let refusal = refusal_in(reply.body()).ok_or_else(|| stranger(reply.status()))?;
            let pause = match refusal.code {
                Code::NotSpent => return Ok(Found::NotSpent),
                Code::InProgress => return Ok(Found::InProgress),
                Code::RateLimited | Code::RootUnknown => Some(retry_after(reply.headers())),
                _ => None,
            };
            Err(Miss::Refused(refusal, pause))
        };
        let deadline = Instant::now() + limits::RETRY_TIME;
        loop {
            let mut round = self.shuffled()?.with_last(suspect);
            let found = round.first(ask).await;
            match round.pause().filter(|_| found.is_err() && Instant::now() < deadline) {
                Some(pause) => sleep(pause).await,
                None => return found,
            }
        }
    }
}

/// The cause for a reply that came from a captive portal, a balancer or some other server.
pub(crate) fn stranger(status: StatusCode) -> String {
    format!("it answered {status}, as no Quietmeter gateway would")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use quietmeter_protocol::Element;

    use super::*;

    fn gateways(urls: &[&str]) -> Gateways {
        let gateways = urls.iter().map(|url| url.to_string()).collect();
        Gateways::new(&Route { gateways, socks5: None, ca_pem: None }, &Options::default()).unwrap()
    }

    fn tried(gateways: &Gateways, sector: u8) -> Vec<String> {
        let bytes = std::array::from_fn(|at| if at == 1 { sector << 2 } else { 0 });
        let order = gateways.for_spend(Nullifier(Element::from_bytes(bytes).unwrap()));
        order.unwrap().map(|gateway| gateway.address.url.clone()).collect()
    }

    #[test]
    fn a_spend_tries_its_own_sector_and_then_both_halves_whatever_has_failed() {
        let gateways = gateways(&["http://g{sector}"]);
        gateways.way().unwrap().urls[0][9].failed();
        let mut seconds = BTreeSet::new();
        for _ in 0..5000 {
            let order = tried(&gateways, 9);
            assert_eq!(order[0], "http://g09");
            assert!(!order[1..].contains(&order[0]));
            assert!(order[1..].iter().any(|url| url.as_str() < "http://g32"));
            assert!(order[1..].iter().any(|url| url.as_str() >= "http://g32"));
            seconds.insert(order[1].clone());
        }
        assert_eq!(seconds.len(), 63);
        let unpaid =
            (0..5000).map(|_| gateways.shuffled().unwrap().next().unwrap().address.url.clone());
        assert_eq!(unpaid.collect::<BTreeSet<_>>().len(), 64);
    }

    #[test]
    fn the_sector_never_chooses_among_urls() {
        let gateways = gateways(&["http://a", "http://b", "http://c{sector}"]);
        for sector in 0..64 {
            let firsts: BTreeSet<_> =
                (0..200).map(|_| tried(&gateways, sector).remove(0)).collect();
            assert!(firsts.into_iter().eq([
                "http://a",
                "http://b",
                &format!("http://c{sector:02}")
            ]));
        }
    }
}
