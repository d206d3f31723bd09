//! The disk, memory and handles of the nodes that run from start to end.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::Testbed;
use crate::streams::resident_kib;

const STORE: &str = "store-0";
const MIB: f64 = (1 << 20) as f64;

/// Each figure's heading, and by how much it may rise without counting as growth.
pub const FIGURES: [(&str, f64); 9] = [
    ("live", 1000.0),
    ("sealed", 1000.0),
    ("files", 8.0),
    ("store disk", 0.5),
    ("ledger disk", 0.5),
    ("store RAM", 2.0),
    ("ledger RAM", 2.0),
    ("gateway RAM", 2.0),
    ("handles", 16.0),
];

/// In the order of [`FIGURES`]. Sizes are in MiB.
pub type Footprint = [f64; FIGURES.len()];

struct Process {
    pid: u32,
    data_dir: PathBuf,
}

impl Process {
    fn memory(&self) -> Result<f64> {
        Ok(resident_kib(self.pid)? as f64 / 1024.0)
    }

    /// How many, and their size. One that is deleted meanwhile is left out.
    fn files(&self) -> Result<(f64, f64)> {
        let files = fs::read_dir(&self.data_dir)?.filter_map(|file| file.ok()?.metadata().ok());
        Ok(files
            .fold((0.0, 0.0), |(count, size), file| (count + 1.0, size + file.len() as f64 / MIB)))
    }

    fn handles(&self) -> Result<f64> {
        Ok(fs::read_dir(format!("/proc/{}/fd", self.pid))?.count() as f64)
    }
}

pub struct Watched {
    store: Process,
    ledger: Process,
    gateway: Process,
}

impl Watched {
    pub fn of(testbed: &mut Testbed) -> Result<Self> {
        let mut find = |name: &str| {
            let process = testbed.process(name);
            let pid = process.pid().with_context(|| format!("{name} is not running"))?;
            anyhow::Ok(Process { pid, data_dir: process.data_dir.clone() })
        };
        Ok(Self { store: find(STORE)?, ledger: find("ledger-0")?, gateway: find("gateway-0")? })
    }

    pub async fn measure(&self, testbed: &Testbed) -> Result<Footprint> {
        let records = async |tier| {
            testbed.metric(STORE, &format!(r#"quietmeter_store_records{{tier="{tier}"}}"#)).await
        };
        let Self { store, ledger, gateway } = self;
        let (files, disk) = store.files()?;
        Ok([
            records("live").await?,
            records("sealed").await?,
            files,
            disk,
            ledger.files()?.1,
            store.memory()?,
            ledger.memory()?,
            gateway.memory()?,
            store.handles()? + ledger.handles()?,
        ])
    }
}
