//! Which disks get a parked answer, by its name (A12). No clock, lock or socket is involved.
//!
//! Nothing is lost if two gateways disagree on this, since a [search](super::search) ends by asking everyone.

use quietmeter_protocol::GatewayName;
use serde::{Deserialize, Serialize};

use super::waybills::Name;
use crate::limits::LIKELY_HOSTS;

/// So many disks have an answer. A gateway that stops leaves it on as many others, since it may not come back.
pub const COPIES: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Region([u8; 8]);

impl Region {
    pub fn of(name: &str) -> Self {
        Self(*blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a hash is longer"))
    }
}

/// A gateway whose disk may take copies.
#[derive(Clone, Copy, PartialEq)]
pub struct Host {
    pub name: GatewayName,
    /// One of 0.5.0 does not say.
    pub region: Option<Region>,
}

/// The place in `hosts` of the one that `from` offers the next copy, when `holders` have one.
///
/// A gateway of 0.5.0 asks every later one for an answer, but only those of its own kind that are first in line for
/// the answer's gateway. So they come last, and in that order.
pub fn next(answer: Name, from: GatewayName, holders: &[Host], hosts: &[Host]) -> Option<usize> {
    let key = |host: &Host| {
        let shares_a_fate = holders.iter().any(|it| it.region == host.region);
        let rank = match host.region {
            Some(_) => rank(answer, host),
            None => blake3::hash(format!("{from}{}", host.name).as_bytes()).into(),
        };
        (host.name == from, host.region.is_none(), host.region.is_some() && shares_a_fate, rank)
    };
    (0..hosts.len()).min_by_key(|at| key(&hosts[*at]))
}

/// Those of `hosts` that [`next`] is likely to have chosen, whichever region the first copy is in.
pub fn likely(answer: Name, mut hosts: Vec<Host>) -> Vec<GatewayName> {
    hosts.sort_by_cached_key(|it| (it.region.is_none(), rank(answer, it)));
    let abroad = hosts.iter().position(|it| it.region != hosts[0].region);
    let is_likely = |(at, _): &(usize, &Host)| *at < LIKELY_HOSTS || Some(*at) == abroad;
    hosts.iter().enumerate().filter(is_likely).map(|(_, it)| it.name).collect()
}

fn rank(answer: Name, host: &Host) -> [u8; 32] {
    let mut both = [0; 24];
    postcard::to_slice(&(answer, host.name), &mut both).expect("they take 24 bytes");
    blake3::hash(&both).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn second_copies_spread_over_all_other_regions_and_lie_where_a_search_looks_first() {
        for regions in [2, 6] {
            let host = |at: usize| Host {
                name: GatewayName::of(&format!("gateway-{at}")),
                region: Some(Region::of(&format!("region-{}", at % regions))),
            };
            let (owner, others) = (host(0), Vec::from_iter((1..48).map(host)));
            let mut copies = [0; 47];
            for answer in (0..4000u128).map(|it| Name(it.to_le_bytes())) {
                let at = next(answer, owner.name, &[owner], &others).unwrap();
                assert!(likely(answer, others.clone()).contains(&others[at].name));
                copies[at] += 1;
            }
            let even = 4000 / (48 - 48 / regions);
            for (host, copies) in others.iter().zip(copies) {
                let share = if host.region == owner.region { 0..1 } else { even / 2..even * 3 / 2 };
                assert!(share.contains(&copies), "{copies} of about {even}");
            }
        }
    }
}
