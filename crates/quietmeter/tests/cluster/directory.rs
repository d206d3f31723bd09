//! Commands that meet files which they did not make.

use crate::common;

use std::fs;
use std::process::Command;

use anyhow::Result;
use quietmeter::local::Shape;
use quietmeter::operator::Operator;
use quietmeter_deploy::Cluster;

/// What the command says as it fails.
fn refusal(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    assert!(!output.status.success());
    Ok(String::from_utf8(output.stderr)?)
}

fn quietmeter() -> Command {
    Command::new(env!("CARGO_BIN_EXE_quietmeter"))
}

#[tokio::test]
async fn a_directory_from_before_the_founding_does_not_found_an_emptied_ledger_again() -> Result<()>
{
    let mut testbed = common::start(Shape::default()).await;
    for record in ["founded", "operator/founded", "secrets/founded"] {
        fs::remove_file(testbed.directory().join(record))?;
    }
    for name in ["ledger-0", "ledger-1", "ledger-2"] {
        testbed.process(name).kill();
        fs::remove_dir_all(&testbed.process(name).data_dir)?;
    }
    for name in ["ledger-0", "ledger-1", "ledger-2"] {
        testbed.process(name).start()?;
    }
    let operator = Operator::open(testbed.directory())?;
    assert!(!operator.found().await? && operator.cluster.is_founded());
    Ok(())
}

#[test]
fn dev_and_run_replace_no_file_of_the_operators() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let (directory, key) = (scratch.path(), scratch.path().join("backend.key"));
    fs::write(&key, "sk-real")?;
    Shape::default().write(directory)?;
    let bundle = Cluster::provision(directory, None)?.bundle_path("backend-0");
    let said =
        refusal(quietmeter().args(["run", "--bundle"]).arg(bundle).arg("--pid-file").arg(&key))?;
    assert!(said.contains("other than a process id"), "{said}");
    assert_eq!(fs::read_to_string(&key)?, "sk-real");

    fs::remove_file(Cluster::topology_path(directory))?;
    let said = refusal(quietmeter().args(["dev", "--dir"]).arg(directory))?;
    assert!(said.contains("secrets/topology.toml") && !Cluster::topology_path(directory).exists());
    Ok(())
}
