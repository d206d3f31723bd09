//! Whom the proxy serves, and what `wallet run` hands on to its command.

use quietmeter::local::Shape;
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, geteuid, kill_process, kill_process_group, waitid,
};
use tokio::io::Lines;
use tokio::process::ChildStdout;

use super::*;

/// Runs a shell that prints `words`, and then `interrupted` for each SIGINT.
fn shell(cli: &Cli, words: &str) -> Command {
    let script = format!(
        "trap 'echo interrupted' INT; echo \"{words}\"; while kill -0 $PPID; do sleep 0.05; done"
    );
    let mut command = cli.command(&["run", "--", "sh", "-c", &script]);
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null());
    command
}

async fn start(command: &mut Command) -> Result<(Child, String, Lines<BufReader<ChildStdout>>)> {
    let mut run = command.spawn()?;
    let mut lines = BufReader::new(run.stdout.take().unwrap()).lines();
    Ok((run, lines.next_line().await?.context("it ended")?, lines))
}

/// The status of a paid call.
async fn as_another_user(url: &str, key: &str) -> Result<String> {
    let script = r"exec 3<>/dev/tcp/127.0.0.1/$0
        printf 'POST /echo HTTP/1.1\r\nHost: localhost\r\nx-api-key: %s\r\n\r\n' $1 >&3
        head -1 <&3";
    let mut other = Command::new("bash");
    other.args(["-c", script, &port_of(url).to_string(), key]).current_dir("/").uid(65534);
    Ok(String::from_utf8(other.output().await?.stdout)?
        .split(' ')
        .nth(1)
        .context("no reply")?
        .into())
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn serve_lets_another_user_spend_only_with_a_token() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let (cli, file) = (Cli(testbed.scratch("w")), testbed.scratch("token"));
    let (_own, own) = cli.serve("127.0.0.1:0", &[]).await?;
    let (_open, open) =
        cli.serve("127.0.0.1:0", &["--token-file", &file.to_string_lossy()]).await?;
    assert_eq!(post(&own, &chat("hello"), &[("x-api-key", "any")]).await?.status(), 200);
    if geteuid().is_root() {
        assert_eq!(as_another_user(&own, "any").await?, "401");
        assert_eq!(as_another_user(&open, std::fs::read_to_string(file)?.trim()).await?, "200");
    }
    Ok(())
}

#[tokio::test]
async fn another_user_needs_the_key_that_the_command_was_given() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let cli = Cli(testbed.scratch("w"));
    let (_run, line, _) = start(&mut shell(&cli, "$QUIETMETER_URL $OPENAI_API_KEY")).await?;
    let (url, key) = line.split_once(' ').context("no key")?;
    assert_ne!(start(&mut shell(&cli, "$OPENAI_API_KEY")).await?.1, key);
    // Ethereum's clients send no key, and a page whose name leads here has none.
    assert_eq!(post(url, &chat("hello"), &[]).await?.status(), 200);
    assert!(post(url, &chat("hello"), &[("host", "a.example")]).await?.status().is_client_error());
    // Only root can act as another user.
    if geteuid().is_root() {
        for (key, status) in [("quietmeter", "401"), (key, "200")] {
            assert_eq!(as_another_user(url, key).await?, status);
        }
    }
    Ok(())
}

#[tokio::test]
async fn an_interrupt_that_is_sent_reaches_the_command_in_a_terminal_too() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let terminal = std::fs::File::open("/dev/ptmx")?;
    let (run, _, mut lines) =
        start(shell(&Cli(testbed.scratch("w")), "up").stdin(terminal)).await?;
    kill_process(Pid::from_raw(run.id().unwrap() as i32).unwrap(), Signal::INT)?;
    let said = tokio::time::timeout(quietmeter_testkit::PATIENCE, lines.next_line()).await??;
    assert_eq!(said.as_deref(), Some("interrupted"));
    Ok(())
}

#[tokio::test]
async fn each_spelling_of_no_proxy_keeps_its_own_hosts() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let mut command = shell(&Cli(testbed.scratch("w")), "$no_proxy $NO_PROXY");
    for (lower, upper, expected) in [
        ("a", "b", "a,127.0.0.1 b,127.0.0.1"),
        ("*", "b", "* b,127.0.0.1"),
        ("", "b", "b,127.0.0.1 b,127.0.0.1"),
        ("", "", "127.0.0.1 127.0.0.1"),
    ] {
        assert_eq!(start(command.env("no_proxy", lower).env("NO_PROXY", upper)).await?.1, expected);
    }
    Ok(())
}

/// The command prints each signal, and whether the wallet sent it.
#[tokio::test]
async fn a_signal_to_the_whole_job_is_not_passed_on_as_well() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let script = "import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [2, 15])
print('up', flush=True)
while got := signal.sigtimedwait([2, 15], 60):
    print(got.si_signo, got.si_pid == os.getppid(), flush=True)
    if got.si_signo == 15: break";
    let mut command = Cli(testbed.scratch("w")).command(&["run", "--", "python3", "-c", script]);
    command.process_group(0).stdin(Stdio::null()).stdout(Stdio::piped());
    let (run, _, mut lines) = start(&mut command).await?;
    let run = Pid::from_raw(run.id().unwrap() as i32).unwrap();
    let mut next = async || anyhow::Ok(lines.next_line().await?.context("it ended")?);
    // The wallet is held until the command has had its own, since two that wait count as one.
    kill_process(run, Signal::STOP)?;
    waitid(WaitId::Pid(run), WaitIdOptions::STOPPED)?;
    kill_process_group(run, Signal::INT)?;
    assert_eq!(next().await?, "2 False");
    kill_process(run, Signal::CONT)?;
    kill_process(run, Signal::TERM)?;
    assert_eq!(next().await?, "15 True");
    Ok(())
}
