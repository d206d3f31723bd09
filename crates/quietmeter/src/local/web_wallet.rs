//! Serves the built web wallet on loopback, set up for one trial cluster.

use std::collections::HashMap;
use std::convert::Infallible;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::{Response, header};
use http_body_util::Full;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use quietmeter_deploy::{Cluster, files};
use serde_json::json;
use tokio::net::TcpListener;

/// A browser keeps a wallet under its page's origin, so the port must outlast a restart.
const PORT_FILE: &str = "web-wallet.port";

/// Each file by the path of its URL.
#[derive(Default)]
pub struct Site(HashMap<String, Bytes>);

impl Site {
    /// What `web/build` has left in `built`.
    pub fn read(built: &Path) -> Result<Self> {
        let (mut site, shown) = (Self::default(), built.display());
        site.add(built, "").with_context(|| format!("cannot read {shown}"))?;
        ensure!(site.0.contains_key("/index.html"), "{shown} has no index.html: run `web/build`");
        Ok(site)
    }

    fn add(&mut self, directory: &Path, prefix: &str) -> Result<()> {
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            let path = format!("{prefix}/{}", entry.file_name().display());
            match entry.path().is_dir() {
                true => self.add(&entry.path(), &path)?,
                false => _ = self.0.insert(path, fs::read(entry.path())?.into()),
            }
        }
        Ok(())
    }

    /// Returns its URL.
    pub async fn serve(mut self, cluster: &Cluster, relays: &[String]) -> Result<String> {
        let directory = cluster.directory.to_string_lossy().replace('\'', r"'\''");
        let provider = json!({
            "relays": relays,
            "deployment": cluster.deployment.id().to_string(),
            "checkedKeys": [hex::encode(cluster.deployment.proving_key_sha256)],
            "command": format!("quietmeter deposit --cluster '{directory}' {{code}} 20"),
        });
        self.0.insert("/provider.json".into(), provider.to_string().into());

        let port = port(&cluster.directory)?;
        let listener = TcpListener::bind(("127.0.0.1", port)).await;
        let listener =
            listener.with_context(|| format!("cannot serve the web wallet on port {port}"))?;
        tokio::spawn(accept(listener, self.into()));
        Ok(format!("http://127.0.0.1:{port}/"))
    }
}

fn port(cluster: &Path) -> Result<u16> {
    let file = cluster.join(PORT_FILE);
    if !file.exists() {
        files::write(&file, super::reserve_ports(cluster, 1)?[0].to_string())?;
    }
    let port = fs::read_to_string(&file)?.trim().parse();
    port.with_context(|| format!("{} does not hold a port", file.display()))
}

async fn accept(listener: TcpListener, site: Arc<Site>) {
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            tokio::time::sleep(super::POLL).await;
            continue;
        };
        let site = site.clone();
        let service = hyper::service::service_fn(move |request| {
            std::future::ready(Ok::<_, Infallible>(answer(&site, request.uri().path())))
        });
        tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), service));
    }
}

fn answer(site: &Site, path: &str) -> Response<Full<Bytes>> {
    let path = if path == "/" { "/index.html" } else { path };
    let kind = match path.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("js") => "text/javascript",
        Some("css") => "text/css",
        Some("svg") => "image/svg+xml",
        Some("json") => "application/json",
        Some("wasm") => "application/wasm",
        _ => "text/plain",
    };
    let file = site.0.get(path).cloned();
    let reply = Response::builder().status(if file.is_some() { 200 } else { 404 });
    let reply = reply.header(header::CONTENT_TYPE, kind).header(header::CACHE_CONTROL, "no-cache");
    reply.body(file.unwrap_or_default().into()).expect("the reply's head is constant")
}
