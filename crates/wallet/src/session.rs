//! A session on a provider's WebSocket, paid for by instalments. `docs/spec/calls.md` has the rules.
//!
//! Its opening and each instalment are ordinary calls, so caps, consent to prices and recovery apply to them.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderMap, HeaderName, HeaderValue, Method};
use parking_lot::Mutex;
use quietmeter_client::pursuit::Debt;
use quietmeter_confine::confined_task;
use quietmeter_meter::events::{Event, Splitter};
use quietmeter_meter::limits::{EVENT_BYTES, OPEN_INSTALMENTS, TOP_UP_TIME};
use quietmeter_meter::socket::{
    BETA, BETA_CARRIER, FINISH, OPEN_PREFIX, PAY_PREFIX, SEND_BYTES, SEND_PATH,
};
use quietmeter_protocol::FORWARDED_HEADERS;
use quietmeter_wallet_core::error::{Error, Result};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::pay::free;
use crate::platform::{Instant, sleep, sleep_until};
use crate::{Answer, Request, Wallet};

/// The least time between two requests that carry an app's messages.
const SEND_PERIOD: Duration = Duration::from_millis(50);
/// Messages that wait in either direction before their sender is held up.
const WAITING: usize = 64;
/// The WebSocket's code for an end that is a failure.
const FAILED: u16 = 1011;
/// And for one for want of an instalment, as a gateway writes it.
const UNPAID: &str = "1008";

/// What a session brings.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Heard {
    /// A message of the server's.
    Message(Bytes),
    /// Its end, with a WebSocket's code and a reason. Nothing follows.
    Closed(u16, String),
}

/// Dropping its `receiver` stops it at once, and dropping its `sender` does once what that was given has been sent.
/// What was running is then cancelled, and its instalments are settled in the background.
pub struct Session {
    /// Takes the app's messages, each of which is JSON.
    pub sender: mpsc::Sender<Bytes>,
    pub receiver: mpsc::Receiver<Heard>,
}

impl Session {
    /// A message after which it begins no more work, and closes once it has brought all that is under way.
    pub const FINISH: Bytes = Bytes::from_static(FINISH);
}

impl Wallet {
    /// Opens a session at `target`, which is a path with its query. `opening` is the call that begins
    /// a subscription, and empty for the Realtime API.
    pub async fn open_session(&self, target: &str, opening: Bytes) -> Result<Session> {
        self.open_by(target, Request::post(&format!("{OPEN_PREFIX}{target}"), opening)?).await
    }

    /// The same for the beta of the Realtime API, which an app asks for with `OpenAI-Beta: realtime=v1`.
    pub async fn open_beta_session(&self, target: &str) -> Result<Session> {
        let carrier = HeaderName::from_static(FORWARDED_HEADERS[BETA_CARRIER]);
        let headers = HeaderMap::from_iter([(carrier, HeaderValue::from_static(BETA))]);
        let opening = format!("{OPEN_PREFIX}{target}");
        self.open_by(target, Request::new(Method::POST, &opening, &headers, Bytes::new())?).await
    }

    async fn open_by(&self, target: &str, opening: Request) -> Result<Session> {
        let instalment = format!("{PAY_PREFIX}{target}");
        // So that nothing is opened which the wallet's cap would not let it use.
        let price = self.quote(&Request::post(&instalment, "")?).await?.price;
        if let Some(cap) = self.home.options.max_call.filter(|cap| price > *cap) {
            return Err(Error::CallCap { price, cap, is_mostly_output: false });
        }
        let mut answer = self.call(&opening).await?;
        if !answer.status.is_success() {
            let said: serde_json::Value =
                serde_json::from_slice(&answer.bytes().await?).unwrap_or_default();
            let cause = said["error"]["message"].as_str().unwrap_or("the session was not opened");
            return Err(Error::Unreachable(cause.into()));
        }
        let mut events = Events { answer, splitter: Splitter::default(), whole: VecDeque::new() };
        let (name, address) = events.next().await?;
        if name != b"open" {
            return Err(Error::Interrupted("the session has no address".into()));
        }
        let ((sender, to_send), (heard, receiver)) =
            (mpsc::channel(WAITING), mpsc::channel(WAITING));
        let (wallet, request) = (self.clone(), Request::post(&instalment, address.clone())?);
        tokio::spawn(async move {
            let stuck = Stuck::default();
            let mut payer = Payer {
                wallet: &wallet,
                request,
                open: JoinSet::new(),
                failure: None,
                newest: None,
                tally: Arc::new(Tally { debt: events.answer.debt(), ..Tally::default() }.into()),
            };
            let run = async {
                tokio::select! {
                    end = payer.follow(&mut events, &heard, &stuck) => end,
                    never = excuse(&wallet, &address, &heard) => match never {},
                    end = carry(&wallet, &address, to_send, &stuck) => end.map(|()| None),
                    () = heard.closed() => Ok(None),
                }
            };
            let bug = || Err(Error::Interrupted("the session has met a bug".into()));
            let end = confined_task(run).await.unwrap_or_else(bug);
            drop(events);
            let failed = |cause| Some(Heard::Closed(FAILED, wallet.explain(&cause)));
            if let Some(end) = end.unwrap_or_else(failed) {
                _ = heard.send(end).await;
            }
            drop(heard);
            payer.open.join_all().await;
        });
        Ok(Session { sender, receiver })
    }
}

/// Why the app's messages have not left for long. That alone ends no session, since what is running will be charged.
type Stuck = Mutex<Option<Error>>;

/// The reply to a session's opening. Dropping it stops the session.
struct Events {
    answer: Answer,
    splitter: Splitter,
    whole: VecDeque<(Vec<u8>, Bytes)>,
}

impl Events {
    /// The next one's name and data. A sign of life has neither.
    async fn next(&mut self) -> Result<(Vec<u8>, Bytes)> {
        loop {
            if let Some(event) = self.whole.pop_front() {
                return Ok(event);
            }
            let piece =
                self.answer.chunk().await?.filter(|_| self.splitter.pending() <= 2 * EVENT_BYTES);
            let piece = piece.ok_or_else(|| Error::Interrupted("the session broke off".into()))?;
            _ = self.splitter.feed(&piece, |event| {
                let Event { name, data, .. } = Event::read(event);
                let counts = !data.is_empty() || event == b":\n";
                self.whole.extend(counts.then(|| (name.into(), data.into_owned().into())));
                ControlFlow::<()>::Continue(())
            });
        }
    }
}

/// Tells a session's reply whether to wait for a gateway that is out of reach.
#[derive(Default)]
struct Tally {
    debt: Debt,
    /// How many instalments are unsettled, and how many have been charged for more than their base fee.
    open: u32,
    charged: u32,
    /// For so many of those, the reply has brought all that they paid for.
    delivered: u32,
}

impl Tally {
    fn change(&mut self, change: impl FnOnce(&mut Self)) {
        change(self);
        self.debt.set(self.open > 0 || self.charged > self.delivered);
    }
}

struct Payer<'a> {
    wallet: &'a Wallet,
    request: Request,
    /// Each instalment, until it has its refund ticket.
    open: JoinSet<Result<()>>,
    /// Why the last one could not be paid.
    failure: Option<Error>,
    /// The number of the last one, and what lives until a gateway has taken it or it has failed.
    newest: Option<(Bytes, Weak<()>)>,
    tally: Arc<Mutex<Tally>>,
}

impl Payer<'_> {
    /// Passes the server's messages on, and pays what the gateway asks for, until the session ends.
    async fn follow(
        &mut self,
        events: &mut Events,
        heard: &mpsc::Sender<Heard>,
        stuck: &Stuck,
    ) -> Result<Option<Heard>> {
        let mut is_silent = false;
        loop {
            let (name, data) = events.next().await?;
            let was_silent = std::mem::replace(&mut is_silent, data.is_empty());
            while let Some(done) = self.open.try_join_next() {
                self.failure = done.expect("it does not panic").err();
            }
            match &name[..] {
                // Two signs of life in a row: all that was running has arrived.
                b"" if data.is_empty() && was_silent => stuck.lock().take().map_or(Ok(()), Err)?,
                b"" if !data.is_empty() => _ = heard.send(Heard::Message(data)).await,
                // One that has been settled may still be waiting for its ticket.
                b"pay" if self.open.len() < 2 * OPEN_INSTALMENTS => self.pay(data),
                b"charged" => {
                    let count = str::from_utf8(&data).ok().and_then(|it| it.parse().ok());
                    self.tally.lock().change(|it| it.delivered = count.unwrap_or(it.delivered))
                }
                b"close" => {
                    let said = String::from_utf8_lossy(&data);
                    let (code, reason) = said.split_once(' ').unwrap_or_default();
                    let reason =
                        self.why_unpaid().filter(|_| code == UNPAID).unwrap_or(reason.into());
                    return Ok(Some(Heard::Closed(code.parse().unwrap_or(FAILED), reason)));
                }
                _ => {}
            }
        }
    }

    /// What only the wallet can know about an instalment that has not come.
    fn why_unpaid(&self) -> Option<String> {
        let is_waiting = self.newest.as_ref().is_some_and(|(_, offer)| offer.strong_count() > 0);
        let cap = match (&self.wallet.1, self.wallet.home.options.max_day) {
            (Some(_), _) => Some("this caller's cap".into()),
            (None, day) => day.map(|cap| format!("the --max-day cap of {cap}")),
        };
        let full = |cap| format!("no instalment came in time: open reserves may be filling {cap}");
        let failure = self.failure.as_ref().map(|it| self.wallet.explain(it));
        failure.or(cap.filter(|_| is_waiting).map(full))
    }

    fn pay(&mut self, number: Bytes) {
        if self
            .newest
            .as_ref()
            .is_some_and(|(last, offer)| *last == number && offer.strong_count() > 0)
        {
            return;
        }
        let offer = Arc::new(());
        self.newest = Some((number, Arc::downgrade(&offer)));
        let (wallet, request) = (self.wallet.clone(), self.request.clone());
        let is_charged = async move {
            let base_fee = wallet.base_fee().await?;
            let mut answer = wallet.call(&request).await?;
            drop(offer);
            // One whose gateway has died is refunded in full, and the session asks for another.
            _ = answer.bytes().await;
            Ok(answer.receipt().await.map_or(true, |it| it.charge > base_fee))
        };
        let tally = self.tally.clone();
        tally.lock().change(|it| it.open += 1);
        self.open.spawn(async move {
            let is_charged = is_charged.await;
            let more = u32::from(matches!(is_charged, Ok(true)));
            tally.lock().change(|it| (it.open, it.charged) = (it.open - 1, it.charged + more));
            is_charged.map(drop)
        });
    }
}

/// Sends an empty piece now and then while the app is behind, since an ask for an instalment may lie among what it
/// has yet to read. Paying ahead of the app would buy what it may never get.
async fn excuse(wallet: &Wallet, address: &[u8], heard: &mpsc::Sender<Heard>) -> Infallible {
    let request = Request::post(SEND_PATH, [address, b" 0\n"].concat());
    loop {
        sleep(TOP_UP_TIME / 6).await;
        if let (Ok(request), 0) = (&request, heard.capacity()) {
            _ = Box::pin(free::call(wallet, &request.0)).await;
        }
    }
}

/// Sends the app's messages as one stream of lines, a piece at a time, so that a piece can be sent twice.
async fn carry(
    wallet: &Wallet,
    address: &[u8],
    mut messages: mpsc::Receiver<Bytes>,
    stuck: &Stuck,
) -> Result<()> {
    let (mut unsent, mut offset, mut failing_since) = (Vec::new(), 0, None);
    loop {
        let add = |unsent: &mut Vec<u8>, message: Bytes| {
            unsent.extend(
                message.iter().map(|byte| if *byte == b'\n' { b' ' } else { *byte }).chain([b'\n']),
            )
        };
        if unsent.is_empty() {
            let Some(message) = messages.recv().await else { return Ok(()) };
            add(&mut unsent, message);
        }
        while unsent.len() < SEND_BYTES
            && let Ok(message) = messages.try_recv()
        {
            add(&mut unsent, message);
        }
        let (piece, began) = (&unsent[..unsent.len().min(SEND_BYTES)], Instant::now());
        let request =
            Request::post(SEND_PATH, [address, format!(" {offset}\n").as_bytes(), piece].concat())?;
        let taken = async {
            let said = free::call(wallet, &request.0).await?.bytes().await?;
            let taken = str::from_utf8(&said)
                .ok()
                .and_then(|it| it.parse::<usize>().ok()?.checked_sub(offset));
            taken
                .filter(|it| *it <= piece.len())
                .ok_or_else(|| Error::Interrupted("the session takes no more messages".into()))
        };
        let (before, is_full) = (offset, piece.len() == SEND_BYTES);
        match taken.await {
            Ok(taken) => {
                unsent.drain(..taken);
                (offset, failing_since, *stuck.lock()) = (offset + taken, None, None);
            }
            Err(cause) if failing_since.get_or_insert(began).elapsed() > TOP_UP_TIME => {
                *stuck.lock() = Some(cause);
                sleep(20 * SEND_PERIOD).await;
            }
            Err(_) => {}
        }
        // Only short pieces are worth waiting for more.
        if offset == before || !is_full {
            sleep_until(began + SEND_PERIOD).await;
        }
    }
}
