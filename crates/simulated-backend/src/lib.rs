//! A simulated model server that speaks OpenAI's and Anthropic's wire formats.
//!
//! An answer is a function of the prompt alone, so [`expected`] can check any reply and any charge.
//! A directive inside the prompt, such as `[sim delay=2s tokens=100]`, sets the [`Behaviour`].

mod anthropic;
mod behaviour;
mod calls;
mod listen;
mod media;
mod openai;
mod plain;
mod play;
mod prose;
mod responses;
mod script;
mod server;

use std::io;
use std::sync::Arc;

use anyhow::Context;
use quietmeter_meter::Usage;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub use behaviour::{Behaviour, Failure};
pub use prose::stamp_in;
use script::Script;

/// The reply header that gives the server's own time before its first byte, as `sim;dur=<ms>`.
pub const TIMING_HEADER: &str = "server-timing";

#[derive(Clone)]
pub struct Config {
    pub listen: String,
    /// Callers must present this as a bearer token or in `x-api-key`.
    pub api_key: Option<String>,
    pub threads: usize,
    /// What a request without a directive gets.
    pub behaviour: Behaviour,
}

/// What a successful call to a model API returns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Expected {
    /// The first choice's text, or the arguments of its tool call. A plain token is four bytes.
    pub text: String,
    pub usage: Usage,
}

/// The answer to a `POST` of `body` to `path`, or why the server would refuse it.
///
/// A gateway adds an output cap to a request that has none, so name one when checking through it.
pub fn expected(path: &str, body: &[u8], behaviour: &Behaviour) -> Result<Expected, String> {
    let dialect = script::Dialect::of(path).ok_or("not a model API")?;
    let script = Script::read(dialect, body, behaviour)?;
    Ok(Expected { text: script.text(0), usage: script.usage() })
}

/// Serves until `shutdown`, and then lets running replies finish.
pub async fn run(
    config: Config,
    ready: watch::Sender<bool>,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    let listener = std::net::TcpListener::bind(&config.listen)
        .with_context(|| format!("cannot listen on {}", config.listen))?;
    ready.send_replace(true);
    Ok(serve(listener, config, shutdown).await?)
}

/// As [`run`], on a socket that is already bound. `config.listen` is ignored.
pub async fn serve(
    listener: std::net::TcpListener,
    config: Config,
    shutdown: CancellationToken,
) -> io::Result<()> {
    // The standard library's backlog of 128 would drop connections in a burst.
    rustix::net::listen(&listener, i32::MAX)?;
    listener.set_nonblocking(true)?;
    let threads = config.threads;
    listen::serve(Arc::new(server::Server::new(config)), listener, threads, shutdown).await
}
