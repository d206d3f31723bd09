//! Following the signed list of homes, and working out which of them this wallet can use (F16).

use std::convert::Infallible;
use std::sync::Arc;

use quietmeter_protocol::HomeList;
use quietmeter_protocol::api::HOMES_PATH;
use quietmeter_wallet_core::error::Result;
use quietmeter_wallet_core::purses::Homes;
use quietmeter_wallet_core::stored::State;

use crate::home::Home;
use crate::limits;
use crate::net::way::Way;
use crate::platform::sleep;

/// A home is of use only by a relay in its region. By any other its claim would travel far.
pub(super) fn usable(list: &HomeList, way: &Way) -> Homes {
    let (mut open, mut out_of_reach) = (Vec::new(), Vec::new());
    for home in list.open() {
        let relays = || way.hops_in(&home.region);
        let Some(rank) = relays().map(|hop| hop.rank).min() else { continue };
        open.push((rank, u64::from(home.name)));
        if relays().all(|hop| hop.is_shunned()) {
            out_of_reach.push(home.name.into());
        }
    }
    open.sort();
    let closed = list.homes.iter().filter(|home| home.is_closed).map(|home| home.name.into());
    Homes {
        open: open.into_iter().map(|(_, name)| name).collect(),
        stays_near: way.route.near.is_some(),
        closed: Arc::new(closed.collect()),
        out_of_reach,
        ..Homes::default()
    }
}

impl Home {
    /// Fetches the list if any relay names its region, or lanes may be at a home that is not known to
    /// have closed. No call needs it, so a failure is passed over.
    pub(crate) async fn follow_homes(&self) {
        let has_regions = |way: Arc<Way>| way.urls.iter().any(|names| names[0].region.is_some());
        let knows_one =
            async { self.state.snapshot().await.is_ok_and(|it| it.homes.open().next().is_some()) };
        if self.gateways.way().is_ok_and(has_regions) || knows_one.await {
            let _ = self.fetch_homes().await;
        }
    }

    /// Listens for homes that fall silent, once there are any. Such a one is likely to close, so the list is fetched
    /// more often meanwhile.
    pub(crate) async fn watch_homes(&self) -> Infallible {
        while !self.state.snapshot().await.is_ok_and(|it| it.homes.open().next().is_some()) {
            sleep(limits::UPKEEP_PERIOD).await;
        }
        let follow = async {
            loop {
                if self
                    .state
                    .snapshot()
                    .await
                    .is_ok_and(|it| self.gateways.suspects_any_of(&it.homes))
                {
                    self.follow_homes().await;
                }
                sleep(limits::HEAD_PERIOD.mul_f64(rand::random_range(0.25..0.75))).await;
            }
        };
        tokio::select! {
            never = self.gateways.keep_lookout() => never,
            never = follow => never,
        }
    }

    /// Takes in the lists that two hops show, and returns every home that this wallet has ever seen (N11).
    pub(super) async fn fetch_homes(&self) -> Result<HomeList> {
        let (gateways, identity) = (&self.gateways, &self.identity);
        let one = |hop| async move {
            let signed = gateways.fetch_if_known(&hop, HOMES_PATH, HomeList::MAX_BYTES).await?;
            let verify = |signed: bytes::Bytes| {
                HomeList::verify(&signed, &identity.id, &identity.deployment.head_key)
                    .map_err(|cause| format!("its list of homes is refused: {cause}"))
            };
            Ok(signed.map(verify).transpose()?)
        };
        let shown = Vec::from_iter(gateways.ask(2, one).await?.into_iter().flatten());
        let known = self.state.snapshot().await?.homes.clone();
        let mut all = known.clone();
        shown.iter().for_each(|list| _ = all.absorb(list));
        oddity(&shown, &known, &all).into_iter().for_each(|note| self.mention(note.into()));
        if all == known {
            return Ok(all);
        }
        let keep = move |state: &mut State| {
            state.homes.absorb(&all);
            Ok(state.homes.clone())
        };
        self.state.change(keep).await.inspect(|_| self.signals.notify())
    }
}

/// A home that few wallets know of would sort their calls from the rest.
fn oddity(shown: &[HomeList], known: &HomeList, all: &HomeList) -> Option<&'static str> {
    let new_in = |region: &str| {
        all.homes.iter().filter(|it| it.region == region && known.get(it.name).is_none()).count()
    };
    if matches!(shown, [one, other] if one.number == other.number && one != other) {
        Some(
            "the provider has signed two different lists of homes under one number, which tells their users apart",
        )
    } else if !known.homes.is_empty() && all.open().any(|it| new_in(&it.region) > limits::NEW_HOMES)
    {
        Some(
            "the provider has given one region many new homes. A call's home shows about when its wallet last paid",
        )
    } else {
        None
    }
}
