//! The routes that need no payment: the deployment, its keys and prices, heads, tiles and refunds.

use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use quietmeter_credit::tree::TileId;
use quietmeter_ledger_client::{HELD_HEADS_PATH, LedgerClient, Window};
use quietmeter_meter::PriceTable;
use quietmeter_mirror::Following;
use quietmeter_protocol::api::{self, Code};
use quietmeter_protocol::{
    Counterfoil, Deployment, Epoch, Generation, Home, Notices, Nullifier, RefundReply, SignedHead,
    SilentHomes, Statement,
};
use quietmeter_seal::OpeningKey;
use tokio::sync::watch;

use crate::call::Unfit;
use crate::current::Current;
use crate::exchange::{Caller, JSON, NO_STORE, Refusal, ReplyHead, ticketed};
use crate::http::{Header, RequestHead, header};
use crate::load::holder::Holder;
use crate::load::quota::Quota;
use crate::load::source::Source;
use crate::welcome::Welcome;
use crate::{Gateway, limits};

const BYTES: Header = header("content-type", "application/octet-stream");
const FRESH_JSON: &[Header] = &[JSON, NO_STORE];
const FRESH_BYTES: &[Header] = &[BYTES, NO_STORE];
const CURRENT_BYTES: &[Header] = &[BYTES, NO_STORE, header(api::CURRENT_HEADER, "1")];
const OHTTP_KEYS: &[Header] = &[header("content-type", api::OHTTP_KEYS_TYPE), NO_STORE];
const LASTING_BYTES: &[Header] =
    &[BYTES, header("cache-control", "public, max-age=31536000, immutable")];
/// A caller is better off trying another gateway than waiting longer for a tile.
const LEDGER_PATIENCE: Duration = Duration::from_secs(3);

/// Every long reply here is shared among its callers or counted, so one who reads slowly hides nothing.
pub struct Public {
    deployment: Bytes,
    ledger: Ledger,
    mirror: Following<Arc<Window>>,
    /// The newest heads whose tiles are held.
    pub shown: watch::Receiver<Option<Arc<Window>>>,
    pub current: Current,
    tile_fetches: Quota,
    heads: Kept<Window>,
    held_heads: Kept<Window>,
    notices: Kept<Notices>,
    prices: Kept<PriceTable>,
    /// With the list of relays that it was made from.
    welcome: Mutex<Option<(Option<Bytes>, Arc<Welcome>)>>,
    /// With the key that signed them, which this must not keep from being erased.
    signed_prices: Mutex<Option<(Weak<OpeningKey>, Bytes, Bytes)>>,
}

/// A reply that is made once for each value of a `T`.
struct Kept<T>(Mutex<Option<(Arc<T>, Bytes)>>);

impl<T> Kept<T> {
    fn of(&self, value: &Arc<T>, make: impl FnOnce(&T) -> Bytes) -> Bytes {
        let mut kept = self.0.lock();
        kept.take_if(|(old, _)| !Arc::ptr_eq(old, value));
        kept.get_or_insert_with(|| (value.clone(), make(value))).1.clone()
    }
}

#[derive(Clone)]
struct Ledger(LedgerClient);

impl quietmeter_mirror::Source for Ledger {
    async fn fetch(&self, id: TileId) -> Result<Bytes, String> {
        let tile = self.0.tile(&id.to_string()).await.map_err(|error| error.to_string())?;
        tile.ok_or_else(|| "the ledger has no such tile".into())
    }
}

impl Public {
    /// Returns once it holds the newest tiles. The older ones follow.
    pub async fn start(
        deployment: &Deployment,
        ledger: LedgerClient,
        window: watch::Receiver<Arc<Window>>,
        memory: usize,
    ) -> anyhow::Result<Self> {
        let ledger = Ledger(ledger.with_patience(LEDGER_PATIENCE));
        let mirror = Following::start(window, |window| *window.newest(), ledger.clone(), memory);
        let mut shown = mirror.covered();
        shown.wait_for(Option::is_some).await?;
        Ok(Self {
            deployment: serde_json::to_vec(deployment)?.into(),
            ledger,
            mirror,
            shown,
            current: Current::new(),
            tile_fetches: Quota::new(limits::UNPAID_IN_FLIGHT),
            heads: Kept(None.into()),
            held_heads: Kept(None.into()),
            notices: Kept(None.into()),
            prices: Kept(None.into()),
            welcome: None.into(),
            signed_prices: None.into(),
        })
    }

    pub fn welcome(&self, gateway: &Gateway) -> Arc<Welcome> {
        let (mut kept, list) = (self.welcome.lock(), gateway.relays.borrow().clone());
        let place = |list: &Option<Bytes>| list.as_ref().map(|it| it.as_ptr());
        kept.take_if(|(of, _)| place(of) != place(&list));
        let make = || (list.clone(), Welcome::new(&gateway.deployment, list.as_deref()).into());
        kept.get_or_insert_with(make).1.clone()
    }

    pub fn tree_bytes(&self) -> usize {
        self.mirror.bytes()
    }

    pub async fn answer(
        &self,
        gateway: &Gateway,
        request: &RequestHead,
        caller: &mut impl Caller,
    ) -> Result<(), Refusal> {
        let unknown = || {
            Refusal::new(
                Code::UnknownRoute,
                "a gateway has no such route of its own. Does the wallet need an upgrade?",
            )
        };
        let published = |it: &PriceTable| gateway.pools.scarcity().add_to(it.to_json()).into();
        let prices = || self.prices.of(&gateway.prices.borrow(), published);
        let with_paces;
        let (source, mut ticket) = (caller.holder().source().clone(), None);
        let (headers, body) = match request.target.as_str() {
            _ if !matches!(&*request.method, "GET" | "HEAD") => return Err(unknown()),
            api::DEPLOYMENT_PATH => (FRESH_JSON, self.deployment.clone()),
            // From the newest window, so they explain whatever heads are shown.
            api::NOTICES_PATH => (
                FRESH_JSON,
                self.notices.of(gateway.window.borrow().notices(), |it| it.to_bytes().into()),
            ),
            target if let Some(key) = api::key_at(target) => {
                (FRESH_BYTES, Box::pin(proving_key(gateway, key, caller)).await?)
            }
            api::PRICES_PATH => (FRESH_JSON, prices()),
            api::CAUGHT_UP_PATH => {
                source.unjudged.catch_up().await;
                (FRESH_BYTES, Bytes::new())
            }
            api::RELAYS_PATH => {
                (FRESH_BYTES, gateway.relays.borrow().clone().ok_or_else(Refusal::no_list)?)
            }
            api::HOMES_PATH => {
                (FRESH_BYTES, gateway.homes.borrow().document.clone().ok_or_else(Refusal::no_list)?)
            }
            api::SIGNED_PRICES_PATH => {
                (FRESH_BYTES, self.signed(gateway.keys.current()?, prices()))
            }
            api::SEALING_KEYS_PATH => {
                (FRESH_BYTES, gateway.keys.current()?.public().document().to_vec().into())
            }
            api::OHTTP_KEYS_PATH => {
                (OHTTP_KEYS, gateway.keys.current()?.public().to_ohttp_keys().into())
            }
            api::HEADS_PATH => {
                let window = self.shown.borrow().clone().expect("it was there at the start");
                let headers = if self.current.holds() { CURRENT_BYTES } else { FRESH_BYTES };
                let silent = gateway.silent_homes.borrow().word();
                let silent = silent.map(|it| (SilentHomes::HEADER.into(), it.into_bytes().into()));
                let news = gateway.turns.paces().into_iter().chain(silent);
                with_paces = Vec::from_iter(headers.iter().cloned().chain(news));
                (&*with_paces, self.heads.of(&window, end_to_end))
            }
            HELD_HEADS_PATH => {
                (FRESH_BYTES, self.held_heads.of(&gateway.window.borrow(), end_to_end))
            }
            target if let Some(name) = target.strip_prefix(api::TILES_PATH) => {
                (LASTING_BYTES, self.tile(name, gateway, &source).await?)
            }
            target => {
                let question = target.strip_prefix(api::REFUNDS_PATH).ok_or_else(unknown)?;
                let found = look_up(gateway, question, request.home, caller.holder()).await?;
                let body;
                (body, ticket) = ticketed(&found, Some(found.refund_ticket.clone()));
                (FRESH_JSON, body.into())
            }
        };
        caller.reply(ReplyHead { status: 200, headers, ticket }, &body).await;
        Ok(())
    }

    fn signed(&self, key: Arc<OpeningKey>, prices: Bytes) -> Bytes {
        let mut kept = self.signed_prices.lock();
        kept.take_if(|(by, of, _)| {
            by.as_ptr() != Arc::as_ptr(&key) || of.as_ptr() != prices.as_ptr()
        });
        let sign = || (Arc::downgrade(&key), prices.clone(), key.sign_prices(&prices).into());
        kept.get_or_insert_with(sign).2.clone()
    }

    /// Only a tile that the mirror has yet to fetch, or has no room for, comes from the ledger.
    async fn tile(&self, name: &str, gateway: &Gateway, source: &Source) -> Result<Bytes, Refusal> {
        let id = TileId::in_request(name)
            .map_err(|_| Refusal::new(Code::UnknownRoute, "that is not a tile's name"))?;
        if let Some(tile) = self.mirror.tile(id) {
            return Ok(tile);
        }
        if id.min_size() > gateway.window.borrow().newest().size {
            let unseen = "this gateway has seen no root with that tile yet";
            return Err(Refusal::new(Code::RootUnknown, unseen));
        }
        let _room = self
            .tile_fetches
            .one(&source.look_ups)
            .ok_or_else(|| Refusal::overloaded("room for look-ups"))?;
        quietmeter_mirror::Source::fetch(&self.ledger, id).await.map_err(|_| {
            Refusal::new(Code::RootUnknown, "this gateway cannot reach the ledger for that tile")
        })
    }
}

async fn look_up(
    gateway: &Gateway,
    question: &str,
    home: Option<Home>,
    holder: &Holder,
) -> Result<RefundReply, Refusal> {
    let invalid = || {
        let form = "ask for <nullifier in hex>?epoch=<last>, and perhaps &from=<first>, &generation=<number> and last &counterfoil=<text>";
        Refusal::new(Code::InvalidRequest, form)
    };
    let (question, counterfoil) = question
        .split_once("&counterfoil=")
        .map_or((question, None), |(rest, it)| (rest, Some(it)));
    let (nullifier, epochs, generation) = parse_look_up(question).ok_or_else(invalid)?;
    if let Some(text) = counterfoil {
        let counterfoil =
            text.parse().ok().filter(|it: &Counterfoil| it.payout().nullifier == nullifier);
        return gateway
            .refunds
            .find_by(&counterfoil.ok_or_else(invalid)?, generation, holder)
            .await;
    }
    gateway.refunds.look_up(generation, (nullifier, home), epochs, holder).await
}

/// That of an old generation is read for each caller, and counted against it.
async fn proving_key(
    gateway: &Gateway,
    (generation, statement): (Generation, Statement),
    caller: &mut impl Caller,
) -> Result<Bytes, Refusal> {
    let (given, holder) = (gateway.generations.borrow().clone(), caller.holder().clone());
    if let Some(key) = given.proving_keys.get(&(generation, statement)) {
        return Ok(key.clone());
    }
    let unseen = || Unfit::Unseen("keys of that generation");
    given.notices.setup(&gateway.deployment, generation, statement).ok_or_else(unseen)?;
    let mut memory = holder.memory();
    if !memory.grow_to(limits::PROVING_KEY_BYTES).await {
        return Err(Refusal::overloaded("memory"));
    }
    let read = move || (given.read_key)(generation, statement).map(|key| memory.holding(key));
    let key = gateway.heavy.run_unpaid(&holder, caller.hung_up(), read).await?;
    let key = key.inspect_err(|error| tracing::error!("cannot serve a proving key: {error:#}"));
    Ok(Bytes::from_owner(key.map_err(|_| unseen())?))
}

fn end_to_end(window: &Window) -> Bytes {
    window.heads().iter().flat_map(SignedHead::to_bytes).collect()
}

fn parse_look_up(question: &str) -> Option<(Nullifier, RangeInclusive<Epoch>, Option<Generation>)> {
    let (nullifier, query) = question.split_once('?')?;
    let (mut first, mut last, mut generation) = (None, None, None);
    for pair in query.split('&') {
        let (slot, number) = match pair.split_once('=')? {
            ("epoch", epoch) => (&mut last, epoch),
            ("from", epoch) => (&mut first, epoch),
            ("generation", number) => (&mut generation, number),
            _ => return None,
        };
        if slot.replace(number.parse().ok()?).is_some() {
            return None;
        }
    }
    let epochs = first.or(last)?..=last?;
    (!epochs.is_empty()).then_some((Nullifier(nullifier.parse().ok()?), epochs, generation))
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
            prop_assert_eq!(parsed, (first <= last).then_some((nullifier, first..=last, None)));
        }

        #[test]
        fn no_question_gives_an_empty_range(question in "0{64}\\?((epoch|from|é)=-?[0-9]{0,11}&?){0,3}") {
            prop_assert!(parse_look_up(&question).is_none_or(|(_, epochs, _)| !epochs.is_empty()));
        }
    }
}
