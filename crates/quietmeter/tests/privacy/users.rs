//! Two users who differ in every way that they can, and ask for the same things.

use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::future::try_join_all;
use quietmeter::fetch;
use quietmeter_lab::{CHAT, Testbed, chat};
use quietmeter_wallet::{Setup, Wallet};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::fields::SAMPLES;
use crate::tap::URLS;
use crate::{fund, let_epochs_pass};

pub const MESSAGES: &str = "/v1/messages";

/// How one program writes the requests that both make.
pub struct App {
    pub urls: [&'static str; 2],
    headers: &'static [(&'static str, &'static str)],
    /// The value of `anthropic-beta`.
    betas: &'static str,
    pub chat: &'static str,
    stream: &'static str,
}

pub const PYTHON: App = App {
    urls: URLS,
    headers: &[
        ("user-agent", "OpenAI/Python 2.1.0"),
        ("authorization", "Bearer sk-ann"),
        ("content-type", "application/json"),
        ("accept", "application/json"),
        ("accept-encoding", "gzip, deflate"),
        ("x-stainless-os", "Linux"),
        ("openai-organization", "org-ann"),
        ("traceparent", "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"),
    ],
    betas: "first,second",
    chat: r#"{"messages": [{"role": "user", "content": "caf\u00e9 \u003cb\u003e a\/b"}], "model": "sim",
        "max_tokens": 50, "temperature": 1.0, "user": "ann", "prompt_cache_key": "ann-1"}"#,
    stream: r#"{"max_tokens": 50, "messages": [{"role": "user", "content": [{"type": "text", "text": "Hi"}]}],
        "model": "sim", "stream": true, "metadata": {"user_id": "ann"}}"#,
};

pub const NODE: App = App {
    urls: ["https://Two.Invalid:443/v1", "https://ONE.invalid/"],
    headers: &[
        ("x-api-key", "sk-bob"),
        ("user-agent", "Anthropic/JS 0.70.0"),
        ("accept-language", "de-CH"),
        ("cookie", "session=bob"),
        ("idempotency-key", "bob-7"),
        ("x-forwarded-for", "192.0.2.7"),
    ],
    betas: "second, first",
    chat: r#"{"model":"sim","temperature":1,"safety_identifier":"bob","max_tokens":50,"session_id":"bob",
        "messages":[{"content":"café <b> a/b","role":"user"}]}"#,
    stream: r#"{"stream":true,"model":"sim","max_tokens":50,
        "messages":[{"content":[{"text":"Hi","type":"text"}],"role":"user"}]}"#,
};

pub struct User {
    app: App,
    dir: PathBuf,
}

impl User {
    pub async fn new(
        testbed: &Testbed,
        setup: Setup,
        name: &str,
        app: App,
        deposits: &[&str],
    ) -> Result<Self> {
        let dir = testbed.scratch(name);
        let wallet = Wallet::init(&dir, setup).await?;
        for amount in deposits {
            fund(testbed, &wallet, amount).await?;
        }
        Ok(Self { app, dir })
    }

    fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_quietmeter"));
        command.args(["wallet", "--dir"]).arg(&self.dir).args(arguments).kill_on_drop(true);
        command
    }

    pub async fn run(&self, arguments: &[&str]) -> Result<()> {
        let output = self.command(arguments).output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    pub async fn serve(&self, options: &[&str]) -> Result<(Child, String)> {
        let mut command = self.command(&["serve", "--listen", "127.0.0.1:0"]);
        let mut child =
            command.args(options).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let line = BufReader::new(child.stdout.take().unwrap()).lines().next_line().await?;
        Ok((child, line.context("serve ended")?.replace("ready ", "")))
    }

    /// A `GET` if there is no body.
    pub async fn ask(&self, proxy: &str, path: &str, body: &'static str) -> Result<()> {
        let method = if body.is_empty() { "GET" } else { "POST" };
        let mut request = http::Request::builder().method(method).uri(format!("{proxy}{path}"));
        for (name, value) in self.app.headers {
            request = request.header(*name, *value);
        }
        if path == MESSAGES {
            request = request.header("anthropic-version", "2023-06-01");
            request = request.header("anthropic-beta", self.app.betas);
        }
        let reply = fetch::send(request.body(Bytes::from(body))?).await?;
        ensure!(reply.status() == 200, "{path}: {reply:?}");
        Ok(())
    }

    /// Calls, a spend that is never sent and so is looked up and cancelled, and built-in calls.
    pub async fn use_commands(&self) -> Result<()> {
        self.run(&["balance"]).await?;
        for _ in 0..3 {
            self.run(&["call", CHAT, "--data", self.app.chat]).await?;
        }
        self.run(&["sign", CHAT, "--data", self.app.chat]).await?;
        self.run(&["balance"]).await?;
        self.run(&["cancel"]).await?;
        Ok(())
    }

    pub async fn use_proxy(&self) -> Result<()> {
        let (mut child, proxy) = self.serve(&[]).await?;
        for _ in 0..SAMPLES {
            self.ask(&proxy, "/v1/models", "").await?;
        }
        try_join_all((0..8).map(|_| self.ask(&proxy, CHAT, self.app.chat))).await?;
        for _ in 0..(SAMPLES - 8) / 2 {
            self.ask(&proxy, CHAT, self.app.chat).await?;
            self.ask(&proxy, MESSAGES, self.app.stream).await?;
        }
        // A kill would cut the last call off before its ticket, and so before its last request.
        let pid = child.id().and_then(|it| Pid::from_raw(it as i32)).context("serve ended")?;
        kill_process(pid, Signal::TERM)?;
        child.wait().await?;
        Ok(())
    }
}

/// One who is rich, has a history and has been away, and one who has just begun.
pub async fn old_and_young(testbed: &Testbed, [old, young]: [Setup; 2]) -> Result<[User; 2]> {
    let old = User::new(testbed, old, "old", PYTHON, &["900", "0.75", "33"]).await?;
    for words in [1, 4000, 30] {
        old.run(&["call", CHAT, "--data", &chat(&"word ".repeat(words))]).await?;
    }
    testbed.lanes(600).await?;
    let_epochs_pass(testbed, 2).await?;
    let young = User::new(testbed, young, "young", NODE, &["0.21"]).await?;
    let_epochs_pass(testbed, 2).await?;
    Ok([old, young])
}
