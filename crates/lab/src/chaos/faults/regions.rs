//! Faults of a whole region or home, and the operator who gives a region its home back.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use quietmeter::operator::Operator;
use quietmeter_deploy::NodeRole::{Gateway, Ledger, Relay, Store};
use quietmeter_protocol::Home;
use quietmeter_shardmap::Command;
use tokio::time::{Instant, sleep};

use super::super::history::{Event, Recorder};
use super::super::kinds::Kind;
use super::super::{disk, until_at_rest};
use super::{Faults, record};

impl Faults {
    /// Strikes one region at a time. Every other cut ends before its home closes.
    pub async fn run_on_regions(
        &mut self,
        history: &Recorder,
        seed: u64,
        end: Instant,
    ) -> Result<()> {
        use Kind::{CloseHome, CutRegion, LoseRegion};
        let all = [(LoseRegion, 12.0), (CutRegion, 18.0), (CloseHome, 6.0), (CutRegion, 3.0)];
        let mut kinds = all.into_iter().cycle().skip(seed as usize % all.len());
        until_at_rest(&self.cluster.operator).await?;
        loop {
            let (kind, seconds) = kinds.next().expect("they come round again");
            self.stay_calm(history).await;
            let (operator, one) = (self.cluster.operator.clone(), self.pick(&[Store], 1).remove(0));
            let region = self.cluster.process(&one).node.region.clone();
            let everyone = self.names(&[Gateway, Store, Ledger, Relay]).into_iter();
            let (inside, outside): (Vec<_>, Vec<_>) =
                everyone.partition(|name| self.cluster.process(name).node.region == region);
            record(history, kind, &inside);
            match kind {
                CloseHome => {
                    let home = operator.ledger.status().await?.map.home_of(&region.to_string());
                    operator.ledger.change_map(Command::CloseHome(home)).await?;
                }
                CutRegion => {
                    for one in &inside {
                        outside.iter().for_each(|other| self.network.cut(one, other));
                    }
                }
                _ => {
                    let servers = self.names(&[Gateway, Store, Ledger]);
                    inside.iter().filter(|it| servers.contains(it)).for_each(|it| self.kill(it));
                    for name in self.names(&[Store]).iter().filter(|it| inside.contains(it)) {
                        disk::empty(&self.cluster.process(name).data_dir)?;
                    }
                }
            }
            let from = history.now();
            self.wait(seconds, seconds + 4.0).await;
            if kind == CutRegion {
                history.record(Event::Apart { span: history.since(from), nodes: inside });
            }
            self.note_crashes(history);
            self.undo().await?;
            until_at_rest(&operator).await?;
            if Instant::now() >= end {
                return Ok(());
            }
        }
    }
}

/// The ledger would wait ten minutes, which is longer than most runs. It never returns.
pub async fn replace_closed_homes(operator: Operator) {
    let stores = operator.cluster.topology.with_role(Store);
    let regions = BTreeSet::from_iter(stores.map(|node| node.region.to_string()));
    loop {
        sleep(Duration::from_secs(2)).await;
        for region in regions.iter().cloned() {
            // It does nothing while the region has one.
            _ = operator.ledger.change_map(Command::FoundHome { region, after: Home::NONE }).await;
        }
    }
}
