//! Several benches load one cluster, as they would from several machines. Speed is not asserted.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, SystemTime};

use quietmeter::local::Shape;
use quietmeter::operator::Operator;
use quietmeter_lab::{Mint, eventually};
use serde_json::Value;

/// Each run is told that it began a whole warm-up ago, so it is late however soon it is ready.
const WORKLOAD: &str = "wallets = 400\nreal_wallets = 0\nwarm_up = '10m'\n\
                        [[calls]]\nrequest_bytes = [200, 200]\nanswer_tokens = [5, 5]";
const WARM_UP: Duration = Duration::from_secs(600);

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

fn lab(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quietmeter-lab"));
    command.current_dir(directory).args(arguments.split(' '));
    command
}

fn report(directory: &Path, arguments: &str) -> Value {
    let output = lab(directory, arguments).arg("--json").output().unwrap();
    let report = serde_json::from_slice(&output.stdout);
    report.unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)))
}

#[tokio::test]
async fn a_late_run_joins_and_the_next_spends_on_from_its_wallets() {
    let scratch = tempfile::tempdir().unwrap();
    let (directory, cluster) = (scratch.path(), scratch.path().join("cluster"));
    Shape::default().write(&cluster).unwrap();
    Mint::provision(&cluster).unwrap();
    std::fs::write(directory.join("load.toml"), WORKLOAD).unwrap();
    let dev = lab(directory, "quietmeter dev --dir cluster").stdout(Stdio::piped()).spawn();
    let mut dev = Running(dev.unwrap());
    let mut lines = BufReader::new(dev.0.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with("ready")));

    let [first, second] = ["r0", "r1"].map(|region| {
        let start = humantime::format_rfc3339(SystemTime::now() - WARM_UP);
        let what = "--workload load.toml --duration 12s --rate 50 --load-threads 2";
        let place = format!("--region {region} --save {region} --keep-wallets wallets");
        report(directory, &format!("bench --cluster cluster {what} {place} --start-at {start}"))
    });
    let whole = report(directory, "merge r0 r1");
    assert_eq!(whole["wrong"], 0, "{whole}");
    for (part, region) in [(&first, "r0"), (&second, "r1")] {
        assert!(part["paid"].as_u64() > Some(0), "{part}");
        assert_eq!(whole["regions"][region], part["regions"][region]);
    }
    assert!(first["missed_s"].as_f64() > Some(0.0), "{first}");
    assert!(second["wallets"]["reused"].as_u64() > Some(0), "{second}");

    let operator = Operator::open(&cluster).unwrap();
    let closed = async || Ok(Some(operator.audit().await?).filter(|it| it.open_claims == 0));
    let audit = eventually("no claim is open", closed).await.unwrap();
    assert_eq!(whole["charged"].to_string(), audit.charged.to_string());
}
