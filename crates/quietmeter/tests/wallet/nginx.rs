//! A stock nginx, and a wallet that uses one as its relay.

use std::fs;

use quietmeter::local::Shape;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use super::*;

pub struct Nginx {
    pub url: String,
    pub directory: PathBuf,
    _process: Child,
}

impl Nginx {
    /// With the logs that a stock installation has, and the settings for a port.
    pub async fn start(testbed: &Testbed, settings: impl FnOnce(u16) -> String) -> Result<Self> {
        let port = quietmeter::local::reserve_ports(testbed.directory(), 1)?[0];
        let directory = testbed.scratch(&format!("nginx-{port}"));
        let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
        let settings = format!(
            "daemon off; master_process off; pid nginx.pid; error_log error.log; events {{}}
            http {{ access_log access.log; {} {} }}",
            temporary.map(|kind| format!("{kind}_temp_path temporary;")).concat(),
            settings(port),
        );
        quietmeter_deploy::files::write(&directory.join("nginx.conf"), settings)?;
        let mut command = Command::new("nginx");
        command.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(&directory);
        let mut process = command.kill_on_drop(true).spawn()?;
        eventually("nginx listens", async || {
            ensure!(process.try_wait()?.is_none(), "nginx has stopped");
            let has_started = directory.join("nginx.pid").exists();
            Ok(TcpStream::connect(("127.0.0.1", port)).await.ok().filter(|_| has_started))
        })
        .await?;
        Ok(Self { url: format!("http://127.0.0.1:{port}"), directory, _process: process })
    }

    pub fn assert_no_logs(&self) {
        for log in ["access.log", "error.log"] {
            assert_eq!(fs::read_to_string(self.directory.join(log)).unwrap(), "");
        }
    }
}

#[tokio::test]
#[ignore = "needs nginx: tests/outside/nginx/run"]
async fn a_stock_nginx_serves_as_a_relay() -> Result<()> {
    let testbed = common::start(Shape { relays: 0, ..Shape::default() }).await;
    let (gateway, made) =
        (&testbed.gateways()[0], rcgen::generate_simple_self_signed(["127.0.0.1".into()])?);
    let (chain, key) = (testbed.scratch("relay.pem"), testbed.scratch("relay.key"));
    fs::write(&chain, made.cert.pem())?;
    fs::write(&key, made.signing_key.serialize_pem())?;
    let tls = format!(
        "ssl_protocols TLSv1.3; ssl_certificate {}; ssl_certificate_key {};",
        chain.display(),
        key.display()
    );
    let bare = format!("location / {{ proxy_pass {gateway}; }}");
    let shipped = concat!(env!("CARGO_MANIFEST_DIR"), "/../../ops/relay-nginx.conf");
    let shipped = format!("set $quietmeter_gateways {gateway}; include {shipped};");
    for (options, scheme, version, rules) in [
        ("ssl http2", "https", "HTTP/2.0", &bare),
        ("ssl", "https", "HTTP/1.1", &bare),
        ("http2", "http", "HTTP/2.0", &bare),
        ("", "http", "HTTP/1.1", &bare),
        ("ssl http2", "https", "HTTP/2.0", &shipped),
    ] {
        let server = |port| {
            format!(
                "proxy_cache_path cache keys_zone=quietmeter:1m;
                server {{ listen 127.0.0.1:{port} {options}; {tls} {rules} }}"
            )
        };
        let nginx = Nginx::start(&testbed, server).await?;
        let (relays, ca_file) = (vec![nginx.url.replace("http", scheme)], Some(chain.clone()));
        let setup = Setup { relays, ca_file, ..Setup::new([gateway]) };
        let wallet = Wallet::init(&nginx.directory.join("wallet"), setup).await?;
        fund(&testbed, &wallet, "1").await?;
        let whole = pay(&wallet, "whole").await?;

        // The stream would take hours, so its first event and the hanging up both pass at once.
        let stream = chat("[sim tokens=900 pace=9s]").replacen('{', r#"{"stream":true,"#, 1);
        let mut answer = wallet.call(&Request::post(CHAT, stream)?).await?;
        assert!(answer.chunk().await?.context("no event")?.starts_with(b"data: "));
        let charged = whole.charge.nanos() + answer.receipt().await?.charge.nanos();
        assert_eq!(wallet.balance().await?.balance, DOLLAR - fees_paid(&wallet).await? - charged);

        if *rules == shipped {
            nginx.assert_no_logs();
            continue;
        }
        let log = fs::read_to_string(nginx.directory.join("access.log"))?;
        let is_sealed = |line: &&str| line.contains("POST /quietmeter/v1/sealed/");
        assert!(log.lines().filter(is_sealed).all(|line| line.contains(version)), "{log}");
        assert!(log.lines().filter(is_sealed).count() >= 2);
        assert!(!log.contains(CHAT) && !log.contains("refunds"), "{log}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs nginx: tests/outside/nginx/run"]
async fn a_relay_reaches_each_sectors_gateway_through_the_provisioned_nginx() -> Result<()> {
    let testbed = common::start(Shape { relays: 0, regions: 1, ..Shape::default() }).await;
    let routing = testbed.operator.cluster.routing_path("r0");
    let nginx = Nginx::start(&testbed, |port| {
        let routing = routing.display();
        format!(
            "include {routing}/nginx-http.conf;
            server {{ listen 127.0.0.1:{port} http2; include {routing}/nginx-server.conf; }}"
        )
    });
    let nginx = nginx.await?;
    let mut relay = Command::new(env!("CARGO_BIN_EXE_quietmeter"));
    relay.args(["relay", "--listen", "127.0.0.1:0", &nginx.url]).stdout(Stdio::piped());
    let mut relay = relay.kill_on_drop(true).spawn()?;
    let line = BufReader::new(relay.stdout.take().unwrap()).lines().next_line().await?;
    let url = line.context("the relay ended")?.replace("ready ", "");

    for (sector, gateway) in [("00", "gateway-0"), ("63", "gateway-1")] {
        for _ in 0..10 {
            let request = http::Request::post(format!("{url}/quietmeter/v1/sealed/{sector}"));
            let request = request.header("content-type", "message/ohttp-chunked-req");
            assert_eq!(fetch::send(request.body(Bytes::new())?).await?.status(), 400);
        }
        let refusals = r#"quietmeter_gateway_refusals_total{code="invalid_request"}"#;
        assert_eq!(testbed.metric(gateway, refusals).await?, 10.0);
    }
    let setup = Setup { relays: vec![url], ..Setup::new(testbed.gateways()) };
    let wallet = Wallet::init(&testbed.scratch("wallet"), setup).await?;
    fund(&testbed, &wallet, "1").await?;
    // Longer than nginx waits on the gateway's other own paths.
    pay(&wallet, "[sim delay=5s mark=slow]").await?;
    assert_eq!(testbed.runs("slow").await?, 1);
    nginx.assert_no_logs();
    Ok(())
}

#[tokio::test]
#[ignore = "needs nginx: tests/outside/nginx/run"]
async fn the_provisioned_nginx_lets_only_a_relay_claim_a_turn() -> Result<()> {
    let shape = Shape { relays: 0, regions: 1, gateways: 1, ..Shape::default() };
    let testbed = common::start(shape).await;
    let (routing, gateway) = (testbed.operator.cluster.routing_path("r0"), testbed.gateways());
    let stand_in = TcpListener::bind("127.0.0.1:0").await?;
    let http = fs::read_to_string(routing.join("nginx-http.conf"))?
        .replace(gateway[0].trim_start_matches("http://"), &stand_in.local_addr()?.to_string());
    let nginx = Nginx::start(&testbed, |port| {
        let routing = routing.display();
        format!("{http} server {{ listen 127.0.0.1:{port}; include {routing}/nginx-server.conf; }}")
    });
    let nginx = nginx.await?;

    for (sender, is_believed) in [([127, 0, 0, 1], true), ([127, 0, 0, 2], false)] {
        let socket = TcpSocket::new_v4()?;
        socket.bind((sender, 0).into())?;
        let mut caller = socket.connect(nginx.url.trim_start_matches("http://").parse()?).await?;
        let request =
            "POST /quietmeter/v1/sealed HTTP/1.1\r\nHost: a\r\nQuietmeter-Turn: 0\r\n\r\n";
        caller.write_all(request.as_bytes()).await?;
        let (mut lines, mut head) = (BufReader::new(stand_in.accept().await?.0).lines(), vec![]);
        while let Some(line) = lines.next_line().await?.filter(|it| !it.is_empty()) {
            head.push(line);
        }
        assert_eq!(head[0], "POST /quietmeter/v1/sealed HTTP/1.1");
        assert_eq!(head.contains(&"Quietmeter-Turn: 0".into()), is_believed, "{head:?}");
    }
    Ok(())
}
