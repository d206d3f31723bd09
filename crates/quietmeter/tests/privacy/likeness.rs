//! Two wallets that differ in every way ask for the same things, and must send the same (P2).

use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::future::try_join_all;
use quietmeter::fetch;
use quietmeter_lab::{CHAT, Testbed, chat, eventually};
use quietmeter_protocol::api::{
    BUILT_IN_PATH, HEADS_PATH, PRICES_V2_PATH, REFUNDS_PATH, TILES_PATH,
};
use quietmeter_protocol::{Money, Spend};
use quietmeter_wallet::Wallet;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::fields::{Fields, SAMPLES};
use crate::tap::{Connection, Recording, Tap, URLS};
use crate::{common, fund, let_epochs_pass, short_epochs, stop_time};

const MESSAGES: &str = "/v1/messages";

/// How one program writes the requests that both make.
struct App {
    urls: [&'static str; 2],
    headers: &'static [(&'static str, &'static str)],
    /// The value of `anthropic-beta`.
    betas: &'static str,
    chat: &'static str,
    stream: &'static str,
}

const PYTHON: App = App {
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

const NODE: App = App {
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

struct User {
    app: App,
    dir: PathBuf,
    sent: Recording,
}

impl User {
    async fn new(
        testbed: &Testbed,
        tap: &Tap,
        name: &str,
        app: App,
        deposits: &[&str],
    ) -> Result<Self> {
        let ((setup, sent), dir) = (tap.line(app.urls).await?, testbed.scratch(name));
        let wallet = Wallet::init(&dir, setup).await?;
        for amount in deposits {
            fund(testbed, &wallet, amount).await?;
        }
        Ok(Self { app, dir, sent })
    }

    fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_quietmeter"));
        command.args(["wallet", "--dir"]).arg(&self.dir).args(arguments).kill_on_drop(true);
        command
    }

    async fn run(&self, arguments: &[&str]) -> Result<()> {
        let output = self.command(arguments).output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    async fn serve(&self, options: &[&str]) -> Result<(Child, String)> {
        let mut command = self.command(&["serve", "--listen", "127.0.0.1:0"]);
        let mut child =
            command.args(options).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let line = BufReader::new(child.stdout.take().unwrap()).lines().next_line().await?;
        Ok((child, line.context("serve ended")?.replace("ready ", "")))
    }

    /// A `GET` if there is no body.
    async fn ask(&self, proxy: &str, path: &str, body: &'static str) -> Result<()> {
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
    async fn use_commands(&self) -> Result<Vec<Connection>> {
        self.run(&["balance"]).await?;
        for _ in 0..3 {
            self.run(&["call", CHAT, "--data", self.app.chat]).await?;
        }
        self.run(&["sign", CHAT, "--data", self.app.chat]).await?;
        self.run(&["balance"]).await?;
        self.run(&["cancel"]).await?;
        Ok(self.sent.take())
    }

    async fn use_proxy(&self) -> Result<Vec<Connection>> {
        let (mut child, proxy) = self.serve(&[]).await?;
        self.ask(&proxy, "/v1/models", "").await?;
        try_join_all((0..8).map(|_| self.ask(&proxy, CHAT, self.app.chat))).await?;
        for _ in 0..(SAMPLES - 8) / 2 {
            self.ask(&proxy, CHAT, self.app.chat).await?;
            self.ask(&proxy, MESSAGES, self.app.stream).await?;
        }
        child.kill().await?;
        Ok(self.sent.take())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_field_tells_two_wallets_apart() -> Result<()> {
    let mut testbed = common::start(short_epochs()).await;
    let tap = Tap::new(&testbed)?;
    let old = User::new(&testbed, &tap, "old", PYTHON, &["900", "0.75", "33"]).await?;
    for words in [1, 4000, 30] {
        old.run(&["call", CHAT, "--data", &chat(&"word ".repeat(words))]).await?;
    }
    testbed.lanes(600).await?;
    let_epochs_pass(&testbed, 2).await?;
    let young = User::new(&testbed, &tap, "young", NODE, &["0.21"]).await?;
    let_epochs_pass(&testbed, 2).await?;

    let follow_tree = async || {
        until_checkpoint(&testbed).await?;
        for user in [&old, &young] {
            user.sent.take();
            user.run(&["balance"]).await?;
        }
        // A look-up names the epoch, so those are compared once time stands still.
        let look_up = format!("GET {REFUNDS_PATH}");
        let mut sent = [old.sent.take(), young.sent.take()];
        sent.iter_mut()
            .for_each(|all| all.retain(|it| !it.request.starts_with(look_up.as_bytes())));
        anyhow::Ok(sent)
    };
    // A known limit, which also shows that tiles are compared: a wallet shows how long it was away.
    let [returning, present] = follow_tree().await?.map(|sent| Fields::of(&sent));
    assert!(returning.has(&format!("GET {TILES_PATH}0/0:")));
    assert!(returning.telling_apart(&present).keys().any(|name| name.contains(TILES_PATH)));

    let mut sent = follow_tree().await?;
    stop_time(&mut testbed);
    let commands = tokio::try_join!(old.use_commands(), young.use_commands())?;
    let proxied = tokio::try_join!(old.use_proxy(), young.use_proxy())?;
    let chat_only = |sent: &[Connection]| Fields::of(sent).only(|name| name.contains(CHAT));
    let (by_command, by_proxy) = (chat_only(&commands.0), chat_only(&proxied.1));
    sent[0].extend([commands.0, proxied.0].concat());
    sent[1].extend([commands.1, proxied.1].concat());

    let [ours, theirs] = sent.each_ref().map(|sent| Fields::of(sent));
    assert_alike(&ours, &theirs);
    assert_alike(&by_command, &by_proxy);
    let gets = [HEADS_PATH, PRICES_V2_PATH, TILES_PATH, REFUNDS_PATH, "/v1/models"];
    assert!(gets.iter().all(|path| ours.has(&format!("GET {path}"))));
    assert!([CHAT, MESSAGES, BUILT_IN_PATH].iter().all(|path| ours.has(&format!("POST {path}"))));
    let spends = [&ours, &theirs].map(|fields| fields.samples("proof"));
    assert!(spends.iter().all(|&spends| spends >= SAMPLES));
    println!("{:?} connections with {spends:?} spends", sent.each_ref().map(Vec::len));

    for (field, plant) in PLANTS {
        let mut leaky = sent[0].clone();
        leaky.iter_mut().for_each(plant);
        let found = Fields::of(&leaky).telling_apart(&theirs);
        assert!(found.keys().any(|name| name.ends_with(field)), "a leak in `{field}` was missed");
    }
    // The owner can make a real wallet leak.
    let (_child, proxy) = old.serve(&["--allow-field", "user"]).await?;
    old.ask(&proxy, CHAT, old.app.chat).await?;
    let found = chat_only(&old.sent.take()).telling_apart(&chat_only(&sent[1]));
    assert!(found[&format!("POST {CHAT}: body")].contains("ann"));
    Ok(())
}

#[track_caller]
fn assert_alike(ours: &Fields, theirs: &Fields) {
    let found = ours.telling_apart(theirs);
    assert!(found.is_empty(), "these fields tell the wallets apart: {found:#?}");
}

/// Others deposit until the newest root is a checkpoint, and every gateway has it. Which of the two
/// a proof takes depends on whether it was ready in time, and that is no trait of a wallet.
async fn until_checkpoint(testbed: &Testbed) -> Result<()> {
    let head = eventually("a checkpoint is the newest root", async || {
        testbed.lanes(1).await?;
        let deposits = testbed.operator.ledger.totals().await?.deposits;
        let published = async || Ok(Some(testbed.head().await?).filter(|it| it.size == deposits));
        let head = eventually("the deposit is published", published).await?;
        Ok((head.checkpoint == head.height).then_some(head))
    })
    .await?;
    for gateway in testbed.gateways() {
        eventually("the gateway has the root", async || {
            let heads = fetch::get(&format!("{gateway}{HEADS_PATH}")).await?.into_body();
            Ok(heads.windows(32).any(|bytes| bytes == head.root.0.as_bytes()).then_some(()))
        })
        .await?;
    }
    Ok(())
}

type Plant = fn(&mut Connection);

/// Ways for a wallet to give itself away, each with the field that should then be named.
const PLANTS: [(&str, Plant); 16] = [
    ("user-agent", |it| replace(it, "\r\nhost:", "\r\nuser-agent: ann\r\nhost:")),
    ("headers", |it| {
        replace(it, "te: trailers\r\nconnection: te", "connection: te\r\nte: trailers")
    }),
    ("body", |it| replace(it, r#""temperature":1"#, r#""temperature":1.0"#)),
    ("query", |it| replace(it, "/heads ", "/heads?since=7 ")),
    ("refunds/: query", |it| replace(it, "&from=0 ", "&from=2 ")),
    ("refunds/: query", |it| replace(it, "&from=0 ", " ")),
    ("tiles/0/0: headers", |it| replace(it, "/v2/prices ", "/v1/tiles/0/0 ")),
    ("root", |it| alter(it, |spend| spend.height = 1)),
    ("floor", |it| alter(it, |spend| spend.claim.floor = 1)),
    ("reserve", |it| {
        alter(it, |spend| spend.claim.reserve = Money::from_nanos(1_234_567).unwrap())
    }),
    ("salt", |it| alter(it, |spend| spend.claim.salt |= 1 << 17)),
    ("state", |it| alter(it, |spend| spend.claim.state = spend.claim.salt.into())),
    ("proof", |it| alter(it, |spend| spend.proof[8..16].fill(7))),
    ("socks credentials", |it| it.socks_credentials[..16].fill(b'a')),
    // After the 43 bytes up to the random come the session id and the cipher suites.
    ("tls session id", |it| it.client_hello[44..76].fill(7)),
    ("tls suites", |it| it.client_hello[78..82].rotate_left(2)),
];

fn replace(connection: &mut Connection, from: &str, to: &str) {
    connection.request = String::from_utf8_lossy(&connection.request).replacen(from, to, 1).into();
}

fn alter(connection: &mut Connection, change: fn(&mut Spend)) {
    if let Some(mut spend) = connection.spend() {
        let before = spend.to_authorization();
        change(&mut spend);
        replace(connection, &before, &spend.to_authorization());
    }
}
