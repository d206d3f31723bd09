//! Sealed requests from the marked address to the relay, and the keys that open them.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use h2::client::{ResponseFuture, SendRequest};
use quietmeter_deploy::NodeRole;
use quietmeter_lab::{CHAT, eventually};
use quietmeter_protocol::api::{SEALED_PATH, SEALED_REQUEST_TYPE, TILES_PATH};
use quietmeter_seal::{Part, ReplyReader, SealingKey};

use super::traffic::exchange;
use super::{HOST, Run};
use crate::marks::Kind;
use crate::sealing_keys;

impl Run {
    /// Each key is in three rings in a row. Returns the one in use.
    pub(super) async fn mark_sealing_keys(&mut self) -> Result<SealingKey> {
        let ring = sealing_keys(&self.ledger).await?;
        for key in ring.keys() {
            let parts = serde_json::to_value(key)?;
            for name in ["secret", "price_seed"] {
                let secret: Vec<u8> = serde_json::from_value(parts[name].clone())?;
                self.marks.add(Kind::SealingKey, secret);
            }
        }
        let deployment = &self.testbed.operator.cluster.deployment;
        Ok(SealingKey::verify(ring.current().document(), &deployment.id(), &deployment.head_key)?)
    }

    /// Seals what [`Run::request`] wrote, with its marked headers inside.
    async fn seal(&mut self, request: &str) -> Result<(Vec<u8>, ReplyReader)> {
        let mut headers = [httparse::EMPTY_HEADER; 32];
        let mut head = httparse::Request::new(&mut headers);
        let body = &request.as_bytes()[head.parse(request.as_bytes())?.unwrap()..];
        let headers = head.headers.iter().map(|header| (header.name, header.value));
        let key = self.mark_sealing_keys().await?;
        let (sealed, reader) = key.seal(head.method.unwrap(), head.path.unwrap(), headers, body);
        // Its first bytes are everyone's.
        self.marks.add(Kind::Seal, &sealed[7..]);
        Ok((sealed, reader))
    }

    /// With the marked headers outside as well.
    async fn post(&self, relay: &SendRequest<Bytes>, sealed: &[u8]) -> Result<ResponseFuture> {
        let mut request = http::Request::post(format!("https://{HOST}{SEALED_PATH}/07"))
            .header("content-type", SEALED_REQUEST_TYPE);
        for (name, value) in self.headers.lines().filter_map(|line| line.split_once(": ")) {
            request = request.header(name, value);
        }
        let mut relay = relay.clone().ready().await?;
        let (reply, mut upload) = relay.send_request(request.body(())?, false)?;
        upload.send_data(Bytes::copy_from_slice(sealed), true)?;
        Ok(reply)
    }

    /// Sends it until the opened reply has `wanted`.
    async fn expect_sealed(
        &mut self,
        relay: &SendRequest<Bytes>,
        request: &str,
        wanted: &str,
    ) -> Result<()> {
        eventually(wanted, async || {
            let (sealed, mut reader) = self.seal(request).await?;
            let (head, mut body) = self.post(relay, &sealed).await?.await?.into_parts();
            if head.status != 200 {
                return Ok(None);
            }
            let (mut parts, mut text) = (Vec::new(), String::new());
            while let Some(piece) = body.data().await {
                parts.extend(reader.feed(&piece?)?);
            }
            for part in parts.into_iter().chain(reader.finish()?) {
                if let Part::Body(piece) = part {
                    text += &String::from_utf8_lossy(&piece);
                }
            }
            let may_pass = text.contains(r#""retryable":true"#);
            ensure!(text.contains(wanted) || may_pass, "no `{wanted}` in {text}");
            Ok(text.contains(wanted).then_some(()))
        })
        .await
    }

    pub(super) async fn sealed_calls(&mut self) -> Result<()> {
        let address = self.testbed.urls(NodeRole::Relay)[0].replace("https://", "");
        let mut tls = (*self.tls).clone();
        tls.alpn_protocols = vec![b"h2".into()];
        let (relay, connection) =
            h2::client::handshake(self.secure(&address, tls.into(), HOST).await?).await?;
        let connection = tokio::spawn(connection);

        let stream = |body: String| body.replacen('{', r#"{"stream":true,"#, 1);
        let path = format!("/{}", self.marks.word(Kind::Path));
        for (target, body, wanted) in [
            (CHAT, self.prompt(""), "choices"),
            (CHAT, stream(self.prompt("")), "[DONE]"),
            (CHAT, self.prompt("fail=drop"), "backend_failed"),
            (&path, self.prompt(""), "unknown_route"),
        ] {
            let request = self.paid(target, &body, |_| ()).await?;
            self.expect_sealed(&relay, &request, wanted).await?;
        }
        let body = self.prompt("");
        let request = self.paid(CHAT, &body, |_| ()).await?;
        self.expect_sealed(&relay, &request, "choices").await?;
        let (before, calls) = (self.log_lines(), 20);
        for _ in 0..calls {
            self.expect_sealed(&relay, &request, "already_spent").await?;
        }
        assert!(self.log_lines() - before < calls);

        // Seals that do not open, and what the relay itself refuses.
        let (mut sealed, _) = self.seal(&request).await?;
        *sealed.last_mut().context("it is empty")? ^= 1;
        for broken in [&sealed[..], &sealed[..1000], body.as_bytes()] {
            ensure!(self.post(&relay, broken).await?.await?.status() != 200);
        }
        for start in
            [format!("GET {path}"), format!("GET {TILES_PATH}{path}"), format!("POST {CHAT}")]
        {
            let request = self.request(&start, "", &body);
            let reply =
                exchange(self.secure(&address, self.tls.clone(), HOST).await?, &request).await;
            ensure!(reply.contains("unknown_route"), "{reply}");
        }

        // One caller resets its stream, and another's connection breaks.
        let mut open = Vec::new();
        for runs in 1..=2 {
            let body = stream(self.prompt("pace=50ms tokens=500 mark=relayed"));
            let request = self.paid(CHAT, &body, |_| ()).await?;
            let (sealed, _) = self.seal(&request).await?;
            open.push(self.post(&relay, &sealed).await?);
            self.until_runs("relayed", runs).await?;
        }
        drop(open.pop());
        self.collect().await?;
        connection.abort();
        Ok(())
    }
}
