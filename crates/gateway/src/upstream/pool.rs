//! Which pool of backends a call belongs to, and which of its servers is asked.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;

use super::Backend;
use super::server::Server;
use crate::limits;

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
        }
    }
}

/// A call goes to the first that takes it, and otherwise to the last.
pub(crate) struct Pools(Vec<Pool>);

pub(crate) struct Pool {
    models: Vec<String>,
    routes: Vec<String>,
    servers: Vec<Arc<Server>>,
    /// Where the next search begins, so that servers with equal loads take turns.
    turn: AtomicUsize,
}

fn any_matches(patterns: &[String], name: &str) -> bool {
    patterns.iter().any(|pattern| quietmeter_meter::matches(pattern, name))
}

impl Pools {
    pub fn new(pools: Vec<BackendPool>) -> anyhow::Result<Self> {
        let is_filled = !pools.is_empty() && pools.iter().all(|pool| !pool.servers.is_empty());
        anyhow::ensure!(is_filled, "a gateway needs a pool of backends, and each pool a server");
        let mut numbers = 0..;
        let start = |pool: BackendPool| {
            let servers = pool.servers.iter().zip(&mut numbers);
            let servers = servers.map(|(it, number)| Server::new(it.clone(), number, &pool).into());
            Pool {
                servers: servers.collect(),
                models: pool.models,
                routes: pool.routes,
                turn: 0.into(),
            }
        };
        Ok(Self(pools.into_iter().map(start).collect()))
    }

    pub fn all(&self) -> &[Pool] {
        &self.0
    }

    pub fn servers(&self) -> impl Iterator<Item = &Arc<Server>> {
        self.0.iter().flat_map(|pool| &pool.servers)
    }

    pub fn depend_on_models(&self) -> bool {
        self.0.iter().any(|pool| !pool.models.is_empty())
    }

    pub fn choose(&self, model: Option<&str>, path: &str) -> &Pool {
        let takes = |pool: &&Pool| {
            (pool.models.is_empty() || model.is_some_and(|it| any_matches(&pool.models, it)))
                && (pool.routes.is_empty() || any_matches(&pool.routes, path))
        };
        self.0.iter().find(takes).or(self.0.last()).expect("there is a pool")
    }

    /// Whether some call that names `model` can reach `pool`.
    pub fn sends(&self, model: &str, pool: &Pool) -> bool {
        let path = pool.routes.first().map_or("", |route| route.trim_end_matches('*'));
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

    /// The healthiest and then least loaded server that is not among `tried`, and whether there is
    /// another after it. One that is down is still tried last, since the call would fail anyway.
    ///
    /// A call that uses a server's state goes by the servers' addresses in place of their loads and
    /// failures. Every gateway sees those alike, and no caller can change them.
    pub(super) fn pick(&self, tried: &[usize], is_stateful: bool) -> Option<(&Arc<Server>, bool)> {
        let (start, count) = match self.servers.len() {
            1 => (0, 1),
            count => (self.turn.fetch_add(1, Relaxed) % count, count),
        };
        let in_turn = self.servers[start..].iter().chain(&self.servers[..start]);
        let untried = in_turn.filter(|server| !tried.contains(&server.number));
        let best = match is_stateful {
            true => untried.min_by_key(|server| (server.rank().0, server.backend.place())),
            false => untried.min_by_key(|server| server.rank()),
        };
        Some((best?, tried.len() + 1 < count))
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
        let pools = Pools::new(pools.into()).unwrap();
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
