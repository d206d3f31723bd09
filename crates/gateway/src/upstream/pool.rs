//! Which pool of backends a call belongs to, and which of its servers is asked.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use quietmeter_meter::{Scarcity, Scope};

use super::affinity::{self, Crowds};
use super::server::{Running, Server};
use super::{Backend, Name, Tags, Wanted, rest};
use crate::limits;
use crate::turns::Scarce;

/// Backends of which any can take the pool's calls.
#[derive(Clone)]
pub struct BackendPool {
    /// For metrics and logs.
    pub name: String,
    /// At least one.
    pub servers: Vec<Backend>,
    /// The models that it takes, or all if there are none. A final `*` stands for any ending.
    pub models: Vec<String>,
    /// Likewise the paths that it takes.
    pub routes: Vec<String>,
    /// A path that answers 2xx on a healthy server. Without one, a check only connects.
    pub health: Option<String>,
    pub check_period: Duration,
    /// How many calls each server runs at once. With it, callers take turns.
    pub max_calls: Option<NonZeroU32>,
}

impl BackendPool {
    /// One that takes every call.
    pub fn new(name: impl Into<String>, servers: Vec<Backend>) -> Self {
        let (models, routes, health) = Default::default();
        Self {
            name: name.into(),
            servers,
            models,
            routes,
            health,
            check_period: limits::CHECK_PERIOD,
            max_calls: None,
        }
    }
}

/// A call goes to the first that takes it, and otherwise to the last.
pub(crate) struct Pools {
    all: Vec<Pool>,
    pub tags: Tags,
    /// Of all servers.
    pub names: Arc<[Name]>,
}

pub(crate) struct Pool {
    scope: Scope,
    pub scarce: Option<Scarce>,
    servers: Vec<Arc<Server>>,
    /// Where the next search begins, so that servers with equal loads take turns.
    turn: AtomicUsize,
    tags: Tags,
    crowds: Crowds,
}

impl Pools {
    pub fn new(pools: Vec<BackendPool>, first_seed: &[u8; 32]) -> anyhow::Result<Self> {
        let is_filled = !pools.is_empty() && pools.iter().all(|pool| !pool.servers.is_empty());
        anyhow::ensure!(is_filled, "a gateway needs a pool of backends, and each pool a server");
        let (mut numbers, mut lines, tags) = (0.., 0..=u16::MAX, Tags::new(first_seed));
        let start = |pool: BackendPool| {
            let servers = pool.servers.iter().zip(&mut numbers);
            let servers =
                servers.map(|(it, number)| Server::new(it.clone(), number, &pool, &tags).into());
            let scarce = pool
                .max_calls
                .and_then(|it| Some(Scarce::new(lines.next()?, it.get(), &pool.name)));
            let line = scarce.as_ref().map(|it| it.number);
            Pool {
                servers: servers.collect(),
                scope: Scope { models: pool.models, routes: pool.routes, line },
                scarce,
                turn: 0.into(),
                tags,
                crowds: Crowds::new(),
            }
        };
        let all = Vec::from_iter(pools.into_iter().map(start));
        let names = all.iter().flat_map(|pool| &pool.servers).map(|it| it.name).collect();
        Ok(Self { all, tags, names })
    }

    pub fn all(&self) -> &[Pool] {
        &self.all
    }

    pub fn servers(&self) -> impl Iterator<Item = &Arc<Server>> {
        self.all.iter().flat_map(|pool| &pool.servers)
    }

    pub fn depend_on_models(&self) -> bool {
        self.all.iter().any(|pool| !pool.scope.models.is_empty())
    }

    pub fn scarcity(&self) -> Scarcity {
        Scarcity::of(self.all.iter().map(|pool| pool.scope.clone()).collect())
    }

    pub fn choose(&self, model: Option<&str>, path: &str) -> &Pool {
        let takes = |pool: &&Pool| pool.scope.takes(model, path);
        self.all.iter().find(takes).or(self.all.last()).expect("there is a pool")
    }

    pub fn has_one_server(&self) -> bool {
        self.servers().nth(1).is_none()
    }

    /// A pool that has this server, and is not kept for other paths than that of `target`.
    pub fn with(&self, server: Name, target: &str) -> Option<&Pool> {
        // A pool for `/v1/responses` is also the place to fetch one.
        let is_below = |route: &String| target.starts_with(route.trim_end_matches('*'));
        self.all.iter().find(|it| {
            it.has(server) && (it.scope.routes.is_empty() || it.scope.routes.iter().any(is_below))
        })
    }

    /// Whether some call that names `model` can reach `pool`.
    pub fn sends(&self, model: &str, pool: &Pool) -> bool {
        let path = pool.scope.routes.first().map_or("", |route| route.trim_end_matches('*'));
        std::ptr::eq(self.choose(Some(model), path), pool)
    }

    /// Checks every server's health. It never returns.
    pub async fn check(&self) {
        join_all(self.servers().map(|server| server.keep_checking())).await;
    }

    /// Waits for the uploads whose calls have been answered.
    pub async fn drain(&self) {
        for server in self.servers() {
            server.uploads.close();
            server.uploads.wait().await;
        }
    }
}

impl Pool {
    /// Whether all its servers are known to speak HTTP/2.
    pub(super) fn is_multiplexed(&self) -> bool {
        self.servers.iter().all(|server| server.is_multiplexed())
    }

    pub fn has(&self, name: Name) -> bool {
        self.servers.iter().any(|server| server.name == name)
    }

    pub fn has_several(&self) -> bool {
        self.servers.len() > 1
    }

    /// What every gateway calls it, this one's open calls to it, and how many of its servers are up.
    pub fn census(&self) -> (u64, u32, u32) {
        let ranks = self.servers.iter().map(|it| it.rank());
        let (open, up) = ranks.fold((0, 0), |(open, up), (is_down, _, running)| {
            (open + running as u32, up + u32::from(!is_down))
        });
        (self.servers[0].name.0, open, up)
    }

    /// To how many more servers a request could go that one has turned away.
    pub fn spares_for(&self, wanted: Wanted) -> usize {
        match wanted {
            Wanted::Any | Wanted::Salt(_) | Wanted::Preferably(_) => self.servers.len() - 1,
            Wanted::First | Wanted::Lowest | Wanted::Only(_) => 0,
        }
    }

    /// Rests a server whose reply has this `status`, if that is a 429, and says whether another is then
    /// worth asking. Nothing ran. A request that is tied to its server rests none, so that no caller can
    /// choose which do.
    pub fn turns_elsewhere<'a>(
        &self,
        wanted: Wanted,
        (server, status): (Name, u16),
        header: impl Fn(&str) -> Option<&'a [u8]>,
    ) -> bool {
        if status != rest::TOO_MANY || self.spares_for(wanted) == 0 {
            return false;
        }
        self.servers.iter().filter(|it| it.name == server).for_each(|it| it.rest.begin(&header));
        self.servers.iter().any(|it| matches!(it.rank(), (false, false, _)))
    }

    /// Counts a call against the best server for it that is not among `tried`, and says whether there is
    /// another after it. One that is down is still tried last, since the call would fail anyway.
    pub(super) fn pick(&self, tried: &[usize], wanted: Wanted) -> Option<(Running, bool)> {
        let untried = self.servers.iter().filter(|server| !tried.contains(&server.number));
        let health = |server: &Server| (server.rank().0, server.rank().1);
        let named = |name| untried.clone().find(|server| server.name == name);
        let mut seat = None;
        let best = match wanted {
            Wanted::Only(name) => return Some((named(name)?.run(), false)),
            _ if !self.has_several() => untried.clone().next(),
            Wanted::Preferably(name)
                if let Some(it) = named(name).filter(|it| health(it) == (false, false)) =>
            {
                Some(it)
            }
            // No caller can move these by causing failures.
            Wanted::First => untried.min_by_key(|server| server.rank().0),
            Wanted::Lowest => {
                untried.min_by_key(|server| (server.rank().0, server.backend.place()))
            }
            Wanted::Salt(salt) => {
                let ranked = Vec::from_iter(untried.map(|server| (server, server.rank())));
                let best = ranked.iter().map(|(_, rank)| (rank.0, rank.1)).min()?;
                let well = ranked.iter().filter(|(_, rank)| (rank.0, rank.1) == best);
                let (servers, loads): (Vec<_>, Vec<_>) =
                    well.map(|(it, rank)| (*it, (it.name, rank.2))).unzip();
                let lot = self.tags.lot(salt);
                let (taken, others) = self.crowds.join(lot, Instant::now());
                seat = Some(taken);
                affinity::choose(lot, others, rand::random(), &loads).map(|at| servers[at])
            }
            Wanted::Any | Wanted::Preferably(_) => {
                let (start, count) = (self.turn.fetch_add(1, Relaxed), self.servers.len());
                let start = self.servers[start % count].number;
                untried.min_by_key(|server| (server.rank(), server.number < start))
            }
        };
        let mut running = best?.run();
        running.1 = seat;
        Some((running, tried.len() + 1 < self.servers.len()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_goes_to_the_first_pool_that_takes_both_its_model_and_its_route() {
        let pool = |models: &[&str], routes: &[&str]| BackendPool {
            models: models.iter().map(|it| it.to_string()).collect(),
            routes: routes.iter().map(|it| it.to_string()).collect(),
            ..BackendPool::new("a", vec![Backend::new("http://127.0.0.1:1", None).unwrap()])
        };
        let pools =
            [pool(&["a", "b-*"], &["/x"]), pool(&["a"], &[]), pool(&[], &["/y/*"]), pool(&[], &[])];
        let pools = Pools::new(pools.into(), &[0; 32]).unwrap();
        for (model, path, expected) in [
            (Some("b-1"), "/x", 0),
            (Some("a"), "/y/1", 1),
            (Some("b-1"), "/y/1", 2),
            (None, "/y/", 2),
            (None, "/x", 3),
            (Some("ab"), "/x", 3),
        ] {
            assert_eq!(pools.choose(model, path).servers[0].number, expected, "{model:?} {path}");
        }
        let reached =
            |model| pools.all().iter().map(|it| pools.sends(model, it)).collect::<Vec<_>>();
        assert_eq!(reached("a"), [true, true, false, false]);
        assert_eq!(reached("c"), [false, false, true, true]);
    }
}
