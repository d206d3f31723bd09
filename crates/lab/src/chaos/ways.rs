//! The ways by which a request reaches a gateway, and the connections that are kept for them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use http::Request;
use parking_lot::Mutex;
use quietmeter_deploy::{Cluster, Node, NodeRole};
use quietmeter_protocol::Sector;

use crate::caller::{Connection, Reading, Relays, Reply, Route, Sealed, direct, sealed};

/// Sealed calls share this many connections to each relay, as those of a few busy wallets would.
const RELAY_CONNECTIONS: usize = 8;

/// Gateways and relays are named by their position in the topology.
#[derive(Clone, Copy, PartialEq)]
pub enum Way {
    Direct(usize),
    Sealed { relay: usize, is_detour: bool },
}

/// A request that is ready for its way.
pub struct Prepared {
    way: Way,
    request: Request<Bytes>,
    pub sealed: Option<Sealed>,
}

impl Prepared {
    pub fn direct(gateway: usize, request: Request<Bytes>) -> Self {
        Self { way: Way::Direct(gateway), request, sealed: None }
    }
}

pub struct Ways {
    pub gateways: Vec<Node>,
    /// `None` in a cluster without any.
    pub relays: Option<Relays>,
    routes: Vec<Route>,
    distance: Duration,
    idle: Vec<Mutex<Vec<Connection>>>,
    shared: Vec<[Mutex<Option<Arc<quietmeter_mux::Client>>>; RELAY_CONNECTIONS]>,
}

impl Ways {
    /// For callers that are a round trip of `distance` away.
    pub async fn open(cluster: &Cluster, distance: Duration) -> Result<Self> {
        let topology = &cluster.topology;
        let gateways: Vec<_> = topology.with_role(NodeRole::Gateway).cloned().collect();
        let shared: Vec<_> = topology.with_role(NodeRole::Relay).map(|_| <_>::default()).collect();
        let relays = match shared.is_empty() {
            true => None,
            false => Some(Relays::start(cluster).await?),
        };
        let routes = gateways.iter().map(|node| Ok(Route::to(node)?.at(distance)));
        let (routes, idle) =
            (routes.collect::<Result<_>>()?, gateways.iter().map(|_| <_>::default()));
        Ok(Self { idle: idle.collect(), gateways, relays, routes, distance, shared })
    }

    /// Two in three are sealed. Nodes that are down are drawn like any other.
    pub fn any(&self) -> Way {
        if self.relays.is_none() || rand::random_ratio(1, 3) {
            return Way::Direct(rand::random_range(0..self.gateways.len()));
        }
        let relay = rand::random_range(0..self.shared.len());
        Way::Sealed { relay, is_detour: rand::random_ratio(1, 4) }
    }

    /// Another way, if there is one.
    pub fn other_than(&self, way: Way) -> Way {
        std::iter::repeat_with(|| self.any()).take(20).find(|other| *other != way).unwrap_or(way)
    }

    /// The node that the caller connects to.
    pub fn first_hop(&self, way: Way) -> &Node {
        match way {
            Way::Direct(gateway) => &self.gateways[gateway],
            Way::Sealed { relay, .. } => &self.sealing().all[relay].node,
        }
    }

    pub fn prepare(&self, way: Way, request: Request<Bytes>, sector: Sector) -> Prepared {
        let sealed = match way {
            Way::Direct(_) => None,
            Way::Sealed { relay, is_detour } => {
                Some(self.sealing().seal(&request, relay, sector, is_detour))
            }
        };
        Prepared { way, request, sealed }
    }

    /// Whatever was read stays in `reply`, even if this fails or is dropped.
    pub async fn send(
        &self,
        Prepared { way, request, sealed }: Prepared,
        reading: Reading,
        reply: &mut Option<Reply>,
    ) -> Result<()> {
        if let Some(request) = sealed {
            let route = self.sealing().all[request.relay].route.at(self.distance);
            let client = self.to_relay(request.relay, &route).await?;
            sealed::exchange(&client, &route, request, reading, None, reply).await?;
        } else if let Way::Direct(gateway) = way {
            let (route, mut connection) = (&self.routes[gateway], self.to_gateway(gateway).await?);
            direct::exchange(&mut connection, route, request, reading, None, reply).await?;
            let is_reusable = reply.as_ref().is_some_and(|reply| reply.is_whole);
            self.idle[gateway].lock().extend(is_reusable.then_some(connection));
        }
        Ok(())
    }

    async fn to_gateway(&self, gateway: usize) -> Result<Connection> {
        loop {
            let Some(mut connection) = self.idle[gateway].lock().pop() else { break };
            if connection.ready().await.is_ok() {
                return Ok(connection);
            }
        }
        self.routes[gateway].connect().await
    }

    async fn to_relay(&self, relay: usize, route: &Route) -> Result<Arc<quietmeter_mux::Client>> {
        let place = &self.shared[relay][rand::random_range(0..RELAY_CONNECTIONS)];
        if let Some(client) = place.lock().clone().filter(|client| client.has_room()) {
            return Ok(client);
        }
        let client = Arc::new(route.multiplex(()).await?);
        *place.lock() = Some(client.clone());
        Ok(client)
    }

    fn sealing(&self) -> &Relays {
        self.relays.as_ref().expect("a sealed way is drawn only where there are relays")
    }
}
