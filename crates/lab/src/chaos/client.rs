//! Makes offers and sends them. It records each exchange, and leaves the judging to the checker.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use http::{Request, header};
use parking_lot::Mutex;
use quietmeter::operator::Operator;
use quietmeter_deploy::Bundle;
use quietmeter_meter::PriceTable;
use quietmeter_protocol::api::{
    BUILT_IN_PATH, ErrorBody, HOME_HEADER, REFUND_COMMENT, REFUNDS_PATH,
};
use quietmeter_protocol::{
    Chain, Epoch, Head, Height, Home, Money, ROOT_WINDOW, RefundTicket, SignedHead,
};
use quietmeter_simulated_backend::Behaviour;
use serde_json::{Value, json};

use super::history::{Ask, Ending, Event, Exchange, Mark, Offer, Recorder};
use super::ways::{Prepared, Way, Ways};
use crate::caller::{Reading, Reply};
use crate::{CHAT, Homes, Lane, Mint, Terms};

/// Longer than the longest call, and than most pauses, so that a woken gateway's answer is read.
pub const SILENCE: Duration = Duration::from_secs(15);

pub struct Client {
    pub history: Arc<Recorder>,
    pub operator: Operator,
    pub mint: Mint,
    pub ways: Ways,
    pub homes: Homes,
    pub base_fee: Money,
    /// Sets this run's marks apart from those of earlier runs on the same backend.
    pub prefix: String,
    prices: PriceTable,
    marks: AtomicU64,
    heads: Mutex<BTreeMap<Height, Head>>,
}

/// What a call asks of the simulated backend.
#[derive(Clone, Copy, Default)]
pub struct Wish {
    pub stream: bool,
    pub directive: &'static str,
    /// Spend the ticket on the built-in call.
    pub cancels: bool,
}

/// An offer as it goes over the wire.
pub struct Paid {
    pub offer: Offer,
    target: &'static str,
    authorization: String,
    body: Bytes,
    text: String,
}

impl Client {
    pub async fn new(
        operator: Operator,
        history: Arc<Recorder>,
        distance: Duration,
    ) -> Result<Self> {
        let ways = Ways::open(&operator.cluster, distance).await?;
        let mint = Mint::open(&operator.cluster)?;
        let prices =
            Bundle::open(&operator.cluster.bundle_path(&ways.gateways[0].name))?.prices()?;
        let window =
            operator.ledger.watch_heads(&operator.cluster.deployment).await.borrow().clone();
        let head = *window.newest();
        mint.learn(window.notices())?;
        Ok(Self {
            base_fee: prices.quote("POST", BUILT_IN_PATH, b"")?.price,
            prefix: format!("c{:08x}x", rand::random::<u32>()),
            marks: AtomicU64::new(0),
            heads: Mutex::new([(head.height, head)].into()),
            homes: Homes::follow(&operator).await,
            history,
            operator,
            mint,
            ways,
            prices,
        })
    }

    /// As a wallet does, it uses no head before it knows the switch to that head's generation.
    pub async fn learn(&self, signed: &SignedHead) -> Result<()> {
        let (head, known) = (*signed.head(), self.mint.schedule());
        if known.of(head.epoch) < signed.generation() {
            let chain = self.operator.ledger.offer_notices(&Chain::default()).await?;
            let notices = chain.verify(&self.operator.cluster.deployment)?;
            tokio::task::block_in_place(|| self.mint.learn(&notices))?;
            let schedule = notices.schedule();
            let news =
                (known.newest() + 1..).map_while(|generation| schedule.first_epoch(generation));
            news.for_each(|epoch| self.history.record(Event::Switch(epoch)));
            ensure!(schedule.of(head.epoch) == signed.generation(), "the ledger lacks a switch");
        }
        let mut heads = self.heads.lock();
        let known = heads.entry(head.height).or_insert(head);
        known.epoch = known.epoch.max(head.epoch);
        if heads.len() > ROOT_WINDOW {
            heads.pop_first();
        }
        Ok(())
    }

    /// Mostly an open one, whichever gateway the spend then goes to.
    pub fn some_home(&self) -> Home {
        if rand::random_ratio(1, 8) { Home::NONE } else { self.homes.any(None) }
    }

    /// It never returns.
    pub async fn record_closings(self: Arc<Self>) {
        let mut open = self.homes.open(None);
        loop {
            tokio::time::sleep(Duration::from_millis(100)).await;
            let before = std::mem::replace(&mut open, self.homes.open(None));
            for home in before.into_iter().filter(|home| !open.contains(home)) {
                self.history.record(Event::Closed { at: self.history.now(), home: home.into() });
            }
        }
    }

    pub fn newest(&self) -> Head {
        *self.heads.lock().values().next_back().expect("a client starts with a head")
    }

    /// Mostly the newest root, and otherwise one from the far edge of the window.
    fn some_head(&self) -> Head {
        let newest = self.newest();
        let old = self.heads.lock().values().nth(rand::random_range(0..20)).copied();
        let old = old.filter(|_| rand::random_ratio(1, 4));
        Head { epoch: newest.epoch, ..old.unwrap_or(newest) }
    }

    /// Proves the lane's ticket, or returns `None` if it has outlived its lifetime.
    ///
    /// A forged proof can show any floor, so this keeps to C5 as the circuit would: the floor is never
    /// above the ticket's first use, and is of that use's generation. Where that takes an old floor or an
    /// ended generation, the call is the built-in one.
    pub fn offer(&self, lane: &mut Lane, wish: Wish) -> Result<Option<Paid>> {
        let head = self.some_head();
        let Some((floor, rank, last_epoch)) = self.floor_for(lane, &head) else { return Ok(None) };
        let (mark, for_backend) = (
            self.marks.fetch_add(1, Ordering::Relaxed),
            rank == 0 && last_epoch.is_none() && !wish.cancels,
        );
        let (target, body, text, price) = match for_backend {
            true => self.chat(mark, wish)?,
            false => (BUILT_IN_PATH, Bytes::new(), String::new(), self.base_fee),
        };
        let terms = Terms { head, reserve: "0.01".parse()?, split: false };
        let spend = lane.spend_from(&self.mint, (terms, floor), target, &body);
        let (claim, authorization) = (spend.claim, spend.to_authorization());
        let (height, price) = (head.height, price.nanos());
        let asks_to_fail = wish.directive.starts_with("fail");
        let home = spend.home().into();
        let offer =
            Offer { mark, claim, height, price, for_backend, asks_to_fail, last_epoch, home };
        self.history.record(Event::Offer(offer));
        Ok(Some(Paid { offer, target, authorization, body, text }))
    }

    /// The highest floor that a real proof of the lane's ticket could show, how many higher ones are on
    /// offer, and the last epoch of its generation if that has ended.
    pub fn floor_for(&self, lane: &Lane, head: &Head) -> Option<(Epoch, usize, Option<Epoch>)> {
        let first_use = lane.offered().map_or(head.epoch, |(first, _)| first);
        let schedule = self.mint.schedule();
        let (deployment, generation) = (&self.operator.cluster.deployment, schedule.of(first_use));
        let last_epoch = schedule.last_epoch(generation).filter(|last| *last < head.epoch);
        let mut floors = schedule.floors(deployment, generation, head.epoch).enumerate();
        let (rank, floor) = floors.find(|(_, floor)| *floor <= first_use)?;
        Some((floor, rank, last_epoch))
    }

    fn chat(&self, mark: Mark, wish: Wish) -> Result<(&'static str, Bytes, String, Money)> {
        let tokens = rand::random_range(10..=20);
        let prompt = format!("[sim mark={}{mark} tokens={tokens} {}]", self.prefix, wish.directive);
        let messages = [json!({ "role": "user", "content": prompt })];
        let body = json!({ "model": "sim", "stream": wish.stream, "max_tokens": 50, "messages": messages });
        let body = Bytes::from(body.to_string());
        let expected = quietmeter_simulated_backend::expected(CHAT, &body, &Behaviour::default());
        let expected = expected.map_err(|cause| anyhow!(cause))?;
        let price = self.prices.quote("POST", CHAT, &body)?.tariff.for_usage(expected.usage);
        Ok((CHAT, body, expected.text, price))
    }

    pub async fn pay(&self, way: Way, paid: &Paid, reading: Reading) -> Exchange {
        let request = Request::post(paid.target)
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::AUTHORIZATION, &paid.authorization)
            .header(header::TE, if rand::random() { "trailers" } else { "identity" })
            .body(paid.body.clone());
        let sector = paid.offer.claim.nullifier.sector();
        let request = self.ways.prepare(way, request.expect("a valid request"), sector);
        let text = paid.offer.for_backend.then_some(&*paid.text);
        self.exchange(way, Ask::Pay(paid.offer.mark), request, text, reading).await
    }

    /// Pays by any way, and reads all of the reply.
    pub async fn pay_anywhere(&self, paid: &Paid) -> Exchange {
        self.pay(self.ways.any(), paid, Reading::Promptly).await
    }

    pub async fn look_up(&self, lane: &Lane) -> Exchange {
        let (nullifier, (first, last)) =
            (lane.nullifier(), lane.offered().expect("it was offered"));
        let target = format!("{REFUNDS_PATH}{}?epoch={last}&from={first}", nullifier.0);
        let request = Request::get(target).header(HOME_HEADER, u64::from(lane.home()));
        let request = request.body(Bytes::new()).expect("a valid request");
        let way = self.ways.any();
        let request = self.ways.prepare(way, request, nullifier.sector());
        self.exchange(way, Ask::LookUp(nullifier), request, None, Reading::Promptly).await
    }

    async fn exchange(
        &self,
        way: Way,
        ask: Ask,
        request: Prepared,
        text: Option<&str>,
        reading: Reading,
    ) -> Exchange {
        let key = request.sealed.as_ref().map(|sealed| sealed.key);
        let (from, mut reply) = (self.history.now(), None);
        let sent =
            tokio::time::timeout(SILENCE, self.ways.send(request, reading, &mut reply)).await;
        let span = self.history.since(from);
        // A reply may be cut short anywhere, but nothing here alters one.
        let is_spoilt = |error: &anyhow::Error| {
            error.downcast_ref().is_some_and(|it| !matches!(it, quietmeter_seal::Error::Truncated))
        };
        let interpreted = match (sent, reply) {
            (Ok(Err(error)), _) if is_spoilt(&error) => Err(error),
            (_, Some(reply)) => self.interpret(&reply, text),
            (_, None) => Ok((Ending::Lost, None)),
        };
        let garbled = |cause: anyhow::Error| (Ending::Garbled(format!("{cause:#}")), None);
        let (answer, ticket) = interpreted.unwrap_or_else(garbled);
        let gateway = self.ways.first_hop(way).name.to_string();
        let exchange = Exchange { span, gateway, key, ask, answer, ticket };
        self.history.record(Event::Exchange(exchange.clone()));
        exchange
    }

    fn interpret(
        &self,
        reply: &Reply,
        text: Option<&str>,
    ) -> Result<(Ending, Option<RefundTicket>)> {
        if reply.is_outer {
            let code =
                serde_json::from_slice::<ErrorBody>(&reply.body).ok().map(|it| it.error.code);
            return Ok((Ending::Outer(code), None));
        }
        let body = String::from_utf8_lossy(&reply.body);
        let mut lines = body.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n'));
        let comment = lines.find_map(|line| line.strip_prefix(REFUND_COMMENT));
        let ticket = reply.ticket.as_ref().map(|value| value.to_str()).transpose()?;
        let ticket = ticket.or(comment).map(str::parse).transpose()?;
        ticket.as_ref().map(|ticket| self.mint.check(ticket)).transpose()?;
        let answer = match (reply.status.is_success(), reply.is_whole) {
            (false, false) => Ending::Lost,
            (false, true) => {
                let refusal = serde_json::from_str::<ErrorBody>(&body);
                Ending::Refused(refusal.with_context(|| format!("no refusal: {body}"))?.error.code)
            }
            (true, false) => Ending::Part,
            (true, true) => text.map_or(Ok(Ending::Whole), |text| compare(&body, text))?,
        };
        Ok((answer, ticket))
    }
}

fn compare(body: &str, expected: &str) -> Result<Ending> {
    let is_stream = !body.starts_with('{');
    let events = body.lines().filter_map(|line| line.strip_prefix("data: "));
    let documents: Vec<_> = if is_stream { events.collect() } else { vec![body] };
    let mut text = String::new();
    for document in documents.into_iter().filter(|document| *document != "[DONE]") {
        let document: Value = serde_json::from_str(document)?;
        if document["error"].is_object() {
            ensure!(expected.starts_with(&text), "the text is not the backend's");
            return Ok(Ending::Part);
        }
        let part = &document["choices"][0][if is_stream { "delta" } else { "message" }];
        text.push_str(part["content"].as_str().unwrap_or_default());
    }
    ensure!(text == expected, "the text is not the backend's");
    Ok(Ending::Whole)
}
