//! H1: the list of homes, which only grows.

use quietmeter_protocol::{HomeList, ListedHome};
use serde::{Deserialize, Serialize};

use crate::{ShardMap, Version};

/// A home that has opened, with the versions that listed and closed it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Listing {
    region: String,
    listed: Version,
    closed: Option<Version>,
    /// It came from the keepers, so it need not wait for them.
    is_recalled: bool,
}

impl Listing {
    fn new(region: &str, listed: Version) -> Self {
        Self { region: region.into(), listed, closed: None, is_recalled: false }
    }

    pub fn close(&mut self, version: Version) {
        self.closed.get_or_insert(version);
    }
}

impl ShardMap {
    /// What wallets may be told: the list as far as it is kept, so that no rollback or restore takes
    /// anything off it. A watcher's copy has none.
    pub fn home_list(&self) -> HomeList {
        self.list_homes(|version| self.is_kept(version))
    }

    /// What the keepers must sync: the list with all its changes.
    pub fn home_list_to_keep(&self) -> HomeList {
        self.list_homes(|_| true)
    }

    fn list_homes(&self, counts: impl Fn(Version) -> bool) -> HomeList {
        let mut list = HomeList::default();
        let listings = self.homes.listings.iter();
        for (&name, it) in listings.filter(|(_, it)| it.is_recalled || counts(it.listed)) {
            let closed = it.closed.filter(|version| it.is_recalled || counts(*version));
            list.number = list.number.max(closed.unwrap_or(it.listed));
            let (region, is_closed) = (it.region.clone(), closed.is_some());
            list.homes.push(ListedHome { name, region, is_closed });
        }
        list
    }

    /// The versions that listed or closed a home.
    pub(crate) fn changes_of_list(&self) -> impl Iterator<Item = Version> {
        self.homes.listings.values().flat_map(|it| [Some(it.listed), it.closed]).flatten()
    }

    pub(crate) fn list_opened_homes(&mut self, next: Version) {
        for (name, site) in &self.homes.sites {
            if !self.homes.listings.contains_key(name) && site.is_open() {
                let listing = Listing::new(&site.region, next);
                self.homes.listings.insert(*name, listing);
            }
        }
    }

    /// Lists, as closed, the homes that a lost ledger listed after its backup. The list's number must pass
    /// that ledger's even if there are none, or nobody who holds its list would take this one.
    pub(crate) fn recall_homes(&mut self, kept: &HomeList, next: Version) -> bool {
        for ListedHome { name, region, .. } in &kept.homes {
            self.close_home(*name, next);
            let listing =
                Listing { closed: Some(next), is_recalled: true, ..Listing::new(region, next) };
            self.homes.listings.insert(*name, listing);
        }
        !kept.homes.is_empty()
    }
}
