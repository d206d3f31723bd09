//! A stock nginx, and a wallet that uses one as its relay.

use std::fs;

use quietmeter::local::Shape;
use tokio::net::TcpStream;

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
    for (options, scheme, version) in [
        ("ssl http2", "https", "HTTP/2.0"),
        ("ssl", "https", "HTTP/1.1"),
        ("http2", "http", "HTTP/2.0"),
        ("", "http", "HTTP/1.1"),
    ] {
        let server = |port| {
            format!(
                "server {{ listen 127.0.0.1:{port} {options}; {tls} location / {{ proxy_pass {gateway}; }} }}"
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
        assert_eq!(wallet.balance().await?.balance, DOLLAR - charged);

        let log = fs::read_to_string(nginx.directory.join("access.log"))?;
        let is_sealed = |line: &&str| line.contains("POST /quietmeter/v1/sealed/");
        assert!(log.lines().filter(is_sealed).all(|line| line.contains(version)), "{log}");
        assert!(log.lines().filter(is_sealed).count() >= 2);
        assert!(!log.contains(CHAT) && !log.contains("refunds"), "{log}");
    }
    Ok(())
}
