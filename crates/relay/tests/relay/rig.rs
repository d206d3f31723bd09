//! A relay in front of stand-in gateways, whose every call the test answers by hand.

use std::collections::HashMap;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use h2::client::{ResponseFuture, SendRequest};
use h2::server::SendResponse;
use h2::{RecvStream, SendStream};
use http::{Request, Response};
use parking_lot::Mutex;
use quietmeter_credit::tree::{Leaf, MemoryTree};
use quietmeter_protocol::{Commitment, Deployment, Head, HeadKey, Money, RelayList, api};
use quietmeter_relay::Config;
use quietmeter_seal::{KeySecret, OpeningKey};
use quietmeter_testkit::PATIENCE;
use sha2::{Digest, Sha256};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

pub const PROVING_KEY: &[u8] = b"a proving key";

pub async fn soon<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, future).await.expect("it happens in time")
}

/// What gateways publish.
pub struct Provider {
    pub deployment: Deployment,
    pub head_key: HeadKey,
    pub tree: MemoryTree,
    pub heads: Vec<u8>,
    pub key: OpeningKey,
    pub prices: Vec<u8>,
    /// What is served at any further paths.
    pub more: HashMap<String, Vec<u8>>,
    /// The path of every GET so far.
    pub asked: Vec<String>,
    /// While this is set, the questions whether a gateway has caught up, which it does not answer.
    pub behind: Option<Vec<SendResponse<Bytes>>>,
    pub withholds_tiles: bool,
    /// Whether its gateways say that the ledger has confirmed their heads.
    pub is_current: bool,
    /// What they say of the scarce pools.
    pub paces: &'static str,
    /// How long each page takes.
    pub distance: Duration,
    /// How much longer it takes from some gateways, by their numbers.
    pub further: HashMap<usize, Duration>,
    height: u64,
}

impl Provider {
    pub fn new(seed: u8) -> Arc<Mutex<Self>> {
        let head_key = HeadKey::from_seed(&[seed; 32]);
        let deployment = Deployment {
            version: Deployment::VERSION,
            refund_key: [seed; 32],
            head_key: head_key.public(),
            verifying_key: Vec::new(),
            proving_key_sha256: Sha256::digest(PROVING_KEY).into(),
            reserve_tiers: vec![Money::ZERO],
            lookbacks: vec![1],
            epoch_ms: 86_400_000,
        };
        let secret = KeySecret::generate(1, 99, &head_key, &deployment.id());
        let key = OpeningKey::new(&secret, &deployment.id(), &deployment.head_key).unwrap();
        let (tree, heads, more, asked, behind, withholds_tiles, distance, height) =
            Default::default();
        let prices = key.sign_prices(b"{}");
        let mut provider = Self {
            deployment,
            head_key,
            tree,
            heads,
            key,
            prices,
            more,
            asked,
            behind,
            withholds_tiles,
            distance,
            is_current: false,
            paces: "",
            further: HashMap::new(),
            height,
        };
        provider.deposit(300);
        Arc::new(provider.into())
    }

    /// Publishes a root with so many more deposits.
    pub fn deposit(&mut self, count: u64) {
        for number in 0..count {
            let commitment = Commitment((number + 1000 * self.height).into());
            self.tree.append(&Leaf { commitment, amount: Money::ZERO }).unwrap();
        }
        self.height += 1;
        let (root, size) = (self.tree.frontier().root(), self.tree.frontier().size());
        let head = Head { height: self.height, root, size, epoch: 1, checkpoint: 0, ahead: 0 };
        self.heads.extend(self.head_key.sign(&self.deployment.id(), head).to_bytes());
    }

    pub fn page(&self, path: &str) -> Option<Vec<u8>> {
        Some(match path {
            api::DEPLOYMENT_PATH => serde_json::to_vec(&self.deployment).unwrap(),
            api::PROVING_KEY_PATH => PROVING_KEY.into(),
            api::HEADS_PATH => self.heads.clone(),
            api::SEALING_KEYS_PATH => self.key.public().document().into(),
            api::OHTTP_KEYS_PATH => self.key.public().to_ohttp_keys(),
            api::SIGNED_PRICES_PATH => self.prices.clone(),
            api::RELAYS_PATH => RelayList { number: 1, ..RelayList::default() }
                .sign(&self.head_key, &self.deployment.id()),
            _ if let Some(page) = self.more.get(path) => page.clone(),
            api::NOTICES_PATH => quietmeter_protocol::Notices::default().to_bytes(),
            _ if self.withholds_tiles => return None,
            _ => self.tree.tile(path.strip_prefix(api::TILES_PATH)?.parse().ok()?)?.into(),
        })
    }
}

/// A POST as a gateway gets it.
pub struct Arrival {
    pub gateway: usize,
    /// The relay's port, which tells its connections apart.
    pub link: u16,
    pub request: Request<RecvStream>,
    pub respond: SendResponse<Bytes>,
}

impl Arrival {
    pub fn begin_reply(&mut self) -> SendStream<Bytes> {
        let head = Response::builder().header("content-type", api::SEALED_REPLY_TYPE);
        self.respond
            .send_response(head.header("set-cookie", "who=7").body(()).unwrap(), false)
            .unwrap()
    }

    /// Nothing within such a reply shows whether it is whole.
    pub fn begin_unsealed_reply(&mut self) -> SendStream<Bytes> {
        self.respond.send_response(Response::new(()), false).unwrap()
    }

    /// Sends the request's body back.
    pub async fn echo(mut self) {
        let body = read(self.request.body_mut()).await.unwrap();
        self.begin_reply().send_data(body.into(), true).unwrap();
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum State {
    Running,
    /// It sends GOAWAY and takes no more connections.
    Draining,
    Frozen,
    Dead,
}

pub struct Gateway {
    pub url: String,
    pub state: watch::Sender<State>,
}

impl Gateway {
    pub async fn start(
        number: usize,
        provider: Arc<Mutex<Provider>>,
        arrivals: mpsc::UnboundedSender<Arrival>,
    ) -> Self {
        let listener = TcpListener::bind(quietmeter_testkit::free_address()).await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (state, states) = watch::channel(State::Running);
        tokio::spawn(async move {
            while let Ok((socket, from)) = listener.accept().await {
                let (provider, arrivals) = (provider.clone(), arrivals.clone());
                let take = move |request: Request<RecvStream>, mut respond: SendResponse<Bytes>| {
                    if request.method() == "POST" {
                        let link = from.port();
                        return drop(arrivals.send(Arrival {
                            gateway: number,
                            link,
                            request,
                            respond,
                        }));
                    }
                    let mut provider = provider.lock();
                    if let Some(unanswered) = &mut provider.behind
                        && request.uri().path() == api::CAUGHT_UP_PATH
                    {
                        return unanswered.push(respond);
                    }
                    provider.asked.push(request.uri().path().into());
                    let page = provider.page(request.uri().path());
                    let head = Response::builder().status(if page.is_some() { 200 } else { 404 });
                    let head = head.header(api::CURRENT_HEADER, u16::from(provider.is_current));
                    let head = head.header(api::PACE_HEADER, provider.paces);
                    let answer = move || {
                        if let Ok(mut body) = respond.send_response(head.body(()).unwrap(), false) {
                            _ = body.send_data(page.unwrap_or_default().into(), true);
                        }
                    };
                    match provider.distance
                        + provider.further.get(&number).copied().unwrap_or_default()
                    {
                        Duration::ZERO => answer(),
                        far => drop(tokio::spawn(sleep(far).map(|()| answer()))),
                    }
                };
                if *states.borrow() == State::Running {
                    tokio::spawn(serve(socket, states.clone(), take));
                }
            }
        });
        Self { url, state }
    }
}

async fn serve(
    socket: TcpStream,
    mut states: watch::Receiver<State>,
    take: impl Fn(Request<RecvStream>, SendResponse<Bytes>),
) -> Option<()> {
    socket.set_nodelay(true).ok()?;
    let mut settings = h2::server::Builder::new();
    let mut connection =
        settings.initial_connection_window_size(1 << 30).handshake(socket).await.ok()?;
    loop {
        tokio::select! {
            biased;
            changed = states.changed() => changed.ok()?,
            call = connection.accept() => {
                let (request, respond) = call?.ok()?;
                take(request, respond);
                continue;
            }
        }
        let state = *states.wait_for(|state| *state != State::Frozen).await.ok()?;
        match state {
            State::Draining => connection.graceful_shutdown(),
            State::Dead => return None,
            _ => {}
        }
    }
}

pub struct Rig {
    pub provider: Arc<Mutex<Provider>>,
    pub gateways: Vec<Gateway>,
    pub arrivals: mpsc::UnboundedReceiver<Arrival>,
    pub address: SocketAddr,
    pub ready: watch::Receiver<bool>,
    pub stop: CancellationToken,
    pub running: JoinHandle<anyhow::Result<()>>,
}

impl Rig {
    pub async fn start(gateways: usize) -> Self {
        Self::with(gateways, |_| ()).await
    }

    /// Returns once the relay is ready, which may be before it has all its connections.
    pub async fn with(count: usize, adjust: impl FnOnce(&mut Config)) -> Self {
        Self::of(Provider::new(1), count, adjust).await
    }

    pub async fn of(
        provider: Arc<Mutex<Provider>>,
        count: usize,
        adjust: impl FnOnce(&mut Config),
    ) -> Self {
        let (arrive, arrivals) = mpsc::unbounded_channel();
        let mut gateways = Vec::new();
        for number in 0..count {
            gateways.push(Gateway::start(number, provider.clone(), arrive.clone()).await);
        }
        let mut config = Config {
            listener: std::net::TcpListener::bind("127.0.0.1:0").unwrap(),
            tls: None,
            gateways: gateways.iter().map(|gateway| gateway.url.clone()).collect(),
            spares: Vec::new(),
            trust: quietmeter_relay::GatewayTrust::new(None).unwrap(),
            deployment: None,
            threads: NonZeroUsize::new(2).unwrap(),
            calls_per_address: Config::CALLS_PER_ADDRESS,
            memory: Config::MEMORY,
        };
        adjust(&mut config);
        let address = config.listener.local_addr().unwrap();
        let ((is_ready, mut ready), stop) = (watch::channel(false), CancellationToken::new());
        let running = tokio::spawn(quietmeter_relay::run(config, is_ready, stop.clone()));
        soon(ready.wait_for(|is_ready| *is_ready)).await.unwrap();
        Self { provider, gateways, arrivals, address, ready, stop, running }
    }

    pub async fn arrival(&mut self) -> Arrival {
        soon(self.arrivals.recv()).await.unwrap()
    }

    /// Connects from the loopback address that ends in `last`.
    pub async fn socket(&self, last: u8) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, last], 0).into()).unwrap();
        socket.set_nodelay(true).unwrap();
        socket.connect(self.address).await.unwrap()
    }

    pub async fn wallet(&self, last: u8) -> Wallet {
        Wallet::over(self.socket(last).await).await
    }

    /// Makes one whole call, and returns which gateway and link it came by.
    pub async fn way(&mut self, wallet: &Wallet, sector: &str, detour: bool) -> (usize, u16) {
        let (reply, mut upload) =
            wallet.open(sector, &[(api::DETOUR_HEADER, ["0", "1"][usize::from(detour)])]);
        upload.send_data("call".into(), true).unwrap();
        let arrival = self.arrival().await;
        let way = (arrival.gateway, arrival.link);
        arrival.echo().await;
        assert_eq!(outcome(reply).await, (200, "call".into()));
        way
    }
}

pub struct Wallet(SendRequest<Bytes>);

impl Wallet {
    pub async fn over(
        socket: impl tokio::io::AsyncRead + tokio::io::AsyncWrite + Send + Unpin + 'static,
    ) -> Self {
        let mut settings = h2::client::Builder::new();
        let handshake = settings.initial_connection_window_size(1 << 30).handshake(socket);
        let (sender, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        Self(sender)
    }

    pub fn open(
        &self,
        sector: &str,
        headers: &[(&str, &str)],
    ) -> (ResponseFuture, SendStream<Bytes>) {
        let mut request = Request::post(format!("http://relay{}{sector}", api::SEALED_PATH));
        for (name, value) in [("content-type", api::SEALED_REQUEST_TYPE)].iter().chain(headers) {
            request = request.header(*name, *value);
        }
        self.0.clone().send_request(request.body(()).unwrap(), false).unwrap()
    }

    pub fn call(&self, sector: &str, body: &str) -> ResponseFuture {
        let (reply, mut upload) = self.open(sector, &[]);
        upload.send_data(body.to_owned().into(), true).unwrap();
        reply
    }

    pub async fn get(&self, path: &str) -> Result<Vec<u8>, u16> {
        let request = Request::get(format!("http://relay{path}")).body(()).unwrap();
        let reply = soon(self.0.clone().send_request(request, true).unwrap().0).await.unwrap();
        match reply.status().as_u16() {
            200 => Ok(read(&mut reply.into_body()).await.unwrap()),
            status => Err(status),
        }
    }
}

pub async fn read(body: &mut RecvStream) -> Result<Vec<u8>, h2::Error> {
    let mut bytes = Vec::new();
    while let Some(piece) = soon(body.data()).await.transpose()? {
        body.flow_control().release_capacity(piece.len())?;
        bytes.extend(piece);
    }
    Ok(bytes)
}

pub async fn outcome(reply: ResponseFuture) -> (u16, String) {
    let (head, mut body) = soon(reply).await.unwrap().into_parts();
    (head.status.as_u16(), String::from_utf8(read(&mut body).await.unwrap()).unwrap())
}

/// Sends up to `most` bytes as fast as the peer allows, counting them in `sent`.
pub async fn pour(
    mut stream: SendStream<Bytes>,
    most: usize,
    sent: Arc<Mutex<usize>>,
) -> Option<()> {
    while *sent.lock() < most {
        stream.reserve_capacity((most - *sent.lock()).min(16 << 10));
        while stream.capacity() == 0 {
            poll_fn(|cx| stream.poll_capacity(cx)).await?.ok()?;
        }
        let room = stream.capacity();
        *sent.lock() += room;
        stream.send_data(vec![b'x'; room].into(), *sent.lock() == most).ok()?;
    }
    Some(())
}
