//! The shipped binary, driven as a script would drive it.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use quietmeter_lab::{CHAT, eventually};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::Value;

const BODY: &str =
    r#"{"model":"sim","max_tokens":70000,"messages":[{"role":"user","content":"Hello"}]}"#;

fn command(directory: &Path, words: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quietmeter"));
    command.current_dir(directory).args(words);
    command
}

fn attempt(directory: &Path, line: &str) -> Output {
    command(directory, &line.split(' ').collect::<Vec<_>>()).output().unwrap()
}

fn succeed(directory: &Path, line: &str) -> String {
    let output = attempt(directory, line);
    assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn json(directory: &Path, line: &str) -> Value {
    serde_json::from_str(&succeed(directory, line)).unwrap()
}

#[track_caller]
fn fail(directory: &Path, line: &str, cause: &str) {
    let output = attempt(directory, line);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains(cause), "{line}: {message}");
    assert!(output.stdout.is_empty());
}

/// A process that does not outlive a failed test.
struct Running(Child);

impl Running {
    fn stop(&mut self) {
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        assert!(self.0.wait().unwrap().success());
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Returns once `dev` is ready, with the nodes of its `cluster.json`.
fn dev(directory: &Path, flags: &[&str]) -> (Running, Vec<Value>) {
    let mut dev = command(directory, &["dev", "--dir", "c", "--root-interval", "100ms"]);
    let mut dev = Running(dev.args(flags).stdout(Stdio::piped()).spawn().unwrap());
    let mut line = String::new();
    BufReader::new(dev.0.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    assert!(line.starts_with("ready"), "{line}");
    let listing = std::fs::read(directory.join("c/cluster.json")).unwrap();
    let listing: Value = serde_json::from_slice(&listing).unwrap();
    (dev, listing["nodes"].as_array().unwrap().clone())
}

fn pid(node: &Value) -> Pid {
    Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap()
}

async fn until_healthy(directory: &Path, wanted: bool) {
    let is_so = async || {
        Ok((json(directory, "status --cluster c --json")["healthy"] == wanted).then_some(()))
    };
    eventually("the status changes", is_so).await.unwrap();
}

#[test]
fn the_demo_holds() {
    let story = succeed(Path::new("."), "demo");
    assert!(
        story.contains("\nrelay    saw who") && story.contains("\ngateway  saw what"),
        "{story}"
    );
    assert!(story.lines().last().unwrap().ends_with("= deposited $1.00"), "{story}");
}

#[test]
fn output_that_nobody_reads_is_an_error_and_no_panic() {
    let scratch = tempfile::tempdir().unwrap();
    let closed_pipe = || std::io::pipe().unwrap().1;
    for words in [&["demo"][..], &["dev", "--dir", "c"]] {
        let output = command(scratch.path(), words).stdout(closed_pipe()).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains("error: cannot write to stdout: Broken pipe"), "{message}");
    }
    let status =
        command(scratch.path(), &["status", "--cluster", "x"]).stderr(closed_pipe()).status();
    assert_eq!(status.unwrap().code(), Some(1));
}

#[tokio::test]
async fn a_cluster_keeps_its_books_through_bad_input_a_wiped_node_and_a_resume() {
    let scratch = tempfile::tempdir().unwrap();
    let here = scratch.path();
    fail(here, "status --cluster c", "holds no cluster");
    fail(here, "dev --dir c --lifetime 0", "lifetime");
    let (mut first, nodes) = dev(here, &[]);
    fail(here, "dev --dir c", "another `dev` is running");

    let url = |index: usize| nodes[index]["url"].as_str().unwrap();
    succeed(here, &format!("wallet --dir w init {} {}", url(0), url(1)));
    let code = succeed(here, "wallet --dir w deposit-code");
    let code = code.trim();
    fail(here, &format!("deposit --cluster c {} 1", &code[..code.len() - 1]), "checksum");
    fail(here, &format!("deposit --cluster c {code} -1"), "negative");
    fail(here, &format!("deposit --cluster c {code} 1,00"), "comma");
    fail(here, &format!("deposit --cluster c {code} 0"), "more than zero");
    assert!(succeed(here, &format!("check-code --cluster c {code}")).starts_with("usable"));
    assert_eq!(succeed(here, &format!("deposit --cluster c {code} $1")), "deposited $1.00\n");
    assert!(succeed(here, &format!("deposit --cluster c {code} 1.0")).contains("nothing changed"));
    fail(here, &format!("deposit --cluster c {code} 2"), "already funded with $1.00");
    let call = || succeed(here, &format!("wallet --dir w call {CHAT} --data {BODY}"));
    for _ in 0..4 {
        assert!(call().contains("chat.completion"));
    }

    let with_no_room = "trap '' XFSZ; ulimit -f 1; exec \"$0\" backup --cluster c copy";
    let mut shell = Command::new("sh");
    shell.current_dir(here).args(["-c", with_no_room, env!("CARGO_BIN_EXE_quietmeter")]);
    assert!(!shell.output().unwrap().status.success() && !here.join("copy").exists());
    assert_eq!(succeed(here, "backup --cluster c copy"), "copy holds 1 deposits\n");

    let store = nodes.iter().find(|node| node["role"] == "store").unwrap();
    kill_process(pid(store), Signal::KILL).unwrap();
    until_healthy(here, false).await;
    std::fs::remove_dir_all(store["data_dir"].as_str().unwrap()).unwrap();
    let argv: Vec<_> = store["argv"].as_array().unwrap().iter().flat_map(Value::as_str).collect();
    let revived = Command::new(argv[0]).args(&argv[1..]).stderr(Stdio::null()).spawn();
    let mut revived = Running(revived.unwrap());
    until_healthy(here, true).await;

    kill_process(Pid::from_child(&first.0), Signal::TERM).unwrap();
    assert!(first.0.wait().unwrap().success());
    assert!(nodes.iter().all(|node| test_kill_process(pid(node)).is_err()));
    revived.0.wait().unwrap();

    fail(here, "dev --dir c --stores 4", "another --stores");
    let _second = dev(here, &[]);
    call();
    let (audit, wallet) =
        (json(here, "audit --cluster c --json"), json(here, "wallet --dir w balance --json"));
    assert_eq!((&audit["deposited"], &audit["open_claims"]), (&1_000_000_000.into(), &0.into()));
    let charged = audit["charged"].as_u64().unwrap();
    assert!(charged > 0 && wallet["pending"] == 0);
    assert_eq!(wallet["balance"], 1_000_000_000 - charged);
}

#[test]
fn a_real_backend_replaces_the_simulated_ones_prices_unless_they_were_edited() {
    let scratch = tempfile::tempdir().unwrap();
    let (directory, file) = (scratch.path(), scratch.path().join("c/prices.toml"));
    let prices_after = |flags: &[&str]| {
        let (mut dev, nodes) = dev(directory, flags);
        let gateway = nodes.iter().find(|it| it["role"] == "gateway").unwrap();
        let bundle = directory.join("c/nodes").join(gateway["name"].as_str().unwrap());
        dev.stop();
        std::fs::read_to_string(bundle.join("prices.toml")).unwrap()
    };
    let sells_any = |prices: &str| prices.contains("\n[models.\"*\"]");
    let backend = format!("http://{}", quietmeter_testkit::free_address());
    let simulated = prices_after(&[]);
    assert!(!sells_any(&simulated) && sells_any(&prices_after(&["--backend", &backend])));

    let edited = format!("# Ours\n{simulated}");
    std::fs::write(file, &edited).unwrap();
    assert_eq!(prices_after(&["--backend", &format!("{backend}/v1")]), edited);
}

#[test]
fn a_resume_sends_no_key_to_a_new_backend_and_leaves_payouts_off() {
    let scratch = tempfile::tempdir().unwrap();
    let directory = scratch.path();
    std::fs::write(directory.join("key"), "sk-first").unwrap();
    let [first, second] =
        [(); 2].map(|()| format!("http://{}", quietmeter_testkit::free_address()));
    let has_key = || directory.join("c/nodes/gateway-0/backend.key").exists();
    let (mut running, _) = dev(directory, &["--backend", &first, "--backend-key-file", "key"]);
    succeed(directory, "payouts off --cluster c");
    for (backend, keeps_key) in [(first, true), (second, false)] {
        running.stop();
        (running, _) = dev(directory, &["--backend", &backend]);
        assert_eq!(has_key(), keeps_key);
    }
    let payouts = json(directory, "payouts status --cluster c --json");
    assert_eq!(payouts.get("daily_limit"), Some(&Value::Null), "{payouts}");
    running.stop();
    fail(directory, "dev --dir c --simulate delay=1ms", "would change nothing");
}
