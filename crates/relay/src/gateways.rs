//! The gateways: keeping connections to each, and choosing one for a call.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use arc_swap::ArcSwapOption;
use bytes::Bytes;
use quietmeter_protocol::{Deployment, DeploymentId, Sector, api};
use quietmeter_transport::Backoff;
use rand::seq::IteratorRandom;

use crate::link::{Link, Origin};
use crate::refusal::Refusal;
use crate::spares::{self, Standing};
use crate::{Config, GatewayTrust, guard, limits};

const SECTOR: &str = "{sector}";

pub struct Gateways {
    /// Those that share the sectors, and then the spares.
    all: Vec<Gateway>,
    usual: usize,
    trust: GatewayTrust,
    id: OnceLock<DeploymentId>,
    deployment: OnceLock<Deployment>,
    /// Held for the gateway that is muted.
    muting: tokio::sync::Mutex<()>,
}

struct Gateway {
    origin: Origin,
    links: Vec<ArcSwapOption<Link>>,
    standing: Arc<Standing>,
}

/// The worst that may be wrong with a gateway that is chosen.
#[derive(Clone, Copy, PartialEq)]
enum Borne {
    Nothing,
    OldHeads,
    Lateness,
}

/// Where a caller would like its call to go. It is a hint, since any gateway serves any spend.
#[derive(Clone, Copy, Default)]
pub struct Wish {
    pub sector: Option<Sector>,
    /// The sector's own gateway has let this spend down.
    pub is_detour: bool,
    /// The line in which it has had its turn. The gateway is told that.
    pub stamp: Option<u16>,
    /// That of its request, if it has given one.
    pub length: Option<u32>,
}

impl Wish {
    /// What a balancer is told. Every call has one, so its absence marks out no kind of client.
    pub fn shown_sector(self) -> Sector {
        let any = || Sector::all().choose(&mut rand::rng()).expect("there are sectors");
        self.sector.filter(|_| !self.is_detour).unwrap_or_else(any)
    }
}

impl Gateways {
    /// Connections are made, and made again, in the background.
    pub fn connect(config: &Config) -> Result<Arc<Self>> {
        let (usual, spares) = (origins(&config.gateways)?, origins(&config.spares)?);
        ensure!(!usual.is_empty(), "a relay needs a gateway's URL");
        let linked = |origins: Vec<Origin>| {
            let links = limits::LINKS / if origins.len() > limits::MANY_GATEWAYS { 2 } else { 1 };
            origins.into_iter().map(move |origin| Gateway {
                origin,
                links: std::iter::repeat_with(ArcSwapOption::empty).take(links).collect(),
                standing: Arc::default(),
            })
        };
        let count = usual.len();
        let gateways = Arc::new(Self {
            all: linked(usual).chain(linked(spares)).collect(),
            usual: count,
            trust: config.trust.clone(),
            id: config.deployment.map(OnceLock::from).unwrap_or_default(),
            deployment: OnceLock::new(),
            muting: ().into(),
        });
        for (number, gateway) in gateways.all.iter().enumerate() {
            for place in 0..gateway.links.len() {
                tokio::spawn(gateways.clone().keep(number, place));
            }
            tokio::spawn(gateways.clone().guard(number));
            if number >= count {
                tokio::spawn(gateways.clone().keep_timing(number));
            }
        }
        tokio::spawn(gateways.clone().keep_time());
        Ok(gateways)
    }

    /// `None` until a gateway has answered.
    pub fn deployment(&self) -> Option<&Deployment> {
        self.deployment.get()
    }

    /// How many gateways answer, and how many there are.
    pub fn reached(&self) -> (usize, usize) {
        (
            self.all.iter().filter(|gateway| gateway.link(Borne::OldHeads).is_some()).count(),
            self.all.len(),
        )
    }

    /// The link for a request of so many `bytes`, or of more. What a gateway is spared goes to another.
    pub fn choose_for(&self, wish: Wish, bytes: usize) -> Option<Arc<Link>> {
        let first = self.choose(wish)?;
        if first.standing.throttle.admits(bytes) {
            return Some(first);
        }
        let has_room = |link: &Arc<Link>| {
            !Arc::ptr_eq(&link.standing, &first.standing) && link.standing.throttle.admits(bytes)
        };
        let other = self.choose(Wish { is_detour: true, ..wish });
        other.filter(has_room).or_else(|| self.spare(Borne::Nothing).filter(has_room))
    }

    /// Wallets back off from an overload, but keep trying through an outage.
    pub fn why_none(&self) -> Refusal {
        let mut links = self.all.iter().flat_map(|it| &it.links).filter_map(|it| it.load_full());
        if links.any(|link| link.is_alive()) { Refusal::GATEWAYS_FULL } else { Refusal::NO_GATEWAY }
    }

    async fn keep_time(self: Arc<Self>) {
        loop {
            tokio::time::sleep(limits::TICK).await;
            self.all.iter().for_each(|gateway| gateway.standing.throttle.tick());
        }
    }

    /// Nothing but `wish` and chance goes into the choice, or the connection would name a caller (R2).
    pub fn choose(&self, wish: Wish) -> Option<Arc<Link>> {
        let owner = wish.sector.map(|sector| sector.run_among(self.usual));
        let own = |fault| self.all[owner?].link(fault);
        let other = |among: std::ops::Range<usize>, fault| {
            let others = among.filter(|number| Some(*number) != owner);
            others.filter_map(|number| self.all[number].link(fault)).choose(&mut rand::rng())
        };
        let prompt = |fault| {
            let first = if wish.is_detour { None } else { own(fault) };
            first.or_else(|| other(0..self.usual, fault)).or_else(|| self.spare(fault))
        };
        prompt(Borne::Nothing)
            .or_else(|| prompt(Borne::OldHeads))
            .or_else(|| own(Borne::Lateness))
            .or_else(|| other(0..self.all.len(), Borne::Lateness))
    }

    fn spare(&self, fault: Borne) -> Option<Arc<Link>> {
        let fit = self.all[self.usual..].iter();
        spares::choose(fit.filter_map(|it| Some((&*it.standing, it.link(fault)?))).collect())
    }

    /// Whom to ask for heads in this round. Each has its turn, so that one is soon found to be behind,
    /// or to have caught up.
    pub fn in_turn(&self, is_spare: bool, round: usize) -> Option<Arc<Link>> {
        let (usual, spares) = self.all.split_at(self.usual);
        let among = if is_spare { spares } else { usual };
        let pick = |fault| {
            let links = Vec::from_iter(among.iter().filter_map(|it| it.link(fault)));
            Some(links[round.checked_rem(links.len())?].clone())
        };
        pick(Borne::OldHeads).or_else(|| pick(Borne::Lateness))
    }

    /// Whether the spares stand in for the others, since none of those answers promptly.
    pub fn has_only_spares(&self) -> bool {
        self.all[..self.usual].iter().all(|it| it.link(Borne::OldHeads).is_none())
    }

    async fn guard(self: Arc<Self>, number: usize) {
        let Gateway { links, standing, .. } = &self.all[number];
        let links = || links.iter().filter_map(|it| it.load_full()).collect();
        let has_another = || {
            let mut all = self.all.iter().enumerate();
            all.any(|(other, it)| other != number && it.link(Borne::Nothing).is_some())
        };
        guard::keep(standing, links, has_another, &self.muting).await
    }

    /// By a request, since a ping would reach no further than a balancer.
    async fn keep_timing(self: Arc<Self>, number: usize) {
        let gateway = &self.all[number];
        loop {
            tokio::time::sleep(limits::TIMING_GAP).await;
            gateway.standing.forgive();
            if let Some(link) = gateway.link(Borne::OldHeads) {
                let _ = timed_deployment(&link).await;
            }
        }
    }

    async fn keep(self: Arc<Self>, number: usize, place: usize) {
        let (gateway, mut last_cause) = (&self.all[number], String::new());
        let mut backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(500));
        loop {
            match self.open(gateway).await {
                Ok(link) => {
                    backoff.reset();
                    last_cause.clear();
                    gateway.links[place].store(Some(link));
                }
                Err(cause) => {
                    let cause = format!("{cause:#}");
                    if place == 0 && cause != last_cause {
                        tracing::warn!(gateway = gateway.origin.url, cause, "cannot use a gateway");
                    }
                    last_cause = cause;
                }
            }
            // A silent link keeps its place until a new one works, and its calls after that.
            if let Some(link) = gateway.links[place].load_full()
                && link.trouble().await
            {
                gateway.links[place].store(None);
            }
            backoff.wait().await;
        }
    }

    async fn open(&self, Gateway { origin, standing, .. }: &Gateway) -> Result<Arc<Link>> {
        let link = Link::open(origin, standing.clone(), &self.trust.connector()).await?;
        let json = timed_deployment(&link).await.context("a gateway must speak HTTP/2")?;
        let deployment = json.and_then(|json| serde_json::from_slice::<Deployment>(&json).ok());
        let deployment = deployment.filter(|it| it.check().is_ok()).context("it is no gateway")?;
        let (found, ours) = (deployment.id(), *self.id.get_or_init(|| deployment.id()));
        ensure!(found == ours, "it serves deployment {found}, and this relay {ours}");
        self.deployment.get_or_init(|| deployment);
        Ok(link)
    }
}

impl Gateway {
    /// Any of its fit links, each as likely as the next.
    fn link(&self, fault: Borne) -> Option<Arc<Link>> {
        let Standing { is_behind, guard, .. } = &*self.standing;
        if fault == Borne::Nothing && (is_behind.load(Relaxed) || guard.is_mute()) {
            return None;
        }
        let may_be_late = fault == Borne::Lateness;
        let fit =
            |place: &ArcSwapOption<Link>| place.load_full().filter(|it| it.is_fit(may_be_late));
        let drawn = &self.links[rand::random_range(0..self.links.len())];
        fit(drawn).or_else(|| self.links.iter().filter_map(fit).choose(&mut rand::rng()))
    }
}

async fn timed_deployment(link: &Link) -> Result<Option<Bytes>> {
    let began = Instant::now();
    let json = link.get(api::DEPLOYMENT_PATH, limits::DOCUMENT_BYTES, limits::CONNECT_TIME).await?;
    link.standing.timed(began.elapsed());
    Ok(json)
}

fn origins(urls: &[String]) -> Result<Vec<Origin>> {
    let mut origins = Vec::new();
    for url in urls {
        for sector in 0..if url.contains(SECTOR) { Sector::COUNT } else { 1 } {
            let origin = Origin::parse(&url.replace(SECTOR, &format!("{sector:02}")));
            origins.push(origin.with_context(|| {
                format!("`{url}` is not a gateway's URL, such as https://pay.example.com")
            })?);
        }
    }
    Ok(origins)
}
