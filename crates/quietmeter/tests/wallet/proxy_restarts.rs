//! Which requests a proxy takes for repeats of the calls that the one before it had under way.

use quietmeter::local::Shape;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::cut_replies::{as_an_sdk, assert_is_final, sent_in_http_1_0};
use super::slow_lines::AT_LAST;
use super::*;

const JOB: &str = "[sim mark=job delay=30s]";

pub fn fixed_address(testbed: &Testbed) -> Result<String> {
    Ok(format!("127.0.0.1:{}", quietmeter::local::reserve_ports(testbed.directory(), 1)?[0]))
}

/// The status of the reply, of which no more is read.
async fn status_in(app: &mut tokio::net::TcpStream) -> Result<u16> {
    let mut start = [0; 12];
    app.read_exact(&mut start).await?;
    Ok(std::str::from_utf8(&start[9..])?.parse()?)
}

async fn until_no_call_is_noted(cli: &Cli) -> Result<()> {
    until_the_state_lacks(cli, "likeness").await
}

async fn until_each_noted_call_is_settled(cli: &Cli) -> Result<()> {
    until_the_state_lacks(cli, "may_repeat").await
}

async fn until_the_state_lacks(cli: &Cli, field: &str) -> Result<()> {
    let has_noticed = async {
        while std::fs::read_to_string(cli.0.join("state")).unwrap().contains(field) {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(AT_LAST, has_noticed).await?;
    Ok(())
}

#[tokio::test]
async fn a_proxy_that_was_killed_in_mid_call_does_not_pay_for_the_repeat() -> Result<()> {
    is_repeated_after_a_restart(false, JOB, JOB).await
}

#[tokio::test]
async fn nor_does_one_that_started_before_the_last_had_stopped() -> Result<()> {
    is_repeated_after_a_restart(true, JOB, JOB).await
}

#[tokio::test]
async fn nor_is_a_repeat_under_a_new_json_rpc_id_paid_for() -> Result<()> {
    let rpc = |id| format!(r#"{{"jsonrpc":"2.0","id":{id},"method":"work","params":["{JOB}"]}}"#);
    is_repeated_after_a_restart(false, &rpc(8), &rpc(9)).await
}

async fn is_repeated_after_a_restart(overlaps: bool, job: &str, again: &str) -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let (cli, address) = (Cli(testbed.scratch("w")), fixed_address(&testbed)?);
    let (mut proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    let kill = async {
        until_runs(&testbed, "job", 1).await?;
        if !overlaps {
            proxy.kill().await?;
        }
        let next = cli.serve(&address, &[]).await?;
        if overlaps {
            proxy.kill().await?;
        }
        anyhow::Ok(next)
    };
    let (first, next) = tokio::join!(as_an_sdk(&url, "/echo", job, 0), kill);
    let (_proxy, url) = next?;
    assert!(first.is_err());
    let mut repeat = as_an_sdk(&url, "/echo", again, 1).await?;
    while repeat.status() == 503 {
        repeat = as_an_sdk(&url, "/echo", again, 1).await?;
    }
    // The job is still running, so no app has had its answer. But that has the first try's id.
    if job == again {
        assert_eq!((repeat.status().as_u16(), &repeat.body()[..]), (200, job.as_bytes()));
    } else {
        assert_is_final(&repeat);
    }
    assert_eq!(testbed.runs("job").await?, 1);
    Ok(())
}

#[tokio::test]
async fn a_repeat_with_an_idempotency_key_collects_what_a_killed_proxy_has_paid_for() -> Result<()>
{
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let (cli, job) = (Cli(testbed.scratch("w")), "[sim mark=job delay=3s]");
    let order = async |url: &str| {
        let request =
            http::Request::post(format!("{url}/echo")).header("idempotency-key", "order-1");
        fetch::send(request.header("quietmeter-wait", "cost").body(job.into())?).await
    };
    let (mut proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    let kill = async { anyhow::Ok((until_runs(&testbed, "job", 1).await?, proxy.kill().await?)) };
    let (first, killed) = tokio::join!(order(&url), kill);
    assert!(first.is_err() && killed.is_ok());

    let (_proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    let repeat = order(&url).await?;
    assert_eq!((&repeat.body()[..], testbed.runs("job").await?), (job.as_bytes(), 1));
    assert_eq!(repeat.headers()["quietmeter-cost"], (FEE + 1_000_000).to_string());
    order(&url).await?;
    assert_eq!(testbed.runs("job").await?, 2, "a delivered answer is not collected");
    Ok(())
}

#[tokio::test]
async fn a_download_that_was_settled_before_the_kill_is_not_paid_for_again() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let cli = Cli(testbed.scratch("w"));
    let (mut proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    // It is too long for the buffers on the way to an app that does not read.
    let long = format!("[sim mark=long] {}", "7".repeat(12 << 20));
    let mut app = sent_in_http_1_0(&url, "/echo", &long).await?;
    assert_eq!(status_in(&mut app).await?, 200);
    assert_eq!(as_an_sdk(&url, "/echo", "other", 0).await?.status(), 200);
    until_each_noted_call_is_settled(&cli).await?;
    proxy.kill().await?;

    let (_proxy, url) = cli.serve(&fixed_address(&testbed)?, &[]).await?;
    assert_eq!(as_an_sdk(&url, "/echo", "other", 0).await?.status(), 200);
    assert_is_final(&as_an_sdk(&url, "/echo", &long, 1).await?);
    assert_eq!(testbed.runs("long").await?, 1);
    assert_eq!(as_an_sdk(&url, "/echo", &long, 0).await?.status(), 200);
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn nor_is_one_whose_end_was_in_the_proxys_buffers() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let cli = Cli(testbed.scratch("w"));
    let (mut proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    // Each is more than its app's socket takes. The proxy's takes the rest of the first.
    let jobs = [24_000, 200_000].map(|size| format!("[sim mark=short] {}", "7".repeat(size)));
    let mut apps = Vec::new();
    for job in &jobs {
        let app = tokio::net::TcpSocket::new_v4()?;
        app.set_recv_buffer_size(4096)?;
        let mut app = app.connect(([127, 0, 0, 1], port_of(&url)).into()).await?;
        let head = "POST /echo HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json";
        let request = format!("{head}\r\nContent-Length: {}\r\n\r\n{job}", job.len());
        app.write_all(request.as_bytes()).await?;
        assert_eq!(status_in(&mut app).await?, 200);
        apps.push(app);
    }
    assert_eq!(as_an_sdk(&url, "/echo", "other", 0).await?.status(), 200);
    proxy.kill().await?;

    let (_proxy, url) = cli.serve(&fixed_address(&testbed)?, &[]).await?;
    for job in &jobs {
        assert_is_final(&as_an_sdk(&url, "/echo", job, 1).await?);
    }
    assert_eq!(testbed.runs("short").await?, 2);
    Ok(())
}

#[tokio::test]
async fn an_answer_that_one_proxy_has_lost_is_not_paid_for_again_at_the_next() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let (cli, job) = (Cli(testbed.scratch("w")), "[sim mark=job fail=drop]");
    let (mut proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    assert_is_final(&as_an_sdk(&url, "/echo", job, 0).await?);
    proxy.kill().await?;

    let (_proxy, url) = cli.serve(&fixed_address(&testbed)?, &[]).await?;
    assert_eq!(as_an_sdk(&url, "/echo", job, 0).await?.status(), 400);
    assert_eq!(testbed.runs("job").await?, 1);
    assert_is_final(&as_an_sdk(&url, "/echo", job, 0).await?);
    assert_eq!(testbed.runs("job").await?, 2);
    Ok(())
}

#[tokio::test]
async fn a_call_that_its_app_has_left_or_a_begun_stream_may_be_made_anew() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let cli = Cli(testbed.scratch("w"));
    let (mut proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    let stream = chat("[sim pace=600s]").replacen('{', r#"{"stream":true,"#, 1);
    let mut reader = sent_in_http_1_0(&url, CHAT, &stream).await?;
    assert_eq!(status_in(&mut reader).await?, 200);
    let job = "[sim mark=job delay=5s]";
    let leaver = sent_in_http_1_0(&url, "/echo", job).await?;
    until_runs(&testbed, "job", 1).await?;
    drop(leaver);
    until_no_call_is_noted(&cli).await?;
    proxy.kill().await?;

    let (_proxy, url) = cli.serve(&fixed_address(&testbed)?, &[]).await?;
    let job = as_an_sdk(&url, "/echo", job, 0).await?.status().as_u16();
    let stream = status_in(&mut sent_in_http_1_0(&url, CHAT, &stream).await?).await?;
    assert_eq!((job, stream), (200, 200));
    Ok(())
}

#[tokio::test]
async fn a_dropped_call_is_known_after_a_command_has_collected_its_refund() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let (cli, job) = (Cli(testbed.scratch("w")), "[sim mark=job delay=5s]");
    let (mut proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    let _app = sent_in_http_1_0(&url, "/echo", job).await?;
    until_runs(&testbed, "job", 1).await?;
    proxy.kill().await?;
    let is_collected = async {
        while cli.balance().await?.1 > 0 {}
        anyhow::Ok(())
    };
    tokio::time::timeout(AT_LAST, is_collected).await??;

    let (_proxy, url) = cli.serve(&fixed_address(&testbed)?, &[]).await?;
    assert_is_final(&as_an_sdk(&url, "/echo", job, 1).await?);
    assert_eq!(testbed.runs("job").await?, 1);
    assert_eq!(as_an_sdk(&url, "/echo", job, 0).await?.status(), 200);
    Ok(())
}

#[tokio::test]
async fn a_call_that_its_app_has_left_since_the_next_proxy_started_may_be_made_anew() -> Result<()>
{
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let (cli, job) = (Cli(testbed.scratch("w")), "[sim mark=job delay=10s]");
    let (_old, url) = cli.serve("127.0.0.1:0", &[]).await?;
    let leaver = sent_in_http_1_0(&url, "/echo", job).await?;
    until_runs(&testbed, "job", 1).await?;
    let (_new, url) = cli.serve(&fixed_address(&testbed)?, &[]).await?;
    drop(leaver);
    until_no_call_is_noted(&cli).await?;
    assert_eq!(as_an_sdk(&url, "/echo", job, 0).await?.status(), 200);
    Ok(())
}

/// Only `locks` holds files that are not synced, so a crash can do no more than this.
#[tokio::test]
async fn a_repeat_is_known_whatever_a_crash_or_the_date_did_to_unsynced_files() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let (cli, address) = (Cli(testbed.scratch("w")), fixed_address(&testbed)?);
    fn redate(path: &Path, seconds: u64) -> std::io::Result<()> {
        let date = std::time::UNIX_EPOCH + std::time::Duration::from_secs(seconds);
        std::fs::File::open(path)?.set_modified(date)
    }
    let mishaps: [fn(&Path) -> std::io::Result<()>; 4] = [
        |path| std::fs::remove_file(path),
        |path| std::fs::write(path, [0; 64]),
        |path| redate(path, 0),
        |path| redate(path, 1 << 32),
    ];
    let (mut proxy, url) = cli.serve(&address, &[]).await?;
    for (number, mishap) in mishaps.into_iter().enumerate() {
        let long = format!("[sim mark=long] {number} {}", "7".repeat(12 << 20));
        let mut app = sent_in_http_1_0(&url, "/echo", &long).await?;
        assert_eq!(status_in(&mut app).await?, 200);
        proxy.kill().await?;
        std::fs::read_dir(cli.0.join("locks"))?.try_for_each(|file| mishap(&file?.path()))?;
        proxy = cli.serve(&address, &[]).await?.0;
        assert_is_final(&as_an_sdk(&url, "/echo", &long, 1).await?);
    }
    assert_eq!(testbed.runs("long").await?, 4);
    Ok(())
}

#[tokio::test]
async fn the_twin_of_a_call_at_a_running_proxy_is_served_and_its_repeat_is_not() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let cli = Cli(testbed.scratch("w"));
    let (mut old, url) = cli.serve("127.0.0.1:0", &[]).await?;
    let long = format!("[sim mark=long] {}", "7".repeat(12 << 20));
    let mut app = sent_in_http_1_0(&url, "/echo", &long).await?;
    assert_eq!(status_in(&mut app).await?, 200);
    let (_new, url) = cli.serve(&fixed_address(&testbed)?, &[]).await?;
    assert_eq!(as_an_sdk(&url, "/echo", &long, 0).await?.status(), 200);
    old.kill().await?;
    assert_is_final(&as_an_sdk(&url, "/echo", &long, 1).await?);
    assert_eq!(testbed.runs("long").await?, 2);

    until_no_call_is_noted(&cli).await?;
    assert!(!std::fs::read_to_string(cli.0.join("state.spare"))?.contains("likeness"));
    Ok(())
}
