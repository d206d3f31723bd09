//! The unpaid requests that a wallet makes, and the choice of gateway for every request.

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
use crate::identity::Route;
use crate::limits;
use crate::net::{Address, Connection, Connector, describe};

pub(crate) struct Gateway {
    pub address: Address,
    /// Shared by all the names of one URL.
    failed_at: Arc<Mutex<Option<Instant>>>,
}

impl Gateway {
    /// Puts this gateway last for a while, and words the cause for [`Error::Unreachable`].
    pub fn failed(&self, cause: impl std::fmt::Display) -> String {
        *self.failed_at.lock() = Some(Instant::now());
        format!("{}: {cause}", self.address.url)
    }
}

pub(crate) struct Gateways {
    /// For each URL its one gateway, or a gateway for each sector.
    urls: Vec<Vec<Gateway>>,
    connector: Connector,
    hedge: Duration,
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
    pub fn new(route: &Route) -> Result<Self> {
        if route.gateways.is_empty() {
            return Err(Error::Input("name at least one gateway's URL".into()));
        }
        let names = |url: &String| {
            let failed_at = Arc::default();
            let gateway = |address| Gateway { address, failed_at: Arc::clone(&failed_at) };
            Ok(Address::all_of(url)?.into_iter().map(gateway).collect())
        };
        let urls = route.gateways.iter().map(names).collect::<Result<_>>()?;
        let hedge = if route.socks5.is_some() { limits::PROXIED_HEDGE } else { limits::HEDGE };
        Ok(Self { urls, connector: Connector::new(route)?, hedge })
    }

    /// In random order, since a favourite would mark this wallet's calls. Failed ones come last.
    pub fn shuffled(&self) -> Vec<&Gateway> {
        self.in_order(None).into_iter().map(|(gateway, _)| gateway).collect()
    }

    /// The same for a spend, with the time that each gets to connect.
    pub fn for_spend(&self, nullifier: Nullifier) -> Vec<(&Gateway, Duration)> {
        self.in_order(Some(nullifier.sector()))
    }

    /// The sector picks a name within a URL, and never the URL: which sectors a gateway got would
    /// show the length and order of this wallet's list (P2). Its own name is tried even if it has
    /// just failed, or a provider could mark a wallet's next spends by failing one request.
    fn in_order(&self, sector: Option<Sector>) -> Vec<(&Gateway, Duration)> {
        let mut urls: Vec<_> = self.urls.iter().collect();
        urls.shuffle(&mut rand::rng());
        urls.sort_by_cached_key(|names| {
            names[0].failed_at.lock().filter(|at| at.elapsed() < limits::SHUNNED)
        });
        let hurried = limits::CONNECT_TIME.min(limits::OWN_SECTOR_HEDGES * self.hedge);
        let mut order = Vec::new();
        for names in urls {
            let own = sector.map(Sector::number).filter(|_| names.len() > 1);
            let start = rand::random_range(0..names.len());
            let spread = limits::SECTOR_OFFSETS.iter().take(names.len());
            let others = spread.map(|by| (start + by) % names.len()).filter(|at| Some(*at) != own);
            let tries = own.map(|at| (&names[at], hurried)).into_iter();
            order.extend(
                tries.chain(others.map(|at| (&names[at], limits::CONNECT_TIME))).enumerate(),
            );
        }
        // Every URL's first name comes before any second one, since a whole region may be down.
        order.sort_by_key(|(round, _)| *round);
        order.into_iter().map(|(_, next)| next).collect()
    }

    pub async fn connect(&self, to: &Gateway, within: Duration) -> Result<Connection, String> {
        let in_time = timeout(within, self.connector.connect(&to.address)).await;
        in_time.unwrap_or_else(|_| Err("connecting timed out".into()))
    }

    pub async fn exchange(
        &self,
        with: &Gateway,
        request: http::Request<Full<Bytes>>,
        limit: usize,
    ) -> Result<Response<Bytes>, String> {
        let connection = self.connect(with, limits::CONNECT_TIME).await?;
        let replied = timeout(limits::READ_TIME, connection.send(request)).await;
        let (head, mut body) = replied.map_err(|_| "it did not reply")??.into_parts();
        Ok(Response::from_parts(head, read_body(&mut body, limit).await?))
    }

    async fn get(
        &self,
        from: &Gateway,
        target: &str,
        limit: usize,
    ) -> Result<Response<Bytes>, String> {
        let request = http::Request::get(target).body(Full::default()).map_err(describe)?;
        self.exchange(from, request, limit).await
    }

    /// The body of a public document.
    pub async fn fetch(&self, from: &Gateway, target: &str, limit: usize) -> Result<Bytes, String> {
        // Behind one URL, the heads and their tiles come from different gateways, and one may lag.
        let lag = if self.urls.len() == 1 { limits::DEPOSIT_DELAY } else { limits::DEPOSIT_MOMENT };
        let deadline = Instant::now() + lag;
        loop {
            let (asked, reply) = (Instant::now(), self.get(from, target, limit).await?);
            match (reply.status(), refusal_in(reply.body())) {
                (StatusCode::OK, _) => return Ok(reply.into_body()),
                (_, Some(refusal)) if refusal.code == Code::RootUnknown && asked < deadline => {
                    sleep(limits::DEPOSIT_MOMENT).await
                }
                (_, Some(refusal)) => return Err(refusal.message),
                (status, None) => {
                    return Err(format!("it answered {status}, as no Quietmeter gateway would"));
                }
            }
        }
    }

    /// Asks until `wanted` gateways have answered, or one has and the others are slow.
    /// A gateway that hangs costs one [`limits::HEDGE`] and no more.
    pub async fn ask<'a, T, F>(
        &'a self,
        wanted: usize,
        question: impl Fn(&'a Gateway) -> F,
    ) -> Result<Vec<T>>
    where
        F: Future<Output = Result<T, String>>,
    {
        let mut unasked = self.shuffled().into_iter();
        let put = |gateway: &'a Gateway| {
            let answer = question(gateway);
            async move { (gateway, answer.await) }
        };
        let mut slow: Vec<_> = unasked.by_ref().take(wanted).collect();
        let mut asked: FuturesUnordered<_> = slow.iter().copied().map(&put).collect();
        let (mut answers, mut causes) = (Vec::new(), Vec::new());
        while answers.len() < wanted && !asked.is_empty() {
            match timeout(self.hedge, asked.next()).await {
                Ok(Some((gateway, answer))) => {
                    slow.retain(|other| !std::ptr::eq(*other, gateway));
                    match answer {
                        Ok(answer) => {
                            *gateway.failed_at.lock() = None;
                            answers.push(answer);
                            continue;
                        }
                        Err(cause) => causes.push(gateway.failed(cause)),
                    }
                }
                _ if !answers.is_empty() => break,
                _ => {}
            }
            if let Some(gateway) = unasked.next() {
                slow.push(gateway);
                asked.push(put(gateway));
            }
        }
        slow.iter().for_each(|gateway| drop(gateway.failed("it is slow")));
        if answers.is_empty() { Err(Error::Unreachable(causes.join("; "))) } else { Ok(answers) }
    }

    /// Asks one gateway at a time about a spend filed in a range of epochs. An error is never "not spent".
    pub async fn look_up(&self, nullifier: Nullifier, epochs: (Epoch, Epoch)) -> Result<Found> {
        self.look_up_at(self.shuffled(), nullifier, epochs).await
    }

    /// The same, but asks `suspect` only if no other gateway answers.
    pub async fn look_up_besides(
        &self,
        suspect: &Gateway,
        nullifier: Nullifier,
        epochs: (Epoch, Epoch),
    ) -> Result<Found> {
        let mut order = self.shuffled();
        order.sort_by_key(|gateway| std::ptr::eq(*gateway, suspect));
        self.look_up_at(order, nullifier, epochs).await
    }

    async fn look_up_at(
        &self,
        order: Vec<&Gateway>,
        nullifier: Nullifier,
        (first, last): (Epoch, Epoch),
    ) -> Result<Found> {
        let target = format!("{REFUNDS_PATH}{}?epoch={last}&from={first}", nullifier.0);
        let deadline = Instant::now() + limits::RETRY_TIME;
        loop {
            let (mut causes, mut refused, mut pause) = (Vec::new(), None, None);
            for &gateway in &order {
                let reply = match self.get(gateway, &target, limits::REFUSAL_BYTES).await {
                    Ok(reply) => reply,
                    Err(cause) => {
                        causes.push(gateway.failed(cause));
                        continue;
                    }
                };
                match (ticket_in(reply.headers()), refusal_in(reply.body())) {
                    (Some(ticket), _) => return Ok(Found::Settled(ticket)),
                    (_, Some(refusal)) => match refusal.code {
                        Code::NotSpent => return Ok(Found::NotSpent),
                        Code::InProgress => return Ok(Found::InProgress),
                        Code::RateLimited | Code::RootUnknown => {
                            pause = Some(retry_after(reply.headers()));
                            refused = Some(refusal);
                        }
                        _ => refused = Some(refusal),
                    },
                    _ => causes.push(gateway.failed(format!("it answered {}", reply.status()))),
                }
            }
            match pause.filter(|_| Instant::now() < deadline) {
                Some(pause) => sleep(pause).await,
                None => {
                    return Err(
                        refused.map_or(Error::Unreachable(causes.join("; ")), Error::Refused)
                    );
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use quietmeter_protocol::Element;

    use super::*;

    fn gateways(urls: &[&str]) -> Gateways {
        let gateways = urls.iter().map(|url| url.to_string()).collect();
        Gateways::new(&Route { gateways, socks5: None, ca_pem: None }).unwrap()
    }

    fn tried(gateways: &Gateways, sector: u8) -> Vec<&str> {
        let bytes = std::array::from_fn(|at| if at == 1 { sector << 2 } else { 0 });
        let order = gateways.for_spend(Nullifier(Element::from_bytes(bytes).unwrap()));
        order.into_iter().map(|(gateway, _)| gateway.address.url.as_str()).collect()
    }

    #[test]
    fn a_spend_tries_its_own_sector_and_then_both_halves_whatever_has_failed() {
        let gateways = gateways(&["http://g{sector}"]);
        gateways.urls[0][9].failed("it is down");
        let mut seconds = BTreeSet::new();
        for _ in 0..5000 {
            let order = tried(&gateways, 9);
            assert_eq!(order[0], "http://g09");
            assert!(!order[1..].contains(&order[0]));
            assert!(order[1..].iter().any(|url| *url < "http://g32"));
            assert!(order[1..].iter().any(|url| *url >= "http://g32"));
            seconds.insert(order[1]);
        }
        assert_eq!(seconds.len(), 63);
        let unpaid = (0..5000).map(|_| &gateways.shuffled()[0].address.url);
        assert_eq!(unpaid.collect::<BTreeSet<_>>().len(), 64);
    }

    #[test]
    fn the_sector_never_chooses_among_urls() {
        let gateways = gateways(&["http://a", "http://b", "http://c{sector}"]);
        for sector in 0..64 {
            let firsts: BTreeSet<_> = (0..200).map(|_| tried(&gateways, sector)[0]).collect();
            assert!(firsts.into_iter().eq([
                "http://a",
                "http://b",
                &format!("http://c{sector:02}")
            ]));
        }
    }
}
