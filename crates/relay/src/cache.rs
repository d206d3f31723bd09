//! What the provider publishes: fetched on the relay's own schedule, checked, and served (R5).
//!
//! [`Cache::answer`] only reads. Were a miss to cause a fetch, the provider would learn what one
//! wallet lacks. The exception is what is too old to be kept, without which that wallet could never pay.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use quietmeter_credit::tree::TileId;
use quietmeter_mirror::{Following, Source};
use quietmeter_protocol::api::{self, Code};
use quietmeter_protocol::{
    Deployment, DeploymentId, HomeList, ROOT_WINDOW, RelayList, SignedHead, SilentHomes,
};
use quietmeter_seal::{key_period, verify_prices};
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;

use crate::gateways::{Gateways, Wish};
use crate::generations::{Generations, Key};
use crate::limits;
use crate::link::Link;
use crate::refusal::{JSON, NO_STORE, Page, Refusal};
use crate::shares::Holder;
use crate::silent_homes::Lookout;
use crate::turns::Turns;
use crate::view::{Heads, List, View, Witness};

const BYTES: &str = "application/octet-stream";
const LASTING: &str = "public, max-age=31536000, immutable";
const LACKING: Refusal = Refusal(Code::RootUnknown, "this relay does not have that yet");

pub struct Cache {
    gateways: Arc<Gateways>,
    /// Their pace comes with the heads.
    pub turns: Turns,
    /// So does the word of silent homes.
    pub lookout: Lookout,
    view: Mutex<View>,
    served: RwLock<Served>,
    generations: Generations,
    tree: OnceLock<Tree>,
    tiles: Tiles,
    /// That of the whole process.
    memory: usize,
    tile_recalls: Semaphore,
    key_recalls: Semaphore,
    /// The last thing that went wrong with each kind of fetch, so that it is logged once.
    troubles: Mutex<[String; 4]>,
}

/// Something that is too old to be kept.
pub enum Forgotten {
    Tile(TileId),
    Key(Key),
}

#[derive(Default)]
struct Served {
    deployment: Option<Bytes>,
    sealing_key: Option<Bytes>,
    ohttp_keys: Option<Bytes>,
    prices: Option<Bytes>,
    /// Each [`List`], once a gateway has answered for it. A deployment need not have either.
    lists: [Option<Option<Bytes>>; 2],
}

struct Tree {
    newest: watch::Sender<Heads>,
    /// These trail the newest until their tiles are here.
    covered: watch::Receiver<Option<Heads>>,
    tiles: Following<Heads>,
}

#[derive(Clone, Copy, PartialEq)]
enum Errand {
    Heads,
    SparesHeads,
    Documents,
    ProvingKeys,
}

impl Cache {
    pub fn start(gateways: Arc<Gateways>, memory: usize) -> Arc<Self> {
        let (view, served, tree, troubles) = Default::default();
        let generations = Generations::within(memory);
        let [tile_recalls, key_recalls] =
            [limits::RECALLED_TILES, limits::RECALLED_KEYS].map(Semaphore::new);
        let tiles = Tiles { gateways: gateways.clone(), current: Arc::default() };
        let cache = Arc::new(Self {
            gateways,
            turns: Turns::default(),
            lookout: Lookout::default(),
            view,
            served,
            generations,
            tree,
            tiles,
            memory,
            tile_recalls,
            key_recalls,
            troubles,
        });
        tokio::spawn(cache.clone().poll(Errand::Heads, limits::HEADS_GAP));
        tokio::spawn(cache.clone().poll(Errand::SparesHeads, limits::SPARE_HEADS_GAP));
        tokio::spawn(cache.clone().poll(Errand::Documents, limits::DOCUMENTS_GAP));
        let fetching = cache.clone();
        tokio::spawn(async move {
            loop {
                fetching.clone().run(Errand::ProvingKeys, 0).await;
                tokio::time::sleep(limits::HEADS_GAP).await;
            }
        });
        cache
    }

    /// The deployment, once all that wallets ask for is here.
    pub fn whole_for(&self) -> Option<DeploymentId> {
        let (served, deployment) = (self.served.read(), self.gateways.deployment()?);
        let has_documents = self.generations.is_whole(deployment)
            && served.prices.is_some()
            && served.lists.iter().all(Option::is_some);
        let is_whole = has_documents && self.tree.get().is_some_and(|it| it.tiles.is_complete());
        is_whole.then(|| deployment.id())
    }

    /// Whether some gateway has lately shown the heads and the key that are being served, or are
    /// about to be once their tiles are here.
    pub fn is_confirmed(&self) -> bool {
        self.view.lock().is_confirmed(Instant::now())
            && self.tree.get().is_some_and(|tree| !tree.tiles.is_stuck())
    }

    pub fn tree_bytes(&self) -> usize {
        self.tree.get().map_or(0, |tree| tree.tiles.bytes())
    }

    pub fn has_proving_keys(&self) -> bool {
        self.gateways.deployment().is_some_and(|it| self.generations.is_whole(it))
    }

    pub fn forgotten_at(&self, path: &str) -> Option<Forgotten> {
        if let Some(key) = api::key_at(path) {
            return self.generations.has_forgotten(key.0).then_some(Forgotten::Key(key));
        }
        let id = TileId::in_request(path.strip_prefix(api::TILES_PATH)?).ok()?;
        self.tree.get()?.tiles.has_forgotten(id).then_some(Forgotten::Tile(id))
    }

    /// Fetches and checks it for one caller.
    pub async fn recall(&self, what: Forgotten, holder: &Holder) -> Result<Page, Refusal> {
        let recalls = match what {
            Forgotten::Tile(_) => &self.tile_recalls,
            Forgotten::Key(_) => &self.key_recalls,
        };
        let _turn =
            timeout(limits::RECALL_TIME, recalls.acquire()).await.map_err(|_| Refusal::NO_TIME)?;
        match what {
            Forgotten::Tile(id) => {
                let tile = self.tree.get().ok_or(LACKING)?.tiles.recall(id, &self.tiles).await;
                Ok(Page::new(tile.map_err(|_| LACKING)?, BYTES, LASTING))
            }
            Forgotten::Key(key) => {
                let mut memory = holder.memory();
                memory
                    .grow_to(limits::GENERATION_BYTES)
                    .await
                    .then_some(())
                    .ok_or(Refusal::NO_MEMORY)?;
                let link = self.gateways.choose(Wish::default());
                let (link, deployment) = link.zip(self.gateways.deployment()).ok_or(LACKING)?;
                let key = self.generations.fetch_key(&link, deployment, key).await;
                let key = memory.holding(key.map_err(|_| LACKING)?.into());
                Ok(Page::new(Bytes::from_owner(key), BYTES, NO_STORE))
            }
        }
    }

    pub fn answer(&self, path: &str) -> Result<Page, Refusal> {
        if let Some(name) = path.strip_prefix(api::TILES_PATH) {
            let id = TileId::in_request(name)
                .map_err(|_| Refusal(Code::UnknownRoute, "that is no tile's name"))?;
            let tile = self.tree.get().and_then(|tree| tree.tiles.tile(id));
            return Ok(Page::new(tile.ok_or(LACKING)?, BYTES, LASTING));
        }
        let served = self.served.read();
        let heads = || Some(self.tree.get()?.covered.borrow().as_ref()?.bytes.clone());
        let list = |list: List| {
            served.lists[list as usize].clone().map(|it| it.ok_or(Refusal::UNKNOWN)).transpose()
        };
        let (body, kind) = match path {
            api::HEADS_PATH => (heads(), BYTES),
            api::DEPLOYMENT_PATH => (served.deployment.clone(), JSON),
            api::NOTICES_PATH => (self.generations.notices(), JSON),
            _ if let Some(key) = api::key_at(path) => (self.generations.key(key), BYTES),
            api::SEALING_KEYS_PATH => (served.sealing_key.clone(), BYTES),
            api::OHTTP_KEYS_PATH => (served.ohttp_keys.clone(), api::OHTTP_KEYS_TYPE),
            api::SIGNED_PRICES_PATH => (served.prices.clone(), BYTES),
            api::RELAYS_PATH => (list(List::Relays)?, BYTES),
            api::HOMES_PATH => (list(List::Homes)?, BYTES),
            _ => return Err(Refusal::UNKNOWN),
        };
        Ok(Page::new(body.ok_or(LACKING)?, kind, NO_STORE))
    }

    /// Each round goes to a gateway chosen anew and waits for no other, so a frozen one delays nothing.
    async fn poll(self: Arc<Self>, errand: Errand, gap: Duration) {
        for round in 0.. {
            tokio::spawn(self.clone().run(errand, round));
            tokio::time::sleep(gap).await;
        }
    }

    async fn run(self: Arc<Self>, errand: Errand, round: usize) {
        let is_spare = errand == Errand::SparesHeads;
        let link = match errand {
            Errand::Heads | Errand::SparesHeads => self.gateways.in_turn(is_spare, round),
            _ => self.gateways.choose(Wish::default()),
        };
        let Some((link, deployment)) = link.zip(self.gateways.deployment()) else { return };
        let outcome = match errand {
            Errand::Heads | Errand::SparesHeads => {
                self.fetch_heads(&link, is_spare, deployment).await
            }
            Errand::Documents => {
                let (key, relays, homes, notices) = tokio::join!(
                    self.fetch_key_and_prices(&link, deployment),
                    self.fetch_list(List::Relays, &link, deployment),
                    self.fetch_list(List::Homes, &link, deployment),
                    self.generations.fetch_notices(&link, deployment)
                );
                key.and(relays).and(homes).and(notices)
            }
            Errand::ProvingKeys => self.fetch_proving_keys(&link, deployment).await,
        };
        if let Err(cause) = outcome {
            metrics::counter!("quietmeter_relay_failed_fetches_total").increment(1);
            let (cause, last) = (format!("{cause:#}"), &mut self.troubles.lock()[errand as usize]);
            if cause != *last {
                tracing::warn!(cause, "cannot bring the cache up to date");
            }
            *last = cause;
        }
    }

    async fn fetch_heads(
        &self,
        link: &Arc<Link>,
        is_spare: bool,
        deployment: &Deployment,
    ) -> Result<()> {
        let asked = Instant::now();
        let most = ROOT_WINDOW * SignedHead::BYTES;
        let reply = link.get_with_head(api::HEADS_PATH, most, limits::FETCH_TIME);
        let (fields, bytes) = reply.await?.context("a gateway serves no heads")?;
        let witness = match fields.text(api::CURRENT_HEADER) {
            Some("1") => Witness::Current,
            _ if !is_spare => Witness::Usual,
            _ if self.gateways.has_only_spares() => Witness::StandIn,
            _ => Witness::Spare,
        };
        // Another region may have other pools.
        if !is_spare || self.gateways.has_only_spares() {
            self.turns.follow(fields.text(api::PACE_HEADER));
        }
        self.lookout.hear(fields.text(SilentHomes::HEADER), is_spare);
        let took = asked.elapsed();
        let known = self.tree.get().map(|tree| tree.newest.borrow().clone());
        let heads = match known {
            Some(known) if known.bytes == bytes => known,
            known => {
                let newest = check_heads(&bytes, known, deployment)
                    .context("a gateway's heads are refused")?;
                if !self.generations.explains(&newest) {
                    self.generations.fetch_notices(link, deployment).await?;
                    ensure!(self.generations.explains(&newest), "a gateway withholds a switch");
                }
                Heads { bytes, newest: *newest.head() }
            }
        };
        // The lock is held until they are handed on, so that two rounds cannot pass each other.
        let mut view = self.view.lock();
        let is_news = view.offer_heads(heads.newest, witness, Instant::now());
        let mark = &link.standing.is_behind;
        mark.store(view.is_behind(&heads.newest, witness, mark.load(Relaxed), asked), Relaxed);
        if view.shows_heads(&heads.newest) {
            *self.tiles.current.lock() = (Arc::downgrade(link), took);
        }
        if is_news {
            metrics::gauge!("quietmeter_relay_root_height").set(heads.newest.height as f64);
            let tree = self.tree.get_or_init(|| {
                let (newest, followed) = watch::channel(heads.clone());
                let tiles = Following::start(
                    followed,
                    |heads| heads.newest,
                    self.tiles.clone(),
                    self.memory,
                );
                Tree { newest, covered: tiles.covered(), tiles }
            });
            tree.newest.send_replace(heads);
        }
        Ok(())
    }

    async fn fetch_key_and_prices(&self, link: &Link, deployment: &Deployment) -> Result<()> {
        // Signed prices begin with their key, so the two are always in step.
        let signed = link.get(api::SIGNED_PRICES_PATH, limits::DOCUMENT_BYTES, limits::FETCH_TIME);
        let signed = signed.await?.context("a gateway serves no sealing key")?;
        let (key, _) = verify_prices(&signed, &deployment.id(), &deployment.head_key)
            .context("a gateway's key or prices are refused")?;
        let (mut view, now) = (self.view.lock(), Instant::now());
        let mut served = self.served.write();
        if view.offer_key(key.clone(), key_period(deployment), now) {
            served.sealing_key = Some(key.document().to_vec().into());
            served.ohttp_keys = Some(key.to_ohttp_keys().into());
        }
        if view.offer_prices(&key, signed.clone(), now) {
            served.prices = Some(signed);
        }
        Ok(())
    }

    async fn fetch_list(&self, list: List, link: &Link, deployment: &Deployment) -> Result<()> {
        let (path, most) = match list {
            List::Relays => (api::RELAYS_PATH, RelayList::MAX_BYTES),
            List::Homes => (api::HOMES_PATH, HomeList::MAX_BYTES),
        };
        let Some(signed) = link.get(path, most, limits::FETCH_TIME).await? else {
            self.served.write().lists[list as usize].get_or_insert(None);
            return Ok(());
        };
        let offered = Some(Some(signed.clone()));
        if self.served.read().lists[list as usize] != offered {
            let (id, key) = (&deployment.id(), &deployment.head_key);
            let number = match list {
                List::Relays => {
                    RelayList::verify(&signed, id, key)
                        .context("a gateway's list of relays is refused")?
                        .number
                }
                List::Homes => {
                    HomeList::verify(&signed, id, key)
                        .context("a gateway's list of homes is refused")?
                        .number
                }
            };
            let mut view = self.view.lock();
            if view.offer_list(list, number) {
                self.served.write().lists[list as usize] = offered;
            }
        }
        Ok(())
    }

    async fn fetch_proving_keys(&self, link: &Link, deployment: &Deployment) -> Result<()> {
        if self.served.read().deployment.is_none() {
            self.served.write().deployment = Some(serde_json::to_vec(deployment)?.into());
        }
        self.generations.fetch_keys(link, deployment).await
    }
}

/// Checks the signatures of the heads that are not among the `known` ones, and the order of all.
/// Returns the newest.
fn check_heads(bytes: &[u8], known: Option<Heads>, deployment: &Deployment) -> Result<SignedHead> {
    let (id, known) = (deployment.id(), known.map(|known| known.bytes).unwrap_or_default());
    let records: Vec<_> = bytes.chunks(SignedHead::BYTES).collect();
    let is_new = |record: &[u8]| !known.chunks(SignedHead::BYTES).any(|old| old == record);
    let mut last: Option<SignedHead> = None;
    for (at, record) in records.iter().enumerate() {
        // A new head's neighbours are read too, for its order. The last one is always needed.
        let near = &records[at.saturating_sub(1)..records.len().min(at + 2)];
        if at + 1 == records.len() || near.iter().any(|record| is_new(record)) {
            let signed = SignedHead::verify(record, &id, &deployment.head_key)?;
            let follows = last.is_none_or(|last| signed.head().may_follow(last.head()));
            ensure!(follows, "one of them cannot follow the one before");
            last = Some(signed);
        }
    }
    last.context("there are none")
}

#[derive(Clone)]
struct Tiles {
    gateways: Arc<Gateways>,
    /// The last link on which the newest heads were seen, and how long they took. Any other gateway may
    /// lack their tiles.
    current: Arc<Mutex<(Weak<Link>, Duration)>>,
}

impl Source for Tiles {
    async fn fetch(&self, id: TileId) -> Result<Bytes, String> {
        let (current, heads_took) = self.current.lock().clone();
        let current = current.upgrade().filter(|link| link.is_fit(false));
        let link = current.or_else(|| self.gateways.choose(Wish::default()));
        let link = link.ok_or("no gateway answers")?;
        let path = format!("{}{id}", api::TILES_PATH);
        let tile = link.get(&path, TileId::MAX_BYTES, limits::TILE_TIME + 2 * heads_took).await;
        tile.map_err(|cause| format!("{cause:#}"))?.ok_or(format!("a gateway has no tile {id}"))
    }
}
