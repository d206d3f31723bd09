//! Fetching signed heads, and the tiles of their trees.

use futures_util::{StreamExt, TryStreamExt, stream};
use quietmeter_credit::tree::{Frontier, TileId, Tiles, TreeError};
use quietmeter_protocol::api::{HEADS_PATH, TILES_PATH};
use quietmeter_protocol::{Deployment, Head, ROOT_WINDOW, SignedHead};
use quietmeter_wallet_core::error::Result;
use quietmeter_wallet_core::heads::{Fork, Window};

use crate::limits;
use crate::net::gateways::Gateways;
use crate::net::round::Miss;
use crate::net::way::Hop;

/// The heads that one gateway shows, each with the deployment's signature.
pub(crate) async fn shown_by(
    gateways: &Gateways,
    gateway: &Hop,
    deployment: &Deployment,
) -> Result<Vec<SignedHead>, Miss> {
    let id = deployment.id();
    let verify = |bytes: &[u8]| SignedHead::verify(bytes, &id, &deployment.head_key);
    let bytes = gateways.fetch(gateway, HEADS_PATH, 2 * ROOT_WINDOW * SignedHead::BYTES).await?;
    let heads: Result<Vec<_>, _> = bytes.chunks(SignedHead::BYTES).map(verify).collect();
    let heads = heads.map_err(|cause| format!("it sent a head that is refused: {cause}"))?;
    if heads.is_empty() { Err("it knows no head yet".into()) } else { Ok(heads) }
}

/// Joins two gateways' heads. So a gateway that lags holds nothing back, and one that shows this
/// wallet a root of its own is contradicted before any proof names that root.
pub(crate) async fn fetch(
    gateways: &Gateways,
    deployment: &Deployment,
) -> Result<Result<Window, Fork>> {
    let one = |gateway| async move { shown_by(gateways, &gateway, deployment).await };
    Ok(Window::new(gateways.ask(2, one).await?.concat()))
}

/// Where one try at reading the tree gets its tiles.
pub(crate) struct Shelf<'a> {
    gateways: &'a Gateways,
    hop: Hop,
    query: String,
}

impl Shelf<'_> {
    pub async fn tiles(&self, ids: Vec<TileId>) -> Result<Tiles, Miss> {
        let one = async |id: TileId| {
            let path = format!("{TILES_PATH}{id}{}", self.query);
            Ok((id, self.gateways.fetch(&self.hop, &path, TileId::MAX_BYTES).await?.into()))
        };
        let fetches: Vec<_> = ids.into_iter().map(one).collect();
        stream::iter(fetches).buffer_unordered(limits::TILE_FETCHES).try_collect().await
    }
}

/// Has `read` try one hop after another. A cache may still hold the tiles of a tree that a restore has
/// replaced. So wrong ones are asked for once more, under a name that only the root of `head` has.
pub(crate) async fn read_tree<'a, T, F: Future<Output = Result<T, Miss>>>(
    gateways: &'a Gateways,
    head: &Head,
    read: impl Fn(Shelf<'a>) -> F,
) -> Result<T> {
    let read = &read;
    let attempt = |hop: Hop| async move {
        let shelf = |query| Shelf { gateways, hop: hop.clone(), query };
        match read(shelf(String::new())).await {
            Err(wrong @ Miss::Tree(_)) => {
                read(shelf(format!("?root={}", head.root.0))).await.map_err(|_| wrong)
            }
            outcome => outcome,
        }
    };
    Ok(gateways.for_documents()?.first(attempt).await?)
}

/// The edge of the tree that `head` names.
pub(crate) async fn frontier<'a>(gateways: &'a Gateways, head: &Head) -> Result<Frontier> {
    let read = |shelf: Shelf<'a>| async move {
        let tiles = shelf.tiles(Frontier::tiles(head.size)).await?;
        let frontier = Frontier::from_tiles(head.size, &tiles)?;
        if frontier.root() == head.root { Ok(frontier) } else { Err(TreeError::WrongRoot.into()) }
    };
    read_tree(gateways, head, read).await
}
