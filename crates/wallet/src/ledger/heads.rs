//! Fetching signed heads, and the tiles of their trees.

use futures_util::{StreamExt, TryStreamExt, stream};
use quietmeter_credit::tree::{Frontier, TileId, Tiles, TreeError};
use quietmeter_protocol::api::{HEADS_PATH, TILES_PATH};
use quietmeter_protocol::{Deployment, Head, ROOT_WINDOW, SignedHead};

use crate::core::heads::{Fork, Window};
use crate::error::Result;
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

pub(crate) async fn tiles(
    gateways: &Gateways,
    from: &Hop,
    ids: Vec<TileId>,
) -> Result<Tiles, Miss> {
    let one = async |id: TileId| {
        let bytes = gateways.fetch(from, &format!("{TILES_PATH}{id}"), TileId::MAX_BYTES).await?;
        Ok((id, bytes.into()))
    };
    let fetches: Vec<_> = ids.into_iter().map(one).collect();
    stream::iter(fetches).buffer_unordered(limits::TILE_FETCHES).try_collect().await
}

/// The edge of the tree that `head` names.
pub(crate) async fn frontier(gateways: &Gateways, head: &Head) -> Result<Frontier> {
    let read = |gateway| async move {
        let tiles = tiles(gateways, &gateway, Frontier::tiles(head.size)).await?;
        let frontier = Frontier::from_tiles(head.size, &tiles)?;
        if frontier.root() == head.root { Ok(frontier) } else { Err(TreeError::WrongRoot.into()) }
    };
    gateways.shuffled()?.first(read).await
}
