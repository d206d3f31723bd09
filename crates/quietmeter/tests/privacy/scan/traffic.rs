//! Requests from the marked address, each checked to have taken the path that it was meant for.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use quietmeter::local::Signal;
use quietmeter_deploy::NodeRole;
use quietmeter_lab::{Billing, CHAT, Terms, chat, eventually};
use quietmeter_protocol::api::{BUILT_IN_PATH, REFUNDS_PATH, TILES_PATH};
use quietmeter_protocol::{Commitment, DepositCode, Element, Spend, request_digest};
use quietmeter_wallet::{Request, Setup, Wallet};
use rustls::ClientConfig;
use serde_json::json;
use sha2::{Digest, Sha256};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::{HOST, Run};
use crate::marks::Kind;

type Spoil = fn(&mut Spend);

impl Run {
    async fn connect(&self, address: &str) -> Result<TcpStream> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((self.source, 0).into())?;
        Ok(socket.connect(address.parse()?).await?)
    }

    pub(super) async fn secure(
        &self,
        address: &str,
        tls: Arc<ClientConfig>,
        name: &str,
    ) -> Result<TlsStream<TcpStream>> {
        let socket = self.connect(address).await?;
        Ok(TlsConnector::from(tls).connect(name.to_owned().try_into()?, socket).await?)
    }

    fn gateway(&self) -> String {
        self.testbed.gateways()[rand::random_range(0..2)].replace("https://", "")
    }

    /// `start` is the method and the target, and `more` is whole header lines.
    pub(super) fn request(&mut self, start: &str, more: &str, body: &str) -> String {
        let (method, target) = start.split_once(' ').expect("it has both");
        let forwarded: [&[u8]; 3] = [b"application/json", b"", b""];
        let digest = request_digest(
            &self.testbed.mint.deployment,
            method,
            target,
            forwarded,
            body.as_bytes(),
        );
        self.marks.add(Kind::Digest, digest.as_bytes());
        self.marks.add(Kind::Digest, Sha256::digest(body));
        format!(
            "{start} HTTP/1.1\r\nhost: {HOST}\r\nconnection: close\r\ncontent-type: application/json\r\n\
             content-length: {}\r\n{more}{}\r\n{body}",
            body.len(),
            self.headers
        )
    }

    /// A request with a valid spend of a new lane, unless `alter` spoils it.
    pub(super) async fn paid(&mut self, target: &str, body: &str, alter: Spoil) -> Result<String> {
        let (head, mut lane) = (self.testbed.head().await?, self.lanes.pop().context("no lane")?);
        let terms = Terms { head, reserve: "1".parse()?, split: false };
        let mut spend = lane.spend(&self.testbed.mint, terms, target, body.as_bytes());
        alter(&mut spend);
        self.marks.add(Kind::Root, head.root.0.as_bytes());
        self.marks.add(Kind::Nullifier, spend.claim.nullifier.0.as_bytes());
        // With notes, the first point is the new state, which the record keeps.
        let state = spend.claim.state;
        let proof = spend.proof.as_bytes();
        self.marks.add(Kind::Proof, proof.strip_prefix(state.as_bytes()).unwrap_or(proof));
        let header = format!("authorization: {}\r\n", spend.to_authorization());
        Ok(self.request(&format!("POST {target}"), &header, body))
    }

    pub(super) fn prompt(&mut self, directive: &str) -> String {
        chat(&format!("{} [sim {directive}]", self.marks.word(Kind::Prompt)))
    }

    /// Sends it until the reply has `wanted`, which shows that the intended path was taken.
    async fn expect(&self, request: &str, wanted: &str) -> Result<()> {
        eventually(wanted, async || {
            let stream = self.secure(&self.gateway(), self.tls.clone(), HOST).await?;
            let reply = exchange(stream, request).await;
            ensure!(
                reply.contains(wanted) || reply.contains(r#""retryable":true"#),
                "no `{wanted}` in {reply}"
            );
            Ok(reply.contains(wanted).then_some(()))
        })
        .await
    }

    async fn expect_paid(&mut self, target: &str, body: &str, wanted: &str) -> Result<()> {
        let request = self.paid(target, body, |_| ()).await?;
        self.expect(&request, wanted).await
    }

    pub(super) async fn deposits(&mut self, setup: Setup) -> Result<()> {
        let wallet = Wallet::init(&self.testbed.scratch("wallet"), setup).await?;
        let (code, id) = (wallet.deposit_code().await?, self.testbed.mint.deployment);
        let other =
            |opened| DepositCode::new(&id, Commitment(Element::truncating(rand::random())), opened);
        let (future, unpaid) = (other(1_000_000), other(code.opened));
        for code in [code, future, unpaid] {
            self.marks.add(Kind::Commitment, code.commitment.0.as_bytes());
            // The first letters are those of every code.
            self.marks.add(Kind::Commitment, &code.to_string()[12..]);
        }
        let payer = self.marks.word(Kind::Prompt);
        let item = |code: &dyn ToString, nanos: u64| json!({ "code": code.to_string(), "nano_dollars": nanos });
        let deposit = |item| ("/v1/deposits".to_owned(), json!({ "deposits": [item] }));
        let path = format!("/{}?{}", self.marks.word(Kind::Path), self.marks.word(Kind::Query));
        let cluster = self.testbed.operator.cluster.clone();
        let ledgers = cluster.topology.with_role(NodeRole::Ledger).collect::<Vec<_>>();
        let cases = [
            (deposit(item(&code, 1_000_000_000)), "funded"),
            (deposit(item(&code, 1_000_000_000)), "in_doubt"),
            (deposit(item(&code, 7)), "other_amount"),
            (deposit(item(&future, 7)), "from_the_future"),
            (deposit(item(&unpaid, 0)), "zero_amount"),
            (deposit(item(&format!("{unpaid}q"), 7)), "malformed_code"),
            (deposit(json!({ "code": unpaid.to_string(), &payer: payer })), "invalid_request"),
            (("/v1/codes/check".into(), json!({ "code": unpaid.to_string() })), "usable"),
            ((path, json!(payer)), "unknown_route"),
        ];
        for (((path, body), wanted), node) in cases.into_iter().zip(ledgers.iter().cycle()) {
            let request = self.request(&format!("POST {path}"), "", &body.to_string());
            let tls = Billing::at(&cluster, &node.name)?.credentials.client();
            let name = format!("{}.ledger.quietmeter.internal", node.name);
            let stream =
                self.secure(&node.billing.as_ref().unwrap().to_string(), tls, &name).await?;
            let reply = exchange(stream, &request).await;
            ensure!(reply.contains(wanted), "no `{wanted}` in {reply}");
        }
        let mut answer = wallet.call(&Request::post(CHAT, self.prompt(""))?).await?;
        answer.bytes().await?;
        ensure!(answer.status == 200 && answer.receipt().await.is_ok());
        Ok(())
    }

    pub(super) async fn paid_calls(&mut self) -> Result<()> {
        let stream = |body: String| body.replacen('{', r#"{"stream":true,"#, 1);
        let query = format!("/v1/messages?beta={}", self.marks.word(Kind::Query));
        let (user, method) = (self.marks.word(Kind::Prompt), self.marks.word(Kind::Prompt));
        for (target, body, wanted) in [
            (CHAT, self.prompt("").replacen('{', &format!(r#"{{"user":"{user}","#), 1), "200 OK"),
            (CHAT, stream(self.prompt("")), "[DONE]"),
            (&query, self.prompt(""), "HTTP/1.1 "),
            ("/echo", self.prompt(""), "200 OK"),
            (
                "/rpc",
                json!({"jsonrpc": "2.0", "id": method, "method": "sim_ping"}).to_string(),
                "200 OK",
            ),
            (BUILT_IN_PATH, String::new(), "quietmeter-refund"),
            (CHAT, self.prompt("fail=500"), "HTTP/1.1 500"),
            (CHAT, self.prompt("fail=401"), "backend_failed"),
            (CHAT, self.prompt("fail=drop"), "backend_failed"),
            (CHAT, self.prompt("usage=off"), "200 OK"),
            (CHAT, stream(self.prompt("break=3")), "error"),
            (CHAT, stream(self.prompt("cap=off tokens=300000")), "error"),
        ] {
            self.expect_paid(target, &body, wanted).await?;
        }
        let free = format!("GET /v1/models/{}", self.marks.word(Kind::Path));
        let request = self.request(&free, "", "");
        self.expect(&request, "HTTP/1.1 404").await?;

        let (before, calls) = (self.log_lines(), 20);
        for _ in 0..calls {
            let body = self.prompt("");
            self.expect_paid(CHAT, &body, "200 OK").await?;
        }
        assert!(self.log_lines() - before < calls);
        Ok(())
    }

    /// A line for each call would give each call's time, whatever else it said.
    pub(super) fn log_lines(&self) -> usize {
        let logs = self.testbed.processes.iter().map(|it| std::fs::read_to_string(&it.log));
        logs.map(|log| log.unwrap().lines().count()).sum()
    }

    pub(super) async fn refused_calls(&mut self) -> Result<()> {
        let body = self.prompt("");
        let spoilers: [(Spoil, &str); 4] = [
            (|spend| crate::fields::alter_proof(spend, |bytes| bytes[100] ^= 1), "invalid_spend"),
            (|spend| spend.claim.salt ^= 1, "invalid_spend"),
            (|spend| spend.height += 1000, "root_unknown"),
            (|spend| (spend.claim.epoch, spend.claim.floor) = (0, 0), "HTTP/1.1 400"),
        ];
        for (spoil, wanted) in spoilers {
            let request = self.paid(CHAT, &body, spoil).await?;
            self.expect(&request, wanted).await?;
        }
        let (nullifier, epoch) =
            (self.lanes.last().unwrap().nullifier(), self.testbed.head().await?.epoch);
        let look_up = format!("GET {REFUNDS_PATH}{}?from={epoch}&epoch=", nullifier.0);
        let request = self.request(&format!("{look_up}{epoch}"), "", "");
        self.expect(&request, "not_spent").await?;
        let request = self.paid(CHAT, &body, |_| ()).await?;
        self.expect(&request, "200 OK").await?;
        self.expect(&request, "already_spent").await?;

        let [word, path, query, header] =
            [Kind::Prompt, Kind::Path, Kind::Query, Kind::Header].map(|kind| self.marks.word(kind));
        for (target, body, wanted) in [
            (CHAT, &*format!(r#"{{"model": {word}"#), "invalid_request"),
            (CHAT, &body.replace(r#""sim""#, &format!(r#""{word}""#)), "invalid_request"),
            (CHAT, &body.replace("1000", &format!(r#""{word}""#)), "invalid_request"),
            (
                "/rpc",
                &json!({"jsonrpc": "2.0", "id": 1, "method": word}).to_string(),
                "invalid_request",
            ),
            (&format!("{CHAT}?{query}={query}"), &body, "HTTP/1.1 40"),
            (CHAT, &body.replace("1000", "900000"), "payment_required"),
            (&format!("/{path}?{query}"), &body, "unknown_route"),
        ] {
            self.expect_paid(target, body, wanted).await?;
        }
        let post = format!("POST {CHAT}");
        let length = format!("content-length: {}", body.len());
        for (request, wanted) in [
            (self.request(&post, "", &body), "payment_required"),
            (
                self.request(&post, &format!("authorization: Bearer {header}\r\n"), &body),
                "payment_required",
            ),
            (
                self.request(&post, &format!("authorization: Quietmeter {header}\r\n"), &body),
                "invalid_spend",
            ),
            (
                self.request(&post, &format!("anthropic-beta: {}\r\n", header.repeat(1100)), &body),
                "too_large",
            ),
            (
                self.request(&post, "", &body).replace(&length, "content-length: 99999999999"),
                "too_large",
            ),
            (
                self.request(&post, "", &body).replace(&length, "transfer-encoding: chunked")
                    + "\r\n",
                "invalid_request",
            ),
            (self.request(&post, &format!("{header} {header}\r\n"), &body), "invalid_request"),
            (self.request(&format!("{look_up}{query}"), "", ""), "HTTP/1.1 40"),
            (self.request(&format!("GET {TILES_PATH}{path}"), "", ""), "unknown_route"),
        ] {
            self.expect(&request, wanted).await?;
        }
        Ok(())
    }

    pub(super) async fn broken_connections(&mut self) -> Result<()> {
        // Plain HTTP and a handshake that fails, at every port of every node.
        let (path, name) = (self.marks.word(Kind::Path), self.marks.word(Kind::Header));
        let request = self.request(&format!("GET /{path}"), "", "");
        for node in self.testbed.operator.cluster.topology.nodes.clone() {
            for address in [node.address, node.admin].into_iter().chain(node.billing) {
                let address = address.to_string();
                exchange(self.connect(&address).await?, &request).await;
                ensure!(
                    self.secure(&address, self.tls.clone(), &format!("{name}.invalid"))
                        .await
                        .is_err()
                );
            }
        }
        // Callers that hang up in the head, in the body, before the answer and during it.
        let slow =
            [self.prompt("delay=1s mark=gone"), self.prompt("pace=50ms tokens=500 mark=gone")];
        let slow = [slow[0].clone(), slow[1].replacen('{', r#"{"stream":true,"#, 1)];
        for (body, runs) in slow.iter().zip(1..) {
            let request = self.paid(CHAT, body, |_| ()).await?;
            for end in [request.len() - body.len() - 9, request.len() - 2] {
                self.begin(&request[..end]).await?;
            }
            let _open = self.begin(&request).await?;
            self.until_runs("gone", runs).await?;
        }
        Ok(())
    }

    async fn begin(&self, request: &str) -> Result<TlsStream<TcpStream>> {
        let mut stream = self.secure(&self.gateway(), self.tls.clone(), HOST).await?;
        stream.write_all(request.as_bytes()).await?;
        stream.flush().await?;
        Ok(stream)
    }

    pub(super) async fn until_runs(&self, mark: &str, runs: u64) -> Result<()> {
        let reached = async || Ok((self.testbed.runs(mark).await? >= runs).then_some(()));
        eventually("the call reaches the backend", reached).await
    }

    pub(super) async fn outages(&mut self) -> Result<()> {
        let body = self.prompt("");
        for (nodes, wanted) in
            [(&["backend-0"][..], "backend_failed"), (&["store-0", "store-1"], "shard_unavailable")]
        {
            nodes.iter().for_each(|name| self.testbed.process(name).kill());
            self.expect_paid(CHAT, &body, wanted).await?;
            nodes.iter().try_for_each(|name| self.testbed.process(name).start())?;
            self.testbed.until_healthy().await?;
        }
        // Every node ends under an open call, and one store node and one ledger node lose their disks.
        let body = self.prompt("delay=600s mark=open");
        let request = self.paid(CHAT, &body, |_| ()).await?;
        let _open = self.begin(&request).await?;
        self.until_runs("open", 1).await?;
        self.collect().await?;
        for name in ["gateway-0", "gateway-1", "store-2", "ledger-2"] {
            let process = self.testbed.process(name);
            process.kill();
            std::fs::remove_dir_all(&process.data_dir)?;
            std::fs::create_dir(&process.data_dir)?;
            process.start()?;
        }
        self.testbed.until_healthy().await?;
        self.expect(&request, "already_spent").await?;
        self.collect().await?;
        for process in &mut self.testbed.processes {
            process.signal(Signal::TERM);
            eventually("the node has stopped", async || Ok(process.pid().is_none().then_some(())))
                .await?;
            process.start()?;
        }
        self.testbed.until_healthy().await
    }
}

/// All of the reply, however the connection ends.
pub(super) async fn exchange(
    mut stream: impl AsyncReadExt + AsyncWriteExt + Unpin,
    request: &str,
) -> String {
    let mut reply = Vec::new();
    let _ = stream.write_all(request.as_bytes()).await;
    let _ = stream.flush().await;
    let _ = stream.read_to_end(&mut reply).await;
    String::from_utf8_lossy(&reply).into_owned()
}
