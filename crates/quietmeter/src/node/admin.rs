//! A node's health, readiness and metrics, in plain HTTP.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use http::{Response, StatusCode, header};
use http_body_util::Full;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use quietmeter_deploy::NodeRole;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};
use tokio_util::sync::CancellationToken;

use crate::process;

const MOST_CONNECTIONS: usize = 64;
const LONGEST_CONNECTION: Duration = Duration::from_secs(10);
const UPKEEP: Duration = Duration::from_secs(5);
/// The bounds of every histogram, in seconds.
const BUCKETS: [f64; 12] = [0.001, 0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 10.0];

/// A line for each metric: its name, and what it means.
const HELP: &str = include_str!("help.txt");

struct Admin {
    metrics: PrometheusHandle,
    readiness: watch::Receiver<bool>,
    stop: CancellationToken,
}

pub async fn start(
    address: &str,
    role: NodeRole,
    region: &str,
    readiness: watch::Receiver<bool>,
    stop: CancellationToken,
) -> Result<()> {
    let listener = TcpListener::bind(address).await.map_err(|error| {
        let hint = match error.kind() {
            ErrorKind::AddrInUse | ErrorKind::PermissionDenied => "",
            _ => " (if that is not this machine's own address, set `private_bind` in the topology)",
        };
        anyhow::Error::new(error).context(format!("cannot listen on {address}{hint}"))
    })?;
    // Debian's /etc/hosts gives a machine's own name a loopback address.
    if listener.local_addr()?.ip().is_loopback() && address.parse::<SocketAddr>().is_err() {
        tracing::warn!(
            address,
            "here that name is loopback: set `private_bind` if other machines need this port"
        );
    }
    let metrics = PrometheusBuilder::new().set_buckets(&BUCKETS)?.install_recorder()?;
    for (name, help) in HELP.lines().filter_map(|line| line.split_once(' ')) {
        // The exporter keeps help by name alone, whatever the kind of metric.
        metrics::describe_gauge!(name, help);
    }
    let (role, region) = (role.to_string(), region.to_owned());
    let version = env!("CARGO_PKG_VERSION");
    metrics::gauge!("quietmeter_info", "role" => role, "region" => region, "version" => version)
        .set(1);
    metrics::gauge!("quietmeter_knows_notes").set(1);
    let admin = Arc::new(Admin { metrics, readiness, stop });
    tokio::spawn(admin.clone().keep_up());
    tokio::spawn(admin.accept(listener));
    Ok(())
}

impl Admin {
    /// Histograms keep every sample until this runs.
    async fn keep_up(self: Arc<Self>) {
        loop {
            tokio::time::sleep(UPKEEP).await;
            self.metrics.run_upkeep();
        }
    }

    async fn accept(self: Arc<Self>, listener: TcpListener) {
        let places = Arc::new(Semaphore::new(MOST_CONNECTIONS));
        while let Ok(place) = places.clone().acquire_owned().await {
            let Ok((socket, _)) = listener.accept().await else {
                // Out of descriptors, most likely. Trying again at once would spin.
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            };
            let admin = self.clone();
            let service = hyper::service::service_fn(move |request| {
                std::future::ready(Ok::<_, Infallible>(admin.answer(request.uri().path())))
            });
            let serve = http1::Builder::new()
                .keep_alive(false)
                .serve_connection(TokioIo::new(socket), service);
            tokio::spawn(async move {
                let _ = tokio::time::timeout(LONGEST_CONNECTION, serve).await;
                drop(place);
            });
        }
    }

    fn answer(&self, path: &str) -> Response<Full<Bytes>> {
        let is_ready = *self.readiness.borrow() && !self.stop.is_cancelled();
        let (status, text) = match path {
            "/healthz" => (StatusCode::OK, "running\n".into()),
            "/readyz" if is_ready => (StatusCode::OK, "ready\n".into()),
            "/readyz" if self.stop.is_cancelled() => {
                (StatusCode::SERVICE_UNAVAILABLE, "stopping\n".into())
            }
            "/readyz" => (StatusCode::SERVICE_UNAVAILABLE, "catching up\n".into()),
            "/metrics" => {
                metrics::gauge!("quietmeter_ready").set(u8::from(is_ready));
                metrics::counter!("quietmeter_dropped_log_lines_total")
                    .absolute(crate::log::dropped_lines() as u64);
                metrics::counter!("quietmeter_confined_panics_total")
                    .absolute(process::CONFINED_PANICS.load(std::sync::atomic::Ordering::Relaxed));
                let cpu = process::cpu_time().as_secs_f64();
                let name = "process_cpu_seconds_total";
                let others = self.metrics.render();
                let help = format!("# HELP {name} Processor time that this node has used.");
                (StatusCode::OK, format!("{help}\n# TYPE {name} counter\n{name} {cpu}\n\n{others}"))
            }
            _ => (StatusCode::NOT_FOUND, "try /healthz, /readyz or /metrics\n".into()),
        };
        let reply = Response::builder().status(status);
        let reply = reply.header(header::CONTENT_TYPE, "text/plain; version=0.0.4");
        reply.body(Full::from(text)).expect("the reply's head is constant")
    }
}
