//! When a row is parked, and what follows if no disk takes it (A12).

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Instant;

use metrics::counter;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::Parking;
use crate::limits::{HANDOVER_TIME, LEAST_RECORD_BYTES, PARKING_TIME, REWRITTEN_BYTES};
use crate::rows::deed::{Deed, End};
use crate::rows::peers::Hosts;
use crate::rows::row::{Extent, Row, Sequel, Stored};
use crate::rows::table::{Entry, Table, now};

pub struct Watch {
    parking: Arc<Parking>,
    hosts: Hosts,
    /// The rows that have [charged bytes](Row::has_charged_bytes), and when each is parked. The soonest comes first.
    charged: Mutex<VecDeque<(Instant, Arc<Entry>)>>,
    /// Those that have ended, and that no disk has taken.
    refused: Mutex<Vec<Weak<Entry>>>,
}

impl Watch {
    pub fn new(parking: Arc<Parking>, hosts: Hosts) -> Arc<Self> {
        Self { parking, hosts, charged: Mutex::default(), refused: Mutex::default() }.into()
    }

    /// Parks the rows that have had no word in their time, or will have had none by `then`, and those that were refused.
    pub fn park_due(self: &Arc<Self>, table: &Table, then: Instant) {
        let mut due = table.unconfirmed(then);
        if self.hosts.any_may_take(LEAST_RECORD_BYTES) {
            due.extend(std::mem::take(&mut *self.refused.lock()).iter().filter_map(Weak::upgrade));
        } else {
            self.refused.lock().retain(|it| it.strong_count() > 0);
        }
        for entry in due {
            tokio::spawn(self.clone().park_ended(entry));
        }
        let next = || self.charged.lock().pop_front_if(|(at, _)| *at <= then);
        for (_, entry) in std::iter::from_fn(next) {
            let extent = Extent::Unconfirmed(Sequel::default());
            let is_in_doubt = entry.write(|row| {
                row.has_charged_bytes = false;
                !row.parked_part(&extent).is_empty()
            });
            is_in_doubt.then(|| tokio::spawn(self.clone().park_running(entry, extent)));
        }
    }

    /// Parks a stream in a little while, once for all charges until then.
    pub fn park_soon(&self, entry: Arc<Entry>) {
        if !entry.write(|row| std::mem::replace(&mut row.has_charged_bytes, true)) {
            self.charged.lock().push_back((now() + HANDOVER_TIME, entry));
        }
    }

    /// For a call that is about to be charged. It waits a short time at most, since a call that is not settled is free.
    pub async fn park_briefly(self: &Arc<Self>, entry: Arc<Entry>, extent: Extent) {
        _ = timeout(PARKING_TIME, tokio::spawn(self.clone().park_running(entry, extent))).await;
    }

    async fn park_running(self: Arc<Self>, entry: Arc<Entry>, extent: Extent) {
        let is_wanted = || entry.look(|row| row.is_worth_parking() && row.head().is_some());
        // Whatever else fails here comes up again once it has ended.
        let is_of_a_stream = matches!(extent, Extent::Unconfirmed(_));
        // A second copy would add only the ticket, which its reader can look up.
        let on_a_disk = |deed: &Deed, bytes| {
            if matches!(deed.end, End::Whole(_)) && bytes > REWRITTEN_BYTES {
                entry.change(|row| row.stored = Stored::Parked);
            }
        };
        if is_wanted()
            && self.parking.park(&entry, extent, &self.hosts, on_a_disk).await == 0
            && is_of_a_stream
            && entry.look(|row| row.stored == Stored::No)
            && is_wanted()
        {
            self.park_soon(entry);
        }
    }

    async fn park_ended(self: Arc<Self>, entry: Arc<Entry>) {
        let on_a_disk = |_: &Deed, _| entry.change(|row| row.stored = Stored::Parked);
        self.parking.park(&entry, Extent::Kept(End::Broken), &self.hosts, on_a_disk).await;
        let judge = |row: &mut Row| {
            let stored = match row.stored {
                Stored::Parked => Stored::Parked,
                _ if row.is_worth_parking() => Stored::Refused,
                // It comes up again if it is resumed.
                _ => Stored::No,
            };
            (std::mem::replace(&mut row.stored, stored), stored)
        };
        if let (before, Stored::Refused) = entry.change(judge) {
            let is_news = before != Stored::Refused;
            counter!("quietmeter_gateway_parked_answers_total", "disks" => "none")
                .increment(is_news.into());
            self.refused.lock().push(Arc::downgrade(&entry));
        }
    }
}
