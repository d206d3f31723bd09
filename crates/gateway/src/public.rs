//! The routes that need no payment: the deployment, its keys and prices, heads, tiles and refunds.

use std::collections::{HashMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use parking_lot::Mutex;
use quietmeter_credit::tree::TileId;
use quietmeter_ledger_client::LedgerClient;
use quietmeter_protocol::api::{self, Code};
use quietmeter_protocol::{Deployment, Epoch, Nullifier, SignedHead};
use sha2::{Digest, Sha256};

use crate::front::{Caller, ReplyHead};
use crate::http::{Header, RequestHead, header};
use crate::load::quota::Quota;
use crate::refusal::{JSON, NO_STORE, Refusal};
use crate::{Gateway, limits};

const BYTES: Header = header("content-type", "application/octet-stream");
const FRESH_JSON: &[Header] = &[JSON, NO_STORE];
const FRESH_BYTES: &[Header] = &[BYTES, NO_STORE];
const OHTTP_KEYS: &[Header] = &[header("content-type", api::OHTTP_KEYS_TYPE), NO_STORE];
const LASTING_BYTES: &[Header] =
    &[BYTES, header("cache-control", "public, max-age=31536000, immutable")];
/// A caller is better off trying another gateway than waiting longer for a tile.
const LEDGER_PATIENCE: Duration = Duration::from_secs(3);

pub struct Public {
    deployment: Bytes,
    proving_key: Bytes,
    ledger: LedgerClient,
    tiles: Mutex<TileCache>,
    tile_fetches: Quota,
}

/// Forgets the oldest tile first. Nearly all requests are for the newest few.
#[derive(Default)]
struct TileCache {
    tiles: HashMap<TileId, Bytes>,
    oldest_first: VecDeque<TileId>,
}

impl Public {
    pub fn new(
        deployment: &Deployment,
        proving_key: Bytes,
        ledger: LedgerClient,
    ) -> anyhow::Result<Self> {
        ensure!(
            Sha256::digest(&proving_key)[..] == deployment.proving_key_sha256,
            "the proving key is not the one that the deployment names"
        );
        Ok(Self {
            deployment: serde_json::to_vec(deployment)?.into(),
            proving_key,
            ledger: ledger.with_patience(LEDGER_PATIENCE),
            tiles: Mutex::default(),
            tile_fetches: Quota::new(limits::UNPAID_IN_FLIGHT),
        })
    }

    pub async fn answer(
        &self,
        gateway: &Gateway,
        request: &RequestHead,
        caller: &mut impl Caller,
    ) -> Result<(), Refusal> {
        let unknown = || Refusal::new(Code::UnknownRoute, "a gateway has no such route of its own");
        let mut ticket = None;
        let (headers, body) = match request.target.as_str() {
            _ if request.method != "GET" => return Err(unknown()),
            api::DEPLOYMENT_PATH => (FRESH_JSON, self.deployment.clone()),
            api::PROVING_KEY_PATH => (FRESH_BYTES, self.proving_key.clone()),
            api::PRICES_PATH => (FRESH_JSON, gateway.prices.borrow().to_json().into()),
            api::PRICES_V2_PATH => (FRESH_JSON, gateway.prices.borrow().to_json_v2().into()),
            api::RELAYS_PATH => (FRESH_BYTES, gateway.relays.borrow().clone().ok_or_else(unknown)?),
            api::SIGNED_PRICES_PATH => {
                let prices = gateway.prices.borrow().to_json_v2();
                (FRESH_BYTES, gateway.keys.current()?.sign_prices(prices.as_ref()).into())
            }
            api::SEALING_KEYS_PATH => {
                (FRESH_BYTES, gateway.keys.current()?.public().document().to_vec().into())
            }
            api::OHTTP_KEYS_PATH => {
                (OHTTP_KEYS, gateway.keys.current()?.public().to_ohttp_keys().into())
            }
            api::HEADS_PATH => {
                let window = gateway.window.borrow();
                (FRESH_BYTES, window.heads().iter().flat_map(SignedHead::to_bytes).collect())
            }
            target if let Some(name) = target.strip_prefix(api::TILES_PATH) => {
                let size = gateway.window.borrow().newest().size;
                (LASTING_BYTES, self.tile(name, size).await?)
            }
            target => {
                let question = target.strip_prefix(api::REFUNDS_PATH).ok_or_else(unknown)?;
                let (nullifier, epochs) = parse_look_up(question).ok_or_else(|| {
                    let form = "ask for <nullifier in hex>?epoch=<last>, and perhaps &from=<first>";
                    Refusal::new(Code::InvalidRequest, form)
                })?;
                let not_spent =
                    || Refusal::new(Code::NotSpent, "no such spend is filed in those epochs");
                ticket =
                    Some(gateway.refunds.find(nullifier, epochs).await?.ok_or_else(not_spent)?);
                (FRESH_JSON, serde_json::json!({"refund_ticket": ticket}).to_string().into())
            }
        };
        caller.reply(ReplyHead { status: 200, headers, ticket }, &body).await;
        Ok(())
    }

    async fn tile(&self, name: &str, tree_size: u64) -> Result<Bytes, Refusal> {
        let id: TileId = name
            .parse()
            .map_err(|_| Refusal::new(Code::UnknownRoute, "that is not a tile's name"))?;
        if let Some(tile) = self.tiles.lock().tiles.get(&id) {
            return Ok(tile.clone());
        }
        let unseen =
            || Refusal::new(Code::RootUnknown, "this gateway has seen no root with that tile yet");
        if id.min_size() > tree_size {
            return Err(unseen());
        }
        let _room = self.tile_fetches.one().ok_or_else(Refusal::overloaded)?;
        let tile = self.ledger.tile(&id.to_string()).await.map_err(|_| {
            Refusal::new(Code::RootUnknown, "this gateway cannot reach the ledger for that tile")
        })?;
        let tile = tile.ok_or_else(unseen)?;
        self.tiles.lock().insert(id, tile.clone());
        Ok(tile)
    }
}

impl TileCache {
    fn insert(&mut self, id: TileId, tile: Bytes) {
        if self.tiles.insert(id, tile).is_none() {
            self.oldest_first.push_back(id);
        }
        if self.oldest_first.len() > limits::CACHED_TILES {
            self.oldest_first.pop_front().and_then(|oldest| self.tiles.remove(&oldest));
        }
    }
}

fn parse_look_up(question: &str) -> Option<(Nullifier, RangeInclusive<Epoch>)> {
    let (nullifier, query) = question.split_once('?')?;
    let (mut first, mut last) = (None, None);
    for pair in query.split('&') {
        let (slot, epoch) = match pair.split_once('=')? {
            ("epoch", epoch) => (&mut last, epoch),
            ("from", epoch) => (&mut first, epoch),
            _ => return None,
        };
        if slot.replace(epoch.parse().ok()?).is_some() {
            return None;
        }
    }
    let epochs = first.or(last)?..=last?;
    (!epochs.is_empty()).then_some((Nullifier(nullifier.parse().ok()?), epochs))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use quietmeter_protocol::Element;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_look_up_names_its_epochs_in_order(number: u64, first in 0..9u32, last in 0..9u32) {
            let nullifier = Nullifier(Element::from(number));
            let parsed = parse_look_up(&format!("{}?epoch={last}&from={first}", nullifier.0));
            prop_assert_eq!(parsed, (first <= last).then_some((nullifier, first..=last)));
        }

        #[test]
        fn no_question_gives_an_empty_range(question in "0{64}\\?((epoch|from|é)=-?[0-9]{0,11}&?){0,3}") {
            prop_assert!(parse_look_up(&question).is_none_or(|(_, epochs)| !epochs.is_empty()));
        }
    }
}
