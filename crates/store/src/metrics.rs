//! What a store node counts. Nothing here names a caller or a record (P1).

use metrics::{Counter, Gauge, Histogram, counter, gauge, histogram};
use quietmeter_disk::Usage;
use quietmeter_store_core::{Fetched, PeerMessage};

pub struct Metrics {
    pub requests: Counter,
    copied_records: Counter,
    copied_sealed_bytes: Counter,
    pub sync_seconds: Histogram,
    pub overloaded: Gauge,
    pub peers_down: Gauge,
    pub shards_leaving: Gauge,
    pub shards_aside: Gauge,
    pub home_shards: Gauge,
    pub damage: Counter,
    pub disk_failures: Counter,
}

impl Metrics {
    pub fn register() -> Self {
        Self {
            requests: counter!("quietmeter_store_requests_total"),
            copied_records: counter!("quietmeter_store_copied_records_total"),
            copied_sealed_bytes: counter!("quietmeter_store_copied_sealed_bytes_total"),
            sync_seconds: histogram!("quietmeter_store_sync_seconds"),
            overloaded: gauge!("quietmeter_store_overloaded"),
            peers_down: gauge!("quietmeter_store_peers_down"),
            shards_leaving: gauge!("quietmeter_store_shards_leaving"),
            shards_aside: gauge!("quietmeter_store_shards_aside"),
            home_shards: gauge!("quietmeter_store_home_shards"),
            damage: counter!("quietmeter_store_damage_total"),
            disk_failures: counter!("quietmeter_store_disk_failures_total"),
        }
    }

    pub fn count_copies(&self, message: &PeerMessage) {
        let PeerMessage::Fetched { fetched, .. } = message else { return };
        match fetched {
            Fetched::Settled(portion) => {
                self.copied_records.increment(portion.settlements.len() as u64)
            }
            Fetched::Sealed(bytes) => self.copied_sealed_bytes.increment(bytes.len() as u64),
            _ => {}
        }
    }
}

pub fn record_usage(usage: Usage) {
    let records = |tier| gauge!("quietmeter_store_records", "tier" => tier);
    records("open").set(usage.open_records as f64);
    records("live").set(usage.live_records as f64);
    records("sealed").set(usage.sealed_records as f64);
    let bytes = |tier| gauge!("quietmeter_store_disk_bytes", "tier" => tier);
    bytes("live").set(usage.table_bytes as f64);
    bytes("sealed").set(usage.sealed_bytes as f64);
    gauge!("quietmeter_store_pages").set(usage.pages as f64);
    gauge!("quietmeter_store_page_bytes").set(usage.long_bytes as f64);
    gauge!("quietmeter_store_has_room_for_pages").set(u8::from(usage.has_room_for_pages));
    gauge!("quietmeter_store_files_aside").set(usage.files_aside as f64);
    gauge!("quietmeter_store_index_bytes").set(usage.index_bytes as f64);
    gauge!("quietmeter_store_disk_free_bytes").set(usage.space.free as f64);
    gauge!("quietmeter_store_disk_size_bytes").set(usage.space.total as f64);
    gauge!("quietmeter_store_disk_shortage").set(usage.room as u8);
}
